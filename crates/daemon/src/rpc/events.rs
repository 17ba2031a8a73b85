//! `GET /events`: what happens to saved packages, as server-sent events.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::Response;
use ferro_chain::{Tx, Txid};
use ferro_node::{Ending, Event, EventKind};
use serde::Deserialize;
use serde_json::{Value, json};

use super::Backend;
use super::json::Hex;
use super::json::refusal::Refusal;

/// The node's latest events. The main loop appends to it.
pub type EventLog = ferro_rpc::events::EventLog<Logged>;

/// An [`Event`] as the log holds it. Nearly all are of the three kinds that every payment has, and
/// these then take 24 bytes and not 72.
#[derive(Clone, Debug)]
pub enum Logged {
    Saved(Arc<[Txid]>),
    Confirmed(Arc<[Txid]>, u32),
    Ended(Arc<[Txid]>, Ending),
    Other(Arc<Event>),
}

impl From<Event> for Logged {
    fn from(event: Event) -> Self {
        match event.kind {
            EventKind::Saved { ahead_of: None } => Self::Saved(event.txids),
            EventKind::Confirmed { height } => Self::Confirmed(event.txids, height),
            EventKind::Ended(ending) => Self::Ended(event.txids, ending),
            _ => Self::Other(Arc::new(event)),
        }
    }
}

impl From<Logged> for Event {
    fn from(logged: Logged) -> Self {
        match logged {
            Logged::Saved(txids) => Self { txids, kind: EventKind::Saved { ahead_of: None } },
            Logged::Confirmed(txids, height) => {
                Self { txids, kind: EventKind::Confirmed { height } }
            }
            Logged::Ended(txids, ending) => Self { txids, kind: EventKind::Ended(ending) },
            Logged::Other(event) => Arc::unwrap_or_clone(event),
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Filter {
    /// Only packages that hold this transaction.
    txid: Option<Txid>,
}

pub(super) async fn stream(
    State(backend): State<Backend>,
    Query(filter): Query<Filter>,
    headers: HeaderMap,
) -> Response {
    backend.events.stream(&headers, backend.stopping.clone(), move |logged| {
        let event = Event::from(logged.clone());
        filter.txid.is_none_or(|txid| event.txids.contains(&txid)).then(|| describe(&event))
    })
}

fn describe(event: &Event) -> Value {
    let mut data = match &event.kind {
        EventKind::Saved { ahead_of: Some(block) } => json!({"ahead_of": block}),
        EventKind::Saved { .. }
        | EventKind::Restored
        | EventKind::Revived
        | EventKind::Delivered => {
            json!({})
        }
        EventKind::Displaced { txid, by } => json!({"txid": txid, "by": raw(by)}),
        EventKind::Waiting(None) => json!({}),
        EventKind::Waiting(Some(refusal)) => json!({"refusal": Refusal::from(&**refusal)}),
        EventKind::Confirmed { height } => json!({"height": height}),
        EventKind::Conflicted { height, by } => json!({"height": height, "by": raw(by)}),
        EventKind::Climbed { rung, ahead_of: None } => json!({"rung": rung}),
        EventKind::Climbed { rung, ahead_of } => json!({"rung": rung, "ahead_of": ahead_of}),
        EventKind::BuilderRefused(builder, refusal) => {
            json!({"builder": builder.to_string(), "refusal": Refusal::from(&**refusal)})
        }
        EventKind::Ended(ending) => json!({"reason": ending.as_str()}),
    };
    data["event"] = json!(event.kind.as_str());
    data["txids"] = json!(*event.txids);
    data
}

fn raw(txs: &[Tx]) -> Vec<Hex<&[u8]>> {
    txs.iter().map(|tx| Hex(tx.bytes())).collect()
}
