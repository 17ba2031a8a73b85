//! Submissions and abandonments are judged in one order, and every reply is true.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use std::{io, thread};

use ferro_chain::wallet::{TxBuilder, Utxo};
use serde_json::json;

use super::*;
use crate::gateway::knows;
use crate::tap::{Gate, send, with_guard};

#[test]
fn a_short_bump_is_refused_by_a_new_leader_and_through_a_new_gateway() {
    let (group, [first, short]) = (Group::start(), [2_000, 2_010].map(|fee| payment(0, fee)));
    let [leader, _, lagging] = group.by_rank()[..] else { unreachable!() };
    cut_off(lagging);
    group.save([&first]);
    [leader, &group.gateway].into_iter().for_each(Node::kill);
    group.gateway.start();
    // The one member that has the package cannot commit alone, and the other must not judge.
    assert!(!is_clear(&group.gateway.error("submitpackage", json!([hexes([&short])]))));
    reconnect(lagging);
    assert_eq!(group.verdict([&short]), "insufficient fee");
    assert!(group.has(&first));
    until("a parked copy to be dropped", || !group.has(&short));
}

#[test]
fn a_member_that_lacks_a_rival_neither_judges_nor_is_read() {
    let (group, [saved, rival]) = (Group::start(), [2_000, 9_000].map(|fee| payment(0, fee)));
    group.save([&saved]);
    let island = group.by_rank()[0];
    cut_off(island);
    group.builder().accept([&rival]);
    group.builder().accept([&payment(1, 9_000)]);
    group.until_led_by_another(island);
    until("the rivals", || group.by_rank()[0].holds([&rival, &payment(1, 9_000)]));
    assert!(island.holds([&saved]));

    assert_eq!(group.verdict([&payment(1, 2_000)]), "insufficient fee");
    let pool = group.insist("getrawmempool", json!([])).unwrap().to_string();
    assert!(pool.contains(&id(&rival)) && !pool.contains(&id(&saved)));
    assert_eq!(group.insist("gettxout", json!([id(&saved), 0])), Ok(Value::Null));
    assert_eq!(group.gateway.status(&saved)["state"], "waiting");
    assert_eq!(island.status(&saved)["may_be_stale"], true);
}

#[test]
fn a_batch_keeps_its_order_behind_calls_that_its_gateway_has_not_heard_of() {
    let group = Group::start();
    // This gateway's index stays old, so each bump of a direct call is void at first.
    let gate = Gate::default();
    let entries =
        Vec::from_iter(group.members().iter().map(|member| gate.before(member, "getgroupinfo")));
    let gateway = group.network.gateway_with_patience(&entries, 2, 10_000);
    until("its leader", || health(&gateway).1["status"] == "ok");
    gate.shut();
    until("its last look", || gate.count() >= 3);
    group.save([&TxBuilder::new([5, 6].map(Utxo::genesis)).fee_sat(5_000).build()]);
    [0, 1].into_iter().for_each(|coin| group.save([&payment(coin, 1_000)]));

    let [early_parent, late_parent] = [2, 3].map(|coin| payment(coin, 1_000));
    let [early_child, late_child] =
        [&early_parent, &late_parent].map(|parent| child_of(parent, 0, 1_000));
    let missing = "bad-txns-inputs-missingorspent";
    let calls = [
        (&early_child, missing),
        (&early_parent, "success"),
        (&payment(0, 3_000), "success"),
        (&payment(0, 2_900), "insufficient fee"),
        (&payment(4, 1_000), "success"),
        (&payment(4, 3_000), "success"),
        (&late_child, missing),
        (&late_parent, "success"),
        (&payment(1, 3_000), "success"),
        // These two share no coin. The second evicts what keeps the first out.
        (&payment(5, 1_000), "insufficient fee"),
        (&payment(6, 20_000), "success"),
    ];
    assert_eq!(
        verdicts_of_batch(&gateway, &calls.map(|(tx, _)| tx)),
        calls.map(|(_, expected)| expected)
    );
    gate.open();
    assert!([0, 1, 4].iter().all(|coin| !group.has(&payment(*coin, 1_000))));
}

#[test]
fn a_batch_of_large_packages_reaches_the_leader_a_megabyte_at_a_time() {
    let (group, longest) = (Group::start(), Arc::new(AtomicUsize::new(0)));
    let measured = |member| {
        let longest = longest.clone();
        with_guard(member, move |request| longest.fetch_max(request.len(), Relaxed) < usize::MAX)
    };
    let gateway =
        group.network.gateway_to(&Vec::from_iter(group.members().iter().map(measured)), 2);
    until("its leader", || health(&gateway).1["status"] == "ok");
    let large = |coin| TxBuilder::new([Utxo::genesis(coin)]).pad(90_000).fee_sat(200_000).build();
    let txs = Vec::from_iter((0..20).map(large));
    assert_eq!(verdicts_of_batch(&gateway, &Vec::from_iter(&txs)), ["success"; 20]);
    assert!((1 << 19..1 << 20).contains(&longest.load(Relaxed)));
}

#[test]
fn a_bump_ends_a_package_whose_gateway_and_leader_have_died() {
    let (group, [first, bump]) = (Group::start(), [2_000, 9_000].map(|fee| payment(0, fee)));
    let leader = group.by_rank()[0];
    group.save([&first]);
    [&group.gateway, leader].into_iter().for_each(Node::kill);
    group.gateway.start();
    group.save([&bump]);
    leader.start();
    group.until_healthy();
    assert!(!group.has(&first));
    until("every member", || {
        group.members().iter().all(|member| knows(member, &bump) && !knows(member, &first))
    });
}

#[test]
fn a_rescue_leaves_without_a_majority_and_the_reply_says_that_it_is_not_committed() {
    let (group, package) = (Group::start(), rescue(0, 1, 5_000));
    let [leader, follower, survivor] = group.by_rank()[..] else { unreachable!() };
    [leader, follower].into_iter().for_each(Node::kill);
    group.until_warned("no leader");
    let error = group.gateway.error("submitpackage", json!([hexes(&package)]));
    let data = error.data.unwrap();
    assert_eq!((error.code, &data["committed"]), (-20, &json!(false)));
    assert_eq!(data["parked"], json!([survivor.entry.rpc]));
    until("the builder to hold it", || group.builder().holds(&package));
    assert_eq!(health(&group.gateway).0, 503);

    // What nobody has taken is known not to be saved, and a mistake is still named.
    let free = payment(2, 0);
    assert_eq!(group.gateway.error("submitpackage", json!([hexes([&free])])).code, -28);
    assert_eq!(group.gateway.error("abandonpackage", json!([id(&package[1])])).code, -28);
    assert_eq!(group.gateway.error("submitpackage", json!([["zz"]])).code, -22);

    [leader, follower].into_iter().for_each(Node::start);
    group.until_healthy();
    until("its adoption", || leader.try_call("getpackagestatus", json!([id(&package[1])])).is_ok());
    assert!(group.has(&package[1]) && !group.has(&free));
}

#[test]
fn a_submission_that_arrives_after_its_abandonment_stays_ended() {
    let (group, tx) = (Group::start(), payment(0, 2_000));
    // Its requests are held back, and reach the members when the wallet has long had its answer.
    let gate = Gate::default();
    let entries =
        Vec::from_iter(group.members().iter().map(|member| gate.before(member, "submitpackage")));
    let gateway = group.network.gateway_to(&entries, 2);
    until("its leader", || health(&gateway).1["status"] == "ok");
    gate.shut();
    thread::scope(|scope| {
        scope.spawn(|| gateway.try_call("submitpackage", json!([hexes([&tx])])));
        until("the leader's copy and the three to park", || gate.count() >= 4);
        gateway.kill();
    });
    assert_eq!(
        group.insist("abandonpackage", json!([id(&tx)])).err().filter(|error| error.code != -20),
        None
    );
    gate.open();
    group.save([&payment(1, 2_000)]);
    thread::sleep(Duration::from_secs(1));
    assert!(!group.has(&tx));
}

#[test]
fn a_call_whose_reply_is_lost_takes_effect_once() {
    let (group, tx) = (Group::start(), payment(0, 2_000));
    let (is_first, gate) = (Arc::new(AtomicBool::new(true)), Gate::default());
    // The first try reaches its member, and its connection then breaks. The others wait at the gate.
    let lossy = |member: &Node| {
        let (is_first, gate, address) = (is_first.clone(), gate.clone(), member.address());
        with_guard(member, move |request| {
            if request.contains("submitpackage") && is_first.swap(false, Relaxed) {
                io::copy(&mut send(address, request).unwrap(), &mut io::sink()).unwrap();
                return false;
            }
            while request.contains("submitpackage") && gate.is_shut() {
                thread::sleep(Duration::from_millis(10));
            }
            true
        })
    };
    let entries = Vec::from_iter(group.members().iter().map(lossy));
    let gateway = group.network.gateway_with_patience(&entries, 2, 10_000);
    until("its leader", || health(&gateway).1["status"] == "ok");
    gate.shut();
    let error = thread::scope(|scope| {
        let call = scope.spawn(|| gateway.error("submitpackage", json!([hexes([&tx])])));
        until("the first try", || group.has(&tx));
        _ = group.insist("abandonpackage", json!([id(&tx)]));
        gate.open();
        call.join().unwrap()
    });
    assert_eq!(error.code, -20);
    assert!(!group.has(&tx));
}

#[test]
fn a_parent_is_paired_with_its_child_by_the_next_leader() {
    let (group, [parent, child]) = (Group::start(), rescue(0, 1, 5_000));
    let [leader, a, b] = group.by_rank()[..] else { unreachable!() };
    assert_eq!(group.insist("sendrawtransaction", json!([hex(&parent)])).unwrap_err().code, -26);
    let pairs = |member: &&Node| {
        member.call("testmempoolaccept", json!([hexes([&child])]))[0]["allowed"] == true
    };
    until("word of the parent", || [a, b].iter().all(pairs));
    leader.kill();
    group.insist("sendrawtransaction", json!([hex(&child)])).unwrap();
    until("the builder to hold both", || group.builder().holds([&parent, &child]));
}

#[test]
fn a_parent_and_its_child_that_are_sent_singly_do_not_wait_for_a_silent_leader() {
    let (group, [parent, child]) = (Group::start(), rescue(0, 1, 5_000));
    // It is silent only to this gateway, so no election ends the wait, and it counts as down only after 50 s.
    let (gate, members) = (Gate::default(), group.by_rank());
    let entries =
        [gate.before(members[0], "POST"), members[1].entry.clone(), members[2].entry.clone()];
    let gateway = group.network.gateway_with_patience(&entries, 2, 10_000);
    until("its leader", || health(&gateway).1["status"] == "ok");
    gate.shut();
    let doubt = gateway.error("sendrawtransaction", json!([hex(&parent)]));
    assert!(doubt.code == -20 && doubt.data.unwrap()["refusal"]["shortfall_sat"].is_u64());
    thread::scope(|scope| {
        scope.spawn(|| gateway.try_call("sendrawtransaction", json!([hex(&child)])));
        until("the builder to hold both", || group.builder().holds([&parent, &child]));
        let is_still_awaited = health(&gateway).1["leader"] == entries[0].rpc;
        gate.open();
        assert!(is_still_awaited);
    });
}

#[test]
fn an_abandonment_and_a_larger_copies_name_the_member_that_is_behind() {
    let (group, [first, second]) = (Group::with(3, 3, ""), [0, 1].map(|coin| payment(coin, 2_000)));
    group.save([&first]);
    assert!(group.members().iter().all(|member| knows(member, &first)));
    let away = group.by_rank()[2];
    away.kill();
    group.until_warned("needs 3 copies");
    for (method, param) in
        [("submitpackage", hexes([&second])), ("abandonpackage", id(&first).into())]
    {
        let error = group.insist(method, json!([param])).unwrap_err();
        let data = error.data.unwrap();
        assert_eq!((error.code, &data["behind"]), (-20, &json!([away.entry.rpc])), "{method}");
        assert_eq!(data["copies"], 2);
    }
    assert!(group.has(&second) && !group.has(&first));
}

#[test]
fn a_wallet_that_calls_a_member_itself_gets_a_right_answer_or_a_clear_error() {
    let (group, [first, second]) = (Group::start(), [0, 1].map(|coin| payment(coin, 2_000)));
    let [leader, follower, _] = group.by_rank()[..] else { unreachable!() };
    leader.accept([&first]);
    assert_eq!(follower.status(&first)["may_be_stale"], false);
    let error = follower.error("submitpackage", json!([hexes([&second])]));
    assert!(error.code == -28 && error.message.contains("call a gateway"), "{error}");
    assert_eq!(follower.error("getpackagestatus", json!([id(&second)])).code, -5);
    assert_eq!(leader.error("abandonpackage", json!([id(&second)])).code, -5);
    cut_off(follower);
    until("its links to close", || {
        follower.error("getpackagestatus", json!([id(&second)])).code == -28
    });
    assert_eq!(follower.error("listpackages", json!([])).code, -28);
    assert_eq!(follower.status(&first)["may_be_stale"], true);
}
