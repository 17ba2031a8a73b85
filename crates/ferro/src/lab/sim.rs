//! `ferro sim`: the production node under virtual time.

use std::process::ExitCode;

use ferro_sim::{Plan, Progress, Summary};
use indicatif::ProgressBar;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    plan: Plan,
    /// Run this many seeds, from --seed up
    #[arg(long, default_value_t = 1, value_name = "COUNT")]
    seeds: u64,
    /// A gossip setting for every node, such as `tick_ms=50`; may be repeated
    #[arg(long, value_name = "NAME=VALUE")]
    gossip: Vec<String>,
    /// Print one line of JSON for each run, instead of a table
    #[arg(long)]
    json: bool,
}

pub fn run(Args { mut plan, seeds, gossip, json }: Args) -> anyhow::Result<ExitCode> {
    plan.gossip = toml::from_str(&gossip.join("\n"))?;
    let mut failures = 0;
    for seed in (0..seeds).map(|nth| plan.seed.wrapping_add(nth)) {
        let summary = run_with_progress(&Plan { seed, ..plan.clone() });
        if json {
            println!("{}", serde_json::to_string(&summary)?);
        } else if seeds == 1 || !summary.passed() {
            println!("{summary}");
        }
        if !summary.passed() {
            failures += 1;
            eprintln!("seed {seed} failed: replay it with the same options and --seed {seed}");
        }
    }
    if seeds > 1 && !json {
        println!("{} seeds passed, {failures} failed", seeds - failures);
    }
    Ok(if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_with_progress(plan: &Plan) -> Summary {
    let (bar, Plan { seed, .. }) = (ProgressBar::new_spinner(), plan);
    let summary = ferro_sim::run(plan, |progress| {
        bar.set_message(match progress {
            Progress::Note(line) => return bar.suspend(|| eprintln!("{line}")),
            Progress::Linking(time) => format!("seed {seed}: linking up, {time:.1?}"),
            Progress::Running(time) => format!("seed {seed}: {time:.1?} of traffic"),
        });
    });
    bar.finish_and_clear();
    summary
}
