//! The rules of agreement, and nothing else.

use layout::{Bucket, Rank, Summary, View};

/// What has been heard from each of a bucket's replicas.
pub type Heard = [Option<Summary>; 3];

#[inline]
pub fn arbiter(bucket: Bucket, view: View) -> usize {
    ((u64::from(bucket.index) + u64::from(view.0)) % 3) as usize
}

#[inline]
pub fn followers(bucket: Bucket, view: View) -> [usize; 2] {
    let arbiter = arbiter(bucket, view);
    [(arbiter + 1) % 3, (arbiter + 2) % 3]
}

/// Whether a follower that holds `held` proves `rank` committed. A higher view proves nothing: it may have
/// been built without that state.
#[inline]
pub fn proves(held: Rank, rank: Rank) -> bool {
    held.view == rank.view && held.seq >= rank.seq
}

#[inline]
pub fn is_committed(bucket: Bucket, heard: &Heard, rank: Rank) -> bool {
    followers(bucket, rank.view)
        .into_iter()
        .any(|follower| heard[follower].is_some_and(|it| proves(it.rank, rank)))
}

/// Whether a follower may take a copy of the state at `rank`.
pub fn takes(follower: &Summary, rank: Rank) -> bool {
    follower.rank < rank && follower.promised <= rank.view
}

/// No state above this rank was committed when the replicas were asked: two of them were at or below it.
pub fn ceiling(heard: &Heard) -> Option<Rank> {
    let mut ranks = heard.map(|summary| summary.map(|summary| summary.rank));
    ranks.sort_unstable();
    ranks.into_iter().flatten().nth(1)
}

pub fn highest_promise(heard: &Heard) -> View {
    heard.iter().flatten().map(|summary| summary.promised).max().unwrap_or_default()
}

/// The view to change to: the first that breaks no promise, is above every accepted view, is at least
/// `least`, and whose arbiter was heard. Servers that heard the same choose the same.
pub fn next_view(bucket: Bucket, heard: &Heard, least: View) -> Option<View> {
    let accepted = heard.iter().flatten().map(|summary| summary.rank.view).max()?;
    let first = highest_promise(heard).max(least).max(View(accepted.0 + 1));
    (first.0..first.0 + 3).map(View).find(|&view| heard[arbiter(bucket, view)].is_some())
}
