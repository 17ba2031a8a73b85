//! Searches for the inputs of the `cost` target that cost a builder most, for each kind of message.
//!
//!     dearest SECONDS SEED [FILE.hex ...] > found.hex
//!
//! It starts from the inputs in the files, and changes the dearest that it knows. libFuzzer cannot do this
//! part: it seeks new branches and not more work, and its counters would distort the times. The output is
//! a corpus, with a comment before each input. With 0 seconds it only measures and merges the files.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use std::{env, fs};

use ferro_fuzz::{Cost, cost_of};
use peak_alloc::PeakAlloc;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const INPUT_BYTES: usize = 64;
/// A record must be set this many times over, and the least counts. That keeps a busy machine's noise out.
const REPEATS: usize = 4;
const MEASURES: [&str; 3] = ["ns/B", "B/B", "us/step"];

/// By kind, whether it was paid for, and measure.
type Records = BTreeMap<(String, bool, usize), (f64, Cost, Vec<u8>)>;

fn main() {
    let args: Vec<String> = env::args().skip(1).collect();
    let number = |at: usize| args.get(at).and_then(|arg| arg.parse().ok()).expect("SECONDS SEED");
    let (end, mut rng) =
        (Instant::now() + Duration::from_secs(number(0)), SmallRng::seed_from_u64(number(1)));
    let (mut records, mut tried) = (Records::new(), 0);
    for text in args[2..].iter().map(|path| fs::read_to_string(path).expect("a corpus")) {
        for line in text.lines().filter(|line| !line.starts_with('#')) {
            attempt(
                faster_hex::hex_decode_vec(line.as_bytes()).expect("a corpus is hexadecimal"),
                &mut records,
            );
        }
    }
    while Instant::now() < end {
        let known = records.values().choose(&mut rng).filter(|_| rng.random_ratio(3, 4));
        let mut input = match known {
            Some((.., input)) => input.clone(),
            None => (0..INPUT_BYTES).map(|_| rng.random()).collect(),
        };
        for _ in 0..rng.random_range(1..4) {
            // The first bytes choose most.
            let reach = rng.random_range(1..=input.len());
            input[rng.random_range(0..reach)] = rng.random();
        }
        attempt(input, &mut records);
        tried += 1;
    }
    println!("# {tried} inputs were tried");
    for ((kind, is_paid, measure), (score, cost, input)) in records {
        let (paid, unit) = (if is_paid { "paid" } else { "free" }, MEASURES[measure]);
        println!("# {kind} {paid}: {score:.1} {unit}, {} bytes sent", cost.bytes);
        println!("{}", faster_hex::hex_string(&input));
    }
}

fn attempt(input: Vec<u8>, records: &mut Records) {
    let mut least = [f64::MAX; MEASURES.len()];
    for repeat in 1..=REPEATS {
        let Some(cost) = measure(&input) else { return };
        let bytes = cost.bytes as f64;
        let scores = [
            cost.cpu.as_secs_f64() * 1e9 / bytes,
            cost.memory_bytes as f64 / bytes,
            cost.longest_step.as_secs_f64() * 1e6,
        ];
        let mut is_record = false;
        for (at, score) in scores.into_iter().enumerate() {
            least[at] = least[at].min(score);
            let key = (cost.kind.clone(), cost.is_paid, at);
            if records.get(&key).is_none_or(|(best, ..)| least[at] > *best) {
                is_record = true;
                if repeat == REPEATS {
                    records.insert(key, (least[at], cost.clone(), input.clone()));
                }
            }
        }
        if !is_record {
            return;
        }
    }
}

fn measure(input: &[u8]) -> Option<Cost> {
    let mut base = 0;
    cost_of(input, &mut || {
        let rise = HEAP.peak_usage().saturating_sub(base);
        HEAP.reset_peak_usage();
        base = HEAP.current_usage();
        rise
    })
}
