//! The transactions of a parcel, and what they weigh in budgets.

use std::sync::Arc;

use ferro_chain::{Input, Tx};
use ferro_pool::Pool;
use ferro_relay::childless;
use ferro_wire::MAX_MESSAGE_BYTES;
use ferro_wire::carry::{Body, digest_of};
use ferro_wire::courier::{MAX_NAMES, MAX_PARCEL_TXS, ParcelId, Priority, Question};

/// What a request and its answer cost beyond their contents.
const REQUEST_COST_BYTES: u64 = 64;
/// What each transaction adds to a check.
const NAME_COST_BYTES: u64 = 16;
/// What a builder's intake counts for a waiting package, beside its transactions.
const QUEUED_BYTES: u64 = 384;
/// The last item of a witness that spends by a key.
const KEY_BYTES: usize = 33;

/// An offer of more bytes is *large*. A usual rescue is not.
pub(super) const LARGE_BYTES: u64 = 4 << 10;
/// A batch is judged only when all of it has come, so it is about as long as one of the transport's records.
pub(super) const BATCH_BYTES: u64 = 16 << 10;
/// It leaves a message room for the longest path.
pub(super) const MAX_REQUEST_BYTES: u64 = MAX_MESSAGE_BYTES as u64 - 256;

/// The transactions of a parcel.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Contents {
    /// Those that the builders are to hold: the members, and then their ancestors.
    pub txs: Arc<[Tx]>,
    /// Confirmed members without which those would be several packages, and could not pay for each other.
    pub joints: Box<[Tx]>,
}

impl<T: Into<Arc<[Tx]>>> From<T> for Contents {
    fn from(txs: T) -> Self {
        Self { txs: txs.into(), joints: Box::default() }
    }
}

impl Contents {
    /// All that an offer has.
    pub(super) fn whole(&self) -> Arc<[Tx]> {
        if self.joints.is_empty() { self.txs.clone() } else { self.iter().cloned().collect() }
    }

    /// Whether a signed refusal with this digest is of these bytes. They may have gone without the joints.
    pub(super) fn has_digest(&self, digest: u64) -> bool {
        digest == digest_of(&self.txs) || digest == digest_of(&self.whole())
    }

    /// What its worst chunk pays in `pool`, or nothing unless all of it is there.
    pub(super) fn priority_in(&self, pool: &Pool) -> Priority {
        let pays = |tx: &Tx| pool.chunk_feerate(pool.key_of(&tx.txid())?).map(Priority::from);
        self.txs.iter().map(pays).min().flatten().unwrap_or_default()
    }

    /// What an offer weighs in its sender's budget.
    pub(super) fn cost_bytes(&self) -> u64 {
        parcel_cost_bytes(self.iter())
    }

    /// Whether it can be sent as one message.
    pub fn fits(&self) -> bool {
        (1..=MAX_PARCEL_TXS).contains(&self.iter().count())
            && self.cost_bytes() <= MAX_REQUEST_BYTES
    }

    /// What it takes of its link's line at a builder.
    pub(super) fn queued_bytes(&self) -> u64 {
        QUEUED_BYTES + self.iter().map(Tx::allocated_bytes).sum::<usize>() as u64
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Tx> {
        self.joints.iter().chain(&*self.txs)
    }
}

/// Whether a parcel is a contract's, and so may have a deadline: it has version 3, or spends by a script.
pub(super) fn is_of_a_contract(txs: &[Tx]) -> bool {
    let is_by_script = |Input { witness, .. }| {
        witness.len() > 2 || witness.iter().nth(1).is_some_and(|key| key.len() != KEY_BYTES)
    };
    txs.iter().any(|tx| tx.version() == 3 || tx.inputs().any(is_by_script))
}

/// Whether builders give a parcel unasked to a fellow that is short, or has been absent.
pub fn is_kept_for_fellows(txs: &[Tx]) -> bool {
    is_of_a_contract(txs) && is_left_to_fellows(txs)
}

/// Whether carriers leave a short builder out. It is given such a package if that is a contract's, and otherwise pulls it.
pub fn is_left_to_fellows(txs: &[Tx]) -> bool {
    parcel_cost_bytes(txs.iter()) <= LARGE_BYTES
}

/// Asks whether a parcel's transactions are held. If they are too many to name, the childless go first, since whoever
/// holds those holds all.
pub(super) fn question_about(id: ParcelId, txs: &[Tx]) -> Question {
    Question::new(id, txs).unwrap_or_else(|| {
        let (childless, mut named) = (childless(txs), txs.to_vec());
        named.sort_by_cached_key(|tx| !childless.contains(&tx.txid()));
        named.truncate(MAX_NAMES);
        Question::new(id, &named).expect("no parcel is empty")
    })
}

/// What a check of this many transactions weighs in its sender's budget.
pub(super) fn check_cost_bytes(names: usize) -> u64 {
    REQUEST_COST_BYTES + NAME_COST_BYTES * names as u64
}

/// The same for a request through a carrier.
pub(super) fn request_bytes(body: &Body) -> u64 {
    match body {
        Body::Parcel(_, txs) => parcel_cost_bytes(txs.iter()),
        Body::Questions(all) => {
            check_cost_bytes(all.iter().map(|question| 1 + question.names.len()).sum())
        }
    }
}

/// The same for an offer of these transactions.
pub(super) fn parcel_cost_bytes<'a>(txs: impl Iterator<Item = &'a Tx>) -> u64 {
    REQUEST_COST_BYTES + txs.map(|tx| u64::from(tx.size())).sum::<u64>()
}
