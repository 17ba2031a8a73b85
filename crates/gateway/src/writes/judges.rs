//! Whose verdict on a submission counts.
//!
//! A node on another tip may accept a double spend, and its record would then spread and end the
//! right one. So it is not asked while a node on the gateway's tip can be.

use std::borrow::Cow;

use ferro_rpc::error::Code;
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use ferro_rpc::stamp::Stamp;

use super::rulings::{CHECK_PERIOD, Rulings};
use super::tally::{Answer, MISSING_INPUTS, Tally};
use crate::nodes::{Call, Node, Nodes, View, outcome_of};

/// What to do with a node that is on another tip.
#[derive(Clone, Copy, PartialEq)]
pub enum Choice {
    /// Leave it out.
    OnTip,
    /// Ask it, but take no verdict from it.
    Anyway,
}

/// Gives `calls` to `node`, and returns where it stands on each.
pub async fn ask(
    node: &Node,
    stamp: &Stamp,
    calls: &[Call],
    rulings: &Rulings,
    choice: Choice,
) -> Vec<Answer> {
    let is_judged = calls.iter().any(Call::is_judged);
    let waits = is_judged && choice == Choice::OnTip;
    let bars = if waits { rulings.bars_for(node).await } else { Vec::new() };
    let counts = !is_judged || gets_to_the_tip(node).await;
    let bar = |at: usize| bars.get(at).and_then(Option::as_ref);
    if !counts && choice == Choice::OnTip || (0..calls.len()).all(|at| bar(at).is_some()) {
        let answer = if node.standing().is_up { Answer::Behind } else { Answer::Skipped };
        return vec![answer; calls.len()];
    }
    let may_lack_parents = !has_informed_judge(&node.nodes, rulings.made_at);
    let is_informed = rulings.is_informed(node);
    let mut given = Cow::from(calls);
    for (at, call) in calls.iter().enumerate() {
        if let Some(refusal) = bar(at) {
            given.to_mut()[at] = stand_in(call, refusal);
        }
    }
    let answers = match node.send(Some(stamp), &given).await {
        Ok(replies) => replies.into_iter().map(|reply| Answer::new(outcome_of(reply))).collect(),
        Err(error) => vec![Answer::new(Err(error)); calls.len()],
    };
    let discount = |(at, answer)| match answer {
        _ if bar(at).is_some() => Answer::Behind,
        Answer::Saved(_) if !counts => Answer::Copied,
        Answer::Refused(_) if !counts => Answer::Behind,
        _ if may_lack_parents && answer.refusal().is_some_and(|it| it.reason == MISSING_INPUTS) => {
            let doubt =
                "No node on the best tip has all that was acknowledged yet; nothing was saved";
            Answer::Refused(Err(Code::NotReady.because(doubt)))
        }
        answer => answer,
    };
    let answers: Vec<_> = answers.into_iter().enumerate().map(discount).collect();
    if is_informed {
        rulings.note(&answers);
    }
    answers
}

/// Takes the place of a call that a node is not given, so that those behind it keep their stamps and parents.
fn stand_in(call: &Call, refusal: &Answer) -> Call {
    as_parent(call).filter(|_| lacks_fee(refusal)).unwrap_or_else(Call::tip)
}

/// What makes a node remember a payment for its child.
fn as_parent(call: &Call) -> Option<Call> {
    (call.method == "sendrawtransaction")
        .then(|| Call { method: "rememberparent".into(), ..call.clone() })
}

fn lacks_fee(answer: &Answer) -> bool {
    answer.refusal().is_some_and(|it| it.shortfall_sat.is_some())
}

/// Tells the nodes that were left out of the payments which were refused for their fees. Such a node
/// may be the one on the tip when the child comes.
pub async fn pass_on_parents(nodes: &Nodes, calls: &[Call], tallies: &[Tally]) {
    let pass_on = |node: Node| async move {
        let parents = calls.iter().zip(tallies).filter(|(_, tally)| {
            matches!(tally.answers[node.index], Answer::Behind) && tally.count(lacks_fee) > 0
        });
        let calls: Vec<_> = parents.filter_map(|(call, _)| as_parent(call)).collect();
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
