//! Follows which member leads a group.

use std::time::Duration;

use ferro_launcher::NodeEntry;
use ferro_rpc::info::{MemberRole, NodeInfo};
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::LoadError;

const POLL_PERIOD: Duration = Duration::from_secs(1);

/// Gives `tell` the place among `members` of the leader of each new term, for ever.
pub(super) async fn follow(members: &[NodeEntry], tell: impl Fn(usize)) -> Result<(), LoadError> {
    let client =
        |member: &NodeEntry| member.client().map(|client| client.with_timeout(POLL_PERIOD));
    let clients = members.iter().map(client).collect::<Result<Vec<_>, _>>()?;
    let mut term = 0;
    loop {
        let polls = clients.iter().map(|client| client.call::<NodeInfo>("getgroupinfo", ()));
        for (place, info) in join_all(polls).await.into_iter().enumerate() {
            if let Ok(NodeInfo { group: Some(info), .. }) = info
                && info.role == MemberRole::Leader
                && info.term > term
            {
                term = info.term;
                tell(place);
            }
        }
        sleep(POLL_PERIOD).await;
    }
}
