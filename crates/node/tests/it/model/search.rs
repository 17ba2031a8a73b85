//! Runs many histories, counts their violations by kind, and tells one short history of each kind.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use super::checks::Violation;

/// A kind of history that a seed decides.
pub trait Trial {
    /// The name of its test.
    const TEST: &str;
    /// How many steps one history has.
    const STEPS: u64;

    fn new(seed: u64, is_told: bool) -> Self;

    /// Does what `dice` decides, and checks the outcome.
    fn step(&mut self, dice: u64) -> Result<(), Violation>;

    /// What has happened, if it was to be told.
    fn story(self) -> Vec<String>;
}

/// The histories that one kind of violation ended.
struct Finding {
    seeds: BTreeSet<u64>,
    /// The steps and the seed of the shortest.
    shortest: (usize, u64),
}

/// Runs `default_steps` steps, or as many as the variables in `docs/testing.md` ask for.
pub fn search<T: Trial>(default_steps: u64) {
    let all: Vec<u64> = (0..T::STEPS).collect();
    if let Some(seed) = variable("FERRO_SEED") {
        return replay::<T>(&[seed]);
    }
    let wanted_steps = variable("FERRO_STEPS").unwrap_or(default_steps);
    let first_seed = variable("FERRO_FIRST_SEED").unwrap_or(0);
    let end_seed = first_seed + wanted_steps.div_ceil(T::STEPS);
    let (seeds, start) = (AtomicU64::new(first_seed), Instant::now());
    let findings = Mutex::new(BTreeMap::<String, Finding>::new());
    let lengths = Mutex::new(BTreeMap::new());
    let work = || {
        while let Some(seed) = Some(seeds.fetch_add(1, Relaxed)).filter(|seed| *seed < end_seed) {
            let outcome = run::<T>(seed, &all, false);

            lengths.lock().unwrap().insert(seed, outcome.steps);
            if let Some(Violation { kind, .. }) = outcome.violation {
                let mut findings = findings.lock().unwrap();
                let shortest = (outcome.steps, seed);
                let fresh = Finding { seeds: BTreeSet::new(), shortest };
                let finding = findings.entry(kind).or_insert(fresh);
                finding.shortest = finding.shortest.min(shortest);
                finding.seeds.insert(seed);
            }
        }
    };
    let threads = variable("FERRO_THREADS").unwrap_or(2);
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));

    let (findings, lengths) = (findings.into_inner().unwrap(), lengths.into_inner().unwrap());
    let (steps, seconds) = (lengths.values().sum::<usize>(), start.elapsed().as_secs());
    let failed: usize = findings.values().map(|finding| finding.seeds.len()).sum();
    findings
        .iter()
        .for_each(|(kind, finding)| println!("{}\n", explain::<T>(finding.shortest.1, kind)));
    println!("{steps} steps, seeds {first_seed}..{end_seed}, {seconds} s on {threads} threads");
    println!("{failed} histories broke a promise");
    for (kind, Finding { seeds, .. }) in &findings {
        let (count, seeds) = (seeds.len(), seeds.iter().take(8).collect::<Vec<_>>());
        let first_seed = seeds[0];
        let steps: usize = lengths.range(..=first_seed).map(|(_, steps)| steps).sum();
        println!("{count:>7}, first in seed {first_seed:>6} after {steps:>8} steps: {kind}");
        println!("         the first seeds are {seeds:?}");
    }
    assert_eq!(failed, 0, "each kind is explained above");
}

/// Runs the histories of these seeds, and tells the first that breaks a promise.
pub fn replay<T: Trial>(seeds: &[u64]) {
    let all: Vec<u64> = (0..T::STEPS).collect();
    for &seed in seeds {
        if let Some(Violation { kind, .. }) = run::<T>(seed, &all, false).violation {
            panic!("{}", explain::<T>(seed, &kind));
        }
    }
}

struct Outcome {
    /// How many steps were taken.
    steps: usize,
    violation: Option<Violation>,
    story: Vec<String>,
}

/// Each step has its own dice, so leaving some out changes the others as little as possible.
fn run<T: Trial>(seed: u64, steps: &[u64], is_told: bool) -> Outcome {
    let mut trial = T::new(seed, is_told);
    for (taken, step) in steps.iter().enumerate() {
        let verdict = catch_unwind(AssertUnwindSafe(|| trial.step(seed << 20 | step)));
        let verdict = verdict.unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let detail = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
            Err(Violation { kind: format!("panic: {detail:.40}"), detail: detail.into() })
        });
        if let Err(violation) = verdict {
            return Outcome { steps: taken + 1, violation: Some(violation), story: trial.story() };
        }
    }
    Outcome { steps: steps.len(), violation: None, story: Vec::new() }
}

/// Leaves out every step that the violation does not need, and tells what is left.
fn explain<T: Trial>(seed: u64, kind: &str) -> String {
    let mut steps: Vec<u64> = (0..T::STEPS).collect();
    steps.truncate(run::<T>(seed, &steps, false).steps);
    for width in [32, 16, 8, 4, 2, 1, 2, 1, 1] {
        let mut at = 0;
        while at < steps.len() {
            let fewer = [&steps[..at], &steps[(at + width).min(steps.len())..]].concat();
            match run::<T>(seed, &fewer, false) {
                Outcome { violation: Some(found), steps: taken, .. } if found.kind == kind => {
                    steps = fewer[..taken].to_vec();
                }
                _ => at += width,
            }
        }
    }
    let Outcome { violation, story, .. } = run::<T>(seed, &steps, true);
    let detail = violation.expect("a seed repeats its history").detail;
    let replay = format!("FERRO_SEED={seed} cargo test -p ferro-node --test it {}", T::TEST);
    format!("=== {kind}\n{}\n{kind}: {detail}\nreplay: {replay}", story.join("\n"))
}

fn variable(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|text| text.parse().expect("a number"))
}
