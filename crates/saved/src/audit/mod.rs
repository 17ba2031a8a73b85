//! Holds what a node has stored to the rules of `ferro-ledger`. Only tests have this module.
//!
//! The stored records are read as facts, without their flags, and [`standing`] must come to those flags. A node
//! forgets the causes of old endings, so the two directions go by different facts. What is wanted must stand among
//! the facts that are stored now. What has ended must not among all that were ever stored.

mod reading;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ferro_chain::{ChainView, OutPoint, Tx, Txid};
use ferro_ledger::{Fact, Facts, Origin, Part, What, standing, withheld};

use self::reading::{Reading, Stored};
use crate::{Import, Snapshot, StorageError};

/// Follows one node's store.
#[derive(Default)]
pub struct Audit {
    history: Facts,
    /// The values of the coins that those facts spend, as far as any was ever known.
    values_sat: BTreeMap<OutPoint, u64>,
    /// The calls whose endings need no more cause: one was found, or a backup had them so.
    ended: BTreeSet<Arc<Fact>>,
    /// The rows that had ended at the last check. A row's deletion follows its ending, so it may be seen once.
    lingering: BTreeSet<Arc<Fact>>,
}

/// Something that is stored, and that the rules do not come to.
#[derive(Debug)]
pub struct Disagreement {
    /// What is wrong.
    pub kind: &'static str,
    /// The transactions of the record.
    pub txs: Vec<Tx>,
    /// Its call and the kin of that, one on each line. Those in brackets are no longer stored.
    pub story: String,
}

impl Audit {
    /// Every record and row of a snapshot, even those that a backup would leave out.
    pub fn exports(mut snapshot: Snapshot) -> Result<Vec<Vec<u8>>, StorageError> {
        let mut exports = Vec::new();
        for place in 0..snapshot.count() {
            exports.extend(snapshot.read(place)?.export()?.map(|export| export.bytes));
        }
        snapshot.sort();
        for rows in (0..snapshot.count()).filter_map(|place| snapshot.read_watches(place)) {
            exports.push(rows?.bytes);
        }
        Ok(exports)
    }

    /// The node is about to be given this. It may keep what follows from an import, and not the import itself.
    pub fn note_import(&mut self, import: &Import, chain: &dyn ChainView) {
        let mut reading = Reading::default();
        reading.add_record(import);
        self.remember(&reading, chain);
        self.ended.extend(reading.stored.into_iter().filter(|it| !it.is_wanted).map(|it| it.call));
    }

    /// Remembers what a node has stored. It need not be at rest.
    pub fn note(&mut self, exports: &[Vec<u8>], chain: &dyn ChainView) {
        self.read(exports, chain);
    }

    /// The same for a node that is at rest, whose records must then stand as the rules say.
    pub fn check(
        &mut self,
        exports: &[Vec<u8>],
        chain: &dyn ChainView,
    ) -> Result<(), Disagreement> {
        let reading = self.read(exports, chain);
        let present = Facts::from_iter(reading.facts.iter().cloned());
        let lingered = std::mem::take(&mut self.lingering);
        for stored in &reading.stored {
            let fault = match stored.is_wanted {
                true => fault_of_wanted(stored, &present)
                    .or_else(|| self.fault_of_beaten(stored, &present, chain)),
                false => self.fault_of_ended(stored),
            };
            if fault.is_some() && stored.is_row && !lingered.contains(&stored.call) {
                self.lingering.insert(stored.call.clone());
            } else if let Some(kind) = fault {
                let (txs, story) =
                    (stored.whole().txs().cloned().collect(), self.story(stored, &present));
                return Err(Disagreement { kind, txs, story });
            }
        }
        self.ended.extend(reading.stored.into_iter().filter(|it| !it.is_wanted).map(|it| it.call));
        Ok(())
    }

    fn read(&mut self, exports: &[Vec<u8>], chain: &dyn ChainView) -> Reading {
        let reading = Reading::of(exports);
        self.remember(&reading, chain);
        reading
    }

    fn story(&self, stored: &Stored, present: &Facts) -> String {
        let line = |fact: &Arc<Fact>| match present.get(fact) {
            Some(_) if *fact == stored.call => {
                format!("{fact}  <- {}", if stored.is_row { "row" } else { "record" })
            }
            Some(_) => fact.to_string(),
            None => format!("({fact})"),
        };
        let ancestors = stored.call.save().into_iter().flat_map(|save| &save.ancestors);
        let holds_one = |fact: &&Arc<Fact>| {
            fact.save().is_some_and(|it| ancestors.clone().any(|tx| it.whole.has(tx.txid())))
        };
        let near = self.history.iter().filter(holds_one).chain(self.history.kin(&stored.call));
        let kin = near.flat_map(|near| self.history.kin(near));
        Vec::from_iter(BTreeSet::from_iter(kin).into_iter().map(line)).join("\n")
    }

    /// A judge would keep the values of a call's coins. No record has them, so they are looked up here.
    fn remember(&mut self, reading: &Reading, chain: &dyn ChainView) {
        let saves = || reading.facts.iter().filter_map(|fact| fact.save());
        let txs = saves().flat_map(|save| save.whole.txs().chain(&save.ancestors));
        let txs = BTreeMap::from_iter(txs.map(|tx| (tx.txid(), tx)));
        for fact in &reading.facts {
            let mut fact = Fact::clone(fact);
            let known = self.history.get(&fact).and_then(|known| known.save()).cloned();
            if let What::Save(save) = &mut fact.what {
                let earlier = known.into_iter().flat_map(|known| known.ancestors);
                let earlier = Vec::from_iter(earlier.filter(|tx| !save.ancestors.contains(tx)));
                save.ancestors.extend(earlier);
                for coin in save.whole.txs().flat_map(Tx::outpoints) {
                    let unconfirmed = || Some(txs.get(&coin.txid)?.output(coin.vout)?.value_sat);
                    let found = chain.output(&coin).map(|it| it.value_sat).or_else(unconfirmed);
                    self.values_sat.extend(found.map(|sat| (coin, sat)));
                    save.values_sat.extend(self.values_sat.get(&coin).map(|sat| (coin, *sat)));
                }
            }
            self.history.insert(Arc::new(fact));
        }
    }

    fn fault_of_ended(&self, stored: &Stored) -> Option<&'static str> {
        if self.ended.contains(&stored.call) {
            return None;
        }
        let call = self.history.get(&stored.call).expect("it was just remembered");
        let parts = standing(call, &self.history).parts;
        let is_stored = |part: &Part| {
            self.history.iter().any(|it| it.save().is_some_and(|it| it.whole == *part))
        };
        if !parts.contains(stored.whole()) {
            (!parts.iter().all(is_stored)).then_some("a bump has left a part that was never stored")
        } else if sources(stored, &self.history).any(|source| !keeps(source, stored, &self.history))
        {
            None
        } else {
            Some("a record has ended, and the rules leave it")
        }
    }

    /// A record notes a beaten ancestor only while that could be offered.
    fn fault_of_beaten(
        &self,
        stored: &Stored,
        present: &Facts,
        chain: &dyn ChainView,
    ) -> Option<&'static str> {
        let calls = sources(stored, present).chain([&stored.call]);
        if calls.flat_map(|call| withheld(call, present)).any(|txid| stored.offers(txid, chain)) {
            return Some("a record offers an ancestor that the rules withhold");
        }
        // It keeps that note even if a later call has the ancestor only as a rung.
        let beats = |holder: &Arc<Fact>, txid: &Txid| {
            holder.save().is_some_and(|it| it.whole.has(*txid))
                && standing(holder, &self.history).beaten.iter().any(|(beaten, _)| beaten == txid)
        };
        let is_unexplained =
            stored.beaten.iter().any(|txid| !self.history.iter().any(|it| beats(it, txid)));
        is_unexplained.then_some("a record withholds an ancestor that the rules offer")
    }
}

fn fault_of_wanted(stored: &Stored, present: &Facts) -> Option<&'static str> {
    let is_fired = !stored.is_row && stored.call.save().is_some_and(|it| it.arming().is_some());
    let stands = |call: &Arc<Fact>| {
        // A record keeps only its last firing, which may follow a disarming that its first came before.
        let awake = is_fired.then(|| {
            present.iter().filter(|it| !matches!(it.what, What::Disarm(_))).cloned().collect()
        });
        let parts = standing(call, awake.as_ref().unwrap_or(present)).parts;
        // A row stays whole until it fires.
        parts.contains(stored.whole()) || stored.is_row && !parts.is_empty()
    };
    // A fired record stays beside the row of its next arming, which in a ledger would be awake from the start.
    let is_armed_again = |later: &&Arc<Fact>| {
        later.save().is_some_and(|it| it.arming().is_some() && it.whole == *stored.whole())
    };
    let armings = present.kin(&stored.call).into_iter().filter(is_armed_again).filter(|_| is_fired);
    if ![&stored.call].into_iter().chain(&stored.submission).chain(armings).any(stands) {
        return Some("a record is wanted, and the rules end it");
    }
    // A parent is offered for its child in any case.
    let is_kept = |tx: &Tx| {
        let needs =
            |it: &Tx| it.txid() == tx.txid() || it.outpoints().any(|coin| coin.txid == tx.txid());
        let mut calls =
            present.iter().filter(|it| it.save().is_some_and(|it| it.origin != Origin::Remainder));
        calls.any(|call| standing(call, present).parts.iter().flat_map(Part::txs).any(needs))
    };
    let is_of_a_call = |source: &Arc<Fact>| {
        source.stamp == stored.called_at
            && source.save().is_some_and(|it| it.origin != Origin::Remainder)
    };
    let is_orphan =
        sources(stored, present).any(is_of_a_call) && !stored.whole().txs().all(is_kept);
    is_orphan.then_some("a remainder is wanted, and the rules leave it of no call")
}

/// The calls that a remainder may be left of: its own, and the repeats of that.
fn sources<'a>(stored: &'a Stored, facts: &'a Facts) -> impl Iterator<Item = &'a Arc<Fact>> {
    let own = stored.call.save().filter(|own| own.origin == Origin::Remainder);
    let is_source = move |fact: &&Arc<Fact>| {
        fact.save().zip(own).is_some_and(|(it, own)| {
            it.account == own.account && it.whole != own.whole && it.whole.includes(&own.whole)
        })
    };
    let facts = own.into_iter().flat_map(|_| facts.iter());
    facts.filter(|fact| fact.stamp >= stored.called_at).filter(is_source)
}

/// The rules know nothing of conflicts, so what a block has left of a call is only some of a part.
fn keeps(source: &Fact, remainder: &Stored, facts: &Facts) -> bool {
    standing(source, facts).parts.iter().any(|part| part.includes(remainder.whole()))
}
