//! Every known attack on a rescue, acted out on real nodes, with and without its defence.
//!
//! A [`Scenario`] is a script for an attacker and a wallet. It is played on a `stage`: a fresh
//! network whose blocks are kept full at a going feerate, so that what is underpaid really does
//! stay unconfirmed. The stage then makes blocks until the wallet's claims confirm or the deadline
//! passes, and reads from them what each side paid. `catalogue` lists the scripts.

mod catalogue;
mod censorship;
pub mod demo;
mod displacement;
mod free_relay;
mod intruder;
mod pins;
mod splits;
mod stage;
mod table;

use std::path::Path;

use ferro_actors::StoryError;
use futures_util::future::LocalBoxFuture;
use serde::Serialize;

pub use self::catalogue::SCENARIOS;
use self::stage::Stage;
pub use self::table::TABLE_HEADER;

/// One attack, and what answers it.
#[derive(Debug)]
pub struct Scenario {
    /// What it is called on the command line.
    pub name: &'static str,
    defence: &'static str,
    /// Settings for both runs, which take away other defences that would act first.
    without: &'static [&'static str],
    off: Off,
    play: fn(&mut Stage) -> LocalBoxFuture<'_, Result<(), StoryError>>,
}

/// How a defence is turned off.
#[derive(Clone, Copy, Debug)]
enum Off {
    /// The nodes are unchanged, and the wallet does this instead of using it.
    Wallet(&'static str),
    /// Every node gets these settings.
    Settings(&'static [&'static str]),
}

impl Scenario {
    /// Plays the scenario with its defence and without, each on a network of its own that is run
    /// by `program`, the `ferro` binary.
    pub async fn run(&self, program: &Path) -> Result<Trial, StoryError> {
        let (defended, undefended) =
            tokio::try_join!(self.play_once(program, true), self.play_once(program, false))?;
        let turned_off_by = match self.off {
            Off::Wallet(behaviour) => format!("wallet {behaviour}"),
            Off::Settings(_) => "nodes' settings".to_owned(),
        };
        Ok(Trial { name: self.name, defence: self.defence, turned_off_by, defended, undefended })
    }

    async fn play_once(&self, program: &Path, defended: bool) -> Result<Outcome, StoryError> {
        let off = match self.off {
            Off::Settings(off) if !defended => off,
            _ => &[],
        };
        let parse = |setting: &&str| setting.parse().expect("the catalogue's settings are valid");
        let overrides = self.without.iter().chain(off).map(parse).collect();
        let mut stage = Stage::set(program, defended, overrides).await?;
        (self.play)(&mut stage).await?;
        while stage.is_open() {
            stage.next_block().await?;
        }
        Ok(stage.outcome)
    }
}

/// A scenario's two runs.
#[derive(Clone, Debug, Serialize)]
pub struct Trial {
    /// The scenario.
    pub name: &'static str,
    /// What answers it.
    pub defence: &'static str,
    /// What differs in the run without the defence: the nodes, or only the wallet.
    pub turned_off_by: String,
    /// What happened with the defence.
    pub defended: Outcome,
    /// What happened without.
    pub undefended: Outcome,
}

impl Trial {
    /// Whether the attack failed against the defence, and succeeded without it. The second half
    /// shows that the script is a real attack.
    pub fn passed(&self) -> bool {
        self.defended.held() && !self.undefended.held()
    }
}

/// How one run ended. Payments are fees in the chain by then.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Outcome {
    /// The block with the wallet's last claim in it, unless the deadline passed first.
    pub confirmed_in_block: Option<u32>,
    /// Whether the attacker reached a goal other than delaying the wallet.
    pub breached: bool,
    /// What the wallet would have paid with no attacker.
    pub uncontested_sat: u64,
    /// What it paid.
    pub defender_paid_sat: u64,
    /// What the attacker paid.
    pub attacker_paid_sat: u64,
    /// The most fees that the attacker had waiting in a builder's pool at once.
    pub attacker_staked_sat: u64,
    /// What it would have taken to replace the rescue, just before its block.
    pub displacement: Option<Displacement>,
    /// Anything else that was counted.
    pub remark: String,
}

/// A builder's quote for taking a rescue out of its template.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Displacement {
    /// The least that a replacement must pay.
    pub price_sat: u64,
    /// What the rescue pays.
    pub rescue_sat: u64,
}

impl Outcome {
    /// Whether the attack failed.
    pub fn held(&self) -> bool {
        self.confirmed_in_block.is_some() && !self.breached
    }
}
