//! Promise 3 and the deadlines. Nodes 0 and 1 are builders, and the wallet's node is 2.

use bitcoin::consensus::encode::serialize_hex;
use bitcoin::{Transaction, Txid};
use ferro_check::{Check, Expected, Report};
use serde_json::{Value, json};

use crate::story::{
    COIN_SAT, SECOND, block, disk_lost, genesis, hash, judge_files, refused, spend, tip,
};

const HOME: usize = 2;

#[derive(Default)]
struct Run(Vec<Value>);

impl Run {
    /// Sends an eligible payment on time, which must confirm within three blocks.
    fn send(&mut self, id: u32, at_us: u64) -> &mut Self {
        let submission = json!({
            "id": id, "txs": [serialize_hex(&payment(id))], "eligible": true,
            "scheduled_us": at_us, "deadline_blocks": 3,
        });
        self.add(json!({"sent": {"at_us": at_us, "submission": submission}}))
    }

    fn answer(&mut self, id: u32, at_us: u64, node: usize, reply: Value) -> &mut Self {
        self.add(json!({"answered": {"at_us": at_us, "id": id, "node": node, "reply": reply}}))
    }

    fn save(&mut self, id: u32, at_us: u64) -> &mut Self {
        self.send(id, at_us).answer(id, at_us + 1, HOME, json!(txid(id)))
    }

    fn arrive(&mut self, id: u32, at_us: u64) -> &mut Self {
        self.add(json!({"arrived": {"at_us": at_us, "id": id}}))
    }

    fn fault(&mut self, kind: &str, nodes: &[usize], side: &[usize], s: [u64; 2]) -> &mut Self {
        let [from_us, until_us] = s.map(|s| s * SECOND);
        self.add(json!({"fault": {
            "kind": kind, "nodes": nodes, "side": side, "from_us": from_us, "until_us": until_us,
        }}))
    }

    fn split(&mut self, side: &[usize], seconds: [u64; 2]) -> &mut Self {
        self.fault("partition", &[], side, seconds)
    }

    fn kill(&mut self, node: usize, seconds: [u64; 2]) -> &mut Self {
        for (s, running) in seconds.into_iter().zip([false, true]) {
            self.add(json!({"liveness": {"at_us": s * SECOND, "node": node, "running": running}}));
        }
        self.fault("kill", &[node], &[], seconds)
    }

    /// A block a second from `builder`, of which the last holds payment 0.
    fn confirm_in_block(&mut self, last: u8, builder: usize) -> &mut Self {
        for height in 1..=last {
            let txids = if height == last { vec![txid(0)] } else { Vec::new() };
            self.add(block(height, height - 1, height, &txids));
            self.add(tip(u64::from(height) * SECOND, builder, height));
        }
        self
    }

    fn add(&mut self, line: Value) -> &mut Self {
        self.0.push(line);
        self
    }

    fn judge(&self) -> Report {
        let setup = json!({"unix_us": 7, "builders": 2, "height": 0});
        judge_files(&[[&setup]
            .into_iter()
            .chain(&self.0)
            .map(|line| format!("{line}\n"))
            .collect()])
    }

    #[track_caller]
    fn fails(&self, names: &[&str]) -> Report {
        let report = self.judge();
        assert_eq!(report.failures().collect::<Vec<_>>(), names, "{report}");
        report
    }
}

fn payment(id: u32) -> Transaction {
    spend(&[genesis(id)], COIN_SAT - 1_000)
}

fn txid(id: u32) -> Txid {
    payment(id).compute_txid()
}

/// One package, saved at once, that arrives after this many seconds.
fn arriving_at(seconds: u64) -> Run {
    let mut run = Run::default();
    run.save(0, 0).arrive(0, seconds * SECOND);
    run
}

const LATE: &[&str] = &["delivery/late"];

/// An earlier judge skipped whatever was refused, and found nothing wrong with this record.
#[test]
fn a_record_in_which_384_of_396_eligible_packages_are_refused() {
    let mut run = Run::default();
    for id in 0..12 {
        run.save(id, 0).arrive(id, SECOND);
    }
    for id in 12..396 {
        run.send(id, 0).answer(id, 1, HOME, refused("mempool min fee not met", &[], Some(1)));
    }
    let delivery = &run.fails(&["delivery/refused"]).findings[&Check::Delivery];
    assert_eq!((delivery.broken, delivery.skipped, delivery.judged), (384, 0, 396));
}

/// An earlier judge began the ten seconds again after any fault, and flagged 108 of 1,741.
#[test]
fn a_record_in_which_every_arrival_is_delayed_by_15_seconds() {
    let record = |delay_us: u64| {
        let mut run = Run::default();
        for id in 0..1_741 {
            let at_us = u64::from(id) * 60 * SECOND / 1_741;
            run.save(id, at_us).arrive(id, at_us + SECOND / 10 + delay_us);
        }
        // Some fault is in force at nearly every moment, and a split for 4 s of every 20.
        for s in (0..80).step_by(20) {
            run.kill(0, [s, s + 3]).fault("packet-loss", &[], &[], [s + 3, s + 9]);
            run.kill(3, [s + 6, s + 12]).split(&[0, 3], [s + 12, s + 16]).kill(1, [s + 17, s + 19]);
        }
        run
    };
    record(0).fails(&[]);
    assert_eq!(record(15 * SECOND).fails(LATE).findings[&Check::Delivery].broken, 1_741);
}

#[test]
fn the_ten_seconds_run_from_the_scheduled_time() {
    arriving_at(10).fails(&[]);
    let mut run = Run::default();
    run.save(0, 5 * SECOND).arrive(0, 11 * SECOND).fails(&[]);
    run.0[0]["sent"]["submission"]["scheduled_us"] = json!(0);
    run.fails(LATE);
}

#[test]
fn a_split_stops_the_clock_and_does_not_restart_it() {
    let report = arriving_at(15).split(&[0], [6, 11]).fails(&[]);
    let timing = report.timing.unwrap();
    assert_eq!((timing.never_cut_off, timing.late_while_cut_off["partition"]), (0, 1));
    arriving_at(16).split(&[0], [6, 11]).fails(LATE);
    arriving_at(13).split(&[0], [3, 4]).split(&[1], [9, 10]).fails(LATE);
}

#[test]
fn a_fault_that_does_not_cut_the_package_off_excuses_nothing() {
    let faults: [fn(&mut Run) -> &mut Run; 7] = [
        |run| run.kill(0, [0, 11]),
        |run| run.kill(3, [0, 11]),
        |run| run.split(&[3], [0, 11]),
        |run| run.split(&[0], [0, 11]).kill(0, [0, 11]),
        |run| run.fault("packet-loss", &[], &[], [0, 11]),
        |run| run.fault("full-disk", &[HOME], &[], [0, 11]),
        |run| run.kill(HOME, [0, 11]),
    ];
    for fault in faults {
        assert_eq!(fault(&mut arriving_at(11)).fails(LATE).timing.unwrap().never_cut_off, 1);
    }
    arriving_at(11).kill(0, [0, 5]).kill(1, [4, 9]).fails(&[]);
}

#[test]
fn a_wallet_that_turns_to_another_node_is_cut_off_only_where_that_node_is() {
    let turning_to = |node| {
        let mut run = arriving_at(20);
        run.split(&[HOME, 4], [0, 20]).kill(HOME, [5, 19]);
        run.answer(0, 6 * SECOND, node, json!(txid(0)));
        run
    };
    turning_to(4).fails(&[]);
    assert_eq!(turning_to(3).fails(LATE).timing.unwrap().slowest_ms, 15_000);
}

#[test]
fn a_package_that_never_arrives_is_never_excused() {
    let never = &["delivery/never"];
    Run::default().save(0, 0).split(&[0], [0, 100]).fails(never);
    Run::default().save(0, 0).kill(HOME, [1, 21]).add(disk_lost(HOME, 0)).fails(never);
}

#[test]
fn a_full_disk_sends_the_wallet_on_with_its_clock_running() {
    let meeting_a_full_disk = |full: usize, arrival_s: u64| {
        let mut run = Run::default();
        run.send(0, 0).answer(0, 1, HOME, refused("storage-failed", &[], None));
        run.answer(0, SECOND, 3, json!(txid(0))).arrive(0, arrival_s * SECOND);
        run.fault("full-disk", &[full], &[], [0, 20]);
        run
    };
    meeting_a_full_disk(HOME, 10).fails(&[]);
    meeting_a_full_disk(HOME, 11).fails(LATE);
    meeting_a_full_disk(0, 10).fails(&["replies"]);
}

#[test]
fn a_missed_deadline_is_explained_only_by_blocks_that_the_package_could_not_reach() {
    let missed = &["rescues/passed-over"];
    arriving_at(1).confirm_in_block(3, 0).fails(&[]);
    arriving_at(1).confirm_in_block(4, 0).fails(missed);
    arriving_at(1).confirm_in_block(4, 0).kill(1, [0, 9]).fails(missed);

    let report = arriving_at(9).confirm_in_block(6, 0).split(&[0], [0, 4]).fails(&[]);
    assert_eq!(report.timing.unwrap().missed_while_cut_off["partition"], 1);
    // Three blocks after the split left it out too, or the split left it with their builder.
    arriving_at(9).confirm_in_block(7, 0).split(&[0], [0, 4]).fails(missed);
    arriving_at(9).confirm_in_block(6, 0).split(&[1], [0, 4]).fails(missed);
}

#[test]
fn blocks_that_a_fault_ordered_are_no_excuse_but_have_a_name_of_their_own() {
    let ordered = json!({"mined": {"at_us": 3 * SECOND, "node": 0, "hash": hash(3)}});
    // The package was sent at the start, so a split decides how long its way had been clear.
    for (arrival_s, cut_off_s, name) in
        [(4, 1, "rescues/outrun"), (2, 1, "rescues/passed-over"), (4, 0, "rescues/passed-over")]
    {
        let mut run = arriving_at(arrival_s);
        run.confirm_in_block(4, 0).split(&[0], [0, cut_off_s]).add(ordered.clone()).fails(&[name]);
    }
}

#[test]
fn a_builder_that_was_in_reach_all_along_outruns_nothing() {
    let ordered = json!({"mined": {"at_us": 3 * SECOND, "node": 0, "hash": hash(3)}});
    let mut run = arriving_at(4);
    run.confirm_in_block(4, 0).split(&[1], [0, 2]).add(ordered).fails(&["rescues/passed-over"]);
}

#[test]
fn nor_is_a_builder_that_has_just_restarted() {
    arriving_at(0).confirm_in_block(4, 0).kill(0, [1, 2]).fails(&["rescues/restarted-builder"]);
}

#[test]
fn a_rescue_that_never_confirms_misses_its_deadline_once_that_has_come() {
    for (blocks, names) in [(2, &[][..]), (3, &["rescues/passed-over"])] {
        let mut run = arriving_at(1);
        (1..=blocks).for_each(|height| _ = run.add(block(height, height - 1, height, &[])));
        run.add(json!({"tip": {"at_us": SECOND, "node": 0, "hash": hash(blocks)}})).fails(names);
    }
}

#[test]
fn whatever_the_measurement_counts_must_be_accounted_for() {
    for (late, deadlines_missed, violations, names) in [
        (1, 0, &[][..], &[][..]),
        (2, 0, &[], &["gates"]),
        (1, 1, &[], &["gates"]),
        (1, 0, &["1 × TipsDisagree"], &["gates"]),
    ] {
        let measured =
            json!({"late": late, "deadlines_missed": deadlines_missed, "violations": violations});
        arriving_at(15).split(&[0], [0, 14]).add(json!({"measured": measured})).fails(names);
    }
}

#[test]
fn expecting_one_failure_hides_no_other_and_shows_when_it_stops() {
    let expected =
        Expected::parse("# Known.\n\ndelivery/late  slow\ngates  slow\nreplies  slow\n").unwrap();
    let report = arriving_at(11).save(1, 0).judge();
    assert_eq!(expected.unexpected(&report), ["delivery/never"]);
    assert!(expected.outcomes(&report).eq([("delivery/late", true), ("replies", false)]));
    assert!(Expected::parse("delivery/late").is_err() && Expected::parse("speed slow").is_err());
}

#[test]
fn an_empty_history_does_not_pass() {
    let report = Run::default().judge();
    assert!(report.is_empty() && !report.to_string().contains("No promise was broken"));
}
