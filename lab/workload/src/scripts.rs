//! Whom the traffic pays: mostly a new script each time, and a few scripts very often.
//!
//! Each script is a hash of the coin that its transaction spends first. So a bump pays the same ones, and
//! nothing is drawn from the workload's generator. All are as long as the faucet's, and cost a node the same.

use bitcoin::hashes::Hash;
use ferro_chain::hashing::sha256;
use ferro_chain::wallet::Utxo;
use ferro_chain::{OutPoint, Script, Tx};

/// One payee in this many is a regular, such as a shop or an exchange.
const REGULAR_ONE_IN: u8 = 4;
/// There are two to this power of them. The busiest gets a twentieth of their payments.
const REGULAR_BITS: u8 = 20;

/// An output, and its key unless that is the faucet's.
#[derive(Clone, Debug)]
pub(super) struct Funds {
    pub(super) utxo: Utxo,
    pub(super) key: Option<[u8; 33]>,
}

impl From<Utxo> for Funds {
    fn from(utxo: Utxo) -> Self {
        Self { utxo, key: None }
    }
}

impl Funds {
    /// An output of `tx` that is its change.
    pub(super) fn of(tx: &Tx, vout: u32) -> Self {
        let utxo = Utxo::of(tx, vout);
        let first = tx.outpoint(0).filter(|_| utxo.script != Script::faucet());
        Self { utxo, key: first.map(change_key) }
    }
}

/// The key of the change of a transaction that spends `first`.
pub(super) fn change_key(first: OutPoint) -> [u8; 33] {
    let mut key = [0x02; 33];
    key[1..].copy_from_slice(&draw(first, u32::MAX));
    key
}

/// The payee numbered `index` of a transaction that spends `first`.
pub(super) fn payee(first: OutPoint, index: u32) -> Script {
    let hash @ [.., a, b, c, octave, kind] = draw(first, index);
    if kind % REGULAR_ONE_IN > 0 {
        return witness_program(hash);
    }
    // Each doubling of the ranks is as likely as the last, which is close to Zipf's law.
    let lowest = 1 << (octave % REGULAR_BITS);
    regular_script(lowest - 1 + u32::from_le_bytes([a, b, c, 0]) % lowest)
}

/// The script of one of the million regular payees, the busiest of which has rank 0.
pub fn regular_script(rank: u32) -> Script {
    witness_program(sha256(&[b"regular", &rank.to_le_bytes()]))
}

fn witness_program(hash: [u8; 32]) -> Script {
    Script::new(&[&[0x00, 0x14], &hash[..20]].concat())
}

fn draw(first: OutPoint, index: u32) -> [u8; 32] {
    sha256(&[first.txid.as_byte_array(), &first.vout.to_le_bytes(), &index.to_le_bytes()])
}
