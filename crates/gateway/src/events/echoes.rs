//! Telling a node's news from its echo of what another node has told.
//!
//! Each package has a story, which is what clients have lately been told of it, and each node has a
//! place in that story. An event is an echo only if the story has it after that place. Whatever a node
//! tells after news of its own is therefore news too, and so the last word is never dropped.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use serde_json::Value;

/// How long after one node has told an event another's is taken for the same.
const ECHO_TIME: Duration = Duration::from_secs(10);
/// Stops a refill, or a block that confirms everything, from exhausting memory.
const MAX_REMEMBERED: usize = 1 << 18;

/// Recent events, and which nodes are past each.
#[derive(Default)]
pub struct Echoes {
    hasher: RandomState,
    /// For each story's hash, each event's hash with the set of nodes that are past it, oldest first.
    stories: HashMap<u64, VecDeque<(u64, u32)>>,
    by_age: VecDeque<(Instant, u64)>,
}

impl Echoes {
    /// Whether clients have yet to hear of this event.
    pub fn note(&mut self, node: usize, event: &Value, now: Instant) -> bool {
        self.forget_old(now);
        let (hash, bit) = (self.hasher.hash_one(event), 1 << node);
        let key = match event["event"].as_str() {
            // These change no state, and nodes hear them in any order. Each is a story of its own.
            Some("delivered" | "builder-refused") => hash,
            _ => self.hasher.hash_one(event.get("children").unwrap_or(&event["txids"])),
        };
        let story = self.stories.entry(key).or_default();
        let echoed = story.iter().position(|(told, past)| *told == hash && past & bit == 0);
        if echoed.is_none() {
            story.push_back((hash, 0));
            self.by_age.push_back((now, key));
        }
        let place = echoed.map_or(story.len(), |at| at + 1);
        story.iter_mut().take(place).for_each(|(_, past)| *past |= bit);
        echoed.is_none()
    }

    /// Notes that `node` has only now begun to be heard, so nothing that it tells is an echo yet.
    pub fn join(&mut self, node: usize) {
        self.stories.values_mut().flatten().for_each(|(_, past)| *past |= 1 << node);
    }

    fn forget_old(&mut self, now: Instant) {
        while let Some(&(at, key)) = self.by_age.front()
            && (at + ECHO_TIME < now || self.by_age.len() >= MAX_REMEMBERED)
        {
            self.by_age.pop_front();
            let story = self.stories.get_mut(&key).expect("both hold each event");
            story.pop_front();
            if story.is_empty() {
                self.stories.remove(&key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn event(name: &str) -> Value {
        json!({"event": name, "txids": ["0"]})
    }

    #[test]
    fn an_event_is_told_once_for_each_time_that_it_happens() {
        let (mut echoes, now) = (Echoes::default(), Instant::now());
        let told =
            [(0, "out"), (0, "in"), (1, "out"), (0, "out"), (1, "in"), (1, "out"), (1, "in")];
        let news = told.map(|(node, name)| echoes.note(node, &event(name), now));
        assert_eq!(news, [true, true, false, true, false, false, true]);
        echoes.join(2);
        assert!(echoes.note(2, &event("out"), now));
        assert!(echoes.note(0, &event("in"), now + ECHO_TIME * 2));
        assert_eq!(echoes.stories.len(), 1);
    }

    #[test]
    fn what_follows_a_nodes_own_news_is_no_echo() {
        let (mut echoes, now) = (Echoes::default(), Instant::now());
        let told =
            [(0, "out"), (0, "in"), (1, "out again"), (1, "in"), (2, "delivered"), (2, "in")];
        let news = told.map(|(node, name)| echoes.note(node, &event(name), now));
        assert_eq!(news, [true, true, true, true, true, false]);
    }
}
