//! Whether a transaction's witnesses entitle it to the coins that it spends.

mod cost;
mod input;
mod shape;
mod signers;
#[cfg(test)]
mod tests;

use bitcoin::secp256k1::{Secp256k1, VerifyOnly};

use self::input::Spend;
pub(crate) use self::input::simulated_proof;
pub(crate) use self::shape::SIMULATED_SCHNORR_PREFIX;
pub use self::signers::Signers;
use crate::{Coin, Tx};

/// The one interface that a real chain's script interpreter would replace.
pub trait Verifier: Send + Sync {
    /// Checks every input of `tx`. `spent` holds the coin of each input, in order.
    ///
    /// The answer must depend on nothing else, so that a block need not check again what the pool
    /// has checked.
    fn verify(&self, tx: &Tx, spent: &[Coin]) -> Result<(), SpendError>;

    /// The same, starting at input `first` and going round. A forger who does not know `first` cannot
    /// have all his good signatures checked before the bad one.
    fn verify_from(&self, tx: &Tx, spent: &[Coin], _first: usize) -> Result<(), SpendError> {
        self.verify(tx, spent)
    }

    /// How many signatures of `tx` take so long that they are better checked on another thread.
    /// It is a guess made without the coins, and decides only where the work is done.
    fn costly_signatures(&self, _tx: &Tx) -> usize {
        0
    }

    /// Checks what it can of many transactions at once, before their coins are known. [`verify`](Self::verify) would
    /// accept whatever the answer allows, and would not call it costly.
    fn signers(&self, _txs: &[&Tx]) -> Signers {
        Signers::default()
    }
}

/// The first input of a transaction that may not spend its coin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("input {input}: {fault}")]
pub struct SpendError {
    /// Its index.
    pub input: u32,
    /// What is wrong with it.
    pub fault: SpendFault,
}

/// What is wrong with an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SpendFault {
    /// The coin is of none of the kinds that this chain can spend.
    #[error("this kind of output cannot be spent")]
    UnknownScript,
    /// The signature script is not the pushes that this kind of output takes, which is none for a
    /// witness program.
    #[error("the signature script does not fit this kind of output")]
    ScriptSig,
    /// The witness has the wrong number of items.
    #[error("the witness has the wrong number of items")]
    WitnessShape,
    /// The key or script does not hash to the program.
    #[error("the witness does not hash to the program")]
    ProgramMismatch,
    /// The signature is malformed or wrong.
    #[error("the signature is not valid")]
    BadSignature,
    /// A Taproot control block is malformed, or does not lead from the script to the output's key.
    #[error("the control block does not commit to the script")]
    ControlBlock,
    /// P2PKH is spent by a transaction of over 100,000 bytes, not counting witnesses.
    #[error("the transaction is too large to spend P2PKH")]
    TooLargeForLegacy,
}

/// The stand-in chain's rules, which check signatures and hashes and run no script.
/// `docs/spec.md` §2 lists them.
#[derive(Debug)]
pub struct StandInVerifier {
    extra_hashes: u32,
    context: Secp256k1<VerifyOnly>,
}

impl StandInVerifier {
    /// A verifier that spends `extra_hashes` more rounds of SHA-256 on each simulated signature, to
    /// stand in for the cost of a real one. Work is counted rather than timed, so it needs no clock.
    pub fn new(extra_hashes: u32) -> Self {
        Self { extra_hashes, context: Secp256k1::verification_only() }
    }
}

impl Default for StandInVerifier {
    fn default() -> Self {
        Self::new(0)
    }
}

impl Verifier for StandInVerifier {
    fn verify(&self, tx: &Tx, spent: &[Coin]) -> Result<(), SpendError> {
        self.verify_from(tx, spent, 0)
    }

    fn verify_from(&self, tx: &Tx, spent: &[Coin], first: usize) -> Result<(), SpendError> {
        assert_eq!(tx.input_count(), spent.len(), "one coin for each input");
        let mut spend = Spend::new(self, tx, spent);
        let inputs = || tx.inputs().enumerate();
        for (index, input) in inputs().skip(first).chain(inputs().take(first)) {
            spend.check(index, input).map_err(|fault| SpendError { input: index as u32, fault })?;
        }
        Ok(())
    }

    fn costly_signatures(&self, tx: &Tx) -> usize {
        tx.inputs().map(|input| cost::in_signatures(tx, input, self.extra_hashes)).sum()
    }

    fn signers(&self, txs: &[&Tx]) -> Signers {
        if self.extra_hashes == 0 { Signers::of(txs) } else { Signers::default() }
    }
}

/// Accepts every witness: for benchmarks that leave signatures out.
#[derive(Clone, Copy, Debug, Default)]
pub struct AcceptAllVerifier;

impl Verifier for AcceptAllVerifier {
    fn verify(&self, _: &Tx, _: &[Coin]) -> Result<(), SpendError> {
        Ok(())
    }
}
