//! The members of a group, called directly, while they are killed, emptied and damaged.

use std::fs;
use std::path::Path;
use std::process::Command;

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_rpc::client::CallError;
use serde_json::{Value, json};

use crate::harness::{Network, Node, hexes, id, payment, rescue, until};

fn group_of(size: usize) -> Network {
    let network = Network::start(&format!("--nodes {} --builders 1 --group {size}", size + 1));
    leader(&network[1..]);
    network
}

/// What a member says of its group, or null if it is down.
fn info(member: &Node) -> Value {
    member.try_call("getgroupinfo", json!([])).map_or(Value::Null, |info| info["group"].clone())
}

fn leader(members: &[Node]) -> &Node {
    let mut leader = None;
    until("a leader", || {
        leader = members.iter().find(|member| info(member)["role"] == "leader");
        leader.is_some()
    });
    leader.unwrap()
}

fn followers(members: &[Node]) -> Vec<&Node> {
    let leader = leader(members);
    members.iter().filter(|member| !std::ptr::eq(*member, leader)).collect()
}

/// Sends rescue `number` to whoever leads, until it is acknowledged.
fn save(members: &[Node], number: u32) -> [Tx; 2] {
    let txs = rescue(2 * number, 2 * number + 1, 5_000);
    until("an acknowledgement", || {
        let reply = leader(members).try_call("submitpackage", json!([hexes(&txs)]));
        reply.is_ok_and(|verdict| verdict["package_msg"] == "success")
    });
    txs
}

fn abandon(members: &[Node], child: &Tx) {
    until("the abandonment", || {
        _ = leader(members).try_call("abandonpackage", json!([id(child)]));
        members.iter().all(|member| !has(member, child))
    });
}

fn has(member: &Node, child: &Tx) -> bool {
    member.try_call("getpackagestatus", json!([id(child)])).is_ok()
}

fn status_error(member: &Node, child: &Tx) -> Option<i32> {
    match member.try_call("getpackagestatus", json!([id(child)])) {
        Err(CallError::Rpc(error)) => Some(error.code),
        _ => None,
    }
}

fn until_it_has<'a>(member: &Node, packages: impl IntoIterator<Item = &'a [Tx; 2]>) {
    until("the member to catch up", || {
        matches!(info(member)["role"].as_str(), Some("follower" | "leader"))
    });
    for [_, child] in packages {
        until("a record", || has(member, child));
    }
}

fn health(member: &Node) -> (u16, String) {
    let response = member.http("GET /health", "Connection: close\r\n", "");
    (response.status, response.text())
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[test]
fn three_say_that_they_have_stalled_and_the_operator_ends_it() {
    let network = group_of(3);
    let (members, before) = (&network[1..], save(&network[1..], 1));
    let survivor = leader(members);
    let [dead, restarted] = followers(members)[..] else { panic!("two follow") };
    until_it_has(restarted, [&before]);
    assert_eq!(restarted.error("resumegroup", json!([])).code, -1);
    dead.kill();
    restarted.kill();
    restarted.start();
    for member in [survivor, restarted] {
        until("the stall to show", || info(member)["trouble"]["reason"] == "group-stalled");
        let (status, text) = health(member);
        assert!(status == 503 && text.contains("resumegroup"), "{status}: {text}");
    }
    assert_eq!(survivor.error("submitpackage", json!([hexes(&rescue(4, 5, 5_000))])).code, -28);

    restarted.call("resumegroup", json!([]));
    let after = save(members, 2);
    until("health", || health(survivor).0 == 200);
    dead.start();
    members.iter().for_each(|member| until_it_has(member, [&before, &after]));
}

#[test]
fn what_a_group_that_was_resumed_on_an_old_disk_has_lost_comes_back_with_the_silent_member() {
    let network = group_of(3);
    let members = &network[1..];
    let [lagging, rolled_back, silent] = members else { panic!("there are three") };
    let [kept, abandoned, sent_again] = [1, 2, 3].map(|number| save(members, number));
    members.iter().for_each(|member| until_it_has(member, [&sent_again]));
    rolled_back.kill();
    let old_disk = rolled_back.entry.datadir.with_extension("old");
    copy(&rolled_back.entry.datadir, &old_disk);
    rolled_back.start();
    until_it_has(rolled_back, [&kept]);

    lagging.kill();
    let [lost, lost_and_abandoned] = [4, 5].map(|number| save(members, number));
    abandon(members, &abandoned[1]);
    abandon(members, &sent_again[1]);
    members[1..].iter().for_each(Node::kill);
    rolled_back.wipe();
    fs::rename(old_disk, &rolled_back.entry.datadir).unwrap();
    members[..2].iter().for_each(Node::start);
    for member in &members[..2] {
        until("the resumption", || member.try_call("resumegroup", json!([])).is_ok());
    }
    let [_, later] = [3, 6].map(|number| save(members, number));
    save(members, 5);
    abandon(members, &lost_and_abandoned[1]);

    silent.start();
    until("its records to be logged", || {
        has(lagging, &lost[1]) && members.iter().all(|member| info(member)["parked"] == 0)
    });
    for member in members {
        for [_, child] in [&abandoned, &lost_and_abandoned] {
            until("a sure denial", || status_error(member, child) == Some(-5));
        }
        until_it_has(member, [&kept, &sent_again, &lost, &later]);
    }
}

#[test]
fn nobody_denies_the_records_of_a_member_that_has_yet_to_hand_them_in() {
    let network = Network::start("--nodes 6 --builders 1 --group 5");
    let (veteran, others, [parent, child]) = (&network[1], &network[2..], rescue(0, 1, 5_000));
    network[1..].iter().for_each(Node::kill);
    network[1..].iter().for_each(Node::wipe);
    veteran.spawn_with("--set group.members=[]");
    let package = json!([hexes([&parent, &child])]);
    until("the lone node to save it", || {
        veteran.try_call("submitpackage", package.clone()).is_ok()
    });
    veteran.kill();

    others.iter().for_each(Node::start);
    save(others, 1);
    for member in others {
        until("the trouble to show", || info(member)["trouble"]["reason"] == "group-incomplete");
        assert_eq!(status_error(member, &child), Some(-28));
    }
    veteran.start();
    until("a sure denial", || status_error(&others[0], &payment(9, 1_000)) == Some(-5));
    assert!(has(&others[0], &child));
}

#[test]
fn an_emptied_member_cannot_be_resumed_and_an_empty_third_ends_the_stall() {
    let network = group_of(3);
    let (members, saved) = (&network[1..], save(&network[1..], 1));
    let [dead, emptied] = followers(members)[..] else { panic!("two follow") };
    for member in [dead, emptied] {
        member.kill();
        member.wipe();
    }
    emptied.start();
    until("the stall to show", || info(emptied)["trouble"]["reason"] == "group-stalled");
    assert!(emptied.error("resumegroup", json!([])).message.contains("empty"));
    dead.start();
    members.iter().for_each(|member| until_it_has(member, [&saved]));
}

#[test]
fn five_commit_with_one_dead_while_the_leader_is_emptied() {
    let network = group_of(5);
    let (members, before) = (&network[1..], save(&network[1..], 1));
    followers(members)[0].kill();
    let emptied = leader(members);
    emptied.kill();
    emptied.wipe();
    emptied.start();
    let after = save(members, 2);
    until_it_has(emptied, [&before, &after]);
}

/// The copy has a record that was abandoned since, and the log has moved on too far to tell it so.
#[test]
fn a_member_that_is_rolled_back_or_damaged_is_refilled() {
    let network = group_of(3);
    let members = &network[1..];
    let (kept, abandoned) = (save(members, 1), save(members, 2));
    let victim = followers(members)[0];
    let (data, old) = (&victim.entry.datadir, network.dir().join("old"));
    until_it_has(victim, [&kept, &abandoned]);
    victim.kill();
    copy(data, &old);
    victim.start();
    until_it_has(victim, [&kept]);
    abandon(members, &abandoned[1]);
    let later = Vec::from_iter((3..1_200).map(|number| save(members, number)));

    let roll_back = |part: &str| {
        fs::remove_dir_all(data.join(part)).unwrap();
        copy(&old.join(part), &data.join(part));
    };
    let damage = |part: &str| {
        let files = fs::read_dir(data.join(part)).unwrap().map(|entry| entry.unwrap().path());
        let segment = files
            .filter(|path| path.extension().is_some_and(|end| end == "segment"))
            .max()
            .unwrap();
        let mut bytes = fs::read(&segment).unwrap();
        bytes[64..4_096].fill(0x55);
        fs::write(segment, bytes).unwrap();
    };
    let faults: [&dyn Fn(); 5] = [
        &|| ["saved", "group"].into_iter().for_each(roll_back),
        &|| roll_back("saved"),
        &|| roll_back("group"),
        &|| damage("group"),
        &|| damage("saved"),
    ];
    for fault in faults {
        until("all on disk", || {
            info(victim)["members"]
                .as_array()
                .unwrap()
                .iter()
                .all(|member| member["applied"] == info(victim)["committed"])
        });
        victim.kill();
        fault();
        victim.start();
        until_it_has(victim, later.iter().step_by(40).chain([&kept]));
        until("a sure denial", || {
            let reply = victim.try_call("getpackagestatus", json!([id(&abandoned[1])]));
            matches!(reply, Err(CallError::Rpc(error)) if error.code == -5)
        });
        until("health", || health(victim).0 == 200);
    }
}

#[test]
fn a_record_larger_than_a_message_reaches_every_member() {
    let network = group_of(3);
    let (members, parent) = (&network[1..], payment(1, 1_000));
    let rung = |step: u64| {
        TxBuilder::new([Utxo::of(&parent, 0)]).witness_pad(300_000).fee_sat(step * 400_000).build()
    };
    let rungs = [1, 2, 3].map(rung);
    until("an acknowledgement", || {
        let reply =
            leader(members).try_call("submitladder", json!([hexes([&parent]), hexes(&rungs), 500]));
        reply.is_ok_and(|verdict| verdict["package_msg"] == "success")
    });
    network.until_all("the ladder", |node| info(node).is_null() || has(node, &rungs[2]));
}

#[test]
fn a_node_that_the_members_do_not_list_learns_nothing_from_them() {
    let network = Network::start("--nodes 5 --builders 1 --group 3");
    let (outsider, members) = (&network[1], &network[2..]);
    let before = save(members, 1);
    let settings = fs::read_to_string(members[0].entry.command.last().unwrap()).unwrap();
    let settings: toml::Table = settings.parse().unwrap();
    let own_id = outsider.call("getgroupinfo", json!([]))["node_id"].clone();
    let own = format!("'{}@127.0.0.1:1'", own_id.as_str().unwrap());
    let listed = [
        own,
        settings["group"]["members"][0].to_string(),
        settings["group"]["members"][1].to_string(),
    ];
    outsider.kill();
    outsider.spawn_with(&format!("--set group.members=[{}]", listed.join(",")));
    until("it to give up", || info(outsider)["trouble"]["reason"] == "group-no-majority");
    let after = save(members, 2);
    assert_eq!(info(outsider)["role"], "recovering");
    assert!(!has(outsider, &before[1]) && !has(outsider, &after[1]));
    assert!(members.iter().all(|member| info(member)["trouble"].is_null()));
}
