//! Starts that must be refused, and nodes that restart themselves.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::{fs, thread};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::harness::*;

/// A node's command, run by the test. It is killed when this is dropped.
struct Process(Child);

impl Process {
    fn spawn(program: &Path, node: &Node) -> Self {
        let mut command = Command::new(program);
        Self(command.args(&node.entry.command[1..]).stderr(Stdio::piped()).spawn().unwrap())
    }

    fn has_exited(&mut self) -> bool {
        self.0.try_wait().unwrap().is_some()
    }

    /// Whether it logs `text` before it ends.
    fn says(&mut self, text: &str) -> bool {
        let mut lines = BufReader::new(self.0.stderr.as_mut().unwrap()).lines();
        lines.any(|line| line.unwrap().contains(text))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A builder, and a relay that `program` runs, which has pruned the first block.
fn pruned_relay(program: &Path) -> (Network, Process, String) {
    let network = Network::start("--nodes 2 --builders 1 --set chain.keep_bytes=1");
    network[1].kill();
    let relay = Process::spawn(program, &network[1]);
    until("the relay", || network[1].answers());
    let first = network[0].mine(6).remove(0);
    until("the relay to prune", || {
        let info = network[1].try_call("getblockchaininfo", json!([]));
        info.is_ok_and(|info| info["blocks"] == 6 && info["pruneheight"].as_u64() > Some(1))
    });
    (network, relay, first)
}

fn undo_from(builder: &Node, block: &str) {
    builder.call("invalidateblock", json!([block]));
    builder.mine(7);
}

#[cfg(target_os = "linux")]
#[test]
fn a_relay_starts_over_although_its_program_is_gone() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = dir.path().join("ferro");
    fs::hard_link(FERRO, &program).unwrap();
    let (network, mut relay, first) = pruned_relay(&program);
    fs::remove_file(program).unwrap();
    undo_from(&network[0], &first);
    until("the relay to follow", || {
        assert!(!relay.has_exited());
        network[1].try_call("getblockcount", json!([])).is_ok_and(|height| height == 7)
    });
}

#[test]
fn a_signal_stops_a_relay_that_is_starting_over() {
    let (network, mut relay, first) = pruned_relay(FERRO.as_ref());
    std::thread::scope(|scope| {
        scope.spawn(|| undo_from(&network[0], &first));
        assert!(relay.says("stopped"));
        kill_process(Pid::from_child(&relay.0), Signal::TERM).unwrap();
    });
    until("the relay to stop", || relay.has_exited());
}

#[test]
fn the_packages_of_another_network_are_refused() {
    let (ours, theirs) = (Network::solo(), Network::solo());
    theirs[0].accept([&payment(0, 1_000)]);
    [&ours, &theirs].iter().for_each(|network| network[0].kill());
    fs::remove_dir_all(&ours[0].entry.datadir).unwrap();
    fs::rename(&theirs[0].entry.datadir, &ours[0].entry.datadir).unwrap();
    let mut node = Process::spawn(FERRO.as_ref(), &ours[0]);
    until("the node to refuse", || node.has_exited() || ours[0].answers());
    assert!(node.has_exited() && node.says("belongs to another network"));
}

#[test]
fn a_directory_that_was_bound_by_mistake_opens_if_the_refusal_is_followed() {
    let (network, saved) = (Network::solo(), payment(0, 1_000));
    network[0].accept([&saved]);
    network[0].kill();
    let binding = network[0].entry.datadir.join("network");
    fs::copy(Network::solo()[0].entry.datadir.join("network"), &binding).unwrap();
    let mut node = Process::spawn(FERRO.as_ref(), &network[0]);
    until("the node to refuse", || node.has_exited());
    assert!(node.says("delete the file `network`"));

    fs::remove_file(binding).unwrap();
    network[0].start();
    until("the payment", || network[0].holds([&saved]));
}

#[test]
fn a_node_whose_saved_files_are_deleted_acknowledges_nothing_until_it_is_restarted() {
    let network = Network::solo();
    let node = &network[0];
    node.accept(&rescue(0, 1, 5_000));
    for file in fs::read_dir(node.entry.datadir.join("saved")).unwrap() {
        fs::remove_file(file.unwrap().path()).unwrap();
    }
    let later = rescue(2, 3, 5_000);
    node.refuse("storage-failed", &later);
    assert_eq!(node.http("GET /health", "", "").status, 503);

    node.kill();
    node.start();
    node.accept(&later);
}

#[test]
fn nor_does_a_node_while_its_saved_files_are_moved_aside() {
    let network = Network::solo();
    let (node, package) = (&network[0], rescue(0, 1, 5_000));
    let [saved, aside] = ["saved", "aside"].map(|name| node.entry.datadir.join(name));
    fs::rename(&saved, &aside).unwrap();
    fs::create_dir(&saved).unwrap();
    node.refuse("storage-failed", &package);

    fs::remove_dir_all(&saved).unwrap();
    fs::rename(&aside, &saved).unwrap();
    node.accept(&package);
}

#[test]
fn a_node_that_has_stopped_pruning_still_says_which_blocks_it_lacks() {
    let network = Network::start("--nodes 2 --builders 1");
    let relay = &network[1];
    relay.kill();
    relay.spawn_with("--set chain.keep_blocks=24");
    until("the start", || relay.answers());
    let first = network.mine(1).remove(0);
    let file = relay.entry.datadir.join(format!("chain/{first}.block"));
    until("the block's file", || file.exists());
    (0..40).for_each(|_| _ = network.mine(1));
    until("pruning", || relay.try_call("getblock", json!([first])).is_err() && !file.exists());
    relay.kill();
    relay.start();
    let info = relay.call("getblockchaininfo", json!([]));
    assert!(info["pruned"] == true && info["pruneheight"].as_u64() > Some(1), "{info}");
}

#[test]
fn a_node_whose_chain_hangs_is_not_healthy() {
    let network = Network::start("--nodes 2 --builders 1");
    hang_chain(&network[1], || _ = network[0].mine(1));
}

#[test]
fn nor_is_a_builder_that_hangs_over_its_own_block() {
    let network = Network::solo();
    let builder = &network[0];
    thread::scope(|scope| {
        let order = || builder.try_call("generatetoaddress", json!([1, FAUCET_ADDRESS]));
        hang_chain(builder, || _ = scope.spawn(order));
    });
}

/// Makes the commit of the next block hang, and kills the node once it has said so.
fn hang_chain(node: &Node, make_block: impl FnOnce()) {
    let status = || node.http("GET /health", "", "").status;
    until("health", || status() == 200);
    // Each commit opens the log, and opening a pipe that nobody reads never ends.
    let [log, pipe] = ["chain/log", "pipe"].map(|name| node.entry.datadir.join(name));
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    fs::rename(pipe, log).unwrap();
    make_block();
    until("the warning", || status() == 503 && node.metric("ferro_chain_store_failing") == 1.);
    node.kill();
}

#[test]
fn builders_that_lose_their_chains_go_on_from_a_pruned_relays_snapshot() {
    let network = Network::start("--nodes 3 --builders 2 --set chain.keep_bytes=1");
    let funding = payment(0, 1_000);
    network[0].mine_only([&funding]);
    network.mine(8);
    until("the relay to prune", || {
        network[2].call("getblockchaininfo", json!([]))["pruneheight"] == 8
    });
    (0..2).for_each(|builder| network[builder].kill());
    for builder in [&network[0], &network[1]] {
        fs::remove_dir_all(builder.entry.datadir.join("chain")).unwrap();
        builder.spawn();
    }
    for builder in [&network[0], &network[1]] {
        until("a builder to answer", || builder.try_call("getblockcount", json!([])).is_ok());
        assert_eq!(builder.call("getblockcount", json!([])), 9);
    }
    network[0].mine_only([&child_of(&funding, 0, 2_000)]);
    until("the relay to follow", || {
        network[2].try_call("getblockcount", json!([])).is_ok_and(|height| height == 10)
    });
}
