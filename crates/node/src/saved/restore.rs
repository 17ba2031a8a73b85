//! Promise 6: a saved package that the pool drops comes back as soon as it is acceptable again.
//!
//! A refusal depends on little: the clusters that the package joins or displaces, the floor, and
//! the tip. So a refused record is parked under exactly those, and costs nothing until one moves.

use ferro_chain::{Tx, Txid};
use ferro_pool::{Change, Options, Pool, Reason, Refusal, RemoveCause};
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
    pub(crate) fn handle_pool_change(&mut self, change: &Change, now: Moment) {
        if self.shelf.is_empty() {
            return;
        }
        match change {
            Change::Added { .. } if !self.agenda.has_watchers() => {}
            Change::Added { tx, .. } => {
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
                    if self.shelf[slot].state == State::Pooled {
                        self.emit(slot, EventKind::Displaced(tx.txid()));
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
        let is_first_look = matches!(self.shelf[slot].state, State::Unjudged { .. });
        if is_first_look && !self.judge(slot, cx.chain) {
            return;
        }
        self.set_state(slot, State::Due);
        let was_pooled = self.shelf[slot].is_pooled(cx.pool);
        let mut obstacle = Obstacle::default();
        let mut refused = None;
        // Parts that no unconfirmed transaction joins do not wait for each other.
        for part in connected_parts(&self.shelf[slot].txs).into_iter().filter(|_| !was_pooled) {
            let options = Options { unix_s: cx.clock.unix_s().into(), ..Options::default() };
            if let Err(refusal) = cx.pool.submit(&part, cx.chain, options) {
                add_obstacle(&mut obstacle, &part, &refusal, cx.pool);
                refused = Some(refusal);
            }
        }
        let record = &mut self.shelf[slot];
        let earlier_refusals = std::mem::take(&mut record.refusals);
        let Some(refusal) = refused else {
            // If this admission evicted an older member, the pool's log has yet to tell us.
            self.set_state(slot, State::Pooled);
            if !was_pooled || !is_first_look {
                self.emit(slot, EventKind::Restored);
            }
            // Our peers have heard of it before, and dropped it as we did.
            if !was_pooled && !is_first_look {
                self.effects.push_back(Effect::Reoffer(self.shelf[slot].txs.clone()));
            }
            return;
        };
        record.refusals = earlier_refusals.saturating_add(1);
        obstacle.txids.extend(record.txs.iter().map(Tx::txid));
        self.set_state(slot, State::Waiting);
        if obstacle.txids.len() > MAX_WATCHED {
            self.agenda.defer(slot, cx.clock.now);
        } else if self.settings.restore {
            self.agenda.park(slot, &obstacle);
        }
        if earlier_refusals == 0 {
            self.emit(slot, EventKind::Waiting(Box::new(refusal)));
        }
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
