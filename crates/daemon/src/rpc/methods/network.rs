//! Links and their traffic. These answer while the node is still catching up.

use std::collections::HashMap;
use std::time::{Duration, UNIX_EPOCH};

use ferro_node::{Call, Node, Reply};
use ferro_relay::Direction;
use ferro_relay::gossip::PeerStats;
use ferro_relay::peers::PeerInfo;
use ferro_transport::Traffic;
use ferro_wire::Purpose;
use serde_json::{Value, json};

use super::pool::relay_feerates;
use crate::Gauges;
use crate::rpc::amount::Coins;
use crate::rpc::args::Args;
use crate::rpc::error::{Code, RpcError};
use crate::rpc::health;
use crate::rpc::method::{Kind, Method, Param};
use crate::rpc::plan::{Answer, Outcome, Plan};
use crate::rpc::turns::Errand;

/// The release of Core whose interface this is. Clients choose their calls by it.
const CORE_VERSION: u32 = 310_000;
/// In the form of BIP 14, with the interface first. LND reads Core's release from here, and without
/// it makes no dry run and looks up no spender.
const SUBVERSION: &str = concat!("/Satoshi:31.0.0/ferro:", env!("CARGO_PKG_VERSION"), "/");

pub(super) const METHODS: &[Method] = &[
    Method {
        name: "getnetworkinfo",
        about: "Describes this node. `version` is the release of Core that it answers like, and \
                `connections` counts gossip and courier links.",
        params: &[],
        result: "`{version, subversion, protocolversion, localservices, localservicesnames, \
                 localrelay, timeoffset, connections, connections_in, connections_out, \
                 networkactive, networks, relayfee, incrementalfee, localaddresses, warnings, \
                 node_id, builder}`.",
        plan: |_| Ok(Plan::inspect(getnetworkinfo)),
    },
    Method {
        name: "getpeerinfo",
        about: "Lists the open links, with what each has brought and cost.",
        params: &[],
        result: "`[{id, addr, inbound, conntime, pingtime?, bytessent, bytesrecv, connection_type, \
                 node_id, purpose, builder, accepted, wasted_bytes, timeouts, …}]`. `purpose` is \
                 `gossip` or `courier`. Core's other members are there, with neutral values.",
        plan: |_| Ok(Plan::inspect(getpeerinfo).in_turn(Errand::Inquiry)),
    },
    Method {
        name: "getnettotals",
        about: "Counts the bytes on the peer sockets, handshakes and encryption included.",
        params: &[],
        result: "`{totalbytesrecv, totalbytessent, timemillis, uploadtarget}`.",
        plan: |_| Ok(Plan::inspect(getnettotals)),
    },
    Method {
        name: "setnetworkactive",
        about: "Closes every link, gossip and courier, or opens them again. A restart forgets it.",
        params: &[Param::required("state", Kind::Boolean, "whether to have links")],
        result: "the new state.",
        plan: setnetworkactive,
    },
    Method {
        name: "assumeready",
        about: "Declares the node ready at its present tip, although no peer has confirmed that \
                tip. A restart forgets it.",
        params: &[Param::required(
            "height",
            Kind::Number,
            "the height of the node's tip, which is `blocks` at `/health`",
        )],
        result: "null.",
        plan: assumeready,
    },
];

fn getnetworkinfo(node: &Node, _: Gauges) -> Outcome {
    #[derive(serde::Serialize)]
    struct Info {
        #[serde(flatten)]
        rest: Value,
        relayfee: Coins,
        incrementalfee: Coins,
    }
    let (peers, us) = (node.peers(), node.peers().membership());
    let count = |direction| peers.iter().filter(|info| info.peer.direction == direction).count();
    let (inbound, outbound) = (count(Direction::Inbound), count(Direction::Outbound));
    let network = |name| {
        json!({
            "name": name, "limited": false, "reachable": true,
            "proxy": "", "proxy_randomize_credentials": false,
        })
    };
    let published = us
        .network
        .published
        .iter()
        .filter(|contact| contact.id == us.id && contact.address.port() != 0);
    let addresses = published
        .map(|contact| json!({"address": contact.address.ip(), "port": contact.address.port(), "score": 1}));
    let (services, service_names) =
        match node.chain().is_pruning() || node.chain().pruned_height() > 0 {
            true => ("0000000000000408", ["WITNESS", "NETWORK_LIMITED"]),
            false => ("0000000000000009", ["NETWORK", "WITNESS"]),
        };
    let rest = json!({
        "version": CORE_VERSION,
        "subversion": SUBVERSION,
        "protocolversion": ferro_wire::VERSION,
        "localservices": services,
        "localservicesnames": service_names,
        "localrelay": true,
        "timeoffset": 0,
        "connections": inbound + outbound,
        "connections_in": inbound,
        "connections_out": outbound,
        "networkactive": peers.is_active(),
        "networks": [network("ipv4"), network("ipv6")],
        "localaddresses": addresses.collect::<Value>(),
        "warnings": health::warnings(node),
        "node_id": us.id,
        "builder": us.network.is_builder(us.id),
    });
    let (relayfee, incrementalfee) = relay_feerates(node.pool());
    Answer::of(Info { rest, relayfee, incrementalfee })
}

fn getpeerinfo(node: &Node, gauges: Gauges) -> Outcome {
    let traffic: HashMap<_, _> = gauges.links.link_traffic().into_iter().collect();
    let now = gauges.links.now();
    let copy = |info: &PeerInfo| Link {
        info: *info,
        is_added: node.peers().is_added(info.peer.id),
        age: now - info.since,
        traffic: traffic.get(&info.peer.link).copied().unwrap_or_default(),
        gossip: node.gossip().peer_stats(info.peer.link).unwrap_or_default(),
    };
    let links: Vec<Link> = node.peers().iter().map(copy).collect();
    Answer::later(links.len(), move || Ok(links.iter().map(Link::describe).collect::<Value>()))
}

struct Link {
    info: PeerInfo,
    is_added: bool,
    age: Duration,
    traffic: Traffic,
    gossip: PeerStats,
}

impl Link {
    fn describe(&self) -> Value {
        let peer = &self.info.peer;
        let is_inbound = peer.direction == Direction::Inbound;
        let is_gossip = peer.purpose == Purpose::Gossip;
        let connection_type = match (is_inbound, self.is_added && is_gossip) {
            (true, _) => "inbound",
            (false, true) => "manual",
            (false, false) => "outbound-full-relay",
        };
        let mut link = json!({
            "id": peer.link.0,
            "addr": peer.address,
            "network": if peer.address.is_ipv4() { "ipv4" } else { "ipv6" },
            // Whether the peer prunes is not known.
            "services": "0000000000000008",
            "servicesnames": ["WITNESS"],
            "relaytxes": is_gossip,
            "bytessent": self.traffic.sent_bytes,
            "bytesrecv": self.traffic.received_bytes,
            "conntime": unix_time().saturating_sub(self.age).as_secs(),
            "version": ferro_wire::VERSION,
            "inbound": is_inbound,
            "connection_type": connection_type,
            "node_id": peer.id,
            "purpose": match peer.purpose {
                Purpose::Gossip => "gossip",
                Purpose::Courier => "courier",
                Purpose::Rescue => "rescue",
            },
            "builder": peer.is_builder,
            "accepted": self.gossip.accepted,
            "wasted_bytes": self.gossip.wasted_bytes,
            "timeouts": self.gossip.timeouts,
            // Strict clients need the rest, which describes Bitcoin's protocol and not ours.
            "lastsend": 0, "lastrecv": 0, "last_transaction": 0, "last_block": 0, "timeoffset": 0,
            "subver": "", "bip152_hb_to": false, "bip152_hb_from": false, "permissions": [],
            "minfeefilter": 0, "bytessent_per_msg": {}, "bytesrecv_per_msg": {}, "inv_to_send": 0,
            "last_inv_sequence": 0, "transport_protocol_type": "v2", "session_id": "",
            "addrbind": "", "startingheight": -1, "synced_headers": -1, "synced_blocks": -1,
            "inflight": [],
        });
        if let Some(round_trip) = self.info.round_trip {
            link["pingtime"] = json!(round_trip.as_secs_f64());
        }
        link
    }
}

fn getnettotals(_: &Node, gauges: Gauges) -> Outcome {
    let traffic = gauges.links.total_traffic();
    Answer::of(json!({
        "totalbytesrecv": traffic.received_bytes,
        "totalbytessent": traffic.sent_bytes,
        "timemillis": unix_time().as_millis() as u64,
        "uploadtarget": {
            "timeframe": 86_400, "target": 0, "target_reached": false,
            "serve_historical_blocks": true, "bytes_left_in_cycle": 0, "time_left_in_cycle": 0,
        },
    }))
}

fn setnetworkactive(args: &Args) -> Result<Plan, RpcError> {
    let state = args.required("state")?;
    Ok(Plan::call(Call::SetNetworkActive(state), move |_| Answer::of(state)))
}

fn unix_time() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn assumeready(args: &Args) -> Result<Plan, RpcError> {
    Ok(Plan::call(Call::AssumeReady(args.required("height")?), |reply| match reply {
        Reply::OtherHeight { blocks, headers } => Err(Code::InvalidParameter.because(format!(
            "height: the tip is at {blocks}, and the highest known header at {headers}"
        ))),
        _ => Answer::of(()),
    }))
}
