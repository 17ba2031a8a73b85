//! Floods of transactions that no pool takes.

use bitcoin::hashes::Hash;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{OutPoint, Txid};
use rand::Rng;

use super::intruder::{Hands, Tactic, Use};

/// Transactions whose parents do not exist, and which promise a great fee. Most are tiny, to fill
/// a quota by count, and some are huge, to fill it by bytes. Half are pushed, and half offered.
pub(super) struct Orphans;

impl Tactic for Orphans {
    fn strike(&mut self, hands: &mut Hands) {
        let outpoint = OutPoint::new(Txid::from_byte_array(hands.rng.random()), 0);
        let pad_vbytes = if hands.rng.random_ratio(1, 250) { 90_000 } else { 0 };
        let orphan = TxBuilder::new([Utxo { outpoint, ..hands.coin() }]).pad(pad_vbytes);
        let orphan = [orphan.fee_sat(10_000_000).build()];
        let is_pushed: bool = hands.rng.random();
        hands.tally.note("orphans_made", 1);
        for link in hands.links(Use::Attack) {
            if is_pushed {
                hands.push(link, &orphan);
            } else {
                hands.offer(link, &orphan, 100_000);
            }
        }
    }
}
