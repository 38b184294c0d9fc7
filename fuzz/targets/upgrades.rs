//! The kept pool of format 5, with words of one box changed. It must give the same keys as before, or an error.
#![no_main]

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use former::{Header, Key, Pool, Region, Trust};

/// An input reads only so many partitions, or it would take too long.
const PARTITIONS: u32 = 8;

struct Sample {
    paths: [PathBuf; 3],
    /// For each box, the places of the words that are not 0.
    places: [Vec<u32>; 3],
    /// By partition.
    keys: Vec<Vec<Key>>,
}

fn open(paths: &[PathBuf]) -> Option<Pool> {
    let region = |path: &PathBuf| Region::open(path, Header::of(path).ok()??).ok();
    Pool::open(paths.iter().filter_map(region).collect(), Trust::Refuse).ok()
}

fn keys_of(pool: &Pool, partition: u32) -> Option<Vec<Key>> {
    let mut keys = Vec::new();
    let take = |key| {
        keys.push(key);
        true
    };
    pool.walk(partition, take).ok().map(|()| keys)
}

fn unpack() -> Sample {
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    let (kept, folder) =
        (here.join("../crates/ppool/tests/pool/kept/format-5.tar.xz"), here.join("target/kept"));
    fs::create_dir_all(&folder).unwrap();
    assert!(Command::new("tar").arg("xf").arg(kept).current_dir(&folder).status().unwrap().success());
    let paths = [0, 1, 2].map(|number| folder.join(format!("box{number}.region")));
    let places = paths.each_ref().map(|path| {
        let bytes = fs::read(path).unwrap();
        (0..).step_by(8).zip(bytes.chunks(8)).filter(|(_, word)| *word != [0; 8]).map(|it| it.0).collect()
    });
    let pool = open(&paths).unwrap();
    let keys = (0..pool.partitions()).map(|partition| keys_of(&pool, partition).unwrap()).collect();
    Sample { paths, places, keys }
}

static SAMPLE: LazyLock<Sample> = LazyLock::new(unpack);

libfuzzer_sys::fuzz_target!(init: LazyLock::force(&SAMPLE), |input: (u8, u8, Vec<(u32, u8, u64)>)| {
    let (number, first, changes) = (usize::from(input.0) % 3, u32::from(input.1), input.2);
    let (path, places) = (&SAMPLE.paths[number], &SAMPLE.places[number]);
    let file = File::options().read(true).write(true).open(path).unwrap();
    // A second call undoes the first. The shift favours the labels and the slots, which come before the heap.
    let flip = || {
        for &(which, shift, bits) in &changes {
            let (place, mut word) = (places[(which as usize % places.len()) >> (shift % 12)].into(), [0; 8]);
            file.read_exact_at(&mut word, place).unwrap();
            file.write_all_at(&(u64::from_le_bytes(word) ^ bits).to_le_bytes(), place).unwrap();
        }
    };
    flip();
    if let Some(pool) = open(&SAMPLE.paths) {
        for partition in (first..first + PARTITIONS).map(|it| it % pool.partitions()) {
            assert!(keys_of(&pool, partition).is_none_or(|keys| keys == SAMPLE.keys[partition as usize]));
        }
    }
    flip();
});
