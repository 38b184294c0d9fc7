//! `init`, `add-box`, `drain-box` and `replace-box`: which boxes make up the pool.
//!
//! The map on the boxes is the truth. The pool file only tells a new process where to find it.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use fabric::{BoxEntry, ConnectError, Host, PoolFile, TlsFiles};
use mender::admin::{self, Request, Status};

use crate::options::{PoolPath, parse_seconds, progress};

pub const BOXES_MIN: usize = 3;
/// The largest pool that has been tried. A map has room for a few more, so that a box can still be replaced.
pub const BOXES_MAX: usize = 96;
pub const CERTIFICATES: &str = "tls";
const POLL: Duration = Duration::from_millis(200);
const STALL_WARNING: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct InitArgs {
    #[command(flatten)]
    pool: PoolPath,
    /// The boxes. One without a rack is a rack of its own. Leave them out if the pool file exists
    #[arg(value_name = "HOST:PORT[@RACK]", value_parser = parse_box)]
    boxes: Vec<BoxEntry>,
    /// Only write the pool file. Copy it out, start the boxes, then run `init` again
    #[arg(long)]
    write_only: bool,
    /// Encrypt the links to the boxes, with certificates written to tls/ beside the pool file
    #[arg(long)]
    tls: bool,
    /// How many keys to size the index for [default: one per 2 KiB of space]
    #[arg(long)]
    keys: Option<u64>,
    /// How long to wait for the boxes to start
    #[arg(long, value_name = "SECONDS", default_value = "600", value_parser = parse_seconds)]
    wait: Duration,
}

#[derive(clap::Args)]
pub struct AddArgs {
    #[command(flatten)]
    pool: PoolPath,
    /// A box that was started with this pool's file
    #[arg(value_name = "HOST:PORT[@RACK]", value_parser = parse_box)]
    new: BoxEntry,
}

#[derive(clap::Args)]
pub struct DrainArgs {
    #[command(flatten)]
    pool: PoolPath,
    /// The box, as `status` names it
    #[arg(value_name = "HOST:PORT")]
    old: String,
    /// The box is down, and its disk is gone for good. A damaged bucket that needed it is then lost
    #[arg(long)]
    lost: bool,
}

#[derive(clap::Args)]
pub struct ReplaceArgs {
    #[command(flatten)]
    drain: DrainArgs,
    /// A box that was started with this pool's file
    #[arg(value_name = "NEW_HOST:PORT[@RACK]", value_parser = parse_box)]
    new: BoxEntry,
}

fn parse_box(text: &str) -> Result<BoxEntry, String> {
    let (address, rack) = text.split_once('@').unwrap_or((text, ""));
    match address.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => {
            Ok(BoxEntry { address: address.into(), rack: rack.into() })
        }
        _ => Err("name a box like box1:7100, or box1:7100@rack-a".into()),
    }
}

/// Writes the file of a new pool, and its certificates beside it.
pub fn write_pool_file(file: &PoolPath, boxes: Vec<BoxEntry>, tls: bool) -> Result<PoolFile> {
    let path = std::path::absolute(&file.path)?;
    let directory = path.parent().context("--pool must name a file")?;
    std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let mut pool = PoolFile::generate(boxes);
    if tls {
        let hosts = pool.boxes.iter().filter_map(|entry| entry.address.rsplit_once(':'));
        let hosts: Vec<_> = hosts.map(|(host, _)| host.trim_matches(['[', ']']).to_owned()).collect();
        let TlsFiles { authority, certificate, key } =
            TlsFiles::generate(&directory.join(CERTIFICATES), &hosts)?;
        // Relative to the pool file, so that the two can be copied anywhere together.
        let near = |file: PathBuf| file.strip_prefix(directory).unwrap_or(&file).to_owned();
        pool.tls =
            Some(TlsFiles { authority: near(authority), certificate: near(certificate), key: near(key) });
    }
    pool.save(&path)?;
    file.load()
}

pub fn init(args: InitArgs) -> Result<()> {
    let path = args.pool.path.display();
    let pool = if args.pool.path.exists() {
        let pool = args.pool.load()?;
        ensure!(
            (args.boxes.is_empty() || args.boxes == pool.boxes) && (!args.tls || pool.tls.is_some()),
            "{path} describes another pool; name a new file with --pool, or grow that pool with add-box"
        );
        pool
    } else {
        let distinct: BTreeSet<_> = args.boxes.iter().map(|entry| &entry.address).collect();
        ensure!(
            distinct.len() == args.boxes.len() && (BOXES_MIN..=BOXES_MAX).contains(&distinct.len()),
            "name {BOXES_MIN} to {BOXES_MAX} different boxes: ppool init box1:7100 box2:7100 box3:7100"
        );
        let pool = write_pool_file(&args.pool, args.boxes, args.tls)?;
        println!("wrote {path}; copy it to each machine and start `ppool box` there");
        pool
    };
    if args.write_only {
        return Ok(());
    }
    args.pool.with_host(async |host, addresses| {
        wait_for_boxes(&host, addresses, args.wait).await?;
        Ok(admin::init(host, &pool.boxes, args.keys).await?)
    })?;
    println!("formatted {} boxes; now start `ppool meta` and `ppool mender`", pool.boxes.len());
    Ok(())
}

pub async fn wait_for_boxes(host: &Rc<dyn Host>, addresses: &[String], limit: Duration) -> Result<()> {
    let deadline = host.now() + limit;
    let bar = progress(Some(addresses.len() as u64), "boxes running");
    for address in addresses {
        bar.tick();
        while let Err(error) = host.connect(address).await {
            if matches!(error, ConnectError::Rejected { .. }) || host.now() >= deadline {
                bail!("{error}; start it with this pool's file, and run the command again");
            }
            host.sleep(Duration::from_millis(20)).await;
        }
        bar.inc(1);
    }
    bar.finish_and_clear();
    Ok(())
}

pub fn add(args: AddArgs) -> Result<()> {
    change(&args.pool, Some(args.new), None, false)
}

pub fn drain(args: DrainArgs) -> Result<()> {
    change(&args.pool, None, Some(args.old), args.lost)
}

pub fn replace(args: ReplaceArgs) -> Result<()> {
    ensure!(
        args.drain.old != args.new.address,
        "a box that keeps its address needs no command: start it on its new disk, and the mender refills it"
    );
    change(&args.drain.pool, Some(args.new), Some(args.drain.old), args.drain.lost)
}

/// The mender does the work, so this may be interrupted, and run again to watch the rest.
fn change(file: &PoolPath, new: Option<BoxEntry>, old: Option<String>, lost: bool) -> Result<()> {
    file.with_host(async |host, addresses| {
        let before = admin::status(host.clone(), addresses).await?;
        if let Some(old) = &old {
            ensure!(
                has_box(&before, old) || addresses.contains(old),
                "{old} is not in this pool; `ppool status` lists its boxes"
            );
            let is_down =
                |it: &admin::BoxStatus| it.address != *old || it.state == admin::BoxState::Unreachable;
            ensure!(!lost || before.boxes.iter().all(is_down), "{old} is running; leave out --lost");
        }
        if let Some(new) = &new {
            if !has_box(&before, &new.address) {
                let request = Request::Add { address: new.address.clone(), rack: new.rack.clone() };
                admin::request(host.clone(), addresses, request).await?;
            }
            if !addresses.contains(&new.address) {
                edit_boxes(file, |boxes| boxes.push(new.clone()))?;
            }
        }
        if let Some(old) = old.clone().filter(|old| has_box(&before, old)) {
            admin::request(host.clone(), addresses, Request::Drain { address: old.clone() }).await?;
            if lost {
                admin::request(host.clone(), addresses, Request::WriteOff { address: old }).await?;
            }
        }
        follow_moves(host, &file.load()?.addresses(), old.as_deref()).await;
        if let Some(new) = new {
            println!("{} has its share of the replicas", new.address);
        }
        if let Some(old) = old {
            edit_boxes(file, |boxes| boxes.retain(|entry| entry.address != old))?;
            println!("{old} has left the pool and can be switched off");
        }
        println!("updated {}; copy it to the other machines when convenient", file.path.display());
        Ok(())
    })
}

fn has_box(status: &Status, address: &str) -> bool {
    status.boxes.iter().any(|entry| entry.address == address)
}

fn edit_boxes(file: &PoolPath, edit: impl FnOnce(&mut Vec<BoxEntry>)) -> Result<()> {
    // Not `load`, which would turn the relative paths in the file into this machine's.
    let mut pool: PoolFile = toml::from_str(&std::fs::read_to_string(&file.path)?).map_err(|_| {
        anyhow!("{} is no longer valid; correct it, and run the command again", file.path.display())
    })?;
    edit(&mut pool.boxes);
    Ok(pool.save(&file.path)?)
}

async fn follow_moves(host: Rc<dyn Host>, addresses: &[String], leaving: Option<&str>) {
    let bar = progress(Some(0), "replicas moved");
    let (mut most_left, mut last_change) = (0, Instant::now());
    loop {
        if let Ok(status) = admin::status(host.clone(), addresses).await {
            let left = u64::from(status.moves_left);
            if left == 0 && !leaving.is_some_and(|old| has_box(&status, old)) {
                return bar.finish_and_clear();
            }
            most_left = most_left.max(left);
            if bar.position() != most_left - left {
                last_change = Instant::now();
            }
            bar.set_length(most_left);
            bar.set_position(most_left - left);
        }
        if last_change.elapsed() > STALL_WARNING {
            bar.suspend(|| {
                tracing::warn!("no move has finished lately: is a mender running, and is there room?")
            });
            last_change = Instant::now();
        }
        host.sleep(POLL).await;
    }
}
