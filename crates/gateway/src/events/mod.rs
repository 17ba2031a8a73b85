//! `GET /events`: every node's events as one stream, each told once.

mod echoes;

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use axum::body::Bytes;
use ferro_chain::Txid;
use ferro_rpc::events::{EventLog, Logged, PIECE_BYTES, Pieces, missed};
use serde::Deserialize;
use serde_json::Value;

use echoes::Echoes;

/// The merged stream.
#[derive(Default)]
pub struct Events {
    pub log: EventLog<Told>,
    echoes: Mutex<Echoes>,
}

/// One event of that stream.
#[derive(Clone)]
pub struct Told {
    name: Arc<str>,
    /// The transactions that name its package. A gap has none, and concerns everyone.
    names: Arc<[Txid]>,
    /// As text it takes a fraction of the memory.
    json: Bytes,
}

impl Events {
    /// Passes on an event of the node in this place, unless another has told it.
    pub fn tell(&self, node: usize, url: &str, event: Value) {
        let mut event = comparable(event);
        let mut echoes = self.echoes();
        if echoes.note(node, &event, Instant::now()) {
            event["node"] = url.into();
            self.log.push(Told::new(&event));
        }
    }

    /// Takes an event of a node that is not heard, which only moves that node past what has been told.
    pub fn skip(&self, node: usize, event: Value) {
        self.echoes().pass(node, &comparable(event));
    }

    /// Notes that `node` has only now begun to be heard.
    pub fn join(&self, node: usize) {
        self.echoes().join(node);
    }

    pub fn tell_of_gap(&self) {
        self.log.push(Told::new(&missed("unreachable")));
    }

    fn echoes(&self) -> MutexGuard<'_, Echoes> {
        self.echoes.lock().expect("nothing panics while it holds this")
    }
}

/// Nodes get a block at different moments, and that must not make two events of one.
fn comparable(mut event: Value) -> Value {
    event.as_object_mut().map(|fields| fields.remove("ahead_of"));
    event
}

impl Told {
    fn new(event: &Value) -> Self {
        let lists = ["txids", "children"].into_iter().filter_map(|name| event[name].as_array());
        Self {
            name: event["event"].as_str().unwrap_or_default().into(),
            names: lists.flatten().filter_map(|name| Txid::deserialize(name).ok()).collect(),
            json: Bytes::copy_from_slice(event.to_string().as_bytes()),
        }
    }
}

impl Logged for Told {
    fn size_bytes(&self) -> usize {
        self.json.len() + size_of_val(&*self.names)
    }

    fn concerns(&self, txid: &Txid) -> bool {
        self.names.is_empty() || self.names.contains(txid)
    }

    fn describe(self) -> (String, Pieces) {
        let Self { name, mut json, .. } = self;
        let next = move || (!json.is_empty()).then(|| json.split_to(json.len().min(PIECE_BYTES)));
        (name.to_string(), Box::new(std::iter::from_fn(next)))
    }
}
