//! Takes a client's request apart, has its calls carried out in order, and puts the reply together.

use std::io::Write;
use std::iter::Peekable;
use std::sync::{Arc, Mutex};
use std::vec;

use axum::body::Bytes;
use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use ferro_rpc::auth::Role;
use ferro_rpc::envelope::{self, Body, Replies};
use ferro_rpc::error::{Code, RpcError};
use ferro_rpc::requests::{MAX_REQUEST_BYTES, Requests};
use ferro_rpc::room::may_go_on;
use ferro_rpc::text::Budget;
use prometheus::{IntCounterVec, Opts};
use tokio_util::sync::CancellationToken;

use crate::call::{Call, Outcome, raw};

/// Calls that go together take no more than this, so that a verdict is as quick for large ones as for small.
const BYTES_AT_ONCE: usize = 1 << 20;

/// What carries calls out.
pub trait Carrier: Sync {
    /// Neighbours in a batch that are of one kind are carried out together.
    type Kind: Copy + PartialEq + Send;
    /// What it remembers from one part of a request to the next.
    type Memory: Default + Send;

    /// The call's kind, and how many of those go together at most. `None` if it concerns one node.
    fn kind_of(call: &Call) -> Option<(Self::Kind, usize)>;

    fn carry_out(
        &self,
        kind: Self::Kind,
        calls: &[Call],
        memory: &mut Self::Memory,
    ) -> impl Future<Output = Vec<Outcome>> + Send;
}

/// The side of the gateway that faces clients.
pub struct Front {
    requests: Mutex<Arc<Requests>>,
    /// For the replies that come from the nodes, and those that go to clients.
    pub budget: Budget,
    /// What clients were told of their changes.
    pub changes: IntCounterVec,
    pub stopping: CancellationToken,
}

impl Front {
    pub fn new(stopping: CancellationToken) -> Self {
        let help =
            "Submissions, abandonments and imports, by whether the client got a clear answer.";
        let changes =
            IntCounterVec::new(Opts::new("ferro_gateway_changes_total", help), &["result"]);
        let changes = changes.expect("valid names");
        // A series that starts at zero lets an alert see its first increase.
        for result in ["answered", "in_doubt", "unsent"] {
            changes.with_label_values(&[result]);
        }
        let requests = Mutex::new(Arc::new(Requests::new(MAX_REQUEST_BYTES)));
        Self { requests, budget: Budget::default(), changes, stopping }
    }

    /// A node takes requests of this length, as a builder does for `submitblock`.
    pub fn allow_requests_of(&self, bytes: usize) {
        let mut requests = self.requests.lock().expect("a panic ends the process");
        if bytes > requests.limit_bytes() {
            *requests = Arc::new(Requests::new(bytes));
        }
    }

    pub fn count_change(&self, outcome: &Outcome) {
        let result = match outcome.as_ref().err().map(|error| error.code) {
            Some(Code::Database) => "in_doubt",
            Some(Code::NotReady) => "unsent",
            _ => "answered",
        };
        self.changes.with_label_values(&[result]).inc();
    }

    /// Answers a `POST /`. Each call sees the effects of those before it.
    pub async fn answer<C: Carrier>(&self, carrier: &C, role: Role, request: Request) -> Response {
        let requests = self.requests.lock().expect("a panic ends the process").clone();
        let (bytes, _room) = match requests.read(request).await {
            Ok(read) => read,
            Err(rejection) => return rejection.into_response(),
        };
        let Body { is_batch, calls } = Body::parse(&bytes);
        let (envelopes, requests): (_, Vec<_>) = calls.into_iter().unzip();
        let mut replies = Replies::new(is_batch, envelopes, &self.budget);
        let calls = Vec::from_iter(requests.into_iter().map(|request| admit(request?, role)));
        let (mut calls, mut memory) = (calls.into_iter().peekable(), C::Memory::default());
        let mut leave_to_run = Ok(());
        while let Some(first) = calls.next() {
            let first = leave_to_run.and(replies.check_room(0)).and(first);
            let outcomes = match first.map(|first| (C::kind_of(&first), first)) {
                Ok((Some((kind, most)), first)) => {
                    let run = take_run(first, &mut calls, most, |call| {
                        C::kind_of(call) == Some((kind, most))
                    });
                    carrier.carry_out(kind, &run, &mut memory).await
                }
                Ok((None, first)) => vec![self.answer_alone(&first.method)],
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

    fn answer_alone(&self, method: &str) -> Outcome {
        if method == "stop" {
            self.stopping.cancel();
            return Ok(raw(&"ferro gateway stopping"));
        }
        Err(Code::Misc
            .because(format!("`{method}` concerns one node; call that node, not a gateway")))
    }
}

/// `first`, with as many of the calls behind it as are alike and fit.
fn take_run(
    first: Call,
    rest: &mut Peekable<vec::IntoIter<Result<Call, RpcError>>>,
    most: usize,
    is_alike: impl Fn(&Call) -> bool,
) -> Vec<Call> {
    let (mut bytes, mut run) = (first.size_bytes(), vec![first]);
    let fits =
        |call: &Call, bytes: usize| is_alike(call) && bytes + call.size_bytes() <= BYTES_AT_ONCE;
    while run.len() < most
        && let Some(Ok(call)) =
            rest.next_if(|call| call.as_ref().is_ok_and(|call| fits(call, bytes)))
    {
        bytes += call.size_bytes();
        run.push(call);
    }
    run
}

fn admit(request: envelope::Request, role: Role) -> Result<Call, RpcError> {
    let access = ferro_daemon::rpc::access(&request.method);
    let access = access.ok_or_else(|| Code::MethodNotFound.because("Method not found"))?;
    role.require(access, &request.method)?;
    let params = request.params.map(ToOwned::to_owned);
    Ok(Call { method: request.method.into_owned(), params, role })
}
