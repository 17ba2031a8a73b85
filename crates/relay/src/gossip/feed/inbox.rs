//! Audits, and offers that were not taken up at once, wait here until the feed should have brought what they name.
//!
//! Looked up sooner, they would find all that is in our own backlog or our upstream's. We would fetch that, and get it
//! again: more work for each transaction, just when there is least time for it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ferro_wire::gossip::Offer;
use ferro_wire::{Fingerprint, LinkId, Moment};

use super::backlog::{Backlog, OLDEST};
use crate::gossip::neighbour::Neighbour;
use crate::gossip::wants::Source;
use crate::gossip::{Context, Gossip, PassCause};

/// By this long after an offer, a sound feed has brought what was only ahead of it.
const DEFERRAL: Duration = Duration::from_millis(1_500);
/// A feed that trails by no more than this is on time. Stamps come twice in it.
const ON_TIME: Duration = Duration::from_secs(1);
/// The longest wait for an upstream that says it is late, and for signatures, of which it could send more than we can
/// verify. That still leaves an audit its ten seconds. A starved node waits as long as for its own backlog.
const LONGEST_WAIT: Duration = Duration::from_millis(2_500);
/// The names of each kind that a chosen peer and a stranger can have waiting, and the least that a message counts as.
const MAX_QUEUED: [usize; 2] = [24 << 13, 4 << 13];
const MESSAGE_NAMES: usize = 16;

#[derive(Default)]
pub(super) struct Inbox {
    queues: BTreeMap<(LinkId, Source), Queue>,
    last_served: Option<(LinkId, Source)>,
    /// What was due before this may be looked up, once our own batches of that time have been judged.
    open_until: Moment,
}

#[derive(Default)]
struct Queue {
    /// Each with when it is due.
    messages: VecDeque<(Moment, Vec<Offer>)>,
    names: usize,
}

impl Queue {
    fn pop(&mut self) -> Option<Vec<Offer>> {
        let (_, offers) = self.messages.pop_front()?;
        self.names -= offers.len().max(MESSAGE_NAMES);
        Some(offers)
    }
}

impl Inbox {
    /// Says whether there was room. Other auditors name the same, so an audit that has none is no loss.
    pub(super) fn queue(
        &mut self,
        from: &Neighbour,
        (source, offers): (Source, Vec<Offer>),
        due: Moment,
    ) -> bool {
        let queue = self.queues.entry((from.peer.link, source)).or_default();
        let has_room = queue.names < MAX_QUEUED[usize::from(from.is_stranger())];
        if has_room {
            queue.names += offers.len().max(MESSAGE_NAMES);
            queue.messages.push_back((due, offers));
        }
        has_room
    }

    pub(super) fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub(super) fn has_due(&self, backlog: &Backlog) -> bool {
        self.due(backlog).next().is_some()
    }

    pub(super) fn remove_peer(&mut self, link: LinkId) {
        self.queues.retain(|(other, _), _| *other != link);
    }

    /// Drops the audits that came before then.
    pub(super) fn forget_audits(&mut self, until: Moment) {
        self.queues.retain(|(_, source), queue| {
            while *source == Source::Audit && queue.messages.front().is_some_and(|it| it.0 < until)
            {
                queue.pop();
            }
            !queue.messages.is_empty()
        });
    }

    fn due(&self, backlog: &Backlog) -> impl Iterator<Item = (LinkId, Source)> {
        let until = self.open_until.min(backlog.fresh.oldest());
        let is_due = move |queue: &Queue| queue.messages.front().is_some_and(|it| it.0 < until);
        self.queues.iter().filter(move |(_, queue)| is_due(queue)).map(|(key, _)| *key)
    }

    /// One message. The queues take turns.
    fn take(&mut self, backlog: &Backlog) -> Option<((LinkId, Source), Vec<Offer>)> {
        let key = self.due(backlog).min_by_key(|it| Some(*it) <= self.last_served)?;
        self.last_served = Some(key);
        let queue = self.queues.get_mut(&key)?;
        let offers = queue.pop()?;
        if queue.messages.is_empty() {
            self.queues.remove(&key);
        }
        Some((key, offers))
    }
}

impl Gossip {
    /// Looks at these offers again when the feed should have brought them.
    pub(super) fn defer(
        &mut self,
        link: LinkId,
        (source, offers): (Source, Vec<Offer>),
        now: Moment,
    ) {
        let source = if source.is_new() { Source::Deferred } else { source };
        let (from, offers) = (&self.common.neighbours[&link], (source, offers));
        if !offers.1.is_empty() && !self.feed.inbox.queue(from, offers, now + DEFERRAL) {
            self.sync.note_missed(link, PassCause::Dropped, now);
        }
    }

    /// Works out, at a tick, how far the inbox may be read.
    pub(super) fn review_inbox(&mut self, now: Moment) {
        let patience = if self.downloads.is_starved(now) { OLDEST } else { LONGEST_WAIT };
        let brought = self.feed.following.brought_until().filter(|_| self.feed.is_fed());
        let judged =
            brought.map_or(now, |at| now.min(at + ON_TIME)).min(self.feed.backlog.slow.oldest());
        self.feed.inbox.open_until = judged.max(now.earlier_by(patience));
    }

    /// Looks up a slice of the names that are due, and asks for those that we lack.
    pub(super) fn read_inbox(&mut self, cx: &mut Context<'_>) {
        let Some(((link, source), offers)) = self.feed.inbox.take(&self.feed.backlog) else {
            return;
        };
        let (salt, sketcher) = (self.common.neighbours[&link].salt(), &self.common.sketcher);
        let prefixes = Vec::from_iter(offers.iter().map(|offer| offer.id.prefix));
        let lacking = cx.pool.unknown_prefixes(&prefixes, |at, index| {
            let fingerprint = Fingerprint { prefix: prefixes[at], digest: sketcher.digest(index) };
            salt.shorten(fingerprint) == offers[at].id
        });
        let mut lacking = Vec::from_iter(lacking.into_iter().map(|at| offers[at]));
        lacking.retain(|offer| !self.common.inventory.confirmed.has_offered((offer.id, salt)));
        let mut fetcher = self.downloads.fetcher(link, &mut self.common, cx);
        fetcher.note_sound_names(offers.len() - lacking.len());
        if !lacking.is_empty() {
            fetcher.handle_offers(&lacking, source);
            self.common.stats.offers +=
                if source == Source::Audit { lacking.len() as u64 } else { 0 };
            self.ticker.wake(cx.clock.now);
        }
    }
}
