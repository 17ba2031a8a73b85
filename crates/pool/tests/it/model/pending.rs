//! A verdict that has waited for its signatures is committed only if the model would give it now.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ferro_chain::{Coin, Signers, SpendError, StandInVerifier, Tx, Verifier};
use ferro_pool::{Accepted, Options};
use rand::Rng;

use super::Run;
use super::submissions::matching;
use super::traffic::Scene;

pub const MUST_REACH: &[&str] =
    &["kept a verdict", "kept a replacement", "accepted anew", "refused anew"];

#[derive(Default)]
pub struct SometimesCostly {
    verifier: StandInVerifier,
    is_costly: AtomicBool,
}

impl Verifier for SometimesCostly {
    fn verify(&self, tx: &Tx, spent: &[Coin]) -> Result<(), SpendError> {
        self.verifier.verify(tx, spent)
    }

    fn costly_signatures(&self, _: &Tx) -> usize {
        self.is_costly.load(Relaxed).into()
    }

    fn signers(&self, txs: &[&Tx]) -> Signers {
        self.verifier.signers(txs)
    }
}

impl Run {
    /// Starts a check, or ends one.
    pub fn verify_slowly(&mut self) {
        let (at, unix_s) = (self.traffic.rng.random_range(0..6), self.unix_s());
        if at >= self.pending.len() {
            return self.start_check();
        }
        let (package, check) = self.pending.remove(at);
        match self.pool.commit_verified(check.run(), &self.chain, unix_s) {
            Some(accepted) => {
                self.reach(accepted.replacement.map_or("kept a verdict", |_| "kept a replacement"));
                self.follow_acceptance(&package, accepted);
            }
            None => {
                let answer = self.submit(&package);
                self.reach(if answer.is_ok() { "accepted anew" } else { "refused anew" });
            }
        }
    }

    fn start_check(&mut self) {
        let package = self.something_dropped().unwrap_or_else(|| {
            self.traffic.package(Scene { chain: &self.chain, pool: &self.model.ledger })
        });
        let options = Options { unix_s: self.unix_s(), ..Options::default() };
        self.verifier.is_costly.store(true, Relaxed);
        let (answer, check) = self.pool.submit_or_check(&package, &self.chain, options);
        self.verifier.is_costly.store(false, Relaxed);
        match answer {
            Ok(accepted) => self.follow_acceptance(&package, accepted),
            Err(_) => self.audit(),
        }
        self.pending.extend(check.map(|check| (package, check)));
    }

    fn follow_acceptance(&mut self, package: &[Tx], accepted: Accepted) {
        let (verdicts, changes) = (self.model.judge(package, &self.chain), self.take_changes());
        self.follow_admission(matching(&verdicts, package, &Ok(accepted)), &changes);
        self.audit();
        self.restore(false);
    }
}
