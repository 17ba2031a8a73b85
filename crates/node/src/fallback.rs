//! A node with no honest path to a builder sends its wallets' payments by courier after all.

use std::collections::VecDeque;
use std::time::Duration;

use ferro_chain::{Tx, Txid};
use ferro_linearize::FeeRate;
use ferro_relay::courier::{Arrivals, DeliveryMonitor, ParcelId};
use ferro_relay::{LinkId, Moment};

use crate::{Node, Submission};

/// Saved packages number their parcels from zero, and payments from here.
const FIRST_SERIAL: u64 = 1 << 62;
/// How often a payment's receipts are looked at. Once one builder has it, gossip takes it to the rest.
const CARRIED_FOR: Duration = Duration::from_secs(30);
/// The payments that it looks after at once, so that they never crowd out saved packages.
const CARRIED_PAYMENTS: usize = 4_096;
/// The payments handed to the courier in one turn. Each goes to every builder.
const SENT_PER_TURN: usize = 16;

pub(crate) struct CourierFallback {
    monitor: DeliveryMonitor,
    /// What gossip has failed to deliver. The delivery monitor's own bound holds for it.
    lost: VecDeque<Txid>,
    /// What the courier has, and since when.
    carried: VecDeque<(ParcelId, Txid, Moment)>,
    sent: u64,
}

impl CourierFallback {
    pub fn new(monitor: DeliveryMonitor) -> Self {
        Self { monitor, lost: VecDeque::new(), carried: VecDeque::new(), sent: 0 }
    }

    pub fn handle_arrivals(&mut self, link: LinkId, arrivals: &Arrivals, now: Moment) {
        self.lost.extend(self.monitor.handle_arrivals(link, arrivals, now));
    }

    pub fn owns(parcel: ParcelId) -> bool {
        parcel.serial >= FIRST_SERIAL
    }

    pub fn poll_timeout(&self) -> Moment {
        if self.lost.is_empty() { self.monitor.poll_timeout() } else { Moment::START }
    }
}

impl Node {
    /// The payments that went by courier because gossip did not deliver them, since the start.
    pub fn fallback_payments(&self) -> u64 {
        self.fallback.sent
    }

    pub(crate) fn watch_payment(&mut self, submission: &Submission) {
        for txid in submission.txs.iter().filter(|_| !submission.by_courier).map(|tx| tx.txid()) {
            // A repeated payment is not watched, since it may have reached the builders before
            // their summaries begin. One that first came by gossip is watched, since a counterparty
            // could have sent it to this node alone.
            if !(self.pool.contains(&txid) && self.saved.holds(&txid)) {
                self.fallback.monitor.watch(txid, self.clock.now);
            }
        }
    }

    pub(crate) fn handle_fallback_timeout(&mut self) {
        let now = self.clock.now;
        if now >= self.fallback.monitor.poll_timeout() {
            let monitor = &mut self.fallback.monitor;
            monitor.review(&self.courier.open_links(), &mut self.outbox, now);
            if monitor.is_watching() {
                self.courier.warm_up(now);
            }
        }
        for _ in 0..SENT_PER_TURN {
            let Some(txid) = self.fallback.lost.pop_front() else { break };
            let Some((txs, feerate)) = self.lost_payment(txid) else { continue };
            let fallback = &mut self.fallback;
            let id = ParcelId { priority: feerate.into(), serial: FIRST_SERIAL + fallback.sent };
            self.courier.send(id, txs.into(), &mut self.outbox, now);
            fallback.carried.push_back((id, txid, now));
            fallback.sent += 1;
        }
        let fallback = &mut self.fallback;
        while let Some(&(id, txid, since)) = fallback.carried.front()
            && (now - since > CARRIED_FOR || fallback.carried.len() > CARRIED_PAYMENTS)
        {
            fallback.carried.pop_front();
            let has_room = fallback.carried.len() < CARRIED_PAYMENTS;
            if has_room && self.courier.receipts(id).holding == 0 && self.saved.holds(&txid) {
                fallback.carried.push_back((id, txid, now));
            } else {
                self.courier.forget(id);
            }
        }
    }

    /// A payment with its unconfirmed ancestors, if it is pooled or saved, and the feerate to rank it by.
    /// A rival may hold its place here alone, or only for the moment.
    fn lost_payment(&self, txid: Txid) -> Option<(Vec<Tx>, FeeRate)> {
        let Some(key) = self.pool.key_of(&txid) else {
            let txs = self.saved.waiting(txid, &self.pool, &self.chain).ok()?;
            return (!txs.is_empty()).then(|| (txs, self.saving_price()));
        };
        let keys = self.pool.ancestors(key).chain([key]);
        let txs = keys.filter_map(|key| self.pool.tx(key).cloned()).collect();
        Some((txs, self.pool.chunk_feerate(key)?))
    }
}
