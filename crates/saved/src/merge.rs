//! Decides how the calls of a backup and those of another store are to be ordered, if stamps were ahead of a clock.
//!
//! An import goes by stamps. So wherever the order of two calls matters, their stamps must be in the order of their
//! times, which each store's [`Timeline`] bounds. One side's later calls can be [raised](Lead) above all of the other's.
//! If that is not enough, or if the times leave the order open, the calls are [disputed](Subject).

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::RangeInclusive;

use ferro_chain::{OutPoint, Tx, Txid};

use super::lead::{Lead, RepeatStamps};
use super::record::Terms;
use super::stamps::Timestamp;
use super::timeline::{MAX_COUNT_US, Timeline};
use super::transfer::{Ancestor, Export, Import};
use super::watch::WatchChange;

/// What calls can disagree about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    /// Whether a transaction is wanted.
    Tx(Txid),
    /// Whether records are armed for this funding outpoint.
    Channel(OutPoint),
    /// Whether an outpoint is watched.
    Watch(OutPoint),
    /// Which transaction is to spend a coin.
    Coin(OutPoint),
}

/// What a call says of a subject. The order of two matters only if they differ in this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Wish {
    Keep,
    End,
    SpendBy(Txid),
}

/// The calls of one store, as its exports show them.
#[derive(Debug)]
pub struct History {
    timeline: Timeline,
    stamps: BTreeSet<(Timestamp, bool)>,
    calls: BTreeMap<Subject, Vec<(Timestamp, Wish)>>,
}

/// A backup that is about to be imported at a node.
#[derive(Clone, Copy, Debug)]
pub struct Merge<'a> {
    /// The node's calls.
    pub node: &'a History,
    /// The backup's.
    pub backup: &'a History,
    /// Whether one of the stores has had records of the other.
    pub is_related: bool,
}

/// Gives the later calls of a backup stamps above the node's.
#[derive(Debug)]
pub struct Raise(RepeatStamps);

/// Two calls whose order matters.
struct Pair {
    subject: Subject,
    node: Timestamp,
    backup: Timestamp,
    /// `None` if nothing tells.
    is_node_later: Option<bool>,
}

impl History {
    /// One without any calls yet.
    pub fn new(timeline: Timeline) -> Self {
        Self { timeline, stamps: BTreeSet::new(), calls: BTreeMap::new() }
    }

    /// Takes the bytes of an export. Those that no import would take add nothing.
    pub fn add(&mut self, bytes: &[u8]) {
        if let Some(rows) = WatchChange::import(bytes) {
            rows.iter().for_each(|rows| rows.tell(self));
        } else if Ancestor::decode(bytes).is_none()
            && let Ok(Import { body, .. }) = Import::decode(bytes)
        {
            let (record, stamp) = (&body.record, body.record.called_at());
            self.note(record.timestamp, []);
            if let Terms::Abandonment { txid, .. } = &record.terms {
                return self.note(stamp, [(Subject::Tx(**txid), Wish::End)]);
            }
            let funding = record.fuse.as_ref().and_then(|fuse| fuse.funding);
            self.note_wanted(stamp, record.submitted_txs(), funding);
        }
    }

    pub(super) fn note_wanted<'a>(
        &mut self,
        stamp: Timestamp,
        txs: impl Iterator<Item = &'a Tx>,
        funding: Option<OutPoint>,
    ) {
        self.note(stamp, funding.map(|funding| (Subject::Channel(funding), Wish::Keep)));
        for tx in txs {
            self.note(stamp, [(Subject::Tx(tx.txid()), Wish::Keep)]);
            self.note(
                stamp,
                tx.outpoints().map(|it| (Subject::Coin(it), Wish::SpendBy(tx.txid()))),
            );
        }
    }

    pub(super) fn note(
        &mut self,
        stamp: Timestamp,
        wishes: impl IntoIterator<Item = (Subject, Wish)>,
    ) {
        self.stamps.insert((stamp, false));
        for (subject, wish) in wishes {
            self.calls.entry(subject).or_default().push((stamp, wish));
        }
    }

    /// Its highest stamp.
    pub fn highest(&self) -> Timestamp {
        self.stamps.last().map_or(Timestamp(0), |(stamp, _)| *stamp)
    }

    /// Whether the call with this stamp may have come here by an import.
    fn may_have_imported(&self, stamp: Timestamp) -> bool {
        let time = self.timeline.time_of(stamp);
        *time.start() == 0 && *time.end() < stamp.0
    }

    /// The stamp that one of its calls has among `others`, if it is from there or has gone there.
    fn twin(&self, call: (Timestamp, Wish), others: &[(Timestamp, Wish)]) -> Option<Timestamp> {
        let alike = others.iter().filter(|it| it.1 == call.1).map(|it| it.0);
        alike.filter(|stamp| *stamp == call.0 || self.may_have_imported(call.0)).max()
    }
}

impl Merge<'_> {
    /// The stamp just below the first of the node's calls that is later than a call of the backup, and not above it.
    pub fn outranked_at_node(self) -> Option<Timestamp> {
        let pairs = self.pairs().filter(|it| it.is_node_later == Some(true) && it.node < it.backup);
        pairs.map(|it| Timestamp(it.node.0.saturating_sub(1))).min()
    }

    /// What puts the backup's calls above those that outrank them wrongly, at a node with this `highest` stamp.
    ///
    /// It leaves room for the calls that the node takes until it has followed [that](Raise::top).
    pub fn raise_backup(self, highest: Timestamp) -> Option<Raise> {
        let pairs =
            self.pairs().filter(|it| it.is_node_later == Some(false) && it.backup <= it.node);
        let since = pairs.map(|it| Timestamp(it.backup.0.saturating_sub(1))).min()?;
        let lead = Lead::above(Timestamp(highest.0 + 2 * MAX_COUNT_US), since);
        Some(Raise(lead.repeats(&self.backup.stamps)))
    }

    /// What the imports could get wrong, if the node has first repeated its calls behind `lead`.
    pub fn disputes(self, lead: Option<Lead>, raise: Option<&Raise>) -> BTreeSet<Subject> {
        let repeats = lead.map(|lead| lead.repeats(&self.node.stamps)).unwrap_or_default();
        let is_wrong = |it: &Pair| {
            let (node, backup) =
                (repeats.of(it.node), raise.map_or(it.backup, |raise| raise.0.of(it.backup)));
            node == backup || it.is_node_later != Some(node > backup)
        };
        self.pairs().filter(is_wrong).map(|it| it.subject).collect()
    }

    fn pairs(self) -> impl Iterator<Item = Pair> {
        let both = self.backup.calls.iter().filter_map(move |(subject, theirs)| {
            Some((*subject, self.node.calls.get(subject)?, theirs))
        });
        both.flat_map(move |(subject, ours, theirs)| {
            let twins = Vec::from_iter(theirs.iter().map(|call| self.backup.twin(*call, ours)));
            ours.iter().flat_map(move |&(node, wish)| {
                let twin = self.node.twin((node, wish), theirs);
                // The rungs of one ladder differ, and have one stamp.
                let others = theirs.iter().zip(twins.clone());
                let others =
                    others.filter(move |(it, _)| it.1 != wish && it.0 != twin.unwrap_or(node));
                others.map(move |(&(backup, _), their_twin)| {
                    let is_node_later = match (twin, their_twin) {
                        (Some(twin), None) => Some(twin > backup),
                        (None, Some(twin)) => Some(node > twin),
                        (Some(twin), Some(other)) => {
                            Some(twin > backup).filter(|it| *it == (node > other))
                        }
                        (None, None) => self.is_node_later(node, backup),
                    };
                    Pair { subject, node, backup, is_node_later }
                })
            })
        })
    }

    fn is_node_later(self, node: Timestamp, backup: Timestamp) -> Option<bool> {
        let (ours, theirs) =
            (self.node.timeline.time_of(node), self.backup.timeline.time_of(backup));
        let follows =
            |one: &RangeInclusive<u64>, other: &RangeInclusive<u64>| one.start() > other.end();
        if follows(&ours, &theirs) || follows(&theirs, &ours) {
            return Some(follows(&ours, &theirs));
        }
        // The store that it came from has since forgotten the lower one.
        let (store, lower) = if node < backup { (self.node, node) } else { (self.backup, backup) };
        (self.is_related && store.may_have_imported(lower)).then_some(node > backup)
    }
}

impl Raise {
    /// The highest stamp that it gives.
    pub fn top(&self) -> Timestamp {
        self.0.top()
    }

    /// The bytes of an export with its new stamps, if it has any.
    pub fn apply(&self, bytes: &[u8]) -> Option<Vec<u8>> {
        if let Some(rows) = WatchChange::import(bytes) {
            return rows.ok()?.export_with(&self.0);
        }
        let import = Ancestor::decode(bytes).is_none().then(|| Import::decode(bytes));
        let Import { mut body, record_state } = import?.ok()?;
        (self.0.has(body.record.timestamp) || self.0.has(body.record.called_at())).then(|| {
            self.0.put_on(&mut body.record);
            Export::new(body, record_state, Vec::new()).bytes
        })
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Tx(txid) => write!(f, "transaction {txid}"),
            Self::Channel(OutPoint { txid, vout }) => write!(f, "channel {txid}:{vout}"),
            Self::Watch(OutPoint { txid, vout }) => write!(f, "watch of {txid}:{vout}"),
            Self::Coin(OutPoint { txid, vout }) => write!(f, "spend of {txid}:{vout}"),
        }
    }
}
