//! Whose verdict on a submission counts.
//!
//! A node on another tip may accept a double spend, and its record would then spread and end the
//! right one. So it is not asked while a node on the gateway's tip can be.

use tokio::time::timeout_at;

use ferro_rpc::stamp::Stamp;

use super::tally::Answer;
use crate::nodes::{Call, Node, View, outcome_of};

/// What to do with a node that is on another tip.
#[derive(Clone, Copy, PartialEq)]
pub enum Choice {
    /// Leave it out.
    OnTip,
    /// Ask it, but take no verdict from it.
    Anyway,
}

/// Gives `calls` to `node`, and returns where it stands on each.
pub async fn ask(node: &Node, stamp: &Stamp, calls: &[Call], choice: Choice) -> Vec<Answer> {
    let counts = !calls.iter().any(Call::is_judged) || gets_to_the_tip(node).await;
    if !counts && choice == Choice::OnTip {
        let answer = if node.standing().is_up { Answer::Behind } else { Answer::Skipped };
        return vec![answer; calls.len()];
    }
    let answers = match node.send(Some(stamp), calls).await {
        Ok(replies) => replies.into_iter().map(|reply| Answer::new(outcome_of(reply))).collect(),
        Err(error) => vec![Answer::new(Err(error)); calls.len()],
    };
    let discount = |answer| match answer {
        Answer::Saved(_) if !counts => Answer::Copied,
        Answer::Refused(_) if !counts => Answer::Behind,
        answer => answer,
    };
    answers.into_iter().map(discount).collect()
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
