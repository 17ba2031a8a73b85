//! The jobs that verify costly signatures.
//!
//! There are two lanes, each with its own limit on running jobs, so a rescue's two signatures never
//! wait for a stranger's 1,400. Nothing is queued here for long: the intake takes a package from
//! its queue only when the lane has room, so the order is decided as late as it can be.

use std::collections::{BTreeMap, VecDeque};

use ferro_pool::{SignatureCheck, Verified};

use super::Origin;
use super::candidate::Candidate;
use super::dependents::Dependents;
use super::meter::SIGNATURE_OPS;

/// The threads that light checks need. Nothing else may use them.
pub const LIGHT_THREADS: usize = 4;
/// The most jobs of light checks that are out at once. With one for each thread, a main loop that is
/// waiting for a core would leave them all idle.
pub const MAX_LIGHT_JOBS: usize = 4 * LIGHT_THREADS;
/// A job is full at this much work, which is about 1.5 ms. A package that needs more is heavy.
const JOB_OPS: u64 = 32 * SIGNATURE_OPS;

/// Packages with light checks and those with heavy ones never wait for each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lane {
    Light,
    Heavy,
}

impl Lane {
    pub const ALL: [Self; 2] = [Self::Light, Self::Heavy];

    pub fn of(verifying_ops: u64) -> Self {
        if verifying_ops <= JOB_OPS { Self::Light } else { Self::Heavy }
    }

    fn max_jobs(self) -> usize {
        if self == Self::Light { MAX_LIGHT_JOBS } else { 1 }
    }
}

/// Signatures to verify, on any thread.
#[derive(Debug)]
pub struct SignatureJob {
    lane: Lane,
    checks: Vec<(u64, SignatureCheck)>,
}

/// What a [`SignatureJob`] found.
#[derive(Debug)]
pub struct SignatureOutcome {
    lane: Lane,
    results: Vec<(u64, Verified)>,
}

/// Who waits for a check.
pub(super) enum Waiter {
    /// A remote package, and the most that the check can cost.
    Remote(Candidate, u64),
    /// The node itself, with its token.
    Local(u64),
}

#[derive(Default)]
pub(super) struct Verifier {
    lanes: [LaneState; 2],
    waiters: BTreeMap<u64, Waiter>,
    checks_made: u64,
    pub dependents: Dependents,
}

#[derive(Default)]
struct LaneState {
    /// The checks that no job has taken, each with the work that it stands for.
    unstarted: VecDeque<(u64, SignatureCheck, u64)>,
    unstarted_ops: u64,
    running_jobs: usize,
}

impl SignatureJob {
    /// How many costly signatures it verifies if all are valid.
    pub fn signatures(&self) -> usize {
        self.checks.iter().map(|(_, check)| check.signatures()).sum()
    }

    /// Whether it is one of the [`MAX_LIGHT_JOBS`] short ones, which must not wait for other work.
    pub fn is_light(&self) -> bool {
        self.lane == Lane::Light
    }

    /// Does the work.
    pub fn run(self) -> SignatureOutcome {
        let results = self.checks.into_iter().map(|(id, check)| (id, check.run())).collect();
        SignatureOutcome { lane: self.lane, results }
    }
}

impl SignatureOutcome {
    /// How many costly signatures were really verified.
    pub fn signatures(&self) -> usize {
        self.results.iter().map(|(_, verified)| verified.signatures()).sum()
    }
}

impl Verifier {
    /// Whether one more check would start at once.
    pub fn has_room(&self, lane: Lane) -> bool {
        let state = &self.lanes[lane as usize];
        state.running_jobs + ((state.unstarted_ops / JOB_OPS) as usize) < lane.max_jobs()
    }

    /// Adds a check that stands for `ops` of work, here and when its package is judged again.
    pub fn push(&mut self, lane: Lane, check: SignatureCheck, ops: u64, waiter: Waiter) {
        self.checks_made += 1;
        let state = &mut self.lanes[lane as usize];
        state.unstarted.push_back((self.checks_made, check, ops));
        state.unstarted_ops += ops;
        // Only light checks hold back the packages that depend on them. A stranger could use a
        // heavy one to delay those.
        if let (Waiter::Remote(candidate, _), Lane::Light) = (&waiter, lane) {
            self.dependents.lead(self.checks_made, candidate);
        }
        self.waiters.insert(self.checks_made, waiter);
    }

    pub fn poll_job(&mut self) -> Option<SignatureJob> {
        let (lane, state) = Lane::ALL.into_iter().zip(&mut self.lanes).find(|(lane, state)| {
            !state.unstarted.is_empty() && state.running_jobs < lane.max_jobs()
        })?;
        let (mut checks, mut job_ops) = (Vec::new(), 0);
        while let Some((id, check, ops)) = state.unstarted.pop_front_if(|_| job_ops < JOB_OPS) {
            checks.push((id, check));
            job_ops += ops;
        }
        state.unstarted_ops -= job_ops;
        state.running_jobs += 1;
        Some(SignatureJob { lane, checks })
    }

    /// Returns who waited for each check, what it found, and the packages that followed it.
    pub fn finish(&mut self, outcome: SignatureOutcome) -> Vec<(Waiter, Verified, Vec<Candidate>)> {
        self.lanes[outcome.lane as usize].running_jobs -= 1;
        let end = |(id, verified)| {
            let waiter = self.waiters.remove(&id)?;
            let dependents = match &waiter {
                Waiter::Remote(leader, _) => self.dependents.release(id, leader),
                Waiter::Local(_) => Vec::new(),
            };
            Some((waiter, verified, dependents))
        };
        outcome.results.into_iter().filter_map(end).collect()
    }

    pub fn assert_invariants(&self) {
        self.dependents.assert_invariants(|check| self.waiters.contains_key(&check));
    }

    /// The most that the checks under way for `origin` can cost.
    pub fn ops_for(&self, origin: Origin) -> u64 {
        let ops = |waiter: &Waiter| match waiter {
            Waiter::Remote(candidate, ops) if candidate.origin == origin => *ops,
            _ => 0,
        };
        self.waiters.values().map(ops).sum()
    }
}
