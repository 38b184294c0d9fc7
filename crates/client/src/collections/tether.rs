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
//! - A lead is dropped only by somebody who has seen the root with more moves.
//!
//! A root thus only goes on to later leads. Whoever reads their keys in order, finds the site at none, and then finds the tether
//! unchanged, knows that the site is dead. So are all nodes that are seen before their tether is found absent.
//!
//! A salvage or a trusted disk may set a tether or a root back. Nothing is dead until all have been [tied again](super::rescue::retie).
//! Two roots may then list one site. It belongs to the one with more moves, and the other is [outdated](is_outdated).

use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::{Buf, BufMut, Bytes};
use layout::ValueKind;

use super::hidden::{Hidden, Part};
use crate::error::Error;
use crate::update::collection::{Collection, Site};
use crate::update::{Needs, Update};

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
    let tie = move |update: &mut Update, tether: &Bytes| {
        let old = decode(&update.get(tether).map(|item| item.value).unwrap_or_default())?;
        let new = Leads::from_iter(old.iter().filter(|lead| lead.0 >= moves).chain(&own).cloned());
        if new != old {
            update.put_kind(tether, encode(&new), ValueKind::HIDDEN, None);
        }
        Ok(())
    };
    hidden.repeat(&hidden.key(site, Part::Tether), Needs::Values, tie).await?
}

/// What a site belongs to.
pub enum Owner {
    /// The collection at this key, as it was after the search began.
    Key(Bytes, Rc<Collection>),
    /// Its collection is being built, has just moved, or may have lost its tether.
    Unsettled,
    /// It is dead for good, and its tether has been deleted.
    Nobody,
}

/// Whether a tether that has been read may lack a lead which its site needs.
pub fn may_be_lost(hidden: &Hidden) -> bool {
    let map = hidden.shared.node.map();
    map.partitions.iter().any(|it| it.membership.may_have_lost_tethers())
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
    for (_, other) in decode(tether)?.iter().filter(|lead| lead.0 > collection.moves) {
        // In this order, a rename meanwhile cannot look like it.
        if let Some(later) = moves_at(other).await?
            && moves_at(key).await?.is_some_and(|moves| moves < later)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

pub async fn follow(hidden: &Hidden, site: Site) -> Result<Owner, Error> {
    let (tether, scaffold) = (hidden.key(site, Part::Tether), hidden.key(site, Part::Scaffold));
    // A loss may come while this reads, and so may the end of the doubt.
    let was_in_doubt = may_be_lost(hidden);
    let is_in_doubt = || was_in_doubt || may_be_lost(hidden);
    let Some(item) = hidden.get(&tether).await? else {
        return Ok(if is_in_doubt() { Owner::Unsettled } else { Owner::Nobody });
    };
    let mut owner = None;
    for (_, key) in decode(&item.value)? {
        if key == scaffold {
            if hidden.update(&key, Needs::Entries, |update, key| update.version(key).is_some()).await? {
                return Ok(Owner::Unsettled);
            }
        } else if let Some(collection) = hidden.collection(&key).await?.filter(|it| it.sites.contains(&site))
        {
            owner = Some(Owner::Key(key, collection));
        }
    }
    // Even a root that lists the site may be outdated by one that has no lead yet.
    if is_in_doubt() {
        return Ok(Owner::Unsettled);
    }
    if let Some(owner) = owner {
        return Ok(owner);
    }
    let version = item.version;
    let cut =
        move |update: &mut Update, key: &Bytes| update.version(key) == Some(version) && update.delete(key);
    Ok(if hidden.update(&tether, Needs::Versions, cut).await? { Owner::Nobody } else { Owner::Unsettled })
}
