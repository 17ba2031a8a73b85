//! The attacks that `ferro bench` can add to its traffic.

use std::time::Duration;

use clap::ValueEnum;
use ferro_attack::reorg::{self, Undone};
use ferro_attack::{Kind, Options, pins};
use ferro_launcher::LocalNetwork;
use serde::Serialize;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc::unbounded_channel;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, sleep, sleep_until};

#[derive(Debug, clap::Args)]
pub struct Storms {
    /// An attack to run throughout, as in `ferro attack`, by N attackers if given; may be repeated
    #[arg(long = "attack", value_name = "KIND[=N]", value_parser = parse_attack)]
    attacks: Vec<(Kind, Option<u32>)>,
    /// Give this many of each node's outbound slots to the hostile relays of --attack
    #[arg(long, value_name = "K", requires = "attacks")]
    hostile_outbound: Option<usize>,
    /// Undo six blocks. Those that are not scheduled are made a third of an interval into the run
    #[arg(long, value_name = "WHICH")]
    reorg: Option<Undone>,
    /// Every second until 16 s before a block, pin and then cycle one more channel's close
    #[arg(long)]
    pins: bool,
}

/// Attacks that are under way. Each ends with a line of JSON, and whether all went as it should.
#[derive(Default)]
pub struct Weather {
    tasks: JoinSet<anyhow::Result<(String, bool)>>,
    /// Threads of their own, so that attackers never make the traffic late.
    runtime: Option<Runtime>,
}

impl Storms {
    pub fn is_calm(&self) -> bool {
        self.attacks.is_empty() && self.reorg.is_none() && !self.pins
    }

    /// Called at a block. Returns a sixth into an interval, which is when the traffic starts, with
    /// the attacks set to last as long. Each node has `slots` outbound slots.
    pub async fn gather(
        &self,
        network: &mut LocalNetwork,
        slots: usize,
        (interval, span): (Duration, Duration),
    ) -> anyhow::Result<Weather> {
        // Restarting the nodes takes an interval more.
        let lead = interval / 6 + interval * u32::from(self.hostile_outbound.is_some());
        let (start, directory) = (Instant::now() + lead, network.directory().clone());
        let mut weather = Weather::default();
        let (ambush, mut waiting) = unbounded_channel();
        let mut relays = 0;
        for &(kind, identities) in &self.attacks {
            let mut options = Options::new(kind, span);
            options.identities = identities.unwrap_or(options.identities);
            if kind.is_relay() {
                options.span += lead;
                options.ambush = self.hostile_outbound.map(|_| ambush.clone());
                relays += options.identities as usize;
            }
            let directory = directory.clone();
            weather.spawn(async move {
                sleep_until(start + span - options.span).await;
                let report = ferro_attack::run(&directory, &options).await?;
                outcome(&report, report.has_acted())
            })?;
        }
        drop(ambush);
        if let Some(each) = self.hostile_outbound {
            anyhow::ensure!(
                each <= relays.min(slots),
                "too few hostile relays, or slots, for that"
            );
            let mut hostile = Vec::new();
            while hostile.len() < relays && waiting.recv_many(&mut hostile, relays).await > 0 {}
            block_in_place(|| ferro_attack::besiege(network, &hostile, (each, slots), 1))?;
        }
        if self.pins {
            let nodes = network.nodes().to_vec();
            weather.spawn(async move {
                sleep_until(start).await;
                let report = pins::run(&nodes, span, interval).await?;
                outcome(&report, report.passed())
            })?;
        }
        if let Some(undone) = self.reorg {
            weather.spawn(async move {
                sleep_until(start).await;
                sleep(interval / 3 * u32::from(undone != Undone::Scheduled)).await;
                let report = reorg::run(&directory, undone).await?;
                outcome(&report, report.passed())
            })?;
        }
        sleep_until(start).await;
        Ok(weather)
    }
}

impl Weather {
    /// Prints each attack's line, and says whether all went as they should.
    pub async fn conclude(mut self) -> anyhow::Result<bool> {
        let mut is_well = true;
        while let Some(outcome) = self.tasks.join_next().await {
            let (line, has_passed) = outcome??;
            println!("{line}");
            is_well &= has_passed;
        }
        Ok(is_well)
    }

    fn spawn(
        &mut self,
        task: impl Future<Output = anyhow::Result<(String, bool)>> + Send + 'static,
    ) -> std::io::Result<()> {
        let build = || Builder::new_multi_thread().worker_threads(4).enable_all().build();
        let runtime = self.runtime.take().map_or_else(build, Ok)?;
        self.tasks.spawn_on(task, self.runtime.insert(runtime).handle());
        Ok(())
    }
}

impl Drop for Weather {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

fn outcome(report: &impl Serialize, has_passed: bool) -> anyhow::Result<(String, bool)> {
    Ok((serde_json::to_string(report)?, has_passed))
}

fn parse_attack(text: &str) -> Result<(Kind, Option<u32>), String> {
    let (name, count) = text.split_once('=').map_or((text, None), |(name, n)| (name, Some(n)));
    let kind =
        Kind::from_str(name, false).map_err(|_| "see `ferro attack --help` for the kinds")?;
    Ok((kind, count.map(str::parse).transpose().map_err(|_| "N must be a number")?))
}
