//! The links between which a builder passes word that a ladder has ended.
//!
//! The nodes behind a gateway are a *circle*. They share secrets, from which each makes the same *names* for a
//! builder. So a stranger can neither speak to them nor crowd them out, and nor can one builder at another.

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::hashing::sha256;
use ferro_wire::courier::MAX_CIRCLE_NAMES;
use ferro_wire::{LinkId, NodeId};

/// The links that are told of one ending: as many as a gateway can have nodes. Strangers can make a circle of
/// their own, of any size.
const MAX_TOLD: usize = 32;

/// The names that a builder's senders have given. Each link has its own room for them.
#[derive(Debug, Default)]
pub(super) struct Circles {
    names: BTreeMap<LinkId, Vec<u64>>,
    members: BTreeSet<(u64, LinkId)>,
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
