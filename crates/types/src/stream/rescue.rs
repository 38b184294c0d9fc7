//! See [`rescue`](crate::rescue()). A pending entry names its consumer, but nothing else names a group.

use std::collections::BTreeMap;

use tree::Pairs;

use super::codec::{IDS_START, Reader};
use super::entries::{EXISTS, Header};
use super::groups::{CONSUMERS, ConsumerRecord, GROUPS, GroupRecord, PENDING};
use super::pending::Delivery;
use crate::collection::{Key, Write};
use crate::error::{Error, Result};

/// The keys that begin with `prefix`, without that, and their values.
fn under<'p>(pairs: &'p Pairs, prefix: &[u8]) -> impl Iterator<Item = (&'p [u8], &'p [u8])> + use<'p> {
    let prefix = prefix.to_vec();
    pairs
        .range(prefix.clone()..)
        .map_while(move |(key, value)| Some((key.strip_prefix(&prefix[..])?, &value[..])))
}

fn keep(kept: &mut Pairs, write: Write<Key>) {
    kept.extend(write.value.map(|value| (write.key.to_vec(), value.to_vec())));
}

pub(crate) fn rescue(header: &[u8], mut pairs: Pairs) -> Result<(Vec<u8>, Pairs)> {
    let mut header = Header::decode(header).ok_or(Error::MALFORMED)?;
    let mut kept = pairs.split_off(&[IDS_START][..]);
    let id_of = |pair: Option<(&Vec<u8>, _)>| pair.and_then(|(key, _)| Reader(key).id()).unwrap_or_default();
    (header.len, header.first_id) = (kept.len() as u64, id_of(kept.first_key_value()));
    header.history.last_id = header.history.last_id.max(id_of(kept.last_key_value()));
    header.history.entries_added = header.history.entries_added.max(header.len);
    kept.insert(vec![EXISTS], Vec::new());
    for group in under(&pairs, &[GROUPS]).filter_map(|(name, value)| GroupRecord::decode(name, value)) {
        rescue_group(&pairs, group, &mut header, &mut kept);
    }
    Ok((header.encode().to_vec(), kept))
}

fn rescue_group(pairs: &Pairs, mut group: GroupRecord, header: &mut Header, kept: &mut Pairs) {
    let records = under(pairs, &group.prefix(CONSUMERS).0);
    let mut consumers = BTreeMap::from_iter(
        records.filter_map(|(name, value)| Some((name, ConsumerRecord::decode(name, value)?))),
    );
    for (id, value) in under(pairs, &group.prefix(PENDING).0) {
        let Some((id, (delivery, name))) = Reader(id).id().zip(Delivery::decode(value)) else { continue };
        let (number, seen_ms) = (delivery.owner, delivery.at_ms);
        let owner = ConsumerRecord { name, number, seen_ms, active_ms: Some(seen_ms) };
        // Otherwise its consumer has been deleted since, with all that was pending there.
        if consumers.entry(name).or_insert(owner).number == number {
            kept.insert(group.pending_prefix(None).id(id).0.to_vec(), value.to_vec());
            kept.insert(group.pending_prefix(Some(number)).id(id).0.to_vec(), Vec::new());
            group.highest_pending = group.highest_pending.max(id);
        }
    }
    header.numbers = consumers.values().map(|it| it.number).fold(header.numbers.max(group.number), u64::max);
    consumers.into_values().for_each(|consumer| keep(kept, consumer.write(group, false)));
    keep(kept, group.write(false));
}
