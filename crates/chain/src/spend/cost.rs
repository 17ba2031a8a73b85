//! What checking an input can cost, whatever its coin turns out to be.

use super::shape::{SIMULATED_SCHNORR_PREFIX, TaprootPath, two_items};
use crate::{Input, Tx};

/// About ten microseconds, which is what it costs to hand a check to another thread and back.
const COSTLY_EXTRA_HASHES: u32 = 128;
/// Each P2PKH signature covers a fresh copy of the transaction. Hashing this much of it takes about
/// as long as the signature itself.
const LEGACY_BYTES_PER_SIGNATURE: usize = 16 << 10;

/// In real signatures. It must never be too low: that would put a forger's work on the main loop.
#[inline]
pub(super) fn in_signatures(tx: &Tx, input: Input, extra_hashes: u32) -> usize {
    if input.witness.is_empty() {
        let is_legacy = !input.script_sig.is_empty();
        return usize::from(is_legacy)
            * (1 + tx.stripped_size() as usize / LEGACY_BYTES_PER_SIGNATURE);
    }
    let is_costly = |is_simulated: bool| !is_simulated || extra_hashes >= COSTLY_EXTRA_HASHES;
    let as_p2wpkh = two_items(input.witness)
        .is_some_and(|(signature, _)| is_costly(signature.starts_with(&[0])));
    let as_taproot = match TaprootPath::of(input.witness) {
        Some(TaprootPath::Key { signature, .. }) => {
            signature.len() >= 64 && is_costly(signature.starts_with(&SIMULATED_SCHNORR_PREFIX))
        }
        Some(TaprootPath::Script { .. }) => true,
        None => false,
    };
    usize::from(as_p2wpkh || as_taproot)
}
