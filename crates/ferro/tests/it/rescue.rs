//! Keeping a rescue alive: receipts, replacement cycling and the ladder.

use ferro_chain::Tx;
use serde_json::json;

use crate::harness::*;

#[test]
fn every_builder_gives_a_receipt() {
    let network = Network::start("--nodes 6 --builders 3");
    let package = rescue(0, 1, 10_000);
    network[5].accept(&package);

    let all_holding = json!({"asked": true, "total": 3, "holding": 3, "refusing": []});
    until("three receipts", || network[5].status(&package[1])["builders"] == all_holding);
    assert!(network[..3].iter().all(|builder| builder.holds(&package)));
}

#[test]
fn a_rescue_comes_back_after_replacement_cycling() {
    let network = Network::start("--nodes 5 --builders 2");
    let (builder, attacker, wallet) = (&network[0], &network[3], &network[4]);
    let package @ [parent, child] = &rescue(0, 1, 10_000);
    wallet.accept(package);
    network.until_all("the rescue", |node| node.holds(package));

    let rival = bump(parent, 2, 11_000).build();
    attacker.accept([&rival]);
    until("the displacement", || {
        !builder.holds([child]) && wallet.status(child)["state"] == "waiting"
    });
    assert_eq!(wallet.status(child)["refusal"]["conflicts"], ids([&rival]));

    attacker.accept([&payment(2, 12_000)]);
    until("its return", || builder.holds(package) && wallet.status(child)["state"] == "pooled");
}

#[test]
fn a_package_that_was_cycled_out_while_its_node_was_down_is_heard_again() {
    let network = Network::start("--nodes 2 --builders 1 --courier off --block-vbytes 1000");
    let (builder, wallet) = (&network[0], &network[1]);
    // With these ahead of it, no other node keeps it for restoration.
    (10..30).for_each(|coin| _ = builder.accept([&payment(coin, 50_000)]));
    let package @ [parent, _] = &rescue(0, 1, 1_000);
    wallet.accept(package);
    until("the rescue", || builder.holds(package));

    wallet.kill();
    builder.accept([&bump(parent, 2, 2_000).build()]);
    builder.accept([&payment(2, 3_000)]);
    assert!(!builder.holds(package));
    wallet.start();
    until("its return", || builder.holds(package));
}

#[test]
fn a_ladder_keeps_its_rung_although_its_node_dies_on_a_full_disk() {
    let network = Network::start("--nodes 2 --builders 1");
    let (builder, wallet, parent) = (&network[0], &network[1], commitment(0));
    let rungs: [Tx; 3] = [2_000, 8_000, 32_000].map(|fee| bump(&parent, 1, fee).build());
    wallet.call("submitladder", json!([[hex(&parent)], hexes(&rungs), 50]));
    until("the cheapest rung", || builder.holds([&rungs[0]]));

    wallet.fill_disk();
    builder.accept([&bump(&parent, 2, 10_000).pad(800).build()]);
    until("the top rung", || wallet.holds([&rungs[2]]));
    // Writes end in order. The climb's may have to wait for one that was under way.
    (3..6).for_each(|coin| _ = wallet.refuse("storage-failed", [&payment(coin, 1_000)]));
    [builder, wallet].iter().for_each(|node| node.kill());
    builder.wipe();
    builder.spawn_with("--new-network");
    wallet.spawn();
    until("the restart", || wallet.answers());
    assert_eq!(wallet.status(&parent)["txids"][1], id(&rungs[2]));
}

#[test]
fn a_ladder_climbs_only_as_far_as_it_must() {
    let network = Network::start("--nodes 5 --builders 2");
    let (builder, attacker, wallet) = (&network[0], &network[3], &network[4]);
    let parent = commitment(0);
    let rungs: [Tx; 4] = [2_000, 8_000, 32_000, 128_000].map(|fee| bump(&parent, 1, fee).build());

    let upside_down = json!([[hex(&parent)], hexes(rungs.iter().rev()), 50]);
    assert_eq!(wallet.error("submitladder", upside_down).code, -8);
    let result = wallet.call("submitladder", json!([[hex(&parent)], hexes(&rungs), 50]));
    assert_eq!(result["package_msg"], "success");
    assert_eq!(result["tx-results"].as_object().unwrap().len(), 2);
    assert_eq!(result["tx-results"][rungs[0].wtxid().to_string()]["txid"], id(&rungs[0]));
    network.until_all("the cheapest rung", |node| node.holds([&rungs[0]]));

    attacker.accept([&bump(&parent, 2, 10_000).pad(800).build()]);
    until("the first rung that wins", || builder.holds([&rungs[2]]));
}
