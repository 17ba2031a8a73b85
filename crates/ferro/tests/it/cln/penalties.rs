//! Penalties, from the hook through the queue to the node.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use super::*;
use crate::tap;

fn penalty(coin: u32, number: u32) -> Tx {
    child_of(&state(coin, number, 1_000), 0, 2_000)
}

fn revocation(coin: u32, number: u32) -> Value {
    json!({
        "commitment_txid": id(&state(coin, number, 1_000)),
        "penalty_tx": hex(&penalty(coin, number)),
        "channel_id": channel(coin)["channel_id"],
        "commitnum": number,
    })
}

fn is_armed(node: &Node, penalty: &Tx) -> bool {
    let status = node.try_call("getpackagestatus", json!([id(penalty)]));
    status.is_ok_and(|status| status["state"] == "armed")
}

fn watched(node: &Node) -> Value {
    node.call("getstatus", json!([]))["node"]["watched"].take()
}

#[test]
fn penalties_that_came_while_ferro_was_down_punish_a_cheat_after_the_plugin_is_gone() {
    let network = Network::start("--nodes 2 --builders 1");
    let (builder, node) = (&network[0], &network[1]);
    let mut lightningd = StandIn::new(options(&node.entry));
    lightningd.list(&[channel(0)], &[]);
    let manifest = lightningd.start().unwrap();
    assert_eq!(manifest["hooks"][0]["name"], "commitment_revocation");
    node.kill();
    for number in 0..3 {
        let reply = lightningd.call("commitment_revocation", revocation(0, number));
        assert_eq!(reply, json!({"result": "continue"}));
        lightningd.start().unwrap();
    }
    let status = lightningd.status();
    assert!(
        status["queued"] == 3 && status["armed"] == 0 && status["error"].is_string(),
        "{status}"
    );

    node.start();
    until("the queue to empty", || lightningd.status()["queued"] == 0);
    assert_eq!(lightningd.status()["channels"][0]["armed"], 3);
    drop(lightningd);
    builder.mine_only([&state(0, 1, 1_000)]);
    until("the penalty", || builder.holds([&penalty(0, 1)]));
}

/// The plugin's steps end where it asks `lightningd`, where it calls the node, and where the node has acted on a call.
#[test]
fn a_kill_at_any_step_loses_no_penalty_and_leaves_nothing_behind() {
    let network = Network::solo();
    let (node, address) = (&network[0], network[0].address());
    for fatal_step in 0.. {
        let (process, steps) = (Arc::<Mutex<_>>::default(), Arc::<AtomicUsize>::default());
        let (victim, count) = (process.clone(), steps.clone());
        let survives = move || {
            let is_fatal = count.fetch_add(1, SeqCst) == fatal_step;
            is_fatal.then(|| kill(&victim)).is_none()
        };
        let on_question = survives.clone();
        let entry = tap::with_guard(node, move |request| {
            let is_read = ["listarmed", "getblockcount"].iter().any(|it| request.contains(it));
            let act = || io::copy(&mut tap::send(address, request).unwrap(), &mut io::sink());
            is_read || (survives() && act().is_ok() && survives())
        });
        let mut lightningd = StandIn::observed(options(&entry), process, move || _ = on_question());
        live_and_close(&mut lightningd, node, fatal_step as u32);
        if steps.load(SeqCst) <= fatal_step {
            assert!(fatal_step >= 9, "only {fatal_step} steps were tried");
            return;
        }
    }
}

fn live_and_close(lightningd: &mut StandIn, node: &Node, coin: u32) {
    // As after a crash of both, a call that got no answer is made again, and no other.
    let call = |lightningd: &mut StandIn, method, params: Value| loop {
        match lightningd.try_call(method, params.clone()) {
            Some(result) => break result,
            None => _ = lightningd.start(),
        }
    };
    lightningd.list(&[channel(coin)], &[]);
    for number in 0..2 {
        call(lightningd, "commitment_revocation", revocation(coin, number));
        until("the queue to empty", || {
            call(lightningd, "ferro-status", json!([]))["queued"] == 0 && watched(node) == 1
        });
    }
    let armed = node.call("listarmed", json!([funding(coin)]));
    assert_eq!(armed["armed"].as_array().unwrap().len(), 2, "{armed}");
    assert!(is_armed(node, &penalty(coin, 0)) && is_armed(node, &penalty(coin, 1)));

    lightningd.list(&[], &[channel(coin)]);
    until("its end", || call(lightningd, "ferro-status", json!([]))["channels"] == json!([]));
    assert_eq!(node.call("listarmed", json!([funding(coin)]))["armed"], json!([]));
    assert_eq!(watched(node), 0);
}

#[test]
fn a_penalty_of_a_splice_outlives_the_old_funding_output_and_ends_with_the_channel() {
    let network = Network::solo();
    let (node, mut splicing) = (&network[0], channel(0));
    splicing["inflight"] = json!([{}]);
    let mut lightningd = StandIn::new(options(&node.entry));
    lightningd.list(&[splicing], &[]);
    lightningd.start().unwrap();
    let splice = payment(0, 500);
    let justice = child_of(&child_of(&splice, 0, 1_000), 0, 2_000);
    let mut revoked = revocation(0, 0);
    revoked["penalty_tx"] = json!(hex(&justice));
    lightningd.call("commitment_revocation", revoked);
    until("the queue to empty", || lightningd.status()["armed"] == 1);
    node.mine_only([&splice]);
    node.mine(150);
    assert_eq!(node.call("listarmed", json!([funding(0)]))["armed"], json!([]));
    assert!(is_armed(node, &justice));

    lightningd.list(&[], &[channel(0)]);
    until("its end", || lightningd.status()["channels"] == json!([]));
    assert!(!is_armed(node, &justice));
}

#[test]
fn a_closed_channel_does_not_disarm_an_open_one_with_its_id() {
    let network = Network::solo();
    let mut lightningd = StandIn::new(options(&network[0].entry));
    lightningd.list(&[channel(0), channel(1)], &[]);
    lightningd.start().unwrap();
    for coin in 0..2 {
        lightningd.call("commitment_revocation", revocation(coin, 0));
    }
    until("the queue to empty", || lightningd.status()["armed"] == 2);
    lightningd.list(&[channel(0)], &[channel(0), channel(1)]);
    until("the second to end", || !is_armed(&network[0], &penalty(1, 0)));
    assert!(is_armed(&network[0], &penalty(0, 0)));
}

#[test]
fn a_failing_disk_keeps_a_penalty_queued_and_a_hopeless_one_holds_up_no_other() {
    let network = Network::solo();
    let node = &network[0];
    let mut lightningd = StandIn::new(options(&node.entry));
    lightningd.list(&[channel(0)], &[]);
    lightningd.start().unwrap();
    let mut hopeless = penalty(0, 0).to_bitcoin();
    hopeless.input.push(hopeless.input[0].clone());
    let mut revoked = revocation(0, 0);
    revoked["penalty_tx"] = json!(bitcoin::consensus::encode::serialize_hex(&hopeless));
    lightningd.call("commitment_revocation", revoked);
    lightningd.until_logged("cannot be armed");

    node.mine(1);
    node.fill_disk();
    lightningd.call("commitment_revocation", revocation(0, 1));
    lightningd.until_logged("penalties wait to be armed");
    assert_eq!(lightningd.status()["queued"], 1);
    node.kill();
    node.start();
    until("the queue to empty", || lightningd.status()["queued"] == 0);
    let status = lightningd.status();
    assert!(status["armed"] == 1 && status["refused"] == 1, "{status}");
    assert!(is_armed(node, &penalty(0, 1)));
}
