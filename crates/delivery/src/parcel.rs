//! One of the node's own packages or payments, and what each builder has said of it.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_relay::heartbeats::bit_of;
use ferro_wire::carry::{Finding, Key};
use ferro_wire::courier::{BuilderSet, ParcelId, Priority};
use ferro_wire::{LinkId, Moment};
use smallvec::SmallVec;

use crate::Contents;
use crate::builders::positions;
use crate::refusals::{Refusals, Refused};
use crate::vouching::Vouching;

/// Best first.
pub(crate) type Parcels = BTreeMap<ParcelId, Box<Parcel>>;

/// What one builder has vouched for: on our own link, and in signed statements about payments and about packages.
#[derive(Clone, Debug, Default)]
pub(crate) struct Vouchings {
    pub direct: Vouching,
    pub signed: [Vouching; 2],
    /// How much longer its signed answers about ordinary payments last, since a large network renews them less often.
    pub slack: Duration,
    /// The same for its answers on our own link, which its heartbeats renew.
    pub direct_slack: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct Parcel {
    pub contents: Contents,
    /// A payment's source is to stay hidden.
    pub is_package: bool,
    /// Whether it may have a deadline.
    pub is_urgent: bool,
    /// Whether it has yet to be delivered for the first time.
    pub is_new: bool,
    /// Whether it came among so many that it may have to wait its turn.
    pub is_in_herd: bool,
    /// Whether its wallet has been told that it is delivered.
    pub is_told: bool,
    /// Then it is kept only until each builder has given its last answer. These have.
    pub is_confirmed: bool,
    pub done: BuilderSet,
    /// How often it has been sent only for a quote, and the round before which that is not done again.
    pub quote_tries: (u8, u64),
    /// The builders that the courier may show it to.
    pub direct: BuilderSet,
    /// What it pays, which is more than its id says once a cheap ancestor has confirmed.
    pub priority: Priority,
    /// Its serial with carriers, which must not tie it to what the courier sends.
    pub salt: u64,
    /// Its names with carriers. It gets another each time that it sheds a confirmed member.
    pub keys: SmallVec<[Key; 1]>,
    pub answers: Answers,
    /// What its record was last told of those.
    pub majority: Majority,
    /// When a builder last said that it holds or refuses it, and when it was last searched for.
    pub answered_at: Moment,
    pub searched_at: Option<Moment>,
    pub attempt: Option<Box<Attempt>>,
    /// Present while a payment does without most builders' own answers.
    pub summary: Option<Box<Summary>>,
    /// Until when those are waited for, once it no longer does.
    pub gathering_until: Moment,
}

/// What the builder that a payment has entered by says of the others.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Summary {
    /// That builder, and those that it has named. Both are empty until it has.
    pub entry: BuilderSet,
    pub named: BuilderSet,
    pub at: Moment,
    /// Those of them that are asked, and whether enough have borne it out.
    pub witnesses: BuilderSet,
    pub is_borne_out: bool,
}

/// Each builder's last answer.
#[derive(Debug, Default)]
pub(crate) struct Answers {
    /// Those that have answered, those of them that hold it, and those that have signed.
    pub given: BuilderSet,
    pub holding: BuilderSet,
    pub signed: BuilderSet,
    /// Those whose answers a round has found to have expired.
    pub expired: BuilderSet,
    /// The low half of each one's tick.
    ticks: Vec<u32>,
    pub refusals: Refusals,
}

/// What more than half of the builders that are still heard have last said of a parcel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Majority {
    /// None holds it or refuses it.
    #[default]
    Unknown,
    /// They hold it, or most of those that have answered do.
    Holds,
    /// Half or more of those that have answered refuse it, but those are too few.
    Disputes,
    /// They refuse it.
    Refuses,
    /// They refuse it, and name a rival.
    HoldsRival,
}

/// The wait for some builders' answers.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Attempt {
    /// Those that owe one, and those that have been sent the parcel again for saying that they lack it.
    pub silent: BuilderSet,
    pub resent: BuilderSet,
    /// Whether any has, so that more than a question is owed.
    pub is_lacked: bool,
    /// Those that have been neither offered it nor asked, since it is in a herd.
    pub postponed: BuilderSet,
    /// How many more answers make most of them.
    pub answers_left: u32,
    pub began_at: Moment,
    /// When it is next looked at, which for a search can be before its next retry.
    pub due_at: Moment,
    pub retry_at: Moment,
    pub retries: u8,
    pub search: Option<Occasion>,
    /// The one carrier that it began with, and the last to bring an answer.
    pub carrier: Option<LinkId>,
    pub answered_by: Option<LinkId>,
}

/// What a search is for, which decides its budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Occasion {
    /// Builders lack the parcel, and it has not been searched for since they started.
    First,
    /// The last search has brought no answer.
    Retry,
    /// Its answers are running out.
    Renewal,
}

impl Parcel {
    /// What carriers call it.
    pub fn carried_id(&self) -> ParcelId {
        ParcelId { priority: self.priority, serial: self.salt }
    }

    /// Whether it is urgent, and has yet to be delivered for the first time.
    pub fn is_rescue(&self) -> bool {
        self.is_urgent && self.is_new
    }

    /// Whether most builders are left to get it from the few that are offered it.
    pub fn is_shared_out(&self) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| attempt.postponed != 0)
    }

    /// The builders that hold it by a summary alone.
    pub fn summed_up(&self) -> BuilderSet {
        self.summary.as_ref().map_or(0, |summary| summary.named & !self.answers.given)
    }

    /// The builders that owe an answer.
    pub fn silent(&self) -> BuilderSet {
        self.attempt.as_ref().map_or(0, |attempt| attempt.silent)
    }

    /// Those of `builders` whose answers still count, and those of them that need not be asked again.
    pub fn answered(
        &self,
        builders: BuilderSet,
        all: &[Vouchings],
        now: Moment,
    ) -> [BuilderSet; 2] {
        let [mut counting, mut sure] = [0; 2];
        for builder in positions(builders & self.answers.given) {
            let (bit, Vouchings { direct, signed, slack, direct_slack }) =
                (bit_of(builder), &all[usize::from(builder)]);
            let (way, slack) = match self.answers.signed & bit {
                0 => (direct, *direct_slack),
                _ => (&signed[usize::from(self.is_package)], *slack * u32::from(!self.is_urgent)),
            };
            if let Some(is_sure) = way.is_sure(self.answers.ticks[usize::from(builder)], slack, now)
            {
                counting |= bit;
                sure |= if is_sure { bit } else { 0 };
            }
        }
        [counting, sure]
    }
}

impl Answers {
    /// What the answers that still count come to, if the `expected` builders may yet add theirs.
    pub fn majority(&self, expected: impl FnOnce() -> BuilderSet) -> Majority {
        let refusing = self.refusals.by(|_| true) & !self.expired;
        if (self.holding & !self.expired).count_ones() > refusing.count_ones() {
            return Majority::Holds;
        } else if refusing == 0 {
            return Majority::Unknown;
        }
        let voters = (expected() | self.given) & !self.expired;
        let are_most = |some: BuilderSet| 2 * some.count_ones() > voters.count_ones();
        if are_most(refusing & self.refusals.by(Refused::names_a_rival)) {
            Majority::HoldsRival
        } else if are_most(refusing) {
            Majority::Refuses
        } else {
            Majority::Disputes
        }
    }

    /// Whether a builder has signed something of this stamp or a little later. No statement that is much older is read.
    pub fn has_signed_since(&self, builder: u16, stamp: u64) -> bool {
        self.signed & bit_of(builder) != 0
            && self.ticks[usize::from(builder)].wrapping_sub(stamp as u32) < 1 << 16
    }

    /// Takes a finding from that moment and height, and returns whether it is a refusal that says something new.
    pub fn note(
        &mut self,
        builder: u16,
        (tick, is_signed): (u64, bool),
        finding: Finding,
        has_room: bool,
        at: (Moment, u32),
    ) -> bool {
        let (bit, place) = (bit_of(builder), usize::from(builder));
        self.ticks.resize(self.ticks.len().max(place + 1), 0);
        self.ticks[place] = tick as u32;
        self.given |= bit;
        self.expired &= !bit;
        self.holding = self.holding & !bit | if finding == Finding::Holding { bit } else { 0 };
        self.signed = self.signed & !bit | if is_signed { bit } else { 0 };
        let mut is_news = false;
        match finding {
            Finding::Refused(_, refusal) => {
                is_news = self.refusals.insert(builder, *refusal, has_room, at);
            }
            Finding::Holding => self.refusals.remove(builder),
            Finding::Lacking | Finding::Lost | Finding::Hint | Finding::Summary(_) => {}
        }
        if is_signed {
            self.refusals.note_carried(builder);
        }
        is_news
    }
}
