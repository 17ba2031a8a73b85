//! The table in a backup, as records that `importpackage` takes like any other: one for each armed row, and one
//! for each thousand outpoints.

use ferro_wire::WireError;

use super::armed::Armed;
use super::codec::{Codec, VERSION};
use super::request::WatchChange;
use super::row::{Finding, Item, Key, Row};
use super::slots::{Slot, SlotSet};
use super::table::{Table, decode, missing};
use crate::StorageError;
use crate::transfer::{sealed, unsealed};

const WATCHES_PER_RECORD: usize = 1_024;
/// It looks like the export of a package of no length.
const START: [u8; 2] = [0, VERSION];
/// A record must fit in a request. Beyond this it has only the txids of spenders.
const MAX_SPENDER_BYTES: usize = 8 << 20;

/// The rows of one moment.
#[derive(Debug)]
pub(crate) struct WatchSnapshot {
    slots: SlotSet,
    armed: SlotSet,
    /// Where each record begins, once it is sorted.
    starts: Vec<Slot>,
}

/// Some watched outpoints with their spends, or an armed record.
#[derive(Debug)]
pub struct WatchExport {
    /// How many outpoints there are.
    pub outpoints: usize,
    /// The record.
    pub armed: Option<Armed>,
    /// What [`WatchChange::import`] takes.
    pub bytes: Vec<u8>,
}

impl WatchSnapshot {
    pub(super) fn of(table: &Table) -> Self {
        Self { slots: table.slots.clone(), armed: table.armed.clone(), starts: Vec::new() }
    }

    pub fn sort(&mut self) {
        let watches = self.watches_from(Slot(0)).step_by(WATCHES_PER_RECORD);
        self.starts = watches.chain(self.armed.members_from(Slot(0))).collect();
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
        let is_armed = self.armed.contains(start);
        let slots = if is_armed {
            vec![start]
        } else {
            self.watches_from(start).take(WATCHES_PER_RECORD).collect()
        };
        for slot in slots {
            let row: Row = decode(get(Key::Row(slot).number())?.as_deref())?.ok_or_else(missing)?;
            let finding: Option<Finding> = decode(get(Key::Finding(slot).number())?.as_deref())?;
            let mut finding = finding.filter(|finding| finding.is_spend_of(&row));
            if let Some(spender) = finding.as_mut().and_then(|finding| finding.spender.as_mut()) {
                spender_bytes += spender.tx.as_ref().map_or(0, |tx| tx.bytes().len());
                spender.tx.take_if(|_| spender_bytes > MAX_SPENDER_BYTES);
            }
            items.push((row.item, finding));
        }
        let (armed, bytes) = (items[0].0.armed().cloned(), record_of(&items));
        Ok(WatchExport { outpoints: items.len() - usize::from(is_armed), armed, bytes })
    }

    fn watches_from(&self, start: Slot) -> impl Iterator<Item = Slot> {
        self.slots.members_from(start).filter(|slot| !self.armed.contains(*slot))
    }
}

impl Armed {
    /// What [`WatchChange::import`] takes to arm it elsewhere.
    pub fn export(&self) -> Vec<u8> {
        record_of(&vec![(Item::Armed(Box::new(self.clone())), None)])
    }
}

fn record_of(items: &Vec<(Item, Option<Finding>)>) -> Vec<u8> {
    sealed([&START[..1], &items.encode()].concat())
}

impl WatchChange {
    /// `None` if these are not the bytes of a [`WatchExport`].
    pub fn import(bytes: &[u8]) -> Option<Result<Self, WireError>> {
        bytes.starts_with(&START).then(|| {
            let items = Vec::<(Item, Option<Finding>)>::decode(&unsealed(bytes)?[1..])?;
            items
                .iter()
                .filter_map(|(item, _)| item.armed())
                .try_for_each(|armed| armed.open().map(drop))?;
            Ok(Self::add(items))
        })
    }
}
