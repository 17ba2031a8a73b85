//! A stand-in for the parent of the genesis coins.
//!
//! No transaction made them, but some wallets fetch the parent of every coin that their payments spend, and stop if
//! they cannot. The stand-in has each coin's true value and script at its place. It cannot have their txid.

use std::sync::LazyLock;

use bitcoin::absolute::LockTime;
use bitcoin::consensus::encode::serialize_hex;
use bitcoin::transaction::Version;
use bitcoin::{Amount, Transaction, TxIn, TxOut};
use ferro_chain::{Coin, SHOWN_GENESIS_COINS};

use crate::lanes::Lane;
use crate::output::Part;
use crate::session::Caller;

static JSON: LazyLock<String> = LazyLock::new(|| {
    let Coin { value_sat, script, .. } = Coin::genesis();
    let coin = TxOut { value: Amount::from_sat(value_sat), script_pubkey: script.to_vec().into() };
    let (input, output) = (vec![TxIn::default()], vec![coin; SHOWN_GENESIS_COINS as usize]);
    let tx = Transaction { version: Version::ONE, lock_time: LockTime::ZERO, input, output };
    format!("\"{}\"", serialize_hex(&tx))
});

pub async fn stand_in(caller: &Caller) -> Part {
    Part::Shared(caller.in_lane(Lane::LongRead, |_| JSON.as_str()).await)
}
