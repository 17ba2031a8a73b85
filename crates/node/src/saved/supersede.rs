//! When a newly saved package ends an older record.
//!
//! Replacing is not enough. If the newcomer spends a coin that the old package does not, it can be
//! cycled out through that coin, and then the old package must still be there to come back.

use ferro_chain::{ChainView, OutPoint, Tx};

use super::record::{Fate, Record, State};
use super::shelf::{Shelf, Slot, Slots};

/// The records that the one in `slot` ends, given the transactions that its admission `replaced`.
pub(super) fn superseded(
    shelf: &Shelf,
    slot: Slot,
    replaced: &[Tx],
    chain: &dyn ChainView,
) -> Slots {
    let new = &shelf[slot];
    let mut ended = shelf.holders(&new.members[0]);
    // A plain package must not end the ladder that it is a rung of.
    let may_end = |old: &Record| old.rung.is_none() || new.rung.is_some();
    ended.retain(|old| shelf[*old].has_members(&new.members) && may_end(&shelf[*old]));
    // Whoever is superseded spends every outside coin, so one coin finds them all. In a bump loop
    // with fresh coins, the contested one would find every earlier bump.
    let coins = || members(new).flat_map(|tx| outside_coins(new, tx));
    let rare = coins().find(|coin| !shelf.is_spent_by(coin, 8)).or_else(|| coins().next());
    for old in rare.map(|coin| shelf.spenders(&coin)).unwrap_or_default() {
        if !ended.contains(&old) && supersedes(new, &shelf[old], replaced, chain) {
            ended.push(old);
        }
    }
    ended.retain(|old| *old != slot && shelf[*old].state != State::Spare);
    ended
}

fn supersedes(new: &Record, old: &Record, replaced: &[Tx], chain: &dyn ChainView) -> bool {
    let fresh = || members(new).filter(|tx| !old.holds(&tx.txid()));
    // The old package may have been out of the pool already, so a shared input counts too.
    let replaces = replaced.iter().any(|tx| old.holds(&tx.txid()))
        || fresh().flat_map(Tx::outpoints).any(|coin| old.spender(&coin).is_some());
    let is_spent_by_old = |coin| old.spender(&coin).is_some_and(|tx| old.is_member(&tx.txid()));
    replaces
        && fresh().flat_map(|tx| outside_coins(new, tx)).all(is_spent_by_old)
        && old.verdict(chain).fate == Fate::Open
}

fn members(record: &Record) -> impl Iterator<Item = &Tx> {
    record.txs.iter().filter(|tx| record.is_member(&tx.txid()))
}

/// The coins that `tx` spends and that no member of its package creates.
fn outside_coins(record: &Record, tx: &Tx) -> impl Iterator<Item = OutPoint> {
    tx.outpoints().filter(|coin| !record.is_member(&coin.txid))
}
