//! What one transaction must be, whatever else is pooled (rule 1).

use bitcoin::secp256k1::PublicKey;
use ferro_chain::{
    ChainView, Coin, Input, OutPoint, Output, ScriptKind, Tip, Tx, dust_threshold_sat, rules,
};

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
        return Err(Refusal::by_policy(tx, Reason::TxSize, detail));
    }
    // Its txid could pass for an inner node of a block's merkle tree, and so prove anything.
    if tx.stripped_size() == 64 {
        return Err(Refusal::by_policy(
            tx,
            Reason::TxSizeSmall,
            "it has 64 bytes without witnesses",
        ));
    }
    match dust(tx).nth(1) {
        Some(second) => Err(dust_refusal(tx, second, "and only one output may be dust")),
        None => Ok(()),
    }
}

/// What is asked only of a wallet's new call. What was acknowledged before this rule must still confirm.
pub(crate) fn check_new_call(tx: &Tx) -> Result<(), Refusal> {
    let Some(input) = tx.script_sigs().position(ends_in_small_number) else {
        return Ok(());
    };
    let detail = format!("input {input}: a signature script must not end in a small number");
    Err(Refusal::by_policy(tx, Reason::ScriptFailed, detail))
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
        .map_err(|error| Refusal::invalid(tx, error))?;
    check_timeless_spends(tx, spent)
}

/// Those of them that no block can change. Returns the fee.
fn check_timeless_spends(tx: &Tx, spent: &[Coin]) -> Result<u64, Refusal> {
    check_keys(tx, spent)?;
    let fee_sat = rules::fee_sat(tx, spent).map_err(|error| Refusal::invalid(tx, error))?;
    match (fee_sat > 0).then(|| ephemeral_dust(tx)).flatten() {
        Some(vout) => Err(dust_refusal(tx, vout, "which only P2A may be if there is a fee")),
        None => Ok(fee_sat),
    }
}

/// All that every pool asks of these very bytes on any tip, apart from signatures. Nothing that fails
/// this is pooled, carried or sent.
pub(crate) fn check_anywhere(tx: &Tx, spent: &[Coin], limits: &Limits) -> Result<(), Refusal> {
    check_timeless(tx, limits)?;
    check_timeless_spends(tx, spent).map(drop)
}

/// Whether only its coins can tell if `tx`, which a block could hold, keeps the policy.
pub(crate) fn depends_on_coins(tx: &Tx) -> bool {
    ephemeral_dust(tx).is_some() || tx.inputs().any(|input| ends_in_long_key(&input))
}

/// The output of `tx` that is dust and no P2A anchor. Such a transaction must pay no fee, and its
/// children must spend that output, so that the dust never stays in the chain.
pub(crate) fn ephemeral_dust(tx: &Tx) -> Option<u32> {
    let is_anchor = |output: Output| ScriptKind::of(output.script) == ScriptKind::Anchor;
    dust(tx).find(|&vout| !tx.output(vout).is_some_and(is_anchor))
}

/// Refuses `tx` if it leaves the ephemeral dust of an unconfirmed `parent` unspent.
pub(crate) fn check_dust_is_spent(tx: &Tx, parent: &Tx) -> Result<(), Refusal> {
    let Some(dust) = ephemeral_dust(parent).map(|vout| OutPoint::new(parent.txid(), vout)) else {
        return Ok(());
    };
    if tx.outpoints().any(|outpoint| outpoint == dust) {
        return Ok(());
    }
    Err(Refusal::of(tx, Reason::MissingEphemeralSpends, format!("it must spend the dust {dust}")))
}

fn dust(tx: &Tx) -> impl Iterator<Item = u32> {
    let is_dust = |output: &Output| output.value_sat < dust_threshold_sat(output.script);
    (0..).zip(tx.outputs()).filter(move |(_, output)| is_dust(output)).map(|(vout, _)| vout)
}

fn dust_refusal(tx: &Tx, vout: u32, rule: &str) -> Refusal {
    let Output { value_sat, script } = tx.output(vout).expect("dust is an output");
    let threshold_sat = dust_threshold_sat(script);
    let detail =
        format!("output {vout} has {value_sat} sat, so it is dust (under {threshold_sat}), {rule}");
    Refusal::by_policy(tx, Reason::Dust, detail)
}

/// BIP 143's policy: a P2WPKH key is compressed, whether or not P2SH wraps it.
pub(crate) fn check_keys(tx: &Tx, spent: &[Coin]) -> Result<(), Refusal> {
    let is_p2wpkh = |input: &Input, coin: &Coin| {
        let program = input.script_sig.get(1..).unwrap_or(&coin.script);
        ScriptKind::of(program) == ScriptKind::P2wpkh
    };
    let mut spends = tx.inputs().zip(spent);
    match spends.position(|(input, coin)| ends_in_long_key(&input) && is_p2wpkh(&input, coin)) {
        Some(input) => {
            let detail = format!("input {input}: a witness's key must be compressed");
            Err(Refusal::by_policy(tx, Reason::ScriptFailed, detail))
        }
        None => Ok(()),
    }
}

/// A block's rules take such a number for the empty script. They stay so, since a stored chain may hold one.
fn ends_in_small_number(script_sig: &[u8]) -> bool {
    if script_sig.is_empty() {
        return false;
    }
    let last = bitcoin::Script::from_bytes(script_sig).instructions().last();
    matches!(last, Some(Ok(step)) if step.opcode().is_some() && step.script_num().is_some())
}

fn ends_in_long_key(input: &Input) -> bool {
    let is_long_key = |item: &[u8]| item.len() == 65 && PublicKey::from_slice(item).is_ok();
    input.witness.len() == 2 && input.witness.iter().last().is_some_and(is_long_key)
}
