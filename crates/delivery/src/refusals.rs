//! The builders' refusals of one parcel. None is dropped for lack of room, since ladders go by them.

use std::num::NonZeroU64;
use std::sync::Arc;

use ferro_chain::Txid;
use ferro_pool::{Advice, Pool, Reason, Refusal};
use ferro_relay::heartbeats::bit_of;
use ferro_wire::Moment;
use ferro_wire::courier::BuilderSet;

use crate::endpoint::{MAX_TXIDS, ends_with_a_hint};

/// The conflicts that are kept when there is no room for a refusal's text.
const BRIEF_CONFLICTS: usize = 8;

/// How likely a builder is to take a parcel that is sent to it again. Each kind has its own queue and budget, so
/// an offer that can succeed never waits behind one that cannot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Prospect {
    /// It has not refused the parcel, or something has changed since.
    Good,
    /// The obstacle may have gone without a hint.
    Unknown,
    /// It watches the obstacle, and has given no hint.
    Poor,
}

impl Prospect {
    pub const ALL: [Self; 3] = [Self::Good, Self::Unknown, Self::Poor];
}

/// Each stays until its builder gives another answer to the parcel itself.
#[derive(Debug, Default)]
pub(crate) struct Refusals(Vec<Refused>);

#[derive(Debug)]
pub(crate) struct Refused {
    pub builder: u16,
    pub at: Moment,
    /// The height that its builder is known to have had by then.
    pub height: u32,
    pub prospect: Prospect,
    /// Whether it is from before a part of the parcel confirmed. Wallets are shown those, but no ladder or retry goes by them.
    is_outdated: bool,
    /// Whether a hint is sure to tell of its end.
    pub is_hint_sure: bool,
    shortfall_sat: Option<NonZeroU64>,
    /// Builders that say the same share it.
    grounds: Arc<Grounds>,
}

#[derive(Debug, PartialEq, Eq)]
struct Grounds {
    reason: Reason,
    detail: Option<Box<str>>,
    conflicts: Box<[Txid]>,
    advice: Advice,
}

impl Refusals {
    pub fn all(&self) -> impl Iterator<Item = &Refused> {
        self.0.iter()
    }

    /// Those that are not outdated.
    pub fn current(&self) -> impl Iterator<Item = &Refused> {
        self.all().filter(|refused| !refused.is_outdated)
    }

    /// The builders whose current refusals pass a test.
    pub fn by(&self, is_chosen: impl Fn(&Refused) -> bool) -> BuilderSet {
        self.current().filter(|it| is_chosen(it)).map(|it| bit_of(it.builder)).sum()
    }

    /// Sorts builders by their prospects.
    pub fn prospects(&self, builders: BuilderSet) -> [(Prospect, BuilderSet); 3] {
        let [unknown, poor] = [Prospect::Unknown, Prospect::Poor]
            .map(|prospect| (prospect, builders & self.by(|it| it.prospect == prospect)));
        [(Prospect::Good, builders & !unknown.1 & !poor.1), unknown, poor]
    }

    /// The memory of the grounds that are kept whole.
    pub fn bytes(&self) -> usize {
        let share = |Refused { grounds, .. }: &Refused| {
            let text = grounds.detail.as_ref()?.len();
            let bytes = size_of::<Grounds>() + text + size_of_val(&*grounds.conflicts);
            Some(bytes / Arc::strong_count(grounds))
        };
        self.all().filter_map(share).sum()
    }

    /// Returns whether it says something new. Unless there is room, it may lose its text and its later conflicts.
    pub fn insert(
        &mut self,
        builder: u16,
        refusal: Refusal,
        has_room: bool,
        (at, height): (Moment, u32),
    ) -> bool {
        let Refusal { reason, detail, conflicts, shortfall_sat, advice, .. } = refusal;
        let is_watched =
            (1..=MAX_TXIDS).contains(&conflicts.len()) && reason != Reason::MempoolMinFee;
        let mut grounds =
            Grounds { reason, detail: Some(detail.into()), conflicts: conflicts.into(), advice };
        let find = |grounds: &Grounds| self.all().find(|other| *other.grounds == *grounds);
        if !has_room && find(&grounds).is_none() {
            grounds.detail = None;
            grounds.conflicts = grounds.conflicts.iter().copied().take(BRIEF_CONFLICTS).collect();
        }
        let new = Refused {
            builder,
            at,
            height,
            prospect: if is_watched { Prospect::Poor } else { Prospect::Unknown },
            is_outdated: false,
            is_hint_sure: ends_with_a_hint(reason),
            shortfall_sat: shortfall_sat.and_then(NonZeroU64::new),
            grounds: find(&grounds).map_or_else(|| Arc::new(grounds), |same| same.grounds.clone()),
        };
        let is_known = self.current().any(|old| {
            (old.builder, old.shortfall_sat, &old.grounds)
                == (builder, new.shortfall_sat, &new.grounds)
        });
        self.remove(builder);
        self.0.push(new);
        !is_known
    }

    pub fn remove(&mut self, builder: u16) {
        self.0.retain(|refused| refused.builder != builder);
    }

    /// A part of the parcel has confirmed.
    pub fn outdate(&mut self) {
        self.0.iter_mut().for_each(|refused| refused.is_outdated = true);
    }

    /// This builder answers through a carrier, which can lose a hint without a trace.
    pub fn note_carried(&mut self, builder: u16) {
        self.0.iter_mut().filter(|it| it.builder == builder).for_each(|it| it.is_hint_sure = false);
    }

    /// The prospect at these builders is at least this good, until they refuse again.
    pub fn doubt(&mut self, builders: BuilderSet, prospect: Prospect) {
        for refused in self.0.iter_mut().filter(|it| builders & bit_of(it.builder) != 0) {
            refused.prospect = refused.prospect.min(prospect);
        }
    }
}

impl Refused {
    pub fn is_for_floor(&self) -> bool {
        self.grounds.reason == Reason::MempoolMinFee
    }

    pub fn names_a_rival(&self) -> bool {
        !self.grounds.conflicts.is_empty()
    }

    /// Whether its builder would tell of its end and has not, and `pool` has all the rivals that it names.
    pub fn stands_in(&self, pool: &Pool) -> bool {
        (self.prospect == Prospect::Poor && self.is_hint_sure)
            && self.grounds.conflicts.iter().all(|rival| pool.contains(rival))
    }

    /// Whether the builder's next block may end it, whatever its pool holds.
    pub fn depends_on_tip(&self) -> bool {
        matches!(
            self.grounds.reason,
            Reason::MissingInputs
                | Reason::NonFinal
                | Reason::NonBip68Final
                | Reason::PrematureCoinbaseSpend
        )
    }

    pub fn refusal(&self) -> Refusal {
        let Grounds { reason, detail, conflicts, advice } = &*self.grounds;
        Refusal {
            conflicts: conflicts.to_vec(),
            advice: advice.clone(),
            shortfall_sat: self.shortfall_sat.map(u64::from),
            ..Refusal::new(*reason, detail.as_deref().unwrap_or("the details were not kept"))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn without_room_a_refusal_keeps_its_reason_and_its_quote() {
        let plain = Refusal::new(Reason::InsufficientFee, "a long text");
        let (mut refusals, refusal) =
            (Refusals::default(), Refusal { shortfall_sat: Some(7), ..plain });
        let are_news =
            [(); 2].map(|()| refusals.insert(3, refusal.clone(), false, (Moment::START, 0)));
        let kept = refusals.current().next().unwrap().refusal();
        assert_eq!((kept.reason, kept.shortfall_sat), (refusal.reason, Some(7)));
        assert_eq!((are_news, refusals.bytes()), ([true, false], 0));
    }
}
