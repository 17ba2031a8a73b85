//! Checks the costly witnesses of a block on several threads.
//!
//! A node whose pool has kept up has verified nearly all of a block already. One that is behind has
//! not, and would fall further behind while a single thread went through them.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;

use crate::{BlockError, Coin, Tx, Verifier};

const MAX_THREADS: usize = 8;
/// The work that is worth starting a thread for: about 10 ms.
const SIGNATURES_PER_THREAD: usize = 200;

/// The transactions of one block whose witnesses have been put off, with the coins that they spend.
pub(super) struct Witnesses<'a> {
    verifier: &'a dyn Verifier,
    put_off: Vec<(&'a Tx, Box<[Coin]>)>,
    signatures: usize,
}

impl<'a> Witnesses<'a> {
    pub(super) fn new(verifier: &'a dyn Verifier) -> Self {
        Self { verifier, put_off: Vec::new(), signatures: 0 }
    }

    /// Checks a cheap transaction now, and leaves a costly one for [`finish`](Self::finish).
    pub(super) fn check(&mut self, tx: &'a Tx, spent: &[Coin]) -> Result<(), BlockError> {
        match self.verifier.costly_signatures(tx) {
            0 => return self.verify(tx, spent),
            signatures => self.signatures += signatures,
        }
        self.put_off.push((tx, spent.into()));
        Ok(())
    }

    /// Checks all that was put off. The error is that of the earliest, however the threads have run.
    pub(super) fn finish(self) -> Result<(), BlockError> {
        let next = AtomicUsize::new(0);
        let work = || loop {
            let at = next.fetch_add(1, Relaxed);
            let (tx, spent) = self.put_off.get(at)?;
            if let Err(error) = self.verify(tx, spent) {
                // All that is earlier has been taken, and will be finished.
                next.store(self.put_off.len(), Relaxed);
                return Some((at, error));
            }
        };
        let first_failure = thread::scope(|scope| {
            // If the system has no thread to give, the others do its part.
            let start = |_| thread::Builder::new().spawn_scoped(scope, work).ok();
            let helpers: Vec<_> = (1..self.threads()).filter_map(start).collect();
            let own = work();
            let theirs =
                helpers.into_iter().map(|thread| thread.join().expect("verifying does not panic"));
            theirs.chain([own]).flatten().min_by_key(|(at, _)| *at)
        });
        first_failure.map_or(Ok(()), |(_, error)| Err(error))
    }

    fn threads(&self) -> usize {
        match (self.signatures / SIGNATURES_PER_THREAD).min(MAX_THREADS) {
            0 | 1 => 1,
            wanted => wanted.min(thread::available_parallelism().map_or(1, usize::from)),
        }
    }

    fn verify(&self, tx: &Tx, spent: &[Coin]) -> Result<(), BlockError> {
        self.verifier.verify(tx, spent).map_err(|error| BlockError::Witness(tx.txid(), error))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wallet::{TxBuilder, Utxo};
    use crate::{SpendError, SpendFault};

    /// Finds every transaction costly, and counts those that it checks.
    struct Refusing<'a>(&'a [&'a Tx], AtomicUsize);

    impl Verifier for Refusing<'_> {
        fn verify(&self, tx: &Tx, _: &[Coin]) -> Result<(), SpendError> {
            self.1.fetch_add(1, Relaxed);
            if self.0.contains(&tx) { Err(FAULT) } else { Ok(()) }
        }

        fn costly_signatures(&self, _: &Tx) -> usize {
            SIGNATURES_PER_THREAD
        }
    }

    const FAULT: SpendError = SpendError { input: 0, fault: SpendFault::BadSignature };

    #[test]
    fn each_is_checked_once_and_the_earliest_fault_is_reported() {
        let txs: Vec<Tx> =
            (0..2_000).map(|number| TxBuilder::new([Utxo::genesis(number)]).build()).collect();
        for bad in [&[][..], &[0], &[1_999], &[900, 901, 902, 1_500]] {
            let bad: Vec<&Tx> = bad.iter().map(|at| &txs[*at]).collect();
            let verifier = Refusing(&bad, AtomicUsize::new(0));
            let mut witnesses = Witnesses::new(&verifier);
            txs.iter().for_each(|tx| witnesses.check(tx, &[]).unwrap());
            let expected = bad.first().map(|tx| BlockError::Witness(tx.txid(), FAULT));
            assert_eq!(witnesses.finish().err(), expected);
            assert!(!bad.is_empty() || verifier.1.into_inner() == txs.len());
        }
    }
}
