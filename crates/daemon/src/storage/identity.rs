//! What the data directory knows of its saved store, kept outside that store so that it outlasts its loss.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use ferro_node::{Incomplete, Loss, StoreId};
use ferro_store::{DataDir, Note, SavedReader};
use ferro_wire::{Reader, WireError, Writer};

use super::Fact;
use super::ceiling::Ceiling;
use super::runs::Runs;

const FILE: &str = "store";
/// Has the id once more, and is never changed. With a new id, the node's own backups would be another store's.
const ID_FILE: &str = "store-id";
/// Each mark's code is its place here. Append only.
const LOSSES: [Option<Loss>; 4] =
    [None, Some(Loss::Damaged), Some(Loss::Missing), Some(Loss::Replaced)];

/// The file, and what it should say. A change that the disk refuses is written with the next.
#[derive(Debug)]
pub(crate) struct Identity {
    dir: Arc<DataDir>,
    state: Mutex<State>,
    /// How many losses have been found since the start.
    losses: AtomicU64,
    pub runs: Runs,
    pub ceiling: Arc<Ceiling>,
    had_records: Option<Fact>,
}

#[derive(Debug)]
struct State {
    facts: Facts,
    /// The file, once it is known to be there whole.
    note: Option<Note>,
}

#[derive(Clone, Copy, Debug)]
struct Facts {
    id: StoreId,
    /// The log's fingerprint, and a position that it has synced. It is `None` until a log has been seen.
    log: Option<(u64, u64)>,
    incomplete: Option<Incomplete>,
}

impl Identity {
    /// Reads the file. If that is damaged or has gone, it may have held a mark.
    pub fn load(
        dir: Arc<DataDir>,
        had_records: Option<Fact>,
        ceiling: Arc<Ceiling>,
    ) -> io::Result<Self> {
        let state = match dir.try_recall(FILE)?.and_then(|bytes| Facts::decode(&bytes).ok()) {
            Some(facts) => State { facts, note: dir.open_note(FILE).ok() },
            None => {
                let witnessed = had_records.as_ref().and_then(Fact::bytes);
                let former_id = || witnessed.clone()?.try_into().ok().map(StoreId);
                let id = recall_id(&dir).or_else(former_id).map_or_else(draw_id, Ok)?;
                let exists = |name| dir.path().join(name).try_exists().unwrap_or(true);
                let damage = (exists(FILE) || exists(ID_FILE)).then_some(Loss::Damaged);
                let incomplete = damage.or(witnessed.and(Some(Loss::Missing))).map(mark);
                State { facts: Facts { id, log: None, incomplete }, note: None }
            }
        };
        let runs = Runs::new(dir.clone());
        Ok(Self { runs, ceiling, dir, state: Mutex::new(state), losses: 0.into(), had_records })
    }

    /// From now on, to lose the whole directory is to lose records. Call it before one is acknowledged.
    pub fn note_records(&self) {
        if let Some(fact) = &self.had_records {
            fact.note(|| self.id().0);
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
        self.change_durably(|facts| (facts.incomplete, facts.log) = (Some(mark(loss)), None));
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
            _ = state.write(&self.dir);
            self.runs.note_progress();
        }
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
            let written = state.write(&identity.dir).and_then(Note::sync);
            written.inspect_err(|_| state.facts.incomplete = mark)
        }
    }

    fn change_durably(&self, change: impl FnOnce(&mut Facts)) {
        let mut state = self.state();
        change(&mut state.facts);
        if let Err(error) = state.write(&self.dir).and_then(Note::sync) {
            tracing::warn!(%error, "cannot note whether the saved packages are complete");
        }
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
    /// It always has the same length.
    fn encode(self) -> Vec<u8> {
        let (fingerprint, reached) = self.log.unwrap_or_default();
        let loss = LOSSES.iter().position(|loss| *loss == self.incomplete.map(|mark| mark.loss));
        let mut bytes = self.id.0.to_vec();
        bytes.flag(self.log.is_some()).u64(fingerprint).u64(reached);
        bytes.u8(loss.expect("each has a code") as u8);
        bytes.u64(self.incomplete.map_or(0, |mark| mark.position));
        bytes
    }

    fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        let mut reader = Reader::new(bytes);
        let id = StoreId(reader.array()?);
        let (has_log, log) = (reader.flag()?, (reader.u64()?, reader.u64()?));
        let loss = LOSSES.get(usize::from(reader.u8()?)).ok_or(WireError::Invalid("loss"))?;
        let position = reader.u64()?;
        let incomplete = loss.map(|loss| Incomplete { loss, position });
        reader.finish().map(|()| Self { id, log: has_log.then_some(log), incomplete })
    }
}
