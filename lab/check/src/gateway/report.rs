//! The gateway's promises, and how often each was judged and broken.

use std::collections::BTreeMap;
use std::fmt;

/// One bug usually shows many times, and the first few tell the story.
const MAX_EXAMPLES: usize = 3;

/// One thing that the documents promise of a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs, reason = "`Promise::ALL` describes each")]
pub enum Promise {
    Replies,
    Rest,
    Tips,
    Events,
    Fresh,
    Branches,
    OwnWrites,
    Backups,
    Survival,
    Linearizable,
    Searched,
}

impl Promise {
    /// Every promise, in words. Those from `Fresh` to `Backups` need a wide run.
    pub const ALL: [(Self, &str); 11] = [
        (Self::Replies, "a reply is one of those documented"),
        (Self::Rest, "every member catches up, and answers in the end"),
        (Self::Tips, "reads never go back"),
        (Self::Events, "events go on, or say `missed`"),
        (Self::Fresh, "reads come from the best tip"),
        (Self::Branches, "a lost branch confirms nothing"),
        (Self::OwnWrites, "a read sees what was acknowledged before it"),
        (Self::Backups, "backups and restores succeed"),
        (Self::Survival, "no node stops unasked"),
        (Self::Linearizable, "one node with one disk could have given a channel's answers"),
        (Self::Searched, "and the search for that order came to an end"),
    ];

    /// What a list of [expected failures](crate::Expected) calls it, such as `gateway/events`.
    pub fn name(self) -> String {
        format!("gateway/{self:?}").to_lowercase()
    }
}

/// What the judge found.
#[derive(Debug, Default)]
pub struct Report(BTreeMap<Promise, Finding>);

#[derive(Debug, Default)]
struct Finding {
    judged: u64,
    broken: u64,
    examples: Vec<String>,
}

impl Report {
    /// How often a promise was put to the test.
    pub fn judged(&self, promise: Promise) -> u64 {
        self.0.get(&promise).map_or(0, |finding| finding.judged)
    }

    /// The promises that were broken.
    pub fn broken(&self) -> Vec<Promise> {
        self.0
            .iter()
            .filter(|(_, finding)| finding.broken > 0)
            .map(|(promise, _)| *promise)
            .collect()
    }

    pub(super) fn note(&mut self, promise: Promise, is_kept: bool, tell: impl FnOnce() -> String) {
        let finding = self.0.entry(promise).or_default();
        finding.judged += 1;
        finding.broken += u64::from(!is_kept);
        if !is_kept && finding.examples.len() < MAX_EXAMPLES {
            finding.examples.push(tell());
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:>9} {:>7}", "judged", "broken")?;
        let unjudged = Finding::default();
        for (promise, words) in Promise::ALL {
            let Finding { judged, broken, examples } = self.0.get(&promise).unwrap_or(&unjudged);
            writeln!(f, "{judged:>9} {broken:>7}  {words}")?;
            examples.iter().try_for_each(|example| writeln!(f, "{:>21}{example}", ""))?;
        }
        f.write_str(if self.broken().is_empty() { "PASS" } else { "FAIL" })
    }
}
