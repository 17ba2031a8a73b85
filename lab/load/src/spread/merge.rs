//! Puts the hosts' records together into the history of the timed packages, and judges it with the
//! same [`Ledger`] as a run on one machine.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};

use ferro_chain::{BlockHash, Tx, Txid};
use ferro_launcher::Plan;
use ferro_measure::{Answer, Block, Event, Ledger, Setup, Subtotal, Usage, Violation};
use ferro_workload::Submission;

use super::accounts::Accounts;
use super::clock::Offset;
use super::cutoff::Cutoff;
use super::evidence::{Evidence, Log};
use super::faults::Faults;
use super::hosts::Hosts;
use super::origin;
use super::outcome::{Answers, Clocks, Merged, Victim};
use super::periods::Minutes;
use super::phases::Phases;
use super::presence::{Presence, arrival_us};
use super::record::{self, Entry};
use super::script::{Rewind, Script};
use crate::LoadError;
use crate::hostile::hosts::{self, Finding, Parts};
use crate::recorder::History;

/// Judges the run of which `records` are the hosts' files, and writes the `history` of its timed
/// packages as `ferro load` would have, but for blocks that list no other transactions.
/// It refuses while a host's record is missing, unless it is to report a failure `despite_missing`.
pub fn merge(
    plan: &Plan,
    records: &[PathBuf],
    history: &Path,
    despite_missing: bool,
) -> Result<Merged, LoadError> {
    let mut merger = None;
    for path in records {
        let entries = record::read(path)?;
        let Some(Entry::Began { script, .. }) =
            entries.iter().find(|entry| !matches!(entry, Entry::Alive { .. }))
        else {
            return Err(bad_record(path, "it is not the record of a run"));
        };
        let merger = match &mut merger {
            None => merger.insert(Merger::new(plan, script)?),
            Some(merger) => merger,
        };
        merger.add(entries).ok_or_else(|| bad_record(path, "it is repeated, or of another run"))?;
    }
    let merger = merger.ok_or_else(|| bad_record(history, "no records to make it from"))?;
    let missing = (0..).zip(plan.hosts()).filter(|(host, _)| !merger.hosts.contains(host));
    let missing = Vec::from_iter(missing.map(|(_, host)| host.address.to_string()));
    if !missing.is_empty() && !despite_missing {
        return Err(LoadError::MissingRecords(missing));
    }
    merger.finish(history)
}

fn bad_record(path: &Path, problem: &str) -> LoadError {
    LoadError::Record { path: path.to_owned(), problem: problem.to_owned() }
}

struct Merger<'a> {
    plan: &'a Plan,
    script: Script,
    setup: Setup,
    timed: Vec<Submission>,
    timed_txids: Vec<Txid>,
    builders: Vec<Presence>,
    /// Each with its time, in no order yet.
    events: Vec<(u64, Event)>,
    blocks: BTreeMap<BlockHash, Block>,
    /// Where each host that writes down the blocks began, and at what height.
    first_tips: Vec<(BlockHash, u32)>,
    sent: BTreeSet<usize>,
    subtotals: Vec<Subtotal>,
    accounts: Accounts,
    minutes: Minutes,
    findings: Vec<Finding>,
    /// The nodes that have parts in a hostile run, and what they spent.
    roles: Vec<(&'static str, usize)>,
    victims: Vec<Victim>,
    nodes_died: Vec<usize>,
    backlog_txs: usize,
    reorganized_txs: usize,
    hosts: BTreeSet<usize>,
    /// Those whose records stop short, though they were to keep their power.
    unfinished: usize,
    logs: Vec<Log>,
    /// The builder of each package that was dropped.
    dropped: Vec<usize>,
    answers: Vec<Answers>,
    most_block_txs: usize,
    recalled_txs: usize,
    clocks: Clocks,
}

/// A host's stay in the run, from one start of its generator.
struct Stay {
    host: usize,
    alive_us: u64,
    offset: Option<Offset>,
    has_ended: bool,
}

impl<'a> Merger<'a> {
    fn new(plan: &'a Plan, script: &Script) -> Result<Self, LoadError> {
        let timed = script.timed(plan)?;
        Ok(Self {
            plan,
            script: script.clone(),
            setup: Setup { height: u32::MAX, ..script.setup(plan)? },
            timed_txids: timed.iter().flat_map(|package| &package.txs).map(Tx::txid).collect(),
            builders: vec![Presence::new(timed.len()); plan.builders()],
            timed,
            events: Vec::new(),
            blocks: BTreeMap::new(),
            first_tips: Vec::new(),
            sent: BTreeSet::new(),
            subtotals: Vec::new(),
            accounts: Accounts::default(),
            minutes: Minutes::new(script.profile.duration),
            findings: Vec::new(),
            roles: Parts::of(plan)?.iter().flat_map(Parts::victims).collect(),
            victims: Vec::new(),
            nodes_died: Vec::new(),
            backlog_txs: 0,
            reorganized_txs: 0,
            hosts: BTreeSet::new(),
            unfinished: 0,
            logs: vec![Log::default(); plan.hosts().len()],
            dropped: Vec::new(),
            answers: Vec::new(),
            most_block_txs: 0,
            recalled_txs: 0,
            clocks: Clocks::default(),
        })
    }

    /// Takes one host's record, unless it does not fit the plan and the script.
    fn add(&mut self, entries: Vec<Entry>) -> Option<()> {
        let mut stay: Option<Stay> = None;
        for entry in entries {
            match (entry, &mut stay) {
                (Entry::Began { host, script, at_us, tip }, _) => {
                    let is_own =
                        stay.as_ref().map_or(self.hosts.insert(host), |stay| stay.host == host);
                    (is_own && host < self.plan.hosts().len() && script == self.script)
                        .then_some(())?;
                    if at_us > 0 {
                        self.note_absence(host, stay.map_or(0, |earlier| earlier.alive_us)..at_us);
                    }
                    self.first_tips.extend(tip);
                    stay = Some(Stay { host, alive_us: at_us, offset: None, has_ended: false });
                }
                (entry, Some(stay)) => self.add_entry(entry, stay)?,
                (_, None) => {}
            }
        }
        if let Some(Stay { host, alive_us, has_ended: false, .. }) = stay {
            self.note_absence(host, alive_us..u64::MAX);
            self.unfinished += usize::from(!self.plan.hosts()[host].loses_power);
        }
        Some(())
    }

    fn add_entry(&mut self, entry: Entry, stay: &mut Stay) -> Option<()> {
        match entry {
            Entry::Began { .. } => return None,
            Entry::Clock(offset) => self.note_clock(offset, stay),
            Entry::Alive { at_us } => stay.alive_us = at_us,
            Entry::Call { id, node, sent_us, answered_us, answer, reply } => {
                let submission = self.timed.get(id as usize)?.clone();
                let reply = reply.and_then(|reply| record::restore(reply, &submission.txs));
                if answer == Answer::Accepted {
                    self.minutes.add_accepted(&submission);
                }
                let answered = Event::Answered { at_us: answered_us, id, node, answer, reply };
                self.events.push((sent_us, Event::Sent { at_us: sent_us, submission }));
                self.events.push((answered_us, answered));
                self.sent.insert(id as usize);
            }
            Entry::Held(seen) => {
                for (id, after_ms) in seen.packages() {
                    let at_us = self.timed.get(id)?.scheduled_us + 1_000 * u64::from(after_ms);
                    self.builders.get_mut(seen.builder)?.set_held(id, Some(at_us));
                }
            }
            Entry::Dropped { builder, id } => {
                self.timed.get(id as usize)?;
                self.builders.get_mut(builder)?.set_held(id as usize, None);
                self.dropped.push(builder);
            }
            Entry::Answers { builder, at_us, answers } => {
                self.answers.push(Answers { builder, at_s: at_us as f64 / 1e6, answers });
            }
            Entry::Block { hash, previous, height, coinbase, txs, timed_txs } => {
                self.most_block_txs = self.most_block_txs.max(txs);
                let timed =
                    record::numbers(&timed_txs).map(|nth| self.timed_txids.get(nth).copied());
                let txids = [Some(coinbase)].into_iter().chain(timed).collect::<Option<_>>()?;
                self.blocks.insert(hash, Block { hash, previous, height, txids });
            }
            Entry::Event(event) => self.add_event(event),
            Entry::Reorganized { txs } => self.reorganized_txs = txs,
            Entry::Backlog { txs } => self.backlog_txs = txs,
            Entry::Minute { minute, reading } => self.minutes.add_reading(minute, reading),
            Entry::Messages { minute, builder, kinds } => {
                self.logs[stay.host].messages.insert((builder, minute), kinds);
            }
            Entry::Machine(machine) => self.logs[stay.host].machine = machine,
            Entry::Second(second, sample) => {
                _ = self.logs[stay.host].seconds.insert(second, sample)
            }
            Entry::Silence(silence) => self.logs[stay.host].silence_us = Some(silence),
            Entry::Hostile(finding) => self.findings.push(finding),
            Entry::Died { node } => self.nodes_died.push(node),
            Entry::Judged(subtotal, accounts) => {
                self.subtotals.push(*subtotal);
                self.accounts.add(accounts);
            }
            Entry::Recalled(accounts) => {
                self.recalled_txs += accounts.total();
                self.accounts.add(accounts);
            }
            Entry::Ended => stay.has_ended = true,
        }
        Some(())
    }

    fn add_event(&mut self, event: Event) {
        let at_us = match event {
            Event::Liveness { at_us, node, running } => {
                self.builders
                    .get_mut(node)
                    .into_iter()
                    .for_each(|builder| builder.set_running(running, at_us));
                at_us
            }
            Event::Tip { at_us, .. } | Event::PoolFull { at_us, .. } => at_us,
            Event::Usage(usage)
                if let Some(it) = self.roles.iter().find(|role| role.1 == usage.node) =>
            {
                return self.victims.push(self.victim(it.0, usage));
            }
            _ => u64::MAX,
        };
        self.events.push((at_us, event));
    }

    fn victim(&self, role: &'static str, usage: Usage) -> Victim {
        let each_us = |total: u64| total as f64 / self.script.length().as_micros() as f64;
        Victim {
            role,
            cores: usage.cpu_us.map_or(f64::NAN, each_us),
            read_mb_per_s: each_us(usage.received_bytes),
            peak_memory_mib: usage.peak_memory_bytes.map_or(f64::NAN, |bytes| (bytes >> 20) as f64),
        }
    }

    fn note_absence(&mut self, host: usize, span_us: Range<u64>) {
        let at_us = span_us.start;
        self.logs[host].absences_us.push(span_us);
        for node in self.plan.share(host) {
            self.add_event(Event::Liveness { at_us, node: node.index, running: false });
        }
    }

    fn note_clock(&mut self, offset: Option<Offset>, stay: &mut Stay) {
        let Clocks { largest_offset_ms, error_ms, unanswered } = &mut self.clocks;
        let Some(offset) = offset else { return *unanswered += 1 };
        let drift_us = offset.ahead_us.abs_diff(stay.offset.get_or_insert(offset).ahead_us);
        *largest_offset_ms = largest_offset_ms.max(offset.ahead_us.unsigned_abs() as f64 / 1e3);
        *error_ms = error_ms.max(drift_us.saturating_add(offset.give_or_take_us) as f64 / 1e3);
    }

    fn finish(mut self, history: &Path) -> Result<Merged, LoadError> {
        if let Some(tip) = origin::choose(&self.first_tips, &self.blocks) {
            (self.setup.tip, self.setup.height) = tip;
        }
        let mut ledger = Ledger::new(self.setup.clone());
        let mut file = History::create(history)?;
        file.append(&self.setup);
        let events = self.history();
        let (plan, script, timed, builders) =
            (self.plan, &self.script, &self.timed, &self.builders);
        let mut evidence = Evidence::new(plan, script, timed, builders, &self.logs);
        for event in events {
            file.append(&event);
            evidence.note(&event);
            ledger.record(event);
        }

        // What no block had room for may be among the backlog, or have been evicted somewhere.
        let missing: usize = self.subtotals.iter().map(|subtotal| subtotal.delivery.missing).sum();
        let filled = self.subtotals.iter().any(|subtotal| subtotal.pools_filled);
        let gaps = self.subtotals.iter().filter_map(|subtotal| subtotal.polling_gap);
        let polling_gap = gaps.max_by(|a, b| a.p99_s.total_cmp(&b.p99_s));
        let mut unexplained = if filled { 0 } else { missing.saturating_sub(self.backlog_txs) };
        for mut subtotal in self.subtotals {
            unexplained -= subtotal.violations.keep_at_most(Violation::Undelivered, unexplained);
            ledger.add_subtotal(subtotal);
        }
        let report = ledger.report(polling_gap.unwrap_or_else(|| [].into_iter().collect()));
        let faults = Faults::new(&evidence);
        faults.history(plan, report.gates).iter().for_each(|line| file.append(line));
        file.end()?;
        let stragglers = ledger.stragglers().map(|(_, nodes)| nodes).unwrap_or_default();
        self.answers
            .retain(|it| stragglers.contains(&it.builder) || self.dropped.contains(&it.builder));
        let hosts = self.plan.hosts().len();
        let hostile = self.script.hostility.and_then(|hostility| {
            let facts = (hosts, hostility.scale_percent, self.nodes_died.len());
            hosts::report(self.findings, facts, report.clone())
        });
        Ok(Merged {
            phases: Phases::new(&evidence, &ledger, self.most_block_txs, hostile.as_ref()),
            by_host: Hosts::new(plan, script, &self.logs),
            faults,
            recalled_txs: self.recalled_txs,
            answers: self.answers,
            simulates_exits: script.simulates_exits,
            hosts_unfinished: self.unfinished,
            hosts,
            hosts_missing: hosts - self.hosts.len(),
            hosts_interrupted: self.logs.iter().filter(|log| !log.absences_us.is_empty()).count(),
            unsent: self.timed.len() - self.sent.len(),
            dropped: self.dropped.len(),
            reorganized_txs: self.reorganized_txs,
            clocks: self.clocks,
            nodes_died: self.nodes_died,
            periods: self.minutes.into_periods(),
            accounts: self.accounts,
            victims: self.victims,
            was_hostile: self.script.hostility.is_some(),
            hostile,
            report,
        })
    }

    /// Tips must only advance, but the script itself sets one builder back. So its tips from
    /// then until it has passed its old height are left out. Any other step back stays in.
    fn omit_own_rewind(&self, events: &mut Vec<(u64, Event)>) {
        let chosen = self.findings.iter().find_map(|finding| match finding {
            Finding::Reorganizer(node) => Some(*node),
            _ => None,
        });
        let reorganizer = if self.script.hostility.is_some() { chosen } else { Some(0) };
        let mut rewind = Rewind::default();
        events.retain(|(at_us, event)| {
            let Event::Tip { node, hash, .. } = event else { return true };
            if Some(*node) != reorganizer {
                return true;
            }
            let Some(&Block { height, .. }) = self.blocks.get(hash) else { return true };
            !rewind.explains(height, self.script.may_rewind(*at_us))
        });
    }

    /// The events in order, less the blocks that came too late for every host to see.
    fn history(&mut self) -> Vec<Event> {
        let mut events = std::mem::take(&mut self.events);
        events.sort_by_key(|(at_us, _)| *at_us);
        self.omit_own_rewind(&mut events);
        let last_us = (self.script.length() - self.script.quiet()).as_micros() as u64;
        let mut cutoff = Cutoff::new(last_us, self.blocks.values());
        let mut history = Vec::new();
        for (at_us, mut event) in events {
            if let Event::Tip { node, hash: tip, .. } = &mut event {
                let Some(mut hash) = cutoff.counted_tip(*node, *tip, at_us) else { continue };
                *tip = hash;
                let newest = history.len();
                while let Some(block) = self.blocks.remove(&hash) {
                    hash = block.previous;
                    history.insert(newest, Event::Block(block));
                }
            }
            history.push(event);
        }
        for &id in self.sent.iter().filter(|id| self.timed[**id].eligible) {
            let (package, arrived_us) = (&self.timed[id], arrival_us(&self.builders, id));
            history.extend(arrived_us.map(|at_us| Event::Arrived { at_us, id: id as u64 }));
            let took_s = |at_us| (at_us - package.scheduled_us) as f64 / 1e6;
            self.minutes.add_time(package, arrived_us.map_or(f64::INFINITY, took_s));
        }
        history
    }
}
