//! A node whose saved packages have been damaged, deleted or swapped.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_rpc::client::CallError;
use ferro_store::DataDir;
use serde_json::{Value, json};

use crate::harness::*;
use crate::watching::Events;

const SEGMENT: &str = "saved/0000000000000000.segment";

fn saved(node: &Node) -> PathBuf {
    node.entry.datadir.join("saved")
}

/// Writes into the files that are there, as `cp` does.
fn copy_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

fn flip_a_bit_of(tx: &Tx, node: &Node) {
    let path = node.entry.datadir.join(SEGMENT);
    let bytes = fs::read(&path).unwrap();
    let at = bytes.windows(tx.bytes().len()).position(|bytes| bytes == tx.bytes()).unwrap();
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();
}

fn with_three_payments() -> (Network, [Tx; 3]) {
    let (network, txs) = (Network::solo(), [0, 1, 2].map(|coin| payment(coin, 1_000)));
    txs.iter().for_each(|tx| _ = network[0].accept([tx]));
    (network, txs)
}

fn store(node: &Node) -> Value {
    node.call("getstoreinfo", json!([]))
}

/// Checks all that a client sees of the mark. `unknown` has no record.
#[track_caller]
fn assert_mark(node: &Node, loss: Option<&str>, unknown: &Tx) {
    let (status, code) = if loss.is_some() { (503, -28) } else { (200, -5) };
    assert_eq!(store(node)["incomplete"], json!(loss));
    assert_eq!(node.http_as_stranger("GET /health", "", "").status, status);
    for method in ["getpackagestatus", "abandonpackage"] {
        assert_eq!(node.error(method, json!([id(unknown)])).code, code, "{method}");
    }
}

#[test]
fn a_damaged_record_does_not_end_a_start() {
    let (network, txs) = with_three_payments();
    let (node, before) = (&network[0], store(&network[0]));
    assert_mark(node, None, &payment(9, 1_000));
    node.kill();
    flip_a_bit_of(&txs[1], node);
    for _ in 0..2 {
        node.start();
        until("the intact packages", || node.holds([&txs[0], &txs[2]]));
        assert_mark(node, Some("damaged"), &txs[1]);
        assert_eq!(node.status(&txs[0])["state"], "pooled");
        node.kill();
    }

    node.start();
    node.call("markcomplete", json!([]));
    assert_mark(node, None, &txs[1]);
    node.accept([&txs[1]]);
    node.kill();
    node.start();
    until("every package", || node.holds(&txs));
    assert_eq!(store(node), before);
}

#[test]
fn a_damaged_store_on_a_full_disk_is_offered_as_it_lies() {
    let (network, txs) = with_three_payments();
    let node = &network[0];
    node.kill();
    flip_a_bit_of(&txs[1], node);
    node.spawn_after("ulimit -f 0");
    until("the intact packages", || node.answers() && node.holds([&txs[0], &txs[2]]));
    assert_mark(node, Some("damaged"), &txs[1]);
    node.refuse("storage-failed", [&txs[1]]);

    node.kill();
    node.start();
    assert_mark(node, Some("damaged"), &txs[1]);
    node.accept([&txs[1]]);
    until("every package", || node.holds(&txs));
}

#[test]
fn a_node_that_has_lost_its_store_denies_nothing_and_goes_on_saving() {
    // Earlier releases did not write the files that identify it.
    for is_upgrade in [false, true] {
        let (network, txs) = with_three_payments();
        let (node, before) = (&network[0], store(&network[0]));
        node.kill();
        fs::remove_dir_all(saved(node)).unwrap();
        for file in ["store", "store-id"].iter().filter(|_| is_upgrade) {
            fs::remove_file(node.entry.datadir.join(file)).unwrap();
            node.forget_its_past();
        }
        node.start();
        node.accept([&txs[1]]);
        assert_mark(node, Some("missing"), &txs[0]);
        assert_eq!(store(node)["id"] == before["id"], !is_upgrade);
    }
}

#[test]
fn a_store_keeps_its_id_if_either_copy_is_damaged_or_gone() {
    let (network, txs) = with_three_payments();
    let (node, before) = (&network[0], store(&network[0]));
    let faults: [&dyn Fn(PathBuf); 2] =
        [&|file| fs::write(file, [7; 50]).unwrap(), &|file| fs::remove_file(file).unwrap()];
    for fault in faults {
        for (file, loss) in [("store", Some("damaged")), ("store-id", None)] {
            node.kill();
            fault(node.entry.datadir.join(file));
            node.start();
            assert_eq!(store(node), json!({"id": before["id"], "incomplete": loss}), "{file}");
            node.call("markcomplete", json!([]));
            // The mark is cleared on the disk before any later write ends.
            node.accept([&txs[0]]);
        }
    }
}

/// Not even root can open a directory as a file.
#[test]
fn a_file_that_cannot_be_opened_does_not_end_a_start_and_is_taken_back_later() {
    let (network, txs) = with_three_payments();
    let (node, later) = (&network[0], payment(5, 1_000));
    let (segment, away) = (node.entry.datadir.join(SEGMENT), network.dir().join("away"));
    for file in [saved(node).join("logged"), segment.clone()] {
        assert_mark(node, None, &later);
        node.kill();
        fs::rename(&file, &away).and_then(|()| fs::create_dir(&file)).unwrap();
        node.start();
    }
    assert_mark(node, Some("damaged"), &txs[0]);
    node.accept([&later]);

    node.kill();
    let unread = segment.with_added_extension("unread");
    fs::remove_dir(&unread).and_then(|()| fs::rename(&away, &unread)).unwrap();
    node.start();
    until("every package", || node.holds(&txs) && node.holds([&later]));
}

/// Memory has the pooled record, but not the confirmed one.
#[test]
fn a_running_node_that_meets_damage_goes_on_saving_and_writes_again_what_it_can() {
    let (network, txs) = with_three_payments();
    let (node, later, [confirmed, pooled, intact]) = (&network[0], payment(5, 1_000), &txs);
    node.mine_only([confirmed]);
    until("the confirmation", || node.status(confirmed)["state"] == "confirmed");
    let mut events = Events::open(node, "", None);
    flip_a_bit_of(confirmed, node);
    flip_a_bit_of(pooled, node);
    // This reads every record.
    _ = node.try_call("listpackages", json!([]));
    assert_eq!(node.http_as_stranger("GET /health", "", "").status, 503);
    node.accept([&later]);
    until("the damaged file to be left", || {
        let health = node.http("GET /health", "", "").json();
        health["warnings"] == json!(["the saved records are incomplete"])
    });
    assert_mark(node, Some("damaged"), confirmed);
    assert_eq!(node.call("listpackages", json!([]))["total"], 3);
    events.next("missed");

    node.kill();
    node.start();
    assert_mark(node, Some("damaged"), confirmed);
    until("every open package", || node.holds([pooled, intact, &later]));
}

#[test]
fn a_new_directory_has_a_new_id_and_no_mark() {
    let (network, txs) = with_three_payments();
    let (node, before) = (&network[0], store(&network[0]));
    node.kill();
    node.wipe();
    node.spawn();
    until("the start", || node.try_call("getstoreinfo", json!([])).is_ok());
    assert!(store(node)["id"] != before["id"] && store(node)["incomplete"].is_null());
    assert!(node.try_call("getpackagestatus", json!([id(&txs[0])])).is_err());
}

#[test]
fn an_older_copy_or_another_node_s_store_is_not_taken_for_the_whole() {
    let ((network, _), (other, _)) = (with_three_payments(), with_three_payments());
    let (node, older, last) = (&network[0], network.dir().join("older"), payment(5, 1_000));
    copy_files(&saved(node), &older);
    (10..20).for_each(|coin| _ = other[0].accept([&payment(coin, 1_000)]));
    for copy in [older, saved(&other[0])] {
        node.call("markcomplete", json!([]));
        node.accept([&last]);
        node.kill();
        fs::remove_dir_all(saved(node)).unwrap();
        copy_files(&copy, &saved(node));
        node.start();
        assert_mark(node, Some("replaced"), &last);
    }
}

#[test]
fn a_node_acknowledges_nothing_once_a_copy_is_written_over_its_store() {
    let (network, txs) = with_three_payments();
    let (node, older, last) = (&network[0], network.dir().join("older"), payment(5, 1_000));
    copy_files(&saved(node), &older);
    node.accept([&last]);
    copy_files(&older, &saved(node));
    until("it to notice unasked", || node.http_as_stranger("GET /health", "", "").status == 503);
    node.refuse("storage-failed", [&payment(6, 1_000)]);
    node.kill();
    node.start();
    assert_mark(node, Some("replaced"), &last);
    until("what the copy had", || node.holds(&txs));
}

#[test]
fn a_directory_of_a_later_release_is_refused_and_left_alone() {
    let (network, txs) = with_three_payments();
    let node = &network[0];
    node.kill();
    DataDir::lock(&node.entry.datadir).unwrap().remember("format", b"ferro data 99\n").unwrap();
    flip_a_bit_of(&txs[0], node);
    let before = fs::read(node.entry.datadir.join(SEGMENT)).unwrap();
    let (program, args) = node.entry.command.split_first().unwrap();
    for flags in [&[][..], &["--salvage"]] {
        let refused = Command::new(program).args(args).args(flags).output().unwrap();
        let error = String::from_utf8(refused.stderr).unwrap();
        assert!(!refused.status.success() && error.contains("\"ferro data 99\""), "{error}");
    }
    assert!(fs::read(node.entry.datadir.join(SEGMENT)).unwrap() == before);
}

/// Every deletion comes after the damage, so all that these calls have ended is on the disk again.
#[test]
fn a_salvage_revives_nothing_whose_ending_is_intact() {
    let (network, txs) = with_three_payments();
    let node = &network[0];
    let parent = TxBuilder::new([Utxo::genesis(10)]).fee_sat(0).outputs(2).anchor().build();
    let paying = |fee_sat| {
        TxBuilder::new([Utxo::anchor_of(&parent), Utxo::genesis(11)]).fee_sat(fee_sat).build()
    };
    let ([first, second, third], claim) =
        ([2_000, 4_000, 8_000].map(paying), child_of(&parent, 1, 3_000));
    node.accept([&parent, &first, &claim]);
    for bump in [&second, &third, &third] {
        node.accept([&parent, bump]);
    }
    node.accept([&txs[2]]);
    node.call("abandonpackage", json!([id(&txs[2])]));
    node.call("stop", json!([]));
    node.until_gone();
    flip_a_bit_of(&txs[0], node);

    node.start();
    until("the live records", || node.holds([&txs[1], &parent, &third, &claim]));
    assert_eq!(node.pool().len(), 4);
    for ended in [&first, &second, &txs[2]] {
        assert_mark(node, Some("damaged"), ended);
    }
}

#[test]
fn a_member_of_a_group_is_refilled_by_the_others() {
    let network = Network::start("--nodes 4 --builders 1 --group 3");
    let (gateway, txs) = (network.gateway(1.., 2), [0, 1, 2].map(|coin| payment(coin, 1_000)));
    txs.iter().for_each(|tx| _ = gateway.accept([tx]));
    gateway.call("abandonpackage", json!([id(&txs[2])]));
    let faults: [&dyn Fn(&Node); 2] =
        [&|node| flip_a_bit_of(&txs[1], node), &|node| fs::remove_dir_all(saved(node)).unwrap()];
    for (member, fault) in network[1..].iter().zip(faults) {
        member.call("stop", json!([]));
        member.until_gone();
        fault(member);
        member.start();
        until("the refill", || store(member)["incomplete"].is_null());
        until("its records", || {
            let state = |tx| member.try_call("getpackagestatus", json!([id(tx)]));
            matches!(txs.each_ref().map(state), [Ok(_), Ok(_), Err(CallError::Rpc(error))] if error.code == -5)
        });
    }
}

#[test]
fn a_running_member_that_meets_damage_is_refilled_too() {
    let network = Network::start("--nodes 4 --builders 1 --group 3");
    let (gateway, txs) = (network.gateway(1.., 2), [0, 1].map(|coin| payment(coin, 1_000)));
    txs.iter().for_each(|tx| _ = gateway.accept([tx]));
    network.mine(1);
    let (member, lost) = (&network[1], &txs[0]);
    let is_confirmed = || {
        let status = member.try_call("getpackagestatus", json!([id(lost)]));
        status.is_ok_and(|status| status["state"] == "confirmed")
    };
    let segment = member.entry.datadir.join(SEGMENT);
    until("the confirmation", is_confirmed);
    until("the write", || {
        fs::read(&segment).unwrap().windows(lost.bytes().len()).any(|bytes| bytes == lost.bytes())
    });
    flip_a_bit_of(lost, member);
    until("the refill", || is_confirmed() && !segment.exists());
    until("the mark to go", || {
        let info = member.try_call("getstoreinfo", json!([]));
        info.is_ok_and(|info| info["incomplete"].is_null())
    });
}
