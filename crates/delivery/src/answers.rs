//! What one builder has said of each parcel, and for how long that is believed.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_pool::{Reason, Refusal};
use ferro_wire::Moment;
use ferro_wire::courier::{BuilderSet, ParcelId, Priority};

use super::parcel::Parcel;

/// An answer expires unless it is renewed in this time. That is over the longest that a builder can
/// make us hold back our checks.
pub(super) const LIFE: Duration = Duration::from_secs(12);
/// The refusals that are kept. The best stay.
const MAX_REFUSALS: usize = 4096;
/// A refusal that the builder's floor bears out is put to the test after this time at the latest.
const LONG_SHOT_WAIT: Duration = Duration::from_secs(60);

/// The answers that came over one link, and the refusals from before it.
#[derive(Debug, Default)]
pub(super) struct Answers {
    /// The builder's bit.
    pub(super) bit: BuilderSet,
    /// For each parcel, by its place: the [`second`] in which it was last said to be held, or 0.
    held: Vec<u32>,
    refusals: BTreeMap<ParcelId, (Box<Refusal>, Moment)>,
    /// The refusals on earlier links that no answer has followed. They are only shown.
    earlier_refusals: BTreeMap<ParcelId, (Box<Refusal>, Moment)>,
    /// Absent until the builder has said where its count of lapses starts.
    vouching: Option<Vouching>,
    floor: Priority,
}

/// The builder's word that it has sent a notice for each parcel that it lost between two seconds.
#[derive(Clone, Copy, Debug)]
struct Vouching {
    lapses: u64,
    after: u32,
    until: u32,
}

impl Answers {
    pub(super) fn of(bit: BuilderSet) -> Self {
        Self { bit, ..Self::default() }
    }

    /// Whether the builder's last word was that it holds the parcel, however long ago.
    pub(super) fn was_held(&self, parcel: &Parcel) -> bool {
        self.held_in(parcel) > 0
    }

    /// Whether that still counts.
    pub(super) fn holds(&self, parcel: &Parcel, now: Moment) -> bool {
        let said = self.held_in(parcel);
        let vouched = self.vouching.filter(|it| said > it.after).map_or(0, |it| it.until);
        said > 0 && u64::from(second(now)) <= u64::from(said.max(vouched)) + LIFE.as_secs()
    }

    /// Whether a parcel is not for this builder, or has confirmed and had the one answer that it is kept for.
    pub(super) fn is_done(&self, id: ParcelId, parcel: &Parcel) -> bool {
        !parcel.is_for(self.bit)
            || parcel.is_confirmed && (self.was_held(parcel) || self.last_refusal(id).is_some())
    }

    /// The builder's last refusal on this link, however old.
    pub(super) fn last_refusal(&self, id: ParcelId) -> Option<&Refusal> {
        self.refusals.get(&id).map(|(refusal, _)| &**refusal)
    }

    /// The same, if it still counts.
    pub(super) fn refusal(&self, id: ParcelId, now: Moment) -> Option<&Refusal> {
        let (refusal, at) = self.refusals.get(&id)?;
        (now - *at <= LIFE || self.is_long_shot(id, now)).then_some(refusal)
    }

    /// The builder's last answer on any link, if that was a refusal, and its age.
    pub(super) fn standing_refusal(
        &self,
        id: ParcelId,
        now: Moment,
    ) -> Option<(&Refusal, Duration)> {
        let (refusal, at) = self.refusals.get(&id).or(self.earlier_refusals.get(&id))?;
        Some((refusal, now - *at))
    }

    /// The builder may have restarted, and no longer watches for us.
    pub(super) fn handle_link_down(&mut self) {
        let Self { mut refusals, mut earlier_refusals, .. } =
            std::mem::replace(self, Self::of(self.bit));
        earlier_refusals.append(&mut refusals);
        self.earlier_refusals = earlier_refusals.into_iter().take(MAX_REFUSALS).collect();
    }

    /// The parcels whose refusals would expire if they waited for two more rounds, best first.
    pub(super) fn aging_refusals(&self, now: Moment) -> impl Iterator<Item = ParcelId> {
        let aging = self.refusals.iter().filter(move |(_, (_, at))| now - *at > LIFE / 3);
        aging.map(|(id, _)| *id).filter(move |id| !self.is_long_shot(*id, now))
    }

    /// Whether the builder's floor says that another offer would only be refused again.
    pub(super) fn is_long_shot(&self, id: ParcelId, now: Moment) -> bool {
        let is_recent = |(refusal, at): &(Box<Refusal>, Moment)| {
            refusal.reason == Reason::MempoolMinFee && now - *at < LONG_SHOT_WAIT
        };
        let is_full = self.refusals.len() == MAX_REFUSALS;
        id.priority < self.floor && self.refusals.get(&id).map_or(is_full, is_recent)
    }

    /// Whether the builder has greeted this link with its count of lapses.
    pub(super) fn is_greeted(&self) -> bool {
        self.vouching.is_some()
    }

    pub(super) fn note_held(&mut self, id: ParcelId, parcel: &Parcel, now: Moment) {
        self.held.resize(self.held.len().max(parcel.place + 1), 0);
        self.held[parcel.place] = self.stamp(now);
        self.drop_refusal(id);
    }

    pub(super) fn note_lacking(&mut self, parcel: &Parcel) {
        self.held.get_mut(parcel.place).into_iter().for_each(|said| *said = 0);
    }

    pub(super) fn note_refusal(&mut self, id: ParcelId, refusal: Box<Refusal>, now: Moment) {
        self.drop_refusal(id);
        self.refusals.insert(id, (refusal, now));
        if self.refusals.len() > MAX_REFUSALS {
            self.refusals.pop_last();
        }
    }

    /// Takes the count that comes with the answer to each check, and returns whether it has risen.
    pub(super) fn note_lapses(&mut self, lapses: u64, now: Moment) -> bool {
        let vouching = self.vouching.get_or_insert(Vouching { lapses, after: 0, until: 0 });
        vouching.until = second(now);
        let has_risen = std::mem::replace(&mut vouching.lapses, lapses) != lapses;
        if has_risen {
            self.note_lapse(now);
        }
        has_risen
    }

    /// The builder may have lost any parcel that it has answered for so far.
    pub(super) fn note_lapse(&mut self, now: Moment) {
        let after = self.stamp(now);
        self.vouching.iter_mut().for_each(|it| it.after = after);
    }

    /// Takes the builder's floor. Returns the parcels that it refused under an earlier one, and that
    /// beat this.
    pub(super) fn note_floor(&mut self, floor: Priority) -> Vec<ParcelId> {
        let old = std::mem::replace(&mut self.floor, floor);
        let beating = self.refusals.iter().take_while(|(id, _)| floor < old && id.priority > floor);
        beating.filter(|(_, it)| it.0.reason == Reason::MempoolMinFee).map(|(id, _)| *id).collect()
    }

    /// The parcels that it has refused for something other than its floor, best first.
    pub(super) fn refused_above_floor(&self) -> impl Iterator<Item = ParcelId> {
        let refused = self
            .refusals
            .iter()
            .filter(|(_, (refusal, _))| refusal.reason != Reason::MempoolMinFee);
        refused.map(|(id, _)| *id)
    }

    pub(super) fn forget(&mut self, id: ParcelId, parcel: &Parcel) {
        self.note_lacking(parcel);
        self.drop_refusal(id);
    }

    fn drop_refusal(&mut self, id: ParcelId) {
        self.refusals.remove(&id);
        self.earlier_refusals.remove(&id);
    }

    /// What is said after a lapse, but in the same second, counts as said in the next.
    fn stamp(&self, now: Moment) -> u32 {
        second(now) + u32::from(self.vouching.is_some_and(|it| it.after >= second(now)))
    }

    fn held_in(&self, parcel: &Parcel) -> u32 {
        self.held.get(parcel.place).copied().unwrap_or(0)
    }
}

/// Counts from 1. A whole moment for each parcel at each builder would take twice the memory.
fn second(now: Moment) -> u32 {
    (now.as_micros() / 1_000_000) as u32 + 1
}
