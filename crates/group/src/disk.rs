//! The log's stored form: a header under key 0, and each entry under its index.

use std::ops::Range;

use ferro_wire::{Reader, WireError, Writer};
use raft::eraftpb::Entry;

use crate::Level;
use crate::eras::{Eras, read_position, write_position};
use crate::lineage::Lineage;
use crate::log::{Header, Log};
use crate::message::{read_entry, read_group, write_entry, write_group};
use crate::roster::Roster;
use crate::witness::Generation;

pub(crate) const HEADER_KEY: u64 = 0;
const VERSION: u8 = 4;
/// That of d8508d99, whose header ends with its lineage.
const LEVELLESS_VERSION: u8 = 3;
/// That of 5c6418f6, whose header is followed by no lineage.
const UNNAMED_VERSION: u8 = 2;

/// What a member finds in the log's store when it starts.
#[derive(Debug, Default)]
pub struct StoredLog {
    pub(crate) log: Log,
    /// Keys of dropped entries that have yet to be deleted.
    pub(crate) dropped: Vec<Range<u64>>,
}

/// The log's store holds something that no member wrote.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the group's log is damaged under key {key}, or was written by another version: {cause}")]
pub struct DamagedLog {
    /// Where.
    pub key: u64,
    /// What is wrong there.
    pub cause: WireError,
}

impl StoredLog {
    /// Whether its member has ever heard enough of the others to take part.
    pub fn has_begun(&self) -> bool {
        self.log.header.term > 0
    }

    /// Takes the next key of the store, in order.
    pub fn take(&mut self, key: u64, bytes: &[u8]) -> Result<(), DamagedLog> {
        self.read(key, Reader::new(bytes)).map_err(|cause| DamagedLog { key, cause })
    }

    fn read(&mut self, key: u64, mut reader: Reader<'_>) -> Result<(), WireError> {
        if key == HEADER_KEY {
            let version = reader.u8()?;
            if ![VERSION, LEVELLESS_VERSION, UNNAMED_VERSION].contains(&version) {
                return Err(WireError::Invalid("version"));
            }
            self.log.header = read_header(&mut reader)?;
            self.log.lineage = match version {
                UNNAMED_VERSION => Lineage::unnamed(self.log.header.base.index),
                _ => Lineage::read(&mut reader)?,
            };
            if version == VERSION {
                self.log.header.level = Level(reader.u8()?);
                self.log.header.generation = Generation::read(&mut reader)?;
            }
        } else if key <= self.log.header.base.index {
            match self.dropped.last_mut() {
                Some(range) if range.end == key => range.end += 1,
                _ => self.dropped.push(key..key + 1),
            }
            return Ok(());
        } else if key == self.log.last().index + 1 {
            self.log.put(read_entry(&mut reader, key)?);
        } else {
            return Err(WireError::Invalid("gap between entries"));
        }
        reader.finish()
    }
}

pub(crate) fn encode_header(Log { header, lineage, .. }: &Log) -> Vec<u8> {
    let mut bytes = vec![VERSION];
    write_group(&mut bytes, header.group)
        .varint(header.term)
        .u64(header.vote)
        .varint(header.commit);
    header.eras.write(header.roster.write(write_position(&mut bytes, header.base)));
    lineage.write(&mut bytes);
    header.generation.write(bytes.u8(header.level.0));
    bytes
}

fn read_header(reader: &mut Reader<'_>) -> Result<Header, WireError> {
    Ok(Header {
        group: read_group(reader)?,
        term: reader.varint()?,
        vote: reader.u64()?,
        commit: reader.varint()?,
        base: read_position(reader)?,
        roster: Roster::read(reader)?,
        eras: Eras::read(reader)?,
        ..Header::default()
    })
}

pub(crate) fn encode_entry(entry: &Entry) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(entry.data.len() + 16);
    write_entry(&mut bytes, entry);
    bytes
}
