//! Which parcels a builder is to be asked about, whatever it last said of them.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use ferro_wire::Moment;
use ferro_wire::courier::ParcelId;

use super::parcel::Parcel;
use super::turns::Turns;

/// The least and the most time between rounds. Each route draws its own, so that couriers which a
/// block has set going together drift apart.
pub(super) const PERIODS: [Duration; 2] =
    [Duration::from_millis(2_500), Duration::from_millis(3_500)];
/// A round has this many of the best parcels, and as many of the others, in turn.
const LOT: usize = 1_024;
/// Rounds renew this many receipts well before they expire. Any more rest on the builder's word.
const RENEWED: usize = 2 * LOT;

/// The parcels that are due for a check on one link.
#[derive(Debug)]
pub(super) struct Rounds {
    due: Turns,
    period: Duration,
    next_at: Moment,
    /// Where the walk round all the parcels has got to.
    last: Option<ParcelId>,
    /// How many more it passes without waiting for a round, because some may have no answer at all.
    hurried: usize,
}

impl Rounds {
    pub(super) fn new(period: Duration) -> Self {
        Self { due: Turns::default(), period, next_at: Moment::NEVER, last: None, hurried: 0 }
    }

    /// Has a parcel checked without waiting for a round. A round makes three lots due at most, and
    /// what does not fit beside those is found by the walk.
    pub(super) fn add(&mut self, id: ParcelId, parcel_count: usize) {
        if self.due.len() < 4 * LOT { self.due.insert(id) } else { self.hurry(parcel_count) }
    }

    /// Has every parcel checked, as fast as the builder allows.
    pub(super) fn hurry(&mut self, parcel_count: usize) {
        (self.last, self.hurried) = (self.last.filter(|_| self.hurried > 0), parcel_count);
    }

    /// The builder no longer vouches for its receipts, so those that rounds are slow to reach are hurried.
    pub(super) fn handle_lapse(&mut self, parcel_count: usize) {
        if parcel_count > RENEWED {
            self.hurry(parcel_count);
        }
    }

    /// Brings the next round forward.
    pub(super) fn start(&mut self) {
        self.next_at = Moment::START;
    }

    pub(super) fn next_at(&self) -> Moment {
        self.next_at
    }

    /// Makes due what the time calls for, and returns whether a round has begun. The walk waits unless
    /// it `may_walk`, or what it finds lacking would pile up. A parcel that `is_done` takes no turn.
    pub(super) fn advance(
        &mut self,
        parcels: &BTreeMap<ParcelId, Parcel>,
        is_done: impl Fn(ParcelId, &Parcel) -> bool,
        may_walk: bool,
        now: Moment,
    ) -> bool {
        let is_round = self.next_at <= now;
        let if_open = |(id, parcel): (&ParcelId, &Parcel)| (!is_done(*id, parcel)).then_some(*id);
        if may_walk
            && (is_round && self.due.len() <= LOT || self.hurried > 0 && self.due.is_empty())
        {
            let start = self.last.map_or(Bound::Unbounded, Bound::Excluded);
            let lap = parcels.range((start, Bound::Unbounded)).chain(parcels).take(parcels.len());
            let lot: Vec<ParcelId> = lap.filter_map(if_open).take(LOT).collect();
            lot.iter().for_each(|id| self.due.insert(*id));
            self.last = lot.last().copied();
            self.hurried = if lot.len() < LOT { 0 } else { self.hurried.saturating_sub(LOT) };
        }
        if is_round {
            parcels.iter().filter_map(if_open).take(LOT).for_each(|id| self.due.insert(id));
        }
        if parcels.is_empty() {
            (self.next_at, self.hurried) = (Moment::NEVER, 0);
        } else if is_round || self.next_at == Moment::NEVER {
            self.next_at = now + self.period;
        }
        is_round
    }

    /// Whether any parcel is due, or will be at the next [`advance`](Self::advance).
    pub(super) fn has_due(&self, may_walk: bool) -> bool {
        !self.due.is_empty() || may_walk && self.hurried > 0
    }

    pub(super) fn pop(&mut self) -> Option<ParcelId> {
        self.due.pop(|_| 1)
    }
}
