//! Telling a node's news from its echo of what another node has told.
//!
//! Each package has a story, which is what clients have lately been told of it, and each node has a
//! place in that story. An event is an echo only if the story has it after that place. Whatever a node
//! tells after news of its own is therefore news too, and so the last word is never dropped.
//!
//! A node that has yet to tell of a call that ended the package, or of a block that settled it, only has stale news
//! of it. It may die or be cut off before it takes that back.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use serde_json::Value;

/// How long after one node has told an event another's is taken for the same.
const ECHO_TIME: Duration = Duration::from_secs(10);
/// Stops a refill, or a block that confirms everything, from exhausting memory.
const MAX_REMEMBERED: usize = 1 << 18;
/// An ending may die with its node, so what blocks and ladders do is told all the same.
const VOIDED_BY_ENDING: [&str; 7] = [
    "displaced",
    "waiting",
    "restored",
    "delivered",
    "builder-refused",
    "at-risk",
    "missed-deadline",
];
/// These say that a package is open. After a block, only `revived` may be the first to.
const VOIDED_BY_BLOCK: [&str; 5] = ["saved", "displaced", "waiting", "restored", "climbed"];

/// Recent events, and which nodes are past each.
#[derive(Default)]
pub struct Echoes {
    hasher: RandomState,
    /// For each story's hash, its events, oldest first.
    stories: HashMap<u64, VecDeque<Entry>>,
    by_age: VecDeque<(Instant, u64)>,
}

struct Entry {
    hash: u64,
    /// That of its name alone.
    kind: u64,
    /// The set of nodes that are past it.
    past: u32,
    /// Those of them that have told it themselves.
    tellers: u32,
    /// Whether a call ended the package here.
    is_ending: bool,
    /// Whether a block confirmed or conflicted it here.
    is_settling: bool,
}

impl Echoes {
    /// Whether clients have yet to hear of this event.
    pub fn note(&mut self, node: usize, event: &Value, now: Instant) -> bool {
        self.forget_old(now);
        if self.pass(node, event) {
            return false;
        }
        let ((key, hash), bit) = (self.hashes(event), 1 << node);
        let mut told = self.stories.get(&self.package_hash(event)).into_iter().flatten();
        let is_stale = told.any(|entry| entry.is_ending && entry.past & bit == 0);
        if is_stale && VOIDED_BY_ENDING.iter().any(|name| event["event"] == *name) {
            return false;
        }
        let story = self.stories.entry(key).or_default();
        // One that has joined since may still lack that block. If it has it, a repeat is all that it can tell.
        let knowing =
            |last: &Entry| if event["event"] == "saved" { last.past } else { last.tellers };
        let lacks_block = story.back().is_some_and(|it| it.is_settling && knowing(it) & bit == 0);
        if lacks_block && VOIDED_BY_BLOCK.iter().any(|name| event["event"] == *name) {
            return false;
        }
        let is_settling = event["event"] == "confirmed" || event["event"] == "conflicted";
        let is_ending = event["event"] == "ended" && event["reason"] != "buried";
        let kind = self.hasher.hash_one(&event["event"]);
        story.push_back(Entry { hash, kind, past: 0, tellers: bit, is_ending, is_settling });
        story.iter_mut().for_each(|entry| entry.past |= bit);
        self.by_age.push_back((now, key));
        true
    }

    /// Moves `node` past this event if it is an echo, and returns whether it is.
    pub fn pass(&mut self, node: usize, event: &Value) -> bool {
        let ((key, hash), bit) = (self.hashes(event), 1 << node);
        let Some(story) = self.stories.get_mut(&key) else { return false };
        let place = story.iter().position(|entry| entry.hash == hash && entry.past & bit == 0);
        // Each member tells of a saving once, as it applies the entry. That can be after it has joined, or after news
        // of its own about the copy that it had parked.
        let late_saving = || {
            let last = story.iter().rposition(|entry| entry.hash == hash || entry.is_ending)?;
            let is_untold = story[last].hash == hash && story[last].tellers & bit == 0;
            (is_untold && event["event"] == "saved").then_some(last)
        };
        let Some(place) = place.or_else(late_saving) else { return false };
        story[place].tellers |= bit;
        story.range_mut(..=place).for_each(|entry| entry.past |= bit);
        true
    }

    /// The set of nodes that have told the last event on this one's package, or others of its kind just before. Their
    /// pools may differ in the rivals or the quote, and not in the state.
    pub fn last_tellers(&self, event: &Value) -> Option<u32> {
        let story = self.stories.get(&self.package_hash(event))?;
        let last = story.back()?;
        let alike = story.iter().rev().take_while(|entry| entry.kind == last.kind);
        Some(alike.fold(0, |tellers, entry| tellers | entry.tellers))
    }

    /// The hash of the event's story, and its own.
    fn hashes(&self, event: &Value) -> (u64, u64) {
        let hash = self.hasher.hash_one(event);
        match event["event"].as_str() {
            // These change no state, and nodes hear them in any order. Each is a story of its own.
            Some("delivered" | "builder-refused") => (hash, hash),
            // Members' pools may give different reasons for the same trouble.
            Some(name @ ("at-risk" | "missed-deadline")) => {
                let hash = self.hasher.hash_one((name, self.package_hash(event)));
                (hash, hash)
            }
            _ => (self.package_hash(event), hash),
        }
    }

    pub fn package_hash(&self, event: &Value) -> u64 {
        self.hasher.hash_one((event.get("children").unwrap_or(&event["txids"]), &event["account"]))
    }

    /// Notes that `node` has only now begun to be heard, so nothing that it tells is an echo yet.
    pub fn join(&mut self, node: usize) {
        self.stories.values_mut().flatten().for_each(|story| story.past |= 1 << node);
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
    fn a_node_that_joins_without_the_block_does_not_reopen_a_confirmed_package() {
        let (mut echoes, now) = (Echoes::default(), Instant::now());
        assert!(echoes.note(0, &event("confirmed"), now));
        echoes.join(2);
        let news = ["displaced", "revived", "waiting"].map(|it| echoes.note(2, &event(it), now));
        assert_eq!(news, [false, true, true]);
    }

    #[test]
    fn a_node_that_has_yet_to_hear_of_an_ending_does_not_revive_the_package() {
        let (mut echoes, now) = (Echoes::default(), Instant::now());
        let told = [(0, "ended"), (2, "displaced"), (1, "ended"), (2, "waiting")];
        let news = told.map(|(node, name)| echoes.note(node, &event(name), now));
        assert_eq!(news, [true, false, false, false]);
        assert!(!echoes.note(2, &event("builder-refused"), now));

        // It may be the first to save the package anew, without ever telling that ending.
        let told = [(2, "saved"), (0, "saved"), (2, "waiting"), (0, "restored")];
        let news = told.map(|(node, name)| echoes.note(node, &event(name), now));
        assert_eq!(news, [true, false, true, true]);
    }

    #[test]
    fn a_node_that_was_not_heard_for_a_moment_keeps_its_place() {
        let (mut echoes, now) = (Echoes::default(), Instant::now());
        assert!(echoes.note(0, &event("saved"), now) && echoes.pass(1, &event("saved")));
        assert!(!echoes.pass(1, &event("waiting")));
        let told = [(0, "confirmed"), (1, "confirmed"), (1, "saved")];
        assert_eq!(
            told.map(|(node, name)| echoes.note(node, &event(name), now)),
            [true, false, true]
        );
    }

    #[test]
    fn a_saving_is_told_once_although_members_apply_it_late() {
        let (mut echoes, now) = (Echoes::default(), Instant::now());
        assert!(echoes.note(0, &event("saved"), now));
        echoes.join(1);
        let told = [(1, "saved"), (2, "restored"), (2, "saved"), (1, "ended"), (1, "saved")];
        let news = told.map(|(node, name)| echoes.note(node, &event(name), now));
        assert_eq!(news, [false, true, false, true, true]);
    }

    #[test]
    fn an_ending_that_only_one_node_has_told_hides_no_confirmation() {
        let (mut echoes, now) = (Echoes::default(), Instant::now());
        assert!(echoes.note(0, &event("ended"), now) && echoes.note(1, &event("confirmed"), now));
    }

    #[test]
    fn a_node_that_has_not_buried_a_package_is_heard_on_it() {
        let (mut echoes, now) = (Echoes::default(), Instant::now());
        assert!(echoes.note(
            0,
            &json!({"event": "ended", "reason": "buried", "txids": ["0"]}),
            now
        ));
        assert!(echoes.note(1, &event("revived"), now) && echoes.note(1, &event("waiting"), now));
    }

    #[test]
    fn a_node_that_lacks_the_block_does_not_reopen_a_confirmed_package() {
        let (mut echoes, now) = (Echoes::default(), Instant::now());
        let told =
            [(0, "confirmed"), (1, "displaced"), (1, "saved"), (0, "revived"), (1, "waiting")];
        let news = told.map(|(node, name)| echoes.note(node, &event(name), now));
        assert_eq!(news, [true, false, false, true, true]);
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
