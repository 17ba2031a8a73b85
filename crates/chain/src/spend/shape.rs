//! What an input's bytes look like, which is all that is known without its coin.

use bitcoin::script::Instruction;
use bitcoin::taproot::{TAPROOT_ANNEX_PREFIX, TAPROOT_LEAF_TAPSCRIPT};

use crate::Witness;

/// What a simulated signature of a Taproot key begins with. A real one begins with the x of a point,
/// and no point has an x of zero.
pub(crate) const SIMULATED_SCHNORR_PREFIX: [u8; 32] = [0; 32];

/// A witness, read as BIP 341 reads that of a Taproot output.
pub(super) enum TaprootPath<'a> {
    Key { signature: &'a [u8], annex: Option<&'a [u8]> },
    Script { script: &'a [u8], control: &'a [u8] },
}

impl<'a> TaprootPath<'a> {
    /// `None` if it is empty, or has a leaf version below Tapscript's. Such a control block could
    /// pass for a public key, and so get its costly check counted as a cheap one.
    pub(super) fn of(witness: Witness<'a>) -> Option<Self> {
        let shift = |[_, second, last]: [_; 3], item| [second, last, Some(item)];
        let (before, last, annex) = match witness.iter().fold([None; 3], shift) {
            [before, Some(last), annex @ Some(&[TAPROOT_ANNEX_PREFIX, ..])] => {
                (before, last, annex)
            }
            [_, before, last] => (before, last?, None),
        };
        match (before, last) {
            (None, signature) => Some(Self::Key { signature, annex }),
            (Some(script), control @ [TAPROOT_LEAF_TAPSCRIPT..=u8::MAX, ..]) => {
                Some(Self::Script { script, control })
            }
            _ => None,
        }
    }
}

/// The items of a witness, if there are just two.
pub(super) fn two_items(witness: Witness<'_>) -> Option<(&[u8], &[u8])> {
    let mut items = witness.iter();
    items.next().zip(items.next()).filter(|_| witness.len() == 2)
}

/// The bytes that each step of a signature script pushes, or `None` for a step that is no push.
/// A small number counts as no bytes, since only a script that is not run could read it.
pub(super) fn pushes(script_sig: &[u8]) -> impl Iterator<Item = Option<&[u8]>> {
    let steps = bitcoin::Script::from_bytes(script_sig).instructions_minimal();
    steps.map(|step| match step.ok()? {
        Instruction::PushBytes(bytes) => Some(bytes.as_bytes()),
        number @ Instruction::Op(_) => number.script_num().map(|_| &[][..]),
    })
}
