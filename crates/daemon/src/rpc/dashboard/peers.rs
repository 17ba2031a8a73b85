//! Who this node is, and its gossip peers. A builder has thousands of courier links, so not those.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use axum::Json;
use axum::extract::State;
use ferro_node::Node;
use ferro_relay::Direction;
use ferro_relay::peers::PeerInfo;
use ferro_wire::{NodeId, Purpose};
use serde::Serialize;

use crate::Gauges;
use crate::rpc::Backend;
use crate::rpc::error::RpcError;

#[derive(Serialize)]
pub(super) struct Links {
    node_id: NodeId,
    is_builder: bool,
    peers: Vec<Peer>,
}

#[derive(Serialize)]
struct Peer {
    node_id: NodeId,
    address: SocketAddr,
    is_inbound: bool,
    is_builder: bool,
    age_s: u64,
    round_trip_s: Option<f64>,
    received_bytes: u64,
    sent_bytes: u64,
    accepted: u64,
    wasted_bytes: u64,
    timeouts: u64,
}

pub(super) async fn show(State(backend): State<Backend>) -> Result<Json<Links>, RpcError> {
    Ok(Json(backend.node.inspect(copy).await?))
}

fn copy(node: &Node, gauges: Gauges) -> Links {
    let describe = |info: &PeerInfo| {
        let gossip = node.gossip().peer_stats(info.peer.link).unwrap_or_default();
        Peer {
            node_id: info.peer.id,
            address: info.peer.address,
            is_inbound: info.peer.direction == Direction::Inbound,
            is_builder: info.peer.is_builder,
            age_s: (gauges.links.now() - info.since).as_secs(),
            round_trip_s: info.round_trip.map(|time| time.as_secs_f64()),
            received_bytes: 0,
            sent_bytes: 0,
            accepted: gossip.accepted,
            wasted_bytes: gossip.wasted_bytes,
            timeouts: gossip.timeouts,
        }
    };
    let gossiping = node.peers().iter().filter(|info| info.peer.purpose == Purpose::Gossip);
    let mut peers: BTreeMap<_, _> =
        gossiping.map(|info| (info.peer.link, describe(info))).collect();
    for (link, traffic) in gauges.links.link_traffic() {
        if let Some(peer) = peers.get_mut(&link) {
            (peer.received_bytes, peer.sent_bytes) = (traffic.received_bytes, traffic.sent_bytes);
        }
    }
    let us = node.peers().membership();
    let peers = peers.into_values().collect();
    Links { node_id: us.id, is_builder: us.network.is_builder(us.id), peers }
}
