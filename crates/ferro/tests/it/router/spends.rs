//! Watched outpoints: what a wallet hears of their spends, at a lone node and through a gateway.

use std::process::Command;

use ferro_chain::{Tx, genesis_outpoint};
use serde_json::{Value, json};

use super::Group;
use crate::harness::*;
use crate::watching::Events;

fn outpoints(coins: impl IntoIterator<Item = u32>) -> Value {
    let named = |coin| json!({"txid": genesis_outpoint(coin).txid, "vout": coin});
    json!([Value::from_iter(coins.into_iter().map(named))])
}

/// Each listed spend's coin, spender and block.
fn told(listing: &Value) -> Value {
    let spends = listing["spends"].as_array().unwrap().iter();
    spends.map(|spend| json!([spend["vout"], spend["spendingtxid"], spend["blockhash"]])).collect()
}

/// Backs up node 1, or restores that backup.
pub(super) fn transfer(command: &str, network: &Network) {
    let mut run = Command::new(FERRO);
    run.args(["packages", command, "--node", "1", "--dir"]).arg(network.dir());
    assert!(run.arg(network.dir().join("backup")).status().unwrap().success());
}

#[track_caller]
fn expect_spend(events: &mut Events, state: &str, tx: &Tx) {
    let event = events.next("spend");
    assert_eq!(
        [&event["state"], &event["spendingtxid"], &event["spendingtx"]],
        [state, &id(tx), &hex(tx)]
    );
}

#[test]
fn a_spend_is_told_when_it_is_pooled_confirmed_and_undone() {
    let network = Network::solo();
    let (node, cheat) = (&network[0], payment(1, 500));
    let mut events = Events::open(node, "", None);
    assert_eq!(node.call("watchoutpoints", outpoints([0, 1, 1])), json!({"watched": 2}));
    let cursor = node.call("listspends", json!([]))["cursor"].take();

    node.accept([&payment(2, 500)]);
    node.accept([&cheat]);
    expect_spend(&mut events, "pooled", &cheat);
    assert_eq!(told(&node.call("listspends", json!([cursor]))), json!([[1, id(&cheat), null]]));

    let block = node.mine(1).remove(0);
    expect_spend(&mut events, "confirmed", &cheat);
    let listing = node.call("listspends", json!([cursor, {"return_spending_tx": true}]));
    assert_eq!(told(&listing), json!([[1, id(&cheat), block]]));
    assert_eq!(listing["spends"][0]["spendingtx"], hex(&cheat));
    assert_eq!(told(&node.call("listspends", json!([listing["cursor"]]))), json!([]));

    node.call("invalidateblock", json!([block]));
    expect_spend(&mut events, "undone", &cheat);
    expect_spend(&mut events, "pooled", &cheat);
    let listing = node.call("listspends", json!([listing["cursor"]]));
    assert_eq!(
        (told(&listing), &listing["undone_above"]),
        (json!([[1, id(&cheat), null]]), &json!(0))
    );

    assert_eq!(node.call("unwatchoutpoints", outpoints([1, 7])), json!({"watched": 1}));
    assert_eq!(told(&node.call("listspends", json!([]))), json!([]));
    let cut_short = &listing["cursor"].as_str().unwrap()[2..];
    assert_eq!(node.error("listspends", json!([cut_short])).code, -8);
}

#[test]
fn a_spend_that_confirms_between_two_pages_is_listed_before_the_last() {
    let network = Network::solo();
    let (node, cheats) = (&network[0], [0, 1, 2].map(|coin| payment(coin, 500)));
    node.call("watchoutpoints", outpoints(0..3));
    for cheat in &cheats {
        node.accept([cheat]);
    }
    let mut listing = node.call("listspends", json!([null, {"limit": 1}]));
    let (block, mut heard) = (node.mine(1).remove(0), Vec::new());
    while listing["more"] == true {
        listing = node.call("listspends", json!([listing["cursor"]]));
        heard.extend_from_slice(told(&listing).as_array().unwrap());
    }
    for (coin, cheat) in cheats.iter().enumerate() {
        assert!(heard.contains(&json!([coin, id(cheat), block])), "{heard:?}");
    }
}

#[test]
fn a_cursor_outlasts_the_leader_and_every_members_disk() {
    let group = Group::start();
    let [early, late] = [payment(4_999, 500), payment(7, 500)];
    let first_block = group.builder().mine_only([&early]);
    group.network.mine(1);
    group.insist("watchoutpoints", outpoints(0..10)).unwrap();
    let cursor = group.insist("listspends", json!([])).unwrap()["cursor"].take();

    let mut events = Events::open(&group.gateway, &format!("?txid={}", id(&late)), None);
    assert_eq!(group.insist("watchoutpoints", outpoints(0..5_000)).unwrap()["watched"], 5_000);
    let second_block = group.builder().mine_only([&late]);
    expect_spend(&mut events, "confirmed", &late);

    for member in group.by_rank() {
        member.kill();
        member.wipe();
        member.start();
        until("the member to be sure", || member.try_call("listspends", json!([])).is_ok());
        group.until_healthy();
    }
    let expected = json!([[7, id(&late), second_block], [4_999, id(&early), first_block]]);
    for node in group.members().iter().chain([&group.gateway]) {
        let list = || node.try_call("listspends", json!([cursor]));
        until("both spends", || list().is_ok_and(|listing| told(&listing) == expected));
    }
}

#[test]
fn a_pruned_relay_keeps_what_it_saw_in_backups_and_admits_what_it_did_not_see() {
    let network = Network::start(
        "--nodes 2 --builders 1 --set chain.keep_blocks=24 --set saved.max_watched=2000",
    );
    let (builder, relay) = (&network[0], &network[1]);
    let [seen, unseen] = [payment(0, 500), payment(5_000, 500)];
    relay.call("watchoutpoints", outpoints(0..1_999));
    let block = builder.mine_only([&seen, &unseen]);
    let prune = || {
        until("the block to be pruned", || {
            let error = relay.try_call("getblock", json!([block])).err();
            let is_pruned = error.is_some_and(|error| error.to_string().contains("pruned"));
            if !is_pruned {
                network.mine(8);
            }
            is_pruned
        });
    };
    prune();
    assert_eq!(relay.error("watchoutpoints", outpoints([5_000, 5_001])).code, -20);
    assert_eq!(relay.call("watchoutpoints", outpoints([0, 5_000]))["watched"], 2_000);

    transfer("backup", &network);
    relay.kill();
    std::fs::remove_dir_all(relay.entry.datadir.join("saved")).unwrap();
    relay.start();
    assert_eq!(relay.error("listspends", json!([])).code, -28);
    // The kill may have come before the pruning was written.
    prune();
    transfer("restore", &network);
    relay.call("markcomplete", json!([]));

    let mut listing = Value::Null;
    until("the search to end", || {
        listing = relay.call("listspends", json!([null, {"return_spending_tx": true}]));
        assert_eq!(told(&listing), json!([[0, id(&seen), block], [5_000, null, null]]));
        listing["spends"][1]["unknown"] == "pruned"
    });
    assert_eq!(listing["spends"][0]["spendingtx"], hex(&seen));
}
