//! What one peer is sent beyond the chunks that it was offered.
//!
//! A small child can have a heavy parent that the peer has refused, so these bytes need a rate of their own.
//! A question that the rate does not cover is answered with nothing, which holds up no other answer. The
//! transaction is then *put off*: it waits here with the rank that it was offered at, is offered again at
//! its whole size, and comes with all its ancestors when it is fetched.

use ferro_pool::TxKey;
use ferro_wire::Moment;
use ferro_wire::gossip::Magnitude;

use super::line::Line;
use super::listing::Listing;
use super::pacer::LIGHT_SPEED;
use super::ranking::{self, claimed_wait};
use super::recent::Recents;
use super::requests::REQUEST_BYTES;
use crate::Generations;
use crate::budget::Budget;

/// The rate, each second and at once. It covers all that can be asked about offers short of a flood.
pub(super) const RELATIVES_BYTES: (u64, u64) = (4 << 20, 4 << 20);
/// A stranger gets that only while our offers [give cause](Relatives::grant), and otherwise this. No other
/// can take it away, and it starts empty, so a new identity gains nothing.
const STRANGER_BYTES: (u64, u64) = (192 << 10, 1 << 20);
/// A package leaves as much of the burst as is ranked ahead of it, up to this. So one that ranks well does
/// not wait for the rate to pay off heavy junk.
const YIELDED_BYTES: u64 = 512 << 10;
/// The transactions that can be put off. Beyond that, the worst are left to a pool sync.
const PUT_OFF: usize = 1_024;
/// Those that are offered again in one tick. It bounds the turn, however many peers ask.
const RELEASED: usize = 128;

pub(super) struct Relatives {
    budget: Budget,
    /// Put off since the last tick. The announcer may have yet to rank them.
    unplaced: Vec<Listing>,
    line: Line<Listing>,
    /// The bytes that were paid for each one that was offered again. They are zero once it has been fetched.
    promised: Generations<TxKey, u64, { 2 * PUT_OFF }>,
}

impl Relatives {
    pub(super) fn new(is_stranger: bool, now: Moment) -> Self {
        let (per_second, burst) = if is_stranger { STRANGER_BYTES } else { RELATIVES_BYTES };
        let mut budget = Budget::new(per_second, burst, now);
        budget.spend(if is_stranger { burst } else { 0 }, now);
        let (unplaced, line, promised) = Default::default();
        Self { budget, unplaced, line, promised }
    }

    /// Our offers have given cause for this many more bytes.
    pub(super) fn grant(&mut self, bytes: u64) {
        self.budget.refund(bytes);
    }

    /// Pays for bytes that are to be sent at once. They pass what has been put off only if their rank would
    /// let them at the next tick. Otherwise a few heavy questions could make light ones overfill the line.
    pub(super) fn try_spend(
        &mut self,
        key: TxKey,
        (bytes, rank): (u64, Magnitude),
        now: Moment,
    ) -> bool {
        let yielded = yielded(self.rank_of(key, bytes, rank));
        let may_pass = yielded < YIELDED_BYTES && bytes + yielded <= self.budget.left(now);
        bytes == 0 || (may_pass || !self.is_busy()) && self.budget.try_spend(bytes, now)
    }

    /// `listing` has the size of the answer, with what the peer has already.
    pub(super) fn put_off(&mut self, listing: Listing) {
        self.unplaced.extend((self.unplaced.len() < PUT_OFF).then_some(listing));
    }

    /// Takes what is to be offered again at this tick, and pays for it.
    pub(super) fn release(&mut self, recents: &mut Recents, now: Moment) -> Vec<Listing> {
        for listing in std::mem::take(&mut self.unplaced) {
            let offered = recents.find(listing.fingerprint).map(|it| it.rank).unwrap_or_default();
            let rank = self.rank_of(listing.key, listing.bytes(), offered);
            self.line.insert(listing.key, rank, listing);
            if let Some(worst) = self.line.worst().filter(|_| self.line.len() > PUT_OFF) {
                self.line.remove(worst);
            }
        }
        std::iter::from_fn(|| self.take_next(now)).take(RELEASED).collect()
    }

    /// The bytes that have been paid for a transaction that is being fetched, if it was offered again.
    pub(super) fn redeem(&mut self, key: TxKey) -> Option<u64> {
        self.promised.get_mut(&key).map(std::mem::take)
    }

    pub(super) fn is_busy(&self) -> bool {
        !self.line.is_empty() || !self.unplaced.is_empty()
    }

    /// The rank of an answer about a transaction that was `offered` at this one.
    fn rank_of(&self, key: TxKey, bytes: u64, offered: Magnitude) -> Magnitude {
        // A rank is good for one turn, or junk that is refused again would keep its lead.
        let rank = if self.promised.get(&key).is_none() { offered } else { Magnitude(0) };
        // The offer's rank did not count the rest of the chunk.
        rank.min(ranking::rank(bytes / LIGHT_SPEED))
    }

    fn take_next(&mut self, now: Moment) -> Option<Listing> {
        let is_covered = |key: TxKey, most_yielded: u64| {
            self.line.get(key).is_some_and(|(rank, listing)| {
                yielded(rank) <= most_yielded
                    && listing.bytes() + yielded(rank) <= self.budget.left(now)
            })
        };
        let (key, is_oldest) = match (self.line.next()?, self.line.best()?) {
            (turn, _) if is_covered(turn.0, YIELDED_BYTES) => turn,
            (_, best) if is_covered(best, YIELDED_BYTES - 1) => (best, false),
            _ => return None,
        };
        let (rank, listing) = self.line.remove(key)?;
        let bytes = listing.bytes().max(REQUEST_BYTES);
        self.budget.spend(bytes, now);
        self.line.note_turn(bytes, is_oldest);
        self.promised.insert(key, bytes);
        Some(if claimed_wait(rank).is_some() { listing.ranked(rank) } else { listing })
    }
}

/// How much of the burst an answer of this rank must leave.
fn yielded(rank: Magnitude) -> u64 {
    claimed_wait(rank).unwrap_or(u64::MAX).min(YIELDED_BYTES)
}
