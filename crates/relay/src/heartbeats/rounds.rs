//! The questions that a node has asked lately, and whom it owes the answers.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ferro_wire::courier::BuilderSet;
use ferro_wire::heartbeat::{Heartbeat, HeartbeatMessage, MAX_PATH, Nonce, Proof};
use ferro_wire::{LinkId, Moment};

use super::tree::Tree;
use super::{FRESH_FOR, bit_of};
use crate::Outbox;

/// Numbers a node's questions. What answers one was said after all that the node did before it asked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Round(pub u64);

impl Round {
    /// The first since the start.
    pub const FIRST: Self = Self(1);
}

/// A peer's question.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Asker {
    pub(super) nonce: Nonce,
    /// The builders that it has yet to be brought.
    pub(super) wanted: BuilderSet,
    /// Those of them that we have yet to ask for.
    pub(super) unsent: BuilderSet,
}

/// One question of ours.
#[derive(Debug)]
pub(super) struct Challenge {
    pub(super) round: Round,
    pub(super) asked_at: Moment,
    askers: Vec<(LinkId, Asker)>,
    /// Of the askers' nonces, in their order, and then our own.
    tree: Tree,
}

impl Challenge {
    pub(super) fn nonce(&self) -> Nonce {
        self.tree.root()
    }

    pub(super) fn is_wanted(&self, builder: u16) -> bool {
        self.askers.iter().any(|(_, asker)| asker.wanted & bit_of(builder) != 0)
    }

    /// Hands a heartbeat that answers it to those who want it, with the longer proof that each needs.
    /// `peers` has the last question of each.
    pub(super) fn pass_on(
        &mut self,
        (heartbeat, ours): (&Arc<Heartbeat>, &Proof),
        peers: &mut BTreeMap<LinkId, Asker>,
        outbox: &mut Outbox,
    ) {
        let bit = bit_of(heartbeat.builder);
        for (leaf, (link, asker)) in self.askers.iter_mut().enumerate() {
            let last = peers.get_mut(link).filter(|last| last.nonce == asker.nonce);
            if asker.wanted & last.as_ref().map_or(bit, |last| last.wanted & bit) == 0 {
                continue;
            }
            let path: Vec<_> = self.tree.path(leaf).chain(ours.path.iter().copied()).collect();
            if path.len() <= MAX_PATH {
                let proof = Proof { nonce: asker.nonce, path };
                outbox.send(*link, HeartbeatMessage::Answer(heartbeat.clone(), proof));
                for served in last.into_iter().chain([asker]) {
                    (served.wanted, served.unsent) = (served.wanted & !bit, served.unsent & !bit);
                }
            }
        }
    }
}

/// The questions whose answers would still be fresh. The listener's budgets bound them.
#[derive(Debug, Default)]
pub(super) struct Rounds {
    open: VecDeque<Challenge>,
    last: Round,
}

impl Rounds {
    /// The number that the next question will have.
    pub(super) fn next(&self) -> Round {
        Round(self.last.0 + 1)
    }

    pub(super) fn begin(
        &mut self,
        own: Nonce,
        askers: Vec<(LinkId, Asker)>,
        now: Moment,
    ) -> &Challenge {
        while self.open.front().is_some_and(|oldest| now - oldest.asked_at >= FRESH_FOR) {
            self.open.pop_front();
        }
        let tree = Tree::new(askers.iter().map(|(_, asker)| asker.nonce).chain([own]).collect());
        self.last = self.next();
        self.open.push_back(Challenge { round: self.last, asked_at: now, askers, tree });
        &self.open[self.open.len() - 1]
    }

    pub(super) fn last_asked_by(&self, moment: Moment) -> Option<Round> {
        self.open
            .iter()
            .rfind(|question| question.asked_at <= moment)
            .map(|question| question.round)
    }

    pub(super) fn find(&mut self, nonce: Nonce) -> Option<&mut Challenge> {
        self.open.iter_mut().rfind(|question| question.nonce() == nonce)
    }
}
