//! Starts, restarts and stops the nodes, and keeps `nodes.json` current.

use std::cell::RefCell;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};

use super::POLL;
use super::directory::{Directory, NODES};
use super::plan::Node;

/// Set for the children, and not in their `argv`, so that a node started by hand stands alone.
const SUPERVISOR_PID: &str = "PPOOL_SUPERVISOR_PID";
/// While all nodes run, only their logs need a look.
const QUIET_POLL: Duration = Duration::from_secs(1);
const RESTART_DELAY_MIN: Duration = Duration::from_millis(100);
const RESTART_DELAY_MAX: Duration = Duration::from_secs(5);
const LOG_TAIL_BYTES: u64 = 2048;

/// Ends this process when the `up` that started it ends, even by SIGKILL, which leaves no orphans on the ports.
pub fn end_with_supervisor() {
    #[cfg(target_os = "linux")]
    if let Ok(supervisor) = std::env::var(SUPERVISOR_PID) {
        let _ = rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL));
        if supervisor != std::os::unix::process::parent_id().to_string() {
            std::process::exit(1);
        }
    }
}

enum Life {
    Running { child: Child, since: Instant },
    Dead { since: Instant },
}

struct Supervised {
    node: Node,
    life: Life,
    restart_delay: Duration,
}

pub struct Supervisor<'a> {
    directory: &'a Directory,
    nodes: RefCell<Vec<Supervised>>,
}

impl<'a> Supervisor<'a> {
    pub fn new(directory: &'a Directory) -> Self {
        Supervisor { directory, nodes: RefCell::default() }
    }

    pub fn start<'n>(&self, nodes: impl Iterator<Item = &'n Node>) -> Result<()> {
        for mut node in nodes.cloned() {
            let life = self.spawn(&mut node)?;
            self.nodes.borrow_mut().push(Supervised { node, life, restart_delay: Duration::ZERO });
        }
        self.write_list()
    }

    /// Waits for any node to die, and says why it did.
    pub async fn first_death(&self) -> anyhow::Error {
        loop {
            sleep(POLL).await;
            for supervised in self.nodes.borrow_mut().iter_mut() {
                if let Some(status) = supervised.reap() {
                    let name = &supervised.node.name;
                    let last_words = self.last_logged(name).unwrap_or_default();
                    return anyhow!("{name} stopped while the pool was starting ({status}):\n{last_words}");
                }
            }
        }
    }

    /// Runs for ever. Nothing that goes wrong here is worth stopping the living nodes for.
    pub async fn keep(&self, restart: bool) -> ! {
        let mut list_is_stale = false;
        let mut deaths = signal(SignalKind::child()).expect("the runtime has a driver for signals");
        loop {
            if self.nodes.borrow().iter().all(|it| matches!(it.life, Life::Running { .. })) || !restart {
                let _ = timeout(QUIET_POLL, deaths.recv()).await;
            } else {
                sleep(POLL).await;
            }
            for supervised in self.nodes.borrow_mut().iter_mut() {
                if let Some(status) = supervised.reap() {
                    let (node, log) = (&supervised.node.name, self.directory.log(&supervised.node.name));
                    tracing::warn!(node, %status, log = %log.display(), "a node died");
                }
                let _ = self.directory.rotate_log(&supervised.node.name);
                list_is_stale |= restart && self.restart_if_due(supervised);
            }
            list_is_stale = list_is_stale && self.write_list().is_err();
        }
    }

    /// Every node is built to be killed, so there is no gentler way to get wrong, and it works on a frozen one.
    pub fn stop_all(&self) {
        let lives = self.nodes.take().into_iter().rev().map(|supervised| supervised.life);
        let mut killed = Vec::new();
        for life in lives {
            if let Life::Running { mut child, .. } = life {
                let _ = child.kill();
                killed.push(child);
            }
        }
        for mut child in killed {
            let _ = child.wait();
        }
    }

    fn restart_if_due(&self, supervised: &mut Supervised) -> bool {
        if !matches!(supervised.life, Life::Dead { since } if since.elapsed() >= supervised.restart_delay) {
            return false;
        }
        match self.spawn(&mut supervised.node) {
            Ok(life) => {
                tracing::info!(node = supervised.node.name, pid = supervised.node.pid, "restarted a node");
                supervised.life = life;
                true
            }
            Err(error) => {
                tracing::error!("{error:#}");
                supervised.life = Life::Dead { since: Instant::now() };
                supervised.restart_delay = RESTART_DELAY_MAX;
                false
            }
        }
    }

    fn spawn(&self, node: &mut Node) -> Result<Life> {
        let spawn = || {
            let log = self.directory.open_log(&node.name)?;
            let mut command = Command::new(&node.argv[0]);
            command.args(&node.argv[1..]).env(SUPERVISOR_PID, std::process::id().to_string());
            command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()
        };
        let child = spawn().with_context(|| format!("cannot start {}", node.name))?;
        node.pid = child.id();
        Ok(Life::Running { child, since: Instant::now() })
    }

    fn write_list(&self) -> Result<()> {
        let nodes = self.nodes.borrow();
        self.directory.write_json(NODES, &nodes.iter().map(|supervised| &supervised.node).collect::<Vec<_>>())
    }

    fn last_logged(&self, name: &str) -> Result<String> {
        let mut log = File::open(self.directory.log(name))?;
        log.seek(SeekFrom::Start(log.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
        let mut tail = Vec::new();
        log.read_to_end(&mut tail)?;
        Ok(String::from_utf8_lossy(&tail).trim().into())
    }
}

impl Supervised {
    /// How the node ended, the first time that it is found dead.
    fn reap(&mut self) -> Option<ExitStatus> {
        let Life::Running { child, since } = &mut self.life else { return None };
        let status = child.try_wait().ok()??;
        self.restart_delay = if since.elapsed() > RESTART_DELAY_MAX {
            RESTART_DELAY_MIN
        } else {
            (2 * self.restart_delay).clamp(RESTART_DELAY_MIN, RESTART_DELAY_MAX)
        };
        self.life = Life::Dead { since: Instant::now() };
        Some(status)
    }
}
