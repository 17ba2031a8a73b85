//! Reads. The pool and the records are the leader's, after a read index. The chain is that of any member on
//! the gateway's tip, and no answer goes back to less work than one before it.

use std::time::Duration;

use ferro_chain::BlockHash;
use ferro_rpc::client::CallError;
use ferro_rpc::error::{Code, RpcError};
use ferro_rpc::info::Tip;
use ferro_rpc::limit::long_poll;
use ferro_rpc::methods::{LONG_POLL_LIMIT, WAIT_FOR_NEW_BLOCK};
use ferro_rpc::route::Route;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use crate::call::{Call, Outcome, has_code, raw};
use crate::members::{Answers, Group};
use crate::view::View;

/// Between two tries at a member that cannot answer yet.
const PAUSE: Duration = Duration::from_millis(10);

/// Reads the pool or the records.
pub async fn exact(group: &Group, calls: &[Call]) -> Vec<Outcome> {
    if continues_snapshot(&calls[0]) {
        let members = group.view(View::best_first);
        return ask_in_turn(group, &members, calls, false).await.0;
    }
    let mut outcomes = match ask_leader(group, calls).await {
        Some((_, answers)) => answers.outcomes,
        None => vec![Err(no_leader(group)); calls.len()],
    };
    for (call, outcome) in calls.iter().zip(&mut outcomes) {
        let is_unable = has_code(outcome, Code::NotReady) || is_pruned(outcome);
        // A group that has lost records is sure of no listing until a restore, which begins with this one.
        let names_store = call.method == "listpackages" && call.option(0, "store") == true;
        if is_unable
            && names_store
            && let Some(leader) = group.view(|view| view.leader)
        {
            let calls = std::slice::from_ref(call);
            *outcome = ask_in_turn(group, &[leader.member], calls, false).await.0.remove(0);
        }
        // A transaction is the same wherever it is found.
        if is_unable && call.method == "getrawtransaction" {
            let found = plain(group, std::slice::from_ref(call)).await.remove(0);
            if found.is_ok() || is_pruned(outcome) && !has_code(&found, Code::NotFound) {
                *outcome = found;
            }
        }
    }
    outcomes
}

/// `getpackagestatus` and `listatrisk`. Without a leader it is some member's word, and says so.
pub async fn statuses(group: &Group, calls: &[Call]) -> Vec<Outcome> {
    if let Some((leader, Answers { outcomes, committed })) = ask_leader(group, calls).await {
        let copies = group.view(|view| {
            let members = view.leaders_group().map_or(&[][..], |group| &group.members);
            let holders = members.iter().filter(|member| member.applied >= Some(committed));
            holders.count().max(members.len() / 2 + 1)
        });
        let label =
            |outcome| with_fields(outcome, json!({"judge": group.url(leader), "copies": copies}));
        return outcomes.into_iter().map(label).collect();
    }
    // Each member says itself whether it could be sure, and gives -28 for "unknown" if not.
    let mut outcomes = vec![Err(no_leader(group)); calls.len()];
    for member in group.view(View::best_first) {
        let Ok(Ok(answers)) = timeout(group.silence(), group.send(member, None, calls)).await
        else {
            continue;
        };
        for (outcome, own) in outcomes.iter_mut().zip(answers.outcomes) {
            if has_code(outcome, Code::NotReady) {
                let label = json!({"judge": group.url(member), "copies": 1, "may_be_stale": true});
                *outcome = with_fields(own, label);
            }
        }
        if !outcomes.iter().any(|outcome| has_code(outcome, Code::NotReady)) {
            break;
        }
    }
    outcomes
}

/// Reads what no saved package changes.
pub async fn plain(group: &Group, calls: &[Call]) -> Vec<Outcome> {
    let on_tip = |view: &View| {
        Vec::from_iter(view.best_first().into_iter().filter(|member| view.is_on_tip(*member)))
    };
    // A member that is behind may only be late for a block.
    let is_settled = |view: &View| {
        !on_tip(view).is_empty() || view.all.iter().all(|member| member.tip().is_none())
    };
    _ = timeout(group.silence(), group.until(is_settled)).await;
    let (mut outcomes, heard) = ask_in_turn(group, &group.view(on_tip), calls, true).await;
    for (call, outcome) in calls.iter().zip(&mut outcomes).filter(|_| heard.len() < group.count()) {
        if is_pruned(outcome)
            || lacks_block(call, outcome) && !can_answer_for_all(group, &heard).await
        {
            let message = "A node that is down or on another tip may have that block";
            *outcome = Err(Code::NotReady.because(message));
        }
    }
    outcomes
}

/// `waitfornewblock`. However many clients wait, no member hears of them.
pub async fn next_block(group: &Group, call: &Call) -> Outcome {
    let mut args = WAIT_FOR_NEW_BLOCK.line_up(call.params.as_deref())?;
    args.resize(2, None);
    let Ok((timeout_ms, known)) =
        serde_json::from_str::<(Option<u32>, Option<BlockHash>)>(raw(&args).get())
    else {
        // A member has the words for what is wrong with them.
        return plain(group, std::slice::from_ref(call)).await.remove(0);
    };
    let patience = timeout_ms.filter(|ms| *ms > 0).map(|ms| Duration::from_millis(ms.into()));
    let known = known.map_or_else(|| served_tip(group).map(|tip| tip.hash), Ok)?;
    long_poll(patience.unwrap_or(Duration::MAX), until_tip_leaves(group, known)).await;
    let tip = served_tip(group)?;
    group.note(|view| view.show([tip; 2], tip.chainwork));
    Ok(raw(&json!({"hash": tip.hash, "height": tip.height})))
}

/// `getblocktemplate`, whose long poll waits in the same way.
pub async fn template(group: &Group, call: &Call) -> Outcome {
    let (call, known) = call.without_long_poll();
    if let Some(known) = known {
        long_poll(LONG_POLL_LIMIT, until_tip_leaves(group, known)).await;
    }
    let calls = [call];
    match ask_leader(group, &calls).await {
        Some((_, mut answers)) => answers.outcomes.remove(0),
        None => plain(group, &calls).await.remove(0),
    }
}

/// Gives a call that makes a block to one member after another, until one is a builder. A builder on
/// another tip would only make a fork.
pub async fn build(group: &Group, call: &Call) -> Outcome {
    let (mut outcome, mut refusers) = (Err(no_member(group)), 0);
    for member in group.view(View::best_first) {
        if timeout(group.silence(), group.until(|view| view.is_on_tip(member))).await.is_err() {
            continue;
        }
        match ask(group, member, None, std::slice::from_ref(call)).await {
            Ok(Some(mut answers)) => outcome = answers.outcomes.remove(0),
            Err(error) if error.was_unsent() => continue,
            _ => return Err(Code::Database.because("The block may have been made")),
        }
        if !has_code(&outcome, Code::Misc) {
            return outcome;
        }
        refusers += 1;
    }
    if refusers > 0 && refusers < group.count() {
        return Err(
            Code::NotReady.because("A node that is down or on another tip may be a builder")
        );
    }
    outcome
}

/// The answers of whichever member leads within the allowed silence.
async fn ask_leader(group: &Group, calls: &[Call]) -> Option<(usize, Answers)> {
    let (start, route) = (Instant::now(), Route { after: 0, is_parked: false });
    loop {
        let (leader, leaderless_since) = group.view(|view| (view.leader, view.leaderless_since));
        if let Some(leader) = leader {
            let successor = group.until(|view| view.leader.is_some_and(|other| other != leader));
            let answers = tokio::select! {
                answers = ask(group, leader.member, Some(route), calls) => answers.ok().flatten(),
                () = successor => continue,
            };
            let is_refused =
                |outcome: &Outcome| outcome.as_ref().is_err_and(|error| error.setback().is_some());
            if let Some(answers) =
                answers.filter(|answers| !answers.outcomes.iter().any(is_refused))
            {
                return Some((leader.member, answers));
            }
            group.hurry.notify_waiters();
        }
        if leaderless_since.map_or(start, |since| since.min(start)).elapsed() >= group.silence() {
            return None;
        }
        sleep(PAUSE).await;
    }
}

/// Asks the first of `members`, and the next if that one is slow or lacks something that another may keep.
/// Also returns those that have answered.
async fn ask_in_turn(
    group: &Group,
    members: &[usize],
    calls: &[Call],
    is_of_tip: bool,
) -> (Vec<Outcome>, Vec<usize>) {
    let ask = async |member| match is_of_tip {
        true => (member, ask(group, member, None, calls).await),
        false => (member, group.send(member, None, calls).await.map(Some)),
    };
    let (mut unasked, mut asked) = (members.iter().copied(), FuturesUnordered::new());
    let (mut outcomes, mut heard) = (vec![Err(no_member(group)); calls.len()], Vec::new());
    while calls.iter().zip(&outcomes).any(|(call, outcome)| may_be_elsewhere(call, outcome)) {
        asked.extend(unasked.next().map(ask));
        let answers = tokio::select! {
            answers = asked.next() => answers,
            () = sleep(group.head_start()), if unasked.len() > 0 => continue,
        };
        let Some((member, answers)) = answers else { break };
        let Ok(Some(answers)) = answers else { continue };
        heard.push(member);
        for ((call, outcome), own) in calls.iter().zip(&mut outcomes).zip(answers.outcomes) {
            let says_less = has_code(&own, Code::NotFound) && is_pruned(outcome);
            if may_be_elsewhere(call, outcome) && !says_less {
                *outcome = own;
            }
        }
    }
    (outcomes, heard)
}

/// Whether the members that were `heard` are a majority, and know every block that the others are known to have had.
async fn can_answer_for_all(group: &Group, heard: &[usize]) -> bool {
    let mut headers = Vec::new();
    for member in (0..group.count()).filter(|member| !heard.contains(member)) {
        let tips = group.view(|view| view.all[member].branch_tips.clone());
        if tips.is_empty() {
            return false;
        }
        headers.extend(tips.iter().map(|hash| Call::new("getblockheader", json!([hash]))));
    }
    2 * heard.len() > group.count()
        && ask_in_turn(group, heard, &headers, true).await.0.iter().all(Result::is_ok)
}

/// Makes `calls` between two looks at the tip. `None` if that is behind one that has been shown.
async fn ask(
    group: &Group,
    member: usize,
    route: Option<Route>,
    calls: &[Call],
) -> Result<Option<Answers>, CallError> {
    let floor = group.view(View::shown_work);
    let batch = [&[Call::tip()], calls, &[Call::tip()]].concat();
    let mut answers = match group.send(member, route, &batch).await {
        Err(error @ CallError::NoRoom) => {
            let outcomes = vec![Err(Code::Misc.because(error.to_string())); calls.len()];
            return Ok(Some(Answers { outcomes, committed: 0 }));
        }
        answers => answers?,
    };
    let tips = [calls.len() + 1, 0]
        .map(|place| serde_json::from_str::<Tip>(answers.outcomes.remove(place).ok()?.get()).ok());
    // A member that gives no tip gives no other read of the chain either.
    let [Some(after), Some(before)] = tips else { return Ok(Some(answers)) };
    if after.chainwork > floor {
        group.update(member, |standing| standing.note_read(after));
    }
    let may_show = group.note(|view| {
        // It may die before the monitor has heard of this block.
        let known = &mut view.all[member].branch_tips;
        if !known.is_empty() && !known.contains(&after.hash) {
            known.push(after.hash);
        }
        view.show([before, after], floor)
    });
    if after.chainwork > floor {
        // The leader's tip may now be below what has been shown, and so no longer be the gateway's.
        group.update(member, |_| {});
    }
    Ok(may_show.then_some(answers))
}

/// Also ends when no member is on the tip, since the client would otherwise take silence for calm.
async fn until_tip_leaves(group: &Group, known: BlockHash) {
    group.until(|view| view.served_tip().is_none_or(|tip| tip.hash != known)).await;
}

fn served_tip(group: &Group) -> Result<Tip, RpcError> {
    group.view(View::served_tip).ok_or_else(|| no_member(group))
}

/// Only the member that gave the first page has the snapshot, whether or not it still leads.
fn continues_snapshot(call: &Call) -> bool {
    call.method == "listpackages"
        && call.option(0, "snapshot") == true
        && call.option(0, "after").is_string()
}

fn may_be_elsewhere(call: &Call, outcome: &Outcome) -> bool {
    let Err(error) = outcome else { return false };
    [Code::NotReady, Code::Database].contains(&error.code)
        || is_pruned(outcome)
        || lacks_block(call, outcome)
        || error.code == Code::InvalidParameter && continues_snapshot(call)
}

/// One member alone may have a stale block.
fn lacks_block(call: &Call, outcome: &Outcome) -> bool {
    call.method.starts_with("getblock") && has_code(outcome, Code::NotFound)
}

fn is_pruned(outcome: &Outcome) -> bool {
    outcome.as_ref().is_err_and(|error| error.message == RpcError::pruned().message)
}

fn with_fields(outcome: Outcome, mut fields: Value) -> Outcome {
    let mut status: serde_json::Map<String, Value> = serde_json::from_str(outcome?.get())
        .map_err(|why| Code::Internal.because(why.to_string()))?;
    status.extend(fields.as_object_mut().map(std::mem::take).unwrap_or_default());
    Ok(raw(&status))
}

fn no_leader(group: &Group) -> RpcError {
    let message = "The group has no leader, so no member is sure to have every change";
    Code::NotReady.because(group.excuse(message))
}

fn no_member(group: &Group) -> RpcError {
    let message = "No node that is up and hears the builders has the best tip";
    Code::NotReady.because(group.excuse(message))
}
