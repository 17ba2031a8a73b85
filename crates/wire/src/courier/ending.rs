//! Word that a ladder has ended, which a builder passes from one of its copies to the others.

use std::sync::Arc;

use ferro_chain::Txid;

use crate::{Reader, WireError, Writer};

/// A builder keeps and looks up each name, so a stranger must not choose how many.
pub const MAX_CIRCLE_NAMES: usize = 16;
/// A sender hashes for each seal.
pub const MAX_SEALS: usize = 8;

/// What a node tells the builders of a ladder that its wallet has ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ending {
    /// One of its rungs, by which the other copies find it.
    pub rung: Txid,
    /// What they check.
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
    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let seal = |it: &mut Reader<'_>| Ok(Seal { tick: it.u64()?, code: it.array()? });
        Ok(Self { rung: reader.txid()?, seals: reader.list(MAX_SEALS, seal)?.into() })
    }

    pub(crate) fn write<'w, W: Writer>(&self, writer: &'w mut W) -> &'w mut W {
        writer.txid(&self.rung).list(&self.seals, |writer, it| writer.u64(it.tick).bytes(&it.code))
    }
}
