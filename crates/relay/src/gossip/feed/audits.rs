//! Audits: a node names what its feed brought some seconds ago, to every neighbour that has a feed.
//!
//! The receiver looks the names up, keeps no state, and fetches what it lacks. So one honest peer brings whatever an
//! upstream leaves out, or only another root has. Heights are not compared, so a block holds up no audit.

use std::collections::VecDeque;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_pool::TxKey;
use ferro_wire::gossip::feed::FeedMessage;
use ferro_wire::gossip::{MAX_PAGE_OFFERS, Magnitude, Offer};
use ferro_wire::{Fingerprint, Moment};

use crate::Direction;
use crate::gossip::neighbour::Neighbour;
use crate::gossip::packing::Listing;
use crate::gossip::{Context, Gossip, PassCause};

/// By this age, every sound feed has brought a transaction.
pub(in crate::gossip) const RIPE: Duration = Duration::from_secs(3);
const AUDIT_EVERY: Duration = Duration::from_secs(3);
/// By this age it has been named.
pub(super) const AUDITED_BY: Duration = RIPE.saturating_add(AUDIT_EVERY);
/// With so many names in the log, traffic counts as heavy for this long. That is over 80 transactions a second.
const HEAVY: (usize, Duration) = (500, Duration::from_secs(20));
/// The names that the log holds. Any more are left to a pool sync.
const MAX_NAMES: usize = 1 << 17;

#[derive(Default)]
pub(super) struct Audits {
    /// What has been passed on and not yet named, oldest first.
    log: VecDeque<Named>,
    due: Moment,
    pub(super) heavy_until: Moment,
    /// Neighbours without a feed have not been offered all that is named by then.
    pub(super) go_to_all_until: Moment,
}

#[derive(Clone, Copy)]
struct Named {
    key: TxKey,
    fingerprint: Fingerprint,
    feerate: Magnitude,
    size: Magnitude,
    at: Moment,
}

impl Audits {
    pub(super) fn log(&mut self, key: TxKey, tx: &Tx, listing: Listing, at: Moment) {
        let (feerate, size) = (Magnitude::of(listing.sat_per_kvb), Magnitude::of(listing.bytes));
        if self.log.len() >= HEAVY.0 {
            self.heavy_until = at + HEAVY.1;
        }
        if self.log.len() < MAX_NAMES {
            self.log.push_back(Named { key, fingerprint: Fingerprint::of(tx), feerate, size, at });
        }
    }
}

impl Gossip {
    /// Sends the audits that are due, and returns when the next is.
    pub(super) fn send_audits(&mut self, cx: &mut Context<'_>) -> Moment {
        let (feed, now) = (&mut self.feed, cx.clock.now);
        let is_pooled = |named: &Named| cx.pool.tx(named.key).is_some();
        let (mut ripe, is_starved) = (Vec::new(), self.downloads.is_starved(now));
        if now >= feed.audits.due {
            feed.audits.due = now + AUDIT_EVERY;
            let count = feed.audits.log.partition_point(|named| now - named.at >= RIPE);
            ripe.extend(feed.audits.log.drain(..count).filter(is_pooled));
            // They would overflow a narrow network's queue, and the neighbours have other auditors.
            ripe.retain(|_| !cx.strain.is_shedding);
        }
        for (link, member) in &mut feed.members {
            let Some(neighbour) = self.common.neighbours.get_mut(link) else { continue };
            let mut messages = Vec::new();
            // Those who chose us count on our audits. The others' only join feeds that no builders do.
            let is_due = match member.standing.fed_from {
                Magnitude::MAX => now < feed.audits.go_to_all_until + AUDIT_EVERY,
                _ if neighbour.peer.is_builder => false,
                _ => !is_starved || neighbour.peer.direction == Direction::Inbound,
            };
            if is_due || member.is_owed_names {
                messages = audit(&ripe, neighbour);
            }
            if member.is_owed_names && now >= member.named_at + AUDIT_EVERY {
                (member.is_owed_names, member.named_at) = (false, now);
                // Its feed still brings the rest.
                let is_owed = |named: &Named| named.feerate < member.standing.fed_from;
                let unripe = feed.audits.log.iter().copied().filter(is_owed);
                let unripe = Vec::from_iter(unripe.filter(is_pooled));
                messages.extend(audit(&unripe, neighbour));
            }
            messages.into_iter().for_each(|message| cx.outbox.send(*link, message));
        }
        if feed.audits.log.is_empty() { Moment::NEVER } else { feed.audits.due }
    }

    /// A siege has begun. What was lately left to the feeds, by us or by our neighbours, may have stopped there.
    pub(in crate::gossip) fn stop_trusting_feeds(&mut self, cx: &Context<'_>) {
        if cx.clock.now < self.feed.reoffered_until {
            return;
        }
        self.feed.reoffered_until = cx.clock.now + AUDITED_BY;
        for &Named { key, .. } in &self.feed.audits.log {
            if let Some(tx) = cx.pool.tx(key) {
                self.announcer.press(key, tx, &mut self.common.inventory);
            }
        }
        let is_fed = self.feed.is_fed();
        for link in self.feed.members.keys().filter(|_| is_fed) {
            self.sync.note_missed(*link, PassCause::Siege, cx.clock.now);
        }
    }
}

/// The messages that name those of these which meet a neighbour's floor. It may then fetch them for free.
fn audit(log: &[Named], to: &mut Neighbour) -> Vec<FeedMessage> {
    let floor = Magnitude::of(to.floor_sat_per_kvb);
    let mut message = |part: &[Named]| {
        let mut offers = Vec::with_capacity(part.len());
        for &Named { fingerprint, feerate, size, .. } in
            part.iter().filter(|it| it.feerate >= floor)
        {
            to.credit_bytes += size.value();
            offers.push(Offer { id: to.our_salt.shorten(fingerprint), feerate, size });
        }
        (!offers.is_empty()).then_some(FeedMessage::Audit(offers))
    };
    log.chunks(MAX_PAGE_OFFERS.into()).filter_map(&mut message).collect()
}
