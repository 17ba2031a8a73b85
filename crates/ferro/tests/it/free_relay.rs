//! What junk that is never paid for costs the relays, and the wallets that share them.
//!
//!     FERRO_FLOOD_S=12 FERRO_LATENCY=world cargo test --test it free_relay -- --nocapture

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use ferro_chain::wallet::{TxBuilder, Utxo};
use serde_json::json;

use crate::harness::*;

const COINS: u32 = 100;

#[test]
fn payments_get_through_a_flood_of_unpaid_junk() {
    let seconds = std::env::var("FERRO_FLOOD_S").map_or(3, |text| text.parse().unwrap());
    let latency = std::env::var("FERRO_LATENCY").unwrap_or("none".into());
    let network =
        Network::start(&format!("--nodes 5 --builders 1 --courier off --latency {latency}"));
    let (builder, attacker, wallet) = (&network[0], &network[1], &network[4]);
    let coin = |at| Utxo::genesis((1 << 31) + at);
    let junk = |version: u32| {
        let fee_sat = 100_000 + 400_000 * u64::from(version / COINS);
        TxBuilder::new([coin(version % COINS)]).witness_pad(395_000).fee_sat(fee_sat).build()
    };
    // The builder holds a rival of all the junk, and the relays one that keeps that out.
    let rival = TxBuilder::new((0..=COINS).map(coin)).fee_sat(90_000_000);
    let blocker = TxBuilder::new([coin(COINS)]).pad(50_000).fee_sat(91_000_000);
    builder.call("setnetworkactive", json!([false]));
    builder.call("sendrawtransaction", json!([hex(&rival.build()), 0]));
    attacker.call("sendrawtransaction", json!([hex(&blocker.build()), 0]));
    until("the split", || network[1..].iter().all(|relay| relay.holds([&blocker.build()])));
    builder.call("setnetworkactive", json!([true]));

    let mut coins = 0..;
    let mut pay = || {
        let (tx, start) = (payment(coins.next().unwrap(), 1_000), Instant::now());
        wallet.call("sendrawtransaction", json!([hex(&tx)]));
        until("a payment to reach the builder", || builder.holds([&tx]));
        start.elapsed()
    };
    pay();
    let calm: Vec<_> = (0..seconds).map(|_| pay()).collect();

    let counters = || {
        let totals = network[2].call("getnettotals", json!([]));
        [totals["totalbytesrecv"].as_f64().unwrap(), network[2].metric("process_cpu_seconds_total")]
    };
    let (before, start, is_over) = (counters(), Instant::now(), AtomicBool::new(false));
    let (sent, flooded) = std::thread::scope(|scope| {
        let flood = scope.spawn(|| {
            // The coins' value limits how often each can be bumped.
            let versions = (0..200 * COINS).take_while(|_| !is_over.load(Relaxed));
            let send = |tx| attacker.call("sendrawtransaction", json!([hex(&tx), 0]));
            versions.map(junk).map(send).collect::<Vec<_>>().len()
        });
        let is_on = |_: &()| start.elapsed() < Duration::from_secs(seconds);
        let times: Vec<_> = std::iter::repeat(()).take_while(is_on).map(|()| pay()).collect();
        is_over.store(true, Relaxed);
        (flood.join().unwrap(), times)
    });
    let (after, elapsed_s) = (counters(), start.elapsed().as_secs_f64());
    let [bytes, cpu_s] = [0, 1].map(|at| after[at] - before[at]);

    println!("the attacker's node took {:.1} MB/s", sent as f64 * 0.395 / elapsed_s);
    println!("another relay got {:.1} MB/s", bytes / 1e6 / elapsed_s);
    println!("and used {:.1}% of a core", 100.0 * cpu_s / elapsed_s);
    for (name, mut times) in [("before", calm), ("during", flooded)] {
        times.sort();
        let (count, median, longest) =
            (times.len(), times[times.len() / 2], times[times.len() - 1]);
        println!("{count} payments {name} the flood: median {median:.2?}, longest {longest:.2?}");
    }
}
