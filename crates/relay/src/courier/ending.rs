//! Word that a ladder has ended, which a builder passes from one of its copies to the others.
//!
//! The nodes behind a gateway are a *circle*. They share secrets, from which each makes the same *names* for a
//! builder. So a stranger can neither speak to them nor crowd them out, and nor can one builder at another.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ferro_chain::Txid;
use ferro_chain::hashing::sha256;

use crate::wire::{Reader, WireError, Writer};
use crate::{LinkId, NodeId};

/// A builder keeps and looks up each name, so a stranger must not choose how many.
pub const MAX_CIRCLE_NAMES: usize = 16;
/// A sender hashes for each seal.
pub const MAX_SEALS: usize = 8;
/// The links that are told of one ending: as many as a gateway can have nodes. Strangers can make a circle of
/// their own, of any size.
const MAX_TOLD: usize = 32;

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

/// The names that a builder's senders have given. Each link has its own room for them.
#[derive(Debug, Default)]
pub(super) struct Circles {
    names: BTreeMap<LinkId, Vec<u64>>,
    members: BTreeSet<(u64, LinkId)>,
}

impl Ending {
    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let seal = |it: &mut Reader<'_>| Ok(Seal { tick: it.u64()?, code: it.array()? });
        Ok(Self { rung: reader.txid()?, seals: reader.list(MAX_SEALS, seal)?.into() })
    }

    pub(super) fn write<'w, W: Writer>(&self, writer: &'w mut W) -> &'w mut W {
        writer.txid(&self.rung).list(&self.seals, |writer, it| writer.u64(it.tick).bytes(&it.code))
    }
}

impl Circles {
    pub(super) fn join(&mut self, link: LinkId, names: Vec<u64>) {
        self.leave(link);
        self.members.extend(names.iter().map(|name| (*name, link)));
        self.names.insert(link, names);
    }

    pub(super) fn leave(&mut self, link: LinkId) {
        for name in self.names.remove(&link).into_iter().flatten() {
            self.members.remove(&(name, link));
        }
    }

    /// The newest links that share a name with this one. One that was given up may look open for long.
    pub(super) fn others(&self, link: LinkId) -> Vec<LinkId> {
        let named = |name: &u64| {
            let all = self.members.range((*name, LinkId(0))..=(*name, LinkId(u64::MAX)));
            all.rev().map(|it| it.1).filter(|it| *it != link).take(MAX_TOLD)
        };
        let all = BTreeSet::from_iter(self.names.get(&link).into_iter().flatten().flat_map(named));
        all.into_iter().rev().take(MAX_TOLD).collect()
    }
}

/// What a circle with these secrets is called at one builder.
pub(super) fn names_at(builder: NodeId, secrets: &[u64]) -> Vec<u64> {
    let name = |secret: &u64| {
        let hash = sha256(&[b"circle", &secret.to_le_bytes(), &builder.0]);
        u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"))
    };
    secrets.iter().take(MAX_CIRCLE_NAMES).map(name).collect()
}
