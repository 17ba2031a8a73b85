//! `ferro scenarios`: every known attack on a rescue, with and without its defence.

use std::num::NonZeroUsize;
use std::process::ExitCode;

use clap::builder::PossibleValuesParser;
use ferro_scenarios::{SCENARIOS, Scenario, TABLE_HEADER};
use futures_util::{StreamExt, stream};

use super::interrupt::until_interrupted;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The scenarios to run [default: all]
    #[arg(value_parser = PossibleValuesParser::new(SCENARIOS.iter().map(|scenario| scenario.name)))]
    names: Vec<String>,
    /// How many to run at once. Each takes twelve processes, which mostly wait
    #[arg(long, value_name = "N", default_value = "4")]
    jobs: NonZeroUsize,
    /// Print a line of JSON for each, instead of a table
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let program = std::env::current_exe()?;
    let is_chosen = |scenario: &&Scenario| {
        args.names.is_empty() || args.names.iter().any(|name| name == scenario.name)
    };
    let play = async |scenario: &Scenario| (scenario.name, scenario.run(&program).await);
    until_interrupted(async {
        if !args.json {
            println!("{TABLE_HEADER}");
        }
        let (mut failed, mut footnotes) = (Vec::new(), Vec::new());
        let mut trials =
            stream::iter(SCENARIOS.iter().filter(is_chosen)).map(play).buffered(args.jobs.get());
        while let Some((name, trial)) = trials.next().await {
            match &trial {
                Ok(trial) if args.json => println!("{}", serde_json::to_string(trial)?),
                Ok(trial) => {
                    println!("{trial}");
                    footnotes.extend(trial.footnote().map(|note| format!("\n- {note}")));
                }
                Err(error) => eprintln!("{name} could not be played: {error}"),
            }
            failed.extend((!trial.is_ok_and(|trial| trial.passed())).then_some(name));
        }
        if !footnotes.is_empty() {
            println!("{}", footnotes.concat());
        }
        anyhow::ensure!(
            failed.is_empty(),
            "failed; to repeat: ferro scenarios {}",
            failed.join(" ")
        );
        Ok(ExitCode::SUCCESS)
    })
}
