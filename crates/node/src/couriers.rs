//! Both ends of the courier: this node's packages going out, and a builder's endpoint.

use ferro_delivery::{ArrivalFeed, Courier, Endpoint, EndpointContext};
use ferro_relay::intake::Origin;
use ferro_relay::{Direction, Peer};
use ferro_wire::Moment;
use ferro_wire::courier::CourierMessage;

use crate::Node;

impl Node {
    /// The courier, for its totals.
    pub fn courier(&self) -> &Courier {
        &self.courier
    }

    /// How many of the courier's best `count` parcels are held by fewer than half of the builders.
    pub fn poorly_held(&self, count: usize) -> usize {
        self.courier.poorly_held(count, self.clock.now)
    }

    /// The endpoint, for its totals. Only a builder's is ever used.
    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    pub(crate) fn handle_courier_up(&mut self, peer: &Peer) {
        self.courier.handle_peer_up(peer.link, &mut self.outbox, self.clock.now);
        if peer.direction == Direction::Inbound {
            self.endpoint.handle_peer_up(peer.link, &mut self.outbox);
        }
    }

    pub(crate) fn handle_courier_message(&mut self, peer: &Peer, message: CourierMessage) {
        let link = peer.link;
        match (peer.direction, &message) {
            (Direction::Inbound, CourierMessage::WantArrivals(_) | CourierMessage::Listen) => {
                let Some(arrival_feed) = &mut self.arrival_feed else { return };
                // Sending a byte takes about as long as one of the intake's operations.
                let mut ops = 0;
                if message == CourierMessage::WantArrivals(false) {
                    arrival_feed.unsubscribe(link);
                } else {
                    let insists = message != CourierMessage::Listen;
                    // In a flood the whole history would have the link paused, and its rescues with it.
                    let max_bytes = self.intake.left_ops(Origin::Courier(link)) as usize / 4;
                    ops = arrival_feed.subscribe(link, insists, max_bytes, &mut self.outbox) as u64;
                }
                let is_served = arrival_feed.serves(link);
                self.peers.set_in_use(link, is_served);
                self.endpoint.set_reads_summaries(link, is_served);
                return self.drive_endpoint(|_, cx| Endpoint::charge(link, ops, cx));
            }
            (Direction::Inbound, _) => {
                return self
                    .drive_endpoint(|endpoint, cx| endpoint.handle_message(link, message, cx));
            }
            (Direction::Outbound, CourierMessage::Summary(summary)) => {
                let (outbox, now) = (&mut self.outbox, self.clock.now);
                self.monitor.handle_summary(link, summary, outbox, now);
            }
            (Direction::Outbound, CourierMessage::NoRoom) => {
                return self.monitor.handle_end(link);
            }
            (Direction::Outbound, _) => {}
        }
        for news in self.courier.handle_message(link, message, &mut self.outbox, self.clock.now) {
            if news.refusal.is_some() || !self.held_news.contains_key(&news.id) {
                self.held_news.insert(news.id, news);
            }
        }
    }

    /// A builder's answer can make a ladder climb, so it waits until the node is ready.
    pub(crate) fn pass_on_news(&mut self) {
        while self.tends_records()
            && let Some((_, news)) = self.held_news.pop_first()
        {
            let receipts = self.courier.receipts(news.id, self.clock.now);
            let builder_count = self.peers.membership().network.builders.len();
            self.drive_saved(|saved, cx| saved.handle_news(news, &receipts, builder_count, cx));
        }
    }

    pub(crate) fn poll_courier_timeout(&self) -> Moment {
        let arrivals_at =
            self.arrival_feed.as_ref().map_or(Moment::NEVER, ArrivalFeed::poll_timeout);
        let sending_at = self.courier.poll_timeout().min(self.monitor.poll_timeout());
        sending_at.min(self.endpoint.poll_timeout()).min(arrivals_at)
    }

    pub(crate) fn handle_courier_timeout(&mut self) {
        self.handle_fallback_timeout();
        self.courier.handle_timeout(&mut self.outbox, self.clock.now);
        if let Some(arrival_feed) = &mut self.arrival_feed {
            arrival_feed.handle_timeout(&mut self.outbox, self.clock.now);
        }
        self.endpoint.handle_timeout(&mut self.outbox);
    }

    pub(crate) fn drive_endpoint(
        &mut self,
        input: impl FnOnce(&mut Endpoint, &mut EndpointContext<'_>),
    ) {
        let (now, is_ready) = (self.clock.now, self.is_relaying());
        let (pool, view, outbox) = (&self.pool, &self.chain, &mut self.outbox);
        let intake = &mut self.intake;
        input(
            &mut self.endpoint,
            &mut EndpointContext { now, intake, pool, view, is_ready, outbox },
        );
    }
}
