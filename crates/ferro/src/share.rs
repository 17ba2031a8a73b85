//! The flags that name one host's share of a network.

use std::path::PathBuf;

use ferro_launcher::Plan;

/// The flags that name one host's share of a network.
#[derive(Debug, clap::Args)]
pub struct Share {
    /// What `ferro net plan` wrote
    #[arg(long, value_name = "FILE")]
    plan: PathBuf,
    /// This host's name or address
    #[arg(long)]
    host: String,
    /// Where its nodes' keys, settings, logs and data go
    #[arg(long)]
    pub dir: PathBuf,
}

impl Share {
    /// The plan, and this host's number in it.
    pub fn load(&self) -> anyhow::Result<(Plan, usize)> {
        let plan = Plan::load(&self.plan)?;
        let host = plan.find_host(&self.host)?;
        Ok((plan, host))
    }
}
