//! Reads history files, and merges them onto one clock.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::RangeInclusive;
use std::path::Path;
use std::rc::Rc;

use bitcoin::Txid;
use bitcoin::consensus::encode::deserialize_hex;
use serde_json::Value;

use crate::chain::{Branch, Chain};
use crate::event::{Event, Setup, Sighting, Submission};
use crate::ledger::Ledger;
use crate::line::Line;
use crate::reply::Verdict;
use crate::salvage::Salvage;

/// Enough of a line to recognize it. The rest is in the file.
const EXCERPT_CHARS: usize = 200;

/// Everything that was recorded of one network. Times are microseconds of Unix time, so the
/// clocks of the recording hosts must agree; those of the nodes need not.
#[derive(Debug, Default)]
pub struct History {
    pub(crate) builders: usize,
    pub(crate) block_vbytes: Option<u64>,
    pub(crate) ledger: Ledger,
    pub(crate) chain: Chain,
    pub(crate) packages: Vec<Package>,
    /// The events that are about nodes rather than submissions or blocks, file after file.
    pub(crate) observations: Vec<(Event, Line)>,
    disk_losses: Vec<(usize, RangeInclusive<u64>)>,
    salvages: Vec<Salvage>,
}

/// One submission, and what came of it.
#[derive(Debug)]
pub(crate) struct Package {
    pub txids: Vec<Txid>,
    pub eligible: bool,
    pub scheduled_us: u64,
    pub sent_us: u64,
    /// The heights of the blocks that it must confirm in.
    pub deadline: Option<RangeInclusive<u32>>,
    pub arrived_us: Option<u64>,
    pub answers: Vec<Answer>,
    pub line: Line,
}

#[derive(Debug)]
pub(crate) struct Answer {
    pub at_us: u64,
    pub node: usize,
    pub verdict: Verdict,
    /// Whether it is a lone `sendrawtransaction`'s: one transaction was sent, and a txid came back.
    pub is_bare_txid: bool,
    /// Whether it is a JSON-RPC error, as the refusals of `sendrawtransaction` are.
    pub is_error: bool,
    pub line: Line,
}

/// A file that is not a history.
#[derive(Debug, thiserror::Error)]
#[error("{place}: {problem}")]
pub struct ReadError {
    place: String,
    problem: String,
}

/// What is known of the file that is being read.
#[derive(Default)]
struct Source {
    origin_us: Option<u64>,
    /// The height of its highest block so far.
    height: u32,
    packages: HashMap<u64, usize>,
}

impl History {
    /// Reads and merges files that were recorded of the same network.
    pub fn from_files(paths: &[impl AsRef<Path>]) -> Result<Self, ReadError> {
        let mut history = Self::default();
        for path in paths {
            let place = path.as_ref().display().to_string();
            match File::open(path) {
                Ok(file) => history.read(&place, BufReader::new(file))?,
                Err(error) => return Err(ReadError { place, problem: error.to_string() }),
            }
        }
        Ok(history)
    }

    /// Adds one file's lines, to be quoted under `name`.
    pub fn read(&mut self, name: &str, text: impl BufRead) -> Result<(), ReadError> {
        let (file, mut source) = (Rc::<str>::from(name), Source::default());
        for (number, text) in (1..).zip(text.lines()) {
            let added = text.map_err(Into::into).and_then(|text| {
                let excerpt = text.chars().take(EXCERPT_CHARS).collect();
                self.add_line(&mut source, &text, Line { file: file.clone(), number, excerpt })
            });
            added.map_err(|problem| ReadError {
                place: format!("{name}:{number}"),
                problem: problem.to_string(),
            })?;
        }
        Ok(())
    }

    /// Whether we took from a node something that it may have written between these times.
    pub(crate) fn lost_disk(&self, node: usize, from_us: u64, until_us: u64) -> bool {
        self.disk_lost_us(node, from_us, until_us).is_some()
    }

    /// When we first did so.
    pub(crate) fn disk_lost_us(&self, node: usize, from_us: u64, until_us: u64) -> Option<u64> {
        let salvages = self.salvages_since(node, from_us).map(|salvage| salvage.at_us);
        salvages.chain(self.disk_taken_us(node, from_us, until_us)).min()
    }

    /// Whether we took away or damaged the very record that `answer` acknowledged.
    pub(crate) fn lost_record(&self, package: &Package, answer: &Answer) -> bool {
        let mut salvages = self.salvages_since(answer.node, package.sent_us);
        self.disk_taken_us(answer.node, package.sent_us, answer.at_us).is_some()
            || salvages.any(|salvage| salvage.may_lose(&package.txids, &self.ledger))
    }

    fn salvages_since(&self, node: usize, from_us: u64) -> impl Iterator<Item = &Salvage> {
        self.salvages.iter().filter(move |it| it.node == node && from_us <= it.at_us)
    }

    fn disk_taken_us(&self, node: usize, from_us: u64, until_us: u64) -> Option<u64> {
        let losses = self.disk_losses.iter().filter(|(of, _)| *of == node).map(|(_, lost)| lost);
        let losses = losses.filter(|lost| until_us >= *lost.start() && from_us <= *lost.end());
        losses.map(|lost| *lost.end()).min()
    }

    /// Whether any pool was seen at its cap, or with a raised floor.
    pub(crate) fn pools_filled(&self) -> bool {
        self.observations.iter().any(|(event, _)| matches!(event, Event::PoolFull { .. }))
    }

    /// The chain at the highest tip of the drain, or else at the highest that any node showed.
    pub(crate) fn last_branch(&self) -> Option<Branch<'_>> {
        let mut tips = Vec::new();
        for (event, _) in &self.observations {
            match event {
                Event::Tip(sighting) => tips.push(sighting.hash),
                Event::Drained { tips: last, .. } => {
                    tips = last.iter().filter_map(|(_, tip)| *tip).collect();
                    break;
                }
                _ => {}
            }
        }
        self.chain.branch(&tips.into_iter().max_by_key(|tip| self.chain.height(tip))?)
    }

    fn add_line(
        &mut self,
        source: &mut Source,
        text: &str,
        line: Line,
    ) -> Result<(), Box<dyn std::error::Error>> {
        let Some(origin_us) = source.origin_us else {
            let setup: Setup = serde_json::from_str(text)?;
            source.origin_us = Some(setup.unix_us);
            self.builders = setup.builders.unwrap_or(self.builders);
            self.block_vbytes =
                setup.terrain.map(|terrain| terrain.block_vbytes).or(self.block_vbytes);
            source.height = setup.height.unwrap_or(0);
            setup.height.into_iter().for_each(|height| self.chain.start_from(height));
            return Ok(());
        };
        let mut event: Event = serde_json::from_str(text)?;
        times(&mut event).into_iter().for_each(|time| *time = time.saturating_add(origin_us));
        let place_of = |id| source.packages.get(&id).copied().ok_or("that id was never sent");
        match event {
            Event::Sent { at_us: sent_us, submission } => {
                let Submission { id, txs, eligible, scheduled_us, deadline_blocks } = submission;
                let txids =
                    txs.iter().map(|hex| deserialize_hex(hex).map(|tx| self.ledger.add(tx)));
                let txids = txids.collect::<Result<_, _>>()?;
                source.packages.insert(id, self.packages.len());
                let height = source.height;
                self.packages.push(Package {
                    txids,
                    eligible,
                    scheduled_us: scheduled_us.unwrap_or(sent_us),
                    sent_us,
                    deadline: deadline_blocks
                        .map(|blocks| height + 1..=height.saturating_add(blocks)),
                    arrived_us: None,
                    answers: Vec::with_capacity(1),
                    line,
                });
            }
            Event::Answered { at_us, id, node, reply } => {
                let package = &mut self.packages[place_of(id)?];
                let is_bare_txid =
                    package.txids.len() == 1 && matches!(reply, Some(Value::String(_)));
                let is_error = reply.as_ref().is_some_and(|reply| reply["code"].is_i64());
                let verdict = Verdict::read(reply, &package.txids);
                package.answers.push(Answer { at_us, node, verdict, is_bare_txid, is_error, line });
            }
            Event::Arrived { at_us, id } => self.packages[place_of(id)?].arrived_us = Some(at_us),
            Event::Block(block) => {
                source.height = source.height.max(block.height);
                self.chain.add(block, line);
            }
            Event::DiskLost { node, from_us, until_us } => {
                self.disk_losses.push((node, from_us..=until_us));
            }
            Event::Salvaged { node, at_us, harmed } => {
                self.salvages.push(Salvage::new(node, at_us, &harmed)?);
            }
            event => self.observations.push((event, line)),
        }
        Ok(())
    }
}

fn times(event: &mut Event) -> Vec<&mut u64> {
    match event {
        Event::Sent { at_us, submission } => {
            submission.scheduled_us.iter_mut().chain([at_us]).collect()
        }
        Event::Answered { at_us, .. }
        | Event::Salvaged { at_us, .. }
        | Event::Arrived { at_us, .. }
        | Event::Tip(Sighting { at_us, .. })
        | Event::Mined(Sighting { at_us, .. })
        | Event::Liveness { at_us, .. }
        | Event::PoolFull { at_us, .. }
        | Event::Statuses { asked_us: at_us, .. }
        | Event::Heard { at_us, .. }
        | Event::Exited { at_us, .. }
        | Event::Drained { at_us, .. } => vec![at_us],
        Event::Returned { sighting, absent_us } => vec![&mut sighting.at_us, absent_us],
        Event::Abandoned(it) => vec![&mut it.sent_us, &mut it.at_us],
        Event::Paired { refused_us, at_us, .. } => vec![refused_us, at_us],
        Event::Receipts(it) => {
            vec![&mut it.sent_us, &mut it.saved_us, &mut it.asked_us, &mut it.at_us]
        }
        Event::Fault(fault) => vec![&mut fault.from_us, &mut fault.until_us],
        Event::DiskLost { from_us, until_us, .. } => vec![from_us, until_us],
        Event::Block(block) => block.dated_us.iter_mut().collect(),
        Event::Pool { .. }
        | Event::Template { .. }
        | Event::Ladder(_)
        | Event::Quote { .. }
        | Event::Cycled { .. }
        | Event::Health { .. }
        | Event::Replacements { .. }
        | Event::Measured(_)
        | Event::Usage(_) => Vec::new(),
    }
}

impl Package {
    pub fn acknowledgements(&self) -> impl Iterator<Item = &Answer> {
        self.answers.iter().filter(|answer| answer.is_acknowledgement())
    }

    /// The lines of the submission and of its last answer.
    pub fn lines(&self) -> impl Iterator<Item = &Line> {
        [&self.line].into_iter().chain(self.answers.last().map(|answer| &answer.line))
    }
}

impl Answer {
    pub fn is_acknowledgement(&self) -> bool {
        matches!(self.verdict, Verdict::Acknowledged(_))
    }

    pub fn is_refusal(&self) -> bool {
        matches!(self.verdict, Verdict::Refused(_))
    }
}
