//! A package or a ladder that sleeps until its parents exist and its locks have ended.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use ferro_chain::hashing::sha256;
use ferro_chain::{ChainView, Coin, GENESIS_TXID, OutPoint, Tip, Tx, Txid, rules};
use ferro_linearize::FeeRate;
use ferro_pool::{Pool, Reason, Refusal};
use ferro_wire::{Reader, WireError};

use super::codec::Codec;
use crate::ancestors::{find_tx, missing_from, pooled_tx};
use crate::disk::format::EncodedTxs;
use crate::disk::sightings::Sightings;
use crate::ladder::goal::Goal;
use crate::ladder::vetting::{BadLadder, vet_unfunded};
use crate::limits;
use crate::memo::Memo;
use crate::record::{Fired, Fuse, MAX_RUNGS, Premise, Record, Submitter, Terms, is_justice};
use crate::stamps::Timestamp;
use crate::wish::Particulars;

/// What a row takes on the disk beside its transactions and their ids.
const OVERHEAD_BYTES: usize = 96;
/// A lock that is further off than this many blocks, or seconds, is looked at again then.
const MAX_SLEEP: [u32; 2] = [1_440, 86_400];
/// A lower lock time is a height.
const FIRST_TIME: u32 = 500_000_000;
/// The longest relative lock, in blocks.
const MAX_DELAY: u32 = u16::MAX as u32;
/// A row keeps so many earlier witnesses of a transaction: the lightest, and of equal ones the first.
const MAX_TWINS: usize = 3;
/// No quota refuses a repeat, so all of them may take only this much.
const MAX_TWINS_BYTES: usize = 128 << 10;

/// What a wallet asks to have armed.
#[derive(Clone, Debug)]
pub struct Arming {
    /// A package, or a ladder's parents.
    pub txs: Vec<Tx>,
    /// A ladder's children, cheapest first, and how many blocks after its missing parent one must confirm.
    pub ladder: Option<(Vec<Tx>, u32)>,
    /// Whether a ladder's rung must confirm even if it takes only anchors from its parents.
    pub rung_is_goal: bool,
    /// The output that its missing parent spends.
    pub funding: Option<OutPoint>,
}

/// An [`Arming`] as its row holds it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Armed {
    /// As it was given.
    pub funding: Option<OutPoint>,
    /// Those of all its transactions. A ladder's children come last.
    pub txids: Vec<Txid>,
    /// The parents that were missing when it was armed.
    pub awaited: Vec<Txid>,
    /// A ladder's number of children, and its blocks.
    pub ladder: Option<(u32, u32)>,
    /// What that ladder pays for.
    pub goal: Goal,
    /// Whose it is.
    pub owner: Submitter,
    /// What its wallet has said of it.
    pub memo: Memo,
    /// What its package or its top rung pays, if that is known. A ladder may pay more.
    pub best: Option<FeeRate>,
    /// The tip when it was first armed, or 0 if an earlier release armed it.
    pub(super) height: u32,
    /// Its funding, if the chain had that when it was armed.
    pub(crate) sightings: Option<Box<Sightings>>,
    /// Left encoded, so that a start need not hash them.
    txs: Box<[u8]>,
    /// Some of those as earlier armings had them, since which witness is valid may show only when it fires.
    twins: Box<[u8]>,
    /// The parents that were only pooled when it was armed, and that it [borrows](super::loans).
    pub(super) loans: Vec<Txid>,
    /// Those with their ancestors, while the table has no rows for them. They are not stored with it.
    pub(super) ancestors: Vec<Tx>,
    /// Whether a merge has made a [close](Self::is_close) of it, though it has no slot or `funding` to show that.
    pub(super) is_suspect: bool,
}

/// A row's kind says whether a goal comes first.
impl Codec for Armed {
    fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        self.ladder.write(self.awaited.write(self.txids.write(self.funding.write(bytes))));
        self.twins.write(self.height.write(self.txs.write(bytes)))
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let (armed, (height, twins)) = (Self::read_without_height(reader)?, Codec::read(reader)?);
        Ok(Self { height, twins, ..armed })
    }
}

/// What keeps an armed record from firing, once no parent is missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lock {
    Height(u32),
    MedianTime(u32),
}

impl Arming {
    /// Refuses what can never be valid, as far as that shows without its parents.
    pub fn vet(
        self,
        pool: &Pool,
        chain: &dyn ChainView,
    ) -> Result<Result<Armed, Refusal>, BadLadder> {
        let children = self.ladder.as_ref().map_or(&[][..], |(children, _)| children);
        if self.ladder.is_some() && !(1..=MAX_RUNGS).contains(&children.len()) {
            return Err(BadLadder::Length);
        }
        let all = || self.txs.iter().chain(children);
        // A rung that has confirmed has spent the others' coins.
        let has_confirmed = LazyCell::new(|| {
            children.iter().any(|it| chain.confirmed_height(&it.txid()).is_some())
        });
        let vet = |rung| match pool.vet(&self.package(rung), chain) {
            Err(refusal) if refusal.reason == Reason::MissingInputs && *has_confirmed => Ok(()),
            verdict => verdict,
        };
        if let Err(refusal) = vet(0).and_then(|()| Ok(limits::check_txs(all())?)) {
            return Ok(Err(refusal));
        }
        for rung in 1..children.len() {
            vet(rung).map_err(|refusal| BadLadder::Invalid(rung, Box::new(refusal)))?;
        }
        vet_unfunded(children, pool.limits())?;
        let ancestors = self.pooled_ancestors(pool);
        let loans =
            self.coins().map(|coin| coin.txid).filter(|it| find_tx(&ancestors, it).is_some());
        Ok(Ok(Armed {
            funding: self.funding,
            txids: all().map(Tx::txid).collect(),
            awaited: self.missing_parents(pool, chain),
            ladder: self.ladder.as_ref().map(|(children, blocks)| (children.len() as u32, *blocks)),
            goal: Goal::of(&self.txs, children, self.rung_is_goal, chain),
            owner: Submitter::WALLET,
            memo: Memo::default(),
            best: self.best_feerate(pool, chain),
            height: chain.tip().height,
            // The chain is known to have had every genesis coin.
            sightings: Sightings::of(
                self.funding.into_iter().filter(|coin| coin.txid != *GENESIS_TXID),
                chain,
            ),
            txs: Vec::from_iter(all().map(Tx::bytes)).concat().into(),
            twins: Box::default(),
            loans: Vec::from_iter(BTreeSet::from_iter(loans)),
            ancestors,
            is_suspect: false,
        }))
    }

    /// Those that an eviction would leave nobody to pay for. The channel's close is not this record's to send.
    fn pooled_ancestors(&self, pool: &Pool) -> Vec<Tx> {
        if !self.coins().any(|coin| pool.contains(&coin.txid)) {
            return Vec::new();
        }
        let children = self.ladder.as_ref().map_or(&[][..], |(children, _)| children);
        let record =
            Record::new(Timestamp(0), Terms::of_children(children, 0), self.txs.clone().into());
        let is_close = |tx: &Tx| tx.outpoints().any(|coin| Some(coin) == self.funding);
        missing_from(&record, |txid| pooled_tx(pool, txid).filter(|tx| !is_close(tx)))
    }

    /// What its package or its top rung pays, if the node has all the parents. Otherwise a top rung that spends the same
    /// coins as the first is known to pay at least what it adds to that one's fee.
    fn best_feerate(&self, pool: &Pool, chain: &dyn ChainView) -> Option<FeeRate> {
        let (first, top) = (self.package(0), self.top_package());
        let outputs_sat =
            |tx: &Tx| tx.outputs().try_fold(0, |sum, it| it.value_sat.checked_add(sum));
        let value_sat = |coin: OutPoint| {
            let member = top.iter().find(|tx| tx.txid() == coin.txid).cloned();
            match member.or_else(|| pooled_tx(pool, &coin.txid)) {
                Some(parent) => Some(parent.output(coin.vout)?.value_sat),
                None => Some(chain.coin(&coin)?.value_sat),
            }
        };
        let fee_sat = |tx: &Tx| {
            let inputs_sat = tx.outpoints().try_fold(0, |sum, it| value_sat(it)?.checked_add(sum));
            inputs_sat?.checked_sub(outputs_sat(tx)?)
        };
        let added_sat = || {
            let (first, top) = (first.last()?, top.last()?);
            (first != top && first.outpoints().eq(top.outpoints())).then_some(())?;
            outputs_sat(first)?.checked_sub(outputs_sat(top)?)
        };
        let known_sat = top.iter().try_fold(0, |sum, tx| fee_sat(tx)?.checked_add(sum));
        self.top_feerate(known_sat.or_else(added_sat)?)
    }

    fn top_feerate(&self, fee_sat: u64) -> Option<FeeRate> {
        Some(FeeRate::new(fee_sat.try_into().ok()?, self.top_package().iter().map(Tx::vsize).sum()))
    }

    fn top_package(&self) -> Vec<Tx> {
        self.package(self.ladder.as_ref().map_or(0, |(children, _)| children.len() - 1))
    }

    /// The transactions outside it that its first rung spends.
    pub(super) fn parents(&self) -> BTreeSet<Txid> {
        let package = self.package(0);
        let parents = package.iter().flat_map(Tx::outpoints).map(|coin| coin.txid);
        parents
            .filter(|txid| *txid != *GENESIS_TXID && package.iter().all(|tx| tx.txid() != *txid))
            .collect()
    }

    /// Those of them that are neither pooled nor confirmed.
    pub(super) fn missing_parents(&self, pool: &Pool, chain: &dyn ChainView) -> Vec<Txid> {
        self.parents().into_iter().filter(|txid| is_missing(txid, pool, chain)).collect()
    }

    pub(super) fn all_txs(&self) -> impl Iterator<Item = &Tx> {
        self.txs.iter().chain(self.ladder.iter().flat_map(|(children, _)| children))
    }

    /// What any of its transactions spends.
    pub(crate) fn coins(&self) -> impl Iterator<Item = OutPoint> {
        self.all_txs().flat_map(Tx::outpoints)
    }

    /// Tells whether its locks would have ended at a tip of some height and median time, if its unconfirmed
    /// parents had `unconfirmed_height`.
    pub(super) fn lock_test(
        &self,
        unconfirmed_height: u32,
        chain: &dyn ChainView,
    ) -> impl Fn(u32, u32) -> bool {
        let tip = chain.tip();
        let coin = |outpoint: OutPoint| {
            let height = || chain.confirmed_height(&outpoint.txid).unwrap_or(unconfirmed_height);
            let coin = chain
                .coin(&outpoint)
                .unwrap_or_else(|| Coin { height: height(), ..Coin::genesis() });
            Coin { height: coin.height + MAX_DELAY, ..coin }
        };
        let package = self.package(0);
        // A member that waits for another to confirm must not keep that one from being sent. So its coin is
        // dated 0, and every other height is raised by the longest delay.
        let is_member = |outpoint: &OutPoint| package.iter().any(|tx| tx.txid() == outpoint.txid);
        let coins = |tx: &Tx| {
            Vec::from_iter(
                tx.outpoints().map(|at| if is_member(&at) { Coin::genesis() } else { coin(at) }),
            )
        };
        let spends = Vec::from_iter(package.iter().map(|tx| (tx.clone(), coins(tx))));
        move |height, median_time| {
            let later = Tip { height, median_time, ..tip };
            let raised = Tip { height: height + MAX_DELAY, ..later };
            let time_at =
                |at: u32| chain.median_time_at(at.saturating_sub(MAX_DELAY).min(tip.height));
            spends.iter().all(|(tx, coins)| {
                rules::check_final(tx, &later).is_ok()
                    && rules::check_sequences(tx, coins, &raised, time_at).is_ok()
                    && rules::check_maturity(coins, &raised).is_ok()
            })
        }
    }

    /// When to look at it again, unless its time has come. It must have all its parents.
    pub(super) fn lock(&self, chain: &dyn ChainView) -> Option<Lock> {
        let tip = chain.tip();
        let is_open = self.lock_test(tip.height + 1, chain);
        if is_open(tip.height, tip.median_time) {
            None
        } else if is_open(tip.height, u32::MAX) {
            Some(Lock::MedianTime(first_open(tip.median_time, MAX_SLEEP[1], |time| {
                is_open(tip.height, time)
            })))
        } else {
            Some(Lock::Height(first_open(tip.height, MAX_SLEEP[0], |height| {
                is_open(height, u32::MAX)
            })))
        }
    }

    /// The latest height that its lock times name, or else the latest time. That takes no look at the chain.
    pub(super) fn absolute_lock(&self) -> Option<Lock> {
        let first_rung = self.all_txs().take(self.txs.len() + 1);
        let locks = first_rung.map(Tx::lock_time).filter(|at| *at > 0);
        let at = locks.max_by_key(|at| (*at < FIRST_TIME, *at))?;
        Some(if at < FIRST_TIME { Lock::Height(at) } else { Lock::MedianTime(at) })
    }

    fn package(&self, rung: usize) -> Vec<Tx> {
        let child = self.ladder.as_ref().and_then(|(children, _)| children.get(rung));
        self.txs.iter().chain(child).cloned().collect()
    }
}

impl Armed {
    /// The txids of its package, or of its first rung.
    pub fn shown_txids(&self) -> &[Txid] {
        &self.txids[..self.txids.len() - self.child_txids().len().saturating_sub(1)]
    }

    /// Those of a ladder's children.
    pub fn child_txids(&self) -> &[Txid] {
        &self.txids[self.txids.len() - self.ladder.map_or(0, |(count, _)| count as usize)..]
    }

    /// Borrows no parent that `is_saved` apart, so that its wallet can still end it.
    pub(crate) fn leave_out_parents(&mut self, is_saved: impl Fn(Txid) -> bool) {
        self.loans.retain(|txid| !is_saved(*txid));
    }

    /// Borrows what a copy does, and so no longer awaits that.
    pub(super) fn take_loans(&mut self, copy: &Self) {
        self.awaited.retain(|txid| !copy.loans.contains(txid));
        self.loans.retain(|txid| !copy.loans.contains(txid));
        self.loans.extend(&copy.loans);
    }

    /// Its deadline, in blocks after its start.
    pub fn blocks(&self) -> Option<u32> {
        self.ladder.map(|(_, blocks)| blocks).or(self.memo.blocks())
    }

    /// Takes a memo, and its word on the fee.
    pub(crate) fn annotate(&mut self, memo: Memo) {
        let told = memo.fee_sat.and_then(|fee_sat| self.open().ok()?.top_feerate(fee_sat));
        (self.best, self.memo) = (told.or(self.best), memo);
    }

    /// Fails unless it is what [`Arming::vet`] could have made.
    pub(crate) fn open(&self) -> Result<Arming, WireError> {
        let mut reader = Reader::new(&self.txs);
        let next = |txid: &Txid| reader.tx().ok().filter(|tx| tx.txid() == *txid);
        let txs: Option<Vec<Tx>> = self.txids.iter().map(next).collect();
        let fits = |txs: &Vec<Tx>| {
            let rungs = self.ladder.map_or(1, |(count, _)| count as usize);
            (1..=txs.len().min(MAX_RUNGS)).contains(&rungs) && limits::check_txs(txs.iter()).is_ok()
        };
        let mut txs = txs.filter(fits).ok_or(WireError::Invalid("armed record"))?;
        let ladder =
            self.ladder.map(|(count, blocks)| (txs.split_off(txs.len() - count as usize), blocks));
        let (rung_is_goal, funding) = (self.goal == Goal::Rung, self.funding);
        reader.finish().map(|()| Arming { txs, ladder, rung_is_goal, funding })
    }

    /// What it [opens](Self::open) to, with the stamp and the index of its row.
    pub(super) fn fired(&self, arming: Arming, armed_at: Timestamp, index: u64) -> Fired {
        let ((children, _), blocks) =
            (arming.ladder.unwrap_or_default(), self.blocks().unwrap_or(0));
        let (funding, awaited) = (self.funding, self.awaited[..].into());
        let fuse = Fuse { armed_at, blocks, funding, awaited, ..Fuse::default() };
        let (twins, memo) = (decoded(&self.twins), self.memo.clone().shared());
        Fired {
            txs: arming.txs,
            children,
            goal: self.goal,
            memo,
            submitter: self.owner,
            twins,
            fuse,
            index,
        }
    }

    /// That its funding goes to its missing parent, or else that it gets the first coin which it does not create.
    pub(super) fn premise(&self) -> Option<Premise> {
        if let Some((coin, spender)) = self.funding.zip(self.awaited.first().copied()) {
            return Some(Premise { coin, spender });
        }
        self.open().ok()?.package(0).iter().find_map(|tx| {
            let coin = tx.outpoints().find(|coin| !self.txids.contains(&coin.txid))?;
            Some(Premise { coin, spender: tx.txid() })
        })
    }

    /// The same for one account's same transactions, in any order.
    pub fn id(&self) -> Txid {
        let account = self.owner.account().map(u32::to_le_bytes);
        let txids = BTreeSet::from_iter(&self.txids).into_iter().map(AsRef::as_ref);
        let txids = Vec::from_iter(txids.chain(account.iter().map(|id| &id[..])));
        Reader::new(&sha256(&txids)).txid().expect("a hash has 32 bytes")
    }

    /// Whether it asks for the same, whichever parents have come meanwhile.
    pub(super) fn repeats(&self, earlier: &Self) -> bool {
        (&self.txs, self.child_txids()) == (&earlier.txs, earlier.child_txids())
            && !self.particulars().change(&earlier.particulars())
    }

    fn particulars(&self) -> Particulars {
        let (memo, deadline) = (self.memo.clone(), self.ladder.map(|(_, blocks)| blocks));
        Particulars { memo, deadline, goal: self.goal, funding: self.funding, by_courier: true }
    }

    /// A repeat waits for the same parents as the arming before it, counts from the same block, and keeps
    /// its witnesses, its ancestors and all that it does not say anew. One that `is_copy` may have been the first, and
    /// keeps its loans.
    pub(super) fn follow(&mut self, earlier: &Self, is_copy: bool) {
        self.loans.retain(|txid| is_copy || !earlier.awaited.contains(txid));
        self.take_loans(earlier);
        self.is_suspect |= earlier.is_suspect;
        let mut awaited = BTreeSet::from_iter(self.awaited.iter().chain(&earlier.awaited).copied());
        awaited.retain(|txid| !self.loans.contains(txid));
        (self.awaited, self.height) = (Vec::from_iter(awaited), earlier.height);
        let Particulars { memo, goal, funding, .. } =
            self.particulars().over(&earlier.particulars());
        (self.goal, self.funding, self.best) = (goal, funding, self.best.or(earlier.best));
        self.annotate(memo);
        self.sightings = self.sightings.take().or_else(|| earlier.sightings.clone());
        let mut others =
            [&earlier.twins, &earlier.txs, &self.twins].map(|txs| decoded(txs)).concat();
        others.sort_by_key(Tx::weight);
        let (mut kept, mut twins) = (decoded(&self.txs), Vec::new());
        for tx in others {
            let has_room = kept.iter().filter(|own| own.txid() == tx.txid()).count() <= MAX_TWINS
                && twins.len() + tx.bytes().len() <= MAX_TWINS_BYTES;
            if has_room && !kept.contains(&tx) {
                twins.extend_from_slice(tx.bytes());
                kept.push(tx);
            }
        }
        self.twins = twins.into();
    }

    pub(super) fn read_without_height(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let ((funding, txids), (awaited, (ladder, txs))) = Codec::read(reader)?;
        let (goal, owner, memo, best, height, sightings, twins) = Default::default();
        let (loans, ancestors, is_suspect) = Default::default();
        Ok(Self {
            funding,
            txids,
            awaited,
            ladder,
            goal,
            owner,
            memo,
            best,
            txs,
            height,
            sightings,
            twins,
            loans,
            ancestors,
            is_suspect,
        })
    }

    /// Whether it has a slot or spends its own funding, so that to publish it can forfeit a channel.
    pub(super) fn is_close(&self) -> bool {
        // A start must not hash a million justices, which lack that txid among their bytes.
        let spends = |funding: OutPoint| {
            let txid: &[u8] = funding.txid.as_ref();
            self.txs.windows(txid.len()).any(|bytes| bytes[0] == txid[0] && bytes == txid)
                && self.open().is_ok_and(|arming| arming.coins().any(|coin| coin == funding))
        };
        self.is_suspect || self.memo.claim.is_some() || self.funding.is_some_and(spends)
    }

    pub(super) fn is_justice(&self) -> bool {
        let terms = (&self.awaited[..], self.funding);
        self.open().is_ok_and(|arming| is_justice(arming.all_txs(), terms, Some(&self.memo)))
    }

    pub(super) fn lacks_awaited_parent(&self, pool: &Pool, chain: &dyn ChainView) -> bool {
        self.awaited.iter().any(|txid| is_missing(txid, pool, chain))
    }

    pub(super) fn disk_bytes(&self) -> u64 {
        // Its loans are smaller than the inputs that they are for, and a slot's next state must fit with them.
        let id_bytes = size_of_val(&*self.txids) + size_of_val(&*self.awaited);
        let label_bytes = self.memo.label.as_ref().map_or(0, |label| label.as_str().len());
        (OVERHEAD_BYTES + id_bytes + label_bytes + self.txs.len() + self.twins.len()) as u64
    }
}

fn decoded(txs: &[u8]) -> Vec<Tx> {
    EncodedTxs(txs.to_vec()).decode()
}

fn is_missing(txid: &Txid, pool: &Pool, chain: &dyn ChainView) -> bool {
    !pool.contains(txid) && chain.confirmed_height(txid).is_none()
}

/// The least number above `now` at which a lock is open, or else the last within `span`.
pub(super) fn first_open(now: u32, span: u32, is_open: impl Fn(u32) -> bool) -> u32 {
    let (mut shut, mut open) = (now, now.saturating_add(span));
    while open - shut > 1 {
        let middle = shut.midpoint(open);
        *(if is_open(middle) { &mut open } else { &mut shut }) = middle;
    }
    open
}
