//! Every scenario, small; that a seed replays; and that the checks catch planted faults.

mod census;
mod planted;
mod scarcity;

use clap::{Parser, ValueEnum};
use ferro_attack::{Aim, Kind};
use ferro_sim::{Plan, Scenario, Summary};
use rayon::prelude::*;

/// The crowds of `junk`.
const JUNK: [Kind; 2] = [Kind::CarrierJunk, Kind::LaneFlood];

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    plan: Plan,
}

fn plan(arguments: &str) -> Plan {
    Command::parse_from(["sim"].into_iter().chain(arguments.split(' '))).plan
}

/// Runs what `ferro sim` would, given these arguments.
fn sim(arguments: &str) -> Summary {
    ferro_sim::run(&plan(arguments), |_| ())
}

fn name_of(value: &impl ValueEnum) -> String {
    value.to_possible_value().expect("no value is hidden").get_name().to_owned()
}

fn assert_passes(arguments: &str) -> Summary {
    let summary = sim(arguments);
    assert!(summary.passed(), "ferro sim {arguments}\n{summary}");
    summary
}

#[test]
fn every_scenario_keeps_the_promises_with_and_without_the_courier() {
    use Scenario::{Census, HostileJunk, Islands, Junk, SharedIsland, SplitPools};
    let scenarios = Scenario::value_variants().iter().filter(|scenario| !scenario.has_faults());
    // These take minutes, and are left to `tools/storms`. A census has tests of its own.
    let scenarios = scenarios.filter(|scenario| !matches!(scenario, Junk | HostileJunk | Census));
    let runs: Vec<_> =
        scenarios.flat_map(|scenario| [(*scenario, "on"), (*scenario, "off")]).collect();
    // Nothing leaves an island without a courier. `planted` checks that those runs fail.
    let runs = runs.into_par_iter().filter(|run| !matches!(run, (Islands | SharedIsland, "off")));
    runs.for_each(|(scenario, courier)| {
        let (name, size) = (name_of(&scenario), "--nodes 24 --seconds 14 --tx-per-s 40");
        // The junk must be able to fill a pool in so short a run.
        let pool = if scenario == SplitPools { " --pool-vbytes 2000000" } else { "" };
        let summary = assert_passes(&format!("{name} {size}{pool} --courier {courier}"));
        assert!(summary.eligible > 200);
    });
}

#[test]
fn the_attacks_that_need_no_socket_all_strike() {
    let size = "--nodes 8 --builders 2 --seconds 8 --block-interval 3 --tx-per-s 10";
    let runs = ["hostile", "split-pools --pool-vbytes 2000000"];
    let counts: Vec<_> =
        runs.par_iter().map(|run| sim(&format!("{run} {size}")).attackers).collect();
    let kinds = Kind::value_variants().iter().filter(|kind| !JUNK.contains(kind));
    for kind in kinds.filter(|kind| kind.is_crowd() && !kind.needs_sockets()) {
        let scenario = usize::from(kind.aim() == Aim::Everyone);
        assert!(counts[scenario].of(kind.evidence()) > 0, "{kind:?}: {:?}", counts[scenario]);
    }
}

/// A change of the rules or the wire can disarm an attacker, and then its scenario passes for nothing.
#[test]
fn hostile_carriers_are_relied_on_and_junk_gets_as_far_as_the_builders() {
    let size = "--nodes 16 --builders 3 --seconds 3 --block-interval 3 --tx-per-s 10";
    let mut counts = sim(&format!("bad-builders {size} --courier off")).attackers;
    counts.merge(&sim(&format!("junk {size} --courier off")).attackers);
    let carriers = ["requests_carried", "parcels_withheld"];
    let liars = ["receipts_forged", "receipts_replayed", "receipts_signed_falsely"];
    for name in [&carriers[..], &liars, &JUNK.map(Kind::evidence), &["findings_signed"]].concat() {
        assert!(counts.of(name) > 0, "no {name}: {counts:?}");
    }
}

#[test]
fn feeds_reach_nearly_every_relay_from_a_cold_start_and_hostile_upstreams_are_left() {
    let size = "--nodes 160 --builders 3 --tx-per-s 20";
    let (calm, attacked) = rayon::join(
        || assert_passes(&format!("feeds {size} --seconds 8")).figures,
        || assert_passes(&format!("hostile-feeds {size} --seconds 25")),
    );
    assert!(calm["share_fed_at_the_end"] > 0.97 && calm["lag_p99_s"] < 2.0, "{calm:?}");
    for name in ["packages_withheld", "packages_stalled", "routes_invented", "orphans_made"] {
        assert!(attacked.attackers.of(name) > 0, "no {name}: {attacked}");
    }
    for name in ["upstreams_left_withholding", "upstreams_left_late", "upstreams_left_for_junk"] {
        assert!(attacked.figures[name] > 0.0, "no {name}: {attacked}");
    }
}

/// Rescues, and relays without a courier, once had every relay offered each transaction four times.
#[test]
fn a_fed_relay_gets_each_transaction_once_and_few_offers_beside_wallets_and_an_exit() {
    let size = "--nodes 60 --builders 4 --tx-per-s 300 --exits-per-s 25 --seconds 8";
    let figures = assert_passes(&format!("feeds {size} --no-courier-every 5")).figures;
    assert!(figures["bodies_per_tx"] < 1.15 && figures["offers_per_tx"] < 1.0, "{figures:?}");
}

#[test]
fn builders_without_couriers_give_feeds_if_they_gossip_with_most_others() {
    let size = "--nodes 60 --builders 10 --tx-per-s 100 --seconds 6";
    let figures = assert_passes(&format!("feeds {size} --courier off")).figures;
    assert!(figures["share_fed_at_the_end"] > 0.9 && figures["offers_per_tx"] < 2.0, "{figures:?}");
}

/// In a smaller network every relay has wallets, and learns of the siege from their missing receipts.
#[test]
fn relays_without_wallets_notice_a_siege_in_time() {
    assert_passes("one-honest-peer --nodes 120 --tx-per-s 20 --seconds 6 --seed 3");
}

/// All the others dial builder 1 before it has dialled any.
#[test]
fn a_builder_that_has_opened_no_link_is_reached_in_a_siege() {
    assert_passes("one-honest-peer --nodes 24 --seconds 14 --tx-per-s 40 --seed 5");
}

/// Gossip let such spies name 88% of the sources.
#[test]
fn carriers_hide_a_payments_source_from_most_spies() {
    let figures = sim("spies --nodes 60 --seconds 4 --block-interval 3 --tx-per-s 10").figures;
    assert!((0.05..0.6).contains(&figures["share_of_sources_named_by_20_percent"]), "{figures:?}");
}

#[test]
fn a_healed_network_agrees_and_has_lost_nothing() {
    for seed in 1..=12 {
        assert_passes(&format!("faults --nodes 12 --seed {seed}"));
    }
}

#[test]
fn a_group_answers_as_one_node_while_its_members_fail() {
    let summaries =
        (1..=24).into_par_iter().map(|seed| assert_passes(&format!("group --seed {seed}")));
    let figures = Vec::from_par_iter(summaries.map(|summary| summary.figures));
    for figure in ["acknowledged", "in_doubt", "bad_disks"] {
        assert!(figures.iter().map(|run| run[figure]).sum::<f64>() > 24.0, "few {figure}");
    }
    assert_eq!(sim("group --seed 1").digest, sim("group --seed 1").digest);
}

#[test]
fn a_watchtower_s_group_answers_as_one_node_and_shows_nothing_that_has_ended() {
    // The last two left a firing parked for good.
    let seeds = Vec::from_iter((1..=12).chain([100_096, 100_280]));
    let summaries =
        seeds.into_par_iter().map(|seed| assert_passes(&format!("tower --seed {seed}")));
    assert!(summaries.map(|summary| summary.figures["shown"]).sum::<f64>() > 1_000.0);
}

#[test]
fn a_watchtower_s_calls_in_doubt_undo_no_later_call() {
    let seeds = [300_018, 300_003, 300_048, 200_220, 400_160, 400_768];
    seeds.into_par_iter().for_each(|seed| _ = assert_passes(&format!("tower --seed {seed}")));
}

/// Only then do the small pools that this seed draws turn thousands of payments away.
#[test]
fn a_healed_network_agrees_at_the_full_rate() {
    assert_passes("faults --nodes 16 --tx-per-s 3000 --seed 340001");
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
