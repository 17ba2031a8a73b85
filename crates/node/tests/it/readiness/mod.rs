//! When a node answers and builds: after a start, after a pause, and beside peers that hold it back.

mod building;
mod freshness;
mod lagging_builders;
mod lost_block;
mod old_tips;
mod partitions;
mod pruned_parents;
mod rushes;
mod snapshots;
mod sources;
mod standing;
mod starts;
mod true_chain;
mod waking;

use std::sync::Arc;
use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{Block, BlockDraft, ChainView, Script, SignedHeader, Tip, Tx};
use ferro_node::{BlockCall, Call, CallId, Reply, Settings};
use ferro_wire::blocks::{BlockMessage, BlockRequest, BlockResponse};
use ferro_wire::peers::PeerMessage;
use ferro_wire::{LinkId, Message, Purpose};

use crate::rig::{Rig, builder_key, contact, network};

/// Builders link to each other, and relays only as `links` say: each pair is a node and its `addnode`.
fn layout(builders: usize, relays: usize, links: &[(usize, usize)]) -> Vec<Settings> {
    let mut settings = network(builders, relays, 1_000_000, true);
    settings
        .iter_mut()
        .for_each(|node| (node.peers.outbound, node.peers.bootstrap) = (0, Vec::new()));
    links.iter().for_each(|(from, to)| settings[*from].peers.addnode.push(contact(*to)));
    settings
}

/// Leaves this node knowing the addresses of only these builders.
fn publish(settings: &mut Settings, builders: &[usize]) {
    Arc::make_mut(&mut settings.membership.network).published =
        builders.iter().map(|builder| contact(*builder)).collect();
}

fn scheduled(mut settings: Vec<Settings>, interval_s: u32) -> Vec<Settings> {
    settings.iter_mut().for_each(|node| node.params.block_interval_s = interval_s);
    settings
}

/// A network whose first builder has made this many blocks, which have had time to spread.
fn chain_of(settings: Vec<Settings>, blocks: u32) -> Rig {
    let mut rig = Rig::new(settings, 1);
    rig.to_strangers = Some(Vec::new());
    rig.run_s(5);
    rig.mine(0, blocks);
    rig.run_s(5);
    rig
}

fn payment(coin: u32, fee_sat: u64) -> Tx {
    TxBuilder::new([Utxo::genesis(coin)]).fee_sat(fee_sat).build()
}

fn tip(header: &SignedHeader) -> Message {
    let header = Box::new(header.clone());
    BlockMessage::Tip { header, pruned_height: 0, is_caught_up: true }.into()
}

fn generate(txs: Option<Vec<Tx>>) -> Call {
    Call::Block(BlockCall::Generate { payout: Script::faucet(), txs, submit: true })
}

impl Rig {
    fn run_s(&mut self, seconds: u64) {
        self.happens(seconds, |_| false);
    }

    /// Runs until `condition` holds after some input, or for this long.
    fn happens(&mut self, seconds: u64, mut condition: impl FnMut(&mut Self) -> bool) -> bool {
        let end = self.now + Duration::from_secs(seconds);
        while !condition(self) {
            if self.turn(end).is_none() {
                return false;
            }
        }
        true
    }

    fn height(&self, host: usize) -> u32 {
        self.node(host).chain().tip().height
    }

    /// The first height that a client would be given, unless the node gives none in this time.
    fn first_answer(&mut self, host: usize, seconds: u64) -> Option<u32> {
        self.happens(seconds, |rig| rig.node(host).why_no_reads().is_none())
            .then(|| self.height(host))
    }

    fn block_for(&mut self, order: CallId, seconds: u64) -> Option<Arc<Block>> {
        self.happens(seconds, |rig| rig.replies.iter().any(|reply| reply.0 == order));
        let at = self.replies.iter().position(|reply| reply.0 == order)?;
        match self.replies.remove(at) {
            Some((_, Reply::Block(Ok(block)))) => Some(block),
            other => panic!("{other:?}"),
        }
    }

    fn mine(&mut self, host: usize, blocks: u32) {
        for _ in 0..blocks {
            let order = self.call(host, generate(Some(Vec::new())));
            self.block_for(order, 30).expect("a block is made");
        }
    }

    fn restart(&mut self, host: usize) {
        self.kill(host, 0);
        self.start(host);
    }

    fn restart_emptied(&mut self, host: usize) {
        self.kill(host, 0);
        self.hosts[host].chain = Arc::default();
        self.start(host);
    }

    /// Blocks on `parent` that `builder` has signed, and that no node has. The last holds `txs`.
    fn branch(&self, builder: usize, mut parent: Tip, count: u32, txs: &[Tx]) -> Vec<Block> {
        let key = builder_key(builder, &self.hosts[builder].settings.params);
        let mut blocks = Vec::new();
        for at in 1..=count {
            let (unix_ms, payout) =
                (self.clock().unix_ms + 1_000 * u64::from(at), Script::faucet());
            let txs = if at == count { txs.to_vec() } else { Vec::new() };
            let draft = BlockDraft { parent, unix_ms, txs, fee_sat: 0, payout, extra_nonce: 7 };
            let block = draft.assemble(&key).unwrap();
            parent = Tip { hash: block.hash(), height: parent.height + 1, ..parent };
            blocks.push(block);
        }
        blocks
    }

    /// A stranger announces these tips, one after another.
    fn show(&mut self, host: usize, headers: impl IntoIterator<Item = SignedHeader>) -> LinkId {
        self.say_as_stranger(host, Purpose::Gossip, headers.into_iter().map(|header| tip(&header)))
    }

    /// Strangers serve these blocks, which hold nothing but their coinbases.
    fn serve_outlines(&mut self, blocks: &[Block]) {
        self.serve(|request| {
            let block =
                blocks.iter().find(|block| request == BlockRequest::Outline(block.hash()))?;
            Some(BlockResponse::Outline(block.outline().clone()))
        });
    }

    /// Strangers answer the requests for blocks that they have been sent, or leave them unanswered.
    fn serve(&mut self, mut answer: impl FnMut(BlockRequest) -> Option<BlockResponse>) {
        for ((host, link), message) in self.to_strangers.replace(Vec::new()).unwrap_or_default() {
            let reply: Option<Message> = match message {
                Message::Block(BlockMessage::Request(request)) => {
                    answer(request).map(|response| BlockMessage::Response(response).into())
                }
                Message::Peer(PeerMessage::Ping(nonce)) => Some(PeerMessage::Pong(nonce).into()),
                _ => None,
            };
            reply.map(|reply| self.say_on(host, link, reply));
        }
    }
}
