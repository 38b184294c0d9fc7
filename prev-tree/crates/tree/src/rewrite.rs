//! A job's work: applies a sealed layer to copies of the nodes that it concerns.
//!
//! A node that the source lacks is noted and passed over, so that one attempt finds many misses. The result of such
//! an attempt is wrong, and is thrown away.

use std::mem::take;
use std::ops::Range;

use crate::error::{Error, Result, ensure};
use crate::id::NodeId;
use crate::layer::{Cut, Layer};
use crate::node::{Link, Source, shares};
use crate::run::Run;
use crate::writer::{Writer, separator};

/// A node that is being changed.
#[derive(Default)]
struct Draft {
    height: u8,
    run: Run,
    children: Vec<Branch>,
}

struct Branch {
    /// It means nothing in a first child, which begins where its parent does.
    low: Vec<u8>,
    tree: Tree,
}

enum Tree {
    Stored(Link),
    Open(Draft),
}

impl Draft {
    fn count(&self) -> i64 {
        self.run.sum() + self.children.iter().map(|child| child.tree.count()).sum::<i64>()
    }
}

impl Tree {
    fn count(&self) -> i64 {
        match self {
            Tree::Stored(link) => link.count,
            Tree::Open(draft) => draft.count(),
        }
    }
}

pub(crate) struct Rewrite<'a> {
    source: &'a dyn Source,
    writer: &'a mut Writer,
    replaced: Vec<NodeId>,
    misses: Vec<NodeId>,
}

impl Rewrite<'_> {
    /// The new top, and the nodes that it does not lead to any more. The new nodes are in `writer`.
    pub fn run(
        source: &dyn Source,
        writer: &mut Writer,
        top: Option<Link>,
        layer: &Layer,
    ) -> Result<(Option<Link>, Vec<NodeId>)> {
        let mut rewrite = Rewrite { source, writer, replaced: Vec::new(), misses: Vec::new() };
        let top = rewrite.apply(top.map_or(Tree::Open(Draft::default()), Tree::Stored), layer);
        if !rewrite.misses.is_empty() {
            rewrite.misses.sort_unstable();
            rewrite.misses.dedup();
            return Err(Error::miss(rewrite.misses));
        }
        Ok((top?, rewrite.replaced))
    }

    fn apply(&mut self, mut top: Tree, layer: &Layer) -> Result<Option<Link>> {
        let count = top.count() + layer.gain();
        for cut in &layer.cuts {
            self.cut(&mut top, &[], None, cut)?;
        }
        let mut changes = Run::default();
        layer.run.entries(layer.run.all()).for_each(|entry| changes.push(self.writer.entry(entry)));
        self.push(&mut top, &changes)?;
        // A top with one child gives way to it.
        while let Tree::Open(draft) = &mut top
            && draft.children.len() == 1
        {
            let buffer = take(&mut draft.run);
            top = draft.children.remove(0).tree;
            self.push(&mut top, &buffer)?;
        }
        ensure(top.count() == count, "the nodes and the root disagree on the count")?;
        if count == 0 {
            return self.discard(top).map(|()| None);
        }
        while let Tree::Open(draft) = &mut top
            && self.pieces(draft) > 1
        {
            let height = draft.height + 1;
            let children = self.split(Vec::new(), take(draft));
            top = Tree::Open(Draft { height, run: Run::default(), children });
        }
        self.write(top, &[]).map(Some)
    }

    /// Makes a draft of a stored node, which thereby leaves the tree. `None` is a miss.
    fn open<'t>(&mut self, tree: &'t mut Tree) -> Result<Option<&'t mut Draft>> {
        if let Tree::Stored(link) = *tree {
            if let Some(node) = self.source.node(link.id) {
                link.verify(&node)?;
                self.replaced.push(link.id);
                let children = node.children.iter();
                let children =
                    children.map(|c| Branch { low: c.low.clone(), tree: Tree::Stored(c.link) }).collect();
                *tree = Tree::Open(Draft { height: node.height, run: node.run.clone(), children });
            } else {
                self.misses.push(link.id);
            }
        }
        Ok(if let Tree::Open(draft) = tree { Some(draft) } else { None })
    }

    /// Lists a whole subtree as replaced. It reads a leaf only to learn of its large values.
    fn discard(&mut self, mut tree: Tree) -> Result<()> {
        if let Tree::Stored(Link { id, height: 0, has_aparts: false, .. }) = tree {
            self.replaced.push(id);
        } else if let Some(draft) = self.open(&mut tree)? {
            self.replaced.extend(draft.run.aparts());
            draft.children.drain(..).try_for_each(|child| self.discard(child.tree))?;
        }
        Ok(())
    }

    /// Removes a cut's keys from the subtree whose interval goes from `low` up to `high`.
    fn cut(&mut self, tree: &mut Tree, low: &[u8], high: Option<&[u8]>, cut: &Cut) -> Result<()> {
        let Some(draft) = self.open(tree)? else { return Ok(()) };
        self.replaced.extend(draft.run.extract(draft.run.between(&cut.start, &cut.end)).aparts());
        let mut rest = take(&mut draft.children).into_iter().enumerate().peekable();
        while let Some((index, mut child)) = rest.next() {
            let low = if index == 0 { low } else { &child.low };
            let next = rest.peek().map(|(_, next)| &next.low[..]);
            let (high, is_only) = (next.or(high), next.is_none() && draft.children.is_empty());
            if *cut.start <= *low && high.is_some_and(|high| *high <= *cut.end) && !is_only {
                self.discard(child.tree)?;
                continue;
            }
            if *low < *cut.end && high.is_none_or(|high| *cut.start < *high) {
                self.cut(&mut child.tree, low, high, cut)?;
            }
            draft.children.push(child);
        }
        self.settle(draft)
    }

    /// Gives newer changes to a subtree. Its top may then be too large or too small, which its parent mends.
    fn push(&mut self, tree: &mut Tree, changes: &Run) -> Result<()> {
        let Some(draft) = self.open(tree)? else { return Ok(()) };
        draft.run = draft.run.merge(changes, &mut self.replaced)?;
        self.settle(draft)
    }

    /// Passes changes down until the buffer fits.
    fn settle(&mut self, draft: &mut Draft) -> Result<()> {
        self.balance(&mut draft.children)?;
        while let Some((index, share)) = self.due(draft) {
            let changes = draft.run.extract(share);
            self.push(&mut draft.children[index].tree, &changes)?;
            self.balance(&mut draft.children)?;
        }
        Ok(())
    }

    /// The child that is to get its share of the buffer. If that removes half of its keys, it gets it at once, or a
    /// few short entries could keep much space from being freed.
    fn due(&self, draft: &Draft) -> Option<(usize, Range<usize>)> {
        let (run, lows) = (&draft.run, draft.children.get(1..)?.iter().map(|child| &child.low[..]));
        let mut shares = shares(run, lows).into_iter().enumerate();
        if run.size() > self.writer.shape.buffer {
            return shares.max_by_key(|(_, share)| run.size_of(share.clone()));
        }
        shares.find(|(index, share)| {
            let loss = run.sum_before(share.start) - run.sum_before(share.end);
            loss > 0 && 2 * loss >= draft.children[*index].tree.count()
        })
    }

    /// Drops, joins and splits those of a node's children that have changed. One child always stays.
    fn balance(&mut self, children: &mut Vec<Branch>) -> Result<()> {
        let mut index = 0;
        while index < children.len() {
            let has_neighbour = children.len() > 1;
            let Branch { low, tree: Tree::Open(draft) } = &mut children[index] else {
                index += 1;
                continue;
            };
            if has_neighbour && draft.count() == 0 {
                self.discard(children.remove(index).tree)?;
            } else if self.pieces(draft) > 1 {
                let pieces = self.split(take(low), take(draft));
                let after = index + pieces.len();
                children.splice(index..=index, pieces);
                index = after;
            } else if has_neighbour && self.is_small(draft) {
                let left = index.min(children.len() - 2);
                index = if self.join(children, left)? { left } else { index + 1 };
            } else {
                index += 1;
            }
        }
        Ok(())
    }

    fn is_small(&self, draft: &Draft) -> bool {
        match draft.height {
            0 => draft.run.size() < self.writer.shape.leaf / 4,
            _ => draft.children.len() < (self.writer.shape.fanout / 4).max(2),
        }
    }

    /// Makes one of the children at `index` and after it, unless one of them is a miss.
    fn join(&mut self, children: &mut Vec<Branch>, index: usize) -> Result<bool> {
        let [left, Branch { low, tree: right }, ..] = &mut children[index..] else { return Ok(false) };
        let (Some(left), Some(right)) = (self.open(&mut left.tree)?, self.open(right)?) else {
            return Ok(false);
        };
        let apart = left.run.seek(low) == left.run.len() && right.run.seek(low) == 0;
        ensure(apart, "a key is outside its node's interval")?;
        if let Some(first) = right.children.first_mut() {
            first.low = take(low);
        }
        left.run.extend(&right.run, right.run.all());
        left.children.append(&mut right.children);
        self.settle(left)?;
        children.remove(index + 1);
        Ok(true)
    }

    /// How many nodes the draft should become.
    fn pieces(&self, draft: &Draft) -> usize {
        match draft.height {
            0 => draft.run.size().div_ceil(self.writer.shape.leaf).min(draft.run.len()),
            _ => draft.children.len().div_ceil(self.writer.shape.fanout),
        }
    }

    /// Cuts a draft into pieces of about the same size.
    fn split(&self, low: Vec<u8>, draft: Draft) -> Vec<Branch> {
        let pieces = self.pieces(&draft);
        let Draft { height, run, mut children } = draft;
        let mut groups = Vec::with_capacity(pieces);
        if height == 0 {
            let (size, mut start) = (run.size().div_ceil(pieces), 0);
            for index in 1..run.len() {
                if run.size_of(start..index) >= size || run.size_of(start..index + 1) > self.writer.shape.leaf
                {
                    groups.push((separator(run.key(index - 1), run.key(index)), Vec::new()));
                    start = index;
                }
            }
        } else {
            for left in (2..=pieces).rev() {
                let group = children.split_off(children.len() - children.len() / left);
                groups.insert(0, (group[0].low.clone(), group));
            }
        }
        let shares = shares(&run, groups.iter().map(|(low, _)| &low[..]));
        let branch = |((low, children), share)| Branch {
            low,
            tree: Tree::Open(Draft { height, run: run.slice(share), children }),
        };
        [(low, children)].into_iter().chain(groups).zip(shares).map(branch).collect()
    }

    fn write(&mut self, tree: Tree, low: &[u8]) -> Result<Link> {
        let draft = match tree {
            Tree::Stored(link) => return Ok(link),
            Tree::Open(draft) => draft,
        };
        let mut links = Vec::with_capacity(draft.children.len());
        for child in draft.children {
            let link = self.write(child.tree, if links.is_empty() { low } else { &child.low })?;
            links.push((child.low, link));
        }
        self.writer.node(draft.height, low, draft.run, links)
    }
}
