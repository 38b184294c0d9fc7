//! `mirror`: a second copy that keeps up, by the differences between cuts. journal/mirror.md has the options that were weighed.
//!
//! Each round reads one whole difference, and turns it into commands. Only then does it send any.
//!
//! | module | job |
//! |---|---|
//! | `shadow` | Knows what the copy has, and so what commands the changed buckets come to. |
//! | `spool` | Holds a round's commands. |
//! | `target` | Applies them to a server, so that each difference is whole there or can be completed. |
//! | `mark` | Says on that server who writes to it, and lets each transaction happen once. |
//! | `lines` | Prints them instead. |

mod lines;
mod mark;
mod shadow;
mod spool;
mod target;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};

use self::shadow::Shadow;
use self::spool::Spool;
use self::target::Target;
use crate::backup::{self, Cutter, Lasting, Moment, Rounds, parse_interval};
use crate::follow::Login;
use crate::job::Job;
use crate::options::patiently;
use crate::stop::Stop;

/// For the last round, and for a target that does not answer once the mirror is told to stop.
const STOP_PATIENCE: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct MirrorArgs {
    #[command(flatten)]
    args: backup::Args,
    /// A Redis, a Valkey, or a gateway of another pool
    #[arg(value_name = "HOST:PORT", required_unless_present = "json")]
    target: Option<String>,
    /// Print the changes as JSON lines instead
    #[arg(long, conflicts_with_all = ["target", "replace"])]
    json: bool,
    #[command(flatten)]
    login: Login,
    /// Begin a difference so often
    #[arg(long, value_name = "SECONDS", default_value = "1", value_parser = parse_interval)]
    every: Duration,
    /// Take over a target that has keys of its own, or that has been promoted. Those that the pool lacks are deleted
    #[arg(long)]
    replace: bool,
    /// Serve Prometheus metrics here. A bare port means loopback
    // As meta's --metrics. It gains an alert for a copy that falls behind.
    #[arg(long, value_name = "ADDRESS", value_parser = gateway::metrics::parse_address)]
    metrics: Option<SocketAddr>,
}

#[derive(clap::Args)]
pub struct PromoteArgs {
    /// What `ppool mirror` has written to
    #[arg(value_name = "HOST:PORT")]
    target: String,
    #[command(flatten)]
    login: Login,
    /// Promote it though a full copy was cut short, or a difference cannot be completed, so that it has keys of different times and may lack some
    #[arg(long)]
    accept_loss: bool,
}

pub fn promote(PromoteArgs { target, login, accept_loss }: PromoteArgs) -> Result<()> {
    let stop = Stop::on_signals()?;
    let instant = Target::open(login.to(&target, "PPOOL_TARGET_PASSWORD")?, &stop)?.promote(accept_loss)?;
    let has = instant.map_or("keys of different times".into(), |it| format!("the pool as it was at {it}"));
    crate::say::say!("promoted {target}, which has {has}; no mirror writes to it any more")
}

pub fn run(MirrorArgs { args, target, login, every, replace, metrics, .. }: MirrorArgs) -> Result<()> {
    let (rounds, stop) = (Rounds::new("mirror", metrics)?, Stop::on_signals()?);
    let geometry = args.pool.with_server(async |server| Ok(server.node().geometry))?;
    let claim = |address: String| {
        let mut target = Target::open(login.to(&address, "PPOOL_TARGET_PASSWORD")?, &stop)?;
        let read_own = |key| args.pool.with_server(async |server| Ok(patiently(|| server.get(&key)).await?));
        target.claim(geometry.pool().0, replace, |key| Ok(read_own(key)?.map(|item| item.value)))?;
        anyhow::Ok(target)
    };
    // A stop lets a round end, for one more follows it anyway.
    let mut mirror = Mirror {
        cutter: Cutter::new(&args, None),
        target: target.map(claim).transpose()?,
        shadow: Shadow::new(geometry),
        last: None,
    };
    rounds.run(every, &stop, || mirror.round().map(drop))?;
    let began = Instant::now();
    loop {
        match mirror.round() {
            Ok(moment) => break tracing::info!("stopped; the copy has the pool as it was at {moment}"),
            Err(error) if error.is::<Lasting>() || began.elapsed() > STOP_PATIENCE => {
                return Err(error).context("the copy lacks the pool's last writes");
            }
            Err(_) => std::thread::sleep(RETRY_AFTER),
        }
    }
    Ok(())
}

struct Mirror<'a> {
    cutter: Cutter<'a>,
    /// Without one, it prints.
    target: Option<Target<'a>>,
    shadow: Shadow,
    last: Option<Moment>,
}

impl Mirror<'_> {
    fn round(&mut self) -> Result<Moment> {
        let (job, spool) = (Job::new("reading", None), Spool::default());
        let moment = Moment(self.cutter.pass(&job, async |hand| self.shadow.read(hand, &job, &spool).await)?);
        // From here on the shadow is ahead of the copy, so only a new process can go on after a failure.
        if let Err(error) = self.hand_over(spool, moment) {
            bail!(Lasting(format!("{error:#}")));
        }
        if self.last.replace(moment).is_none() {
            tracing::info!("caught up: the copy has the {} keys of {moment}", job.keys_done());
        }
        Ok(moment)
    }

    fn hand_over(&mut self, spool: Spool, moment: Moment) -> Result<()> {
        self.shadow.confirm(&spool)?;
        match (&mut self.target, self.last.is_none()) {
            (None, is_first) => lines::print(spool, moment, is_first),
            (Some(target), true) => target.load(spool, &self.shadow.keys(), moment),
            (Some(target), false) => target.apply(spool, moment),
        }
    }
}
