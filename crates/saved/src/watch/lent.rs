//! An ancestor that armed records [borrow](super::loans), as its row holds it.

use std::collections::BTreeMap;

use ferro_chain::{Tx, Txid};
use ferro_wire::{Reader, WireError, Writer};

use super::codec::Codec;
use crate::Submitter;

/// What a row takes on the disk beside its transaction and its loans.
const OVERHEAD_BYTES: usize = 64;

/// A transaction that armed records borrow.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Lent {
    pub tx: Tx,
    /// Those of its parents that it borrows in turn.
    pub loans: Vec<Txid>,
    pub owner: Submitter,
}

/// How many rows borrow each transaction, whether or not that has a row.
#[derive(Default)]
pub(super) struct Borrowers(pub BTreeMap<(Txid, Submitter), u32>);

impl Lent {
    pub fn disk_bytes(&self) -> u64 {
        (OVERHEAD_BYTES + self.tx.bytes().len() + size_of_val(&*self.loans)) as u64
    }
}

impl Codec for Lent {
    fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        self.loans.write(bytes.tx(&self.tx))
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(Self { tx: reader.tx()?, loans: Codec::read(reader)?, owner: Submitter::WALLET })
    }
}
