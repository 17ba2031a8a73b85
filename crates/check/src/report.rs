//! What the judge found.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::history::Line;

/// One bug usually shows thousands of times, and the first few tell the story.
const MAX_EXAMPLES: usize = 3;

/// One thing that the documents promise. `docs/reliability.md` says how each is judged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "`Check::ALL` describes each")]
pub enum Check {
    Pools,
    Templates,
    Replacements,
    Replies,
    Delivery,
    Retention,
    Records,
    Fates,
    Reorganizations,
    Comebacks,
    Promptness,
    Statuses,
    Expiries,
    Deadlines,
    Rungs,
    Climbs,
    Thrift,
    Abandonments,
    Receipts,
    Events,
    Quotes,
    Admissions,
    Refusals,
    Blocks,
    Readiness,
    Health,
    Tips,
    Survival,
}

impl Check {
    /// Every check, with the promise that it belongs to and what it counts.
    pub const ALL: [(Self, &str, &str); 28] = [
        (Self::Pools, "1: a pool has no conflicts and no orphans", "pools"),
        (Self::Templates, "1: a template is valid on its tip", "templates"),
        (Self::Replacements, "2: a replacement pays for its bytes", "figures"),
        (Self::Replies, "2: a reply acknowledges, or gives a true reason", "replies"),
        (Self::Delivery, "3: builders have a package within 10 s", "packages"),
        (Self::Retention, "3: and go on having it, restarts or not", "looks"),
        (Self::Records, "4: an acknowledged package is still saved", "lookups"),
        (Self::Fates, "4: it confirms, or a conflict does", "packages"),
        (Self::Reorganizations, "5: a pool never conflicts with its chain", "pools"),
        (Self::Comebacks, "6: what was displaced or evicted comes back", "packages"),
        (Self::Promptness, "6: and does so as soon as it can", "cycles"),
        (Self::Statuses, "a package's status agrees with the chain", "statuses"),
        (Self::Expiries, "a record ends 24 blocks after it is decided", "statuses"),
        (Self::Deadlines, "a ladder is on top two blocks before it is due", "statuses"),
        (Self::Rungs, "a ladder does not come down", "statuses"),
        (Self::Climbs, "a block that passes a ladder over costs a rung", "statuses"),
        (Self::Thrift, "a ladder pays no more than it must", "statuses"),
        (Self::Abandonments, "an abandoned package stays so", "lookups"),
        (Self::Receipts, "those said to hold a package do", "statuses"),
        (Self::Events, "events tell all that statuses show", "lookups"),
        (Self::Quotes, "a quote is exact to the sat", "quotes"),
        (Self::Admissions, "nothing invalid or unpaid is acknowledged", "packages"),
        (Self::Refusals, "a refusal changes nothing", "transactions"),
        (Self::Blocks, "every block is valid", "blocks"),
        (Self::Readiness, "a restarted node answers only once caught up", "restarts"),
        (Self::Health, "health says whether a node answers", "changes"),
        (Self::Tips, "tips only advance, and agree in the end", "tips"),
        (Self::Survival, "no node stops unasked", "faults"),
    ];
}

/// The judgement of one history.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// What the history holds.
    pub totals: Totals,
    /// What each check found, if it saw anything.
    pub findings: BTreeMap<Check, Finding>,
}

/// How much happened.
#[derive(Debug, Default, Serialize)]
pub struct Totals {
    /// Submissions that a node acknowledged.
    pub acknowledged: usize,
    /// Those of them with more than one transaction.
    pub acknowledged_multiple: usize,
    /// Refusals, by reason.
    pub refusals: BTreeMap<String, usize>,
    /// Faults, by kind.
    pub faults: BTreeMap<String, usize>,
    /// Times that a node left a tip for another branch.
    pub reorganizations: usize,
    /// For each restart, how long after its port opened the node first gave its tip.
    pub restart_ms: Vec<u64>,
}

/// What one check found.
#[derive(Debug, Default, Serialize)]
pub struct Finding {
    /// How many observations it judged.
    pub judged: usize,
    /// How many more it could not: a block was missing, or a fault lifted the promise.
    pub skipped: usize,
    /// How many broke the promise.
    pub broken: usize,
    /// The first few of those.
    pub examples: Vec<Violation>,
}

/// One broken promise.
#[derive(Debug, Serialize)]
pub struct Violation {
    /// What is wrong.
    pub problem: String,
    /// The lines that show it.
    pub evidence: Vec<String>,
}

impl Report {
    /// The checks that failed.
    pub fn broken(&self) -> Vec<Check> {
        self.findings.iter().filter(|(_, it)| it.broken > 0).map(|(check, _)| *check).collect()
    }

    /// Counts one observation, which is a violation if it has a `problem`.
    pub(crate) fn judge<'a>(
        &mut self,
        check: Check,
        problem: Option<String>,
        evidence: impl IntoIterator<Item = &'a Line>,
    ) {
        let finding = self.findings.entry(check).or_default();
        finding.judged += 1;
        let Some(problem) = problem else { return };
        finding.broken += 1;
        if finding.examples.len() < MAX_EXAMPLES {
            let evidence = evidence.into_iter().map(Line::to_string).collect();
            finding.examples.push(Violation { problem, evidence });
        }
    }

    pub(crate) fn skip(&mut self, check: Check) {
        self.findings.entry(check).or_default().skipped += 1;
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.totals)?;
        writeln!(f, "{:<50}{:>7}{:>9}{:>10}", "promise", "broken", "skipped", "judged")?;
        let nothing = Finding::default();
        let findings = Check::ALL.map(|(check, promise, unit)| {
            (self.findings.get(&check).unwrap_or(&nothing), promise, unit)
        });
        for (Finding { judged, skipped, broken, .. }, promise, unit) in findings {
            writeln!(f, "{promise:<50}{broken:>7}{skipped:>9}{judged:>10} {unit}")?;
        }
        for (finding, promise, _) in findings {
            for Violation { problem, evidence } in &finding.examples {
                writeln!(f, "\nBROKEN {promise}\n  {problem}")?;
                evidence.iter().try_for_each(|line| writeln!(f, "    {line}"))?;
            }
        }
        match self.broken().len() {
            0 => write!(f, "\nNo promise was broken."),
            count => write!(f, "\n{count} of {} checks failed.", Check::ALL.len()),
        }
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { acknowledged, acknowledged_multiple, reorganizations, .. } = self;
        writeln!(f, "{acknowledged} acknowledged, {acknowledged_multiple} with several members")?;
        for (name, counts) in [("refused", &self.refusals), ("faults", &self.faults)] {
            let kinds: Vec<_> = counts.iter().map(|(kind, n)| format!("{n} {kind}")).collect();
            writeln!(f, "{} {name}: {}", counts.values().sum::<usize>(), kinds.join(", "))?;
        }
        write!(f, "{reorganizations} reorganizations, {} restarts", self.restart_ms.len())?;
        if let Some(slowest) = self.restart_ms.last() {
            let median = self.restart_ms[self.restart_ms.len() / 2];
            write!(f, " (ready in {median} ms at the median, {slowest} ms at most)")?;
        }
        writeln!(f)
    }
}
