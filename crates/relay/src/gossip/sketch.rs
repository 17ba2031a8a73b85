//! A trial: on three links in four, reconcile sets now and then instead of announcing, as Erlay
//! does, with the coded symbols of a rateless IBLT under the link's own keys.

use std::time::Duration;

use super::fetching::Source;
use super::neighbour::Slot;
use super::offering::Listing;
use super::{Context, Gossip, GossipMessage, MAX_ITEMS, Magnitude, Offer, Salt, ShortId};
use crate::{Direction, Moment};

pub(super) const MAX_SYMBOLS: usize = 40_000;

/// The sum of some ids, of their checksums, and their count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Symbol {
    pub(super) ids: u64,
    pub(super) checks: u32,
    pub(super) count: u8,
}

#[derive(Default)]
pub(super) struct Unreconciled {
    pub(super) listings: Vec<Listing>,
    /// What the sketch in flight was made of.
    sketched: Vec<Listing>,
    due: Moment,
    last_difference: u32,
}

impl Gossip {
    pub(super) fn reconciles(&self, slot: Slot) -> bool {
        let neighbour = &self.neighbours[slot];
        let floods = (neighbour.our_salt.0 ^ self.salt_of(slot).0).is_multiple_of(4);
        self.settings.reconcile_ms > 0 && !floods && !(self.is_builder && neighbour.is_builder)
    }

    pub(super) fn sketch_if_due(&mut self, slot: Slot, cx: &mut Context<'_>) {
        let reconciles = self.reconciles(slot);
        let neighbour = &mut self.neighbours[slot];
        let set = &mut neighbour.unreconciled;
        if !reconciles || neighbour.direction == Direction::Inbound || set.due > cx.clock.now {
            return;
        }
        set.due = Moment::NEVER;
        set.sketched = std::mem::take(&mut set.listings);
        let mut symbols =
            vec![Symbol::default(); (set.last_difference as usize * 7 / 4 + 24).min(MAX_SYMBOLS)];
        for listing in &set.sketched {
            apply(&mut symbols, element(listing, neighbour.our_salt), 1, neighbour.our_salt);
        }
        cx.outbox.send(neighbour.link, GossipMessage::Sketch(symbols));
    }

    pub(super) fn handle_sketch(
        &mut self,
        slot: Slot,
        mut symbols: Vec<Symbol>,
        cx: &mut Context<'_>,
    ) {
        let salt = self.salt_of(slot);
        let mut ours = std::mem::take(&mut self.neighbours[slot].unreconciled.listings);
        ours.iter().for_each(|listing| apply(&mut symbols, element(listing, salt), u8::MAX, salt));
        let size = symbols.len() as u32;
        let (decoded, difference) = match peel(symbols, salt) {
            Some([theirs, mut only_ours]) => {
                only_ours.sort_unstable();
                ours.retain(|listing| only_ours.binary_search(&element(listing, salt)).is_ok());
                let (feerate, size) = (Magnitude(u8::MAX), Magnitude::of(300));
                let id = |element: &u64| ShortId {
                    prefix: (element >> 16) as u32,
                    tag: *element as u16,
                };
                let offers: Vec<Offer> =
                    theirs.iter().map(|e| Offer { id: id(e), feerate, size }).collect();
                self.handle_offers(slot, &offers, Source::Fresh, cx);
                (true, (theirs.len() + only_ours.len()) as u32)
            }
            None => (false, size + ours.len() as u32 / 4),
        };
        cx.outbox.send(self.neighbours[slot].link, GossipMessage::Sketched { decoded, difference });
        self.flood(slot, &ours, cx);
    }

    pub(super) fn handle_sketched(
        &mut self,
        slot: Slot,
        decoded: bool,
        difference: u32,
        cx: &mut Context<'_>,
    ) {
        let set = &mut self.neighbours[slot].unreconciled;
        set.due = cx.clock.now + Duration::from_millis(self.settings.reconcile_ms);
        set.last_difference = difference;
        let sketched = std::mem::take(&mut set.sketched);
        if !decoded {
            self.flood(slot, &sketched, cx);
        }
    }

    fn flood(&mut self, slot: Slot, listings: &[Listing], cx: &mut Context<'_>) {
        let neighbour = &self.neighbours[slot];
        for batch in listings.chunks(MAX_ITEMS) {
            let offers = batch.iter().map(|listing| listing.offer(neighbour.our_salt)).collect();
            cx.outbox.send(neighbour.link, GossipMessage::Announce { again: false, offers });
        }
    }
}

fn element(listing: &Listing, salt: Salt) -> u64 {
    let id = listing.offer(salt).id;
    u64::from(id.prefix) << 16 | u64::from(id.tag)
}

fn mix(value: u64, salt: Salt) -> u64 {
    let product = u128::from(value ^ salt.0) * 0x9e37_79b9_7f4a_7c15_u128;
    let folded = u128::from((product >> 64) as u64 ^ product as u64) * u128::from(salt.0 | 1);
    (folded >> 64) as u64 ^ folded as u64
}

/// Adds an element to symbol `i` with probability 1 / (1 + i / 2).
fn apply(symbols: &mut [Symbol], element: u64, sign: u8, salt: Salt) {
    let mut state = mix(element, salt);
    let (check, mut index) = (state as u32, 0);
    while let Some(symbol) = symbols.get_mut(index) {
        symbol.ids ^= element;
        symbol.checks ^= check;
        symbol.count = symbol.count.wrapping_add(sign);
        state = mix(state, salt);
        let stretch = (1_u64 << 32) as f64 / (state as f64 + 1.0).sqrt() - 1.0;
        index = index.saturating_add((((index as f64 + 1.5) * stretch).ceil() as usize).max(1));
    }
}

/// The elements that were added once more than taken away, and once less.
fn peel(mut symbols: Vec<Symbol>, salt: Salt) -> Option<[Vec<u64>; 2]> {
    let mut found = [Vec::new(), Vec::new()];
    loop {
        let before = found[0].len() + found[1].len();
        for index in (0..symbols.len()).rev() {
            let Symbol { ids, checks, count } = symbols[index];
            if matches!(count, 1 | u8::MAX) && checks == mix(ids, salt) as u32 {
                found[usize::from(count != 1)].push(ids);
                apply(&mut symbols, ids, count.wrapping_neg(), salt);
            }
        }
        if symbols.first().is_none_or(|first| *first == Symbol::default()) {
            return Some(found);
        } else if found[0].len() + found[1].len() == before || before > symbols.len() {
            return None;
        }
    }
}
