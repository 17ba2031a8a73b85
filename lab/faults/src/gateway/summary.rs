//! What a run was made of: its faults, and how long each kind of reply took.

use std::collections::BTreeMap;

use ferro_check::gateway::history::Entry;
use ferro_check::gateway::shared::{Answer, Ask, Exchange, Server};
use ferro_measure::Percentiles;

/// A table with one row for each kind of reply, fault and wait in `history`, and its share of those
/// under the same heading.
pub fn summary(history: &[Entry]) -> String {
    let mut rows: BTreeMap<String, Vec<f64>> = BTreeMap::new();
    let mut during_us = 0..0;
    for entry in history {
        let (row, took_us) = match entry {
            Entry::Began { at_us, until_us } => {
                during_us = *at_us..*until_us;
                continue;
            }
            Entry::Exchange(exchange) if during_us.contains(&exchange.sent_us) => {
                let took_s = (exchange.answered_us - exchange.sent_us) as f64 / 1e6;
                call_rows(exchange).for_each(|row| rows.entry(row).or_default().push(took_s));
                continue;
            }
            Entry::Fault { at_us, until_us, kind, .. } => {
                (format!("fault: {kind}"), until_us - at_us)
            }
            Entry::Rest { after, took_us, .. } => (format!("rest: after {after}"), *took_us),
            _ => continue,
        };
        rows.entry(row).or_default().push(took_us as f64 / 1e6);
    }
    let heading = |row: &str| row.split(':').next().unwrap_or_default().to_owned();
    let mut totals = BTreeMap::<_, usize>::new();
    rows.iter()
        .for_each(|(row, seconds)| *totals.entry(heading(row)).or_default() += seconds.len());
    let mut table =
        format!("{:>9} {:>6} {:>7} {:>7} {:>7}\n", "count", "%", "p50, s", "p99", "slowest");
    for (row, seconds) in rows {
        let percent = 100.0 * seconds.len() as f64 / totals[&heading(&row)] as f64;
        let Percentiles { count, p50_s, p99_s, max_s, .. } = seconds.into_iter().collect();
        table +=
            &format!("{count:>9} {percent:>6.2} {p50_s:>7.3} {p99_s:>7.3} {max_s:>7.3}  {row}\n");
    }
    table
}

/// The rows for the calls that a gateway answered. A node's answers and a dead gateway's silence say
/// nothing of how available the nodes are together.
fn call_rows(exchange: &Exchange) -> impl Iterator<Item = String> {
    exchange.calls.iter().filter_map(|(ask, answer)| {
        let call = match (exchange.server, ask) {
            (Server::Node(_), _) => return None,
            (_, Ask::Submit(_) | Ask::Keep(_)) => "submission",
            (_, Ask::Abandon(_) | Ask::Disarm) => "abandonment",
            (_, Ask::Status(_)) => "status",
            (_, Ask::List) => "listing",
        };
        let reply = match answer {
            Answer::Silence => return None,
            Answer::Done | Answer::Confirmed => "acknowledged",
            Answer::Committed => "error -20, committed",
            Answer::InDoubt => "error -20",
            Answer::Refused(_) => "refused",
            Answer::NotReady => "error -28",
            Answer::NotFound | Answer::Found(_) => "sure",
            Answer::Unsure => "may be stale",
            Answer::Nonsense(_) => "nonsense",
        };
        Some(format!("{call}: {reply}"))
    })
}
