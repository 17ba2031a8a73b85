//! What a run was made of: its faults, and how long each kind of reply took.

use std::collections::BTreeMap;

use ferro_check::gateway::history::{Entry, Outcome};
use ferro_measure::Percentiles;

/// A table with one row for each kind of reply, fault and wait in `history`.
pub fn summary(history: &[Entry]) -> String {
    let mut rows: BTreeMap<String, Vec<f64>> = BTreeMap::new();
    for entry in history {
        let (row, took_us) = match entry {
            Entry::Call(call) => {
                (format!("reply: {}", label(&call.outcome)), call.answered_us - call.sent_us)
            }
            Entry::Fault { at_us, until_us, kind, .. } => {
                (format!("fault: {kind}"), until_us - at_us)
            }
            Entry::Rest { after, took_us, .. } => (format!("rest: after {after}"), *took_us),
            _ => continue,
        };
        rows.entry(row).or_default().push(took_us as f64 / 1e6);
    }
    let mut table = format!("{:>9} {:>7} {:>7} {:>7}\n", "count", "p50, s", "p99", "slowest");
    for (row, seconds) in rows {
        let Percentiles { count, p50_s, p99_s, max_s } = seconds.into_iter().collect();
        table += &format!("{count:>9} {p50_s:>7.3} {p99_s:>7.3} {max_s:>7.3}  {row}\n");
    }
    table
}

fn label(outcome: &Outcome) -> &'static str {
    match outcome {
        Outcome::Done => "acknowledged",
        Outcome::Refused(_) => "refused",
        Outcome::InDoubt(_) => "error -20",
        Outcome::NotReady => "error -28",
        Outcome::Silence => "none, from a dead gateway",
        Outcome::Found(_) | Outcome::NotFound => "a status",
        Outcome::Unsure => "a status that may be stale",
        Outcome::Nonsense(_) => "nonsense",
    }
}
