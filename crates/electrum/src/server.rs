//! What the connections and the follower share.

use std::sync::Arc;

use ferro_rpc::tls::Certificate;
use prometheus::IntCounterVec;
use tokio::sync::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::audience::Audience;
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
    /// Strangers. The server's own questions go to the node as theirs do.
    pub public: Arc<Audience>,
    pub private: Option<Arc<Audience>>,
    /// Those of the public, the private and the operator's port.
    pub certificates: [Option<Certificate>; 3],
    pub findings: parking_lot::Mutex<Findings>,
    pub broadcasts: IntCounterVec,
    pub limits: Limits,
    /// The last that was made, and until when it serves.
    pub histogram: Mutex<Option<(Histogram, Instant)>>,
    /// Cancelled when the index turns out to be damaged.
    pub damaged: CancellationToken,
}

/// Why the node would not save a broadcast, when it was last asked: a stranger's, and a private client's.
pub struct Findings(pub [Option<String>; 2]);

impl Default for Findings {
    fn default() -> Self {
        Self([(); 2].map(|()| Some("the node has yet to be asked".to_owned())))
    }
}

impl Server {
    pub fn audiences(&self) -> impl Iterator<Item = &Arc<Audience>> {
        std::iter::once(&self.public).chain(&self.private)
    }

    pub fn certificate_of(&self, audience: &Audience) -> Option<&Certificate> {
        self.certificates[usize::from(audience.is_private)].as_ref()
    }

    /// Damage has the index built again. Any other failure may pass.
    pub fn note_failure(&self, error: &StoreError) {
        if matches!(error, StoreError::Damaged(_)) && !self.damaged.is_cancelled() {
            tracing::error!(%error, "giving up the index");
            self.freshness.expire(error.to_string());
            self.damaged.cancel();
        }
    }
}
