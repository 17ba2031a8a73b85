//! Reads version 4 of the format, which had no timestamps and kept each rung as a record of its own.
//! A start converts what it finds, and writes it back in the background.

use ferro_chain::{BlockHash, Tx};
use ferro_wire::courier::Priority;
use ferro_wire::{Reader, WireError};

use super::format::{Body, EncodedTxs, RecordState, Serial};
use super::progress::{Progress, read_block};
use crate::record::{MAX_RUNGS, Record, Rung, Terms};
use crate::stamps::Timestamp;

const VERSION: u8 = 4;

/// One record of version 4, with its record state applied.
#[derive(Debug)]
pub(crate) struct OldRecord {
    pub serial: Serial,
    by_courier: bool,
    priority: Priority,
    members: Vec<Tx>,
    ancestors: Vec<Tx>,
    confirmed_ancestors: EncodedTxs,
    conflict: Option<(u32, BlockHash)>,
    rung: Option<OldRung>,
}

#[derive(Clone, Copy, Debug)]
struct OldRung {
    /// The serial of the lowest rung. The others follow it.
    ladder: Serial,
    deadline_height: u32,
    /// If it is the rung that is shown, the tip when that was last decided.
    chosen_at: Option<u32>,
}

pub(crate) fn is_old(bytes: &[u8]) -> bool {
    bytes.first() == Some(&VERSION)
}

impl OldRecord {
    pub fn decode(serial: Serial, bytes: &[u8]) -> Result<Self, WireError> {
        let mut reader = Reader::new(&bytes[1..]);
        let (by_courier, priority) = (reader.flag()?, Priority(reader.u32()?));
        let member_count = reader.varint()? as usize;
        let mut members = reader.list(usize::MAX, Reader::tx)?;
        if !(1..=members.len()).contains(&member_count) {
            return Err(WireError::Invalid("number of members"));
        }
        let ancestors = members.split_off(member_count);
        let confirmed_ancestors = EncodedTxs::read(&mut reader)?;
        let mut rung = None;
        if reader.flag()? {
            let (ladder, deadline_height) = (Serial(reader.u64()?), reader.u32()?);
            let (_fee_sat, is_shown, chosen_at) = (reader.u64()?, reader.flag()?, reader.u32()?);
            rung =
                Some(OldRung { ladder, deadline_height, chosen_at: is_shown.then_some(chosen_at) });
        }
        reader.finish()?;
        let conflict = None;
        Ok(Self {
            serial,
            by_courier,
            priority,
            members,
            ancestors,
            confirmed_ancestors,
            conflict,
            rung,
        })
    }

    pub fn apply_record_state(&mut self, bytes: &[u8]) -> Result<(), WireError> {
        let mut reader = Reader::new(&bytes[1..]);
        self.conflict = read_block(&mut reader)?;
        self.ancestors.extend(reader.list(usize::MAX, Reader::tx)?);
        let chosen_at = reader.flag()?.then(|| reader.u32()).transpose()?;
        self.rung.iter_mut().for_each(|rung| rung.chosen_at = chosen_at);
        reader.finish()
    }

    /// The serial under which it is kept from now on: its own, or that of its ladder's lowest rung.
    pub fn new_serial(&self) -> Serial {
        self.rung.map_or(self.serial, |rung| rung.ladder)
    }
}

/// Makes one record of a package, or of all the rungs of a ladder. There must be at least one.
pub(crate) fn convert(old: &[OldRecord]) -> (Body, RecordState) {
    let (first, old) = (&old[0], &old[..old.len().min(MAX_RUNGS)]);
    let mut members = first.members.clone();
    let shown = old.iter().rposition(|old| old.rung.is_some_and(|rung| rung.chosen_at.is_some()));
    let shown = shown.unwrap_or(0);
    let terms = match first.rung {
        Some(OldRung { deadline_height, .. }) => {
            members.pop();
            let rung = |old: &OldRecord| {
                Some(Rung { child: old.members.last()?.clone(), priority: old.priority })
            };
            Terms::Ladder { rungs: old.iter().filter_map(rung).collect(), deadline_height }
        }
        None if first.by_courier => Terms::Package,
        None => Terms::Payment,
    };
    let distinct = |mut txs: Vec<Tx>| {
        txs.sort_by_key(Tx::txid);
        txs.dedup_by_key(|tx| tx.txid());
        txs
    };
    let confirmed = distinct(old.iter().flat_map(|old| old.confirmed_ancestors.decode()).collect());
    let record = Record {
        ancestors: distinct(old.iter().flat_map(|old| old.ancestors.clone()).collect()).into(),
        priority: old[old.len() - 1].priority,
        // Earlier than any real timestamp, and in the order in which they were saved.
        ..Record::new(Timestamp(first.serial.0), terms, members.into())
    };
    let counted_height = old[shown].rung.and_then(|rung| rung.chosen_at);
    let (rung, conflict) = (shown as u8, old[shown].conflict);
    let progress = Progress { shown: rung, least: rung, counted_height, ..Progress::default() };
    let record_state = RecordState { conflict, progress, ..RecordState::default() };
    (Body::new(record, EncodedTxs::new(&confirmed)), record_state)
}
