//! Makes transactions for tests, workloads and attackers, with the faucet's key.
//!
//! ```
//! use ferro_chain::wallet::{TxBuilder, Utxo};
//!
//! let parent = TxBuilder::new([Utxo::genesis(0)]).version(3).anchor().build();
//! let inputs = [Utxo::anchor_of(&parent), Utxo::genesis(1)];
//! let child = TxBuilder::new(inputs).version(3).fee_sat(5_000).build();
//! assert_eq!((parent.vsize(), child.vsize()), (123, 151));
//! ```

use bitcoin::hashes::Hash;
use bitcoin::secp256k1::{Keypair, Message, Secp256k1, SecretKey, constants};
use bitcoin::sighash::{EcdsaSighashType, Prevouts, SighashCache, TapSighashType};
use bitcoin::{Amount, OutPoint, TxOut, Txid};
use smallvec::SmallVec;

use crate::hashing::sha256d;
use crate::script::OP_RETURN;
use crate::spend::{SIMULATED_SCHNORR_PREFIX, simulated_proof};
use crate::{COIN_SAT, FAUCET_KEY, Script, ScriptKind, Tx, genesis_outpoint};

/// The address of the faucet's key.
pub const FAUCET_ADDRESS: &str = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";

/// The witness script with which a [`TxBuilder`] spends P2WSH: pay to `Script::p2wsh` of it.
pub const WITNESS_SCRIPT: &[u8] = &[0x51];

/// A simulated signature is filled to the length of a real one.
const SIGNATURE_BYTES: usize = 72;
const SCHNORR_BYTES: usize = 64;

/// An output that the wallet can spend: the faucet's P2WPKH or Taproot, P2WSH, or an anchor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Utxo {
    /// Where it is.
    pub outpoint: OutPoint,
    /// What it holds.
    pub value_sat: u64,
    /// What it pays to.
    pub script: Script,
}

impl Utxo {
    /// Genesis coin `index`.
    pub fn genesis(index: u32) -> Self {
        Self { outpoint: genesis_outpoint(index), value_sat: COIN_SAT, script: Script::faucet() }
    }

    /// Output `vout` of `tx`. Panics if there is none.
    pub fn of(tx: &Tx, vout: u32) -> Self {
        let output = tx.output(vout).expect("the transaction has that output");
        let outpoint = OutPoint::new(tx.txid(), vout);
        Self { outpoint, value_sat: output.value_sat, script: Script::new(output.script) }
    }

    /// The first P2A output of `tx`. Panics if there is none.
    pub fn anchor_of(tx: &Tx) -> Self {
        let vout = tx.outputs().position(|out| ScriptKind::of(out.script) == ScriptKind::Anchor);
        Self::of(tx, vout.expect("the transaction has an anchor") as u32)
    }
}

/// A transaction whose outputs are equal shares of what is left after the fee, followed by any
/// others in the order in which they were added.
#[derive(Clone, Debug)]
#[must_use]
pub struct TxBuilder {
    inputs: SmallVec<[(Utxo, u32); 2]>,
    fee_sat: u64,
    shares: usize,
    share_script: Script,
    extra_outputs: Vec<(u64, Script)>,
    version: u32,
    lock_time: u32,
    witness_pad_bytes: usize,
    /// The inputs that are not the faucet's, with their keys.
    keys: Vec<(usize, [u8; 33])>,
    signing: Signing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Signing {
    Simulated,
    Wrong,
    Ecdsa,
}

impl TxBuilder {
    /// Spends `inputs` to one P2WPKH output: version 2, replaceable, with no fee and no locks.
    pub fn new(inputs: impl IntoIterator<Item = Utxo>) -> Self {
        Self {
            inputs: inputs.into_iter().map(|utxo| (utxo, 0xffff_fffd)).collect(),
            fee_sat: 0,
            shares: 1,
            share_script: Script::faucet(),
            extra_outputs: Vec::new(),
            version: 2,
            lock_time: 0,
            witness_pad_bytes: 0,
            keys: Vec::new(),
            signing: Signing::Simulated,
        }
    }

    /// Sets the fee. It does not change the size.
    pub fn fee_sat(self, fee_sat: u64) -> Self {
        Self { fee_sat, ..self }
    }

    /// Sets the number of equal shares. With none, all that is left goes to the fee.
    pub fn outputs(self, shares: usize) -> Self {
        Self { shares, ..self }
    }

    /// Pays the shares to `script`.
    pub fn script(self, share_script: Script) -> Self {
        Self { share_script, ..self }
    }

    /// Adds an output.
    pub fn pay(mut self, value_sat: u64, script: Script) -> Self {
        self.extra_outputs.push((value_sat, script));
        self
    }

    /// Adds a P2A output of no value.
    pub fn anchor(self) -> Self {
        self.pay(0, Script::anchor())
    }

    /// Adds an `OP_RETURN` output that takes `vbytes`, or up to two fewer, and at least ten.
    /// Zero adds nothing.
    pub fn pad(self, vbytes: usize) -> Self {
        let script_bytes = match vbytes {
            0 => return self,
            1..262 => vbytes.max(10) - 9,
            262..65_547 => (vbytes - 11).max(252),
            _ => (vbytes - 13).max(65_535),
        };
        let mut script = vec![0; script_bytes];
        script[0] = OP_RETURN;
        self.pay(0, Script::new(&script))
    }

    /// Adds `bytes` of filler to the first simulated signature or P2WSH witness. The txid stays.
    pub fn witness_pad(self, bytes: usize) -> Self {
        Self { witness_pad_bytes: bytes, ..self }
    }

    /// Says that input `index` pays P2WPKH to `key`. Only a simulated signature can spend it.
    pub fn key(mut self, index: usize, key: [u8; 33]) -> Self {
        self.keys.push((index, key));
        self
    }

    /// Sets the version.
    pub fn version(self, version: u32) -> Self {
        Self { version, ..self }
    }

    /// Sets the lock time.
    pub fn lock_time(self, lock_time: u32) -> Self {
        Self { lock_time, ..self }
    }

    /// Sets every input's sequence.
    pub fn sequence(mut self, sequence: u32) -> Self {
        self.inputs.iter_mut().for_each(|input| input.1 = sequence);
        self
    }

    /// Makes every signature wrong. The txid stays.
    pub fn bad_signature(self) -> Self {
        Self { signing: Signing::Wrong, ..self }
    }

    /// Signs with real ECDSA, or for Taproot real Schnorr. The size varies by a byte or so with each
    /// ECDSA signature.
    pub fn ecdsa(self) -> Self {
        Self { signing: Signing::Ecdsa, ..self }
    }

    /// The vsize of what [`build`](Self::build) makes, found without hashing. With real signatures
    /// it is an upper bound.
    pub fn vsize(&self) -> u32 {
        let mut bytes = Vec::with_capacity(512);
        self.write_body(&mut bytes, 0);
        let stripped = bytes.len() + 8;
        bytes.clear();
        self.write_witnesses(&mut bytes, |_, _| {});
        let witness = if self.has_witness() { bytes.len() + 2 } else { 0 };
        (4 * stripped + witness).div_ceil(4) as u32
    }

    /// Builds and signs. Panics without inputs, or if they do not cover the fee and added outputs.
    pub fn build(&self) -> Tx {
        let input_sat: u128 = self.inputs.iter().map(|(utxo, _)| u128::from(utxo.value_sat)).sum();
        let paid_sat: u128 = self.extra_outputs.iter().map(|(value, _)| u128::from(*value)).sum();
        let left_sat = match self.shares {
            0 => 0,
            _ => input_sat.checked_sub(paid_sat + u128::from(self.fee_sat)).expect("enough funds"),
        };
        let mut body = Vec::with_capacity(256);
        self.write_body(&mut body, left_sat as u64);
        let (version, lock_time) = (self.version.to_le_bytes(), self.lock_time.to_le_bytes());
        let unsigned = [&version[..], &body, &lock_time];
        let decode = |parts: &[&[u8]]| Tx::decode(&parts.concat()).expect("at least one input");
        if !self.has_witness() {
            return decode(&unsigned);
        }

        let mut witnesses = Vec::with_capacity(256);
        if self.signing == Signing::Ecdsa {
            let mut sighashes = SighashCache::new(decode(&unsigned).to_bitcoin());
            self.write_witnesses(&mut witnesses, |index, signature| {
                *signature = self.sign(&mut sighashes, index);
            });
        } else {
            let txid = Txid::from_byte_array(sha256d(&unsigned));
            self.write_witnesses(&mut witnesses, |index, signature| {
                let (zeros, key) = match &self.inputs[index].0.script {
                    script if script.kind() == ScriptKind::Taproot => {
                        (SIMULATED_SCHNORR_PREFIX.len(), &script[2..])
                    }
                    _ => (1, self.key_of(index)),
                };
                if self.signing == Signing::Simulated {
                    signature[zeros..][..32].copy_from_slice(&simulated_proof(
                        key,
                        txid,
                        index as u32,
                    ));
                }
            });
        }
        decode(&[&version, &[0, 1], &body, &witnesses, &lock_time])
    }

    fn key_of(&self, index: usize) -> &[u8] {
        self.keys.iter().find(|(input, _)| *input == index).map_or(&FAUCET_KEY, |(_, key)| key)
    }

    fn has_witness(&self) -> bool {
        self.inputs.iter().any(|(utxo, _)| utxo.script.kind() != ScriptKind::Anchor)
    }

    /// Writes the inputs and outputs. The first share takes what does not divide.
    fn write_body(&self, bytes: &mut Vec<u8>, left_sat: u64) {
        write_count(bytes, self.inputs.len());
        for (utxo, sequence) in &self.inputs {
            bytes.extend_from_slice(utxo.outpoint.txid.as_ref());
            bytes.extend(utxo.outpoint.vout.to_le_bytes());
            write_sized(bytes, &[]);
            bytes.extend(sequence.to_le_bytes());
        }
        write_count(bytes, self.shares + self.extra_outputs.len());
        let count = self.shares as u64;
        let shares = (0..count).map(|index| {
            (left_sat / count + if index == 0 { left_sat % count } else { 0 }, &self.share_script)
        });
        let extras = self.extra_outputs.iter().map(|(value_sat, script)| (*value_sat, script));
        for (value_sat, script) in shares.chain(extras) {
            bytes.extend(value_sat.to_le_bytes());
            write_sized(bytes, script);
        }
    }

    /// `sign` puts the signature of the input with a given index into a buffer of zeros, which has the
    /// usual length.
    fn write_witnesses(&self, bytes: &mut Vec<u8>, mut sign: impl FnMut(usize, &mut Vec<u8>)) {
        let mut pad_bytes = self.witness_pad_bytes;
        let mut first = Vec::new();
        for (index, (utxo, _)) in self.inputs.iter().enumerate() {
            let (signature_bytes, last): (_, Option<&[u8]>) = match utxo.script.kind() {
                ScriptKind::Anchor => {
                    write_count(bytes, 0);
                    continue;
                }
                ScriptKind::P2wsh if self.signing == Signing::Wrong => (0, Some(&[0])),
                ScriptKind::P2wsh => (0, Some(WITNESS_SCRIPT)),
                ScriptKind::Taproot => (SCHNORR_BYTES, None),
                _ => (SIGNATURE_BYTES, Some(self.key_of(index))),
            };
            first.clear();
            first.resize(signature_bytes, 0);
            if signature_bytes > 0 {
                sign(index, &mut first);
            }
            if signature_bytes == 0 || self.signing != Signing::Ecdsa {
                first.resize(first.len() + std::mem::take(&mut pad_bytes), 0);
            }
            write_count(bytes, 1 + usize::from(last.is_some()));
            write_sized(bytes, &first);
            last.inspect(|last| write_sized(bytes, last));
        }
    }

    /// A real signature of input `index`, by the faucet's key.
    fn sign(&self, sighashes: &mut SighashCache<bitcoin::Transaction>, index: usize) -> Vec<u8> {
        let context = Secp256k1::signing_only();
        let key = SecretKey::from_slice(&constants::ONE).expect("1 is a private key");
        let output = |(utxo, _): &(Utxo, u32)| TxOut {
            value: Amount::from_sat(utxo.value_sat),
            script_pubkey: utxo.script.to_vec().into(),
        };
        let TxOut { value, script_pubkey } = output(&self.inputs[index]);
        if script_pubkey.is_p2tr() {
            let prevouts: Vec<TxOut> = self.inputs.iter().map(output).collect();
            let (prevouts, all) = (Prevouts::All(&prevouts), TapSighashType::Default);
            let sighash = sighashes.taproot_key_spend_signature_hash(index, &prevouts, all);
            let message = Message::from(sighash.expect("each input has its coin"));
            let keys = Keypair::from_secret_key(&context, &key);
            return context.sign_schnorr_no_aux_rand(&message, &keys).serialize().into();
        }
        let sighash =
            sighashes.p2wpkh_signature_hash(index, &script_pubkey, value, EcdsaSighashType::All);
        let message = Message::from(sighash.expect("only P2WPKH and Taproot take a signature"));
        bitcoin::ecdsa::Signature::sighash_all(context.sign_ecdsa(&message, &key)).to_vec()
    }
}

fn write_sized(bytes: &mut Vec<u8>, item: &[u8]) {
    write_count(bytes, item.len());
    bytes.extend_from_slice(item);
}

fn write_count(bytes: &mut Vec<u8>, count: usize) {
    use bitcoin::consensus::Encodable;
    bitcoin::VarInt::from(count).consensus_encode(bytes).expect("a vector takes any bytes");
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ids come from an independent implementation of the specification, in Python.
    #[test]
    fn it_builds_what_an_outside_wallet_builds() {
        let spending = |indexes: &[u32]| TxBuilder::new(indexes.iter().copied().map(Utxo::genesis));
        let parent = spending(&[0]).version(3).anchor();
        let anchor = Utxo::anchor_of(&parent.build());
        let child = TxBuilder::new([anchor.clone(), Utxo::genesis(1)]).version(3);
        let padded = spending(&[7, u32::MAX]).fee_sat(999).pad(300).witness_pad(500);
        let builders = [
            parent,
            child.fee_sat(5_001).outputs(3),
            TxBuilder::new([anchor]),
            padded.lock_time(9).sequence(5),
            spending(&[2]).fee_sat(1).pad(70_000).bad_signature(),
        ];
        let expected = [
            ("460353a429493c45ecf37eeb19e0ada12b6d4d8af35c7f6375dcf81cce6954c0", 123),
            ("5c370b1437fb67276aaab6cf3a3fd25820ef5927c881e95661e1546e1b8f0288", 213),
            ("168928a5eb6eedbd24bb196702e615abf1a9834e48268938dba69ce34cf7d3ff", 82),
            ("6e5b656bf654d1341cfdae774fc9ecdbc2adefe1c4a76af9f1ba5818df9f231a", 603),
            ("b35b1b3f2fa13af9e4c1359921265453ba39167a9f7ff1c142ea67ff53f2c2ab", 70_110),
        ];
        for (builder, (wtxid, vsize)) in builders.iter().zip(expected) {
            let tx = builder.build();
            assert_eq!(tx.wtxid().to_string(), wtxid);
            assert_eq!((tx.vsize(), builder.vsize()), (vsize, vsize));
        }
    }
}
