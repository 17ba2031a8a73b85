//! Finding parcels by the names that a summary gives to what has left a pool.

use std::collections::BTreeSet;

use ferro_wire::courier::ParcelId;
use ferro_wire::prefix_of;

use super::Contents;
use ferro_relay::childless;

/// Each parcel, under the txid prefixes of its childless transactions. A pool never drops a parent and
/// keeps its child.
#[derive(Debug, Default)]
pub(super) struct Prefixes(BTreeSet<(u32, ParcelId)>);

impl Prefixes {
    pub(super) fn insert(&mut self, id: ParcelId, contents: &Contents) {
        self.0.extend(childless(&contents.txs).into_iter().map(|txid| (prefix_of(txid), id)));
    }

    pub(super) fn remove(&mut self, id: ParcelId, contents: &Contents) {
        contents.txs.iter().for_each(|tx| _ = self.0.remove(&(prefix_of(tx.txid()), id)));
    }

    pub(super) fn with(&self, prefix: u32) -> impl Iterator<Item = (u32, ParcelId)> {
        self.0.range((prefix, ParcelId::BEST)..).copied().take_while(move |it| it.0 == prefix)
    }
}
