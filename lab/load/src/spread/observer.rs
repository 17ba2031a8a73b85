//! Polls the builder beside it for the timed packages of the whole run.
//!
//! It cannot know when the other builders have a package, so it asks until this one has, and once
//! more ten seconds later. If the package has gone by then, the first sighting does not count.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ferro_rpc::client::Client;
use ferro_workload::Submission;
use futures_util::future::join_all;
use serde_json::Value;
use tokio::time::MissedTickBehavior;

use super::record::{Entry, Record, Sightings};
use crate::Run;
use crate::watcher::{BuilderView, Watched};

const POLL_PERIOD: Duration = Duration::from_millis(10);
const SECOND_LOOK_US: u64 = 10_000_000;
const ANSWER_PATIENCE: Duration = Duration::from_secs(10);
const QUESTIONS: [&str; 4] =
    ["getblockchaininfo", "getchaintips", "getmempoolinfo", "getnetworkinfo"];

/// Observes the host's `node`, which is the network's `builder`, for ever.
pub(super) async fn observe(
    run: Arc<Run>,
    node: usize,
    builder: usize,
    (timed, patience_us): (Arc<[Submission]>, u64),
    record: Record,
) {
    let node = &run.nodes[node];
    let mut ticks = tokio::time::interval(POLL_PERIOD);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut coming = timed.iter().peekable();
    let mut awaited = Vec::<Arc<Watched>>::new();
    let mut seen = VecDeque::<(u64, Arc<Watched>)>::new();
    let (mut view, mut last_answer_us) = (BuilderView::default(), None);
    let mut has_dropped = false;
    for round in 0_u64.. {
        ticks.tick().await;
        let now_us = run.now_us();
        while let Some(package) = coming.next_if(|package| package.scheduled_us <= now_us) {
            awaited.extend(package.eligible.then(|| Arc::new(Watched::new(package))));
        }
        awaited.retain(|package| package.scheduled_us + patience_us > now_us);
        let (mut due, later): (Vec<_>, _) =
            awaited.drain(..).partition(|package| package.is_due(now_us, round));
        awaited = later;
        let first_looks = due.len();
        let second_looks = seen.partition_point(|(at_us, _)| at_us + SECOND_LOOK_US <= now_us);
        due.extend(seen.drain(..second_looks).map(|(_, package)| package));

        let previous_us = last_answer_us.take();
        if due.is_empty() {
            continue;
        }
        let tip = view.tip();
        let Ok(held) = node.unless_stopped(view.poll(&node.client, &due)).await else {
            awaited.extend(due.into_iter().take(first_looks));
            continue;
        };
        let at_us = *last_answer_us.insert(run.now_us());
        previous_us.inspect(|previous_us| run.watchlist().note_gap(at_us - previous_us));
        for (place, (package, held)) in due.into_iter().zip(held).enumerate() {
            match (place < first_looks, held) {
                (true, true) => {
                    let after_ms = (at_us - package.scheduled_us).div_ceil(1_000) as u32;
                    record.add(Entry::Held(Sightings::one(builder, package.id, after_ms)));
                    seen.push_back((at_us, package));
                }
                (true, false) => awaited.push(package),
                (false, true) => {}
                // A poll that meets a new tip cannot see what that block confirmed.
                (false, false) if view.tip() != tip => seen.push_front((0, package)),
                (false, false) => {
                    record.add(Entry::Dropped { builder, id: package.id });
                    awaited.push(package);
                    if !std::mem::replace(&mut has_dropped, true) {
                        tokio::spawn(note_answers(
                            node.client.clone(),
                            builder,
                            at_us,
                            record.clone(),
                        ));
                    }
                }
            }
        }
    }
}

/// Writes down what a builder says of itself, for the merge to show if it counts that builder wrong.
pub(super) async fn note_answers(client: Client, builder: usize, at_us: u64, record: Record) {
    let client = client.with_timeout(ANSWER_PATIENCE);
    let ask = async |method: &str| match client.call::<Value>(method, ()).await {
        Ok(answer) => format!("{method}: {answer}"),
        Err(error) => format!("{method}: {error}"),
    };
    let answers = join_all(QUESTIONS.map(&ask)).await;
    record.add(Entry::Answers { builder, at_us, answers });
}
