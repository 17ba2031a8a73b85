//! Builders' refusals that a ladder heeds only after a while, since they may be about to be explained.
//!
//! A builder names its conflicts by txid. If it names another ladder's rung and a transaction that this node lacks, and
//! its [advice](ferro_pool::Advice) does not clear that, it is a rival or a pin, which must be outbid. But the builder may
//! give no advice, and ladders that outbid each other for a bystander would be on their top rungs within a few round trips.
//!
//! A group's follower doubts every refusal. Its conflict may be a ladder that the leader has only just saved.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_delivery::Receipts;
use ferro_wire::Moment;

use super::climb::Climb;
use super::fellows::Fellows;
use super::payments::{Payments, Plea, TO_TAKE_EFFECT};
use super::requests::{Heard, Hearing, Patience};
use crate::catalog::RecordSlot;
use crate::context::Context;
use crate::record::Record;

/// How long gossip has to bring a bystander: half of a rescue's ten seconds.
const FOR_GOSSIP: Duration = Duration::from_secs(5);
/// How long a leader has to act on the same refusal, or its log to explain it.
const FOR_THE_LEADER: Duration = Duration::from_secs(1);
/// Stops wide pins from filling memory. Beyond so many txids, a doubt is settled by the builders' next answer.
const MAX_CONFLICTS: usize = 1 << 18;

/// A ladder has at most one.
#[derive(Debug, Default)]
pub(crate) struct Doubts {
    by_slot: BTreeMap<RecordSlot, Doubt>,
    conflicts: usize,
    pub payments: Payments,
}

#[derive(Debug)]
struct Doubt {
    rung: usize,
    /// It is kept from one refusal of that rung to the next, so that new transactions cannot put the climb off.
    since: Moment,
    /// Since when another ladder's climb could have taken effect. None can in a group that has no leader.
    payable_since: Option<Moment>,
    plea: Option<Plea>,
    /// The answers, and the number of builders, while they are to be heeded again at this tip.
    answers: Option<(Receipts, usize)>,
    tip_height: u32,
}

impl Doubts {
    /// Has a ladder [heed the builders](super::requests) as far as it may yet, and keeps the rest for later.
    pub fn heed(
        &mut self,
        (slot, record, climb): (RecordSlot, &Record, &mut Climb),
        (receipts, builder_count): (&Receipts, usize),
        fellows: Fellows<'_>,
        cx: &Context<'_>,
    ) {
        let (now, rung) = (cx.clock.now, climb.shown());
        let old = self.end(slot).filter(|old| old.rung == rung);
        let since = old.as_ref().map_or(now, |old| old.since);
        let log = cx.log.as_ref().filter(|log| log.leader().is_some() || !climb.is_opening());
        let is_follower = log.is_some_and(|log| !log.is_leading());
        let payable_since = (log.is_none_or(|log| log.leader().is_some()))
            .then(|| old.and_then(|old| old.payable_since).unwrap_or(now));
        let for_a_payment = payable_since.is_none_or(|since| now < since + TO_TAKE_EFFECT);
        let has_room = self.conflicts < MAX_CONFLICTS;
        let patience = Patience {
            for_gossip: now < since + FOR_GOSSIP,
            for_a_payment,
            for_a_grant: for_a_payment && has_room && log.is_some(),
            unled_for: log.filter(|log| log.leader().is_none()).map(|_| now - since),
            for_the_leader: is_follower && now < since + FOR_THE_LEADER,
        };
        let hearing = Hearing { record, receipts, builder_count, fellows, patience };
        let (plea, since) = match hearing.heed(climb, &mut self.payments, cx) {
            Heard::All => return,
            Heard::PutOff(plea) => (plea, since),
            Heard::Yielded => (None, now),
        };
        let answers = has_room.then(|| (receipts.clone(), builder_count));
        let doubt =
            Doubt { rung, since, payable_since, plea, answers, tip_height: cx.tip_height() };
        self.conflicts += doubt.conflicts();
        self.by_slot.insert(slot, doubt);
    }

    /// Heeds the answers that were kept. Returns whether that must be done again soon.
    pub fn review(
        &mut self,
        (slot, record, climb): (RecordSlot, &Record, &mut Climb),
        fellows: Fellows<'_>,
        cx: &Context<'_>,
    ) -> bool {
        let doubt = self.by_slot.get(&slot);
        let doubt = doubt.filter(|it| (it.rung, it.tip_height) == (climb.shown(), cx.tip_height()));
        let Some((receipts, count)) = doubt.and_then(|it| it.answers.clone()) else { return false };
        self.heed((slot, record, climb), (&receipts, count), fellows, cx);
        self.by_slot.contains_key(&slot)
    }

    /// What the answers that were last heeded would have a member ask of its leader.
    pub fn plea(&self, slot: RecordSlot) -> Option<&Plea> {
        self.by_slot.get(&slot)?.plea.as_ref()
    }

    pub fn forget(&mut self, slot: RecordSlot) {
        self.end(slot);
    }

    fn end(&mut self, slot: RecordSlot) -> Option<Doubt> {
        self.by_slot.remove(&slot).inspect(|doubt| self.conflicts -= doubt.conflicts())
    }
}

impl Doubt {
    fn conflicts(&self) -> usize {
        let refusals = self.answers.iter().flat_map(|(receipts, _)| &receipts.refusing);
        refusals.map(|(_, refusal)| refusal.conflicts.len().max(1)).sum()
    }
}
