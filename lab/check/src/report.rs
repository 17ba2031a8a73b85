//! What the judge found.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::line::Line;

/// One bug usually shows thousands of times, and the first few tell the story.
const MAX_EXAMPLES: usize = 3;

/// One thing that the documents promise.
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
    Rescues,
    Records,
    Fates,
    Offers,
    Reorganizations,
    Comebacks,
    Promptness,
    Statuses,
    Expiries,
    Supersessions,
    Pairings,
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
    Gates,
}

impl Check {
    /// Every check, with the promise that it belongs to and what it counts.
    pub const ALL: [(Self, &str, &str); 33] = [
        (Self::Pools, "1: a pool has no conflicts and no orphans", "pools"),
        (Self::Templates, "1: a template is valid on its tip", "templates"),
        (Self::Replacements, "2: a replacement pays for its bytes", "figures"),
        (Self::Replies, "2: a reply acknowledges, or gives a true reason", "replies"),
        (Self::Delivery, "3: builders have a package within 10 s", "packages"),
        (Self::Retention, "3: and go on having it, restarts or not", "looks"),
        (Self::Rescues, "3: and a rescue confirms by its deadline", "rescues"),
        (Self::Records, "4: an acknowledged package is still saved", "lookups"),
        (Self::Fates, "4: it confirms, or a conflict does", "packages"),
        (Self::Offers, "4: so does each member that no bump has beaten", "transactions"),
        (Self::Reorganizations, "5: a pool never conflicts with its chain", "pools"),
        (Self::Comebacks, "6: what was displaced or evicted comes back", "packages"),
        (Self::Promptness, "6: and does so as soon as it can", "cycles"),
        (Self::Statuses, "a package's status agrees with the chain", "statuses"),
        (Self::Expiries, "a decided record ends when its time is up", "statuses"),
        (Self::Supersessions, "a superseded record ends", "lookups"),
        (Self::Pairings, "a child finds the parent that was refused", "children"),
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
        (Self::Gates, "the measurement found nothing else wrong", "gates"),
    ];

    /// What a list of expected failures calls it.
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

/// The judgement of one history.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// What the history holds.
    pub totals: Totals,
    /// How far the promises about time were put to the test, unless they were left out.
    pub timing: Option<Timing>,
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

/// What became of the packages that were timed.
#[derive(Debug, Default, Serialize)]
pub struct Timing {
    /// The packages that the workload called eligible.
    pub eligible: usize,
    /// Those that no fault cut off on their way, and that so had ten seconds and no more.
    pub never_cut_off: usize,
    /// Those that were refused or took over ten seconds, whatever the faults.
    pub late: usize,
    /// The late ones that kept the promise once their time cut off is left out, by kind of fault.
    pub late_while_cut_off: BTreeMap<String, usize>,
    /// The longest that any package which arrived took, with its time cut off left out.
    pub slowest_ms: u64,
    /// The rescues that confirmed, or whose deadline came.
    pub deadlines: usize,
    /// Those that were unconfirmed at it, whatever the faults.
    pub missed: usize,
    /// Those of them that blocks made out of their reach explain, by kind of fault.
    pub missed_while_cut_off: BTreeMap<String, usize>,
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
    /// Those, by the name of the failure: the check's, followed by a cause if it tells some apart.
    pub failures: BTreeMap<String, usize>,
    /// The first few under each name.
    pub examples: Vec<Violation>,
}

/// One broken promise.
#[derive(Debug, Serialize)]
pub struct Violation {
    /// The name of the failure.
    pub name: String,
    /// What is wrong.
    pub problem: String,
    /// The lines that show it.
    pub evidence: Vec<String>,
}

impl Report {
    /// The checks that failed.
    pub fn broken(&self) -> Vec<Check> {
        self.findings
            .iter()
            .filter(|(_, finding)| finding.broken > 0)
            .map(|(check, _)| *check)
            .collect()
    }

    /// The name of each failure that occurred.
    pub fn failures(&self) -> impl Iterator<Item = &str> {
        self.findings.values().flat_map(|finding| finding.failures.keys().map(String::as_str))
    }

    /// Whether no check found anything to judge. Such a history proves nothing.
    pub fn is_empty(&self) -> bool {
        self.findings.values().all(|finding| finding.judged == 0)
    }

    /// Counts one observation, which is a violation if it has a `problem`.
    pub(crate) fn judge<'a>(
        &mut self,
        check: Check,
        problem: Option<String>,
        evidence: impl IntoIterator<Item = &'a Line>,
    ) {
        match problem {
            Some(problem) => self.add_violation(check, check.name(), problem, evidence),
            None => self.findings.entry(check).or_default().judged += 1,
        }
    }

    /// Counts a violation under a name of its own, so that expecting it hides no other kind.
    pub(crate) fn fail<'a>(
        &mut self,
        check: Check,
        cause: &str,
        problem: String,
        evidence: impl IntoIterator<Item = &'a Line>,
    ) {
        self.add_violation(check, format!("{}/{cause}", check.name()), problem, evidence);
    }

    fn add_violation<'a>(
        &mut self,
        check: Check,
        name: String,
        problem: String,
        evidence: impl IntoIterator<Item = &'a Line>,
    ) {
        let finding = self.findings.entry(check).or_default();
        finding.judged += 1;
        finding.broken += 1;
        let count = finding.failures.entry(name.clone()).or_default();
        *count += 1;
        if *count <= MAX_EXAMPLES {
            let evidence = evidence.into_iter().map(Line::to_string).collect();
            finding.examples.push(Violation { name, problem, evidence });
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
        match &self.timing {
            Some(timing) => write!(f, "\n{timing}")?,
            None => writeln!(f, "\nThe promises about time were left out.")?,
        }
        for (finding, promise, _) in findings {
            for Violation { name, problem, evidence } in &finding.examples {
                let count = finding.failures[name];
                writeln!(f, "\nBROKEN {promise} ({name}, one of {count})\n  {problem}")?;
                evidence.iter().try_for_each(|line| writeln!(f, "    {line}"))?;
            }
        }
        match self.broken().len() {
            0 if self.is_empty() => write!(f, "\nThe history holds nothing to judge."),
            0 => write!(f, "\nNo promise was broken."),
            count => write!(f, "\n{count} of {} checks failed.", Check::ALL.len()),
        }
    }
}

impl fmt::Display for Timing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { eligible, never_cut_off, late, slowest_ms, deadlines, missed, .. } = *self;
        let percent = 100 * never_cut_off / eligible.max(1);
        writeln!(
            f,
            "{never_cut_off} of {eligible} eligible packages ({percent}%) were never cut off, and \
             had ten seconds in all.\nThe others had ten besides their time cut off. By that \
             clock the slowest took {slowest_ms} ms."
        )?;
        for (count, of, what, explained) in [
            (late, eligible, "were refused or took over 10 s", &self.late_while_cut_off),
            (missed, deadlines, "rescues missed their deadline", &self.missed_while_cut_off),
        ] {
            writeln!(f, "{count} of {of} {what}; {}", Kinds("were cut off", explained))?;
        }
        Ok(())
    }
}

/// A total, what it counts, and its parts.
struct Kinds<'a>(&'a str, &'a BTreeMap<String, usize>);

impl fmt::Display for Kinds<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(what, counts) = self;
        write!(f, "{} {what}", counts.values().sum::<usize>())?;
        let separators = [": "].into_iter().chain(std::iter::repeat(", "));
        let mut parts = separators.zip(*counts);
        parts.try_for_each(|(separator, (kind, count))| write!(f, "{separator}{count} {kind}"))
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { acknowledged, acknowledged_multiple, reorganizations, .. } = self;
        writeln!(f, "{acknowledged} acknowledged, {acknowledged_multiple} with several members")?;
        writeln!(f, "{}\n{}", Kinds("refused", &self.refusals), Kinds("faults", &self.faults))?;
        write!(f, "{reorganizations} reorganizations, {} restarts", self.restart_ms.len())?;
        if let Some(slowest) = self.restart_ms.last() {
            let median = self.restart_ms[self.restart_ms.len() / 2];
            write!(f, " (ready in {median} ms at the median, {slowest} ms at most)")?;
        }
        writeln!(f)
    }
}
