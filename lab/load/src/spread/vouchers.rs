//! What a host's nodes acknowledged, kept in a file beside its record so that they can be held to it after a power loss.
//!
//! The file is never synced, since that might also save what a node forgot to sync.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use ferro_chain::{Tx, Txid};
use ferro_measure::{Answer, Event};
use ferro_workload::Footing;
use serde::{Deserialize, Serialize};

use super::accounts::Claims;

/// Only so much of the time before the loss is asked about, since a confirmed record ends after some blocks.
const RECALLED_US: u64 = 120_000_000;

#[derive(Serialize, Deserialize)]
enum Line {
    Acknowledged { at_us: u64, node: usize, txids: Vec<Txid> },
    Bumped(Txid),
}

/// The open file.
pub(super) struct Vouchers {
    file: File,
    unanswered: HashMap<u64, Vec<Txid>>,
}

impl Vouchers {
    /// Also returns what an earlier stay in the run left there.
    pub(super) fn open(path: &Path) -> io::Result<(Self, Claims)> {
        let mut file = File::options().create(true).append(true).open(path)?;
        // A power loss may have left half a line.
        writeln!(file)?;
        let bytes = fs::read(path)?;
        let lines = bytes.rsplit(|byte| *byte == b'\n');
        let (mut by_node, mut bumped, mut last_us) =
            (HashMap::<_, Vec<_>>::new(), HashSet::new(), 0);
        for line in lines.filter_map(|line| serde_json::from_slice(line).ok()) {
            match line {
                Line::Bumped(original) => _ = bumped.insert(original),
                Line::Acknowledged { at_us, node, txids } => {
                    last_us = at_us.max(last_us);
                    if last_us - at_us <= RECALLED_US {
                        by_node.entry(node).or_default().extend(txids);
                    }
                }
            }
        }
        Ok((Self { file, unanswered: HashMap::new() }, Claims { by_node, bumped }))
    }

    pub(super) fn note(&mut self, event: &Event) {
        let line = match *event {
            Event::Sent { ref submission, .. } => {
                self.unanswered
                    .insert(submission.id, submission.txs.iter().map(Tx::txid).collect());
                let Footing::Replaces(original) = submission.footing else { return };
                Line::Bumped(original)
            }
            Event::Answered { at_us, id, node, answer: Answer::Accepted, .. } => {
                let Some(txids) = self.unanswered.remove(&id) else { return };
                Line::Acknowledged { at_us, node, txids }
            }
            _ => return,
        };
        let line = serde_json::to_string(&line).expect("it has no map") + "\n";
        _ = self.file.write_all(line.as_bytes());
    }
}
