//! How often a builder's silence may have something sent to it again.
//!
//! Silence can mean a carrier that drops parcels, which more copies cure, or an overloaded builder, which they make
//! worse. So the parcels that were on their way when a silence began are each followed up. After that one parcel is,
//! at waits that double, until the builder answers something promptly. The rounds ask about the others.

use std::time::Duration;

use ferro_relay::heartbeats::bit_of;
use ferro_wire::Moment;
use ferro_wire::courier::BuilderSet;

use crate::builders::positions;

/// How long all parcels are followed up, which is also the first wait after that.
const ONSET: Duration = Duration::from_millis(1_700);
/// The longest wait. A builder that is heard again after an absence ends it.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

/// What is sent again. Each kind has its own waits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FollowUp {
    Patient,
    Rescue,
    /// A copy of what the builder has answered for before. It only seeks a way there, so one is enough from the start.
    Probe,
}

/// By the builders' positions, and the kinds of [`FollowUp`].
pub(super) struct Silences(Vec<[Option<Silence>; 3]>);

#[derive(Clone, Copy)]
struct Silence {
    began_at: Moment,
    next_at: Moment,
}

impl Silences {
    pub fn new(builders: usize) -> Self {
        Self(vec![[None; 3]; builders])
    }

    /// Returns those of the `silent` builders that may be sent a parcel or a question again now.
    pub fn take_turns(&mut self, silent: BuilderSet, kind: FollowUp, now: Moment) -> BuilderSet {
        let has_turn = |builder: &u16| {
            let silence = self.0[usize::from(*builder)][kind as usize]
                .get_or_insert(Silence { began_at: now, next_at: now });
            let (age, is_due) = (now - silence.began_at, silence.next_at <= now);
            if is_due && (age >= ONSET || kind == FollowUp::Probe) {
                silence.next_at = now + age.clamp(ONSET, LONGEST_WAIT);
            }
            is_due
        };
        positions(silent).filter(has_turn).map(bit_of).sum()
    }

    /// Those of `builders` that carriers have lately brought nothing in time from.
    pub fn among(&self, builders: BuilderSet) -> BuilderSet {
        let is_silent = |builder: &u16| self.0[usize::from(*builder)].iter().any(Option::is_some);
        positions(builders).filter(is_silent).map(bit_of).sum()
    }

    /// Those of them that following up every parcel has not cured.
    pub fn lasting(&self, builders: BuilderSet, now: Moment) -> BuilderSet {
        let lasts = |builder: &u16| {
            self.0[usize::from(*builder)].iter().flatten().any(|it| now - it.began_at >= ONSET)
        };
        positions(builders).filter(lasts).map(bit_of).sum()
    }

    /// The same as [`among`](Self::among), for rescues alone.
    pub fn among_for_rescues(&self, builders: BuilderSet) -> BuilderSet {
        let is_silent = |it: &u16| self.0[usize::from(*it)][FollowUp::Rescue as usize].is_some();
        positions(builders).filter(is_silent).map(bit_of).sum()
    }

    /// A builder has answered for a rescue that went both by courier and through carriers.
    pub fn note_race(&mut self, builder: BuilderSet, have_carriers_won: bool, now: Moment) {
        let silence = &mut self.0[builder.trailing_zeros() as usize][FollowUp::Rescue as usize];
        *silence = silence
            .or(Some(Silence { began_at: now, next_at: now }))
            .filter(|_| !have_carriers_won);
    }

    pub fn end(&mut self, builders: BuilderSet) {
        positions(builders).for_each(|builder| self.0[usize::from(builder)] = [None; 3]);
    }
}
