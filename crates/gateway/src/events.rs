//! `GET /events`: every node's events as one stream, each told once.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use ferro_rpc::client::CallError;
use ferro_rpc::events::{EventLog, missed};
use serde_json::Value;
use tokio::time::sleep;

use crate::nodes::{Node, Nodes, View};

/// How long after one node has told an event another's is taken for the same.
const ECHO_TIME: Duration = Duration::from_secs(10);
/// Stops a refill, or a block that confirms everything, from exhausting memory.
const MAX_REMEMBERED: usize = 1 << 18;
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);

/// The merged stream.
#[derive(Default)]
pub struct Events {
    /// Each event's JSON. As text it takes a fraction of the memory.
    pub log: EventLog<Arc<str>>,
    echoes: Mutex<Echoes>,
}

/// Recent events, and which nodes have told each.
#[derive(Default)]
struct Echoes {
    hasher: RandomState,
    /// For each event's hash, one set of nodes for each time that it happened, oldest first.
    told_by: HashMap<u64, VecDeque<u32>>,
    by_age: VecDeque<(Instant, u64)>,
}

impl Echoes {
    /// Whether clients have yet to hear of this event. A package can be displaced twice, so a
    /// repeat from the same node counts as new.
    fn note(&mut self, node: usize, event: &str, now: Instant) -> bool {
        while let Some(&(at, hash)) = self.by_age.front()
            && (at + ECHO_TIME < now || self.by_age.len() >= MAX_REMEMBERED)
        {
            self.by_age.pop_front();
            let times = self.told_by.get_mut(&hash).expect("both hold each event");
            times.pop_front();
            if times.is_empty() {
                self.told_by.remove(&hash);
            }
        }
        let (hash, bit) = (self.hasher.hash_one(event), 1 << node);
        let times = self.told_by.entry(hash).or_default();
        if let Some(nodes) = times.iter_mut().find(|nodes| **nodes & bit == 0) {
            *nodes |= bit;
            return false;
        }
        times.push_back(bit);
        self.by_age.push_back((now, hash));
        true
    }

    /// Notes that `node` has only now begun to be heard, so nothing that it tells is an echo yet.
    fn join(&mut self, node: usize) {
        self.told_by.values_mut().flatten().for_each(|nodes| *nodes |= 1 << node);
    }
}

/// Reads one node's events whenever it is up.
pub async fn follow(node: Node, events: Arc<Events>) {
    loop {
        node.nodes.until(|all| all[node.index].is_up).await;
        // What happened meanwhile is not asked for: others have told it, or `report_gaps` has.
        if let Err(error) = node.while_up(read_stream(&node, &events)).await {
            node.update(|it| it.is_streaming = false);
            // A stream ends when its node does, however quickly the node is back.
            node.mark_down(&error);
        }
        sleep(RECONNECT_PAUSE).await;
    }
}

async fn read_stream(node: &Node, events: &Events) -> Result<(), CallError> {
    let mut stream = node.client().events(None).await?;
    node.update(|it| it.is_streaming = true);
    let mut was_trusted = false;
    loop {
        let (_, mut event): (_, Value) = stream.next().await?;
        // Nodes get a block at different moments, and that must not make two events of one.
        event.as_object_mut().map(|fields| fields.remove("ahead_of"));
        // A node that is being refilled tells old news.
        let is_trusted = node.is_trusted();
        let mut echoes = events.echoes.lock().expect("nothing panics while it holds this");
        if is_trusted && !was_trusted && node.standing().outages > 0 {
            echoes.join(node.index);
        }
        was_trusted = is_trusted;
        if is_trusted && echoes.note(node.index, &event.to_string(), Instant::now()) {
            event["node"] = node.url().into();
            events.log.push(event.to_string().into());
        }
    }
}

/// Tells clients when too few nodes are heard to be sure of every event, and again when that ends.
pub async fn report_gaps(nodes: Nodes, events: Arc<Events>) {
    // None, some, or enough.
    let coverage = |view: &View| {
        let heard = (0..nodes.count())
            .filter(|at| view.all[*at].is_streaming && view.is_trusted(*at))
            .count();
        (heard > 0, heard >= nodes.quorum())
    };
    let mut known = nodes.view(coverage);
    loop {
        known = coverage(&nodes.until_view(|view| coverage(view) != known).await);
        events.log.push(missed("unreachable").to_string().into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_event_is_told_once_for_each_time_that_it_happens() {
        let (mut echoes, now) = (Echoes::default(), Instant::now());
        let told =
            [(0, "out"), (0, "in"), (1, "out"), (0, "out"), (1, "in"), (1, "out"), (1, "in")];
        let news = told.map(|(node, event)| echoes.note(node, event, now));
        assert_eq!(news, [true, true, false, true, false, false, true]);
        echoes.join(2);
        assert!(echoes.note(2, "out", now));
        assert!(echoes.note(0, "in", now + ECHO_TIME * 2));
        assert_eq!(echoes.told_by.len(), 1);
    }
}
