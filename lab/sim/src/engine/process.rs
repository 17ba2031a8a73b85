//! What runs on a host, and what outlives it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ferro_attack::{Attacker, Move};
use ferro_node::{Input, LogWrite, MemorySaved, Node, SavedReader, StorageError, StoredLog, Write};
use ferro_relay::scheduler::Work;
use ferro_wire::{Clock, Contact, LinkId, Moment};

use super::Costs;
use crate::audit::Balance;

/// A running program.
pub enum Process {
    /// The production node.
    Honest(Box<Node>),
    /// An attacker, whose processor is infinitely fast.
    Hostile(Box<dyn Attacker>),
}

impl Process {
    /// Takes an input. Says how long the main loop was busy with it, and if it broke promise 2.
    pub(super) fn handle(
        &mut self,
        clock: Clock,
        input: Input,
        costs: &Costs,
    ) -> (Duration, Option<String>) {
        match self {
            Self::Honest(node) => {
                let (work, before) = (work_done(node, costs), Balance::of(node));
                node.handle(clock, input);
                (work_done(node, costs) - work, Balance::of(node).unpaid_since(&before))
            }
            Self::Hostile(attacker) => {
                attacker.handle(
                    clock,
                    if matches!(input, Input::Work(_)) { Input::Timer } else { input },
                );
                (Duration::ZERO, None)
            }
        }
    }

    pub(super) fn poll_move(&mut self) -> Option<Move> {
        match self {
            Self::Honest(node) => node.poll_output().map(Move::Output),
            Self::Hostile(attacker) => attacker.poll_move(),
        }
    }

    pub(super) fn poll_work(&self) -> [Moment; Work::ALL.len()] {
        match self {
            Self::Honest(node) => node.poll_work(),
            Self::Hostile(attacker) => Work::ALL.map(|work| {
                if work == Work::Strangers { attacker.poll_timeout() } else { Moment::NEVER }
            }),
        }
    }

    pub(super) fn new_link(&mut self) -> LinkId {
        match self {
            Self::Honest(node) => node.new_link(),
            Self::Hostile(attacker) => attacker.new_link(),
        }
    }
}

/// The price of all that a node has counted since it started.
fn work_done(node: &Node, costs: &Costs) -> Duration {
    let (gossip, pool) = (node.gossip().stats(), node.pool());
    let times = |cost: Duration, count: u64| Duration::from_nanos(cost.as_nanos() as u64 * count);
    times(costs.offer, gossip.offers + gossip.chunks_named / 3)
        + times(costs.transaction, gossip.bodies)
        + times(costs.parcel_transaction, node.intake().stats().parcel_txs)
        + times(costs.builders_transaction, gossip.bodies * u64::from(node.is_builder()))
        + times(costs.pool_change, pool.totals().stats.changes)
        + times(costs.linearizer_op, pool.spent_ops())
}

/// A host's disk, apart from the chain. Only what was synced is ever here.
#[derive(Clone, Debug, Default)]
pub struct Storage {
    /// The records of saved packages.
    pub saved: Arc<MemorySaved>,
    /// A member's copy of its group's log.
    pub log: BTreeMap<u64, Vec<u8>>,
    /// The contacts that the node asked to have remembered.
    pub contacts: Vec<Contact>,
    /// Whether writes fail.
    pub is_full: bool,
    /// A planted fault: writes are acknowledged, and gone at the next start.
    pub lies: bool,
    /// How much longer than usual a sync takes.
    pub slowness: Duration,
}

impl Storage {
    /// A copy that later writes do not change.
    pub(crate) fn image(&self) -> Self {
        let saved = Arc::new(MemorySaved::from_iter(self.saved.records()));
        saved.set_loss(self.saved.incomplete().map(|mark| mark.loss));
        Self { saved, is_full: false, slowness: Duration::ZERO, ..self.clone() }
    }

    pub(crate) fn stored_log(&self) -> StoredLog {
        let mut log = StoredLog::default();
        self.log.iter().for_each(|(key, bytes)| log.take(*key, bytes).expect("it is undamaged"));
        log
    }

    pub(super) fn apply_to_log(&mut self, write: LogWrite) -> Input {
        if self.is_full {
            return Input::LogWritten(Err(StorageError::Failed("the disk is full".into())));
        }
        for (key, bytes) in write.changes {
            match bytes {
                Some(bytes) => self.log.insert(key, bytes),
                None => self.log.remove(&key),
            };
        }
        Input::LogWritten(Ok(()))
    }

    pub(super) fn apply(&mut self, write: Write) -> Input {
        if self.is_full {
            return Input::Written(write.id, Err(StorageError::Failed("the disk is full".into())));
        }
        self.saved.apply(write.changes);
        Input::Written(write.id, Ok(()))
    }
}
