//! Charges each node with the acknowledged changes that it does not have yet, so that reads avoid it.

use tokio::time::Instant;

use super::tally::{Answer, Tally};
use crate::nodes::{Debts, Nodes};

/// A round that has been answered, while some of its requests are still under way.
pub struct Aftermath {
    nodes: Nodes,
    at: Instant,
    /// The positions of the changes that were acknowledged.
    changes: Vec<usize>,
    awaited: usize,
}

impl Aftermath {
    /// `None` if there is nothing more to hear.
    pub fn begin(nodes: &Nodes, tallies: &[Tally]) -> Option<Self> {
        let changes = (0..tallies.len()).filter(|at| tallies[*at].is_acknowledged()).collect();
        let mut it = Self { nodes: nodes.clone(), at: Instant::now(), changes, awaited: 0 };
        let first = &tallies[*it.changes.first()?];
        for node in nodes.all() {
            if matches!(first.answers[node.index], Answer::Awaited) {
                node.update_debts(|debts| debts.await_answer(it.at));
                it.awaited += 1;
            } else {
                node.update_debts(|debts| it.charge(debts, |at| &tallies[at].answers[node.index]));
            }
        }
        (it.awaited > 0).then_some(it)
    }

    /// Returns whether those were the last.
    pub fn note_answers(&mut self, node: usize, answers: &[Answer]) -> bool {
        self.nodes.get(node).update_debts(|debts| {
            debts.note_answer(self.at);
            self.charge(debts, |at| &answers[at]);
        });
        self.awaited -= 1;
        self.awaited == 0
    }

    fn charge<'a>(&self, debts: &mut Debts, answer_to: impl Fn(usize) -> &'a Answer) {
        for answer in self.changes.iter().map(|at| answer_to(*at)) {
            if !matches!(answer, Answer::Saved(_)) {
                debts.note_unpooled(self.at);
            }
            // A pool that has refused it would not hold it after a repair either.
            let is_refused = matches!(answer, Answer::Refused(_)) && answer.is_verdict();
            if !answer.is_on_disk() && !is_refused {
                debts.note_miss(self.at);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use ferro_rpc::error::Code;
    use serde_json::json;

    use super::*;
    use crate::stamps::Seen;

    /// Whether a node that gives this answer after the acknowledgement is left owing the change.
    fn has_missed(answer: Answer) -> bool {
        let node = json!({"rpc": "http://127.0.0.1:1", "auth": "a:b"});
        let config =
            json!({"listen": "127.0.0.1:0", "auth": "a:b", "copies": 1, "nodes": [node, node]});
        let nodes =
            Nodes::new(&serde_json::from_value(config).unwrap(), &Default::default()).unwrap();
        let tally = Tally { answers: vec![Answer::Copied, Answer::Awaited], needed: 1 };
        let mut aftermath = Aftermath::begin(&nodes, &[tally]).unwrap();
        aftermath.note_answers(1, &[answer]);
        nodes.get(1).debts(|it| it.owes_from(Instant::now()))
    }

    #[tokio::test]
    async fn a_node_that_objects_to_a_change_after_its_acknowledgement_has_missed_it() {
        assert!(has_missed(Answer::Later(Seen::default())));
    }

    #[tokio::test]
    async fn a_node_that_did_not_run_a_change_has_missed_it() {
        let failure = |error| Answer::new(Ok(Err(error)));
        assert!(has_missed(failure(Code::Misc.because("Not run: other clients are waiting"))));
        assert!(!has_missed(failure(Code::Rejected.because("insufficient fee"))));
    }
}
