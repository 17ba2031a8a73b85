//! Decides how the calls of a backup and those of another store are to be ordered, if stamps were ahead of a clock.
//!
//! An import goes by stamps. So wherever the order of two calls matters, their stamps must be in the order of their
//! times, which each store's [`Timeline`] bounds. One side's later calls can be [raised](Lead) above all of the other's.
//! If that is not enough, or if the times leave the order open, the calls are [disputed](Subject).

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use ferro_chain::hashing::sha256;
use ferro_chain::{OutPoint, Tx, Txid};
use ferro_wire::Writer;

use super::lead::{Lead, RepeatStamps};
use super::memo::Memo;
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
    /// With a hash of the label and the deadline, of which the later call's count.
    Keep(u64),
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
            let deadline = record.fuse.as_ref().map(|it| it.blocks).or(record.deadline_height());
            let terms = (record.memo.as_deref(), deadline);
            self.note_wanted(stamp, record.submitted_txs(), funding, terms);
        }
    }

    pub(super) fn note_wanted<'a>(
        &mut self,
        stamp: Timestamp,
        txs: impl Iterator<Item = &'a Tx>,
        funding: Option<OutPoint>,
        (memo, deadline): (Option<&Memo>, Option<u32>),
    ) {
        let mut terms = Vec::new();
        memo.unwrap_or(&Memo::default()).write(None, &mut terms).u32(deadline.unwrap_or(0));
        let terms = u64::from_le_bytes(*sha256(&[&terms]).first_chunk().expect("it has 32"));
        self.note(stamp, funding.map(|funding| (Subject::Channel(funding), Wish::Keep(0))));
        let mut txs = txs.peekable();
        while let Some(tx) = txs.next() {
            // Other records may share its parents.
            let wish = Wish::Keep(if txs.peek().is_none() { terms } else { 0 });
            self.note(stamp, [(Subject::Tx(tx.txid()), wish)]);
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

    /// Whether the store is known to have counted this stamp out itself, while it was ahead of the clock.
    fn has_counted(&self, stamp: Timestamp) -> bool {
        let time = self.timeline.time_of(stamp);
        *time.start() > 0 && *time.end() < stamp.0
    }
}

impl Merge<'_> {
    /// The stamp that the node's repeats follow, if the backup's are up to `highest`. Its store counts on from that, and
    /// a later merge must not take one of those calls for a repeat.
    pub fn base_of_repeats(highest: Timestamp) -> Timestamp {
        Timestamp(highest.0.saturating_add(5 * MAX_COUNT_US))
    }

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
            // Two stores that count on from one stamp give the same to different calls.
            let is_shared = |call: &(Timestamp, Wish)| {
                theirs.contains(call)
                    && !(self.node.has_counted(call.0) && self.backup.has_counted(call.0))
            };
            let shared = BTreeSet::from_iter(ours.iter().copied().filter(is_shared));
            let mut pairs = Vec::new();
            for (own, other) in ours.iter().flat_map(|own| theirs.iter().map(move |it| (own, it))) {
                let (node, backup) = (own.0, other.0);
                // The store that has both has put them in order. The rungs of one ladder have one stamp.
                let is_ordered = shared.contains(own) || shared.contains(other);
                if own.1 != other.1 && !(is_ordered && node == backup) {
                    let is_node_later = if is_ordered {
                        Some(node > backup)
                    } else {
                        self.is_node_later(node, backup)
                    };
                    pairs.push(Pair { subject, node, backup, is_node_later });
                }
            }
            pairs
        })
    }

    fn is_node_later(self, node: Timestamp, backup: Timestamp) -> Option<bool> {
        let (ours, theirs) =
            (self.node.timeline.time_of(node), self.backup.timeline.time_of(backup));
        let is_later = ours.start() > theirs.end();
        (is_later || theirs.start() > ours.end()).then_some(is_later)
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
