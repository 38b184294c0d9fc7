//! `length 8 | checksum 8 | value`, for what is rare enough to be serialised: labels, nameplates, maps and requests.

use bytes::{Buf, BufMut};
use fabric::FORMAT_VERSION;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::bits::checksum;

pub fn seal(value: &impl Serialize) -> Vec<u8> {
    let body = postcard::to_stdvec(value).expect("plain data always serialises");
    let mut sealed = Vec::with_capacity(16 + body.len());
    sealed.put_u64_le(16 + body.len() as u64);
    sealed.put_u64_le(checksum(FORMAT_VERSION.into(), &body));
    sealed.extend_from_slice(&body);
    sealed
}

pub fn unseal<T: DeserializeOwned>(mut sealed: &[u8]) -> Option<T> {
    let length = sealed.try_get_u64_le().ok()?;
    let sum = sealed.try_get_u64_le().ok()?;
    let body = sealed.get(..usize::try_from(length).ok()?.checked_sub(16)?)?;
    (checksum(FORMAT_VERSION.into(), body) == sum).then(|| postcard::from_bytes(body).ok())?
}
