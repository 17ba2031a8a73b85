//! From offers to the intake: what to ask each peer, and what follows from each verdict.
//!
//! Each peer's offer is settled with that peer alone, in at most three questions:
//!
//! 1. *Fetch* brings the transaction with the ancestors that the peer thinks we lack.
//! 2. If the same transaction was refused in some package, *compare* asks whether the peer has any
//!    relative or witness that was not in that package. Usually it has none, and that is the end.
//! 3. *Whole* brings the transaction with all its ancestors, and the other relatives that we lack.
//!
//! What one peer sent is never judged together with what another sent, so a spoiled copy can cost an
//! honest offer one more round trip, and nothing else.

use std::time::Duration;

use ferro_chain::Tx;
use ferro_pool::{Accepted, Pool, Reason, Refusal, Standing};
use ferro_wire::gossip::{GossipMessage, MAX_ITEMS, Magnitude, Offer, Package, Scope, bytes_of};
use ferro_wire::{Fingerprint, LinkId, Moment, prefix_of};

use super::context::{Common, Context};
use super::inventory::find_pooled;
use super::requests::{Answered, MAX_WAIT, Needs, Outcome, Question, Source, Tracker, WantedOffer};
use super::settings::Settings;
use super::slots::{PeerSlot, PerPeer};
use crate::forks::Forks;
use crate::intake::{self, Arrival, Origin, Verdict};

/// How long an orphan waits for a parent that has been asked for, before we ask for it again.
const PARENT_WAIT: Duration = Duration::from_millis(200);
/// The most offers kept for one peer while we wait for the branch that they spend from. It bounds
/// the memory that a peer can take by claiming a branch and withholding it.
const PREMATURE_WANTS: usize = 32_768;

pub(super) struct Downloads {
    pub(super) tracker: Tracker,
    /// What awaits its verdict, by token. The intake's queue bounds it.
    pending: Vec<Option<Pending>>,
    free_tokens: Vec<usize>,
    /// Offers that spend from a rival branch which the peer is on, and which we do not have yet.
    premature: PerPeer<Vec<WantedOffer>>,
    /// The prefixes of all that was ever refused, if [`Settings::refuse_by_witness`] is off.
    undefended_txids: Option<Vec<u32>>,
}

struct Pending {
    slot: PeerSlot,
    request: Request,
}

enum Request {
    Answered(Answered),
    /// It was pushed, and this is the offer that would have brought it.
    Pushed(WantedOffer),
}

/// Answers the tracker's questions from what the node holds.
struct Lookup<'a> {
    common: &'a mut Common,
    pool: &'a Pool,
    forks: &'a Forks,
    undefended_txids: &'a [u32],
}

impl Lookup<'_> {
    /// Whether we have what is offered. If so, notes that the peer has it too.
    fn is_held(&mut self, slot: PeerSlot, want: &WantedOffer) -> bool {
        let offered @ (id, salt) = (want.offer.id, self.common.neighbours[slot].salt());
        let inventory = &mut self.common.inventory;
        let is_recent = inventory.recent.find_offered(id, salt).is_some_and(|recent| {
            recent.known.insert(slot);
            !recent.is_displaced
        });
        let is_held = is_recent || find_pooled(offered, self.pool).is_some();
        self.common.neighbours[slot].stats.needless +=
            u64::from(is_held && want.source == Source::Fresh);
        let is_ranked = self.common.is_flood || want.source == Source::Shortlist;
        if is_held && is_ranked && want.source != Source::Pushed {
            self.common.neighbours[slot].vouch(want.offer);
        }
        is_held
    }
}

impl Needs for Lookup<'_> {
    fn floor(&self) -> Magnitude {
        Magnitude::of_feerate(self.pool.floor())
    }

    fn prefetch(&self, prefixes: impl Iterator<Item = u32> + Clone) {
        self.common.inventory.prefetch(prefixes, self.pool);
    }

    fn question(&mut self, slot: PeerSlot, want: &WantedOffer) -> Option<Question> {
        let offered @ (id, salt) = (want.offer.id, self.common.neighbours[slot].salt());
        if self.is_held(slot, want) {
            return None;
        }
        let inventory = &mut self.common.inventory;
        let has_tag = |digest| salt.shorten(Fingerprint { prefix: id.prefix, digest }) == id;
        if want.source != Source::Fresh && inventory.has_just_confirmed(offered)
            || self.forks.has_confirmed(id.prefix, has_tag)
            || self.undefended_txids.contains(&id.prefix)
        {
            return None;
        }
        let refused = inventory.refusals.find(offered, self.pool).map(|refused| &refused.relatives);
        match (want.question, refused) {
            (Question::Whole(scope), _) | (Question::Compare(scope, _), None) => {
                Some(Question::Whole(scope))
            }
            (Question::Fetch, None) => Some(Question::Fetch),
            (Question::Fetch, Some(_)) if want.source == Source::Again => Some(Question::Fetch),
            (_, Some(relatives)) => {
                relatives.as_ref().map(|it| Question::Compare(it.scope, it.digests.len() as u8))
            }
        }
    }
}

impl Downloads {
    pub(super) fn new(settings: &Settings, seed: u64) -> Self {
        Self {
            tracker: Tracker::new(settings, seed),
            pending: Vec::new(),
            free_tokens: Vec::new(),
            premature: PerPeer::default(),
            undefended_txids: (!settings.refuse_by_witness).then(Vec::new),
        }
    }

    pub(super) fn add_peer(&mut self, slot: PeerSlot, link: LinkId, is_stranger: bool) {
        self.tracker.add_peer(slot, link, is_stranger);
        self.premature.insert(slot, Vec::new());
    }

    pub(super) fn remove_peer(&mut self, slot: PeerSlot) {
        self.tracker.remove_peer(slot);
        self.premature.remove(slot);
    }

    /// Whether something that this peer listed at `least` or more has yet to arrive, or to be judged.
    pub(super) fn awaits_listed(&self, slot: PeerSlot, least: Magnitude) -> bool {
        let is_listed =
            |want: &WantedOffer| want.source == Source::Sync && want.offer.feerate >= least;
        let mut pending = self.pending.iter().flatten().filter(|it| it.slot == slot);
        self.tracker.wants(slot, least).any(is_listed)
            || pending.any(|it| matches!(&it.request, Request::Answered(it) if is_listed(&it.want)))
    }

    pub(super) fn handle_offers(
        &mut self,
        slot: PeerSlot,
        (offers, source): (&[Offer], Source),
        common: &mut Common,
        cx: &Context<'_>,
    ) {
        let (tracker, mut lookup) = self.split(common, cx);
        tracker.offer(slot, offers, source, &mut lookup, cx.clock.now);
    }

    pub(super) fn handle_deliveries(
        &mut self,
        slot: PeerSlot,
        packages: Vec<Package>,
        common: &mut Common,
        cx: &mut Context<'_>,
    ) -> Result<(), &'static str> {
        self.tracker.time_answers(slot, cx.clock.now);
        let (tracker, lookup) = self.split(common, cx);
        tracker.prefetch_owed(slot, packages.len(), &lookup);
        packages.into_iter().try_for_each(|package| {
            let answered = self.tracker.answer(slot, bytes_of(&package), cx.clock.now);
            let answered = answered.ok_or("a delivery that was not asked for")?;
            self.handle_answer(slot, (answered, package), common, cx)
        })
    }

    /// Each package counts as the answer to a request for its offer.
    pub(super) fn handle_eager(
        &mut self,
        slot: PeerSlot,
        packages: Vec<(Offer, Package, bool)>,
        common: &mut Common,
        cx: &mut Context<'_>,
    ) -> Result<(), &'static str> {
        packages.into_iter().try_for_each(|(offer, package, again)| {
            if package.is_empty() {
                return Err("an empty eager package");
            }
            let want = WantedOffer::new(offer, if again { Source::Again } else { Source::Fresh });
            let answered = self.tracker.take_eager(slot, want, bytes_of(&package), cx.clock.now);
            self.handle_answer(slot, (answered, package), common, cx)
        })
    }

    /// A push is judged beside the requests, and makes no offer wait.
    pub(super) fn handle_push(
        &mut self,
        slot: PeerSlot,
        (target, package): (&Tx, Package),
        common: &mut Common,
        cx: &mut Context<'_>,
    ) {
        let (id, bytes) = (common.neighbours[slot].salt().short_id(target), bytes_of(&package));
        let offer = Offer { id, feerate: Magnitude::MAX, size: Magnitude::of(bytes) };
        let want = WantedOffer::new(offer, Source::Pushed);
        common.stats.bodies += package.len() as u64;
        if !self.split(common, cx).1.is_held(slot, &want) {
            return self.submit(slot, Request::Pushed(want), (target, package), common, cx);
        }
        common.stats.duplicate_bodies += package.len() as u64;
        common.neighbours[slot].stats.wasted_bytes += bytes;
    }

    pub(super) fn handle_verdict(
        &mut self,
        verdict: Verdict,
        common: &mut Common,
        cx: &mut Context<'_>,
    ) {
        let now = cx.clock.now;
        let Origin::Gossip(link) = verdict.origin else { return };
        let pending = verdict.token.map(|token| self.take_pending(token));
        let want = pending.as_ref().map(|pending| pending.request.want());
        let prefix = want.map_or_else(|| prefix_of(verdict.target.txid()), |it| it.offer.id.prefix);
        let Some(slot) = common.neighbours.slot_of(link) else {
            if let Some(Pending { slot, request: Request::Answered(_) }) = pending {
                self.tracker.hold(slot, prefix, Moment::START);
            }
            return;
        };
        let result = match (&verdict.outcome, want) {
            (intake::Outcome::Accepted(accepted), _) => {
                self.note_accepted(slot, &verdict, accepted, want, common);
                if common.neighbours[slot].is_stranger() {
                    cx.outbox.credit(link, accepted.fee_gain_sat());
                }
                (if accepted.has_added() { Outcome::Pooled } else { Outcome::Duplicate }, None)
            }
            (intake::Outcome::Refused { refusal, lacks }, Some(want)) => {
                // The first copy would have been fetched, so an offer of it saves nothing.
                let is_known = common.inventory.refusals.contains(Fingerprint::of(&verdict.target));
                let result =
                    self.note_refused((slot, want), &verdict, (refusal, *lacks), common, cx);
                if result.0 != Outcome::Neutral {
                    *common.stats.refusals.entry(refusal.reason.as_str()).or_default() += 1;
                    common.neighbours[slot].stats.needless += u64::from(is_known);
                    common.neighbours[slot].stats.wasted_bytes += bytes_of(&verdict.txs);
                }
                result
            }
            (intake::Outcome::Refused { refusal, .. }, None) if !refusal.missing.is_empty() => {
                return;
            }
            (intake::Outcome::Invalid(refusal), _) => {
                *common.stats.refusals.entry(refusal.reason.as_str()).or_default() += 1;
                (Outcome::Useless, None)
            }
            (intake::Outcome::Dropped, Some(want)) => (Outcome::Useless, Some(want.question)),
            _ => (Outcome::Useless, None),
        };
        let (tracker, mut lookup) = self.split(common, cx);
        match (pending.map(|pending| pending.request), result) {
            (Some(Request::Answered(answered)), _) => {
                tracker.finish(slot, answered, result, &mut lookup, now);
            }
            (Some(Request::Pushed(want)), (_, Some(question))) => {
                // What it pays is not known, and it must not get ahead of the peer's real offers.
                let offer = Offer { feerate: lookup.floor(), ..want.offer };
                tracker.pursue(
                    slot,
                    WantedOffer::new(offer, want.source).asking(question),
                    &mut lookup,
                    now,
                );
            }
            (Some(Request::Pushed(_)), (Outcome::Pooled | Outcome::Duplicate, _)) => {
                common.neighbours.refund(slot, bytes_of(&verdict.txs));
            }
            (Some(Request::Pushed(_)), _) => {}
            (None, _) => tracker.end_hold(prefix),
        }
    }

    /// Asks again for the premature offers of each peer whose branch is no longer on its way.
    pub(super) fn recall_premature(&mut self, common: &Common, forks: &Forks) {
        for slot in self.premature.slots().iter() {
            if !self.premature[slot].is_empty()
                && !forks.awaits_branch_of(common.neighbours[slot].link)
            {
                for want in std::mem::take(&mut self.premature[slot]) {
                    self.tracker.enqueue(slot, want.asking(Question::Whole(Scope::Ancestors)));
                }
            }
        }
    }

    /// Does a slice of the tracker's work, and sends the requests that it has made.
    pub(super) fn work(&mut self, common: &mut Common, cx: &mut Context<'_>) {
        if self.tracker.has_work() {
            let (tracker, mut lookup) = self.split(common, cx);
            tracker.work(&mut lookup, cx.clock.now);
        }
        self.tracker.take_unsent(|slot, wants| {
            let mut wants = wants.peekable();
            while let Some(want) = wants.next() {
                let (id, whole_chunks) = (want.offer.id, want.source == Source::Sync);
                let message = match want.question {
                    Question::Fetch => {
                        let is_alike = |next: &&WantedOffer| {
                            next.question == Question::Fetch
                                && (next.source == Source::Sync) == whole_chunks
                        };
                        let alike = std::iter::from_fn(|| wants.next_if(is_alike));
                        let ids = [want].into_iter().chain(alike).map(|want| want.offer.id);
                        GossipMessage::Fetch { whole_chunks, ids: ids.take(MAX_ITEMS).collect() }
                    }
                    Question::Compare(scope, _) | Question::Whole(scope) => {
                        common.stats.completions += 1;
                        let refused = common
                            .inventory
                            .refusals
                            .find_any((id, common.neighbours[slot].salt()));
                        let known = refused.and_then(|refused| refused.relatives.as_ref());
                        let have = known.map_or_else(Vec::new, |known| match want.question {
                            Question::Whole(_) => known.bystanders(cx.pool),
                            _ => known.digests.to_vec(),
                        });
                        GossipMessage::Complete { id, scope, have }
                    }
                };
                common.send(slot, message, cx.outbox);
            }
        });
    }

    pub(super) fn has_work(&self) -> bool {
        self.tracker.has_work()
    }

    fn handle_answer(
        &mut self,
        slot: PeerSlot,
        (answered, package): (Answered, Package),
        common: &mut Common,
        cx: &mut Context<'_>,
    ) -> Result<(), &'static str> {
        let (WantedOffer { offer, question, .. }, salt) =
            (answered.want, common.neighbours[slot].salt());
        common.stats.bodies += package.len() as u64;
        // A peer may take a request for relatives to mean only those. Its orphan then follows them.
        let relative = package.last().filter(|_| question != Question::Fetch);
        let target = package.iter().find(|tx| salt.short_id(tx) == offer.id).or(relative).cloned();
        let result = match (question, target) {
            (Question::Compare(..), _) if package.is_empty() => (Outcome::Neutral, None),
            (Question::Compare(scope, _), _) => (Outcome::Neutral, Some(Question::Whole(scope))),
            // Another peer was quicker. In the intake it would only stand in the way of what is new.
            (Question::Fetch, Some(_))
                if self.split(common, cx).1.is_held(slot, &answered.want) =>
            {
                common.stats.duplicate_bodies += package.len() as u64;
                common.neighbours[slot].stats.wasted_bytes += bytes_of(&package);
                (Outcome::Duplicate, None)
            }
            (_, Some(target)) => {
                self.submit(slot, Request::Answered(answered), (&target, package), common, cx);
                return Ok(());
            }
            (_, None) => {
                common.stats.gone += 1;
                (Outcome::Useless, None)
            }
        };
        let (tracker, mut lookup) = self.split(common, cx);
        tracker.finish(slot, answered, result, &mut lookup, cx.clock.now);
        if result.0 == Outcome::Useless && !package.is_empty() {
            return Err("a delivery without the transaction asked for");
        }
        Ok(())
    }

    fn submit(
        &mut self,
        slot: PeerSlot,
        request: Request,
        (target, txs): (&Tx, Package),
        common: &Common,
        cx: &mut Context<'_>,
    ) {
        let link = common.neighbours[slot].link;
        let priority = match &request {
            Request::Answered(answered) => answered.want.offer.feerate.0.into(),
            Request::Pushed(_) => intake::PUSHED_PRIORITY,
        };
        let token = self.free_tokens.pop().unwrap_or_else(|| {
            self.pending.push(None);
            self.pending.len() - 1
        });
        self.pending[token] = Some(Pending { slot, request });
        let (origin, token, target) = (Origin::Gossip(link), token as u64, target.txid());
        cx.intake.submit(Arrival { origin, token, txs, target, priority }, cx.pool);
    }

    fn take_pending(&mut self, token: u64) -> Pending {
        self.free_tokens.push(token as usize);
        self.pending[token as usize].take().expect("each token gets one verdict")
    }

    fn note_accepted(
        &mut self,
        slot: PeerSlot,
        verdict: &Verdict,
        accepted: &Accepted,
        want: Option<WantedOffer>,
        common: &mut Common,
    ) {
        let source = want.map(|want| want.source);
        for (tx, member) in verdict.txs.iter().zip(&accepted.members) {
            if matches!(member.standing, Standing::Added | Standing::Swapped) {
                common.stats.accepted += 1;
                common.neighbours[slot].stats.accepted += 1;
            } else {
                common.stats.duplicate_bodies += 1;
                common.neighbours[slot].stats.wasted_bytes += u64::from(tx.size());
            }
            if member.chunk_feerate.is_some() && !matches!(member.standing, Standing::OtherWtxid(_))
            {
                let recent = common.inventory.recent.touch(Fingerprint::of(tx));
                recent.known.insert(slot);
                recent.again |= source == Some(Source::Again);
                recent.is_displaced = false;
            } else {
                common.inventory.refusals.insert_loser(tx);
            }
        }
        if let Some(WantedOffer { offer, source, .. }) = want {
            let feerate = if source == Source::Pushed { Magnitude(0) } else { offer.feerate };
            common.neighbours[slot].vouch(Offer { feerate, ..offer });
        }
    }

    /// Remembers a refusal, and says what to ask the same peer next.
    fn note_refused(
        &mut self,
        (slot, want): (PeerSlot, WantedOffer),
        verdict: &Verdict,
        (refusal, lacks): (&Refusal, Option<Scope>),
        common: &mut Common,
        cx: &Context<'_>,
    ) -> (Outcome, Option<Question>) {
        if let Some(txids) = self.undefended_txids.as_mut().filter(|it| it.len() < MAX_ITEMS) {
            txids.extend(verdict.txs.iter().map(|tx| prefix_of(tx.txid())));
        }
        if refusal.reason == Reason::MempoolMinFee {
            common.inventory.roomless_bytes += bytes_of(&verdict.txs);
        }
        let package = (&verdict.target, &verdict.txs[..]);
        let is_remembered =
            common.inventory.refusals.insert_judged(package, refusal, lacks, cx.pool);
        let is_answered = |scope| matches!(want.question, Question::Whole(asked) if asked >= scope);
        let scope = lacks.filter(|scope| !is_answered(*scope));
        let compare = |scope| {
            if is_remembered { Question::Compare(scope, 0) } else { Question::Whole(scope) }
        };
        let Some(missing) = refusal.missing.first() else {
            return (Outcome::Useless, scope.map(compare));
        };
        if cx.forks.awaits_branch_of(common.neighbours[slot].link)
            && self.premature[slot].len() < PREMATURE_WANTS
        {
            self.premature[slot].push(want);
            return (Outcome::Neutral, None);
        }
        // The intake tries an orphan again by itself when the parent is pooled.
        if let Some(has_come) = self.tracker.has_come(prefix_of(missing.txid))
            && want.source != Source::Pushed
        {
            let until = cx.clock.now + if has_come { MAX_WAIT } else { PARENT_WAIT };
            self.tracker.hold(slot, want.offer.id.prefix, until);
            return (Outcome::Neutral, scope.map(Question::Whole));
        }
        (Outcome::Useless, scope.map(Question::Whole))
    }

    fn split<'a>(
        &'a mut self,
        common: &'a mut Common,
        cx: &'a Context<'_>,
    ) -> (&'a mut Tracker, Lookup<'a>) {
        let lookup = Lookup {
            common,
            pool: cx.pool,
            forks: cx.forks,
            undefended_txids: self.undefended_txids.as_deref().unwrap_or_default(),
        };
        (&mut self.tracker, lookup)
    }

    #[cfg(test)]
    pub(super) fn assert_invariants(&self) {
        let pending = || self.pending.iter().flatten();
        assert_eq!(pending().count() + self.free_tokens.len(), self.pending.len());
        self.tracker.assert_invariants(pending().map(|it| (it.slot, it.request.want())));
    }
}

impl Request {
    fn want(&self) -> WantedOffer {
        match self {
            Self::Answered(answered) => answered.want,
            Self::Pushed(want) => *want,
        }
    }
}
