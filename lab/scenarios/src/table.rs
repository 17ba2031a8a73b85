//! Trials as the rows of a Markdown table.

use std::fmt;

use super::{Outcome, Trial};

/// The lines that go above the trials. Amounts are in sat.
pub const TABLE_HEADER: &str = "\
| Scenario             | Defence                   | Rescue   |    Defender paid | Attacker paid | Attacker staked |        To displace | Defence off | Turned off by           |
|----------------------|---------------------------|----------|-----------------:|--------------:|----------------:|-------------------:|-------------|-------------------------|";

impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, defence, turned_off_by, defended, undefended } = self;
        let Outcome { defender_paid_sat, attacker_paid_sat, attacker_staked_sat, .. } = defended;
        let times = *defender_paid_sat as f64 / defended.uncontested_sat as f64;
        let displacement = defended.displacement.map_or("-".to_owned(), |cost| {
            format!(
                "{} ({:+})",
                cost.price_sat,
                cost.price_sat.cast_signed() - cost.rescue_sat.cast_signed()
            )
        });
        write!(
            f,
            "| {name:<20} | {defence:<25} | {:<8} | {:>16} | {attacker_paid_sat:>13} \
             | {attacker_staked_sat:>15} | {displacement:>18} | {:<11} | {turned_off_by:<23} |",
            defended.verdict(),
            format!("{defender_paid_sat} ({times:.1}×)"),
            undefended.verdict(),
        )
    }
}

impl Trial {
    /// What else was counted, as a line to go under the table.
    pub fn footnote(&self) -> Option<String> {
        let (with, without) = (&self.defended.remark, &self.undefended.remark);
        let footnote = format!("{}: {with}; with the defence off, {without}", self.name);
        (!self.defended.remark.is_empty()).then_some(footnote)
    }
}

impl Outcome {
    fn verdict(&self) -> String {
        match self.confirmed_in_block {
            _ if self.breached => "breached".to_owned(),
            Some(height) => format!("block {height}"),
            None => "missed".to_owned(),
        }
    }
}
