//! Records as the disk holds them.
//!
//! A record is written once, under the key `2 × id`, and never rewritten. What is learned later,
//! and cannot be learned again from the chain, goes in a [`Note`] under the next key. States are
//! not stored: a restart works them out from the chain and the pool, so they cannot be stale.

use ferro_chain::{ChainView, Tx};
use ferro_relay::courier::Priority;
use ferro_relay::wire::{Reader, WireError, Writer};

use super::ladder::Rung;
use super::lineage::{is_orphaned, lineage};
use super::record::{Record, RecordId, State};
use super::shelf::{Shelf, Slot};

/// The first byte of every value.
const VERSION: u8 = 4;

/// A saved record that cannot be read. The node refuses to start rather than skip it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the saved package under key {key} is damaged, or was written by another version: {cause}")]
pub struct DamagedRecord {
    /// Its key in the store.
    pub key: u64,
    /// What is wrong with it.
    pub cause: WireError,
}

/// One value of the store.
#[derive(Debug)]
pub(super) enum Stored {
    Package(Record),
    Note(RecordId, Note),
}

/// What happened to a record after it was saved.
#[derive(Debug)]
pub(super) struct Note {
    /// When a conflict confirmed. The chain knows that a coin is spent, but not since when. The disk
    /// also has that block's hash, since a reorganization may have come after the last write.
    conflict_height: Option<u32>,
    /// Its unconfirmed ancestors, which a reorganization can add to.
    ancestors: Vec<Tx>,
    /// If it is the rung that its ladder has climbed to, the tip when that was last decided.
    chosen_at: Option<u32>,
}

impl RecordId {
    pub(super) fn package_key(self) -> u64 {
        self.0 * 2
    }

    pub(super) fn note_key(self) -> u64 {
        self.0 * 2 + 1
    }
}

impl Note {
    /// Brings a record that was just loaded up to date.
    pub(super) fn apply(self, shelf: &mut Shelf, slot: Slot) {
        shelf[slot].has_note = true;
        shelf[slot].state = State::Unjudged { conflict_height: self.conflict_height };
        if let Some(rung) = &mut shelf[slot].rung {
            rung.is_shown = self.chosen_at.is_some();
            rung.chosen_at = self.chosen_at.unwrap_or(rung.chosen_at);
        }
        for tx in &self.ancestors {
            if !shelf[slot].holds(&tx.txid()) {
                shelf.add_tx(slot, tx);
            }
        }
    }
}

impl Record {
    /// Every key that the disk may hold it under.
    pub(super) fn keys(&self) -> impl Iterator<Item = u64> + use<> {
        [self.id.package_key()].into_iter().chain(self.has_note.then_some(self.id.note_key()))
    }
}

/// Encodes a new record, whose transactions begin with all of its members.
pub(super) fn encode_package(record: &Record, chain: &dyn ChainView) -> Vec<u8> {
    let tx_bytes: usize = record.txs.iter().map(|tx| tx.bytes().len() + 3).sum();
    let mut bytes = Vec::with_capacity(16 + tx_bytes);
    bytes.u8(VERSION).flag(record.by_courier).u32(record.priority.0);
    bytes.varint(record.members.len() as u64).list(&record.txs, Writer::tx);
    // Behind its length, so that a start that has no use for it need not hash it.
    let mut ancestors = Vec::new();
    lineage(&record.txs, chain).iter().for_each(|tx| _ = ancestors.tx(tx));
    bytes.varint(ancestors.len() as u64).bytes(&ancestors).flag(record.rung.is_some());
    if let Some(rung) = &record.rung {
        bytes.u64(rung.ladder.0).u32(rung.deadline_height).u64(rung.fee_sat).flag(rung.is_shown);
        bytes.u32(rung.chosen_at);
    }
    bytes
}

pub(super) fn encode_note(record: &Record, chain: &dyn ChainView) -> Vec<u8> {
    let ancestors: Vec<Tx> =
        record.txs.iter().filter(|tx| !record.is_member(&tx.txid())).cloned().collect();
    let mut bytes = Vec::new();
    let conflict = record.state.conflict_height().and_then(|at| Some((at, chain.hash_at(at)?)));
    bytes.u8(VERSION).flag(conflict.is_some());
    if let Some((height, hash)) = conflict {
        bytes.u32(height).bytes(hash.as_ref());
    }
    let shown = record.rung.as_ref().filter(|rung| rung.is_shown);
    bytes.list(&ancestors, Writer::tx).flag(shown.is_some());
    if let Some(rung) = shown {
        bytes.u32(rung.chosen_at);
    }
    bytes
}

pub(super) fn decode(
    key: u64,
    bytes: &[u8],
    chain: &dyn ChainView,
) -> Result<Stored, DamagedRecord> {
    let read = || {
        let mut reader = Reader::new(bytes);
        if reader.u8()? != VERSION {
            return Err(WireError::Invalid("version"));
        }
        let id = RecordId(key / 2);
        let stored = if key == id.package_key() {
            Stored::Package(read_package(id, &mut reader, chain)?)
        } else {
            let conflict_height = read_conflict_height(&mut reader, chain)?;
            let ancestors = reader.list(usize::MAX, Reader::tx)?;
            let chosen_at = reader.flag()?.then(|| reader.u32()).transpose()?;
            Stored::Note(id, Note { conflict_height, ancestors, chosen_at })
        };
        reader.finish().map(|()| stored)
    };
    read().map_err(|cause| DamagedRecord { key, cause })
}

/// A height counts only while the block that was there still is.
fn read_conflict_height(
    reader: &mut Reader<'_>,
    chain: &dyn ChainView,
) -> Result<Option<u32>, WireError> {
    if !reader.flag()? {
        return Ok(None);
    }
    let (height, hash) = (reader.u32()?, reader.bytes(32)?);
    Ok(chain.hash_at(height).is_some_and(|ours| ours[..] == *hash).then_some(height))
}

fn read_package(
    id: RecordId,
    reader: &mut Reader<'_>,
    chain: &dyn ChainView,
) -> Result<Record, WireError> {
    let by_courier = reader.flag()?;
    let priority = Priority(reader.u32()?);
    let member_count = reader.varint()? as usize;
    let mut txs = reader.list(usize::MAX, Reader::tx)?;
    if !(1..=txs.len()).contains(&member_count) {
        return Err(WireError::Invalid("number of members"));
    }
    let lineage_len = reader.varint()? as usize;
    let mut ancestors = reader.bytes(lineage_len)?;
    if !ancestors.is_empty() && is_orphaned(&txs, chain) {
        while !ancestors.is_empty() {
            let tx = Reader::new(ancestors).tx()?;
            ancestors = &ancestors[tx.bytes().len()..];
            txs.push(tx);
        }
    }
    let mut record = Record::new(id, txs, member_count, priority, by_courier);
    if reader.flag()? {
        record.rung = Some(Box::new(Rung {
            ladder: RecordId(reader.u64()?),
            deadline_height: reader.u32()?,
            fee_sat: reader.u64()?,
            is_shown: reader.flag()?,
            chosen_at: reader.u32()?,
        }));
    }
    Ok(record)
}
