//! The check of one input, for each kind of coin.

use std::hint::black_box;

use bitcoin::secp256k1::{Message, PublicKey, XOnlyPublicKey};
use bitcoin::sighash::{Annex, Prevouts, SighashCache};
use bitcoin::taproot::{self, ControlBlock};
use bitcoin::{Amount, Transaction, TxOut, Txid, ecdsa};

use super::shape::{SIMULATED_SCHNORR_PREFIX, TaprootPath, pushes, two_items};
use super::{SpendFault, StandInVerifier};
use crate::hashing::sha256;
use crate::script::hash160;
use crate::{Coin, Input, ScriptKind, Tx, Witness};

/// The cost of P2PKH signatures grows with the square of the size. This keeps a block from holding
/// a transaction that takes hours, and is as much as a pool takes.
const MAX_LEGACY_TX_BYTES: u32 = 100_000;

/// One transaction, part way through its inputs.
pub(super) struct Spend<'a> {
    verifier: &'a StandInVerifier,
    tx: &'a Tx,
    spent: &'a [Coin],
    /// The input that is being checked.
    index: usize,
    /// Made for the first real signature, and shared so that many inputs hash in linear time.
    sighashes: Option<SighashCache<Transaction>>,
    /// `spent`, in the form that a Taproot signature covers. Made for the first of those.
    prevouts: Vec<TxOut>,
}

impl<'a> Spend<'a> {
    pub(super) fn new(verifier: &'a StandInVerifier, tx: &'a Tx, spent: &'a [Coin]) -> Self {
        Self { verifier, tx, spent, index: 0, sighashes: None, prevouts: Vec::new() }
    }

    pub(super) fn check(&mut self, index: usize, input: Input) -> Result<(), SpendFault> {
        self.index = index;
        let script = &self.spent[index].script;
        match script.kind() {
            ScriptKind::P2pkh => self.check_p2pkh(script, input),
            ScriptKind::P2sh => self.check_p2sh(&script[2..22], input),
            ScriptKind::OpReturn | ScriptKind::Other => Err(SpendFault::UnknownScript),
            _ if !input.script_sig.is_empty() => Err(SpendFault::ScriptSig),
            ScriptKind::P2wpkh => self.check_p2wpkh(script, input.witness),
            ScriptKind::P2wsh => check_p2wsh(script, input.witness),
            ScriptKind::Taproot => self.check_taproot(&script[2..], input.witness),
            ScriptKind::Anchor => require(input.witness.is_empty(), SpendFault::WitnessShape),
        }
    }

    fn check_p2wpkh(&mut self, script: &[u8], witness: Witness) -> Result<(), SpendFault> {
        let (signature, key) = two_items(witness).ok_or(SpendFault::WitnessShape)?;
        require(hash160(key) == script[2..], SpendFault::ProgramMismatch)?;
        let is_valid = match signature {
            [0, proof @ ..] => self.is_simulated(proof, key),
            _ => self.verify_segwit(script, signature, key).is_some(),
        };
        require(is_valid, SpendFault::BadSignature)
    }

    /// There is no simulated signature here, since it would be part of the txid that it signs.
    fn check_p2pkh(&mut self, script: &[u8], input: Input) -> Result<(), SpendFault> {
        require(input.witness.is_empty(), SpendFault::WitnessShape)?;
        require(self.tx.stripped_size() <= MAX_LEGACY_TX_BYTES, SpendFault::TooLargeForLegacy)?;
        let mut pushes = pushes(input.script_sig);
        let (Some(Some(signature)), Some(Some(key)), None) =
            (pushes.next(), pushes.next(), pushes.next())
        else {
            return Err(SpendFault::ScriptSig);
        };
        require(hash160(key) == script[3..23], SpendFault::ProgramMismatch)?;
        self.verify_legacy(script, signature, key).ok_or(SpendFault::BadSignature)
    }

    /// A payer cannot tell nested SegWit from any other P2SH, so both can be spent. As for P2WSH, the
    /// script is not run.
    fn check_p2sh(&mut self, hash: &[u8], input: Input) -> Result<(), SpendFault> {
        let last_push = pushes(input.script_sig).try_fold(None, |_, push| push.map(Some));
        let script = last_push.flatten().ok_or(SpendFault::ScriptSig)?;
        require(hash160(script) == hash, SpendFault::ProgramMismatch)?;
        if !bitcoin::Script::from_bytes(script).is_witness_program() {
            return require(input.witness.is_empty(), SpendFault::WitnessShape);
        }
        require(input.script_sig.len() == 1 + script.len(), SpendFault::ScriptSig)?;
        match ScriptKind::of(script) {
            ScriptKind::P2wpkh => self.check_p2wpkh(script, input.witness),
            ScriptKind::P2wsh => check_p2wsh(script, input.witness),
            _ => Err(SpendFault::UnknownScript),
        }
    }

    fn check_taproot(&mut self, key: &[u8], witness: Witness) -> Result<(), SpendFault> {
        match TaprootPath::of(witness).ok_or(SpendFault::WitnessShape)? {
            TaprootPath::Key { signature, annex } => {
                let is_valid = match signature.strip_prefix(&SIMULATED_SCHNORR_PREFIX) {
                    Some(proof) => self.is_simulated(proof, key),
                    None => self.verify_schnorr(signature, key, annex).is_some(),
                };
                require(is_valid, SpendFault::BadSignature)
            }
            TaprootPath::Script { script, control } => {
                let commits = ControlBlock::decode(control).is_ok_and(|control| {
                    let script = bitcoin::Script::from_bytes(script);
                    XOnlyPublicKey::from_slice(key).is_ok_and(|key| {
                        control.verify_taproot_commitment(&self.verifier.context, key, script)
                    })
                });
                require(commits, SpendFault::ControlBlock)
            }
        }
    }

    fn is_simulated(&self, proof: &[u8], key: &[u8]) -> bool {
        let expected = simulated_proof(key, self.tx.txid(), self.index as u32);
        black_box((0..self.verifier.extra_hashes).fold(expected, |digest, _| sha256(&[&digest])));
        proof.starts_with(&expected)
    }

    /// BIP 143, with strict DER, a low S and a defined hash type.
    fn verify_segwit(&mut self, script: &[u8], signature: &[u8], key: &[u8]) -> Option<()> {
        let signature = ecdsa::Signature::from_slice(signature).ok()?;
        let key = PublicKey::from_slice(key).ok()?;
        let (index, value) = (self.index, Amount::from_sat(self.spent[self.index].value_sat));
        let script = bitcoin::Script::from_bytes(script);
        let sighash =
            self.sighashes().p2wpkh_signature_hash(index, script, value, signature.sighash_type);
        self.verifier.context.verify_ecdsa(&sighash.ok()?.into(), &signature.signature, &key).ok()
    }

    /// The same strictness for the older digest, and no hybrid key.
    fn verify_legacy(&mut self, script: &[u8], signature: &[u8], key: &[u8]) -> Option<()> {
        let signature = ecdsa::Signature::from_slice(signature).ok()?;
        let key = bitcoin::PublicKey::from_slice(key).ok()?.inner;
        let (index, script) = (self.index, bitcoin::Script::from_bytes(script));
        let sighash =
            self.sighashes().legacy_signature_hash(index, script, signature.sighash_type.to_u32());
        self.verifier.context.verify_ecdsa(&sighash.ok()?.into(), &signature.signature, &key).ok()
    }

    /// BIP 340 and 341.
    fn verify_schnorr(&mut self, bytes: &[u8], key: &[u8], annex: Option<&[u8]>) -> Option<()> {
        // The library takes a hash type of zero that is spelled out, which the BIP forbids.
        let signature =
            taproot::Signature::from_slice(bytes).ok().filter(|_| bytes[64..] != [0])?;
        let key = XOnlyPublicKey::from_slice(key).ok()?;
        if self.prevouts.is_empty() {
            self.prevouts.extend(self.spent.iter().map(|coin| TxOut {
                value: Amount::from_sat(coin.value_sat),
                script_pubkey: coin.script.to_vec().into(),
            }));
        }
        let sighashes =
            self.sighashes.get_or_insert_with(|| SighashCache::new(self.tx.to_bitcoin()));
        let sighash = sighashes.taproot_signature_hash(
            self.index,
            &Prevouts::All(&self.prevouts),
            annex.map(Annex::new).transpose().ok()?,
            None,
            signature.sighash_type,
        );
        let message = Message::from(sighash.ok()?);
        self.verifier.context.verify_schnorr(&signature.signature, &message, &key).ok()
    }

    fn sighashes(&mut self) -> &mut SighashCache<Transaction> {
        self.sighashes.get_or_insert_with(|| SighashCache::new(self.tx.to_bitcoin()))
    }
}

fn check_p2wsh(script: &[u8], witness: Witness) -> Result<(), SpendFault> {
    let witness_script = witness.iter().last().ok_or(SpendFault::WitnessShape)?;
    require(sha256(&[witness_script]) == script[2..], SpendFault::ProgramMismatch)
}

/// What follows the zeros in a simulated signature.
pub(crate) fn simulated_proof(key: &[u8], txid: Txid, input: u32) -> [u8; 32] {
    sha256(&[key, txid.as_ref(), &input.to_le_bytes()])
}

fn require(holds: bool, fault: SpendFault) -> Result<(), SpendFault> {
    if holds { Ok(()) } else { Err(fault) }
}
