//! The calls of accounts and strangers, with labels, deadlines and slots, and the records and rows that hold those.

use std::sync::Arc;

use ferro_chain::Tx;
use ferro_node::{Allowance, Call, Claim, Deadline, Memo, RiskQuery, Submitter, WatchChange};

use super::group_entries::play_in_group;
use super::{HOSTS, World, play};
use crate::choices::Choices;

/// In whose name the wallets' calls are made, and what they note.
#[derive(Default)]
pub(super) struct Caller {
    submitter: Submitter,
    allowance: Option<Allowance>,
    memo: Option<Arc<Memo>>,
}

pub(crate) fn run(input: &[u8]) {
    let [layout, input @ ..] = input else { return };
    if layout % 4 == 0 {
        return play_in_group(input, |world, choices| world.caller = Caller::drawn(choices));
    }
    play(input, |world, choices| {
        world.caller = Caller::drawn(choices);
        match choices.below(8) {
            0 | 1 => world.call_about_watches(choices),
            2 => world.restore_a_record(choices),
            3 => world.call(choices.below(HOSTS), choices),
            4 => world.call_about_accounts(choices),
            _ => world.act(choices),
        }
    });
}

impl Caller {
    fn drawn(choices: &mut Choices) -> Self {
        let kind = choices.byte();
        let (submitter, quota_bytes) = match kind % 4 {
            0 if kind >= 128 => (Submitter::STRANGER, None),
            0 => (Submitter::WALLET, None),
            1 => (Submitter::of_account(1), Some(2_000)),
            id => (Submitter::of_account(id.into()), Some(1 << 30)),
        };
        let allowance = quota_bytes.map(|quota_bytes| Allowance {
            quota_bytes,
            armed_quota_bytes: quota_bytes,
            max_watched: quota_bytes as u32 / 500,
        });
        let has_memo = kind & 4 != 0 && submitter != Submitter::STRANGER;
        Self { submitter, allowance, memo: has_memo.then(|| Arc::new(drawn_memo(choices))) }
    }

    /// The call as the RPC server would pass it on.
    pub fn signed(&self, call: Call) -> Call {
        let memo = self.memo.as_deref().cloned().unwrap_or_default();
        let memo = match &call {
            Call::Submit(_) => {
                let deadline =
                    memo.deadline.map(|(Deadline::Blocks(count) | Deadline::Height(count))| {
                        Deadline::Height(count)
                    });
                Memo { label: memo.label, deadline, ..Memo::default() }
            }
            Call::Ladder(_) => Memo { label: memo.label, ..Memo::default() },
            Call::Arm(arming) if arming.ladder.is_some() => Memo { deadline: None, ..memo },
            Call::Arm(_) => memo,
            Call::Test { .. } | Call::Abandon(_) => Memo::default(),
            _ => return call,
        };
        let is_open_to_strangers = matches!(call, Call::Submit(_) | Call::Test { .. });
        let call = match memo.shared() {
            Some(memo) => Call::Noted(memo, call.into()),
            None => call,
        };
        match self.allowance {
            Some(allowance) => Call::FromAccount(self.submitter, allowance, call.into()),
            None if self.submitter == Submitter::STRANGER && is_open_to_strangers => {
                Call::FromStranger(call.into())
            }
            None => call,
        }
    }

    pub fn watching(&self, change: WatchChange) -> Call {
        match self.allowance {
            Some(allowance) => {
                Call::FromAccount(self.submitter, allowance, Call::Watch(change).into())
            }
            None => Call::Watch(change),
        }
    }
}

fn drawn_memo(choices: &mut Choices) -> Memo {
    let parts = choices.byte();
    let has = |bit: u8| parts >> bit & 1 == 1;
    let name = |len: usize| "x".repeat(len + 1).parse().expect("it is short");
    Memo {
        label: has(0).then(|| name(choices.below(128))),
        deadline: has(1).then(|| Deadline::Blocks(choices.number() as u32)),
        fee_sat: has(2).then(|| choices.number()),
        claim: has(3).then(|| Claim { slot: name(choices.below(2)), sequence: choices.number() }),
    }
}

impl World {
    fn call_about_accounts(&mut self, choices: &mut Choices) {
        let (index, viewer) = (choices.below(HOSTS), self.caller.submitter);
        let Some(tx) = choices.pick(&self.wallet.txs) else { return };
        let (txid, coin) = (Tx::txid(tx), tx.outpoints().next());
        let call = match (choices.below(3), coin) {
            (0, Some(funding)) => self.caller.watching(WatchChange::disarm_channel(funding)),
            (1, _) => Call::OwnStatus(viewer, txid),
            _ => {
                let viewer = choices.flag().then_some(viewer);
                Call::AtRisk(RiskQuery { after: None, limit: choices.below(4) + 1, viewer })
            }
        };
        self.send_call(index, call, Vec::new());
    }
}
