//! Every planted fault fails every scenario that claims to cover it.

use std::time::Duration;

use clap::ValueEnum;
use ferro_sim::engine::Costs;
use ferro_sim::{Plan, Planted, Scenario, Summary};
use rayon::prelude::*;

use crate::{assert_passes, name_of, plan, sim};

/// `FERRO_SEEDS` asks for more.
const SEEDS: u64 = 3;

#[test]
fn every_plant_fails_every_scenario_that_claims_to_cover_it() {
    let seeds = std::env::var("FERRO_SEEDS").map_or(SEEDS, |text| text.parse().expect("a number"));
    let runs: Vec<(Scenario, u64)> = (Scenario::value_variants().iter())
        .flat_map(|scenario| (1..=seeds).map(|seed| (*scenario, seed)))
        .collect();
    runs.into_par_iter().for_each(|(scenario, seed)| {
        let arguments = format!("{} {} --seed {seed}", name_of(&scenario), size_of(scenario));
        let is_claimed = |plant: &&Planted| plant.covered_by().contains(&scenario);
        let plants: Vec<_> = Planted::value_variants().iter().filter(is_claimed).collect();
        if !plants.is_empty() {
            // A failure proves nothing unless the same run passes with nothing planted.
            assert_passes(&arguments);
        }
        plants.into_par_iter().for_each(|plant| {
            let arguments = format!("{arguments} --plant {}", name_of(plant));
            let summary = sim(&arguments);
            let is_caught = !summary.passed() && shows(*plant, &summary);
            assert!(is_caught, "not caught: ferro sim {arguments}\n{summary}");
        });
    });
}

fn size_of(scenario: Scenario) -> &'static str {
    match scenario {
        Scenario::Faults => "--nodes 6",
        Scenario::Bumps => "--nodes 12 --seconds 2 --tx-per-s 10",
        Scenario::Hostile => "--nodes 12 --seconds 8 --tx-per-s 20",
        Scenario::Everything => "--nodes 24 --seconds 8 --tx-per-s 20 --exits-per-s 20",
        _ => "--nodes 24 --seconds 8 --tx-per-s 20",
    }
}

#[test]
fn patience_loses_every_payment_that_a_silent_relay_offers_first() {
    (1..=SEEDS).into_par_iter().for_each(|seed| {
        let size = size_of(Scenario::Withhold);
        let summary = sim(&format!("withhold {size} --seed {seed} --plant patience"));
        assert!(summary.contested["offered first by a silent relay"].p50_s > 10.0, "{summary}");
    });
}

/// `faults` excuses wrong answers, and the ledger only counts the calls that have none.
#[test]
fn a_call_that_hangs_fails_even_a_run_with_faults() {
    let costs = Costs { sync: Duration::from_secs(20), ..Costs::default() };
    let summary = ferro_sim::run(&Plan { costs, ..plan("faults --nodes 6") }, |_| ());
    assert!(
        summary.examples.iter().any(|example| example.contains("has had no reply")),
        "{summary}"
    );
}

/// Whether the run failed in the way that this fault should make it.
fn shows(plant: Planted, summary: &Summary) -> bool {
    let reports = |fault| summary.examples.iter().any(|example| example.contains(fault));
    let never_arrives = |class| summary.contested[class].max_s.is_infinite();
    match plant {
        Planted::FreeReplacement => reports("promise 2"),
        // The bait of `withhold` is always lost, so it does not count: the workload's own packages must be late.
        Planted::Patience => summary.report.gates.late > 0,
        Planted::LyingDisk => reports("promise 4"),
        Planted::NoRestoration => never_arrives("cycled"),
        Planted::NoCourier => summary.late > 10,
    }
}
