//! Copying the whole pool as it is at one moment, without holding it still.
//!
//! To copy a million transactions at once takes long enough to delay a rescue. A survey copies
//! them a slice at a time, while the pool goes on changing in between. The store counts the changes
//! to each stripe of its cells, and a stripe whose count has moved is copied again. The slice that
//! leaves no stripe behind is the survey's moment.

use ferro_chain::{Checked, Tx, prefetch};
use ferro_linearize::FeeRate;

use crate::{Entry, Pool};

/// What one slice copies, at first: a few thousand transactions.
const STRIPES_PER_SLICE: usize = 64;

/// What one slice of a listing takes: about 30,000 transactions, in a millisecond or two.
const LISTED_STRIPES_PER_SLICE: usize = 512;
/// A full block of payments, and the cheaper clusters of a full pool.
const USUAL_LISTING_TXS: usize = 1 << 18;

/// References to the pooled transactions, collected in slices. Unlike a [`Survey`], it is not a
/// snapshot of one moment.
#[derive(Default)]
pub struct Listing {
    txs: Vec<(Tx, Checked)>,
    next_stripe: usize,
    /// How often the pool's tip had changed by the last slice.
    tip_changes: u64,
    price: Option<FeeRate>,
}

/// A copy of something about each pooled transaction, made by [`Pool::survey`].
pub struct Survey<T> {
    stripes: Vec<Stripe<T>>,
    /// Where the next slice starts.
    next: usize,
    /// How often the slices have come round to the first stripe.
    laps: u32,
}

struct Stripe<T> {
    /// Its count of changes when it was copied.
    version: Option<u32>,
    items: Vec<T>,
}

impl Pool {
    /// Does one slice of `listing`. The last slice empties it, and returns every transaction that was
    /// pooled throughout, with some of those that came or went meanwhile. Each comes with what is
    /// known of it on the present tip. Those that have no relatives and pay less than `price` are left out.
    pub fn advance_listing(
        &self,
        listing: &mut Listing,
        price: FeeRate,
    ) -> Option<Vec<(Tx, Checked)>> {
        if listing.price != Some(price) {
            *listing = Listing { price: Some(price), ..Listing::default() };
        }
        let stripes = self.graph.stripe_versions().len();
        let end = stripes.min(listing.next_stripe + LISTED_STRIPES_PER_SLICE);
        if listing.next_stripe == 0 {
            listing.txs.reserve((self.len() + self.len() / 64).min(USUAL_LISTING_TXS));
        }
        if std::mem::replace(&mut listing.tip_changes, self.tip_changes) != self.tip_changes {
            listing.txs.iter_mut().for_each(|(_, checked)| *checked = Checked::Witnesses);
        }
        let mut slots = Vec::new();
        for number in listing.next_stripe..end {
            let may_confirm = |slot: &_| {
                !self.graph.is_alone(*slot) || self.graph.feerate(*slot).cmp_rate(price).is_ge()
            };
            slots.extend(self.graph.stripe(number).filter(may_confirm));
            prefetch::touch_ids(slots.iter().map(|slot| self.tx_at(*slot)));
            for slot in slots.drain(..) {
                let (fee_sat, is_alone) = (self.fee_at(slot), self.graph.is_alone(slot));
                let checked = Checked::Pooled { fee_sat, is_alone, slot: slot.number() };
                listing.txs.push((self.tx_at(slot).clone(), checked));
            }
        }
        listing.next_stripe = end;
        (end == stripes).then(|| std::mem::take(listing).txs)
    }

    /// The feerate of the best chunk for which the next block has no room, or zero.
    pub fn first_left_out(&self) -> FeeRate {
        self.graph.index().first_left_out().map_or(FeeRate::new(0, 1), |chunk| chunk.feerate())
    }

    /// Does one slice of `survey`. Returns whether it now matches the pool exactly.
    ///
    /// `copy` may look at the transaction and its cluster, and at nothing else. Slices double with
    /// each lap, so a survey ends however fast the pool changes.
    pub fn survey<T>(&self, survey: &mut Survey<T>, copy: impl Fn(Entry<'_>) -> T) -> bool {
        let versions = self.graph.stripe_versions();
        survey.stripes.resize_with(versions.len(), || Stripe { version: None, items: Vec::new() });
        let (start, mut budget) = (survey.next, STRIPES_PER_SLICE << survey.laps);
        for number in (start..versions.len()).chain(0..start) {
            let stripe = &mut survey.stripes[number];
            if stripe.version == Some(versions[number]) {
                continue;
            }
            if budget == 0 {
                survey.laps += u32::from(number < start);
                survey.next = number;
                return false;
            }
            budget -= 1;
            stripe.version = Some(versions[number]);
            stripe.items.clear();
            stripe.items.extend(self.graph.stripe(number).map(|slot| copy(self.entry_at(slot))));
        }
        true
    }
}

impl<T> Survey<T> {
    /// The copies, in no particular order.
    pub fn into_items(self) -> impl Iterator<Item = T> {
        self.stripes.into_iter().flat_map(|stripe| stripe.items)
    }
}

impl<T> Default for Survey<T> {
    fn default() -> Self {
        Self { stripes: Vec::new(), next: 0, laps: 0 }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ferro_chain::wallet::{TxBuilder, Utxo};
    use ferro_chain::{AcceptAllVerifier, MemoryView, Tx};

    use super::*;
    use crate::{Limits, Options};

    const COINS: u32 = 20_000;

    #[test]
    fn a_survey_ends_and_matches_the_pool_however_fast_that_changes() {
        for changes_per_slice in [0, 10, 2_000] {
            let mut pool = Pool::new(Limits::default(), Arc::new(AcceptAllVerifier), 1);
            let mut chain = MemoryView::new();
            let spend = |utxo, fee_sat| TxBuilder::new([utxo]).fee_sat(fee_sat).build();
            let txs: Vec<Tx> = (0..COINS).map(|coin| spend(Utxo::genesis(coin), 500)).collect();
            for tx in &txs {
                pool.submit(std::slice::from_ref(tx), &chain, Options::default()).unwrap();
            }
            let describe = |pool: &Pool, entry: Entry| {
                (entry.tx.txid(), pool.chunk_feerate(entry.key).unwrap().fee)
            };

            // Scattered transactions are replaced, confirmed, or joined in their chunk by a child.
            let mut victims = (0..COINS).map(|step| step * 7_919 % COINS);
            let (mut survey, mut slices) = (Survey::default(), 1);
            while !pool.survey(&mut survey, |entry| describe(&pool, entry)) {
                slices += 1;
                for coin in victims.by_ref().take(changes_per_slice) {
                    let tx = &txs[coin as usize];
                    if coin % 3 == 0 {
                        let block = std::slice::from_ref(tx);
                        chain.connect(block);
                        pool.apply_tip_change(&[], &[block], &chain, 0);
                        continue;
                    }
                    let utxo = if coin % 3 == 1 { Utxo::genesis(coin) } else { Utxo::of(tx, 0) };
                    pool.submit(&[spend(utxo, 5_000)], &chain, Options::default()).unwrap();
                }
            }
            assert!((2..=10).contains(&slices), "{slices} slices");
            let wanted: Vec<_> = pool.entries().map(|entry| describe(&pool, entry)).collect();
            assert!(survey.into_items().eq(wanted));
        }
    }
}
