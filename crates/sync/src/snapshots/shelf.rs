//! The snapshots whose pieces a node has, and the builders' signatures for them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ferro_chain::hashing::sha256;
use ferro_chain::{Chain, ChainParams, ChainView};
use ferro_wire::heartbeat::Heartbeat;
use ferro_wire::snapshot::{Certificate, Layer, Snapshot};
use ferro_wire::{Reader, WireError, Writer};

/// A node keeps this many of its own snapshots, and as many signatures of each builder. They meet on one although
/// some are a block or two ahead, and a short reorganization finds the layers that were merged.
const KEPT: usize = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Shelf {
    /// The last that the node has made, oldest first.
    made: Vec<Snapshot>,
    /// That of the newest.
    pub(super) digest: Option<[u8; 32]>,
    /// The highest that most builders have signed.
    pub(super) signed: Option<Arc<Certificate>>,
}

/// The last heartbeats of each builder that named different snapshots, oldest first.
#[derive(Default)]
pub(super) struct Votes(BTreeMap<u16, VecDeque<Arc<Heartbeat>>>);

impl Shelf {
    /// What [`encode`](Self::encode) wrote, unless it is damaged.
    pub(super) fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        let mut reader = Reader::new(bytes);
        if reader.array()? != sha256(&[reader.rest()]) {
            return Err(WireError::Invalid("checksum"));
        }
        let made = reader.list(KEPT, Snapshot::read)?;
        let signed = reader.list(1, Certificate::read)?.pop().map(Arc::new);
        Ok(Self { digest: made.last().map(Snapshot::digest), made, signed })
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        bytes.list(&self.made, |writer, snapshot| snapshot.write(writer));
        bytes.list(self.signed.as_slice(), |writer, certificate| certificate.write(writer));
        [&sha256(&[&bytes])[..], &bytes].concat()
    }

    pub(super) fn snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.made.iter().chain(self.signed.iter().map(|signed| &signed.snapshot))
    }

    /// The layers of all of them, each once.
    pub(super) fn layers(&self) -> Vec<Layer> {
        let mut layers = Vec::new();
        for layer in self.snapshots().flat_map(|snapshot| &snapshot.layers) {
            layers.extend((!layers.contains(layer)).then(|| layer.clone()));
        }
        layers
    }

    pub(super) fn signed_height(&self) -> u32 {
        self.signed.as_ref().map_or(0, |signed| signed.snapshot.height())
    }

    /// The layers of the highest snapshot of the active chain. The first few of any snapshot's are one too.
    pub(super) fn active_layers(&self, chain: &Chain) -> &[Layer] {
        let is_active = |layer: &Layer| chain.hash_at(layer.height) == Some(layer.block);
        let layers = self.snapshots().map(|snapshot| &snapshot.layers);
        let starts = layers.map(|layers| &layers[..layers.partition_point(is_active)]);
        starts.max_by_key(|layers| layers.last().map(|layer| layer.height)).unwrap_or_default()
    }

    pub(super) fn active_height(&self, chain: &Chain) -> u32 {
        self.active_layers(chain).last().map_or(0, |layer| layer.height)
    }

    pub(super) fn add(&mut self, snapshot: Snapshot) {
        self.digest = Some(snapshot.digest());
        self.made.push(snapshot);
        self.made.drain(..self.made.len().saturating_sub(KEPT));
    }

    /// Gives up a layer whose pieces cannot be had, and all that stands on it.
    pub(super) fn forget(&mut self, lost: &Layer) {
        for Snapshot { layers } in &mut self.made {
            layers.truncate(layers.iter().take_while(|layer| *layer != lost).count());
        }
        self.signed.take_if(|signed| signed.snapshot.layers.contains(lost));
    }

    /// Takes the newest of its own snapshots that has most builders' votes as the signed one.
    pub(super) fn count(&mut self, votes: &Votes, chain: &Chain) {
        let signed = self.signed.as_ref().and_then(|old| chain.tree().find(&old.snapshot.block()));
        let signed = signed.map(|id| &chain.tree()[id]).filter(|block| !block.is_invalid());
        let height = signed.map_or(0, |block| block.height());
        for snapshot in self.made.iter().rev().filter(|snapshot| snapshot.height() > height) {
            let digest = Some(snapshot.digest());
            let all = votes.0.values().flatten();
            let heartbeats: Vec<_> =
                all.filter(|vote| vote.status.snapshot == digest).cloned().collect();
            if 2 * heartbeats.len() > chain.params().builders.len() {
                self.signed =
                    Some(Arc::new(Certificate { snapshot: snapshot.clone(), heartbeats }));
                return;
            }
        }
    }
}

impl Votes {
    /// Returns whether it was a new one. A builder's link vouches for its word, but not for its signature.
    pub(super) fn add(&mut self, heartbeat: &Arc<Heartbeat>, params: &ChainParams) -> bool {
        let (votes, digest) =
            (self.0.entry(heartbeat.builder).or_default(), heartbeat.status.snapshot);
        let is_new = digest.is_some()
            && votes.iter().all(|vote| vote.status.snapshot != digest)
            && heartbeat.is_genuine(params);
        if is_new {
            votes.push_back(heartbeat.clone());
            votes.drain(..votes.len().saturating_sub(KEPT));
        }
        is_new
    }
}
