//! Times the jobs that go through a whole pool, on one machine. SCALE.md has its figures.

mod pool;
mod sale;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufReader, BufWriter, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use rustix::process::Signal;
use serde_json::Value;

use crate::pool::{Pool, cpu_s, output};
use crate::sale::Sale;

const KEY_BYTES: usize = 24;
const KEY_PREFIX: &str = "long:";
const EXPORT: &str = "export.rdb";
/// A key's header, and its share of the index.
const OVERHEAD_BYTES: u64 = 112 + 112;
/// How long a box is away before its replicas are rebuilt on the others, and how long a restart keeps it away.
const REBUILD_AFTER: Duration = Duration::from_secs(5);
const AWAY: Duration = Duration::from_secs(2);

/// Time the jobs that go through a whole pool. Each prints its seconds, and the processor time for each key.
///
/// The pool is made of the `ppool` binary beside this one, or of the one that PPOOL_BINARY names.
#[derive(Parser)]
#[command(name = "ppool-longjobs")]
struct Args {
    /// What to time, in this order. The keys are imported first
    #[arg(default_values = ["check", "restart", "power-loss", "rebuild", "check"])]
    jobs: Vec<Job>,
    #[arg(long, default_value_t = 1_000_000)]
    keys: u64,
    #[arg(long, default_value_t = 64)]
    value_bytes: u16,
    #[arg(long, default_value_t = 3)]
    boxes: u64,
    /// More flags for `ppool up`, such as --up=--mender-threads=4
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    up: Vec<String>,
    /// The threads of `import`, `export` and `check` [default: their own choice]
    #[arg(long)]
    threads: Option<u16>,
    /// Run the sale's mix at this rate beside each job. Its p99 is that of reads/writes, in the median second
    #[arg(long, value_name = "CALLS_PER_S")]
    beside: Option<u32>,
    /// For so long after each job has begun. Also the length of `collection`
    #[arg(long, default_value_t = 10)]
    seconds: usize,
    /// Where the regions and the file of keys go
    #[arg(long, default_value = "/dev/shm")]
    dir: PathBuf,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Job {
    /// `ppool check`, which must find every key
    Check,
    /// `ppool export --rdb`. Its file must hold every key once, with its value. Reading that is not counted
    Export,
    /// A box is stopped with SIGTERM, and started two seconds later
    Restart,
    /// All boxes are killed, and started two seconds later
    PowerLoss,
    /// A box comes back with an empty disk
    Rebuild,
    /// A box stays away, and the others take its replicas. It needs more than three. The wait before that is not counted
    Loss,
    /// The index doubles. If this is among the jobs, it must be the first
    Doubling,
    /// Puts of the sale's sizes, as many as a pool of its own takes at 70% full. This job comes alone
    Collection,
}

fn main() -> Result<()> {
    let args = Args::parse();
    if args.jobs == [Job::Collection] {
        return args.collection();
    }
    let doubles = args.jobs.first() == Some(&Job::Doubling);
    let mut pool = args.start(if doubles { args.keys * 2 / 5 } else { args.keys })?;
    if doubles {
        // Neither half fills the index, so no import waits for it to grow.
        pool.stop(&pool.names("mender"), Signal::KILL)?;
        args.import(&mut pool, 0..args.keys / 2)?;
    }
    args.import(&mut pool, if doubles { args.keys / 2 } else { 0 }..args.keys)?;
    for (place, job) in args.jobs.iter().enumerate() {
        ensure!(
            *job != Job::Collection && (*job != Job::Doubling || place == 0),
            "see --help for the order of jobs"
        );
        let name = job.to_possible_value().context("each has a name")?;
        args.time(name.get_name(), &mut pool, args.keys, |pool| args.run(*job, pool))?;
        if *job == Job::Export {
            args.read_back(&pool.path(EXPORT))?;
        }
    }
    Ok(())
}

impl Args {
    fn start(&self, index_keys: u64) -> Result<Pool> {
        let sale_bytes = self.beside.map_or(0, |_| sale::KEYS * sale::BYTES_PER_KEY);
        let key_bytes = KEY_BYTES as u64 + u64::from(self.value_bytes) + OVERHEAD_BYTES;
        // Above three boxes there is room for the index of replicas that move, and for those of a lost box.
        let spare_bytes = if self.boxes > 3 { OVERHEAD_BYTES } else { 0 };
        let holders = if self.boxes > 3 { self.boxes - 1 } else { 3 };
        let percent = if self.jobs.contains(&Job::Doubling) { 200 } else { 115 };
        let box_bytes = (self.keys * (key_bytes + spare_bytes) * percent / 100 + sale_bytes) * 3 / holders;
        let (mib, more) = ((box_bytes >> 20) + 128, self.up.join(" "));
        let (boxes, after_s) = (self.boxes, REBUILD_AFTER.as_secs());
        let flags =
            format!("--boxes {boxes} --box-size {mib}M --keys {index_keys} --rebuild-after {after_s} {more}");
        Pool::start(&self.dir, &flags)
    }

    /// `work` returns when its time began to count.
    fn time(
        &self,
        name: &str,
        pool: &mut Pool,
        keys: u64,
        work: impl FnOnce(&mut Pool) -> Result<Instant>,
    ) -> Result<()> {
        let sale = self.beside.map(|rate| Sale::begin(pool, rate, self.seconds)).transpose()?;
        let (nodes_before, commands_before) = (pool.cpu_s(), cpu_s(std::process::id(), true));
        let began = Instant::now();
        let counts_from = work(pool)?;
        let seconds = counts_from.elapsed().as_secs_f64();
        let mut by_role = BTreeMap::new();
        if ["import", "check", "export"].contains(&name) {
            by_role.insert("command".to_owned(), cpu_s(std::process::id(), true) - commands_before);
        }
        for (pid, (role, after)) in pool.cpu_s().into_iter().filter(|(_, (role, _))| role != "witness") {
            *by_role.entry(role).or_default() +=
                (after - nodes_before.get(&pid).map_or(0.0, |it| it.1)).max(0.0);
        }
        let costs =
            Vec::from_iter(by_role.iter().map(|(role, s)| format!("{role} {:.2}", s * 1e6 / keys as f64)));
        let rest = sale.map_or(Ok(format!("us: {}", costs.join(", "))), |sale| {
            sale.end(counts_from - began..began.elapsed())
        })?;
        println!("{name} {seconds:.2} s, {:.0}k/s; {rest}", keys as f64 / seconds / 1e3);
        Ok(())
    }

    fn command(&self, pool: &Pool, words: &[&str]) -> Result<String> {
        output(pool.command(words).args(self.threads.map(|count| format!("--threads={count}"))))
    }

    fn import(&self, pool: &mut Pool, numbers: Range<u64>) -> Result<()> {
        let (file, keys) = (pool.path("keys.rdb"), numbers.end - numbers.start);
        self.write_snapshot(&file, numbers)?;
        self.time("import", pool, keys, |pool| {
            let began = Instant::now();
            let said = self.command(pool, &["import", &file.to_string_lossy()])?;
            ensure!(said.contains(&format!("imported {keys} keys")), "{said}");
            Ok(began)
        })?;
        Ok(fs::remove_file(file)?)
    }

    /// A Redis snapshot without a checksum. Its keys are in no order that the pool knows.
    fn write_snapshot(&self, path: &Path, numbers: Range<u64>) -> Result<()> {
        let mut file = BufWriter::with_capacity(1 << 20, File::create_new(path)?);
        file.write_all(b"REDIS0011")?;
        for number in numbers {
            write!(file, "\0{}{KEY_PREFIX}{number:019}", KEY_BYTES as u8 as char)?;
            file.write_all(&[&[0x80][..], &u32::from(self.value_bytes).to_be_bytes()].concat())?;
            file.write_all(&self.value(number))?;
        }
        file.write_all(b"\xff\0\0\0\0\0\0\0\0")?;
        Ok(file.flush()?)
    }

    fn value(&self, number: u64) -> Vec<u8> {
        number.to_le_bytes().into_iter().cycle().take(self.value_bytes.into()).collect()
    }

    fn read_back(&self, path: &Path) -> Result<()> {
        let mut reader = rdb::Reader::new(BufReader::new(File::open(path)?), u32::MAX.into())?;
        let mut is_missing = vec![true; self.keys as usize];
        while let Some(rdb::Key { name, value, .. }) = reader.next_key()? {
            // The others are the sale's.
            let Some(digits) = name.strip_prefix(KEY_PREFIX.as_bytes()) else { continue };
            let number: u64 = str::from_utf8(digits)?.parse()?;
            let is_new = is_missing.get_mut(number as usize).is_some_and(std::mem::take);
            ensure!(is_new, "key {number} is one too many");
            let is_right = matches!(value, rdb::Value::String(it) if it == self.value(number));
            ensure!(is_right, "key {number} has another value");
        }
        let missing = is_missing.into_iter().filter(|it| *it).count();
        ensure!(missing == 0, "{missing} keys are missing");
        println!("all {} keys were read back", self.keys);
        Ok(fs::remove_file(path)?)
    }

    /// Returns when its time began to count.
    fn run(&self, job: Job, pool: &mut Pool) -> Result<Instant> {
        let (began, boxes) = (Instant::now(), pool.names("box"));
        let first = &boxes[..1];
        let come_back = |pool: &mut Pool, names: &[String]| {
            std::thread::sleep(AWAY);
            let began = Instant::now();
            pool.revive(names)?;
            pool.await_three_copies().map(|_| began)
        };
        match job {
            Job::Check => {
                let report: Value = serde_json::from_str(&self.command(pool, &["check", "--json"])?)?;
                let extra = self.beside.map_or(0, |_| 2 * sale::KEYS);
                let has_all = |keys| (self.keys..=self.keys + extra).contains(&keys);
                ensure!(report["keys"].as_u64().is_some_and(has_all), "keys are missing: {report}");
                Ok(began)
            }
            Job::Export => {
                self.command(pool, &["export", "--rdb", &pool.path(EXPORT).to_string_lossy()]).map(|_| began)
            }
            Job::Restart => pool.stop(first, Signal::TERM).and_then(|()| come_back(pool, first)),
            Job::PowerLoss => pool.stop(&boxes, Signal::KILL).and_then(|()| come_back(pool, &boxes)),
            Job::Rebuild => {
                pool.stop(first, Signal::KILL)?;
                fs::remove_file(pool.node(&first[0])?.file.as_ref().context("a box has a file")?)?;
                come_back(pool, first)
            }
            Job::Loss => {
                ensure!(self.boxes > 3, "`loss` needs more than three boxes");
                pool.stop(first, Signal::KILL)?;
                let began = Instant::now() + REBUILD_AFTER;
                pool.await_three_copies().map(|_| began)
            }
            Job::Doubling => {
                let buckets = pool.await_three_copies()?["buckets"].as_u64().context("no buckets")?;
                pool.revive(&pool.names("mender"))?;
                let has_doubled = |it: &Value| it["buckets"] == 2 * buckets && it["buckets_to_split"] == 0;
                pool.status_when("the index has doubled", has_doubled).map(|_| began)
            }
            Job::Collection => unreachable!("it makes its own pool"),
        }
    }

    fn collection(&self) -> Result<()> {
        let directory = tempfile::tempdir_in(&self.dir)?;
        let (file, seconds) = (directory.path().join("puts.toml"), self.seconds);
        let mix = "mix = { get = 0, put = 1, insert = 0, delete = 0, cas = 0, incr = 0 }";
        let phase = format!("seconds = {seconds}\nrate = 0\n{mix}\npopularity = {{ kind = \"uniform\" }}");
        sale::write_workload(&file, self.keys, &phase)?;
        let mut bench = testkit::ppool(&["bench", "--json", "--no-pin", "--fill", "0.7", "--servers", "16"]);
        bench.arg(file).arg(format!("--boxes={}", self.boxes)).arg("--dir").arg(&self.dir);
        bench.args(self.threads.map(|count| format!("--threads={count}")));
        let report: Value = serde_json::from_str(&output(&mut bench)?)?;
        let phase = &report["phases"][0];
        let number = |value: &Value| value.as_f64().unwrap_or(f64::NAN);
        // By then the room that was free at the start has been used.
        let late = phase["series"].as_array().and_then(|it| it.get(seconds / 2..)).context("no seconds")?;
        let late_puts = late.iter().map(|it| number(&it["ops"])).sum::<f64>() / late.len() as f64;
        let bytes_per_put = number(&phase["bytes_sent_per_s"]) / number(&phase["ops_per_s"]);
        println!(
            "collection {:.0}k puts/s, {:.0}k in the second half, {:.2} GB/s sent; boxes of {:.1} GB; meta {} cores; p99 {:.1} ms; {} failed",
            number(&phase["ops_per_s"]) / 1e3,
            late_puts / 1e3,
            late_puts * bytes_per_put / 1e9,
            number(&report["box_bytes"]) / 1e9,
            phase["cpu_cores"]["meta"],
            number(&phase["write"]["p99_us"]) / 1e3,
            phase["errors"],
        );
        Ok(())
    }
}
