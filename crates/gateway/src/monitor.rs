//! Keeps asking a node for its tip, to know who it is and whether it is up.

use std::sync::Arc;
use std::time::Duration;

use ferro_daemon::rpc::NodeInfo;
use ferro_rpc::client::CallError;
use ferro_rpc::unix_us;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::front::Front;
use crate::nodes::{Call, Info, Node};

/// How late the gateway can be to hear of a block.
const PERIOD: Duration = Duration::from_millis(50);
/// Clocks that differ by more than this are reported.
pub const CLOCK_TOLERANCE_S: f64 = 1.0;

/// Cancels `is_group` if the node turns out to be a member of one.
pub async fn run(node: Node, front: Arc<Front>, is_group: CancellationToken) {
    let mut has_complained = false;
    loop {
        let known_tip = node.standing().tip;
        let answer = timeout(node.nodes.silence(), probe(&node, &front, &is_group)).await;
        match answer.unwrap_or(Err(CallError::TimedOut)) {
            Ok((Info { tip, unjudged, refused, may_be_stale, mut warnings }, clock_offset_s)) => {
                node.update_debts(|it| it.refused = refused);
                node.nodes.change(|view| {
                    if view.objection(node.index).is_some() {
                        return false;
                    }
                    let it = &mut view.all[node.index];
                    let before = it.clone();
                    if !it.is_up {
                        tracing::info!(node = node.url(), "a node is up");
                    }
                    if clock_offset_s.abs() > CLOCK_TOLERANCE_S
                        && it.clock_offset_s.abs() <= CLOCK_TOLERANCE_S
                    {
                        tracing::warn!(
                            node = node.url(),
                            clock_offset_s,
                            "a node's clock differs from ours"
                        );
                    }
                    (it.is_up, it.is_filling, it.clock_offset_s) =
                        (true, unjudged > 0, clock_offset_s);
                    it.is_stale = may_be_stale;
                    it.is_peerless = warnings.iter().any(|warning| warning.contains("no peers"));
                    let is_back = !before.is_up && (it.outages > 0 || has_complained);
                    if is_back || before.is_peerless && !it.is_peerless {
                        it.rejoined_at = Some(Instant::now());
                    }
                    warnings.retain(|warning| warning.contains("packages"));
                    it.saving_troubles = warnings;
                    // A read may have brought a later tip meanwhile.
                    if it.tip == known_tip || tip.work > it.tip.work {
                        it.tip = tip;
                    }
                    *it != before
                })
            }
            Err(error) if !has_complained && !node.standing().is_up => {
                tracing::warn!(node = node.url(), %error, "a node does not answer");
                has_complained = true;
            }
            Err(error) => {
                node.mark_down(&error);
                has_complained = true;
            }
        }
        sleep(PERIOD).await;
    }
}

/// The node's answer, and by how much its clock is outside the time that the call took.
async fn probe(
    node: &Node,
    front: &Front,
    is_group: &CancellationToken,
) -> Result<(Info, f64), CallError> {
    let sent_us = unix_us();
    let mut answer = node.client().stamped_batch(None, [(Call::tip().method.as_str(), ())]).await?;
    // An older node may ignore stamps, and cannot be told from its twin.
    let too_old = || CallError::Malformed("the node is too old for this gateway".to_owned());
    let identity = answer.identity.ok_or_else(too_old)?;
    node.nodes.change(|view| {
        let is_news = view.identify(node.index, identity);
        if let Some(objection) = view.objection(node.index).filter(|_| is_news) {
            tracing::warn!(node = node.url(), objection, "a node counts as down");
        }
        is_news
    });
    if answer.committed.is_some() {
        is_group.cancel();
        // The router takes over, and this task ends.
        std::future::pending::<()>().await;
    }
    let info = answer.replies.remove(0).parse()?;
    let clock_us = answer.clock_us.ok_or_else(too_old)?;
    let offset_us = clock_us as f64 - clock_us.clamp(sent_us, unix_us().max(sent_us)) as f64;
    if !node.standing().is_up {
        let own = node.client().call::<NodeInfo>("getgroupinfo", ()).await?;
        front.allow_requests_of(own.max_request_bytes);
    }
    // Rounded, so that the standing changes seldom.
    Ok((info, (offset_us / 1e5).round() / 10.0))
}
