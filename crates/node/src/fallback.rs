//! A payment goes by courier after all, unless the builders show that gossip has brought it to them.

use ferro_chain::Tx;
use ferro_delivery::Contents;
use ferro_wire::courier::{ParcelId, Priority};

use crate::Node;

impl Node {
    /// The payments that went by courier because gossip did not deliver them, since the start.
    pub fn fallback_payments(&self) -> u64 {
        self.fallback_payments
    }

    /// Looks after an open payment. Once its source is shown, the courier keeps it.
    pub(crate) fn watch_payment(&mut self, id: ParcelId, contents: Contents, is_new: bool) {
        if self.courier.carries(id) {
            self.courier.resume(id, contents);
        } else {
            // A node that is short of CPU was slow to save it and will be slow to send it. Gossip gets that much less.
            let since = self.clock.now.earlier_by(3 * self.gossip.lasting_grace());
            let pays = |tx: &Tx| self.pool.chunk_feerate(self.pool.key_of(&tx.txid())?);
            let worst = || contents.txs.iter().map(|tx| pays(tx).map(Priority::from)).min()?;
            let priority = if is_new { None } else { worst() };
            self.monitor.watch(id, contents, is_new, since);
            if let Some(priority) = priority {
                self.monitor.raise(id, priority, since);
            }
        }
    }

    pub(crate) fn handle_fallback_timeout(&mut self) {
        let now = self.clock.now;
        if now < self.monitor.poll_timeout() {
            return;
        }
        for txs in self.monitor.take_slow(now) {
            self.gossip.show_own(txs, now);
        }
        let (links, floor) = (|| self.courier.links_with_summaries(), self.courier.lowest_floor());
        for lost in self.monitor.handle_timeout(links, floor, &mut self.outbox, now) {
            self.fallback_payments += 1;
            self.courier.send_payment(lost, &mut self.outbox, now);
        }
    }
}
