//! Changes of tip that are interrupted after every slice, at sizes that brute force cannot reach. The
//! model is a pool that takes the same packages first, and then changes its tip in one call.

use std::collections::BTreeSet;
use std::sync::Arc;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{MemoryView, StandInVerifier, Tx};
use ferro_pool::{FeeRate, Limits, Options, Pool, Sender};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

const UNDONE_TXS: u32 = 2_000;
const SLICE_STEPS: usize = 800;
const LATE_SLICES: usize = 8;

/// What arrives between two slices.
#[derive(Clone, Copy, Debug)]
enum Flood {
    Nothing,
    Bumps,
    NewPayments,
}

/// Undone payments, and pooled ones that each spend two of their outputs. That joins nearly all.
struct Web {
    rng: SmallRng,
    chain: MemoryView,
    undone: Vec<Tx>,
    unspent: Vec<Utxo>,
    spends: Vec<TxBuilder>,
    /// Every fee differs, so that no tie decides what is trimmed.
    fee_sat: u64,
    /// The pool that is tested, and the model.
    pools: [Pool; 2],
}

impl Web {
    fn new(seed: u64, spenders: u32) -> Self {
        let (mut rng, mut chain) = (SmallRng::seed_from_u64(seed), MemoryView::new());
        let payment = |at| TxBuilder::new([Utxo::genesis(at)]).outputs(3);
        let undone: Vec<_> =
            (0..UNDONE_TXS).map(|at| payment(at).fee_sat(500 + u64::from(at)).build()).collect();
        chain.connect(&undone);
        let outputs = undone.iter().flat_map(|tx| (0..3).map(|vout| Utxo::of(tx, vout)));
        let mut unspent: Vec<_> = outputs.collect();
        unspent.shuffle(&mut rng);
        let pools = [(); 2].map(|()| new_pool(Limits::default()));
        let mut web =
            Self { rng, chain, undone, unspent, spends: Vec::new(), fee_sat: 1_000, pools };
        (0..spenders).for_each(|_| web.admit(Flood::NewPayments));
        web
    }

    fn admit(&mut self, flood: Flood) {
        let spend = match flood {
            Flood::Nothing => return,
            Flood::Bumps => self.spends.choose(&mut self.rng).unwrap().clone(),
            Flood::NewPayments => {
                self.spends.push(TxBuilder::new(self.unspent.split_off(self.unspent.len() - 2)));
                self.spends[self.spends.len() - 1].clone()
            }
        };
        self.fee_sat += 401;
        let package = [spend.fee_sat(self.fee_sat).build()];
        for pool in &mut self.pools {
            pool.submit(&package, &self.chain, Options::default()).unwrap();
        }
    }

    /// Undoes the block, and returns the slices and the linearizing that this took.
    fn reorganize(mut self, flood: Flood, most_slices: usize) -> (usize, u64) {
        let next = MemoryView::new();
        let undone = vec![Arc::new(self.undone.clone()) as _];
        let returning = self.pools[0].reorganization(undone, Vec::new()).run(&next);
        self.pools[0].begin_tip_change(Vec::new(), Some(returning), 0);
        let (mut slices, mut ops) = (0, 0);
        loop {
            let before_ops = self.pools[0].spent_ops();
            let is_ready = self.pools[0].prepare_tip_change(&next, SLICE_STEPS);
            (slices, ops) = (slices + 1, ops + self.pools[0].spent_ops() - before_ops);
            assert!(slices <= most_slices, "{flood:?} held the tip back");
            if is_ready {
                break;
            }
            (0..8).for_each(|_| self.admit(flood));
        }
        let [pool, model] = &mut self.pools;
        pool.commit_tip_change();
        pool.tidy(usize::MAX);
        pool.assert_invariants(&next);
        model.apply_tip_change(&[&self.undone], &[], &next, 0);
        let contents =
            |pool: &Pool| BTreeSet::from_iter(pool.entries().map(|entry| entry.tx.txid()));
        assert!(contents(pool) == contents(model), "{flood:?} changed the outcome");
        (slices, ops)
    }
}

fn new_pool(limits: Limits) -> Pool {
    Pool::new(limits, Arc::new(StandInVerifier::default()), 1)
}

#[test]
fn a_reorganization_ends_whatever_is_admitted_between_its_slices() {
    // From many small groups to one that holds nearly everything.
    for (seed, spenders) in (0..).zip([500, 1_300, 1_600, 2_000]) {
        let (slices, ops) = Web::new(seed, spenders).reorganize(Flood::Nothing, usize::MAX);
        for flood in [Flood::Bumps, Flood::NewPayments] {
            let most_slices = 2 * slices + LATE_SLICES;
            let (_, flooded_ops) = Web::new(seed, spenders).reorganize(flood, most_slices);
            assert!(flooded_ops < 4 * ops, "{flood:?} took {flooded_ops} operations for {ops}");
        }
    }
}

/// 32 parents, and 32 children that each spend a coin of their own and about half of the parents.
fn hard_cluster(first_coin: u32, rng: &mut SmallRng) -> Vec<Tx> {
    let mut txs: Vec<Tx> = Vec::new();
    for at in 0..64 {
        let parents = txs.iter().take(32).filter(|_| at == 32 || at > 32 && rng.random_bool(0.5));
        let coins = parents.map(|tx| Utxo::of(tx, at - 32)).chain([Utxo::genesis(first_coin + at)]);
        let tx = TxBuilder::new(coins).outputs(if at < 32 { 32 } else { 1 });
        let fee_sat = rng.random_range(1..40) * u64::from(tx.vsize()) * u64::from(1 + at / 32);
        txs.push(tx.fee_sat(2 * fee_sat).build());
    }
    txs
}

#[test]
fn replacements_in_hard_clusters_do_not_keep_a_surplus_in_the_pool() {
    let mut rng = SmallRng::seed_from_u64(1);
    let clusters: Vec<_> = (0..100).map(|at| hard_cluster(64 * at, &mut rng)).collect();
    let vbytes: u64 = clusters.iter().flatten().map(|tx| u64::from(tx.vsize())).sum();
    let mut pool = new_pool(Limits { max_vbytes: vbytes + 1_000, ..Limits::default() });
    let chain = MemoryView::new();
    for tx in clusters.iter().flat_map(|txs| txs.chunks(1)) {
        pool.submit(tx, &chain, Options::default()).unwrap();
    }
    let cheap = |at| TxBuilder::new([Utxo::genesis(at)]).pad(99_000).fee_sat(100_000).build();
    let undone = vec![Arc::new((10_000..10_100).map(cheap).collect::<Vec<_>>()) as _];
    let returning = pool.reorganization(undone, Vec::new()).run(&chain);
    pool.begin_tip_change(Vec::new(), Some(returning), 0);
    assert!(pool.prepare_tip_change(&chain, usize::MAX));
    pool.commit_tip_change();

    // Each has more to linearize than the next slice could do, and leaves none of it.
    let from_peer = Options { sender: Sender::Peer { quote_ops: 0 }, ..Options::default() };
    for child in 58..64 {
        let coins = (0..100).map(|at| Utxo::genesis(64 * at + child));
        pool.submit(&[TxBuilder::new(coins).fee_sat(100_000_000).build()], &chain, from_peer)
            .unwrap();
        assert!(pool.is_optimal());
        pool.tidy(400);
    }
    assert!(!pool.wants_tidying());
    pool.assert_invariants(&chain);
}

#[test]
fn a_block_does_not_wait_for_a_reorganization_s_surplus_to_be_evicted() {
    let limits = Limits { max_vbytes: 11_000, block_vbytes: 1_100, ..Limits::default() };
    let (mut pool, mut chain) = (new_pool(limits), MemoryView::new());
    let payment = |at| TxBuilder::new([Utxo::genesis(at)]).fee_sat(1_000 + u64::from(at)).build();
    let undone: Vec<_> = (0..1_000).map(payment).collect();
    let returning = pool.reorganization(vec![Arc::new(undone.clone())], Vec::new()).run(&chain);
    pool.begin_tip_change(Vec::new(), Some(returning), 0);
    assert!(pool.prepare_tip_change(&chain, usize::MAX));
    pool.commit_tip_change();

    let block = undone[990..].to_vec();
    pool.begin_tip_change(vec![Arc::new(block.clone())], None, 0);
    while !pool.may_prepare() {
        pool.tidy(1);
    }
    assert_eq!(pool.len(), 1_000);
    chain.connect(&block);
    assert!(pool.prepare_tip_change(&chain, usize::MAX));
    pool.commit_tip_change();
    pool.tidy(usize::MAX);
    pool.assert_invariants(&chain);
    assert!(pool.len() == 100 && undone[890..990].iter().all(|tx| pool.contains(&tx.txid())));
    assert_eq!(pool.floor(), FeeRate::new(1_979, 110), "it stops at the next block");
}
