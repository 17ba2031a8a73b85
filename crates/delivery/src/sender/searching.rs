//! When one of the node's own parcels becomes a [search](crate::searches).
//!
//! Questions follow the routes. So where only a search reaches the builders, only another can tell that they still hold
//! the parcel, or bring it back to them.

use std::time::Duration;

use ferro_relay::Budget;
use ferro_wire::Moment;
use ferro_wire::courier::{BuilderSet, ParcelId};

use super::Sender;
use super::carried::send;
use super::steps::ROUND;
use crate::Context;
use crate::builders::is_most;
use crate::parcel::{Attempt, Occasion, Parcel};
use crate::searches::{ASSURED_BYTES, ECHO, LEAST_COPIES};

/// The first searches that may stay unanswered, in eighths: each second, and at once. Half is kept for new rescues.
/// Builders that are only overloaded must not be brought a copy of everything by each of their neighbours.
const VAIN_SEARCHES: (u64, u64) = (1, 64 * SEARCH);
const SEARCH: u64 = 8;
/// Later searches, in bytes. They leave half of what a carrier assures a link of, and renewals leave half of this.
const REPEAT_BYTES: (u64, u64) = (ASSURED_BYTES.0 / REPEAT_SHARE, ASSURED_BYTES.1 / REPEAT_SHARE);
const REPEAT_SHARE: u64 = 2 * LEAST_COPIES as u64;
/// Carriers take a search that comes again sooner for an echo.
const REPEAT_AFTER: Duration = ECHO.saturating_add(Duration::from_millis(300));
/// A later answer may be to an earlier copy.
const PROMPT: Duration = Duration::from_secs(2);

pub(super) struct Searching {
    vain: Budget,
    repeats: Budget,
    /// When a builder last became ready, perhaps with an empty pool.
    pub started_at: Moment,
}

impl Searching {
    pub fn new(now: Moment) -> Self {
        let [vain, repeats] =
            [VAIN_SEARCHES, REPEAT_BYTES].map(|(rate, burst)| Budget::new(rate, burst, now));
        Self { vain, repeats, started_at: Moment::START }
    }

    /// The budget of a search, what it costs, and what it must leave.
    fn terms(&mut self, occasion: Occasion, parcel: &Parcel) -> (&mut Budget, u64, u64) {
        match occasion {
            Occasion::First if parcel.is_rescue() => (&mut self.vain, SEARCH, 0),
            Occasion::First => (&mut self.vain, SEARCH, VAIN_SEARCHES.1 / 2),
            Occasion::Retry => (&mut self.repeats, parcel.contents.cost_bytes(), 0),
            Occasion::Renewal => {
                (&mut self.repeats, parcel.contents.cost_bytes(), REPEAT_BYTES.1 / 2)
            }
        }
    }
}

impl Sender {
    /// Sends a search for a parcel that no carrier has got most builders to answer for, if the node has no better way.
    /// Returns when to look again, while it needs one.
    pub(super) fn search(
        &mut self,
        (id, attempt): (ParcelId, &mut Attempt),
        [missing, expected]: [BuilderSet; 2],
        cx: &mut Context<'_>,
    ) -> Option<Moment> {
        let (parcel, started_at) = (&self.parcels[&id], self.searching.started_at);
        let decided = parcel.answers.holding | parcel.answers.refusals.by(|_| true);
        let is_owed = parcel.is_new || missing & !decided != 0 || parcel.answered_at < started_at;
        let wanted = match parcel.searched_at {
            Some(_) => missing | expected & !parcel.answered(expected, &self.vouchings, cx.now)[1],
            None if is_owed && attempt.answers_left > 0 => missing,
            None => 0,
        };
        // Heartbeats cross links in both directions, so they show that there is a way to find.
        if !is_most(wanted, expected)
            || self.courier.links() > 0
            || wanted & self.builders.ready(cx.now) == 0
        {
            return None;
        }
        // Most builders say why they are silent, and every courier-less node's payments would bring them a flood.
        if !parcel.is_rescue() && is_most(self.builders.congested, expected) {
            return Some(cx.now + ROUND[1]);
        }
        let occasion = match parcel.searched_at {
            Some(at) if cx.now < at + REPEAT_AFTER => return Some(at + REPEAT_AFTER),
            Some(at) if !is_owed && at <= parcel.answered_at => Occasion::Renewal,
            Some(at) if started_at <= at => Occasion::Retry,
            _ => Occasion::First,
        };
        let (budget, cost, kept) = self.searching.terms(occasion, parcel);
        if budget.left(cx.now) < kept + cost {
            return Some(cx.now + ROUND[1]);
        }
        // A stranger that gets it from us learns its source, as a builder does from the courier.
        let links = self
            .neighbours
            .for_search(parcel.is_package || self.permissions.payments_by_courier, cx.now);
        let (urgency, request) =
            (usize::from(parcel.is_urgent), self.offer(id, wanted).into_search());
        if send(&request, &links, &mut self.first[urgency], cx) {
            let parcel = self.parcels.get_mut(&id).expect("it is a parcel");
            self.searching.terms(occasion, parcel).0.spend(cost, cx.now);
            (parcel.searched_at, attempt.search) = (Some(cx.now), Some(occasion));
            self.stats.retries += 1;
        }
        Some(cx.now + REPEAT_AFTER)
    }

    /// Most builders have answered for a parcel after a search.
    pub(super) fn note_found(&mut self, id: ParcelId, occasion: Occasion, now: Moment) {
        let parcel = &self.parcels[&id];
        if occasion != Occasion::Renewal && parcel.searched_at.is_some_and(|at| now - at <= PROMPT)
        {
            let (budget, cost, _) = self.searching.terms(occasion, parcel);
            budget.refund(cost);
        }
    }
}
