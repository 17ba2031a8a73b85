//! `ferro bench --hostile`: the main benchmark. Attacks may be added to it, and never removed.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::value_parser;
use ferro_attack::Kind;
use ferro_launcher::cores;
use ferro_load::hostile::{self, ATTACKS};

use super::interrupt::until_interrupted;
use super::load::Output;

/// The attackers get one core in this many to themselves, on a machine that has that many.
const CORES_PER_ATTACKER_CORE: usize = 4;

#[derive(Debug, clap::Args)]
#[group(id = "hostile-options")]
pub struct Hostile {
    /// The main benchmark: full pools, and every known attack at once
    #[arg(long, conflicts_with_all = ["blocks", "block_interval", "scarce", "courier", "rescues"])]
    #[arg(conflicts_with_all = ["mass_exit", "attacks", "reorg", "pins"])]
    hostile: bool,
    /// With --hostile: for how long rescues are sent in the main phase
    #[arg(long, value_name = "S", default_value_t = 40, requires = "hostile")]
    #[arg(value_parser = value_parser!(u32).range(1..=600))]
    seconds: u32,
    /// With --hostile: the size of the attacks, the pools and the blocks
    #[arg(long, value_name = "PERCENT", default_value_t = 100, requires = "hostile")]
    #[arg(value_parser = value_parser!(u32).range(2..=100))]
    scale: u32,
    /// With --hostile: run only these attacks, and no reorganization, to find what does the harm
    #[arg(long, value_name = "KIND,…", value_delimiter = ',', requires = "hostile")]
    #[arg(hide_possible_values = true, num_args = 0..)]
    only: Option<Vec<Kind>>,
    /// With --hostile: leave these attacks out
    #[arg(long, value_name = "KIND,…", value_delimiter = ',', requires = "hostile")]
    #[arg(hide_possible_values = true)]
    without: Vec<Kind>,
}

impl Hostile {
    pub fn is_chosen(&self) -> bool {
        self.hostile
    }

    pub fn run(
        self,
        program: PathBuf,
        network: ferro_launcher::Options,
        traffic: ferro_load::Options,
        has_own_cores: bool,
        output: &Output,
    ) -> anyhow::Result<ExitCode> {
        anyhow::ensure!(
            network.builders >= 4 && network.nodes >= network.builders + 6,
            "--hostile needs at least 4 builders, and 6 nodes besides"
        );
        // This comes before any thread or node is started, so that all of them inherit it.
        let mut honest_cores = cores::allowed()?;
        let first_hostile = honest_cores.len() - honest_cores.len() / CORES_PER_ATTACKER_CORE;
        let attacker_cores = honest_cores.split_off(first_hostile);
        cores::confine(&honest_cores)?;

        let reorganizes = self.only.is_none();
        let mut attacks = self.only.unwrap_or(ATTACKS.to_vec());
        attacks.retain(|kind| !self.without.contains(kind));
        let options = hostile::Options {
            node_program: program,
            attacker_program: std::env::current_exe()?,
            attacker_cores,
            has_own_cores,
            network,
            traffic,
            span: Duration::from_secs(self.seconds.into()),
            scale_percent: self.scale,
            attacks,
            reorganizes,
        };
        until_interrupted(async {
            let report = hostile::run(&options).await?;
            output.conclude(&report, report.passed())
        })
    }
}
