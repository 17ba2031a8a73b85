//! A perfect history passes, and each way of doctoring it is caught.

use std::iter::successors;
use std::time::Duration;

use bitcoin::hashes::Hash;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{BlockHash, Tx, Txid};
use ferro_workload::{Footing, Profile, Submission, Terrain, Workload};

use super::*;

const DELIVERY_US: u64 = 200_000;

/// What a perfect network of one builder and one relay would show, all confirmed in one block.
struct History {
    setup: Setup,
    sent: Vec<Submission>,
    answers: Vec<Answer>,
    arrivals_us: Vec<Option<u64>>,
    block: Block,
    relay_tip: BlockHash,
}

impl History {
    fn perfect() -> Self {
        let profile = Profile::peak(1_000.0, Duration::from_secs(2));
        let terrain = Terrain {
            entry_nodes: vec![1],
            block_vbytes: 30_000_000,
            block_interval: Some(Duration::from_secs(60)),
            pool_vbytes: 75_000_000,
        };
        let mut workload = Workload::new(&profile, &terrain, 0..profile.genesis_coins(), 1);
        let (mut sent, mut answers, mut txids) = (Vec::new(), Vec::new(), vec![Txid::all_zeros()]);
        while let Some(submission) = workload.next() {
            let refusal = submission.footing.required_refusal();
            workload.handle_answer(submission.id, refusal.is_none());
            answers.push(refusal.map_or(Answer::Accepted, |reason| Answer::Refused(reason.into())));
            if refusal.is_none() && !matches!(submission.footing, Footing::Replaces(_)) {
                txids.extend(submission.txs.iter().map(Tx::txid));
            }
            sent.push(submission);
        }
        let arrivals_us = sent.iter().map(|sent| Some(sent.scheduled_us + DELIVERY_US)).collect();
        let [previous, hash] = [0, 1].map(|byte| BlockHash::from_byte_array([byte; 32]));
        let block = Block { hash, previous, height: 1, txids };
        let (unix_us, nodes, builders, height, first_coin) = (0, 2, 1, 0, 0);
        let (alone, seed) = (true, 1);
        let setup = Setup {
            unix_us,
            nodes,
            builders,
            tip: previous,
            height,
            alone,
            seed,
            first_coin,
            profile,
            terrain,
        };
        Self { setup, sent, answers, arrivals_us, block, relay_tip: hash }
    }

    fn first(&self, wanted: impl Fn(&Submission) -> bool) -> usize {
        self.sent.iter().position(wanted).expect("the workload has one")
    }

    /// Every event passes through JSON, as it would through a history file.
    fn report(self) -> Report {
        let mut events = Vec::new();
        for (submission, answer) in self.sent.into_iter().zip(self.answers) {
            let Submission { id, scheduled_us: at_us, eligible, .. } = submission;
            events.push(Event::Sent { at_us, submission });
            events.push(Event::Answered { at_us, id, node: 1, answer, reply: None });
            let arrival_us = self.arrivals_us[id as usize].filter(|_| eligible);
            events.extend(arrival_us.map(|at_us| Event::Arrived { at_us, id }));
        }
        for (node, hash) in [self.block.hash, self.relay_tip].into_iter().enumerate() {
            events.push(Event::Tip { at_us: 2_500_000, took_us: 0, node, hash });
        }
        events.extend([Event::Block(self.block), Event::Pool { node: 0, txids: Vec::new() }]);

        let mut ledger = Ledger::new(self.setup);
        for event in events {
            ledger.record(serde_json::from_str(&serde_json::to_string(&event).unwrap()).unwrap());
        }
        ledger.report(std::iter::empty().collect())
    }
}

fn doctored(doctor: impl FnOnce(&mut History)) -> Report {
    let mut history = History::perfect();
    doctor(&mut history);
    let report = history.report();
    assert!(!report.passed(), "{report}");
    report
}

fn assert_caught(violation: Violation, doctor: impl FnOnce(&mut History)) {
    let report = doctored(doctor);
    assert!(report.violations.0.contains_key(&violation), "{report}");
}

#[test]
fn a_perfect_history_passes() {
    let report = History::perfect().report();
    assert!(report.passed() && report.gates.deadlines > 0, "{report}");
    assert_eq!((report.p99_s, report.delivery.percent()), (0.2, 100.0));
}

#[test]
fn a_slow_lost_or_refused_rescue_is_late() {
    let doctors: [fn(&mut History, usize); 3] = [
        |history, rescue| history.arrivals_us[rescue] = Some(13_000_000),
        |history, rescue| history.arrivals_us[rescue] = None,
        |history, rescue| history.answers[rescue] = Answer::Refused("dust".into()),
    ];
    for doctor in doctors {
        let report = doctored(|history| doctor(history, history.first(|s| s.class.is_rescue())));
        assert_eq!(report.gates.late, 1);
    }
}

#[test]
fn a_rescue_confirmed_after_its_deadline_fails_the_gate() {
    let report = doctored(|history| history.block.height = 4);
    assert_eq!(report.gates.deadlines_missed, report.gates.deadlines);
}

#[test]
fn wrong_verdicts_are_caught() {
    assert_caught(Violation::WrongAnswer, |history| {
        let flawed = history.first(|sent| sent.footing.required_refusal().is_some());
        history.answers[flawed] = Answer::Accepted;
    });
    for reason in ["mempool min fee not met", "bad-txns-inputs-missingorspent", "too-large-cluster"]
    {
        assert_caught(Violation::WrongAnswer, |history| {
            let child = history.first(|sent| sent.footing == Footing::Unconfirmed);
            history.answers[child] = Answer::Refused(reason.into());
        });
    }
}

#[test]
fn unsound_blocks_and_tips_are_caught() {
    assert_caught(Violation::ChildBeforeParent, |history| history.block.txids[1..].reverse());
    assert_caught(Violation::Undelivered, |history| history.block.txids.truncate(100));
    assert_caught(Violation::UnknownTransaction, |history| history.block.txids.rotate_left(1));
    assert_caught(Violation::TipsDisagree, |history| history.relay_tip = history.block.previous);
    assert_caught(Violation::ConflictInChain, |history| {
        let bump = history.first(|sent| matches!(sent.footing, Footing::Replaces(_)));
        history.block.txids.push(history.sent[bump].txs[0].txid());
    });
}

/// Whether it is wrong to refuse a line of `length` transactions, of which a block has the first 41,
/// as too large. The last are sent at 10 µs, and `shown` is who showed that block, and when.
fn is_wrongly_too_large(length: usize, shown: (usize, u64)) -> bool {
    let History { setup, sent, mut block, .. } = History::perfect();
    let spend = |coin| TxBuilder::new([coin]).fee_sat(500).build();
    let line = successors(Some(spend(Utxo::genesis(0))), |tx| Some(spend(Utxo::of(tx, 0))));
    let mut earlier: Vec<Tx> = line.take(length).collect();
    let later = earlier.split_off(41);
    block.txids.splice(1.., earlier.iter().map(Tx::txid));

    let mut ledger = Ledger::new(setup);
    let refused = Answer::Refused("too-large-cluster".into());
    for (id, txs, answer) in [(0, earlier, Answer::Accepted), (1, later, refused)] {
        let (at_us, footing) = (10 * id, Footing::Confirmed);
        let submission = Submission { id, scheduled_us: at_us, txs, footing, ..sent[0].clone() };
        ledger.record(Event::Sent { at_us, submission });
        ledger.record(Event::Answered { at_us, id, node: 1, answer, reply: None });
    }
    ledger.record(Event::Tip { at_us: shown.1, took_us: 0, node: shown.0, hash: block.hash });
    ledger.record(Event::Block(block));
    let report = ledger.report(std::iter::empty().collect());
    report.violations.0.contains_key(&Violation::WrongAnswer)
}

#[test]
fn a_cluster_is_too_large_only_with_the_ancestors_that_its_node_has_not_seen_confirm() {
    assert!(!is_wrongly_too_large(65, (0, 5)), "only the builder had the block");
    assert!(!is_wrongly_too_large(65, (1, 11)), "the node had it too late");
    assert!(is_wrongly_too_large(65, (1, 9)), "the node had it");
    assert!(is_wrongly_too_large(64, (0, 5)), "it fits even without the block");
}
