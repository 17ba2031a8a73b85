//! What is known of a snapshot that is not all here.

use std::sync::Arc;

use ferro_chain::PieceId;
use ferro_wire::Moment;
use ferro_wire::snapshot::{Certificate, Layer, Snapshot};

use super::{STALL, pieces};

/// A snapshot whose pieces are being gathered.
pub(super) struct Download {
    pub(super) snapshot: Snapshot,
    /// Absent if it is the node's own, and is only being mended.
    pub(super) certificate: Option<Arc<Certificate>>,
    /// What the last survey found missing, and has not been asked for since. The newest layer is last, and is asked
    /// for first: peers soon merge it into another.
    pub(super) unasked: Vec<PieceId>,
    /// The oldest layer that lacked any.
    pub(super) first_lacking: Option<Layer>,
    pub(super) lacking_bytes: u64,
    /// Whether a peer has lacked one, so that a later snapshot may be easier to get.
    pub(super) is_fading: bool,
    pub(super) stalls_at: Moment,
}

impl Download {
    pub(super) fn new(
        snapshot: Snapshot,
        certificate: Option<Arc<Certificate>>,
        now: Moment,
    ) -> Self {
        Self {
            lacking_bytes: snapshot.bytes(),
            snapshot,
            certificate,
            unasked: Vec::new(),
            first_lacking: None,
            is_fading: false,
            stalls_at: now + STALL,
        }
    }

    pub(super) fn note_missing(&mut self, missing: &[Vec<PieceId>]) {
        let layers = self.snapshot.layers.iter().zip(missing).filter(|(_, ids)| !ids.is_empty());
        let lacking_bytes =
            |(layer, ids): (&Layer, &Vec<PieceId>)| match layer.lists.contains(&ids[0]) {
                true => layer.bytes,
                false => layer.bytes.min((ids.len() * pieces::PIECE_BYTES) as u64),
            };
        self.first_lacking = layers.clone().next().map(|(layer, _)| layer.clone());
        self.lacking_bytes = layers.map(lacking_bytes).sum();
        self.unasked = missing.concat();
    }
}
