//! Trials as the rows of a Markdown table.

use std::fmt;

use super::{Outcome, Trial};

/// The lines that go above the trials.
pub const TABLE_HEADER: &str = "\
| Scenario             | Defence                   | Rescue       | Defender paid     | Attacker paid | Attacker staked | Defence off |
|----------------------|---------------------------|--------------|-------------------|---------------|-----------------|-------------|";

impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, defence, defended, undefended } = self;
        let Outcome { defender_paid_sat, attacker_paid_sat, attacker_staked_sat, .. } = defended;
        let times = *defender_paid_sat as f64 / defended.uncontested_sat as f64;
        write!(
            f,
            "| {name:<20} | {defence:<25} | {:<12} | {:>17} | {attacker_paid_sat:>13} \
             | {attacker_staked_sat:>15} | {:<11} |",
            defended.to_string(),
            format!("{defender_paid_sat} ({times:.1}×)"),
            undefended.as_ref().map_or("no switch".to_owned(), Outcome::to_string),
        )
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.confirmed_in_block {
            _ if self.breached => write!(f, "breached"),
            Some(height) => write!(f, "block {height}"),
            None => write!(f, "missed"),
        }?;
        if self.remark.is_empty() { Ok(()) } else { write!(f, "; {}", self.remark) }
    }
}
