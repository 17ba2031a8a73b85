//! Keeps a member without a leader from acting on what the others have changed.
//!
//! It cannot tell whether it is cut off or the sole survivor, and the gateway often can. So the gateway brings it the
//! commits that it lacks, whoever made those calls, or tells it that there are none.

use std::sync::Arc;
use std::time::Duration;

use ferro_rpc::client::CallError;
use tokio::time::sleep;

use crate::members::Group;
use crate::view::{MemberHealth, View};

/// How late a commit can be to leave. The gateway hears of one no more often.
const PERIOD: Duration = Duration::from_millis(50);
/// A member believes the word of a stall for four of these.
const STALL_PERIOD: Duration = Duration::from_millis(250);

/// Brings `member` what another has committed, while it has no leader.
pub async fn carry_commits(group: Arc<Group>, member: usize) {
    let mut has_warned = false;
    loop {
        sleep(PERIOD).await;
        let Some((source, after)) = group.view(|view| source_for(member, view)) else { continue };
        if let Err(error) = carry(&group, [source, member], after).await {
            if !error.node_is_down() && !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(node = group.url(member), %error, "commits cannot be brought to a node that has no leader");
            }
            sleep(group.silence()).await;
        }
    }
}

/// Tells `member` for as long as no majority can commit.
pub async fn tell_of_stalls(group: Arc<Group>, member: usize) {
    loop {
        sleep(STALL_PERIOD).await;
        let is_due = |view: &View| is_leaderless(&view.all[member]) && has_stalled(view);
        if let Some(committed) = group.view(|view| is_due(view).then_some(view.committed)) {
            let client = group.client(member).with_timeout(group.silence());
            _ = client.call::<()>("notestall", (committed,)).await;
        }
    }
}

async fn carry(group: &Group, members: [usize; 2], after: u64) -> Result<(), CallError> {
    let [from, to] = members.map(|member| group.client(member).with_timeout(group.silence()));
    match from.call::<Option<String>>("exportlog", (after,)).await? {
        Some(excerpt) => to.call("importlog", (excerpt,)).await,
        None => Ok(()),
    }
}

fn is_leaderless(member: &MemberHealth) -> bool {
    member.is_trusted() && member.group().is_some_and(|group| group.leader.is_none())
}

/// The member that has the most commits of the same log, if `member` lacks some, and the last that this one has.
fn source_for(member: usize, view: &View) -> Option<(usize, u64)> {
    let own = view.all[member].group().filter(|_| is_leaderless(&view.all[member]))?;
    let trusted = view.all.iter().enumerate().filter(|(_, other)| other.is_trusted());
    let ahead = trusted.filter_map(|(at, other)| {
        let other = other.group().filter(|it| it.id == own.id && it.committed > own.committed)?;
        Some((other.committed, view.is_leader(at), at))
    });
    ahead.max().map(|(.., source)| (source, own.committed))
}

/// A member that is silent or has no route may be committing beyond a cut, and one that closes its connections is not. A gateway that has
/// never seen the group at work cannot say what was committed last.
fn has_stalled(view: &View) -> bool {
    let is_turned_away =
        |error: &CallError| error.node_is_down() && !matches!(error, CallError::NotConnected(_));
    let is_idle = |member: &&MemberHealth| {
        is_leaderless(member) || member.error.as_ref().is_some_and(is_turned_away)
    };
    view.has_known_leader()
        && view.leader.is_none()
        && 2 * view.all.iter().filter(is_idle).count() > view.size()
}
