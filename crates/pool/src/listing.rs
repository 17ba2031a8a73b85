//! The pooled transactions that a block may hold, for finding its short ids among them.
//!
//! A builder takes chunks best first, and says at what price it stopped. So this does the same, and costs as much as the
//! block is long, however full the pool is. Whatever it misses is downloaded.

use ferro_chain::{Checked, Tx, prefetch};
use ferro_linearize::FeeRate;

use crate::Pool;
use crate::graph::ChunkKey;
use crate::lookup::BATCH_TXS;

/// What one slice takes, in a millisecond or two.
const SLICE_TXS: usize = 16_384;
/// A full block of payments.
const USUAL_TXS: usize = 200_000;

/// References to pooled transactions, collected in slices. Unlike a [`Survey`](crate::Survey), it is not a
/// snapshot of one moment.
#[derive(Default)]
pub struct Listing {
    txs: Vec<(Tx, Checked)>,
    /// The last chunk that it has taken.
    cursor: Option<ChunkKey>,
    /// How much of what it has taken pays less than the price.
    cheaper_vbytes: u64,
    /// How often the pool's tip had changed by the last slice.
    tip_changes: u64,
    price: Option<FeeRate>,
}

impl Pool {
    /// Does one slice of `listing`. The last slice empties it, and returns the chunks that pay at least `price`, each
    /// transaction with what is known of it on the present tip. A chunk that changes meanwhile may be missed, or repeated.
    ///
    /// The best of the cheaper chunks come too, since a builder fills its last gap with those.
    pub fn advance_listing(
        &self,
        listing: &mut Listing,
        price: FeeRate,
    ) -> Option<Vec<(Tx, Checked)>> {
        if listing.price != Some(price) {
            *listing = Listing { price: Some(price), ..Listing::default() };
            listing.txs.reserve((self.len() + self.len() / 64).min(USUAL_TXS));
        }
        if std::mem::replace(&mut listing.tip_changes, self.tip_changes) != self.tip_changes {
            listing.txs.iter_mut().for_each(|(_, checked)| *checked = Checked::Witnesses);
        }
        let (graph, end) = (&self.graph, listing.txs.len() + SLICE_TXS);
        let mut chunks = graph.index().iter_after(listing.cursor).take_while(|key| {
            let is_wanted = listing.cheaper_vbytes < self.limits.cluster_vbytes.into();
            listing.cheaper_vbytes +=
                key.vbytes() * u64::from(key.feerate().cmp_rate(price).is_lt());
            is_wanted
        });
        let (mut batch, mut slots) = (Vec::new(), Vec::new());
        while listing.txs.len() < end {
            batch.extend(chunks.by_ref().take(BATCH_TXS).inspect(|key| graph.prefetch(key.slot)));
            let Some(&last) = batch.last() else { return Some(std::mem::take(listing).txs) };
            listing.cursor = Some(last);
            let joint = batch.iter().filter(|key| key.positions().len() > 1);
            joint.for_each(|key| graph.prefetch_cluster(key.slot));
            slots.extend(batch.drain(..).flat_map(|key| graph.chunk_members(key)));
            slots.iter().for_each(|&slot| graph.prefetch(slot));
            slots.iter().for_each(|&slot| prefetch::shares(self.tx_at(slot)));
            listing.txs.extend(slots.drain(..).map(|slot| {
                let (fee_sat, is_alone) = (self.fee_at(slot), graph.is_alone(slot));
                (
                    self.tx_at(slot).clone(),
                    Checked::Pooled { fee_sat, is_alone, slot: slot.number() },
                )
            }));
        }
        None
    }
}
