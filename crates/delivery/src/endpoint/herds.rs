//! A builder's part in a herd. Each close enters by two builders, and those give it to all the others.
//!
//! So an operator uploads its herd twice and not forty times, and so does each builder. What is passed on is judged among
//! the rescues. Gossip would bring it last, and not at all while a block is being connected.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::iter::Peekable;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_relay::intake::{Arrival, Cargo, Origin, Verdict, receiving_ops};
use ferro_relay::{Budget, CloseReason, connected_parts};
use ferro_wire::carry::CarryMessage;
use ferro_wire::courier::{MAX_BATCH_TXS, Offers, ParcelId, start_of};
use ferro_wire::{LinkId, Moment};

use crate::Context;
use crate::carrier::{blameless, is_pooled};
use crate::contents::{BATCH_BYTES, LARGE_BYTES, parcel_cost_bytes};

/// What is sent to all others together, in bytes a second and at once. A builder's share of 15,000 closes is 12 MB. It
/// bounds what a bump loop makes us send, and gossip takes the rest.
const PASSED_BYTES: (u64, u64) = (2 << 20, 32 << 20);
/// The longest that a close waits for others to share its message.
const GATHERING: Duration = Duration::from_millis(20);
/// Marks the intake's tokens that are ours. The judge counts its own from 1.
const OURS: u64 = 1 << 63;

pub(crate) struct Herds {
    gathered: Offers,
    due_at: Moment,
    budget: Budget,
    /// How many copies the intake has of each part that others have passed on. Its queue bounds them.
    judging: BTreeMap<u64, u32>,
    pub passed_on: u64,
}

impl Herds {
    pub(super) fn new(now: Moment) -> Self {
        let budget = Budget::new(PASSED_BYTES.0, PASSED_BYTES.1, now);
        let (gathered, judging, passed_on) = Default::default();
        Self { gathered, due_at: Moment::NEVER, budget, judging, passed_on }
    }

    /// Takes what another builder has passed on.
    pub fn handle_passed(&mut self, link: LinkId, offers: &Offers, cx: &mut Context<'_>) {
        let origin = Origin::Carried(link, Cargo::Package);
        for (id, txs) in offers {
            if parcel_cost_bytes(txs.iter()) > LARGE_BYTES {
                return cx.outbox.close(link, CloseReason::Misbehaved("a large parcel in a herd"));
            } else if is_pooled(txs, cx.pool) {
                cx.intake.charge(origin, receiving_ops(txs), cx.now, cx.outbox);
                continue;
            }
            for part in connected_parts(txs) {
                let (token, target) = (token_of(&part[part.len() - 1]), part[0].txid());
                *self.judging.entry(token).or_default() += 1;
                let (txs, priority) = (part.into(), id.priority.0);
                cx.intake.submit(Arrival { origin, token, txs, target, priority }, cx.pool);
            }
        }
    }

    /// Returns whether the verdict is on one of those.
    pub(super) fn handle_verdict(&mut self, verdict: &Verdict) -> bool {
        let Some(token) = verdict.token.filter(|token| token & OURS != 0) else { return false };
        if let Entry::Occupied(mut copies) = self.judging.entry(token) {
            *copies.get_mut() -= 1;
            if *copies.get() == 0 {
                copies.remove();
            }
        }
        true
    }

    /// Whether a close is for us to pass on, if our pool takes it. One that another builder has passed on is not, or
    /// builders that are behind would send each other ever more copies.
    pub(super) fn is_ours_to_pass_on(&self, txs: &[Tx]) -> bool {
        !txs.iter().any(|tx| self.judging.contains_key(&token_of(tx)))
    }

    /// Passes on a close that has added to our pool, and so has paid for that.
    pub(super) fn gather(
        &mut self,
        (id, txs): (ParcelId, &[Tx]),
        origin: Origin,
        cx: &mut Context<'_>,
    ) {
        let txs = blameless(txs, origin, cx);
        if !txs.is_empty() && parcel_cost_bytes(txs.iter()) <= LARGE_BYTES {
            // Its serial is between its source and us.
            self.gathered.push((ParcelId { serial: 0, ..id }, txs));
            self.due_at = self.due_at.min(cx.now + GATHERING);
        }
    }

    pub(super) fn poll_timeout(&self) -> Moment {
        self.due_at
    }

    /// Sends what is due by these links to the other builders.
    pub(super) fn send_due(&mut self, links: impl Iterator<Item = LinkId>, cx: &mut Context<'_>) {
        if self.due_at <= cx.now {
            let gathered = std::mem::take(&mut self.gathered);
            self.due_at = Moment::NEVER;
            self.send(gathered, &Vec::from_iter(links), cx);
        }
    }

    /// Sends parcels that are not large, as far as the budget allows.
    pub(super) fn send(&mut self, parcels: Offers, links: &[LinkId], cx: &mut Context<'_>) {
        let mut parcels = parcels.into_iter().peekable();
        while parcels.peek().is_some() {
            let batch = next_batch(&mut parcels, |(_, txs)| txs);
            let count: usize = batch.iter().map(|(_, txs)| txs.len()).sum();
            let bytes: u64 = batch.iter().map(|(_, txs)| parcel_cost_bytes(txs.iter())).sum();
            if count <= MAX_BATCH_TXS && self.budget.try_spend(bytes * links.len() as u64, cx.now) {
                self.passed_on += batch.len() as u64;
                links.iter().for_each(|to| cx.outbox.send(*to, CarryMessage::Herd(batch.clone())));
            }
        }
    }
}

/// Takes as many parcels as fit one message, and at least one.
pub(super) fn next_batch<T>(
    parcels: &mut Peekable<impl Iterator<Item = T>>,
    txs_of: impl Fn(&T) -> &Arc<[Tx]>,
) -> Vec<T> {
    let (mut count, mut bytes) = (0, 0);
    let mut fits = |parcel: &T| {
        let (is_first, txs) = (count == 0, txs_of(parcel));
        (count, bytes) = (count + txs.len(), bytes + parcel_cost_bytes(txs.iter()));
        is_first || count <= MAX_BATCH_TXS && bytes <= BATCH_BYTES
    };
    Vec::from_iter(std::iter::from_fn(|| parcels.next_if(&mut fits)))
}

fn token_of(tx: &Tx) -> u64 {
    OURS | start_of(&tx.txid())
}
