//! The gateway's routes, and which part carries out each call.

use std::io::Write;
use std::iter;
use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{Query, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use ferro_rpc::envelope::{self, Body, Replies};
use ferro_rpc::error::{Code, RpcError};
use ferro_rpc::events::Filter;
use ferro_rpc::requests::{MAX_REQUEST_BYTES, Requests};
use ferro_rpc::room::may_go_on;
use serde_json::Value;
use serde_json::value::to_raw_value;
use tokio_util::sync::CancellationToken;

use crate::events::Events;
use crate::nodes::{Call, Nodes, Outcome};
use crate::reads::Reader;
use crate::report::{self, Changes};
use crate::stamps::Stamps;
use crate::writes::Writer;
use crate::{denials, paging, polls, status};

/// Neighbouring changes in a client's batch go to the nodes together, and share a sync there.
const CHANGES_AT_ONCE: usize = 256;
/// Neighbouring reads go to one node together.
const READS_AT_ONCE: usize = 16;

/// Which part carries out a call. Neighbours of one kind are carried out together.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// A change that a node judges by its tip, or one that it only saves.
    Change {
        is_judged: bool,
    },
    Status,
    Read,
    /// One whose answer can take many megabytes.
    LargeRead,
    Other,
}

impl Kind {
    fn of(call: &Call) -> Self {
        match call.method.as_str() {
            method if Writer::takes(method) => Self::Change { is_judged: call.is_judged() },
            "getpackagestatus" => Self::Status,
            "getblocktemplate" | "listpackages" => Self::Other,
            "getblock" | "getrawmempool" | "gettxspendingprevout" => Self::LargeRead,
            method if Reader::takes(method) => Self::Read,
            _ => Self::Other,
        }
    }

    fn most_at_once(self) -> usize {
        match self {
            Self::Change { .. } => CHANGES_AT_ONCE,
            Self::Status | Self::Read => READS_AT_ONCE,
            Self::LargeRead | Self::Other => 1,
        }
    }
}

pub struct Gateway {
    writer: Writer,
    reader: Reader,
    events: Arc<Events>,
    changes: Changes,
    requests: Requests,
    stopping: CancellationToken,
}

pub fn gateway(
    nodes: Nodes,
    stamps: Arc<Stamps>,
    events: Arc<Events>,
    stopping: CancellationToken,
) -> Arc<Gateway> {
    Arc::new(Gateway {
        writer: Writer { nodes: nodes.clone(), stamps },
        reader: Reader::new(nodes),
        events,
        changes: Changes::new(),
        requests: Requests::new(MAX_REQUEST_BYTES),
        stopping,
    })
}

pub fn routes(gateway: Arc<Gateway>) -> Router {
    Router::new()
        .route("/events", get(stream))
        .route("/health", get(health))
        .route("/metrics", get(metrics))
        .with_state(gateway)
}

pub async fn call(gateway: Arc<Gateway>, request: Request) -> Response {
    let (bytes, _room) = match gateway.requests.read(request).await {
        Ok(read) => read,
        Err(rejection) => return rejection.into_response(),
    };
    let Body { is_batch, calls: parsed } = Body::parse(&bytes);
    let (envelopes, requests): (_, Vec<_>) = parsed.into_iter().unzip();
    let mut replies = Replies::new(is_batch, envelopes, gateway.reader.nodes.budget());
    let into_call = |it: envelope::Request| Call {
        method: it.method.into_owned(),
        params: it.params.map(ToOwned::to_owned),
    };
    let mut calls =
        requests.into_iter().map(|it| it.map(into_call)).collect::<Vec<_>>().into_iter().peekable();
    let mut leave_to_run = Ok(());
    // Each call sees the effects of those before it.
    while let Some(first) = calls.next() {
        let outcomes = match leave_to_run.and(replies.check_room(0)).and(first) {
            Ok(first) => {
                let kind = Kind::of(&first);
                let is_alike =
                    |it: &Result<Call, _>| it.as_ref().is_ok_and(|it| Kind::of(it) == kind);
                let rest = iter::from_fn(|| calls.next_if(is_alike)?.ok());
                let run: Vec<_> = iter::once(first).chain(rest).take(kind.most_at_once()).collect();
                gateway.carry_out(kind, &run).await
            }
            Err(error) => vec![Err(error)],
        };
        for outcome in outcomes {
            replies.push(|json| {
                let written = json.write_all(outcome?.get().as_bytes());
                written.map_err(|why| Code::Misc.because(why.to_string()))
            });
        }
        leave_to_run = may_go_on();
    }
    let (status, json) = replies.finish();
    (status, [(CONTENT_TYPE, "application/json")], Bytes::from_owner(json)).into_response()
}

impl Gateway {
    async fn carry_out(&self, kind: Kind, calls: &[Call]) -> Vec<Outcome> {
        match kind {
            Kind::Change { .. } => {
                let outcomes = self.writer.write(calls).await;
                outcomes.iter().for_each(|it| self.changes.record(it));
                outcomes
            }
            Kind::Status => status::read(&self.reader.nodes, calls).await,
            Kind::Read | Kind::LargeRead => denials::read(&self.reader, calls).await,
            Kind::Other => vec![self.answer(&calls[0]).await],
        }
    }

    async fn answer(&self, call: &Call) -> Outcome {
        match call.method.as_str() {
            "waitfornewblock" => polls::wait_for_block(&self.reader.nodes, call).await,
            "getblocktemplate" => polls::template(&self.reader, call).await,
            "listpackages" => paging::list(&self.reader, call).await,
            "submitblock" | "generatetoaddress" | "generateblock" => self.reader.build(call).await,
            "stop" => {
                self.stopping.cancel();
                Ok(to_raw_value("ferro gateway stopping").expect("text is JSON"))
            }
            method => Err(not_served(method)),
        }
    }
}

fn not_served(method: &str) -> RpcError {
    if ferro_daemon::rpc::method_names().any(|known| known == method) {
        return Code::Misc
            .because(format!("`{method}` concerns one node; call that node, not a gateway"));
    }
    Code::MethodNotFound.because("Method not found")
}

async fn stream(
    State(gateway): State<Arc<Gateway>>,
    Query(filter): Query<Filter>,
    headers: HeaderMap,
) -> Response {
    gateway.events.log.stream(&headers, filter, gateway.stopping.clone())
}

async fn health(State(gateway): State<Arc<Gateway>>) -> (StatusCode, Json<Value>) {
    let (code, report) = report::health(&gateway.reader.nodes);
    (code, Json(report))
}

async fn metrics(State(gateway): State<Arc<Gateway>>) -> Response {
    match report::metrics(&gateway.reader.nodes, &gateway.changes) {
        Ok(text) => ([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text).into_response(),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()).into_response(),
    }
}
