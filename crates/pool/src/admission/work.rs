//! Counting the work of a verdict.
//!
//! An operation takes about 15 ns, as in the linearizer. Each step is counted where it is done, so
//! the total is what happened and not what the package looked like.

use ferro_chain::Tx;
use smallvec::SmallVec;

use crate::Pool;

/// Checking one transaction by itself, and finding out whether it is known.
pub const TX_OPS: u64 = 100;
/// Finding one coin in the pool or the chain, and who else spends it.
pub const COIN_OPS: u64 = 50;
/// Checking one output.
pub const OUTPUT_OPS: u64 = 2;
/// Checking one witness that has no costly signature.
pub const CHEAP_WITNESS_OPS: u64 = 30;
/// Hashing, which a witness script needs.
pub const BYTES_PER_HASH_OP: u64 = 16;
/// Copying one pooled transaction to a stage, and the passes over it there.
pub const STAGED_TX_OPS: u64 = 10;
/// Sorting one staged transaction's chunk into both diagrams.
pub const DIAGRAM_TX_OPS: u64 = 8;
/// Linearizing one transaction of a usual cluster.
const SOLVED_TX_OPS: u64 = 12;

/// Who wants a verdict.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Sender {
    /// This node or one of its wallets. It gets the first reason in the specification's order, and
    /// an exact quote, whatever those cost.
    #[default]
    Local,
    /// Anyone. It gets the same verdict, with whichever true reason is cheapest to find, and its signatures come last.
    Peer {
        /// It gets a quote only if that is found within this many operations.
        quote_ops: u64,
    },
}

impl Pool {
    /// The operations spent on verdicts and clusters so far. The difference across a call is what
    /// to charge whoever caused it.
    pub fn metered_ops(&self) -> u64 {
        self.solver.spent_ops + self.checking_ops.get()
    }

    /// What judging `txs` would now be metered at if it got as far as the feerate diagram, signatures
    /// apart. It only looks up which clusters they touch. Their bytes say little: 4 kB can name 6,400
    /// pooled transactions.
    pub fn judging_ops(&self, txs: &[Tx]) -> u64 {
        let (mut ops, mut clusters) = (TX_OPS * txs.len() as u64, SmallVec::<[_; 4]>::new());
        for tx in txs.iter().filter(|tx| !self.contains(&tx.txid())) {
            ops += COIN_OPS * tx.input_count() as u64 + OUTPUT_OPS * tx.output_count() as u64;
            let touched =
                tx.outpoints().flat_map(|coin| [self.spender_of(&coin), self.slot_of(&coin.txid)]);
            let touched = touched.flatten().map(|slot| self.graph.cluster(slot));
            clusters.extend(touched.map(|cluster| (cluster.arrival, cluster.members.len() as u64)));
        }
        clusters.sort_unstable();
        clusters.dedup();
        let staged_txs: u64 = clusters.iter().map(|(_, txs)| txs).sum();
        ops + (STAGED_TX_OPS + SOLVED_TX_OPS + DIAGRAM_TX_OPS) * staged_txs
    }

    pub(super) fn meter(&self, ops: u64) {
        self.checking_ops.set(self.checking_ops.get() + ops);
    }
}
