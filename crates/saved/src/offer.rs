//! Gets as much of a record into the pool as the pool's rules allow.

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::{Tx, Txid};
use ferro_pool::blockers::Blockers;
use ferro_pool::{Reason, Refusal};
use ferro_relay::connected_parts;

use super::ancestors::parents;
use super::context::Context;

/// Offers the unconfirmed transactions of a record. Returns the first refusal, and adds to `blockers`
/// whatever keeps any of them out.
pub(super) fn offer<'a>(
    txs: &[Tx],
    members: impl Iterator<Item = &'a Tx>,
    is_verified: bool,
    blockers: &mut Blockers,
    cx: &mut Context<'_>,
) -> Option<Refusal> {
    let mut first_refusal = None;
    // Parts that no unconfirmed transaction joins do not wait for each other.
    let parts = connected_parts(txs);
    let is_split = parts.len() > 1;
    for part in parts {
        if cx.is_pooled(&part) {
            continue;
        }
        let Err(refusal) = cx.admit(&part, is_verified) else { continue };
        blockers.add_refusal(&part, &refusal, cx.pool);
        if part.len() > 1 && may_pass_in_pieces(&part, &refusal, cx) {
            offer_in_pieces(&part, is_verified, blockers, cx);
        }
        first_refusal.get_or_insert(refusal);
    }
    // Its confirmed members still make the parts one package, and then one part can pay for another.
    if is_split && first_refusal.is_some() {
        let confirmed = members.filter(|member| !txs.contains(member));
        let whole: Vec<Tx> = confirmed.cloned().chain(txs.iter().cloned()).collect();
        return cx.admit(&whole, is_verified).err().and(first_refusal);
    }
    first_refusal
}

/// Whether some of a refused family could get in without the rest. Nearly every one that waits is a single
/// chunk under the floor, or has only its child out.
fn may_pass_in_pieces(txs: &[Tx], refusal: &Refusal, cx: &Context<'_>) -> bool {
    let out = txs.iter().filter(|tx| !cx.pool.contains(&tx.txid()));
    match refusal.reason {
        Reason::MinRelayFee | Reason::MempoolMinFee => {
            refusal.feerate.is_none_or(|chunk| chunk.size != out.map(Tx::vsize).sum::<u32>())
        }
        reason => !reason.is_fee() || out.count() > 1,
    }
}

/// Offers each transaction with only its own ancestors, parents first.
///
/// Some records fit no pool as a whole. One member may have evicted another, or a reorganization may
/// have undone ancestors that are too many, of another version, or held apart by a relative lock time.
/// These have to confirm in turns, and if nobody else has the first of them, the rest would wait for
/// ever. Nor must a parent or a sibling wait for a child that is outbid, or that pays too little.
fn offer_in_pieces(txs: &[Tx], is_verified: bool, blockers: &mut Blockers, cx: &mut Context<'_>) {
    // Those that lack only fee, which a child may pay. The descendants of any other are never tried.
    let mut underpaid: Vec<Tx> = Vec::new();
    let mut barred: BTreeSet<Txid> = BTreeSet::new();
    for tx in parents_first(txs) {
        if cx.pool.contains(&tx.txid()) {
            continue;
        }
        if parents(tx).any(|parent| barred.contains(&parent)) {
            barred.insert(tx.txid());
            continue;
        }
        let mut piece = vec![tx.clone()];
        let mut wanted: BTreeSet<Txid> = parents(tx).collect();
        for ancestor in underpaid.iter().rev() {
            if wanted.contains(&ancestor.txid()) && !cx.pool.contains(&ancestor.txid()) {
                wanted.extend(parents(ancestor));
                piece.push(ancestor.clone());
            }
        }
        // That has just been refused.
        if piece.len() == txs.len() {
            break;
        }
        let Err(refusal) = cx.admit(&piece, is_verified) else { continue };
        blockers.add_refusal(&piece, &refusal, cx.pool);
        if refusal.reason.is_fee() {
            underpaid.push(tx.clone());
        } else {
            barred.insert(tx.txid());
        }
    }
}

/// Each time the first of `txs` whose parents have all come.
fn parents_first(txs: &[Tx]) -> impl Iterator<Item = &Tx> {
    let positions: BTreeMap<Txid, usize> = txs.iter().map(Tx::txid).zip(0..).collect();
    let (mut children, mut awaited) = (vec![Vec::new(); txs.len()], vec![0; txs.len()]);
    for (child, tx) in txs.iter().enumerate() {
        for parent in parents(tx).filter_map(|txid| positions.get(&txid)) {
            children[*parent].push(child);
            awaited[child] += 1;
        }
    }
    let mut ready: BTreeSet<usize> = (0..txs.len()).filter(|at| awaited[*at] == 0).collect();
    std::iter::from_fn(move || {
        let next = ready.pop_first()?;
        for &child in &children[next] {
            awaited[child] -= 1;
            ready.extend((awaited[child] == 0).then_some(child));
        }
        Some(&txs[next])
    })
}
