//! One try at some changes under one stamp: ask the nodes, and wait no longer than is of use.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use ferro_rpc::client::CallError;
use ferro_rpc::stamp::Stamp;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};

use super::aftermath::Aftermath;
use super::judges::{self, Choice};
use super::rulings::Rulings;
use super::tally::{Answer, Tally, parse};
use crate::nodes::{Call, Node, Nodes, outcome_of};

/// How long the first answer is waited for, from nodes that are up.
const FIRST_ANSWER: Duration = Duration::from_secs(30);
/// Once one node has saved a change, the rest get this many times the usual patience: a slow
/// acknowledgement is better than an error.
const PATIENCES_FOR_COPIES: u32 = 15;

/// What a node has said.
enum News {
    Answers(usize, Vec<Answer>),
    /// Of a copy of one change's record, if that has settled anything.
    Copy {
        node: usize,
        change: usize,
        answer: Option<Answer>,
    },
}

/// The changes of one round, and the requests that are under way for them.
pub struct Round<'a> {
    nodes: &'a Nodes,
    calls: Arc<[Call]>,
    rulings: Rulings,
    stamp: Stamp,
    tallies: Vec<Tally>,
    requests: FuturesUnordered<BoxFuture<'static, News>>,
    /// Whether each node was complete when the round began.
    are_complete: Vec<bool>,
    /// Each node and change for which a copy has been tried.
    copied: HashSet<(usize, usize)>,
}

impl<'a> Round<'a> {
    /// Sends `calls`. Each request runs to its end, whether or not the round waits for it.
    pub fn start(nodes: &'a Nodes, calls: &[Call], made_at: Instant, stamp: Stamp) -> Self {
        let needed = |call: &Call| match &*call.method {
            // A node that missed it would go on offering the package.
            "abandonpackage" => nodes.count(),
            _ => nodes.copies(),
        };
        let tally =
            |call| Tally { answers: vec![Answer::Skipped; nodes.count()], needed: needed(call) };
        let standings = nodes.standings();
        let mut round = Self {
            nodes,
            calls: calls.into(),
            rulings: Rulings::new(made_at),
            stamp,
            tallies: calls.iter().map(tally).collect(),
            requests: FuturesUnordered::new(),
            are_complete: standings.iter().map(|it| it.is_complete).collect(),
            copied: HashSet::new(),
        };
        let asks_all = standings.iter().all(|it| !it.is_up)
            || calls.iter().any(|call| call.method == "abandonpackage");
        for node in nodes.all().filter(|node| asks_all || standings[node.index].is_up) {
            round.ask(node, Choice::OnTip);
        }
        round
    }

    /// Waits for what is of use, and notes which nodes the acknowledgements have not waited for.
    pub async fn finish(mut self) -> Vec<Tally> {
        self.wait().await;
        // A rescue that no node on the tip can take is better off with the others than with none.
        if self.tallies.iter().all(|tally| tally.count(Answer::is_verdict) == 0) {
            let is_behind = |it: &Node| matches!(self.tallies[0].answers[it.index], Answer::Behind);
            let behind: Vec<_> = self.nodes.all().filter(is_behind).collect();
            if !behind.is_empty() {
                behind.into_iter().for_each(|node| self.ask(node, Choice::Anyway));
                self.wait().await;
            }
        }
        judges::pass_on_parents(self.nodes, &self.calls, &self.tallies).await;
        if let Some(mut aftermath) = Aftermath::begin(self.nodes, &self.tallies) {
            tokio::spawn(async move {
                while let Some(news) = self.requests.next().await {
                    if let News::Answers(node, answers) = news
                        && aftermath.note_answers(node, &answers)
                    {
                        break;
                    }
                }
            });
        }
        self.tallies
    }

    fn ask(&mut self, node: Node, choice: Choice) {
        let (index, stamp, calls) = (node.index, self.stamp.clone(), self.calls.clone());
        self.tallies.iter_mut().for_each(|tally| tally.answers[index] = Answer::Awaited);
        let rulings = self.rulings.clone();
        let request = tokio::spawn(async move {
            let answers = judges::ask(&node, &stamp, &calls, &rulings, choice).await;
            rulings.note_end(&node);
            answers
        });
        let news =
            move |it: Result<_, _>| News::Answers(index, it.expect("a panic ends the process"));
        self.requests.push(request.map(news).boxed());
    }

    /// Waits until each change is settled, or no more is to be hoped. A lone one that is overruled is
    /// sent again at once. In a batch it matters what each node has made of the others.
    async fn wait(&mut self) {
        let (start, mut first_answer) = (Instant::now(), None);
        while !matches!(&self.tallies[..], [only] if only.is_overruled()) {
            let Some(patience) = self.patience() else { break };
            // The others may take as long again as the first did, so a long batch is given its time.
            let deadline =
                first_answer.map_or(start + FIRST_ANSWER, |at| at + (at - start) + patience);
            match timeout_at(deadline, self.requests.next()).await {
                Ok(Some(News::Answers(node, answers))) => {
                    if answers.iter().any(|it| it.is_verdict() || matches!(it, Answer::Refused(_)))
                    {
                        first_answer.get_or_insert_with(Instant::now);
                    }
                    self.tallies
                        .iter_mut()
                        .zip(answers)
                        .for_each(|(it, answer)| it.answers[node] = answer);
                }
                Ok(Some(News::Copy { node, change, answer: Some(answer) })) => {
                    self.tallies[change].answers[node] = answer;
                }
                Ok(Some(News::Copy { .. })) => {}
                Ok(None) | Err(_) => break,
            }
            (0..self.standing()).for_each(|change| self.start_copies(change));
        }
    }

    /// How many changes come before the first that is overruled. The rest will be sent again.
    fn standing(&self) -> usize {
        self.tallies.iter().take_while(|tally| !tally.is_overruled()).count()
    }

    /// Whether a change is acknowledged, and has met every acknowledged one that it should end. The
    /// nodes that acknowledge it may all lack such a one, if they are no majority or one has lost its disk.
    fn is_settled(&self, tally: &Tally) -> bool {
        let answers = tally.answers.iter().zip(&self.are_complete);
        let witnesses =
            answers.filter(|(answer, is_complete)| answer.is_on_disk() && **is_complete);
        tally.is_acknowledged() && witnesses.count() >= self.nodes.quorum()
    }

    /// How long the changes that are not yet settled are worth waiting for, if there are any.
    fn patience(&self) -> Option<Duration> {
        let (standing, repeated) = self.tallies.split_at(self.standing());
        let open = standing.iter().filter(|tally| !self.is_settled(tally));
        let lacks_copies = |tally: &Tally| tally.saver().is_some() && !tally.is_acknowledged();
        let times = open.map(|tally| if lacks_copies(tally) { PATIENCES_FOR_COPIES } else { 1 });
        times.chain(repeated.first().map(|_| 1)).max().map(|times| self.nodes.patience() * times)
    }

    /// Makes up the number of copies with nodes whose pools refused the package, and if that
    /// cannot be enough, with nodes that are behind or were taken to be down.
    fn start_copies(&mut self, change: usize) {
        let tally = &self.tallies[change];
        let Some((saver, result)) = tally.saver().filter(|_| !self.is_settled(tally)) else {
            return;
        };
        let Some(txid) = a_txid_in(result) else { return };
        let is_short = tally
            .count(|it| !matches!(it, Answer::Skipped | Answer::Behind | Answer::Unknown(_)))
            < tally.needed;
        for (node, answer) in tally.answers.iter().enumerate() {
            let is_wanted = match answer {
                Answer::Refused(_) => true,
                Answer::Skipped | Answer::Behind => is_short,
                _ => false,
            };
            if is_wanted && self.copied.insert((node, change)) {
                let [from, to] = [saver, node].map(|index| self.nodes.get(index));
                let copy = copy(from, to, txid.clone(), self.stamp.unix_us + change as u64);
                let news =
                    move |it: Result<_, _>| News::Copy { node, change, answer: it.ok().flatten() };
                self.requests.push(copy.map(news).boxed());
            }
        }
    }
}

/// Gives `to` the record that `from` saved under `stamp`. It counts as a copy only where the call
/// itself would have had its full effect.
async fn copy(from: Node, to: Node, txid: String, stamp: u64) -> Result<Option<Answer>, CallError> {
    let Some(entry) = find(&from, &txid, stamp).await? else { return Ok(None) };
    let import = Call::new("importpackage", json!([entry["record"], true]));
    Ok(match Answer::new(outcome_of(to.send(None, &[import]).await?.remove(0))) {
        Answer::Saved(_) => find(&to, &txid, stamp).await?.map(|_| Answer::Copied),
        later @ Answer::Later(_) => Some(later),
        _ => None,
    })
}

/// The record that `node` is looking after with this member and stamp.
async fn find(node: &Node, txid: &str, stamp: u64) -> Result<Option<Value>, CallError> {
    #[derive(Deserialize)]
    struct Page {
        packages: Vec<Value>,
    }
    let page: Page = node.ask("listpackages", json!([{"txid": txid}])).await?;
    Ok(page.packages.into_iter().find(|it| it["stamp"] == stamp && it["state"] != "abandoned"))
}

/// A member of the package that a node has accepted with this result.
fn a_txid_in(result: &RawValue) -> Option<String> {
    let txid = match parse(result)? {
        Value::Object(verdict) => {
            verdict.get("tx-results")?.as_object()?.values().next()?["txid"].clone()
        }
        txid => txid,
    };
    txid.as_str().map(str::to_owned)
}
