//! Costly signatures are checked by jobs, between the delivery and the pool.
//!
//! A delivery that passes every other rule waits in its sender's line. Jobs take from the lines by
//! turns, and from each the package that pays best, so a rescue overtakes a backlog and no peer can
//! starve another. A child waits for its parent's verdict. What waits counts against its sender's
//! window, so a node that cannot keep up asks for less, and what it leaves is the cheapest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ferro_chain::{Tx, Txid};
use ferro_pool::{Pool, Signatures};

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
/// This many of them are the oldest, whatever they pay. Otherwise a peer could deliver a rescue first,
/// weighed down with cheap relatives, and keep it at the back of its own line for ever.
const OLDEST_PER_JOB: usize = 16;

/// Names a delivery. Tickets count up, and are never used twice.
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
    ticket: Ticket,
    case: Case,
    want: Want,
    /// The packages that spend from this one.
    followers: Vec<Ticket>,
}

/// A held package's place in its sender's line.
type Place = (Slot, Reverse<u64>, Ticket);

/// The check that a held package waits for.
struct Work {
    place: Place,
    signatures: Signatures,
    costly_count: usize,
}

#[derive(Default)]
pub(super) struct Checking {
    held: BTreeMap<Ticket, Held>,
    by_txid: BTreeMap<Txid, Ticket>,
    /// What no job has taken yet, oldest first and line by line.
    work: BTreeMap<Ticket, Work>,
    lines: BTreeSet<Place>,
    /// The peers that are still to have their turn in this round.
    round: SlotSet,
    running_jobs: usize,
    tickets_issued: u64,
}

impl Checking {
    /// The earlier package that one spends from, or the latest of several. Packages can be put
    /// together so that each spends from the other, and only one of them may wait.
    fn parent_of(&self, child: &Held, pool: &Pool) -> Option<Ticket> {
        if self.held.is_empty() {
            return None;
        }
        let txs = &child.case.txs;
        let spent = txs.iter().flat_map(Tx::outpoints).map(|outpoint| outpoint.txid);
        let outside = spent.filter(|txid| txs.iter().all(|tx| tx.txid() != *txid));
        let held = outside.filter_map(|txid| self.by_txid.get_key_value(&txid));
        held.filter(|&(txid, ticket)| *ticket < child.ticket && !pool.contains(txid))
            .map(|(_, ticket)| *ticket)
            .max()
    }

    /// The best package of the next peer that has any.
    fn take_turn(&mut self, present: SlotSet) -> Option<Work> {
        while !self.lines.is_empty() {
            let Some(slot) = self.round.iter().next() else {
                self.round = present;
                continue;
            };
            self.round.remove(slot);
            let line = (slot, Reverse(u64::MAX), Ticket(0))..=(slot, Reverse(0), Ticket(u64::MAX));
            if let Some((_, _, ticket)) = self.lines.extract_if(line, |_| true).next() {
                return self.work.remove(&ticket);
            }
        }
        None
    }

    fn take_oldest(&mut self) -> Option<Work> {
        let (_, work) = self.work.pop_first()?;
        self.lines.remove(&work.place);
        Some(work)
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
        while total < SIGNATURES_PER_JOB {
            let next = if total < OLDEST_PER_JOB {
                checking.take_oldest()
            } else {
                checking.take_turn(self.neighbours.present())
            };
            let Some(Work { place: (_, _, ticket), signatures, costly_count }) = next else {
                break;
            };
            batch.push((ticket, signatures));
            total += costly_count;
        }
        checking.running_jobs += 1;
        Some(SignatureJob(batch))
    }

    /// Judges the packages that a job has checked, and asks their senders for more.
    pub fn handle_checked(&mut self, outcome: SignatureOutcome, cx: &mut Context<'_>) {
        self.checking.running_jobs -= 1;
        let mut senders = SlotSet::default();
        for (ticket, is_valid) in outcome.0 {
            let Some(Held { mut case, want, followers, .. }) = self.release(ticket) else {
                continue;
            };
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
        let ticket = Ticket(self.checking.tickets_issued);
        self.judge_or_hold(Held { ticket, case, want, followers: Vec::new() }, cx);
    }

    /// Returns the followers if the package has had its verdict.
    fn judge_or_hold(&mut self, held: Held, cx: &mut Context<'_>) -> Vec<Ticket> {
        let (txs, owner) = (&held.case.txs, held.case.owner);
        let costly_count = cx.pool.costly_signatures(txs);
        let sender = &self.neighbours[owner];
        let may_wait = || sender.asks.may_hold() && !sender.is_far_in_debt();
        if let Some(parent) = self.checking.parent_of(&held, cx.pool).filter(|_| may_wait()) {
            let ticket = self.hold(held);
            let parent = self.checking.held.get_mut(&parent).expect("txids leave with their case");
            parent.followers.push(ticket);
            return Vec::new();
        }
        if costly_count > 0 && may_wait() {
            let ops_before = cx.pool.spent_ops();
            if let Some(signatures) = cx.pool.unchecked_signatures(txs, cx.view) {
                let ticket = self.hold(held);
                let place = (owner, Reverse(sat_per_kvb(signatures.feerate())), ticket);
                self.checking.lines.insert(place);
                self.checking.work.insert(ticket, Work { place, signatures, costly_count });
                return Vec::new();
            }
            let work = (cx.pool.spent_ops() - ops_before) / OPS_PER_BYTE;
            self.neighbours[owner].charge(work, cx.clock.now);
        }
        self.judge_delivery(held.case, held.want, cx);
        held.followers
    }

    /// Drops what a peer has waiting, and asks others for it.
    pub(super) fn drop_held(&mut self, slot: Slot, cx: &mut Context<'_>) {
        self.checking.lines.retain(|place| place.0 != slot);
        self.checking.work.retain(|_, work| work.place.0 != slot);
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
            ready.extend(self.judge_or_hold(held, cx));
        }
    }

    fn hold(&mut self, held: Held) -> Ticket {
        let (checking, ticket) = (&mut self.checking, held.ticket);
        self.neighbours[held.case.owner].asks.hold(bytes_of(&held.case.txs));
        checking.by_txid.extend(held.case.txs.iter().map(|tx| (tx.txid(), ticket)));
        checking.held.insert(ticket, held);
        ticket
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
