//! Costly signatures are checked by jobs, between the delivery and the pool.
//!
//! A delivery that passes every other rule waits in its sender's line. Jobs take from the lines by
//! turns, and from each the package that pays best, so a rescue overtakes a backlog and no peer can
//! starve another. A child waits for its parent's verdict. What waits counts against its sender's
//! window, so a node that cannot keep up asks for less, and what it leaves is the cheapest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use ferro_chain::{Tx, Txid};
use ferro_pool::Signatures;

use super::fetching::Want;
use super::id::sat_per_kvb;
use super::judging::OPS_PER_BYTE;
use super::message::bytes_of;
use super::neighbour::{Slot, SlotSet};
use super::parking::Case;
use super::{Context, Gossip};

/// Enough to keep four workers busy between two turns of the main loop, and few enough that a
/// rescue or a block is not kept waiting behind them.
const MAX_RUNNING_JOBS: usize = 8;
/// A job is full at this many signatures: about three milliseconds.
const SIGNATURES_PER_JOB: usize = 64;

/// Names a delivery for as long as it waits. Tickets count up, in the order of arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Ticket(u64);

/// Signatures to check, on any thread.
#[derive(Debug)]
pub struct SignatureJob(Vec<(Ticket, Signatures)>);

/// What a [`SignatureJob`] found.
#[derive(Debug)]
pub struct SignatureOutcome(Vec<(Ticket, bool)>);

impl SignatureJob {
    /// How many packages it checks.
    pub fn package_count(&self) -> u64 {
        self.0.len() as u64
    }

    /// Does the work.
    pub fn run(self) -> SignatureOutcome {
        SignatureOutcome(self.0.iter().map(|(ticket, it)| (*ticket, it.are_valid())).collect())
    }
}

/// A delivery that waits for a job, or for its parent.
struct Held {
    case: Case,
    want: Want,
    /// The packages that spend from this one.
    followers: Vec<Ticket>,
}

/// A held package's place in its sender's line.
type Place = (Slot, Reverse<u64>, Ticket);

#[derive(Default)]
pub(super) struct Checking {
    held: BTreeMap<Ticket, Held>,
    by_txid: BTreeMap<Txid, Ticket>,
    /// Each with the number of its costly signatures.
    lines: BTreeMap<Place, (Signatures, usize)>,
    /// The peers that are still to have their turn in this round.
    round: SlotSet,
    running_jobs: usize,
    tickets_issued: u64,
}

impl Checking {
    /// The held package that `txs` spends from, or the latest of several. Only one that came before
    /// `ticket` counts, or two packages that spend from each other would take turns for ever.
    fn parent_of(&self, txs: &[Tx], ticket: Ticket) -> Option<Ticket> {
        if self.held.is_empty() {
            return None;
        }
        let spent = txs.iter().flat_map(Tx::outpoints).map(|outpoint| outpoint.txid);
        let outside = spent.filter(|txid| txs.iter().all(|tx| tx.txid() != *txid));
        let parents = outside.filter_map(|txid| self.by_txid.get(&txid).copied());
        parents.filter(|parent| *parent < ticket).max()
    }

    /// The best package of the next peer that has any.
    fn take_turn(&mut self, present: SlotSet) -> Option<(Ticket, (Signatures, usize))> {
        while !self.lines.is_empty() {
            let Some(slot) = self.round.iter().next() else {
                self.round = present;
                continue;
            };
            self.round.remove(slot);
            let line = (slot, Reverse(u64::MAX), Ticket(0))..=(slot, Reverse(0), Ticket(u64::MAX));
            if let Some((place, work)) = self.lines.extract_if(line, |_, _| true).next() {
                return Some((place.2, work));
            }
        }
        None
    }
}

impl Gossip {
    /// Takes the next job. Its outcome must come back to [`handle_checked`](Self::handle_checked).
    pub fn poll_job(&mut self) -> Option<SignatureJob> {
        let checking = &mut self.checking;
        if checking.lines.is_empty() || checking.running_jobs == MAX_RUNNING_JOBS {
            return None;
        }
        let (mut batch, mut total) = (Vec::new(), 0);
        while total < SIGNATURES_PER_JOB
            && let Some((ticket, (signatures, count))) =
                checking.take_turn(self.neighbours.present())
        {
            batch.push((ticket, signatures));
            total += count;
        }
        checking.running_jobs += 1;
        Some(SignatureJob(batch))
    }

    /// Judges the packages that a job has checked, and asks their senders for more.
    pub fn handle_checked(&mut self, outcome: SignatureOutcome, cx: &mut Context<'_>) {
        self.checking.running_jobs -= 1;
        let mut senders = SlotSet::default();
        for (ticket, is_valid) in outcome.0 {
            let Some(Held { mut case, want, followers }) = self.release(ticket) else { continue };
            senders.insert(case.owner);
            // A bad signature is checked once more, by the pool, which names the culprit.
            case.is_checked = is_valid;
            self.judge_delivery(case, want, cx);
            self.resume(followers, cx);
        }
        for slot in senders.iter() {
            self.ask_for_more(slot, cx);
            self.pause_if_in_debt(slot, cx);
        }
        self.flush(cx);
    }

    /// Judges a delivery at once if that is cheap, and otherwise holds it.
    pub(super) fn check(&mut self, case: Case, want: Want, cx: &mut Context<'_>) {
        self.checking.tickets_issued += 1;
        self.check_as(Ticket(self.checking.tickets_issued), case, want, cx);
    }

    fn check_as(&mut self, ticket: Ticket, case: Case, want: Want, cx: &mut Context<'_>) {
        let (count, parent) =
            (cx.pool.costly_signatures(&case.txs), self.checking.parent_of(&case.txs, ticket));
        let sender = &self.neighbours[case.owner];
        let may_wait = || sender.asks.may_hold() && !sender.is_far_in_debt();
        if (count == 0 && parent.is_none()) || !may_wait() {
            return self.judge_delivery(case, want, cx);
        }
        if let Some(parent) = parent {
            self.hold(ticket, case, want);
            let parent = self.checking.held.get_mut(&parent).expect("txids leave with their case");
            return parent.followers.push(ticket);
        }
        let ops_before = cx.pool.spent_ops();
        let Some(signatures) = cx.pool.unchecked_signatures(&case.txs, cx.view) else {
            let work = (cx.pool.spent_ops() - ops_before) / OPS_PER_BYTE;
            self.neighbours[case.owner].charge(work, cx.clock.now);
            return self.judge_delivery(case, want, cx);
        };
        let (owner, rank) = (case.owner, Reverse(sat_per_kvb(signatures.feerate())));
        self.hold(ticket, case, want);
        self.checking.lines.insert((owner, rank, ticket), (signatures, count));
    }

    /// Drops what a peer has waiting, and asks others for it.
    pub(super) fn drop_held(&mut self, slot: Slot, cx: &mut Context<'_>) {
        self.checking.lines.retain(|place, _| place.0 != slot);
        let its = self.checking.held.iter().filter(|(_, held)| held.case.owner == slot);
        let tickets: Vec<Ticket> = its.map(|(ticket, _)| *ticket).collect();
        let dropped: Vec<Held> = tickets.into_iter().filter_map(|it| self.release(it)).collect();
        for held in dropped {
            self.note_failure(held.want.offer.id.prefix, slot, cx);
            self.resume(held.followers, cx);
        }
    }

    /// Moves on the packages whose parent has had its verdict.
    fn resume(&mut self, followers: Vec<Ticket>, cx: &mut Context<'_>) {
        let mut ready = VecDeque::from(followers);
        while let Some(ticket) = ready.pop_front() {
            let Some(held) = self.release(ticket) else { continue };
            self.check_as(ticket, held.case, held.want, cx);
            match self.checking.held.get_mut(&ticket) {
                Some(still_held) => still_held.followers = held.followers,
                None => ready.extend(held.followers),
            }
        }
    }

    fn hold(&mut self, ticket: Ticket, case: Case, want: Want) {
        let checking = &mut self.checking;
        self.neighbours[case.owner].asks.hold(bytes_of(&case.txs));
        checking.by_txid.extend(case.txs.iter().map(|tx| (tx.txid(), ticket)));
        checking.held.insert(ticket, Held { case, want, followers: Vec::new() });
    }

    fn release(&mut self, ticket: Ticket) -> Option<Held> {
        let held = self.checking.held.remove(&ticket)?;
        for tx in &held.case.txs {
            if self.checking.by_txid.get(&tx.txid()) == Some(&ticket) {
                self.checking.by_txid.remove(&tx.txid());
            }
        }
        if self.neighbours.present().contains(held.case.owner) {
            self.neighbours[held.case.owner].asks.release(bytes_of(&held.case.txs));
        }
        Some(held)
    }
}
