//! Whose records a copy has, and the one comparison between two copies.

use ferro_node::{Call, GroupStatus, Node};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::Backend;
use super::args::{self, FromArg};
use super::error::RpcError;
use super::member::{MemberRequest, if_judged, require_all_records};
use super::plan::not_written;
use super::reply::on_worker;
use crate::storage::{Identity, Reach};

/// Whose records a listing has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Origin {
    /// The group's id, or that of a lone node's data directory.
    pub id: String,
    /// Every change raises it.
    pub position: u64,
    /// False if the node may have lost records, or is a member that may lack committed ones.
    pub complete: bool,
    /// How far it has the records of each run of the node, or of its leaders, ending with the present one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub runs: Vec<Reach>,
}

impl Origin {
    pub(super) fn of(node: &Node, member: Option<&MemberRequest>, store: &Identity) -> Self {
        let complete = require_all_records(node, member).is_ok();
        let (id, position, runs) = match node.group() {
            Some(GroupStatus { id: Some(id), applied, .. }) => {
                let runs =
                    node.group_runs().into_iter().map(|(run, position)| Reach { run, position });
                (faster_hex::hex_string(&id), applied, runs.collect())
            }
            _ => {
                let position = node.saved_position();
                (node.store_id().to_string(), position, store.runs.at(position))
            }
        };
        Self { id, position, complete, runs }
    }

    /// Whether this is known to have every record of `other`, or else to have ended it.
    pub fn includes(&self, other: &Self) -> bool {
        let wanted = other.reaches().last().expect("there is always one");
        let covers = |own: Reach| own.run == wanted.run && own.position >= wanted.position;
        // A loss voids the runs, and not a bare position.
        self.id == other.id
            && (self.complete || !self.runs.is_empty())
            && self.reaches().any(covers)
    }

    /// Its `runs`, if it names any.
    pub(super) fn reaches(&self) -> impl Iterator<Item = Reach> {
        let unnamed = self.runs.is_empty().then(|| Reach::unnamed(self.position));
        self.runs.iter().copied().chain(unnamed)
    }
}

/// The word of a restore that it has imported every record of a copy.
#[derive(Deserialize)]
pub(super) struct Restored {
    restored: Origin,
}

impl Restored {
    /// Notes that on the disk, if the copy is of this data directory, or in the log, if it is of this group.
    pub(super) async fn note(self, backend: &Backend) -> Result<(), RpcError> {
        let (store, copy) = (backend.store.clone(), self.restored);
        let group = backend.node.read(|node| node.group()?.id).await?;
        if group.is_some_and(|id| faster_hex::hex_string(&id) == copy.id) {
            let runs = copy.reaches().map(|Reach { run, position }| (run, position)).collect();
            return if_judged(backend.node.call(Call::NoteRestored(runs)).await?).map(drop);
        }
        let note = move || match copy.id == store.id().to_string() {
            true => store.runs.note_restored(&Vec::from_iter(copy.reaches())),
            false => Ok(()),
        };
        on_worker(note).await.map_err(not_written)
    }
}

impl FromArg for Restored {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        args::parse(json, "an object with `restored`")
    }
}
