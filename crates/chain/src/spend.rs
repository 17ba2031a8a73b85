//! Whether a transaction's witnesses entitle it to the coins that it spends.

use std::hint::black_box;

use bitcoin::secp256k1::{Message, PublicKey, Secp256k1, VerifyOnly};
use bitcoin::sighash::SighashCache;
use bitcoin::{Amount, Transaction, Txid};

use crate::hashing::sha256;
use crate::script::hash160;
use crate::{Coin, Input, ScriptKind, Tx};

/// The one interface that a real chain's script interpreter would replace.
pub trait Verifier: Send + Sync {
    /// Checks every input of `tx`. `spent` holds the coin of each input, in order.
    ///
    /// The answer must depend on nothing else, so that a block need not check again what the pool
    /// has checked.
    fn verify(&self, tx: &Tx, spent: &[Coin]) -> Result<(), SpendError>;
}

/// The first input of a transaction that may not spend its coin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("input {input}: {fault}")]
pub struct SpendError {
    /// Its index.
    pub input: u32,
    /// What is wrong with it.
    pub fault: SpendFault,
}

/// What is wrong with an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SpendFault {
    /// The coin is not P2WPKH, P2WSH or P2A.
    #[error("this kind of output cannot be spent")]
    UnknownScript,
    /// A witness program is spent with a signature script.
    #[error("the signature script must be empty")]
    ScriptSig,
    /// The witness has the wrong number of items.
    #[error("the witness has the wrong number of items")]
    WitnessShape,
    /// The key or script does not hash to the program.
    #[error("the witness does not hash to the program")]
    ProgramMismatch,
    /// The signature is malformed or wrong.
    #[error("the signature is not valid")]
    BadSignature,
}

/// The stand-in chain's rules for P2WPKH (simulated or real signatures), P2WSH and P2A.
#[derive(Debug)]
pub struct StandInVerifier {
    extra_hashes: u32,
    context: Secp256k1<VerifyOnly>,
}

impl StandInVerifier {
    /// A verifier that spends `extra_hashes` more rounds of SHA-256 on each simulated signature, to
    /// stand in for the cost of a real one. Work is counted rather than timed, so it needs no clock.
    pub fn new(extra_hashes: u32) -> Self {
        Self { extra_hashes, context: Secp256k1::verification_only() }
    }

    fn verify_input(&self, spend: &mut Spend, input: Input, coin: &Coin) -> Result<(), SpendFault> {
        require(input.script_sig.is_empty(), SpendFault::ScriptSig)?;
        let mut items = input.witness.iter();
        match coin.script.kind() {
            ScriptKind::P2wpkh => {
                let (Some(signature), Some(key), None) = (items.next(), items.next(), items.next())
                else {
                    return Err(SpendFault::WitnessShape);
                };
                require(hash160(key) == coin.script[2..], SpendFault::ProgramMismatch)?;
                let is_valid = match signature {
                    [0, proof @ ..] => self.check_simulated(spend, proof, key),
                    _ => self.check_ecdsa(spend, signature, key, coin).is_some(),
                };
                require(is_valid, SpendFault::BadSignature)
            }
            ScriptKind::P2wsh => {
                let script = items.last().ok_or(SpendFault::WitnessShape)?;
                require(sha256(&[script]) == coin.script[2..], SpendFault::ProgramMismatch)
            }
            ScriptKind::Anchor => require(input.witness.is_empty(), SpendFault::WitnessShape),
            ScriptKind::OpReturn | ScriptKind::Other => Err(SpendFault::UnknownScript),
        }
    }

    fn check_simulated(&self, spend: &Spend, proof: &[u8], key: &[u8]) -> bool {
        let expected = simulated_proof(key, spend.tx.txid(), spend.input);
        black_box((0..self.extra_hashes).fold(expected, |digest, _| sha256(&[&digest])));
        proof.starts_with(&expected)
    }

    /// BIP 143, with strict DER, a low S and a defined hash type.
    fn check_ecdsa(
        &self,
        spend: &mut Spend,
        signature: &[u8],
        key: &[u8],
        coin: &Coin,
    ) -> Option<()> {
        let signature = bitcoin::ecdsa::Signature::from_slice(signature).ok()?;
        let key = PublicKey::from_slice(key).ok()?;
        let sighashes =
            spend.sighashes.get_or_insert_with(|| SighashCache::new(spend.tx.to_bitcoin()));
        let sighash = sighashes.p2wpkh_signature_hash(
            spend.input as usize,
            bitcoin::Script::from_bytes(&coin.script),
            Amount::from_sat(coin.value_sat),
            signature.sighash_type,
        );
        self.context.verify_ecdsa(&Message::from(sighash.ok()?), &signature.signature, &key).ok()
    }
}

impl Default for StandInVerifier {
    fn default() -> Self {
        Self::new(0)
    }
}

impl Verifier for StandInVerifier {
    fn verify(&self, tx: &Tx, spent: &[Coin]) -> Result<(), SpendError> {
        assert_eq!(tx.input_count(), spent.len(), "one coin for each input");
        let mut spend = Spend { tx, input: 0, sighashes: None };
        for (input, coin) in tx.inputs().zip(spent) {
            self.verify_input(&mut spend, input, coin)
                .map_err(|fault| SpendError { input: spend.input, fault })?;
            spend.input += 1;
        }
        Ok(())
    }
}

/// Accepts every witness: for benchmarks that leave signatures out.
#[derive(Clone, Copy, Debug, Default)]
pub struct AcceptAllVerifier;

impl Verifier for AcceptAllVerifier {
    fn verify(&self, _: &Tx, _: &[Coin]) -> Result<(), SpendError> {
        Ok(())
    }
}

/// One transaction, part way through its inputs.
struct Spend<'a> {
    tx: &'a Tx,
    input: u32,
    /// Made for the first real signature, and shared so that many inputs hash in linear time.
    sighashes: Option<SighashCache<Transaction>>,
}

/// What follows the zero byte in a simulated signature.
pub(crate) fn simulated_proof(key: &[u8], txid: Txid, input: u32) -> [u8; 32] {
    sha256(&[key, txid.as_ref(), &input.to_le_bytes()])
}

fn require(holds: bool, fault: SpendFault) -> Result<(), SpendFault> {
    if holds { Ok(()) } else { Err(fault) }
}
