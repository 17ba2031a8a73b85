//! Health, passwords, backups and mistakes in the gateway's file.

use std::fs;
use std::process::Command;

use ferro_launcher::NodeEntry;
use ferro_rpc::auth::Role;
use ferro_rpc::client::Client;
use serde_json::json;

use super::*;

#[test]
fn health_says_what_the_next_restart_would_do_and_how_to_end_the_stall() {
    let (group, tx) = (Group::start(), payment(0, 2_000));
    group.save([&tx]);
    let [_, restarted, dead] = group.by_rank()[..] else { unreachable!() };
    dead.kill();
    group.until_warned("restart no other member");
    assert_eq!(health(&group.gateway).0, 200);
    restarted.kill();
    restarted.start();
    group.until_warned("resumegroup");
    until("the failure", || health(&group.gateway).0 == 503);
    let own_health = || restarted.http_as_stranger("GET /health", "", "").json().to_string();
    until("the member's own warning", || own_health().contains("resumegroup"));
    assert_eq!(group.gateway.metric("ferro_gateway_copies_needed"), 2.);

    restarted.call("resumegroup", json!([]));
    group.save([&payment(1, 2_000)]);
    assert!(group.has(&tx));
}

#[test]
fn a_node_of_another_group_or_of_none_counts_as_down() {
    let (group, other) = (Group::start(), Group::start());
    let mut entries = Vec::from_iter(group.members().iter().map(|member| member.entry.clone()));
    entries.extend([other.by_rank()[0], group.builder()].map(|node| node.entry.clone()));
    let gateway = group.network.gateway_to(&entries, 2);
    let is_told = |words| health(&gateway).1["warnings"].to_string().contains(words);
    until("both warnings", || is_told("differs from the others") && is_told("the same `[group]`"));
    let tx = payment(0, 2_000);
    gateway.accept([&tx]);
    assert!(group.has(&tx) && !other.has(&tx));
}

#[test]
fn roles_are_kept_through_a_gateway_that_has_only_the_wallets_password() {
    let group = Group::with(3, 2, "--set rpc.wallet_auth=gateway:secret");
    let as_wallet =
        |member: &Node| NodeEntry { auth: "gateway:secret".into(), ..member.entry.clone() };
    let gateway = group.network.stopped_gateway(
        &Vec::from_iter(group.members().iter().map(as_wallet)),
        2,
        1_000,
    );
    let file = gateway.entry.command.last().unwrap();
    let passwords = "read_only_auth = 'reader:1'\nstranger_auth = 'stranger:2'\n";
    fs::write(file, passwords.to_owned() + &fs::read_to_string(file).unwrap()).unwrap();
    gateway.start();
    let call =
        |client: &Client, method, params| RUNTIME.block_on(client.call::<Value>(method, params));
    let [reader, stranger] =
        ["reader:1", "stranger:2"].map(|auth| Client::new(&gateway.entry.rpc, auth).unwrap());
    let [own, strangers] = [2_000, 9_000].map(|fee| payment(0, fee));

    gateway.accept([&own]);
    call(&stranger, "sendrawtransaction", json!([hex(&strangers)])).unwrap();
    // A wallet's bump would have ended it.
    assert_eq!(call(&reader, "getpackagestatus", json!([id(&own)])).unwrap()["state"], "waiting");
    let lowered = gateway.client.clone().with_role(Role::Wallet);
    for (client, method) in [
        (&stranger, "getpackagestatus"),
        (&stranger, "abandonpackage"),
        (&reader, "sendrawtransaction"),
        (&lowered, "stop"),
        (&gateway.client, "listpackages"),
    ] {
        let error = call(client, method, json!([id(&own)])).unwrap_err().to_string();
        assert!(error.contains("does not allow"), "{method}: {error}");
    }
}

#[test]
fn a_backup_adds_nothing_to_its_own_group_and_fills_an_empty_one() {
    let (group, [kept, ended]) = (Group::start(), [0, 1].map(|coin| payment(coin, 2_000)));
    let file = group.network.dir().join("backup");
    let packages = |verb, node: &Node| {
        let NodeEntry { rpc, auth, .. } = &node.entry;
        let mut command = Command::new(FERRO);
        command
            .args(["packages", verb, "--url", rpc, "--auth", auth])
            .arg(&file)
            .output()
            .unwrap()
            .status
            .success()
    };
    [&kept, &ended].into_iter().for_each(|tx| group.save([tx]));
    assert!(packages("backup", &group.gateway) && packages("backup", group.by_rank()[1]));
    _ = group.insist("abandonpackage", json!([id(&ended)]));
    assert!(packages("restore", &group.gateway));
    assert!(!group.has(&ended));

    let members = group.by_rank();
    members[..2].iter().for_each(|member| member.kill());
    assert!(!packages("backup", members[2]), "it may lack what the others had committed");
    members[2].kill();
    members.iter().for_each(|member| member.wipe());
    members.iter().for_each(|member| member.start());
    group.until_healthy();
    assert!(!packages("backup", &group.gateway), "it is another group now");
    assert!(packages("restore", &group.gateway));
    assert!(group.has(&kept) && group.has(&ended));
}

#[test]
fn a_gateway_takes_as_long_a_block_as_its_builder_does() {
    let network = Network::solo();
    let gateway = network.gateway(0.., 1);
    let block = json!(["00".repeat(17 << 20)]);
    assert_eq!(
        gateway.try_call("submitblock", block.clone()),
        network[0].try_call("submitblock", block)
    );
}
