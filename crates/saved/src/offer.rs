//! Gets as much of a record into the pool as the pool's rules allow.

use ferro_chain::Tx;
use ferro_delivery::{Pieces, heavier_twin};
use ferro_pool::blockers::Blockers;
use ferro_pool::{Options, Refusal};
use ferro_relay::connected_parts;

use super::context::Context;

/// At a builder, puts these witnesses in the place of heavier twins, as a courier's offer would.
pub(super) fn swap_lighter(txs: &[Tx], is_verified: bool, cx: &mut Context<'_>) {
    let (unix_s, skip_signatures) = (cx.clock.unix_s().into(), is_verified);
    let options = Options { unix_s, skip_signatures, swaps_unpaid: true, ..Options::default() };
    for tx in txs.chunks(1) {
        if cx.is_builder && heavier_twin(tx, cx.pool).is_some() {
            // If the twin stays, the status lists this builder as refusing.
            _ = cx.pool.submit(tx, cx.chain, options);
        }
    }
}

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
        if let Some(mut pieces) = Pieces::of(&part, &refusal, cx.pool) {
            while let Some(piece) = pieces.next_for(cx.pool) {
                let Err(refusal) = cx.admit(&piece, is_verified) else { continue };
                blockers.add_refusal(&piece, &refusal, cx.pool);
                pieces.note_refusal(&piece[0], &refusal);
            }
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
