//! Builders give a fellow the rescues that it has missed, as soon as a cut heals or it has restarted.
//!
//! Their sources would take too long: among thousands, one hears of the return only after many seconds, and then has
//! to ask first. Pool sync and the other side's blocks bring a rescue among a hundred thousand payments.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_relay::Budget;
use ferro_relay::heartbeats::bit_of;
use ferro_wire::courier::{BuilderSet, start_of};
use ferro_wire::{LinkId, Moment};

use crate::Context;
use crate::builders::positions;
use crate::contents::{LARGE_BYTES, is_of_a_contract, parcel_cost_bytes};

/// A builder that has not said on its own link for this long that it is ready has been *absent*.
const ABSENT: Duration = Duration::from_secs(8);
/// What came this long before its last word may not have reached it.
const IN_FLIGHT: Duration = Duration::from_secs(2);
/// The rescues that are kept while a builder is dead: about 30,000, for as long as their sources keep confirmed ones.
const KEPT: (u64, Duration) = (12 << 20, Duration::from_secs(300));
/// Those of them that the pool had already, in bytes a second and at once. Anyone can offer such, to push out the rest.
const UNPAID_BYTES: (u64, u64) = (128 << 10, 1 << 20);
/// The builders that send each rescue.
const COPIES: usize = 2;

pub(crate) struct Absences {
    own: BuilderSet,
    /// By their positions.
    fellows: BTreeMap<u16, Fellow>,
    /// Oldest first, and the sum of their sizes.
    rescues: VecDeque<(Moment, Arc<[Tx]>)>,
    bytes: u64,
    /// Their names, each with whether it is of a herd and has entered here. Then the others do not keep it.
    names: BTreeMap<u64, bool>,
    unpaid: Budget,
    /// Those that are back, each with its link and its absence.
    returned: Vec<(LinkId, [Moment; 2])>,
}

struct Fellow {
    heard_at: Moment,
    last_absence: [Moment; 2],
}

impl Absences {
    pub(super) fn new(own: BuilderSet, now: Moment) -> Self {
        let (fellows, rescues, names, bytes, returned) = Default::default();
        let unpaid = Budget::new(UNPAID_BYTES.0, UNPAID_BYTES.1, now);
        Self { own, fellows, rescues, names, bytes, unpaid, returned }
    }

    /// Keeps what our pool has of a rescue that a courier or a carrier has brought.
    pub(super) fn note(&mut self, txs: &[Tx], has_paid: bool, cx: &Context<'_>) {
        // During a cut, couriers and searches bring ten times as many payments as rescues.
        if self.fellows.is_empty() || !is_of_a_contract(txs) {
            return;
        }
        let txs = Vec::from_iter(txs.iter().filter_map(|tx| cx.pool.twin_of(tx)).cloned());
        let bytes = parcel_cost_bytes(txs.iter());
        if !txs.is_empty()
            && bytes <= LARGE_BYTES
            && !self.names.contains_key(&name_of(&txs))
            && (has_paid || self.unpaid.try_spend(bytes, cx.now))
        {
            self.names.insert(name_of(&txs), false);
            self.bytes += bytes;
            self.rescues.push_back((cx.now, txs.into()));
            self.drop_before(cx.now.earlier_by(KEPT.1));
        }
    }

    /// One that has been noted is for us to send, whatever our share is.
    pub(super) fn note_entry(&mut self, txs: &[Tx]) {
        self.names.entry(name_of(txs)).and_modify(|has_entered| *has_entered = true);
    }

    /// A builder has said on this link that it is ready.
    pub fn handle_ready(&mut self, builder: u16, link: LinkId, now: Moment) {
        let new = Fellow { heard_at: now, last_absence: [now; 2] };
        let fellow = self.fellows.entry(builder).or_insert(new);
        let since = std::mem::replace(&mut fellow.heard_at, now);
        if now - since >= ABSENT {
            fellow.last_absence = [since, now];
            self.returned.push((link, [since, now]));
        }
        let heard = self.fellows.values().map(|fellow| fellow.heard_at);
        let owed = self.returned.iter().map(|(_, [since, _])| *since);
        self.drop_before(heard.chain(owed).fold(now, Moment::min).earlier_by(IN_FLIGHT));
    }

    pub(super) fn has_work(&self) -> bool {
        !self.returned.is_empty()
    }

    /// The link to one that is back, and our share of what it has missed. That leaves out what has been replaced.
    pub(super) fn poll(&mut self, cx: &Context<'_>) -> Option<(LinkId, Vec<Arc<[Tx]>>)> {
        let (link, [since, until]) = self.returned.pop()?;
        let side = Vec::from_iter(positions(self.present_at(since + (until - since) / 2)));
        let place = side.iter().position(|builder| bit_of(*builder) == self.own)?;
        let is_ours = |txs: &[Tx]| {
            let name = name_of(txs);
            self.names[&name] || (name as usize % side.len() + place) % side.len() < COPIES
        };
        let stands = |tx: &Tx| {
            cx.pool.contains(&tx.txid()) || cx.view.confirmed_height(&tx.txid()).is_some()
        };
        let missed = self.rescues.iter().filter(|(at, _)| since.earlier_by(IN_FLIGHT) <= *at);
        let share = missed.map(|(_, txs)| txs).filter(|txs| is_ours(txs) && txs.iter().all(stands));
        Some((link, share.cloned().collect()))
    }

    /// The builders on our side at that time. They have seen the same, so they agree on each other's shares.
    fn present_at(&self, at: Moment) -> BuilderSet {
        let present = self.fellows.iter().filter(|(_, Fellow { heard_at, last_absence })| {
            at <= *heard_at && !(last_absence[0]..last_absence[1]).contains(&at)
        });
        present.fold(self.own, |all, (builder, _)| all | bit_of(*builder))
    }

    fn drop_before(&mut self, then: Moment) {
        while let Some((_, txs)) =
            self.rescues.pop_front_if(|(at, _)| *at < then || self.bytes > KEPT.0)
        {
            self.names.remove(&name_of(&txs));
            self.bytes -= parcel_cost_bytes(txs.iter());
        }
    }
}

/// It is the same in whatever order the transactions are.
fn name_of(txs: &[Tx]) -> u64 {
    txs.iter().fold(0, |name, tx| name ^ start_of(&tx.txid()))
}
