//! Named accounts, whose owners do not trust each other.

use std::fs;
use std::io::BufRead;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Instant;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{GENESIS_TXID, Tx};
use ferro_launcher::NodeEntry;
use ferro_rpc::client::CallError;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::spends::transfer;
use super::{Group, is_clear};
use crate::harness::*;
use crate::watching::Events;

const ALICE: &str = "[alice]\nid = 1\npassword = 'a'\n";
const BOB: &str = "[bob]\nid = 2\npassword = 'b'\nquota_bytes = 20_000\narmed_quota_bytes = 20_000\nmax_watched = 3\n";

/// A builder and a relay that each have these accounts.
pub fn network_with(accounts: &str, flags: &str) -> Network {
    let dir = TempDir::new().unwrap();
    let file = write(dir.path(), accounts);
    Network::continue_in(dir, &format!("--nodes 2 --builders 1 --set rpc.accounts={file} {flags}"))
}

fn write(dir: &Path, accounts: &str) -> String {
    let file = dir.join("accounts.toml");
    fs::write(&file, accounts).unwrap();
    file.to_str().unwrap().to_owned()
}

/// Only the gateway has the file.
fn group_with(accounts: &str) -> Group {
    let network = Network::start("--nodes 4 --builders 1 --group 3");
    let members = Vec::from_iter(network[1..].iter().map(|node| node.entry.clone()));
    let gateway = network.stopped_gateway(&members, 2, 1_000);
    write(network.dir(), accounts);
    let file = &gateway.entry.command[3];
    let settings = fs::read_to_string(file).unwrap();
    fs::write(file, format!("accounts = 'accounts.toml'\n{settings}")).unwrap();
    gateway.start();
    let group = Group { gateway, network };
    group.until_healthy();
    group
}

fn login(server: &Node, auth: &str) -> Node {
    Node::new(NodeEntry { auth: auth.into(), ..server.entry.clone() })
}

/// The result, or the error's code, of the first answer that is clear.
#[track_caller]
fn ask(client: &Node, method: &str, params: Value) -> Result<Value, i64> {
    let mut answer = None;
    until("a clear answer", || {
        answer = match client.try_call(method, params.clone()) {
            Ok(result) => (result["may_be_stale"] != true).then_some(Ok(result)),
            Err(CallError::Rpc(error)) => is_clear(&error).then(|| Err(error.code.into())),
            Err(error) => panic!("{method}: {error}"),
        };
        answer.is_some()
    });
    answer.unwrap()
}

#[track_caller]
fn save(client: &Node, method: &str, params: Value) {
    assert_eq!(ask(client, method, params).unwrap()["package_msg"], "success");
}

fn funding(vout: u32) -> Value {
    json!({"txid": *GENESIS_TXID, "vout": vout})
}

/// The id, and the open, armed and watched counts, of each account that `client` is shown.
fn totals(client: &Node) -> Value {
    let listing = ask(client, "listaccounts", json!([])).unwrap();
    let counts = |it: &Value| json!([it["id"], it["open"], it["armed"], it["watched"]]);
    listing["accounts"].as_array().unwrap().iter().map(counts).collect()
}

/// Makes calls until one is refused, and gives the words.
fn fill(client: &Node, method: &str, params: impl Fn(u32) -> Value) -> String {
    let refusal = |coin| match client.try_call(method, params(coin)) {
        Ok(result) => result["refusal"]["detail"].as_str().map(String::from),
        Err(error) => Some(error.to_string()).filter(|words| words.contains("account")),
    };
    (1_000..1_300).find_map(refusal).expect("a quota")
}

#[test]
fn an_account_can_neither_touch_anothers_channel_nor_hold_up_its_justice() {
    let group = group_with(&format!("{ALICE}{BOB}"));
    let [alice, bob] = ["alice:a", "bob:b"].map(|auth| login(&group.gateway, auth));
    let [mut own_events, mut other_events] = [&alice, &bob].map(|it| Events::open(it, "", None));
    let (cheat, package) = (payment(0, 1_000), rescue(1, 2, 5_000));
    let justice = child_of(&cheat, 0, 5_000);
    ask(&alice, "watchoutpoints", json!([[funding(0)]])).unwrap();
    save(&alice, "armpackage", json!([hexes([&justice]), funding(0), null, "her channel"]));
    save(&alice, "submitpackage", json!([hexes(&package)]));

    for tx in [&justice, &package[1]] {
        assert_eq!(ask(&bob, "getpackagestatus", ids([tx])), Err(-5));
        // In a group this succeeds for any txid.
        ask(&bob, "abandonpackage", ids([tx])).unwrap();
    }
    assert_eq!(ask(&bob, "listarmed", json!([funding(0)])).unwrap()["armed"], json!([]));
    _ = ask(&bob, "abandonarmed", json!([funding(0)]));
    ask(&bob, "unwatchoutpoints", json!([[funding(0)]])).unwrap();
    for method in ["listpackages", "importpackage", "getstatus", "getpeerinfo", "claimlead", "stop"]
    {
        assert!(bob.error(method, json!([])).message.contains("does not allow"), "{method}");
    }
    for path in ["/metrics", "/dashboard/risks"] {
        assert_eq!(bob.http(&format!("GET {path}"), "", "").status, 403);
    }
    // His own copies come and go, and hers stay.
    save(&bob, "armpackage", json!([hexes([&justice]), funding(0)]));
    ask(&bob, "abandonarmed", json!([funding(0)])).unwrap();
    let bumped = bump(&package[0], 2, 9_000).build();
    for txs in [[&package[0], &package[1]], [&package[0], &bumped]] {
        save(&bob, "submitpackage", json!([hexes(txs)]));
    }
    ask(&bob, "abandonpackage", ids([&package[0]])).unwrap();
    assert_eq!(totals(&group.gateway), json!([[0, 0, 0, 0], [1, 1, 1, 1], [2, 0, 0, 0]]));
    assert_eq!(totals(&bob), json!([[2, 0, 0, 0]]));

    let arming = |coin| json!([hexes([&child_of(&payment(coin + 500, 1_000), 0, 900)])]);
    let submission = |coin| json!([hexes([&payment(coin, 1_000)])]);
    for words in [
        fill(&bob, "submitpackage", submission),
        fill(&bob, "armpackage", arming),
        fill(&bob, "watchoutpoints", |coin| json!([[funding(coin + 2_000)]])),
    ] {
        assert!(words.contains("account"), "{words}");
    }
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                for _ in (0..1_000).take_while(|_| !is_over.load(Ordering::Relaxed)) {
                    let calls = (2_000..2_050).map(|coin| ("submitpackage", submission(coin)));
                    _ = RUNTIME.block_on(bob.client.batch(calls));
                }
            });
        }
        save(&alice, "submitpackage", submission(3));
        let start = Instant::now();
        group.builder().mine_only([&cheat]);
        until("the justice", || group.builder().holds([&justice]));
        println!("the justice took {:?}", start.elapsed());
        is_over.store(true, Ordering::Relaxed);
    });

    assert_eq!(own_events.next("spend")["spendingtxid"], id(&cheat));
    assert_eq!(ask(&bob, "listspends", json!([null])).unwrap()["spends"], json!([]));
    let status = ask(&group.gateway, "getpackagestatus", ids([&justice])).unwrap();
    assert_eq!((&status["account"], &status["label"]), (&json!(1), &json!("her channel")));
    group.builder().mine_only([&justice, &payment(1_000, 1_000)]);
    loop {
        let event = other_events.next_of(&["saved", "ended", "spend", "confirmed"]);
        assert_eq!(event["account"], 2, "{event}");
        if event["event"] == "confirmed" {
            break;
        }
    }
}

#[test]
fn records_stay_their_accounts_at_a_new_leader_and_a_wiped_member() {
    let group = group_with(&format!("{ALICE}{BOB}"));
    let [alice, bob] = ["alice:a", "bob:b"].map(|auth| login(&group.gateway, auth));
    let (justice, package) = (child_of(&payment(0, 1_000), 0, 5_000), rescue(1, 2, 5_000));
    for client in [&alice, &bob] {
        ask(client, "watchoutpoints", json!([[funding(0)]])).unwrap();
        save(client, "armpackage", json!([hexes([&justice]), funding(0)]));
        save(client, "submitpackage", json!([hexes(&package)]));
    }
    ask(&bob, "unwatchoutpoints", json!([[funding(0)]])).unwrap();
    ask(&bob, "abandonarmed", json!([funding(0)])).unwrap();
    ask(&bob, "abandonpackage", ids([&package[0]])).unwrap();
    let (leader, wanted) = (group.by_rank()[0], json!([[0, 0, 0, 0], [1, 1, 1, 1], [2, 0, 0, 0]]));
    leader.kill();
    assert_eq!(totals(&group.gateway), wanted);
    leader.wipe();
    leader.start();
    group.until_healthy();
    until("the refill", || totals(leader) == wanted);
}

#[test]
fn records_stay_their_accounts_after_a_restart_and_a_restore() {
    let network = network_with(&format!("{ALICE}{BOB}"), "--set rpc.wallet_auth=w:1");
    let node = &network[1];
    let clients = ["w:1", "alice:a", "bob:b"].map(|auth| login(node, auth));
    let (package, justice) = (rescue(1, 2, 5_000), child_of(&payment(0, 1_000), 0, 5_000));
    let close = |fee_sat| TxBuilder::new([Utxo::genesis(3)]).fee_sat(fee_sat).lock_time(9).build();
    // Each has the same transactions, and a slot of the same name, in which the later have lower sequences.
    for (client, sequence) in clients.iter().zip([3, 2, 1]) {
        client.accept(&package);
        client.call("watchoutpoints", json!([[funding(0)]]));
        save(client, "armpackage", json!([hexes([&justice]), funding(0)]));
        let txs = hexes([&close(1_000 * sequence)]);
        save(client, "armpackage", json!({"package": txs, "slot": "close", "sequence": sequence}));
    }
    transfer("backup", &network);
    clients[1].call("abandonpackage", ids([&package[0]]));
    clients[1].call("abandonarmed", json!([funding(0)]));
    clients[0].call("unwatchoutpoints", json!([[funding(0)]]));
    let wanted = json!([[0, 1, 2, 0], [1, 0, 1, 1], [2, 1, 2, 1]]);
    node.kill();
    node.start();
    transfer("restore", &network);
    assert_eq!(totals(node), wanted);

    transfer("backup", &network);
    node.kill();
    node.wipe();
    node.start();
    transfer("restore", &network);
    assert_eq!(totals(node), wanted);
    let sees =
        |tx: &Tx| clients.each_ref().map(|it| ask(it, "getpackagestatus", ids([tx])).is_ok());
    assert_eq!([sees(&justice), sees(&package[1])], [[true, false, true]; 2]);
    assert_eq!(sees(&close(3_000)), [true, false, false]);
    network[0].mine_only(&package);
    until("the fee", || {
        clients[2].call("listaccounts", json!([]))["accounts"][0]["fees_sat"] == 5_000
    });
}

#[test]
fn an_account_hears_only_of_its_own_missed_deadline() {
    let network = network_with(&format!("{ALICE}{BOB}"), "--set rpc.wallet_auth=w:1");
    let node = &network[1];
    let clients = ["w:1", "alice:a", "bob:b"].map(|auth| login(node, auth));
    let params =
        json!({"package": hexes([&payment(0, 1_000)]), "label": "hers", "deadline_height": 1});
    save(&clients[1], "submitpackage", params);
    network[0].mine_only([]);
    until("the miss", || node.call("listatrisk", json!([]))["records"][0]["account"] == 1);
    let pages = clients.each_ref().map(|client| client.call("listatrisk", json!([])));
    let counts =
        pages.map(|page| json!([page["missed"], page["records"].as_array().unwrap().len()]));
    assert_eq!(counts, [json!([0, 0]), json!([1, 1]), json!([0, 0])]);
    let is_told = |client: &Node| client.call("getstatus", json!([])).to_string().contains("hers");
    assert!(is_told(node) && !is_told(&clients[0]));

    // Nor does anybody by way of the wallet's password.
    let as_reader = |client: &Node, method: &str| {
        let body = json!({"method": method}).to_string();
        let headers = format!("Ferro-Role: read-only\r\nContent-Length: {}\r\n", body.len());
        client.http("POST /", &headers, &body).json()["result"].take()
    };
    for method in ["listatrisk", "getstatus"] {
        let [own, all] = [&clients[0], node].map(|client| as_reader(client, method).to_string());
        assert!(all.contains("hers") && own.starts_with('{') && !own.contains("hers"), "{own}");
    }
}

#[test]
fn the_file_is_followed_and_a_bad_one_changes_nothing() {
    let network = network_with(ALICE, "");
    let node = &network[1];
    let [alice, bob] = ["alice:a", "bob:b"].map(|auth| login(node, auth));
    let (tx, events) = (payment(0, 1_000), alice.http("GET /events", "", ""));
    alice.accept([&tx]);
    assert_eq!([bob.post("{}").status, login(node, "alice:b").post("{}").status], [401; 2]);
    let claim = "Ferro-Role: account\r\nFerro-Account: 2 9 9 9\r\nContent-Length: 30\r\n";
    let listing = alice.http("POST /", claim, r#"{"method":"listaccounts"}     "#).json();
    assert_eq!(listing["result"]["accounts"][0]["name"], "alice");

    write(network.dir(), &format!("{ALICE}{}", BOB.replace("id = 2", "id = 1")));
    until("a warning", || node.call("getstatus", json!([]))["status"] == "degraded");
    assert!(alice.answers() && !bob.answers());

    write(network.dir(), BOB);
    until("the new list", || bob.answers() && !alice.answers());
    bob.accept([&payment(1, 1_000)]);
    // The last chunk of her stream is empty.
    let mut lines = events.stream.lines().map(Result::unwrap).take_while(|line| line != "0");
    assert!(!lines.any(|line| line.contains(&id(&payment(1, 1_000)))));
    // Her records go on, and come back to whoever has her id.
    assert_eq!(totals(node), json!([[0, 0, 0, 0], [1, 1, 0, 0], [2, 1, 0, 0]]));
    write(network.dir(), &ALICE.replace("alice", "carol"));
    until("her record", || login(node, "carol:a").try_call("getpackagestatus", ids([&tx])).is_ok());
}
