//! Both ends of the courier: this node's packages going out, and a builder's door.

use ferro_relay::courier::{Courier, CourierMessage, Crier, Door, DoorContext};
use ferro_relay::{Direction, Moment, Peer};

use crate::Node;
use crate::islands::Islands;

impl Node {
    /// The courier, for its totals.
    pub fn courier(&self) -> &Courier {
        &self.courier
    }

    /// The door, for its totals. Only a builder's is ever used.
    pub fn door(&self) -> &Door {
        &self.door
    }

    pub(crate) fn handle_courier_up(&mut self, peer: &Peer) {
        self.courier.handle_peer_up(peer.link, &mut self.outbox, self.clock.now);
        if peer.direction == Direction::Outbound && !self.is_builder() {
            self.outbox.send(peer.link, CourierMessage::WantPrices);
        }
    }

    pub(crate) fn handle_courier_message(&mut self, peer: &Peer, message: CourierMessage) {
        let link = peer.link;
        match (peer.direction, &message) {
            (Direction::Inbound, CourierMessage::WantPrices) => {
                let pool = self.is_ready().then_some(&self.pool);
                return self.reporter.subscribe(link, pool, &mut self.outbox);
            }
            (Direction::Inbound, CourierMessage::WantArrivals(is_wanted)) => {
                let Some(crier) = &mut self.crier else { return };
                // Sending a byte takes about as long as one of the intake's operations.
                let mut ops = 0;
                if *is_wanted {
                    ops = crier.subscribe(link, &mut self.outbox) as u64;
                } else {
                    crier.unsubscribe(link);
                }
                return self.drive_door(|_, cx| Door::charge(link, ops, cx));
            }
            (Direction::Inbound, _) => {
                return self.drive_door(|door, cx| door.handle_message(link, message, cx));
            }
            (Direction::Outbound, CourierMessage::Prices(report)) => {
                return self.going.handle_report(peer.id, *report);
            }
            (Direction::Outbound, CourierMessage::Arrivals(arrivals)) => {
                return self.islands.handle_arrivals(link, arrivals, self.clock.now);
            }
            (Direction::Outbound, _) => {}
        }
        let news = self.courier.handle_message(link, message, &mut self.outbox, self.clock.now);
        if let Some(news) = news.filter(|news| !Islands::owns(news.id)) {
            let receipts = self.courier.receipts(news.id);
            let builder_count = self.peers.membership().network.builders.len();
            self.drive_saved(|saved, cx| saved.handle_news(news, &receipts, builder_count, cx));
        }
    }

    pub(crate) fn poll_courier_timeout(&self) -> Moment {
        let reports_at =
            if self.is_ready() { self.reporter.poll_timeout(&self.pool) } else { Moment::NEVER };
        let arrivals_at = self.crier.as_ref().map_or(Moment::NEVER, Crier::poll_timeout);
        let sending_at = self.courier.poll_timeout().min(self.islands.poll_timeout());
        sending_at.min(self.door.poll_timeout()).min(reports_at).min(arrivals_at)
    }

    pub(crate) fn handle_courier_timeout(&mut self) {
        self.handle_islands_timeout();
        self.courier.handle_timeout(&mut self.outbox, self.clock.now);
        if let Some(crier) = &mut self.crier {
            crier.handle_timeout(&mut self.outbox, self.clock.now);
        }
        self.door.handle_timeout(&mut self.outbox);
        if self.is_ready() {
            self.reporter.handle_timeout(&self.pool, &mut self.outbox, self.clock.now);
        }
    }

    pub(crate) fn drive_door(&mut self, input: impl FnOnce(&mut Door, &mut DoorContext<'_>)) {
        let (now, is_ready) = (self.clock.now, self.is_ready());
        let (pool, view, outbox) = (&self.pool, &self.chain, &mut self.outbox);
        let intake = &mut self.intake;
        input(&mut self.door, &mut DoorContext { now, intake, pool, view, is_ready, outbox });
    }
}
