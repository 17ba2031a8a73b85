//! Where offers wait while a builder's door is overloaded.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use ferro_chain::Tx;

use super::{ParcelId, Priority};
use crate::LinkId;

/// The memory that a flood of offers can take. When it is used up, the sender with the most loses
/// its worst offer, so a flood pushes out only itself.
const MAX_BYTES: usize = 32 << 20;
/// What an offer costs beyond its transactions.
const OVERHEAD_BYTES: usize = 256;

/// Offers that wait to be judged.
///
/// Turns alternate between the best feerate and the next sender in a ring. Feerate alone would let
/// well-paying packages that are always refused starve everyone, and the ring alone would make a
/// rescue wait behind a thousand senders of junk.
#[derive(Debug, Default)]
pub(super) struct Lobby {
    by_sender: BTreeMap<LinkId, Queue>,
    by_feerate: BTreeSet<(Rank, LinkId)>,
    by_bytes: BTreeSet<(usize, LinkId)>,
    bytes: usize,
    arrivals: u64,
    last_in_ring: Option<LinkId>,
    is_rings_turn: bool,
}

/// A package at the door.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Offer {
    pub(super) link: LinkId,
    pub(super) id: ParcelId,
    pub(super) txs: Arc<[Tx]>,
}

/// Best first, then first come.
type Rank = (Reverse<Priority>, u64);

#[derive(Debug, Default)]
struct Queue {
    offers: BTreeMap<Rank, Offer>,
    bytes: usize,
}

impl Lobby {
    pub(super) fn is_empty(&self) -> bool {
        self.by_feerate.is_empty()
    }

    /// Adds an offer with the feerate that the door worked out. Returns those that had to go.
    pub(super) fn push(&mut self, offer: Offer, feerate: Priority) -> Vec<Offer> {
        self.arrivals += 1;
        let (link, rank, bytes) = (offer.link, (Reverse(feerate), self.arrivals), offer.bytes());
        let queue = self.by_sender.entry(link).or_default();
        self.by_bytes.remove(&(queue.bytes, link));
        queue.bytes += bytes;
        queue.offers.insert(rank, offer);
        self.by_bytes.insert((queue.bytes, link));
        self.by_feerate.insert((rank, link));
        self.bytes += bytes;

        let mut turned_away = Vec::new();
        while self.bytes > MAX_BYTES
            && let Some(&(_, hog)) = self.by_bytes.last()
        {
            turned_away.extend(self.take(hog, BTreeMap::pop_last));
        }
        turned_away
    }

    pub(super) fn pop(&mut self) -> Option<Offer> {
        let link = if self.is_rings_turn {
            let after = self.last_in_ring.map_or(Bound::Unbounded, Bound::Excluded);
            let next = self.by_sender.range((after, Bound::Unbounded)).next();
            self.last_in_ring = next.or(self.by_sender.first_key_value()).map(|(link, _)| *link);
            self.last_in_ring?
        } else {
            self.by_feerate.first()?.1
        };
        self.is_rings_turn = !self.is_rings_turn;
        self.take(link, BTreeMap::pop_first)
    }

    pub(super) fn remove_sender(&mut self, link: LinkId) {
        while self.take(link, BTreeMap::pop_last).is_some() {}
    }

    fn take(
        &mut self,
        link: LinkId,
        pick: impl FnOnce(&mut BTreeMap<Rank, Offer>) -> Option<(Rank, Offer)>,
    ) -> Option<Offer> {
        let queue = self.by_sender.get_mut(&link)?;
        let (rank, offer) = pick(&mut queue.offers)?;
        self.by_feerate.remove(&(rank, link));
        self.by_bytes.remove(&(queue.bytes, link));
        queue.bytes -= offer.bytes();
        self.bytes -= offer.bytes();
        if queue.offers.is_empty() {
            self.by_sender.remove(&link);
        } else {
            self.by_bytes.insert((queue.bytes, link));
        }
        Some(offer)
    }
}

impl Offer {
    fn bytes(&self) -> usize {
        OVERHEAD_BYTES + self.txs.iter().map(Tx::allocated_bytes).sum::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use ferro_chain::wallet::{TxBuilder, Utxo};

    use super::*;

    fn offer(link: u64, serial: u64, vbytes: usize) -> Offer {
        let tx = TxBuilder::new([Utxo::genesis(0)]).pad(vbytes).build();
        Offer { link: LinkId(link), id: ParcelId { serial, ..ParcelId::FIRST }, txs: [tx].into() }
    }

    #[test]
    fn the_best_goes_first_and_nobody_starves() {
        let mut lobby = Lobby::default();
        lobby.push(offer(1, 0, 20), Priority(1));
        for serial in 1..100 {
            lobby.push(offer(2, serial, 20), Priority(1000 + serial as u32));
        }
        let served: Vec<u64> = (0..4).map(|_| lobby.pop().unwrap().id.serial).collect();
        assert_eq!(served, [99, 0, 98, 97]);
    }

    #[test]
    fn a_flood_pushes_out_only_itself() {
        let mut lobby = Lobby::default();
        lobby.push(offer(1, 0, 20), Priority(1));
        let flood = (1..1000).flat_map(|serial| lobby.push(offer(2, serial, 90_000), Priority(99)));
        let turned_away: Vec<Offer> = flood.collect();
        assert!(turned_away.len() > 600 && turned_away.iter().all(|it| it.link == LinkId(2)));

        lobby.remove_sender(LinkId(2));
        assert_eq!(lobby.pop(), Some(offer(1, 0, 20)));
        assert!(lobby.is_empty() && lobby.bytes == 0);
    }
}
