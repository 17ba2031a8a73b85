//! Whose records a copy has, and the one comparison between two copies.

use ferro_node::{Call, GroupStatus, Knowledge, Node, Overlap, Timestamp};
use ferro_wire::NodeId;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::Backend;
use super::args::{self, FromArg};
use super::error::RpcError;
use super::member::{MemberRequest, if_judged, require_all_records};
use super::plan::not_written;
use super::reply::on_worker;
use crate::storage::{Identity, Reach};

/// Added to the name of a former group's run, it names the position of a backup that its members have been given since.
const FORMER_OFFSET: u64 = 1 << 9;

/// Whose records a listing has.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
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
    /// Those of a group.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub members: Vec<NodeId>,
    /// Its highest stamp, or 0 if an earlier release has made it.
    #[serde(default)]
    pub stamp: u64,
}

impl Origin {
    pub(super) fn of(node: &Node, member: Option<&MemberRequest>, store: &Identity) -> Self {
        let complete = require_all_records(node, member).is_ok();
        let group = node.group();
        let members = group.iter().flat_map(|group| &group.members).map(|it| it.id).collect();
        let (id, position, runs) = match group {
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
        Self { id, position, complete, runs, members, stamp: node.highest_stamp().0 }
    }

    /// Which of other stores' calls it has seen.
    pub fn knowledge(&self) -> Knowledge {
        let id = faster_hex::hex_decode_vec(self.id.as_bytes()).unwrap_or_default();
        Knowledge::new(&id, Timestamp(self.stamp), self.runs.iter().map(|it| (it.run, it.position)))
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

    /// Whether these members have had backups of their former group, and `backup` is later than each of those.
    pub fn has_had_only_older_than(&self, backup: &Self) -> bool {
        let is_older = |had: Reach| {
            backup.runs.last() != Some(&had)
                && backup.reaches().any(|it| it.run == had.run && it.position >= had.position)
        };
        let mut had = self.reaches().filter_map(|note| self.former(note)).peekable();
        self.members == backup.members && had.peek().is_some() && had.all(is_older)
    }

    /// The backup of a former group that `note` stands for, if any.
    fn former(&self, note: Reach) -> Option<Reach> {
        let run = note.run.checked_sub(FORMER_OFFSET).filter(|run| self.names(*run))?;
        Some(Reach { run, ..note })
    }

    fn names(&self, run: u64) -> bool {
        self.reaches().any(|reach| reach.run == run)
    }

    /// Its `runs`, if it names any.
    pub(super) fn reaches(&self) -> impl Iterator<Item = Reach> {
        let unnamed = self.runs.is_empty().then(|| Reach::unnamed(self.position));
        self.runs.iter().copied().chain(unnamed)
    }
}

fn is_named(reach: &Reach) -> bool {
    reach.run > Reach::lost(0).run
}

/// The word of a restore that it has imported every record of a copy.
#[derive(Deserialize)]
pub(super) struct Restored {
    restored: Origin,
    /// If that is another store's, the stamps of an [`Overlap`].
    overlap: Option<[u64; 2]>,
}

/// The word of a restore that the node's next calls must follow this stamp.
#[derive(Deserialize)]
pub(super) struct Follow {
    pub follow: u64,
}

impl Restored {
    /// Notes that on the disk, or in a group's log. Of another store it keeps the overlap, the name of the last run,
    /// and its position if that was a group of the same members.
    pub(super) async fn note(self, backend: &Backend) -> Result<(), RpcError> {
        let (store, copy) = (backend.store.clone(), self.restored);
        let status = backend.node.read(|node| node.group()).await?;
        let members = Vec::from_iter(status.iter().flat_map(|it| &it.members).map(|it| it.id));
        let group = status.and_then(|it| it.id);
        let id = group.map_or_else(|| store.id().to_string(), |id| faster_hex::hex_string(&id));
        let last = copy.reaches().last().filter(is_named).map(|it| Reach { position: 0, ..it });
        let mut runs = if id == copy.id { copy.reaches().collect() } else { Vec::from_iter(last) };
        if let Some([had, common]) = self.overlap.map(|it| it.map(Timestamp)) {
            let notes = copy.knowledge().notes(Overlap { had, common }).into_iter();
            runs.extend(notes.map(|(run, position)| Reach { run, position }));
        }
        if group.is_some() {
            if id != copy.id
                && members == copy.members
                && let Some(last) = copy.runs.last().copied().filter(is_named)
            {
                runs.insert(0, Reach { run: last.run.saturating_add(FORMER_OFFSET), ..last });
            }
            let runs = runs.iter().map(|reach| (reach.run, reach.position)).collect();
            return if_judged(backend.node.call(Call::NoteRestored(runs)).await?).map(drop);
        }
        on_worker(move || store.runs.note_restored(&runs)).await.map_err(not_written)
    }
}

impl FromArg for Restored {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        args::parse(json, "an object with `restored`")
    }
}

impl FromArg for Follow {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        args::parse(json, "an object with `follow`")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn origin(id: &str, runs: &[(u64, u64)]) -> Origin {
        let runs = Vec::from_iter(runs.iter().map(|&(run, position)| Reach { run, position }));
        Origin { id: id.to_owned(), position: 99, complete: true, runs, ..Origin::default() }
    }

    fn group(id: &str, runs: &[(u64, u64)]) -> Origin {
        Origin { members: vec![NodeId([1; 32])], ..origin(id, runs) }
    }

    #[test]
    fn a_new_group_knows_how_much_it_has_had_of_the_former() {
        let runs = [(7 + FORMER_OFFSET, 50), (7, 0), (20, 10)];
        let is_later =
            |backup: &[_]| group("a", &runs).has_had_only_older_than(&group("b", backup));
        assert!(is_later(&[(7, 51)]) && is_later(&[(7, 50), (8, 60)]));
        assert!(![[(7, 50)], [(7, 49)], [(6, 90)]].iter().any(|it| is_later(it)));
        assert!(!group("a", &runs[1..]).has_had_only_older_than(&group("b", &[(7, 51)])));
    }
}
