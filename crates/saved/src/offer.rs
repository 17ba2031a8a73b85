//! Gets as much of a record into the pool as the pool's rules allow.

use ferro_chain::Tx;
use ferro_delivery::Pieces;
use ferro_pool::Refusal;
use ferro_pool::blockers::Blockers;
use ferro_relay::connected_parts;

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
