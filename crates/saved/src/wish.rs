//! When two calls are the same wish, and what the later one changes.
//!
//! A txid fixes all its ancestors. So a submission asks for its [`Wish`] whichever parents its wallet lists or the node
//! remembers, and its record has the members of all its calls. An arming's wish is all its txids, since it publishes a
//! parent that it lists, and waits for one that it does not. All else that a call says is in its [`Particulars`].

use ferro_chain::{OutPoint, Tx, Txid};
use smallvec::SmallVec;

use super::ancestors::parents;
use super::context::Context;
use super::ladder::goal::Goal;
use super::memo::{Deadline, Memo};
use super::record::{Record, RecordKind, Submitter, Terms};

/// What a submission is to get confirmed.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Wish {
    pub owner: Submitter,
    is_ladder: bool,
    /// A ladder's rungs, or the members of a package that have no child in it.
    txids: SmallVec<[Txid; 2]>,
}

/// What a call says beside its transactions. A repeat can replace these, and remove none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Particulars {
    pub memo: Memo,
    /// A ladder's deadline: its height, or an armed one's blocks.
    pub deadline: Option<u32>,
    pub goal: Goal,
    pub funding: Option<OutPoint>,
    pub by_courier: bool,
}

impl Wish {
    /// An abandonment has none. Nor has a stranger's record, since another stranger could add to it.
    pub fn of(record: &Record) -> Option<Self> {
        let is_childless =
            |txid: &Txid| record.members.iter().flat_map(parents).all(|it| it != *txid);
        let mut txids: SmallVec<_> = record.rungs().iter().map(|rung| rung.child.txid()).collect();
        let is_ladder = !txids.is_empty();
        if !is_ladder {
            txids.extend(record.members.iter().map(Tx::txid).filter(is_childless));
            txids.sort_unstable();
        }
        let owner = record.submitter;
        (owner.is_named() && !txids.is_empty()).then_some(Self { owner, is_ladder, txids })
    }

    /// One of the txids that every record of it has.
    pub fn name(&self) -> Txid {
        self.txids[0]
    }

    /// A hash of it, which spares the reading of nearly all other records that have its name.
    pub fn tag(&self) -> u8 {
        self.txids.iter().fold(0, |tag, txid| tag ^ <Txid as AsRef<[u8]>>::as_ref(txid)[0])
    }
}

impl Particulars {
    /// Those that stand once this call has repeated an `earlier` one.
    pub fn over(self, earlier: &Self) -> Self {
        Self {
            memo: self.memo.over(&earlier.memo),
            deadline: self.deadline.or(earlier.deadline),
            goal: earlier.goal.repeated(self.goal),
            funding: self.funding.or(earlier.funding),
            by_courier: self.by_courier || earlier.by_courier,
        }
    }

    /// Whether those would be any others.
    pub fn change(self, earlier: &Self) -> bool {
        self.over(earlier) != *earlier
    }
}

impl Record {
    /// Whether one of the two takes the other's place. They have the same members, or they are submissions of one wish,
    /// and the later has only added some.
    pub(super) fn is_same(&self, other: &Self) -> bool {
        let is_submission = |it: &Self| it.fuse.is_none() && !it.is_remainder;
        let adds_to = |later: &Self, earlier: &Self| {
            later.timestamp > earlier.timestamp && later.lacks_of(earlier).next().is_none()
        };
        self.identity() == other.identity()
            || is_submission(self)
                && is_submission(other)
                && (adds_to(self, other) || adds_to(other, self))
                && Wish::of(self).is_some_and(|wish| Some(wish) == Wish::of(other))
    }

    /// Whether this call says anything that an `earlier` copy does not.
    pub(super) fn changes(&self, earlier: &Self) -> bool {
        self.particulars().change(&earlier.particulars()) || earlier.lacks_of(self).next().is_some()
    }

    /// Keeps the fees that the chain has forgotten since its `earlier` copy was saved. If that is wanted, it also keeps
    /// all that it does not say anew.
    pub(super) fn inherit(&mut self, (earlier, is_wanted): (&Self, bool), cx: &Context<'_>) {
        if self.fees_sat.iter().all(|fee_sat| *fee_sat == 0) {
            self.fees_sat.clone_from(&earlier.fees_sat);
        }
        self.fees_sat
            .iter_mut()
            .zip(&earlier.fees_sat)
            .for_each(|(own, old)| *own = (*own).max(*old));
        if !is_wanted {
            return;
        }
        let mut kept = earlier.particulars();
        // Only a record that has fired can count blocks.
        kept.memo.deadline = kept.memo.deadline.and(earlier.due_height(cx)).map(Deadline::Height);
        let Particulars { memo, goal, funding, by_courier, .. } = self.particulars().over(&kept);
        (self.memo, self.goal) = (memo.shared(), goal);
        self.fuse.iter_mut().for_each(|fuse| fuse.funding = funding);
        if by_courier && self.kind() == RecordKind::Payment {
            self.terms = Terms::Package;
        }
    }

    fn particulars(&self) -> Particulars {
        Particulars {
            memo: self.memo.as_deref().cloned().unwrap_or_default(),
            deadline: self.deadline_height(),
            goal: self.goal,
            funding: self.fuse.as_ref().and_then(|fuse| fuse.funding),
            by_courier: self.kind().is_by_courier(),
        }
    }

    /// The members of `other` that are none of its own.
    pub(super) fn lacks_of<'a>(&self, other: &'a Self) -> impl Iterator<Item = &'a Tx> {
        other.members.iter().filter(|tx| self.members.iter().all(|own| own.txid() != tx.txid()))
    }
}
