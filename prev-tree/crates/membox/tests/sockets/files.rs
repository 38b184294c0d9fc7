use std::fs;
use std::io::IoSliceMut;
use std::os::unix::fs::FileExt;

use fabric::{Flush, PoolFile, tcp};
use membox::{Config, Error};
use rustix::io::{ReadWriteFlags, preadv2};

use crate::{IN_MEMORY, ON_DISK, config, start};

fn refusal(config: &Config) -> Error {
    let before = fs::read(&config.file).ok();
    let error = membox::start(config.clone()).err().expect("the box must not start");
    assert!(fs::read(&config.file).ok() == before, "changed by: {error}");
    error
}

#[test]
fn a_box_that_cannot_start_changes_nothing() {
    for medium in [IN_MEMORY, ON_DISK] {
        let (directory, config) = config(medium);
        let (running, _) = start(&config);
        assert!(matches!(refusal(&config), Error::InUse(_)));
        let new = Config { file: directory.path().join("new"), ..config.clone() };
        assert!(matches!(refusal(&Config { listen: running.address(), ..new.clone() }), Error::Listen(..)));
        assert!(matches!(refusal(&Config { size_bytes: 1 << 46, ..new.clone() }), Error::NoSpace { .. }));
        assert!(matches!(refusal(&Config { size_bytes: 100, ..new }), Error::Size(100)));
        drop(running);

        let pool = PoolFile::generate(Vec::new());
        assert!(matches!(refusal(&Config { pool, ..config.clone() }), Error::OtherPool(_)));
        let mut bytes = fs::read(&config.file).unwrap();
        for not_a_region in [&bytes[..8192], &bytes[1..], b"a letter"] {
            fs::write(&config.file, not_a_region).unwrap();
            assert!(matches!(refusal(&config), Error::NotARegion(_)));
        }
        // The format's number, in both copies of the header.
        bytes[8] ^= 1;
        bytes[2048 + 8] ^= 1;
        fs::write(&config.file, &bytes).unwrap();
        assert!(matches!(refusal(&config), Error::DamagedHeader(_)));
        // Format 1 had no checksum and no copy.
        bytes[8] = 1;
        bytes[40..4096].fill(0);
        fs::write(&config.file, &bytes).unwrap();
        assert!(matches!(refusal(&config), Error::OtherFormat(_, 1)));
    }
}

#[test]
fn a_flipped_bit_in_the_header_is_repaired() {
    let (_directory, config) = config(IN_MEMORY);
    drop(start(&config));
    let sound = fs::read(&config.file).unwrap();
    // The magic, the format, the pool id and the size, and then a field of the second copy.
    for offset in [0, 8, 16, 34, 2048 + 16] {
        let mut damaged = sound.clone();
        damaged[offset] ^= 2;
        fs::write(&config.file, damaged).unwrap();
        drop(start(&config));
        assert!(fs::read(&config.file).unwrap() == sound);
    }
}

#[test]
fn a_boot_id_tells_a_copy_of_the_file_from_the_file() {
    let (_directory, config) = config(IN_MEMORY);
    let boot = || {
        let (_running, target) = start(&config);
        tcp::block_on(async { target.connect().await.greeting().boot })
    };
    let first = boot();
    assert!(boot().has_medium_of(first));
    let copy = config.file.with_extension("copy");
    fs::copy(&config.file, &copy).unwrap();
    fs::rename(&copy, &config.file).unwrap();
    assert!(!boot().has_medium_of(first));
}

#[test]
fn a_box_answers_nothing_once_an_old_copy_is_written_over_its_file() {
    for medium in [IN_MEMORY, ON_DISK] {
        let (_directory, config) = config(medium);
        let (running, target) = start(&config);
        tcp::block_on(async {
            let link = target.lease(0).await;
            link.write(0, b"old seat", Flush::Yes).await.unwrap();
            let image = fs::read(&config.file).unwrap();
            link.write(0, b"new seat", Flush::Yes).await.unwrap();
            fs::File::options().write(true).open(&config.file).unwrap().write_all_at(&image, 0).unwrap();
            assert!(link.read(0, 8, Flush::Yes).await.is_err());
        });
        assert!(matches!(running.wait(), Error::WentBack));
    }
}

/// The box has been filled again since, and its new file has seen fewer writes.
#[test]
fn a_box_answers_nothing_once_a_copy_of_an_earlier_file_is_written_over_its_own() {
    for medium in [IN_MEMORY, ON_DISK] {
        let (_directory, config) = config(medium);
        let (running, target) = start(&config);
        tcp::block_on(async {
            let link = target.lease(0).await;
            for _ in 0..4 {
                link.write(0, b"old seat", Flush::Yes).await.unwrap();
            }
        });
        drop(running);
        let image = fs::read(&config.file).unwrap();
        fs::remove_file(&config.file).unwrap();
        let (running, target) = start(&config);
        tcp::block_on(async {
            let link = target.lease(0).await;
            link.write(0, b"new seat", Flush::Yes).await.unwrap();
            fs::File::options().write(true).open(&config.file).unwrap().write_all_at(&image, 0).unwrap();
            let read = link.read(0, 8, Flush::Yes).await;
            assert!(read.is_err(), "it answers {read:?}");
        });
        assert!(matches!(running.wait(), Error::WentBack));
    }
}

/// `failing_disk` shows why, but needs root.
#[test]
fn a_box_starts_without_the_pages_that_the_last_run_left_in_the_cache() {
    let (_directory, config) = config(ON_DISK);
    let (running, target) = start(&config);
    // Far from the header, so that reading that does not bring this page back.
    let address = 3 << 20;
    tcp::block_on(async { target.lease(0).await.write(address, b"a record", Flush::Yes).await.unwrap() });
    drop(running);

    let _running = start(&config);
    let file = fs::File::open(&config.file).unwrap();
    if rustix::fs::fstatfs(&file).unwrap().f_type == libc::TMPFS_MAGIC {
        return eprintln!("skipped: cargo's directory is not on a disk");
    }
    let mut buffer = [0; 8];
    let only_if_cached = ReadWriteFlags::NOWAIT;
    let read = preadv2(&file, &mut [IoSliceMut::new(&mut buffer)], 4096 + address, only_if_cached);
    assert!(read.is_err(), "the page is still cached");
}

#[test]
fn an_empty_or_half_created_file_becomes_a_region() {
    let (_directory, config) = config(IN_MEMORY);
    drop(start(&config));
    for length_bytes in [4096, 0] {
        fs::File::options().write(true).open(&config.file).unwrap().set_len(length_bytes).unwrap();
        drop(start(&config));
        assert_eq!(fs::metadata(&config.file).unwrap().len(), config.size_bytes);
    }
}

#[test]
fn the_last_word_of_a_sparse_or_populated_box_survives_a_restart() {
    let (_directory, config) = config(IN_MEMORY);
    let sparse = Config { file: config.file.with_extension("sparse"), sparse: true, ..config.clone() };
    for config in [Config { size_bytes: 1536 << 30, ..sparse }, Config { populate: true, ..config }] {
        let boots = [0, 1].map(|expected| {
            let (_running, target) = start(&config);
            tcp::block_on(async {
                let link = target.lease(0).await;
                assert_eq!(link.greeting().region_bytes, config.size_bytes - 4096);
                let last = link.greeting().region_bytes - 8;
                assert_eq!(link.cas(last, 0, 1, Flush::Yes).word().await, Ok(expected));
                link.greeting().boot
            })
        });
        assert_ne!(boots[0], boots[1]);
    }
}
