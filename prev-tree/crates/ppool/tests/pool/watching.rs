//! What operators watch a pool with: `status --watch`, the dashboard, and the logs.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};
use testkit::{Load, Pool, eventually, finish, free_address, installed, is_running};

const DASHBOARD: &str = include_str!("../../../../deploy/dashboard.json");

#[test]
fn status_watch_shows_traffic_and_quits_on_q() {
    let Some(_) = installed("script", &["script", "--version"]) else { return };
    let pool = Pool::start(&[]);
    let load = Load::start(&pool);
    let screen = pool.path("screen");
    let watch =
        format!("{} status --watch --pool {}", testkit::ppool_path().display(), pool.path("pool.toml"));
    // This gives it a terminal.
    let mut command = Command::new("script");
    command.args(["--quiet", "--flush", "--return", "--command", &watch, &screen]);
    command.stdin(std::process::Stdio::piped()).stdout(std::process::Stdio::null());
    let mut terminal = testkit::Process::spawn(&mut command).unwrap();
    eventually("it shows the writes", || {
        let shown = fs::read_to_string(&screen).unwrap_or_default();
        shown.lines().any(|line| line.starts_with("writes") && line.contains("a second; half within"))
    });
    std::io::Write::write_all(terminal.0.stdin.as_mut().unwrap(), b"q").unwrap();
    eventually("it has ended", || !is_running(terminal.pid()));
    assert!(terminal.0.wait().unwrap().success());
    load.finish();
}

#[test]
fn every_query_of_the_dashboard_has_an_answer_in_a_real_prometheus() {
    let Some(_) = installed("prometheus", &["prometheus", "--version"]) else { return };
    let mut pool = Pool::start(&[]);
    let load = Load::start(&pool);
    let nodes = pool.nodes();
    let targets = Vec::from_iter(nodes.iter().filter_map(|node| node.flag("--metrics")));
    let job =
        json!({"job_name": "ppool", "scrape_interval": "500ms", "static_configs": [{"targets": targets}]});
    let config = pool.path("prometheus.yml");
    fs::write(&config, json!({"scrape_configs": [job]}).to_string()).unwrap();
    let address = free_address();
    let flags = ["--config.file", &config, "--web.listen-address", &address];
    let storage = pool.path("prometheus");
    pool.spawn("prometheus", Command::new("prometheus").args(flags).args(["--storage.tsdb.path", &storage]));

    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    for target in panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap()) {
        let query = target["expr"].as_str().unwrap().replace("$__rate_interval", "1m");
        eventually(&format!("{query} has an answer"), || {
            let ask = ["query", "instant", &format!("http://{address}"), &query];
            let answer = String::from_utf8(finish(Command::new("promtool").args(ask)).stdout).unwrap();
            answer.contains("=>") && !answer.contains("NaN")
        });
    }
    load.finish();
}

#[test]
fn a_long_log_is_set_aside() {
    let pool = Pool::start(&[]);
    let log = pool.path("logs/meta0.log");
    fs::File::options().write(true).open(&log).unwrap().set_len(17 << 20).unwrap();
    eventually("the log is short again", || fs::metadata(&log).unwrap().len() < 1 << 20);
    assert!(fs::metadata(format!("{log}.1")).unwrap().len() >= 17 << 20);
}
