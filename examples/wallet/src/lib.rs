//! The examples of `docs/wallets.md`. `wallet` is what a wallet would copy, `coins` stands in for
//! its keys, and [`run`] plays two rescues with them. `wallet.py` does the same in Python.

mod coins;
#[cfg(test)]
mod tests;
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
    while node.call("getrawtransaction", json!([pin.compute_txid().to_string()])).is_err() {
        thread::sleep(Duration::from_millis(50));
    }
    let mut events = node.follow(ours.compute_txid());
    events.next().transpose()?;
    node.rescue(&ours, |fee_sat| child(&ours, 2, fee_sat), 2_000, out)?;
    tell(out, "delivered", &node.wait_until(&mut events, ours.compute_txid(), is_held)?)?;
    builder.call("generatetoaddress", json!([1, FAUCET_ADDRESS]))?;
    tell(out, "confirmed", &node.wait_until(&mut events, ours.compute_txid(), is_confirmed)?)?;

    writeln!(out, "A ladder that a block passes over")?;
    let ours = commitment(3, 20_000);
    let (txid, mut events) = (ours.compute_txid(), node.follow(ours.compute_txid()));
    events.next().transpose()?;
    ensure!(node.submit_ladder(&ours, |fee_sat| child(&ours, 4, fee_sat), 10)?.is_none());
    let first = node.wait_until(&mut events, txid, is_held)?;
    tell(out, "delivered", &first)?;
    builder.call("generateblock", json!([FAUCET_ADDRESS, []]))?;
    let has_climbed = |status: &Value| status["txids"] != first["txids"] && is_held(status);
    tell(out, "climbed", &node.wait_until(&mut events, txid, has_climbed)?)?;
    builder.call("generatetoaddress", json!([1, FAUCET_ADDRESS]))?;
    tell(out, "confirmed", &node.wait_until(&mut events, txid, is_confirmed)?)
}

fn is_held(status: &Value) -> bool {
    status["builders"]["holding"] == status["builders"]["total"]
}

fn is_confirmed(status: &Value) -> bool {
    status["state"] == "confirmed"
}

fn tell(out: &mut dyn Write, name: &str, status: &Value) -> Result<()> {
    Ok(writeln!(out, "{name}: {}", Node::advice(status))?)
}
