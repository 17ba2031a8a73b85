//! What a builder says to couriers. The receipts for a herd wait a moment, to share a message.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_relay::Outbox;
use ferro_wire::courier::{CourierMessage, MAX_HELD, ParcelId};
use ferro_wire::{LinkId, Moment};

/// The longest that a receipt waits. What can be judged in this time bounds how many do.
const GATHERING: Duration = Duration::from_millis(60);

/// Keeps each link's answers in order, so that no receipt arrives after the notice or the lapse that ends it.
#[derive(Default)]
pub(super) struct Replies {
    gathered: BTreeMap<LinkId, Gathered>,
    due_at: Option<Moment>,
}

#[derive(Default)]
struct Gathered {
    held: Vec<ParcelId>,
    /// The latest of those that came with them. All members of a group send the same herd, so most of it is waste.
    warning: Option<CourierMessage>,
}

impl Replies {
    /// Sends a message at once, behind the receipts that wait.
    pub fn send(&mut self, link: LinkId, message: CourierMessage, outbox: &mut Outbox) {
        self.flush(link, outbox);
        outbox.send(link, message);
    }

    /// Says soon that a parcel is held.
    pub fn gather(
        &mut self,
        (link, id): (LinkId, ParcelId),
        warning: Option<CourierMessage>,
        outbox: &mut Outbox,
        now: Moment,
    ) {
        self.due_at.get_or_insert(now + GATHERING);
        let gathered = self.gathered.entry(link).or_default();
        gathered.held.push(id);
        gathered.warning = warning.or(gathered.warning.take());
        if gathered.held.len() == MAX_HELD {
            self.flush(link, outbox);
        }
    }

    pub fn poll_timeout(&self) -> Moment {
        self.due_at.unwrap_or(Moment::NEVER)
    }

    pub fn handle_timeout(&mut self, outbox: &mut Outbox, now: Moment) {
        if self.due_at.take_if(|at| *at <= now).is_some() {
            while let Some((&link, _)) = self.gathered.first_key_value() {
                self.flush(link, outbox);
            }
        }
    }

    fn flush(&mut self, link: LinkId, outbox: &mut Outbox) {
        if let Some(Gathered { held, warning }) = self.gathered.remove(&link) {
            warning.into_iter().for_each(|warning| outbox.send(link, warning));
            outbox.send(link, CourierMessage::Held(held));
        }
    }
}
