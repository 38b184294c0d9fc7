//! `deploy/alerts.yml`, run by `promtool` on metrics that were scraped from a real pool in real trouble.
//!
//! Alerts wait for minutes, and a test cannot. So a recording has three scrapes of every node: one before the
//! trouble, and two during it with some calls between them. The trouble is then drawn out: each gauge stays as
//! it was, and each counter goes on growing as it did between the last two scrapes.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::process::Command;

use serde_json::json;
use testkit::{Pool, eventually, finish, installed, metric, scrape, succeeds};

use crate::clocks::{HOUR_S, restart_with_wrong_clock, set_wrong_clock};

const RULES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.yml");
/// Past every alert's wait, but for the hour of `PoolFillingUp`.
const MINUTES: u32 = 20;

/// Each series, with the labels that Prometheus would add, and its value.
type Samples = BTreeMap<String, f64>;

struct Watched {
    pool: Pool,
    /// Each node's name, and the address of its metrics.
    targets: Vec<(String, String)>,
    healthy: Samples,
    unused_key: Cell<u32>,
}

impl Watched {
    /// A pool on which no alert fires. `None` if there is no `promtool`.
    fn start() -> Option<Watched> {
        installed("promtool", &["promtool", "--version"])?;
        let pool = Pool::start(&["--box-size", "16M"]);
        let targets = ["meta0", "mender0", "gateway0"]
            .map(|name| (name.to_owned(), pool.node(name).flag("--metrics").unwrap().to_owned()));
        let mut watched =
            Watched { pool, targets: targets.into(), healthy: Samples::new(), unused_key: Cell::new(10_000) };
        watched.expect(MINUTES, &[]);
        watched.healthy = watched.scrape();
        Some(watched)
    }

    fn scrape(&self) -> Samples {
        let mut samples = Samples::new();
        for (name, address) in &self.targets {
            let target = format!("job=\"ppool\",instance=\"{name}\"");
            let page = scrape(address);
            samples.insert(format!("up{{{target}}}"), page.is_some().into());
            for line in page.unwrap_or_default().lines().filter(|line| !line.starts_with('#')) {
                let (series, value) = line.rsplit_once(' ').unwrap();
                let (metric, labels) = series.split_once('{').unwrap_or((series, "}"));
                samples.insert(format!("{metric}{{{target},{labels}"), value.parse().unwrap());
            }
        }
        samples
    }

    /// The input of `promtool test rules`, with two samples for each minute.
    fn record(&self, minutes: u32) -> Vec<serde_json::Value> {
        let first = self.scrape();
        // New keys, because a full pool can go on overwriting old ones.
        let keys = self.unused_key.get()..self.unused_key.get() + 2;
        self.unused_key.set(keys.end);
        self.pool.redis().try_write(keys.clone(), 0, 4000);
        self.pool.redis().read(keys);
        let second = self.scrape();
        let names = BTreeSet::from_iter(self.healthy.keys().chain(second.keys()));
        let draw_out = |series: &String| {
            let before = self.healthy.get(series).map_or("_".into(), f64::to_string);
            let is_counter = series.contains("_total{") || series.contains("_bucket{");
            let during = match (first.get(series), second.get(series)) {
                (Some(first), Some(second)) if is_counter => {
                    format!("{first}+{}x{}", second - first, 2 * minutes)
                }
                (_, Some(second)) => format!("{second}+0x{}", 2 * minutes),
                (_, None) => "stale".into(),
            };
            json!({"series": series, "values": format!("{before} {during}")})
        };
        names.into_iter().map(draw_out).collect()
    }

    /// Waits until the pool's present state, if it lasted for `minutes`, would fire these alerts and no others.
    #[track_caller]
    fn expect(&self, minutes: u32, alerts: &[&str]) {
        // Whether calls are slow depends on the machine.
        let firing = r#"group by (alertname) (ALERTS{alertstate="firing", alertname!="CallsSlow"})"#;
        let sample = |name| json!({"labels": format!("{{alertname=\"{name}\"}}"), "value": 1});
        let expected = Vec::from_iter(alerts.iter().map(sample));
        let question = json!({"expr": firing, "eval_time": format!("{minutes}m"), "exp_samples": expected});
        let file = self.pool.path("alerts-test.json");
        eventually(&format!("only {alerts:?} fire"), || {
            let test = json!({"interval": "30s", "input_series": self.record(minutes), "promql_expr_test": [question]});
            fs::write(&file, json!({"rule_files": [RULES], "tests": [test]}).to_string()).unwrap();
            let output = finish(Command::new("promtool").args(["test", "rules", &file]));
            print!("{}{}", String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
            output.status.success()
        });
    }

    fn fill(&self) {
        let mut redis = self.pool.redis();
        let is_refused = |index: &u32| redis.try_write(*index..index + 1, 0, 4000)[0].is_error("OOM");
        (0..10_000).find(is_refused).expect("40 MB fitted in 16 MiB");
    }

    fn wait_until_the_mender_does_not_lead(&self) {
        let address = self.pool.node("mender0").addr;
        eventually("the mender does not lead", || metric(&address, "ppool_mender_leading") == Some(0.0));
    }
}

#[test]
fn the_rules_are_valid() {
    if installed("promtool", &["promtool", "--version"]).is_some() {
        succeeds(Command::new("promtool").args(["check", "rules", RULES]));
    }
}

/// Steady errors must page, and one burst must not.
#[test]
fn calls_are_judged_at_the_default_scrape_interval() {
    if installed("promtool", &["promtool", "--version"]).is_none() {
        return;
    }
    let series = [
        (r#"ppool_gateway_errors_total{word="OOM"}"#, "0+5x30"),
        (r#"ppool_gateway_errors_total{word="UNKNOWN"}"#, "0 0 9+0x28"),
        (r#"ppool_gateway_command_seconds_bucket{kind="read",le="0.01"}"#, "0+0x30"),
        (r#"ppool_gateway_command_seconds_bucket{kind="read",le="+Inf"}"#, "0+5x30"),
    ];
    let fired = r#"group by (alertname, word) (last_over_time(ALERTS{alertstate="firing", alertname=~"Calls.*"}[20m]))"#;
    let expected = [r#"{alertname="CallsFailing", word="OOM"}"#, r#"{alertname="CallsSlow"}"#];
    let test = json!({
        "interval": "1m",
        "input_series": series.map(|(series, values)| json!({"series": series, "values": values})),
        "promql_expr_test": [{
            "expr": fired,
            "eval_time": "20m",
            "exp_samples": expected.map(|labels| json!({"labels": labels, "value": 1})),
        }],
    });
    let directory = testkit::scratch();
    let file = directory.path().join("alerts-test.json");
    // Rules are not evaluated at the very moment of a scrape.
    let tests = json!({"rule_files": [RULES], "evaluation_interval": "50s", "tests": [test]});
    fs::write(&file, tests.to_string()).unwrap();
    succeeds(Command::new("promtool").args(["test", "rules"]).arg(file));
}

#[test]
fn a_box_and_the_witness_are_an_outage() {
    let Some(watched) = Watched::start() else { return };
    ["mender0", "witness0", "box0"].into_iter().for_each(|name| watched.pool.kill(name));
    let alerts = ["BoxDown", "CallsFailing", "MenderDown", "NodeDown", "PartitionsDown", "WitnessDown"];
    watched.expect(MINUTES, &alerts);
    ["box1", "box2"].into_iter().for_each(|name| watched.pool.kill(name));
    let is_up = |(series, value): (&String, &f64)| series.starts_with("ppool_box_up") && *value > 0.0;
    eventually("meta has seen all boxes go", || !watched.scrape().iter().any(is_up));
    watched.expect(MINUTES, &alerts);
}

#[test]
fn a_witness_that_is_down_is_reported_though_all_keys_serve() {
    let Some(mut watched) = Watched::start() else { return };
    watched.pool.kill("witness0");
    watched.expect(MINUTES, &["WitnessDown"]);
    watched.pool.revive("witness0");
    watched.expect(MINUTES, &[]);
}

#[test]
fn one_box_down_is_a_risk_and_two_are_an_outage() {
    let Some(mut watched) = Watched::start() else { return };
    watched.pool.kill("box0");
    watched.expect(MINUTES, &["BoxDown", "PartitionsAtRisk"]);

    watched.pool.kill("box1");
    watched.wait_until_the_mender_does_not_lead();
    watched.expect(MINUTES, &["BoxDown", "CallsFailing", "PartitionsDown"]);
    let partitions = watched.pool.status()["partitions"].as_f64();
    for name in ["meta0", "mender0"] {
        assert_eq!(metric(&watched.pool.node(name).addr, "ppool_partitions_down"), partitions, "{name}");
    }

    watched.pool.revive("box0");
    watched.pool.revive("box1");
    watched.expect(MINUTES, &[]);
}

#[test]
fn frozen_boxes_are_an_outage_also_to_nodes_that_have_never_seen_the_map() {
    let Some(mut watched) = Watched::start() else { return };
    ["box0", "box1", "box2"].into_iter().for_each(|name| watched.pool.freeze(name));
    watched.wait_until_the_mender_does_not_lead();
    watched.expect(MINUTES, &["BoxDown", "CallsFailing", "PartitionsDown"]);

    for name in ["meta0", "mender0"] {
        watched.pool.kill(name);
        watched.pool.revive(name);
    }
    watched.expect(MINUTES, &["BoxDown", "CallsFailing", "PartitionsDown"]);
}

#[test]
fn a_dead_meta_is_noticed_and_so_is_the_space_that_runs_out_without_it() {
    let Some(watched) = Watched::start() else { return };
    watched.pool.kill("meta0");
    watched.expect(MINUTES, &["MetaDown", "NodeDown"]);
    watched.fill();
    watched.expect(MINUTES, &["CallsFailing", "FreeListLow", "MetaDown", "NodeDown"]);
}

#[test]
fn a_dead_mender_is_noticed_and_hides_no_outage() {
    let Some(watched) = Watched::start() else { return };
    watched.pool.kill("mender0");
    watched.expect(MINUTES, &["MenderDown", "NodeDown"]);
    watched.pool.kill("box0");
    watched.pool.kill("box1");
    watched.expect(MINUTES, &["BoxDown", "CallsFailing", "MenderDown", "NodeDown", "PartitionsDown"]);
}

#[test]
fn a_mender_that_cannot_lead_a_sound_pool_is_noticed() {
    let Some(mut watched) = Watched::start() else { return };
    let address = watched.pool.node("mender0").addr;
    let no_etcd = format!("http://{}", testkit::free_address());
    watched.pool.kill("mender0");
    let mut mender = watched.pool.command(&["mender", "--metrics", &address, "--etcd", &no_etcd]);
    watched.pool.spawn("mender0", &mut mender);
    watched.expect(MINUTES, &["NoMenderLeads"]);
}

#[test]
fn a_box_that_lacks_writes_is_noticed_though_it_serves() {
    let Some(mut watched) = Watched::start() else { return };
    let address = watched.pool.node("mender0").addr;
    watched.pool.kill("mender0");
    watched.pool.kill("gateway0");
    watched.pool.freeze("box1");
    // It never gets a lease on the frozen box, so nothing of its writes arrives there later.
    watched.pool.revive("gateway0");
    watched.pool.redis().write(0..500, 0, 100);
    watched.pool.thaw("box1");
    let mut mender = watched.pool.command(&["mender", "--metrics", &address, "--scrub-rate", "1K"]);
    watched.pool.spawn("mender0", &mut mender);
    watched.expect(MINUTES, &["CopiesBehind"]);
}

#[test]
fn a_wrong_clock_is_noticed_until_it_is_set_right() {
    let Some(mut watched) = Watched::start() else { return };
    set_wrong_clock(&watched.pool, HOUR_S);
    restart_with_wrong_clock(&mut watched.pool, "meta0");
    watched.expect(MINUTES, &["ClockDisagrees"]);
    set_wrong_clock(&watched.pool, 0);
    watched.expect(MINUTES, &[]);
}

#[test]
fn a_full_pool_is_noticed() {
    let Some(watched) = Watched::start() else { return };
    watched.fill();
    watched.expect(70, &["CallsFailing", "FreeListLow", "PoolFillingUp"]);
}
