//! `GET /events`: what happens to saved packages, as server-sent events.

use std::hash::{Hash, Hasher};
use std::iter::once;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::Response;
use ferro_chain::{Tx, Txid};
use ferro_node::{Call, Ending, Event, EventKind, Label, Submitter};
use ferro_rpc::auth::Pass;
use ferro_rpc::events::{self, Filter, PIECE_BYTES, Pieces, whole};
use futures_util::StreamExt;
use serde_json::{Value, json};

use super::Backend;
use super::json::refusal::Refusal;
use super::json::spend::Spend;

/// An open stream tells the node this often that it [listens](Call::Listen).
const REMINDERS_APART: Duration = Duration::from_secs(120);

/// The node's latest events. The main loop appends to it.
pub type EventLog = events::EventLog<Logged>;

/// An [`Event`] as the log holds it. Nearly all are of the three kinds that every payment has, and
/// these then take 24 bytes and not 88.
#[derive(Clone, Debug)]
pub enum Logged {
    Saved(Arc<[Txid]>),
    Confirmed(Arc<[Txid]>, u32),
    Ended(Arc<[Txid]>, Ending),
    Other(Arc<Event>),
    /// An event that has been parted from its rivals, and those.
    Contested(Arc<(Event, Vec<Rival>)>),
}

/// A transaction in an event's `by`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rival(Tx);

impl Hash for Rival {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.wtxid().hash(state);
    }
}

impl From<Event> for Logged {
    fn from(mut event: Event) -> Self {
        match event.kind {
            EventKind::Displaced { ref mut by, .. } | EventKind::Conflicted { ref mut by, .. } => {
                let rivals = std::mem::take(by).into_iter().map(Rival).collect();
                Self::Contested(Arc::new((event, rivals)))
            }
            _ if event.children.is_some() || event.owner != Submitter::WALLET => {
                Self::Other(Arc::new(event))
            }
            EventKind::Saved { ahead_of: None } => Self::Saved(event.txids),
            EventKind::Confirmed { height } => Self::Confirmed(event.txids, height),
            EventKind::Ended(ending) => Self::Ended(event.txids, ending),
            _ => Self::Other(Arc::new(event)),
        }
    }
}

impl events::Logged for Logged {
    type Shared = Rival;

    fn shared(&mut self) -> &mut [Rival] {
        if let Self::Contested(event) = self { &mut Arc::make_mut(event).1 } else { &mut [] }
    }

    fn shared_bytes(rival: &Rival) -> usize {
        rival.0.allocated_bytes()
    }

    fn size_bytes(&self) -> usize {
        let own_bytes = match self {
            Self::Other(event) => event.kind.rivals().iter().map(Tx::allocated_bytes).sum(),
            Self::Contested(event) => size_of_val(&*event.1),
            _ => 0,
        };
        self.names().count() * size_of::<Txid>() + own_bytes
    }

    fn concerns(&self, txid: &Txid) -> bool {
        self.names().any(|name| name == txid)
    }

    fn account(&self) -> Option<u32> {
        let named = match self {
            Self::Other(event) => event.owner.account(),
            Self::Contested(event) => event.0.owner.account(),
            _ => None,
        };
        Some(named.unwrap_or(0))
    }

    fn describe(self) -> (String, Pieces) {
        let plain =
            |txids, kind| Arc::new(Event { txids, children: None, owner: Submitter::WALLET, kind });
        let event = match self {
            Self::Saved(txids) => plain(txids, EventKind::Saved { ahead_of: None }),
            Self::Confirmed(txids, height) => plain(txids, EventKind::Confirmed { height }),
            Self::Ended(txids, ending) => plain(txids, EventKind::Ended(ending)),
            Self::Other(event) => event,
            Self::Contested(event) => return with_rivals(&event.0, event.1.clone()),
        };
        let (name, data) = (event.kind.as_str().to_owned(), all_but_rivals(&event).to_string());
        if let (EventKind::Spend(_), [tx]) = (&event.kind, event.kind.rivals()) {
            let pieces = whole(r#"{"spendingtx":""#.into()).chain(in_hex(tx.clone()));
            return (name, Box::new(pieces.chain(whole(format!("\",{}", &data[1..])))));
        }
        (name, whole(data))
    }
}

fn with_rivals(event: &Event, rivals: Vec<Rival>) -> (String, Pieces) {
    let rivals = rivals.into_iter().enumerate().flat_map(|(at, Rival(tx))| {
        let opening = Bytes::from_static(if at == 0 { b"\"" } else { b",\"" });
        once(opening).chain(in_hex(tx)).chain(once(Bytes::from_static(b"\"")))
    });
    let rest = whole(format!("],{}", &all_but_rivals(event).to_string()[1..]));
    let pieces = whole(r#"{"by":["#.into()).chain(rivals).chain(rest);
    (event.kind.as_str().to_owned(), Box::new(pieces))
}

impl Logged {
    fn names(&self) -> impl Iterator<Item = &Txid> {
        let (txids, children) = match self {
            Self::Saved(txids) | Self::Confirmed(txids, _) | Self::Ended(txids, _) => (txids, None),
            Self::Other(event) => (&event.txids, event.children.as_deref()),
            Self::Contested(event) => (&event.0.txids, event.0.children.as_deref()),
        };
        txids.iter().chain(children.unwrap_or_default())
    }
}

pub(super) async fn stream(
    State(backend): State<Backend>,
    Extension(pass): Extension<Pass>,
    Query(filter): Query<Filter>,
    headers: HeaderMap,
) -> Response {
    let response =
        backend.events.stream(&headers, filter.for_client(pass), backend.stopping.clone());
    let remind = async move {
        while backend.node.call(Call::Listen).await.is_ok() {
            tokio::time::sleep(REMINDERS_APART).await;
        }
        std::future::pending::<()>().await
    };
    response.map(|body| Body::from_stream(body.into_data_stream().take_until(remind)))
}

fn all_but_rivals(event: &Event) -> Value {
    let mut data = match &event.kind {
        EventKind::Saved { ahead_of: Some(block) } => json!({"ahead_of": block}),
        EventKind::Saved { .. }
        | EventKind::Restored
        | EventKind::Revived
        | EventKind::Delivered => {
            json!({})
        }
        EventKind::Displaced { txid, .. } => json!({"txid": txid}),
        EventKind::Waiting(None) => json!({}),
        EventKind::Waiting(Some(refusal)) => json!({"refusal": Refusal::from(&**refusal)}),
        EventKind::Unknown { missing } => json!({"missing": missing}),
        EventKind::Confirmed { height } | EventKind::Conflicted { height, .. } => {
            json!({"height": height})
        }
        EventKind::Climbed { rung, ahead_of: None } => json!({"rung": rung}),
        EventKind::Climbed { rung, ahead_of } => json!({"rung": rung, "ahead_of": ahead_of}),
        EventKind::BuilderRefused(builder, refusal) => {
            json!({"builder": builder.to_string(), "refusal": Refusal::from(&**refusal)})
        }
        EventKind::AtRisk(warning) | EventKind::MissedDeadline(warning) => json!({
            "label": warning.label.as_ref().map(Label::as_str),
            "reason": warning.hazard.as_str(),
            "deadline_height": warning.deadline_height,
        }),
        EventKind::Ended(ending) => json!({"reason": ending.as_str()}),
        EventKind::Spend(spend) => {
            let mut data = json!(Spend::new(spend, false));
            data["state"] = json!(spend.state.as_str());
            data
        }
    };
    data["event"] = json!(event.kind.as_str());
    data["txids"] = json!(*event.txids);
    if let Some(id) = event.owner.account() {
        data["account"] = json!(id);
    }
    if let Some(children) = &event.children {
        data["children"] = json!(**children);
    }
    data
}

/// A stranger chooses how large a rival is, and every listener needs its text.
fn in_hex(tx: Tx) -> impl Iterator<Item = Bytes> {
    (0..tx.bytes().len()).step_by(PIECE_BYTES / 2).map(move |start| {
        let rest = &tx.bytes()[start..];
        faster_hex::hex_string(&rest[..rest.len().min(PIECE_BYTES / 2)]).into()
    })
}
