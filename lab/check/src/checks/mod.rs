//! The checks, grouped by the evidence that they read.

mod answers;
mod calls;
mod contents;
mod delivery;
mod endings;
mod ladders;
mod lookup;
mod nodes;
mod offers;
mod origins;
mod quota;
mod saved;
mod tips;
mod wallets;

use crate::outages::Outages;
use crate::{History, Report};

/// What a history is held to.
#[derive(Clone, Copy, Debug)]
pub struct Rules {
    /// Whether the promises about time count. An overloaded machine cannot keep them.
    pub timed: bool,
    /// For how many blocks the nodes were set to keep a record that the chain has decided.
    pub record_blocks: u32,
    /// The quota that the nodes were given for open records, if it is small enough to be reached.
    pub quota_bytes: Option<u64>,
}

impl Default for Rules {
    fn default() -> Self {
        Self { timed: true, record_blocks: 144, quota_bytes: None }
    }
}

/// Holds a history to every promise.
pub fn judge(history: &History, rules: Rules) -> Report {
    let (mut report, outages) = (Report::default(), Outages::new(history));
    answers::judge(history, &outages, rules, &mut report);
    calls::judge(history, &outages, &mut report);
    contents::judge(history, &mut report);
    saved::judge(history, &outages, rules.record_blocks, &mut report);
    wallets::judge(history, &outages, &mut report);
    nodes::judge(history, &mut report);
    tips::judge(history, &mut report);
    if rules.timed {
        delivery::judge(history, &outages, &mut report);
    }
    report
}
