//! `ferro sim`: the production node under virtual time.

use std::process::ExitCode;

use ferro_sim::{Plan, Progress};
use indicatif::ProgressBar;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    plan: Plan,
    /// Gossip settings for every node, as a line of TOML such as `tick_ms = 50`
    #[arg(long, value_name = "TOML")]
    gossip: Vec<String>,
    /// Print one line of JSON instead of a table
    #[arg(long)]
    json: bool,
}

pub fn run(Args { mut plan, gossip, json }: Args) -> anyhow::Result<ExitCode> {
    anyhow::ensure!(plan.nodes > 0 && plan.seconds > 0, "--nodes and --seconds must be at least 1");
    plan.gossip = toml::from_str(&gossip.join("\n"))?;
    let bar = ProgressBar::new_spinner();
    let summary = ferro_sim::run(&plan, |progress| {
        bar.set_message(match progress {
            Progress::Linking(time) => format!("linking {} nodes: {time:.1?}", plan.nodes),
            Progress::Running(time) => format!("{time:.1?} of {} s of traffic", plan.seconds),
        });
    });
    bar.finish_and_clear();
    if json {
        println!("{}", serde_json::to_string(&summary)?);
    } else {
        println!("{summary}");
    }
    Ok(if summary.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
