//! `ferro net up` and `ferro node` as processes: how they start, refuse and end.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::{fs, thread};

use ferro_chain::GENESIS_TXID;
use ferro_launcher::{LocalNetwork, NodeEntry, Options};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tempfile::TempDir;

use crate::harness::{FERRO, Network, Node, RUNTIME, hexes, payment, until};

fn gossip_links(node: &NodeEntry) -> Option<usize> {
    let peers = RUNTIME.block_on(node.client().unwrap().call("getpeerinfo", ()));
    let peers: Vec<serde_json::Value> = peers.ok()?;
    Some(peers.iter().filter(|peer| peer["purpose"] == "gossip").count())
}

fn start(dir: &TempDir, nodes: usize) -> LocalNetwork {
    let options = Options { nodes, block_interval_s: 0, ..Options::default() };
    LocalNetwork::start(FERRO.as_ref(), dir.path(), &options).unwrap()
}

/// What a command that must fail says.
fn complaint(program: &[String], flags: &str) -> String {
    let output = Command::new(&program[0]).args(&program[1..]).args(flags.split(' ')).output();
    let output = output.unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn no_node_outlives_its_launcher_even_if_paused() {
    // Only Linux can tie a process to a parent that is killed outright.
    let endings = [Signal::TERM, Signal::INT, Signal::KILL];
    for ending in &endings[..if cfg!(target_os = "linux") { 3 } else { 2 }] {
        let dir = TempDir::new().unwrap();
        let mut launcher = Command::new(FERRO);
        launcher.args(["net", "up", "--nodes", "3", "--dir"]).arg(dir.path());
        let mut launcher = launcher.stdout(Stdio::null()).spawn().unwrap();
        until("nodes.json", || dir.path().join("nodes.json").exists());
        let nodes = NodeEntry::load_all(dir.path()).unwrap();
        kill_process(Pid::from_raw(nodes[2].pid.cast_signed()).unwrap(), Signal::STOP).unwrap();

        kill_process(Pid::from_child(&launcher), *ending).unwrap();
        assert_eq!(launcher.wait().unwrap().success(), *ending != Signal::KILL);
        let is_unlocked =
            |entry: &NodeEntry| fs::File::open(&entry.datadir).unwrap().try_lock().is_ok();
        until("the nodes to end", || nodes.iter().all(is_unlocked));
    }
}

#[test]
fn the_members_of_a_group_keep_links_to_each_other() {
    let network = Network::start("--nodes 6 --outbound 1 --group 3");
    let linked_members = |node: &Node| {
        let added = node.call("getaddednodeinfo", json!([]));
        added.as_array().unwrap().iter().filter(|member| member["connected"] == true).count()
    };
    until("the members' links", || network.iter().map(linked_members).eq([0, 0, 0, 2, 2, 2]));

    let up = [FERRO, "net", "up", "--dir", "unused"].map(String::from);
    assert!(complaint(&up, "--group 4").contains("3 or 5"));
    assert!(complaint(&up, "--nodes 3 --group 3").contains("takes relays"));
}

#[test]
fn a_network_can_have_an_electrum_server_in_front_of_its_last_node_or_its_group() {
    for flags in ["--nodes 2 --electrum", "--nodes 4 --group 3 --electrum"] {
        let (network, tx) = (Network::start(flags), payment(0, 1_000));
        let listing = fs::read(network.dir().join("electrum.json")).unwrap();
        let listing: serde_json::Value = serde_json::from_slice(&listing).unwrap();
        let mut wallet = TcpStream::connect(listing["address"].as_str().unwrap()).unwrap();
        let mut replies = BufReader::new(wallet.try_clone().unwrap()).lines();
        let method = "blockchain.transaction.broadcast";
        until("the broadcast", || {
            writeln!(wallet, "{}", json!({"id": 0, "method": method, "params": hexes([&tx])}))
                .unwrap();
            replies.next().unwrap().unwrap().contains(&tx.txid().to_string())
        });
        until("the builder to hold it", || network[0].holds([&tx]));
    }
}

/// Kills the node, and zeroes one of its blocks.
fn damage(node: &Node, block: &str) {
    node.kill();
    let body = node.entry.datadir.join(format!("chain/{block}.block"));
    fs::write(&body, vec![0; body.metadata().unwrap().len() as usize]).unwrap();
}

#[test]
fn a_node_whose_job_meets_damage_says_so_and_starts_over() {
    let network = Network::start("--nodes 2 --builders 2");
    let (node, other) = (&network[0], &network[1]);
    network.mine(1);
    other.call("setnetworkactive", json!([false]));
    let blocks = node.mine(1);
    node.accept([&payment(0, 1_000)]);
    damage(node, &blocks[0]);
    let mut command = Command::new(&node.entry.command[0]);
    let mut process =
        command.args(&node.entry.command[1..]).stderr(Stdio::piped()).spawn().unwrap();
    let stderr = process.stderr.take().unwrap();
    let said = std::thread::spawn(|| std::io::read_to_string(stderr).unwrap());
    // Serving the block to the other builder is a job, and the first to read it.
    other.call("setnetworkactive", json!([true]));
    until("the node to follow the other", || {
        assert_eq!(process.try_wait().unwrap(), None);
        node.try_call("getblockcount", json!([])).is_ok_and(|height| height == 1)
    });
    until("the saved package", || node.holds([&payment(0, 1_000)]));
    // The other builder could have filled the pool, but not the store.
    node.call("getpackagestatus", json!([payment(0, 1_000).txid().to_string()]));
    process.kill().and_then(|()| process.wait()).unwrap();
    assert!(said.join().unwrap().contains("the chain's data is damaged"));
}

#[test]
fn a_lone_node_refuses_to_undo_a_damaged_block_and_keeps_its_chain() {
    let network = Network::solo();
    let node = &network[0];
    let blocks = node.mine(2);
    damage(node, &blocks[1]);
    node.start();
    assert!(node.try_call("invalidateblock", json!([blocks[1]])).is_err());
    node.kill();
    node.start();
    assert_eq!(node.call("getbestblockhash", json!([])), blocks[1]);
    node.mine(1);
}

#[test]
fn networks_that_start_together_get_ports_of_their_own() {
    let networks: Vec<Network> = thread::scope(|scope| {
        let starts = [(); 4].map(|()| scope.spawn(|| Network::start("--nodes 4 --builders 2")));
        starts.into_iter().map(|start| start.join().unwrap()).collect()
    });
    for network in &networks {
        network.until_all("a full mesh", |node| gossip_links(&node.entry) == Some(3));
    }
}

#[test]
fn a_network_started_again_in_its_directory_keeps_what_was_saved() {
    let (dir, tx) = (TempDir::new().unwrap(), payment(0, 1_000));
    let call = |node: &NodeEntry, method, params| -> serde_json::Value {
        RUNTIME.block_on(node.client().unwrap().call(method, params)).unwrap()
    };
    call(&start(&dir, 3).nodes()[2], "submitpackage", json!([hexes([&tx])]));
    let again = start(&dir, 3);
    until("the builder", || call(&again.nodes()[0], "getrawmempool", json!([])) != json!([]));

    let second = LocalNetwork::start(FERRO.as_ref(), dir.path(), &Options::default());
    assert!(second.unwrap_err().to_string().contains("already running"));
}

#[test]
fn a_network_with_an_electrum_server_has_few_genesis_coins_unless_it_began_without() {
    for electrum in [true, false] {
        let dir = TempDir::new().unwrap();
        let options = Options { nodes: 1, block_interval_s: 0, ..Options::default() };
        let mut payment = None;
        for options in [electrum, !electrum].map(|electrum| Options { electrum, ..options.clone() })
        {
            let network = LocalNetwork::start(FERRO.as_ref(), dir.path(), &options).unwrap();
            let node = network.nodes()[0].client().unwrap();
            let call = |method, params| -> serde_json::Value {
                RUNTIME.block_on(node.call(method, params)).unwrap()
            };
            let has = |coin: u32| !call("gettxout", json!([*GENESIS_TXID, coin])).is_null();
            // The faucet draws its coins at random, and this is one of them.
            let parent = payment.take().map(|txid: String| {
                let parent = &call("getrawtransaction", json!([txid, 1]))["vin"][0]["txid"];
                call("getrawtransaction", json!([parent, 1]))
            });
            let mut drawn = parent.iter().flat_map(|tx| tx["vin"].as_array().unwrap());
            let is_drawn = drawn.any(|input| input["vout"] == 127_999);
            assert_eq!([has(127_999), has(128_000)], [!is_drawn, !electrum], "{parent:?}");
            let mut faucet = Command::new(FERRO);
            faucet.args(["faucet", "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080", "--dir"]);
            let paid = faucet.arg(dir.path()).output().unwrap();
            assert!(paid.status.success());
            payment = Some(String::from_utf8_lossy(&paid.stdout[..64]).into_owned());
        }
    }
}

#[test]
fn a_paused_peer_is_dropped_and_linked_again_when_it_resumes() {
    let dir = TempDir::new().unwrap();
    let network = start(&dir, 3);
    network.signal(2, Signal::STOP);
    until("the silence to be noticed", || gossip_links(&network.nodes()[0]) == Some(1));
    network.signal(2, Signal::CONT);
    until("the links", || network.nodes().iter().all(|node| gossip_links(node) == Some(2)));
}

#[test]
fn a_node_that_cannot_start_says_why() {
    let network = Network::solo();
    let command = &network[0].entry.command;
    assert!(complaint(command, "--log info").contains("another node is already using"));
    let elsewhere = format!("--datadir {}", network.dir().join("other").display());
    assert!(complaint(command, &elsewhere).contains("Choose another with `listen`"));
    assert!(complaint(command, "--set pool.size=1").contains("expected one of `max_vbytes`"));
}

#[test]
fn more_outbound_links_than_a_node_may_open_count_as_the_most() {
    Network::start("--nodes 3 --builders 1 --outbound 500").mine(1);
}

#[test]
fn a_network_of_many_builders_and_few_relays_comes_up() {
    Network::start("--nodes 24 --builders 21");
}
