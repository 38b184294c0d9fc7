//! Checks a whole tree, a node at a time.

use std::collections::BTreeMap;

use crate::entry::{Entry, Value};
use crate::error::{Error, Result, ensure};
use crate::id::NodeId;
use crate::layer::Cut;
use crate::node::{Link, Node, shares};
use crate::root::Root;
use crate::run::Run;

/// Walks all nodes of a root, each once, and checks their presence, order, counts and weights, and that
/// [`Root::fate`] would find them. It keeps no node, so a tree need not fit in memory.
///
/// While [`wanted`](Self::wanted) names a node, fetch it and [`visit`](Self::visit) it. Then
/// [`finish`](Self::finish). If a node is absent and the root's [top](Root::top) has changed, begin again.
#[derive(Debug)]
pub struct Checker<'a> {
    root: &'a Root,
    stack: Vec<Task>,
    /// The bounds of the root's cuts, and their ranks in the nodes so far.
    ranks: BTreeMap<&'a [u8], i64>,
    fault: Option<Error>,
}

#[derive(Debug)]
enum Task {
    Value { id: NodeId, key: Vec<u8> },
    Subtree(Subtree),
}

#[derive(Debug)]
struct Subtree {
    link: Link,
    low: Vec<u8>,
    high: Option<Vec<u8>>,
    /// The [`claims`] of the layers above on its interval.
    above: Run,
}

impl Task {
    fn id(&self) -> NodeId {
        match self {
            Task::Value { id, .. } => *id,
            Task::Subtree(subtree) => subtree.link.id,
        }
    }
}

impl<'a> Checker<'a> {
    /// Begins at the root.
    pub fn new(root: &'a Root) -> Checker<'a> {
        let cuts = root.tail.cuts.iter().chain(&root.sealed.cuts);
        let ranks = cuts.flat_map(|cut| [(&cut.start[..], 0), (&cut.end[..], 0)]).collect();
        let mut checker = Checker { root, stack: Vec::new(), ranks, fault: None };
        checker.fault = checker.visit_root().err();
        checker
    }

    /// The nodes that will be visited, as far as they are known. The first is the next one, and the others may be
    /// fetched ahead. There are none at the end.
    pub fn wanted(&self) -> Vec<NodeId> {
        self.stack.iter().rev().map(Task::id).collect()
    }

    /// Checks the first wanted node, which is `None` if the store lacks it. After an error the walk can go on, and
    /// leaves out what is below that node.
    ///
    /// # Panics
    /// If no node is wanted.
    pub fn visit(&mut self, node: Option<&Node>) -> Result<()> {
        let result = match (self.stack.pop().expect("a node is wanted"), node) {
            (_, None) => Err(Error::Corrupt("a node is missing")),
            (Task::Value { key, .. }, Some(node)) => node.value_of(&key).map(drop),
            (Task::Subtree(subtree), Some(node)) => self.visit_subtree(subtree, node),
        };
        result.inspect_err(|fault| _ = self.fault.get_or_insert_with(|| fault.clone()))
    }

    /// The first fault of the whole check.
    ///
    /// # Panics
    /// If there is none so far, and nodes are still wanted.
    pub fn finish(self) -> Result<()> {
        self.fault.map_or(Ok(()), Err)?;
        assert!(self.stack.is_empty(), "the check has not visited all nodes");
        let Root { tail, sealed, .. } = self.root;
        let stored = |key: &[u8]| self.ranks[key];
        let agree = |cuts: &[Cut], rank: &dyn Fn(&[u8]) -> i64| {
            cuts.iter().all(|cut| (cut.from, cut.to) == (rank(&cut.start), rank(&cut.end)))
        };
        let right = agree(&sealed.cuts, &stored) && agree(&tail.cuts, &|key| sealed.rank(key, stored(key)));
        ensure(right, "a trimmed interval has the wrong count")
    }

    fn visit_root(&mut self) -> Result<()> {
        let mut above = Run::default();
        for layer in [&self.root.tail, &self.root.sealed] {
            ensure(layer.run.aparts().next().is_none(), "a root links to a value")?;
            above = claims(&layer.run, &above)?;
            for cut in &layer.cuts {
                above.extract(above.between(&cut.start, &cut.end)).ensure_lowest()?;
            }
        }
        let Some(link) = self.root.top else { return above.ensure_lowest() };
        self.stack.push(Task::Subtree(Subtree { link, low: Vec::new(), high: None, above }));
        Ok(())
    }

    fn visit_subtree(&mut self, Subtree { link, low, mut high, above }: Subtree, node: &Node) -> Result<()> {
        link.verify(node)?;
        ensure(link.has_aparts == node.link(link.id).has_aparts, "a link is wrong about large values")?;
        let inside = |key: &[u8]| *low <= *key && high.as_deref().is_none_or(|high| key < high);
        let lows = node.children.iter().skip(1).map(|child| &child.low[..]);
        ensure(inside(&node.locator), "a node's locator is outside its interval")?;
        ensure(
            lows.clone().all(|key| inside(key) && *key != *low),
            "a child is outside its parent's interval",
        )?;
        ensure(
            node.run.all().all(|index| inside(node.run.key(index))),
            "a key is outside its node's interval",
        )?;
        let merged = claims(&node.run, &above)?;
        if node.children.is_empty() {
            merged.ensure_lowest()?;
        }
        for (key, rank) in &mut self.ranks {
            *rank += node.run.sum_before(node.run.seek(key));
        }
        for (child, share) in node.children.iter().zip(shares(&merged, lows)).rev() {
            let low = (&low).max(&child.low).clone();
            let high = high.replace(low.clone());
            self.stack.push(Task::Subtree(Subtree {
                link: child.link,
                low,
                high,
                above: merged.slice(share),
            }));
        }
        for entry in node.run.entries(node.run.all()) {
            self.stack.extend(entry.apart().map(|id| Task::Value { id, key: entry.key.to_vec() }));
        }
        Ok(())
    }
}

/// Each entry claims that the layers below have its key, or lack it. This tests the claims from `above` that `run`
/// can answer, and returns the rest with its own. Each has an empty value, as a removal would cancel the entry that
/// it meets, whose claim would then go untested.
fn claims(run: &Run, above: &Run) -> Result<Run> {
    let (merged, mut claims) = (run.merge(above, &mut Vec::new())?, Run::default());
    merged.entries(merged.all()).for_each(|entry| claims.push(Entry { value: Value::Inline(&[]), ..entry }));
    Ok(claims)
}
