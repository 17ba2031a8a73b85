//! What the data directory knows of its saved store, kept outside that store so that it outlasts its loss.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use ferro_node::{GroupReach, Incomplete, Loss, StoreId};
use ferro_store::{DataDir, Note, SavedReader, Spared};
use ferro_wire::{Reader, WireError, Writer};

use super::ceiling::Ceiling;
use super::runs::Runs;
use super::store_witness::{StoreWitness, Testimony, read_loss, write_loss};

const FILE: &str = "store";
/// Has the id once more, and is never changed. With a new id, the node's own backups would be another store's.
const ID_FILE: &str = "store-id";

/// The file, and what it should say. A change that the disk refuses is written with the next.
#[derive(Debug)]
pub(crate) struct Identity {
    dir: Arc<DataDir>,
    state: Mutex<State>,
    /// How many losses have been found since the start.
    losses: AtomicU64,
    pub runs: Runs,
    pub ceiling: Arc<Ceiling>,
    witness: StoreWitness,
    /// Never locked while the disk is used.
    witnessed: Mutex<Witnessed>,
    /// Whether a thread is about to read that. A disk that hangs must not gather more of them.
    is_witness_due: AtomicBool,
    /// The position that the file had at the start.
    found_at: u64,
    /// What [`Facts::salvaged_at`] was when the store was bound.
    salvaged_at: AtomicU64,
}

#[derive(Debug)]
struct State {
    facts: Facts,
    /// The file, once it is known to be there whole.
    note: Option<Note>,
    /// Whether the disk has refused to sync the last change. The witness must not fall before a mark is there.
    is_unsynced: bool,
}

/// What the witness follows.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Witnessed {
    /// Nothing yet: the directory may still be refused, or the member has not caught up.
    Nothing,
    Store,
    Group(GroupReach),
}

#[derive(Clone, Copy, Debug)]
struct Facts {
    id: StoreId,
    /// The log's fingerprint, and a position that it has synced. It is `None` until a log has been seen.
    log: Option<(u64, u64)>,
    /// While it is `None`: the end of a damaged log whose later records the mark spares, or 0.
    salvaged_at: u64,
    incomplete: Option<Incomplete>,
}

impl Identity {
    /// Reads the file. If that is damaged or has gone, it may have held a mark.
    pub fn load(
        dir: Arc<DataDir>,
        witness: StoreWitness,
        ceiling: Arc<Ceiling>,
    ) -> io::Result<Self> {
        let (facts, note) = match dir.try_recall(FILE)?.and_then(|it| Facts::decode(&it).ok()) {
            Some(facts) => (facts, dir.open_note(FILE).ok()),
            None => {
                // A member's empty directory is no loss unless the others lack its records too.
                let seen = witness.found.filter(|seen| !matches!(seen, Testimony::Member(_)));
                let id = recall_id(&dir).or_else(|| seen?.store_id()).map_or_else(draw_id, Ok)?;
                let exists = |name| dir.path().join(name).try_exists().unwrap_or(true);
                let damage = (exists(FILE) || exists(ID_FILE)).then_some(Loss::Damaged);
                let incomplete = damage.or(seen.and(Some(Loss::Missing))).map(mark);
                (Facts { id, log: None, salvaged_at: 0, incomplete }, None)
            }
        };
        Ok(Self {
            runs: Runs::new(dir.clone()),
            ceiling,
            dir,
            state: State { facts, note, is_unsynced: false }.into(),
            losses: 0.into(),
            witness,
            witnessed: Witnessed::Nothing.into(),
            is_witness_due: false.into(),
            found_at: facts.log.map_or(0, |(_, reached)| reached),
            salvaged_at: 0.into(),
        })
    }

    /// Sets the mark if the bound `store` lacks what the witness has seen of it. Returns what only a member can judge.
    pub fn hear_witness(&self, store: &SavedReader, is_member: bool) -> Option<GroupReach> {
        let position = store.position();
        // A salvage leaps ahead, and so could catch up with the witness.
        let reached = Some(self.salvaged_at.load(Relaxed)).filter(|at| *at > 0).unwrap_or(position);
        let is_old = match self.witness.found {
            Some(Testimony::Member(seen)) if is_member => return Some(seen),
            Some(Testimony::Member(_)) => true,
            Some(Testimony::Lone(id, seen)) => {
                id != self.id() || self.runs.lacks(seen, reached.max(self.found_at))
            }
            Some(Testimony::Vague(_)) | None => false,
        };
        // A mark that it already has may be as old as the directory, and so doubt too little.
        let is_marked = self.incomplete().is_some_and(|mark| mark.position >= position);
        if is_old && !is_marked {
            self.mark(Loss::Replaced);
            self.bind(store);
        }
        None
    }

    /// Has the witness follow a lone node's store from now on.
    pub fn witness_store(&self) {
        *self.witnessed() = Witnessed::Store;
        self.tell_witness(true);
    }

    /// Has it follow a member's group. A reply does not wait for a member's store, so nor does its witness.
    pub fn witness_group(self: &Arc<Self>, new: GroupReach) {
        let before = std::mem::replace(&mut *self.witnessed(), Witnessed::Group(new));
        let is_like = |old: GroupReach| old.reach.is_like(new.reach) && old.loss == new.loss;
        let syncs = !matches!(before, Witnessed::Group(old) if is_like(old));
        if !self.is_witness_due.swap(true, Relaxed) || syncs {
            let identity = self.clone();
            tokio::task::spawn_blocking(move || identity.tell_witness(syncs));
        }
    }

    /// Brings the witness up to date.
    pub fn tell_witness(&self, syncs: bool) {
        let state = self.state();
        self.is_witness_due.store(false, Relaxed);
        let witnessed = *self.witnessed();
        match (witnessed, state.facts.log) {
            (Witnessed::Store, Some((_, position))) if !state.is_unsynced => {
                self.witness.write(Testimony::Lone(state.facts.id, self.runs.written_at(position)))
            }
            (Witnessed::Group(reach), _) => self.witness.write(Testimony::Member(reach)),
            _ => return,
        }
        drop(state);
        if syncs {
            self.witness.sync();
        }
    }

    pub fn id(&self) -> StoreId {
        self.state().facts.id
    }

    pub fn incomplete(&self) -> Option<Incomplete> {
        self.state().facts.incomplete
    }

    /// Whether the directory has had a saved store, as far as this file shows.
    pub fn has_seen_log(&self) -> bool {
        self.state().facts.log.is_some()
    }

    /// Sets the mark. Call it before the store is changed, which would take away the signs of the loss.
    pub fn mark(&self, loss: Loss) {
        self.change_durably(|facts| facts.mark(mark(loss), 0));
    }

    /// The same for damage. It spares what came later, if this is the log that was left, and has all of its tail.
    pub fn mark_damage(&self, spared: Option<Spared>) {
        self.change_durably(|facts| {
            let is_current = |spared: &Spared| {
                facts.log.is_some_and(|(known, reached)| {
                    known == spared.fingerprint && reached <= spared.end
                })
            };
            // A loss that the node found as it ran may have been anywhere.
            let earlier = facts.incomplete.map(|mark| mark.position);
            match spared.filter(|spared| is_current(spared) && earlier != Some(0)) {
                Some(Spared { from, end, .. }) => {
                    let position = from.max(earlier.unwrap_or(0));
                    facts.mark(Incomplete { loss: Loss::Damaged, position }, end)
                }
                None => facts.mark(mark(Loss::Damaged), 0),
            }
        });
    }

    /// Takes the store that has been opened, and sets the mark if it is not the one that was left.
    pub fn bind(&self, store: &SavedReader) {
        let (fingerprint, position) = (store.fingerprint(), store.position());
        self.change_durably(|facts| {
            if facts.log.is_some_and(|(known, reached)| known != fingerprint || reached > position)
            {
                facts.incomplete = Some(mark(Loss::Replaced));
            }
            if let Some(incomplete) = &mut facts.incomplete {
                incomplete.position = incomplete.position.min(position);
            }
            facts.log = Some((fingerprint, position));
            self.salvaged_at.store(std::mem::take(&mut facts.salvaged_at), Relaxed);
        });
        // A mark that was set while the node ran has no position.
        let lost_at = self.incomplete().map(|mark| match mark {
            Incomplete { loss: Loss::Damaged, position: 0 } => position,
            _ => mark.position,
        });
        self.runs.begin(position, lost_at);
        if recall_id(&self.dir) != Some(self.id())
            && self.state().note.is_some()
            && let Err(error) = self.dir.remember(ID_FILE, &self.id().0)
        {
            tracing::warn!(%error, "cannot keep a second copy of the store's id");
        }
    }

    /// Sets the mark, unless there is one. A running node knows what has ended, so this one doubts no ladder.
    pub fn mark_while_running(&self) -> Incomplete {
        let mut mark = Incomplete { loss: Loss::Damaged, position: 0 };
        self.losses.fetch_add(1, Relaxed);
        let (_, reached) = self.state().facts.log.unwrap_or_default();
        self.runs.note_loss(reached);
        self.change_durably(|facts| mark = *facts.incomplete.get_or_insert(mark));
        mark
    }

    /// The log has synced this much. The file is not synced, so after a power cut it may be behind, but never ahead.
    pub fn advance(&self, position: u64) {
        let mut state = self.state();
        if let Some((_, reached)) = &mut state.facts.log
            && std::mem::replace(reached, position) != position
        {
            // If the disk is failing, the log says so.
            _ = if state.is_unsynced {
                state.sync(&self.dir)
            } else {
                state.write(&self.dir).map(drop)
            };
            self.runs.note_progress();
        }
        drop(state);
        self.tell_witness(false);
    }

    /// The work of clearing the mark, which leaves it if that fails or another loss has been found meanwhile.
    pub fn completion(self: &Arc<Self>) -> impl FnOnce() -> io::Result<()> + use<> {
        let (identity, losses) = (self.clone(), self.losses.load(Relaxed));
        move || {
            // Until now the mark has stood for what the loss has voided.
            identity.runs.write()?;
            let mut state = identity.state();
            if identity.losses.load(Relaxed) != losses {
                return Err(io::Error::other("more records have just been lost"));
            }
            let mark = state.facts.incomplete.take();
            state.sync(&identity.dir).inspect_err(|_| state.facts.incomplete = mark)?;
            let mut witnessed = identity.witnessed();
            if let Witnessed::Group(seen) = &mut *witnessed {
                seen.loss = None;
            }
            drop((state, witnessed));
            identity.tell_witness(true);
            Ok(())
        }
    }

    fn change_durably(&self, change: impl FnOnce(&mut Facts)) {
        let mut state = self.state();
        change(&mut state.facts);
        if let Err(error) = state.sync(&self.dir) {
            tracing::warn!(%error, "cannot note whether the saved packages are complete");
        }
    }

    fn witnessed(&self) -> MutexGuard<'_, Witnessed> {
        self.witnessed.lock().expect("a panic ends the process")
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}

fn recall_id(dir: &DataDir) -> Option<StoreId> {
    dir.recall(ID_FILE)?.try_into().ok().map(StoreId)
}

fn draw_id() -> io::Result<StoreId> {
    let mut id = StoreId::default();
    getrandom::fill(&mut id.0).map_err(|error| io::Error::other(error.to_string()))?;
    Ok(id)
}

/// Every record is older than it, until a store is bound.
fn mark(loss: Loss) -> Incomplete {
    Incomplete { loss, position: u64::MAX }
}

impl State {
    fn sync(&mut self, dir: &DataDir) -> io::Result<()> {
        let synced = self.write(dir).and_then(Note::sync);
        self.is_unsynced = synced.is_err();
        synced
    }

    fn write(&mut self, dir: &DataDir) -> io::Result<&Note> {
        let bytes = self.facts.encode();
        match &mut self.note {
            Some(note) => note.write(&bytes).map(|()| &*note),
            none => {
                dir.remember(FILE, &bytes)?;
                Ok(none.insert(dir.open_note(FILE)?))
            }
        }
    }
}

impl Facts {
    fn mark(&mut self, mark: Incomplete, salvaged_at: u64) {
        (self.incomplete, self.log, self.salvaged_at) = (Some(mark), None, salvaged_at);
    }

    /// It always has the same length.
    fn encode(self) -> Vec<u8> {
        let (fingerprint, reached) = self.log.unwrap_or((0, self.salvaged_at));
        let mut bytes = self.id.0.to_vec();
        bytes.flag(self.log.is_some()).u64(fingerprint).u64(reached);
        write_loss(&mut bytes, self.incomplete.map(|mark| mark.loss));
        bytes.u64(self.incomplete.map_or(0, |mark| mark.position));
        bytes
    }

    fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        let mut reader = Reader::new(bytes);
        let id = StoreId(reader.array()?);
        let (has_log, log) = (reader.flag()?, (reader.u64()?, reader.u64()?));
        let (loss, position) = (read_loss(&mut reader)?, reader.u64()?);
        let incomplete = loss.map(|loss| Incomplete { loss, position });
        let salvaged_at = if has_log { 0 } else { log.1 };
        reader.finish().map(|()| Self { id, log: has_log.then_some(log), salvaged_at, incomplete })
    }
}
