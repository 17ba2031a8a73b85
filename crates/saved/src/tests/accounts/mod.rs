//! One account's calls cost another nothing, and an honest account's quota never costs it a rescue.

mod apart;
mod pins;
mod quotas;
mod waiting;

use super::*;
use crate::{Allowance, LadderSubmission, Submitter};

const ALICE: u32 = 1;
const MALLORY: u32 = 2;
const ALLOWANCE: Allowance =
    Allowance { quota_bytes: 300_000, armed_quota_bytes: 300_000, max_watched: 10 };

fn by(account: u32) -> Sequence {
    let submitter = Submitter::of_account(account);
    Sequence { submitter, allowance: Some(ALLOWANCE), ..Sequence::default() }
}

fn package(txs: &[&Tx]) -> Request {
    let txs = txs.iter().copied().cloned().collect();
    Request::Submit(Submission { txs, max_feerate: None, by_courier: true })
}

fn ladder(children: Vec<Tx>) -> Request {
    let (parents, deadline_height) = (Vec::new(), 1_000);
    Request::Ladder(LadderSubmission { parents, children, deadline_height, rung_is_goal: false })
}

impl Rig {
    /// The refusal of an account's call, if there is one.
    fn refusal_to(&mut self, account: u32, request: Request) -> Option<Refusal> {
        let call = self.call_in(by(account), request);
        let reply = self.reply(call);
        assert!(matches!(reply, Reply::Judged(_) | Reply::Ladder(Ok(_))), "{reply:?}");
        reply.refusal().cloned()
    }

    fn accept(&mut self, account: u32, request: Request) {
        assert_eq!(self.refusal_to(account, request), None);
    }
}
