//! The table in a backup: a record for each thousand slots, which `importpackage` takes like any other.

use std::collections::VecDeque;

use ferro_chain::OutPoint;
use ferro_wire::WireError;

use super::changes::WatchChange;
use super::row::{Codec, Finding, Key, Row, VERSION};
use super::slots::{Slot, SlotSet};
use super::table::decode;
use crate::StorageError;
use crate::saved::transfer::{sealed, unsealed};

const SLOTS_PER_RECORD: u32 = 1_024;
/// It looks like the export of a package of no length.
const START: [u8; 2] = [0, VERSION];
/// A record must fit in a request. Beyond this it has only the txids of spenders.
const MAX_SPENDER_BYTES: usize = 8 << 20;

/// The rows of one moment.
#[derive(Debug)]
pub(in crate::saved) struct WatchSnapshot {
    slots: SlotSet,
    /// Where each record begins.
    starts: Vec<Slot>,
}

/// Some watched outpoints, with their spends.
#[derive(Debug)]
pub struct WatchExport {
    /// How many outpoints there are.
    pub count: usize,
    /// What [`WatchChange::import`] takes.
    pub bytes: Vec<u8>,
}

impl WatchSnapshot {
    pub(super) fn of(slots: &SlotSet) -> Self {
        let first_from = |start| slots.members_from(Slot(start)).next();
        let starts =
            std::iter::successors(first_from(0), |last| first_from(last.0 + SLOTS_PER_RECORD));
        Self { starts: starts.collect(), slots: slots.clone() }
    }

    pub fn count(&self) -> usize {
        self.starts.len()
    }

    /// `get` reads the store as it was at that moment.
    pub fn read(
        &self,
        place: usize,
        get: impl Fn(u64) -> Result<Option<Vec<u8>>, StorageError>,
    ) -> Result<WatchExport, StorageError> {
        let (start, mut items, mut spender_bytes) = (self.starts[place], Vec::new(), 0);
        for slot in
            self.slots.members_from(start).take_while(|slot| slot.0 < start.0 + SLOTS_PER_RECORD)
        {
            let row: Option<Row> = decode(get(Key::Row(slot).number())?.as_deref())?;
            let row =
                row.ok_or_else(|| StorageError::Failed("a watched outpoint is missing".into()))?;
            let finding: Option<Finding> = decode(get(Key::Finding(slot).number())?.as_deref())?;
            let mut finding =
                finding.filter(|finding| finding.serial == row.serial && finding.spender.is_some());
            if let Some(spender) = finding.as_mut().and_then(|finding| finding.spender.as_mut()) {
                spender_bytes += spender.tx.as_ref().map_or(0, |tx| tx.bytes().len());
                spender.tx.take_if(|_| spender_bytes > MAX_SPENDER_BYTES);
            }
            items.push((row.outpoint, finding));
        }
        Ok(WatchExport {
            count: items.len(),
            bytes: sealed([&START[..1], &items.encode()].concat()),
        })
    }
}

impl WatchChange {
    /// `None` if these are not the bytes of a [`WatchExport`].
    pub fn import(bytes: &[u8]) -> Option<Result<Self, WireError>> {
        let read = || Vec::<(OutPoint, Option<Finding>)>::decode(&unsealed(bytes)?[1..]);
        let change = |outpoints| Self { is_removal: false, outpoints: VecDeque::from(outpoints) };
        bytes.starts_with(&START).then(|| read().map(change))
    }
}
