//! The lowest rung that a ladder may show, and the things that raise it: blocks, the deadline,
//! builders' refusals, and copies on other nodes.
//!
//! A climb cannot be taken back, so each needs evidence that no single builder can make up.

use std::time::Duration;

use ferro_chain::BlockHash;
use ferro_delivery::Receipts;
use ferro_pool::Refusal;
use ferro_relay::heartbeats::Round;
use ferro_wire::Moment;

use super::base::Base;
use super::fellows::Fellows;
use super::outcome::{Choice, Hindrance};
use super::trust::Trust;
use crate::context::Context;
use crate::disk::progress::Progress;
use crate::record::Record;

/// Only the top rung will do from this many blocks before the deadline.
pub(crate) const BLOCKS_ON_TOP: u32 = 2;
/// A pool refills over about this long after a start. Meanwhile its template can lack room that the whole
/// pool's has, because a large chunk fits for now. A climb cannot be taken back.
const REFILL: Duration = Duration::from_secs(1);

/// One ladder's place.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Climb {
    pub progress: Progress,
    pub deadline_height: u32,
    top: u8,
    /// The rung that it shows, and one more for each block that has passed that over. It may not be free to climb.
    /// Until its first count that is taken to be its least rung.
    earned: Option<u8>,
    /// Until when a builder's template is no reason to leave the rung that it shows.
    steady_until: Moment,
    /// [`Base::since`] of its rung and of the one that it has left, from its first reconciliation on.
    since: Option<[Round; 2]>,
    /// The rung on which it waits behind another ladder, if it does.
    pub(super) waits_on: Option<u8>,
    /// The tip of its last review, if that found it an acceptable rung.
    pub(super) acceptable_on: Option<BlockHash>,
    /// Whether builders held it, and at least as many as refused it, at their last news.
    is_held: Option<bool>,
    /// Whether they all did, in news that came while this node found no rung acceptable.
    pub(super) is_held_regardless: bool,
    /// The highest rung that their refusals have called for.
    pub(super) asked: u8,
    /// The tip at which most of them said that they hold another ladder in its place.
    behind_at_height: Option<u32>,
    /// The highest rung on which a parked ladder may [start without a leader](super::consent).
    pub opening: Option<u8>,
    /// Whether builders have ever held a rung of it. From then on a refusal calls for a climb.
    was_held: bool,
    /// Since when this follower has waited for its leader to let it go to the top.
    pub(super) pressed_since: Option<Moment>,
    pub trust: Trust,
}

/// What a ladder [still waits for](super::doubts) before it heeds a refusal.
#[derive(Clone, Copy)]
pub(super) struct Patience {
    /// Meanwhile an unknown conflict beside another ladder counts as a bystander.
    pub for_gossip: bool,
    pub for_the_leader: bool,
}

impl Climb {
    /// `None` if the record is not a ladder.
    pub fn new(record: &Record, progress: Progress) -> Option<Self> {
        let (deadline_height, top) = (record.deadline_height()?, record.rung_count() as u8 - 1);
        let (since, waits_on, is_held, behind_at_height) = Default::default();
        let steady_until = Moment::START;
        Some(Self {
            progress,
            deadline_height,
            top,
            earned: None,
            asked: 0,
            is_held_regardless: false,
            acceptable_on: None,
            opening: None,
            was_held: false,
            pressed_since: None,
            trust: Trust::default(),
            steady_until,
            since,
            waits_on,
            is_held,
            behind_at_height,
        })
    }

    pub fn shown(&self) -> usize {
        self.progress.shown.into()
    }

    pub fn least(&self) -> usize {
        self.progress.least.into()
    }

    /// The highest rung that it costs nothing to show, since this node or another has sent it.
    pub fn known(&self, record: &Record, cx: &Context<'_>) -> usize {
        pooled_rung(record, cx).unwrap_or(0).max(self.shown())
    }

    pub fn rung_count(&self) -> usize {
        usize::from(self.top) + 1
    }

    /// The block that was already made, and is still on its way, when it came to its rung.
    pub fn ahead_of(&self, cx: &Context<'_>) -> Option<BlockHash> {
        cx.coming.filter(|_| self.progress.counted_height.is_some())
    }

    /// The question to the builders whose answers it lacks, if blocks can still raise it.
    pub fn awaits(&self, cx: &Context<'_>) -> Option<Round> {
        let lacks =
            self.progress.counted_height.is_some() && self.progress.base != cx.heights.all();
        self.since.filter(|_| lacks).map(|[since, _]| since)
    }

    /// Whether it is parked, and has yet to find a rung that the builders take.
    pub fn is_opening(&self) -> bool {
        self.opening.is_some() && !self.was_held
    }

    pub fn is_on_top(&self) -> bool {
        self.progress.shown == self.top
    }

    /// It is about to be offered to a pool that may still be refilling.
    pub fn resume(&mut self, now: Moment) {
        self.steady_until = now + REFILL;
    }

    /// Whether this rung is kept for now even if a builder's template has no room for it.
    pub fn is_steady_on(&self, rung: usize, now: Moment) -> bool {
        rung == self.shown() && now < self.steady_until
    }

    /// Takes account of the blocks since the last reconciliation, the deadline, and its own rungs in the pool.
    pub(super) fn catch_up(&mut self, record: &Record, cx: &Context<'_>) {
        self.count(cx);
        if cx.reached_height().saturating_add(BLOCKS_ON_TOP) >= self.deadline_height {
            self.raise(self.top);
        }
        if let Some(rung) = pooled_rung(record, cx) {
            self.follow_copy(rung as u8, cx);
        }
    }

    /// Shows the chosen rung from now on.
    pub fn show(&mut self, choice: &Choice, cx: &Context<'_>) {
        let (rung, old) = (choice.rung as u8, self.progress.shown);
        // The refusals of one rung say nothing of another.
        self.is_held.take_if(|is_held| !*is_held && rung != old);
        self.earned = self.earned.filter(|_| rung >= old).max(Some(rung));
        self.progress.shown = rung;
        self.outbid(rung, cx);
        if self.is_spared(choice.hindrance, cx) {
            self.stop_counting();
        }
        // On the top rung there is no need to count the blocks that pass it over, which saves
        // writing a record state for each.
        if self.is_on_top() {
            self.settle(None);
        }
    }

    /// Whether no block could hold its rung for now, so that none passes it over.
    pub(super) fn is_spared(&self, hindrance: Option<Hindrance>, cx: &Context<'_>) -> bool {
        match hindrance {
            // What a reorganization has left in their pools is exempt from some rules.
            Some(Hindrance::Rule) => !self.is_held_regardless,
            // The rival may be in this pool alone.
            Some(Hindrance::ParentReplaced) => !self.is_held.unwrap_or(!cx.is_builder),
            // So may the other ladder.
            Some(Hindrance::Behind(ahead)) => ahead.can_climb && self.is_held != Some(true),
            None => self.behind_at_height == Some(cx.tip_height()),
        }
    }

    /// The blocks until the next count cost nothing, even after a restart.
    pub fn stop_counting(&mut self) {
        self.progress = Progress { counted_height: None, base: 0, left: None, ..self.progress };
        self.since = None;
    }

    /// The chain has settled the ladder, so blocks no longer pass it over.
    pub fn settle(&mut self, confirmed_rung: Option<usize>) {
        let Progress { shown, least, .. } = self.progress;
        let (shown, least) = confirmed_rung.map_or((shown, least), |rung| (rung as u8, rung as u8));
        self.progress = Progress { shown, least, ..Progress::default() };
        self.earned = None;
    }

    /// Takes what another node's copy of the ladder says, if that has climbed further.
    pub fn import(&mut self, theirs: Progress) {
        let ours = self.progress;
        if theirs.least > ours.least {
            self.progress = Progress {
                counted_height: ours.counted_height.max(theirs.counted_height),
                lone_reach: ours.lone_reach.into_iter().chain(theirs.lone_reach).min(),
                ..theirs
            };
            (self.earned, self.since) = (None, None);
        }
    }

    /// Climbs when so many builders ask for more that 95% of them cannot hold the rung, and only as
    /// far as it takes for that many to. The rest can lie as they like.
    ///
    /// Among fewer than 20, one builder is that many, and its lie looks just like a pin that only it
    /// holds. So what no other builder confirms is paid only halfway to the top for each block.
    ///
    /// Returns whether its `patience` may have put a climb off.
    pub(super) fn heed_builders(
        &mut self,
        record: &Record,
        (receipts, builder_count): (&Receipts, usize),
        (fellows, patience): (Fellows<'_>, Patience),
        cx: &Context<'_>,
    ) -> bool {
        let (rungs, shown) = (record.rungs(), self.shown());
        let fees_sat: Vec<_> =
            rungs.iter().map(|rung| record.fee_sat(&rung.child, cx.chain)).collect();
        // A price that no rung meets is ignored: climbing would only cost more once the pin is gone. A refusal
        // with no quote may be for such a price.
        let rung_to_pay = |refusal: &Refusal| {
            let needed_sat = fees_sat[shown]?.saturating_add(refusal.bump_sat()?);
            fees_sat.iter().position(|fee_sat| fee_sat.is_some_and(|fee_sat| fee_sat >= needed_sat))
        };
        let (mut behind, mut is_put_off) = (0, false);
        let mut waits = |refusal: &Refusal| {
            let ahead = fellows.ahead_of(record, refusal, cx);
            let ahead = ahead.filter(|ahead| patience.for_gossip || !ahead.has_unknown);
            behind += usize::from(ahead.is_some());
            is_put_off |= ahead.is_some_and(|ahead| ahead.has_unknown);
            ahead.is_some()
        };
        // A builder that names a higher rung asks for that one. It proves nothing: a txid covers no
        // signature, and can be guessed.
        let mut request = |refusal: &Refusal| match rungs
            .iter()
            .rposition(|rung| refusal.conflicts.contains(&rung.child.txid()))
        {
            Some(own) if own > shown => Some((own as u8, true)),
            _ if waits(refusal) => None,
            _ => Some((rung_to_pay(refusal)? as u8, false)),
        };
        let refusals = receipts.refusing.iter().filter(|(_, refusal)| refusal.reason.is_fee());
        let mut asked: Vec<_> = refusals.filter_map(|(_, refusal)| request(refusal)).collect();
        self.note_receipts(record, receipts, behind, cx);
        asked.sort_unstable_by(|a, b| b.cmp(a));
        let is_rash = (2..20).contains(&builder_count)
            && asked.first().is_some_and(|(most, _)| *most > self.lone_reach());
        let Some(&(rung, _)) = asked.get(builder_count / 20 + usize::from(is_rash)) else {
            return is_put_off;
        };
        if patience.for_the_leader && rung > self.progress.least {
            return true;
        } else if asked.contains(&(rung, true)) {
            self.follow_copy(rung, cx);
        } else {
            self.outbid(rung, cx);
        }
        self.asked = self.asked.max(rung);
        if self.is_opening() {
            self.opening = self.opening.max(Some(rung));
        }
        is_put_off
    }

    /// Notes whether the builders hold its rung. `behind` of them hold another ladder in its place.
    pub(super) fn note_receipts(
        &mut self,
        record: &Record,
        receipts: &Receipts,
        behind: usize,
        cx: &Context<'_>,
    ) {
        self.trust.hear(record, receipts, cx.clock.now);
        let answers = receipts.holding + receipts.refusing.len();
        self.is_held = (answers > 0).then_some(2 * receipts.holding >= answers);
        self.was_held |= receipts.holding > 0 && receipts.refusing.is_empty();
        self.is_held_regardless =
            self.acceptable_on.is_none() && receipts.holding == answers.max(1);
        self.behind_at_height = (2 * behind > answers).then(|| cx.tip_height());
    }

    /// Moves to this rung because of a rival or the price.
    pub fn outbid(&mut self, rung: u8, cx: &Context<'_>) {
        if rung > self.progress.least {
            self.count(cx);
        }
        if rung > self.progress.least {
            // Older blocks count from the rung before, or from the last that any builder is known to have seen.
            let (base, left) = self.bases(cx);
            let left = left.filter(|_| base.builders == 0).unwrap_or((self.progress.least, base));
            self.progress.least = rung;
            self.set_bases(Base::new(cx.heights), Some(left));
            self.count(cx);
        }
    }

    /// The network already has this rung, from another node or by hand. It is no rival.
    pub fn follow_copy(&mut self, rung: u8, cx: &Context<'_>) {
        // One builder may have raised that copy, and must not get halfway again at each node.
        if rung > self.progress.least {
            self.lone_reach();
        }
        self.outbid(rung, cx);
    }

    /// Each new block costs one rung more than the rung that it passed over.
    fn count(&mut self, cx: &Context<'_>) {
        let tip_height = cx.tip_height();
        // A tip that is on its way to a higher one will pass through blocks that were counted before. If a
        // builder has lost them too, others will take their place, and all must say anew which those are.
        let is_lost = || cx.heights.at_most(tip_height, Round::FIRST, cx.heights.all()) != 0;
        let is_kept = |counted: &u32| *counted <= tip_height || cx.coming.is_some() || !is_lost();
        let (counted, (mut base, mut left)) = match self.progress.counted_height.filter(is_kept) {
            Some(counted) => (counted, self.bases(cx)),
            None => (tip_height, (Base::new(cx.heights), None)),
        };
        let mut reached = *self.earned.get_or_insert(self.progress.least);
        for height in counted..=counted.max(tip_height) {
            base.hear(height, cx.heights);
            left.iter_mut().for_each(|(_, base)| base.hear(height, cx.heights));
            let Some(builder) = cx.chain.builder_at(height + 1) else { break };
            match &mut left {
                _ if base.is_before_block_of(builder) => reached = self.top.min(reached + 1),
                Some((rung, base)) if base.is_before_block_of(builder) => {
                    *rung = self.top.min(*rung + 1);
                    reached = reached.max(*rung);
                }
                _ => continue,
            }
            self.progress.lone_reach = None;
        }
        self.progress.counted_height = Some(counted.max(tip_height));
        self.set_bases(base, left.filter(|_| base.builders != cx.heights.all()));
        if counted < tip_height {
            self.earned = Some(reached);
            self.raise(reached);
        }
    }

    /// The base of its rung, and the rung that it has left with the base of that.
    fn bases(&self, cx: &Context<'_>) -> (Base, Option<(u8, Base)>) {
        let [since, left_since] = self.since.unwrap_or([cx.heights.next_round(); 2]);
        let left =
            self.progress.left.map(|(rung, builders)| (rung, Base { builders, since: left_since }));
        (Base { builders: self.progress.base, since }, left)
    }

    fn set_bases(&mut self, base: Base, left: Option<(u8, Base)>) {
        self.progress.base = base.builders;
        self.progress.left = left.map(|(rung, base)| (rung, base.builders));
        self.since = Some([base.since, left.map_or(base.since, |(_, base)| base.since)]);
    }

    fn raise(&mut self, rung: u8) {
        self.progress.least = self.progress.least.max(rung.min(self.top));
    }

    /// The highest rung to which one builder alone can raise the ladder before the next block:
    /// halfway to the top from where it stood when a builder first asked.
    fn lone_reach(&mut self) -> u8 {
        *self.progress.lone_reach.get_or_insert((self.progress.shown + self.top).div_ceil(2))
    }
}

/// The rung of a ladder that is in the pool, if any.
pub(crate) fn pooled_rung(record: &Record, cx: &Context<'_>) -> Option<usize> {
    record.rungs().iter().position(|rung| cx.pool.contains(&rung.child.txid()))
}
