//! What can be judged of a package before its parents exist, or its locks have ended.

use ferro_chain::{ChainView, GENESIS_TXID, OutPoint, Tx, Txid, rules};

use super::package::Package;
use super::signatures::by_txid;
use super::truc;
use crate::{Pool, Reason, Refusal, policy};

/// A fifth of a millisecond. A transaction with more is verified only when its time has come.
const MAX_COSTLY_SIGNATURES: usize = 4;

impl Pool {
    /// Refuses a package that no later block can make acceptable.
    pub fn vet(&self, txs: &[Tx], chain: &dyn ChainView) -> Result<(), Refusal> {
        Package::new(txs, &self.limits)?;
        let is_confirmed =
            |txid: Txid| txid == *GENESIS_TXID || chain.confirmed_height(&txid).is_some();
        let mut members = by_txid(txs);
        members.retain(|txid, _| !is_confirmed(*txid));
        for &tx in members.values() {
            policy::check_timeless(tx, &self.limits)?;
            policy::check_new_call(tx)?;
            // Its rules for relatives end once a block has the parent.
            if tx.version() == truc::VERSION && tx.vsize() > self.limits.truc_vbytes {
                let detail = "version 3 must be small";
                return Err(Refusal::of(tx, Reason::TrucViolation, detail));
            }
            let is_gone = |coin: &OutPoint| match members.get(&coin.txid) {
                Some(parent) => parent.output(coin.vout).is_none(),
                None => is_confirmed(coin.txid) && chain.coin(coin).is_none(),
            };
            if let Some(coin) = tx.outpoints().find(is_gone) {
                return Err(Refusal::of(
                    tx,
                    Reason::MissingInputs,
                    format!("{coin} is spent, or is no output"),
                ));
            }
            let Some(coins) = self.coins_of(tx, &members, chain) else { continue };
            rules::fee_sat(tx, &coins).map_err(|error| Refusal::invalid(tx, error))?;
            policy::check_keys(tx, &coins)?;
            let verifier = &self.signatures.verifier;
            if verifier.costly_signatures(tx) <= MAX_COSTLY_SIGNATURES {
                verifier
                    .verify(tx, &coins)
                    .map_err(|error| Refusal::of(tx, Reason::ScriptFailed, error))?;
            }
        }
        Ok(())
    }

    /// Verifies `tx` at once, however costly that is. It may spend from `relatives`, and a block may have spent its coins.
    pub fn has_valid_witness(&self, tx: &Tx, relatives: &[Tx], chain: &dyn ChainView) -> bool {
        self.coins_from(tx, &by_txid(relatives), |coin| chain.output(coin)).is_some_and(|coins| {
            policy::check_anywhere(tx, &coins, &self.limits).is_ok()
                && self.verify_afresh(tx, &coins).is_ok()
        })
    }
}
