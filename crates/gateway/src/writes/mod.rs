//! Submissions, abandonments and imports: stamped, given to every node, and counted.

mod aftermath;
mod judges;
mod parts;
mod round;
mod rulings;
mod tally;

use std::sync::Arc;

use ferro_rpc::error::Code;
use ferro_rpc::stamp::SPREAD;
use round::Round;
use tally::Tally;
use tokio::time::{Instant, sleep_until};

use crate::nodes::{Call, Nodes, Outcome};
use crate::stamps::{MAX_WRITERS, Seen, Stamps};

/// Stops a call from chasing for ever another client that keeps changing the same package.
/// Each node may have something else to show it first, and each call of a batch has as many.
const MAX_ROUNDS: usize = 8;

/// Carries out the calls that change saved packages.
pub struct Writer {
    pub nodes: Nodes,
    pub stamps: Arc<Stamps>,
}

impl Writer {
    /// Makes `calls` in order, and returns what the client is told of each.
    pub async fn write(&self, calls: &[Call]) -> Vec<Outcome> {
        let (mut outcomes, start) = (Vec::new(), Instant::now());
        while let rest @ [_, ..] = &calls[outcomes.len()..] {
            // Each part may wait for a node that hangs, and a rescue may be in the last.
            let has_time = start.elapsed() < self.nodes.silence();
            let len = if has_time { parts::first_len(rest) } else { rest.len() };
            outcomes.extend(self.write_part(&rest[..len]).await);
        }
        outcomes
    }

    /// A call is shown other changes only while its client waits. Once it has been answered or given
    /// up, such a change may be that client's own next call, which must stand.
    async fn write_part(&self, calls: &[Call]) -> Vec<Outcome> {
        let nodes: Vec<_> = self.nodes.all().collect();
        let urls: Vec<_> = nodes.iter().map(|node| node.url()).collect();
        let (mut outcomes, mut were_tried) = (Vec::new(), vec![false; calls.len()]);
        let (mut seen, mut start) = (Seen::default(), Instant::now());
        let mut round = 0;
        loop {
            round += 1;
            let first = outcomes.len();
            let stamp = self.stamps.take(calls.len() - first, &seen);
            let is_partial = stamp.marks.0.len() == MAX_WRITERS
                && calls[first..].iter().any(|it| it.method == "abandonpackage");
            let known_at = Instant::now() + SPREAD;
            let tallies = Round::start(&self.nodes, &calls[first..], start, stamp).finish().await;
            // It had no room to name all that it must end, so it is made again for the rest.
            if is_partial {
                if round == MAX_ROUNDS {
                    let doubt = "It has ended only some of the packages; send it again";
                    outcomes.resize(calls.len(), Err(Code::Database.because(doubt)));
                    break;
                }
                seen = Seen::default();
                were_tried[first..].fill(true);
                continue;
            }
            tallies.iter().flat_map(|it| it.unseen()).for_each(|it| seen.add(it));
            let repeated = match round < MAX_ROUNDS {
                true => self.first_to_repeat(&tallies, start).await,
                false => None,
            };
            let standing = &tallies[..repeated.unwrap_or(tallies.len())];
            let standing = standing.iter().zip(&were_tried[first..]);
            outcomes.extend(standing.map(|(tally, was_tried)| tally.outcome(&urls, *was_tried)));
            if repeated.is_none() {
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

    /// The call that is sent again with all that follow it. To keep their order, none of those may have had its effect.
    async fn first_to_repeat(&self, tallies: &[Tally], start: Instant) -> Option<usize> {
        // A node runs nothing behind a call that it overrules.
        let overruled = tallies.iter().position(Tally::is_overruled);
        let run = tallies[..overruled.unwrap_or(tallies.len())].iter().enumerate();
        let idle = run.rev().take_while(|(_, it)| !it.may_be_saved());
        match idle.filter(|(_, it)| judges::is_undecided(it)).last() {
            Some((at, _)) if judges::gets_informed_judge(&self.nodes, start).await => Some(at),
            _ => overruled,
        }
    }
}
