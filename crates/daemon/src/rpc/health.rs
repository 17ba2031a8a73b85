//! `GET /health`: whether a wallet can rely on this node now.

use std::time::UNIX_EPOCH;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use ferro_node::{GroupRole, Node};
use ferro_rpc::tls::Certificate;
use ferro_wire::Purpose;
use serde::Serialize;

use super::Backend;

/// Builders take turns, so a tip this many intervals old means that they make no blocks, or that none reaches us.
const STALE_INTERVALS: u64 = 10;
/// This warning leaves a node healthy: if half of the builders are dead, every node has it.
const FEW_BUILDERS: &str = "half of the builders or more are not heard";
/// So does this, since a block that a wallet asks for is fetched at once.
const FETCHING_OLD_BLOCKS: &str = "old blocks are still being fetched";
/// A node with this warning may have lost what it acknowledged.
pub(super) const INCOMPLETE: &str = "the saved records are incomplete";
/// How long a failed save is held against the node, although the store's own small writes succeed.
const FAILED_SAVE_S: u64 = 60;

#[derive(Serialize)]
pub(super) struct Health {
    pub status: &'static str,
    pub warnings: Vec<String>,
    /// Why the node is not ready.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    progress: Option<Progress>,
    #[serde(flatten)]
    heights: Option<Heights>,
    #[serde(flatten)]
    freshness: Option<Freshness>,
}

/// What an operator must compare before `assumeready`. A node that is starting tells it nowhere else.
#[derive(Serialize)]
struct Heights {
    blocks: u32,
    headers: u32,
}

impl Heights {
    fn of(node: &Node) -> Self {
        let (chain, tree) = (node.chain(), node.chain().tree());
        Self {
            blocks: tree[chain.shown_tip()].height(),
            headers: tree[chain.best_header()].height(),
        }
    }
}

/// How far the node is with catching up.
#[derive(Serialize)]
pub(super) struct Progress {
    stage: &'static str,
    done: u64,
    total: u64,
    seconds_left: Option<u64>,
}

impl From<ferro_node::Progress> for Progress {
    fn from(ferro_node::Progress { stage, done, total, time_left }: ferro_node::Progress) -> Self {
        Self {
            stage: stage.name(),
            done,
            total,
            seconds_left: time_left.map(|time| time.as_secs()),
        }
    }
}

/// What the node has heard of the builders.
#[derive(Serialize)]
pub(super) struct Freshness {
    builders_heard: usize,
    heartbeat_age_s: Option<u64>,
    may_be_stale: bool,
}

impl From<ferro_node::Freshness> for Freshness {
    fn from(ferro_node::Freshness { heard, age, is_stale, .. }: ferro_node::Freshness) -> Self {
        let heartbeat_age_s = age.map(|age| age.as_secs());
        Self { builders_heard: heard, heartbeat_age_s, may_be_stale: is_stale }
    }
}

/// 200 if the node is ready and has nothing worse to warn of than few builders or old blocks on their way; otherwise 503.
pub(super) async fn report(State(backend): State<Backend>) -> (StatusCode, Json<Health>) {
    let _turn = backend.health_reads.lock().await;
    let (warnings, reason, progress, heights, freshness) = Default::default();
    let stopping = Health { status: "stopping", warnings, reason, progress, heights, freshness };
    let shared = backend.clone();
    let health = backend.node.read(move |node| Health::of(node, &shared)).await.unwrap_or(stopping);
    let code = if health.status == "ok" { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    (code, Json(health))
}

impl Health {
    pub fn of(node: &Node, backend: &Backend) -> Self {
        let (reason, mut warnings) =
            (node.why_not_ready().map(|why| why.to_string()), with_groups(node));
        let status = match reason {
            Some(_) => "starting",
            None if backend.certificate.as_ref().is_some_and(Certificate::is_refused) => "degraded",
            None if warnings
                .iter()
                .all(|warning| [FEW_BUILDERS, FETCHING_OLD_BLOCKS].contains(&&**warning)) =>
            {
                "ok"
            }
            None => "degraded",
        };
        // A refused renewal shuts out no wallet.
        warnings.extend(backend.certificate.iter().flat_map(Certificate::warnings));
        // The operator has chosen to go on so, and the node saves and delivers as usual.
        warnings.extend(node.left_out().map(|member| member.to_string()));
        let progress = node.progress().map(Progress::from);
        let heights = reason.is_some().then(|| Heights::of(node));
        Self {
            status,
            warnings,
            reason,
            progress,
            heights,
            freshness: Some(node.freshness().into()),
        }
    }
}

/// What an operator should hear about. `getblockchaininfo` and `getnetworkinfo` show these too.
pub(super) fn warnings(node: &Node) -> Vec<&'static str> {
    let (chain, peers) = (node.chain(), node.peers());
    let tip = &chain.tree()[chain.shown_tip()];
    let stale_s = STALE_INTERVALS * u64::from(chain.params().block_interval_s);
    // A courier's link brings no blocks.
    let has_peers = peers.iter().any(|info| info.peer.purpose == Purpose::Gossip);
    let freshness = Some(node.freshness()).filter(|_| node.has_started());
    let checks = [
        (chain.is_store_failing() || chain.is_store_hung(), "blocks cannot be written to the disk"),
        (node.incomplete().is_some(), INCOMPLETE),
        (chain.is_damaged(), "the chain on the disk is damaged"),
        (node.is_backfill_stuck(), "old blocks are lacking, and no peer sends them"),
        (chain.is_backfilling() && !node.is_backfill_stuck(), FETCHING_OLD_BLOCKS),
        (peers.has_configured_peers() && !has_peers, "there are no peers"),
        (tip.height() > 0 && stale_s > 0 && node.tip_age().as_secs() > stale_s, "the tip is stale"),
        (
            freshness.is_some_and(|freshness| freshness.is_stale),
            "no builder has lately confirmed the tip",
        ),
        (
            freshness.is_some_and(|freshness| freshness.heard > 0 && !freshness.hears_most()),
            FEW_BUILDERS,
        ),
    ];
    saving_troubles(node).chain(those_that_hold(checks)).collect()
}

/// The warnings, and what keeps a member or its group from committing.
fn with_groups(node: &Node) -> Vec<String> {
    let trouble = node.group().and_then(|group| match (group.trouble, group.role) {
        (Some(trouble), _) => Some(trouble.to_string()),
        (_, GroupRole::Recovering | GroupRole::CatchingUp) => {
            Some("this member is catching up with its group".to_owned())
        }
        _ => None,
    });
    warnings(node).into_iter().map(String::from).chain(trouble).collect()
}

/// Why a wallet's next package might not be saved.
pub(super) fn saving_troubles(node: &Node) -> impl Iterator<Item = &'static str> {
    let now_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let is_recent = |unix_s: u32| now_s.saturating_sub(unix_s.into()) < FAILED_SAVE_S;
    those_that_hold([
        (node.save_failed_unix_s().is_some_and(is_recent), "packages cannot be saved to the disk"),
        (node.is_saved_damaged(), "the saved packages are damaged"),
    ])
    .chain(node.full_quotas())
}

fn those_that_hold<const N: usize>(checks: [(bool, &str); N]) -> impl Iterator<Item = &str> {
    checks.into_iter().filter_map(|(is_wrong, warning)| is_wrong.then_some(warning))
}
