//! Snapshots of the coins: what names one, what shows that most builders have signed it, and how its pieces travel.

use std::sync::Arc;

use bitcoin::hashes::Hash;
use ferro_chain::hashing::sha256;
use ferro_chain::{Block, BlockHash, ChainParams, PieceId};

use crate::courier::BuilderSet;
use crate::heartbeat::Heartbeat;
use crate::{Lane, Reader, WireError, Writer};

/// Three for each digit of a height in base four.
const MAX_LAYERS: usize = 48;
/// With lists of 8,192 pieces of 256 KiB, a layer can have 2 TiB.
const MAX_LISTS: usize = 1_024;

/// A message about snapshots, on a gossip link or a courier's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SnapshotMessage {
    /// Please offer your snapshot once, as soon as it is of a block above this height.
    WantOffer(u32),
    /// The sender has every piece of this snapshot.
    Offer(Arc<Certificate>),
    /// Please send this piece. Each such request gets one answer, in order.
    WantPiece(PieceId),
    /// The piece, or no bytes if the sender lacks it.
    Piece(Vec<u8>),
}

/// Names the coins as of one block. Every node that has connected the block comes to the same.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Snapshot {
    /// Oldest first. The first begins at genesis.
    pub layers: Vec<Layer>,
}

/// What the blocks since the layer before have done to the coins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layer {
    /// The last of those blocks.
    pub block: BlockHash,
    /// Its height.
    pub height: u32,
    /// The length of them all.
    pub block_bytes: u64,
    /// The length of the layer's own pieces.
    pub bytes: u64,
    /// The pieces that list those.
    pub lists: Vec<PieceId>,
}

/// A snapshot, and builders' heartbeats that name it. It proves nothing until [`is_genuine`](Self::is_genuine) has passed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    /// What they have signed.
    pub snapshot: Snapshot,
    /// In the order of their builders.
    pub heartbeats: Vec<Arc<Heartbeat>>,
}

impl Snapshot {
    /// The block that the coins are as of.
    pub fn block(&self) -> BlockHash {
        self.layers.last().map_or_else(|| Block::genesis().hash(), |layer| layer.block)
    }

    /// Its height.
    pub fn height(&self) -> u32 {
        self.layers.last().map_or(0, |layer| layer.height)
    }

    /// The length of its pieces.
    pub fn bytes(&self) -> u64 {
        self.layers.iter().map(|layer| layer.bytes).fold(0, u64::saturating_add)
    }

    /// The length of the blocks that it stands for.
    pub fn block_bytes(&self) -> u64 {
        self.layers.iter().map(|layer| layer.block_bytes).fold(0, u64::saturating_add)
    }

    /// What a builder signs.
    pub fn digest(&self) -> [u8; 32] {
        sha256(&[b"ferrocoin snapshot 1", self.write(&mut Vec::new())])
    }

    /// Takes one from the front of some bytes.
    pub fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let layer = |reader: &mut Reader<'_>| {
            Ok(Layer {
                block: BlockHash::from_byte_array(reader.array()?),
                height: reader.u32()?,
                block_bytes: reader.u64()?,
                bytes: reader.u64()?,
                lists: reader.list(MAX_LISTS, Reader::array)?,
            })
        };
        Ok(Self { layers: reader.list(MAX_LAYERS, layer)? })
    }

    /// Appends it.
    pub fn write<'w, W: Writer>(&self, writer: &'w mut W) -> &'w mut W {
        writer.list(&self.layers, |writer, Layer { block, height, block_bytes, bytes, lists }| {
            writer.bytes(block.as_ref()).u32(*height).u64(*block_bytes).u64(*bytes);
            writer.list(lists, |writer, id| writer.bytes(id))
        })
    }
}

impl Certificate {
    /// Whether more than half of the builders have signed the snapshot.
    pub fn is_genuine(&self, params: &ChainParams) -> bool {
        let digest = Some(self.snapshot.digest());
        2 * self.heartbeats.len() > params.builders.len()
            && self.heartbeats.is_sorted_by(|one, next| one.builder < next.builder)
            && (self.heartbeats.iter()).all(|heartbeat| {
                heartbeat.status.snapshot == digest && heartbeat.is_genuine(params)
            })
    }

    /// Takes one from the front of some bytes.
    pub fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let heartbeat = |reader: &mut Reader<'_>| Heartbeat::read(reader).map(Arc::new);
        let snapshot = Snapshot::read(reader)?;
        Ok(Self { snapshot, heartbeats: reader.list(BuilderSet::BITS as usize, heartbeat)? })
    }

    /// Appends it.
    pub fn write<'w, W: Writer>(&self, writer: &'w mut W) -> &'w mut W {
        (self.snapshot.write(writer)).list(&self.heartbeats, |writer, beat| beat.write(writer))
    }
}

impl SnapshotMessage {
    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(match reader.u8()? {
            0 => Self::WantOffer(reader.u32()?),
            1 => Self::Offer(Arc::new(Certificate::read(reader)?)),
            2 => Self::WantPiece(reader.array()?),
            3 => Self::Piece(reader.bytes(reader.rest().len())?.to_vec()),
            kind => return Err(WireError::UnknownKind(kind)),
        })
    }

    pub(crate) fn write(&self, writer: &mut impl Writer) {
        match self {
            Self::WantOffer(height) => writer.u8(0).u32(*height),
            Self::Offer(certificate) => certificate.write(writer.u8(1)),
            Self::WantPiece(id) => writer.u8(2).bytes(id),
            Self::Piece(bytes) => writer.u8(3).bytes(bytes),
        };
    }

    pub(crate) fn lane(&self) -> Lane {
        match self {
            Self::WantOffer(_) | Self::WantPiece(_) => Lane::Tip,
            Self::Offer(_) | Self::Piece(_) => Lane::Bulk,
        }
    }
}
