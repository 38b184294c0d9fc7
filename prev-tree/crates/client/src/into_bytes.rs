//! Keys and values that a call keeps.

use bytes::{Bytes, BytesMut};

/// A key or a value for a write, which must own it because it goes on even if its future is dropped.
///
/// [`Bytes`], `&Bytes`, [`BytesMut`], `Vec<u8>` and `String` are taken without a copy. Borrowed text and bytes
/// are copied. Calls that only look at a key take `impl AsRef<[u8]>`.
pub trait IntoBytes {
    /// The same bytes, owned.
    fn into_bytes(self) -> Bytes;
}

macro_rules! impl_into_bytes {
    ($convert:expr, $($source:ty),+) => {
        $(impl IntoBytes for $source {
            #[inline]
            fn into_bytes(self) -> Bytes {
                $convert(self)
            }
        })+
    };
}

impl_into_bytes!(Bytes::from, Bytes, BytesMut, Vec<u8>, String);
impl_into_bytes!(Bytes::clone, &Bytes);
impl_into_bytes!(copy, &[u8], &str, &Vec<u8>, &String, &&[u8], &&str);

impl<const N: usize> IntoBytes for [u8; N] {
    fn into_bytes(self) -> Bytes {
        copy(self)
    }
}

impl<const N: usize> IntoBytes for &[u8; N] {
    fn into_bytes(self) -> Bytes {
        copy(self)
    }
}

fn copy(borrowed: impl AsRef<[u8]>) -> Bytes {
    Bytes::copy_from_slice(borrowed.as_ref())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_owned_or_shared_is_not_copied() {
        let vector = vec![7; 100];
        let address = vector.as_ptr();
        let bytes = vector.into_bytes();
        assert_eq!(IntoBytes::into_bytes(&bytes).as_ptr(), address);
        assert_eq!(bytes.into_bytes().as_ptr(), address);
    }
}
