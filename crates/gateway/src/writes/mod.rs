//! Submissions, abandonments and imports: stamped, given to every node, and counted.

mod aftermath;
mod judges;
mod round;
mod rulings;
mod tally;

use std::sync::Arc;

use ferro_rpc::error::Code;
use ferro_rpc::stamp::SPREAD;
use round::Round;
use tokio::time::{Instant, sleep_until};

use crate::nodes::{Call, Nodes, Outcome};
use crate::stamps::{Seen, Stamps};

/// Stops a call from chasing for ever another client that keeps changing the same package.
/// Each node may have something else to show it first, and each call of a batch has as many.
const MAX_ROUNDS: usize = 8;

/// Carries out the calls that change saved packages.
pub struct Writer {
    pub nodes: Nodes,
    pub stamps: Arc<Stamps>,
}

impl Writer {
    /// Whether `method` is one of those calls.
    pub fn takes(method: &str) -> bool {
        ["submitpackage", "sendrawtransaction", "submitladder", "abandonpackage", "importpackage"]
            .contains(&method)
    }

    /// Makes `calls` in order, and returns what the client is told of each.
    ///
    /// A call is shown other changes only while its client waits. Once it has been answered or given
    /// up, such a change may be that client's own next call, which must stand.
    pub async fn write(&self, calls: &[Call]) -> Vec<Outcome> {
        let nodes: Vec<_> = self.nodes.all().collect();
        let urls: Vec<_> = nodes.iter().map(|node| node.url()).collect();
        let (mut outcomes, mut were_tried) = (Vec::new(), vec![false; calls.len()]);
        let (mut seen, mut start) = (Seen::default(), Instant::now());
        let mut round = 0;
        loop {
            round += 1;
            let first = outcomes.len();
            let stamp = self.stamps.take(calls.len() - first, &seen);
            let known_at = Instant::now() + SPREAD;
            let tallies = Round::start(&self.nodes, &calls[first..], start, stamp).finish().await;
            tallies.iter().flat_map(|it| it.unseen()).for_each(|it| seen.add(it));
            // A node runs nothing behind a call that it overrules. So that call is repeated with all
            // that follow it, which keeps their order.
            let is_repeated = round < MAX_ROUNDS
                && (tallies.iter().any(|it| it.is_overruled())
                    || tallies.iter().any(judges::is_undecided)
                        && judges::gets_informed_judge(&self.nodes, start).await);
            let stands = |tally: &&tally::Tally| {
                !is_repeated || !(tally.is_overruled() || judges::is_undecided(tally))
            };
            let standing = tallies.iter().take_while(stands).zip(&were_tried[first..]);
            outcomes.extend(standing.map(|(tally, was_tried)| tally.outcome(&urls, *was_tried)));
            if !is_repeated {
                // Its client may turn to another gateway, whose nodes need not have a call in doubt.
                let is_in_doubt =
                    |it: &Outcome| it.as_ref().is_err_and(|it| it.code == Code::Database);
                if calls.iter().zip(&outcomes).any(|(call, it)| call.is_judged() && is_in_doubt(it))
                {
                    sleep_until(known_at).await;
                }
                break;
            }
            // What has just been acknowledged may be a parent of the rest.
            if outcomes.len() > first {
                (start, round) = (Instant::now(), 0);
            }
            were_tried[first..]
                .iter_mut()
                .zip(&tallies)
                .for_each(|(it, tally)| *it |= tally.may_be_saved());
        }
        outcomes
    }
}
