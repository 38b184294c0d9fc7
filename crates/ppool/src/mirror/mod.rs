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
//! | `evictions` | Says whether that server has kept all that it was sent. |
//! | `lines` | Prints them instead. |

mod evictions;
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
use crate::backup::{self, Cutter, Earlier, Incomplete, Lasting, Moment, Rounds, parse_interval};
use crate::follow::Login;
use crate::job::Job;
use crate::options::patiently;
use crate::role::quoted;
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
    /// Promote it though a full copy was cut short, a difference cannot be completed, or keys were evicted or left out, so that it has keys of different times and may lack some
    #[arg(long)]
    accept_loss: bool,
}

pub fn promote(PromoteArgs { target, login, accept_loss }: PromoteArgs) -> Result<()> {
    let stop = Stop::on_signals()?;
    let (instant, left_out) =
        Target::open(login.to(&target, "PPOOL_TARGET_PASSWORD")?, &stop)?.promote(accept_loss)?;
    let has = match instant {
        None => "keys of different times, and may lack some".into(),
        Some(instant) if left_out.is_empty() => format!("the pool as it was at {instant}"),
        Some(instant) => format!("the pool as it was at {instant}, but for {}", left_out.join(", ")),
    };
    crate::say::say!("promoted {target}, which has {has}; no mirror writes to it any more")
}

pub fn run(MirrorArgs { args, target, login, every, replace, metrics, .. }: MirrorArgs) -> Result<()> {
    let stop = Stop::on_signals()?;
    let (geometry, now_ms) =
        args.pool.with_server(async |server| Ok((server.node().geometry, server.latest_ms())))?;
    let rounds = Rounds::new("mirror", Moment(now_ms));
    let open = |address: String| Target::open(login.to(&address, "PPOOL_TARGET_PASSWORD")?, &stop);
    let mut target = target.map(open).transpose()?;
    rounds.note_earlier(target.as_mut().map_or(Ok(Earlier::Nothing), Target::earlier_copy)?);
    rounds.serve_metrics(metrics)?;
    if let Some(target) = &mut target {
        let read_own = |key| args.pool.with_server(async |server| Ok(patiently(|| server.get(&key)).await?));
        target.claim(geometry.pool().0, replace, |key| Ok(read_own(key)?.map(|item| item.value)))?;
    }
    let shadow = Shadow::new(geometry, target.as_ref().map_or(u64::MAX, Target::deadline_ms_max));
    // A stop lets a round end, for one more follows it anyway.
    let mut mirror = Mirror { cutter: Cutter::new(&args, None), target, shadow, last: None };
    rounds.run(every, &stop, || mirror.round().map(drop))?;
    let began = Instant::now();
    loop {
        match mirror.round() {
            Ok(moment) => break tracing::info!("stopped; the copy has the pool as it was at {moment}"),
            Err(error) if error.is::<Incomplete>() => return Err(error),
            Err(error) if error.is::<Lasting>() || began.elapsed() > STOP_PATIENCE => {
                return Err(error).context("the copy lacks the pool's last writes");
            }
            Err(_) => std::thread::sleep(RETRY_AFTER),
        }
    }
    Ok(())
}

/// What a copy has after a round.
struct State {
    moment: Moment,
    /// The keys that the pool could not give, as a message has them.
    left_out: Vec<String>,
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
        Incomplete::unless_none(self.shadow.damaged(), "the copy has an older value or none")?;
        Ok(moment)
    }

    fn hand_over(&mut self, spool: Spool, moment: Moment) -> Result<()> {
        self.shadow.confirm(&spool)?;
        let (left_out, is_first) =
            (self.shadow.damaged().map(|key| quoted(key)).collect(), self.last.is_none());
        let state = State { moment, left_out };
        match &mut self.target {
            None => lines::print(spool, &state, is_first),
            Some(target) => target.bring_to(&state, spool, is_first.then(|| self.shadow.keys())),
        }
    }
}
