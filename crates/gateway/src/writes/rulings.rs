//! Keeps a submission from a node that could accept it out of ignorance.
//!
//! A node that lacks an acknowledged package would accept a bump of it that pays too little. That
//! record would spread and end the right one. So such a node waits until it has caught up, or until
//! one that lacks nothing has ruled. One whose pool may lack a stranger's rival also lets another go first.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::tally::{Answer, MISSING_INPUTS};
use crate::nodes::Node;

/// How often a call that waits for an informed node looks at the nodes.
pub const CHECK_PERIOD: Duration = Duration::from_millis(20);
/// How long a node that has rejoined is given to fetch its peers' pools. For 100,000 payments it needs 3 s.
const POOL_FETCH: Duration = Duration::from_secs(30);

/// What the nodes that lack nothing have said in one round. Clones share it.
#[derive(Clone)]
pub struct Rulings {
    /// When the client made the calls.
    pub made_at: Instant,
    /// For each call, the refusal that keeps it from the others. Empty until one has ruled.
    bars: watch::Sender<Vec<Option<Answer>>>,
    /// The nodes whose requests have ended, with a verdict or without.
    done: watch::Sender<Vec<usize>>,
}

impl Rulings {
    pub fn new(made_at: Instant) -> Self {
        Self { made_at, bars: watch::Sender::default(), done: watch::Sender::default() }
    }

    /// Whether `node` has all that was acknowledged before the calls.
    pub fn is_informed(&self, node: &Node) -> bool {
        is_current(node) && !node.debts(|it| it.owes_from(self.made_at))
    }

    /// Takes the answers of a node that was informed when it was asked.
    pub fn note(&self, answers: &[Answer]) {
        // Missing inputs may be that node's own ignorance.
        let is_bar = |it: &&Answer| {
            it.is_verdict()
                && !it.is_on_disk()
                && it.refusal().is_none_or(|it| it.reason != MISSING_INPUTS)
        };
        if answers.iter().any(Answer::is_verdict) {
            self.bars.send_modify(|bars| {
                if bars.is_empty() {
                    bars.extend(answers.iter().map(|it| Some(it).filter(is_bar).cloned()));
                }
                let accepted = bars.iter_mut().zip(answers).filter(|(_, it)| it.is_on_disk());
                accepted.for_each(|(bar, _)| *bar = None);
            });
        }
    }

    pub fn note_end(&self, node: &Node) {
        self.done.send_modify(|it| it.push(node.index));
    }

    /// Waits until `node` may be asked, and returns the refusals of the calls that it must not be given.
    pub async fn bars_for(&self, node: &Node) -> Vec<Option<Answer>> {
        let bars = self.bars_for_missed_changes(node).await;
        let own = deafness(node);
        let knows_better = |it: &Node| deafness(it) < own && self.may_rule_soon(it);
        let better = Vec::from_iter(node.nodes.all().filter(knows_better).map(|it| it.index));
        if better.is_empty() {
            return bars;
        }
        let (mut bars, mut done) = (self.bars.subscribe(), self.done.subscribe());
        // It gives up sooner than the others do, since it may have the change that they are waiting for.
        tokio::select! {
            _ = bars.wait_for(|it| !it.is_empty()) => {}
            _ = done.wait_for(|done| better.iter().all(|it| done.contains(it))) => {}
            () = sleep(node.nodes.silence() / 2) => {}
        }
        self.bars.borrow().clone()
    }

    /// If no informed node answers, a rescue is better off with the others than with none.
    async fn bars_for_missed_changes(&self, node: &Node) -> Vec<Option<Answer>> {
        if self.is_informed(node) {
            return Vec::new();
        }
        let (nodes, mut bars) = (&node.nodes, self.bars.subscribe());
        // The others may be under comparison, or be filling their pools, and have what this one lacks.
        let may_be_outdone = || {
            let lacks = !node.standing().is_current || node.debts(|it| it.owes_from(self.made_at));
            lacks && nodes.all().any(|it| it.index != node.index && it.standing().is_up)
        };
        let hope = async {
            while nodes.all().any(|it| self.may_rule_soon(&it)) || may_be_outdone() {
                sleep(CHECK_PERIOD).await;
            }
        };
        let ruling = async {
            tokio::select! {
                _ = bars.wait_for(|it| !it.is_empty()) => {}
                _ = timeout(nodes.silence(), hope) => {}
            }
            // Its own pool may yet take what another has refused.
            if self.may_rule_soon(node) {
                let none = bars.wait_for(|it| it.iter().all(Option::is_none));
                _ = timeout(nodes.patience() / 2, none).await;
            }
        };
        let informed = async {
            while !is_current(node) {
                sleep(CHECK_PERIOD).await;
            }
            node.until_paid(self.made_at).await;
        };
        tokio::select! {
            () = informed => Vec::new(),
            () = ruling => self.bars.borrow().clone(),
        }
    }

    /// Whether `node` is on the tip, and lacks nothing but what is on its way to it.
    fn may_rule_soon(&self, node: &Node) -> bool {
        is_current(node)
            && node.nodes.view(|view| view.all[node.index].is_up && view.is_on_tip(node.index))
            && !node.debts(|it| it.has_missed_by(self.made_at))
    }
}

/// Whether `node` has been refilled, and has offered its pool what it was given.
fn is_current(node: &Node) -> bool {
    node.nodes.view(|view| view.all[node.index].is_current && !view.all[node.index].is_filling)
}

/// The higher this is, the likelier the pool of `node` is to lack what strangers have sent.
fn deafness(node: &Node) -> (bool, Option<Instant>) {
    node.nodes.view(|view| {
        let it = &view.all[node.index];
        (it.is_peerless, it.rejoined_at.filter(|at| at.elapsed() < POOL_FETCH))
    })
}
