//! The three ways in which a record may end: it is abandoned, superseded or buried.
//!
//! Eviction is not among them. The only other excuse for a missing record is that we took away the
//! disk that it was on, or damaged its bytes.

use std::collections::{HashMap, HashSet};
use std::slice;

use bitcoin::{OutPoint, Txid};

use crate::History;
use crate::chain::Branch;
use crate::event::{Abandonment, Event, Ladder, Sighting, State, Status};
use crate::history::{Answer, Package};

/// For how many blocks a confirmed `sendrawtransaction` is kept.
pub(super) const RAW_RECORD_BLOCKS: u32 = 24;

/// A history, indexed for asking whether a node still owes a wallet its package.
pub(super) struct Endings<'a> {
    history: &'a History,
    /// For how many blocks any other decided record is kept.
    pub record_blocks: u32,
    holding: HashMap<Txid, Vec<&'a Package>>,
    /// Each rung's ladder.
    ladders: HashMap<Txid, &'a Ladder>,
    /// The calls that may have ended a record.
    abandoned: HashMap<Txid, Vec<&'a Abandonment>>,
    /// The tips that each node showed, with the chain at each.
    tips: HashMap<usize, Vec<(&'a Sighting, Branch<'a>)>>,
}

impl<'a> Endings<'a> {
    pub fn new(history: &'a History, record_blocks: u32) -> Self {
        let mut holding: HashMap<_, Vec<_>> = HashMap::new();
        for package in &history.packages {
            package.txids.iter().for_each(|txid| holding.entry(*txid).or_default().push(package));
        }
        let (mut ladders, mut abandoned) = (HashMap::new(), HashMap::<_, Vec<_>>::new());
        let mut tips: HashMap<_, Vec<_>> = HashMap::new();
        for (event, _) in &history.observations {
            match event {
                Event::Tip(it) => {
                    let shown = history.chain.branch(&it.hash).map(|branch| (it, branch));
                    tips.entry(it.node).or_default().extend(shown);
                }
                Event::Ladder(it) => ladders.extend(it.rungs.iter().map(|rung| (*rung, it))),
                Event::Abandoned(it) if it.ended != Some(false) => {
                    abandoned.entry(it.txid).or_default().push(it)
                }
                _ => {}
            }
        }
        Self { history, record_blocks, holding, ladders, abandoned, tips }
    }

    /// The submissions that held a transaction.
    pub fn holding(&self, txid: &Txid) -> impl Iterator<Item = &'a Package> + use<'a, '_> {
        self.holding.get(txid).into_iter().flatten().copied()
    }

    /// Whether an acknowledgement still binds its node at `at_us`, blocks aside.
    pub fn is_owed(&self, package: &Package, answer: &Answer, at_us: u64) -> bool {
        let rivals = package.txids.iter().flat_map(|txid| self.history.ledger.rivals(*txid));
        let is_superseded = rivals.flat_map(|rival| self.holding(&rival)).any(|later| {
            // The node's stamps are not recorded, so of two calls that overlap either may be later.
            let may_be_saved = |saved: &Answer| {
                saved.node == answer.node && saved.at_us > package.sent_us && !saved.is_refusal()
            };
            later.sent_us < at_us
                && later.answers.iter().any(may_be_saved)
                && self.supersedes(later, package) != Some(false)
        });
        !self.was_abandoned(package, answer.node, at_us)
            && !is_superseded
            && !self.history.lost_record(package, answer)
    }

    /// Whether `node` may have abandoned it before `at_us`.
    pub fn was_abandoned(&self, package: &Package, node: usize, at_us: u64) -> bool {
        let mut calls = package.txids.iter().filter_map(|txid| self.abandoned.get(txid)).flatten();
        calls.any(|call| call.node == node && call.at_us > package.sent_us && call.sent_us < at_us)
    }

    pub fn is_rung(&self, txid: &Txid) -> bool {
        self.ladders.contains_key(txid)
    }

    /// Whether `later` double-spends `txid` on every rung.
    pub fn beats(&self, later: &Package, txid: &Txid) -> bool {
        let rivals = || self.history.ledger.rivals(*txid);
        self.versions(later).iter().all(|version| rivals().any(|rival| version.contains(&rival)))
    }

    /// Whether one transaction was decided as deeply as a record may be, at some tip that its node
    /// had shown by `until_us`.
    pub fn was_buried_alone(&self, txid: &Txid, answer: &Answer, until_us: u64) -> bool {
        let mut tips = self
            .tips
            .get(&answer.node)
            .into_iter()
            .flatten()
            .filter(|(tip, _)| tip.at_us < until_us);
        tips.any(|(_, branch)| {
            self.buries(branch, slice::from_ref(txid), answer, self.record_blocks)
        })
    }

    fn buries(&self, branch: &Branch<'_>, txids: &[Txid], answer: &Answer, blocks: u32) -> bool {
        (answer.is_bare_txid && branch.confirmed_depth(txids) >= RAW_RECORD_BLOCKS)
            || branch.settled_depth(&self.history.ledger, txids) >= blocks
    }

    /// A package that had surely ended, by `at_us`, every record of this txid that a node may have.
    /// A transaction with a child is left out, since it is saved with that child too.
    pub fn superseder(&self, node: usize, txid: &Txid, at_us: u64) -> Option<&'a Package> {
        let ledger = &self.history.ledger;
        let mut rivals = ledger.rivals(*txid).flat_map(|rival| self.holding(&rival));
        let is_spent = |vout| !ledger.spenders(&OutPoint::new(*txid, vout)).is_empty();
        let ends = |later: &Package, earlier: &Package| {
            let mut calls = earlier.answers.iter().filter(|call| call.node == node);
            // A call that got no answer may be stamped at any time after it was sent.
            calls.all(|call| call.is_acknowledgement() && call.at_us < later.sent_us)
                && self.supersedes(later, earlier) == Some(true)
        };
        rivals.find(|later| {
            let is_saved = later.acknowledgements().any(|call| {
                call.node == node
                    && call.at_us < at_us
                    && !self.history.lost_disk(node, later.sent_us, call.at_us)
            });
            is_saved
                && self.holding(txid).all(|earlier| ends(later, earlier))
                && ledger.tx(txid).is_some_and(|tx| !(0..tx.output.len() as u32).any(is_spent))
        })
    }

    /// Whether the record was as old as a node that keeps records for `blocks` lets them grow:
    /// either `now`, or at a tip that its node surely had between its answer and `until_us`.
    pub fn was_buried(
        &self,
        package: &Package,
        answer: &Answer,
        blocks: u32,
        now: &Branch<'_>,
        until_us: u64,
    ) -> bool {
        let buries = |branch: &Branch<'_>| self.buries(branch, &package.txids, answer, blocks);
        let mut earlier = self.tips.get(&answer.node).into_iter().flatten().filter(|(tip, _)| {
            tip.at_us.saturating_sub(tip.took_us) >= answer.at_us && tip.at_us < until_us
        });
        buries(now) || earlier.any(|(_, branch)| buries(branch))
    }

    /// For how many blocks after it was decided a record with this status may still be there.
    pub fn longest_life(&self, status: &Status) -> u32 {
        let is_raw = |package: &Package| {
            package.txids.len() == 1 && package.answers.iter().any(|answer| answer.is_bare_txid)
        };
        let mut submissions = status.txids.iter().flat_map(|txid| self.holding(txid));
        match status.state == State::Confirmed && submissions.all(is_raw) {
            true => RAW_RECORD_BLOCKS.min(self.record_blocks),
            false => self.record_blocks,
        }
    }

    /// Whether `later` double-spends `earlier` (every rung, for a ladder), spends no outside coin
    /// that it does not, and pays more in its new transactions than those that it double-spends.
    /// An earlier ladder pays what its cheapest rung does, and a later one what its dearest does.
    /// `None` if it turns on a fee that the history does not show.
    pub fn supersedes(&self, later: &Package, earlier: &Package) -> Option<bool> {
        let ledger = &self.history.ledger;
        let (old, mut new) = (self.versions(earlier), self.versions(later));
        if old.iter().any(|version| new.contains(version)) {
            return Some(false);
        }
        let Some(new) = new.pop() else { return Some(false) };
        let double_spent = |version: &[Txid]| -> Vec<Txid> {
            let is_spent = |txid: &Txid| ledger.rivals(*txid).any(|rival| new.contains(&rival));
            version.iter().copied().filter(is_spent).collect()
        };
        let members: HashSet<_> = old.iter().flatten().collect();
        let coins: HashSet<_> = members.iter().flat_map(|txid| ledger.inputs(txid)).collect();
        let is_inside = |txid| members.contains(&txid) || new.contains(&txid);
        let mut inputs = new.iter().flat_map(|txid| ledger.inputs(txid));
        let added: Vec<_> = new.iter().copied().filter(|txid| !members.contains(txid)).collect();
        let fees_sat =
            ledger.total_fee_sat(&added).zip(ledger.total_fee_sat(&double_spent(&old[0])));
        let is_a_bump = old.iter().all(|version| !double_spent(version).is_empty())
            && inputs.all(|coin| coins.contains(&coin) || is_inside(coin.txid));
        if is_a_bump { fees_sat.map(|(new_sat, old_sat)| new_sat > old_sat) } else { Some(false) }
    }

    /// The transactions of a package, or of each rung of its ladder, cheapest first.
    fn versions(&self, package: &Package) -> Vec<Vec<Txid>> {
        let Some((child, parents)) = package.txids.split_last() else { return Vec::new() };
        let rungs = self.ladders.get(child).map_or(slice::from_ref(child), |ladder| &ladder.rungs);
        rungs.iter().map(|rung| [parents, slice::from_ref(rung)].concat()).collect()
    }
}
