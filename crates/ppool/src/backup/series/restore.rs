//! The keys of one point, as an export of that instant would have them.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use client::ValueKind;
use client::internal::{Collection, pieces_from};
use tree::{Node, NodeId};

use super::chain::{Chain, Live};
use super::directory::{Directory, Hold};
use super::format::{DAMAGED, take_item};
use crate::backup::choice::Choice;
use crate::backup::file::Entry;
use crate::backup::time::Moment;

/// The nodes on the path to a leaf are needed again for the next one.
const NODES_AT_HAND_MAX: usize = 256;
/// A time that is so far ahead of this machine's clock is a mistake, and not a wish for the latest point.
const AHEAD_MAX: Duration = Duration::from_secs(60);

type Records<'a> = Box<dyn Iterator<Item = Result<Entry>> + 'a>;

pub struct Restore {
    chain: Chain,
    /// For each large collection that a pass has met, whether it has all its parts.
    verdicts: Mutex<BTreeMap<Bytes, bool>>,
    _hold: Hold,
}

/// Where an item is that has been checked.
#[derive(Clone, Copy)]
struct Place {
    file: u32,
    length: u32,
    offset: u64,
}

/// The large collections of a pass. A root's nodes may lie in any file, so they are put together at its end.
struct Forest<'a> {
    chain: &'a Chain,
    roots: RefCell<Vec<Place>>,
    nodes: RefCell<HashMap<NodeId, Place>>,
    at_hand: RefCell<HashMap<NodeId, Arc<Node>>>,
    open: RefCell<Option<(u32, File)>>,
}

impl Restore {
    /// The last point that is no later than `at`, or the last of all.
    pub fn of(path: &Path, at: Option<Moment>) -> Result<Restore> {
        let now = Moment(jiff::Timestamp::now().as_millisecond() as u64);
        if let Some(at) = at {
            ensure!(
                at.before(AHEAD_MAX) <= now,
                "{at} is yet to come; without --at you get the latest backup"
            );
        }
        let directory = Directory::at(path)?;
        let hold = directory.hold()?;
        let points = directory.some_points(&hold)?;
        let point = points.last_by(at).with_context(|| {
            format!("{directory} has no backup that is so old; its first is of {}", points.0[0].moment)
        })?;
        Ok(Restore { chain: Chain::to(&directory, &points, point)?, verdicts: Mutex::default(), _hold: hold })
    }

    pub fn moment(&self) -> Moment {
        self.chain.footer.moment
    }

    /// Tells one point from another, and from itself once a prune has changed the order of its keys.
    pub fn fingerprint(&self) -> u64 {
        self.chain.footer.id.wrapping_add(self.chain.files.len() as u64)
    }

    /// The collections that the passes so far have left out.
    pub fn damaged(&self) -> Vec<Bytes> {
        let verdicts = self.verdicts.lock().expect("a panic aborts");
        verdicts.iter().filter(|(_, is_whole)| !**is_whole).map(|(key, _)| key.clone()).collect()
    }

    /// The pieces of a large collection, or none if it lacks a part. Its first pass tries them out.
    fn sound_pieces<'a>(&self, root: Entry, forest: &Rc<Forest<'a>>) -> Result<Records<'a>> {
        let mut verdicts = self.verdicts.lock().expect("a panic aborts");
        let is_whole = match verdicts.get(&root.key) {
            Some(&is_whole) => is_whole,
            None => {
                let is_whole = pieces(root.clone(), Grove(forest.clone()))?.all(|piece| piece.is_ok());
                if is_whole || root.expires_at_ms.is_none_or(|ms| ms > self.moment().0) {
                    verdicts.insert(Bytes::copy_from_slice(&root.key), is_whole);
                }
                is_whole
            }
        };
        if is_whole { pieces(root, Grove(forest.clone())) } else { Ok(Box::new(std::iter::empty())) }
    }

    /// Every pass has the same order.
    pub fn records<'a>(&'a self, choice: &'a Choice) -> Records<'a> {
        let (roots, nodes, at_hand, open) = Default::default();
        let forest = Rc::new(Forest { chain: &self.chain, roots, nodes, at_hand, open });
        let planted = forest.clone();
        let small =
            self.chain.blocks().flat_map(move |live| match live.and_then(|it| planted.sort(it, choice)) {
                Ok(records) => records,
                Err(error) => vec![Err(error)],
            });
        let large = std::iter::once(forest).flat_map(move |forest| {
            forest.roots.take().into_iter().flat_map(move |place| {
                let pieces = forest.read(place).and_then(|root| self.sound_pieces(root, &forest));
                pieces.unwrap_or_else(|error| Box::new(std::iter::once(Err(error))))
            })
        });
        Box::new(small.chain(large))
    }
}

fn pieces<'a>(entry: Entry, nodes: impl tree::Source + 'a) -> Result<Records<'a>> {
    let root = Collection::decode(&entry.value)?.root().clone();
    Ok(Box::new(pieces_from(root, nodes).map(move |piece| match piece {
        Ok(value) => Ok(Entry { value, ..entry.clone() }),
        Err(_) => Err(anyhow!(
            "a part of \"{}\" is missing from the backup, or cannot be read",
            entry.key.escape_ascii()
        )),
    })))
}

impl Forest<'_> {
    /// Keeps what belongs to large collections, and returns the rest.
    fn sort(&self, Live { file, buckets, .. }: Live, choice: &Choice) -> Result<Vec<Result<Entry>>> {
        let mut records = Vec::new();
        for item in buckets.into_iter().flat_map(|bucket| bucket.items()) {
            let (entry, offset, length) = item?;
            let place = Place { file: file as u32, length, offset };
            match entry.kind {
                ValueKind::HIDDEN => {
                    let id = NodeId::from_bytes(entry.key[..].try_into().context(DAMAGED)?);
                    self.nodes.borrow_mut().insert(id, place);
                }
                _ if !choice.has(&entry.key) => {}
                ValueKind::COLLECTION if Collection::decode(&entry.value)?.root().top().is_some() => {
                    self.roots.borrow_mut().push(place);
                }
                ValueKind::COLLECTION => records.extend(pieces(entry, HashMap::new())?),
                _ => records.push(Ok(entry)),
            }
        }
        Ok(records)
    }

    fn read(&self, Place { file, length, offset }: Place) -> Result<Entry> {
        let (Chain { directory, files, .. }, mut open) = (self.chain, self.open.borrow_mut());
        let (point, mut bytes) = (files[file as usize], vec![0; length as usize]);
        let mut read = || {
            let same = open.take().filter(|(own, _)| *own == file).map(|(_, it)| Ok(it));
            let (_, input) = open.insert((file, same.unwrap_or_else(|| File::open(directory.path(point)))?));
            input.read_exact_at(&mut bytes, offset)
        };
        read().with_context(|| directory.cannot_use(point))?;
        take_item(&mut bytes.into())
    }
}

/// A forest as the source of one tree's nodes.
struct Grove<'a>(Rc<Forest<'a>>);

impl tree::Source for Grove<'_> {
    fn node(&self, id: NodeId) -> Option<Arc<Node>> {
        let mut at_hand = self.0.at_hand.borrow_mut();
        if let Some(node) = at_hand.get(&id) {
            return Some(node.clone());
        } else if at_hand.len() == NODES_AT_HAND_MAX {
            at_hand.clear();
        }
        let entry =
            self.0.read(*self.0.nodes.borrow().get(&id)?).inspect_err(|error| tracing::error!("{error:#}"));
        let node = Arc::new(Node::decode(&entry.ok()?.value).ok()?);
        Some(at_hand.entry(id).or_insert(node).clone())
    }
}
