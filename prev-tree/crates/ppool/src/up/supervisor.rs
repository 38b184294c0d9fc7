//! Starts, restarts and stops the nodes, and keeps `nodes.json` current.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};

use super::POLL;
use super::directory::{Directory, NODES};
use super::plan::{Node, Plan};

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
    /// `nodes.json` could not be written, as on a full disk.
    list_is_stale: Cell<bool>,
}

impl<'a> Supervisor<'a> {
    pub fn new(directory: &'a Directory) -> Self {
        Supervisor { directory, nodes: RefCell::default(), list_is_stale: Cell::default() }
    }

    pub fn start<'n>(&self, nodes: impl Iterator<Item = &'n Node>) -> Result<()> {
        for mut node in nodes.cloned() {
            let life = self.spawn(&mut node)?;
            self.nodes.borrow_mut().push(Supervised { node, life, restart_delay: Duration::ZERO });
        }
        self.write_list();
        Ok(())
    }

    /// Waits until more nodes have died than the start can spare, and says why they did.
    pub async fn failed_start(&self, plan: &Plan) -> anyhow::Error {
        let mut reports = Vec::new();
        loop {
            sleep(POLL).await;
            let (mut nodes, known) = (self.nodes.borrow_mut(), reports.len());
            for supervised in nodes.iter_mut() {
                if let Some(status) = supervised.reap() {
                    let name = &supervised.node.name;
                    let last_words = self.last_logged(name).unwrap_or_default();
                    reports.push(format!(
                        "{name} stopped while the pool was starting ({status}):\n{last_words}"
                    ));
                }
            }
            if !plan.can_spare(&Vec::from_iter(nodes.iter().filter(|it| it.is_dead()).map(|it| &it.node))) {
                return anyhow!(reports.join("\n"));
            }
            reports[known..].iter().for_each(|report| tracing::warn!("{report}"));
        }
    }

    /// Ends once [`Self::failed_start`] has found `node` dead.
    pub async fn death_of(&self, node: &Node) {
        while !self.nodes.borrow().iter().any(|it| it.node.name == node.name && it.is_dead()) {
            sleep(POLL).await;
        }
    }

    /// Runs for ever. Nothing that goes wrong here is worth stopping the living nodes for.
    pub async fn keep(&self, restart: bool) -> ! {
        let mut deaths = signal(SignalKind::child()).expect("the runtime has a driver for signals");
        loop {
            if !self.nodes.borrow().iter().any(Supervised::is_dead) || !restart {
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
                if restart && self.restart_if_due(supervised) {
                    self.list_is_stale.set(true);
                }
            }
            if self.list_is_stale.get() {
                self.write_list();
            }
        }
    }

    pub fn stop_all(&self) {
        self.stop(|_| true);
    }

    /// Stops some nodes for good, and takes them off the list.
    pub fn dismiss(&self, is_unwanted: impl Fn(&Node) -> bool) {
        self.stop(is_unwanted);
        self.write_list();
    }

    /// Every node is built to be killed, so there is no gentler way to get wrong, and it works on a frozen one.
    fn stop(&self, is_unwanted: impl Fn(&Node) -> bool) {
        let unwanted = Vec::from_iter(self.nodes.borrow_mut().extract_if(.., |it| is_unwanted(&it.node)));
        let lives = unwanted.into_iter().rev().map(|supervised| supervised.life);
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

    fn write_list(&self) {
        let nodes = self.nodes.borrow();
        let written = self.directory.write_json(NODES, &Vec::from_iter(nodes.iter().map(|it| &it.node)));
        if let (false, Err(error)) = (self.list_is_stale.replace(written.is_err()), written) {
            tracing::warn!("{error:#}; the pids in it are wrong until it can be written");
        }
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
    fn is_dead(&self) -> bool {
        matches!(self.life, Life::Dead { .. })
    }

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
