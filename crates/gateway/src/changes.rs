//! Submissions, abandonments and imports. The leader judges them in order. A submission that has no
//! verdict soon is also parked at every member, so that a rescue waits for no election.

use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ferro_rpc::client::CallError;
use ferro_rpc::error::Code;
use ferro_rpc::info::GroupInfo;
use ferro_rpc::route::{Route, Setback};
use futures_util::FutureExt;
use futures_util::future::join_all;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::call::{Call, Outcome};
use crate::ledger::{Account, is_refusal, lagging, note_passed};
use crate::members::Group;
use crate::view::{Leader, View};

/// Between two tries that a member has turned away.
const PAUSE: Duration = Duration::from_millis(10);
/// How often a call that is out of time is still sent again for what others have changed meanwhile.
const MAX_LATE_VOIDS: usize = 8;
/// A batch waits one more parking delay for so many calls. Parking long ones slows the followers, and so the commits,
/// until every batch is parked.
const CALLS_PER_DELAY: u32 = 64;

/// Neighbouring changes of one request.
struct Run<'a> {
    group: &'a Group,
    calls: &'a [Call],
    books: Mutex<Books>,
    /// Tells that a member has answered a request to park.
    parking_news: Notify,
}

struct Books {
    /// One for each call.
    accounts: Vec<Account>,
    /// Since when no call has had a verdict.
    waiting_since: Instant,
    /// Whether a leader has a request of this run.
    is_with_leader: bool,
    /// Whether a leader has been asked that may have lacked a block which was shown.
    has_met_late_leader: bool,
    /// Whether the run has stopped waiting for a leader.
    is_over: bool,
}

/// Makes `calls` in order, and returns what the client is told of each. If the changes before them in
/// their request got no verdict, they have been `waiting_since` with those.
pub async fn make(
    group: &Arc<Group>,
    calls: &[Call],
    waiting_since: &mut Option<Instant>,
) -> Vec<Outcome> {
    let committed = group.view(|view| view.committed);
    let books = Books {
        accounts: calls.iter().map(|_| Account::new(committed)).collect(),
        waiting_since: waiting_since.unwrap_or_else(Instant::now),
        is_with_leader: false,
        has_met_late_leader: false,
        is_over: false,
    };
    let run = Run { group, calls, books: Mutex::new(books), parking_news: Notify::new() };
    run.carry_out().await;
    let books = run.books.into_inner().expect("a panic ends the process");
    *waiting_since = books.accounts.iter().any(Account::is_open).then_some(books.waiting_since);
    pass_on_parents(group, calls, &books.accounts);
    let behind = lacking_copies(group, calls, &books.accounts).await;
    let close = |(account, call): (Account, &Call)| match &behind {
        Some(behind) if account.has_succeeded(call) => Err(lagging(behind, group)),
        _ => account.close(call, group),
    };
    books.accounts.into_iter().zip(calls).map(close).collect()
}

impl Run<'_> {
    async fn carry_out(&self) {
        let (mut judging, mut parking) = (pin!(self.judge()), pin!(self.park().fuse()));
        tokio::select! {
            () = &mut judging => {}
            () = &mut parking => return judging.await,
        }
        // A refusal stands only if no member has parked the call.
        let is_unclear = |(account, call): (&Account, &Call)| {
            account.is_open() && call.is_judged()
                || account.tries_under_way > 0 && !account.has_succeeded(call)
        };
        self.books().is_over = true;
        if self.books().accounts.iter().zip(self.calls).any(is_unclear) {
            let patience =
                if self.awaits_child() { self.group.head_start() } else { self.group.patience };
            _ = timeout(patience, parking).await;
        }
    }

    /// Gives the open calls to one leader after another, until they have verdicts or their time is up.
    async fn judge(&self) {
        let (group, mut late_voids, mut may_try) = (self.group, 0, true);
        while let Some(first) = self.first_open()
            && !self.awaits_child()
        {
            let is_late = Instant::now() >= self.deadline();
            match group.view(|view| view.leader).filter(|_| may_try || !is_late) {
                Some(leader) => {
                    let is_void = self.ask_leader(leader, first).await;
                    late_voids += usize::from(is_void && is_late);
                    may_try = is_void && late_voids < MAX_LATE_VOIDS;
                    if !is_void && self.first_open() == Some(first) {
                        group.hurry.notify_waiters();
                        sleep(PAUSE).await;
                    }
                }
                None if is_late => return,
                None => _ = timeout(PAUSE, group.until(|view| view.leader.is_some())).await,
            }
        }
    }

    /// Sends the calls from `first` on that can share a request. Returns whether one of them was void.
    async fn ask_leader(&self, leader: Leader, first: usize) -> bool {
        let (group, member) = (self.group, leader.member);
        let may_lack_block = group.view(|view| view.may_lack_shown_block(member));
        if may_lack_block {
            self.books().has_met_late_leader = true;
            group.hurry.notify_waiters();
        }
        // It would pick the rung for a rival that the block may have ended. Meanwhile the ladder is parked.
        if may_lack_block
            && self.calls[first].method == "submitladder"
            && group.view(View::size) > 1
        {
            self.until_worth_asking(leader).await;
            return false;
        }
        // Its refusal would be no verdict, and yet would not halt the calls behind it.
        let most = if may_lack_block { 1 } else { usize::MAX };
        let (places, after) = self.begin_try(first, most, |account, _| account.is_open());
        let calls = &self.calls[first..first + places.len()];
        self.books().is_with_leader = true;
        let answers = tokio::select! {
            biased;
            answers = group.send(member, Some(Route { after, is_parked: false }), calls) => answers,
            () = self.until_deposed(leader) => Err(CallError::TimedOut),
            () = self.until_child_is_awaited() => Err(CallError::TimedOut),
        };
        self.books().is_with_leader = false;
        let Some(outcomes) = self.end_try(member, &places, answers.map(|answers| answers.outcomes))
        else {
            return false;
        };
        let is_stale = group.view(|view| view.all[member].is_stale());
        let verdicts = outcomes.iter().take_while(|outcome| is_verdict(outcome, is_stale)).count();
        // The client may have built on that block, so it is told no refusal from before it.
        let premature =
            (0..verdicts).find(|nth| may_lack_block && is_refusal(&calls[*nth], &outcomes[*nth]));
        let verdicts = premature.unwrap_or(verdicts);
        let was_void = outcomes.get(verdicts).is_some_and(is_void);
        self.note_answers(member, places, outcomes, verdicts);
        if premature.is_some() {
            self.until_worth_asking(leader).await;
        }
        was_void
    }

    /// Waits until the leader has the blocks that have been shown, or another leads, or the time is up.
    async fn until_worth_asking(&self, leader: Leader) {
        self.group.hurry.notify_waiters();
        let has_changed =
            |view: &View| view.leader != Some(leader) || !view.may_lack_shown_block(leader.member);
        _ = timeout_at(self.deadline(), self.group.until(has_changed)).await;
    }

    /// Takes the leader's answers to the calls in `places`. The first so many are `verdicts`.
    fn note_answers(
        &self,
        member: usize,
        places: Vec<usize>,
        outcomes: Vec<Outcome>,
        verdicts: usize,
    ) {
        let mut books = self.books();
        if verdicts > 0 {
            books.waiting_since = Instant::now();
            self.group.note_progress();
        }
        for (nth, (place, outcome)) in places.into_iter().zip(outcomes).enumerate() {
            // The others were only behind it, and say nothing of themselves.
            let is_echo = nth > verdicts && is_void(&outcome);
            if !is_echo {
                books.accounts[place].note_answer(
                    &self.calls[place],
                    member,
                    outcome,
                    nth < verdicts,
                );
            }
        }
    }

    /// A leader that is busy is waited for, however long it takes. It gives up on a commit by itself.
    async fn until_deposed(&self, leader: Leader) {
        self.group.until(|view| view.leader != Some(leader)).await;
        let successor = self.group.until(|view| view.leader.is_some());
        _ = timeout_at(self.deadline(), successor).await;
        // One that has handed over is about to answer. Payments wait in any case, so that rescues go first.
        let silent_since = self.group.view(|view| view.all[leader.member].silent_since);
        let since = silent_since.filter(|_| self.calls.iter().any(Call::is_rescue));
        sleep_until(since.unwrap_or_else(Instant::now) + self.group.head_start()).await;
    }

    /// Whether the call is a parent that was sent alone, and no leader is at work. The members remember it,
    /// and the child that its client has yet to send is the rescue.
    fn awaits_child(&self) -> bool {
        let has_stalled = |since: Instant| since.elapsed() > self.group.head_start();
        matches!(&self.books().accounts[..], [one] if one.awaits_child)
            && self.group.view(View::stalled_since).is_some_and(has_stalled)
    }

    async fn until_child_is_awaited(&self) {
        self.parking_news.notified().await;
        while !self.awaits_child() {
            sleep(PAUSE).await;
        }
    }

    async fn park(&self) {
        if !self.calls.iter().any(Call::is_judged) || self.group.view(View::size) == 1 {
            return;
        }
        let began_at = self.books().waiting_since;
        while let due_at = self.parking_time(began_at)
            && Instant::now() < due_at
        {
            sleep_until(due_at).await;
        }
        join_all((0..self.group.count()).map(|member| self.park_at(member))).await;
    }

    /// The delay runs from the start of the call, or of the leader's silence. But while a leader is working off a
    /// queue, to park all that waits in it would only make every member's longer, and let a batch's later calls pass its
    /// earlier ones. A lone rescue is in no such queue.
    fn parking_time(&self, began_at: Instant) -> Instant {
        let is_lone_rescue = matches!(self.calls, [call] if call.is_rescue());
        let is_queued = !is_lone_rescue && self.books().is_with_leader;
        let since =
            self.group.view(View::stalled_since).map_or(began_at, |since| since.min(began_at));
        let delay = self.group.parking_delay();
        match is_queued {
            true => {
                self.group.progressed_at().max(since)
                    + delay
                    + delay * self.calls.len() as u32 / CALLS_PER_DELAY
            }
            false => since + delay,
        }
    }

    /// Goes on until the member has parked or refused each open submission, or the run is over.
    async fn park_at(&self, member: usize) {
        let is_due =
            |account: &Account, call: &Call| call.is_judged() && account.may_be_parked_at(member);
        let first_due = || {
            let books = self.books();
            books.accounts.iter().zip(self.calls).position(|(account, call)| is_due(account, call))
        };
        let mut late_voids = 0;
        while let Some(first) = first_due() {
            let (places, after) = self.begin_try(first, usize::MAX, is_due);
            let calls = Vec::from_iter(places.iter().map(|place| self.calls[*place].clone()));
            let route = Route { after, is_parked: true };
            let answers = self.group.send(member, Some(route), &calls).await;
            let outcomes = self.end_try(member, &places, answers.map(|answers| answers.outcomes));
            let outcomes = outcomes.unwrap_or_default();
            let void_at = outcomes.iter().position(is_void);
            let own = outcomes.into_iter().take(void_at.map_or(usize::MAX, |nth| nth + 1));
            for (place, outcome) in places.into_iter().zip(own) {
                self.books().accounts[place].note_parking(&self.calls[place], member, outcome);
            }
            self.parking_news.notify_one();
            let is_over = self.books().is_over;
            if first_due() == Some(first) {
                late_voids += usize::from(is_over);
                match void_at {
                    Some(_) if late_voids < MAX_LATE_VOIDS => {}
                    _ if is_over => return,
                    _ => sleep(PAUSE).await,
                }
            }
        }
    }

    /// Takes at `most` so many calls from `first` on that are due and have the same `after`. Returns their places,
    /// and that.
    fn begin_try(
        &self,
        first: usize,
        most: usize,
        is_due: impl Fn(&Account, &Call) -> bool,
    ) -> (Vec<usize>, u64) {
        let committed = self.group.view(|view| view.committed);
        let Books { accounts, has_met_late_leader, .. } = &mut *self.books();
        if *has_met_late_leader {
            note_passed(&mut accounts[first..]);
        }
        let (mut places, after) = (Vec::new(), accounts[first].next_after(committed));
        for (place, account) in accounts.iter_mut().enumerate().skip(first).take(most) {
            if !is_due(account, &self.calls[place]) || account.next_after(committed) != after {
                break;
            }
            account.tries_under_way += 1;
            places.push(place);
        }
        (places, after)
    }

    /// Returns the outcomes, if the request had any.
    fn end_try(
        &self,
        member: usize,
        places: &[usize],
        outcomes: Result<Vec<Outcome>, CallError>,
    ) -> Option<Vec<Outcome>> {
        let accounts = &mut self.books().accounts;
        for place in places {
            accounts[*place].tries_under_way -= 1;
            if let Err(error) = &outcomes {
                accounts[*place].note_failure(member, error);
            }
        }
        outcomes.ok()
    }

    fn first_open(&self) -> Option<usize> {
        self.books().accounts.iter().position(Account::is_open)
    }

    fn deadline(&self) -> Instant {
        self.books().waiting_since + self.group.silence()
    }

    fn books(&self) -> MutexGuard<'_, Books> {
        self.books.lock().expect("a panic ends the process")
    }
}

/// Whether that is the leader's last word on a call. One that is not ready hands over. But one that hears
/// no builder gives -28 in place of a refusal, and leads only if no other member hears any.
fn is_verdict(outcome: &Outcome, is_stale: bool) -> bool {
    let Err(error) = outcome else { return true };
    match error.setback() {
        Some(setback) => !setback.halts_batch(),
        None => error.code != Code::NotReady || is_stale && error.data.is_none(),
    }
}

fn is_void(outcome: &Outcome) -> bool {
    outcome.as_ref().is_err_and(|error| matches!(error.setback(), Some(Setback::Void { .. })))
}

/// Tells the other members of the payments that were refused for their fees. One of them may lead, or be
/// asked to park, when the child comes.
fn pass_on_parents(group: &Arc<Group>, calls: &[Call], accounts: &[Account]) {
    let refusers = Vec::from_iter(accounts.iter().map(Account::refused_for_fee_by));
    for member in 0..group.count() {
        let lacked =
            calls.iter().zip(&refusers).filter(|(_, by)| by.is_some_and(|by| by != member));
        let as_parent = |call: &Call| Call { method: "rememberparent".into(), ..call.clone() };
        let parents = Vec::from_iter(lacked.map(|(call, _)| as_parent(call)));
        if !parents.is_empty() {
            let group = group.clone();
            tokio::spawn(async move {
                timeout(group.silence(), group.send(member, None, &parents)).await
            });
        }
    }
}

/// If `copies` asks for more than a majority, waits for that many to have applied the successes. Returns the
/// ids of those that have not, if they are too many.
async fn lacking_copies(
    group: &Group,
    calls: &[Call],
    accounts: &[Account],
) -> Option<Vec<String>> {
    let (index, deadline) = (group.view(|view| view.committed), Instant::now() + group.silence());
    let lacking = |view: &View| {
        let Some(GroupInfo { members, .. }) =
            view.best_first().first().and_then(|at| view.all[*at].group())
        else {
            // None is up to say, and any group's majority is at least two.
            let all = view.all.iter().filter_map(|member| member.node_id.clone());
            return (group.copies > 2).then(|| all.collect());
        };
        let behind =
            members.iter().filter(|member| member.applied.is_none_or(|applied| applied < index));
        let is_short = group.copies > members.len() / 2 + 1
            && members.len() - behind.clone().count() < group.copies;
        is_short.then(|| behind.map(|member| member.id.clone()).collect())
    };
    loop {
        let behind = group.view(lacking)?;
        accounts.iter().zip(calls).find(|(account, call)| account.has_succeeded(call))?;
        if Instant::now() >= deadline {
            return Some(behind);
        }
        group.hurry.notify_waiters();
        sleep(PAUSE).await;
    }
}
