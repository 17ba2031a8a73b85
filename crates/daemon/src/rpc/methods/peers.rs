//! The operator's say over links: nodes to add, links to close, and addresses to ban.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use ferro_node::{Call, Node, Reply};
use ferro_relay::peers::{PeerCommand, PeerCommandError};
use ferro_relay::{Direction, Peer};
use ferro_wire::{Contact, LinkId, Purpose};
use ipnet::IpNet;
use serde_json::{Value, json};

use crate::config::NodeAddress;
use crate::hosts::{Ban, BanError, Bans, Origin, now_s};
use crate::rpc::Backend;
use crate::rpc::args::Args;
use crate::rpc::error::{Code, RpcError};
use crate::rpc::method::{Kind, Method, Param};
use crate::rpc::plan::{Answer, Plan, unexpected};

const DEFAULT_BAN_S: u64 = 24 * 60 * 60;
const NODE: &str = "`ID@IP:PORT` or `ID@NAME:PORT`";

pub(super) const METHODS: &[Method] = &[
    Method {
        name: "addnode",
        about: "Keeps a gossip link to `ID@HOST:PORT` until the next restart, for at most eight \
                nodes. Unlike in Core, `remove` also closes the link.",
        params: &[
            Param::required("node", Kind::Text, NODE),
            Param::required("command", Kind::Text, "`add`, `remove`, or `onetry` to dial it once"),
            Param::optional(
                "v2transport",
                Kind::Boolean,
                "true",
                "ignored: links are always encrypted",
            ),
        ],
        result: "null.",
        plan: addnode,
    },
    Method {
        name: "getaddednodeinfo",
        about: "Lists the added nodes, and their links.",
        params: &[Param::optional("node", Kind::Text, "all", NODE)],
        result: "`[{addednode, connected, addresses: [{address, connected}]}]`.",
        plan: getaddednodeinfo,
    },
    Method {
        name: "disconnectnode",
        about: "Closes a link. Either end may open another.",
        params: &[
            Param::optional("address", Kind::Text, "none", "its `addr` in `getpeerinfo`"),
            Param::optional("nodeid", Kind::Number, "none", "or its `id` there"),
        ],
        result: "null.",
        plan: disconnectnode,
    },
    Method {
        name: "setban",
        about: "Bans a subnet, or lifts its ban. A ban outlasts a restart, and holds for courier \
                links too.",
        params: &[
            Param::required("subnet", Kind::Text, "an IP address, with or without `/BITS`"),
            Param::required("command", Kind::Text, "`add` or `remove`"),
            Param::optional("bantime", Kind::Number, "0", "how many seconds, or 0 for a day"),
            Param::optional("absolute", Kind::Boolean, "false", "whether `bantime` is a Unix time"),
        ],
        result: "null.",
        plan: setban,
    },
    Method {
        name: "listbanned",
        about: "Lists the bans that `setban` has made.",
        params: &[],
        result: "`[{address, ban_created, banned_until, ban_duration, time_remaining}]`.",
        plan: |_| {
            Ok(Plan::task(|backend| async move { Answer::of(listbanned(&backend.hosts.bans)) }))
        },
    },
    Method {
        name: "clearbanned",
        about: "Lifts all bans.",
        params: &[],
        result: "null.",
        plan: |_| {
            Ok(Plan::task(|backend| async move {
                change_bans(&backend, Bans::clear).await?;
                Answer::of(())
            }))
        },
    },
];

fn addnode(args: &Args) -> Result<Plan, RpcError> {
    let node = parse_node(&args.required::<String>("node")?)?;
    match args.required::<String>("command")?.as_str() {
        "add" => Ok(Plan::task(|backend| async move {
            backend.hosts.names.keep_literal(node.contact());
            order(&backend, PeerCommand::Add(node.contact())).await?.map_err(refused)?;
            let watched = backend.hosts.names.insert(&node, Origin::Call);
            watched.map_err(|error| Code::Misc.because(error.to_string())).and_then(Answer::of)
        })),
        "onetry" => Ok(Plan::task(move |backend| async move {
            let found = tokio::net::lookup_host(node.address.to_string()).await.ok();
            let address = found.and_then(|found| found.min_by_key(SocketAddr::is_ipv6));
            let address =
                address.ok_or_else(|| Code::Misc.because("Error: Cannot look up the host"))?;
            let contact = Contact { id: node.id, address };
            backend.hosts.names.keep_literal(contact);
            order(&backend, PeerCommand::TryOnce(contact))
                .await?
                .map_err(refused)
                .and_then(Answer::of)
        })),
        "remove" => Ok(Plan::task(move |backend| async move {
            order(&backend, PeerCommand::Remove(node.id)).await?.map_err(refused)?;
            backend.hosts.names.remove(node.id);
            Answer::of(())
        })),
        _ => Err(Code::InvalidParameter.because("command: write add, remove or onetry")),
    }
}

fn getaddednodeinfo(args: &Args) -> Result<Plan, RpcError> {
    let wanted = args.optional::<String>("node")?.map(|text| parse_node(&text)).transpose()?;
    Ok(Plan::task(|backend| async move {
        let mut added = backend.node.read(added_nodes).await?;
        if let Some(wanted) = wanted {
            added.retain(|(contact, _)| contact.id == wanted.id);
            if added.is_empty() {
                return Err(Code::NodeNotAdded.because("Error: Node has not been added."));
            }
        }
        let describe = |(Contact { id, address }, peer): (Contact, Option<Peer>)| {
            let name = backend.hosts.names.name_of(id).filter(|_| address.port() == 0);
            let node = NodeAddress { id, address: name.unwrap_or(address.into()) };
            let links = peer.iter().map(|peer| {
                let side =
                    if peer.direction == Direction::Inbound { "inbound" } else { "outbound" };
                json!({"address": peer.address, "connected": side})
            });
            json!({"addednode": node, "connected": peer.is_some(), "addresses": links.collect::<Value>()})
        };
        Answer::of(added.into_iter().map(describe).collect::<Value>())
    }))
}

fn added_nodes(node: &Node) -> Vec<(Contact, Option<Peer>)> {
    let gossip =
        node.peers().iter().map(|info| info.peer).filter(|peer| peer.purpose == Purpose::Gossip);
    let gossip: Vec<Peer> = gossip.collect();
    let link_to = |contact: Contact| gossip.iter().find(|peer| peer.id == contact.id).copied();
    node.peers().added().map(|contact| (contact, link_to(contact))).collect()
}

fn disconnectnode(args: &Args) -> Result<Plan, RpcError> {
    let address = args.optional::<String>("address")?.filter(|text| !text.is_empty());
    let command = match (address, args.optional::<u64>("nodeid")?) {
        (None, Some(link)) => PeerCommand::DisconnectLink(LinkId(link)),
        (Some(text), None) => match text.parse::<SocketAddr>() {
            Ok(address) => PeerCommand::DisconnectAddress(address),
            Err(_) => return Err(refused(PeerCommandError::NotConnected)),
        },
        _ => {
            return Err(
                Code::InvalidParams.because("Only one of address and nodeid should be provided.")
            );
        }
    };
    Ok(Plan::task(|backend| async move {
        order(&backend, command).await?.map_err(refused).and_then(Answer::of)
    }))
}

fn setban(args: &Args) -> Result<Plan, RpcError> {
    let subnet = parse_subnet(&args.required::<String>("subnet")?)
        .ok_or_else(|| Code::InvalidSubnet.because("Error: Invalid IP/Subnet"))?;
    let ban = match args.required::<String>("command")?.as_str() {
        "add" => Some(parse_ban(args)?),
        "remove" => None,
        _ => return Err(Code::InvalidParameter.because("command: write add or remove")),
    };
    Ok(Plan::task(move |backend| async move {
        if let Some(ban) = ban {
            change_bans(&backend, move |bans| bans.add(subnet, ban)).await?;
            // There may well be no link to close.
            _ = order(
                &backend,
                PeerCommand::DisconnectHosts(subnet.network()..=subnet.broadcast()),
            )
            .await?;
        } else {
            change_bans(&backend, move |bans| bans.remove(subnet)).await?;
        }
        Answer::of(())
    }))
}

fn listbanned(bans: &Bans) -> Value {
    let describe = |(subnet, ban): (IpNet, Ban)| {
        json!({
            "address": subnet.to_string(),
            "ban_created": ban.created_s,
            "banned_until": ban.until_s,
            "ban_duration": ban.until_s.saturating_sub(ban.created_s),
            "time_remaining": ban.until_s.saturating_sub(now_s()),
        })
    };
    bans.list().into_iter().map(describe).collect()
}

fn parse_node(text: &str) -> Result<NodeAddress, RpcError> {
    text.parse().map_err(|error| Code::InvalidParameter.because(format!("node: {error}")))
}

fn parse_subnet(text: &str) -> Option<IpNet> {
    let host = || text.parse::<IpAddr>().ok().map(|ip| ip.to_canonical().into());
    text.parse::<IpNet>().ok().map(|subnet| subnet.trunc()).or_else(host)
}

fn parse_ban(args: &Args) -> Result<Ban, RpcError> {
    let (created_s, time_s) = (now_s(), args.optional::<u64>("bantime")?.unwrap_or(0));
    let until_s = match (args.optional("absolute")?.unwrap_or(false), time_s) {
        (true, until_s) if until_s > created_s => until_s,
        (true, _) => {
            return Err(Code::InvalidParameter.because("Error: Absolute timestamp is in the past"));
        }
        (false, 0) => created_s + DEFAULT_BAN_S,
        (false, duration_s) => created_s.saturating_add(duration_s),
    };
    Ok(Ban { created_s, until_s })
}

async fn order(
    backend: &Backend,
    command: PeerCommand,
) -> Result<Result<(), PeerCommandError>, RpcError> {
    match backend.node.call(Call::Peers(command)).await? {
        Reply::Peers(outcome) => Ok(outcome),
        other => Err(unexpected(&other)),
    }
}

fn refused(error: PeerCommandError) -> RpcError {
    let code = match error {
        PeerCommandError::AlreadyAdded => Code::NodeAlreadyAdded,
        PeerCommandError::NotAdded => Code::NodeNotAdded,
        PeerCommandError::NotConnected => Code::NodeNotConnected,
        PeerCommandError::TooMany | PeerCommandError::Itself => Code::InvalidParameter,
    };
    code.because(format!("Error: {error}"))
}

async fn change_bans(
    backend: &Backend,
    change: impl FnOnce(&Bans) -> Result<(), BanError> + Send + 'static,
) -> Result<(), RpcError> {
    let hosts = Arc::clone(&backend.hosts);
    let changed = tokio::task::spawn_blocking(move || change(&hosts.bans)).await;
    changed.map_err(|_| RpcError::stopping())?.map_err(|error| {
        let code = match error {
            BanError::AlreadyBanned => Code::NodeAlreadyAdded,
            BanError::NotBanned => Code::InvalidSubnet,
            BanError::Disk(_) => Code::Database,
        };
        code.because(format!("Error: {error}"))
    })
}
