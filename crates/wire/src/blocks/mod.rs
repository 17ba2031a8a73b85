//! The messages about blocks, and their bytes.

mod preview;
mod short_id;

use std::ops::Range;
use std::sync::Arc;

use bitcoin::hashes::Hash;
use ferro_chain::{BlockHash, MAX_BLOCK_TXS, Outline, PAGE_TXS, SignedHeader, Tx};

pub use self::preview::{BatchHash, Preview};
pub use self::short_id::ShortId;
use crate::{Lane, Reader, WireError, Writer};

/// Hashes in a locator: enough to double its steps back through any chain.
pub const MAX_LOCATOR_HASHES: usize = 48;
/// Headers in one response. Checking their signatures takes the main loop about 5 ms.
pub const MAX_HEADERS: usize = 128;
/// Short ids in one response: 48 KiB.
pub const IDS_PER_BATCH: u32 = 8192;
/// Transactions named by one request.
pub const MAX_REQUESTED_TXS: usize = 128;
/// A response stops after the transaction that takes it to this length, so that an urgent message
/// is never behind much more.
pub const FULL_RESPONSE_BYTES: usize = 48 * 1024;

/// A message about blocks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BlockMessage {
    /// The best block that the sender can serve. It may not have validated it yet.
    Tip {
        /// The block's header.
        header: Box<SignedHeader>,
        /// The sender has no bodies at or below this height.
        pruned_height: u32,
        /// Whether the sender has caught up since it started.
        is_caught_up: bool,
    },
    /// A question. Each gets exactly one response, in order.
    Request(BlockRequest),
    /// The answer to the oldest unanswered request.
    Response(BlockResponse),
    /// The sender can serve these short ids, although it may not have the block yet.
    Preview(Arc<Preview>),
    /// The sender can serve these pages of a block that it is still fetching.
    Pages(BlockHash, Vec<u16>),
}

/// What a node may ask about the blocks that its peer has announced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BlockRequest {
    /// The next headers on the way to `target`, after the highest of `locator` that is on it.
    Headers {
        /// Blocks whose headers the asker has.
        locator: Vec<BlockHash>,
        /// A block that the peer announced.
        target: BlockHash,
    },
    /// A block's outline.
    Outline(BlockHash),
    /// One batch of the short ids of a block's transactions.
    ShortIds {
        /// The block.
        block: BlockHash,
        /// Which batch, from 0.
        batch: u16,
    },
    /// The same, from the sender of a preview.
    SignedIds {
        /// The block.
        block: BlockHash,
        /// Which batch, from 0.
        batch: u16,
        /// What the answer must hash to. A builder may have signed several previews.
        hash: BatchHash,
    },
    /// Some of a block's transactions.
    Transactions {
        /// The block.
        block: BlockHash,
        /// Their positions in it, ascending.
        positions: Vec<u32>,
    },
}

/// The answer to a [`BlockRequest`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BlockResponse {
    /// Consecutive headers, lowest first.
    Headers(Vec<SignedHeader>),
    /// The outline.
    Outline(Arc<Outline>),
    /// The whole batch.
    ShortIds(Vec<ShortId>),
    /// All that were asked for, or the first few if they are large.
    Transactions(Vec<Tx>),
    /// The body is pruned, or cannot be read.
    Unavailable,
}

impl BlockMessage {
    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let hash = |reader: &mut Reader<'_>| reader.array().map(BlockHash::from_byte_array);
        let header = |reader: &mut Reader<'_>| Ok(SignedHeader::decode(&reader.array()?));
        Ok(match reader.u8()? {
            0 => Self::Tip {
                header: Box::new(header(reader)?),
                pruned_height: reader.u32()?,
                is_caught_up: reader.flag()?,
            },
            1 => Self::Request(BlockRequest::Headers {
                locator: reader.list(MAX_LOCATOR_HASHES, hash)?,
                target: hash(reader)?,
            }),
            2 => Self::Request(BlockRequest::Outline(hash(reader)?)),
            3 => {
                Self::Request(BlockRequest::ShortIds { block: hash(reader)?, batch: reader.u16()? })
            }
            4 => Self::Request(BlockRequest::Transactions {
                block: hash(reader)?,
                positions: read_positions(reader)?,
            }),
            5 => Self::Response(BlockResponse::Headers(reader.list(MAX_HEADERS, header)?)),
            6 => Self::Response(BlockResponse::Outline(read_outline(reader)?)),
            7 => Self::Response(BlockResponse::ShortIds(
                reader.list(IDS_PER_BATCH as usize, |reader| reader.array().map(ShortId))?,
            )),
            8 => Self::Response(BlockResponse::Transactions(reader.txs(MAX_REQUESTED_TXS)?)),
            9 => Self::Response(BlockResponse::Unavailable),
            10 => Self::Request(BlockRequest::SignedIds {
                block: hash(reader)?,
                batch: reader.u16()?,
                hash: BatchHash(reader.array()?),
            }),
            11 => Self::Preview(Arc::new(Preview::read(reader)?)),
            12 => Self::Pages(
                hash(reader)?,
                reader.list((MAX_BLOCK_TXS / PAGE_TXS) as usize, Reader::u16)?,
            ),
            kind => return Err(WireError::UnknownKind(kind)),
        })
    }

    pub(crate) fn write(&self, writer: &mut impl Writer) {
        match self {
            Self::Tip { header, pruned_height, is_caught_up } => {
                writer.u8(0).bytes(&header.encode()).u32(*pruned_height).flag(*is_caught_up)
            }
            Self::Request(BlockRequest::Headers { locator, target }) => writer
                .u8(1)
                .list(locator, |writer, hash| writer.bytes(hash.as_ref()))
                .bytes(target.as_ref()),
            Self::Request(BlockRequest::Outline(block)) => writer.u8(2).bytes(block.as_ref()),
            Self::Request(BlockRequest::ShortIds { block, batch }) => {
                writer.u8(3).bytes(block.as_ref()).u16(*batch)
            }
            Self::Request(BlockRequest::Transactions { block, positions }) => {
                let mut next = 0;
                writer.u8(4).bytes(block.as_ref()).list(positions, |writer, position| {
                    let gap = position - std::mem::replace(&mut next, position + 1);
                    writer.varint(gap.into())
                })
            }
            Self::Response(BlockResponse::Headers(headers)) => {
                writer.u8(5).list(headers, |writer, header| writer.bytes(&header.encode()))
            }
            Self::Response(BlockResponse::Outline(outline)) => write_outline(writer.u8(6), outline),
            Self::Response(BlockResponse::ShortIds(ids)) => {
                writer.u8(7).list(ids, |writer, id| writer.bytes(&id.0))
            }
            Self::Response(BlockResponse::Transactions(txs)) => {
                writer.u8(8).list(txs, |writer, tx| writer.bytes(tx.bytes()))
            }
            Self::Response(BlockResponse::Unavailable) => writer.u8(9),
            Self::Request(BlockRequest::SignedIds { block, batch, hash }) => {
                writer.u8(10).bytes(block.as_ref()).u16(*batch).bytes(&hash.0)
            }
            Self::Preview(preview) => preview.write(writer.u8(11)),
            Self::Pages(block, pages) => {
                writer.u8(12).bytes(block.as_ref()).list(pages, |writer, page| writer.u16(*page))
            }
        };
    }

    /// Responses share one lane, small ones too, because they must stay in order.
    pub(crate) fn lane(&self) -> Lane {
        match self {
            Self::Tip { .. } | Self::Request(_) | Self::Preview(_) | Self::Pages(..) => Lane::Tip,
            Self::Response(_) => Lane::Bulk,
        }
    }
}

/// The positions that a batch of short ids covers, in a block of `tx_count` transactions.
pub fn batch_range(batch: u16, tx_count: u32) -> Range<u32> {
    let start = u32::from(batch) * IDS_PER_BATCH;
    start.min(tx_count)..(start + IDS_PER_BATCH).min(tx_count)
}

fn read_outline(reader: &mut Reader<'_>) -> Result<Arc<Outline>, WireError> {
    let len = reader.u32()?;
    let outline = Outline::decode(reader.bytes(len as usize)?);
    outline.map(Arc::new).map_err(|_| WireError::Invalid("outline"))
}

fn write_outline<'a, W: Writer>(writer: &'a mut W, outline: &Outline) -> &'a mut W {
    let bytes = outline.encode();
    writer.u32(bytes.len() as u32).bytes(&bytes)
}

/// Each position is written as the number of positions skipped since the one before.
fn read_positions(reader: &mut Reader<'_>) -> Result<Vec<u32>, WireError> {
    let mut next: u64 = 0;
    reader.list(MAX_REQUESTED_TXS, |reader| {
        let position = next.saturating_add(reader.varint()?);
        if position >= MAX_BLOCK_TXS.into() {
            return Err(WireError::Invalid("position"));
        }
        next = position + 1;
        Ok(position as u32)
    })
}
