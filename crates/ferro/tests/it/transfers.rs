//! Backups and restores account for every record, whatever its size and whatever happens to it.

use std::os::unix::fs::{MetadataExt, symlink};
use std::path::Path;
use std::process::{Command, Output};
use std::time::Duration;
use std::{fs, thread};

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_launcher::NodeEntry;
use serde_json::json;

use crate::gateway::{knows, until_healthy};
use crate::harness::*;
use crate::tap::{Gate, Tap};
use crate::tools;

/// What only the request for a later page of a backup has.
const LATER_PAGE: &str = r#""after":""#;

/// `verb` may be followed by flags.
fn packages(verb: &str, node: &NodeEntry, file: &Path) -> Output {
    let mut command = Command::new(program());
    command.arg("packages").args(verb.split(' '));
    command.args(["--url", &node.rpc, "--auth", &node.auth]).arg(file);
    command.output().unwrap()
}

#[track_caller]
fn succeed(verb: &str, node: &NodeEntry, file: &Path) {
    let output = packages(verb, node, file);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[track_caller]
fn complaint(verb: &str, node: &NodeEntry, file: &Path) -> String {
    let output = packages(verb, node, file);
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

fn count(node: &Node) -> u64 {
    node.call("listpackages", json!([{"brief": true, "limit": 1}]))["total"].as_u64().unwrap()
}

fn empty(node: &Node) {
    node.kill();
    node.wipe();
    node.start_anew();
}

/// More than a page of a listing holds, and than a request does in hex.
fn save_large_records(node: &Node) -> u64 {
    for coin in 0..200 {
        node.accept([&TxBuilder::new([Utxo::genesis(coin)]).pad(90_000).fee_sat(200_000).build()]);
    }
    200
}

#[test]
fn a_backup_and_a_restore_wait_for_a_node_that_is_not_ready() {
    let network = Network::start("--nodes 2 --builders 1");
    let (node, file) = (&network[1], network.dir().join("backup"));
    node.accept([&payment(0, 500)]);
    network[0].kill();
    for verb in ["backup", "restore"] {
        node.kill();
        if verb == "restore" {
            node.wipe();
        }
        node.spawn();
        node.until_it_is_not_ready();
        let tap = Tap::new(node, "POST", Duration::ZERO);
        thread::scope(|scope| {
            let transfer = scope.spawn(|| succeed(verb, &tap.entry, &file));
            until("a second try", || tap.count() > 1 || transfer.is_finished());
            node.call("assumeready", json!([0]));
        });
    }
    assert_eq!(count(node), 1);
}

#[test]
fn a_backup_fails_if_its_node_comes_back_empty_half_way() {
    let network = Network::start("--nodes 2 --builders 1");
    let (node, file, gate) = (&network[1], network.dir().join("backup"), Gate::default());
    let entry = gate.before(node, LATER_PAGE);
    save_large_records(node);
    succeed("backup", &entry, &file);
    let earlier = fs::read_to_string(&file).unwrap();
    gate.shut();
    let output = thread::scope(|scope| {
        let backup = scope.spawn(|| packages("backup", &entry, &file));
        until("the listing", || gate.count() > 0);
        empty(node);
        gate.open();
        backup.join().unwrap()
    });
    assert!(fs::read_to_string(&file).unwrap() == earlier);
    assert!(!output.status.success());
}

#[test]
fn a_backup_does_not_grow_with_the_bumps_that_are_made_while_it_runs() {
    let network = Network::solo();
    let (node, file, gate) = (&network[0], network.dir().join("backup"), Gate::default());
    let entry = gate.before(node, LATER_PAGE);
    // These pay the least, and so are on the last page.
    let (bumped, abandoned) = (payment(500, 200), payment(501, 200));
    let saved = save_large_records(node) + 2;
    [&bumped, &abandoned].into_iter().for_each(|tx| _ = node.accept([tx]));

    gate.shut();
    thread::scope(|scope| {
        scope.spawn(|| succeed("backup", &entry, &file));
        until("the first page", || gate.count() > 0);
        // The node forgets all but the last of these.
        (1..300).for_each(|count| _ = node.accept([&payment(500, 1_000 * count)]));
        node.call("abandonpackage", json!([id(&abandoned)]));
        gate.open();
    });
    assert_eq!(fs::read_to_string(&file).unwrap().lines().count() as u64, saved + 1);
    empty(node);
    succeed("restore", &node.entry, &file);
    assert!(knows(node, &bumped) && knows(node, &abandoned));
}

#[test]
fn a_backup_does_not_put_the_draft_of_another_in_place() {
    let network = Network::solo();
    let (node, file) = (&network[0], network.dir().join("backup"));
    let gates = [Gate::default(), Gate::default()];
    let entries = gates.each_ref().map(|gate| gate.before(node, "listpackages"));
    node.accept([&payment(0, 500)]);
    gates.iter().for_each(Gate::shut);
    let written = thread::scope(|scope| {
        let first = scope.spawn(|| packages("backup", &entries[0], &file));
        until("the first listing", || gates[0].count() > 0);
        let second = scope.spawn(|| packages("backup", &entries[1], &file));
        until("the second listing", || gates[1].count() > 0 || second.is_finished());
        gates[0].open();
        let written = first.join().unwrap().status.success().then(|| fs::read_to_string(&file));
        gates[1].open();
        written
    });
    assert!(written.unwrap().unwrap().ends_with("\n{\"entries\":1}\n"));
    // Another user may take the next.
    assert_eq!(file.with_extension("lock").metadata().unwrap().mode() & 0o044, 0o044);
}

#[test]
fn a_backup_replaces_only_its_own_and_only_while_the_node_has_lost_nothing() {
    let network = Network::start("--nodes 2 --builders 1");
    let (node, tx) = (&network[1], payment(0, 500));
    let [file, other] = ["backup", "other"].map(|name| network.dir().join(name));
    node.accept([&tx]);
    succeed("backup", &node.entry, &file);
    let earlier = fs::read_to_string(&file).unwrap();
    assert!(complaint("backup", &network[0].entry, &file).contains("another node"));

    node.kill();
    fs::remove_dir_all(node.entry.datadir.join("saved")).unwrap();
    node.start();
    node.accept([&payment(1, 500)]);
    assert!(complaint("backup", &node.entry, &file).contains("may lack"));
    assert_eq!(fs::read_to_string(&file).unwrap(), earlier);

    // No backup makes a node complete.
    succeed("backup", &node.entry, &other);
    for file in [&other, &file] {
        succeed("restore", &node.entry, file);
        assert_eq!(node.call("getstoreinfo", json!([]))["incomplete"], "missing");
    }
    assert!(knows(node, &tx));
    node.call("markcomplete", json!([]));
    succeed("backup", &node.entry, &file);

    // Earlier releases named no store.
    let earlier = format!("{}\n", node.call("listpackages", json!([]))["packages"][0]);
    fs::write(&file, &earlier).unwrap();
    for node in [&network[0], node] {
        assert!(complaint("backup", &node.entry, &file).contains("does not say whose"));
    }
    assert_eq!(fs::read_to_string(&file).unwrap(), earlier);
}

#[test]
fn a_restore_adds_nothing_to_its_own_node_and_to_another_only_if_that_is_empty_or_on_request() {
    let network = Network::start("--nodes 3 --builders 1");
    let (node, file) = (&network[1], network.dir().join("backup"));
    let [first, own] = [payment(0, 500), payment(1, 500)];
    node.accept([&first]);
    succeed("backup", &node.entry, &file);
    // The node forgets all but the last of these, and so that any has ended the first.
    (1..300).for_each(|count| _ = node.accept([&payment(0, 1_000 * count)]));
    succeed("restore", &node.entry, &file);
    assert!(!knows(node, &first));

    succeed("restore", &network[0].entry, &file);
    assert!(knows(&network[0], &first));
    network[2].accept([&own]);
    assert!(complaint("restore", &network[2].entry, &file).contains("--merge"));
    assert!(!knows(&network[2], &first));
    succeed("restore --merge", &network[2].entry, &file);
    assert!(knows(&network[2], &first) && knows(&network[2], &own));
}

#[test]
fn a_node_whose_whole_directory_is_put_back_takes_its_later_backup() {
    let network = Network::solo();
    let (node, tx) = (&network[0], payment(0, 500));
    let [file, copy] = ["backup", "copy"].map(|name| network.dir().join(name));
    node.accept([&payment(1, 500)]);
    node.kill();
    tools::output(tools::command("cp").arg("-r").args([&node.entry.datadir, &copy]));
    node.start();
    node.accept([&tx]);
    succeed("backup", &node.entry, &file);
    node.kill();
    fs::remove_dir_all(&node.entry.datadir).unwrap();
    fs::rename(copy, &node.entry.datadir).unwrap();
    node.start();
    succeed("restore", &node.entry, &file);
    assert!(knows(node, &tx));
}

#[test]
fn a_backup_opens_up_no_file_that_its_lock_leads_to() {
    let network = Network::solo();
    let [file, secret] = ["backup", "secret"].map(|name| network.dir().join(name));
    succeed("backup", &network[0].entry, &secret);
    symlink(&secret, file.with_extension("lock")).unwrap();
    succeed("backup", &network[0].entry, &file);
    assert_eq!(secret.metadata().unwrap().mode() & 0o077, 0);
}

#[test]
fn a_backup_leaves_a_link_alone() {
    let network = Network::solo();
    let [link, far] = ["backup", "far"].map(|name| network.dir().join(name));
    succeed("backup", &network[0].entry, &far);
    symlink(&far, &link).unwrap();
    assert!(!packages("backup", &network[0].entry, &link).status.success());
    assert!(link.is_symlink());
}

/// Replaces a ladder by a package, and abandons that. Returns the ladder's rungs.
fn end_a_ladder_and_its_bump(node: &Node) -> [Tx; 2] {
    let parent = commitment(900);
    let rungs = [1_000, 900_000].map(|fee_sat| bump(&parent, 901, fee_sat).build());
    node.call("submitladder", json!([hexes([&parent]), hexes(&rungs), 50]));
    let child = bump(&parent, 901, 5_000).build();
    node.accept([&parent, &child]);
    node.call("abandonpackage", json!([id(&child)]));
    rungs
}

/// The start of the record of this kind, which no other has.
fn head_of(node: &Node, kind: &str) -> String {
    let page = node.call("listpackages", json!([{"superseded": true}]));
    let mut entries = page["packages"].as_array().unwrap().iter();
    entries.find(|entry| entry["kind"] == kind).unwrap()["record"].as_str().unwrap()[..80]
        .to_owned()
}

#[test]
fn a_replaced_ladder_stays_ended_if_it_is_moved_and_its_bump_is_not() {
    let network = Network::start("--nodes 2 --builders 1");
    let (source, target, file) = (&network[0], &network[1], network.dir().join("backup"));
    let rungs = end_a_ladder_and_its_bump(source);
    let child = head_of(source, "package");
    // Earlier releases wrote ended records too, and the first did not mark them.
    let page = source.call("listpackages", json!([{"superseded": true}]));
    let lines = page["packages"].as_array().unwrap().iter().map(|entry| format!("{entry}\n"));
    fs::write(&file, String::from_iter(lines.filter(|line| !line.contains(&child)))).unwrap();
    assert!(!packages("restore", &target.entry, &file).status.success());
    assert_eq!(count(target), 1, "only the abandonment is taken");
    assert!(!knows(target, &rungs[0]));
}

#[test]
fn a_ladder_that_is_restored_to_an_emptied_node_climbs() {
    let network = Network::start("--nodes 2 --builders 1");
    let (node, file, parent) = (&network[1], network.dir().join("backup"), commitment(0));
    let rungs = [1_000, 9_000].map(|fee_sat| bump(&parent, 1, fee_sat).build());
    node.call("submitladder", json!([hexes([&parent]), hexes(&rungs), 50]));
    succeed("backup", &node.entry, &file);
    empty(node);
    succeed("restore", &node.entry, &file);
    until("the first rung", || node.holds([&rungs[0]]));
    network[0].mine_only([]);
    until("the climb", || node.holds([&rungs[1]]));
}

#[test]
fn a_backup_of_large_records_has_them_all_and_restores_them() {
    let network = Network::solo();
    let (node, file) = (&network[0], network.dir().join("backup"));
    let saved = save_large_records(node);
    succeed("backup", &node.entry, &file);
    empty(node);
    succeed("restore", &node.entry, &file);
    assert_eq!(count(node), saved);
}

#[test]
fn a_backup_has_a_package_for_each_channel_that_is_bumped_meanwhile() {
    let network = Network::solo();
    let (node, file, gate) = (&network[0], network.dir().join("backup"), Gate::default());
    let entry = gate.before(node, LATER_PAGE);
    save_large_records(node);
    [500, 502].iter().for_each(|coin| _ = node.accept(&rescue(*coin, coin + 1, 500)));
    // Before they are read, one is bumped once, and one until the node has forgotten it.
    gate.shut();
    thread::scope(|scope| {
        scope.spawn(|| succeed("backup", &entry, &file));
        until("the first page", || gate.count() > 0);
        node.accept(&rescue(500, 501, 9_000));
        (6..80).for_each(|fee| _ = node.accept(&rescue(502, 503, fee * 1_000)));
        gate.open();
    });
    empty(node);
    succeed("restore", &node.entry, &file);
    assert!(knows(node, &commitment(500)) && knows(node, &commitment(502)));
}

#[test]
fn a_restore_names_a_damaged_record_and_saves_the_others() {
    let network = Network::solo();
    let (node, file) = (&network[0], network.dir().join("backup"));
    let (damaged, sound) = (payment(0, 900), payment(1, 500));
    [&damaged, &sound].iter().for_each(|tx| _ = node.accept([*tx]));
    succeed("backup", &node.entry, &file);
    let mut text = fs::read(&file).unwrap();
    let end = String::from_utf8_lossy(&text).find(&hex(&damaged)).unwrap() + hex(&damaged).len();
    // The digit is in its witness.
    text[end - 100] = if text[end - 100] == b'0' { b'1' } else { b'0' };
    fs::write(&file, text).unwrap();
    empty(node);
    let output = packages("restore", &node.entry, &file);
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("checksum")
    );
    assert_eq!([&damaged, &sound].map(|tx| knows(node, tx)), [false, true]);
}

#[test]
fn a_refill_of_large_records_finishes() {
    let network = Network::start("--nodes 4 --builders 1 --group 3");
    let (member, gateway) = (&network[1], network.gateway(1.., 2));
    until_healthy(&gateway);
    let saved = save_large_records(&gateway);
    member.kill();
    member.wipe();
    member.start();
    until("the refill", || {
        let page = member.try_call("listpackages", json!([{"brief": true}]));
        page.is_ok_and(|page| page["total"] == saved)
    });
    until_healthy(&gateway);
}

/// Has `node` save a child of more undone ancestors than fit in a record, and returns the furthest.
fn save_huge_family(node: &Node) -> Vec<Tx> {
    let fund = |at| TxBuilder::new(vec![Utxo::genesis(at)]).fee_sat(200_000).pad(90_000).build();
    let funds = Vec::from_iter((0..100).map(fund));
    let payout = TxBuilder::new(Vec::from_iter(funds.iter().map(|tx| Utxo::of(tx, 0))));
    let payout = payout.fee_sat(50_000).build();
    let block = node.mine_only(funds.iter().chain([&payout]));
    node.accept([&child_of(&payout, 0, 1_000)]);
    node.call("invalidateblock", json!([block]));
    until("the ancestors", || {
        node.call("listpackages", json!([]))["packages"][0]["ancestors"].is_array()
    });
    funds
}

#[test]
fn a_backup_has_the_undone_ancestors_that_fit_in_no_record() {
    let network = Network::solo();
    let (node, file) = (&network[0], network.dir().join("backup"));
    let funds = save_huge_family(node);
    succeed("backup", &node.entry, &file);
    empty(node);
    succeed("restore", &node.entry, &file);
    until("the ancestors to be pooled", || node.holds(&funds));
}

#[test]
fn a_backup_through_a_gateway_has_the_ancestors_too() {
    let network = Network::solo();
    let (node, file) = (&network[0], network.dir().join("backup"));
    let funds = save_huge_family(node);
    let gateway = network.gateway_with_patience(std::slice::from_ref(&node.entry), 1, 10_000);
    until_healthy(&gateway);
    succeed("backup", &gateway.entry, &file);
    gateway.kill();
    empty(node);
    succeed("restore", &node.entry, &file);
    until("the ancestors to be pooled", || node.holds(&funds));
}
