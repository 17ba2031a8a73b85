//! What one transaction must be, whatever else is pooled (rule 1).

use ferro_chain::{ChainView, Coin, ScriptKind, Tip, Tx, dust_threshold_sat, rules};

use crate::{Limits, Reason, Refusal};

/// The checks that need no coins.
pub(crate) fn check_alone(tx: &Tx, limits: &Limits, tip: &Tip) -> Result<(), Refusal> {
    check_timeless(tx, limits)?;
    rules::check_final(tx, tip).map_err(|error| Refusal::invalid(tx, error))
}

/// Those of them that give the same answer on every tip.
pub(crate) fn check_timeless(tx: &Tx, limits: &Limits) -> Result<(), Refusal> {
    rules::check_tx(tx).map_err(|error| Refusal::invalid(tx, error))?;
    if tx.is_coinbase() {
        return Err(Refusal::of(tx, Reason::Coinbase, "a coinbase belongs only in a block"));
    }
    if tx.vsize() > limits.tx_vbytes {
        let detail = format!("it has {} vbytes, over {}", tx.vsize(), limits.tx_vbytes);
        return Err(Refusal::of(tx, Reason::TxSize, detail));
    }
    check_dust(tx)
}

/// The checks that need the coins, apart from signatures. Returns the fee.
pub(crate) fn check_spends(
    tx: &Tx,
    spent: &[Coin],
    chain: &dyn ChainView,
    tip: &Tip,
) -> Result<u64, Refusal> {
    rules::check_maturity(spent, tip)
        .and_then(|()| rules::check_sequences(tx, spent, tip, |at| chain.median_time_at(at)))
        .and_then(|()| rules::fee_sat(tx, spent))
        .map_err(|error| Refusal::invalid(tx, error))
}

fn check_dust(tx: &Tx) -> Result<(), Refusal> {
    let mut has_dust_anchor = false;
    for (vout, output) in tx.outputs().enumerate() {
        let threshold_sat = dust_threshold_sat(output.script);
        if output.value_sat >= threshold_sat {
            continue;
        }
        if ScriptKind::of(output.script) == ScriptKind::Anchor && !has_dust_anchor {
            has_dust_anchor = true;
            continue;
        }
        let detail = format!("output {vout} has {} sat, under {threshold_sat}", output.value_sat);
        return Err(Refusal::of(tx, Reason::Dust, detail));
    }
    Ok(())
}
