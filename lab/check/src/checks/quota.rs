//! When a node's quota explains `storage-failed` (§4).
//!
//! The judge adds up the most that the node's open records can have taken at that moment. If that
//! leaves room for the package, or if the package is a bump that ends a record, nothing explains it.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::rc::Rc;

use bitcoin::Txid;

use super::endings::Endings;
use crate::History;
use crate::chain::Branch;
use crate::event::{Event, Sighting};
use crate::history::{Answer, Package};

/// The most that a record takes beside its transactions.
const HEADER_BYTES: u64 = 64;
/// A record is saved with its ancestors that have up to this many confirmations.
const ANCESTOR_BLOCKS: u32 = 6;
/// How long after a block a node may still count the records that it settled.
const LAG_US: u64 = 1_000_000;

pub(super) struct Quota<'a> {
    history: &'a History,
    endings: Endings<'a>,
    bytes: u64,
    /// The tips that each node showed, in order of time.
    tips: HashMap<usize, Vec<&'a Sighting>>,
    /// For a node and a span of its tips, what it may have saved that one of those leaves open.
    open: RefCell<HashMap<(usize, Range<usize>), Records>>,
}

/// When each was sent, and the most that it takes.
type Records = Rc<[(u64, u64)]>;

impl<'a> Quota<'a> {
    pub fn new(history: &'a History, bytes: u64, record_blocks: u32) -> Self {
        let mut tips = HashMap::<_, Vec<_>>::new();
        for (event, _) in &history.observations {
            if let Event::Tip(it) | Event::Returned { sighting: it, .. } = event {
                tips.entry(it.node).or_default().push(it);
            }
        }
        tips.values_mut().for_each(|tips| tips.sort_by_key(|tip| tip.at_us));
        let endings = Endings::new(history, record_blocks);
        Self { history, endings, bytes, tips, open: RefCell::default() }
    }

    /// Why the quota cannot be the reason for this `storage-failed`, if it cannot.
    pub fn objection(&self, package: &Package, answer: &Answer) -> Option<String> {
        let (node, span) = (answer.node, self.span(package, answer));
        let branches = self.branches(node, span.clone());
        if let Some(old) = self.victim(package, answer, &branches) {
            return Some(format!("node {node} had no room for a bump of {:?}", old.txids));
        }
        let mut open = self.open.borrow_mut();
        let open = open.entry((node, span)).or_insert_with(|| self.open_records(node, &branches));
        let sent = open.iter().filter(|(sent_us, _)| *sent_us < answer.at_us);
        let most_bytes =
            sent.map(|(_, bytes)| bytes).sum::<u64>() + self.most_bytes(package, &branches);
        // The last quarter is kept for packages and ladders.
        let is_payment = answer.is_error && package.txids.len() == 1;
        let limit = if is_payment { self.bytes / 4 * 3 } else { self.bytes };
        let problem = || format!("node {node} needed at most {most_bytes} of its {limit} bytes");
        (most_bytes <= limit).then(problem)
    }

    /// The tips that the node may have gone by: from its last before the call to its first after.
    fn span(&self, package: &Package, answer: &Answer) -> Range<usize> {
        let tips = self.tips.get(&answer.node).map_or(&[][..], Vec::as_slice);
        let before = tips.partition_point(|tip| tip.at_us + LAG_US <= package.sent_us);
        let after = tips.partition_point(|tip| tip.at_us <= answer.at_us);
        before..(after + 1).min(tips.len())
    }

    /// `None` stands for a chain that the history does not have, and that may settle nothing.
    fn branches(&self, node: usize, span: Range<usize>) -> Vec<Option<Branch<'a>>> {
        let branch = |at: usize| self.history.chain.branch(&self.tips[&node][at].hash);
        [span.start.checked_sub(1).and_then(branch)].into_iter().chain(span.map(branch)).collect()
    }

    fn open_records(&self, node: usize, branches: &[Option<Branch<'_>>]) -> Records {
        let record = |package: &Package| {
            let saves =
                package.answers.iter().filter(|answer| answer.node == node && !answer.is_refusal());
            // It keeps the ancestors that it was saved with, however deep they are by now.
            let then = saves.map(|answer| self.branches(node, self.span(package, answer)));
            Some((package.sent_us, then.map(|branches| self.most_bytes(package, &branches)).max()?))
        };
        let is_open =
            |other: &&Package| branches.iter().any(|branch| self.depth(other, branch) == 0);
        self.history.packages.iter().filter(is_open).filter_map(record).collect()
    }

    /// A record that the node surely had, and that `package` would have ended.
    fn victim(
        &self,
        package: &Package,
        answer: &Answer,
        branches: &[Option<Branch<'_>>],
    ) -> Option<&'a Package> {
        let Self { history, endings, .. } = self;
        let rivals = package.txids.iter().flat_map(|txid| history.ledger.rivals(*txid));
        rivals.flat_map(|rival| endings.holding(&rival)).find(|old| {
            let is_kept = |saved: &Answer| {
                saved.node == answer.node
                    && saved.at_us < package.sent_us
                    && endings.is_owed(old, saved, answer.at_us)
            };
            old.acknowledgements().any(is_kept)
                && branches
                    .iter()
                    .all(|branch| self.depth(old, branch) < endings.record_blocks.min(24))
                && endings.supersedes(package, old) == Some(true)
        })
    }

    fn depth(&self, package: &Package, branch: &Option<Branch<'_>>) -> u32 {
        branch
            .as_ref()
            .map_or(0, |branch| branch.settled_depth(&self.history.ledger, &package.txids))
    }

    /// Its members, with each ancestor that one of these chains leaves unconfirmed or shallow.
    fn most_bytes(&self, package: &Package, branches: &[Option<Branch<'_>>]) -> u64 {
        let ledger = &self.history.ledger;
        let is_kept = |txid: &Txid| {
            let depth =
                |known: &Option<Branch<'_>>| known.as_ref().map_or(0, |branch| branch.depth(txid));
            branches.iter().any(|branch| depth(branch) <= ANCESTOR_BLOCKS)
        };
        let (mut family, mut unvisited) = (HashSet::new(), package.txids.clone());
        while let Some(txid) = unvisited.pop() {
            if family.insert(txid) {
                unvisited.extend(ledger.inputs(&txid).map(|coin| coin.txid).filter(is_kept));
            }
        }
        let txs = family.iter().filter_map(|txid| ledger.tx(txid));
        HEADER_BYTES + txs.map(|tx| tx.total_size() as u64).sum::<u64>()
    }
}
