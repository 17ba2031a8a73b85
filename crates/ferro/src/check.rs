//! `ferro check`: judges a history against the promises.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use ferro_check::History;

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
    #[arg(long)]
    untimed: bool,
    /// Print the report as one line of JSON instead of a table
    #[arg(long)]
    json: bool,
}

impl Judging {
    /// Prints the report, and fails if a promise was broken.
    pub fn conclude(&self, histories: &[PathBuf]) -> anyhow::Result<ExitCode> {
        let report = ferro_check::judge(&History::from_files(histories)?, !self.untimed);
        println!(
            "{}",
            if self.json { serde_json::to_string(&report)? } else { report.to_string() }
        );
        anyhow::ensure!(!report.findings.is_empty(), "the history holds nothing to judge");
        Ok(if report.broken().is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

pub fn run(Args { mut histories, dir, judging }: Args) -> anyhow::Result<ExitCode> {
    if let Some(dir) = dir {
        let entries = dir.read_dir().with_context(|| format!("cannot read {}", dir.display()))?;
        let files = entries.flatten().map(|entry| entry.path());
        histories.extend(files.filter(|path| path.extension().is_some_and(|it| it == "jsonl")));
        histories.sort();
    }
    judging.conclude(&histories)
}
