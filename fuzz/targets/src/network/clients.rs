//! The wallets' calls, and the checks on what they are told.

use ferro_chain::{ChainView, Script, Tx, Txid};
use ferro_linearize::FeeRate;
use ferro_node::{
    BlockCall, Call, CallId, FeeCap, Input, LadderSubmission, PackageState, PackageStatus, Reply,
    SavedReply, Submission,
};
use ferro_pool::MemberOutcome;

use super::World;
use crate::choices::Choices;

/// A record that the chain has settled may end this many blocks later.
const BLOCKS_TO_END: u32 = 24;

impl World {
    pub(super) fn call(&mut self, index: usize, choices: &mut Choices) {
        let kind = choices.below(16);
        let txs = self.wallet.package(choices);
        let txids: Vec<Txid> = txs.iter().map(Tx::txid).collect();
        let max_feerate = (kind % 8 == 7).then(|| match choices.byte() {
            0 => FeeCap::Default,
            sat => FeeCap::EachTx(FeeRate::new(sat.into(), 1)),
        });
        let call = match (kind, txids.last()) {
            (..9, _) => Call::Submit(Submission { txs, max_feerate, by_courier: kind != 8 }),
            (9..12, _) => {
                let parents: Vec<Tx> = txs.into_iter().take(kind - 9).collect();
                let children = self.wallet.rungs(&parents, choices);
                let deadline_height = choices.number() as u32;
                Call::Ladder(LadderSubmission {
                    parents,
                    children,
                    deadline_height,
                    rung_is_goal: false,
                })
            }
            (12, Some(txid)) => Call::PackageStatus(*txid),
            (13, Some(txid)) => {
                // Which package goes is the node's to say, and it may die before it has.
                let all: Vec<Txid> = self.wallet.txs.iter().map(Tx::txid).collect();
                self.hosts[index].release(&all);
                Call::Abandon(*txid)
            }
            (14, _) => Call::SetNetworkActive(choices.flag()),
            _ => Call::Test { txs, max_feerate },
        };
        let is_abandoning = self.hosts[index].calls.keys().any(|id| id.0 % 2 == 1);
        let is_promise = matches!(call, Call::Submit(_)) && !is_abandoning;
        self.send_call(index, call, if is_promise { txids } else { Vec::new() });
    }

    pub(super) fn call_about_blocks(&mut self, index: usize, choices: &mut Choices) {
        let generate = |txs, submit| BlockCall::Generate { payout: Script::faucet(), txs, submit };
        let block = choices.pick(&self.blocks).expect("there is the genesis block").clone();
        let call = match choices.below(12) {
            0 => BlockCall::Invalidate(block.hash()),
            1 | 2 => BlockCall::Submit(block.encode()),
            3..6 => generate(Some(self.wallet.package(choices)), !choices.flag()),
            6 if self.blocks.len() < 40 => {
                for _ in 0..choices.below(28) {
                    self.send_call(index, Call::Block(generate(None, true)), Vec::new());
                }
                return;
            }
            _ => generate(None, true),
        };
        self.send_call(index, Call::Block(call), Vec::new());
    }

    /// Checks the pool, and asks after every package that was acknowledged.
    pub(super) fn audit(&mut self, index: usize) {
        let node = &self.hosts[index].node;
        node.pool().assert_invariants(node.chain());
        assert!(node.pool().totals().vbytes <= node.pool().limits().ceiling_vbytes());
        for txid in self.hosts[index].promised.clone() {
            self.send_call(index, Call::PackageStatus(txid), vec![txid]);
        }
        for txid in self.wallet.txs.iter().rev().take(8).map(Tx::txid).collect::<Vec<_>>() {
            self.send_call(index, Call::PackageStatus(txid), Vec::new());
        }
    }

    pub(super) fn take_reply(&mut self, index: usize, id: CallId, reply: Reply) {
        let host = &mut self.hosts[index];
        let txids = host.calls.remove(&id).expect("a call has one reply");
        let is_payment = host.payments.remove(&id);
        match reply {
            // The wallet gets error -27 for this.
            Reply::Saved(SavedReply::Judged(Ok(it)))
                if is_payment && it.members[0].standing == MemberOutcome::Confirmed => {}
            Reply::Saved(SavedReply::Judged(Ok(_))) => host.promised.extend(txids),
            Reply::Block(Ok(block)) => self.blocks.push(block),
            Reply::PackageStatus(Some(status)) => self.check_status(index, &status),
            Reply::PackageStatus(None) => {
                let may_be_buried = host.node.chain().tip().height > BLOCKS_TO_END;
                assert!(txids.is_empty() || may_be_buried, "{txids:?} was acknowledged, and lost");
            }
            _ => {}
        }
    }

    fn check_status(&mut self, index: usize, status: &PackageStatus) {
        let node = &self.hosts[index].node;
        let txids = status.txids.iter();
        let open: Vec<_> =
            txids.filter(|txid| node.chain().confirmed_height(txid).is_none()).collect();
        let is_pooled = !open.is_empty() && open.iter().all(|txid| node.pool().contains(txid));
        assert_eq!(status.state == PackageState::Confirmed, open.is_empty(), "{status:?}");
        assert_eq!(status.state == PackageState::Pooled, is_pooled, "{status:?}");
        if status.state == PackageState::Waiting && status.refusal.is_none() {
            self.acceptable.insert((index, status.txids[0]));
        }
    }

    /// The id is odd if the call abandons a package.
    pub(super) fn send_call(&mut self, index: usize, call: Call, txids: Vec<Txid>) {
        self.calls_made += 1;
        let id = CallId(2 * self.calls_made + u64::from(matches!(call, Call::Abandon(_))));
        let is_payment = matches!(&call, Call::Submit(it) if !it.by_courier && it.txs.len() == 1);
        self.hosts[index].payments.extend(is_payment.then_some(id));
        self.hosts[index].calls.insert(id, txids);
        self.feed(index, Input::Call(id, self.caller.signed(call)));
    }
}
