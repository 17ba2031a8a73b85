//! The log of commits. What it does not mention does not count.
//!
//! It is read up to the first record that fails its checksum. That is usually a torn write. If it is
//! damage instead, the result is an older chain whose files are either all still there, and right,
//! or found missing.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek};

use bitcoin::hashes::Hash;
use ferro_chain::{BlockHash, BlockPrices, HeaderRecord};

use super::file::{Appender, Fault, Fields};
use super::ledger::Flags;
use super::run::Shape;
use super::secret::Secret;
use crate::checksum::CHECKSUM_BYTES;

pub const FILE: &str = "log";
/// Part of every checksum, so that a store in another format reads as empty.
const FORMAT: u64 = 1 << 56;

/// One commit.
pub struct LogRecord {
    pub secret: Secret,
    pub tip: BlockHash,
    pub ledger_bytes: u64,
    pub next_flags: Flags,
    /// All of the index's runs, oldest first.
    pub runs: Vec<Shape>,
    /// The headers that changed.
    pub headers: Vec<HeaderRecord>,
    /// The block files that changed, each with its length, or 0 if it was pruned.
    pub bodies: Vec<(BlockHash, u64)>,
}

impl LogRecord {
    /// Writes and syncs the record at `offset`, and returns where it ends.
    pub fn append(&self, log: &File, offset: u64) -> io::Result<u64> {
        let mut bytes = self.tip.to_byte_array().to_vec();
        let counts = [self.runs.len(), self.headers.len(), self.bodies.len()].map(|len| len as u64);
        let numbers =
            [self.secret.0, self.ledger_bytes, self.next_flags.0].into_iter().chain(counts);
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
        let mut out = Appender::new(log, offset);
        out.raw(&((bytes.len() + CHECKSUM_BYTES) as u64).to_le_bytes());
        out.append_checksummed(FORMAT ^ offset, |buffer| buffer.extend(bytes))?;
        out.finish()
    }

    /// Shows `visit` each intact record within the first `len` bytes, and returns where they end.
    pub fn replay(log: &File, len: u64, mut visit: impl FnMut(Self)) -> Result<u64, Fault> {
        let mut reader = BufReader::new(log);
        reader.rewind()?;
        let (mut offset, mut prefix, mut checksummed) = (0, [0; 8], Vec::new());
        while let Some(left) = len.checked_sub(offset + 8) {
            reader.read_exact(&mut prefix)?;
            checksummed.clear();
            reader
                .by_ref()
                .take(u64::from_le_bytes(prefix).min(left))
                .read_to_end(&mut checksummed)?;
            let Ok(fields) = Fields::strip_checksum(&checksummed, FORMAT ^ offset, "") else {
                break;
            };
            visit(Self::decode(fields)?);
            offset += 8 + checksummed.len() as u64;
        }
        Ok(offset)
    }

    fn decode(mut fields: Fields) -> Result<Self, Fault> {
        let tip = BlockHash::from_byte_array(fields.array()?);
        let (secret, ledger_bytes) = (Secret(fields.u64()?), fields.u64()?);
        let next_flags = Flags(fields.u64()?);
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
        Ok(Self { secret, tip, ledger_bytes, next_flags, runs, headers, bodies })
    }
}
