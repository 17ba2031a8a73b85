//! All the logged records, in pieces, for a member that the log has left behind.
//!
//! A piece says: of the serials in this range, exactly these exist. Nothing is frozen. A record that changes
//! meanwhile may come in either form, since the entries after the refill's index are applied over it.

use std::sync::Arc;

use ferro_chain::{Tx, Txid};
use ferro_wire::{Reader, WireError, Writer};

use super::applying::{climb, share};
use super::entry::{read_record, read_serial, write_record, write_serial};
use super::undecodable;
use crate::StorageError;
use crate::calls::Calls;
use crate::context::Context;
use crate::disk::format::{Body, FIRST_SHARED_KEY, RecordState, Serial};
use crate::reconciler::Reconciler;

const PIECE_BYTES: usize = 256 << 10;

struct Piece {
    /// It says nothing of records if this is empty.
    serials: std::ops::Range<Serial>,
    records: Vec<(Serial, (Body, RecordState))>,
    ancestors: Vec<Tx>,
}

impl Calls {
    /// The piece at `cursor` of what the entries up to `upto` have saved, and the cursor of the next.
    /// A cursor is a serial, and behind those the start of a shared ancestor's txid.
    pub(crate) fn piece(
        (upto, cursor): (u64, u64),
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<(Vec<u8>, Option<u64>), StorageError> {
        let records = &reconciler.records;
        let (mut items, mut count, mut end) = (Vec::new(), 0, cursor.max(FIRST_SHARED_KEY));
        for (serial, slot) in records.catalog.logged_from(Serial(cursor)) {
            if items.len() >= PIECE_BYTES {
                end = serial.0;
                break;
            }
            if serial.index() <= Some(upto) {
                let missing = || {
                    StorageError::Failed(format!(
                        "the saved record {} is missing",
                        serial.body_key()
                    ))
                };
                let body = records.store.get(serial.body_key())?.ok_or_else(missing)?;
                write_record(
                    write_serial(&mut items, &serial),
                    &body,
                    &reconciler.record_state(slot, cx.chain),
                );
                count += 1;
            }
        }
        let (mut ancestors, mut room, mut next) = (Vec::new(), PIECE_BYTES, Some(end));
        if cursor >= FIRST_SHARED_KEY {
            let mut rest =
                records.shared.all().filter(|tx| cursor_of(tx.txid()) >= cursor).peekable();
            while let Some(tx) = rest.next_if(|_| room > 0) {
                room = room.saturating_sub(tx.bytes().len());
                ancestors.push(tx.clone());
            }
            next = rest.next().map(|tx| cursor_of(tx.txid()).max(cursor.saturating_add(1)));
        }
        let mut bytes = Vec::with_capacity(items.len() + 32);
        bytes.u64(cursor).u64(end).varint(count).bytes(&items).list(&ancestors, Writer::tx);
        Ok((bytes, next))
    }

    pub(crate) fn apply_piece(
        &mut self,
        bytes: &[u8],
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) -> Result<(), StorageError> {
        let Piece { serials, records, ancestors } = Piece::decode(bytes).map_err(undecodable)?;
        let catalog = &reconciler.records.catalog;
        let held =
            catalog.logged_from(serials.start).take_while(|(serial, _)| *serial < serials.end);
        let differs = |(serial, slot): &(Serial, _)| {
            let sent = records
                .binary_search_by_key(serial, |(serial, _)| *serial)
                .map(|at| &records[at].1);
            let entry = &catalog[*slot];
            !sent.is_ok_and(|(body, record_state)| {
                record_state.is_idle() == entry.is_idle() && body.record.id() == entry.id
            })
        };
        for (_, slot) in Vec::from_iter(held.filter(differs)) {
            reconciler.forget(slot, reconciler.records.get(slot).ok().as_deref());
        }
        for (serial, (mut body, record_state)) in records {
            if reconciler.records.catalog.slot_of(serial).is_some() {
                climb(serial, record_state.logged_rung, reconciler, cx);
                continue;
            }
            body.record.is_verified &= !cx.is_builder;
            let entry = reconciler.records.put_later(serial, &body, record_state);
            let record = Arc::new(body.record);
            reconciler.add(entry, &record, record_state, None);
            self.review_parked_around(&record, reconciler, cx);
        }
        share(&ancestors, reconciler, cx);
        Ok(())
    }
}

impl Piece {
    fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        let mut reader = Reader::new(bytes);
        let serials = Serial(reader.u64()?)..Serial(reader.u64()?);
        let records =
            reader.list(usize::MAX, |reader| Ok((read_serial(reader)?, read_record(reader)?)))?;
        let ancestors = reader.list(usize::MAX, Reader::tx)?;
        reader.finish().map(|()| Self { serials, records, ancestors })
    }
}

/// It rises with the txid.
fn cursor_of(txid: Txid) -> u64 {
    let bytes: &[u8; 32] = txid.as_ref();
    FIRST_SHARED_KEY | u64::from_be_bytes(*bytes.first_chunk().expect("it has 32")) >> 1
}
