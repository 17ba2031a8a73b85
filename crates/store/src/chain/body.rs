//! One block in one file.
//!
//! The file is the checksummed number of transactions, a table of offsets, and then checksummed *parts*: the
//! outline, and the transactions in small groups. The offsets have no checksum of their own, because a
//! wrong one makes a part fail its own.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::iter::once;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use ferro_chain::{Block, BlockHash, Outline, Tx};
use xxhash_rust::xxh3::xxh3_64;

use super::file::{self, Appender, Fault, Fields};
use crate::checksum::CHECKSUM_BYTES;

/// A peer that asks for one transaction costs a read of about 5 KB.
const GROUP_TXS: u32 = 16;
const COUNT_BYTES: usize = 4 + CHECKSUM_BYTES;
const DAMAGE: &str = "a block fails its checksum";

/// An open block file.
pub struct Body {
    file: File,
    /// Ties each part to this block.
    place: u64,
    tx_count: u32,
}

impl Body {
    pub fn name(hash: &BlockHash) -> String {
        format!("{hash}.block")
    }

    /// Writes and syncs the file of `block` in `dir`, and returns its length.
    pub fn write(dir: &Path, block: &Block) -> io::Result<u64> {
        let file = file::create(&dir.join(Self::name(&block.hash())))?;
        let mut out = Appender::new(&file, 0);
        let place = xxh3_64(block.hash().as_ref());
        let (outline, groups) = (block.outline().encode(), block.txs().chunks(GROUP_TXS as usize));
        out.append_checksummed(!place, |bytes| {
            bytes.extend(block.outline().tx_count().to_le_bytes())
        })?;

        let mut offset = out.offset() + 8 * (groups.len() as u64 + 2);
        out.raw(&offset.to_le_bytes());
        let group_lens = groups.clone().map(|txs| txs.iter().map(|tx| tx.bytes().len()).sum());
        for len in once(outline.len()).chain(group_lens) {
            offset += (len + CHECKSUM_BYTES) as u64;
            out.raw(&offset.to_le_bytes());
        }

        out.append_checksummed(place, |bytes| bytes.extend(outline))?;
        for (part, txs) in (1..).zip(groups) {
            out.append_checksummed(place ^ part, |bytes| {
                txs.iter().for_each(|tx| bytes.extend(tx.bytes()))
            })?;
        }
        out.finish()
    }

    /// The block's file in `dir`, if it has one.
    pub fn open(dir: &Path, hash: &BlockHash) -> Result<Option<Self>, Fault> {
        let file = match File::open(dir.join(Self::name(hash))) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let (place, mut checksummed) = (xxh3_64(hash.as_ref()), [0; COUNT_BYTES]);
        file.read_exact_at(&mut checksummed, 0)?;
        let tx_count = Fields::strip_checksum(&checksummed, !place, DAMAGE)?.u32()?;
        Ok(Some(Self { file, place, tx_count }))
    }

    pub fn outline(&self) -> Result<Outline, Fault> {
        let mut bytes = Vec::new();
        let part = self.read_part(0, &self.offsets(0..1)?, &mut bytes)?;
        Outline::decode(part).map_err(|_| Fault::Damaged("a block's outline does not decode"))
    }

    /// The transactions at `indexes`, as far as the block has them.
    pub fn transactions(&self, indexes: Range<u32>) -> Result<Vec<Tx>, Fault> {
        let indexes = indexes.start..indexes.end.min(self.tx_count);
        if indexes.is_empty() {
            return Ok(Vec::new());
        }
        let groups = indexes.start / GROUP_TXS..indexes.end.div_ceil(GROUP_TXS);
        let offsets = self.offsets(groups.start + 1..groups.end + 1)?;
        let (mut txs, mut bytes) = (Vec::with_capacity(indexes.len()), Vec::new());
        for (group, bounds) in groups.zip(offsets.windows(2)) {
            let mut rest = self.read_part(group + 1, bounds, &mut bytes)?;
            for index in group * GROUP_TXS..indexes.end.min((group + 1) * GROUP_TXS) {
                let undecodable = |_| Fault::Damaged("a block's transaction does not decode");
                let len = if index < indexes.start {
                    Tx::prefix_len(rest).map_err(undecodable)?
                } else {
                    let (tx, len) = Tx::decode_prefix(rest).map_err(undecodable)?;
                    txs.push(tx);
                    len
                };
                rest = &rest[len..];
            }
        }
        Ok(txs)
    }

    /// Where each of `parts` begins, and where the last ends.
    fn offsets(&self, parts: Range<u32>) -> Result<Vec<u64>, Fault> {
        let mut bytes = vec![0; 8 * (parts.len() + 1)];
        self.file.read_exact_at(&mut bytes, COUNT_BYTES as u64 + 8 * u64::from(parts.start))?;
        let offsets: Vec<u64> =
            bytes.as_chunks().0.iter().map(|at| u64::from_le_bytes(*at)).collect();
        if !offsets.is_sorted() || offsets[parts.len()] > self.file.metadata()?.len() {
            return Err(Fault::Damaged(DAMAGE));
        }
        Ok(offsets)
    }

    fn read_part<'a>(
        &self,
        part: u32,
        bounds: &[u64],
        bytes: &'a mut Vec<u8>,
    ) -> Result<&'a [u8], Fault> {
        bytes.resize((bounds[1] - bounds[0]) as usize, 0);
        self.file.read_exact_at(bytes, bounds[0])?;
        Ok(Fields::strip_checksum(bytes, self.place ^ u64::from(part), DAMAGE)?.0)
    }
}
