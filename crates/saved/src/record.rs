//! One saved package, ladder or abandonment.

use std::collections::BTreeSet;
use std::sync::Arc;

use ferro_chain::hashing::sha256;
use ferro_chain::{ChainView, OutPoint, Tx, Txid};
use ferro_linearize::FeeRate;
use ferro_pool::blockers::Subject;
use ferro_wire::courier::Priority;
use smallvec::{SmallVec, smallvec};

pub use super::account::Submitter;
use super::disk::sightings::Sightings;
use super::ladder::goal::Goal;
use super::memo::{Label, Memo};
use super::reached::Reached;
use super::seen::Seen;
use super::stamps::Timestamp;

/// Every review may try every rung. Sixty-four that each pay half as much again span all the coins.
pub(super) const MAX_RUNGS: usize = 64;

/// Names a package, a ladder or an abandonment in the same way on every node. A repeat has the same, unless it adds a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PackageId(pub u64);

/// Which call made a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordKind {
    /// A submission that travels by gossip alone.
    Payment,
    /// A submission that the courier also takes to the builders.
    Package,
    /// Alternative children, which the courier carries too.
    Ladder,
    /// The end of every earlier record that has a certain member.
    Abandonment,
}

/// What a call saved. Where it stands now is not part of it: that is worked out from the chain and
/// the pool, so it cannot be stale.
///
/// Most code treats every record as a ladder. One that is not has a single rung, numbered 0.
#[derive(Clone, Debug)]
pub(super) struct Record {
    pub(super) timestamp: Timestamp,
    /// If it repeats a record that was still wanted, when that was first asked for. Otherwise 0.
    pub(super) repeats_since: Timestamp,
    /// The stamp of the next submission after that, or 0 if none is known. It becomes the first call if a backup brings
    /// an abandonment from between the two.
    pub(super) repeated_at: Timestamp,
    /// Only one from an earlier release has this.
    pub(super) seen: Option<Seen>,
    /// In a group, the last entry of the log that its call knew of.
    pub(super) after: Option<u64>,
    /// If its entry was [lost](super::divergence), the last one of the log that came before it. Otherwise 0.
    pub(super) lost_after: u64,
    /// Whether a lone node has it from a backup. In a group such a record has no `after`, and this marks only
    /// its remainders, which need one.
    pub(super) is_imported: bool,
    pub(super) submitter: Submitter,
    pub(super) terms: Terms,
    /// What must confirm, if it is a ladder.
    pub(super) goal: Goal,
    /// What was submitted, in the order given, apart from a ladder's children.
    pub(super) members: Box<[Tx]>,
    /// Every ancestor that has been seen unconfirmed, in any order.
    pub(super) ancestors: Box<[Tx]>,
    /// Those of the ancestors that a later record has replaced. They are never offered, and what spends
    /// from one waits until that is pooled or confirmed after all.
    pub(super) beaten: Box<[Txid]>,
    /// Whether it is [what is left](super::remainder) of a record. It then ends no other.
    pub(super) is_remainder: bool,
    /// The conflicted record that it is what is left of. It ends with that record.
    pub(super) whole: Option<PackageId>,
    /// Present if it was armed. It then ends no other, since it may be invalid.
    pub(super) fuse: Option<Box<Fuse>>,
    /// For the abandonment of an armed record, of which it has no transaction.
    pub(super) premise: Option<Box<Premise>>,
    /// Which of its coins the chain had. An earlier release noted none.
    pub(super) sightings: Option<Box<Sightings>>,
    /// Its label and its deadline, if its wallet has given any.
    pub(super) memo: Option<Arc<Memo>>,
    /// What each rung pays with the members that were unconfirmed when it was saved. The chain forgets that.
    pub(super) fees_sat: SmallVec<[u64; 1]>,
    /// The feerate of its worst chunk when it was saved. For a ladder, that of its dearest rung.
    pub(super) priority: Priority,
    /// Whether this node has checked every witness in it, or taken it from a block.
    pub(super) is_verified: bool,
}

/// What is particular to each [`RecordKind`].
#[derive(Clone, Debug)]
pub(super) enum Terms {
    Payment,
    Package,
    Ladder {
        /// Cheapest first.
        rungs: Box<[Rung]>,
        deadline_height: u32,
    },
    /// It has no members. If the abandoned transaction was known, that is among its ancestors, so
    /// that a conflict in the chain can end this record too.
    Abandonment {
        txid: Box<Txid>,
        /// The tip when it was made. It is kept as if it had been settled no earlier than this.
        height: u32,
    },
}

/// One of a ladder's alternatives.
#[derive(Clone, Debug)]
pub(super) struct Rung {
    pub(super) child: Tx,
    /// The feerate of the child with its unconfirmed ancestors, when it was saved.
    pub(super) priority: Priority,
}

/// What an armed record rests on. Blocks end the record if they spend `coin` while `spender` is missing.
#[derive(Clone, Copy, Debug)]
pub struct Premise {
    pub(super) coin: OutPoint,
    pub(super) spender: Txid,
}

/// An armed package or ladder, as it fires or would.
#[derive(Clone, Debug, Default)]
pub(crate) struct Fired {
    /// The package, or the ladder's parents.
    pub txs: Vec<Tx>,
    pub children: Vec<Tx>,
    pub goal: Goal,
    pub memo: Option<Arc<Memo>>,
    pub submitter: Submitter,
    /// Other witnesses for those, from earlier armings.
    pub twins: Vec<Tx>,
    pub fuse: Fuse,
    /// That of the change which armed it.
    pub index: u64,
}

/// The armed rows that a call bears on, as they were when it arrived.
#[derive(Clone, Debug, Default)]
pub struct ArmedRows {
    /// Those with a memo that a submission may bump.
    pub(crate) bumped: Vec<Fired>,
    /// Those that an abandonment names.
    pub(crate) fired: Vec<Fired>,
    /// That of one of them.
    pub(crate) premise: Option<Premise>,
    /// If another is on its way into the table, the least index that it can get.
    pub(crate) pending_index: Option<u64>,
}

/// What a record keeps of its arming.
#[derive(Clone, Debug, Default)]
pub(super) struct Fuse {
    /// The record's own timestamp is that of its firing, since it has outlasted the calls in between.
    pub(super) armed_at: Timestamp,
    /// When any copy of it first woke, which in a group is when the leader logged that, unless it is a justice. 0 if
    /// that is unknown, or if it was awake from the start.
    pub(super) fired_at: Timestamp,
    /// Whether it repeats a submission, which a pool has judged.
    pub(super) is_judged: bool,
    /// A ladder's deadline is this many blocks after the start.
    pub(super) blocks: u32,
    pub(super) start: CountStart,
    /// The index of the call that armed it, or 0 if its row was imported or an earlier release has fired it.
    pub(super) call_index: u64,
    /// The channel that its arming named.
    pub(super) funding: Option<OutPoint>,
    /// The parents that were missing when it was armed.
    pub(super) awaited: Box<[Txid]>,
}

/// Whether an arming has waited for a parent, and is no state of its channel. To keep it can cost only its fee.
pub(super) fn is_justice<'a>(
    txs: impl Iterator<Item = &'a Tx>,
    (awaited, funding): (&[Txid], Option<OutPoint>),
    memo: Option<&Memo>,
) -> bool {
    !awaited.is_empty()
        && memo.is_none_or(|memo| memo.claim.is_none())
        && txs.flat_map(Tx::outpoints).all(|coin| Some(coin) != funding)
}

/// What the deadline of an armed ladder is counted from. It is chosen once, when the ladder first fires.
#[derive(Clone, Debug, Default)]
pub(super) struct CountStart {
    /// The count starts with the first of these to confirm, and no lower than `least_height`.
    pub(super) parents: Box<[Txid]>,
    pub(super) least_height: u32,
    /// The last block that its locks kept it out of. If the count would end by then, it starts there.
    pub(super) locked_height: u32,
}

impl Fuse {
    /// What a channel's fired records are indexed under. It is no real coin, since they do not spend the funding.
    pub(super) fn channel(funding: OutPoint) -> Subject {
        Subject::Coin(OutPoint::new(funding.txid, !funding.vout))
    }

    /// The deadline, if its parents confirm at `heights`, and delays among its members keep it out of the blocks up
    /// to `delayed_height`.
    pub(super) fn counted_from(&self, heights: &[u32], delayed_height: u32) -> u32 {
        let CountStart { mut least_height, locked_height, .. } = self.start;
        // The last of them may have been in a block that the node lacked at the firing.
        if heights.len() > 1 && least_height > locked_height {
            least_height = least_height.min(heights.iter().copied().fold(locked_height, u32::max));
        }
        let height = heights.iter().copied().min().unwrap_or(0);
        let locked_height = locked_height.max(delayed_height);
        match height.max(least_height).saturating_add(self.blocks) {
            deadline if deadline > locked_height => deadline,
            _ => locked_height.saturating_add(self.blocks),
        }
    }
}

impl Terms {
    /// Those of a ladder whose rungs have no priorities yet, or of a package if there are no children.
    pub(super) fn of_children(children: &[Tx], deadline_height: u32) -> Self {
        let rung = |child: &Tx| Rung { child: child.clone(), priority: Priority::default() };
        match children {
            [] => Self::Package,
            _ => Self::Ladder { rungs: children.iter().map(rung).collect(), deadline_height },
        }
    }
}

impl RecordKind {
    /// A stable name.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Payment => "payment",
            Self::Package => "package",
            Self::Ladder => "ladder",
            Self::Abandonment => "abandonment",
        }
    }

    /// Whether the courier carries it.
    pub fn is_by_courier(self) -> bool {
        matches!(self, Self::Package | Self::Ladder)
    }
}

impl Record {
    /// A wallet's record, with no ancestors and no priority, whose witnesses have yet to be checked.
    pub(super) fn new(timestamp: Timestamp, terms: Terms, members: Box<[Tx]>) -> Self {
        Self {
            timestamp,
            repeats_since: Timestamp(0),
            repeated_at: Timestamp(0),
            seen: None,
            after: None,
            lost_after: 0,
            is_imported: false,
            submitter: Submitter::WALLET,
            terms,
            goal: Goal::Rung,
            members,
            ancestors: Box::default(),
            beaten: Box::default(),
            is_remainder: false,
            whole: None,
            fuse: None,
            premise: None,
            sightings: None,
            memo: None,
            fees_sat: SmallVec::new(),
            priority: Priority::default(),
            is_verified: false,
        }
    }

    pub(super) fn kind(&self) -> RecordKind {
        match self.terms {
            Terms::Payment => RecordKind::Payment,
            Terms::Package => RecordKind::Package,
            Terms::Ladder { .. } => RecordKind::Ladder,
            Terms::Abandonment { .. } => RecordKind::Abandonment,
        }
    }

    pub(super) fn id(&self) -> PackageId {
        let hash = sha256(&[&self.identity()]);
        PackageId(u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes")))
    }

    /// Whether a pool has judged it as it stands. Only such a record ends others.
    pub(super) fn is_of_a_call(&self) -> bool {
        !self.is_remainder && self.fuse.as_ref().is_none_or(|fuse| fuse.is_judged)
    }

    /// When its wallet asked for it. Of two copies, the later call's counts.
    pub(super) fn called_at(&self) -> Timestamp {
        self.fuse.as_ref().map_or(self.timestamp, |fuse| fuse.armed_at)
    }

    /// The same for the first of its repeats.
    pub(super) fn first_called_at(&self) -> Timestamp {
        if self.repeats_since == Timestamp(0) { self.called_at() } else { self.repeats_since }
    }

    /// Makes it a repeat of `earlier`, or else a first call.
    pub(super) fn repeat(&mut self, earlier: Option<&Self>) {
        self.repeats_since = earlier.map(Self::first_called_at).unwrap_or_default();
        self.repeated_at = match earlier {
            Some(it)
                if it.repeats_since > Timestamp(0) && (it.is_of_a_call() || it.is_remainder) =>
            {
                it.repeated_at
            }
            Some(_) if self.fuse.is_none() => self.timestamp,
            _ => Timestamp(0),
        };
    }

    /// Whether its wallet can have meant it to end an armed record, which has `awaited` these parents.
    ///
    /// A repeat of an earlier call means nothing new, and a payment from the fee coin is only a rival. So a bump
    /// must spend from each of those parents. If none is known, any coin may be the one at stake.
    pub(super) fn may_end_armed(&self, armed: &Self, awaited: &[Txid]) -> bool {
        if self.submitter != armed.submitter {
            return false;
        } else if self.kind() == RecordKind::Abandonment {
            return self.timestamp > armed.called_at();
        }
        let spent = BTreeSet::from_iter(self.all_txs().flat_map(Tx::outpoints));
        let spends_from = |parent: &Txid| {
            let mut coins = armed.submitted_txs().flat_map(Tx::outpoints);
            coins.any(|coin| coin.txid == *parent && spent.contains(&coin))
        };
        let is_covered =
            |coin: OutPoint| spent.contains(&coin) || armed.txids(0).any(|txid| txid == coin.txid);
        let takes_stake = match awaited {
            [] => armed.package(0).flat_map(Tx::outpoints).all(is_covered),
            _ => awaited.iter().all(spends_from),
        };
        takes_stake && self.is_of_a_call() && self.first_called_at() > armed.called_at()
    }

    /// Whether it was armed by this stamp, and had yet to fire. A firing that `is_unlogged` follows the whole log.
    /// What a conflict has left of a record goes by that record.
    pub(super) fn was_asleep_at(&self, stamp: Timestamp, is_unlogged: bool) -> bool {
        let fuse = self.fuse.as_ref().filter(|fuse| !fuse.is_judged && self.whole.is_none());
        // A member without a leader tells of a justice that no log has.
        let is_untold = is_unlogged && self.justice_fired_at().is_none();
        fuse.is_some_and(|fuse| fuse.armed_at <= stamp && (is_untold || stamp < fuse.fired_at))
    }

    /// When it fired, if that is known and it [is a justice](is_justice).
    pub(super) fn justice_fired_at(&self) -> Option<Timestamp> {
        let fuse = self.fuse.as_ref().filter(|fuse| fuse.fired_at > Timestamp(0))?;
        is_justice(self.submitted_txs(), (&fuse.awaited, fuse.funding), self.memo.as_deref())
            .then_some(fuse.fired_at)
    }

    /// Takes note of a copy that was awake. Returns whether that had been for longer.
    pub(super) fn wake_with(&mut self, copy: &Self) -> bool {
        let at = copy.fuse.as_ref().map(|fuse| fuse.fired_at).unwrap_or_default();
        let later = self.fuse.as_mut().filter(|fuse| fuse.fired_at > at);
        later.map(|fuse| fuse.fired_at = at).is_some()
    }

    /// Whether it is the package of an armed row that has these txids and this stamp, or what is left of that.
    pub(super) fn is_successor_of(&self, txids: &[Txid], stamp: Timestamp) -> bool {
        self.names().all(|name| txids.contains(&name))
            && (self.names().count() == txids.len()
                || self.is_remainder && self.called_at() == stamp)
    }

    /// Whether its call may have known of a record with a lower timestamp.
    pub(super) fn may_follow(&self, earlier: &Self) -> bool {
        self.seen.as_ref().zip(earlier.seen.as_ref()).is_none_or(|(own, other)| own.covers(other))
    }

    /// A ladder's rungs, or nothing.
    pub(super) fn rungs(&self) -> &[Rung] {
        match &self.terms {
            Terms::Ladder { rungs, .. } => rungs,
            _ => &[],
        }
    }

    pub(super) fn rung_count(&self) -> usize {
        self.rungs().len().max(1)
    }

    pub(super) fn deadline_height(&self) -> Option<u32> {
        match self.terms {
            Terms::Ladder { deadline_height, .. } => Some(deadline_height),
            _ => None,
        }
    }

    /// That of an armed ladder, if it depends on when something confirms. What is not in the chain counts as being
    /// in the block after `tip_height`.
    pub(super) fn armed_deadline_height(&self, tip_height: u32, chain: &Reached) -> Option<u32> {
        self.deadline_by(|txid| chain.height_of(txid).unwrap_or(tip_height.saturating_add(1)))
    }

    /// The same, if each transaction confirms at this `height`.
    pub(super) fn deadline_by(&self, height: impl Fn(&Txid) -> u32) -> Option<u32> {
        let fuse = self.fuse.as_ref()?;
        let heights = Vec::from_iter(fuse.start.parents.iter().map(&height));
        let delay = |(member, blocks): &(Txid, u32)| height(member).saturating_add(blocks - 1);
        let delayed = self.delays().iter().map(delay).max();
        (!heights.is_empty() || delayed.is_some())
            .then(|| fuse.counted_from(&heights, delayed.unwrap_or(0)))
    }

    /// The members that must be so many blocks old before a block can hold a ladder's first rung.
    fn delays(&self) -> Vec<(Txid, u32)> {
        let mut open = Vec::from_iter(self.rungs().first().map(|rung| &rung.child));
        let (mut seen, mut delays) = (BTreeSet::new(), Vec::new());
        while let Some(tx) = open.pop().filter(|_| !self.members.is_empty()) {
            for (coin, input) in tx.outpoints().zip(tx.to_bitcoin().input) {
                let Some(member) = self.members.iter().find(|member| member.txid() == coin.txid)
                else {
                    continue;
                };
                let blocks = u32::from(input.sequence.0 as u16);
                let is_delayed =
                    tx.version() >= 2 && input.sequence.is_height_locked() && blocks > 0;
                delays.extend(is_delayed.then_some((coin.txid, blocks)));
                open.extend(seen.insert(coin.txid).then_some(member));
            }
        }
        delays
    }

    pub(super) fn priority_of(&self, rung: usize) -> Priority {
        self.rungs().get(rung).map_or(self.priority, |rung| rung.priority)
    }

    /// Takes one for each rung.
    pub(super) fn set_priorities(&mut self, priorities: &[Priority]) {
        if let Terms::Ladder { rungs, .. } = &mut self.terms {
            rungs.iter_mut().zip(priorities).for_each(|(rung, priority)| rung.priority = *priority);
        }
        self.priority = priorities.iter().copied().max().unwrap_or_default();
    }

    /// The submitted transactions of one rung.
    pub(super) fn package(&self, rung: usize) -> impl Iterator<Item = &Tx> + Clone {
        self.members.iter().chain(self.rungs().get(rung).map(|rung| &rung.child))
    }

    /// Their txids. For an abandonment, the txid that it names.
    pub(super) fn txids(&self, rung: usize) -> impl Iterator<Item = Txid> {
        self.package(rung).map(Tx::txid).chain(self.abandoned_txid())
    }

    /// The txids by which a client can name it: those of every rung.
    pub(super) fn names(&self) -> impl Iterator<Item = Txid> {
        self.submitted_txs().map(Tx::txid).chain(self.abandoned_txid())
    }

    pub(super) fn submitted_txs(&self) -> impl Iterator<Item = &Tx> {
        self.members.iter().chain(self.rungs().iter().map(|rung| &rung.child))
    }

    pub(super) fn all_txs(&self) -> impl Iterator<Item = &Tx> {
        self.submitted_txs().chain(&self.ancestors)
    }

    pub(super) fn find(&self, txid: &Txid) -> Option<&Tx> {
        self.all_txs().find(|tx| tx.txid() == *txid)
    }

    /// Puts each of `twins` in the place of the transaction that has its txid.
    pub(super) fn take_witnesses(&mut self, twins: &[Tx]) {
        let rungs = match &mut self.terms {
            Terms::Ladder { rungs, .. } => &mut rungs[..],
            _ => &mut [],
        };
        let children = rungs.iter_mut().map(|rung| &mut rung.child);
        for tx in self.members.iter_mut().chain(children).chain(&mut self.ancestors) {
            if let Some(twin) = twins.iter().find(|twin| twin.txid() == tx.txid()) {
                *tx = twin.clone();
            }
        }
    }

    /// What it is indexed under: every txid in it, every coin that it spends, and its channel and slot if it was armed.
    pub(super) fn subjects(&self) -> impl Iterator<Item = Subject> {
        let txids = self.all_txs().map(Tx::txid).chain(self.abandoned_txid());
        let premise = self.premise.as_ref().map(|premise| premise.coin);
        let coins = self.all_txs().flat_map(Tx::outpoints).chain(premise);
        let channel = self.fuse.as_ref().and_then(|fuse| fuse.funding).map(Fuse::channel);
        let slot =
            self.memo.as_ref().and_then(|memo| Some(memo.claim.as_ref()?.key(self.submitter)));
        txids.chain(slot).map(Subject::Tx).chain(coins.map(Subject::Coin)).chain(channel)
    }

    /// The fee of one of its transactions, unless a coin of that is spent in the chain or unknown.
    pub(super) fn fee_sat(&self, tx: &Tx, chain: &dyn ChainView) -> Option<u64> {
        let value_sat = |coin: OutPoint| match self.find(&coin.txid) {
            Some(parent) => Some(parent.output(coin.vout)?.value_sat),
            None => Some(chain.coin(&coin)?.value_sat),
        };
        let inputs_sat =
            tx.outpoints().try_fold(0, |sum, coin| value_sat(coin)?.checked_add(sum))?;
        tx.outputs().try_fold(inputs_sat, |left: u64, output| left.checked_sub(output.value_sat))
    }

    /// The same, with its size. An unknown fee counts as none.
    pub(super) fn feerate(&self, tx: &Tx, chain: &dyn ChainView) -> FeeRate {
        FeeRate::new(self.fee_sat(tx, chain).unwrap_or_default().cast_signed(), tx.vsize())
    }

    pub(super) fn label(&self) -> Option<Label> {
        self.memo.as_ref()?.label.clone()
    }

    /// Notes what each rung pays, as far as the chain still has its coins.
    pub(super) fn note_fees(&mut self, chain: &dyn ChainView) {
        let is_open = |tx: &&Tx| chain.confirmed_height(&tx.txid()).is_none();
        let fee_sat = |tx| self.fee_sat(tx, chain);
        let members_sat: u64 = self.members.iter().filter(is_open).filter_map(fee_sat).sum();
        let with_members =
            |rung: &Rung| self.fee_sat(&rung.child, chain).map(|it| it + members_sat);
        self.fees_sat = match self.rungs() {
            [] => smallvec![members_sat],
            rungs => rungs.iter().map(|rung| with_members(rung).unwrap_or(0)).collect(),
        };
    }

    /// What was noted of one rung, if anything.
    pub(super) fn paid_sat(&self, rung: usize) -> Option<u64> {
        self.fees_sat.get(rung).copied().filter(|fee_sat| *fee_sat > 0)
    }

    fn abandoned_txid(&self) -> Option<Txid> {
        match &self.terms {
            Terms::Abandonment { txid, .. } => Some(**txid),
            _ => None,
        }
    }

    /// What its id is a hash of: its owner and its txids, whatever the order of its members.
    pub(super) fn identity(&self) -> SmallVec<[u8; 128]> {
        let mut txids: SmallVec<[Txid; 4]> = self.names().collect();
        txids[..self.members.len()].sort_unstable();
        let mut bytes: SmallVec<_> = smallvec![self.rungs().len() as u8, self.members.len() as u8];
        txids.iter().for_each(|txid| bytes.extend_from_slice(txid.as_ref()));
        bytes.extend((!self.submitter.is_named()).then_some(1));
        bytes.extend(self.submitter.account().into_iter().flat_map(u32::to_le_bytes));
        bytes
    }
}
