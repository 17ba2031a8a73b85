//! Whatever older data directories are put back, the files beside the keys show it, and nothing else is accused.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use super::*;
use crate::tools;

/// A copy of a stopped node's data directory.
struct Copy(PathBuf);

impl Copy {
    fn of(node: &Node, name: &str) -> Self {
        let copy = node.entry.datadir.with_added_extension(name);
        tools::output(tools::command("cp").arg("-a").arg(&node.entry.datadir).arg(&copy));
        Self(copy)
    }

    fn put_back(&self, node: &Node) {
        empty(node);
        tools::output(tools::command("cp").arg("-a").arg(&self.0).arg(&node.entry.datadir));
    }
}

fn empty(node: &Node) {
    fs::remove_dir_all(&node.entry.datadir).unwrap();
}

fn restart(nodes: &[Node], change: impl FnMut(&Node)) {
    nodes.iter().for_each(Node::kill);
    nodes.iter().for_each(change);
    nodes.iter().for_each(Node::spawn);
    until("the restart", || nodes.iter().all(Node::answers));
}

fn mark(node: &Node) -> Value {
    node.call("getstoreinfo", json!([]))["incomplete"].take()
}

fn code_of_unknown(server: &Node) -> i32 {
    server.error("getpackagestatus", json!([id(&payment(999, 1_000))])).code
}

fn packages(node: &Node, verb: &str) {
    let mut command = Command::new(FERRO);
    command.args(["packages", verb, "--url", &node.entry.rpc, "--auth", &node.entry.auth]);
    tools::output(command.arg(node.entry.datadir.with_file_name("../backup.jsonl")));
}

#[track_caller]
fn assert_lone_mark(relay: &[Node], loss: Option<&str>) {
    let expected = (json!(loss), if loss.is_some() { -28 } else { -5 });
    assert_eq!((mark(&relay[0]), code_of_unknown(&relay[0])), expected);
    restart(relay, |_| ());
    assert_eq!((mark(&relay[0]), code_of_unknown(&relay[0])), expected, "after a restart");
}

#[test]
fn a_lone_node_notices_each_old_copy_of_its_directory_whatever_its_position() {
    let network = Network::start("--nodes 2 --builders 1");
    let (relay, mut coins, mut copies) = (&network[1..], 0.., Vec::new());
    let mut pay = |count| {
        coins.by_ref().take(count).for_each(|it| _ = relay[0].accept([&payment(it, 1_000)]))
    };
    for name in ["low", "high"] {
        pay(5);
        restart(relay, |node| copies.push(Copy::of(node, name)));
        assert_lone_mark(relay, None);
    }
    // The second has a higher position than the first has reached, and lacks what that has saved since.
    for copy in &copies {
        pay(1);
        restart(relay, |node| copy.put_back(node));
        assert_lone_mark(relay, Some("replaced"));
        relay[0].call("markcomplete", json!([]));
        assert_lone_mark(relay, None);
    }
}

#[test]
fn the_files_from_before_any_call_show_a_loss_and_no_restore_makes_that_good() {
    let network = Network::start("--nodes 2 --builders 1");
    let (relay, home) = (&network[1..], network[1].entry.datadir.parent().unwrap());
    let paths = fs::read_dir(home).unwrap().map(|file| file.unwrap().path());
    let paths = paths.filter(|path| path.to_string_lossy().contains("node.key."));
    let files = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
    relay[0].accept([&payment(0, 1_000)]);
    packages(&relay[0], "backup");
    restart(relay, |node| {
        node.wipe();
        files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    });
    packages(&relay[0], "restore");
    assert_lone_mark(relay, Some("missing"));
}

#[test]
fn starts_that_cannot_be_written_down_accuse_nothing() {
    let network = Network::start("--nodes 2 --builders 1");
    let relay = &network[1..];
    relay[0].accept([&payment(0, 1_000)]);
    // No file can be renamed over a directory.
    let draft = relay[0].entry.datadir.join("runs.new");
    restart(relay, |_| fs::create_dir(&draft).unwrap());
    relay[0].accept([&payment(1, 1_000)]);
    restart(relay, |_| fs::remove_dir(&draft).unwrap());
    assert_lone_mark(relay, None);
}

impl Group {
    #[track_caller]
    fn assert_accused_until_marked(&self, loss: &str) {
        for _ in 0..2 {
            until("the marks", || self.members().iter().all(|member| mark(member) == loss));
            assert_eq!(code_of_unknown(&self.gateway), -28);
            assert_eq!(health(&self.gateway).0, 503);
            restart(self.members(), |_| ());
        }
        until("the marks", || self.members().iter().all(|member| mark(member) == loss));
        self.members().iter().for_each(|member| _ = member.call("markcomplete", json!([])));
        restart(self.members(), |_| ());
        self.until_healthy();
    }

    fn save_at_all(&self, coin: u32) {
        self.save([&payment(coin, 1_000)]);
        // An abandonment waits for every member.
        self.insist("abandonpackage", json!([id(&payment(998, 1_000))])).unwrap();
    }
}

#[test]
fn a_group_notices_only_what_all_its_members_have_lost() {
    let (group, mut copies) = (Group::start(), Vec::new());
    group.save_at_all(0);
    restart(group.members(), |member| copies.push(Copy::of(member, "old")));
    group.save_at_all(1);
    let put_back = |count| {
        let mut copies = copies.iter().take(count);
        restart(group.members(), |member| {
            copies.next().into_iter().for_each(|it| it.put_back(member))
        });
    };
    put_back(2);
    group.until_healthy();
    assert!(group.has(&payment(1, 1_000)));
    restart(&group.members()[..1], empty);
    group.until_healthy();

    put_back(3);
    group.assert_accused_until_marked("replaced");
    group.save_at_all(2);
    restart(group.members(), empty);
    group.assert_accused_until_marked("missing");
}
