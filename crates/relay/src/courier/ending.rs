//! Word that a ladder has ended, which a builder passes from one of its copies to the others.

use std::sync::Arc;

use ferro_chain::OutPoint;

use crate::wire::{Reader, WireError, Writer};

/// A builder looks each coin up, and a sender hashes for each seal, so a stranger must not choose how many.
pub const MAX_ENDING_COINS: usize = 8;
/// See [`MAX_ENDING_COINS`].
pub const MAX_SEALS: usize = 8;

/// What a node tells the builders of a ladder that its wallet has ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ending {
    /// Coins that the ladder has been shown to spend. It is for whoever waits on a spender of one.
    pub coins: Vec<OutPoint>,
    /// What those are told.
    pub seals: Arc<[Seal]>,
}

/// Says that one writer's submissions of a ladder have ended. It means nothing to a builder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seal {
    /// The last of them.
    pub tick: u64,
    /// Only a copy of the ladder can make or check this.
    pub code: [u8; 16],
}

impl Ending {
    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let coin = |it: &mut Reader<'_>| Ok(OutPoint { txid: it.txid()?, vout: it.u32()? });
        Ok(Self { coins: reader.list(MAX_ENDING_COINS, coin)?, seals: read_seals(reader)? })
    }

    pub(super) fn write<'w, W: Writer>(&self, writer: &'w mut W) -> &'w mut W {
        writer.list(&self.coins, |writer, it| writer.txid(&it.txid).u32(it.vout));
        write_seals(writer, &self.seals)
    }
}

pub(super) fn read_seals(reader: &mut Reader<'_>) -> Result<Arc<[Seal]>, WireError> {
    Ok(reader.list(MAX_SEALS, |it| Ok(Seal { tick: it.u64()?, code: it.array()? }))?.into())
}

pub(super) fn write_seals<'w, W: Writer>(writer: &'w mut W, seals: &[Seal]) -> &'w mut W {
    writer.list(seals, |writer, it| writer.u64(it.tick).bytes(&it.code))
}
