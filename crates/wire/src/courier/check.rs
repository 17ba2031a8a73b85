//! Asking a builder, in a few bytes, whether it still holds some parcels.

use bitcoin::hashes::Hash;
use ferro_chain::{Tx, Txid};
use ferro_pool::Pool;

use super::ParcelId;
use crate::{Reader, WireError, Writer};

/// The questions in one check. The answer has a bit for each.
pub const MAX_QUESTIONS: usize = u16::BITS as usize;
/// The transactions in one question: a whole package.
pub const MAX_NAMES: usize = 64;

/// Does the builder have all of this parcel, with witnesses that are no heavier?
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Question {
    /// The parcel.
    pub id: ParcelId,
    /// Its transactions.
    pub names: Vec<Name>,
}

/// The start of a txid, which is too long to forge, and the most vbytes that its transaction may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Name {
    /// See [`start_of`].
    pub start: u64,
    pub(crate) vsize: u32,
}

/// The answer to a check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checked {
    /// Bit `n` says that the parcel of question `n` is held.
    pub held: u16,
    /// How often the builder may have lost one of this sender's parcels without a notice. While this stays
    /// the same, its receipts also stand for the parcels that were not asked after.
    pub lapses: u64,
}

impl Name {
    /// The pool's copy of the transaction.
    pub fn find_in(self, pool: &Pool) -> Option<&Tx> {
        let fits = |tx: &&Tx| start_of(&tx.txid()) == self.start && tx.vsize() <= self.vsize;
        pool.with_prefix(self.start as u32).map(|(_, tx)| tx).find(fits)
    }
}

impl Question {
    /// A question about these transactions, if they are few enough for one.
    pub fn new(id: ParcelId, txs: &[Tx]) -> Option<Self> {
        let name = |tx: &Tx| Name { start: start_of(&tx.txid()), vsize: tx.vsize() };
        let fits = (1..=MAX_NAMES).contains(&txs.len());
        fits.then(|| Self { id, names: txs.iter().map(name).collect() })
    }

    /// The pool's own copies of the transactions, if it has all that have not confirmed.
    pub fn find_in(&self, pool: &Pool, has_confirmed: impl Fn(u64) -> bool) -> Option<Vec<Tx>> {
        let found = self.names.iter().map(|name| (name.start, name.find_in(pool).cloned()));
        found
            .filter(|(start, tx)| tx.is_some() || !has_confirmed(*start))
            .map(|member| member.1)
            .collect()
    }

    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let id = ParcelId::read(reader)?;
        let names = reader.list(MAX_NAMES, |reader| {
            let (start, vsize) = (reader.u64()?, reader.varint()?.try_into());
            Ok(Name { start, vsize: vsize.map_err(|_| WireError::Invalid("size"))? })
        })?;
        if names.is_empty() {
            Err(WireError::Invalid("empty package"))
        } else {
            Ok(Self { id, names })
        }
    }

    pub(crate) fn write<'w, W: Writer>(writer: &'w mut W, question: &Self) -> &'w mut W {
        let write =
            |writer: &'w mut W, name: &Name| writer.u64(name.start).varint(name.vsize.into());
        question
            .names
            .iter()
            .fold(question.id.write(writer).varint(question.names.len() as u64), write)
    }
}

/// The first eight bytes of a txid.
pub fn start_of(txid: &Txid) -> u64 {
    let [a, b, c, d, e, f, g, h, ..] = txid.to_byte_array();
    u64::from_le_bytes([a, b, c, d, e, f, g, h])
}
