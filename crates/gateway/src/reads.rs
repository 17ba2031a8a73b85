//! Reads: from the best node, from the next if that one is slow, and never from less work.

use std::cmp::Reverse;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ferro_rpc::client::CallError;
use ferro_rpc::error::{Code, RpcError};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until};

use crate::nodes::{Call, Node, Nodes, Outcome, Tip, Work, is_trusted, outcome_of};

/// Carries out the calls that change nothing.
pub struct Reader {
    pub nodes: Nodes,
    /// The most work that any answer may have come from.
    shown: Mutex<Work>,
    /// The node that answered last. It is kept to, so that a client sees one pool and one of two
    /// tied tips, and so that a slow node costs only one read its head start.
    favourite: AtomicUsize,
}

/// A node's answer, with the work of its tip just before and just after.
pub struct Reading {
    pub node: usize,
    pub outcome: Outcome,
    pub work: [Work; 2],
}

impl Reader {
    pub fn new(nodes: Nodes) -> Self {
        Self { nodes, shown: Mutex::default(), favourite: AtomicUsize::new(0) }
    }

    /// Whether `method` only reads, so that it is safe to ask several nodes.
    pub fn takes(method: &str) -> bool {
        ["get", "list", "estimate", "test", "decode", "wait", "help", "uptime"]
            .iter()
            .any(|start| method.starts_with(start))
    }

    pub async fn read(&self, call: &Call) -> Outcome {
        let (shown, mut unasked) = (self.shown(), self.best_first().into_iter());
        let mut asked = FuturesUnordered::new();
        // A node may lack what another has, so "not found" is believed of a quorum, or of the last.
        let (mut not_found, mut deadline) = (Vec::new(), None);
        while not_found.len() < self.nodes.quorum() {
            asked.extend(unasked.next().map(|node| ask(node, call)));
            let reading = tokio::select! {
                reading = asked.next() => reading,
                () = sleep(self.nodes.head_start()), if unasked.len() > 0 => continue,
                () = sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => None,
            };
            match reading {
                None => break,
                Some(Ok(reading)) if reading.work[0] < shown => {}
                Some(Ok(reading)) if reading.is_not_found() => {
                    deadline.get_or_insert(Instant::now() + self.nodes.patience());
                    not_found.push(reading);
                }
                Some(Ok(reading)) => {
                    self.favourite.store(reading.node, Relaxed);
                    return self.show(reading);
                }
                Some(Err(_)) => {}
            }
        }
        not_found.pop().map_or_else(|| Err(no_node()), |reading| self.show(reading))
    }

    /// Gives a call that makes a block to one node after another, until one is a builder.
    pub async fn build(&self, call: &Call) -> Outcome {
        let mut outcome = Err(no_node());
        for node in self.best_first() {
            match ask(node, call).await {
                Ok(Reading { outcome: Err(error), .. }) if error.code == Code::Misc => {
                    outcome = Err(error)
                }
                Ok(reading) => return self.show(reading),
                Err(CallError::NotConnected(_)) => {}
                Err(error) => {
                    return Err(
                        Code::Database.because(format!("The block may have been made: {error}"))
                    );
                }
            }
        }
        outcome
    }

    pub fn shown(&self) -> Work {
        *self.shown.lock().expect("nothing panics while it holds this")
    }

    /// Notes that a client is about to see `reading`.
    pub fn show(&self, reading: Reading) -> Outcome {
        let mut shown = self.shown.lock().expect("nothing panics while it holds this");
        *shown = reading.work[0].max(reading.work[1]).max(*shown);
        reading.outcome
    }

    /// The nodes that can be trusted, most work first.
    pub fn best_first(&self) -> Vec<Node> {
        let (all, favourite) = (self.nodes.standings(), self.favourite.load(Relaxed));
        let mut nodes: Vec<_> =
            self.nodes.all().filter(|node| is_trusted(&all, node.index)).collect();
        nodes.sort_by_key(|node| (Reverse(all[node.index].work), node.index != favourite));
        nodes
    }
}

impl Reading {
    pub fn is_not_found(&self) -> bool {
        matches!(&self.outcome, Err(error) if error.code == Code::NotFound)
    }
}

/// Makes `call` between two looks at the tip, in one batch. The first look is the least work that
/// the answer can come from, and the second the most.
pub async fn ask(node: Node, call: &Call) -> Result<Reading, CallError> {
    let mut replies = node.send(None, &[Call::tip(), call.clone(), Call::tip()]).await?;
    let outcome = outcome_of(replies.remove(1))?;
    let [before, after] = [replies.remove(0), replies.remove(0)].map(|reply| reply.parse::<Tip>());
    let work = [before?.chainwork, after?.chainwork];
    node.update(|it| it.work = work[1]);
    Ok(Reading { node: node.index, outcome, work })
}

pub fn no_node() -> RpcError {
    Code::NotReady.because("No node that is up has caught up with what this gateway has shown")
}
