//! What one host writes down: lines of JSON, synced every second so that a power loss takes only
//! the last. Timed packages are named by number, since whoever merges can work them out too.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use ferro_chain::{BlockHash, Tx, Txid};
use ferro_measure::{Answer, Event, Subtotal};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Script;
use super::accounts::Accounts;
use super::clock::Offset;
use super::machine::{Machine, Sample};
use super::periods::Reading;
use crate::LoadError;
use crate::hostile::hosts::Finding;

const SYNC_EVERY: Duration = Duration::from_secs(1);

/// One line. Nodes have the network's numbers, and times run from the start of the run.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Entry {
    /// The host joined the run, on this tip and height if it writes down the blocks. After a power loss there is
    /// another of these.
    Began { host: usize, script: Script, at_us: u64, tip: Option<(BlockHash, u32)> },
    /// Its clock was compared, or could not be. The first comparison is the one that is applied.
    Clock(Option<Offset>),
    /// It was still there, and everything before this moment is written.
    Alive { at_us: u64 },
    /// A timed package was submitted. The reply is [abridged](abridge).
    Call {
        id: u64,
        node: usize,
        sent_us: u64,
        answered_us: u64,
        answer: Answer,
        reply: Option<String>,
    },
    /// A builder was first seen to hold some packages.
    Held(Sightings),
    /// A later look did not find one there, which cancels that.
    Dropped { builder: usize, id: u64 },
    /// What a builder said of itself: at the end, and when it was first without a package that it had held.
    Answers { builder: usize, at_us: u64, answers: Vec<String> },
    /// A block of so many `txs`, with those that are timed, numbered through all the packages and given as [`steps`].
    Block {
        hash: BlockHash,
        previous: BlockHash,
        height: u32,
        coinbase: Txid,
        txs: usize,
        timed_txs: Vec<i64>,
    },
    /// A node's tip, liveness, full pool or costs.
    Event(Event),
    /// The first builder undid blocks that held this many transactions.
    Reorganized { txs: usize },
    /// The first builder still had this many transactions after its last block.
    Backlog { txs: usize },
    /// What its nodes spent in one minute of the traffic.
    Minute { minute: usize, reading: Reading },
    /// How many messages of each kind a builder received in one minute.
    Messages { minute: usize, builder: usize, kinds: BTreeMap<String, u64> },
    /// What the host is like.
    Machine(Machine),
    /// How it spent one second.
    Second(usize, Sample),
    /// The longest time for which a host that was to be cut off could not reach the first builder's.
    Silence(Range<u64>),
    /// What it found in its part of a hostile run.
    Hostile(Finding),
    /// A node's process had ended, though its host ran.
    Died { node: usize },
    /// Its judgement of its own untimed traffic.
    Judged(Box<Subtotal>, Accounts),
    /// What its nodes still had after a power loss, of what they had acknowledged before it.
    Recalled(Accounts),
    /// It saw the run out.
    Ended,
}

/// Most of a builder's record, so laid out to compress well.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Sightings {
    pub(super) builder: usize,
    /// The packages' numbers, as [`steps`].
    ids: Vec<i64>,
    /// How long after it was due each was seen.
    after_ms: Vec<u32>,
}

impl Sightings {
    pub(super) fn one(builder: usize, id: u64, after_ms: u32) -> Self {
        Self::new(builder, vec![(id as usize, after_ms)])
    }

    fn new(builder: usize, mut packages: Vec<(usize, u32)>) -> Self {
        packages.sort_by_key(|(id, _)| *id);
        let (ids, after_ms): (Vec<_>, _) = packages.into_iter().unzip();
        Self { builder, ids: steps(ids), after_ms }
    }

    pub(super) fn packages(&self) -> impl Iterator<Item = (usize, u32)> {
        numbers(&self.ids).zip(self.after_ms.iter().copied())
    }
}

/// Each number less the one before it.
pub(super) fn steps(numbers: impl IntoIterator<Item = usize>) -> Vec<i64> {
    let mut last = 0;
    let step = |number| number as i64 - std::mem::replace(&mut last, number as i64);
    numbers.into_iter().map(step).collect()
}

/// Undoes [`steps`].
pub(super) fn numbers(steps: &[i64]) -> impl Iterator<Item = usize> {
    steps.iter().scan(0_i64, |last, step| {
        *last = last.wrapping_add(*step);
        Some(*last as usize)
    })
}

/// A handle on the thread that writes a record.
#[derive(Clone)]
pub(super) struct Record {
    requests: mpsc::Sender<Request>,
}

enum Request {
    Add(Box<Entry>),
    Close(oneshot::Sender<Result<(), LoadError>>),
}

impl Record {
    /// Begins a record, or continues one.
    pub(super) fn open(path: &Path, start: Instant) -> Result<Self, LoadError> {
        let path = path.to_owned();
        let file = File::options().create(true).append(true).open(&path);
        let file = file.map_err(|error| LoadError::File { path: path.clone(), error })?;
        let (requests, inbox) = mpsc::channel();
        std::thread::spawn(move || {
            let mut file = BufWriter::new(file);
            // A power loss may have left half a line.
            let mut written = writeln!(file);
            let done = loop {
                let at_us = start.elapsed().as_micros() as u64;
                let (entries, done) = gather(&inbox);
                let mut lines = entries.into_iter().chain([Entry::Alive { at_us }]);
                written = (written
                    .and_then(|()| lines.try_for_each(|line| append(&mut file, &line))))
                .and_then(|()| file.flush())
                .and_then(|()| file.get_ref().sync_data());
                match done {
                    Some(done) => break done,
                    None => std::thread::sleep(SYNC_EVERY),
                }
            };
            _ = done.send(written.map_err(|error| LoadError::File { path, error }));
        });
        Ok(Self { requests })
    }

    pub(super) fn add(&self, entry: Entry) {
        _ = self.requests.send(Request::Add(Box::new(entry)));
    }

    /// Says whether all of it could be written.
    pub(super) async fn close(self) -> Result<(), LoadError> {
        let (done, result) = oneshot::channel();
        _ = self.requests.send(Request::Close(done));
        result.await.expect("the writer runs until it is closed")
    }
}

/// Reads a record, less any line that a power loss cut short.
pub(super) fn read(path: &Path) -> Result<Vec<Entry>, LoadError> {
    let bytes = fs::read(path)
        .map_err(|error| LoadError::Record { path: path.to_owned(), problem: error.to_string() })?;
    let lines = bytes.split(|byte| *byte == b'\n');
    Ok(lines.filter_map(|line| serde_json::from_slice(line).ok()).collect())
}

/// A reply with the package's own ids, which are most of a compressed record, as short marks.
pub(super) fn abridge(reply: &RawValue, txs: &[Tx]) -> String {
    ids(txs).fold(reply.get().to_owned(), |text, (id, mark)| text.replace(&id, &mark))
}

/// The reply as it was received.
pub(super) fn restore(reply: String, txs: &[Tx]) -> Option<Box<RawValue>> {
    RawValue::from_string(ids(txs).fold(reply, |text, (id, mark)| text.replace(&mark, &id))).ok()
}

/// JSON has no bare control characters, so no reply can hold a mark.
fn ids(txs: &[Tx]) -> impl Iterator<Item = (String, String)> {
    let ids = txs.iter().flat_map(|tx| [tx.txid().to_string(), tx.wtxid().to_string()]);
    ids.zip((0..).map(|nth| format!("\u{8}{nth}\u{8}")))
}

/// Takes what is waiting, with each builder's sightings joined into one entry.
fn gather(
    inbox: &Receiver<Request>,
) -> (Vec<Entry>, Option<oneshot::Sender<Result<(), LoadError>>>) {
    let (mut entries, mut done) = (Vec::new(), None);
    let mut held = BTreeMap::<usize, Vec<(usize, u32)>>::new();
    for request in inbox.try_iter() {
        match request {
            Request::Close(sender) => done = Some(sender),
            Request::Add(entry) => match *entry {
                Entry::Held(seen) => held.entry(seen.builder).or_default().extend(seen.packages()),
                entry => entries.push(entry),
            },
        }
    }
    entries
        .extend(held.into_iter().map(|(builder, seen)| Entry::Held(Sightings::new(builder, seen))));
    (entries, done)
}

fn append(file: &mut impl Write, entry: &Entry) -> io::Result<()> {
    serde_json::to_writer(&mut *file, entry)?;
    writeln!(file)
}
