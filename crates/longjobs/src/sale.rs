//! The sale's calls beside a job, by `ppool bench`, which checks every answer.

use std::fs;
use std::io::Read;
use std::ops::Range;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use testkit::Process;

use crate::pool::Pool;

pub const KEYS: u64 = 200_000;
/// With its header, and room for the garbage between two sweeps.
pub const BYTES_PER_KEY: u64 = 4096;
const PRELOAD_S: u64 = 10;
/// The first second warms up, and the others show the calls without the job.
const ALONE_S: usize = 3;

pub fn write_workload(path: &Path, keys: u64, phase: &str) -> Result<()> {
    let sizes = "[[64, 20], [256, 20], [1024, 25], [2048, 15], [4096, 20]]";
    let top = format!("name = \"beside\"\nkeys = {keys}\npreload = 1.0\nkey_bytes = [16, 40]\nservers = 4");
    Ok(fs::write(path, format!("{top}\n[[phase]]\ndepth = 256\nvalue_bytes = {sizes}\n{phase}\n"))?)
}

pub struct Sale(Process);

impl Sale {
    /// Returns when the job should begin. The sale then goes on for `seconds`.
    pub fn begin(pool: &Pool, rate: u32, seconds: usize) -> Result<Sale> {
        let phase = format!(
            "seconds = {}\nrate = {rate}\nmix = {{ get = 85, put = 11, insert = 0, delete = 0, cas = 3, incr = 1 }}\n\
             popularity = {{ kind = \"zipf\", theta = 0.99 }}",
            ALONE_S + seconds
        );
        write_workload(&pool.path("sale.toml"), KEYS, &phase)?;
        let now = || SystemTime::UNIX_EPOCH.elapsed();
        let start_s = now()?.as_secs() + 1 + PRELOAD_S;
        let mut bench = pool.command(&["bench", "--json", "--no-pin", "--among-keys", "--threads", "4"]);
        bench.arg(pool.path("sale.toml")).arg(format!("--start-at={start_s}"));
        let process = Process::spawn(bench.env("PPOOL_LOG", "error").stdout(Stdio::piped()))?;
        std::thread::sleep(Duration::from_secs(start_s + ALONE_S as u64).saturating_sub(now()?));
        Ok(Sale(process))
    }

    /// Says how the calls fared before a job, and in the seconds `during` it.
    pub fn end(mut self, during: Range<Duration>) -> Result<String> {
        let mut text = String::new();
        self.0.0.stdout.take().context("it is piped")?.read_to_string(&mut text)?;
        let report: Value = serde_json::from_str(&text).context("the sale did not run")?;
        ensure!(report["wrong"] == 0, "the sale got wrong answers: {text}");
        let series = report["phases"][0]["series"].as_array().context("the sale has no seconds")?;
        let p99 = |seconds: Range<usize>, pick: fn(usize) -> usize| {
            ["read_p99_us", "write_p99_us"].map(|name| {
                let mut each =
                    Vec::from_iter(series[seconds.clone()].iter().flat_map(|it| it[name].as_f64()));
                each.sort_by(f64::total_cmp);
                format!("{:.1}", each.get(pick(each.len())).unwrap_or(&f64::NAN) / 1e3)
            })
        };
        let [first, end] = [during.start, during.end]
            .map(|it| series.len().min(ALONE_S + (it.as_secs_f64() + 0.95) as usize));
        let beside = first..end;
        let [alone, median, worst] = [
            p99(1..ALONE_S, |count| count / 2),
            p99(beside.clone(), |count| count / 2),
            p99(beside, |count| count.saturating_sub(1)),
        ]
        .map(|it| it.join("/"));
        // A box that is out slows the calls by itself.
        let is_after_outage = first > ALONE_S + 1;
        let away = if is_after_outage {
            format!(", away {}", p99(first - 1..first, |_| 0).join("/"))
        } else {
            String::new()
        };
        Ok(format!(
            "p99 {alone}{away} -> {median}, worst {worst} ms; {} failed",
            report["phases"][0]["errors"]
        ))
    }
}
