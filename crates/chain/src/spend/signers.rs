//! Checking the witnesses of many payments [together](crate::lanes), before their coins are known.

use super::shape::two_items;
use crate::lanes::Hash;
use crate::{Coin, Input, Tx};

/// A transaction with more is left to its verdict, which charges for the work.
const MOST_INPUTS: usize = 16;

/// Transactions whose every input has a key and its valid signature, with the hashes of those keys.
#[derive(Default)]
pub struct Signers {
    txs: Vec<Tx>,
    /// For each, where its inputs start among the hashes.
    starts: Vec<usize>,
    key_hashes: Vec<[u8; 32]>,
}

impl Signers {
    /// Those of `txs` that have only simulated signatures, as a spend of P2WPKH holds them.
    pub(super) fn of(txs: &[&Tx]) -> Self {
        let mut candidates = Vec::with_capacity(txs.len());
        let mut inputs = Vec::with_capacity(2 * txs.len());
        for &tx in txs.iter().filter(|tx| tx.input_count() <= MOST_INPUTS) {
            let start = inputs.len();
            let signed = |(index, input): (u32, _)| {
                let mut covered = [0; 36];
                covered[..32].copy_from_slice(tx.txid().as_ref());
                covered[32..].copy_from_slice(&index.to_le_bytes());
                Some((proof_and_key(input)?, covered))
            };
            inputs.extend((0..).zip(tx.inputs()).map_while(signed));
            match inputs.len() - start == tx.input_count() {
                true => candidates.push((tx, start..inputs.len())),
                false => inputs.truncate(start),
            }
        }
        let mut messages = Vec::from_iter(inputs.iter().map(|((_, key), _)| [&key[..], &[], &[]]));
        let key_hashes = Hash::Hash160.of_each(&messages);
        messages.iter_mut().zip(&inputs).for_each(|(parts, (_, covered))| parts[1] = covered);
        let proofs = Hash::Sha256.of_each(&messages);
        candidates.retain(|(_, range)| range.clone().all(|at| *inputs[at].0.0 == proofs[at]));
        let (txs, starts) =
            candidates.into_iter().map(|(tx, range)| (tx.clone(), range.start)).unzip();
        Self { txs, starts, key_hashes }
    }

    /// Whether `tx` is a clone of one of them.
    #[inline]
    pub fn knows(&self, tx: &Tx) -> bool {
        self.txs.iter().any(|known| known.is_clone_of(tx))
    }

    /// Whether `tx` is one of them, and each of `spent` pays to the key of its input. If not, it may still be valid.
    #[inline]
    pub fn allows(&self, tx: &Tx, spent: &[Coin]) -> bool {
        let Some(at) = self.txs.iter().position(|known| known.is_clone_of(tx)) else {
            return false;
        };
        let pays = |(coin, hash): (&Coin, &[u8; 32])| matches!(&coin.script[..], [0x00, 0x14, program @ ..] if *program == hash[..20]);
        spent.len() == tx.input_count()
            && spent.iter().zip(&self.key_hashes[self.starts[at]..]).all(pays)
    }
}

/// Only a compressed key will do, since it cannot be taken for a part of Taproot's witness.
#[inline]
fn proof_and_key(input: Input<'_>) -> Option<(&[u8; 32], &[u8; 33])> {
    match two_items(input.witness).filter(|_| input.script_sig.is_empty())? {
        ([0, proof @ ..], key @ [2 | 3, ..]) => Some((proof.first_chunk()?, key.try_into().ok()?)),
        _ => None,
    }
}
