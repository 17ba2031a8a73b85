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
    /// The members of its `by`, which that text lacks if there are any.
    rivals: Box<[Bytes]>,
}

impl Events {
    /// Passes on an event of the node in this place, unless another has told it.
    pub fn tell(&self, node: usize, url: &str, event: Value) {
        let mut event = comparable(event);
        let mut echoes = self.echoes();
        if echoes.note(node, &event, Instant::now()) {
            event["node"] = url.into();
            self.log.push(Told::new(event));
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
        self.log.push(Told::new(missed("unreachable")));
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
    fn new(mut event: Value) -> Self {
        let text = |json: &Value| Bytes::copy_from_slice(json.to_string().as_bytes());
        let rivals = Box::from_iter(event["by"].as_array().into_iter().flatten().map(text));
        event.as_object_mut().filter(|_| !rivals.is_empty()).map(|fields| fields.remove("by"));
        let lists = ["txids", "children"].into_iter().filter_map(|name| event[name].as_array());
        Self {
            name: event["event"].as_str().unwrap_or_default().into(),
            names: lists.flatten().filter_map(|name| Txid::deserialize(name).ok()).collect(),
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
