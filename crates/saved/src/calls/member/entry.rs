//! The entries of a group's log. Each is effects: applying one asks neither the pool nor the chain.
//!
//! A member's note to the leader has the same form. It is the entry that the member would like to see, or a part of a
//! [roll call](super::climbing).

use ferro_chain::Tx;
use ferro_wire::{Moment, Reader, WireError, Writer};

use crate::disk::format::{Body, RecordState, Serial};
use crate::ladder::payments::Plea;

#[derive(Debug)]
pub(super) enum LogEntry {
    /// One call: its record and then any remainders, and the records that it ends. In a note, each of the
    /// records is a parked one that waits to be adopted.
    Save { records: Vec<(Body, RecordState)>, ends: Vec<Serial> },
    /// Ladders may show these rungs.
    Climb(Vec<(Serial, u8)>),
    /// Blocks have buried these records.
    Expire(Vec<Serial>),
    /// Records may need these ancestors.
    Share(Vec<Tx>),
    /// Only in a note: the leader asks for the parked calls, at this moment of its own clock.
    RollCall(Moment),
    /// Only in a note: a member has handed those in.
    Present(Moment),
    /// Only in a note: ladders should climb over these rivals, if no other is paying for them.
    Pleas(Vec<(Serial, Plea)>),
}

impl LogEntry {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        match self {
            Self::Save { records, ends } => (bytes.u8(1))
                .list(records, |bytes, (body, record_state)| {
                    write_record(bytes, &body.encode(), record_state)
                })
                .list(ends, write_serial),
            Self::Climb(climbs) => bytes
                .u8(2)
                .list(climbs, |bytes, (serial, rung)| write_serial(bytes, serial).u8(*rung)),
            Self::Expire(serials) => bytes.u8(3).list(serials, write_serial),
            Self::Share(ancestors) => bytes.u8(4).list(ancestors, Writer::tx),
            Self::RollCall(at) => bytes.u8(5).u64(at.as_micros()),
            Self::Present(at) => bytes.u8(6).u64(at.as_micros()),
            Self::Pleas(pleas) => bytes.u8(20).list(pleas, |bytes, (serial, plea)| {
                write_serial(bytes, serial).u8(plea.rung).list(&plea.rivals, Writer::txid)
            }),
        };
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        let mut reader = Reader::new(bytes);
        let entry = match reader.u8()? {
            1 => Self::Save {
                records: reader.list(Serial::MAX_PER_ENTRY, read_record)?,
                ends: reader.list(usize::MAX, read_serial)?,
            },
            2 => Self::Climb(
                reader.list(usize::MAX, |reader| Ok((read_serial(reader)?, reader.u8()?)))?,
            ),
            3 => Self::Expire(reader.list(usize::MAX, read_serial)?),
            4 => Self::Share(reader.list(usize::MAX, Reader::tx)?),
            5 => Self::RollCall(Moment::from_micros(reader.u64()?)),
            6 => Self::Present(Moment::from_micros(reader.u64()?)),
            20 => Self::Pleas(reader.list(usize::MAX, |reader| {
                let (serial, rung) = (read_serial(reader)?, reader.u8()?);
                Ok((serial, Plea { rung, rivals: reader.list(usize::MAX, Reader::txid)? }))
            })?),
            _ => return Err(WireError::Invalid("kind of entry")),
        };
        reader.finish().map(|()| entry)
    }
}

/// `body` is encoded already.
pub(super) fn write_record<'a>(
    bytes: &'a mut Vec<u8>,
    body: &[u8],
    record_state: &RecordState,
) -> &'a mut Vec<u8> {
    let record_state =
        if *record_state == RecordState::default() { Vec::new() } else { record_state.encode() };
    bytes
        .varint(body.len() as u64)
        .bytes(body)
        .varint(record_state.len() as u64)
        .bytes(&record_state)
}

pub(super) fn read_record(reader: &mut Reader<'_>) -> Result<(Body, RecordState), WireError> {
    let len = reader.varint()? as usize;
    // Those lists are of the sender's own serials.
    let Body { record, confirmed_ancestors, .. } = Body::decode(reader.bytes(len)?)?;
    let record_state = match reader.varint()? as usize {
        0 => RecordState::default(),
        len => RecordState::decode(reader.bytes(len)?, record.rung_count())?,
    };
    Ok((Body::new(record, confirmed_ancestors), record_state))
}

pub(super) fn write_serial<'a>(bytes: &'a mut Vec<u8>, serial: &Serial) -> &'a mut Vec<u8> {
    bytes.u64(serial.0)
}

pub(super) fn read_serial(reader: &mut Reader<'_>) -> Result<Serial, WireError> {
    Some(Serial(reader.u64()?))
        .filter(|serial| serial.is_logged())
        .ok_or(WireError::Invalid("serial"))
}
