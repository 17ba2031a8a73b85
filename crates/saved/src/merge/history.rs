//! The calls of one store, as its exports show them, and what each says of which subject.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use ferro_chain::{OutPoint, Tx, Txid};

use crate::memo::{Deadline, Memo};
use crate::record::{Record, Terms, is_justice};
use crate::supersede::Bid;
use crate::transfer::{Ancestor, Import};
use crate::watch::WatchChange;
use crate::{Submitter, Timestamp};

/// What calls can disagree about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    /// Whether a transaction is wanted, and by when.
    Tx(Txid),
    /// Whether records are armed for this funding outpoint.
    Channel(OutPoint),
    /// Whether an outpoint is watched.
    Watch(OutPoint),
    /// Which transaction is to spend a coin.
    Coin(OutPoint),
    /// Whether an armed row may return, by the start of its id.
    Copies(u64),
}

/// What a call has asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// An abandonment, a disarming or the end of a watch.
    Ending,
    Watch,
    Package,
    Ladder,
    /// A [justice](is_justice), which can cost only its fee, whether it has fired or not.
    Guard,
    /// Any other arming. It may forfeit its channel, or pay twice.
    Close,
}

/// What has become of a call in its own store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fate {
    Stands,
    Superseded,
    Abandoned,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Call {
    pub stamp: Timestamp,
    /// That of the call which it repeats, or else its own.
    pub first: Timestamp,
    pub owner: Submitter,
    pub kind: Kind,
    pub fate: Fate,
    /// The start of its slot's key.
    pub slot: Option<NonZeroU64>,
    /// Whether it names a funding, and whether it spends that.
    pub has_funding: bool,
    pub is_state: bool,
    /// Whether its lock time had yet to end at its arming, so that what it awaited may have been its funding.
    pub may_be_early: bool,
    /// Whether it is an arming that has become a record.
    pub has_fired: bool,
    /// The last txid of its first rung, by which its wallet knows it, and the start of its top rung's.
    pub name: Option<(Txid, u64)>,
    /// If it is the tombstone of a row's copies, which row. Its stamp may be another call's too.
    pub copies: Option<u64>,
    pub deadline: Option<u32>,
    pub bid: Option<Bid>,
}

/// That a call bears on a subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Mention {
    /// An account's calls end only its own. The wallet's reach strangers' too.
    account: u32,
    pub subject: Subject,
    call: u32,
    /// For a coin, the start of its spender's txid.
    pub spender: u64,
    /// Whether the call names that coin as its funding.
    pub is_funding: bool,
}

/// What a record or a row shows of its arming.
pub(crate) struct Trigger<'a> {
    pub funding: Option<OutPoint>,
    pub awaited: &'a [Txid],
    pub blocks: Option<u32>,
    /// The tip at its arming. A record has not kept that, and has the highest.
    pub height: u32,
}

/// The calls of one store.
#[derive(Debug, Default)]
pub struct History {
    pub(super) calls: Vec<Call>,
    mentions: Vec<Mention>,
}

impl History {
    /// Takes the bytes of an export. Those that no import would take add nothing.
    pub fn add(&mut self, bytes: &[u8]) {
        if let Some(rows) = WatchChange::import(bytes) {
            rows.iter().for_each(|rows| rows.tell(self));
        } else if Ancestor::decode(bytes).is_none()
            && let Ok(Import { body, record_state }) = Import::decode(bytes)
        {
            let fate = match record_state.is_abandoned {
                true => Fate::Abandoned,
                false if record_state.is_superseded => Fate::Superseded,
                false => Fate::Stands,
            };
            self.add_record(&body.record, fate);
        }
    }

    /// Its highest stamp.
    pub fn highest(&self) -> Timestamp {
        self.calls.iter().map(|call| call.stamp).max().unwrap_or_default()
    }

    /// How many calls it has.
    pub fn count(&self) -> usize {
        self.calls.len()
    }

    /// A call that watches an outpoint, or else ends what it names.
    pub(crate) fn add_plain(
        &mut self,
        (stamp, owner): (Timestamp, Submitter),
        subject: Subject,
        is_ending: bool,
    ) {
        let kind = if is_ending { Kind::Ending } else { Kind::Watch };
        // A disarming also says that its channel's funding is one, to a close that has not named it.
        let funding = if let Subject::Channel(funding) = subject { Some(funding) } else { None };
        let subjects = [subject].into_iter().chain(funding.map(Subject::Coin));
        let copies = if let Subject::Copies(id) = subject { Some(id) } else { None };
        self.push(
            Call { copies, ..Call::new(stamp, owner, kind) },
            subjects.map(|it| (it, 0)),
            funding,
        );
    }

    /// The last `rungs` of `txs` are a ladder's.
    pub(crate) fn add_armed(
        &mut self,
        (stamp, owner): (Timestamp, Submitter),
        (txs, rungs): (&[&Tx], usize),
        trigger: &Trigger<'_>,
        (memo, copies): (&Memo, Subject),
    ) {
        let place = self.calls.len();
        self.add_wanted(
            Call::new(stamp, owner, Kind::Guard),
            (txs, rungs),
            Some(trigger),
            Some(memo),
        );
        if place < self.calls.len() {
            let (account, call) = (owner.account().unwrap_or(0), place as u32);
            self.mentions.push(Mention {
                account,
                subject: copies,
                call,
                spender: 0,
                is_funding: false,
            });
        }
    }

    fn add_record(&mut self, record: &Record, fate: Fate) {
        let (stamp, owner) = (record.called_at(), record.submitter);
        if let Terms::Abandonment { txid, .. } = &record.terms {
            return self.add_plain((stamp, owner), Subject::Tx(**txid), true);
        }
        let rungs = record.rungs().len();
        let trigger = record.fuse.as_ref().map(|fuse| Trigger {
            funding: fuse.funding,
            awaited: &fuse.awaited,
            blocks: (rungs > 0).then_some(fuse.blocks),
            height: u32::MAX,
        });
        let kind = match rungs {
            _ if trigger.is_some() => Kind::Guard,
            0 => Kind::Package,
            _ => Kind::Ladder,
        };
        let (deadline, bid) = (record.deadline_height(), Some(Bid::of(record)));
        let call = Call {
            first: record.first_called_at(),
            fate,
            has_fired: trigger.is_some(),
            deadline,
            bid,
            ..Call::new(stamp, owner, kind)
        };
        let txs = Vec::from_iter(record.submitted_txs());
        self.add_wanted(call, (&txs, rungs), trigger.as_ref(), record.memo.as_deref());
    }

    fn add_wanted(
        &mut self,
        mut call: Call,
        (txs, rungs): (&[&Tx], usize),
        trigger: Option<&Trigger<'_>>,
        memo: Option<&Memo>,
    ) {
        let Some(top) = txs.last() else { return };
        call.name = Some((txs[txs.len() - rungs.max(1)].txid(), start_of(top.txid())));
        call.deadline = trigger.map_or(call.deadline, |trigger| trigger.blocks);
        if let Some(Deadline::Height(it) | Deadline::Blocks(it)) = memo.and_then(|it| it.deadline) {
            call.deadline.get_or_insert(it);
        }
        let spends =
            txs.iter().flat_map(|tx| tx.outpoints().map(|coin| (coin, start_of(tx.txid()))));
        let mut spends = BTreeMap::from_iter(spends);
        let funding = trigger.and_then(|trigger| trigger.funding);
        if let Some(Trigger { awaited, height, .. }) = trigger {
            let claim = memo.and_then(|memo| memo.claim.as_ref());
            call.slot = claim.map(|it| NonZeroU64::MIN | start_of(it.key(call.owner)));
            call.may_be_early = txs.iter().any(|tx| tx.lock_time() > *height);
            call.has_funding = funding.is_some();
            call.is_state = funding.is_some_and(|it| spends.contains_key(&it));
            if !is_justice(txs.iter().copied(), (awaited, funding), memo) {
                call.kind = Kind::Close;
            }
            // Very many may share a fee coin, and no spend of that ends them.
            spends.retain(|coin, _| {
                awaited.is_empty() || awaited.contains(&coin.txid) || Some(*coin) == funding
            });
        }
        let named =
            txs.iter().map(|tx| Subject::Tx(tx.txid())).chain(funding.map(Subject::Channel));
        let coins = spends.into_iter().map(|(coin, spender)| (Subject::Coin(coin), spender));
        self.push(call, named.map(|subject| (subject, 0)).chain(coins), funding);
    }

    fn push(
        &mut self,
        call: Call,
        subjects: impl IntoIterator<Item = (Subject, u64)>,
        funding: Option<OutPoint>,
    ) {
        let (account, place) = (call.owner.account().unwrap_or(0), self.calls.len() as u32);
        let mention = |(subject, spender)| {
            let is_funding = Some(subject) == funding.map(Subject::Coin);
            Mention { account, subject, call: place, spender, is_funding }
        };
        self.mentions.extend(subjects.into_iter().map(mention));
        self.calls.push(call);
    }

    pub(super) fn sort(&mut self) {
        self.mentions.sort_unstable();
    }

    /// For each subject that both have, the mentions of each. They must be sorted.
    pub(super) fn beside<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = (&'a [Mention], &'a [Mention])> {
        let key = |mention: &Mention| (mention.account, mention.subject);
        self.mentions.chunk_by(move |a, b| key(a) == key(b)).filter_map(move |own| {
            let rest =
                &other.mentions[other.mentions.partition_point(|it| key(it) < key(&own[0]))..];
            let count = rest.partition_point(|it| key(it) == key(&own[0]));
            (count > 0).then(|| (own, &rest[..count]))
        })
    }

    pub(super) fn call(&self, mention: &Mention) -> &Call {
        &self.calls[mention.place()]
    }
}

impl Mention {
    /// That of its call among [`History::calls`].
    pub fn place(&self) -> usize {
        self.call as usize
    }
}

impl Call {
    fn new(stamp: Timestamp, owner: Submitter, kind: Kind) -> Self {
        Self {
            stamp,
            first: stamp,
            owner,
            kind,
            fate: Fate::Stands,
            slot: None,
            has_funding: false,
            is_state: false,
            may_be_early: false,
            has_fired: false,
            name: None,
            copies: None,
            deadline: None,
            bid: None,
        }
    }

    pub fn is_wanted(&self) -> bool {
        self.kind != Kind::Ending && self.fate == Fate::Stands
    }

    pub fn is_armed(&self) -> bool {
        matches!(self.kind, Kind::Guard | Kind::Close)
    }

    pub fn is_wanted_close(&self) -> bool {
        self.kind == Kind::Close && self.is_wanted()
    }

    /// Whether both have submitted the same, and this adds no deadline. Its import could only move the other's first
    /// call, and with that bring back what the other has ended.
    pub fn is_twin_of(&self, other: &Self) -> bool {
        let is_submitted =
            |it: &Self| it.is_wanted() && matches!(it.kind, Kind::Package | Kind::Ladder);
        is_submitted(self)
            && is_submitted(other)
            && self.name == other.name
            && (self.deadline.is_none() || other.deadline.is_some())
    }

    /// Whether it has fired, and is no state of its channel. A justice that is armed after its cheat has awaited nothing.
    pub fn outlasts_disarming(&self) -> bool {
        self.is_wanted()
            && self.has_fired
            && self.has_funding
            && self.slot.is_none()
            && !self.is_state
    }

    /// Whether both have the same transactions armed, and neither has fired.
    pub fn arms_same_as(&self, other: &Self) -> bool {
        self.name == other.name && [self, other].iter().all(|it| it.is_armed() && !it.has_fired)
    }

    /// What tells its export from the others of its store.
    pub fn key(&self) -> Option<(Timestamp, Txid)> {
        self.name.map(|(txid, _)| (self.stamp, txid))
    }

    /// What two copies of one call have in common, beside their subjects.
    pub fn identity(&self) -> (Timestamp, bool, Option<(Txid, u64)>, Option<u32>) {
        (self.stamp, self.kind == Kind::Ending, self.name, self.deadline)
    }
}

fn start_of(txid: Txid) -> u64 {
    let bytes: &[u8; 32] = txid.as_ref();
    u64::from_le_bytes(*bytes.first_chunk().expect("it has 32"))
}
