//! Failures that are known and not yet fixed.

use std::collections::BTreeSet;

use crate::gateway::Promise;
use crate::{Check, Report};

/// A list with one failure to a line: its name, as a report gives it, and then why it fails.
/// Lines that begin with `#` are comments.
///
/// An expected failure is judged, counted and quoted like any other. It only does not decide the
/// exit status, so that a new failure can be told from an old one.
#[derive(Clone, Debug, Default)]
pub struct Expected(BTreeSet<String>);

impl Expected {
    /// Reads a list. The error is a line that names no check or gives no reason.
    pub fn parse(text: &str) -> Result<Self, &str> {
        let lines = text.lines().filter(|line| !line.trim().is_empty() && !line.starts_with('#'));
        let names = lines.map(|line| {
            let (name, _reason) = line.trim().split_once(' ').ok_or(line)?;
            let is_known = Check::ALL.iter().any(|(check, ..)| belongs(name, *check))
                || Promise::ALL.iter().any(|(promise, _)| promise.name() == name);
            is_known.then(|| name.to_owned()).ok_or(line)
        });
        names.collect::<Result<_, _>>().map(Self)
    }

    /// Whether the failure of that name is on the list.
    pub fn contains(&self, name: &str) -> bool {
        self.0.contains(name)
    }

    /// The report's failures that are not on the list.
    pub fn unexpected<'a>(&self, report: &'a Report) -> Vec<&'a str> {
        report.failures().filter(|name| !self.contains(name)).collect()
    }

    /// Each name on the list whose check was run, and whether the report has that failure.
    pub fn outcomes(&self, report: &Report) -> impl Iterator<Item = (&str, bool)> {
        let was_run = |name: &&String| report.findings.keys().any(|check| belongs(name, *check));
        self.0
            .iter()
            .filter(was_run)
            .map(|name| (name.as_str(), report.failures().any(|failure| failure == name)))
    }
}

fn belongs(name: &str, check: Check) -> bool {
    name.split('/').next() == Some(&check.name())
}
