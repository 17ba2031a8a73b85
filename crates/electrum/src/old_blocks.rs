//! Serving wallets from a node that lacks old blocks, and saying when that cannot be done.
//!
//! The index holds only txids. A node that has started from a snapshot fetches a block when it is asked for one of
//! its transactions, but may not know which block that is. The index does, from the history that named it.

use std::collections::HashMap;
use std::time::Duration;

use bitcoin::Txid;
use ferro_rpc::error::{Code, RpcError};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::clients::Charge;

/// A request waits this long for the node to fetch a block. Wallets wait 5 s or more.
const PATIENCE: Duration = Duration::from_secs(3);
const RETRY_GAP: Duration = Duration::from_millis(100);
pub const UNFIT: &str = "The node has pruned old blocks or cannot get them, so wallets cannot sync";

/// What the node has of the old blocks.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Stock {
    #[default]
    Whole,
    /// It lacks some, which can be had.
    Partial,
    Unavailable,
}

#[derive(Default)]
pub struct OldBlocks(pub Mutex<Stock>);

impl OldBlocks {
    pub fn are_lacking(&self) -> bool {
        *self.0.lock() != Stock::Whole
    }

    /// Fails if the node cannot supply every transaction. A Lightning node that misses one sees no cheat.
    pub fn require(&self) -> Result<(), RpcError> {
        let is_fit = *self.0.lock() != Stock::Unavailable;
        if is_fit { Ok(()) } else { Err(Code::NotReady.because(UNFIT)) }
    }

    /// Repeats a request to the node for a while, if it may have failed for a block that is now on its way.
    pub async fn patiently<T, F>(&self, request: impl Fn() -> F) -> Result<T, RpcError>
    where
        F: Future<Output = Result<T, RpcError>>,
    {
        let deadline = Instant::now() + PATIENCE;
        let may_pass = |error: &RpcError| {
            matches!(error.code, Code::NotReady | Code::Misc)
                && self.are_lacking()
                && Instant::now() < deadline
        };
        loop {
            match request().await {
                Err(error) if may_pass(&error) => {}
                outcome => return outcome,
            }
            sleep(RETRY_GAP).await;
        }
    }
}

/// The heights of the confirmed transactions in the histories that one client has read while blocks were lacking.
#[derive(Default)]
pub struct Shown {
    pub heights: HashMap<Txid, u32>,
    pub charge: Option<Charge>,
}
