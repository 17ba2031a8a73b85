//! What a group's members say of themselves.

use std::time::Duration;

use ferro_rpc::client::Client;
use futures_util::future::join_all;
use serde::Deserialize;
use tokio::time::timeout;

/// A member that is paused must not hold up the next fault.
const PATIENCE: Duration = Duration::from_millis(300);

#[derive(Clone, Deserialize)]
pub(super) struct Member {
    role: String,
    term: u64,
    pub committed: u64,
    applied: u64,
    parked: u64,
}

impl Member {
    /// Whether it has recovered, and applied the log up to `index`.
    pub fn has_reached(&self, index: u64) -> bool {
        ["follower", "leader"].contains(&&*self.role) && self.applied >= index
    }

    pub fn has_parked(&self) -> bool {
        self.parked > 0
    }
}

/// Each node's own word, if it answers and is in a group.
pub(super) async fn survey(nodes: &[Client]) -> Vec<Option<Member>> {
    #[derive(Deserialize)]
    struct Info {
        group: Option<Member>,
    }
    let ask = async |node: &Client| {
        timeout(PATIENCE, node.call::<Info>("getgroupinfo", ())).await.ok()?.ok()?.group
    };
    join_all(nodes.iter().map(ask)).await
}

pub(super) async fn leader(nodes: &[Client]) -> Option<usize> {
    let members = survey(nodes).await.into_iter().enumerate();
    let leaders = members.filter_map(|(node, member)| {
        Some((member.filter(|member| member.role == "leader")?.term, node))
    });
    leaders.max().map(|(_, node)| node)
}
