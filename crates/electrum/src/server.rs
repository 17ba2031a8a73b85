//! What the connections and the follower share.

use std::sync::Arc;

use tokio::sync::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::clients::Clients;
use crate::config::Limits;
use crate::freshness::Freshness;
use crate::index::{Histogram, Index, StoreError};
use crate::old_blocks::OldBlocks;
use crate::subscriptions::Subscriptions;

pub struct Server {
    pub index: Index,
    pub freshness: Freshness,
    pub old_blocks: OldBlocks,
    pub subscriptions: Subscriptions,
    pub clients: Arc<Clients>,
    pub node: ferro_rpc::client::Client,
    pub limits: Limits,
    /// The last that was made, and until when it serves.
    pub histogram: Mutex<Option<(Histogram, Instant)>>,
    /// Cancelled when the index turns out to be damaged.
    pub damaged: CancellationToken,
}

impl Server {
    /// Damage has the index built again. Any other failure may pass.
    pub fn note_failure(&self, error: &StoreError) {
        if matches!(error, StoreError::Damaged(_)) && !self.damaged.is_cancelled() {
            tracing::error!(%error, "giving up the index");
            self.freshness.expire(error.to_string());
            self.damaged.cancel();
        }
    }
}
