//! What a ladder keeps from one review to the next: its rungs, and the evidence of blocks, builders' refusals and copies
//! on other nodes.
//!
//! A climb cannot be taken back, so each needs evidence that no single builder can make up.

use std::time::Duration;

use ferro_chain::BlockHash;
use ferro_delivery::Receipts;
use ferro_relay::heartbeats::Round;
use ferro_wire::Moment;

use super::awaited::Awaited;
use super::base::Base;
use super::goal::Goal;
use super::outcome::Choice;
use super::rule::{AtBuilders, BLOCKS_ON_TOP, Decision, Evidence, GoalState, Ladder, Reason};
use super::trust::Trust;
use crate::chain_status::{Outlook, RungOutlook};
use crate::context::Context;
use crate::disk::progress::Progress;
use crate::reached::Reached;
use crate::record::Record;

/// How long a deadline waits for blocks that the builders have named, since those may have the ladder's parents.
const FOR_BLOCKS: Duration = Duration::from_secs(2);
/// A pool refills over about this long after a start. Meanwhile its template can lack room that the whole
/// pool's has, because a large chunk fits for now. A climb cannot be taken back.
const REFILL: Duration = Duration::from_secs(1);

/// One ladder's place.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Climb {
    pub progress: Progress,
    pub deadline_height: u32,
    pub goal: Goal,
    /// As of its last review.
    pub is_goal_confirmed: bool,
    /// Since when only blocks that this node lacks have brought its deadline near.
    lacks_blocks_since: Option<Moment>,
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
    acceptable_on: Option<BlockHash>,
    /// Whether builders held it, and at least as many as refused it, at their last news.
    is_held: Option<bool>,
    /// Whether they all did, in news that came while this node found no rung acceptable.
    is_held_regardless: bool,
    /// The highest rung that their refusals have called for.
    asked: u8,
    /// The tip at which most of them said that they hold another ladder in its place.
    behind_at_height: Option<u32>,
    /// The highest rung on which a parked ladder may [start without a leader](super::consent).
    pub opening: Option<u8>,
    /// The highest rung with which it may [outbid a rival without a leader](super::leaderless).
    pub quoted: Option<u8>,
    /// Whether builders have ever held a rung of it. From then on a refusal calls for a climb.
    was_held: bool,
    /// Since when this follower has waited for its leader to let it go to the top.
    pub(super) pressed_since: Option<Moment>,
    pub trust: Trust,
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
            goal: record.goal,
            is_goal_confirmed: false,
            lacks_blocks_since: None,
            top,
            earned: None,
            asked: 0,
            is_held_regardless: false,
            acceptable_on: None,
            opening: None,
            quoted: None,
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
    pub fn known(&self, record: &Record, outlook: &Outlook, cx: &Context<'_>) -> usize {
        let confirmed = outlook.choices().find(|rung| has_confirmed(*rung, record, outlook));
        confirmed.or_else(|| pooled_rung(record, cx)).unwrap_or(0).max(self.shown())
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

    /// Whether the builders' refusals call for a rung that no review has heeded yet.
    pub fn is_asked_higher(&self) -> bool {
        self.asked > self.progress.least
    }

    /// The rung that a builder keeps for now, even if its template has no room for it.
    pub(super) fn steady_rung(&self, cx: &Context<'_>) -> Option<usize> {
        (cx.is_builder && cx.clock.now < self.steady_until).then(|| self.shown())
    }

    pub(super) fn ladder(&self) -> Ladder {
        Ladder { shown: self.shown(), least: self.least(), top: self.top.into() }
    }

    /// How its goal stands, and whether that goes by an old tip for now.
    pub(super) fn goal_state(
        &mut self,
        awaited: Option<&Awaited>,
        cx: &Context<'_>,
    ) -> (GoalState, bool) {
        if awaited.is_some_and(Awaited::is_confirmed) {
            return (GoalState::Confirmed, false);
        }
        let left_at = |height| self.deadline_height.saturating_sub(height);
        let (left, left_here) =
            (left_at(cx.reached_height()), left_at(Reached::of(cx.chain).tip().height));
        // A rung that comes too late is invalid, but one for confirmed parents would be paid.
        let may_be_met = awaited.is_some() && left <= BLOCKS_ON_TOP && left_here > BLOCKS_ON_TOP;
        let since = may_be_met.then(|| self.lacks_blocks_since.unwrap_or(cx.clock.now));
        self.lacks_blocks_since = since;
        let waits = since.is_some_and(|since| cx.clock.now < since + FOR_BLOCKS);
        (GoalState::Open { blocks_left: if waits { left_here } else { left } }, waits)
    }

    /// What it would be if the blocks since its last review count, and the evidence with those.
    pub(super) fn evidence(&self, record: &Record, cx: &Context<'_>) -> (Self, Evidence) {
        let mut counted = *self;
        counted.count(cx);
        let last_tip = || cx.chain.hash_at(cx.tip_height().checked_sub(1)?);
        let evidence = Evidence {
            passed_over_to: counted.least(),
            asked: self.asked.into(),
            pooled: pooled_rung(record, cx),
            was_just_acceptable: self.acceptable_on.is_some_and(|hash| Some(hash) == last_tip()),
            at_builders: self.at_builders(cx),
        };
        (counted, evidence)
    }

    /// Takes the decision that was made on that evidence. It may yet show another rung.
    pub(super) fn accept(
        &mut self,
        decision: &Decision,
        (counted, evidence): (Self, &Evidence),
        cx: &Context<'_>,
    ) {
        if decision.counts_blocks {
            *self = counted;
        } else {
            self.stop_counting();
            self.count(cx);
        }
        evidence.pooled.inspect(|rung| self.follow_copy(*rung as u8, cx));
        self.outbid(decision.least as u8, cx);
        self.asked = self.asked.min(self.progress.least);
        self.is_goal_confirmed = decision.reason == Reason::GoalConfirmed;
        self.acceptable_on = decision.is_acceptable.then(|| cx.chain.tip().hash);
        self.is_held_regardless &= !decision.is_acceptable;
        self.waits_on =
            matches!(decision.reason, Reason::Behind { .. }).then_some(decision.rung as u8);
    }

    /// Shows the chosen rung from now on.
    pub fn show(&mut self, choice: &Choice, cx: &Context<'_>) {
        let (rung, old) = (choice.rung as u8, self.progress.shown);
        // The refusals of one rung say nothing of another.
        self.is_held.take_if(|is_held| !*is_held && rung != old);
        self.earned = self.earned.filter(|_| rung >= old).max(Some(rung));
        self.progress.shown = rung;
        self.outbid(rung, cx);
        if choice.reason.spares_blocks(self.at_builders(cx)) {
            self.stop_counting();
        }
        // On the top rung there is no need to count the blocks that pass it over, which saves
        // writing a record state for each.
        if self.is_on_top() {
            self.settle(None);
        }
    }

    fn at_builders(&self, cx: &Context<'_>) -> AtBuilders {
        AtBuilders {
            is_held: self.is_held,
            is_held_regardless: self.is_held_regardless,
            is_behind: self.behind_at_height == Some(cx.tip_height()),
            includes_this_node: cx.is_builder,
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
        (self.earned, self.asked) = (None, self.asked.min(least));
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

    /// The rung that the builders' `requests` call for. That is when so many ask for more that 95% of them cannot hold
    /// its rung, and only as high as it takes for that many to. The rest can lie as they like.
    ///
    /// Among fewer than 20, one builder is that many, and its lie looks just like a pin that only it
    /// holds. So what no other builder confirms is paid only halfway to the top for each block.
    pub(super) fn called_for(&mut self, mut requests: Vec<u8>, builder_count: usize) -> Option<u8> {
        requests.sort_unstable_by(|a, b| b.cmp(a));
        let is_rash = (2..20).contains(&builder_count)
            && requests.first().is_some_and(|most| *most > self.lone_reach());
        requests.get(builder_count / 20 + usize::from(is_rash)).copied()
    }

    /// Notes that rung for its next review. If it `is_copy`, a builder has it from another node.
    pub(super) fn note_request(&mut self, rung: u8, is_copy: bool) {
        if is_copy {
            self.note_copy(rung);
        }
        self.asked = self.asked.max(rung);
        if self.is_opening() {
            self.opening = self.opening.max(Some(rung));
        }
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
    fn outbid(&mut self, rung: u8, cx: &Context<'_>) {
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
        self.note_copy(rung);
        self.outbid(rung, cx);
    }

    /// One builder may have raised that copy, and must not get halfway again at each node.
    fn note_copy(&mut self, rung: u8) {
        if rung > self.progress.least {
            self.lone_reach();
        }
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
        // The blocks that are still to come may have its goal, so those before them wait.
        let last = if cx.expects_better_tip { counted } else { counted.max(tip_height) };
        for height in counted..=last {
            base.hear(height, cx.heights);
            left.iter_mut().for_each(|(_, base)| base.hear(height, cx.heights));
            let next = cx.chain.builder_at(height + 1).filter(|_| height < last);
            let Some(builder) = next else { break };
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
        self.progress.counted_height = Some(last);
        self.set_bases(base, left.filter(|_| base.builders != cx.heights.all()));
        if counted < last {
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

/// Whether the chain has this rung. Its ladder stays open for as long as a side member does.
pub(super) fn has_confirmed(rung: usize, record: &Record, outlook: &Outlook) -> bool {
    let RungOutlook { unconfirmed, withheld, .. } = &outlook.rungs[rung];
    !unconfirmed.iter().chain(withheld).any(|tx| *tx == record.rungs()[rung].child)
}

/// The rung of a ladder that is in the pool, if any.
pub(crate) fn pooled_rung(record: &Record, cx: &Context<'_>) -> Option<usize> {
    record.rungs().iter().position(|rung| cx.pool.contains(&rung.child.txid()))
}
