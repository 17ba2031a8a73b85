//! Promise 6: a saved package that the pool drops comes back as soon as it is acceptable again.
//!
//! A refusal depends on little: the clusters that the package joins or displaces, the floor, and
//! the tip. So a refused record is parked under exactly those, and costs nothing until one moves.

use std::collections::BTreeSet;

use ferro_chain::{Tx, Txid};
use ferro_pool::{AddCause, Change, Options, Pool, Reason, Refusal, RemoveCause};
use ferro_relay::Moment;
use ferro_relay::courier::connected_parts;

use super::agenda::Obstacle;
use super::record::State;
use super::shelf::Slot;
use super::{Context, Effect, EventKind, Saved};

/// After this many refusals in a row, a record no longer answers each change at once.
const PROMPT_OFFERS: u8 = 4;
/// A record that faces more transactions than this is offered in turn instead of watching them all,
/// so that a pin of 6,400 cannot take that much memory for each of its victims.
const MAX_WATCHED: usize = 256;

impl Saved {
    pub(crate) fn handle_pool_change(&mut self, change: &Change, pool: &Pool, now: Moment) {
        if self.shelf.is_empty() {
            return;
        }
        match change {
            Change::Added { .. } if !self.agenda.has_watchers() => {}
            Change::Added { key, tx, cause } => {
                // What a reorganization returns may be the parent of something that is watched.
                if *cause == AddCause::Returned {
                    for child in pool.descendants(*key).filter_map(|key| pool.tx(key)) {
                        self.wake_watchers(&child.txid(), now);
                    }
                }
                // Whatever waits is parked under its own txids too.
                self.wake_watchers(&tx.txid(), now);
                for outpoint in tx.outpoints() {
                    self.wake_watchers(&outpoint.txid, now);
                    // Even a new rival can help: a replacement needs no room in a full pool.
                    for slot in self.shelf.spenders(&outpoint) {
                        self.wake(slot, now);
                    }
                }
            }
            // The block has been seen already, and a swap is followed by its other half.
            Change::Removed {
                cause: RemoveCause::Confirmed | RemoveCause::WitnessSwapped, ..
            } => {}
            Change::Removed { tx, .. } => {
                for slot in self.shelf.holders(&tx.txid()) {
                    let record = &mut self.shelf[slot];
                    if record.is_open() && !std::mem::replace(&mut record.is_out, true) {
                        self.emit(slot, EventKind::Displaced(tx.txid()));
                    }
                    if self.shelf[slot].state == State::Pooled {
                        self.set_state(slot, State::Waiting);
                        self.wake(slot, now);
                    }
                }
                self.wake_watchers(&tx.txid(), now);
                self.agenda.handle_room();
            }
        }
    }

    pub(super) fn wake_watchers(&mut self, txid: &Txid, now: Moment) {
        if self.agenda.has_watchers() {
            for slot in self.agenda.watchers(txid) {
                self.wake(slot, now);
            }
        }
    }

    /// Gives a waiting record another turn.
    pub(super) fn wake(&mut self, slot: Slot, now: Moment) {
        let record = &self.shelf[slot];
        if record.state != State::Waiting || !self.settings.restore {
            return;
        }
        if record.refusals < PROMPT_OFFERS {
            self.set_state(slot, State::Due);
        } else {
            self.agenda.defer(slot, now);
        }
    }

    /// Offers a record to the pool, and leaves it pooled, parked or settled.
    pub(super) fn offer(&mut self, slot: Slot, cx: &mut Context<'_>) {
        let (slot, earlier_rung) = (self.review(slot, cx), slot);
        let is_first_look = matches!(self.shelf[slot].state, State::Unjudged { .. });
        if is_first_look && !self.judge(slot, cx.chain) {
            return;
        }
        self.set_state(slot, State::Due);
        // A reorganization may have come while the node was down and its chain was wiped.
        self.adopt_pooled_ancestors(slot, cx.pool);
        if is_first_look {
            self.hand_over(slot, if slot == earlier_rung { Effect::Resume } else { Effect::Send });
        }
        let was_pooled = self.shelf[slot].is_pooled(cx.pool);
        let mut obstacle = Obstacle::default();
        let mut refused = None;
        // Parts that no unconfirmed transaction joins do not wait for each other.
        for part in connected_parts(&self.shelf[slot].txs).into_iter().filter(|_| !was_pooled) {
            let options = Options { unix_s: cx.clock.unix_s().into(), ..Options::default() };
            if let Err(refusal) = cx.pool.submit(&part, cx.chain, options) {
                if must_confirm_in_turns(refusal.reason) {
                    offer_front(&part, options, cx);
                    obstacle.next_block = true;
                }
                add_obstacle(&mut obstacle, &part, &refusal, cx.pool);
                refused = Some(refusal);
            }
        }
        match refused {
            Some(refusal) => self.park(slot, obstacle, refusal, cx.clock.now),
            // If this admission evicted an older member, the pool's log has yet to tell us.
            None => self.mark_pooled(slot, !was_pooled && slot == earlier_rung),
        }
    }

    fn mark_pooled(&mut self, slot: Slot, was_readmitted: bool) {
        self.set_state(slot, State::Pooled);
        self.shelf[slot].refusals = 0;
        self.tell_of_return(slot, was_readmitted);
    }

    /// Does what follows from a record's being in the pool, if it was last known to be out.
    pub(super) fn tell_of_return(&mut self, slot: Slot, was_readmitted: bool) {
        let record = &mut self.shelf[slot];
        let was_out = std::mem::take(&mut record.is_out);
        if was_out {
            self.effects.extend(record.parcel().map(Effect::Retry));
        }
        // Our peers have heard of it before. They may have dropped it, even while we were down.
        if was_readmitted {
            self.effects.push_back(Effect::Reoffer(record.txs.clone()));
        }
        if was_out || was_readmitted {
            self.emit(slot, EventKind::Restored);
        }
    }

    fn park(&mut self, slot: Slot, mut obstacle: Obstacle, refusal: Refusal, now: Moment) {
        self.set_state(slot, State::Waiting);
        let record = &mut self.shelf[slot];
        (record.refusals, record.is_out) = (record.refusals.saturating_add(1), true);
        obstacle.txids.extend(record.txs.iter().map(Tx::txid));
        if record.refusals == 1 {
            self.emit(slot, EventKind::Waiting(Box::new(refusal)));
        }
        match self.settings.restore {
            true if obstacle.txids.len() > MAX_WATCHED => self.agenda.defer(slot, now),
            true => self.agenda.park(slot, &obstacle),
            false => {}
        }
    }
}

/// Whether no pool can hold all of what was refused. A reorganization makes such a record, when it
/// undoes ancestors that had confirmed over several blocks.
fn must_confirm_in_turns(reason: Reason) -> bool {
    matches!(
        reason,
        Reason::PackageTooManyTransactions
            | Reason::PackageTooLarge
            | Reason::TooLargeCluster
            | Reason::NonBip68Final
    )
}

/// Offers the oldest of `txs`, fewer each time until the pool takes them. If nobody else has these,
/// the rest would wait for ever.
fn offer_front(txs: &[Tx], options: Options, cx: &mut Context<'_>) {
    let mut rest: BTreeSet<Txid> = txs.iter().map(Tx::txid).collect();
    let mut take_oldest = || {
        let is_next = |tx: &&Tx| {
            rest.contains(&tx.txid()) && tx.outpoints().all(|coin| !rest.contains(&coin.txid))
        };
        let tx = txs.iter().rfind(is_next)?;
        rest.remove(&tx.txid());
        Some(tx.clone())
    };
    let most = cx.pool.limits().cluster_txs.min(txs.len() - 1);
    let mut front: Vec<Tx> = (0..most).map_while(|_| take_oldest()).collect();
    while !front.iter().all(|tx| cx.pool.contains(&tx.txid())) {
        for part in connected_parts(&front) {
            // The client is told of the refusal of the whole.
            let _ = cx.pool.submit(&part, cx.chain, options);
        }
        front.truncate(front.len() * 3 / 4);
    }
}

fn add_obstacle(obstacle: &mut Obstacle, txs: &[Tx], refusal: &Refusal, pool: &Pool) {
    match refusal.reason {
        // Under the minimum, no floor is low enough: only relatives can help.
        Reason::MempoolMinFee => {
            obstacle.floor = obstacle.floor.max(refusal.feerate.map(Into::into))
        }
        Reason::NonFinal | Reason::NonBip68Final | Reason::PrematureCoinbaseSpend => {
            obstacle.next_block = true;
        }
        _ => {}
    }
    obstacle.txids.extend(refusal.missing.iter().map(|outpoint| outpoint.txid));
    // Each pooled member is the spender of its own inputs, so this finds relatives and rivals alike.
    for outpoint in txs.iter().flat_map(Tx::outpoints) {
        for key in [pool.spender(&outpoint), pool.key_of(&outpoint.txid)].into_iter().flatten() {
            let is_new = pool.tx(key).is_some_and(|tx| !obstacle.txids.contains(&tx.txid()));
            if is_new && obstacle.txids.len() <= MAX_WATCHED {
                let cluster = pool.cluster_of(key).filter_map(|key| pool.tx(key));
                obstacle.txids.extend(cluster.map(Tx::txid));
            }
        }
    }
}
