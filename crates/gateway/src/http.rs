//! The gateway's routes, and which part carries out each call.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use ferro_rpc::events::Filter;
use serde_json::Value;

use crate::events::Events;
use crate::front::{Carrier, Front};
use crate::nodes::{Call, Nodes, Outcome};
use crate::reads::Reader;
use crate::stamps::Stamps;
use crate::writes::Writer;
use crate::{denials, paging, polls, report, status};

/// Neighbouring changes in a client's batch go to the nodes together, and share a sync there.
const CHANGES_AT_ONCE: usize = 256;
/// Neighbouring reads go to one node together.
const READS_AT_ONCE: usize = 16;

/// Which part carries out a call. Neighbours of one kind are carried out together.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// A change that a node judges by its tip, or one that it only saves.
    Change {
        is_judged: bool,
    },
    Status,
    Read,
    Other,
}

pub struct Gateway {
    writer: Writer,
    reader: Reader,
    events: Arc<Events>,
    pub front: Arc<Front>,
}

pub fn gateway(
    nodes: Nodes,
    stamps: Arc<Stamps>,
    events: Arc<Events>,
    front: Arc<Front>,
) -> Arc<Gateway> {
    let writer = Writer { nodes: nodes.clone(), stamps };
    Arc::new(Gateway { writer, reader: Reader::new(nodes), events, front })
}

pub fn routes(gateway: Arc<Gateway>) -> Router {
    Router::new()
        .route("/events", get(stream))
        .route("/health", get(health))
        .route("/metrics", get(metrics))
        .with_state(gateway)
}

impl Carrier for Gateway {
    type Kind = Kind;
    type Memory = ();

    fn kind_of(call: &Call) -> Option<(Kind, usize)> {
        Some(match call.method.as_str() {
            _ if call.is_change() => {
                (Kind::Change { is_judged: call.is_judged() }, CHANGES_AT_ONCE)
            }
            "getpackagestatus" => (Kind::Status, READS_AT_ONCE),
            "getblocktemplate" | "listpackages" | "waitfornewblock" => (Kind::Other, 1),
            "submitblock" | "generatetoaddress" | "generateblock" => (Kind::Other, 1),
            _ if call.may_be_large() => (Kind::Read, 1),
            method if Reader::takes(method) => (Kind::Read, READS_AT_ONCE),
            _ => return None,
        })
    }

    async fn carry_out(&self, kind: Kind, calls: &[Call], (): &mut ()) -> Vec<Outcome> {
        match kind {
            Kind::Change { .. } => {
                let outcomes = self.writer.write(calls).await;
                outcomes.iter().for_each(|it| self.front.count_change(it));
                outcomes
            }
            Kind::Status => status::read(&self.reader.nodes, calls).await,
            Kind::Read => denials::read(&self.reader, calls).await,
            Kind::Other => vec![self.answer(&calls[0]).await],
        }
    }
}

impl Gateway {
    async fn answer(&self, call: &Call) -> Outcome {
        match call.method.as_str() {
            "waitfornewblock" => polls::wait_for_block(&self.reader.nodes, call).await,
            "getblocktemplate" => polls::template(&self.reader, call).await,
            "listpackages" => paging::list(&self.reader, call).await,
            _ => self.reader.build(call).await,
        }
    }
}

async fn stream(
    State(gateway): State<Arc<Gateway>>,
    Query(filter): Query<Filter>,
    headers: HeaderMap,
) -> Response {
    gateway.events.log.stream(&headers, filter, gateway.front.stopping.clone())
}

async fn health(State(gateway): State<Arc<Gateway>>) -> (StatusCode, Json<Value>) {
    let (code, report) = report::health(&gateway.reader.nodes);
    (code, Json(report))
}

async fn metrics(State(gateway): State<Arc<Gateway>>) -> Response {
    match report::metrics(&gateway.reader.nodes, &gateway.front.changes) {
        Ok(text) => ([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text).into_response(),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()).into_response(),
    }
}
