//! What the server does when it cannot give a whole answer, and when clients take too much.

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};

use super::*;

fn payments_to(script: &Script, coins: std::ops::Range<u32>) -> Vec<Tx> {
    let pay =
        |coin| TxBuilder::new([Utxo::genesis(coin)]).script(script.clone()).fee_sat(500).build();
    coins.map(pay).collect()
}

#[test]
fn a_history_over_the_limit_is_refused_and_its_subscriber_is_disconnected() {
    let network = Network::solo();
    let (server, busy) =
        (Server::start(&network[0], "[limits]\nhistory = 300\nsubscriptions = 1"), script(1));
    let (mut wallet, mut subscriber, params) =
        (server.connect(), server.connect(), json!([scripthash(&busy)]));
    subscriber.call(SUBSCRIBE, params.clone());
    subscriber.outcome(SUBSCRIBE, json!([scripthash(&script(2))])).unwrap_err();
    network[0].mine_only(&payments_to(&busy, 0..300));
    assert!(subscriber.read().unwrap()["params"][1].is_string());
    assert_eq!(wallet.history(&busy).as_array().unwrap().len(), 300);
    let balance = wallet.call("blockchain.scripthash.get_balance", params.clone());
    assert_eq!(balance, json!({"confirmed": 300 * 99_999_500u64, "unconfirmed": 0}));

    network[0].accept(&payments_to(&busy, 300..301));
    assert_eq!(subscriber.read(), None);
    for method in ["get_history", "subscribe", "listunspent", "get_balance"] {
        let error = wallet.outcome(&format!("blockchain.scripthash.{method}"), params.clone());
        assert_eq!(
            error,
            Err(json!({"code": -1, "message": "history too large", "data": {"limit": 300}}))
        );
    }
}

#[test]
fn without_its_node_it_says_so_and_then_drops_subscribers() {
    let network = Network::solo();
    let server = Server::start(&network[0], "");
    let (mut wallet, mut subscriber, params) =
        (server.connect(), server.connect(), json!([scripthash(&script(1))]));
    subscriber.call(SUBSCRIBE, params.clone());
    network[0].pause();
    until("the refusal", || {
        wallet.try_call(HISTORY, params.clone()).is_err_and(|error| error["code"] == CATCHING_UP)
    });
    assert_eq!(subscriber.read(), None);
    network[0].resume();
    assert_eq!(wallet.history(&script(1)), json!([]));
}

#[test]
fn a_node_that_is_cut_off_gives_no_history_and_still_takes_a_broadcast() {
    let network = Network::start("--nodes 2 --builders 1");
    let (server, tx) = (Server::start(&network[1], ""), payments_to(&script(1), 0..1));
    let (mut wallet, params) = (server.connect(), json!([scripthash(&script(1))]));
    wallet.follow(&network[1]);
    network[1].call("setnetworkactive", json!([false]));
    let is_about_the_cut = |error: Value| error["message"].as_str().unwrap().contains("cut off");
    until("the refusal", || wallet.try_call(HISTORY, params.clone()).is_err_and(is_about_the_cut));
    assert!(wallet.try_call("blockchain.transaction.get", ids(&tx)).is_err_and(is_about_the_cut));
    wallet.try_call(BROADCAST, hexes(&tx)).unwrap();
    network[1].call("setnetworkactive", json!([true]));
    until("the builder", || network[0].holds(&tx));
    assert_eq!(wallet.history(&script(1))[0]["tx_hash"], id(&tx[0]));
}

#[test]
fn a_damaged_index_is_built_again() {
    let network = Network::solo();
    let mut server = Server::start(&network[0], "");
    network[0].mine_only(&payments_to(&script(1), 0..3_000));
    let mut wallet = server.connect();
    wallet.follow(&network[0]);
    let whole = wallet.history(&script(1));
    for (name, at) in [("salt-1", 3), ("version", 0), ("keyspaces/1/tables", 50_000)] {
        server.kill();
        let path = server.dir.path().join("index/electrum-index").join(name);
        let files = fs::read_dir(&path).into_iter().flatten().map(|entry| entry.unwrap().path());
        let path = files.max_by_key(|file| file.metadata().unwrap().len()).unwrap_or(path);
        let mut bytes = fs::read(&path).unwrap();
        bytes[at] ^= 1;
        if at == 0 { fs::remove_file(path) } else { fs::write(path, bytes) }.unwrap();
        server.restart();
        until("a history", || {
            let mut wallet = server.connect();
            wallet.send(request(1, HISTORY, json!([scripthash(&script(1))])));
            let given = wallet.read().and_then(|reply| reply.get("result").cloned());
            given.inspect(|given| assert!(*given == whole)).is_some()
        });
    }
}

#[test]
fn clients_that_take_every_connection_or_read_nothing_hold_up_no_broadcast() {
    let network = Network::solo();
    let server =
        Server::start(&network[0], "[limits]\nconnections = 40\nclient_bytes = 33_000_000");
    network[0].mine_only(&payments_to(&script(1), 0..20_000));
    server.connect().follow(&network[0]);
    let long = request(1, HISTORY, json!([scripthash(&script(1))]));
    let mut idlers = Vec::from_iter((0..60).map(|_| server.connect()));
    assert_eq!(idlers[0].read(), None);
    idlers[50..].iter_mut().for_each(|hog| (0..100).for_each(|_| hog.send(&long)));

    // It overtakes even its sender's own long reads.
    let (mut wallet, tx) = (server.connect(), payment(20_000, 500));
    (0..50).for_each(|_| wallet.send(&long));
    wallet.send(request(2, BROADCAST, json!([hex(&tx)])));
    until("the broadcast", || network[0].holds([&tx]));
    until("a hog to be closed", || {
        idlers[50..].iter_mut().any(|hog| hog.stream.get_mut().write_all(b"\n").is_err())
    });
}

#[test]
fn a_long_batch_may_be_sent_before_any_of_it_is_read() {
    const CALLS: usize = 20_000;
    let network = Network::solo();
    let server = Server::start(&network[0], "");
    network[0].mine_only(&payments_to(&script(1), 0..5));
    let mut wallet = server.connect();
    wallet.follow(&network[0]);
    (0..CALLS).for_each(|id| wallet.send(request(id, HISTORY, json!([scripthash(&script(1))]))));
    (0..CALLS).for_each(|id| assert_eq!(wallet.read().unwrap()["id"], id));
}
