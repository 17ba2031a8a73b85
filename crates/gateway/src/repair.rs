//! Comparing the nodes' records, and giving each what it lacks.
//!
//! Every record has the same id on every node, and a node that is given another copy of one merges
//! the two. So a repair only copies: the node that imports a record works out for itself what that
//! ends. Nodes are compared by digests, and only the buckets whose digests differ are listed.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ferro_rpc::client::{CallError, Reply};
use ferro_rpc::unix_us;
use futures_util::future::join_all;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde_json::value::to_raw_value;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};

use crate::nodes::{Call, Node, Nodes, Standing};
use crate::release;
use crate::transfer::{
    Digests, Failures, Fetch, Listed, Port, RECORDS_PER_FETCH, Window, digests, import,
    list_buckets, when_ready,
};

/// How often the nodes are compared. Each looks through its whole index for that, so the period
/// grows by as much again for each `RECORDS_PER_PERIOD`.
const PERIOD: Duration = Duration::from_millis(500);
const RECORDS_PER_PERIOD: u64 = 200_000;
const RECORDS_PER_BUCKET: u64 = 4;
const MAX_BUCKETS: u64 = 1 << 16;
const FETCHES_AT_ONCE: usize = 3;
/// A repair takes many calls, each safe to repeat. One broken connection must not start it all again.
const TRIES: usize = 3;
/// A stamp that is further ahead than this is not that of a change on its way, but of a wrong clock.
const LEEWAY_US: u64 = 2_000_000;
/// After so many times the allowed silence, a source that has not given a page is no longer waited
/// for. Its disk may hang, and the others may have the same records.
const SILENCES_FOR_A_PAGE: u32 = 5;
/// If it then takes so many more for a single record, it is not merely slow.
const SILENCES_FOR_A_RECORD: u32 = 2;
/// Once a node that went down has broken off so many copies in a row, the next outlasts an outage by
/// so many silences. A starved node may miss a probe during every page.
const BREAKS_BEFORE_GRACE: u64 = 2;
const SILENCES_OF_GRACE: u32 = 15;
/// How long a node is taken at its word that blocks have ended a record. They may yet be undone.
const BURIED_FOR: Duration = Duration::from_secs(600);

/// The sources, ids and versions that one node has called buried. A node on an old tip goes on listing
/// them. Another source's copy may name a later block for its conflict, and so not be buried.
type Buried = Arc<Mutex<HashSet<(usize, u64, u64)>>>;

/// One for each source of one node.
type Turns = Arc<[Turn]>;

#[derive(Default)]
struct Turn {
    /// Held while records are copied from it.
    lock: Arc<tokio::sync::Mutex<()>>,
    /// Whether it has stopped giving any.
    is_hung: AtomicBool,
    /// How many copies from it have been broken off since one last got to its end.
    breaks: AtomicU64,
}

impl Turn {
    /// `node`, as the next copy should call it.
    fn handle(&self, node: &Node) -> Node {
        let is_stuck = self.breaks.load(Relaxed) >= BREAKS_BEFORE_GRACE;
        let grace = node.nodes.silence() * SILENCES_OF_GRACE * is_stuck.into();
        Node { grace, ..node.clone() }
    }

    fn note_end(&self, outcome: &Result<Failures, CallError>) {
        match outcome {
            Ok(_) => self.breaks.store(0, Relaxed),
            Err(CallError::TimedOut | CallError::Rpc(_)) => _ = self.breaks.fetch_add(1, Relaxed),
            Err(_) => {}
        }
    }
}

impl Port for Node {
    async fn call_each(
        &self,
        method: &str,
        params: &[impl Serialize + Sync],
    ) -> Result<Vec<Reply>, CallError> {
        let call =
            |it| Call { params: to_raw_value(it).ok(), ..Call::new(method, Default::default()) };
        let calls: Vec<_> = params.iter().map(call).collect();
        let send = || when_ready(self.grace, |from| self.send(None, &calls[from..]));
        for _ in 1..TRIES {
            match send().await {
                Err(CallError::Unreachable(_)) => {}
                outcome => return outcome,
            }
        }
        send().await
    }
}

pub async fn run(nodes: Nodes) {
    let mut repairs: Vec<Option<JoinHandle<()>>> = nodes.all().map(|_| None).collect();
    let (mut horizon, mut differed) = (unix_us(), false);
    let mut buried: Vec<_> = nodes.all().map(|_| (Buried::default(), Instant::now())).collect();
    let turns: Vec<Turns> =
        nodes.all().map(|_| nodes.all().map(|_| Turn::default()).collect()).collect();
    let mut horizon_at = Instant::now();
    loop {
        // Changes that were stamped since the last survey may still be on their way.
        let now_us = unix_us();
        let window =
            Some((std::mem::replace(&mut horizon, now_us).min(now_us), now_us + LEEWAY_US));
        let since = std::mem::replace(&mut horizon_at, Instant::now());
        let all = nodes.standings();
        let (count, differs, surveyed) = survey(&nodes, &all, window).await;
        for (node, repair) in nodes.all().zip(&mut repairs) {
            let (standing, (buried, asked_at)) = (&all[node.index], &mut buried[node.index]);
            if !standing.is_current || asked_at.elapsed() > BURIED_FOR {
                (*buried, *asked_at) = (Buried::default(), Instant::now());
            }
            if !standing.is_up || repair.as_ref().is_some_and(|it| !it.is_finished()) {
                continue;
            }
            let others = all.iter().enumerate().filter(|(at, it)| it.is_up && *at != node.index);
            let can_complete = !standing.is_complete
                && nodes.are_enough_sources(others.clone().map(|(_, it)| it.is_complete));
            let can_be_sound = standing.is_unsound
                && (others.clone().any(|(_, it)| !it.is_unsound)
                    || others.clone().count() + 1 == nodes.count()
                    || all.iter().filter(|it| it.is_up && it.was_complete).count()
                        >= nodes.quorum());
            let lacks_sources = !standing.is_current || can_complete || can_be_sound;
            let has_missed = node.debts(|it| it.has_missed())
                || standing.was_away && others.count() + 1 >= nodes.quorum();
            // Nodes end records when a block reaches them, so a difference seen once may be nothing.
            if lacks_sources || has_missed || (differs && differed) {
                let window =
                    window.filter(|_| standing.is_complete && !has_missed && !can_be_sound);
                let (buried, turns) = (buried.clone(), turns[node.index].clone());
                *repair = Some(tokio::spawn(repair_node(node, window, since, buried, turns)));
            } else if !differs {
                node.update(|it| (it.missing, it.repair_error) = (0, None));
                if surveyed.contains(&node.index) && surveyed.len() >= nodes.quorum() {
                    node.update_debts(|it| it.note_repair(since, window));
                }
            }
        }
        differed = differs;
        let has_returned =
            |now: &[Standing]| now.iter().zip(&all).any(|(now, was)| now.is_up && !was.is_up);
        let period = PERIOD * (1 + count / RECORDS_PER_PERIOD) as u32;
        _ = timeout(period, nodes.until(has_returned)).await;
    }
}

/// The most records that a current node has, whether the current nodes differ, and which answered.
async fn survey(nodes: &Nodes, all: &[Standing], window: Window) -> (u64, bool, Vec<usize>) {
    let current = nodes.all().filter(|node| all[node.index].is_current);
    let answers = join_all(
        current
            .map(|node| async move { digests(&node, 1, window).await.map(|it| (node.index, it)) }),
    );
    let (surveyed, answers): (_, Vec<Digests>) = answers.await.into_iter().flatten().unzip();
    let count = answers.iter().map(Digests::total).max().unwrap_or(0);
    (count, answers.iter().any(|it| it.digests != answers[0].digests), surveyed)
}

/// Gives `node` what the others had at `since`. If that succeeds with any that is trusted, it is
/// current. If all of those hang, a quorum of the others will do, as it would if those were down.
async fn repair_node(node: Node, window: Window, since: Instant, buried: Buried, turns: Turns) {
    let Standing { outages, was_complete, .. } = node.standing();
    let (mut sources, mut is_current, mut has_all) = (0, node.nodes.count() == 1, false);
    let (mut last_error, mut sound_sources, mut complete) = (None, 0, usize::from(was_complete));
    // One that is not trusted may still have the only other copy of a package.
    let others = node.nodes.all().filter(|it| it.index != node.index);
    let patience = node.nodes.silence() * SILENCES_FOR_A_PAGE;
    for source in others.filter(|it| it.standing().is_up) {
        let slow = || Some(format!("{} gives no records, or too slowly", source.url()));
        let Ok(turn) = turns[source.index].lock.clone().try_lock_owned() else {
            last_error = slow();
            continue;
        };
        // Read first, since a node becomes unsound before it is let off its debts.
        let owes = source.debts(|it| it.owes_from(since)) || may_have_missed(&source);
        let Standing { is_complete, was_complete, is_unsound, identity, .. } = source.standing();
        let is_trusted = source.is_trusted();
        let is_same_run =
            || identity.zip(source.standing().identity).is_some_and(|(a, b)| a.is_same_run(b));
        let [source, node] = [&source, &node].map(|it| turns[source.index].handle(it));
        let outcome = copy_missing(&source, &node, window, &buried, patience).await;
        turns[source.index].note_end(&outcome);
        let problem = match outcome {
            // What it has lost since the listing looks like records that have ended.
            Ok(_) if !is_same_run() => format!("{} has restarted", source.url()),
            Ok(failures) if failures.count == 0 => {
                (sources, is_current) = (sources + 1, is_current || is_trusted);
                sound_sources += usize::from(!is_unsound);
                complete += usize::from(was_complete);
                has_all |= !is_unsound && !owes;
                // It stays done, so one lost call to another source does not undo it.
                node.update(|it| {
                    if it.is_up && it.outages == outages {
                        *it.sources.entry(source.index).or_default() |= is_complete;
                    }
                });
                continue;
            }
            // It may only be slow, so it goes on by itself, and repairs leave it out until it is done.
            Err(CallError::TimedOut) if source.standing().is_up || !source.grace.is_zero() => {
                last_error = slow();
                let rest = copy_slowly([source, node], window, buried.clone(), turns.clone());
                tokio::spawn(rest.map(|()| drop(turn)));
                continue;
            }
            Ok(failures) => failures.to_string(),
            Err(error) => error.to_string(),
        };
        let (from, to) = (source.url(), node.url());
        tracing::warn!(from, to, error = problem, "a repair has failed");
        last_error = Some(problem);
    }
    // A quorum of complete nodes includes one that has each acknowledged change.
    has_all |= sources + 1 == node.nodes.count() || complete >= node.nodes.quorum();
    let has_quorum = sources + 1 >= node.nodes.quorum();
    if has_quorum {
        if !has_all && sound_sources + 1 < node.nodes.quorum() && may_have_missed(&node) {
            node.update(|it| it.is_unsound = true);
        }
        node.update_debts(|it| it.note_repair(since, window));
        is_current |= sources > 0 && do_all_current_hang(&node.nodes, &turns);
    }
    node.update(|it| {
        it.repair_error = last_error;
        let has_stayed = it.is_up && it.outages == outages;
        it.is_unsound &= !(has_all && has_stayed && window.is_none());
        it.was_away &= !((has_all || has_quorum) && has_stayed && window.is_none());
        if is_current && has_stayed {
            if !it.is_current {
                tracing::info!(node = node.url(), sources, "a node has been refilled");
            }
            (it.is_current, it.missing) = (true, 0);
            it.is_complete |= node.nodes.are_enough_sources(it.sources.values().copied());
        }
    });
}

/// Whether it lacks a change of this gateway's, or may lack another's.
fn may_have_missed(node: &Node) -> bool {
    node.debts(|it| it.has_missed()) || node.standing().was_away
}

fn do_all_current_hang(nodes: &Nodes, turns: &[Turn]) -> bool {
    let mut all = nodes.standings().into_iter().zip(turns);
    all.all(|(it, turn)| !it.is_current || turn.is_hung.load(Relaxed))
}

/// Goes on with a copy whose pages have not come in time.
async fn copy_slowly([from, to]: [Node; 2], window: Window, buried: Buried, turns: Turns) {
    let turn = &turns[from.index];
    until_one_comes(&from, &to, window, &turn.is_hung).await;
    turn.note_end(&copy_missing(&from, &to, window, &buried, Duration::MAX).await);
}

/// Asks `from` for one record that `to` lacks, to tell a disk that hangs from a link that is slow.
async fn until_one_comes(from: &Node, to: &Node, window: Window, is_hung: &AtomicBool) {
    // The last is the least likely to be in memory.
    let Some(last) = find_missing(from, to, window).await.ok().and_then(|mut it| it.pop()) else {
        return;
    };
    let mut fetch = Fetch::new(&[last]);
    let mut record = std::pin::pin!(fetch.next(from));
    if timeout(from.nodes.silence() * SILENCES_FOR_A_RECORD, &mut record).await.is_err() {
        is_hung.store(true, Relaxed);
        _ = record.await;
        is_hung.store(false, Relaxed);
    }
}

/// What `from` has and `to` lacks, or has in another version, in the order in which to copy it.
async fn find_missing(from: &Node, to: &Node, window: Window) -> Result<Vec<Listed>, CallError> {
    let (theirs, ours) = tokio::try_join!(digests(from, 1, window), digests(to, 1, window))?;
    if theirs.total() == 0 || theirs.digests == ours.digests {
        return Ok(Vec::new());
    }
    let total = theirs.total().max(ours.total());
    let buckets = (total / RECORDS_PER_BUCKET).clamp(16, MAX_BUCKETS);
    let (theirs, ours) =
        tokio::try_join!(digests(from, buckets, window), digests(to, buckets, window))?;
    let pairs = theirs.digests.iter().zip(&ours.digests).zip(0..);
    let differing: Vec<u64> = pairs.filter(|((a, b), _)| a != b).map(|(_, at)| at).collect();
    let (mut listed, held) = tokio::try_join!(
        list_buckets(from, (buckets, &differing), theirs.total(), window),
        list_buckets(to, (buckets, &differing), ours.total(), window)
    )?;
    let held: HashSet<_> = held.iter().map(|it| (it.id, it.version)).collect();
    listed.retain(|it| !held.contains(&(it.id, it.version)));
    Ok(listed)
}

/// Gives `to` all that it can of what it lacks, and returns the rest. `patience` is for each page.
async fn copy_missing(
    from: &Node,
    to: &Node,
    window: Window,
    buried: &Buried,
    patience: Duration,
) -> Result<Failures, CallError> {
    let is_wanted = |it: &Listed| !lock(buried).contains(&(from.index, it.id, it.version));
    let mut missing = find_missing(from, to, window).await?;
    // An idle record is called buried if its bump has not come, and the window may hide that.
    if window.is_some() && missing.iter().any(|it| it.is_idle() && is_wanted(it)) {
        missing = find_missing(from, to, None).await?;
    }
    missing.retain(is_wanted);
    to.update(|it| it.missing = missing.len() as u64);
    if !missing.is_empty() {
        release::announce(to).await;
    }
    let mut failures = Failures::default();
    // An idle record that came before its bump would be offered until then, and the bump may be idle too.
    for part in missing.chunk_by(|a, b| a.is_idle() == b.is_idle()) {
        let fetches = part.chunks(RECORDS_PER_FETCH).map(|it| copy(from, to, it, buried, patience));
        let at_once = if part[0].is_idle() { 1 } else { FETCHES_AT_ONCE };
        let fetches = stream::iter(Vec::from_iter(fetches)).buffered(at_once);
        let parts: Vec<Failures> = fetches.try_collect().await?;
        parts.into_iter().for_each(|it| failures.add(it));
    }
    Ok(failures)
}

async fn copy(
    from: &Node,
    to: &Node,
    listed: &[Listed],
    buried: &Buried,
    patience: Duration,
) -> Result<Failures, CallError> {
    let mut fetch = Fetch::new(listed);
    while let Some(page) =
        timeout(patience, fetch.next(from)).await.map_err(|_| CallError::TimedOut)??
    {
        let records: Vec<&str> = page.iter().map(|it| it.record.as_str()).collect();
        let outcomes = import(to, &records, &mut fetch.failures).await?;
        let ended = page.iter().zip(&outcomes).filter(|(_, it)| it.as_deref() == Some("buried"));
        lock(buried).extend(ended.map(|(it, _)| (from.index, it.id, it.version)));
        let count = outcomes.iter().flatten().count() as u64;
        to.update(|it| {
            (it.missing, it.repaired) = (it.missing.saturating_sub(count), it.repaired + count)
        });
    }
    Ok(fetch.failures)
}

fn lock(buried: &Buried) -> MutexGuard<'_, HashSet<(usize, u64, u64)>> {
    buried.lock().expect("a panic ends the process")
}
