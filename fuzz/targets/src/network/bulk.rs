//! Pools and packages as large as the rules allow, from a few of the fuzzer's bytes.

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};

use crate::choices::Choices;

/// The first coin that the pool's clusters spend, and the first that nothing pooled spends.
const CLUSTER_COINS: u32 = 1 << 20;
const FREE_COINS: u32 = 1 << 21;
/// A message holds no more of these transactions' bytes.
const MAX_BYTES: u32 = 500_000;

/// Up to 127 clusters of one shape, each with its root first. Every transaction has an output to spare.
pub(super) fn clusters(choices: &mut Choices) -> Vec<Vec<Tx>> {
    let (count, size, width) = (count(7, choices), choices.below(64) + 1, choices.below(32) + 1);
    let (stride, joins) = (choices.below(64) as u64, choices.below(8));
    let cluster = |coin| {
        let root = TxBuilder::new([Utxo::genesis(coin)]).fee_sat(3_000).outputs(width + 1).build();
        let mut coins: Vec<Utxo> = (1..=width as u32).map(|vout| Utxo::of(&root, vout)).collect();
        let mut txs = vec![root];
        for index in 1..size as u64 {
            let count = coins.len().min(joins + 1);
            let spent: Vec<Utxo> = coins.drain(..count).collect();
            let funds_sat: u64 = spent.iter().map(|coin| coin.value_sat).sum();
            if funds_sat < 100_000 {
                break;
            }
            let fee_sat = 1_000 + 100 * (index * stride % 61);
            let tx =
                TxBuilder::new(spent).fee_sat(fee_sat).pay(1_000, ferro_chain::Script::faucet());
            let tx = tx.outputs(count).build();
            for vout in 0..count {
                let place = (index * stride + vout as u64 * 7) as usize % (coins.len() + 1);
                coins.insert(place, Utxo::of(&tx, vout as u32));
            }
            txs.push(tx);
        }
        txs
    };
    (CLUSTER_COINS..).take(count).map(cluster).collect()
}

/// A number under 2 to the power `bits`, as likely to be small as large.
pub(super) fn count(bits: usize, choices: &mut Choices) -> usize {
    (256 + usize::from(choices.byte())) << choices.below(bits) >> 8
}

/// At most `most` transactions, which may replace, extend or repeat what is pooled.
pub(super) fn package(pooled: &[Vec<Tx>], most: usize, choices: &mut Choices) -> Vec<Tx> {
    let mut txs: Vec<Tx> = Vec::new();
    let (mut next_coin, mut bytes) = (0, 0);
    for _ in 0..=choices.below(3) {
        let (copies, inputs, outputs) = (count(9, choices), count(12, choices), count(12, choices));
        let (source, witness, depth) = (choices.below(6), choices.below(16), choices.below(64));
        let (fee_sat, is_chained) = (count(30, choices) as u64, choices.flag());
        for _ in 0..copies.min(most - txs.len()) {
            let mut coin = || {
                next_coin += 1;
                let cluster = pooled.get(next_coin as usize - 1);
                match (source, cluster.map(|cluster| &cluster[depth % cluster.len()])) {
                    (0, Some(_)) => Utxo::genesis(CLUSTER_COINS + next_coin - 1),
                    (1, Some(tx)) => Utxo::of(tx, 0),
                    (2, Some(tx)) => Utxo::of(tx, tx.output_count() as u32 - 1),
                    _ => Utxo::genesis(FREE_COINS + next_coin),
                }
            };
            let mut spent: Vec<Utxo> = (0..inputs).map(|_| coin()).collect();
            spent.extend(txs.last().filter(|_| is_chained).map(|tx| Utxo::of(tx, 0)));
            let funds_sat: u64 = spent.iter().map(|coin| coin.value_sat).sum();
            let recipe = TxBuilder::new(spent).fee_sat(fee_sat.min(funds_sat)).outputs(outputs);
            if bytes + recipe.vsize() > MAX_BYTES {
                break;
            }
            let twin =
                pooled.first().and_then(|cluster| cluster.get(txs.len())).filter(|_| source == 3);
            let tx = twin.cloned().unwrap_or_else(|| sign(recipe, witness));
            bytes += tx.size();
            if bytes > MAX_BYTES {
                break;
            }
            txs.push(tx);
        }
    }
    txs
}

/// A parent, and a child whose every input takes one byte in a compact message.
pub(super) fn compressible(choices: &mut Choices) -> Vec<Tx> {
    let parent = TxBuilder::new([Utxo::genesis(FREE_COINS)]).outputs(7).build();
    let mut child = TxBuilder::new([Utxo::of(&parent, 0)]).build().to_bitcoin();
    child.input[0].witness.clear();
    child.input = vec![child.input[0].clone(); count(14, choices)];
    vec![parent, Tx::try_from(&child).expect("it has inputs")]
}

fn sign(recipe: TxBuilder, witness: usize) -> Tx {
    match witness {
        0..4 => {
            let mut tx = recipe.build().to_bitcoin();
            tx.input.iter_mut().for_each(|input| input.witness.clear());
            Tx::try_from(&tx).expect("it has inputs")
        }
        4 => recipe.bad_signature().build(),
        5 => recipe.ecdsa().build(),
        _ => recipe.build(),
    }
}
