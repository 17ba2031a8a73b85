//! Unmodified Core Lightning. These run only if `LIGHTNINGD` names its program, which no registry has.

use std::fs;
use std::io;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

use super::*;

/// A builder and a relay, whose blocks take 1,000 payments and whose pools take 3,000.
const SCARCE: &str = "--nodes 2 --builders 1 --block-vbytes 110000 --pool-vbytes 330000 --builder-pool-vbytes 330000";
/// The last flag makes a close as urgent as a pending HTLC would.
const FLAGS: &str = "--regtest --developer --dev-bitcoind-poll=1 --disable-dns --disable-plugin=bcli \
                     --watchtime-blocks=20 --dev-low-prio-anchor-blocks=2";

struct Lightning {
    process: Child,
    dir: PathBuf,
    port: u16,
}

impl Lightning {
    fn start(program: &str, network: &Network, name: &str) -> Self {
        let (dir, address) = (network.dir().join(name), ferro_launcher::claim_address().unwrap());
        let NodeEntry { rpc, auth, .. } = &network[1].entry;
        fs::create_dir(&dir).unwrap();
        let mut command = Command::new(program);
        command.args(FLAGS.split_whitespace()).arg("--lightning-dir").arg(&dir);
        command.args([format!("--bind-addr={address}"), format!("--plugin={FERRO}")]);
        command.args([format!("--ferro-url={rpc}"), format!("--ferro-auth={auth}")]);
        let log = fs::File::create(dir.join("log")).unwrap();
        let process = command.stderr(log.try_clone().unwrap()).stdout(log).spawn().unwrap();
        let node = Self { process, dir, port: address.port() };
        until("lightningd", || node.log().contains("Server started with public key"));
        node
    }

    fn log(&self) -> String {
        fs::read_to_string(self.dir.join("log")).unwrap()
    }

    #[track_caller]
    fn call(&self, method: &str, params: Value) -> Value {
        let mut socket = UnixStream::connect(self.dir.join("regtest/lightning-rpc")).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let request = json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params});
        socket.write_all(request.to_string().as_bytes()).unwrap();
        let mut reply = read_message(&mut BufReader::new(socket)).unwrap();
        assert!(reply.get("error").is_none(), "{method}: {reply}");
        reply["result"].take()
    }

    fn id(&self) -> Value {
        self.call("getinfo", json!({}))["id"].take()
    }

    fn channel(&self) -> Value {
        self.call("listpeerchannels", json!({}))["channels"][0].take()
    }

    fn status(&self) -> Value {
        self.call("ferro-status", json!({}))
    }

    fn catch_up(&self, network: &Network) {
        let height = network[0].call("getblockcount", json!([]));
        until("the tip", || self.call("getinfo", json!({}))["blockheight"] == height);
    }

    fn pay(&self, other: &Self, label: &str) {
        let invoice = other.call("invoice", json!([1_000_000_000, label, ""]));
        self.call("xpay", json!([invoice["bolt11"]]));
        until("quiet", || [self, other].iter().all(|node| node.channel()["htlcs"] == json!([])));
    }
}

impl Drop for Lightning {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
        if thread::panicking() {
            eprintln!("{}", self.log());
        }
    }
}

/// Alice has opened a channel to Bob, and has paid him once.
fn open_channel() -> Option<(Network, Lightning, Lightning)> {
    let Ok(program) = std::env::var("LIGHTNINGD") else {
        io::stderr()
            .write_all(b"SKIPPED a test that needs Core Lightning: set LIGHTNINGD\n")
            .unwrap();
        return None;
    };
    let network = Network::start(SCARCE);
    network.mine(5);
    let [alice, bob] = ["alice", "bob"].map(|name| Lightning::start(&program, &network, name));
    for coin in 0..2 {
        let address = alice.call("newaddr", json!(["bech32"]))["bech32"].take();
        let address: bitcoin::Address<_> = serde_json::from_value(address).unwrap();
        let script = Script::new(address.assume_checked().script_pubkey().as_bytes());
        network[0]
            .accept([&TxBuilder::new([Utxo::genesis(coin)]).script(script).fee_sat(500).build()]);
    }
    network.mine(1);
    alice.catch_up(&network);
    alice.call("connect", json!([bob.id(), "127.0.0.1", bob.port]));
    alice.call("fundchannel", json!([bob.id(), 5_000_000]));
    until("the funding", || network[0].pool().len() == 1);
    network.mine(6);
    until("the channel", || {
        [&alice, &bob].iter().all(|node| node.channel()["state"] == "CHANNELD_NORMAL")
    });
    alice.pay(&bob, "first");
    Some((network, alice, bob))
}

/// Gives both nodes 4,000 payments at 50 sat/vB.
fn crowd(network: &Network, round: u32) {
    let coins = (0..4_000).map(|coin| 1_000_000 + 4_000 * round + coin);
    let calls =
        Vec::from_iter(coins.map(|coin| ("sendrawtransaction", [hex(&payment(coin, 5_500))])));
    network.iter().for_each(|node| _ = RUNTIME.block_on(node.client.batch(calls.clone())).unwrap());
}

fn is_confirmed(node: &Node, txid: &Value) -> bool {
    let tx = node.try_call("getrawtransaction", json!([txid, 1]));
    tx.is_ok_and(|tx| tx["confirmations"].as_u64() > Some(0))
}

#[test]
fn it_force_closes_in_a_spike_within_two_blocks() {
    let Some((network, alice, bob)) = open_channel() else { return };
    let partner = bob.id();
    drop(bob);
    for round in 0..4 {
        crowd(&network, round);
        network.mine(1);
    }
    crowd(&network, 4);
    alice.catch_up(&network);
    until("its estimate to rise", || {
        let rates = alice.call("feerates", json!(["perkb"]));
        rates["perkb"]["estimates"][0]["feerate"].as_u64() > Some(50_000)
    });
    let commitment = alice.call("close", json!([partner, 1]))["txids"][0].take();
    until("a receipt", || alice.status()["closes"][0]["package"]["builders"]["holding"] == 1);
    assert!(alice.log().contains("was refused by itself: mempool min fee not met"));
    let blocks = (1..=2).find(|blocks| {
        network.mine(1);
        crowd(&network, 4 + blocks);
        is_confirmed(&network[0], &commitment)
    });
    println!("confirmed after {} blocks: {:#}", blocks.unwrap(), alice.status());
}

#[test]
fn a_state_revoked_while_ferro_was_down_is_punished_while_lightningd_is_dead() {
    let Some((network, alice, bob)) = open_channel() else { return };
    until("the queue to empty", || bob.status()["queued"] == 0);
    let revoked = alice.call("dev-sign-last-tx", json!([bob.id()]))["tx"].take();
    network[1].kill();
    alice.pay(&bob, "second");
    assert_ne!(bob.status()["queued"], 0);
    network[1].start();
    until("the queue to empty", || bob.status()["queued"] == 0);
    println!("{:#}", bob.status());
    drop((alice, bob));

    let builder = &network[0];
    builder.call("generateblock", json!([FAUCET_ADDRESS, [revoked]]));
    until("the penalty", || builder.pool().len() == 1);
    let penalty = json!(builder.pool()[0]);
    let spent = &builder.call("getrawtransaction", json!([penalty, 1]))["vin"][0]["txid"];
    assert_eq!(spent, &builder.call("decoderawtransaction", json!([revoked]))["txid"]);
    network.mine(1);
    assert!(is_confirmed(builder, &penalty));
}

#[test]
fn a_channel_that_it_has_let_go_of_is_disarmed_and_unwatched() {
    let Some((network, alice, bob)) = open_channel() else { return };
    let node = || network[1].call("getstatus", json!([]))["node"].take();
    until("the watch", || node()["watched"] == 1);
    alice.call("close", json!([bob.id()]));
    until("the close", || network[0].pool().len() == 1);
    network.mine(98);
    bob.catch_up(&network);
    assert_ne!(bob.status()["armed"], 0);
    until("its end", || {
        network.mine(1);
        [&alice, &bob].iter().all(|node| {
            node.catch_up(&network);
            node.status()["channels"] == json!([])
        })
    });
    assert!(node()["watched"] == 0 && node()["records"]["armed"] == 0, "{}", node());
}
