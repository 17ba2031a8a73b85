//! Growing a package by its members' parents or children.

use ferro_chain::{Tx, Txid};
use ferro_wire::gossip::Package;

/// The most transactions in one package.
pub(super) const MAX_PACKAGE_TXS: usize = 64;

/// Adds what `find` has of the members' `relatives`, and of theirs. Says whether it added any.
pub(super) fn grow<'a>(
    package: &mut Package,
    relatives: impl Fn(&Tx) -> Vec<Txid>,
    find: impl Fn(&Txid) -> Option<&'a Tx>,
) -> bool {
    let (before, mut next, mut added_vbytes) = (package.len(), 0, 0);
    while next < package.len() {
        for tx in relatives(&package[next]).iter().filter_map(&find) {
            // No package is larger, and a small child must not have us look through megabytes.
            let has_room = package.len() < MAX_PACKAGE_TXS && added_vbytes <= 101_000;
            if has_room && package.iter().all(|member| member.txid() != tx.txid()) {
                added_vbytes += tx.vsize();
                package.push(tx.clone());
            }
        }
        next += 1;
    }
    package.len() > before
}
