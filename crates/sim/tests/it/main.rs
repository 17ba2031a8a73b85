//! Every scenario, small; that a seed replays; and that the checks catch planted faults.

use clap::{Parser, ValueEnum};
use ferro_lab::attack::{Aim, Kind};
use ferro_sim::{Plan, Scenario, Summary};
use rayon::prelude::*;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    plan: Plan,
}

/// Runs what `ferro sim` would, given these arguments.
fn sim(arguments: &str) -> Summary {
    let Command { plan } = Command::parse_from(["sim"].into_iter().chain(arguments.split(' ')));
    ferro_sim::run(&plan, |_| ())
}

fn assert_passes(arguments: &str) -> Summary {
    let summary = sim(arguments);
    assert!(summary.passed(), "ferro sim {arguments}\n{summary}");
    summary
}

fn assert_reports(arguments: &str, fault: &str) {
    let summary = sim(arguments);
    let is_reported = summary.examples.iter().any(|example| example.contains(fault));
    assert!(is_reported, "ferro sim {arguments}\n{summary}");
}

#[test]
fn every_scenario_keeps_the_promises_with_and_without_the_courier() {
    let tested_apart = [Scenario::Faults, Scenario::Hostile, Scenario::SplitPools];
    let scenarios = Scenario::value_variants().iter().filter(|it| !tested_apart.contains(it));
    let names: Vec<_> = scenarios.filter_map(Scenario::to_possible_value).collect();
    let runs =
        names.par_iter().flat_map(|name| [(name.get_name(), "on"), (name.get_name(), "off")]);
    runs.filter(|run| *run != ("islands", "off")).for_each(|(name, courier)| {
        let size = "--nodes 24 --seconds 14 --tx-per-s 40";
        assert!(assert_passes(&format!("{name} {size} --courier {courier}")).eligible > 200);
    });
}

/// The node is not expected to withstand these yet: `hostile` and `split-pools` are known failures.
#[test]
fn the_attacks_that_need_no_socket_all_strike() {
    let size = "--nodes 8 --builders 2 --seconds 8 --block-interval 3 --tx-per-s 10";
    let runs = ["hostile", "split-pools --pool-vbytes 2000000"];
    let counts: Vec<_> =
        runs.par_iter().map(|run| sim(&format!("{run} {size}")).attackers).collect();
    for kind in Kind::value_variants().iter().filter(|it| it.is_crowd() && !it.needs_sockets()) {
        let scenario = usize::from(kind.aim() == Aim::Everyone);
        assert!(counts[scenario].of(kind.evidence()) > 0, "{kind:?}: {:?}", counts[scenario]);
    }
}

#[test]
fn nothing_leaves_an_island_without_the_courier() {
    assert!(sim("islands --nodes 24 --seconds 4 --tx-per-s 40 --courier off").late > 10);
}

#[test]
fn a_healed_network_agrees_and_has_lost_nothing() {
    for seed in 1..=12 {
        assert_passes(&format!("faults --nodes 12 --seed {seed}"));
    }
}

#[test]
fn pools_may_differ_behind_a_floor_that_is_still_raised() {
    assert_passes("faults --nodes 16 --seed 52338");
}

#[test]
fn what_one_of_two_or_three_equal_branches_confirmed_reaches_the_others_builders() {
    (1..=6).into_par_iter().for_each(|seed| {
        let blocks = ["30000000 --courier off", "20000 --courier on"][seed / 2 % 2];
        let size = "--nodes 12 --builders 3 --outbound 3 --tx-per-s 40";
        assert_passes(&format!("splits {size} --block-vbytes {blocks} --seed {seed}"));
    });
}

#[test]
fn a_seed_replays_on_any_number_of_threads() {
    let digest = |threads, seed| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        let arguments =
            format!("bumps --nodes 80 --seconds 2 --block-interval 2 --tx-per-s 30 --seed {seed}");
        pool.install(|| sim(&arguments).digest)
    };
    let first = digest(1, 1);
    assert_eq!(digest(3, 1), first);
    assert_ne!(digest(3, 2), first);
}

#[test]
fn a_replacement_that_does_not_pay_is_caught() {
    assert_reports(
        "bumps --nodes 12 --seconds 2 --tx-per-s 10 --plant free-replacement",
        "promise 2",
    );
}

#[test]
fn a_disk_that_keeps_nothing_is_caught() {
    let is_caught = |seed| {
        let summary = sim(&format!("faults --nodes 6 --seed {seed} --plant lying-disk"));
        summary.examples.iter().any(|example| example.contains("promise 4"))
    };
    assert!((1..=12).any(is_caught));
}

#[test]
fn waiting_on_a_withholder_makes_packages_late() {
    // Whether a builder depends on a silent peer goes by the graph, so several graphs are tried.
    let late_when_planted = |seed| {
        let size = "--nodes 24 --seconds 5 --tx-per-s 20";
        let arguments = format!("withhold {size} --courier off --seed {seed}");
        assert_passes(&arguments);
        sim(&format!("{arguments} --plant patience")).late
    };
    assert!((1..=4).map(late_when_planted).sum::<usize>() > 0);
}

#[test]
fn a_cycled_rescue_that_does_not_come_back_is_late() {
    let arguments = "pins --nodes 12 --seconds 10 --tx-per-s 10 --plant no-restoration";
    assert!(sim(arguments).late > 0);
}
