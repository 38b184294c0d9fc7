//! Traffic and latency for `status --watch`. Boxes know nothing of commands, so it asks the gateways for their metrics.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::up::NODES;

const SCRAPE_TIME_MAX: Duration = Duration::from_millis(500);
const PAGE_BYTES_MAX: u64 = 4 << 20;
const LATENCY: &str = "ppool_gateway_command_seconds_bucket{";

/// Each series, with its labels, and its value.
type Samples = BTreeMap<String, f64>;

pub struct Traffic {
    /// Each with what it said last time, and when.
    gateways: Vec<(SocketAddr, Option<(Instant, Samples)>)>,
}

impl Traffic {
    /// Without any `named` gateways, those that `up` has listed beside the pool file.
    pub fn new(named: &[SocketAddr], pool_file: &Path) -> Traffic {
        let addresses =
            if named.is_empty() { listed_by_up(pool_file).unwrap_or_default() } else { named.into() };
        Traffic { gateways: addresses.into_iter().map(|address| (address, None)).collect() }
    }

    /// Describes what has happened since the last call.
    pub async fn write(&mut self, output: &mut impl Write) -> io::Result<()> {
        if self.gateways.is_empty() {
            return writeln!(
                output,
                "traffic   unknown; give each gateway's --metrics address with --gateway"
            );
        }
        let pages = join_all(self.gateways.iter().map(|&(address, _)| scrape(address))).await;
        let answered = pages.iter().flatten().count();
        let clients = total(pages.iter().flatten().flatten(), |series| series == "ppool_gateway_clients");
        let mut rates = Samples::new();
        for ((_, last), page) in self.gateways.iter_mut().zip(pages) {
            let earlier = std::mem::replace(last, page.map(|samples| (Instant::now(), samples)));
            let Some(((then, before), (now, after))) = earlier.as_ref().zip(last.as_ref()) else { continue };
            for (series, value) in after {
                // A gateway that has restarted counts from zero.
                let growth = (value - before.get(series).unwrap_or(&0.0)).max(0.0);
                *rates.entry(series.clone()).or_default() += growth / (*now - *then).as_secs_f64();
            }
        }
        writeln!(output, "gateways  {answered} of {} answer, with {clients} clients", self.gateways.len())?;
        writeln!(output, "reads     {}", describe(&rates, "read"))?;
        writeln!(output, "writes    {}", describe(&rates, "write"))?;
        let errors = total(&rates, |series| series.starts_with("ppool_gateway_errors_total"));
        writeln!(output, "errors    {errors:.0} a second")
    }
}

fn total<'a>(
    samples: impl IntoIterator<Item = (&'a String, &'a f64)>,
    is_wanted: impl Fn(&str) -> bool,
) -> f64 {
    samples.into_iter().filter(|(series, _)| is_wanted(series)).fold(0.0, |sum, (_, value)| sum + value)
}

fn describe(rates: &Samples, kind: &str) -> String {
    let label = format!("kind=\"{kind}\"");
    // How many a second were answered within each bound, in nanoseconds.
    let mut within = BTreeMap::<u64, f64>::new();
    for (series, rate) in
        rates.iter().filter(|(series, _)| series.starts_with(LATENCY) && series.contains(&label))
    {
        let bound_s =
            series.split("le=\"").nth(1).and_then(|rest| rest.split('"').next()?.parse::<f64>().ok());
        *within.entry(bound_s.map_or(u64::MAX, |bound_s| (bound_s * 1e9) as u64)).or_default() += rate;
    }
    let Some(&all) = within.values().last().filter(|&&all| all > 0.0) else { return "none".into() };
    let bound = |share: f64| match within.iter().find(|&(_, &rate)| rate >= share * all) {
        None | Some((&u64::MAX, _)) => "many seconds".into(),
        Some((&bound_ns, _)) => format!("{} ms", bound_ns as f64 / 1e6),
    };
    format!("{all:.0} a second; half within {}, 99% within {}", bound(0.5), bound(0.99))
}

fn listed_by_up(pool_file: &Path) -> Option<Vec<SocketAddr>> {
    let list = std::fs::read(pool_file.with_file_name(NODES)).ok()?;
    let nodes: Vec<serde_json::Value> = serde_json::from_slice(&list).ok()?;
    let gateways = nodes.iter().filter(|node| node["role"] == "gateway");
    gateways.map(|node| node["metrics"].as_str()?.parse().ok()).collect()
}

async fn scrape(address: SocketAddr) -> Option<Samples> {
    let mut page = String::new();
    let fetch = async {
        let mut stream = TcpStream::connect(address).await?;
        stream.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").await?;
        stream.take(PAGE_BYTES_MAX).read_to_string(&mut page).await
    };
    tokio::time::timeout(SCRAPE_TIME_MAX, fetch).await.ok()?.ok()?;
    let sample = |line: &str| {
        let (series, value) = line.rsplit_once(' ').filter(|_| line.starts_with("ppool_"))?;
        Some((series.to_owned(), value.parse().ok()?))
    };
    Some(page.lines().filter_map(sample).collect())
}

#[test]
fn latency_is_summed_over_threads_and_told_by_its_bounds() {
    let mut rates = Samples::new();
    for (thread, counts) in [[60.0, 60.0, 60.0], [0.0, 39.5, 40.0]].into_iter().enumerate() {
        for (bound, count) in ["0.00025", "0.002", "+Inf"].into_iter().zip(counts) {
            rates.insert(format!("{LATENCY}le=\"{bound}\",kind=\"read\",thread=\"{thread}\"}}"), count);
        }
    }
    assert_eq!(describe(&rates, "read"), "100 a second; half within 0.25 ms, 99% within 2 ms");
    assert_eq!(describe(&rates, "write"), "none");
}
