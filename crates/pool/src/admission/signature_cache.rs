//! What the pool remembers of signatures that were verified elsewhere.

use std::sync::Arc;

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::{Generations, Signers, SpendError, Tx, Verifier, Wtxid};

/// The answers in one of the cache's two generations. It bounds what a flood of forgeries can
/// take to about 2 MiB. An answer that is pushed out is only worked out again.
const GENERATION_ANSWERS: usize = 16_384;

pub(super) type Answer = Result<(), SpendError>;

/// The pool's only access to the verifier. It checks cheap signatures itself, and for costly ones
/// only looks up earlier answers.
pub(crate) struct SignatureCache {
    pub(super) verifier: Arc<dyn Verifier>,
    pub(super) hasher: KeyedHasher,
    pub(super) answers: Generations<Wtxid, Answer, GENERATION_ANSWERS>,
    /// Of the transactions that were last [expected](crate::Pool::expect).
    pub(super) signers: Signers,
}

impl SignatureCache {
    pub fn new(verifier: Arc<dyn Verifier>, seed: u64) -> Self {
        let (answers, signers) = Default::default();
        Self { verifier, hasher: KeyedHasher::new(seed), answers, signers }
    }

    pub(super) fn get(&self, tx: &Tx) -> Option<Answer> {
        self.answers.get(&tx.wtxid()).copied()
    }
}
