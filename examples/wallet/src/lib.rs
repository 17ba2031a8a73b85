//! The examples of `docs/wallets.md`. `wallet` is what a wallet would copy, `coins` stands in for
//! its keys, and [`run`] plays two rescues with them. `wallet.py` does the same in Python.

mod coins;
mod wallet;

use std::io::Write;
use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use coins::{FAUCET_ADDRESS, child, commitment};
use wallet::Node;

/// Plays against the network that `ferro net up` keeps in `directory`, and tells `out` what happens.
pub fn run(directory: &Path, out: &mut dyn Write) -> Result<()> {
    let nodes: Vec<Node> = serde_json::from_slice(&fs::read(directory.join("nodes.json"))?)?;
    let (builder, node) = nodes.first().zip(nodes.last()).context("no nodes")?;

    writeln!(out, "A channel that the partner has pinned")?;
    let (theirs, ours) = (commitment(0, 10_000), commitment(0, 20_000));
    let pin = child(&theirs, 1, 8_000);
    ensure!(builder.submit(&[&theirs, &pin])?.is_none());
    while node.call("getmempoolentry", json!([pin.compute_txid().to_string()])).is_err() {
        thread::sleep(Duration::from_millis(50));
    }
    let mut events = node.follow(ours.compute_txid())?;
    node.rescue(&ours, |fee_sat| child(&ours, 2, fee_sat), 2_000, out)?;
    expect(node, &mut events, "delivered", out)?;
    builder.call("generatetoaddress", json!([1, FAUCET_ADDRESS]))?;
    expect(node, &mut events, "confirmed", out)?;

    writeln!(out, "A ladder that a block passes over")?;
    let ours = commitment(3, 20_000);
    let mut events = node.follow(ours.compute_txid())?;
    ensure!(node.submit_ladder(&ours, |fee_sat| child(&ours, 4, fee_sat), 10)?.is_none());
    expect(node, &mut events, "delivered", out)?;
    builder.call("generateblock", json!([FAUCET_ADDRESS, []]))?;
    writeln!(out, "climbed to rung {}", next(&mut events, "climbed")?["rung"])?;
    expect(node, &mut events, "delivered", out)?;
    builder.call("generatetoaddress", json!([1, FAUCET_ADDRESS]))?;
    expect(node, &mut events, "confirmed", out)
}

fn expect(
    node: &Node,
    events: &mut impl Iterator<Item = Result<Value>>,
    name: &str,
    out: &mut dyn Write,
) -> Result<()> {
    let txid = next(events, name)?["txids"][1].as_str().context("no child")?.parse()?;
    Ok(writeln!(out, "{name}: {}", node.advice(txid)?)?)
}

fn next(events: &mut impl Iterator<Item = Result<Value>>, name: &str) -> Result<Value> {
    let is_it = |event: &Result<Value>| event.as_ref().map_or(true, |it| it["event"] == name);
    events.find(is_it).context("the stream ended")?
}
