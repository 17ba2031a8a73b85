//! Delivery's place in the node: saved packages go to it, and the builders' answers come back.

use ferro_chain::ChainView;
use ferro_delivery::{Context, Courier, Delivery};
use ferro_saved::Effect;

use crate::Node;

impl Node {
    /// Delivery, for its totals.
    pub fn delivery(&self) -> &Delivery {
        &self.delivery
    }

    /// The courier, for its totals.
    pub fn courier(&self) -> &Courier {
        self.delivery.courier()
    }

    /// How many of the courier's best `count` parcels are held by fewer than half of the builders.
    pub fn poorly_held(&self, count: usize) -> usize {
        self.delivery.poorly_held(count, self.clock.now)
    }

    /// Gives delivery an input.
    pub(super) fn drive_delivery<T>(
        &mut self,
        input: impl FnOnce(&mut Delivery, &mut Context<'_>) -> T,
    ) -> T {
        let mut context = Context {
            now: self.clock.now,
            is_ready: self.is_relaying(),
            intake: &mut self.intake,
            pool: &self.pool,
            view: &self.chain,
            routes: self.gossip.routes(),
            outbox: &mut self.outbox,
        };
        input(&mut self.delivery, &mut context)
    }

    pub(super) fn handle_delivery_timeout(&mut self) {
        self.drive_delivery(Delivery::handle_timeout);
    }

    /// Does what the saved packages have asked for. Gossip must have seen the pool's changes.
    pub(super) fn apply_effect(&mut self, effect: Effect) {
        let now = self.clock.now;
        match effect {
            Effect::Package { id, contents, is_new } => {
                if is_new {
                    self.gossip.note_own_package(now);
                    self.gossip.hold_own(&contents.txs, id, &self.pool, now);
                }
                self.drive_delivery(|delivery, cx| delivery.keep_package(id, contents, is_new, cx));
            }
            Effect::Payment { id, contents, is_new, is_heeded } => {
                let payment = contents.txs.first().cloned();
                let hidden_until = self.drive_delivery(|delivery, cx| {
                    delivery.keep_payment(id, contents, (is_new, is_heeded), cx)
                });
                if let Some((payment, until)) = payment.zip(hidden_until) {
                    self.gossip.hide((&payment, id), &self.pool, until, now);
                }
            }
            Effect::Resend { id, contents, is_package } => {
                self.drive_delivery(|delivery, cx| delivery.resend(id, contents, is_package, cx));
            }
            Effect::Retry(id) => self.delivery.retry(id, now),
            Effect::Forget(id) => self.delivery.forget(id),
            Effect::Confirmed(id) => self.delivery.handle_confirmed(id, now),
            Effect::Audit => self.delivery.handle_block(),
            Effect::Remind(txs) => {
                self.gossip.remind(txs.iter().filter_map(|tx| self.pool.key_of(&tx.txid())));
            }
            Effect::Reoffer(txs) => {
                for key in txs.iter().filter_map(|tx| self.pool.key_of(&tx.txid())) {
                    self.gossip.reoffer(key, &self.pool, now);
                }
            }
        }
    }

    /// A builder's answer can make a ladder climb, so it waits until the node is ready.
    pub(super) fn pass_on_news(&mut self) {
        for change in self.delivery.take_majorities() {
            self.saved.handle_majority(change);
        }
        for parcel in self.delivery.take_gathered() {
            self.saved.handle_gathered(parcel);
        }
        for news in self.delivery.take_news() {
            let builder = news.refusal.as_ref().map(|(builder, _)| *builder);
            self.held_news.insert((news.id, builder), news);
        }
        let builder_count = self.peers.membership().network.builders.len();
        while self.tends_records()
            && let Some((_, news)) = self.held_news.pop_first()
        {
            if !self.delivery.bears_out(&news, self.clock.now) {
                continue;
            }
            let receipts = self.delivery.receipts(news.id, self.clock.now);
            self.drive_saved(|saved, cx| saved.handle_news(news, &receipts, builder_count, cx));
        }
        while self.tends_records()
            && let Some((tally, unheard)) =
                self.delivery.poll_tally(self.chain.tip().height, self.clock.now)
        {
            if self.drive_saved(|saved, cx| saved.handle_tally(&tally, builder_count, cx)) {
                self.listener.want(unheard);
            }
        }
    }
}
