//! The few field types that messages are made of. Integers are little-endian.

mod compact;

use bitcoin::hashes::Hash;
use ferro_chain::{Fields, Tx, Txid};

pub(super) use self::compact::Compactor;
use self::compact::Expander;

/// Why some bytes are not a message.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    /// The bytes end inside a field.
    #[error("the message is cut short")]
    Truncated,
    /// Bytes are left after the last field.
    #[error("the message has bytes after its end")]
    TrailingBytes,
    /// No family or kind has this number.
    #[error("unknown kind of message {0}")]
    UnknownKind(u8),
    /// A list is longer than its kind of message allows.
    #[error("a list of {count} items, where {max} are allowed")]
    TooMany {
        /// The length claimed.
        count: u64,
        /// The limit.
        max: usize,
    },
    /// A field holds a value that it may not.
    #[error("invalid {0}")]
    Invalid(&'static str),
}

/// Takes fields from the front of a message.
#[derive(Debug)]
pub struct Reader<'a> {
    rest: Fields<'a>,
    is_compact: bool,
    /// Present once compact transactions have been read, since the next may refer to the last.
    expander: Option<Box<Expander>>,
}

impl<'a> Reader<'a> {
    /// Starts at the first byte.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: Fields(bytes), is_compact: false, expander: None }
    }

    pub(super) fn expect_compact(&mut self) {
        self.is_compact = true;
    }

    /// What has not been read.
    pub fn rest(&self) -> &'a [u8] {
        self.rest.0
    }

    /// The next `len` bytes.
    pub fn bytes(&mut self, len: usize) -> Result<&'a [u8], WireError> {
        self.rest.bytes(len).or(Err(WireError::Truncated))
    }

    /// The next `N` bytes.
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], WireError> {
        self.rest.array().or(Err(WireError::Truncated))
    }

    /// One byte.
    pub fn u8(&mut self) -> Result<u8, WireError> {
        self.array().map(u8::from_le_bytes)
    }

    /// Two bytes.
    pub fn u16(&mut self) -> Result<u16, WireError> {
        self.array().map(u16::from_le_bytes)
    }

    /// Four bytes.
    pub fn u32(&mut self) -> Result<u32, WireError> {
        self.array().map(u32::from_le_bytes)
    }

    /// Eight bytes.
    pub fn u64(&mut self) -> Result<u64, WireError> {
        self.array().map(u64::from_le_bytes)
    }

    /// One byte, 0 or 1.
    pub fn flag(&mut self) -> Result<bool, WireError> {
        match self.u8()? {
            0 => Ok(false),
            1 => Ok(true),
            _ => Err(WireError::Invalid("flag")),
        }
    }

    /// An unsigned LEB128 number in its shortest form.
    pub fn varint(&mut self) -> Result<u64, WireError> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.u8()?;
            let bits = u64::from(byte & 0x7f);
            if (bits << shift) >> shift != bits || (byte == 0 && shift > 0) {
                break;
            }
            value |= bits << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(WireError::Invalid("varint"))
    }

    /// A transaction, which needs no length. It is in Bitcoin's encoding, unless the message is compact.
    pub fn tx(&mut self) -> Result<Tx, WireError> {
        if self.is_compact {
            return Ok(self.together(|reader, txs| txs.read(reader))?.1.remove(0));
        }
        let (tx, len) =
            Tx::decode_prefix(self.rest()).or(Err(WireError::Invalid("transaction")))?;
        self.bytes(len)?;
        Ok(tx)
    }

    /// A list of at most `max` transactions.
    pub fn txs(&mut self, max: usize) -> Result<Vec<Tx>, WireError> {
        Ok(self.together(|reader, txs| reader.list(max, |reader| txs.read(reader)))?.1)
    }

    /// What `read` returns, and the transactions that it has [read](Expander::read), whose ids are hashed together.
    pub(crate) fn together<T>(
        &mut self,
        read: impl FnOnce(&mut Self, &mut Expander) -> Result<T, WireError>,
    ) -> Result<(T, Vec<Tx>), WireError> {
        let first = || self.is_compact.then(|| Box::new(Expander::of_compact()));
        let mut expander = self.expander.take().or_else(first);
        let mut plain = Expander::default();
        let used = expander.as_deref_mut().unwrap_or(&mut plain);
        used.decoder.reserve(self.rest().len() * 5 / 4);
        let outcome = read(self, used).map(|value| (value, used.decoder.finish()));
        self.expander = expander;
        outcome
    }

    /// A txid, in wire order.
    pub fn txid(&mut self) -> Result<Txid, WireError> {
        self.array().map(Txid::from_byte_array)
    }

    /// A count of at most `max`, then that many items. A count that the remaining bytes cannot
    /// hold is refused before anything is allocated.
    pub fn list<T>(
        &mut self,
        max: usize,
        mut item: impl FnMut(&mut Self) -> Result<T, WireError>,
    ) -> Result<Vec<T>, WireError> {
        let count = self.varint()?;
        if count > max as u64 {
            return Err(WireError::TooMany { count, max });
        }
        if count > self.rest().len() as u64 {
            return Err(WireError::Truncated);
        }
        let mut items = Vec::with_capacity(count as usize);
        for _ in 0..count {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// Checks that nothing is left.
    pub fn finish(self) -> Result<(), WireError> {
        if self.rest().is_empty() { Ok(()) } else { Err(WireError::TrailingBytes) }
    }
}

/// Takes fields and appends them to a message, or only counts their bytes.
pub trait Writer: Sized {
    /// These bytes, with no length.
    fn bytes(&mut self, bytes: &[u8]) -> &mut Self;

    /// One byte.
    fn u8(&mut self, value: u8) -> &mut Self {
        self.bytes(&[value])
    }

    /// Two bytes.
    fn u16(&mut self, value: u16) -> &mut Self {
        self.bytes(&value.to_le_bytes())
    }

    /// Four bytes.
    fn u32(&mut self, value: u32) -> &mut Self {
        self.bytes(&value.to_le_bytes())
    }

    /// Eight bytes.
    fn u64(&mut self, value: u64) -> &mut Self {
        self.bytes(&value.to_le_bytes())
    }

    /// One byte, 0 or 1.
    fn flag(&mut self, value: bool) -> &mut Self {
        self.u8(value.into())
    }

    /// An unsigned LEB128 number.
    fn varint(&mut self, mut value: u64) -> &mut Self {
        while value >= 0x80 {
            self.u8(value as u8 | 0x80);
            value >>= 7;
        }
        self.u8(value as u8)
    }

    /// A transaction in Bitcoin's encoding.
    fn tx(&mut self, tx: &Tx) -> &mut Self {
        self.bytes(tx.bytes())
    }

    /// A txid, in wire order.
    fn txid(&mut self, txid: &Txid) -> &mut Self {
        self.bytes(txid.as_ref())
    }

    /// A count, then each item.
    fn list<T>(
        &mut self,
        items: &[T],
        mut item: impl for<'w> FnMut(&'w mut Self, &T) -> &'w mut Self,
    ) -> &mut Self {
        self.varint(items.len() as u64);
        for each in items {
            item(self, each);
        }
        self
    }
}

impl Writer for Vec<u8> {
    #[inline]
    fn bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.extend_from_slice(bytes);
        self
    }
}

/// A writer that keeps only the length.
pub(super) struct ByteCounter(pub(super) usize);

impl Writer for ByteCounter {
    fn bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.0 += bytes.len();
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn varints_have_one_form() {
        for value in [0, 1, 127, 128, 300, u64::from(u32::MAX), u64::MAX] {
            let mut bytes = Vec::new();
            bytes.varint(value);
            assert_eq!(Reader::new(&bytes).varint(), Ok(value));
        }
        let invalid = Err(WireError::Invalid("varint"));
        assert_eq!(Reader::new(&[0x80, 0]).varint(), invalid);
        assert_eq!(Reader::new(&[0xff; 10]).varint(), invalid);
        assert_eq!(Reader::new(&[0x80]).varint(), Err(WireError::Truncated));
    }

    #[test]
    fn absurd_counts_are_refused_before_allocating() {
        let mut bytes = Vec::new();
        bytes.varint(1 << 40);
        let too_many = WireError::TooMany { count: 1 << 40, max: 9 };
        assert_eq!(Reader::new(&bytes).list(9, Reader::u8), Err(too_many));
        assert_eq!(Reader::new(&bytes).list(usize::MAX, Reader::u8), Err(WireError::Truncated));
    }
}
