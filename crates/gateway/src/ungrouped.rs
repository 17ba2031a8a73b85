//! Nodes that have no `[group]`. One of them is served as a group of one. Several are told what to add.

use std::net::SocketAddr;

use axum::http::Uri;
use ferro_rpc::info::{GROUP_SIZES, GroupInfo, MemberInfo, MemberRole, NodeInfo};

use crate::view::View;

/// Stands for a member that has not answered, or has yet to be made.
const BLANK: &str = "ID@HOST:PORT";

/// What a lone node would say as the only member of a group. Its disk may have changed whenever it has
/// restarted, so each of its runs counts as another log.
pub fn group_of_one(info: &NodeInfo) -> GroupInfo {
    let (id, committed) = (info.node_id.clone(), info.committed);
    GroupInfo {
        id: Some(info.run.clone()),
        role: if info.ready { MemberRole::Leader } else { MemberRole::CatchingUp },
        term: 0,
        leader: info.ready.then(|| id.clone()),
        committed,
        applied: committed,
        parked: 0,
        fit: info.ready,
        awaited: Vec::new(),
        members: vec![MemberInfo { id, linked: true, lagging: false, applied: Some(committed) }],
        trouble: None,
    }
}

/// What the operator must do, if some nodes answer and none of them is in a group.
pub fn advice<'a>(urls: impl Iterator<Item = &'a str>, view: &View) -> Option<String> {
    let answers = urls.zip(&view.all).filter_map(|(url, node)| Some((url, node.info.as_ref()?)));
    let mut members = Vec::<String>::new();
    for (url, info) in answers {
        if info.group.is_some() {
            return None;
        }
        if !members.iter().any(|member| member.starts_with(&info.node_id)) {
            members.push(format!("{}@{}", info.node_id, peer_address(url, info.listen)));
        }
    }
    let [small, large] = GROUP_SIZES;
    let size = if view.all.len() <= small { small } else { large };
    let remark = match members.len() {
        0 => return None,
        known if known < size => format!(
            " A group has {small} or {large} members. For {BLANK} put a node that has not answered, or \
             a new and empty one, and list that in the gateway's file too."
        ),
        _ if view.all.len() > size => format!(" Keep only these {size} in the gateway's file."),
        _ => String::new(),
    };
    members.resize(size, BLANK.into());
    Some(format!(
        "The gateway's nodes are no group, so it sends them nothing. Add the two lines below to each \
         node.toml, and restart the nodes.{remark}\n[group]\nmembers = {members:?}"
    ))
}

/// A node that listens on every interface is taken to be reachable at the host of its `url`.
fn peer_address(url: &str, listen: SocketAddr) -> String {
    let url = url.parse::<Uri>().ok().filter(|_| listen.ip().is_unspecified());
    let host = url.as_ref().and_then(Uri::host);
    host.map_or_else(|| listen.to_string(), |host| format!("{host}:{}", listen.port()))
}
