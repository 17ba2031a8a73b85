//! The table's keys and values, as the disk, the log and backups hold them.

use std::ops::Range;

use ferro_chain::{BlockHash, ChainView, OutPoint, Tx, Txid};
use ferro_wire::{Reader, WireError, Writer};

use super::slots::Slot;

/// The table's part of the store. A lone node writes in order of key, so the mark follows the findings.
pub(in crate::saved) const KEYS: Range<u64> = 1 << 62..1 << 63;
/// The first byte of each value, entry of the log and piece of a refill. No package's has it.
pub(super) const VERSION: u8 = 0x80;
/// A spender is kept with each outpoint that it spends, unless all those copies could take more than this.
const MAX_COPIES_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Key {
    Row(Slot),
    Finding(Slot),
    Head,
    Mark,
}

/// What a wallet has asked for. Every member has the same.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Row {
    /// Later rows have higher ones.
    pub serial: u64,
    /// The index that the log had reached when its call was judged.
    pub judged_at: u64,
    pub outpoint: OutPoint,
}

/// What every change of the rows also writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Head {
    /// Random, so that no other table takes this one's serials for its own. It is 0 before the first row.
    pub id: u64,
    pub last_serial: u64,
}

/// A block, with its height.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockId {
    /// Its height.
    pub height: u32,
    /// Its hash.
    pub hash: BlockHash,
}

/// Stands for the rows up to a serial, in the blocks up to a block: those that a scan or a wallet has covered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Mark {
    pub block: BlockId,
    pub serial: u64,
}

/// That a block spends a row's outpoint. It stays true if the block is undone, so findings need no order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Finding {
    /// That of its row.
    pub serial: u64,
    /// Without a spender, the spend is in this block or an earlier one.
    pub block: BlockId,
    pub spender: Option<Spender>,
}

/// A transaction that spends a watched outpoint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Spender {
    /// Its id.
    pub txid: Txid,
    /// Absent if it was too large to keep.
    pub tx: Option<Tx>,
}

pub(super) trait Codec: Sized {
    fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8>;

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError>;

    fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(64);
        self.write(bytes.u8(VERSION));
        bytes
    }

    fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        let mut reader = Reader::new(bytes);
        if reader.u8()? != VERSION {
            return Err(WireError::Invalid("version"));
        }
        let value = Self::read(&mut reader)?;
        reader.finish().map(|()| value)
    }
}

impl Key {
    pub fn of(key: u64) -> Result<Self, WireError> {
        let kinds =
            [Self::Row(Slot(key as u32)), Self::Finding(Slot(key as u32)), Self::Head, Self::Mark];
        kinds.into_iter().find(|kind| kind.number() == key).ok_or(WireError::Invalid("key"))
    }

    pub fn number(self) -> u64 {
        let (kind, Slot(slot)) = match self {
            Self::Row(slot) => (0, slot),
            Self::Finding(slot) => (1, slot),
            Self::Head => (2, Slot(0)),
            Self::Mark => (2, Slot(1)),
        };
        KEYS.start + (kind << u32::BITS) + u64::from(slot)
    }
}

impl BlockId {
    pub(super) fn at(height: u32, chain: &dyn ChainView) -> Self {
        Self { height, hash: chain.hash_at(height).expect("it is not above the tip") }
    }

    pub(super) fn is_in(self, chain: &dyn ChainView) -> bool {
        chain.hash_at(self.height) == Some(self.hash)
    }
}

impl Spender {
    pub(super) fn of(tx: &Tx) -> Self {
        Self { txid: tx.txid(), tx: Some(tx.clone()) }
    }
}

impl Codec for Row {
    fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        self.outpoint.write(bytes.u64(self.serial).varint(self.judged_at).u8(0))
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let (serial, judged_at) = (reader.u64()?, reader.varint()?);
        match reader.u8()? {
            0 => Ok(Self { serial, judged_at, outpoint: Codec::read(reader)? }),
            _ => Err(WireError::Invalid("kind of row")),
        }
    }
}

impl Codec for Spender {
    fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        let is_small = |tx: &&Tx| tx.bytes().len() * tx.input_count() <= MAX_COPIES_BYTES;
        match self.tx.as_ref().filter(is_small) {
            Some(tx) => bytes.flag(true).tx(tx),
            None => bytes.flag(false).txid(&self.txid),
        }
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(match reader.flag()? {
            true => Self::of(&reader.tx()?),
            false => Self { txid: reader.txid()?, tx: None },
        })
    }
}

/// Encodes a struct as its fields, in this order.
macro_rules! codec_of_fields {
    ($name:ident: $($field:ident),+) => {
        impl $crate::saved::watch::row::Codec for $name {
            fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
                $(self.$field.write(bytes);)+
                bytes
            }

            fn read(reader: &mut ferro_wire::Reader<'_>) -> Result<Self, ferro_wire::WireError> {
                Ok(Self { $($field: Codec::read(reader)?),+ })
            }
        }
    };
}
pub(super) use codec_of_fields;

codec_of_fields!(OutPoint: txid, vout);
codec_of_fields!(Head: id, last_serial);
codec_of_fields!(BlockId: height, hash);
codec_of_fields!(Mark: block, serial);
codec_of_fields!(Finding: serial, block, spender);

/// Encodes a type by one method of the wire's writer, and one expression of its reader.
macro_rules! codec_of_wire {
    ($name:ty, |$bytes:ident, $value:ident| $write:expr, |$reader:ident| $read:expr) => {
        impl Codec for $name {
            fn write<'a>(&self, $bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
                let $value = self;
                $write
            }

            fn read($reader: &mut Reader<'_>) -> Result<Self, WireError> {
                $read
            }
        }
    };
}

codec_of_wire!(u32, |bytes, number| bytes.u32(*number), |reader| reader.u32());
codec_of_wire!(u64, |bytes, number| bytes.u64(*number), |reader| reader.u64());
codec_of_wire!(Slot, |bytes, slot| bytes.u32(slot.0), |reader| reader.u32().map(Slot));
codec_of_wire!(Txid, |bytes, txid| bytes.txid(txid), |reader| reader.txid());
codec_of_wire!(BlockHash, |bytes, hash| bytes.bytes(hash.as_ref()), |reader| {
    reader.txid().map(|hash| BlockHash::from_raw_hash(hash.to_raw_hash()))
});

impl<T: Codec> Codec for Option<T> {
    fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        self.iter().fold(bytes.flag(self.is_some()), |bytes, value| value.write(bytes))
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        reader.flag()?.then(|| T::read(reader)).transpose()
    }
}

impl<T: Codec> Codec for Vec<T> {
    fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        bytes.list(self, |bytes, item| item.write(bytes))
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        reader.list(usize::MAX, T::read)
    }
}

impl<A: Codec, B: Codec> Codec for (A, B) {
    fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        self.1.write(self.0.write(bytes))
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok((A::read(reader)?, B::read(reader)?))
    }
}
