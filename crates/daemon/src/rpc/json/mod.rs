//! The JSON shapes that several methods share.

pub(super) mod block;
pub(super) mod entry;
pub(super) mod refusal;
pub(super) mod spend;
pub(super) mod template;
pub(super) mod transaction;
pub(super) mod verdict;

use bitcoin::hashes::Hash;
use serde::{Serialize, Serializer};

/// Bytes, shown as hex.
pub(super) struct Hex<B>(pub B);

impl<B: AsRef<[u8]>> Serialize for Hex<B> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&faster_hex::hex_string(self.0.as_ref()))
    }
}

/// A txid, wtxid or block hash, shown as hex with its bytes reversed.
#[derive(Clone, Copy)]
pub(super) struct Id([u8; 32]);

impl<H: Hash<Bytes = [u8; 32]>> From<H> for Id {
    fn from(hash: H) -> Self {
        Self(hash.to_byte_array())
    }
}

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (mut bytes, mut digits) = (self.0, [0; 64]);
        bytes.reverse();
        let digits = faster_hex::hex_encode(&bytes, &mut digits).expect("two digits to a byte");
        serializer.serialize_str(digits)
    }
}

/// An array whose items are made one at a time as it is written, so that a reply with a million
/// of them is never held twice. It can be written once.
pub(super) struct Lazy<I>(std::cell::Cell<Option<I>>);

impl<I> Lazy<I> {
    pub fn new(items: I) -> Self {
        Self(Some(items).into())
    }
}

impl<I: Iterator<Item: Serialize>> Serialize for Lazy<I> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.take().expect("written once"))
    }
}

/// An object made of key and value pairs, in their order.
pub(super) struct Object<I>(pub Lazy<I>);

impl<K: Serialize, V: Serialize, I: Iterator<Item = (K, V)>> Serialize for Object<I> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.0.take().expect("written once"))
    }
}
