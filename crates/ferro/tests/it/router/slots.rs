//! Slots: of the armed states of one channel, only the latest may ever appear.

use std::process::Command;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{GENESIS_TXID, Tx};
use serde_json::{Value, json};

use super::Group;
use super::spends::transfer;
use crate::harness::*;
use crate::watching::Events;

const LOCK_HEIGHT: u32 = 3;

/// A timed close of the channel on coin 0. The older a state is, the more it pays, so an old one would win.
fn state(sequence: u64) -> Tx {
    TxBuilder::new([Utxo::genesis(0)])
        .fee_sat(9_000 - 1_000 * sequence)
        .lock_time(LOCK_HEIGHT)
        .build()
}

fn funding() -> Value {
    json!({"txid": *GENESIS_TXID, "vout": 0})
}

fn arming(sequence: u64) -> Value {
    json!({"package": hexes([&state(sequence)]), "funding": funding(), "slot": "close", "sequence": sequence})
}

fn armed_sequences(node: &Node) -> Value {
    let page = node.call("listarmed", json!([funding()]));
    page["armed"].as_array().unwrap().iter().map(|it| it["sequence"].clone()).collect()
}

#[track_caller]
fn assert_refused(node: &Node, params: Value, words: &str) {
    let error = node.error("armpackage", params);
    assert!(error.code == -8 && error.message.contains(words), "{error:?}");
}

#[test]
fn a_member_that_missed_the_later_state_never_shows_the_earlier() {
    let group = Group::start();
    let arm =
        |params| assert_eq!(group.insist("armpackage", params).unwrap()["package_msg"], "success");
    // The channel's justice shows when the member that is alone has begun to act.
    let cheat = payment(1, 1_000);
    let justice = child_of(&cheat, 0, 5_000);
    arm(arming(1));
    arm(json!([hexes([&justice]), funding()]));
    let members = group.by_rank();
    let (others, stale) = (&members[..2], members[2]);
    until("the member to have both", || stale.metric("ferro_armed_records") == 2.0);
    stale.kill();
    arm(arming(2));
    others.iter().for_each(|member| member.kill());

    group.builder().mine(LOCK_HEIGHT + 1);
    stale.start();
    group.builder().mine_only([&cheat]);
    until("the justice", || group.builder().holds([&justice]));
    assert_eq!(stale.pool(), [justice.txid()]);

    others.iter().for_each(|member| member.spawn());
    until("the later state", || group.builder().holds([&state(2)]));
    assert!(!group.has(&state(1)));
    group.builder().mine(1);
    until("it to confirm", || {
        group.insist("getpackagestatus", ids([&state(2)])).unwrap()["state"] == "confirmed"
    });
}

#[test]
fn a_lower_sequence_is_refused_after_a_restart_an_abandonment_and_a_restore() {
    let network = Network::start("--nodes 2 --builders 1");
    let node = &network[1];
    node.call("armpackage", arming(1));
    transfer("backup", &network);
    let mut events = Events::open(node, "", None);
    let batch = [2, 3, 3].map(|sequence| ("armpackage", arming(sequence)));
    RUNTIME.block_on(node.client.batch(batch)).unwrap();
    for sequence in [1, 2] {
        let event = events.next("ended");
        assert_eq!(
            (&event["txids"], &event["reason"]),
            (&ids([&state(sequence)]), &json!("superseded"))
        );
    }
    node.kill();
    node.start();
    transfer("restore", &network);
    assert_eq!(armed_sequences(node), json!([3]));
    assert_refused(node, arming(2), "has had sequence 3");

    node.call("abandonarmed", json!([funding()]));
    transfer("backup", &network);
    node.kill();
    node.wipe();
    node.start();
    transfer("restore", &network);
    assert_refused(node, arming(2), "has had sequence 3");
    node.call("markcomplete", json!([]));
    node.call("armpackage", arming(4));
    network.mine(LOCK_HEIGHT);
    assert_refused(node, arming(5), "do not revoke that state");
    until("the last state", || network[0].holds([&state(4)]));
    assert_refused(node, arming(5), "do not revoke that state");
}

#[test]
fn the_next_state_is_refused_while_a_bump_offers_the_old_one_and_once_that_has_confirmed() {
    let group = Group::start();
    let parent = commitment(0);
    let child = bump(&parent, 1, 5_000).lock_time(LOCK_HEIGHT).build();
    let first = json!({"package": hexes([&parent, &child]), "slot": "close", "sequence": 1});
    group.insist("armpackage", first).unwrap();
    group.builder().mine(LOCK_HEIGHT);
    until("its row to end", || {
        group.members().iter().all(|it| it.metric("ferro_armed_records") == 0.0)
    });
    let dearer = bump(&parent, 1, 15_000).build();
    group.save([&parent, &dearer]);
    assert!(group.insist("armpackage", arming(2)).unwrap_err().message.contains("do not revoke"));
    group.builder().mine_only([&parent, &dearer]);
    until("it to confirm", || group.by_rank()[0].status(&dearer)["state"] == "confirmed");
    let verdict = group.insist("armpackage", arming(2)).unwrap();
    assert_eq!(verdict["package_msg"], "bad-txns-inputs-missingorspent");
}

/// The exit status and the output of a command for this node or gateway.
fn command(node: &Node, words: &[&str]) -> (bool, String) {
    let mut run = Command::new(FERRO);
    let output = run
        .args(words)
        .args(["--url", &node.entry.rpc, "--auth", &node.entry.auth])
        .output()
        .unwrap();
    let said = [output.stdout, output.stderr].concat();
    (output.status.success(), String::from_utf8(said).unwrap())
}

#[test]
fn a_group_that_returns_to_its_stand_in_by_the_manual_fires_only_the_latest_state() {
    let group = Group::start();
    let (stand_in, folder) = (group.builder(), tempfile::tempdir().unwrap());
    let copy = |node, verb, name| {
        let file = folder.path().join(name);
        let words = ["packages", verb, file.to_str().unwrap(), "--merge"];
        let (is_done, said) = command(node, &words[..3 + usize::from(verb == "restore")]);
        assert!(is_done, "{said}");
        said
    };
    group.insist("armpackage", arming(1)).unwrap();
    copy(&group.gateway, "backup", "group");
    group.members().iter().for_each(|member| member.kill());

    assert!(copy(stand_in, "restore", "group").contains("markcomplete"));
    assert_refused(stand_in, arming(2), "cannot start by itself");
    stand_in.call("markcomplete", json!([]));
    let mut latest = arming(2);
    let later = TxBuilder::new([Utxo::genesis(0)]).fee_sat(900).lock_time(LOCK_HEIGHT + 3).build();
    latest["package"] = hexes([&later]);
    stand_in.call("armpackage", latest);
    stand_in.mine(LOCK_HEIGHT);
    copy(stand_in, "backup", "stand-in");
    stand_in.call("abandonarmed", json!([funding()]));

    // One member's doubt holds the whole group.
    let (program, args) = group.members()[0].entry.command.split_first().unwrap();
    assert!(Command::new(program).args(args).arg("--doubt").output().unwrap().status.success());
    group.members().iter().for_each(|member| member.spawn());
    let held = || {
        let page = group.insist("listatrisk", json!([])).unwrap();
        let records = page["records"].as_array().unwrap().iter();
        Vec::from_iter(records.filter(|it| it["reason"] == "held").map(|it| it["txids"].clone()))
    };
    until("the old state to be held", || held() == [ids([&state(1)])]);
    copy(&group.gateway, "restore", "stand-in");
    stand_in.mine(3);
    until("the latest state to be held", || held() == [ids([&later])]);
    let (is_well, said) = command(&group.gateway, &["status"]);
    assert!(!is_well && said.contains("release=true"), "{said}");
    until("the metric", || group.members().iter().all(|it| it.metric("ferro_armed_held") == 1.0));
    assert_eq!(stand_in.pool(), []);

    group.by_rank()[2].call("markcomplete", json!({"release": true}));
    until("the latest state", || stand_in.holds([&later]));
}

#[test]
fn two_timed_spends_of_one_coin_need_a_slot_and_two_sequences() {
    let network = Network::solo();
    let (node, bare) = (&network[0], |sequence| json!([hexes([&state(sequence)]), funding()]));
    let replies = RUNTIME.block_on(node.client.batch([1, 1, 2].map(|it| ("armpackage", bare(it)))));
    let are_armed = replies.unwrap().into_iter().map(|reply| reply.parse::<Value>().is_ok());
    assert_eq!(Vec::from_iter(are_armed), [true, true, false]);
    node.kill();
    node.start();
    assert_refused(node, bare(2), "with one `slot`");
    assert_refused(node, arming(2), &id(&state(1)));

    // That is what the refusal says to do.
    node.call("armpackage", arming(1));
    node.call("armpackage", arming(2));
    assert_refused(node, bare(1), "with one `slot`");
    let mut same_sequence = arming(3);
    same_sequence["sequence"] = json!(2);
    assert_refused(node, same_sequence, "a higher `sequence`");
    assert_refused(node, json!({"package": hexes([&state(3)]), "slot": "close"}), "Give both");
    assert_eq!(armed_sequences(node), json!([2]));
}
