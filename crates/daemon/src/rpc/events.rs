//! `GET /events`: what happens to saved packages, as server-sent events.

use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::Response;
use ferro_chain::{Tx, Txid};
use ferro_node::{Event, EventKind};
use serde::Deserialize;
use serde_json::{Value, json};

use super::Backend;
use super::json::Hex;
use super::json::refusal::Refusal;

/// The node's latest events. The main loop appends to it.
pub type EventLog = ferro_rpc::events::EventLog<Event>;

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
    backend.events.stream(&headers, backend.stopping.clone(), move |event| {
        filter.txid.is_none_or(|txid| event.txids.contains(&txid)).then(|| describe(event))
    })
}

fn describe(event: &Event) -> Value {
    let mut data = match &event.kind {
        EventKind::Saved | EventKind::Restored | EventKind::Revived | EventKind::Delivered => {
            json!({})
        }
        EventKind::Displaced { txid, by } => json!({"txid": txid, "by": raw(by)}),
        EventKind::Waiting(refusal) => json!({"refusal": Refusal::from(&**refusal)}),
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
