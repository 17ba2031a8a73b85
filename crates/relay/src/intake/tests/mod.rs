//! An intake with a pool, whose invariants are checked whenever it settles.

mod examples;
mod random;
mod siege;
mod ways;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{Coin, MemoryView, SpendError, StandInVerifier, Tx, Verifier};
use ferro_pool::{Limits, Pool};
use ferro_wire::NodeId;

use super::meter::NANOS_PER_OP;
use super::*;
use crate::LinkAction;

/// Counts every signature as costly, and panics if one is verified outside a job.
#[derive(Default)]
struct JobsOnly {
    is_in_job: AtomicBool,
    verifier: StandInVerifier,
}

impl Verifier for JobsOnly {
    fn verify(&self, tx: &Tx, spent: &[Coin]) -> Result<(), SpendError> {
        assert_eq!(self.costly_signatures(tx), 0, "the pool verified a costly signature");
        self.verifier.verify(tx, spent)
    }

    fn verify_from(&self, tx: &Tx, spent: &[Coin], first: usize) -> Result<(), SpendError> {
        assert!(self.is_in_job.load(Ordering::Relaxed));
        self.verifier.verify_from(tx, spent, first)
    }

    fn costly_signatures(&self, tx: &Tx) -> usize {
        tx.inputs().filter(|input| !input.witness.is_empty()).count()
    }
}

struct Rig {
    intake: Intake,
    pool: Pool,
    view: MemoryView,
    verifier: Arc<JobsOnly>,
    outbox: Outbox,
    now: Moment,
    tokens: u64,
    identities: u64,
}

impl Rig {
    fn new() -> Self {
        let verifier = Arc::new(JobsOnly::default());
        Self {
            intake: Intake::new(1, Moment::START),
            pool: Pool::new(Limits::default(), verifier.clone(), 1),
            view: MemoryView::new(),
            verifier,
            outbox: Outbox::default(),
            now: Moment::START,
            tokens: 0,
            identities: 0,
        }
    }

    fn open(&mut self, purpose: Purpose) -> Origin {
        self.identities += 1;
        self.open_as(self.identities, purpose)
    }

    fn open_as(&mut self, identity: u64, purpose: Purpose) -> Origin {
        let (link, mut id, address) =
            (self.outbox.new_link(), NodeId([0; 32]), ([127, 0, 0, 1], 1).into());
        id.0[..8].copy_from_slice(&identity.to_le_bytes());
        let peer =
            Peer { link, id, address, direction: Direction::Inbound, purpose, is_builder: false };
        self.intake.handle_peer_up(&peer, self.now);
        match purpose {
            Purpose::Gossip => Origin::Gossip(link),
            Purpose::Courier => Origin::Courier(link),
            Purpose::Rescue => Origin::Rescue(link),
        }
    }

    /// Submits a package for the sake of its last member, and returns its token.
    fn submit(&mut self, origin: Origin, txs: &[Tx], priority: u32) -> u64 {
        self.tokens += 1;
        let (token, target) = (self.tokens, txs[txs.len() - 1].txid());
        self.intake
            .submit(Arrival { origin, token, txs: txs.into(), target, priority }, &self.pool);
        token
    }

    fn slice(&mut self) -> Vec<Verdict> {
        let Self { intake, pool, view, outbox, now, .. } = self;
        intake.handle_timeout(&mut Context {
            clock: Clock { now: *now, unix_ms: 0 },
            pool,
            view,
            outbox,
        });
        pool.drain_changes().iter().for_each(|change| intake.handle_pool_change(change));
        intake.take_verdicts()
    }

    fn run(&self, job: SignatureJob) -> SignatureOutcome {
        self.verifier.is_in_job.store(true, Ordering::Relaxed);
        let outcome = job.run();
        self.verifier.is_in_job.store(false, Ordering::Relaxed);
        outcome
    }

    fn finish(&mut self, job: SignatureJob) -> Vec<u64> {
        self.intake.handle_verified(self.run(job), &mut self.pool)
    }

    /// Runs slices and jobs until nothing is left to do.
    fn settle(&mut self) -> Vec<Verdict> {
        let mut verdicts = self.intake.take_verdicts();
        loop {
            while let Some(job) = self.intake.poll_job() {
                self.finish(job);
            }
            if self.intake.poll_timeout() == Moment::NEVER {
                self.intake.assert_invariants();
                return verdicts;
            }
            self.now = self.now.max(self.intake.poll_timeout());
            verdicts.extend(self.slice());
        }
    }

    /// Has a package judged, from a peer of its own.
    fn plant(&mut self, txs: &[Tx]) {
        let peer = self.open(Purpose::Gossip);
        self.submit(peer, txs, 0);
        self.settle();
        assert!(self.holds(txs));
    }

    fn holds(&self, txs: &[Tx]) -> bool {
        txs.iter().all(|tx| self.pool.contains(&tx.txid()))
    }

    fn actions(&mut self) -> Vec<LinkAction> {
        std::iter::from_fn(|| self.outbox.poll()).collect()
    }
}

fn spend(coins: impl IntoIterator<Item = u32>) -> TxBuilder {
    TxBuilder::new(coins.into_iter().map(Utxo::genesis))
}

fn commitment(coin: u32) -> Tx {
    spend([coin]).fee_sat(0).version(3).anchor().build()
}

fn anchor_child(parent: &Tx, coin: u32) -> TxBuilder {
    TxBuilder::new([Utxo::anchor_of(parent), Utxo::genesis(coin)]).version(3)
}

/// A parent that pays nothing and its child, which spend `coin` and the next.
fn rescue(coin: u32) -> [Tx; 2] {
    let parent = commitment(coin);
    let child = anchor_child(&parent, coin + 1).fee_sat(15_000).build();
    [parent, child]
}
