//! The table in a backup, as records that `importpackage` takes like any other: one for each armed row or
//! ancestor, and one for each thousand outpoints or tombstones. Each row keeps its stamp.

use ferro_chain::Txid;
use ferro_wire::WireError;

use super::armed::Armed;
use super::codec::{Codec, VERSION};
use super::request::{Credit, Step, WatchChange};
use super::row::{DORMANT, Finding, Hold, Item, Key, Removal, Row, Stamped};
use super::slots::{RowSlot, RowSlotSet};
use super::table::{Table, decode, missing};
use crate::merge::{History, Subject, Trigger};
use crate::transfer::{sealed, unsealed};
use crate::{StorageError, Timestamp};

const ROWS_PER_RECORD: usize = 1_024;
/// It looks like the export of a package of no length.
const START: [u8; 2] = [0, VERSION];
/// A record must fit in a request. Beyond this it has only the txids of spenders.
const MAX_SPENDER_BYTES: usize = 8 << 20;

/// The rows of one moment.
#[derive(Debug)]
pub(crate) struct WatchSnapshot {
    tombstones: RowSlotSet,
    watches: RowSlotSet,
    armed: RowSlotSet,
    lent: RowSlotSet,
    /// Where each record begins, once it is sorted.
    starts: Vec<RowSlot>,
}

/// Some watched outpoints with their spends, an armed record, an ancestor of such, or else some tombstones.
#[derive(Debug)]
pub struct WatchExport {
    /// How many outpoints there are.
    pub outpoints: usize,
    /// The record, and when it was armed.
    pub armed: Option<(Armed, Timestamp)>,
    /// Whether it is an ancestor.
    pub is_ancestor: bool,
    /// What [`WatchChange::import`] takes.
    pub bytes: Vec<u8>,
}

impl WatchSnapshot {
    pub(super) fn of(table: &Table) -> Self {
        let [tombstones, watches, armed, lent] =
            [&table.tombstones, &table.watches, &table.armed, &table.lent].map(RowSlotSet::clone);
        Self { tombstones, watches, armed, lent, starts: Vec::new() }
    }

    pub fn sort(&mut self) {
        let small = [&self.tombstones, &self.watches].into_iter();
        let starts = small.flat_map(|set| set.members_from(RowSlot(0)).step_by(ROWS_PER_RECORD));
        // An ancestor comes after its borrowers, since it would not wait long for them.
        let single =
            [&self.armed, &self.lent].into_iter().flat_map(|set| set.members_from(RowSlot(0)));
        self.starts = starts.chain(single).collect();
    }

    pub fn has_armed(&self) -> bool {
        !self.armed.is_empty()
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
        let (set, count) = match start {
            _ if self.armed.contains(start) => (&self.armed, 1),
            _ if self.lent.contains(start) => (&self.lent, 1),
            _ if self.watches.contains(start) => (&self.watches, ROWS_PER_RECORD),
            _ => (&self.tombstones, ROWS_PER_RECORD),
        };
        for slot in set.members_from(start).take(count) {
            let row: Row = decode(get(Key::Row(slot).number())?.as_deref())?.ok_or_else(missing)?;
            let finding: Option<Finding> = decode(get(Key::Finding(slot).number())?.as_deref())?;
            let mut finding = finding.filter(|finding| finding.is_spend_of(&row));
            if let Some(spender) = finding.as_mut().and_then(|finding| finding.spender.as_mut()) {
                spender_bytes += spender.tx.as_ref().map_or(0, |tx| tx.bytes().len());
                spender.tx.take_if(|_| spender_bytes > MAX_SPENDER_BYTES);
            }
            items.push((Stamped(row.item, Some(row.stamp)), finding));
        }
        let Stamped(first, stamp) = &items[0].0;
        let outpoints = if first.watched().is_some() { items.len() } else { 0 };
        let armed = first.armed().cloned().zip(*stamp);
        let is_ancestor = first.lent().is_some();
        Ok(WatchExport { outpoints, armed, is_ancestor, bytes: record_of(&items) })
    }
}

impl Armed {
    /// What [`WatchChange::import`] takes to arm it elsewhere.
    pub fn export(&self, stamp: Timestamp) -> Vec<u8> {
        record_of(&vec![(Stamped(Item::Armed(Box::new(self.clone())), Some(stamp)), None)])
    }
}

fn record_of(items: &Vec<(Stamped, Option<Finding>)>) -> Vec<u8> {
    sealed([&START[..1], &items.encode()].concat())
}

impl WatchChange {
    /// Adds the calls of an import to `history`. A slot's sequences need no order.
    pub(crate) fn tell(&self, history: &mut History) {
        for step in &self.steps {
            let Step::Add(Stamped(item, Some(stamp)), _) = step else { continue };
            let call = (*stamp, item.owner());
            let (subject, is_ending) = match item {
                Item::Armed(armed) => {
                    let arming = armed.open().expect("an import is checked");
                    let rungs = armed.ladder.map_or(0, |(rungs, _)| rungs as usize);
                    let Armed { funding, awaited, memo, .. } = &**armed;
                    let trigger = Trigger {
                        funding: *funding,
                        awaited,
                        blocks: armed.blocks(),
                        height: armed.height,
                    };
                    let Removal::Copies(_, id) = armed.copies() else { continue };
                    history.add_armed(
                        call,
                        (&Vec::from_iter(arming.all_txs()), rungs),
                        &trigger,
                        (memo, Subject::Copies(id)),
                    );
                    continue;
                }
                Item::Watch(coin, _) => (Subject::Watch(*coin), false),
                Item::Tombstone(Removal::Watch(coin), _) => (Subject::Watch(*coin), true),
                Item::Tombstone(Removal::Armed(txid), _) => (Subject::Tx(*txid), true),
                Item::Tombstone(Removal::Channel(funding), _) => (Subject::Channel(*funding), true),
                Item::Tombstone(Removal::Copies(_, id), _) if *stamp > DORMANT => {
                    (Subject::Copies(*id), true)
                }
                _ => continue,
            };
            history.add_plain(call, subject, is_ending);
        }
    }

    /// If it imports one armed record, that one's stamp and the txid by which its wallet knows it.
    pub(crate) fn armed_name(&self) -> Option<(Timestamp, Txid)> {
        let (Some(Step::Add(Stamped(item, stamp), _)), 1) = (self.steps.front(), self.steps.len())
        else {
            return None;
        };
        stamp.zip(item.armed()?.shown_txids().last().copied())
    }

    /// The bytes of an import with other stamps, if anything differs. A hold at its start says that it `is_disputed`.
    pub(crate) fn export_with(
        self,
        restamp: impl Fn(Timestamp, Option<u64>) -> Timestamp,
        is_disputed: bool,
    ) -> Option<Vec<u8>> {
        let hold = is_disputed.then(|| (Stamped(Item::Hold(Hold::default()), None), None));
        let (mut items, mut is_changed) = (Vec::from_iter(hold), is_disputed);
        for step in self.steps {
            let Step::Add(Stamped(item, stamp), finding) = step else { continue };
            let copies =
                if let Item::Tombstone(Removal::Copies(_, id), _) = item { Some(id) } else { None };
            let new = stamp.map(|it| restamp(it, copies));
            is_changed |= new != stamp;
            items.push((Stamped(item, new), finding.map(|it| *it)));
        }
        is_changed.then(|| record_of(&items))
    }

    /// `None` if these are not the bytes of a [`WatchExport`].
    pub fn import(bytes: &[u8]) -> Option<Result<Self, WireError>> {
        bytes.starts_with(&START).then(|| {
            let mut items = Vec::<(Stamped, Option<Finding>)>::decode(&unsealed(bytes)?[1..])?;
            let is_disputed = matches!(items[..], [(Stamped(Item::Hold(_), _), _), _]);
            items.drain(..usize::from(is_disputed));
            let is_removal = items.first().is_some_and(|(first, _)| first.0.is_tombstone());
            for (Stamped(item, stamp), _) in &items {
                match item {
                    _ if *stamp > Some(Timestamp::MAX_IMPORTED) => {
                        return Err(WireError::Invalid("stamp"));
                    }
                    Item::Watch(..) | Item::Lent(_) if !is_removal => {}
                    Item::Armed(armed) if !is_removal => _ = armed.open()?,
                    Item::Tombstone(..) if is_removal && stamp.is_some() => {}
                    _ => return Err(WireError::Invalid("kind of row")),
                }
            }
            let credit = if is_disputed { Credit::Disputed } else { Credit::Plain };
            Ok(Self { credit, ..Self::copy(items) })
        })
    }
}
