//! The log of commits. What it does not mention does not count.
//!
//! It is read up to the first record that fails its checksum. That is usually a torn write. If it is
//! damage instead, the result is an older chain whose files are either all still there, and right,
//! or found missing. Each checksum covers the one before it, so no record passes in another history.

use std::fs::File;
use std::io;

use bitcoin::hashes::Hash;
use ferro_chain::{BlockHash, BlockPrices, Fields, HeaderRecord};

use super::file::{self, Appender, Fault};
use super::ledger::Flags;
use super::run::Shape;
use super::salt::Salt;
use super::secret::Secret;
use crate::checksum::{CHECKSUM_BYTES, strip_checksum};

pub const FILE: &str = "log";

/// A record's format, oldest first. Its number is part of the checksum, so a program that does not know it
/// finds no record. In one log, later records never have an earlier format.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Format {
    Unsalted = 1,
    /// Of a ledger that names its coins by XXH3.
    Salted = 2,
    /// It has SipHash's key too.
    Keyed = 3,
}

/// Where the next record goes, and the checksum of the one before.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct LogEnd {
    pub offset: u64,
    checksum: u64,
}

impl LogEnd {
    fn place(self, format: Format) -> u64 {
        let history = if format == Format::Unsalted { 0 } else { self.checksum };
        (format as u64) << 56 ^ self.offset ^ history
    }
}

/// One commit.
#[derive(Clone)]
pub struct LogRecord {
    pub secret: Secret,
    /// That of the pages which it added to the ledger.
    pub salt: Salt,
    pub tip: BlockHash,
    pub ledger_bytes: u64,
    pub next_flags: Flags,
    /// All of the index's runs, oldest first.
    pub runs: Vec<Shape>,
    /// The headers that changed.
    pub headers: Vec<HeaderRecord>,
    /// The block files that changed, each with its length, or 0 if it was pruned.
    pub bodies: Vec<(BlockHash, u64)>,
    /// See [`StoredChain::former_height`](ferro_chain::StoredChain::former_height).
    pub former_height: u32,
    /// If so, no earlier record counts.
    pub is_salvage: bool,
}

impl LogRecord {
    /// Writes and syncs the record at `end`, and returns where it ends.
    pub fn append(&self, log: &File, end: LogEnd) -> io::Result<LogEnd> {
        let mut bytes = self.tip.to_byte_array().to_vec();
        let counts = [self.runs.len(), self.headers.len(), self.bodies.len()].map(|len| len as u64);
        let (format, secret) = match self.secret {
            Secret::Sip { key: [low, high], seed } => (Format::Keyed, vec![seed, low, high]),
            Secret::Xxh3(seed) => (Format::Salted, vec![seed]),
        };
        let sizes = [self.ledger_bytes, self.next_flags.0].into_iter().chain(counts);
        let numbers = [self.salt.0].into_iter().chain(secret).chain(sizes);
        let runs =
            self.runs.iter().flat_map(|run| [run.id, run.entries, run.home_pages, run.pages]);
        bytes.extend(numbers.chain(runs).flat_map(u64::to_le_bytes));
        bytes.extend(self.headers.iter().flat_map(HeaderRecord::encode));
        for (hash, len) in &self.bodies {
            bytes.extend(hash.to_byte_array().into_iter().chain(len.to_le_bytes()));
        }
        for header in &self.headers {
            bytes.extend(header.prices.map_or(vec![0; BlockPrices::LEN], |prices| prices.encode()));
        }
        if self.former_height > 0 || self.is_salvage {
            bytes.extend(
                self.former_height.to_le_bytes().into_iter().chain([self.is_salvage.into()]),
            );
        }
        let mut out = Appender::new(log, end.offset);
        out.raw(&((bytes.len() + CHECKSUM_BYTES) as u64).to_le_bytes());
        let checksum = out.append_checksummed(end.place(format), |buffer| buffer.extend(bytes))?;
        Ok(LogEnd { offset: out.finish()?, checksum })
    }

    /// Shows `visit` each intact record within the first `len` bytes with its end, and returns the last of those.
    pub fn replay(
        log: &File,
        len: u64,
        mut visit: impl FnMut(Self, LogEnd),
    ) -> Result<LogEnd, Fault> {
        let (mut end, mut prefix, mut checksummed) = (LogEnd::default(), [0; 8], Vec::new());
        let mut least_format = Format::Unsalted;
        while let Some(left) = len.checked_sub(end.offset + 8) {
            file::read_at(log, &mut prefix, end.offset)?;
            let record_bytes = u64::from_le_bytes(prefix);
            if record_bytes > left {
                break;
            }
            checksummed.resize(record_bytes as usize, 0);
            file::read_at(log, &mut checksummed, end.offset + 8)?;
            let formats = [Format::Keyed, Format::Salted, Format::Unsalted].into_iter();
            let intact = formats.filter(|format| *format >= least_format).find_map(|format| {
                Some((format, strip_checksum(&checksummed, end.place(format))?))
            });
            let Some((format, (bytes, checksum))) = intact else { break };
            least_format = format;
            end = LogEnd { offset: end.offset + 8 + record_bytes, checksum };
            visit(Self::decode(Fields(bytes), format)?, end);
        }
        Ok(end)
    }

    fn decode(mut fields: Fields, format: Format) -> Result<Self, Fault> {
        let tip = BlockHash::from_byte_array(fields.array()?);
        let salt = if format == Format::Unsalted { Salt::NONE } else { Salt(fields.u64()?) };
        let secret = match (fields.u64()?, format) {
            (seed, Format::Keyed) => Secret::Sip { key: [fields.u64()?, fields.u64()?], seed },
            (seed, Format::Salted | Format::Unsalted) => Secret::Xxh3(seed),
        };
        let (ledger_bytes, next_flags) = (fields.u64()?, Flags(fields.u64()?));
        let (runs, headers, bodies) = (fields.u64()?, fields.u64()?, fields.u64()?);
        let runs = (0..runs).map(|_| {
            let (id, entries) = (fields.u64()?, fields.u64()?);
            Ok(Shape { id, entries, home_pages: fields.u64()?, pages: fields.u64()? })
        });
        let runs = runs.collect::<Result<_, Fault>>()?;
        let headers = (0..headers).map(|_| {
            let header = HeaderRecord::decode(fields.bytes(HeaderRecord::LEN)?);
            header.ok_or(Fault::Damaged("a header does not decode"))
        });
        let mut headers: Vec<_> = headers.collect::<Result<_, _>>()?;
        let bodies =
            (0..bodies).map(|_| Ok((BlockHash::from_byte_array(fields.array()?), fields.u64()?)));
        let bodies = bodies.collect::<Result<_, Fault>>()?;
        // The prices come last, because logs from before they were kept end here.
        for (header, prices) in headers.iter_mut().zip(fields.0.chunks_exact(BlockPrices::LEN)) {
            header.prices = BlockPrices::decode(prices);
        }
        let mut rest = Fields(fields.0.get(headers.len() * BlockPrices::LEN..).unwrap_or_default());
        let (former_height, is_salvage) = (rest.u32().unwrap_or(0), rest.0 == [1]);
        Ok(Self {
            secret,
            salt,
            tip,
            ledger_bytes,
            next_flags,
            runs,
            headers,
            bodies,
            former_height,
            is_salvage,
        })
    }
}
