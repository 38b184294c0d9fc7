//! The life of a job, as its root sees it, and the rule by which a node is dead.

use std::sync::Arc;

use crate::error::{Goal, Result};
use crate::id::{JobId, NodeId};
use crate::layer::Layer;
use crate::node::{Link, Node, Source};
use crate::rewrite::Rewrite;
use crate::root::{Listing, Root};
use crate::writer::{NewNodes, Shape, Writer};

/// To have trimmed this many keys is worth a job, though it adds little to the tail.
const TRIMMED: i64 = 1024;

/// A snapshot of the work that a root has listed. It borrows nothing, so it can go to another thread.
#[derive(Clone, Debug)]
pub struct Job {
    id: JobId,
    top: Option<Link>,
    changes: Arc<Layer>,
}

/// What a job has to store and install, and what may be freed afterwards.
#[derive(Debug)]
pub struct Plan {
    /// Store these only once the root that lists the job is committed.
    pub nodes: NewNodes,
    /// Install this only once all nodes are durable.
    pub outcome: Outcome,
    /// Exactly the nodes that the install takes out of the tree. They are dead once it is known to be committed.
    /// To wait a little before deleting them only spares readers a second try.
    pub replaced: Vec<NodeId>,
}

/// The end of a job, for [`Root::install`].
#[derive(Clone, Copy, Debug)]
pub struct Outcome {
    pub(crate) job: JobId,
    pub(crate) top: Option<Link>,
    /// The keys come from a builder, and not from the root.
    pub(crate) built: bool,
}

/// What [`Root::fate`] says of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It is in the tree.
    Live,
    /// Its job may still install it.
    Pending,
    /// No later root will lead to it, so it may be deleted.
    Dead,
}

impl Job {
    /// The id under which the job is listed.
    pub fn id(&self) -> JobId {
        self.id
    }

    /// Works out the new nodes. A miss names all the nodes that the job can tell it needs, so it takes few rounds,
    /// as long as the source keeps them.
    ///
    /// Store one plan of a job at most: another shape would give other nodes the same ids.
    pub fn plan(&self, source: &dyn Source, shape: &Shape) -> Result<Plan> {
        let mut writer = Writer::new(self.id, shape);
        let (top, replaced) = Rewrite::run(source, &mut writer, self.top, &self.changes)?;
        Ok(Plan { nodes: writer.nodes, outcome: Outcome { job: self.id, top, built: false }, replaced })
    }
}

impl Root {
    /// The job that is listed. There is at most one.
    pub fn listing(&self) -> Option<Listing> {
        self.listing
    }

    /// Whether to begin a job: none is listed, and one was struck out, or the tail is long, or it removes much.
    pub fn wants_job(&self, shape: &Shape) -> bool {
        self.listing.is_none()
            && (!self.sealed.is_empty()
                || self.tail.size() > shape.tail
                || self.tail.hidden() >= TRIMMED
                || 2 * self.count() < self.stored())
    }

    /// Lists a job, unless one is listed or there is nothing to do. The job takes the whole tail, or, if the job
    /// before was struck out, the changes that that one had. Writes go on meanwhile.
    pub fn begin_job(&mut self, id: JobId, time: u64) -> Option<Job> {
        if self.listing.is_some() || (self.sealed.is_empty() && self.tail.is_empty()) {
            return None;
        }
        self.end_savepoint();
        if self.sealed.is_empty() {
            self.sealed = std::mem::take(&mut self.tail).into();
        }
        self.listing = Some(Listing { job: id, time });
        Some(Job { id, top: self.top, changes: self.sealed.clone() })
    }

    /// Shows that a long job is alive, and says whether it is still listed.
    pub fn renew(&mut self, job: JobId, time: u64) -> bool {
        let listed = self.lists(job);
        if listed {
            self.listing = Some(Listing { job, time });
        }
        listed
    }

    /// Takes a job off the list, and says whether it was on it. Anybody may do so at any time: it loses only the
    /// job's work.
    pub fn strike_out(&mut self, job: JobId) -> bool {
        self.listing.take_if(|listing| listing.job == job).is_some()
    }

    /// Ends a job, and says whether its nodes have become the tree. They do only if it is still listed, and, for a
    /// builder, if the collection is still empty.
    ///
    /// After `false` the job's nodes may yet be live, if an earlier try whose outcome is unknown has installed
    /// them. Then only [`fate`](Self::fate) can tell.
    #[must_use]
    pub fn install(&mut self, outcome: &Outcome) -> bool {
        if !self.strike_out(outcome.job) || (outcome.built && !self.tail.is_empty()) {
            return false;
        }
        self.end_savepoint();
        (self.top, self.sealed) = (outcome.top, Arc::default());
        if outcome.built {
            self.advance_version();
        }
        true
    }

    fn lists(&self, job: JobId) -> bool {
        self.listing.is_some_and(|listing| listing.job == job)
    }

    /// Whether a node of this collection may be deleted. **See the node in the store first, and read this root
    /// afterwards,** in a committed state.
    ///
    /// A job is listed before it stores a node, so a root that is read later either lists the job, or has seen its
    /// end. Ids do not repeat, so an ended job installs nothing more. Any other job links only its own nodes and
    /// those of the tree that it began with. So a node of an ended job that is not in the tree never will be. An
    /// older root proves nothing: it may be from before the job began.
    pub fn fate(&self, source: &dyn Source, id: NodeId, node: &Node) -> Result<Fate> {
        if self.lists(id.job) {
            return Ok(Fate::Pending);
        }
        let mut next = self.top;
        while let Some(link) = next {
            if link.id == id {
                return Ok(Fate::Live);
            }
            if !node.is_value() && link.height <= node.height {
                break;
            }
            let above = link.load(source).map_err(|error| error.towards(Goal::Path(node.locator.clone())))?;
            if above.run.find(&node.locator).is_some_and(|entry| entry.apart() == Some(id)) {
                return Ok(Fate::Live);
            }
            next = above.child_for(&node.locator).map(|child| child.link);
        }
        Ok(Fate::Dead)
    }
}
