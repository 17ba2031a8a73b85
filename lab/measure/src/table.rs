//! A report as text.

use std::fmt;

use super::report::{AcrossNodes, Condition, Costs, Report};
use super::stats::{Percentiles, Seconds};

impl Report {
    /// Writes it all out, for a run that has or has not `passed`.
    pub fn write(&self, f: &mut fmt::Formatter<'_>, passed: bool) -> fmt::Result {
        for section in
            [Self::write_times, Self::write_costs, Self::write_traffic, Self::write_verdict]
        {
            section(self, f)?;
            writeln!(f)?;
        }
        f.write_str(&self.headline(passed))
    }

    /// The headline figures on one line, for comparing runs. Costs are a relay's: the mean CPU and
    /// bytes, and the most memory.
    fn headline(&self, passed: bool) -> String {
        let rescues = self.times.iter().filter(|row| row.class.is_rescue());
        let worst = |figure: fn(&Percentiles) -> f64| {
            let rows = rescues.clone().filter(|row| row.condition == Condition::Any);
            Seconds(rows.map(|row| figure(&row.time)).fold(f64::NAN, f64::max))
        };
        let relay = |figure: fn(&Costs) -> f64| self.relays.as_ref().map_or(f64::NAN, figure);
        format!(
            "{} p99_s={} p50_s={} max_s={} cpu_us_per_tx={:.1} bytes_per_byte={:.2} \
             memory_mib={:.0} accepted_tx_per_s={:.0} delivered_percent={:.2} late={} \
             past_deadline={} violations={}",
            if passed { "PASS" } else { "FAIL" },
            Seconds(self.p99_s),
            worst(|time| time.p50_s),
            worst(|time| time.max_s),
            relay(|costs| costs.cpu_us_per_tx.mean),
            relay(|costs| costs.bytes_per_byte.mean),
            relay(|costs| costs.peak_memory_mib.max),
            self.per_s(self.traffic.accepted_txs),
            self.delivery.percent(),
            self.gates.late,
            self.gates.deadlines_missed,
            self.violations.count(),
        )
    }

    fn per_s(&self, count: usize) -> f64 {
        count as f64 / self.setup.profile.duration.as_secs_f64()
    }

    fn write_times(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let title = "Seconds until 95% of builders hold it";
        writeln!(f, "{title:<42}{:>8}{:>9}{:>9}{:>9}", "count", "p50", "p99", "max")?;
        for row in self.times.iter().filter(|row| row.time.count > 0) {
            let label = match row.condition {
                Condition::Any if row.by_gossip => &format!("{}, by gossip", row.class.label()),
                Condition::Any => row.class.label(),
                Condition::Calm => "  calm",
                Condition::BlockConnecting => "  while a block connects",
                Condition::Burst => "  in a burst",
                Condition::Cold => "  from a cold start",
            };
            write_row(f, label, &row.time)?;
        }
        writeln!(f, "Other seconds")?;
        write_row(f, "scheduled to acknowledged", &self.traffic.reply)?;
        write_row(f, "a large block, first node to median", &self.blocks.to_median)?;
        write_row(f, "a block, first node to last", &self.blocks.spread)?;
        write_row(f, "the generator's lag (included above)", &self.traffic.generator_lag)?;
        write_row(f, "gap between polls (may be included)", &self.polling_gap)
    }

    fn write_costs(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let title = "Costs: mean (worst)";
        writeln!(f, "{title:<23}{:>18}{:>18}{:>18}", "CPU µs/tx", "bytes/byte", "peak MiB")?;
        let cell = |AcrossNodes { mean, max }, places: usize| match mean.is_finite() {
            true => format!("{mean:.places$} ({max:.places$})"),
            false => "-".to_owned(),
        };
        for (kind, costs) in [("relays", &self.relays), ("builders", &self.builders)] {
            let Some(costs) = costs else { continue };
            writeln!(
                f,
                "  {:<21}{:>18}{:>18}{:>18}",
                format!("{} {kind}", costs.nodes),
                cell(costs.cpu_us_per_tx, 1),
                cell(costs.bytes_per_byte, 2),
                cell(costs.peak_memory_mib, 0),
            )?;
        }
        Ok(())
    }

    fn write_traffic(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { traffic, delivery, blocks, .. } = self;
        writeln!(
            f,
            "Traffic   {} transactions offered ({:.0}/s), {} accepted ({:.0}/s); pools {}",
            traffic.offered_txs,
            self.per_s(traffic.offered_txs),
            traffic.accepted_txs,
            self.per_s(traffic.accepted_txs),
            if self.pools_filled { "filled" } else { "never filled" },
        )?;
        for (reason, count) in &traffic.refusals {
            writeln!(f, "          {count} calls refused: {reason}")?;
        }
        if traffic.unanswered + self.nodes_stopped > 0 {
            let (calls, nodes) = (traffic.unanswered, self.nodes_stopped);
            writeln!(f, "          {calls} calls unanswered; {nodes} nodes stopped at some time")?;
        }
        writeln!(
            f,
            "Delivery  {:.2}% of ordinary traffic: {} confirmed, {} at the builders, {} neither",
            delivery.percent(),
            delivery.confirmed,
            delivery.at_builders,
            delivery.missing,
        )?;
        writeln!(
            f,
            "Blocks    {} with {} of our transactions and {} others; {} stale",
            blocks.count, blocks.confirmed_txs, blocks.foreign_txs, blocks.stale,
        )
    }

    fn write_verdict(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let gates = &self.gates;
        writeln!(f, "Gates     {} of {} eligible packages over 10 s", gates.late, gates.eligible)?;
        let (missed, deadlines) = (gates.deadlines_missed, gates.deadlines);
        writeln!(f, "          {missed} of {deadlines} rescues unconfirmed at their deadline")?;
        for (count, remark) in [
            (gates.deadlines_not_reached, "deadlines lay beyond the end of the run"),
            (gates.ineligible_rescues, "rescues were not eligible: the pools cannot hold so many"),
        ] {
            if count > 0 {
                writeln!(f, "          {count} {remark}")?;
            }
        }
        writeln!(f, "Checks    {} violations", self.violations.count())?;
        (self.violations.0.iter()).try_for_each(|(kind, (count, example))| {
            writeln!(f, "          {count} × {kind:?}, such as {example}")
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write(f, self.passed())
    }
}

fn write_row(f: &mut fmt::Formatter<'_>, label: &str, time: &Percentiles) -> fmt::Result {
    let [p50, p99, max] = [time.p50_s, time.p99_s, time.max_s].map(Seconds);
    writeln!(f, "  {label:<40}{:>8}{p50:>9}{p99:>9}{max:>9}", time.count)
}
