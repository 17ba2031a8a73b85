//! A second link to a builder, which carries nothing but the first offers of the node's own packages.
//!
//! So no check, repeat or carried parcel is ever in front of a rescue, or spends the credit that gets it read.
//! The answers come on the route's main link. That also takes over whenever the lane is down, full or slow.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ferro_relay::{CloseReason, Outbox};
use ferro_wire::Moment;
use ferro_wire::courier::{CourierMessage, ParcelId};

use super::{SILENCE, WINDOW};
use crate::Contents;
use crate::dialer::Dialer;

/// No more is put behind an offer that has waited this long.
const LATE: Duration = Duration::from_millis(500);
/// After this long it is given up, even if others are being answered.
const TOO_LATE: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(crate) struct Lane {
    pub dialer: Dialer,
    /// The offers that have no answer yet, with their sizes.
    offers: BTreeMap<ParcelId, u64>,
    bytes: u64,
    /// When each was sent, from the oldest that has no answer.
    sent: VecDeque<(Moment, ParcelId)>,
    answered_at: Moment,
}

impl Lane {
    pub fn new(dialer: Dialer) -> Self {
        let (offers, bytes, sent, answered_at) = Default::default();
        Self { dialer, offers, bytes, sent, answered_at }
    }

    pub fn is_open(&self, now: Moment) -> bool {
        self.dialer.link().is_some()
            && self.offers.len() < WINDOW.requests
            && self.bytes < WINDOW.bytes
            && self.sent.front().is_none_or(|(at, _)| now - *at < LATE)
    }

    pub fn has(&self, id: ParcelId) -> bool {
        self.offers.contains_key(&id)
    }

    pub fn offer(&mut self, id: ParcelId, contents: &Contents, outbox: &mut Outbox, now: Moment) {
        let link = self.dialer.link().expect("it is open");
        self.offers.insert(id, contents.cost_bytes());
        self.bytes += contents.cost_bytes();
        self.sent.push_back((now, id));
        outbox.send(link, CourierMessage::Offer(id, contents.whole()));
    }

    /// Returns the size of the offer, if it was made here.
    pub fn note_answer(&mut self, id: ParcelId, now: Moment) -> Option<u64> {
        let bytes = self.offers.remove(&id)?;
        (self.bytes, self.answered_at) = (self.bytes - bytes, now);
        while self.sent.pop_front_if(|(_, id)| !self.offers.contains_key(id)).is_some() {}
        Some(bytes)
    }

    /// When its offers are given up, unless more answers come.
    pub fn stuck_at(&self) -> Moment {
        match self.sent.front() {
            None => Moment::NEVER,
            Some(_) if self.dialer.link().is_none() => Moment::START,
            Some(&(at, _)) => (at.max(self.answered_at) + SILENCE).min(at + TOO_LATE),
        }
    }

    /// Returns the offers that have no answer. If there are any, the link is ended, so that the next starts clear.
    pub fn give_up(
        &mut self,
        outbox: &mut Outbox,
        now: Moment,
    ) -> impl Iterator<Item = ParcelId> + use<> {
        if let Some(link) = self.dialer.link().filter(|_| !self.offers.is_empty()) {
            outbox.close(link, CloseReason::Unwanted("a parcel is stuck on the link"));
            self.dialer.retire(now);
        }
        (self.bytes, self.sent) = Default::default();
        std::mem::take(&mut self.offers).into_keys()
    }
}
