//! A hostile run's report, for people. The details come first, and the last 2,000 characters stand
//! by themselves.

use std::fmt::{self, Formatter};

use ferro_attack::Kind;
use ferro_measure::{Costs, Percentiles, Traffic};

use super::attackers::AttackReport;
use super::class::Class;
use super::report::{Report, Row};
use crate::channel::Path;
use crate::stages::Stages;

impl fmt::Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.write_details(f)?;
        self.write_stages(f)?;
        writeln!(f)?;
        if !self.victims.is_empty() {
            self.write_victims(f)?;
        }
        if !self.leaders.is_empty() {
            let leaders = self.leaders.iter().map(|(at_s, host)| format!("{host} from {at_s} s"));
            writeln!(f, "the group's leader: {}", join(leaders))?;
        }
        if !self.herd.is_empty() {
            writeln!(f, "The herd\n{}", crate::rush::Table(&self.herd))?;
        }
        self.write_times(f)?;
        self.write_costs(f)?;
        self.write_verdict(f)
    }
}

impl Report {
    fn write_details(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "attack             ran        MB identities  staked sat  evidence")?;
        for attack in &self.attacks {
            let (name, evidence) = (attack.kind.name(), attack.kind.evidence());
            let ran = if attack.has_run { "yes" } else { "NO" };
            let [identities, staked, count] =
                ["identities", "staked_sat", evidence].map(|name| attack.count(name));
            let mb = attack.bytes() as f64 / 1e6;
            writeln!(
                f,
                "{name:<19}{ran:<3}{mb:>10.1}{identities:>11}{staked:>12}  {count} {evidence}"
            )?;
        }
        writeln!(f, "pins and cycles    yes{:>33}", self.contests_staked_sat)?;
        if let Some(it) = self.reorganization {
            writeln!(f, "reorg: {} txs undone, switch {} s", it.undone_txs, short(it.switch_s))?;
        }
        let [relays, builders] = self.pools_filled_percent;
        writeln!(f, "pools at the start: relays {relays:.0}% full, builders {builders:.0}%")?;
        let (cores, hashes) = (self.attacker_cores, self.signature_extra_hashes);
        if self.hosts == 1 {
            write!(f, "attackers' own cores: {cores}; ")?;
        }
        writeln!(f, "hashes for a signature at a victim: {hashes}")?;
        writeln!(f, "rescues refused: {:?}", self.gates.refusals)?;
        let Traffic { refusals, unanswered, .. } = &self.ordinary.traffic;
        writeln!(f, "ordinary calls unanswered: {unanswered}; refused: {refusals:?}")?;
        for (kind, (count, example)) in &self.ordinary.violations.0 {
            writeln!(f, "{kind:?} {count} times, first: {example}")?;
        }
        let late = self.rows.iter().filter(|row| row.late > 0).map(|row| {
            format!("{} by {} {}/{}", row.class.label(), row.path.label(), row.late, row.time.count)
        });
        writeln!(f, "late: {}", join(late))?;
        let phases =
            self.phases.seconds.iter().map(|(name, seconds)| format!("{name} {seconds:.0}"));
        writeln!(f, "seconds: {}", join(phases))
    }

    fn write_stages(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<34}{}", "p50/p99 s", Stages::HEADING)?;
        for Row { class, path, stages, .. } in &self.rows {
            if let Some(stages) = stages {
                writeln!(f, "{:<14}{:<20}{stages}", class.label(), path.label())?;
            }
        }
        writeln!(f, "{}", self.node_stages)
    }

    fn write_victims(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "node: CPU ms of longest turn (of longest wait), growth, read, cores")?;
        for it in &self.victims {
            let turn = it.longest_turn_ms.map_or("-".to_owned(), |ms| format!("{ms:.0}"));
            write!(
                f,
                " {}: {turn} ({:.0}), {:.0} MiB, ",
                it.role, it.longest_wait_ms, it.growth_mib
            )?;
            writeln!(f, "{:.0} MB/s, {:.1}", it.read_mb_per_s, it.cores)?;
        }
        Ok(())
    }

    fn write_times(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let mut line = |label: &str, [courier, gossip, raw]: [String; 3]| {
            writeln!(f, "{label:<14}{courier:<18}{gossip:<18}{raw}")
        };
        line("p50/p99/max s", Path::ALL.map(|path| path.label().to_owned()))?;
        let mut classes: Vec<Class> = self.rows.iter().map(|row| row.class).collect();
        classes.dedup();
        for class in classes {
            let row = |path| self.rows.iter().find(|row| (row.class, row.path) == (class, path));
            let cell = |path| match (row(path), self.splits.blocks.get(&path)) {
                (Some(row), _) => spread(&row.time),
                (None, Some(blocks)) if class == Class::SplitFlush => {
                    blocks.map_or("over 3 blocks".to_owned(), |count| format!("{count} block(s)"))
                }
                _ if class == Class::OnePeer && self.lone_links != Some(1) => self
                    .lone_links
                    .map_or("(links unknown)".to_owned(), |n| format!("(had {n} links)")),
                _ => "-".to_owned(),
            };
            line(class.label(), Path::ALL.map(cell))?;
            if let Some(label) = class.longer_time() {
                let absence = |path| row(path).and_then(|row| row.absence.as_ref().map(spread));
                line(label, Path::ALL.map(|path| absence(path).unwrap_or_default()))?;
            }
        }
        let acknowledged = |path| {
            let stages =
                self.rows.iter().filter(|row| row.path == path).filter_map(|row| row.stages);
            short(stages.map(|stages| stages.acknowledgement.p99_s).fold(f64::NAN, f64::max))
        };
        line("p99 to reply", Path::ALL.map(acknowledged))?;
        line("p99 pre-block", worst_by_path(&self.rows_before_block))
    }

    fn write_costs(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let sum = |count: fn(&AttackReport) -> u64| self.attacks.iter().map(count).sum::<u64>();
        let staked_sat = sum(|report| report.count("staked_sat")) + self.contests_staked_sat;
        let (gb, identities) =
            (sum(AttackReport::bytes) as f64 / 1e9, sum(|report| report.count("identities")));
        let coins = staked_sat as f64 / 1e8;
        write!(f, "attacker: {gb:.1} GB, {identities} identities, {coins:.2} coins staked")?;
        for attack in &self.attacks {
            let seconds = attack.line["seconds"].as_f64().unwrap_or(f64::NAN);
            match attack.kind {
                Kind::Bytes => {
                    write!(f, ", flood {:.0} MB/s", attack.bytes() as f64 / 1e6 / seconds)?
                }
                Kind::CourierMemory => write!(f, ", {} couriers", attack.count("most_at_once"))?,
                _ => {}
            }
        }
        if let Some(bytes) = self.splits.relayed_bytes {
            write!(f, "; split: {} MB relayed", bytes / 1_000_000)?;
        }
        if !self.splits.floors.is_empty() {
            write!(f, ", floor {:.0?}", self.splits.floors)?;
        }
        let (ordinary, traffic) = (&self.ordinary, &self.ordinary.traffic);
        write!(f, "\nordinary: {}/{} txs taken, ", traffic.accepted_txs, traffic.offered_txs)?;
        writeln!(f, "{:.2}% of those delivered", ordinary.delivery.percent())?;
        for (name, costs) in [("relay", ordinary.relays), ("builder", ordinary.builders)] {
            let Some(Costs { cpu_us_per_tx: cpu, bytes_per_byte, peak_memory_mib, .. }) = costs
            else {
                continue;
            };
            write!(f, "{name} mean/max: {:.0}/{:.0} us/tx, ", cpu.mean, cpu.max)?;
            write!(f, "{:.1}/{:.1} B/B, ", bytes_per_byte.mean, bytes_per_byte.max)?;
            writeln!(f, "{:.0}/{:.0} MiB", peak_memory_mib.mean, peak_memory_mib.max)?;
        }
        Ok(())
    }

    fn write_verdict(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (gates, ordinary) = (&self.gates, &self.ordinary);
        write!(f, "gates: late {}/{} rescues, ", gates.late, gates.rescues)?;
        write!(f, "{}/{} ordinary; ", ordinary.gates.late, ordinary.gates.eligible)?;
        write!(f, "past deadline {}; dead {}; ", gates.deadlines_missed, gates.dead_nodes)?;
        writeln!(f, "wrong {}; not run: {}", ordinary.violations.count(), join(self.not_run()))?;
        for (kind, (count, examples)) in &ordinary.violations.0 {
            writeln!(f, "wrong: {count} {kind:?}, such as {examples:.240}")?;
        }
        let [courier, gossip, raw] = worst_by_path(&self.rows);
        let overall = Row::worst(&self.rows, &Path::ALL).map_or(f64::NAN, |row| row.time.p99_s);
        let size = match (self.hosts, self.is_full_size) {
            (1, true) if self.has_own_cores => " (own cores)".to_owned(),
            (1, true) => String::new(),
            (1, false) => " (reduced)".to_owned(),
            (hosts, true) => format!(" (on {hosts} hosts)"),
            (hosts, false) => format!(" (reduced, on {hosts} hosts)"),
        };
        write!(
            f,
            "hostile{size} worst p99 {} s: courier {courier}, gossip {gossip}, ",
            short(overall)
        )?;
        write!(f, "sendrawtransaction {raw}; {}", if self.passed() { "PASSED" } else { "FAILED" })
    }
}

fn worst_by_path(rows: &[Row]) -> [String; 3] {
    let name = |row: &Row| format!("{} ({})", short(row.time.p99_s), row.class.label());
    Path::ALL.map(|path| Row::worst(rows, &[path]).map_or("-".to_owned(), name))
}

fn spread(time: &Percentiles) -> String {
    [time.p50_s, time.p99_s, time.max_s].map(short).join("/")
}

/// Seconds, to three digits.
fn short(seconds: f64) -> String {
    match seconds {
        f64::INFINITY => "never".to_owned(),
        ..1.0 => format!("{seconds:.3}"),
        ..10.0 => format!("{seconds:.2}"),
        _ => format!("{seconds:.1}"),
    }
}

fn join(items: impl IntoIterator<Item = String>) -> String {
    let items: Vec<String> = items.into_iter().collect();
    if items.is_empty() { "none".to_owned() } else { items.join(", ") }
}
