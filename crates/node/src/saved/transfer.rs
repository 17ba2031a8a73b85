//! A record on its way from one node to another, or to a backup and back.

use ferro_chain::{Tx, Txid};
use ferro_relay::wire::{Reader, WireError, Writer};

use super::disk::format::{Body, Note};

/// A whole record, as a listing gives it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Export {
    /// The package that it shows. For an abandonment, the txid that it names.
    pub txids: Vec<Txid>,
    /// A ladder's children, cheapest first.
    pub rungs: Vec<Txid>,
    /// What [`Import::decode`] takes.
    pub bytes: Vec<u8>,
}

/// A record that some node has listed.
#[derive(Debug)]
pub struct Import {
    pub(super) body: Body,
    pub(super) note: Note,
}

impl Export {
    pub(super) fn new(Body { record, confirmed_ancestors, .. }: Body, note: Note) -> Self {
        let txids = record.txids(note.progress.shown.into()).collect();
        let rungs = record.rungs().iter().map(|rung| &rung.child).map(Tx::txid).collect();
        let (body, mut bytes) = (Body::new(record, confirmed_ancestors).encode(), Vec::new());
        bytes.varint(body.len() as u64).bytes(&body).bytes(&note.encode());
        Self { txids, rungs, bytes }
    }
}

impl Import {
    /// Reads the bytes of an [`Export`].
    pub fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        let mut reader = Reader::new(bytes);
        let len = reader.varint()?;
        let Body { mut record, confirmed_ancestors, .. } =
            Body::decode(reader.bytes(len as usize)?)?;
        let note_start = Vec::new().varint(len).len() + len as usize;
        let note = Note::decode(&bytes[note_start..], record.rung_count())?;
        // A block template must never rest on another node's word.
        record.is_verified = false;
        Ok(Self { body: Body::new(record, confirmed_ancestors), note })
    }
}
