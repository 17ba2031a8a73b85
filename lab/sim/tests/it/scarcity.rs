//! Hosts that are short of processor time or of bandwidth.
//!
//! Most of these runs have a twentieth of the peak's traffic, rescues included, on hosts that have a twentieth of what is scarce.

use std::time::Duration;

use ferro_sim::engine::Costs;
use ferro_sim::{Plan, Summary};
use rayon::prelude::*;

use crate::plan;

const THINNING: u32 = 20;

fn run(arguments: &str, costs: Costs) -> Summary {
    let plan = plan(&format!("{arguments} --tx-per-s 100"));
    let summary = ferro_sim::run(&Plan { costs, ..plan }, |_| ());
    println!("{summary}");
    summary
}

/// Each main loop has a hundredth of a core for its transactions, and gets through half of them.
#[test]
fn nodes_that_cannot_keep_up_with_the_traffic_deliver_payments_in_time() {
    let transaction = Costs::default().transaction * THINNING * 100;
    let costs = Costs { transaction, ..Costs::default() };
    let summary = run("peak --nodes 8 --builders 2 --seconds 40", costs);
    assert!(summary.passed());
}

/// In the first a payment was saved between two spells of late ticks, and then met a courier's narrow window.
/// In the others a quota grew so far that one delivery stalled its node.
#[test]
fn starved_nodes_deliver_in_time_with_other_seeds() {
    let transaction = Costs::default().transaction * THINNING * 100;
    for seed in [4, 20, 31] {
        let costs = Costs { transaction, ..Costs::default() };
        let arguments = format!("peak --nodes 8 --builders 2 --seconds 40 --seed {seed}");
        assert!(run(&arguments, costs).passed(), "{seed}");
    }
}

/// The builders have CPU for only half of the traffic.
#[test]
fn payments_reach_starved_builders_in_time_from_relays_that_are_not_starved() {
    let builders_transaction = Costs::default().transaction * THINNING * 100;
    let late = |seed| {
        let costs = Costs { builders_transaction, ..Costs::default() };
        run(&format!("peak --nodes 8 --builders 2 --seconds 40 --seed {seed}"), costs).late
    };
    assert!((9..=56u64).into_par_iter().all(|seed| late(seed) == 0));
}

/// One builder of six has half the packets that it needs for 15 s. Packages are timed from 30 s after that.
#[test]
fn builders_with_twice_the_packets_that_they_need_recover_from_a_squeeze() {
    let summary = crate::sim("squeeze --nodes 30 --builders 6 --seconds 10 --tx-per-s 10");
    println!("{summary}");
    let queueing = summary.figures["builders_queueing_over_a_second_at_the_end"];
    assert!(summary.figures["squeezed_builder_packets_dropped"] > 1_000.0, "nothing was squeezed");
    assert!(10 * summary.late < summary.eligible, "the builders have collapsed");
    assert!(queueing <= 3.0, "the overload has spread to most builders");
    assert!(summary.violations == 0 && summary.eligible > 200, "more than time was lost");
    assert!(summary.passed() && queueing == 0.0, "a builder has not recovered");
}

/// Pooling the packages that are timed would alone take each builder three times the CPU that it has.
#[test]
#[should_panic(expected = "known bug node-too-slow-for-its-own-work")]
fn builders_that_cannot_judge_even_the_best_packages_hold_them_in_time() {
    let costs = Costs { pool_change: Duration::from_millis(30), ..Costs::default() };
    let summary = run("peak --nodes 4 --builders 2 --seconds 20", costs);
    assert!(summary.late == 0, "known bug node-too-slow-for-its-own-work");
}

/// Two minutes of traffic must cross every link at once, in blocks that tie.
#[test]
#[should_panic(expected = "known bug slow-disk-or-stacked-faults-are-late")]
fn what_faults_have_piled_up_is_delivered_in_time() {
    let bits_per_s = Costs::default().bits_per_s / u64::from(THINNING);
    let costs = Costs { bits_per_s, ..Costs::default() };
    let summary = run("splits --nodes 7 --builders 3 --seconds 160 --seed 19", costs);
    assert!(summary.max_s.is_finite(), "something never arrived");
    assert!(summary.late == 0, "known bug slow-disk-or-stacked-faults-are-late");
}

/// Hostile couriers fill one builder's downlink, which has a sixth of the usual bandwidth.
/// Two in five packages are late.
#[test]
#[should_panic(expected = "known bug flood-fills-a-builder-s-downlink")]
fn packages_reach_a_builder_in_time_while_couriers_flood_its_downlink() {
    let costs = Costs { bits_per_s: Costs::default().bits_per_s / 6, ..Costs::default() };
    let plan = plan("hostile --nodes 8 --builders 2 --tx-per-s 40 --seconds 16");
    let summary = ferro_sim::run(&Plan { costs, ..plan }, |_| ());
    println!("{summary}");
    assert!(summary.max_s.is_finite(), "something never arrived");
    assert!(summary.late == 0, "known bug flood-fills-a-builder-s-downlink");
}
