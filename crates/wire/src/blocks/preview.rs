//! What lets a block's short ids be passed on before they have been matched.

use std::sync::Arc;

use ferro_chain::hashing::sha256;
use ferro_chain::{Block, BuilderKey, ChainParams, Outline, prefetch};
use ferro_linearize::FeeRate;

use super::{IDS_PER_BATCH, ShortId, read_outline, write_outline};
use crate::heartbeat::{read_feerate, write_feerate};
use crate::{Reader, WireError, Writer};

const DOMAIN: &[u8] = b"ferrocoin preview";

/// The SHA-256 of one batch of short ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchHash(pub [u8; 32]);

/// A block's outline, and its builder's word for its short ids.
///
/// The header cannot prove those, since its hash is their key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Preview {
    /// The outline.
    pub outline: Arc<Outline>,
    /// The block's length. It only guides how much is asked for at once.
    pub size_bytes: u32,
    /// Hardly any transaction without relatives in it pays less, so cheaper ones need not be searched.
    pub price: FeeRate,
    /// One for each batch.
    pub batches: Vec<BatchHash>,
    /// By the builder that signed the header.
    pub signature: [u8; 64],
}

impl BatchHash {
    /// Hashes a batch.
    pub fn of(ids: &[ShortId]) -> Self {
        Self(sha256(&[Vec::from_iter(ids.iter().map(|id| id.0)).as_flattened()]))
    }

    /// Hashes each batch of a whole list.
    pub fn of_each(ids: &[ShortId]) -> Vec<Self> {
        ids.chunks(IDS_PER_BATCH as usize).map(Self::of).collect()
    }
}

impl Preview {
    /// The short ids of a whole block.
    pub fn ids_of(block: &Block) -> Arc<[ShortId]> {
        let hash = block.hash();
        prefetch::with_ids(block.txs()).map(|tx| ShortId::new(&hash, tx)).collect()
    }

    /// Vouches that `ids` are those of `block`.
    pub fn sign(block: &Block, ids: &[ShortId], price: FeeRate, key: &BuilderKey) -> Self {
        let unsigned = Self {
            outline: block.outline().clone(),
            size_bytes: block.size().try_into().unwrap_or(u32::MAX),
            price,
            batches: BatchHash::of_each(ids),
            signature: [0; 64],
        };
        Self { signature: key.sign_bytes(&unsigned.signed_bytes()), ..unsigned }
    }

    /// Whether the builder at this position has signed it.
    pub fn is_signed_by(&self, builder: u16, params: &ChainParams) -> bool {
        params.is_signed_by(builder, &self.signed_bytes(), &self.signature)
    }

    fn signed_bytes(&self) -> Vec<u8> {
        let mut bytes = [DOMAIN, self.outline.hash().as_ref()].concat();
        self.write_signed(&mut bytes);
        bytes
    }

    fn write_signed<'a, W: Writer>(&self, writer: &'a mut W) -> &'a mut W {
        write_feerate(writer.u32(self.size_bytes), self.price);
        self.batches.iter().fold(writer, |writer, batch| writer.bytes(&batch.0))
    }

    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let (outline, size_bytes, price) =
            (read_outline(reader)?, reader.u32()?, read_feerate(reader)?);
        let count = outline.tx_count().div_ceil(IDS_PER_BATCH);
        let batches =
            (0..count).map(|_| reader.array().map(BatchHash)).collect::<Result<_, _>>()?;
        Ok(Self { outline, size_bytes, price, batches, signature: reader.array()? })
    }

    pub(super) fn write<'a, W: Writer>(&self, writer: &'a mut W) -> &'a mut W {
        self.write_signed(write_outline(writer, &self.outline)).bytes(&self.signature)
    }
}
