//! The figures of a herd or of outages.

use std::fmt;

use ferro_measure::{PROMISED_S, Percentiles, Seconds};
use serde::{Deserialize, Serialize};

use crate::stages::{NodeStages, Stages, Timeline};

/// What became of each class of rescue.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub(super) rows: Vec<Row>,
    pub(super) node_stages: NodeStages,
    pub(super) ordinary: ferro_measure::Report,
}

/// Shows some rows under their heading.
pub(crate) struct Table<'a>(pub &'a [Row]);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Row {
    class: String,
    #[serde(flatten)]
    pub time: Percentiles,
    pub stages: Stages,
    /// How many were sent, timed or not.
    pub sent: usize,
    /// Those that were not accepted within ten seconds or never arrived, and the timed ones that arrived later.
    pub late: usize,
}

impl Row {
    pub fn new(class: &str, timelines: &[Timeline]) -> Self {
        let times_s = timelines.iter().map(|timeline| timeline.arrived_s);
        Self {
            class: class.to_owned(),
            time: times_s.clone().collect(),
            stages: Stages::of(timelines.iter().copied()),
            sent: timelines.len(),
            late: times_s.filter(|time_s| *time_s > PROMISED_S).count(),
        }
    }
}

impl Report {
    /// Whether nothing was late, and every answer was right.
    pub fn passed(&self) -> bool {
        self.rows.iter().all(|row| row.late == 0)
            && self.ordinary.gates.late + self.ordinary.violations.count() == 0
    }
}

impl fmt::Display for Table<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "class       late/sent  timed  p50/p99/max s        {} (p50/p99)",
            Stages::HEADING
        )?;
        for Row { class, time, stages, sent, late } in self.0 {
            let [p50, p99, max] = [time.p50_s, time.p99_s, time.max_s].map(Seconds);
            let (counts, times) = (format!("{late}/{sent}"), format!("{p50}/{p99}/{max}"));
            writeln!(f, "{class:<10}{counts:>11}{:>7}  {times:<21}{stages}", time.count)?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rows, node_stages, ordinary } = self;
        writeln!(f, "{}{node_stages}", Table(rows))?;
        for (kind, (count, example)) in &ordinary.violations.0 {
            writeln!(f, "{kind:?} {count} times, first: {example}")?;
        }
        let (traffic, gates) = (&ordinary.traffic, &ordinary.gates);
        write!(f, "ordinary: {}/{} txs taken, ", traffic.accepted_txs, traffic.offered_txs)?;
        writeln!(f, "{}/{} timed ones late", gates.late, gates.eligible)?;
        write!(f, "p99 (acknowledgement), s:")?;
        for Row { class, time, stages, .. } in rows {
            write!(
                f,
                " {class} {} ({})",
                Seconds(time.p99_s),
                Seconds(stages.acknowledgement.p99_s)
            )?;
        }
        write!(f, "; {}", if self.passed() { "PASSED" } else { "FAILED" })
    }
}
