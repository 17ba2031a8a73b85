//! Lets a package's signatures be checked away from the pool.

use std::fmt;
use std::sync::Arc;

use ferro_chain::{ChainView, Coin, Tx, Verifier};
use ferro_linearize::FeeRate;
use smallvec::SmallVec;

use super::Options;
use super::package::Package;
use crate::Pool;

/// The signatures of a package that has passed every other rule. Any thread may check them.
///
/// An outpoint's value and script never change, so the answer outlives any change of the pool or
/// the chain. If it is yes, submit the same transactions with [`Options::skip_signatures`].
pub struct Signatures {
    verifier: Arc<dyn Verifier>,
    spends: Vec<(Tx, SmallVec<[Coin; 2]>)>,
    feerate: FeeRate,
}

impl Signatures {
    /// What the new transactions pay together.
    pub fn feerate(&self) -> FeeRate {
        self.feerate
    }

    /// Does the work.
    pub fn are_valid(&self) -> bool {
        self.spends.iter().all(|(tx, spent)| self.verifier.verify(tx, spent).is_ok())
    }
}

impl fmt::Debug for Signatures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.spends.iter().map(|(tx, _)| tx.txid())).finish()
    }
}

impl Pool {
    /// What is left to check, if a package would be accepted but for that.
    ///
    /// There is no answer if a member would be passed over, because it is confirmed or pooled with
    /// another witness. That may change during the check, and its own witness would then slip in.
    pub fn unchecked_signatures(
        &mut self,
        txs: &[Tx],
        chain: &dyn ChainView,
    ) -> Option<Signatures> {
        let package = Package::new(txs, &self.limits).ok()?;
        let options = Options { skip_signatures: true, ..Options::default() };
        let resolved = self.judge(&package, chain, options, self.present()).ok()?.resolved;
        let identical = resolved.pooled.iter().filter(|twin| self.tx_at(twin.slot) == twin.tx);
        if identical.count() + resolved.newcomers.len() < txs.len() {
            return None;
        }
        let feerate = resolved.newcomers.iter().map(|new| new.feerate()).reduce(|a, b| a + b)?;
        let spends = resolved.newcomers.into_iter().map(|new| (new.tx.clone(), new.sources.coins));
        Some(Signatures {
            verifier: self.signatures.verifier.clone(),
            spends: spends.collect(),
            feerate,
        })
    }
}
