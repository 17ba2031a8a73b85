//! Each trouble of `census`, small. A collapse needs thousands of nodes, and is left to `tools/storms`.

use crate::assert_passes;

const SIZE: &str = "--nodes 100 --builders 20 --tx-per-s 100 --exits-per-s 10";

fn census(trouble: &str) -> ferro_sim::Summary {
    assert_passes(&format!("census --trouble {trouble} {SIZE}"))
}

#[test]
fn payments_reach_both_sides_of_builders_that_are_cut_in_two() {
    assert!(census("cut").contested["payments"].count > 20);
}

#[test]
fn payments_pass_censors_by_one_honest_carrier_while_heartbeats_are_late() {
    let payments = &census("censors").contested["payments"];
    assert!(payments.count > 20 && payments.max_s > 1.5, "no payment needed a retry");
}

/// Each has half of the packets that it needs for ten seconds.
#[test]
fn no_rescue_is_late_and_the_queues_drain_although_all_builders_are_slow() {
    let summary = census("all-slow");
    assert!(summary.contested["rescues by courier"].max_s > 2.0, "no queue was full");
    assert!(summary.late == 0 && summary.eligible > 500, "{summary}");
}

/// Returns the slowest payment's time, once no rescue has been late and all builders have recovered.
fn slowest_payment_s(trouble: &str, short: f64) -> f64 {
    let summary = crate::sim(&format!("census --trouble {trouble} {SIZE}"));
    assert_eq!(summary.figures["builders_short_when_the_trouble_ends"], short, "{summary}");
    assert_eq!(summary.violations, 0, "{summary}");
    for rescues in ["rescues by courier", "carried rescues"].map(|it| &summary.contested[it]) {
        assert!(rescues.count > 400 && rescues.max_s < 10.0, "{summary}");
    }
    summary.contested["payments"].max_s
}

#[test]
fn no_rescue_is_late_and_all_recover_although_all_builders_are_short_of_time() {
    slowest_payment_s("all-short", 20.0);
}

#[test]
#[should_panic(expected = "known bug payments-are-late-at-a-short-builder")]
fn nothing_is_late_at_a_third_of_the_builders_that_are_short_beside_censors() {
    let slowest_s = slowest_payment_s("short-and-censors", 7.0);
    assert!(slowest_s < 10.0, "known bug payments-are-late-at-a-short-builder");
}

const SMALL: &str = "--nodes 24 --builders 12 --tx-per-s 20 --exits-per-s 1";

#[test]
fn a_herd_that_comes_with_a_block_reaches_starved_builders_in_time() {
    let summary = assert_passes(&format!("census --trouble starved-herd {SMALL}"));
    assert_eq!(summary.contested["the herd"].count, 300);
}

#[test]
fn nothing_is_late_after_a_cut_whose_sides_are_level() {
    let summary = assert_passes(&format!("census --trouble level-sides {SMALL}"));
    assert!(summary.eligible > 1_000 && summary.contested["payments"].max_s < 10.0, "{summary}");
}
