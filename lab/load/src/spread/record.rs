//! What one host writes down: lines of JSON, synced every second so that a power loss takes only
//! the last. Timed packages are named by number, since whoever merges can work them out too.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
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
    /// A builder was first seen to hold these packages, so many milliseconds after they were due.
    Held { builder: usize, packages: Vec<(u64, u32)> },
    /// A later look did not find one there, which cancels that.
    Dropped { builder: usize, id: u64 },
    /// A block, with those of its transactions that are timed, numbered through all the packages.
    Block {
        hash: BlockHash,
        previous: BlockHash,
        height: u32,
        coinbase: Txid,
        timed_txs: Vec<usize>,
    },
    /// A node's tip, liveness, full pool or costs.
    Event(Event),
    /// The first builder undid blocks that held this many transactions.
    Reorganized { txs: usize },
    /// The first builder still had this many transactions after its last block.
    Backlog { txs: usize },
    /// What its nodes spent in one minute of the traffic.
    Minute { minute: usize, reading: Reading },
    /// What it found in its part of a hostile run.
    Hostile(Finding),
    /// A node's process had ended, though its host ran.
    Died { node: usize },
    /// Its judgement of its own untimed traffic.
    Judged(Box<Subtotal>, Accounts),
    /// It saw the run out.
    Ended,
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
    let mut held = BTreeMap::<usize, Vec<(u64, u32)>>::new();
    for request in inbox.try_iter() {
        match request {
            Request::Close(sender) => done = Some(sender),
            Request::Add(entry) => match *entry {
                Entry::Held { builder, packages } => {
                    held.entry(builder).or_default().extend(packages)
                }
                entry => entries.push(entry),
            },
        }
    }
    entries.extend(held.into_iter().map(|(builder, packages)| Entry::Held { builder, packages }));
    (entries, done)
}

fn append(file: &mut impl Write, entry: &Entry) -> io::Result<()> {
    serde_json::to_writer(&mut *file, entry)?;
    writeln!(file)
}
