//! Backups, and how long records last, on real nodes.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::*;

#[test]
fn a_backup_restores_ladders_and_abandonments_to_an_emptied_node() {
    let network = Network::solo();
    let node = &network[0];
    let parent = commitment(0);
    let rungs = [2_000, 8_000, 32_000].map(|fee_sat| bump(&parent, 1, fee_sat).build());
    node.call("submitladder", json!([hexes([&parent]), hexes(&rungs), 50]));
    let [kept, abandoned] = [payment(5, 500), payment(6, 500)];
    for tx in [&kept, &abandoned] {
        node.call("sendrawtransaction", json!([hex(tx)]));
    }
    assert_eq!(node.status(&kept)["builders"]["holding"], 1);
    node.call("abandonpackage", json!([id(&abandoned)]));
    node.mine_only([]);
    until("the ladder to climb", || node.holds([&rungs[1]]));

    let (mut backup, mut after) = (Vec::new(), Value::Null);
    while backup.is_empty() || !after.is_null() {
        let page = node.call("listpackages", json!([{"after": after, "limit": 3}]));
        backup.extend(page["packages"].as_array().unwrap().clone());
        after = page["next"].clone();
    }
    let kinds = Value::from_iter(backup.iter().map(|entry| entry["kind"].clone()));
    assert_eq!(kinds, json!(["abandonment", "ladder", "payment", "payment"]));
    assert_eq!(backup[1]["children"], ids(&rungs));
    let records = || {
        let page = node.call("listpackages", json!([{"superseded": true}]));
        let entries = page["packages"].as_array().unwrap().iter();
        BTreeSet::from_iter(
            entries.map(|entry| json!([entry["id"], entry["stamp"], entry["ladder"]]).to_string()),
        )
    };
    let before = records();

    node.kill();
    node.wipe();
    node.start_anew();
    assert_ne!(records(), before);
    for outcome in ["saved", "known"] {
        for entry in backup.iter().rev() {
            assert_eq!(node.call("importpackage", json!([entry]))["outcome"], outcome);
        }
    }
    assert_eq!(records(), before);
    until("the imports to be offered", || node.holds([&rungs[1], &kept]));
    assert!(!node.holds([&abandoned]));
    assert_eq!(node.error("importpackage", json!(["00"])).code, -22);
}

#[test]
fn a_pruned_node_keeps_the_blocks_whose_undoing_would_revive_a_record() {
    let network = Network::start("--nodes 2 --builders 1 --set chain.keep_blocks=24");
    let (builder, wallet, package) = (&network[0], &network[1], rescue(0, 1, 10_000));
    network.mine(5);
    wallet.accept(&package);
    let conflict = builder.mine_only([&payment(0, 500)]);
    for _ in 0..40 {
        network.mine(1);
    }
    until("pruning", || wallet.call("getblockchaininfo", json!([]))["pruneheight"] == 6);
    wallet.kill();
    wallet.start();

    builder.call("invalidateblock", json!([conflict]));
    (0..42).for_each(|_| _ = builder.mine_only([]));
    until("the new branch", || wallet.tip() == builder.tip());
    until("the rescue to return", || builder.holds(&package));
}

#[test]
fn a_node_that_kept_too_few_blocks_starts_over_and_revives_its_records() {
    let network = Network::start("--nodes 2 --builders 1 --set chain.keep_bytes=0");
    let (builder, wallet, package) = (&network[0], &network[1], rescue(0, 1, 10_000));
    wallet.accept(&package);
    let conflict = builder.mine_only([&payment(0, 500)]);
    for _ in 0..9 {
        network.mine(1);
    }
    until("pruning", || wallet.call("getblockchaininfo", json!([]))["pruneheight"] == 9);

    builder.call("invalidateblock", json!([conflict]));
    (0..11).for_each(|_| _ = builder.mine_only([]));
    until("the rescue to return", || builder.holds(&package));
    // The wallet's node has offered it on seeing the header, before it starts over.
    let tip = || wallet.try_call("getbestblockhash", json!([]));
    until("the new branch", || tip().is_ok_and(|tip| tip == builder.tip()));
    until("its own pool", || wallet.status(&package[1])["state"] == "pooled");
}

#[test]
fn a_salvage_by_hand_says_what_it_has_kept() {
    let network = Network::solo();
    let (node, txs) = (&network[0], [0, 1, 2].map(|coin| payment(coin, 1_000)));
    txs.iter().for_each(|tx| _ = node.accept([tx]));
    node.kill();
    let path = node.entry.datadir.join("saved/0000000000000000.segment");
    let lost = txs[1].bytes();
    let at =
        fs::read(&path).unwrap().windows(lost.len()).position(|window| window == lost).unwrap();
    File::options().write(true).open(&path).unwrap().write_all_at(b"bad", at as u64).unwrap();

    let (program, args) = node.entry.command.split_first().unwrap();
    let salvaged = Command::new(program).args(args).arg("--salvage").output().unwrap();
    assert!(String::from_utf8(salvaged.stdout).unwrap().contains("Kept 2 "));
    node.start();
    until("the intact packages", || node.holds([&txs[0], &txs[2]]));
    assert_eq!(node.call("getstoreinfo", json!([]))["incomplete"], "damaged");
    node.accept([&txs[1]]);
}
