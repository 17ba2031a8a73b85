//! Records as the disk holds them.
//!
//! Every call that saves something takes the next [`Serial`], and its [`Body`] goes under the key
//! `2 × serial`. That is rewritten only to add ancestors. What changes more often, and cannot be
//! learned again from the chain, is in a small [`RecordState`] under the next key.
//!
//! A body ends in a list of tagged *extensions*, so a new kind of record or a new fact about one needs no
//! new version. A reader refuses a kind or a tag that it does not know.

use ferro_chain::{BlockHash, ChainView, OutPoint, Tx};
use ferro_wire::courier::Priority;
use ferro_wire::{Reader, WireError, Writer};

use super::progress::{Progress, read_block, write_block};
use crate::disk::sightings::Sightings;
use crate::ladder::goal::Goal;
use crate::limits::MAX_TXS;
use crate::memo::Memo;
use crate::record::{
    CountStart, Fuse, MAX_RUNGS, PackageId, Premise, Record, Rung, Submitter, Terms,
};
use crate::remainder::Survivors;
use crate::seen::Seen;
use crate::stamps::Timestamp;

/// The first byte of every value.
pub(crate) const VERSION: u8 = 7;
/// The version before, which is read as it is. It has no extensions, and each body has a [`Seen`].
pub(crate) const ORDERED_VERSION: u8 = 6;
/// The one before that. Its records have only timestamps, and none is superseded.
pub(super) const BARE_VERSION: u8 = 5;
/// Each key from here on holds one ancestor that records share. They are even, like those of bodies.
pub(crate) const FIRST_SHARED_KEY: u64 = 1 << 63;
/// Holds the startup index. It is odd, like the key of a record state.
pub(crate) const STARTUP_INDEX_KEY: u64 = u64::MAX;
/// Never has a value. Deleting it is a write that changes nothing.
pub(crate) const UNUSED_KEY: u64 = u64::MAX - 4;
/// On a group's member, holds the index of the last entry whose effects the disk has.
pub(crate) const APPLIED_KEY: u64 = u64::MAX - 2;
/// More members than a package may have, and few enough to count in a byte.
const MAX_MEMBERS: usize = 255;
/// Comes before the list of spent coins that version 6 may have. No transaction starts with it, since none has such a version.
const SKETCHES_FOLLOW: u8 = 0;

/// The tags of a body's extensions. Those that would say the default are left out.
mod tag {
    pub const SEEN: u8 = 1;
    pub const AFTER: u8 = 2;
    pub const STRANGER: u8 = 3;
    pub const REMAINDER: u8 = 4;
    pub const BEATEN: u8 = 5;
    pub const LOST_AFTER: u8 = 6;
    /// A fuse with only its parents and its blocks. It is no longer written.
    pub const BARE_FUSE: u8 = 7;
    pub const WHOLE: u8 = 8;
    pub const FUSE: u8 = 9;
    pub const PREMISE: u8 = 10;
    pub const REPEATS_SINCE: u8 = 11;
    pub const IMPORTED: u8 = 12;
    /// The rest of a fuse, which it follows.
    pub const ARMING: u8 = 13;
    pub const GOAL: u8 = 14;
    pub const SIGHTINGS: u8 = 15;
    pub const REPEATED_AT: u8 = 16;
    pub const MEMO: u8 = 17;
    pub const FEES: u8 = 18;
    pub const ACCOUNT: u8 = 19;
    /// It follows its fuse.
    pub const FIRED_AT: u8 = 25;
}

/// Numbers the records of one node, in the order of their writes. Those of a group's log come above all
/// these, and have the same serials on every member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Serial(pub u64);

/// A record, with what only the disk keeps of it.
#[derive(Clone, Debug)]
pub(crate) struct Body {
    pub record: Record,
    /// Left encoded, so that a reader that has no use for them need not hash them.
    pub confirmed_ancestors: EncodedTxs,
    /// The record that this one repeats. It is deleted in the background, and a start that still
    /// finds it deletes it. So a call takes one sync, and is never half done.
    pub replaces: Vec<Serial>,
    /// In the same way, the records that this one marks as abandoned or superseded.
    pub ends: Vec<Serial>,
}

/// Transactions, one after another.
#[derive(Clone, Debug, Default)]
pub(crate) struct EncodedTxs(pub Vec<u8>);

/// What has happened to a record since it was saved. A record with the default needs none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct RecordState {
    pub is_abandoned: bool,
    /// This node's own finding. An export has it only on request.
    pub is_superseded: bool,
    /// The block that holds its conflict. The chain knows that a coin is spent, but not since when.
    pub conflict: Option<(u32, BlockHash)>,
    /// The highest rung to which a group's log has let a ladder climb.
    pub logged_rung: u8,
    pub progress: Progress,
}

impl Serial {
    pub const FIRST_LOGGED: Self = Self(1 << 60);
    pub const MAX_PER_ENTRY: usize = 1 << 12;
    /// The index comes last, since the store keeps neighbouring keys in little memory.
    const INDEX_BITS: u32 = 48;

    /// That of the `nth` record which an entry of the log saves.
    pub fn logged(index: u64, nth: usize) -> Self {
        Self(Self::FIRST_LOGGED.0 | (nth as u64) << Self::INDEX_BITS | index)
    }

    pub fn is_logged(self) -> bool {
        self >= Self::FIRST_LOGGED
    }

    /// That of the entry which saved the record.
    pub fn index(self) -> Option<u64> {
        self.is_logged().then_some(self.0 % (1 << Self::INDEX_BITS))
    }

    pub fn of_key(key: u64) -> Self {
        Self(key / 2)
    }

    pub fn body_key(self) -> u64 {
        self.0 * 2
    }

    pub fn state_key(self) -> u64 {
        self.0 * 2 + 1
    }
}

impl Body {
    /// The body of a record that changes no other.
    pub fn new(record: Record, confirmed_ancestors: EncodedTxs) -> Self {
        Self { record, confirmed_ancestors, replaces: Vec::new(), ends: Vec::new() }
    }

    pub fn encode(&self) -> Vec<u8> {
        let Self { record, confirmed_ancestors: EncodedTxs(confirmed), replaces, ends } = self;
        let tx_bytes: usize = record.all_txs().map(|tx| tx.bytes().len() + 4).sum();
        let mut bytes = Vec::with_capacity(64 + tx_bytes + confirmed.len());
        bytes.u8(VERSION).u64(record.timestamp.0).u32(record.priority.0).flag(record.is_verified);
        match &record.terms {
            Terms::Payment => bytes.u8(0),
            Terms::Package => bytes.u8(1),
            Terms::Ladder { rungs, deadline_height } => (bytes.u8(2).u32(*deadline_height))
                .list(rungs, |bytes, rung| bytes.u32(rung.priority.0).tx(&rung.child)),
            Terms::Abandonment { txid, height } => bytes.u8(3).txid(txid).u32(*height),
        };
        bytes.list(&record.members, Writer::tx).list(&record.ancestors, Writer::tx);
        bytes.varint(confirmed.len() as u64).bytes(confirmed);
        for serials in [replaces, ends] {
            bytes.list(serials, |bytes, serial| bytes.varint(serial.0));
        }
        write_extensions(record, &mut bytes);
        bytes
    }

    /// The bodies of what goes on of it.
    pub fn split(&self, survivors: Survivors, chain: &dyn ChainView) -> Vec<Self> {
        let records = survivors.into_records(&self.record, chain).into_iter();
        records.map(|record| Self::new(record, self.confirmed_ancestors.clone())).collect()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        let (mut reader, version) = versioned(bytes)?;
        let (timestamp, priority) = (Timestamp(reader.u64()?), Priority(reader.u32()?));
        let is_verified = reader.flag()?;
        let seen = (version == ORDERED_VERSION).then(|| Seen::read(timestamp.0, &mut reader));
        let seen = seen.transpose()?;
        let terms = read_terms(&mut reader)?;
        let members: Box<[Tx]> = reader.list(MAX_MEMBERS, Reader::tx)?.into();
        let is_well_formed = match &terms {
            Terms::Payment | Terms::Package => !members.is_empty(),
            Terms::Ladder { rungs, .. } => !rungs.is_empty(),
            Terms::Abandonment { .. } => members.is_empty(),
        };
        if !is_well_formed {
            return Err(WireError::Invalid("number of members"));
        }
        let ancestors = reader.list(usize::MAX, Reader::tx)?.into();
        let confirmed_ancestors = EncodedTxs::read(&mut reader)?;
        let mut serials = || reader.list(usize::MAX, |reader| reader.varint().map(Serial));
        let (replaces, ends) = (serials()?, serials()?);
        let mut record = Record {
            seen,
            ancestors,
            priority,
            is_verified,
            ..Record::new(timestamp, terms, members)
        };
        if version == VERSION {
            read_extensions(&mut record, &mut reader)?;
        }
        reader.finish().map(|()| Self { record, confirmed_ancestors, replaces, ends })
    }
}

impl EncodedTxs {
    pub fn new(txs: &[Tx]) -> Self {
        let mut bytes = Vec::new();
        txs.iter().for_each(|tx| bytes.extend_from_slice(tx.bytes()));
        Self(bytes)
    }

    /// Reads them from behind their length.
    pub fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let len = reader.varint()? as usize;
        Ok(Self(reader.bytes(len)?.to_vec()))
    }

    /// As many transactions as can be decoded.
    pub fn decode(&self) -> Vec<Tx> {
        let mut reader = self.after_sketches();
        std::iter::from_fn(|| reader.tx().ok()).collect()
    }

    /// Each sketch is a txid, and the coins that its transaction spends.
    fn after_sketches(&self) -> Reader<'_> {
        let Some(rest) = self.0.strip_prefix(&[SKETCHES_FOLLOW]) else {
            return Reader::new(&self.0);
        };
        let coin = |reader: &mut Reader<'_>| reader.txid().and_then(|_| reader.u32());
        let mut reader = Reader::new(rest);
        _ = reader
            .list(usize::MAX, |reader| reader.txid().and_then(|_| reader.list(usize::MAX, coin)));
        reader
    }
}

impl RecordState {
    /// Whether a later call has ended the record.
    pub fn is_idle(&self) -> bool {
        self.is_abandoned || self.is_superseded
    }

    /// The height of its conflict, if the block that was there still is.
    pub fn conflict_height(&self, chain: &dyn ChainView) -> Option<u32> {
        let (height, hash) = self.conflict?;
        (chain.hash_at(height) == Some(hash)).then_some(height)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        bytes.u8(VERSION).flag(self.is_abandoned).flag(self.is_superseded);
        self.progress.write(write_block(&mut bytes, self.conflict).u8(self.logged_rung));
        bytes
    }

    /// Decodes the state of a record that has this many rungs.
    pub fn decode(bytes: &[u8], rung_count: usize) -> Result<Self, WireError> {
        let (mut reader, version) = versioned(bytes)?;
        let is_abandoned = reader.flag()?;
        let is_superseded = version != BARE_VERSION && reader.flag()?;
        let conflict = read_block(&mut reader)?;
        let logged_rung = if version == VERSION { reader.u8()? } else { 0 };
        if usize::from(logged_rung) >= rung_count {
            return Err(WireError::Invalid("rung"));
        }
        let progress = Progress::read(&mut reader, rung_count)?;
        reader.finish().map(|()| Self {
            is_abandoned,
            is_superseded,
            conflict,
            logged_rung,
            progress,
        })
    }
}

fn versioned(bytes: &[u8]) -> Result<(Reader<'_>, u8), WireError> {
    let mut reader = Reader::new(bytes);
    match reader.u8()? {
        version @ BARE_VERSION..=VERSION => Ok((reader, version)),
        _ => Err(WireError::Invalid("version")),
    }
}

/// Each is a tag, a length and that many bytes. A tag of 0 ends them.
fn write_extensions(record: &Record, bytes: &mut Vec<u8>) {
    let mut value = Vec::new();
    let mut extend = |tag: u8, is_present: bool, write: &dyn Fn(&mut Vec<u8>)| {
        if is_present {
            value.clear();
            write(&mut value);
            bytes.u8(tag).varint(value.len() as u64).bytes(&value);
        }
    };
    let Record { seen, after, lost_after, beaten, whole, .. } = record;
    extend(tag::SEEN, seen.is_some(), &|value| seen.iter().for_each(|seen| seen.write(value)));
    extend(tag::AFTER, after.is_some(), &|value| _ = value.varint(after.unwrap_or_default()));
    extend(tag::STRANGER, !record.submitter.is_named(), &|_| {});
    extend(tag::REMAINDER, record.is_remainder, &|_| {});
    extend(tag::BEATEN, !beaten.is_empty(), &|value| _ = value.list(beaten, Writer::txid));
    extend(tag::LOST_AFTER, *lost_after > 0, &|value| _ = value.varint(*lost_after));
    extend(tag::WHOLE, whole.is_some(), &|value| whole.iter().for_each(|id| _ = value.u64(id.0)));
    extend(tag::GOAL, record.goal != Goal::Rung, &|value| _ = value.u8(record.goal as u8));
    extend(tag::IMPORTED, record.is_imported, &|_| {});
    let Timestamp(since) = record.repeats_since;
    extend(tag::REPEATS_SINCE, since > 0, &|value| _ = value.u64(since));
    let Timestamp(repeated) = record.repeated_at;
    extend(tag::REPEATED_AT, repeated > 0, &|value| _ = value.u64(repeated));
    if let Some(fuse) = &record.fuse {
        extend(tag::FUSE, true, &|value| {
            let CountStart { parents, least_height, locked_height } = &fuse.start;
            value.list(parents, Writer::txid).u32(*least_height).u32(*locked_height);
            value.u32(fuse.blocks).u64(fuse.armed_at.0).flag(fuse.is_judged);
        });
        extend(tag::ARMING, true, &|value| {
            value.varint(fuse.call_index).list(&fuse.awaited, Writer::txid);
            value
                .list(fuse.funding.as_slice(), |value, coin| value.txid(&coin.txid).u32(coin.vout));
        });
        extend(tag::FIRED_AT, fuse.fired_at.0 > 0, &|value| _ = value.u64(fuse.fired_at.0));
    }
    if let Some(Premise { coin, spender }) = record.premise.as_deref() {
        extend(tag::PREMISE, true, &|value| {
            _ = value.txid(&coin.txid).u32(coin.vout).txid(spender)
        });
    }
    if let Some(sightings) = &record.sightings {
        extend(tag::SIGHTINGS, true, &|value| _ = sightings.write(value));
    }
    if let Some(id) = record.submitter.account() {
        extend(tag::ACCOUNT, true, &|value| _ = value.u32(id));
    }
    if let Some(memo) = &record.memo {
        extend(tag::MEMO, true, &|value| _ = memo.write(None, value));
    }
    extend(tag::FEES, !record.fees_sat.is_empty(), &|value| {
        value.list(&record.fees_sat, |value, fee_sat| value.varint(*fee_sat));
    });
    bytes.u8(0);
}

fn read_extensions(record: &mut Record, reader: &mut Reader<'_>) -> Result<(), WireError> {
    while let tag @ 1.. = reader.u8()? {
        let len = reader.varint()? as usize;
        let mut value = Reader::new(reader.bytes(len)?);
        match tag {
            tag::SEEN => record.seen = Some(Seen::read(record.timestamp.0, &mut value)?),
            tag::AFTER => record.after = Some(value.varint()?),
            tag::LOST_AFTER => record.lost_after = value.varint()?,
            tag::STRANGER => record.submitter = Submitter::STRANGER,
            tag::REMAINDER => record.is_remainder = true,
            tag::BEATEN => record.beaten = value.list(MAX_TXS, Reader::txid)?.into(),
            tag::WHOLE => record.whole = Some(PackageId(value.u64()?)),
            tag::REPEATS_SINCE => {
                record.repeats_since = Timestamp(value.u64()?);
                // Up to f7429a71, the index of that call may follow.
                (len > size_of::<u64>()).then(|| value.varint()).transpose()?;
            }
            tag::REPEATED_AT => record.repeated_at = Timestamp(value.u64()?),
            tag::PREMISE => {
                let coin = read_coin(&mut value)?;
                record.premise = Some(Box::new(Premise { coin, spender: value.txid()? }));
            }
            tag::BARE_FUSE => record.fuse = Some(Box::new(read_bare_fuse(record, &mut value)?)),
            tag::FUSE => record.fuse = Some(Box::new(read_fuse(&mut value)?)),
            tag::ARMING if let Some(fuse) = &mut record.fuse => {
                fuse.call_index = value.varint()?;
                fuse.awaited = value.list(usize::MAX, Reader::txid)?.into();
                fuse.funding = value.list(1, read_coin)?.pop();
            }
            tag::FIRED_AT if let Some(fuse) = &mut record.fuse => {
                fuse.fired_at = Timestamp(value.u64()?)
            }
            tag::GOAL => record.goal = Goal::read(&mut value)?,
            tag::SIGHTINGS => record.sightings = Some(Sightings::read(&mut value)?),
            tag::ACCOUNT => record.submitter = Submitter::of_account(value.u32()?),
            tag::MEMO => record.memo = Memo::read(&mut value)?.0.shared(),
            tag::FEES => {
                for _ in 0..value.varint()?.min(MAX_RUNGS as u64) {
                    record.fees_sat.push(value.varint()?);
                }
            }
            tag::IMPORTED => record.is_imported = true,
            _ => return Err(WireError::Invalid("extension of a record")),
        }
        value.finish()?;
    }
    Ok(())
}

fn read_coin(reader: &mut Reader<'_>) -> Result<OutPoint, WireError> {
    Ok(OutPoint::new(reader.txid()?, reader.u32()?))
}

fn read_fuse(reader: &mut Reader<'_>) -> Result<Fuse, WireError> {
    let parents = reader.list(usize::MAX, Reader::txid)?.into();
    Ok(Fuse {
        start: CountStart { parents, least_height: reader.u32()?, locked_height: reader.u32()? },
        blocks: reader.u32()?,
        armed_at: Timestamp(reader.u64()?),
        is_judged: reader.flag()?,
        ..Fuse::default()
    })
}

/// With several parents, its deadline stays no earlier than it was when it fired.
fn read_bare_fuse(record: &Record, reader: &mut Reader<'_>) -> Result<Fuse, WireError> {
    let (parents, blocks) = (reader.list(usize::MAX, Reader::txid)?, reader.u32()?);
    let deadline = record.deadline_height().filter(|_| parents.len() != 1);
    let least_height = deadline.unwrap_or(0).saturating_sub(blocks);
    let start = CountStart { parents: parents.into(), least_height, locked_height: 0 };
    Ok(Fuse { armed_at: record.timestamp, blocks, start, ..Fuse::default() })
}

fn read_terms(reader: &mut Reader<'_>) -> Result<Terms, WireError> {
    let rung = |reader: &mut Reader<'_>| {
        Ok(Rung { priority: Priority(reader.u32()?), child: reader.tx()? })
    };
    Ok(match reader.u8()? {
        0 => Terms::Payment,
        1 => Terms::Package,
        2 => Terms::Ladder {
            deadline_height: reader.u32()?,
            rungs: reader.list(MAX_RUNGS, rung)?.into(),
        },
        3 => Terms::Abandonment { txid: Box::new(reader.txid()?), height: reader.u32()? },
        _ => return Err(WireError::Invalid("kind of record")),
    })
}
