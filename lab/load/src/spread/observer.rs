//! Polls the builder beside it for the timed packages of the whole run.
//!
//! It cannot know when the other builders have a package, so it asks until this one has, and once
//! more ten seconds later. If the package has gone by then, the first sighting does not count.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ferro_workload::Submission;
use tokio::time::MissedTickBehavior;

use super::record::{Entry, Record};
use crate::Run;
use crate::watcher::{BuilderView, GIVE_UP_US, Watched};

const POLL_PERIOD: Duration = Duration::from_millis(10);
const SECOND_LOOK_US: u64 = 10_000_000;

/// Observes the host's `node`, which is the network's `builder`, for ever.
pub(super) async fn observe(
    run: Arc<Run>,
    node: usize,
    builder: usize,
    timed: Arc<[Submission]>,
    record: Record,
) {
    let node = &run.nodes[node];
    let mut ticks = tokio::time::interval(POLL_PERIOD);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut coming = timed.iter().peekable();
    let mut awaited = Vec::<Arc<Watched>>::new();
    let mut seen = VecDeque::<(u64, Arc<Watched>)>::new();
    let (mut view, mut last_answer_us) = (BuilderView::default(), None);
    for round in 0_u64.. {
        ticks.tick().await;
        let now_us = run.now_us();
        while let Some(package) = coming.next_if(|package| package.scheduled_us <= now_us) {
            awaited.extend(package.eligible.then(|| Arc::new(Watched::new(package))));
        }
        awaited.retain(|package| package.scheduled_us + GIVE_UP_US > now_us);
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
                    record.add(Entry::Held { builder, packages: vec![(package.id, after_ms)] });
                    seen.push_back((at_us, package));
                }
                (true, false) => awaited.push(package),
                (false, true) => {}
                // A poll that meets a new tip cannot see what that block confirmed.
                (false, false) if view.tip() != tip => seen.push_front((0, package)),
                (false, false) => {
                    record.add(Entry::Dropped { builder, id: package.id });
                    awaited.push(package);
                }
            }
        }
    }
}
