//! The table's keys and values, as the disk, the log and backups hold them.

use std::ops::Range;

use ferro_chain::{BlockHash, ChainView, OutPoint, Tx, Txid};
use ferro_pool::blockers::Subject;
use ferro_wire::{Reader, WireError, Writer};

use super::armed::Armed;
use super::codec::{Codec, codec_of_fields};
use super::slots::Slot;

/// The table's part of the store. A lone node writes in order of key, so the mark follows the findings.
pub(crate) const KEYS: Range<u64> = 1 << 62..1 << 63;
/// A spender is kept with each outpoint that it spends, unless all those copies could take more than this.
const MAX_COPIES_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Key {
    Row(Slot),
    Finding(Slot),
    Head,
    Mark,
    Own,
    Size,
}

/// What a wallet has asked for. Every member has the same.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Row {
    /// Later rows have higher ones.
    pub serial: u64,
    /// The index that the log had reached when its call was judged.
    pub judged_at: u64,
    pub item: Item,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Item {
    Watch(OutPoint),
    Armed(Box<Armed>),
}

/// What every change of the rows also writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Head {
    /// Random, so that no other table takes this one's serials for its own. It is 0 before the first row.
    pub id: u64,
    pub last_serial: u64,
}

/// Which of a member's rows are [not in its group's log](super::adoption).
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Own {
    /// Those below this slot. Entries count their slots from here.
    pub end: Slot,
    /// Those from this slot on came from a log that was the same as the group's up to `shared_index`.
    pub logged_from: Slot,
    pub shared_index: u64,
}

/// About how much memory the table took lately, so that a start can set that aside at once.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Size {
    pub index_words: u32,
    pub fundings: u32,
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
///
/// An armed row has one only so that each start looks at it. Its block is the first that is known to have the
/// funding spent, or else the genesis block.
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

impl Key {
    pub fn of(key: u64) -> Result<Self, WireError> {
        let kinds = [
            Self::Row(Slot(key as u32)),
            Self::Finding(Slot(key as u32)),
            Self::Head,
            Self::Mark,
            Self::Own,
            Self::Size,
        ];
        kinds.into_iter().find(|kind| kind.number() == key).ok_or(WireError::Invalid("key"))
    }

    pub fn number(self) -> u64 {
        let (kind, Slot(slot)) = match self {
            Self::Row(slot) => (0, slot),
            Self::Finding(slot) => (1, slot),
            Self::Head => (2, Slot(0)),
            Self::Mark => (2, Slot(1)),
            Self::Own => (2, Slot(2)),
            Self::Size => (2, Slot(3)),
        };
        KEYS.start + (kind << u32::BITS) + u64::from(slot)
    }
}

impl Item {
    pub fn watched(&self) -> Option<OutPoint> {
        if let Self::Watch(outpoint) = self { Some(*outpoint) } else { None }
    }

    pub fn armed(&self) -> Option<&Armed> {
        if let Self::Armed(armed) = self { Some(armed) } else { None }
    }

    pub fn holds(&self, txid: Txid) -> bool {
        self.armed().is_some_and(|armed| armed.txids.contains(&txid))
    }

    /// No two rows have the same.
    pub fn id(&self) -> OutPoint {
        match self {
            Self::Watch(outpoint) => *outpoint,
            Self::Armed(armed) => OutPoint::new(armed.id(), u32::MAX),
        }
    }

    /// What the index has it under.
    pub fn subjects(&self) -> impl Iterator<Item = Subject> {
        let txids =
            self.armed().into_iter().flat_map(|armed| armed.txids.iter().chain(&armed.awaited));
        txids.copied().map(Subject::Tx).chain(self.watched().map(Subject::Coin))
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

impl Finding {
    /// Whether it names what has spent this row's outpoint, and so is worth passing on.
    pub fn is_spend_of(&self, row: &Row) -> bool {
        self.serial == row.serial && self.spender.is_some()
    }
}

impl Spender {
    pub(super) fn of(tx: &Tx) -> Self {
        Self { txid: tx.txid(), tx: Some(tx.clone()) }
    }
}

impl Codec for Item {
    fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        match self {
            Self::Watch(outpoint) => outpoint.write(bytes.u8(0)),
            Self::Armed(armed) => armed.write(bytes.u8(1)),
        }
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        match reader.u8()? {
            0 => Codec::read(reader).map(Self::Watch),
            1 => Codec::read(reader).map(|armed| Self::Armed(Box::new(armed))),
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

codec_of_fields!(Head: id, last_serial);
codec_of_fields!(Own: end, logged_from, shared_index);
codec_of_fields!(Size: index_words, fundings);
codec_of_fields!(BlockId: height, hash);
codec_of_fields!(Mark: block, serial);
codec_of_fields!(Finding: serial, block, spender);

codec_of_fields!(Row: serial, judged_at, item);
