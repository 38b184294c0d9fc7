//! A site's **tether** leads from its nodes to their collection's key. So nobody has to write anything when that key is
//! deleted, replaced or expires: whoever follows the tether finds out.
//!
//! ```text
//! tether   for each lead, in ascending order: moves 8 | length of the key 2 | key
//! ```
//!
//! While a site has nodes and a root lists it, its tether has a **lead** with that root's key and number of moves:
//!
//! - A job's server writes the lead after the root has come to list the site, and before any node.
//! - A rename writes a lead with one move more before it commits, and commits only at the number that it had seen.
//! - A lead is dropped only by somebody who has seen the root with more moves, and no other root at that lead's key.
//!
//! A root thus only goes on to later leads. Whoever reads their keys in order, finds the site at none, and then finds the tether
//! unchanged, knows that the site is dead. So are all nodes that are seen before their tether is found absent.
//!
//! A salvage or a trusted disk may set a tether or a root back. Nothing is dead until all have been [tied again](super::rescue::retie).
//! Two roots may then list one site. The one with fewer moves is [outdated](is_outdated), and until that has been built anew or is
//! gone, [nobody frees a node](has_no_other_root) of the site.

use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::{Buf, BufMut, Bytes};
use layout::{ValueKind, Version};

use super::hidden::{Hidden, Part};
use crate::error::Error;
use crate::update::collection::{Collection, Site};
use crate::update::{Needs, Update};

/// A tie spends at most this part of the timeout on looking at the keys of old leads, whose boxes it does not need.
const LOOKING_SHARE: u32 = 8;

type Leads = BTreeSet<(u64, Bytes)>;

fn encode(leads: &Leads) -> Bytes {
    let mut out = Vec::new();
    for (moves, key) in leads {
        out.put_u64(*moves);
        out.put_u16(key.len() as u16);
        out.put_slice(key);
    }
    out.into()
}

fn decode(mut bytes: &[u8]) -> Result<Leads, Error> {
    let mut leads = Leads::new();
    while !bytes.is_empty() {
        let mut lead = || {
            let (moves, length) = (bytes.try_get_u64().ok()?, bytes.try_get_u16().ok()?);
            Some((moves, Bytes::copy_from_slice(bytes.split_off(..usize::from(length))?)))
        };
        leads.insert(lead().ok_or(Error::Corrupt)?);
    }
    Ok(leads)
}

/// Makes the tether lead to `key`, where the root has been seen with this number of `moves`, and to the `next` key.
pub async fn tie(
    hidden: &Hidden,
    site: Site,
    moves: u64,
    key: &Bytes,
    next: Option<&Bytes>,
) -> Result<(), Error> {
    let own = Leads::from_iter(
        [(moves, key.clone())].into_iter().chain(next.map(|next| (moves + 1, next.clone()))),
    );
    let stale = match moves > 0 && may_be_shared(hidden) {
        true => Some(stale_leads(hidden, site, moves).await.unwrap_or_default()),
        false => None,
    };
    let tie = move |update: &mut Update, tether: &Bytes| {
        let old = decode(&update.get(tether).map(|item| item.value).unwrap_or_default())?;
        let stays =
            |lead: &&(u64, Bytes)| stale.as_ref().map_or(lead.0 >= moves, |stale| !stale.contains(*lead));
        let new = Leads::from_iter(old.iter().filter(stays).chain(&own).cloned());
        if new != old {
            update.put_kind(tether, encode(&new), ValueKind::HIDDEN, None);
        }
        Ok(())
    };
    hidden.repeat(&hidden.key(site, Part::Tether), Needs::Values, tie).await?
}

/// The leads that all roots of the site have passed, of which one has been seen with this number of `moves`.
async fn stale_leads(hidden: &Hidden, site: Site, moves: u64) -> Result<Leads, Error> {
    let soon = hidden.shared.host().now() + hidden.shared.timeout / LOOKING_SHARE;
    let hidden = Hidden { deadline: Some(hidden.deadline.map_or(soon, |it| it.min(soon))), ..hidden.clone() };
    let mut leads = read(&hidden, site).await?.leads;
    leads.retain(|lead| lead.0 < moves);
    let least = walk(&hidden, site, &leads).await?.roots.iter().map(|(_, it)| it.moves).min();
    leads.retain(|lead| least.is_none_or(|least| lead.0 < least));
    Ok(leads)
}

/// What a site belongs to.
pub enum Owner {
    /// The collection at this key, as it was after the search began.
    Key(Bytes, Rc<Collection>),
    /// Its collection is being built, has just moved, may have lost its tether, or has two roots.
    Unsettled,
    /// It is dead for good.
    Nobody,
}

/// Whether a tether that has been read may lack a lead which its site needs.
pub fn may_be_lost(hidden: &Hidden) -> bool {
    let map = hidden.shared.node.map();
    map.partitions.iter().any(|it| it.membership.may_have_lost_tethers())
}

/// Whether any site may have two roots. Otherwise nobody needs to look for another.
fn may_be_shared(hidden: &Hidden) -> bool {
    hidden.shared.node.map().partitions.iter().any(|it| it.membership.has_accepted_a_loss())
}

/// Whether the root at `key` still lists a `site` that it has taken to another key. `tether` is the value of that site's.
pub async fn is_outdated(
    hidden: &Hidden,
    (key, collection): (&Bytes, &Collection),
    site: Site,
    tether: &[u8],
) -> Result<bool, Error> {
    let moves_at = async |key: &Bytes| -> Result<_, Error> {
        Ok(hidden.collection(key).await?.filter(|it| it.sites.contains(&site)).map(|it| it.moves))
    };
    // Two roots have as many moves if the one that is back has been renamed again.
    for (_, other) in
        decode(tether)?.iter().filter(|(moves, other)| (*moves, other) > (collection.moves, key))
    {
        // In this order, a rename meanwhile cannot look like it.
        if let Some(later) = moves_at(other).await?
            && moves_at(key).await?.is_some_and(|moves| (moves, key) < (later, other))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

struct Reading {
    leads: Leads,
    /// `None` if there is no tether.
    version: Option<Version>,
    is_in_doubt: bool,
}

async fn read(hidden: &Hidden, site: Site) -> Result<Reading, Error> {
    // A loss may come while this reads, and so may the end of the doubt.
    let was_in_doubt = may_be_lost(hidden);
    let item = hidden.get(&hidden.key(site, Part::Tether)).await?;
    let leads = decode(item.as_ref().map_or(&[], |item| &item.value))?;
    Ok(Reading {
        leads,
        version: item.map(|item| item.version),
        is_in_doubt: was_in_doubt || may_be_lost(hidden),
    })
}

/// Where a tether leads.
struct Trail {
    /// The roots that list the site.
    roots: Vec<(Bytes, Rc<Collection>)>,
    has_scaffold: bool,
}

async fn walk(hidden: &Hidden, site: Site, leads: &Leads) -> Result<Trail, Error> {
    let scaffold = hidden.key(site, Part::Scaffold);
    let mut trail = Trail { roots: Vec::new(), has_scaffold: false };
    for (_, key) in leads {
        if *key == scaffold {
            trail.has_scaffold =
                hidden.update(key, Needs::Entries, |update, key| update.version(key).is_some()).await?;
        } else if let Some(collection) = hidden.collection(key).await?.filter(|it| it.sites.contains(&site)) {
            trail.roots.retain(|(other, _)| other != key);
            trail.roots.push((key.clone(), collection));
        }
    }
    Ok(trail)
}

/// [`Owner::Nobody`] holds only if the tether is still as it was read.
async fn find_owner(hidden: &Hidden, site: Site, reading: &Reading) -> Result<Owner, Error> {
    let Trail { mut roots, has_scaffold } = walk(hidden, site, &reading.leads).await?;
    // Even a root that lists the site may share it with one that has no lead yet.
    let is_unsettled = reading.is_in_doubt || may_be_lost(hidden) || has_scaffold || roots.len() > 1;
    Ok(match roots.pop() {
        _ if is_unsettled => Owner::Unsettled,
        Some((key, collection)) => Owner::Key(key, collection),
        None => Owner::Nobody,
    })
}

/// Deletes the tether of a site that is dead.
pub async fn follow(hidden: &Hidden, site: Site) -> Result<Owner, Error> {
    let reading = read(hidden, site).await?;
    let version = match (find_owner(hidden, site, &reading).await?, reading.version) {
        (Owner::Nobody, Some(version)) => version,
        (owner, _) => return Ok(owner),
    };
    let cut =
        move |update: &mut Update, key: &Bytes| update.version(key) == Some(version) && update.delete(key);
    let is_cut = hidden.update(&hidden.key(site, Part::Tether), Needs::Versions, cut).await?;
    Ok(if is_cut { Owner::Nobody } else { Owner::Unsettled })
}

/// Whether the nodes that a root has let go of at `site` are dead, for no other root lists that. `own` is the key of that root
/// and its number of moves, unless it has ceased to list the site.
pub async fn has_no_other_root(
    hidden: &Hidden,
    site: Site,
    own: Option<(&Bytes, u64)>,
) -> Result<bool, Error> {
    if !may_be_shared(hidden) {
        return Ok(true);
    }
    let reading = read(hidden, site).await?;
    if !reading.is_in_doubt && own.is_some_and(|(key, moves)| reading.leads == [(moves, key.clone())].into())
    {
        return Ok(true);
    }
    let is_alone = match find_owner(hidden, site, &reading).await? {
        Owner::Key(key, collection) => own == Some((&key, collection.moves)),
        Owner::Unsettled => false,
        Owner::Nobody => true,
    };
    // Otherwise a root may have moved on to a lead that is new.
    Ok(is_alone && read(hidden, site).await?.version == reading.version)
}
