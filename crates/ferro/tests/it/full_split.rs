//! The split scenarios of `ferro scenarios` again, with pools of full size and world delays.
//!
//!     cargo test --test it full_split -- --ignored --nocapture

use std::time::Duration;

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use serde_json::json;

use crate::harness::*;

/// Three thousand of these fill a relay's pool to the last vbyte.
const JUNK_VBYTES: u32 = 25_000;
const JUNK_TXS: u32 = 3_000;
/// The coins that one rival spends. That is more clusters than it could replace at a relay.
const RIVAL_COINS: u32 = 1_000;

#[test]
#[ignore = "it moves gigabytes"]
fn a_rescue_confirms_while_junk_fills_pools_of_full_size() {
    let ways = [
        ("by courier", "", 1),
        ("by the express path", "--courier off", 1),
        ("by announcements alone", "--courier off --set gossip.express=false", 3),
    ];
    for (way, flags, most_blocks) in ways {
        for is_pinned in [false, true] {
            let blocks = blocks_until_confirmed(flags, is_pinned);
            let junk =
                if is_pinned { "pinned out of full blocks" } else { "renewed for each block" };
            println!("junk {junk}, rescue {way}: confirmed in block {blocks:?}");
            assert!(blocks.is_some_and(|blocks| blocks <= most_blocks));
        }
    }
}

fn blocks_until_confirmed(flags: &str, is_pinned: bool) -> Option<u32> {
    let block_vbytes = if is_pinned { 700_000 } else { 30_000_000 };
    let shape = format!("--nodes 6 --builders 2 --latency world --block-vbytes {block_vbytes}");
    let network = Network::start(&format!("{shape} {flags}"));
    let package = rescue(0, 1, 25 * 305);
    (1..=6).find(|&height| {
        if height == 1 || !is_pinned {
            split(&network, height, is_pinned);
        }
        network[5].submit(&package);
        std::thread::sleep(Duration::from_secs(4));
        let builder = &network[height as usize % 2];
        let block = builder.call("getblock", json!([builder.mine(1)[0]]));
        network.until_all("the block", |node| node.tip() == builder.tip());
        block["tx"].as_array().unwrap().contains(&json!(id(&package[1])))
    })
}

/// Gives the relays junk at 60 sat/vB, and the builders its rivals. Cutting the builders off for that
/// moment stands for winning the race.
fn split(network: &Network, round: u32, is_pinned: bool) {
    let coin = |at: u32| Utxo::genesis(round * 10_000 + at);
    let paying = |shape: TxBuilder, vbytes: u32, sat_per_vbyte: u64| {
        let missing = vbytes - shape.vsize();
        shape.pad(missing as usize).fee_sat(sat_per_vbyte * u64::from(vbytes)).build()
    };
    let lone = |at, vbytes, rate| paying(TxBuilder::new([coin(at)]), vbytes, rate);
    let junk: Vec<Tx> = (0..JUNK_TXS).map(|at| lone(at, JUNK_VBYTES, 60)).collect();
    let rival = |first| {
        let shape = TxBuilder::new((first..first + RIVAL_COINS).map(coin));
        paying(shape, 95_000, if is_pinned { 19 } else { 63 })
    };
    let mut for_builders: Vec<Tx> =
        (0..JUNK_TXS).step_by(RIVAL_COINS as usize).map(rival).collect();
    // Other people's backlog keeps the pins out of blocks.
    for_builders.extend((5_000..5_500).filter(|_| is_pinned).map(|at| lone(at, 10_000, 21)));

    let (builders, relays) = network.split_at(2);
    builders.iter().for_each(|builder| drop(builder.call("setnetworkactive", json!([false]))));
    builders.iter().for_each(|builder| give(builder, &for_builders));
    relays.iter().for_each(|relay| give(relay, &junk));
    builders.iter().for_each(|builder| drop(builder.call("setnetworkactive", json!([true]))));
    let links = |node: &Node| node.call("getpeerinfo", json!([])).as_array().unwrap().len();
    until("the builders to link again", || builders.iter().all(|builder| links(builder) >= 5));
    let pooled = |relay: &Node| relay.call("getmempoolinfo", json!([]))["bytes"].as_u64().unwrap();
    assert!(relays.iter().all(|relay| pooled(relay) > 75_000_000 - 300));
}

/// Pools `txs` at a node without leaving them saved, as if a peer had brought them.
fn give(node: &Node, txs: &[Tx]) {
    for txs in txs.chunks(50) {
        let sends = txs.iter().map(|tx| ("sendrawtransaction", json!([hex(tx), 0])));
        RUNTIME.block_on(node.client.batch(sends)).unwrap();
        let abandons = txs.iter().map(|tx| ("abandonpackage", json!([id(tx)])));
        RUNTIME.block_on(node.client.batch(abandons)).unwrap();
    }
}
