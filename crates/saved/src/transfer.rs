//! A record on its way to a backup, or back from one.

use ferro_chain::hashing::sha256;
use ferro_chain::{Tx, Txid};
use ferro_wire::{Clock, Reader, WireError, Writer};

use super::catalog::{Catalog, Entry};
use super::disk::format::{Body, ORDERED_VERSION, RecordState};
use super::limits::{self, Excess};
use super::record::{Record, Timestamp};

const CHECKSUM_BYTES: usize = 8;
/// Clocks that are set right differ by less than this.
const MAX_SKEW_US: u64 = 1_000_000;

/// Where the history of a backup parts from this store's.
///
/// Within one history stamps are exact, since each call rises above its kin. But a call that came after a loss
/// could not rise above what was lost. It follows the whole backup, whatever the clocks have said.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Fork {
    /// The index of the last call here that may have come before any in the backup, if that is known.
    pub index: Option<u64>,
}

/// A whole record, as a listing gives it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Export {
    /// The package that it shows. For an abandonment, the txid that it names.
    pub txids: Vec<Txid>,
    /// A ladder's children, cheapest first.
    pub rungs: Vec<Txid>,
    /// The [`Ancestor`]s that it needs and does not have.
    pub ancestors: Vec<Txid>,
    /// Whether it is what is left of a record that has lost some of its members.
    pub is_remainder: bool,
    /// The ancestors that a later record has replaced, and that are never offered.
    pub beaten: Vec<Txid>,
    /// What [`Import::decode`] takes.
    pub bytes: Vec<u8>,
}

/// A record that some node has listed.
#[derive(Clone, Debug)]
pub struct Import {
    pub(super) body: Body,
    pub(super) record_state: RecordState,
    pub(super) fork: Fork,
}

/// An undone ancestor that moves by itself, ahead of the records whose families fit in none.
#[derive(Clone, Debug)]
pub struct Ancestor(pub Tx);

impl Fork {
    /// Leaves everything to the stamps.
    pub const NONE: Self = Self { index: Some(u64::MAX) };

    /// The calls made here that have a higher index than this came after an import with this stamp. A stamp from
    /// the future proves nothing, so without a known fork they all did.
    pub fn index_for(self, Timestamp(stamp): Timestamp, clock: Clock) -> u64 {
        let is_ahead = stamp > Timestamp::at(clock).0 + MAX_SKEW_US;
        self.index.unwrap_or(if is_ahead { 0 } else { u64::MAX })
    }
}

impl Export {
    pub(super) fn new(
        Body { mut record, confirmed_ancestors, .. }: Body,
        record_state: RecordState,
        ancestors: Vec<Txid>,
    ) -> Self {
        record.is_imported = false;
        let txids = record.txids(record_state.progress.shown.into()).collect();
        let rungs = record.rungs().iter().map(|rung| &rung.child).map(Tx::txid).collect();
        let (is_remainder, beaten) = (record.is_remainder, record.beaten.to_vec());
        let (body, mut bytes) = (Body::new(record, confirmed_ancestors).encode(), Vec::new());
        bytes.varint(body.len() as u64).bytes(&body).bytes(&record_state.encode());
        bytes.extend(checksum(&bytes));
        Self { txids, rungs, ancestors, is_remainder, beaten, bytes }
    }
}

impl Import {
    /// Reads the bytes of an [`Export`].
    pub fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        let bytes = checked(bytes)?;
        let mut reader = Reader::new(bytes);
        let len = reader.varint()?;
        let Body { mut record, confirmed_ancestors, .. } =
            Body::decode(reader.bytes(len as usize)?)?;
        let state_start = Vec::new().varint(len).len() + len as usize;
        let record_state = RecordState {
            logged_rung: 0,
            ..RecordState::decode(&bytes[state_start..], record.rung_count())?
        };
        limits::fit_import(&mut record, confirmed_ancestors.0.len())
            .map_err(|Excess(what)| WireError::Invalid(what))?;
        // A block template must never rest on another node's word.
        record.is_verified = false;
        // That was an index in another log, or in none.
        (record.after, record.lost_after) = (None, 0);
        Ok(Self {
            body: Body::new(record, confirmed_ancestors),
            record_state,
            fork: Fork::default(),
        })
    }

    /// Says that this node's calls with a higher index came after the backup.
    pub fn forked_at(self, index: Option<u64>) -> Self {
        Self { fork: Fork { index }, ..self }
    }
}

impl Ancestor {
    /// It looks like the export of a record of no length.
    const HEAD: [u8; 2] = [0, ORDERED_VERSION];

    /// What [`decode`](Self::decode) takes.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Self::HEAD.to_vec();
        bytes.tx(&self.0);
        bytes.extend(checksum(&bytes));
        bytes
    }

    /// `None` if these are not the bytes of an ancestor, and so may be a record's.
    pub fn decode(bytes: &[u8]) -> Option<Result<Self, WireError>> {
        let read = || {
            let mut reader = Reader::new(checked(bytes)?);
            let tx = reader.bytes(Self::HEAD.len()).and_then(|_| reader.tx())?;
            reader.finish().map(|()| Self(tx))
        };
        bytes.starts_with(&Self::HEAD).then(read)
    }
}

/// Whether a call or a firing at this node or its group has saved a record, and no import.
pub(super) fn is_made_here(record: &Record, catalog: &Catalog) -> bool {
    if catalog.is_of_member() { record.after.is_some() } else { !record.is_imported }
}

/// The index of the call to this node or its group that asked for a record, or 0 if none is known to have.
pub(super) fn call_index(entry: &Entry, record: &Record, catalog: &Catalog) -> u64 {
    match &record.fuse {
        _ if !is_made_here(record, catalog) => 0,
        Some(fuse) => fuse.call_index,
        None if record.is_remainder => record.after.map_or(0, |after| after + 1),
        None => entry.index(),
    }
}

/// An export without its checksum. Those of earlier versions have none.
fn checked(bytes: &[u8]) -> Result<&[u8], WireError> {
    let mut reader = Reader::new(bytes);
    if reader.varint().and_then(|_| reader.u8())? < ORDERED_VERSION {
        return Ok(bytes);
    }
    unsealed(bytes)
}

/// `bytes`, and then their checksum.
pub(super) fn sealed(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(checksum(&bytes));
    bytes
}

pub(super) fn unsealed(bytes: &[u8]) -> Result<&[u8], WireError> {
    let parts = bytes.split_last_chunk().filter(|(rest, sum)| checksum(rest) == **sum);
    parts.map(|(rest, _)| rest).ok_or(WireError::Invalid("checksum"))
}

fn checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *sha256(&[bytes]).first_chunk().expect("a hash has 32 bytes")
}
