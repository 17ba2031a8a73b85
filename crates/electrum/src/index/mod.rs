//! Which transactions pay each script or spend from it, in the chain and in the pool.
//!
//! Readers see one [`View`]: a tip, and the node's pool at a moment when that was its tip. Every read
//! here may wait for the disk or a lock, so none belongs on a thread that serves sockets.

mod batch;
mod chain;
mod histogram;
mod history;
mod key;
mod merkle;
mod pool;
mod status;
mod store;

use std::sync::Arc;

use bitcoin::block::Header;
use ferro_chain::hashing::KeyedHasher;
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};

pub use batch::Batch;
pub use chain::{Chain, Serial};
pub use histogram::{Histogram, histogram};
pub use history::{History, Item, UNLIMITED};
pub use key::{Salt, ScriptHash, ScriptKey};
pub use merkle::root as merkle_root;
pub use pool::{Pool, Pooled};
pub use status::Status;
pub use store::{Store, StoreError};

pub struct Index {
    pub store: Store,
    view: RwLock<View>,
}

pub struct View {
    pub chain: Arc<Chain>,
    /// The chain's last blocks, if they are at hand. All subscribers ask about those at once.
    pub newest: Option<Batch>,
    pub pool: Pool,
}

/// Why a read has no answer.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// It would take more transactions or headers than it was allowed.
    #[error("history too large")]
    TooLong,
    #[error("there is no block at height {0}")]
    NoBlock(u32),
    #[error("that transaction is not in the block at height {0}")]
    NotInBlock(u32),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl Index {
    /// Its view is empty until the follower sets it.
    pub fn new(store: Store) -> Self {
        let hasher = KeyedHasher::new(u64::from_le_bytes(store.salt.shorten(&[0; 32])));
        let view = View { chain: Arc::default(), newest: None, pool: Pool::new(hasher) };
        Self { store, view: RwLock::new(view) }
    }

    pub fn view(&self) -> RwLockReadGuard<'_, View> {
        self.view.read()
    }

    pub fn view_mut(&self) -> RwLockWriteGuard<'_, View> {
        self.view.write()
    }

    pub fn chain(&self) -> Arc<Chain> {
        self.view().chain.clone()
    }

    pub fn serial_at(&self, height: u32) -> Result<Serial, ReadError> {
        self.view().chain.serial_at(height).ok_or(ReadError::NoBlock(height))
    }

    pub fn header_at(&self, chain: &Chain, height: u32) -> Result<Header, ReadError> {
        Ok(self.store.header(chain.serial_at(height).ok_or(ReadError::NoBlock(height))?)?)
    }
}
