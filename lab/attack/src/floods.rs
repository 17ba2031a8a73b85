//! Floods of transactions that cost a pool more than they pay it.

use bitcoin::hashes::Hash;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{OutPoint, Tx, Txid};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::intruder::{Hands, Tactic, Use};

/// Transactions whose parents do not exist, and which promise a great fee. Most are tiny, to fill
/// a quota by count, and some are huge, to fill it by bytes. Half are pushed, and half offered.
pub(super) struct Orphans;

impl Tactic for Orphans {
    fn strike(&mut self, hands: &mut Hands) {
        let outpoint = OutPoint::new(Txid::from_byte_array(hands.rng.random()), 0);
        let pad_vbytes = if hands.rng.random_ratio(1, 250) { 90_000 } else { 0 };
        let coin = Utxo { outpoint, ..hands.coin() };
        let orphan = hands.spend([coin]).pad(pad_vbytes);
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

/// Two spends of each coin at the same cheap fee, one for each half of the targets. Where the
/// halves meet, honest peers offer each other what the other must refuse.
pub(super) struct Conflicts;

impl Tactic for Conflicts {
    fn strike(&mut self, hands: &mut Hands) {
        let payment = hands.payment(0);
        let rivals = [[payment.clone().sequence(0x8000_0000).build()], [payment.build()]];
        hands.tally.note("rival_pairs_made", 1);
        for (link, rival) in hands.links(Use::Attack).into_iter().zip(rivals.iter().cycle()) {
            hands.carry(link, rival);
        }
    }
}

/// Clusters of 64 that are hard to order, each followed by many replacements for its members. Those
/// pay enough in all and spoil the diagram, which a pool finds out only by ordering it again.
#[derive(Default)]
pub(super) struct Clusters {
    /// The inputs and fee of each child in the latest cluster.
    children: Vec<(Vec<Utxo>, u64)>,
    replacements_left: u32,
}

impl Clusters {
    const PARENTS: usize = 32;
    const EDGES_EACH: usize = 8;
    const REPLACEMENTS: u32 = 200;

    fn tangle(&mut self, hands: &mut Hands) -> Vec<Tx> {
        let priced = |builder: TxBuilder, hands: &mut Hands| {
            let fee_sat = hands.fee_sat(&builder) * hands.rng.random_range(100..2_000) / 100;
            (builder.fee_sat(fee_sat).build(), fee_sat)
        };
        let (mut txs, mut outputs) = (Vec::new(), Vec::new());
        for _ in 0..Self::PARENTS {
            let parent = priced(TxBuilder::new([hands.coin()]).outputs(Self::EDGES_EACH), hands).0;
            outputs.extend((0..Self::EDGES_EACH as u32).map(|vout| Utxo::of(&parent, vout)));
            txs.push(parent);
        }
        outputs.shuffle(&mut hands.rng);
        self.children.clear();
        for inputs in outputs.chunks(Self::EDGES_EACH) {
            let (child, fee_sat) = priced(TxBuilder::new(inputs.to_vec()), hands);
            self.children.push((inputs.to_vec(), fee_sat));
            txs.push(child);
        }
        txs
    }
}

impl Tactic for Clusters {
    fn strike(&mut self, hands: &mut Hands) {
        let target = self.children.choose(&mut hands.rng).filter(|_| self.replacements_left > 0);
        let package = if let Some((inputs, fee_sat)) = target {
            self.replacements_left -= 1;
            hands.tally.note("replacements_made", 1);
            let fee_sat = fee_sat + hands.rng.random_range(4_000..8_000);
            vec![TxBuilder::new(inputs.clone()).pad(2_000).fee_sat(fee_sat).build()]
        } else {
            self.replacements_left = Self::REPLACEMENTS;
            hands.tally.note("clusters_made", 1);
            self.tangle(hands)
        };
        hands.links(Use::Attack).into_iter().for_each(|link| hands.carry(link, &package));
    }
}
