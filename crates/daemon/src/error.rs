//! Why a node could not start.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use ferro_store::{LockError, SavedError};

/// Why a node could not start, or go on.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The data directory is taken, or cannot be made.
    #[error(transparent)]
    DataDir(#[from] LockError),
    /// The data directory was used with other builders, or other rules for blocks.
    #[error(
        "{0} belongs to another network: its builders, `block_vbytes` or `genesis_coins` are not those of \
         the network file. Restore that file, or choose another `datadir`. If it was the first start after an \
         upgrade that had the wrong one, delete the file `network` in that directory"
    )]
    OtherNetwork(PathBuf),
    /// A later release has used the data directory.
    #[error(
        "{0} has the format {1:?}, which this release cannot read. Run the release that wrote it, \
         or choose another `datadir`"
    )]
    LaterFormat(PathBuf, String),
    /// There is nothing to salvage, as on a disk that is not mounted.
    #[error("{0} holds no saved packages. Check `datadir`, and that its disk is mounted")]
    NothingSaved(PathBuf),
    /// A salvage would write files that the node cannot open.
    #[error("{0} belongs to user {1}. Run this as that user, with `sudo -u '#{1}'`")]
    OtherUser(PathBuf, u32),
    /// The saved packages cannot be read.
    #[error(transparent)]
    Saved(#[from] SavedError),
    /// The chain cannot be opened, or turned out to be damaged.
    #[error(transparent)]
    Chain(#[from] ferro_chain::StoreError),
    /// What is on the disk makes no sense to the node.
    #[error(transparent)]
    Disk(#[from] ferro_node::DiskError),
    /// A port is taken, or the address is not this machine's.
    #[error("cannot listen on {address}: {error}. Choose another with `{setting}`")]
    Listen {
        /// The setting that names the address.
        setting: &'static str,
        /// The address.
        address: SocketAddr,
        /// What the system said.
        error: io::Error,
    },
    /// The certificate cannot be used.
    #[error(transparent)]
    Certificate(#[from] ferro_settings::ConfigError),
    /// The system refused a thread, a signal handler or randomness.
    #[error("cannot start: {0}")]
    System(#[from] io::Error),
}
