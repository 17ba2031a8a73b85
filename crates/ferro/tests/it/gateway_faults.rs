//! Short runs of two gateways against the model, with late and lost calls and broken nodes.

use std::process::Command;

use ferro_check::gateway::history::Entry;
use ferro_check::gateway::shared::{Answer, Ask};
use ferro_check::gateway::{Promise, judge};

use crate::faults::EXPECTED;
use crate::harness::FERRO;
use crate::tools;

const LONE_FLAGS: &str = "faults --gateway --nodes 2 --builders 1 --fronted 1 --block-interval 0 \
                          --rate 0 --seconds 10 --wallets 16 --gap-ms 500 --silence-ms 1000 --dir";
const WIDE_FLAGS: &str = "faults --gateway --nodes 6 --builders 1 --block-interval 0 --rate 0 \
                          --seconds 10 --wallets 12 --gap-ms 500 --silence-ms 1000 \
                          --fronted 5 --copies 3 --untimed --wide --dir";
const GROUP_FLAGS: &str = "faults --gateway --nodes 4 --builders 1 --group 3 --channels 50 \
                           --block-interval 0 --rate 0 --seconds 10 --wallets 12 --gap-ms 300 \
                           --silence-ms 1000 --untimed --wide reorgs --dir";

/// The history of a run, whether it passed, and what it printed.
fn run(flags: &str) -> (Vec<Entry>, bool, String) {
    let (mut dir, mut command) = (tempfile::tempdir().unwrap(), Command::new(FERRO));
    command.args(flags.split(' ')).arg(dir.path()).args(["--expect", EXPECTED]);
    let output = command.output().unwrap();
    dir.disable_cleanup(!output.status.success());
    let printed = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    let printed = format!("ferro {flags} {}\n{}", dir.path().display(), printed.concat());
    let text = std::fs::read_to_string(dir.path().join("gateway.jsonl")).expect(&printed);
    let history = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    (history, output.status.success(), printed)
}

/// Whether `promise` is found broken once `tamper` has been at every line of `history`.
fn catches(history: &[Entry], promise: Promise, tamper: impl Fn(&mut Entry)) -> bool {
    let mut history = history.to_vec();
    history.iter_mut().for_each(tamper);
    judge(&history).broken().contains(&promise)
}

#[test]
fn gateways_before_a_lone_node_keep_their_promises_and_the_judge_would_notice_if_not() {
    let (history, has_passed, printed) = run(LONE_FLAGS);
    assert!(has_passed, "{printed}");
    let report = judge(&history);
    for (promise, words) in
        Promise::ALL.into_iter().filter(|(promise, _)| *promise < Promise::Fresh)
    {
        assert!(report.judged(promise) > 0, "this was never judged: {words}");
    }
    assert!(catches(&history, Promise::Linearizable, |entry| {
        let Entry::Exchange(exchange) = entry else { return };
        let acknowledged = exchange.calls.iter_mut().filter(|(_, answer)| *answer == Answer::Done);
        acknowledged.for_each(|(_, answer)| *answer = Answer::NotReady);
    }));
}

#[test]
fn gateways_keep_their_promises_with_wrong_clocks_large_records_and_reorganizations() {
    if !tools::has("faketime", &["faketime", "--version"]) {
        return;
    }
    let (_, has_passed, printed) = run(WIDE_FLAGS);
    assert!(has_passed, "{printed}");
}

#[test]
fn a_group_is_linearizable_and_the_judge_would_notice_if_not() {
    let (history, has_passed, printed) = run(GROUP_FLAGS);
    assert!(has_passed, "{printed}");
    assert!(judge(&history).judged(Promise::Survival) > 0, "no fault was made\n{printed}");
    assert!(catches(&history, Promise::Linearizable, |entry| {
        let Entry::Exchange(exchange) = entry else { return };
        let listings = exchange.calls.iter_mut().filter(|(ask, _)| *ask == Ask::List);
        listings.for_each(|(_, answer)| *answer = Answer::Found(Vec::new()));
    }));
    assert!(catches(&history, Promise::Events, |entry| {
        if let Entry::Event { at_us, .. } | Entry::Missed { at_us, .. } = entry {
            *at_us = 0;
        }
    }));
}
