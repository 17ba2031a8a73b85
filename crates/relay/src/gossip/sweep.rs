//! The repair path: paging through a neighbour's pool, best chunks first.
//!
//! A new link is swept from end to end, and so is one whose offers we had to drop. After that each
//! link gets a short page now and then, by turns from the top of the pool and from further down.
//! That heals restarts, partitions and overflow without anyone having to notice them.

use std::time::Duration;

use bitcoin::hashes::Hash;
use ferro_pool::ChunkCursor;
use rand::Rng;

use super::fetching::Source;
use super::neighbour::Slot;
use super::offering::Listing;
use super::{Context, Gossip, GossipMessage, MAX_ITEMS, Offer, PageEnd};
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
const LISTING_COST_BYTES: u64 = 64;

/// Both directions of sweeping on one link.
pub(super) struct Sweeps {
    /// When to ask for the next page. Never, while one is owed.
    due: Moment,
    asked: Moment,
    /// The quickest that a page has come, which is as good as a ping.
    pub(super) round_trip: Option<Duration>,
    /// How often the peer must still reach the end of its pool before we have seen all of it.
    ends_wanted: u8,
    /// The last routine page was from the top.
    was_from_top: bool,
    /// Where in our pool the peer's next continued page starts.
    cursor: ChunkCursor,
}

impl Sweeps {
    pub(super) fn new(now: Moment) -> Self {
        Self {
            due: now,
            asked: now,
            round_trip: None,
            ends_wanted: 1,
            was_from_top: false,
            cursor: ChunkCursor::default(),
        }
    }

    /// We dropped an offer, and do not know where in the peer's pool it is.
    pub(super) fn note_missed(&mut self) {
        self.ends_wanted = 2;
    }

    pub(super) fn is_busy(&self) -> bool {
        self.ends_wanted > 0 && self.due != Moment::NEVER
    }
}

impl Gossip {
    pub(super) fn sweep_if_due(&mut self, slot: Slot, cx: &mut Context<'_>) {
        let neighbour = &mut self.neighbours[slot];
        let sweeps = &mut neighbour.sweeps;
        let can_take_more = neighbour.queue.is_empty() && neighbour.their_salt.is_some();
        if sweeps.due > cx.clock.now || !can_take_more || !cx.is_ready {
            return;
        }
        let is_full = sweeps.ends_wanted > 0;
        sweeps.was_from_top = !is_full && !sweeps.was_from_top;
        (sweeps.asked, sweeps.due) = (cx.clock.now, Moment::NEVER);
        let limit = match (is_full, sweeps.was_from_top) {
            (true, _) => MAX_ITEMS as u16,
            (false, true) => ROUTINE_OFFERS.0,
            (false, false) => ROUTINE_OFFERS.1,
        };
        let sweep =
            GossipMessage::Sweep { from_top: sweeps.was_from_top, limit, tip: tip_digest(cx) };
        cx.outbox.send(neighbour.link, sweep);
    }

    pub(super) fn handle_page(
        &mut self,
        slot: Slot,
        end: PageEnd,
        offers: &[Offer],
        cx: &mut Context<'_>,
    ) -> Result<(), &'static str> {
        let sweeps = &mut self.neighbours[slot].sweeps;
        if sweeps.due != Moment::NEVER {
            return Err("a page that was not asked for");
        }
        let took = cx.clock.now - sweeps.asked;
        sweeps.round_trip = Some(sweeps.round_trip.map_or(took, |best| best.min(took)));
        if end == PageEnd::Last && !sweeps.was_from_top {
            sweeps.ends_wanted = sweeps.ends_wanted.saturating_sub(1);
        }
        let gap = match end {
            _ if sweeps.ends_wanted == 0 => ROUTINE_GAP.mul_f64(self.rng.random_range(0.5..1.5)),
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
        from_top: bool,
        limit: u16,
        tip: u64,
        cx: &mut Context<'_>,
    ) {
        let neighbour = &mut self.neighbours[slot];
        if tip != tip_digest(cx) {
            let page = GossipMessage::Page { end: PageEnd::OtherTip, offers: Vec::new() };
            return cx.outbox.send(neighbour.link, page);
        }
        let mut cursor = if from_top { ChunkCursor::default() } else { neighbour.sweeps.cursor };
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
        if !from_top {
            neighbour.sweeps.cursor =
                if end == PageEnd::More { cursor } else { ChunkCursor::default() };
        }
        neighbour.serving.spend(listed * LISTING_COST_BYTES, cx.clock.now);
        cx.outbox.send(neighbour.link, GossipMessage::Page { end, offers });
    }
}

fn tip_digest(cx: &Context<'_>) -> u64 {
    let [a, b, c, d, e, f, g, h, ..] = cx.view.tip().hash.to_byte_array();
    u64::from_le_bytes([a, b, c, d, e, f, g, h])
}
