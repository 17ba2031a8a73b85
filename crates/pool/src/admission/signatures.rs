//! Real signatures are verified away from the pool, which only remembers the answers.
//!
//! A package that needs one which has not been verified gets [`Reason::Unverified`]. Its submitter
//! takes a [`SignatureCheck`] to another thread, gives the result to [`Pool::note_verified`], and
//! submits again, unless the verdict has waited. An outpoint's value and script never change, so an answer holds for a wtxid
//! whatever happens to the pool or the chain meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use ferro_chain::{ChainView, Coin, OutPoint, SpendError, Tx, Txid, Verifier, Wtxid, prefetch};
use ferro_linearize::TxSet;
use smallvec::SmallVec;

use super::inputs::Resolved;
use super::package::{Package, check_distinct};
use super::signature_cache::Answer;
use super::verdict::PendingVerdict;
use super::work::{BYTES_PER_HASH_OP, CHEAP_WITNESS_OPS, COIN_OPS, OUTPUT_OPS, TX_OPS};
use crate::{Pool, Reason, Refusal, policy};

/// A transaction, and the coins that it spends.
type Spend = (Tx, SmallVec<[Coin; 2]>);

/// Signatures to verify, on any thread.
pub struct SignatureCheck {
    verifier: Arc<dyn Verifier>,
    spends: Vec<Spend>,
    pub(super) verdict: Option<Box<PendingVerdict>>,
    /// Secret, and decides where to start.
    lot: u64,
}

/// What a [`SignatureCheck`] found.
pub struct Verified {
    answers: SmallVec<[Answer; 2]>,
    signatures: usize,
    /// The answers are for the first of its spends. It is freed by the thread that made it, which costs far less.
    pub(super) check: SignatureCheck,
}

impl SignatureCheck {
    /// How many costly signatures it verifies if all are valid.
    pub fn signatures(&self) -> usize {
        self.spends.iter().map(|(tx, _)| self.verifier.costly_signatures(tx)).sum()
    }

    /// Does the work, up to the first signature that is not valid. It starts at a secret place, so a
    /// forgery costs half of its signatures on average, wherever the bad one is.
    pub fn run(mut self) -> Verified {
        let (mut answers, mut signatures) = (SmallVec::new(), 0);
        let first_tx = self.lot as u32 as usize % self.spends.len();
        self.spends.rotate_left(first_tx);
        for (tx, spent) in &self.spends {
            let (inputs, costly) = (spent.len(), self.verifier.costly_signatures(tx));
            let first = (self.lot >> 32) as usize % inputs;
            let answer = self.verifier.verify_from(tx, spent, first);
            let reached = |error: SpendError| (error.input as usize + inputs - first) % inputs + 1;
            answers.push(answer);
            signatures +=
                costly.min(answer.map_or_else(reached, |()| inputs) * costly.div_ceil(inputs));
            if answer.is_err() {
                break;
            }
        }
        Verified { answers, signatures, check: self }
    }
}

impl fmt::Debug for SignatureCheck {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.spends.iter().map(|(tx, _)| tx.txid())).finish()
    }
}

impl Verified {
    /// How many costly signatures were really verified.
    pub fn signatures(&self) -> usize {
        self.signatures
    }

    pub(super) fn is_valid(&self) -> bool {
        self.answers.iter().all(Result::is_ok)
    }
}

impl fmt::Debug for Verified {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Verified").field(&self.check).field(&self.answers).finish()
    }
}

impl Pool {
    /// Prepares to judge a few dozen transactions, by doing together what takes longer for each alone. No verdict changes.
    pub fn expect<'a>(&mut self, txs: impl Iterator<Item = &'a Tx>) {
        let txs = Vec::from_iter(txs);
        txs.iter().for_each(|tx| prefetch::head(tx));
        txs.iter().for_each(|tx| prefetch::bytes(tx));
        txs.iter().for_each(|tx| self.prefetch_for(tx));
        // A caller that has stopped short asks again for the rest.
        if !txs.first().is_some_and(|tx| self.signatures.signers.knows(tx)) {
            self.signatures.signers = self.signatures.verifier.signers(&txs);
        }
    }

    /// How many signatures in `txs` are too costly for the pool's own thread.
    pub fn costly_signatures(&self, txs: &[Tx]) -> usize {
        let unknown = txs.iter().filter(|tx| !self.signatures.signers.knows(tx));
        unknown.map(|tx| self.signatures.verifier.costly_signatures(tx)).sum()
    }

    /// All that a verdict on any of `txs` could need verified, unless that is nothing. They need not
    /// be a package. One whose coins are not among them, in the pool or in the chain is left out.
    pub fn signature_check(&self, txs: &[Tx], chain: &dyn ChainView) -> Option<SignatureCheck> {
        let mut seen = BTreeSet::new();
        let wanted = txs.iter().filter(|tx| self.is_unverified(tx) && seen.insert(tx.wtxid()));
        self.check_of(wanted, txs, chain)
    }

    /// Only what `refusal`, the answer to `txs`, has just found [unverified](Reason::Unverified).
    pub fn signature_check_for(
        &self,
        refusal: &Refusal,
        txs: &[Tx],
        chain: &dyn ChainView,
    ) -> Option<SignatureCheck> {
        self.check_of(refusal.unverified.iter().map(|position| &txs[position]), txs, chain)
    }

    /// Remembers what a [`SignatureCheck`] found, for the next submission of those transactions.
    pub fn note_verified(&mut self, verified: &Verified) {
        for ((tx, _), answer) in verified.check.spends.iter().zip(&verified.answers) {
            self.signatures.answers.insert(tx.wtxid(), *answer);
        }
    }

    /// Checks that `txs` are a package that [could be valid somewhere](Self::prove_each).
    pub fn prove(&self, txs: &[Tx], chain: &dyn ChainView) -> Result<(), Refusal> {
        Package::new(txs, &self.limits)?;
        self.prove_each(txs, chain)
    }

    /// Checks that each of `txs` is confirmed or pooled, or else has its coins and valid witnesses. Conflicts with
    /// others, fees, locks and sizes do not count. After [`Reason::Unverified`], run their [check](Self::signature_check).
    pub fn prove_each(&self, txs: &[Tx], chain: &dyn ChainView) -> Result<(), Refusal> {
        check_distinct(txs)?;
        self.meter(TX_OPS * txs.len() as u64);
        let (relatives, mut proof) = (by_txid(txs), Ok(()));
        for tx in txs.iter().filter(|tx| self.twin_of(tx).is_none()) {
            let Some(coins) = self.coins_of(tx, &relatives, chain) else {
                match chain.confirmed_height(&tx.txid()) {
                    Some(_) => continue,
                    None => {
                        return Err(Refusal::of(
                            tx,
                            Reason::MissingInputs,
                            "a coin is unknown or spent",
                        ));
                    }
                }
            };
            self.meter(OUTPUT_OPS * tx.output_count() as u64);
            policy::check_anywhere(tx, &coins, &self.limits)?;
            if !self.is_known_valid(tx, &coins)? {
                proof = Err(Refusal::new(Reason::Unverified, ""));
            }
        }
        proof
    }

    /// Those of `txs` that may be sent to another node, because none could blame the sender for them.
    /// Unless this node `has_verified` these very bytes before, each must be known to be valid now, or
    /// else gives way to its pooled twin. What only a block may hold, such as dust, is left out too.
    pub fn sendable(&self, txs: &[Tx], has_verified: bool, chain: &dyn ChainView) -> Vec<Tx> {
        let needs_coins = |tx: &Tx| !has_verified || policy::depends_on_coins(tx);
        let relatives = if txs.iter().any(needs_coins) { by_txid(txs) } else { BTreeMap::new() };
        // A builder on another branch needs what has confirmed here, and so has spent its coins.
        let confirmed =
            |coin: &OutPoint| if has_verified { chain.output(coin) } else { chain.coin(coin) };
        let is_proven = |tx: &Tx| {
            self.coins_from(tx, &relatives, confirmed).is_some_and(|coins| {
                policy::check_anywhere(tx, &coins, &self.limits).is_ok()
                    && (has_verified || self.witness_answer(tx, &coins) == Some(Ok(())))
            })
        };
        let is_blameless = |tx: &Tx| match needs_coins(tx) {
            true => is_proven(tx),
            false => policy::check_timeless(tx, &self.limits).is_ok(),
        };
        let version = |tx| match self.twin_of(tx) {
            twin if twin != Some(tx) && is_blameless(tx) => Some(tx),
            twin => twin,
        };
        txs.iter().filter_map(version).cloned().collect()
    }

    /// Verifies a pooled transaction again, however costly that is, and trusts no earlier answer.
    pub(crate) fn verify_afresh(&self, tx: &Tx, spent: &[Coin]) -> Answer {
        self.signatures.verifier.verify(tx, spent)
    }

    /// Whether the witnesses of `tx` are valid, unless that needs a [`SignatureCheck`] first.
    pub(super) fn witness_answer(&self, tx: &Tx, spent: &[Coin]) -> Option<Answer> {
        let is_signed = self.signatures.signers.allows(tx, spent);
        if !is_signed && self.signatures.verifier.costly_signatures(tx) > 0 {
            return self.known_answer(tx);
        }
        let hashing_ops = u64::from(tx.size()) / BYTES_PER_HASH_OP;
        self.meter(CHEAP_WITNESS_OPS * spent.len() as u64 + hashing_ops);
        Some(if is_signed { Ok(()) } else { self.signatures.verifier.verify(tx, spent) })
    }

    /// Refuses a package unless its new members, and the first `swaps` of its lighter twins, are
    /// known to have valid witnesses.
    pub(super) fn check_witnesses(&self, resolved: &Resolved, swaps: usize) -> Result<(), Refusal> {
        // Twins that are known to be invalid are not among the lighter ones.
        let twins = resolved.lighter[..swaps].iter().filter(|twin| self.is_unverified(twin.tx));
        let mut unverified: TxSet = twins.map(|twin| twin.position).collect();
        for new in &resolved.newcomers {
            if !self.is_known_valid(new.tx, &new.sources.coins)? {
                unverified.insert(new.position);
            }
        }
        refuse_if_any(unverified)
    }

    /// False if its witnesses have yet to be verified, and a refusal if one is invalid.
    fn is_known_valid(&self, tx: &Tx, spent: &[Coin]) -> Result<bool, Refusal> {
        let Some(answer) = self.witness_answer(tx, spent) else { return Ok(false) };
        answer.map(|()| true).map_err(|error| Refusal::of(tx, Reason::ScriptFailed, error))
    }

    fn is_unverified(&self, tx: &Tx) -> bool {
        self.signatures.verifier.costly_signatures(tx) > 0 && self.known_answer(tx).is_none()
    }

    /// A pooled transaction is known to be valid. It can still count as new, if the package is
    /// judged as if an eviction had removed it.
    fn known_answer(&self, tx: &Tx) -> Option<Answer> {
        self.signatures.get(tx).or_else(|| (self.twin_of(tx) == Some(tx)).then_some(Ok(())))
    }

    /// The coins that `tx` spends, if they are among `relatives`, in the pool or in the chain.
    pub(super) fn coins_of(
        &self,
        tx: &Tx,
        relatives: &BTreeMap<Txid, &Tx>,
        chain: &dyn ChainView,
    ) -> Option<SmallVec<[Coin; 2]>> {
        self.coins_from(tx, relatives, |outpoint| chain.coin(outpoint))
    }

    pub(super) fn coins_from(
        &self,
        tx: &Tx,
        relatives: &BTreeMap<Txid, &Tx>,
        confirmed: impl Fn(&OutPoint) -> Option<Coin>,
    ) -> Option<SmallVec<[Coin; 2]>> {
        let coin = |outpoint: OutPoint| {
            self.meter(COIN_OPS);
            let pooled = || Some(self.tx_at(self.slot_of(&outpoint.txid)?));
            match relatives.get(&outpoint.txid).copied().or_else(pooled) {
                // A signature covers a coin's value and script, and not its height.
                Some(parent) => parent.coin(outpoint.vout, 0),
                None => confirmed(&outpoint),
            }
        };
        tx.outpoints().map(coin).collect()
    }

    fn check_of<'a>(
        &self,
        wanted: impl Iterator<Item = &'a Tx>,
        relatives: &[Tx],
        chain: &dyn ChainView,
    ) -> Option<SignatureCheck> {
        let mut wanted = wanted.peekable();
        wanted.peek()?;
        let relatives = by_txid(relatives);
        let spend = |tx: &Tx| Some((tx.clone(), self.coins_of(tx, &relatives, chain)?));
        self.check_of_spends(wanted.filter_map(spend).collect())
    }

    pub(super) fn check_of_spends(&self, spends: Vec<Spend>) -> Option<SignatureCheck> {
        let wtxids: SmallVec<[Wtxid; 2]> = spends.iter().map(|(tx, _)| tx.wtxid()).collect();
        let (verifier, lot) =
            (self.signatures.verifier.clone(), self.signatures.hasher.hash(&wtxids[..]));
        (!spends.is_empty()).then_some(SignatureCheck { verifier, spends, verdict: None, lot })
    }
}

fn refuse_if_any(unverified: TxSet) -> Result<(), Refusal> {
    match unverified.is_empty() {
        true => Ok(()),
        false => Err(Refusal { unverified, ..Refusal::new(Reason::Unverified, "") }),
    }
}

pub(super) fn by_txid(txs: &[Tx]) -> BTreeMap<Txid, &Tx> {
    txs.iter().map(|tx| (tx.txid(), tx)).collect()
}
