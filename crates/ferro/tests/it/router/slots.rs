//! Slots: of the armed states of one channel, only the latest may ever appear.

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
