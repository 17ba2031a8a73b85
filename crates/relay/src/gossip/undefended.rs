//! How a simpler relay would behave. `ferro scenarios` turns these on, to show that its attacks are
//! real ones. With the default settings nothing here has any effect.

use ferro_chain::Tx;

use super::Gossip;
use super::fetching::Want;
use super::id::prefix_of;

/// The unanswered requests that all peers together may have, if they share one limit.
const SHARED_WINDOW: usize = 1024;
/// The refused txids that are remembered.
const REFUSED_TXIDS: usize = 100_000;

impl Gossip {
    /// Whether an offer is lost for want of a defence.
    pub(super) fn is_undefended_against(&self, want: Want) -> bool {
        let owed = || self.neighbours.present().iter().map(|slot| self.neighbours[slot].asks.len());
        !self.settings.limit_each_peer && owed().sum::<usize>() >= SHARED_WINDOW
            || self.refused_txids.contains(&want.offer.id.prefix)
    }

    pub(super) fn hold_against_txids(&mut self, refused: &[Tx]) {
        if !self.settings.refuse_by_witness && self.refused_txids.len() < REFUSED_TXIDS {
            self.refused_txids.extend(refused.iter().map(|tx| prefix_of(tx.txid())));
        }
    }
}
