//! What the wallets do, and what they know.

use std::collections::BTreeSet;

use super::*;
use crate::{BadClaim, Claim, Memo, Submitter};

pub const MAX_LOCK_BLOCKS: u32 = 5;
const MAX_SEQUENCE: u64 = 12;

pub struct Channel {
    number: u32,
    /// That of each state so far, from sequence 1.
    lock_heights: Vec<u32>,
    /// The highest sequence that may have been saved, and the highest that was acknowledged.
    sent: u64,
    pub acknowledged: u64,
    pub shown: BTreeSet<u64>,
    /// Whether the store that wallets call has acknowledged the latest state, and has had no loss or removal since.
    pub is_owed: bool,
    /// Whether a store that has no trace of a public state has taken over. Only the wallet can then know.
    pub is_given_up: bool,
    /// Whether the store may lack the latest state for that reason.
    may_be_unknown: bool,
    call: Option<Call>,
    bumps: u64,
}

#[derive(Clone, Copy)]
enum Call {
    Arming(u64),
    Other,
}

impl Channel {
    pub fn new(number: u32) -> Self {
        let (lock_heights, sent, acknowledged, shown, is_owed, is_given_up, call, bumps) =
            Default::default();
        Self {
            number,
            may_be_unknown: false,
            lock_heights,
            sent,
            acknowledged,
            shown,
            is_owed,
            is_given_up,
            call,
            bumps,
        }
    }

    fn id(&self) -> CallId {
        CallId(1_000_000 + u64::from(self.number))
    }

    fn owner(&self) -> Submitter {
        Submitter::of_account(1 + self.number % 2)
    }

    pub fn funding(&self) -> Utxo {
        coin(2 * self.number)
    }

    /// An older state pays more, so that no pool hides it behind a later one.
    fn commitment(&self, sequence: u64) -> Tx {
        spend(&[self.funding()], 30_000 - 2_000 * sequence).build()
    }

    fn package(&self, sequence: u64, fee_sat: u64, lock_height: u32) -> Vec<Tx> {
        let commitment = self.commitment(sequence);
        let child = spend(&[Utxo::of(&commitment, 0), coin(2 * self.number + 1)], fee_sat);
        vec![commitment, child.lock_time(lock_height).build()]
    }

    /// Returns whether the pool has any of its states.
    pub fn see(&mut self, pool: &Pool) -> bool {
        let spender = pool.spender(&self.funding().outpoint).and_then(|id| pool.tx(id));
        let sequence =
            spender.and_then(|tx| (1..=MAX_SEQUENCE).find(|it| self.commitment(*it) == *tx));
        self.shown.extend(sequence);
        sequence.is_some()
    }

    pub fn lose_call(&mut self) {
        self.call = None;
    }

    /// Its store has lost calls, or another has taken over.
    pub fn handle_loss(&mut self) {
        (self.is_owed, self.may_be_unknown) = (false, true);
        self.is_given_up |= !self.shown.is_empty() || self.bumps > 0;
    }
}

impl World {
    /// Arms the next state, or the last one again.
    pub(super) fn arm(&mut self, at: usize) {
        let (channel, rig) = (&mut self.channels[at], &mut self.store);
        let last = channel.lock_heights.len() as u64;
        if channel.call.is_some() || channel.is_given_up {
            return;
        }
        if last == 0
            || last == channel.acknowledged && last < MAX_SEQUENCE && self.rng.random_bool(0.8)
        {
            let blocks = self.rng.random_range(1..=MAX_LOCK_BLOCKS);
            channel.lock_heights.push(rig.chain.tip().height + blocks);
        }
        let (sequence, lock_height) =
            (channel.lock_heights.len() as u64, *channel.lock_heights.last().unwrap());
        let (txs, funding) =
            (channel.package(sequence, 500, lock_height), Some(channel.funding().outpoint));
        let arming = Arming { txs, funding, ladder: None, rung_is_goal: false };
        let armed = arming.vet(&rig.pool, &rig.chain).unwrap().unwrap();
        let slot = format!("slot {}", channel.number / 2).parse().unwrap();
        let memo = Memo { claim: Some(Claim { slot, sequence }), ..Memo::default() }.shared();
        let call = Sequence { memo, submitter: channel.owner(), ..Sequence::default() };
        rig.with(|saved, cx| saved.handle_arming(channel.id(), armed, call, cx));
        (channel.call, channel.sent) = (Some(Call::Arming(sequence)), sequence);
        self.tell(format!("channel {at} arms {sequence} until {lock_height}"));
    }

    /// Closes early, or bumps. It may do that many times in a row, and then try the next state all the same.
    pub(super) fn send_latest(&mut self, at: usize) {
        self.rest();
        let (channel, rig) = (&mut self.channels[at], &mut self.store);
        let sequence = channel.acknowledged;
        if channel.call.is_some() || sequence == 0 || channel.sent != sequence {
            return;
        }
        channel.is_given_up |= channel.may_be_unknown;
        let count = [0, 1, 1, 70][self.rng.random_range(0..4)];
        for _ in 0..count {
            channel.bumps += 1;
            let txs = channel.package(sequence, 500 + 300 * channel.bumps, 0);
            let request = Request::Submit(Submission { txs, max_feerate: None, by_courier: true });
            let call = rig
                .call_in(Sequence { submitter: channel.owner(), ..Sequence::default() }, request);
            rig.reply(call);
        }
        if count == 0 && channel.is_owed {
            rig.relay(&[&channel.commitment(sequence)]);
        }
        self.tell(format!("channel {at} sends {sequence}, with {count} children"));
        self.rest();
    }

    pub(super) fn remove(&mut self, at: usize) {
        let (channel, rig) = (&mut self.channels[at], &mut self.store);
        if channel.call.is_some() || channel.sent == 0 {
            return;
        }
        let is_disarming = self.rng.random();
        if is_disarming {
            let change = WatchChange::disarm_channel(channel.funding().outpoint);
            rig.saved.handle_watch(channel.id(), change.made_by(channel.owner(), None), None);
        } else {
            let request = Request::Abandon(channel.commitment(channel.sent).txid());
            let call = Sequence { submitter: channel.owner(), ..Sequence::default() };
            rig.with(|saved, cx| saved.handle_request(channel.id(), request, call, cx));
        }
        (channel.call, channel.is_owed) = (Some(Call::Other), false);
        self.tell(format!("channel {at} removes its state, by disarming: {is_disarming}"));
    }

    pub(super) fn take_reply(&mut self, at: usize) {
        let channel = &mut self.channels[at];
        let Some(reply) = self.store.replies.remove(&channel.id()) else { return };
        let Some(Call::Arming(sequence)) = channel.call.take() else { return };
        let height = self.store.chain.tip().height;
        let has_reason = match &reply {
            Reply::Watching(Ok(_)) => {
                (channel.acknowledged, channel.is_owed) = (sequence, true);
                channel.may_be_unknown = false;
                true
            }
            Reply::Misarmed(BadClaim::Fenced) => self.is_fenced,
            Reply::Misarmed(BadClaim::Shown(_) | BadClaim::Held(_)) => {
                let earlier = &channel.lock_heights[..sequence as usize - 1];
                !channel.shown.is_empty() || earlier.iter().any(|lock| *lock <= height)
            }
            Reply::StorageFailed(_) | Reply::InDoubt(_) | Reply::Undecided | Reply::NotLeader => {
                true
            }
            _ => false,
        };
        self.tell(format!("channel {at} gets {reply:?}"));
        self.require(has_reason, "an arming was refused without a reason");
    }
}
