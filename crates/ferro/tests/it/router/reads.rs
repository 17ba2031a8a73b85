//! Reads and events show all that has been acknowledged, or say that they cannot.

use std::thread;
use std::time::Duration;

use ferro_chain::OutPoint;
use ferro_chain::wallet::Utxo;
use serde_json::json;

use super::*;
use crate::gateway::knows;
use crate::tap::{Gate, Tap};
use crate::watching::Events;

#[test]
fn every_read_shows_an_acknowledged_payment_as_its_status_does() {
    let group = Group::with(5, 3, "");
    let coins = |coin| {
        let OutPoint { txid, vout } = Utxo::genesis(coin).outpoint;
        json!([[{"txid": txid, "vout": vout}]])
    };
    for coin in 0..3 {
        let tx = payment(coin, 2_000);
        group.save([&tx]);
        // The next leader may have yet to hear that it is committed.
        if coin < 2 {
            group.by_rank()[0].kill();
        }
        let pool = group.insist("getrawmempool", json!([])).unwrap();
        assert_eq!(pool.as_array().unwrap().len() as u32, coin + 1);
        assert_eq!(
            group.insist("gettxspendingprevout", coins(coin)).unwrap()[0]["spendingtxid"],
            id(&tx)
        );
        assert_eq!(group.insist("listpackages", json!([])).unwrap()["total"], coin + 1);
        let status = group.gateway.status(&tx);
        assert_eq!((&status["state"], &status["may_be_stale"]), (&json!("pooled"), &json!(false)));
        assert!(status["copies"].as_u64() >= Some(3) && status["judge"].is_string(), "{status}");
    }
}

#[test]
fn without_a_leader_nothing_is_denied_and_the_chain_is_still_read() {
    let (group, tx) = (Group::start(), payment(0, 2_000));
    group.save([&tx]);
    let members = group.by_rank();
    until("its copy", || members[2].holds([&tx]) && knows(members[2], &tx));
    members[..2].iter().for_each(|member| member.kill());
    assert_eq!(group.gateway.status(&tx)["may_be_stale"], true);
    let unknown = json!([id(&payment(1, 2_000))]);
    for (method, params) in [
        ("getpackagestatus", &unknown),
        ("getrawtransaction", &unknown),
        ("getblock", &unknown),
        ("getrawmempool", &json!([])),
        ("listpackages", &json!([])),
    ] {
        assert_eq!(group.gateway.error(method, params.clone()).code, -28, "{method}");
    }
    assert_eq!(group.gateway.call("getrawtransaction", json!([id(&tx)])), hex(&tx));
    group.gateway.call("estimatesmartfee", json!([2]));
    let known = group.gateway.tip();
    thread::scope(|scope| {
        let poll = scope.spawn(|| group.gateway.call("waitfornewblock", json!([0, known])));
        assert_eq!(group.builder().mine(1)[0], poll.join().unwrap()["hash"]);
    });
}

#[test]
fn reads_of_a_group_do_not_go_back_to_less_work() {
    let group = Group::start();
    let [leader, follower, behind] = group.by_rank()[..] else { unreachable!() };
    cut_off(behind);
    let block = group.builder().mine(1).remove(0);
    until("the block", || group.gateway.tip() == block);
    [leader, follower].into_iter().for_each(Node::kill);
    assert_eq!(group.gateway.error("getblockcount", json!([])).code, -28);
    reconnect(behind);
    assert_eq!(group.insist("getbestblockhash", json!([])), Ok(json!(block)));
}

#[test]
fn a_block_that_the_leader_has_pruned_is_read_from_another_member() {
    let group = Group::with(3, 2, "--set chain.keep_blocks=24");
    let whole = group.by_rank()[2];
    whole.kill();
    whole.spawn_with("--set chain.keep_blocks=1000");
    until("its restart", || whole.answers());
    let blocks = Vec::from_iter((0..30).flat_map(|_| group.network.mine(1)));
    let leader = group.by_rank()[0];
    until("pruning", || leader.try_call("getblock", json!([blocks[0]])).is_err());
    assert_eq!(group.insist("getblock", json!([blocks[0]])).unwrap()["height"], 1);
    assert_eq!(group.insist("getblock", json!([id(&payment(0, 0))])).unwrap_err().code, -5);
}

#[test]
fn a_majority_denies_a_block_if_it_has_every_branch_of_the_member_that_is_down() {
    let group = Group::start();
    let members = group.by_rank();
    let tap = Tap::new(members[2], "getchaintips", Duration::ZERO);
    let entries = [tap.entry.clone(), members[1].entry.clone(), members[0].entry.clone()];
    let gateway = group.network.gateway_to(&entries, 2);
    let unknown = json!([id(&payment(0, 0))]);
    until("a look at its branches", || tap.count() > 0);
    // This asks every member, and so comes after that look.
    until("a denial", || gateway.error("getblock", unknown.clone()).code == -5);
    members[2].kill();
    until("a denial without it", || gateway.error("getblock", unknown.clone()).code == -5);
    gateway.kill();
    gateway.start();
    assert_eq!(gateway.error("getblock", unknown).code, -28, "this run has never heard from it");
}

#[test]
fn events_are_told_once_and_go_on_when_the_leader_dies() {
    let (group, [first, second]) = (Group::start(), [0, 1].map(|coin| payment(coin, 2_000)));
    let mut events = Events::open(&group.gateway, "", None);
    group.gateway.accept([&first]);
    assert_eq!(events.next("saved")["txids"], ids([&first]));
    group.by_rank()[0].kill();
    group.insist("abandonpackage", json!([id(&first)])).unwrap_err();
    assert_eq!(events.next_of(&["saved", "ended"])["reason"], "abandoned");
    group.save([&second]);
    assert_eq!(events.next_of(&["saved", "ended"])["txids"], ids([&second]));
    group.builder().mine_only([&second]);
    assert_eq!(events.next("confirmed")["height"], 1);
    assert_eq!(group.gateway.status(&second)["state"], "confirmed");

    let members = group.by_rank();
    members.iter().filter(|member| member.answers()).for_each(|member| member.kill());
    assert_eq!(events.next_of(&["confirmed", "missed"])["event"], "missed");
}

#[test]
fn a_change_is_told_while_only_a_deposed_leader_seems_to_be_in_step() {
    let (group, tx) = (Group::start(), payment(0, 2_000));
    let [leader, first, second] = group.by_rank()[..] else { unreachable!() };
    let [old_news, later_news] = [Gate::default(), Gate::default()];
    let entries = [(&old_news, leader), (&later_news, first), (&later_news, second)]
        .map(|(gate, member)| gate.before(member, "getgroupinfo"));
    let gateway = group.network.gateway_with_patience(&entries, 2, 10_000);
    until("its leader", || health(&gateway).1["status"] == "ok");
    let mut events = Events::open(&gateway, "", None);
    old_news.shut();
    until("its last look at the leader", || old_news.count() > 0);
    group.members().iter().for_each(cut_off);
    until("both to be adrift", || {
        let warnings = health(&gateway).1["warnings"].to_string();
        entries[1..].iter().all(|entry| warnings.contains(&entry.rpc))
    });
    later_news.shut();
    until("its last look at them", || later_news.count() > 1);
    [first, second].into_iter().for_each(reconnect);
    group.save([&tx]);
    assert_eq!(events.next("saved")["txids"], ids([&tx]));
    [old_news, later_news].iter().for_each(Gate::open);
}
