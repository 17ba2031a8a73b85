//! Takes a client's request apart, has its calls carried out in order, and puts the reply together.

use std::io::Write;
use std::iter::Peekable;
use std::vec;

use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use ferro_rpc::auth::{Pass, Role};
use ferro_rpc::envelope::{Body, Replies};
use ferro_rpc::error::{Code, RpcError};
use ferro_rpc::limit::may_go_on;
use ferro_rpc::methods::Class;
use ferro_rpc::params::Signature;
use ferro_rpc::requests::Upload;
use tokio::time::Instant;

use crate::call::{Call, Outcome, raw};
use crate::shared::Gateway;
use crate::{changes, reads, report};

/// Neighbouring changes in a client's batch go to the leader together, and share a sync there.
const CHANGES_AT_ONCE: usize = 256;
/// Neighbouring reads go to one member together, and share a read index.
const READS_AT_ONCE: usize = 64;
/// Calls that go together take no more than this, so that a verdict is as quick for large ones as for small.
const BYTES_AT_ONCE: usize = 1 << 20;

/// Answers a `POST /`. Each call sees the effects of those before it.
pub async fn answer(gateway: &Gateway, role: Role, request: Request) -> Response {
    let caller = (role, request.extensions().get::<Pass>().and_then(|pass| pass.account));
    let requests = gateway.requests.lock().expect("a panic ends the process").clone();
    let Upload { body, room, elements } = match requests.read(request, role).await {
        Ok(read) => read,
        Err(rejection) => return rejection.into_response(),
    };
    let (is_long, budget) = (room.is_some() || elements.is_some(), gateway.budget.for_role(role));
    let decode = move || {
        let Body { is_batch, calls } = Body::parse(&body);
        let (envelopes, requests): (_, Vec<_>) = calls.into_iter().unzip();
        let calls =
            Vec::from_iter(requests.into_iter().map(|request| Call::admit(request?, caller)));
        (Replies::new(is_batch, envelopes, &budget).keeping(elements), calls)
    };
    let (mut replies, calls) = match is_long {
        true => tokio::task::spawn_blocking(decode).await.expect("a panic ends the process"),
        false => decode(),
    };
    let (mut calls, mut waiting_since) = (calls.into_iter().peekable(), None);
    let mut leave_to_run = Ok(());
    while let Some(first) = calls.next() {
        let first = leave_to_run.and(replies.check_room(0)).and(first);
        let are_changes = first.as_ref().is_ok_and(Call::is_change);
        let outcomes = match first {
            Ok(first) => carry_out(gateway, &take_run(first, &mut calls), &mut waiting_since).await,
            Err(error) => vec![Err(error)],
        };
        for outcome in outcomes {
            replies.push(|json| {
                let written = json.write_all(outcome?.get().as_bytes());
                written.map_err(|why| Code::Misc.because(why.to_string()))?;
                if are_changes { Ok(()) } else { json.check_answer() }
            });
        }
        // Calls that fail at once wait for nothing, and would keep the thread from other clients.
        tokio::task::consume_budget().await;
        leave_to_run = may_go_on();
    }
    let (status, json) = replies.finish();
    (status, [(CONTENT_TYPE, "application/json")], json).into_response()
}

/// `waiting_since` is since when the request's changes have had no verdict, if its last ones got none.
async fn carry_out(
    gateway: &Gateway,
    calls: &[Call],
    waiting_since: &mut Option<Instant>,
) -> Vec<Outcome> {
    let group = &gateway.group;
    match calls[0].class {
        Class::Rescue | Class::Payment | Class::Change => {
            let outcomes = changes::make(group, calls, waiting_since).await;
            outcomes.iter().for_each(|outcome| gateway.count_change(outcome));
            outcomes
        }
        Class::Status => reads::statuses(group, calls).await,
        Class::Exact if calls[0].method == "listaccounts" => {
            vec![list_accounts(gateway, &calls[0]).await]
        }
        Class::Exact => reads::exact(group, calls).await,
        Class::Plain => reads::plain(group, calls).await,
        Class::Template => vec![reads::template(group, &calls[0]).await],
        Class::BlockWait => vec![reads::next_block(group, &calls[0]).await],
        Class::Building => vec![reads::build(group, &calls[0]).await],
        Class::Local => vec![answer_locally(gateway, &calls[0]).await],
    }
}

/// The nodes have the totals, and the gateway the names.
async fn list_accounts(gateway: &Gateway, call: &Call) -> Outcome {
    let json = reads::exact(&gateway.group, std::slice::from_ref(call)).await.remove(0)?;
    let Some(accounts) = &gateway.accounts else { return Ok(json) };
    let listing =
        serde_json::from_str(json.get()).map_err(|why| Code::Internal.because(why.to_string()))?;
    Ok(raw(&accounts.complete(listing, call.role.viewer(call.account))))
}

async fn answer_locally(gateway: &Gateway, call: &Call) -> Outcome {
    let takes_nothing = |name| Signature { name, params: &[] }.line_up(call.params.as_deref());
    match call.method.as_str() {
        "getstatus" => {
            takes_nothing("getstatus")?;
            Ok(raw(&report::status(gateway, call.role).await))
        }
        "stop" => {
            takes_nothing("stop")?;
            gateway.stopping.cancel();
            Ok(raw(&"ferro gateway stopping"))
        }
        method => {
            let advice = format!("`{method}` concerns one node; call that node, not a gateway");
            Err(Code::Misc.because(advice))
        }
    }
}

/// `first`, with as many of the calls behind it as are alike and fit.
fn take_run(first: Call, rest: &mut Peekable<vec::IntoIter<Result<Call, RpcError>>>) -> Vec<Call> {
    let (class, most) = company(&first);
    // A bump ends an armed record only if it is sent once the gateway knows of that record's entry.
    let arms = first.is_arming();
    let is_alike = |call: &Call| company(call) == (class, most) && call.is_arming() == arms;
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

/// The class of the neighbours with which `call` is carried out, and how many go together at most.
fn company(call: &Call) -> (Class, usize) {
    match call.class {
        _ if call.is_change() => (Class::Change, CHANGES_AT_ONCE),
        Class::Status | Class::Exact | Class::Plain if !call.may_be_large => {
            (call.class, READS_AT_ONCE)
        }
        class => (class, 1),
    }
}
