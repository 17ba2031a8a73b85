//! One block in one file, but for the outputs that the ledger has.
//!
//! The file is the checksummed number of transactions and salt, a table of offsets, and then checksummed
//! *parts*: the outline, and the transactions in small groups. The offsets have no checksum of their
//! own, because a wrong one makes a part fail its own.
//!
//! A group lists its pages in the ledger. Then each transaction follows as two pieces, which were
//! before and after its outputs. One with no second piece is whole: the ledger shortens what can
//! never be spent, and has nothing of a block that was stored without being connected. A long
//! transaction is followed by its ids, because hashing it again would be most of the work of reading it.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;

use ferro_chain::{Block, BlockHash, Fields, Outline, Tx, TxDecoder, prefetch};
use rustix::io::Errno;
use xxhash_rust::xxh3::xxh3_64;

use super::file::{self, Appender, Fault};
use super::ledger::{self, Extent};
use super::salt::Salt;
use crate::checksum::CHECKSUM_BYTES;

/// A peer that asks for one transaction costs a read of about 5 KB.
pub const GROUP_TXS: u32 = 16;
const COUNT_BYTES: usize = 4 + 8 + CHECKSUM_BYTES;
/// The two pieces of a transaction that has its ids are together at least this long.
const LONG_TX_BYTES: usize = 1_024;
const DAMAGE: &str = "a block fails its checksum";
const UNDECODABLE: Fault = Fault::Damaged("a block's transaction does not decode");

/// Part of the count's checksum.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Format {
    /// Groups are plain transactions.
    Plain = 0,
    WithoutIds = 1,
    WithoutSalt = 2,
    Current = 3,
}

impl Format {
    const ALL: [Self; 4] = [Self::Current, Self::WithoutSalt, Self::WithoutIds, Self::Plain];

    /// How much comes before the offsets.
    fn count_bytes(self) -> usize {
        if self == Self::Current { COUNT_BYTES } else { COUNT_BYTES - 8 }
    }
}

/// An open block file.
pub struct Body {
    file: File,
    len: u64,
    /// Ties each part to this block and its salt.
    place: u64,
    /// That of its pages in the ledger.
    salt: Salt,
    tx_count: u32,
    format: Format,
}

/// Writes the groups of a block, in order.
pub struct BodyWriter<'a> {
    out: Appender<'a>,
    place: u64,
    /// The start of the file: the count, and the offsets so far.
    head: Vec<u8>,
    parts: u64,
}

impl Body {
    pub fn name(hash: &BlockHash) -> String {
        format!("{hash}.block")
    }

    /// Whose file this is, if it is a block's.
    pub fn hash_in(name: &str) -> Option<BlockHash> {
        name.strip_suffix(".block")?.parse().ok()
    }

    /// Writes and syncs the file of `block` in `dir`, and returns its length. `fill` adds the groups.
    pub fn write(
        dir: &Path,
        (block, salt): (&Block, Salt),
        fill: impl FnOnce(&mut BodyWriter) -> Result<(), Fault>,
    ) -> Result<u64, Fault> {
        let file = file::create(&dir.join(Self::name(&block.hash())))?;
        let (place, tx_count) = (xxh3_64(block.hash().as_ref()), block.outline().tx_count());
        let head_bytes = COUNT_BYTES as u64 + 8 * (u64::from(tx_count.div_ceil(GROUP_TXS)) + 2);
        let mut head = [&tx_count.to_le_bytes()[..], &salt.0.to_le_bytes()].concat();
        crate::checksum::append_checksum(&mut head, 0, !place ^ Format::Current as u64);
        head.extend(head_bytes.to_le_bytes());
        let mut writer = BodyWriter {
            out: Appender::new(&file, head_bytes),
            place: place ^ salt.0,
            head,
            parts: 0,
        };
        writer.add_part(|bytes| bytes.extend(block.outline().encode()))?;
        fill(&mut writer)?;
        assert_eq!(writer.head.len() as u64, head_bytes, "every group is written");
        Ok(writer.out.finish_with_head(&writer.head)?)
    }

    /// The same, for a block of which the ledger has nothing.
    pub fn write_whole(dir: &Path, block: &Block, salt: Salt) -> Result<u64, Fault> {
        Self::write(dir, (block, salt), |writer| {
            let mut fetched = prefetch::with_bytes(block.txs());
            for group in block.txs().chunks(GROUP_TXS as usize) {
                fetched.by_ref().take(group.len()).for_each(drop);
                writer.add_group(group, &[])?;
            }
            Ok(())
        })
    }

    /// The block's file in `dir`, if it has one.
    pub fn open(dir: &Path, hash: &BlockHash) -> Result<Option<Self>, Fault> {
        let file = match File::open(dir.join(Self::name(hash))) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {
                return Err(Fault::Unreadable(error));
            }
            file => file?,
        };
        let (place, mut checksummed) = (xxh3_64(hash.as_ref()), [0; COUNT_BYTES]);
        file::read_at(&file, &mut checksummed, 0)?;
        let open = |format: Format| {
            let checksummed = &checksummed[..format.count_bytes()];
            let mut fields = file::checked(checksummed, !place ^ format as u64, DAMAGE).ok()?;
            Some((format, fields.u32().ok()?, fields.u64().map_or(Salt::NONE, Salt)))
        };
        let opened = Format::ALL.into_iter().find_map(open);
        let (format, tx_count, salt) = opened.ok_or(Fault::Damaged(DAMAGE))?;
        let (len, place) = (file.metadata()?.len(), place ^ salt.0);
        Ok(Some(Self { file, len, place, salt, tx_count, format }))
    }

    pub fn outline(&self) -> Result<Outline, Fault> {
        let mut bytes = Vec::new();
        let part = self.read_part(0, &self.offsets(0..1)?, &mut bytes)?;
        Outline::decode(part.0).map_err(|_| Fault::Damaged("a block's outline does not decode"))
    }

    /// Whether it was stored without being connected, and so needs nothing of the ledger.
    pub fn stands_alone(&self) -> Result<bool, Fault> {
        Ok(self.read_part(1, &self.offsets(1..2)?, &mut Vec::new())?.count()? == 0)
    }

    /// The transactions at `indexes`, as far as the block has them.
    pub fn transactions(&self, ledger: &File, indexes: Range<u32>) -> Result<Vec<Tx>, Fault> {
        let indexes = indexes.start..indexes.end.min(self.tx_count);
        if indexes.is_empty() {
            return Ok(Vec::new());
        }
        let groups = indexes.start / GROUP_TXS..indexes.end.div_ceil(GROUP_TXS);
        let offsets = self.offsets(groups.start + 1..groups.end + 1)?;
        let (mut txs, mut bytes) = (TxDecoder::default(), Vec::new());
        for (group, bounds) in groups.zip(offsets.windows(2)) {
            let part = self.read_part(group + 1, bounds, &mut bytes)?;
            let members = group * GROUP_TXS..indexes.end.min((group + 1) * GROUP_TXS);
            if self.format == Format::Plain {
                decode_plain(part, members, indexes.start, &mut txs)?;
            } else {
                decode_group((part, self), ledger, members, indexes.start, &mut txs)?;
            }
        }
        Ok(txs.finish())
    }

    /// Where each of `parts` begins, and where the last ends.
    fn offsets(&self, parts: Range<u32>) -> Result<Vec<u64>, Fault> {
        let mut bytes = vec![0; 8 * (parts.len() + 1)];
        file::read_at(
            &self.file,
            &mut bytes,
            self.format.count_bytes() as u64 + 8 * u64::from(parts.start),
        )?;
        let offsets: Vec<u64> =
            bytes.as_chunks().0.iter().map(|at| u64::from_le_bytes(*at)).collect();
        if !offsets.is_sorted() || offsets[parts.len()] > self.len {
            return Err(Fault::Damaged(DAMAGE));
        }
        Ok(offsets)
    }

    fn read_part<'a>(
        &self,
        part: u32,
        bounds: &[u64],
        bytes: &'a mut Vec<u8>,
    ) -> Result<Fields<'a>, Fault> {
        bytes.resize((bounds[1] - bounds[0]) as usize, 0);
        file::read_at(&self.file, bytes, bounds[0])?;
        file::checked(bytes, self.place ^ u64::from(part), DAMAGE)
    }
}

impl BodyWriter<'_> {
    /// Adds the next group. `pages` hold exactly its records, or are none.
    pub fn add_group(&mut self, txs: &[Tx], pages: &[Extent]) -> io::Result<()> {
        self.add_part(|bytes| {
            file::append_count(bytes, pages.len());
            bytes.extend(pages.iter().flat_map(|extent| extent.0.to_le_bytes()));
            for tx in txs {
                let is_cut = !pages.is_empty() && ledger::is_verbatim(tx);
                let [before, _, after] =
                    if is_cut { tx.split_around_outputs() } else { [tx.bytes(), &[], &[]] };
                file::append_sized(bytes, before);
                file::append_sized(bytes, after);
                if before.len() + after.len() >= LONG_TX_BYTES {
                    bytes.extend_from_slice(tx.ids().as_flattened());
                }
            }
        })
    }

    fn add_part(&mut self, fill: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        self.out.append_checksummed(self.place ^ self.parts, fill)?;
        self.parts += 1;
        self.head.extend(self.out.offset().to_le_bytes());
        Ok(())
    }
}

/// Adds to `txs` those of the group's `members` that are at `start` or later.
fn decode_group(
    (mut part, body): (Fields, &Body),
    ledger: &File,
    members: Range<u32>,
    start: u32,
    txs: &mut TxDecoder,
) -> Result<(), Fault> {
    let pages = (0..part.count()?).map(|_| part.u64().map(Extent));
    let pages = pages.collect::<Result<Vec<_>, _>>()?;
    // The outputs of all the members in a row, and the length of each one's.
    let (mut outputs, mut lens) = (Vec::new(), [0; GROUP_TXS as usize]);
    ledger::read_outputs(ledger, (&pages, body.salt), |index, bytes| {
        if members.contains(&index) && index >= start {
            outputs.extend_from_slice(bytes);
            lens[(index - members.start) as usize] += bytes.len();
        }
    })?;
    let mut outputs = Fields(&outputs);
    for (index, len) in members.zip(lens) {
        let (before, outputs, after) = (part.sized()?, outputs.bytes(len)?, part.sized()?);
        let has_ids =
            body.format >= Format::WithoutSalt && before.len() + after.len() >= LONG_TX_BYTES;
        let ids = if has_ids { Some([part.array()?, part.array()?]) } else { None };
        let pieces = [before, if after.is_empty() { &[] } else { outputs }, after];
        let added = match ids {
            _ if index < start => Ok(()),
            Some(ids) => Tx::decode_with_ids(&pieces.concat(), ids).map(|tx| txs.add_decoded(tx)),
            None => {
                pieces.iter().for_each(|piece| txs.bytes().extend_from_slice(piece));
                txs.end_tx()
            }
        };
        added.map_err(|_| UNDECODABLE)?;
    }
    Ok(())
}

/// The same, for a group in the first format.
fn decode_plain(
    mut part: Fields,
    members: Range<u32>,
    start: u32,
    txs: &mut TxDecoder,
) -> Result<(), Fault> {
    for index in members {
        let bytes = part.bytes(Tx::prefix_len(part.0).map_err(|_| UNDECODABLE)?)?;
        if index >= start {
            txs.add_prefix(bytes).map_err(|_| UNDECODABLE)?;
        }
    }
    Ok(())
}
