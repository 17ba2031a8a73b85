//! Lists the records that are still armed, in the order of their slots.

use ferro_chain::{OutPoint, Txid};
use ferro_pool::blockers::Subject;

use super::armed::Armed;
use super::row::{Key, Row};
use super::slots::RowSlot;
use super::table::{Table, read};
use crate::catalog::Entry;
use crate::records::Records;
use crate::{StorageError, Submitter, Timestamp};

/// Each is one read of the disk, on the main loop.
const MAX_RECORDS: usize = 1_000;
/// Stops large ladders from holding the main loop for longer than that.
const MAX_BYTES: u64 = 16 << 20;

/// Which armed records to list.
#[derive(Clone, Copy, Debug)]
pub struct ArmedQuery {
    /// Only those of this channel.
    pub funding: Option<OutPoint>,
    /// Only those that hold this transaction.
    pub txid: Option<Txid>,
    /// Only those that this account is shown.
    pub viewer: Option<Submitter>,
    /// The `next` of the page before, or 0.
    pub start: u32,
    /// The most for one page, which may have fewer.
    pub limit: usize,
}

/// The answer to an [`ArmedQuery`].
#[derive(Debug, Default)]
pub struct ArmedPage {
    /// Each with when it was armed.
    pub records: Vec<(Armed, Timestamp)>,
    /// Where the rest start, if there may be any.
    pub next: Option<u32>,
    /// How many there are from the start of this page on. It is not counted for a channel.
    pub total: usize,
    /// The rows that were read, and that have fired, have ended or were not asked for.
    pub passed_over: usize,
    /// Those of the records.
    pub(super) slots: Vec<RowSlot>,
}

impl ArmedPage {
    pub(super) fn read(
        query: ArmedQuery,
        table: &Table,
        records: &Records,
    ) -> Result<Self, StorageError> {
        let (ArmedQuery { funding, txid, limit, .. }, start) = (query, RowSlot(query.start));
        let (slots, count): (Box<dyn Iterator<Item = RowSlot>>, _) = match (funding, txid) {
            (Some(funding), _) => (Box::new(table.channel(funding, start)), 0),
            (_, Some(txid)) => {
                let mut slots =
                    Vec::from_iter(table.index.candidates(Subject::Tx(txid)).map(RowSlot));
                slots.retain(|slot| *slot >= start && table.armed.contains(*slot));
                slots.sort_unstable();
                let count = slots.len();
                (Box::new(slots.into_iter()), count)
            }
            _ => (Box::new(table.armed.members_from(start)), table.armed.count_from(start)),
        };
        let is_wanted = |armed: &Armed| {
            (funding.is_none() || armed.funding == funding)
                && txid.is_none_or(|txid| armed.txids.contains(&txid))
        };
        let slots = slots.filter(|slot| table.census.owner(*slot).is_shown_to(query.viewer));
        let page = Self::of((slots, limit), is_wanted, table, records)?;
        Ok(Self { total: count.saturating_sub(page.passed_over), ..page })
    }

    /// Reads the first so many of `slots`. It counts no total.
    pub(super) fn of(
        (mut slots, limit): (impl Iterator<Item = RowSlot>, usize),
        is_wanted: impl Fn(&Armed) -> bool,
        table: &Table,
        records: &Records,
    ) -> Result<Self, StorageError> {
        let (mut page, mut bytes, is_wanted) = (Self::default(), 0, |it: &&Armed| is_wanted(it));
        for slot in slots.by_ref().take(limit.min(MAX_RECORDS)) {
            let row = read::<Row>(Key::Row(slot), &records.store)?
                .filter(|row| !table.fired.contains(slot) && !is_abandoned(row, records));
            let Some((row, armed)) =
                row.as_ref().and_then(|row| Some((row, row.item.armed().filter(is_wanted)?)))
            else {
                page.passed_over += 1;
                continue;
            };
            page.records.push((armed.clone(), row.stamp));
            page.slots.push(slot);
            bytes += armed.disk_bytes();
            if bytes > MAX_BYTES {
                break;
            }
        }
        Ok(Self { next: slots.next().map(|slot| slot.0), ..page })
    }
}

/// An abandonment is acknowledged whatever becomes of the change that clears its rows away.
fn is_abandoned(row: &Row, records: &Records) -> bool {
    let is_later = |entry: &Entry| {
        entry.abandons(row.item.owner())
            && records.catalog.is_committed(entry)
            && entry.timestamp >= row.stamp
    };
    let mut txids = row.item.armed().into_iter().flat_map(|armed| &armed.txids);
    txids.any(|txid| records.named(*txid, is_later).any(|found| found.is_ok()))
}
