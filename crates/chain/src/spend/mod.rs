//! Whether a transaction's witnesses entitle it to the coins that it spends.

use std::hint::black_box;

use bitcoin::secp256k1::{Message, PublicKey, Secp256k1, VerifyOnly};
use bitcoin::sighash::SighashCache;
use bitcoin::{Amount, Transaction, Txid};

use crate::hashing::sha256;
use crate::script::hash160;
use crate::{Coin, Input, ScriptKind, Tx};

/// About ten microseconds, which is what it costs to hand a check to another thread and back.
const COSTLY_EXTRA_HASHES: u32 = 128;

/// The one interface that a real chain's script interpreter would replace.
pub trait Verifier: Send + Sync {
    /// Checks every input of `tx`. `spent` holds the coin of each input, in order.
    ///
    /// The answer must depend on nothing else, so that a block need not check again what the pool
    /// has checked.
    fn verify(&self, tx: &Tx, spent: &[Coin]) -> Result<(), SpendError>;

    /// The same, starting at input `first` and going round. A forger who does not know `first` cannot
    /// have all his good signatures checked before the bad one.
    fn verify_from(&self, tx: &Tx, spent: &[Coin], _first: usize) -> Result<(), SpendError> {
        self.verify(tx, spent)
    }

    /// How many signatures of `tx` take so long that they are better checked on another thread.
    /// It is a guess made without the coins, and decides only where the work is done.
    fn costly_signatures(&self, _tx: &Tx) -> usize {
        0
    }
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
        self.verify_from(tx, spent, 0)
    }

    fn verify_from(&self, tx: &Tx, spent: &[Coin], first: usize) -> Result<(), SpendError> {
        assert_eq!(tx.input_count(), spent.len(), "one coin for each input");
        let mut spend = Spend { tx, input: 0, sighashes: None };
        let inputs = |range: std::ops::Range<usize>| {
            (0..).zip(tx.inputs().zip(spent)).take(range.end).skip(range.start)
        };
        for (index, (input, coin)) in inputs(first..spent.len()).chain(inputs(0..first)) {
            spend.input = index;
            self.verify_input(&mut spend, input, coin)
                .map_err(|fault| SpendError { input: spend.input, fault })?;
        }
        Ok(())
    }

    fn costly_signatures(&self, tx: &Tx) -> usize {
        let is_costly = |input: &Input| match input.witness.iter().next() {
            _ if input.witness.len() != 2 => false,
            Some([0, ..]) => self.extra_hashes >= COSTLY_EXTRA_HASHES,
            _ => true,
        };
        tx.inputs().filter(is_costly).count()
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

#[cfg(test)]
mod tests {
    use bitcoin::hex::FromHex;

    use super::SpendFault::*;
    use super::*;
    use crate::wallet::{TxBuilder, Utxo, WITNESS_SCRIPT};
    use crate::{FAUCET_KEY, Script};

    /// Spends a P2WPKH, a P2WSH, an anchor and another P2WPKH.
    fn mixed() -> (TxBuilder, [Coin; 4]) {
        let scripts =
            [Script::faucet(), Script::p2wsh(WITNESS_SCRIPT), Script::anchor(), Script::faucet()];
        let coins = scripts.clone().map(|script| Coin { script, ..Coin::genesis() });
        let utxos =
            (0..).zip(scripts).map(|(index, script)| Utxo { script, ..Utxo::genesis(index) });
        (TxBuilder::new(utxos), coins)
    }

    fn fault(tx: &Tx, spent: &[Coin]) -> Option<(u32, SpendFault)> {
        StandInVerifier::new(3).verify(tx, spent).err().map(|error| (error.input, error.fault))
    }

    fn fault_after(
        builder: TxBuilder,
        change: impl FnOnce(&mut Transaction),
    ) -> Option<(u32, SpendFault)> {
        let mut tx = builder.build().to_bitcoin();
        change(&mut tx);
        fault(&Tx::try_from(&tx).unwrap(), &mixed().1)
    }

    #[test]
    fn signatures_cover_the_transaction_and_the_input() {
        for builder in [mixed().0, mixed().0.witness_pad(900), mixed().0.ecdsa()] {
            assert_eq!(fault_after(builder.clone(), |_| {}), None);
            let pay_less = |tx: &mut Transaction| tx.output[0].value -= Amount::ONE_SAT;
            assert_eq!(fault_after(builder.clone(), pay_less), Some((0, BadSignature)));
            let copy = |tx: &mut Transaction| tx.input[3].witness = tx.input[0].witness.clone();
            assert_eq!(fault_after(builder, copy), Some((3, BadSignature)));
        }
        assert_eq!(fault_after(mixed().0.bad_signature(), |_| {}), Some((0, BadSignature)));
    }

    #[test]
    fn each_bad_witness_has_its_fault() {
        let cases: [(usize, &[&[u8]], SpendFault); 9] = [
            (0, &[], WitnessShape),
            (0, &[&[], &[], &FAUCET_KEY], WitnessShape),
            (0, &[&[0; 72], &[2; 33]], ProgramMismatch),
            (0, &[&[], &FAUCET_KEY], BadSignature),
            (0, &[&[0; 20], &FAUCET_KEY], BadSignature),
            (0, &[&[0x30; 71], &FAUCET_KEY], BadSignature),
            (1, &[], WitnessShape),
            (1, &[WITNESS_SCRIPT, &[]], ProgramMismatch),
            (2, &[&[]], WitnessShape),
        ];
        for (input, items, expected) in cases {
            let found = fault_after(mixed().0, |tx| tx.input[input].witness = items.into());
            assert_eq!(found, Some((input as u32, expected)), "{items:?}");
        }
        let with_script = fault_after(mixed().0, |tx| tx.input[0].script_sig = vec![0x51].into());
        assert_eq!(with_script, Some((0, ScriptSig)));
        let (builder, mut coins) = mixed();
        coins[2].script = Script::new(&[0x51]);
        assert_eq!(fault(&builder.build(), &coins), Some((2, UnknownScript)));
    }

    /// The second input of BIP 143's native P2WPKH example, which spends six coins.
    #[test]
    fn the_bip_143_example_verifies_at_its_amount_only() {
        let hex = "01000000000102fff7f7881a8099afa6940d42d1e7f6362bec38171ea3edf433541db4e4ad969f00\
            000000494830450221008b9d1dc26ba6a9cb62127b02742fa9d754cd3bebf337f7a55d114c8e5cdd30be0220\
            40529b194ba3f9281a99f2b1c0a19c0489bc22ede944ccf4ecbab4cc618ef3ed01eeffffffef51e1b804cc89\
            d182d279655c3aa89e815b1b309fe287d9b2b55d57b90ec68a0100000000ffffffff02202cb2060000000019\
            76a9148280b37df378db99f66f85c95a783a76ac7a6d5988ac9093510d000000001976a9143bde42dbee7e4d\
            be6a21b2d50ce2f0167faa815988ac000247304402203609e17b84f6a7d30c80bfa610b5b4542f32a8a0d544\
            7a12fb1366d7f01cc44a0220573a954c4518331561406f90300e8f3358f51928d43c212a8caed02de67eebee\
            0121025476c2e83188368da1ff3e292e7acafcdb3566bb0ad253f62fc70f07aeee635711000000";
        let tx = Tx::decode(&Vec::from_hex(hex).unwrap()).unwrap();
        let input = tx.inputs().last().unwrap();
        let verify = |value_sat| {
            let script = Script::p2wpkh(input.witness.iter().last().unwrap());
            let coin = Coin { value_sat, script, ..Coin::genesis() };
            let mut spend = Spend { tx: &tx, input: 1, sighashes: None };
            StandInVerifier::default().verify_input(&mut spend, input, &coin)
        };
        assert_eq!((verify(600_000_000), verify(600_000_001)), (Ok(()), Err(BadSignature)));
    }
}
