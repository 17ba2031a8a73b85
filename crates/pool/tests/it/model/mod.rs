//! The pool against a naive model of the specification's §2 and §3, on random histories.
//!
//! `traffic` makes packages and blocks. `rules` says what may happen to each, using `ledger` for
//! brute-force chunks and `chain` for validity; neither shares code with the pool. `submissions`,
//! `blocks`, `passed_over` and `restoration` each drive one kind of step and compare, and `audit`
//! checks the whole pool after every step. The limits are tiny, and differ from run to run, so that all
//! are reached.
//!
//! `FERRO_EFFORT=N` runs N times as many histories, and `FERRO_SEED` runs one.

mod audit;
mod blocks;
mod chain;
mod floods;
mod ledger;
mod passed_over;
mod pending;
mod restoration;
mod rules;
mod submissions;
mod traffic;

use std::collections::BTreeMap;
use std::sync::Arc;

use ferro_chain::Tx;
use ferro_pool::{Limits, Pool, SignatureCheck};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use chain::Chain;
use ledger::{Ledger, Rate};
use passed_over::Evidence;
use pending::SometimesCostly;
use restoration::DisplacedPackages;
use rules::Model;
use traffic::Traffic;

const HISTORIES: u64 = 400;
const STEPS: usize = 250;
const THREADS: u64 = 4;

/// What the histories must reach between them: every reason of the pool's, and the rare paths.
const MUST_REACH: &[&str] = &[
    "package-too-many-transactions",
    "package-too-large",
    "package-contains-duplicates",
    "conflict-in-package",
    "package-not-connected",
    "bad-txns-inputs-missingorspent",
    "bad-txns-inputs-duplicate",
    "bad-txns-in-belowout",
    "bad-txns-premature-spend-of-coinbase",
    "mempool-script-verify-flag-failed",
    "non-final",
    "non-BIP68-final",
    "dust",
    "missing-ephemeral-spends",
    "tx-size",
    "version",
    "TRUC-violation",
    "too-large-cluster",
    "bad-txns-spends-conflicting-tx",
    "too many potential replacements",
    "min relay fee not met",
    "mempool min fee not met",
    "insufficient fee",
    "replacement-failed",
    "skipped a confirmed member",
    "skipped a pooled member",
    "sibling eviction",
    "cluster full by count",
    "cluster full by size",
    "making room split the cluster",
    "would be evicted at once",
    "headroom ran out",
    "drained the headroom first",
    "evicted a chunk of several",
    "kept the twin",
    "swapped a witness",
    "swapped several",
    "checked a quote",
    "the cheaper way was a swap",
    "template skipped a chunk",
    "chunk under the minimum",
    "judged before the chunks were optimal",
    "returned under the minimum",
    "a block conflicted",
    "the floor fell to a price",
    "a block left the floor",
    "beat only the going price",
    "the cheaper way was the going price",
    "reorganization undid non-final",
    "reorganization undid non-BIP68-final",
    "reorganization undid bad-txns-premature-spend-of-coinbase",
    "reorganization overfilled a cluster",
    "changed while the tip was being prepared",
    "the floor stopped at the next block",
    "admitted while tidying",
    "was due",
    "restored",
    "restored by replacing",
    "restored several at once",
    "the store was full",
];

/// What a relay's histories must reach.
const RELAY_MUST_REACH: &[&str] = &[
    "dropped a chunk",
    "dropped a chunk's descendants",
    "dropped part of a chunk",
    "spent barred coins",
];

#[test]
fn the_pool_agrees_with_the_model() {
    play_histories(Role::Builder, MUST_REACH);
}

#[test]
fn so_does_a_pool_that_drops_what_blocks_pass_over() {
    play_histories(Role::Relay, RELAY_MUST_REACH);
}

#[test]
fn so_do_verdicts_that_have_waited_for_their_signatures() {
    play_histories(Role::SlowRelay, pending::MUST_REACH);
}

/// Only a relay takes blocks as evidence of junk.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Builder,
    Relay,
    /// A relay at which other packages and blocks come while signatures are verified.
    SlowRelay,
}

fn play_histories(role: Role, must_reach: &[&str]) {
    let setting = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().expect(name));
    if let Some(seed) = setting("FERRO_SEED") {
        Run::new(seed, role).play();
        return;
    }
    let histories = HISTORIES * setting("FERRO_EFFORT").unwrap_or(1);
    let play_share = |share| {
        let seeds = (0..histories).filter(move |seed| seed % THREADS == share);
        seeds.flat_map(|seed| Run::new(seed, role).play()).fold(Reached::new(), count)
    };
    let reached = std::thread::scope(|scope| {
        let shares: Vec<_> = (0..THREADS).map(|at| scope.spawn(move || play_share(at))).collect();
        let shares = shares.into_iter().map(|share| share.join().expect("a history failed"));
        shares.flatten().fold(Reached::new(), count)
    });
    println!("{reached:#?}");
    let missed: Vec<_> = must_reach.iter().filter(|&&mark| !reached.contains_key(mark)).collect();
    assert!(missed.is_empty(), "never reached: {missed:?}");
}

/// How often each reason and each rare path came up.
type Reached = BTreeMap<String, u64>;

fn count(mut reached: Reached, (mark, times): (String, u64)) -> Reached {
    *reached.entry(mark).or_default() += times;
    reached
}

/// One history: the pool, the model, and the world that they share.
struct Run {
    seed: u64,
    role: Role,
    step: usize,
    pool: Pool,
    verifier: Arc<SometimesCostly>,
    /// The packages whose signatures are being verified.
    pending: Vec<(Vec<Tx>, SignatureCheck)>,
    model: Model,
    packages: DisplacedPackages,
    chain: Chain,
    traffic: Traffic,
    reached: Reached,
}

impl Run {
    fn new(seed: u64, role: Role) -> Self {
        let limits = small_limits(&mut SmallRng::seed_from_u64(!seed));
        let mut traffic = Traffic::new(seed, limits.clone());
        let mut chain = Chain::new();
        // Enough for the first coinbases to be just maturing.
        for _ in 0..105 {
            chain.connect(vec![traffic.coinbase(&chain)], 60);
        }
        let floor = Rate { fee: limits.min_relay_sat_per_vbyte.times(1_000).into(), size: 1_000 };
        let verifier = Arc::new(SometimesCostly::default());
        Self {
            seed,
            role,
            step: 0,
            pool: Pool::new(limits.clone(), verifier.clone(), seed),
            verifier,
            pending: Vec::new(),
            model: Model {
                limits,
                ledger: Ledger::default(),
                floor,
                ranking: Vec::new(),
                evidence: Evidence::default(),
            },
            packages: DisplacedPackages::default(),
            chain,
            traffic,
            reached: Reached::new(),
        }
    }

    fn play(mut self) -> Reached {
        let steps_per_block = *[8, 25, 80].choose(&mut self.traffic.rng).unwrap();
        for step in 0..STEPS {
            self.step = step;
            if self.traffic.rng.random_ratio(1, steps_per_block) {
                self.move_tip();
            } else if self.role == Role::SlowRelay && self.traffic.chance(0.6) {
                self.verify_slowly();
            } else if let Some(package) = self.something_dropped() {
                self.offer(package);
            } else {
                self.offer_a_package();
            }
        }
        self.interrupt_tidying();
        std::mem::take(&mut self.reached)
    }

    /// A step takes a second.
    fn unix_s(&self) -> u64 {
        self.step as u64
    }

    fn reach(&mut self, mark: &str) {
        *self.reached.entry(mark.to_owned()).or_default() += 1;
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let Self { seed, step, .. } = self;
            eprintln!("step {step} of: FERRO_SEED={seed} cargo test -p ferro-pool model");
        }
    }
}

fn small_limits(rng: &mut SmallRng) -> Limits {
    let rate = |sat: f64| sat.try_into().unwrap();
    let cluster_txs = rng.random_range(3..=8);
    let cluster_vbytes = rng.random_range(900..2_500);
    Limits {
        max_vbytes: *[2_500, 3_000, 6_000].choose(rng).unwrap(),
        headroom_percent: *[10, 10, 60].choose(rng).unwrap(),
        block_vbytes: *[800, 2_000, 10_000].choose(rng).unwrap(),
        min_relay_sat_per_vbyte: rate(*[1., 1., 0.1, 2.].choose(rng).unwrap()),
        incremental_sat_per_byte: rate(*[1., 1., 0.125, 3.].choose(rng).unwrap()),
        package_txs: cluster_txs,
        package_vbytes: cluster_vbytes,
        cluster_txs,
        cluster_vbytes,
        tx_vbytes: cluster_vbytes - 100,
        truc_vbytes: 600,
        truc_child_vbytes: 350,
        conflict_clusters: rng.random_range(1..=3),
        displaced_bytes: if rng.random_ratio(1, 8) { SMALL_STORE_BYTES } else { usize::MAX },
        tip_change_ops: *[0, u64::MAX].choose(rng).unwrap(),
        ..Limits::default()
    }
}

/// Room for a few displaced packages. The other histories never lose one.
const SMALL_STORE_BYTES: usize = 6_000;
