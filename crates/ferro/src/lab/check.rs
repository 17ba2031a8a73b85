//! `ferro check`: judges a history against the promises.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, anyhow};
use ferro_check::gateway::{self, Promise};
use ferro_check::{Expected, History, Rules};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Histories of one network, as `load` and `faults` record them. Several are merged
    #[arg(value_name = "FILE", required_unless_present = "dir")]
    histories: Vec<PathBuf>,
    /// Judge every `.jsonl` file in this directory
    #[arg(long)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    judging: Judging,
}

/// The flags that `check` and `faults` share.
#[derive(Debug, clap::Args)]
pub struct Judging {
    /// Leave out the promises about time, for a machine too busy to keep them
    // It lets a busy machine still check for losses and wrong answers, which is no gain to measure. It is
    // off because lateness then goes unseen. Turn it on only without cores to spare, as in
    // `journal/runs/ladders.md`.
    #[arg(long)]
    pub untimed: bool,
    /// For how many blocks the nodes were set to keep a confirmed or conflicted record
    #[arg(long, value_name = "N", default_value_t = Rules::default().record_blocks)]
    record_blocks: u32,
    /// The quota that the nodes were given for open records. It explains a `storage-failed` only if
    /// the records that were open at that node can have filled it
    #[arg(long, value_name = "BYTES")]
    quota_bytes: Option<u64>,
    /// A list of known failures, such as tools/expected-failures. They are reported as ever, but
    /// only the others decide the exit status
    #[arg(long, value_name = "FILE", value_parser = read_expected)]
    expect: Option<Expected>,
    /// Print the report as one line of JSON instead of a table
    #[arg(long)]
    json: bool,
}

impl Judging {
    /// Prints the report, and fails if a promise was broken in a way that is not expected.
    pub fn conclude(&self, histories: &[PathBuf]) -> anyhow::Result<ExitCode> {
        let Self { untimed, record_blocks, quota_bytes, .. } = *self;
        let rules = Rules { timed: !untimed, record_blocks, quota_bytes };
        let report = ferro_check::judge(&History::from_files(histories)?, rules);
        anyhow::ensure!(!report.is_empty(), "the history holds nothing to judge");
        let text = if self.json { serde_json::to_string(&report)? } else { report.to_string() };
        // A reader that has seen enough, such as `head`, does not change the verdict.
        match writeln!(io::stdout(), "{text}") {
            Err(error) if error.kind() != io::ErrorKind::BrokenPipe => return Err(error.into()),
            _ => {}
        }
        let expected = self.expect.clone().unwrap_or_default();
        for (name, has_failed) in expected.outcomes(&report) {
            let outcome = if has_failed { "failed as expected" } else { "expected, but passed" };
            _ = writeln!(io::stderr(), "{outcome}: {name}");
        }
        let unexpected = expected.unexpected(&report);
        unexpected.iter().for_each(|name| _ = writeln!(io::stderr(), "failed: {name}"));
        Ok(if unexpected.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    /// Names a gateway's failures, and returns whether all of them are expected.
    pub fn accepts(&self, report: &gateway::Report) -> bool {
        let mut is_accepted = true;
        for promise in report
            .broken()
            .into_iter()
            .filter(|promise| !self.untimed || *promise != Promise::Fresh)
        {
            let name = promise.name();
            let is_expected = self.expect.as_ref().is_some_and(|expected| expected.contains(&name));
            _ = writeln!(
                io::stderr(),
                "failed{}: {name}",
                if is_expected { " as expected" } else { "" }
            );
            is_accepted &= is_expected;
        }
        is_accepted
    }
}

fn read_expected(path: &str) -> anyhow::Result<Expected> {
    let text = std::fs::read_to_string(path)?;
    Expected::parse(&text).map_err(|line| anyhow!("`{line}` is not a check's name and a reason"))
}

pub fn run(Args { mut histories, dir, judging }: Args) -> anyhow::Result<ExitCode> {
    if let Some(dir) = dir {
        let entries = dir.read_dir().with_context(|| format!("cannot read {}", dir.display()))?;
        let files = entries.flatten().map(|entry| entry.path());
        histories.extend(
            files.filter(|path| path.extension().is_some_and(|extension| extension == "jsonl")),
        );
        histories.sort();
    }
    judging.conclude(&histories)
}
