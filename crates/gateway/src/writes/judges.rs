//! Whose verdict on a submission counts.
//!
//! A node on another tip may accept a double spend, and its record would then spread and end the
//! right one. So it is not asked while a node on the gateway's tip can be.

use std::time::Duration;

use ferro_rpc::error::Code;
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use ferro_rpc::stamp::Stamp;

use super::tally::{Answer, MISSING_INPUTS, Tally};
use crate::nodes::{Call, Node, Nodes, View, outcome_of};

const CHECK_PERIOD: Duration = Duration::from_millis(20);

/// What to do with a node that is on another tip.
#[derive(Clone, Copy, PartialEq)]
pub enum Choice {
    /// Leave it out.
    OnTip,
    /// Ask it, but take no verdict from it.
    Anyway,
}

/// Gives `calls`, which were made at `start`, to `node`, and returns where it stands on each.
pub async fn ask(
    node: &Node,
    stamp: &Stamp,
    calls: &[Call],
    start: Instant,
    choice: Choice,
) -> Vec<Answer> {
    let counts = !calls.iter().any(Call::is_judged) || gets_to_the_tip(node).await;
    if !counts && choice == Choice::OnTip {
        let answer = if node.standing().is_up { Answer::Behind } else { Answer::Skipped };
        return vec![answer; calls.len()];
    }
    let may_lack_parents = !has_informed_judge(&node.nodes, start);
    let answers = match node.send(Some(stamp), calls).await {
        Ok(replies) => replies.into_iter().map(|reply| Answer::new(outcome_of(reply))).collect(),
        Err(error) => vec![Answer::new(Err(error)); calls.len()],
    };
    let discount = |answer| match answer {
        Answer::Saved(_) if !counts => Answer::Copied,
        Answer::Refused(_) if !counts => Answer::Behind,
        _ if may_lack_parents && answer.refusal().is_some_and(|it| it.reason == MISSING_INPUTS) => {
            let doubt =
                "No node on the best tip has all that was acknowledged yet; nothing was saved";
            Answer::Refused(Err(Code::NotReady.because(doubt)))
        }
        answer => answer,
    };
    answers.into_iter().map(discount).collect()
}

/// Tells the nodes that were left out of the payments which were refused for their fees. Such a node
/// may be the one on the tip when the child comes.
pub async fn pass_on_parents(nodes: &Nodes, calls: &[Call], tallies: &[Tally]) {
    let lacks_fee = |answer: &Answer| answer.refusal().is_some_and(|it| it.shortfall_sat.is_some());
    let pass_on = |node: Node| async move {
        let parents = calls.iter().zip(tallies).filter(|(call, tally)| {
            matches!(tally.answers[node.index], Answer::Behind)
                && call.method == "sendrawtransaction"
                && tally.count(lacks_fee) > 0
        });
        let remember = |call: &Call| Call { method: "rememberparent".into(), ..call.clone() };
        let calls: Vec<_> = parents.map(|(call, _)| remember(call)).collect();
        if !calls.is_empty() {
            _ = timeout(nodes.patience(), node.send(None, &calls)).await;
        }
    };
    join_all(nodes.all().map(pass_on)).await;
}

/// Whether a call has gone without a verdict, as its parent may be among what the nodes have missed.
pub fn is_undecided(tally: &Tally) -> bool {
    let is_doubt =
        |it: &Answer| matches!(it, Answer::Refused(Err(error)) if error.code == Code::NotReady);
    tally.count(is_doubt) > 0 && !tally.may_be_saved()
}

/// Waits a while for a repair or a block to bring such a verdict within reach, and says whether it has.
pub async fn gets_informed_judge(nodes: &Nodes, start: Instant) -> bool {
    while Instant::now() < start + nodes.silence() * 2 {
        if has_informed_judge(nodes, start) {
            return true;
        }
        sleep(CHECK_PERIOD).await;
    }
    false
}

/// Whether some node on the tip has missed nothing that was acknowledged by `start`, such as a
/// submission's parent.
fn has_informed_judge(nodes: &Nodes, start: Instant) -> bool {
    nodes.all().any(|node| {
        nodes.view(|view| view.is_sound(node.index) && view.is_on_tip(node.index))
            && !node.nodes.view(|view| view.all[node.index].is_filling)
            && !node.debts(|it| it.has_missed_by(start))
    })
}

/// Waits a moment for a block that is still spreading. A node that is taken to be down goes by the
/// last tip that it had.
async fn gets_to_the_tip(node: &Node) -> bool {
    let is_there = |view: &View| {
        let it = &view.all[node.index];
        it.tip == view.tip || !it.is_up && it.tip.work >= view.tip.work
    };
    if let Some(since) = node.standing().behind_since {
        _ = timeout_at(since + node.nodes.patience() / 2, node.nodes.until_view(is_there)).await;
    }
    node.nodes.view(is_there)
}
