//! The protocol's shapes, broadcasts, TLS and the settings.

use bitcoin::hashes::{Hash, sha256d};
use bitcoin::{BlockHash, TxMerkleNode, merkle_tree};
use ferro_chain::wallet::{TxBuilder, Utxo};

use super::*;
use crate::tools;

#[test]
fn each_version_gets_its_own_headers_with_a_checkpoints_proof() {
    let network = Network::solo();
    let server = Server::start(&network[0], "");
    network.mine(5);
    let hashes =
        Vec::from_iter((0..=5).map(|height| network[0].call("getblockhash", json!([height]))));
    let headers = Vec::from_iter(
        hashes.iter().map(|hash| network[0].call("getblockheader", json!([hash, false]))),
    );
    let joined: String = headers[3..].iter().map(|hex| hex.as_str().unwrap()).collect();
    for (offer, agreed, list, value) in [
        (json!("1.4"), "1.4", "hex", json!(joined)),
        (json!(["1.2", "1.4.2"]), "1.4.2", "hex", json!(joined)),
        (json!(["1.4", "1.6.9"]), "1.6", "headers", json!(headers[3..])),
        (json!(["1.4", "1.8"]), "1.7", "headers", json!(headers[3..])),
    ] {
        let mut wallet = server.connect();
        assert_eq!(wallet.call("server.version", json!(["test", offer, "extra"]))[1], agreed);
        wallet.follow(&network[0]);
        let given =
            wallet.call("blockchain.block.headers", json!({"start_height": 3, "count": 9_999}));
        assert_eq!(given, json!({"count": 3, "max": 2_016, list: value}));
    }

    let mut wallet = server.connect();
    assert_eq!(wallet.call("server.features", json!([]))["genesis_hash"], hashes[0]);
    assert_eq!(wallet.call("blockchain.block.header", json!([2])), headers[2]);
    let leaves: Vec<BlockHash> = serde_json::from_value(json!(hashes[..5])).unwrap();
    let root = merkle_tree::calculate_root(
        leaves.iter().map(|hash| TxMerkleNode::from(hash.to_raw_hash())),
    );
    let proof = wallet.call("blockchain.block.header", json!([4, 4]));
    assert_eq!((&proof["header"], &proof["root"]), (&headers[4], &json!(root)));
    assert_eq!(Some(climb(leaves[4].to_byte_array(), 4, &proof["branch"])), root);
    for params in
        [json!([6]), json!([4, 3]), json!([4, 6]), json!([u32::MAX]), json!([-1]), json!([])]
    {
        wallet.outcome("blockchain.block.header", params).unwrap_err();
    }
    wallet.try_call("server.version", json!(["test", ["1.0", "1.3"]])).unwrap_err();
    assert_eq!(wallet.read(), None);
}

#[test]
fn bad_lines_get_errors_and_the_connection_goes_on() {
    let network = Network::solo();
    let server = Server::start(&network[0], "");
    let mut wallet = server.connect();
    for (line, code) in [
        ("{".to_owned(), -32700),
        ("1".to_owned(), -32600),
        (request(1, "stop", json!([])).to_string(), -32601),
        (request(1, HISTORY, json!(["abc"])).to_string(), -32602),
        (request(1, BROADCAST, json!(["zz"])).to_string(), -22),
        (json!(vec![1; 10_001]).to_string(), -32600),
    ] {
        wallet.send(format!("\r\n{line}\r"));
        assert_eq!(wallet.read().unwrap()["error"]["code"], code, "{line:.80}");
    }
    wallet.send(json!([
        request(1, "server.ping", json!([])),
        request(2, "blockchain.relayfee", json!([]))
    ]));
    let replies = wallet.read().unwrap();
    assert_eq!((&replies[0]["id"], &replies[1]["result"]), (&json!(1), &json!(0.00001)));
    wallet.stream.get_mut().write_all(&vec![b'x'; 20 << 20]).unwrap();
    assert!(wallet.read().unwrap()["error"]["message"].as_str().unwrap().contains("1048576"));
    assert_eq!(wallet.read(), None);
}

#[test]
fn a_parent_and_its_child_sent_singly_through_a_gateway_are_one_rescue() {
    let network = Network::start("--nodes 4 --builders 1 --group 3");
    let gateway = network.gateway(1.., 2);
    let server = Server::start(&gateway, "");
    let mut wallet = server.connect();
    let [parent, child] = rescue(0, 1, 5_000);
    let refusal = wallet.outcome(BROADCAST, json!([hex(&parent)])).unwrap_err();
    assert!(refusal["message"].as_str().unwrap().contains("min relay fee not met"), "{refusal}");
    assert_eq!(wallet.call(BROADCAST, json!([hex(&child)])), id(&child));
    let pooled = json!([
        {"tx_hash": id(&parent), "height": 0, "fee": 0},
        {"tx_hash": id(&child), "height": -1, "fee": 5_000},
    ]);
    assert_eq!(wallet.history(&Script::anchor()), pooled, "a sender sees its own broadcast");
    assert_eq!(wallet.call("blockchain.transaction.get", json!([id(&child)])), hex(&child));
    let histogram = json!([[16.0, parent.vsize() + child.vsize()]]);
    assert_eq!(wallet.call("mempool.get_fee_histogram", json!([])), histogram);
    assert_eq!(gateway.status(&child)["txids"], ids([&parent, &child]));
    until("the receipt", || gateway.status(&child)["builders"]["holding"] == 1);

    let package = rescue(2, 3, 5_000);
    let mut send =
        |txs| wallet.call("blockchain.transaction.broadcast_package", json!([hexes(txs)]));
    let errors = json!([{"txid": id(&package[0]), "error": "min relay fee not met"}]);
    let refused = send(&package[..1]);
    assert_eq!(
        (&refused["success"], &refused["errors"][0]["txid"]),
        (&json!(false), &errors[0]["txid"])
    );
    assert_eq!(send(&package), json!({"success": true}));
    assert!(
        wallet.call("blockchain.estimatefee", json!([1, "CONSERVATIVE"])).as_f64() >= Some(1e-5)
    );
}

#[test]
fn a_broadcast_goes_by_courier_and_ends_no_wallets_ladder() {
    let network = Network::start("--nodes 5 --builders 1 --group 3");
    let gateway = network.gateway(2.., 2);
    for (node, funding) in [(&network[1], 0), (&gateway, 10)] {
        // The server has the operator's password.
        let server = Server::start(node, "");
        let (mut stranger, lone) = (server.connect(), payment(funding + 2, 1_000));
        stranger.call(BROADCAST, json!([hex(&lone)]));
        until("the receipt", || node.status(&lone)["builders"]["holding"] == 1);

        let parent = commitment(funding);
        let rungs = [2_000, 30_000].map(|fee_sat| bump(&parent, funding + 1, fee_sat).build());
        node.call("submitladder", json!([[hex(&parent)], hexes(&rungs), 50]));
        // From the wallet itself, this would replace the ladder.
        stranger.call(BROADCAST, json!([hex(&payment(funding, 5_000))]));
        until("the ladder to outbid it", || network[0].holds([&rungs[1]]));
    }
}

#[test]
fn a_subscriber_hears_of_a_block_before_what_is_in_it() {
    let network = Network::solo();
    let server = Server::start(&network[0], "");
    let mut wallet = server.connect();
    wallet.follow(&network[0]);
    for number in [1, 2] {
        assert_eq!(wallet.call(SUBSCRIBE, json!([scripthash(&script(number))])), Value::Null);
    }
    let unsubscribe = "blockchain.scripthash.unsubscribe";
    assert_eq!(
        [0, 1].map(|_| wallet.call(unsubscribe, json!([scripthash(&script(2))]))),
        [true, false]
    );
    network[0].mine_only([&TxBuilder::new([Utxo::genesis(0)])
        .script(script(1))
        .pay(999, script(2))
        .build()]);
    assert_eq!(wallet.read().unwrap()["params"][0]["height"], 1);
    assert_eq!(wallet.read().unwrap()["params"][0], scripthash(&script(1)));
    wallet.call("server.ping", json!([]));
    assert!(wallet.notifications.is_empty());
}

#[test]
fn it_speaks_tls() {
    const CLIENT: &str = r#"
import socket, ssl, sys
plain = socket.create_connection(("127.0.0.1", int(sys.argv[2])))
link = ssl.create_default_context(cafile=sys.argv[1]).wrap_socket(plain, server_hostname="localhost")
link.sendall(b'{"jsonrpc": "2.0", "id": 1, "method": "server.version", "params": ["", "1.6"]}\n')
print(link.makefile().readline())
"#;
    if !tools::has("openssl", &["openssl", "version"]) {
        return;
    }
    let (network, keys, address) = (Network::solo(), TempDir::new().unwrap(), free_address());
    let mut openssl = Command::new("openssl");
    openssl.args(
        "req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout key -out cert".split(' '),
    );
    tools::output(openssl.current_dir(&keys));
    let [certificate, key] = ["cert", "key"].map(|name| keys.path().join(name));
    let tls = format!("[tls]\nlisten = '{address}'\ncertificate = {certificate:?}\nkey = {key:?}");
    let server = Server::start(&network[0], &tls);
    server.connect().call("server.ping", json!([]));
    let mut python = tools::command("python3");
    let reply =
        tools::output(python.args(["-c", CLIENT]).arg(certificate).arg(address.port().to_string()));
    assert!(reply.contains(r#""1.6"]"#), "{reply}");
}

#[test]
fn bad_settings_and_a_directory_in_use_are_refused() {
    let complaint = |words: &str| {
        let mut command = Command::new(FERRO);
        command
            .arg("electrum")
            .args(words.split(' '))
            .env_remove("FERRO_AUTH")
            .current_dir(tools::root());
        String::from_utf8(command.output().unwrap().stderr).unwrap()
    };
    assert_eq!(complaint("--check --config docs/electrum.toml"), "");
    assert!(complaint("--check --auth a:b").contains("--dir"));
    assert!(complaint("--check --auth a:b --dir d --url ftp://host").contains("http://host:port"));
    assert!(complaint("--check --auth a:b --dir d --set limits.history=0").contains("from 1 to"));

    let network = Network::solo();
    let server = Server::start(&network[0], "");
    server.connect();
    let second = format!("--auth a:b --dir {}/index", server.dir.path().display());
    assert!(complaint(&second).contains("another server is using it"));
}

/// The root that a branch leads to.
pub fn climb(leaf: [u8; 32], position: usize, branch: &Value) -> TxMerkleNode {
    let branch: Vec<TxMerkleNode> = serde_json::from_value(branch.clone()).unwrap();
    TxMerkleNode::from_byte_array(branch.iter().enumerate().fold(leaf, |node, (level, sibling)| {
        let mut pair = [node, sibling.to_byte_array()];
        pair.rotate_left(position >> level & 1);
        sha256d::Hash::hash(pair.as_flattened()).to_byte_array()
    }))
}
