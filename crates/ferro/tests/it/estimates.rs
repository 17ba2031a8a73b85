//! Wallets that pay exactly what `estimatesmartfee` says, while demand swings around a block.
//!
//! `FERRO_ESTIMATE_BLOCKS=300 cargo test --test it estimates -- --nocapture` prints a longer run.

use std::collections::HashMap;
use std::f64::consts::TAU;

use ferro_chain::Tx;
use serde_json::{Value, json};

use crate::harness::*;

const TARGETS: [usize; 5] = [1, 2, 3, 6, 12];
/// Each mode, with the percentage that must be in time.
const MODES: [(&str, usize); 2] = [("conservative", 95), ("economical", 80)];
const BLOCK_TXS: u64 = 200;
const TX_VBYTES: u64 = 110;
const FIRST_BLOCK: usize = 4;

/// A payment at exactly the estimate, sent while the chain had `blocks` blocks.
struct Probe {
    txid: String,
    mode: &'static str,
    target: usize,
    blocks: usize,
    fee_sat: u64,
}

#[test]
fn estimates_come_true_as_demand_swings() {
    let blocks = std::env::var("FERRO_ESTIMATE_BLOCKS").map_or(44, |text| text.parse().unwrap());
    let block_vbytes = BLOCK_TXS * TX_VBYTES + 300;
    let network = Network::start(&format!("--nodes 2 --builders 1 --block-vbytes {block_vbytes}"));
    let (builder, wallet) = (&network[0], &network[1]);
    let (mut coins, mut probes) = (0.., Vec::new());
    let (mut fees, mut heights, mut cheapest) = (HashMap::new(), HashMap::new(), Vec::new());
    for height in 0..blocks {
        // Two waves whose periods share no factor, so that the pattern does not repeat.
        let wave = |period: f64| (TAU * height as f64 / period).sin();
        let demand = 1.15 + 0.3 * wave(23.0) + 0.15 * wave(7.0);
        let count = (demand * BLOCK_TXS as f64) as usize - TARGETS.len() * MODES.len();
        let bids: Vec<_> = coins.by_ref().take(count).map(|coin| (coin, bid_sat(coin))).collect();
        let bids: Vec<Tx> = bids.into_iter().map(|bid| pay(bid.0, bid.1, &mut fees)).collect();
        let (early, late) = bids.split_at(count * (height % 5) / 4);
        send(builder, early);
        if height == blocks / 2 {
            wallet.kill();
            wallet.start();
        }
        let asked = MODES.iter().flat_map(|(mode, _)| TARGETS.map(|target| (*mode, target)));
        for (mode, target) in asked.filter(|_| height >= FIRST_BLOCK) {
            let estimate = wallet.call("estimatesmartfee", json!([target, mode]));
            let fee_sat = (sat(&estimate["feerate"]) * TX_VBYTES).div_ceil(1_000);
            let tx = pay(coins.next().unwrap(), fee_sat, &mut fees);
            wallet.accept([&tx]);
            until("the builder", || builder.holds([&tx]));
            probes.push(Probe { txid: id(&tx), mode, target, blocks: height, fee_sat });
        }
        send(builder, late);

        let block = builder.call("getblock", json!([network.mine(1)[0]]));
        let txids: Vec<String> = serde_json::from_value(block["tx"].clone()).unwrap();
        let is_full = txids.len() as u64 > BLOCK_TXS;
        cheapest.push(if is_full { fees[txids.last().unwrap()] } else { TX_VBYTES });
        heights.extend(txids.into_iter().map(|txid| (txid, height)));
    }

    probes.retain(|probe| probe.blocks + probe.target <= blocks);
    for (mode, goal_percent) in MODES {
        let score = |target: Option<usize>| {
            let is_wanted =
                |probe: &&Probe| probe.mode == mode && target.is_none_or(|to| to == probe.target);
            score(probes.iter().filter(is_wanted).collect(), &heights, &cheapest)
        };
        for target in TARGETS {
            let (percent, ratio) = score(Some(target));
            println!(
                "{mode}, {target:2} blocks: {percent}% in time, at {ratio:.2} times the least"
            );
        }
        let (percent, ratio) = score(None);
        assert!(percent >= goal_percent && ratio <= 2.0, "{mode}: {percent}%, {ratio} times");
    }
}

/// The percentage that confirmed in time, and the median of what they paid over the least.
fn score(probes: Vec<&Probe>, heights: &HashMap<String, usize>, cheapest: &[u64]) -> (usize, f64) {
    let is_in_time = |probe: &&&Probe| {
        heights.get(&probe.txid).is_some_and(|&at| at < probe.blocks + probe.target)
    };
    let least = |probe: &Probe| *cheapest[probe.blocks..][..probe.target].iter().min().unwrap();
    let mut ratios: Vec<f64> =
        probes.iter().map(|probe| probe.fee_sat as f64 / least(probe) as f64).collect();
    ratios.sort_by(f64::total_cmp);
    (100 * probes.iter().filter(is_in_time).count() / probes.len(), ratios[ratios.len() / 2])
}

/// Bids are spread as in the calm benchmark: 10 sat/vB in the middle, and a power law above.
fn bid_sat(coin: u32) -> u64 {
    let mixed = (u64::from(coin) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    let share = (mixed.wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 11) as f64 / (1_u64 << 53) as f64;
    (TX_VBYTES as f64 * (1.0 + 9.0 * (share / (1.0 - share)).sqrt()).min(2_000.0)) as u64
}

fn pay(coin: u32, fee_sat: u64, fees: &mut HashMap<String, u64>) -> Tx {
    let tx = payment(coin, fee_sat);
    fees.insert(id(&tx), fee_sat);
    tx
}

fn send(node: &Node, txs: &[Tx]) {
    let calls: Vec<(_, Value)> =
        txs.iter().map(|tx| ("sendrawtransaction", json!([hex(tx)]))).collect();
    if !calls.is_empty() {
        RUNTIME.block_on(node.client.batch(calls)).unwrap();
    }
}
