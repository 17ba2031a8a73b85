//! A record that takes a transaction over from another keeps the better of their witnesses.
//!
//! Anybody who knows a transaction may be able to pad its witness, and a pool or a block may hold that twin.
//! The record is then the only copy of the light one.

use ferro_chain::Tx;

use crate::ancestors::pooled_tx;
use crate::context::Context;
use crate::record::{Record, Submitter};

/// The version of a call's transaction to save. The pool skips one that is confirmed or pooled without looking at
/// its witness, so the submitted one may be invalid.
pub(super) fn good_witness(
    tx: &Tx,
    is_confirmed: bool,
    submitter: Submitter,
    is_verified: &mut bool,
    cx: &Context<'_>,
) -> Tx {
    // Anybody else could have the main loop verify forgeries for nothing.
    let beats = |twin: &Tx| {
        tx.weight() < twin.weight()
            && submitter.is_trusted()
            && cx.pool.has_valid_witness(tx, &[], cx.chain)
    };
    let twin = if is_confirmed {
        let confirmed = cx.chain.confirmed_tx(&tx.txid(), 0);
        *is_verified &= confirmed.is_some();
        confirmed.filter(|twin| !beats(twin))
    } else {
        pooled_tx(cx.pool, &tx.txid()).filter(|_| !cx.pool.has_heavier_twin(tx, cx.chain))
    };
    twin.unwrap_or_else(|| tx.clone())
}

/// Gives `record` each witness of `other` that is lighter than its own, and known to be valid. Returns
/// whether there was any.
pub(super) fn keep_lighter(record: &mut Record, other: &Record, cx: &Context<'_>) -> bool {
    let is_lighter =
        |tx: &Tx| record.find(&tx.txid()).is_some_and(|own| tx.weight() < own.weight());
    if !other.all_txs().any(is_lighter) {
        return false;
    }
    let offered = Vec::from_iter(other.all_txs().cloned());
    let mut proven = cx.pool.sendable(&offered, other.is_verified, cx.chain);
    proven.retain(is_lighter);
    record.take_witnesses(&proven);
    !proven.is_empty()
}

/// Gives a record that no pool has judged each valid one of `twins`, unless its own is valid and no heavier.
pub(super) fn keep_best(record: &mut Record, twins: &[Tx], cx: &Context<'_>) {
    for twin in twins {
        let relatives = Vec::from_iter(record.all_txs().cloned());
        let is_valid = |tx| cx.pool.has_valid_witness(tx, &relatives, cx.chain);
        let is_worse = |own| {
            own != twin && is_valid(twin) && (twin.weight() < Tx::weight(own) || !is_valid(own))
        };
        if record.find(&twin.txid()).is_some_and(is_worse) {
            record.take_witnesses(std::slice::from_ref(twin));
        }
    }
}
