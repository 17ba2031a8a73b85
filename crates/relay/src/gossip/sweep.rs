//! The repair path: paging through a neighbour's pool, best chunks first.
//!
//! A new link is swept from end to end, and so is one whose offers we had to drop or whose peer
//! has left a branch that we never saw. After that each link gets a short page now and then, by
//! turns from the top of the pool and from further down. That heals restarts, partitions and
//! overflow without anyone having to notice them.

use std::time::Duration;

use bitcoin::hashes::Hash;
use ferro_pool::ChunkCursor;
use rand::Rng;

use super::fetching::Source;
use super::neighbour::Slot;
use super::offering::Listing;
use super::{Context, Gossip, GossipMessage, MAX_ITEMS, Offer, PageEnd, PageStart};
use crate::Moment;

/// The pause between the pages of a full sweep.
const FULL_PAGE_GAP: Duration = Duration::from_millis(150);
/// The pause after a page that could not be compared.
const OTHER_TIP_GAP: Duration = Duration::from_millis(500);
/// The mean pause between one link's routine pages.
const ROUTINE_GAP: Duration = Duration::from_secs(8);
/// A routine page from the top, and one from further down. Sixteen links then cost about a
/// hundredth of peak traffic.
const ROUTINE_OFFERS: (u16, u16) = (256, 1024);
/// What listing one transaction is charged, so that a peer cannot have us walk the pool for ever.
pub(super) const LISTING_COST_BYTES: u64 = 64;
/// Our former tips that are remembered. A neighbour that leaves an older one is swept needlessly.
const REMEMBERED_TIPS: usize = 32;

/// Both directions of sweeping on one link.
pub(super) struct Sweeps {
    /// When to ask for the next page.
    due: Moment,
    /// The page that the peer owes, and since when.
    owed: Option<(PageStart, Moment)>,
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
        let cursor = ChunkCursor::default();
        let (is_running, is_wanted, peeks_next) = (false, true, false);
        Self { due: now, owed: None, round_trip: None, is_running, is_wanted, peeks_next, cursor }
    }

    /// We may lack something, anywhere in the peer's pool. The best of it must not wait for a
    /// sweep that is already far down.
    pub(super) fn note_missed(&mut self, now: Moment) {
        self.peeks_next |= self.is_running && !self.is_wanted;
        self.is_wanted = true;
        self.due = self.due.min(now + FULL_PAGE_GAP);
    }

    pub(super) fn is_busy(&self) -> bool {
        self.is_full() && self.owed.is_none()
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
        let neighbour = &mut self.neighbours[slot];
        let sweeps = &mut neighbour.sweeps;
        let can_take_more = neighbour.queue.is_empty() && neighbour.their_salt.is_some();
        if sweeps.owed.is_some() || sweeps.due > cx.clock.now || !can_take_more || !cx.is_ready {
            return;
        }
        let (start, limit) = sweeps.next_page();
        sweeps.owed = Some((start, cx.clock.now));
        if start == PageStart::Top {
            (sweeps.is_running, sweeps.is_wanted) = (true, false);
        }
        sweeps.peeks_next = !sweeps.is_running && start == PageStart::Next;
        let height = cx.view.tip().height;
        cx.outbox.send(neighbour.link, GossipMessage::Sweep { start, limit, height });
    }

    pub(super) fn handle_page(
        &mut self,
        slot: Slot,
        end: PageEnd,
        offers: &[Offer],
        cx: &mut Context<'_>,
    ) -> Result<(), &'static str> {
        let sweeps = &mut self.neighbours[slot].sweeps;
        let (start, asked) = sweeps.owed.take().ok_or("a page that was not asked for")?;
        let took = cx.clock.now - asked;
        sweeps.round_trip = Some(sweeps.round_trip.map_or(took, |best| best.min(took)));
        match (start, end) {
            (PageStart::Top, PageEnd::OtherTip) => {
                (sweeps.is_running, sweeps.is_wanted) = (false, true)
            }
            (PageStart::Peek, PageEnd::OtherTip) => sweeps.peeks_next = true,
            (PageStart::Top | PageStart::Next, PageEnd::Last) => sweeps.is_running = false,
            _ => {}
        }
        let gap = match end {
            _ if !sweeps.is_full() => ROUTINE_GAP.mul_f64(self.rng.random_range(0.5..1.5)),
            PageEnd::OtherTip => OTHER_TIP_GAP,
            PageEnd::More | PageEnd::Last => FULL_PAGE_GAP,
        };
        sweeps.due = cx.clock.now + gap;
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
        if height != cx.view.tip().height {
            let page = GossipMessage::Page { end: PageEnd::OtherTip, offers: Vec::new() };
            return cx.outbox.send(neighbour.link, page);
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
