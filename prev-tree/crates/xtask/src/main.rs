//! `cargo xtask`: the one entry point for chores. It uses no other crate of ours, so it starts at once.

mod checks;
mod dependencies;
mod modules;
mod rules;
mod shell;

use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::Parser;

use crate::rules::Rules;
use crate::shell::{command, root, run};

/// Chores. Each prints the commands that it runs.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Chore {
    /// What CI checks, but for scripts/test-rdma: `lint`, every test, the examples in the documentation, and 10,000 seeds. It goes on after a failure
    Ci,
    /// The checks that run no tests: format, `structure`, Clippy and rustdoc
    Lint,
    /// Hold the code against structure.toml: layers, circles of imports, unused dependencies and licences
    Structure,
    /// Run the simulator
    Sim(Rest),
    /// Show that the tests find the bugs of planted/bugs.toml
    Planted(Rest),
    /// Run real pools under load and faults, with a verdict on each promise
    Torture(Rest),
    /// Check the binary from outside against promise-check/PROMISE-LIST.md. Needs Go
    Promises(Rest),
    /// Fuzz one target of fuzz/targets. Needs `cargo install --locked cargo-fuzz`
    Fuzz {
        target: String,
        #[arg(long, default_value_t = 600)]
        seconds: u32,
    },
    /// Write the small pool of this region format that the tests keep. See CONTRIBUTING.md before you do
    KeepPool,
    /// Repeat the measurements of BENCHMARKS.md
    Bench(Rest),
}

/// What follows the chore's name goes to the program that does it, `--help` too.
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
struct Rest {
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    words: Vec<String>,
}

fn main() -> ExitCode {
    match Chore::parse().run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

impl Chore {
    fn run(self) -> Result<()> {
        match self {
            Chore::Ci => checks::run_all(checks::lints().chain(checks::tests()?)),
            Chore::Lint => checks::run_all(checks::lints()),
            Chore::Structure => check_structure(),
            Chore::Sim(rest) => run(command("cargo run --release --package ppool-sim --").args(rest.words)),
            Chore::Planted(rest) => {
                run(command("cargo run --release --package ppool-sim -- planted").args(rest.words))
            }
            Chore::Torture(rest) => {
                run(&mut command("cargo build --release --package ppool"))?;
                run(command("cargo run --release --package ppool-torture --").args(rest.words))
            }
            Chore::Promises(rest) => {
                run(&mut command("cargo build --release --package ppool"))?;
                run(&mut command("cargo build --release --package ppool-client --example puppet"))?;
                let mut check = command("bash promise-check/check.sh");
                run(check.env("PPOOL", root().join("target/release/ppool")).args(rest.words))
            }
            Chore::Fuzz { target, seconds } => {
                let mut fuzz = command("cargo fuzz run");
                fuzz.args([&target, "--", "-malloc_limit_mb=32", "-use_value_profile=1"]);
                fuzz.arg("-timeout=10");
                // mlua keeps pointers to just past the end of its counters, which look like leaks.
                if target == "scripts" {
                    fuzz.arg("-detect_leaks=0").env("ASAN_OPTIONS", "detect_leaks=0");
                }
                let words = format!("fuzz/targets/{target}.dict");
                fuzz.args(root().join(&words).exists().then(|| format!("-dict={words}")));
                // Lua is written in C, whose memory errors count too.
                fuzz.env("CFLAGS", "-fsanitize=address");
                // The sanitizers are unstable, and this lets stable Rust use them.
                run(fuzz.arg(format!("-max_total_time={seconds}")).env("RUSTC_BOOTSTRAP", "1"))
            }
            Chore::KeepPool => run(&mut command("cargo test --test pool format::write -- --ignored")),
            Chore::Bench(rest) => {
                run(&mut command("cargo build --release --package ppool"))?;
                run(command("python3 scripts/bench-all").args(rest.words))
            }
        }
    }
}

fn check_structure() -> Result<()> {
    let rules = Rules::load(&root().join("structure.toml"))?;
    let workspace = dependencies::Workspace::load(root())?;
    let mut problems = workspace.check(&rules)?;
    for member in workspace.members() {
        let describe = |circle| format!("modules of {} import each other: {circle}", member.name);
        for source in &member.roots {
            let hub = rules.hubs.get(&member.name).map(String::as_str);
            problems.extend(modules::circles(source, hub)?.into_iter().map(describe));
        }
    }
    ensure!(problems.is_empty(), "the code breaks the rules of structure.toml:\n  {}", problems.join("\n  "));
    eprintln!("the code keeps to structure.toml");
    Ok(())
}
