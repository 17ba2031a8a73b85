//! Runs the calls of one HTTP request, as if one after another.
//!
//! Neighbouring reads share a trip to the main loop. Neighbouring submissions are handed over
//! together, so that they share a sync; the node decides them in order.
//! A change of kind is a barrier, so a read sees every submission before it and none after it.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use axum::http::StatusCode;
use ferro_chain::Tx;
use ferro_node::{BatchId, Call};
use ferro_rpc::auth::Role;
use ferro_rpc::limit::{Permit, may_go_on};
use ferro_rpc::requests::Upload;
use ferro_rpc::route::{Route, Setback};
use ferro_rpc::text::Budget;

use super::Backend;
use super::admission::Lane;
use super::args::Args;
use super::envelope::{Body, Replies, Request};
use super::error::{Code, RpcError};
use super::member::{MemberRequest, error_of};
use super::methods::table;
use super::plan::{Cost, Finish, Outcome, Plan, Read};
use super::reply::{PartialReply, Reply, on_worker};
use super::turns::{Errand, Turns};
use crate::handle::Haste;
use crate::stages::{self, Stage};

/// A larger body is decoded on a worker thread, so that it holds up no other connection.
const INLINE_BODY_BYTES: usize = 128 << 10;
/// Stops a long batch from keeping the main loop to itself: other clients get a turn this often.
const CALLS_PER_TRIP: usize = 256;
/// A trip also ends once its reads have copied this many items, which wait in memory to be written.
const ITEMS_PER_TRIP: usize = 1_024;
/// Or once they have spent this much on saved records, which is a few milliseconds.
const EFFORT_PER_TRIP: u64 = 32_768;
/// No read copies more than a cluster. Any other items share the node's memory, or that of the request.
const MOST_COPIED_ITEMS: usize = 64;
/// A request's reads take a further place for each of these, since its lists take as long to look up.
const BYTES_PER_PLACE: usize = 1 << 10;
/// A trip's answers are written on a worker thread if they have more items than this. A rescue may
/// wait for so many of every other connection.
const INLINE_ITEMS: usize = 64;

/// Counts the runs of submissions that were handed over together, to name each.
static BATCHES: AtomicU64 = AtomicU64::new(0);

/// What a request's head says of all its calls.
#[derive(Clone)]
pub(super) struct Head {
    pub role: Role,
    /// Present if that is a named account.
    pub account: Option<ferro_rpc::accounts::Account>,
    /// Absent if a wallet calls directly.
    pub route: Option<Route>,
    /// Present if the node is in a group, or the request has a route.
    pub member: Option<MemberRequest>,
}

/// Returns the HTTP status and body. If `may_wait`, a lone payment can wait for the node's next turn.
pub(super) async fn run(
    backend: &Backend,
    Upload { body, room: _room, elements }: Upload,
    head: Head,
    may_wait: bool,
) -> (StatusCode, Reply) {
    let read_at = Instant::now();
    let (member, route) = (head.member.clone(), head.route);
    let is_routed = route.is_some();
    let budget = backend.budget.for_role(head.role);
    let body_bytes = body.len();
    let is_short = body_bytes <= INLINE_BODY_BYTES && elements.is_none();
    let decode = move || decode(&body, &head, &budget, elements);
    backend.give_way().await;
    let (mut replies, plans) = if is_short { decode() } else { on_worker(decode).await };
    let is_lone_payment =
        matches!(&plans[..], [Plan::Submit(call, _)] if Lane::of(call).is_unhurried());
    let caller = (is_lone_payment && may_wait && !is_routed)
        .then(|| backend.coalescer.join(backend.node.turn_gap()));
    let waits = caller.as_ref().is_some_and(|caller| caller.waits);
    let has_changes = plans.iter().any(|plan| matches!(plan, Plan::Submit(..)));
    let mut leave_to_run = match member {
        Some(member) => member.confirm(backend, route, has_changes).await,
        None => Ok(()),
    };
    let mut plans = Plans::from(plans);
    while let Some(first) = plans.pop_front() {
        if let Err(error) = leave_to_run.clone().and_then(|()| replies.check_room()) {
            replies = replies.with(Err(error));
            tokio::task::consume_budget().await;
            continue;
        }
        let (are_reads, are_submissions) =
            (matches!(first, Plan::Read(_)), matches!(first, Plan::Submit(..)));
        let outcomes = match first {
            Plan::Read(read) => read_together(backend, read, &mut plans, body_bytes).await,
            Plan::Submit(call, finish) => {
                submit_together(backend, (call, finish), &mut plans, waits, read_at).await
            }
            Plan::Task(task) => vec![task(backend.clone()).await],
        };
        let awaits_retry = is_routed && outcomes.iter().any(is_to_be_sent_again);
        backend.give_way().await;
        replies = match are_submissions {
            true => outcomes.into_iter().fold(replies, PartialReply::with),
            false => write(&backend.turns[backend.role], replies, outcomes, are_reads).await,
        };
        if !plans.is_empty() {
            tokio::task::yield_now().await;
        }
        leave_to_run = if awaits_retry { Err(error_of(Setback::Halted)) } else { may_go_on() };
    }
    replies.finish()
}

/// Writes the answers of one trip: here if that is quick, and else on a worker, in their turn. The
/// worker keeps that turn, or hanging up would be a way to start more.
async fn write(
    turns: &Turns,
    replies: PartialReply,
    outcomes: Vec<Outcome>,
    are_reads: bool,
) -> PartialReply {
    let answer = move |mut replies: PartialReply, outcome: Outcome| {
        // A read that is not written might as well not have been run.
        let room = if are_reads { replies.check_room() } else { Ok(()) };
        replies.with_if_room(room.and(outcome))
    };
    let items =
        outcomes.iter().try_fold(0_usize, |sum, next| Some(sum.saturating_add(items_of(next)?)));
    let is_for_index = matches!(&outcomes[..], [Ok(answer)] if matches!(answer.cost, Cost::Index));
    let write_all = move || outcomes.into_iter().fold(replies, answer);
    let errand = match items {
        Some(..=INLINE_ITEMS) => return write_all(),
        Some(_) => Errand::Writing,
        None if is_for_index => Errand::Indexing,
        None => Errand::Searching,
    };
    let turn = turns.take(errand, 1).await;
    on_worker(move || (write_all(), turn).0).await
}

/// How many items an answer has. `None` if it reads the disk.
fn items_of(outcome: &Outcome) -> Option<usize> {
    match outcome.as_ref().map_or(Cost::Items(1), |answer| answer.cost) {
        Cost::Items(items) => Some(items),
        Cost::Disk | Cost::Index => None,
    }
}

fn is_to_be_sent_again(outcome: &Outcome) -> bool {
    outcome.as_ref().err().and_then(RpcError::setback).is_some_and(|setback| setback.halts_batch())
}

fn decode(
    body: &[u8],
    head: &Head,
    budget: &Budget,
    elements: Option<Permit>,
) -> (PartialReply, Vec<Plan>) {
    let Body { is_batch, calls } = Body::parse(body);
    let (envelopes, plans): (Vec<_>, _) = calls
        .into_iter()
        .map(|(envelope, request)| {
            let plan = request.and_then(|request| plan(request, head));
            (envelope, plan.unwrap_or_else(|error| Plan::settled(Err(error))))
        })
        .unzip();
    (PartialReply::new(Replies::new(is_batch, envelopes, budget).keeping(elements)), plans)
}

fn plan(request: Request, head: &Head) -> Result<Plan, RpcError> {
    let method = table::find(&request.method).ok_or_else(|| {
        Code::MethodNotFound.because(format!("Method not found: {:.80}", request.method))
    })?;
    head.role.require(method.access(), method.name)?;
    head.member.iter().for_each(|member| member.note(method.name));
    let mut args = Args::new(method.signature(), request.params)?;
    (args.role, args.account) = (head.role, head.account);
    args.member = head.member.clone();
    args.route = head.route;
    (method.plan)(&args)
}

type Plans = VecDeque<Plan>;

async fn read_together(
    backend: &Backend,
    first: Read,
    plans: &mut Plans,
    body_bytes: usize,
) -> Vec<Outcome> {
    let mut reads = VecDeque::from([first]);
    while reads.len() < CALLS_PER_TRIP
        && let Some(Plan::Read(read)) = plans.pop_front_if(|plan| matches!(plan, Plan::Read(_)))
    {
        reads.push_back(read);
    }
    let count = reads.len();
    let _turn = backend.turn(Errand::Reading, count + body_bytes / BYTES_PER_PLACE).await;
    let trip = backend.questions[backend.role].read(move |node| {
        let (mut outcomes, mut items) = (Vec::with_capacity(count), 0);
        let has_effort_left = node.allow_effort(EFFORT_PER_TRIP);
        while items < ITEMS_PER_TRIP
            && has_effort_left()
            && let Some(read) = reads.pop_front()
        {
            let outcome = read(node);
            items += items_of(&outcome).unwrap_or(1).min(MOST_COPIED_ITEMS);
            outcomes.push(outcome);
        }
        (outcomes, reads)
    });
    match trip.await {
        Ok((outcomes, unread)) => {
            unread.into_iter().rev().for_each(|read| plans.push_front(Plan::Read(read)));
            outcomes
        }
        Err(stopped) => (0..count).map(|_| Err(stopped.into())).collect(),
    }
}

fn package_of(call: &Call) -> Option<&[Tx]> {
    match call {
        Call::Submit(submission) => Some(&submission.txs),
        Call::Routed(_, call) | Call::Noted(_, call) | Call::FromAccount(.., call) => {
            package_of(call)
        }
        _ => None,
    }
}

async fn submit_together(
    backend: &Backend,
    (call, finish): (Call, Finish),
    plans: &mut Plans,
    may_wait: bool,
    read_at: Instant,
) -> Vec<Outcome> {
    let started = Instant::now();
    let lane = Lane::of(&call);
    let is_alike = |plan: &Plan| matches!(plan, Plan::Submit(call, _) if Lane::of(call) == lane);
    let mut calls = vec![(call, finish)];
    while calls.len() < CALLS_PER_TRIP
        && let Some(Plan::Submit(call, finish)) = plans.pop_front_if(|plan| is_alike(plan))
    {
        calls.push((call, finish));
    }
    let places = backend.admission.enter(lane, calls.len()).await;
    backend
        .readers
        .read(Vec::from_iter(calls.iter().filter_map(|(call, _)| package_of(call))))
        .await;
    let admitted_at = Instant::now();
    let batch = (calls.len() > 1).then(|| BatchId(BATCHES.fetch_add(1, Relaxed)));
    let in_order = |call| match batch {
        Some(batch) => Call::Batched(batch, Box::new(call)),
        None => call,
    };
    let haste = match lane.is_unhurried() {
        true if may_wait => Haste::Gathered,
        true => Haste::Payment,
        false => Haste::Rescue,
    };
    let pending: Vec<_> = calls
        .into_iter()
        .map(|(call, finish)| {
            (
                backend.node.submit(in_order(call), (lane.work(), haste), Some(places.clone())),
                finish,
            )
        })
        .collect();
    let mut outcomes = Vec::with_capacity(pending.len());
    // The last is answered last. Waiting for it first spares the main loop waking this thread for each.
    for (reply, finish) in pending.into_iter().rev() {
        let reply = reply
            .await
            .inspect(|reply| backend.submissions.record(reply, backend.role, started.elapsed()));
        if lane == Lane::Packages {
            stages::observe(Stage::Admission, admitted_at - read_at);
            stages::observe(Stage::Saving, admitted_at.elapsed());
        }
        outcomes.push(reply.map_err(RpcError::from).and_then(finish));
    }
    outcomes.reverse();
    outcomes
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, RwLock};
    use std::time::Duration;

    use futures_util::future::join_all;
    use tokio::runtime::Builder;
    use tokio::time::timeout;

    use super::*;
    use crate::rpc::MAX_WORKERS;
    use crate::rpc::plan::Answer;

    #[test]
    fn answers_from_the_disk_leave_threads_for_other_long_ones() {
        let runtime = Builder::new_current_thread()
            .enable_time()
            .max_blocking_threads(MAX_WORKERS)
            .build()
            .unwrap();
        let disk = Arc::new(RwLock::new(()));
        let turns = Turns::new();
        let _hang = disk.write().unwrap();
        let answer = |outcome| {
            let head = Head { role: Role::Operator, account: None, route: None, member: None };
            let replies = decode(b"{}", &head, &Budget::default(), None).0;
            write(&turns, replies, vec![outcome], true)
        };
        let searches = (0..2 * MAX_WORKERS).map(|_| {
            let disk = disk.clone();
            answer(Answer::from_disk(move || Ok(disk.read().is_ok())))
        });
        runtime.block_on(async {
            let template = Answer::later(usize::MAX, || Ok(()));
            let page = Answer::from_disk(|| Ok(())).map(Answer::for_index);
            let others = timeout(Duration::from_secs(60), join_all([template, page].map(answer)));
            tokio::select! {
                biased;
                _ = join_all(searches) => unreachable!("the disk hangs"),
                others = others => assert!(others.is_ok()),
            }
        });
    }
}
