//! The work on snapshots that needs the disk, as values that any thread can run.

use std::fmt;
use std::sync::Arc;

use ferro_chain::hashing::sha256;
use ferro_chain::{BlockReader, ChainStore, Diagnosis, PieceId, PieceStore, SHELF_ID, StoreError};
use ferro_wire::LinkId;
use ferro_wire::snapshot::Snapshot;

use super::shelf::Shelf;
use super::{layers, pieces};

/// Run it, and give the outcome to [`Snapshots::finish`](super::Snapshots::finish).
pub struct SnapshotJob {
    pub(super) store: Arc<dyn PieceStore>,
    pub(super) work: Work,
}

/// What a [`SnapshotJob`] found.
pub struct SnapshotOutcome(pub(super) Done);

pub(super) enum Work {
    Chore(Chore),
    /// Read pieces for a peer.
    Serve(LinkId, Vec<PieceId>),
    /// Check a peer's piece, and store it.
    Keep(LinkId, PieceId, Vec<u8>),
}

/// One of these runs at a time.
pub(super) enum Chore {
    Extend(Snapshot, Vec<BlockReader>),
    /// Store the shelf, and delete all pieces but those of its snapshots.
    Tidy(Shelf),
    Survey(Snapshot),
    /// Store the shelf for the next start, and make the coins.
    Adopt(Shelf, Box<dyn FnOnce() -> Result<(), StoreError> + Send>),
    Diagnose(Arc<dyn ChainStore>),
}

pub(super) enum Done {
    Chore(Result<Finding, StoreError>),
    Served {
        link: LinkId,
        pieces: Vec<Vec<u8>>,
        /// Whether one was there, and was damaged.
        has_lost_one: bool,
    },
    /// With whether the piece was genuine.
    Kept(LinkId, Result<bool, StoreError>),
}

pub(super) enum Finding {
    Extended(Snapshot),
    Tidied(Shelf),
    Missing(Vec<Vec<PieceId>>),
    Adopted,
    Diagnosed(Diagnosis),
}

impl SnapshotJob {
    /// Does the work.
    pub fn run(self) -> SnapshotOutcome {
        let store = &*self.store;
        SnapshotOutcome(match self.work {
            Work::Chore(chore) => Done::Chore(chore.run(store).inspect_err(|error| {
                if *error == StoreError::LostPiece {
                    pieces::scrub(store);
                }
            })),
            Work::Serve(link, ids) => {
                let mut has_lost_one = false;
                let mut read = |id: &PieceId| {
                    let found = (*id != SHELF_ID).then(|| pieces::find(store, id))?;
                    found.inspect_err(|_| has_lost_one = true).ok()?
                };
                let pieces = ids.iter().map(|id| read(id).unwrap_or_default()).collect();
                Done::Served { link, pieces, has_lost_one }
            }
            Work::Keep(link, id, bytes) if sha256(&[&bytes]) != id => Done::Kept(link, Ok(false)),
            Work::Keep(link, id, bytes) => Done::Kept(link, store.put(&id, &bytes).map(|()| true)),
        })
    }

    /// Whether it only checks and stores one piece. Any other may take minutes, or is for a peer.
    pub fn is_short(&self) -> bool {
        matches!(self.work, Work::Keep(..))
    }
}

impl Chore {
    fn run(self, store: &dyn PieceStore) -> Result<Finding, StoreError> {
        match self {
            Self::Extend(base, blocks) => {
                let extend =
                    |snapshot, next: &BlockReader| layers::extend(store, snapshot, &*next.block()?);
                blocks.iter().try_fold(base, extend).map(Finding::Extended)
            }
            Self::Tidy(shelf) => {
                // On a full disk, deleting is what makes room.
                let stored = store.put(&SHELF_ID, &shelf.encode());
                pieces::retain(store, &shelf.layers()).and(stored).map(|()| Finding::Tidied(shelf))
            }
            Self::Survey(snapshot) => pieces::missing(store, &snapshot).map(Finding::Missing),
            Self::Adopt(shelf, adopt) => {
                store.put(&SHELF_ID, &shelf.encode())?;
                adopt().map(|()| Finding::Adopted)
            }
            Self::Diagnose(chain) => Ok(Finding::Diagnosed(chain.diagnose())),
        }
    }
}

impl fmt::Debug for SnapshotJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("SnapshotJob").finish_non_exhaustive()
    }
}

impl fmt::Debug for SnapshotOutcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("SnapshotOutcome").finish_non_exhaustive()
    }
}
