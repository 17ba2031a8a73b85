//! Getting back what lost to a conflict that has gone since.
//!
//! Neighbours that never saw the conflict still hold the loser, and have no reason to offer it
//! again. So when the pool finds that coins have become cheaper to spend, we ask who spends them.

use std::collections::BTreeSet;
use std::time::Duration;

use ferro_chain::OutPoint;

use super::neighbour::Slot;
use super::offering::Listing;
use super::sweep::LISTING_COST_BYTES;
use super::{Context, Gossip, GossipMessage, MAX_ITEMS};
use crate::Moment;

/// The question waits this long. By then the neighbours have usually dropped the conflict too, and
/// do not answer with it. It also keeps a loop of cycles to two questions a second.
const DELAY: Duration = Duration::from_millis(500);

impl Gossip {
    /// Asks every neighbour about the pool's vacancies, when it is time.
    pub(super) fn ask_about_vacancies(&mut self, cx: &mut Context<'_>) {
        let now = cx.clock.now;
        if cx.pool.has_vacancies() {
            self.vacancies_due = self.vacancies_due.min(now + DELAY);
        }
        if now < self.vacancies_due {
            return;
        }
        self.vacancies_due = Moment::NEVER;
        let vacancies = cx.pool.take_vacancies(cx.view);
        if !vacancies.coins.is_empty() {
            // An offer of what is parked is ignored, so those must find out for themselves.
            self.parking.wake_unwatched();
        }
        for slot in self.neighbours.present().iter() {
            let neighbour = &mut self.neighbours[slot];
            if !vacancies.coins.is_empty() {
                cx.outbox.send(neighbour.link, GossipMessage::Vacant(vacancies.coins.clone()));
            }
            if vacancies.is_partial {
                neighbour.sweeps.note_missed(now);
            }
        }
    }

    /// Offers the clusters that spend these coins, or that they come from.
    pub(super) fn serve_vacant(&mut self, slot: Slot, coins: &[OutPoint], cx: &mut Context<'_>) {
        let (neighbour, pool) = (&mut self.neighbours[slot], &*cx.pool);
        let (mut listed, mut offers) = (BTreeSet::new(), Vec::new());
        for coin in coins {
            let member = pool.spender(coin).or_else(|| pool.key_of(&coin.txid));
            let Some(member) = member.filter(|key| !listed.contains(key)) else { continue };
            let cluster = pool.cluster_of(member).filter(|key| listed.insert(*key));
            let listings = cluster.filter_map(|key| Listing::of(key, pool));
            let wanted = listings.filter(|it| it.sat_per_kvb >= neighbour.floor_sat_per_kvb);
            offers.extend(wanted.map(|listing| listing.offer(neighbour.our_salt)));
            if listed.len() >= MAX_ITEMS {
                break;
            }
        }
        let lookups = (coins.len() + listed.len()) as u64;
        neighbour.serving.spend(lookups * LISTING_COST_BYTES, cx.clock.now);
        for offers in offers.chunks(MAX_ITEMS).map(<[_]>::to_vec) {
            cx.outbox.send(neighbour.link, GossipMessage::Announce { again: true, offers });
        }
    }
}
