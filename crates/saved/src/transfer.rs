//! A record on its way to a backup, or back from one.

use ferro_chain::hashing::sha256;
use ferro_chain::{Tx, Txid};
use ferro_wire::{Reader, WireError, Writer};

use super::disk::format::{Body, ORDERED_VERSION, RecordState};
use super::limits::{self, Excess};
use super::stamps::Timestamp;

const CHECKSUM_BYTES: usize = 8;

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
}

/// An undone ancestor that moves by itself, ahead of the records whose families fit in none.
#[derive(Clone, Debug)]
pub struct Ancestor(pub Tx);

impl Export {
    pub(super) fn new(
        Body { mut record, confirmed_ancestors, .. }: Body,
        record_state: RecordState,
        ancestors: Vec<Txid>,
    ) -> Self {
        (record.is_imported, record.repeated_at) = (false, Timestamp(0));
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
        let import = Self::read(bytes)?;
        let record = &import.body.record;
        let stamps = record.fuse.iter().flat_map(|fuse| [fuse.armed_at, fuse.fired_at]);
        let leaves_room = stamps.fold(record.timestamp, Ord::max) <= Timestamp::MAX_IMPORTED;
        leaves_room.then_some(import).ok_or(WireError::Invalid("stamp"))
    }

    /// The same, with any stamp.
    pub(super) fn read(bytes: &[u8]) -> Result<Self, WireError> {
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
        Ok(Self { body: Body::new(record, confirmed_ancestors), record_state })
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
