//! One node as a state machine: inputs in, outputs out.
//!
//! A [`Node`] holds the pool, the chain, the saved packages and the peer protocol, and has no
//! socket, file, clock or thread of its own. Whoever drives it (the daemon, or the simulator)
//! repeats three steps:
//!
//! 1. give it what happened, with [`Node::handle`];
//! 2. carry out what it wants, from [`Node::poll_output`], until that returns `None`;
//! 3. wait for the next thing to happen, or until [`Node::poll_timeout`].
//!
//! Between inputs the pool and the tip are in step, so whatever is read then describes one moment.

mod api;
mod building;
mod completeness;
mod delivering;
mod following;
mod group;
mod heartbeats;
mod links;
mod moving;
mod node;
mod pool_log;
mod pooling;
mod prices;
mod readiness;
mod receiving;
mod return_job;
mod saved;
mod settings;
mod storage;
mod wallets;
mod watching;
mod work;

pub use api::{Call, CallId, Input, Job, JobOutcome, Output, Reply, Urgency};
pub use building::{Assembly, BlockCall, BlockRefusal};
pub use ferro_group::{
    DamagedLog, GroupId, GroupRole, GroupStatus, GroupTrouble, LogLimits, LogWrite, MemberStatus,
    ResumeError, StoredLog,
};
pub use group::GroupSettings;
pub use node::{Disk, DiskError, Node};
pub use pool_log::{PoolChange, PoolLog};
pub use prices::{Confidence, estimate_feerate};
pub use readiness::{Freshness, HOLD, Unready};
pub use return_job::ReturnJob;
pub use saved::{
    AbandonError, Ancestor, Armed, Arming, BadLadder, BatchId, BlockId, Builders, Ending, Event,
    EventKind, Export, Import, ImportOutcome, Incomplete, LadderPosition, LadderSubmission,
    LadderVerdict, Listed, Listing, LoadError, Loss, MemorySaved, PackageId, PackageState,
    PackageStatus, Query, RecordKind, Routing, SALVAGE_MARK, SavedReader, SavedSettings,
    SavedStats, SearchJob, SearchOutcome, Snapshot, Spend, SpendCursor, SpendPage, SpendState,
    Spender, Stamp, StoreId, Submission, WatchChange, WatchExport, WatchLimit, WatchStats,
};
pub use settings::{ChainSettings, Settings};
pub use storage::{StorageError, Write, WriteId};
