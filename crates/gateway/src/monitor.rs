//! Keeps asking a member where it stands.

use std::sync::Arc;
use std::time::Duration;

use ferro_chain::BlockHash;
use ferro_rpc::info::NodeInfo;
use serde::Deserialize;
use tokio::time::{Instant, sleep, timeout};

use crate::shared::Gateway;
use crate::ungrouped;
use crate::view::View;

/// How late the gateway can be to hear of a block.
const PERIOD: Duration = Duration::from_millis(50);
/// The same for a new leader, or when a call is waiting for news.
const SHORT_PERIOD: Duration = Duration::from_millis(10);

/// How often one follower is asked to lead before the next is. A new leader heeds none for five seconds.
const CLAIMS_EACH: usize = 8;

pub async fn run(gateway: Arc<Gateway>, member: usize) {
    let group = &gateway.group;
    loop {
        let hurry = group.hurry.notified();
        let client = group.client(member).with_timeout(group.silence());
        group.note(|view| view.all[member].silent_since = Some(Instant::now()));
        group.note(|view| view.all[member].read_tip = None);
        match client.call::<NodeInfo>("getgroupinfo", ()).await {
            Ok(mut info) => {
                if group.count() == 1 && info.group.is_none() {
                    info.group = Some(ungrouped::group_of_one(&info));
                }
                gateway.allow_requests_of(info.max_request_bytes);
                let was_leader = group.view(|view| view.is_leader(member));
                let committed = group.view(|view| Some(view.all[member].group()?.committed));
                // A batch of related calls takes a commit for each, and has no verdict until the last.
                if was_leader && info.group.as_ref().map(|it| it.committed) > committed {
                    group.note_progress();
                }
                group.update(member, |standing| {
                    if standing.info.is_none() {
                        tracing::info!(node = group.url(member), "a node is up");
                    }
                    info.tip = standing.read_tip.unwrap_or(info.tip);
                    standing.node_id = Some(info.node_id.clone());
                    (standing.info, standing.error, standing.silent_since) =
                        (Some(info), None, None);
                });
                if !was_leader && group.view(|view| view.is_leader(member)) {
                    tracing::info!(node = group.url(member), "a node leads");
                }
            }
            Err(error) => group.mark_down(member, &error),
        }
        sleep(SHORT_PERIOD).await;
        // A leader that is paused still counts as one during the election.
        let stall = group.view(View::stalled_since).map(|since| since.elapsed());
        if stall.is_none_or(|stall| stall < group.head_start() || stall > group.silence()) {
            _ = timeout(PERIOD - SHORT_PERIOD, hurry).await;
        }
    }
}

/// Notes the member's branches whenever its tip has moved, so that the others can answer for it once it is down.
pub async fn follow_branches(gateway: Arc<Gateway>, member: usize) {
    #[derive(Deserialize)]
    struct Branch {
        hash: BlockHash,
    }
    let (group, mut known) = (&gateway.group, None);
    loop {
        group.until(|view| view.all[member].tip().is_some_and(|tip| Some(tip) != known)).await;
        let tip = group.view(|view| view.all[member].tip());
        group.note(|view| view.all[member].branch_tips.clear());
        let client = group.client(member).with_timeout(group.silence());
        match client.call::<Vec<Branch>>("getchaintips", ()).await {
            Ok(branches) => {
                let hashes = branches.iter().map(|branch| branch.hash);
                group.note(|view| view.all[member].branch_tips = hashes.collect());
                known = tip;
            }
            Err(_) => sleep(PERIOD).await,
        }
    }
}

/// Has the lead moved to a member that the gateway can reach, if it reaches a majority and not their leader.
pub async fn claim_lead(gateway: Arc<Gateway>) {
    let group = &gateway.group;
    let followers = |view: &View| {
        let (_, followers) = view.unreached_leader()?;
        (2 * followers.len() > view.size()).then_some(followers)
    };
    let (mut led_in, mut claims) = (vec![0; group.count()], 0);
    for turn in 1u64.. {
        let was_unreached = group.view(followers).is_some();
        // The followers of a leader that has died stop naming it within this time.
        sleep(group.silence()).await;
        if let Some(leader) = group.view(|view| view.leader) {
            (led_in[leader.member], claims) = (turn, 0);
        }
        if let Some(followers) = group.view(followers).filter(|_| was_unreached) {
            let client = group.client(claimant(followers, &led_in, claims));
            claims += 1;
            _ = client.with_timeout(group.silence()).call::<()>("claimlead", ()).await;
        }
    }
}

/// Whom to ask after so many `claims`. One that has led may have lost that because another gateway cannot reach it.
fn claimant(mut followers: Vec<usize>, led_in: &[u64], claims: usize) -> usize {
    followers.sort_by_key(|member| led_in[*member]);
    followers[claims / CLAIMS_EACH % followers.len()]
}

/// Logs what to add for as long as the nodes are no group, and again whenever that changes.
pub async fn log_advice(gateway: Arc<Gateway>) {
    let (group, mut told) = (&gateway.group, None);
    loop {
        group.until(|view| group.advice(view) != told).await;
        told = group.view(|view| group.advice(view));
        told.iter().for_each(|advice| tracing::error!("{advice}"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_first_asks_the_follower_that_has_led_least_lately() {
        let asked = [0, 5, CLAIMS_EACH].map(|claims| claimant(vec![1, 2], &[9, 7, 0], claims));
        assert_eq!(asked, [2, 2, 1]);
    }
}
