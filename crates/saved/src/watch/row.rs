//! The table's keys and values, as the disk, the log and backups hold them.

use std::ops::Range;

use ferro_chain::{BlockHash, ChainView, GENESIS_TXID, OutPoint, Tx, Txid};
use ferro_pool::blockers::Subject;
use ferro_wire::{Reader, WireError, Writer};

use super::armed::{Armed, Arming};
use super::codec::{Codec, codec_of_fields};
use super::lent::Lent;
use super::slots::RowSlot;
use crate::disk::sightings::Sightings;
use crate::ladder::goal::Goal;
use crate::record::Fired;
use crate::{Memo, Submitter, Timestamp};

/// The table's part of the store. A lone node writes in order of key, so the mark follows the findings.
pub(crate) const KEYS: Range<u64> = 1 << 62..1 << 63;
/// A spender is kept with each outpoint that it spends, unless all those copies could take more than this.
const MAX_COPIES_BYTES: usize = 256 << 10;
/// Serials keep up with the clock, so that a disk which is rolled back does not use one twice.
pub(super) const SERIALS_PER_MS: u64 = 1 << 12;
/// The stamp of a tombstone that covers nothing yet. It is below every row's.
pub(super) const DORMANT: Timestamp = Timestamp(0);
/// In the byte that gives an item's kind, says that a stamp follows the item.
const HAS_STAMP: u8 = 0x80;
/// In the same byte, says that an armed record's [`Sightings`] come before that.
const HAS_SIGHTINGS: u8 = 0x40;
/// The same for its [`Memo`], which comes between the two.
const HAS_MEMO: u8 = 0x20;
/// The same for the id of a named account, which comes first of all.
const HAS_ACCOUNT: u8 = 0x10;
/// In the word that holds [`Row::judged_at`].
const IS_COPY: u64 = 1 << 63;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Key {
    Row(RowSlot),
    Finding(RowSlot),
    Head,
    Mark,
    Own,
    Size,
    /// The lowest slot that a lone node may use, once it has been [salvaged](super::salvage).
    Floor,
    /// See [`DOUBT_MARK`](super::holds::DOUBT_MARK).
    Doubt,
}

/// What a wallet has asked for. Every member has the same.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Row {
    /// Later rows have higher ones.
    pub serial: u64,
    /// The index that the log had reached when its call was judged.
    pub judged_at: u64,
    /// The place of its latest call among all calls. It keeps that in a backup and in another group.
    pub stamp: Timestamp,
    /// Whether it is from a backup or a member's own disk, and not from a call to this node or group.
    pub is_copy: bool,
    pub item: Item,
}

/// A row that has yet to get its place in a table. That of a call has no stamp, nor has one from an earlier release.
#[derive(Clone, Debug)]
pub(super) struct Stamped(pub Item, pub Option<Timestamp>);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Item {
    Watch(OutPoint, Submitter),
    Armed(Box<Armed>),
    Lent(Box<Lent>),
    /// It ends those of its owner's rows that it covers, if they have no later stamp, however they may come back.
    Tombstone(Removal, Submitter),
    /// The member whose store's id has this hash has [handed over](super::adoption) all its own rows.
    HandOver(Txid),
    /// It is in no backup. Without it, no close is held.
    Hold(Hold),
}

/// Which closes are [held](super::holds).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Hold {
    /// Those up to this serial.
    pub doubted: u64,
    /// And the copies above this one.
    pub released: u64,
    /// The serial at which another store's backup was restored, or 0 once the operator has said that this is the only one.
    pub fenced: u64,
}

/// A change of that. Each field is the last serial that it bears on, or 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Amendment {
    pub doubts: u64,
    pub releases: u64,
    /// For the fence.
    pub lifts: u64,
}

/// What a wallet has removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Removal {
    Watch(OutPoint),
    /// The armed rows that hold this transaction.
    Armed(Txid),
    /// Those that name this funding outpoint.
    Channel(OutPoint),
    /// Those that [claim](super::claims) the slot with this key by a lower sequence, whatever their stamps.
    Claims(Txid, u64),
    /// The copies of one armed row, by its lowest txid and the start of its id.
    Copies(Txid, u64),
}

/// Says that the state with this sequence [may be public](super::shown).
///
/// It is stored as the highest sequence of a slot that no wallet can name, so it ends no row, and travels as any tombstone
/// does. The sequence is inverted there, so that the lowest one stays.
#[derive(Clone, Copy, Debug)]
pub(super) struct Shown {
    /// That of the wallet's slot.
    pub key: Txid,
    pub sequence: u64,
    pub owner: Submitter,
}

/// No two rows have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RowId {
    Watch(OutPoint, Submitter),
    Armed(Txid),
    Lent(Txid, Submitter),
    Tombstone(Removal, Submitter),
    HandOver(Txid),
    Hold,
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
    pub end: RowSlot,
    /// Those from this slot on came from a log that was the same as the group's up to `shared_index`.
    pub logged_from: RowSlot,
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
            Self::Row(RowSlot(key as u32)),
            Self::Finding(RowSlot(key as u32)),
            Self::Head,
            Self::Mark,
            Self::Own,
            Self::Size,
            Self::Floor,
            Self::Doubt,
        ];
        kinds.into_iter().find(|kind| kind.number() == key).ok_or(WireError::Invalid("key"))
    }

    pub const fn number(self) -> u64 {
        let (kind, RowSlot(slot)) = match self {
            Self::Row(slot) => (0, slot),
            Self::Finding(slot) => (1, slot),
            Self::Head => (2, RowSlot(0)),
            Self::Mark => (2, RowSlot(1)),
            Self::Own => (2, RowSlot(2)),
            Self::Size => (2, RowSlot(3)),
            Self::Floor => (2, RowSlot(4)),
            Self::Doubt => (2, RowSlot(5)),
        };
        KEYS.start + (kind << u32::BITS) + slot as u64
    }
}

impl Item {
    pub fn watched(&self) -> Option<OutPoint> {
        if let Self::Watch(outpoint, _) = self { Some(*outpoint) } else { None }
    }

    pub fn armed(&self) -> Option<&Armed> {
        if let Self::Armed(armed) = self { Some(armed) } else { None }
    }

    pub fn lent(&self) -> Option<&Lent> {
        if let Self::Lent(lent) = self { Some(lent) } else { None }
    }

    /// The transactions that it [borrows](super::loans).
    pub fn loans(&self) -> &[Txid] {
        match self {
            Self::Armed(armed) => &armed.loans,
            Self::Lent(lent) => &lent.loans,
            _ => &[],
        }
    }

    /// The key of its slot, and the sequence that it has or that it marks.
    pub fn claim(&self) -> Option<(Txid, u64)> {
        match self {
            Self::Armed(armed) => {
                armed.memo.claim.as_ref().map(|claim| (claim.key(armed.owner), claim.sequence))
            }
            Self::Tombstone(Removal::Claims(key, sequence), _) => Some((*key, *sequence)),
            _ => None,
        }
    }

    pub fn owner(&self) -> Submitter {
        match self {
            Self::Watch(_, owner) | Self::Tombstone(_, owner) => *owner,
            Self::Armed(armed) => armed.owner,
            Self::Lent(lent) => lent.owner,
            Self::HandOver(_) | Self::Hold(_) => Submitter::WALLET,
        }
    }

    pub fn set_owner(&mut self, new: Submitter) {
        match self {
            Self::Watch(_, owner) | Self::Tombstone(_, owner) => *owner = new,
            Self::Armed(armed) => armed.owner = new,
            Self::Lent(lent) => lent.owner = new,
            Self::HandOver(_) | Self::Hold(_) => {}
        }
    }

    pub fn holds(&self, txid: Txid) -> bool {
        self.armed().is_some_and(|armed| armed.txids.contains(&txid))
    }

    pub fn is_tombstone(&self) -> bool {
        matches!(self, Self::Tombstone(..))
    }

    pub fn id(&self) -> RowId {
        match self {
            Self::Watch(outpoint, owner) => RowId::Watch(*outpoint, *owner),
            Self::Armed(armed) => RowId::Armed(armed.id()),
            Self::Lent(lent) => RowId::Lent(lent.tx.txid(), lent.owner),
            Self::Tombstone(Removal::Claims(key, _), owner) => {
                RowId::Tombstone(Removal::Claims(*key, 0), *owner)
            }
            Self::Tombstone(removal, owner) => RowId::Tombstone(*removal, *owner),
            Self::HandOver(store) => RowId::HandOver(*store),
            Self::Hold(_) => RowId::Hold,
        }
    }

    /// What the index has it under.
    pub fn subjects(&self) -> impl Iterator<Item = Subject> {
        let only = match self {
            Self::Watch(outpoint, _) => Some(Subject::Coin(*outpoint)),
            Self::Armed(_) => self.claim().map(|(key, _)| Subject::Tx(key)),
            Self::Lent(lent) => Some(Subject::Tx(lent.tx.txid())),
            Self::Tombstone(removal, _) => Some(removal.subject()),
            Self::HandOver(store) => Some(Subject::Tx(*store)),
            // No block or pool brings that.
            Self::Hold(_) => Some(Subject::Tx(*GENESIS_TXID)),
        };
        let txids =
            self.armed().into_iter().flat_map(|armed| armed.txids.iter().chain(&armed.awaited));
        txids.copied().map(Subject::Tx).chain(only)
    }

    /// The removals that cover it.
    pub fn removals(&self) -> impl Iterator<Item = Removal> {
        let of_armed = self.armed().into_iter().flat_map(|armed| {
            let by_txid = armed.txids.iter().copied().map(Removal::Armed);
            by_txid.chain(armed.funding.map(Removal::Channel)).chain([armed.copies()])
        });
        of_armed.chain(self.watched().map(Removal::Watch))
    }
}

impl Armed {
    /// The removal that covers no row with other transactions.
    pub(super) fn copies(&self) -> Removal {
        let id = Reader::new(self.id().as_ref()).u64().expect("an id has 32 bytes");
        Removal::Copies(*self.txids.iter().min().expect("an arming is checked"), id)
    }
}

impl Removal {
    pub fn subject(self) -> Subject {
        match self {
            Self::Watch(coin) | Self::Channel(coin) => Subject::Coin(coin),
            Self::Armed(txid) | Self::Claims(txid, _) | Self::Copies(txid, _) => Subject::Tx(txid),
        }
    }

    pub fn covers(self, item: &Item) -> bool {
        item.removals().any(|removal| removal == self)
    }
}

impl Row {
    /// The index of the call to this node or its group that made it, or 0 if none did.
    pub fn call_index(&self) -> u64 {
        if self.is_copy { 0 } else { self.judged_at + 1 }
    }

    /// Its `armed` record as it fires, given [its index](super::table::Table::index_of).
    pub fn fired(&self, armed: &Armed, arming: Arming, index: u64) -> Fired {
        let mut fired = armed.fired(arming, self.stamp, index);
        fired.fuse.call_index = index.min(self.call_index());
        fired
    }

    pub fn into_stamped(self) -> Stamped {
        Stamped(self.item, Some(self.stamp))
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

impl Item {
    fn write<'a>(&self, stamp: Option<Timestamp>, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        let sightings = self.armed().and_then(|armed| armed.sightings.as_deref());
        let noted = self.armed().filter(|it| it.best.is_some() || it.memo != Memo::default());
        let flag = stamp.map_or(0, |_| HAS_STAMP)
            | sightings.map_or(0, |_| HAS_SIGHTINGS)
            | noted.map_or(0, |_| HAS_MEMO)
            | self.owner().account().map_or(0, |_| HAS_ACCOUNT);
        match self {
            Self::Watch(outpoint, _) => outpoint.write(bytes.u8(flag)),
            Self::Armed(armed) if armed.is_suspect || !armed.loans.is_empty() => {
                let bytes = armed.write(bytes.u8(flag | 11).u8(armed.goal as u8));
                armed.loans.write(bytes.flag(armed.is_suspect))
            }
            Self::Lent(lent) => lent.write(bytes.u8(flag | 12)),
            Self::Armed(armed) if armed.goal == Goal::Rung => armed.write(bytes.u8(flag | 2)),
            Self::Armed(armed) => armed.write(bytes.u8(flag | 7).u8(armed.goal as u8)),
            Self::Tombstone(Removal::Watch(outpoint), _) => outpoint.write(bytes.u8(flag | 3)),
            Self::Tombstone(Removal::Armed(txid), _) => txid.write(bytes.u8(flag | 4)),
            Self::Tombstone(Removal::Channel(funding), _) => funding.write(bytes.u8(flag | 5)),
            Self::Tombstone(Removal::Claims(key, sequence), _) => {
                key.write(bytes.u8(flag | 8)).u64(*sequence)
            }
            Self::Tombstone(Removal::Copies(txid, id), _) => {
                txid.write(bytes.u8(flag | 10)).u64(*id)
            }
            Self::HandOver(store) => store.write(bytes.u8(flag | 6)),
            Self::Hold(hold) => hold.write(bytes.u8(flag | 9)),
        };
        let bytes = self.owner().account().into_iter().fold(bytes, |bytes, id| bytes.u32(id));
        let bytes = sightings.iter().fold(bytes, |bytes, sightings| sightings.write(bytes));
        let bytes = noted.iter().fold(bytes, |bytes, armed| armed.memo.write(armed.best, bytes));
        stamp.iter().fold(bytes, |bytes, stamp| bytes.u64(stamp.0))
    }
}

impl Codec for Stamped {
    fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        self.0.write(self.1, bytes)
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let (kind, owner) = (reader.u8()?, Submitter::WALLET);
        let mut item = match kind & !(HAS_STAMP | HAS_SIGHTINGS | HAS_MEMO | HAS_ACCOUNT) {
            0 => Item::Watch(Codec::read(reader)?, owner),
            1 => Item::Armed(Box::new(Armed::read_without_height(reader)?)),
            2 => Item::Armed(Box::new(Codec::read(reader)?)),
            3 => Item::Tombstone(Removal::Watch(Codec::read(reader)?), owner),
            4 => Item::Tombstone(Removal::Armed(Codec::read(reader)?), owner),
            5 => Item::Tombstone(Removal::Channel(Codec::read(reader)?), owner),
            6 => Item::HandOver(Codec::read(reader)?),
            number @ (7 | 11) => {
                let (goal, mut armed) = (Goal::read(reader)?, Box::new(Armed::read(reader)?));
                armed.goal = goal;
                if number == 11 {
                    (armed.is_suspect, armed.loans) = Codec::read(reader)?;
                }
                Item::Armed(armed)
            }
            8 => Item::Tombstone(Removal::Claims(reader.txid()?, reader.u64()?), owner),
            9 => Item::Hold(Codec::read(reader)?),
            10 => Item::Tombstone(Removal::Copies(reader.txid()?, reader.u64()?), owner),
            12 => Item::Lent(Box::new(Codec::read(reader)?)),
            _ => return Err(WireError::Invalid("kind of row")),
        };
        if kind & HAS_ACCOUNT != 0 {
            item.set_owner(Submitter::of_account(reader.u32()?));
        }
        if let Item::Armed(armed) = &mut item {
            if kind & HAS_SIGHTINGS != 0 {
                armed.sightings = Some(Sightings::read(reader)?);
            }
            if kind & HAS_MEMO != 0 {
                (armed.memo, armed.best) = Memo::read(reader)?;
            }
        } else if kind & (HAS_SIGHTINGS | HAS_MEMO) != 0 {
            return Err(WireError::Invalid("kind of row"));
        }
        let stamp = (kind & HAS_STAMP != 0).then(|| reader.u64().map(Timestamp));
        Ok(Self(item, stamp.transpose()?))
    }
}

impl Codec for Row {
    fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        let origin = self.judged_at | if self.is_copy { IS_COPY } else { 0 };
        self.item.write(Some(self.stamp), bytes.u64(self.serial).u64(origin))
    }

    /// One without a stamp counts as the last call of the millisecond that its serial shows.
    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let ((serial, origin), Stamped(item, stamp)): ((u64, u64), _) = Codec::read(reader)?;
        let stamp = stamp.unwrap_or(Timestamp(serial / SERIALS_PER_MS * 1_000 + 999));
        Ok(Self { serial, judged_at: origin & !IS_COPY, stamp, is_copy: origin >= IS_COPY, item })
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
codec_of_fields!(Hold: doubted, released, fenced);
codec_of_fields!(Own: end, logged_from, shared_index);
codec_of_fields!(Size: index_words, fundings);
codec_of_fields!(BlockId: height, hash);
codec_of_fields!(Mark: block, serial);
codec_of_fields!(Finding: serial, block, spender);
