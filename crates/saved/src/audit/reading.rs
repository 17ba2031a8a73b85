//! Reads today's records and rows as facts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ferro_chain::{ChainView, Coin, GENESIS_TXID, Tx, Txid};
use ferro_ledger::{Account, Arming, Fact, Origin, Part, Save, Stamp, What};

use crate::record::{Record, Terms};
use crate::{Ancestor, Import, Timestamp, WatchChange};

/// All that a store has at one moment.
#[derive(Default)]
pub(super) struct Reading {
    pub facts: Vec<Arc<Fact>>,
    pub stored: Vec<Stored>,
}

/// A record or an armed row, with what the node has concluded of it.
pub(super) struct Stored {
    pub call: Arc<Fact>,
    /// The submission that a fired record repeats. One record stands for both.
    pub submission: Option<Arc<Fact>>,
    /// When its wallet asked for it, or for the call that it is left of.
    pub called_at: Stamp,
    pub is_wanted: bool,
    pub is_row: bool,
    pub beaten: BTreeSet<Txid>,
}

impl Reading {
    pub fn of(exports: &[Vec<u8>]) -> Self {
        let mut reading = Self::default();
        for bytes in exports.iter().filter(|bytes| Ancestor::decode(bytes).is_none()) {
            match WatchChange::import(bytes) {
                Some(rows) => {
                    let rows = rows.expect("a node has exported it");
                    rows.facts(save_of)
                        .into_iter()
                        .for_each(|(stamp, what)| reading.add_row(stamp, what));
                }
                None => reading.add_record(&Import::read(bytes).expect("a node has exported it")),
            }
        }
        reading
    }

    /// A repeat is also its first call, and a fired record is an arming and a firing.
    pub fn add_record(&mut self, Import { body, record_state, .. }: &Import) {
        let record = &body.record;
        if let Terms::Abandonment { txid, .. } = &record.terms {
            self.add(record.timestamp, What::Abandon(**txid));
            return;
        }
        let saved = |origin| What::Save(Save { origin, ..save_of(record) });
        let is_repeat = record.repeats_since > Timestamp(0) && record.is_of_a_call();
        let first = is_repeat.then(|| self.add(record.repeats_since, saved(Origin::Submission)));
        let call = match &record.fuse {
            _ if record.is_remainder => self.add(record.timestamp, saved(Origin::Remainder)),
            None => self.add(record.timestamp, saved(Origin::Submission)),
            Some(fuse) => {
                let awaited = fuse.awaited.iter().copied().collect();
                self.add(
                    fuse.armed_at,
                    saved(Origin::Arming(Arming { awaited, funding: fuse.funding })),
                )
            }
        };
        if let Some(fuse) = &record.fuse {
            self.add(record.timestamp, What::Fire(Stamp(fuse.armed_at.0)));
        }
        self.stored.push(Stored {
            call,
            submission: first.filter(|_| record.fuse.is_some()),
            called_at: Stamp(record.called_at().0),
            is_wanted: !record_state.is_idle(),
            is_row: false,
            beaten: record.beaten.iter().copied().collect(),
        });
    }

    fn add_row(&mut self, stamp: Timestamp, what: What) {
        let (call, called_at, (submission, beaten)) =
            (self.add(stamp, what), Stamp(stamp.0), Default::default());
        if call.save().is_some() {
            self.stored.push(Stored {
                call,
                submission,
                called_at,
                is_wanted: true,
                is_row: true,
                beaten,
            });
        }
    }

    fn add(&mut self, Timestamp(stamp): Timestamp, what: What) -> Arc<Fact> {
        let fact = Arc::new(Fact { stamp: Stamp(stamp), what });
        self.facts.push(fact.clone());
        fact
    }
}

impl Stored {
    pub fn whole(&self) -> &Part {
        &self.call.save().expect("a record or a row saves something").whole
    }

    /// Whether it has this unconfirmed ancestor, and does not hold it back.
    pub fn offers(&self, txid: Txid, chain: &dyn ChainView) -> bool {
        let mut ancestors = self.call.save().into_iter().flat_map(|save| &save.ancestors);
        let is_unspent = |tx: &Tx| tx.outpoints().all(|coin| chain.coin(&coin).is_some());
        !self.beaten.contains(&txid) && ancestors.any(|tx| tx.txid() == txid && is_unspent(tx))
    }
}

/// It has only the values that every node knows.
fn save_of(record: &Record) -> Save {
    let rungs = record.rungs().iter().map(|rung| rung.child.clone()).collect();
    let genesis =
        record.submitted_txs().flat_map(Tx::outpoints).filter(|it| it.txid == *GENESIS_TXID);
    Save {
        account: Account(
            record.submitter.account().map_or((!record.submitter.is_named()).into(), |id| id + 1),
        ),
        whole: Part::new(record.members.to_vec(), rungs),
        origin: Origin::Submission,
        ancestors: record.ancestors.to_vec(),
        values_sat: BTreeMap::from_iter(genesis.map(|coin| (coin, Coin::genesis().value_sat))),
    }
}
