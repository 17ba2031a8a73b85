//! `GET /events`: every node's events as one stream, each told once.

mod echoes;
mod lone_words;

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use axum::body::Bytes;
use ferro_chain::Txid;
use ferro_rpc::events::{EventLog, Logged, PIECE_BYTES, Pieces, missed};
use serde::Deserialize;
use serde_json::Value;

use echoes::Echoes;
use lone_words::LoneWords;

/// The merged stream.
pub struct Events {
    pub log: EventLog<Told>,
    memory: Mutex<Memory>,
}

/// Which nodes have told what.
struct Memory {
    echoes: Echoes,
    lone_words: LoneWords,
}

/// One event of that stream.
#[derive(Clone)]
pub struct Told {
    name: Arc<str>,
    /// The transactions that name its package. A gap has none, and concerns everyone.
    names: Arc<[Txid]>,
    account: u32,
    /// As text it takes a fraction of the memory.
    json: Bytes,
    /// The members of its `by`, which that text lacks if there are any.
    rivals: Box<[Bytes]>,
}

impl Events {
    pub fn new(node_count: usize) -> Self {
        let memory = Memory { echoes: Echoes::default(), lone_words: LoneWords::new(node_count) };
        Self { log: EventLog::default(), memory: Mutex::new(memory) }
    }

    /// Passes on an event of the node in this place, unless another has told it. That of a node which is not heard
    /// only moves it past what has been told, unless it may take back a word of its own.
    pub fn tell(&self, node: usize, url: &str, event: Value, is_heard: bool) {
        let (mut event, mut memory) = (comparable(event), self.memory());
        if memory.note(node, &event, is_heard) {
            event["node"] = url.into();
            self.log.push(Told::new(event));
        }
    }

    /// Notes that `node` has only now begun to be heard. It may have left out what would put its own words right.
    pub fn join(&self, node: usize) {
        self.memory().echoes.join(node);
        self.doubt(1 << node);
    }

    /// Tells of a gap if this set of nodes alone has had the last word on a package.
    pub fn doubt(&self, nodes: u32) {
        if self.memory().lone_words.take_doubt(nodes) {
            self.tell_of_gap();
        }
    }

    pub fn tell_of_gap(&self) {
        self.log.push(Told::new(missed("unreachable")));
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().expect("nothing panics while it holds this")
    }
}

impl Memory {
    /// Whether clients are to hear of this event.
    fn note(&mut self, node: usize, event: &Value, is_heard: bool) -> bool {
        let package = self.echoes.package_hash(event);
        let is_news = if is_heard || self.lone_words.is_of(node, package) {
            self.echoes.note(node, event, Instant::now())
        } else {
            self.echoes.pass(node, event);
            false
        };
        if let Some(tellers) = self.echoes.last_tellers(event) {
            self.lone_words.note(package, tellers);
        }
        is_news
    }
}

/// Nodes get a block at different moments, and that must not make two events of one.
fn comparable(mut event: Value) -> Value {
    event.as_object_mut().map(|fields| fields.remove("ahead_of"));
    event
}

impl Told {
    fn new(mut event: Value) -> Self {
        let text = |json: &Value| Bytes::copy_from_slice(json.to_string().as_bytes());
        let rivals = Box::from_iter(event["by"].as_array().into_iter().flatten().map(text));
        event.as_object_mut().filter(|_| !rivals.is_empty()).map(|fields| fields.remove("by"));
        let lists = ["txids", "children"].into_iter().filter_map(|name| event[name].as_array());
        Self {
            name: event["event"].as_str().unwrap_or_default().into(),
            names: lists.flatten().filter_map(|name| Txid::deserialize(name).ok()).collect(),
            account: u32::deserialize(&event["account"]).unwrap_or(0),
            json: text(&event),
            rivals,
        }
    }
}

impl Logged for Told {
    type Shared = Bytes;

    fn shared(&mut self) -> &mut [Bytes] {
        &mut self.rivals
    }

    fn shared_bytes(rival: &Bytes) -> usize {
        rival.len()
    }

    fn size_bytes(&self) -> usize {
        self.json.len() + size_of_val(&*self.names) + size_of_val(&*self.rivals)
    }

    fn concerns(&self, txid: &Txid) -> bool {
        self.names.is_empty() || self.names.contains(txid)
    }

    fn account(&self) -> Option<u32> {
        (!self.names.is_empty()).then_some(self.account)
    }

    fn describe(self) -> (String, Pieces) {
        let (Self { name, mut json, rivals, .. }, mut texts) = (self, Vec::new());
        for rival in rivals {
            texts.extend([Bytes::from(if texts.is_empty() { r#"{"by":["# } else { "," }), rival]);
        }
        if !texts.is_empty() {
            texts.push(Bytes::from("],"));
            json = json.slice(1..);
        }
        let pieces = texts.into_iter().chain([json]).flat_map(|mut text| {
            std::iter::from_fn(move || {
                (!text.is_empty()).then(|| text.split_to(text.len().min(PIECE_BYTES)))
            })
        });
        (name.to_string(), Box::new(pieces))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// What a group of three has told: who, which event, and whether that node was heard. Returns which were passed on.
    fn tell<const N: usize>(events: &Events, told: [(usize, &str, bool); N]) -> [bool; N] {
        told.map(|(node, name, is_heard)| {
            events.memory().note(node, &json!({"event": name, "txids": ["0"]}), is_heard)
        })
    }

    #[test]
    fn a_node_that_is_no_longer_heard_takes_back_only_its_own_word() {
        let events = Events::new(3);
        assert_eq!(tell(&events, [(0, "saved", true), (1, "saved", true)]), [true, false]);
        assert_eq!(tell(&events, [(1, "displaced", false), (2, "displaced", true)]), [false, true]);
        assert_eq!(tell(&events, [(1, "waiting", false), (2, "restored", false)]), [false, true]);
        assert_eq!(tell(&events, [(0, "confirmed", true), (2, "revived", false)]), [true, false]);
    }

    #[test]
    fn a_word_is_doubted_once_if_only_silent_nodes_have_told_it() {
        let events = Events::new(3);
        let doubts = |nodes| events.memory().lone_words.take_doubt(nodes);
        tell(&events, [(0, "saved", true), (1, "saved", true)]);
        assert!(!doubts(0b001) && !doubts(0b011));
        tell(&events, [(2, "displaced", true)]);
        assert_eq!([0b011, 0b100, 0b100].map(doubts), [false, true, false]);
    }
}
