//! From deliveries to the pool, and what becomes of those that it refuses.

use ferro_chain::{Tx, Txid};
use ferro_pool::{Accepted, Options, Pool, Reason, Refusal, Standing};

use super::asks::Ask;
use super::fetching::{Source, Want};
use super::id::{Fingerprint, prefix_of};
use super::inventory::Grounds;
use super::message::{MAX_PACKAGE_TXS, bytes_of};
use super::neighbour::{Slot, SlotSet};
use super::parking::{Case, Obstacles};
use super::{Context, Gossip, Magnitude, Offer, Package, Scope};
use crate::CloseReason;

/// What judging a package in vain is charged, beside its bytes.
pub(super) const REFUSAL_COST_BYTES: u64 = 1024;
/// The same for a second try, which was our idea.
const RETRY_COST_BYTES: u64 = 128;
/// The pool's work on a refused package is charged too. At this rate a peer's whole budget buys
/// about three hundredths of a core.
pub(super) const OPS_PER_BYTE: u64 = 4;
/// At that rate, a costly signature that was checked in vain.
const SIGNATURE_COST_BYTES: u64 = 800;
/// What an accepted transaction earns back. It pays for 32 offers, so a peer that is first with a
/// fair share of the traffic can offer all of it, at any rate.
const ACCEPTED_CREDIT_BYTES: u64 = 64;
/// What an empty answer is charged.
const GONE_COST_BYTES: u64 = 32;
/// The parked packages judged in one turn, so that waking thousands holds nothing else up.
const RETRIES_PER_TURN: usize = 32;

impl Gossip {
    pub(super) fn handle_deliveries(
        &mut self,
        slot: Slot,
        packages: Vec<Package>,
        cx: &mut Context<'_>,
    ) -> Result<(), &'static str> {
        self.neighbours[slot].asks.time_answer(cx.clock.now);
        for package in packages {
            let ask =
                self.neighbours[slot].asks.pop().ok_or("a delivery that was not asked for")?;
            self.stats.bodies += package.len() as u64;
            match self.open_case(slot, &ask, package, cx)? {
                Some(case) => self.check(case, ask.want, cx),
                None => self.note_failure(ask.want.offer.id.prefix, slot, cx),
            }
        }
        self.ask_for_more(slot, cx);
        Ok(())
    }

    pub(super) fn judge_delivery(&mut self, case: Case, want: Want, cx: &mut Context<'_>) {
        if self.neighbours[case.owner].is_far_in_debt() {
            self.note_failure(want.offer.id.prefix, case.owner, cx);
        } else {
            self.judge(case, Some(want), cx);
        }
    }

    pub(super) fn handle_push(
        &mut self,
        slot: Slot,
        package: Package,
        cx: &mut Context<'_>,
    ) -> Result<(), &'static str> {
        let last = package.last().ok_or("an empty push")?;
        let (target, txid) = (Fingerprint::of(last), last.txid());
        self.stats.bodies += package.len() as u64;
        let salt = self.salt_of(slot);
        if !cx.is_ready {
            self.neighbours[slot].sweeps.note_missed(cx.clock.now);
        } else if !self.inventory.settles(
            (salt.shorten(target), salt),
            slot,
            Source::Fresh,
            cx.pool,
        ) {
            if let Some(accepted) = self.judge(Case::new(package, target, slot, false), None, cx) {
                self.pass_on(slot, txid, &accepted, cx);
            }
        } else {
            self.stats.duplicate_bodies += package.len() as u64;
            self.neighbours[slot].charge(bytes_of(&package), cx.clock.now);
        }
        Ok(())
    }

    /// Judges some of the parked packages whose obstacle has moved.
    pub(super) fn retry_woken(&mut self, cx: &mut Context<'_>) {
        for _ in 0..RETRIES_PER_TURN {
            let Some(case) = self.parking.take_woken() else { break };
            self.judge(case, None, cx);
        }
    }

    /// Works out what there is to judge in an answer.
    fn open_case(
        &mut self,
        slot: Slot,
        ask: &Ask,
        package: Package,
        cx: &mut Context<'_>,
    ) -> Result<Option<Case>, &'static str> {
        let offered @ (id, salt) = (ask.want.offer.id, self.salt_of(slot));
        if ask.completes {
            match self.parking.find_mut(offered) {
                Some(case) => case.exhausted.insert(slot),
                // The package has left meanwhile. If it was pushed out, it must be fetched anew.
                None => {
                    self.pursue(slot, ask.want, false, cx);
                    return Ok(None);
                }
            }
        }
        if package.is_empty() {
            if !ask.completes {
                self.stats.gone += 1;
                self.neighbours[slot].asks.note_gone();
            }
            self.neighbours[slot].charge(GONE_COST_BYTES, cx.clock.now);
            return Ok(None);
        }
        if ask.completes {
            return Ok(self.parking.take(offered).map(|case| case.merged(package, slot)));
        }
        let target = package.iter().map(Fingerprint::of).find(|tx| salt.shorten(*tx) == id);
        let target = target.ok_or("a delivery without the transaction asked for")?;
        Ok(Some(Case::new(package, target, slot, ask.want.source == Source::Again)))
    }

    /// Submits a case to the pool, and acts on the verdict. `want` is what was asked for, if the
    /// case has just been delivered.
    fn judge(
        &mut self,
        mut case: Case,
        want: Option<Want>,
        cx: &mut Context<'_>,
    ) -> Option<Accepted> {
        let (bytes, ops_before) = (bytes_of(&case.txs), cx.pool.spent_ops());
        let mut is_checked = std::mem::take(&mut case.is_checked);
        let mut verdict = submit(&case.txs, is_checked, cx);
        // Its parent may be one that only a rival branch has, and that cannot pay for itself.
        if verdict.as_ref().is_err_and(|refusal| !refusal.missing.is_empty())
            && case.inherit(|txs| self.ties.strays.add_ancestors(txs))
        {
            is_checked = false;
            verdict = submit(&case.txs, is_checked, cx);
        }
        // Relatives that were meant to help may be the trouble.
        if let Err(refusal) = &verdict
            && invalid_member(refusal).is_none()
            && case.keep_only_ancestors()
        {
            verdict = submit(&case.txs, is_checked, cx);
        }
        if is_checked && !verdict.as_ref().is_ok_and(Accepted::has_added) {
            let cost = SIGNATURE_COST_BYTES * cx.pool.costly_signatures(&case.txs) as u64;
            self.neighbours[case.owner].charge(cost, cx.clock.now);
        }
        match &verdict {
            Ok(accepted) => self.handle_accepted(&case, accepted, cx),
            Err(refusal) => {
                *self.stats.refusals.entry(refusal.reason.as_str()).or_default() += 1;
                let is_retry = case.retries > 0 && want.is_none();
                let cost = if is_retry { RETRY_COST_BYTES } else { REFUSAL_COST_BYTES + bytes };
                let work = (cx.pool.spent_ops() - ops_before) / OPS_PER_BYTE;
                self.neighbours[case.owner].charge(cost + work, cx.clock.now);
                self.handle_refused(case, refusal, want, cx);
            }
        }
        verdict.ok()
    }

    fn handle_accepted(&mut self, case: &Case, accepted: &Accepted, cx: &mut Context<'_>) {
        let neighbour = &mut self.neighbours[case.owner];
        for (tx, member) in case.txs.iter().zip(&accepted.members) {
            let fingerprint = Fingerprint::of(tx);
            if matches!(member.standing, Standing::Added | Standing::Swapped) {
                self.stats.accepted += 1;
                neighbour.stats.accepted += 1;
                neighbour.asks.reward();
                neighbour.waste.refund(ACCEPTED_CREDIT_BYTES);
            } else {
                self.stats.duplicate_bodies += 1;
                neighbour.charge(tx.size().into(), cx.clock.now);
            }
            if member.chunk_feerate.is_some() && !matches!(member.standing, Standing::OtherWtxid(_))
            {
                let recent = self.inventory.recent.touch(fingerprint);
                recent.known.insert(case.owner);
                recent.again |= case.again;
            } else {
                self.inventory.refuse(fingerprint, Grounds::Judged(Obstacles::default()));
            }
        }
        self.reassign(case.target.prefix, cx);
    }

    fn handle_refused(
        &mut self,
        mut case: Case,
        refusal: &Refusal,
        want: Option<Want>,
        cx: &mut Context<'_>,
    ) {
        let (owner, target) = (case.owner, case.target);
        self.hold_against_txids(&case.txs);
        if let Some(culprit) = invalid_member(refusal) {
            if case.was_sent_by_owner(culprit) {
                let offence = CloseReason::Misbehaved(refusal.reason.as_str());
                cx.outbox.close(self.neighbours[owner].link, offence);
            } else if let Some(want) = want {
                self.pursue(owner, want, false, cx);
            }
            return self.note_failure(target.prefix, owner, cx);
        }
        let missing = refusal.missing.first().map(|outpoint| outpoint.txid);
        if let Some(want) = want.filter(|_| missing.is_some())
            && let Some(orphans) = &mut self.neighbours[owner].early_orphans
        {
            orphans.note(want, cx.clock.now);
        }
        case.obstacles = Obstacles::of(refusal);
        cx.pool.note_loser(refusal);
        let scope = scope_for(&case.txs, refusal, cx.pool);
        if scope.is_none() {
            // The floor moves, and offers state their feerate, so it is not held against anything.
            match refusal.reason {
                Reason::MempoolMinFee => _ = self.inventory.recent.touch(target),
                _ => self.inventory.refuse(target, Grounds::Judged(case.obstacles)),
            }
        } else if scope > case.scope {
            case.exhausted = SlotSet::default();
        }
        case.scope = scope.and(scope.max(case.scope));
        let may_ask_owner = case.may_ask(owner);
        let want = want.unwrap_or_else(|| self.want_for(&case, cx.pool));
        if scope.is_some() || !case.obstacles.is_empty() || may_pass_with_time(refusal.reason) {
            self.parking.insert(case, cx.clock.now);
        }
        if may_ask_owner {
            let in_flight = missing.is_some_and(|txid| self.flights.contains_key(&prefix_of(txid)));
            self.note_incomplete(owner, want, in_flight, cx);
        } else {
            self.note_failure(target.prefix, owner, cx);
        }
    }

    /// Stands in for the offer of a package that was never offered.
    fn want_for(&self, case: &Case, pool: &Pool) -> Want {
        let id = self.salt_of(case.owner).shorten(case.target);
        let feerate = Magnitude::of_feerate(pool.floor());
        let offer = Offer { id, feerate, size: Magnitude::of(bytes_of(&case.txs)) };
        let source = if case.again { Source::Again } else { Source::Fresh };
        Want { offer, source, serial: self.wants_seen }
    }
}

/// Submits transactions that may be connected only through pooled ones, which nobody sends twice.
pub(super) fn submit(
    txs: &[Tx],
    skip_signatures: bool,
    cx: &mut Context<'_>,
) -> Result<Accepted, Refusal> {
    let options =
        Options { unix_s: cx.clock.unix_s().into(), skip_signatures, ..Options::default() };
    let verdict = cx.pool.submit(txs, cx.view, options);
    if !verdict.as_ref().is_err_and(|refusal| refusal.reason == Reason::PackageNotConnected) {
        return verdict;
    }
    let mut joined = txs.to_vec();
    let mut next = 0;
    while next < joined.len() && joined.len() <= MAX_PACKAGE_TXS {
        let parents: Vec<Txid> = joined[next].outpoints().map(|outpoint| outpoint.txid).collect();
        for parent in parents.iter().filter_map(|txid| cx.pool.tx(cx.pool.key_of(txid)?)) {
            if joined.iter().all(|tx| tx.txid() != parent.txid()) {
                joined.push(parent.clone());
            }
        }
        next += 1;
    }
    if joined.len() == txs.len() { verdict } else { cx.pool.submit(&joined, cx.view, options) }
}

/// Which relatives could change a refusal. A transaction with none is judged on its own bytes, so
/// only its refusal may be remembered against it. For any other, the next peer may hold better.
fn scope_for(txs: &[Tx], refusal: &Refusal, pool: &Pool) -> Option<Scope> {
    let has_pooled_parent =
        |tx: &Tx| tx.outpoints().any(|spent| pool.key_of(&spent.txid).is_some());
    if refusal.missing.is_empty() && txs.len() == 1 && !has_pooled_parent(&txs[0]) {
        None
    } else if refusal.reason.is_fee() {
        Some(Scope::Cluster)
    } else {
        Some(Scope::Ancestors)
    }
}

/// The member that is invalid on every node. A fault of the whole package is nobody's, since we may
/// have put the package together ourselves.
fn invalid_member(refusal: &Refusal) -> Option<Txid> {
    refusal.culprit.filter(|_| refusal.reason.sender_is_to_blame())
}

/// Whether the next block may cure a refusal.
fn may_pass_with_time(reason: Reason) -> bool {
    use Reason::{MempoolMinFee, NonBip68Final, NonFinal, PrematureCoinbaseSpend};
    matches!(reason, MempoolMinFee | NonFinal | NonBip68Final | PrematureCoinbaseSpend)
}
