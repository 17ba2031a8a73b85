//! What a builder says to couriers. The receipts for a herd wait a moment, to share a message.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_relay::Outbox;
use ferro_wire::courier::{CourierMessage, MAX_HELD, ParcelId};
use ferro_wire::{LinkId, Moment};

/// The longest that a receipt waits. What can be judged in this time bounds how many do.
const GATHERING: Duration = Duration::from_millis(25);

/// Keeps each link's answers in order, so that no receipt arrives after the notice or the lapse that ends it.
#[derive(Default)]
pub(super) struct Replies {
    held: BTreeMap<LinkId, Vec<ParcelId>>,
    due_at: Option<Moment>,
}

impl Replies {
    /// Sends a message at once, behind the receipts that wait.
    pub fn send(&mut self, link: LinkId, message: CourierMessage, outbox: &mut Outbox) {
        self.flush(link, outbox);
        outbox.send(link, message);
    }

    /// Says soon that a parcel is held.
    pub fn gather(&mut self, link: LinkId, id: ParcelId, outbox: &mut Outbox, now: Moment) {
        self.due_at.get_or_insert(now + GATHERING);
        let ids = self.held.entry(link).or_default();
        ids.push(id);
        if ids.len() == MAX_HELD {
            self.flush(link, outbox);
        }
    }

    pub fn poll_timeout(&self) -> Moment {
        self.due_at.unwrap_or(Moment::NEVER)
    }

    pub fn handle_timeout(&mut self, outbox: &mut Outbox, now: Moment) {
        if self.due_at.take_if(|at| *at <= now).is_some() {
            for (link, ids) in std::mem::take(&mut self.held) {
                outbox.send(link, CourierMessage::Held(ids));
            }
        }
    }

    fn flush(&mut self, link: LinkId, outbox: &mut Outbox) {
        if let Some(ids) = self.held.remove(&link) {
            outbox.send(link, CourierMessage::Held(ids));
        }
    }
}
