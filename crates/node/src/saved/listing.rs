//! A page of the saved packages, newest first, for an operator to look through.
//!
//! No index orders the records by age, and one would cost every submission something for the sake
//! of a rare reader. So a page is a walk over every record, in slices, that keeps the newest.

use std::cmp::Reverse;
use std::ops::Range;

use ferro_chain::{ChainView, Txid};
use ferro_relay::courier::Priority;

use super::archive::Place;
use super::record::{Record, State};
use super::{PackageState, Saved};

/// About a tenth of a millisecond.
const PLACES_PER_SLICE: usize = if cfg!(test) { 3 } else { 8_192 };

/// A page that is being gathered. A package that changes meanwhile may be on it or not.
#[derive(Debug)]
pub struct Listing {
    state: Option<PackageState>,
    before_serial: u64,
    count: usize,
    /// The places that have yet to be seen, from the first slice on.
    places_left: Option<usize>,
    /// Where the archive's rows that have yet to be seen end, until there are none.
    rows_left: Option<Place>,
    page: Vec<Listed>,
}

/// What a package's status does not tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listed {
    /// Counts up with each package that is saved.
    pub serial: u64,
    /// A member by which to ask for its status.
    pub txid: Txid,
    /// The feerate of its worst chunk when it was saved.
    pub priority: Priority,
    /// Whether the courier carries it. If not, there are no receipts.
    pub by_courier: bool,
    /// Present if it is the rung that a ladder shows.
    pub ladder: Option<LadderPosition>,
}

/// How far a ladder has climbed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LadderPosition {
    /// The rung that is shown, from 0.
    pub rung: usize,
    /// How many there are.
    pub rungs: usize,
    /// The height to be confirmed by.
    pub deadline_height: u32,
}

impl Listing {
    /// Asks for the newest `count` packages below a serial, in one state or in any. Those that have
    /// not been judged since a restart count as waiting.
    pub fn new(state: Option<PackageState>, before_serial: u64, count: usize) -> Self {
        Self {
            state,
            before_serial,
            count,
            places_left: None,
            rows_left: Some((u32::MAX, 0)),
            page: Vec::new(),
        }
    }

    /// What was found, newest first.
    pub fn into_page(self) -> Vec<Listed> {
        self.page
    }

    fn wants(&self, state: State) -> bool {
        let state = match state {
            State::Spare => return false,
            State::Unjudged { .. } | State::Due | State::Waiting => PackageState::Waiting,
            State::Pooled => PackageState::Pooled,
            State::Confirmed { .. } => PackageState::Confirmed,
            State::Conflicted { .. } => PackageState::Conflicted,
        };
        self.state.is_none_or(|wanted| wanted == state)
    }
}

impl Saved {
    pub(crate) fn list(&self, listing: &mut Listing) -> bool {
        let is_full = listing.page.len() == listing.count;
        let least = listing.page.last().filter(|_| is_full).map_or(0, |oldest| oldest.serial);
        let serials = least..listing.before_serial;
        // Records move to the archive, so it comes second.
        let (found, is_done) = match listing.places_left {
            Some(0) => self.list_archive(listing, serials),
            _ => (self.list_shelf(listing, serials), false),
        };
        listing.page.extend(found);
        listing.page.sort_unstable_by_key(|it| Reverse(it.serial));
        listing.page.dedup_by_key(|it| it.serial);
        listing.page.truncate(listing.count);
        is_done
    }

    pub(crate) fn look_up(&self, txid: &Txid, chain: &dyn ChainView) -> Option<Listed> {
        self.newest(txid, chain).map(|(record, _)| self.listed(&record))
    }

    fn list_shelf(&self, listing: &mut Listing, serials: Range<u64>) -> Vec<Listed> {
        let end = listing.places_left.unwrap_or(self.shelf.places());
        let start = end.saturating_sub(PLACES_PER_SLICE);
        listing.places_left = Some(start);
        let mut found: Vec<&Record> = (self.shelf.backwards(start..end))
            .filter(|it| serials.contains(&it.id.0) && listing.wants(it.state))
            .collect();
        found.sort_unstable_by_key(|it| Reverse(it.id));
        found.iter().take(listing.count).map(|record| self.listed(record)).collect()
    }

    /// Also returns whether that was the last slice.
    fn list_archive(&self, listing: &mut Listing, serials: Range<u64>) -> (Vec<Listed>, bool) {
        let mut found = Vec::new();
        let end = listing.rows_left.filter(|_| listing.wants(State::Confirmed { height: 0 }));
        listing.rows_left = end.and_then(|end| {
            self.archive.walk_back(end, PLACES_PER_SLICE, |id, place| {
                found.extend(serials.contains(&id.0).then_some((Reverse(id), place)));
            })
        });
        found.sort_unstable();
        let newest = found.iter().take(listing.count).map(|(_, place)| self.archive.record(*place));
        (newest.map(|record| self.listed(&record)).collect(), listing.rows_left.is_none())
    }

    fn listed(&self, record: &Record) -> Listed {
        // A txid names the newest record that holds it, so prefer one that no later record shares.
        let is_own = |txid: &&Txid| {
            let shelved = self.shelf.newest(txid).map(|slot| self.shelf[slot].id);
            self.archive.holders(txid).map(|it| it.id).chain(shelved).max() == Some(record.id)
        };
        Listed {
            serial: record.id.0,
            txid: *record.members.iter().rfind(is_own).unwrap_or(&record.members[0]),
            priority: record.priority,
            by_courier: record.by_courier,
            ladder: self.ladder_position(record),
        }
    }
}
