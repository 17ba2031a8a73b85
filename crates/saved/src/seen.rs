//! What a record of version 6 says of the calls that it has seen.
//!
//! A *writer* was one run of a gateway or a node, and numbered its calls with rising *ticks*. Of two calls that
//! had not seen each other neither ended the other, whatever their timestamps. No new record has this.

use std::sync::Arc;

use ferro_wire::{Reader, WireError, Writer};

const MAX_WRITERS: usize = 256;

/// The last call of each writer.
#[derive(Clone, Debug)]
pub(super) struct Seen(Arc<[SeenCall]>);

#[derive(Debug)]
struct SeenCall {
    writer: u64,
    tick: u64,
    /// Whether it saved the record. Several did, if repeats had not seen each other.
    is_own: bool,
}

impl Seen {
    /// Whether it has every call that saved the other record.
    pub fn covers(&self, other: &Self) -> bool {
        let has = |call: &SeenCall| {
            self.0.iter().any(|last| last.writer == call.writer && last.tick >= call.tick)
        };
        other.0.iter().filter(|call| call.is_own).all(has)
    }

    pub fn write(&self, bytes: &mut Vec<u8>) {
        bytes.list(&self.0, |bytes, call| bytes.u64(call.writer).u64(call.tick).flag(call.is_own));
    }

    /// An empty list is followed by the writer of a lone call, whose tick is the record's timestamp.
    pub fn read(timestamp: u64, reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let mut calls = reader.list(MAX_WRITERS, |reader| {
            Ok(SeenCall { writer: reader.u64()?, tick: reader.u64()?, is_own: reader.flag()? })
        })?;
        if calls.is_empty() {
            calls.push(SeenCall { writer: reader.u64()?, tick: timestamp, is_own: true });
        }
        Ok(Self(calls.into()))
    }
}
