//! Stands in for a wallet's coins and keys: see the specification's second section.

use bitcoin::hashes::{Hash, sha256};
use bitcoin::secp256k1::constants::GENERATOR_X;
use bitcoin::transaction::Version;
use bitcoin::{
    Amount, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Txid, WPubkeyHash, Witness,
    absolute,
};

pub const FAUCET_ADDRESS: &str = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";
const COIN_SAT: u64 = 100_000_000;

/// Version 3, no fee, and an anchor first.
pub fn commitment(coin: u32, balance_sat: u64) -> Transaction {
    let anchor = TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::new_p2a() };
    signed(&[genesis(coin)], vec![anchor, pay(balance_sat), pay(COIN_SAT - balance_sat)])
}

pub fn child(parent: &Transaction, coin: u32, fee_sat: u64) -> Transaction {
    signed(&[genesis(coin), OutPoint::new(parent.compute_txid(), 0)], vec![pay(COIN_SAT - fee_sat)])
}

/// Gives the first input a simulated signature. An anchor needs none.
fn signed(spent: &[OutPoint], output: Vec<TxOut>) -> Transaction {
    let sequence = Sequence::ENABLE_RBF_NO_LOCKTIME;
    let input =
        spent.iter().map(|coin| TxIn { previous_output: *coin, sequence, ..TxIn::default() });
    let lock_time = absolute::LockTime::ZERO;
    let mut tx = Transaction { version: Version(3), lock_time, input: input.collect(), output };
    let signed = [&faucet_key(), &tx.compute_txid()[..], &0u32.to_le_bytes()].concat();
    let mut signature = vec![0; 72];
    signature[1..33].copy_from_slice(&sha256::Hash::hash(&signed)[..]);
    tx.input[0].witness = Witness::from_slice(&[signature, faucet_key()]);
    tx
}

fn genesis(coin: u32) -> OutPoint {
    let txid = sha256::Hash::hash(b"ferrocoin genesis").to_byte_array();
    OutPoint::new(Txid::from_byte_array(txid), coin)
}

fn pay(sat: u64) -> TxOut {
    let script_pubkey = ScriptBuf::new_p2wpkh(&WPubkeyHash::hash(&faucet_key()));
    TxOut { value: Amount::from_sat(sat), script_pubkey }
}

/// The public key of private key 1.
fn faucet_key() -> Vec<u8> {
    [&[2], &GENERATOR_X[..]].concat()
}
