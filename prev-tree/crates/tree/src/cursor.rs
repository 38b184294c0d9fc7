//! Finds a key by its rank, and walks on from it.
//!
//! The search goes by counts alone, so removed keys cost it nothing. It keeps a span of each layer on its path, and
//! narrows all of them with each probe, until only the wanted key is left in any.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use smallvec::{SmallVec, smallvec};

use crate::entry::Entry;
use crate::error::{Result, ensure};
use crate::node::{Node, Source};
use crate::root::Root;
use crate::run::Run;

/// A walk steps over this many removed keys before it searches anew.
const PATIENCE: usize = 16;

type Spans = SmallVec<[Range<usize>; 8]>;

/// The layers that have a say on one leaf's interval, newest first: the tail, the sealed layer, and the nodes.
struct Path<'a> {
    root: &'a Root,
    nodes: SmallVec<[Arc<Node>; 6]>,
}

impl Path<'_> {
    fn run(&self, layer: usize) -> &Run {
        match layer {
            0 => &self.root.tail.run,
            1 => &self.root.sealed.run,
            _ => &self.nodes[layer - 2].run,
        }
    }

    /// Keeps the side of `key` on which `rank` is, and says whether that is the upper one, which has `key`.
    /// `left` counts the subtrees to the left of `key`.
    fn narrow(&self, spans: &mut Spans, key: &[u8], left: i64, rank: i64) -> bool {
        let seek = |(layer, span): (usize, &Range<usize>)| self.run(layer).seek_in(span.clone(), key);
        let indexes: SmallVec<[usize; 8]> = spans.iter().enumerate().map(seek).collect();
        let buffered: i64 =
            self.nodes.iter().zip(&indexes[2..]).map(|(node, &i)| node.run.sum_before(i)).sum();
        let under_tail = self.root.sealed.lift(key, indexes[1], left + buffered);
        let upper = self.root.tail.lift(key, indexes[0], under_tail) <= rank;
        for (span, &index) in spans.iter_mut().zip(&indexes) {
            *(if upper { &mut span.start } else { &mut span.end }) = index;
        }
        upper
    }

    /// A key that has a lower one in the spans. If there is none, they hold a single key.
    fn probe(&self, spans: &Spans) -> Option<&[u8]> {
        let (layer, widest) = spans.iter().enumerate().max_by_key(|(_, span)| span.len())?;
        if widest.len() > 1 {
            return Some(self.run(layer).key(widest.start + widest.len() / 2));
        }
        let filled = spans.iter().enumerate().filter(|(_, span)| span.start < span.end);
        let keys = filled.map(|(layer, span)| self.run(layer).key(span.start));
        keys.clone().max().filter(|&highest| keys.min() != Some(highest))
    }

    fn is_hidden(&self, layer: usize, key: &[u8]) -> bool {
        (layer > 0 && self.root.tail.hides(key)) || (layer > 1 && self.root.sealed.hides(key))
    }
}

pub(crate) struct Cursor<'a> {
    path: Path<'a>,
    /// What is still to be walked in each layer.
    spans: Spans,
    forward: bool,
}

impl<'a> Cursor<'a> {
    /// A cursor whose first step gives the key that has `rank`.
    pub fn seek(root: &'a Root, source: &dyn Source, rank: u64, forward: bool) -> Result<Cursor<'a>> {
        let mut path = Path { root, nodes: SmallVec::new() };
        let mut spans: Spans = smallvec![root.tail.run.all(), root.sealed.run.all()];
        let (rank, mut left, mut next) = (rank as i64, 0, root.top);
        while let Some(link) = next {
            let node = link.load(source)?;
            spans.push(node.run.all());
            path.nodes.push(node);
            let mut children = &path.nodes[path.nodes.len() - 1].children[..];
            while children.len() > 1 {
                let (lower, upper) = children.split_at(children.len() / 2);
                let is_upper = path.narrow(&mut spans, &upper[0].low, left + upper[0].before, rank);
                children = if is_upper { upper } else { lower };
            }
            left += children.first().map_or(0, |child| child.before);
            next = children.first().map(|child| child.link);
        }
        let interval = spans.clone();
        while let Some(key) = path.probe(&spans) {
            path.narrow(&mut spans, key, left, rank);
        }
        let newest = spans.iter().position(|span| span.start < span.end);
        let found = newest.is_some_and(|layer| {
            let entry = path.run(layer).entry(spans[layer].start);
            entry.exists() && !path.is_hidden(layer, entry.key)
        });
        ensure(found, "the counts lead to no key")?;
        for (span, whole) in spans.iter_mut().zip(interval) {
            *span = if forward { span.start..whole.end } else { whole.start..span.end };
        }
        Ok(Cursor { path, spans, forward })
    }

    /// The same, if `rank` is next to a trimmed interval, as it is in a run of pops. The tail knows the ranks of that
    /// interval's ends, and to go down by a key is faster than by counts. Its first step may give nothing.
    pub fn beside_cut(root: &'a Root, source: &dyn Source, rank: u64, forward: bool) -> Option<Cursor<'a>> {
        let cut = if forward { root.tail.cuts.first() } else { root.tail.cuts.last() }?;
        let (key, under_tail) = if forward { (&cut.end, cut.to) } else { (&cut.start, cut.from) };
        if root.tail.rank(key, under_tail) != rank as i64 + i64::from(!forward) {
            return None;
        }
        let (mut path, mut next) = (Path { root, nodes: SmallVec::new() }, root.top);
        while let Some(link) = next {
            let node = link.load(source).ok()?;
            next = node.child_for(key).map(|child| child.link);
            path.nodes.push(node);
        }
        // Where the walk leaves the leaf's interval.
        let edge = path.nodes.iter().rev().find_map(|node| {
            let index =
                node.children_up_to(key).checked_sub(usize::from(!forward)).filter(|&index| index > 0)?;
            Some(&node.children.get(index)?.low)
        });
        let span = |run: &Run| match forward {
            true => run.seek(key)..edge.map_or(run.len(), |edge| run.seek(edge)),
            false => edge.map_or(0, |edge| run.seek(edge))..run.seek(key),
        };
        let spans = (0..path.nodes.len() + 2).map(|layer| span(path.run(layer))).collect();
        Some(Cursor { path, spans, forward })
    }

    /// The next entry. `None` means that it is better found by another search.
    pub fn step(&mut self) -> Option<Entry<'_>> {
        let Cursor { path, spans, forward } = self;
        let head =
            |span: &Range<usize>| if *forward { span.clone().next() } else { span.clone().next_back() };
        for _ in 0..PATIENCE {
            // Among equal keys the first wins, which is in the newest layer. All layers that have it move on.
            let (mut nearest, mut layers) = (None::<(usize, &Run, usize)>, 0u128);
            for (layer, index) in
                spans.iter().enumerate().filter_map(|(layer, span)| Some((layer, head(span)?)))
            {
                let run = path.run(layer);
                match nearest.map(|(_, other, at)| run.compare(index, other, at)) {
                    Some(Ordering::Equal) => layers |= 1 << layer,
                    Some(order) if order.is_gt() == *forward => {}
                    _ => (nearest, layers) = (Some((layer, run, index)), 1 << layer),
                }
            }
            let (newest, run, index) = nearest?;
            while layers != 0 {
                let span = &mut spans[layers.trailing_zeros() as usize];
                *span = if *forward { span.start + 1..span.end } else { span.start..span.end - 1 };
                layers &= layers - 1;
            }
            let entry = run.entry(index);
            if entry.exists() && !path.is_hidden(newest, entry.key) {
                return Some(entry);
            }
        }
        None
    }
}
