//! The one reader of bytes. Transactions, the stores and the wire's codec all take their fields from it.

/// Why some bytes are not a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes end early, or a count promises more than there is.
    #[error("the transaction is cut short")]
    Truncated,
    /// More bytes follow the transaction.
    #[error("bytes follow the end of the transaction")]
    TrailingBytes,
    /// A count or length is longer than it needs to be.
    #[error("a count is not in its shortest form")]
    NonCanonicalCount,
    /// The segwit marker is followed by something other than 1.
    #[error("the transaction has no inputs, or an unknown flag ({0})")]
    UnknownFlag(u8),
    /// It spends nothing.
    #[error("the transaction has no inputs")]
    NoInputs,
    /// It has the segwit marker, but every witness is empty.
    #[error("the transaction is marked as having witnesses, but has none")]
    SuperfluousWitness,
}

/// The bytes that remain to be read. Numbers are little-endian.
#[derive(Clone, Debug)]
pub struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    /// The next `len` bytes.
    #[inline]
    pub fn bytes(&mut self, len: usize) -> Result<&'a [u8], DecodeError> {
        self.0.split_off(..len).ok_or(DecodeError::Truncated)
    }

    /// The next `N` bytes.
    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], DecodeError> {
        let (array, rest) = self.0.split_first_chunk().ok_or(DecodeError::Truncated)?;
        self.0 = rest;
        Ok(*array)
    }

    /// Four bytes.
    #[inline]
    pub fn u32(&mut self) -> Result<u32, DecodeError> {
        self.array().map(u32::from_le_bytes)
    }

    /// Eight bytes.
    #[inline]
    pub fn u64(&mut self) -> Result<u64, DecodeError> {
        self.array().map(u64::from_le_bytes)
    }

    /// Bitcoin's CompactSize. Nothing is allocated on its word.
    #[inline]
    pub fn count(&mut self) -> Result<u32, DecodeError> {
        match self.array()? {
            [count @ ..0xfd] => Ok(count.into()),
            [mark] => self.clone().long_count(mark).map(|(count, rest)| {
                *self = rest;
                count
            }),
        }
    }

    /// It takes a copy, so that callers can keep their own in registers.
    #[cold]
    fn long_count(mut self, mark: u8) -> Result<(u32, Self), DecodeError> {
        let (count, least) = match mark {
            0xfd => (u64::from(u16::from_le_bytes(self.array()?)), 0xfd),
            0xfe => (u64::from(self.u32()?), 1 << 16),
            _ => (self.u64()?, 1 << 32),
        };
        if count < least {
            return Err(DecodeError::NonCanonicalCount);
        }
        Ok((u32::try_from(count).map_err(|_| DecodeError::Truncated)?, self))
    }

    /// Bytes behind their length.
    #[inline]
    pub fn sized(&mut self) -> Result<&'a [u8], DecodeError> {
        let len = self.count()? as usize;
        self.bytes(len)
    }
}
