//! The repair path: paging through a neighbour's pool, best chunks first.
//!
//! A new link is swept from end to end, and so is one whose offers we had to drop or whose peer
//! has left a branch that we never saw. After that each link gets a short page now and then, by
//! turns from the top of the pool and from further down. That heals restarts, partitions and
//! overflow without anyone having to notice them.
//!
//! After a partition the ten seconds depend on a full sweep, so it asks for several pages at once,
//! and does not wait for a peer that is still fetching our newest block.

use std::collections::VecDeque;
use std::time::Duration;

use bitcoin::hashes::Hash;
use ferro_pool::ChunkCursor;
use rand::Rng;

use super::fetching::Source;
use super::neighbour::Slot;
use super::offering::Listing;
use super::{Context, Gossip, GossipMessage, MAX_ITEMS, Offer, PageEnd, PageStart};
use crate::Moment;
use crate::budget::Budget;

/// The least time from one request of a full sweep to the next.
const FULL_PAGE_GAP: Duration = Duration::from_millis(150);
/// The pages that a full sweep asks for at once, beside the first. That is about as much as the
/// peer's allowance for serving us will bear.
const EXTRA_PAGES_AT_ONCE: usize = 4;
/// The extra pages of one link, each second and at once: a full pool's worth. Whoever causes one
/// sweep after another, by freeing coins or by flooding, gets them at the slow pace.
const EXTRA_PAGES: (u64, u64) = (1, 200);
/// The pause after a page that could not be compared.
const OTHER_TIP_GAP: Duration = Duration::from_millis(500);
/// The mean pause between one link's routine pages.
const ROUTINE_GAP: Duration = Duration::from_secs(8);
/// A routine page from the top, and one from further down. Sixteen links then cost about a
/// hundredth of peak traffic.
const ROUTINE_OFFERS: (u16, u16) = (256, 1024);
/// What listing one transaction is charged, so that a peer cannot have us walk the pool for ever.
pub(super) const LISTING_COST_BYTES: u64 = 64;
/// A sweep goes no further while less than this is left of the peer's allowance. It would run into
/// debt, and its requests for packages would wait with the rest.
const SERVING_RESERVE_BYTES: u64 = 512 << 10;
/// Our former tips that are remembered. A neighbour that leaves an older one is swept needlessly.
const REMEMBERED_TIPS: usize = 32;

/// Both directions of sweeping on one link.
pub(super) struct Sweeps {
    /// When to ask for more, and when we last did.
    due: Moment,
    asked: Moment,
    /// The pages that the peer owes, oldest first.
    owed: VecDeque<PageStart>,
    extra_pages: Budget,
    /// We ask for the pool as it is one block below our tip.
    looks_back: bool,
    /// The quickest that a page has come, which is as good as a ping.
    pub(super) round_trip: Option<Duration>,
    /// A full sweep is under way.
    is_running: bool,
    /// A full sweep must start, once any that is under way has ended.
    is_wanted: bool,
    /// The next page is the top of the pool, whatever else is under way.
    peeks_next: bool,
    /// Where in our pool the peer's next page starts.
    cursor: ChunkCursor,
}

impl Sweeps {
    pub(super) fn new(now: Moment) -> Self {
        Self {
            due: now,
            asked: now,
            owed: VecDeque::new(),
            extra_pages: Budget::new(EXTRA_PAGES.0, EXTRA_PAGES.1, now),
            looks_back: false,
            round_trip: None,
            is_running: false,
            is_wanted: true,
            peeks_next: false,
            cursor: ChunkCursor::default(),
        }
    }

    /// We may lack something, anywhere in the peer's pool. The best of it must not wait for a
    /// sweep that is already far down.
    pub(super) fn note_missed(&mut self, now: Moment) {
        self.peeks_next |= self.is_running && !self.is_wanted;
        self.is_wanted = true;
        self.due = self.due.min(now + FULL_PAGE_GAP);
    }

    pub(super) fn is_busy(&self) -> bool {
        self.is_full() && self.owed.is_empty()
    }

    fn is_full(&self) -> bool {
        self.is_running || self.is_wanted
    }

    fn next_page(&self) -> (PageStart, u16) {
        match (self.is_running, self.is_wanted, self.peeks_next) {
            (true, _, true) => (PageStart::Peek, MAX_ITEMS as u16),
            (true, _, false) => (PageStart::Next, MAX_ITEMS as u16),
            (false, true, _) => (PageStart::Top, MAX_ITEMS as u16),
            (false, false, true) => (PageStart::Peek, ROUTINE_OFFERS.0),
            (false, false, false) => (PageStart::Next, ROUTINE_OFFERS.1),
        }
    }
}

impl Gossip {
    /// Remembers a new tip. After a reorganization, tells the neighbours which one we have left.
    pub(super) fn note_tip(&mut self, is_reorganization: bool, cx: &mut Context<'_>) {
        if is_reorganization {
            // A tip from before a restart is not remembered, and no neighbour will recognize 0.
            let tip = self.tips.front().copied().unwrap_or(0);
            for slot in self.neighbours.present().iter() {
                cx.outbox.send(self.neighbours[slot].link, GossipMessage::Undone { tip });
            }
        }
        let [a, b, c, d, e, f, g, h, ..] = cx.view.tip().hash.to_byte_array();
        self.tips.truncate(REMEMBERED_TIPS - 1);
        self.tips.push_front(u64::from_le_bytes([a, b, c, d, e, f, g, h]));
    }

    pub(super) fn handle_undone(&mut self, slot: Slot, tip: u64, cx: &Context<'_>) {
        if !self.tips.contains(&tip) {
            self.neighbours[slot].sweeps.note_missed(cx.clock.now);
        }
    }

    pub(super) fn sweep_if_due(&mut self, slot: Slot, cx: &mut Context<'_>) {
        let (now, may_look_back) = (cx.clock.now, self.knows_what_tip_confirmed(cx.clock.now));
        let neighbour = &mut self.neighbours[slot];
        let sweeps = &mut neighbour.sweeps;
        let can_take_more = neighbour.queue.is_empty() && neighbour.their_salt.is_some();
        if !sweeps.owed.is_empty() || sweeps.due > now || !can_take_more || !cx.is_ready {
            return;
        }
        let (start, limit) = sweeps.next_page();
        sweeps.asked = now;
        sweeps.owed.push_back(start);
        if sweeps.is_running && start == PageStart::Next {
            while sweeps.owed.len() <= EXTRA_PAGES_AT_ONCE && sweeps.extra_pages.try_spend(1, now) {
                sweeps.owed.push_back(start);
            }
        }
        if start == PageStart::Top {
            (sweeps.is_running, sweeps.is_wanted) = (true, false);
        }
        sweeps.peeks_next = !sweeps.is_running && start == PageStart::Next;
        sweeps.looks_back &= sweeps.is_running && may_look_back;
        let height = cx.view.tip().height.saturating_sub(sweeps.looks_back.into());
        for _ in &sweeps.owed {
            cx.outbox.send(neighbour.link, GossipMessage::Sweep { start, limit, height });
        }
    }

    pub(super) fn handle_page(
        &mut self,
        slot: Slot,
        end: PageEnd,
        offers: &[Offer],
        cx: &mut Context<'_>,
    ) -> Result<(), &'static str> {
        let (now, may_look_back) = (cx.clock.now, self.knows_what_tip_confirmed(cx.clock.now));
        let sweeps = &mut self.neighbours[slot].sweeps;
        let start = sweeps.owed.pop_front().ok_or("a page that was not asked for")?;
        let took = now - sweeps.asked;
        sweeps.round_trip = Some(sweeps.round_trip.map_or(took, |best| best.min(took)));
        if offers.is_empty() && !sweeps.owed.is_empty() {
            sweeps.extra_pages.refund(1);
        }
        match (start, end) {
            (PageStart::Top, PageEnd::OtherTip) => {
                (sweeps.is_running, sweeps.is_wanted) = (false, true)
            }
            (PageStart::Peek, PageEnd::OtherTip) => sweeps.peeks_next = true,
            (PageStart::Top | PageStart::Next, PageEnd::Last) => sweeps.is_running = false,
            _ => {}
        }
        if sweeps.owed.is_empty() {
            // Just after a block, the peer is at our height or the one below. We try them by turns.
            sweeps.looks_back ^= end == PageEnd::OtherTip;
            sweeps.due = match end {
                _ if !sweeps.is_full() => {
                    now + ROUTINE_GAP.mul_f64(self.rng.random_range(0.5..1.5))
                }
                PageEnd::OtherTip if !may_look_back => now + OTHER_TIP_GAP,
                _ => sweeps.asked + FULL_PAGE_GAP,
            };
        }
        self.handle_offers(slot, offers, Source::Sweep, cx);
        Ok(())
    }

    pub(super) fn serve_sweep(
        &mut self,
        slot: Slot,
        start: PageStart,
        limit: u16,
        height: u32,
        cx: &mut Context<'_>,
    ) {
        let neighbour = &mut self.neighbours[slot];
        let mut decline =
            |end| cx.outbox.send(neighbour.link, GossipMessage::Page { end, offers: Vec::new() });
        if height != cx.view.tip().height {
            return decline(PageEnd::OtherTip);
        }
        if start == PageStart::Next && neighbour.serving.left(cx.clock.now) < SERVING_RESERVE_BYTES
        {
            return decline(PageEnd::More);
        }
        let mut cursor =
            if start == PageStart::Next { neighbour.sweeps.cursor } else { ChunkCursor::default() };
        let (mut offers, mut end, mut listed) = (Vec::new(), PageEnd::Last, 0);
        for chunk in cx.pool.chunks_after(cursor) {
            let listings = chunk.keys().filter_map(|key| Listing::of(key, cx.pool));
            let wanted =
                listings.filter(|listing| listing.sat_per_kvb >= neighbour.floor_sat_per_kvb);
            let before = offers.len();
            offers.extend(wanted.map(|listing| listing.offer(neighbour.our_salt)));
            listed += chunk.keys().count() as u64;
            if offers.len() == before {
                break;
            }
            if offers.len() > usize::from(limit).min(MAX_ITEMS) {
                offers.truncate(before);
                end = PageEnd::More;
                break;
            }
            cursor = chunk.cursor();
        }
        if start != PageStart::Peek {
            neighbour.sweeps.cursor =
                if end == PageEnd::More { cursor } else { ChunkCursor::default() };
        }
        neighbour.serving.spend(listed * LISTING_COST_BYTES, cx.clock.now);
        cx.outbox.send(neighbour.link, GossipMessage::Page { end, offers });
    }
}
