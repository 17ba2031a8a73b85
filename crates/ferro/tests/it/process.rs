//! A node as a process: its signals, its log and its open files.

use std::fs;
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::harness::*;

/// A process that ends with the test.
struct Running(Child);

impl Running {
    /// Starts `node` again, from a shell that has run `prelude`. Nobody reads its log.
    fn restart(node: &Node, prelude: &str) -> Self {
        node.kill();
        let mut command = Command::new("sh");
        command.args(["-c", &format!(r#"{prelude}; exec "$@""#), "-"]);
        command.args(&node.entry.command).stderr(Stdio::piped());
        let running = Self(command.spawn().unwrap());
        until("the restart", || node.answers());
        running
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    fn assert_stops_cleanly(&mut self) {
        self.signal(Signal::TERM);
        until("the stop", || self.0.try_wait().unwrap().is_some());
        assert!(self.0.wait().unwrap().success());
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

#[test]
fn a_node_whose_log_is_not_read_answers_and_stops() {
    let network = Network::solo();
    // This fills the pipe, which has room for 64 KiB.
    let mut running = Running::restart(&network[0], "timeout 10 head -c 65536 /dev/zero >&2");
    network[0].accept(&rescue(0, 1, 5_000));
    running.assert_stops_cleanly();
}

#[test]
fn a_hangup_does_not_end_a_node() {
    let network = Network::solo();
    let mut running = Running::restart(&network[0], "true");
    running.signal(Signal::HUP);
    network[0].accept(&rescue(0, 1, 5_000));
    running.assert_stops_cleanly();
}

#[test]
fn damaged_coins_do_not_end_a_node() {
    let network = Network::start("--nodes 2 --builders 1");
    let (builder, relay, funding) = (&network[0], &network[1], payment(0, 1_000));
    builder.mine_only([&funding]);
    network.mine(8);
    relay.call("stop", json!([]));
    relay.until_gone();
    relay.start();
    let mut running = Running::restart(relay, "true");
    let ledger = relay.entry.datadir.join("chain/ledger");
    fs::write(&ledger, vec![0; ledger.metadata().unwrap().len() as usize]).unwrap();

    let spend = child_of(&funding, 0, 2_000);
    assert!(relay.try_call("submitpackage", json!([hexes([&spend])])).is_err(), "the control");
    until("the node to go on", || {
        let exit = running.0.try_wait().unwrap();
        assert_eq!(exit, None, "the node has exited");
        relay.try_call("submitpackage", json!([hexes([&spend])])).is_ok()
    });
    until("the builder", || builder.holds([&spend]));
    running.assert_stops_cleanly();
}

#[test]
fn silent_sockets_leave_a_node_the_files_for_its_disk() {
    ferro_daemon::raise_file_limit();
    let network = Network::solo();
    let node = &network[0];
    let settings = fs::read_to_string(network.dir().join(&node.entry.name).join("node.toml"));
    let settings = settings.unwrap();
    let listen = settings.lines().find_map(|line| line.strip_prefix("listen = ")).unwrap();
    let peers_address = listen.trim_matches('"').parse().unwrap();
    let running = Running::restart(node, "ulimit -n 1024");
    let open_files = || fs::read_dir(format!("/proc/{}/fd", running.0.id())).unwrap().count();

    for address in [peers_address, node.address()] {
        let (mut silent, mut most_files) = (Vec::new(), 0);
        for _ in 0..15 {
            silent.extend((0..100).map(|_| TcpStream::connect(address).unwrap()));
            node.call("getblockcount", json!([]));
            most_files = most_files.max(open_files());
        }
        assert!(most_files < 512, "{most_files} files for {address}");
    }
}

#[test]
fn a_gossip_tick_that_would_use_up_the_ten_seconds_is_refused() {
    let network = Network::solo();
    let is_accepted = |tick_ms: u32| {
        let mut command = Command::new(FERRO);
        command.args(&network[0].entry.command[1..]).arg("--check");
        command
            .args(["--set", &format!("gossip.tick_ms={tick_ms}")])
            .output()
            .unwrap()
            .status
            .success()
    };
    assert_eq!([500, 501, 5_000].map(is_accepted), [true, false, false]);
}
