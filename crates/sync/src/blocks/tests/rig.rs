//! A few nodes that speak only the block protocol, over links with a delay, in virtual time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{
    Block, BlockDraft, BuilderKey, Chain, ChainParams, ChainView, Checked, Coin, MemoryStore,
    Script, SpendError, StandInVerifier, Tx, Verifier,
};
use ferro_linearize::FeeRate;
use ferro_relay::{CloseReason, Direction, LinkAction, Outbox, Peer};
use ferro_wire::blocks::{BlockMessage, Preview, ShortId};
use ferro_wire::{LinkId, MAX_MESSAGE_BYTES, Message, Moment, NodeId, Purpose};

use crate::blocks::{Blocks, Context};

const SECRET: [u8; 32] = [7; 32];
pub const ONE_WAY: Duration = Duration::from_millis(50);

/// Changes or drops what a node sends.
type Tamper = Box<dyn FnMut(BlockMessage) -> Option<BlockMessage>>;

#[derive(Default)]
pub struct CountingVerifier {
    rules: StandInVerifier,
    pub verified_txs: AtomicUsize,
}

impl Verifier for CountingVerifier {
    fn verify(&self, tx: &Tx, spent: &[Coin]) -> Result<(), SpendError> {
        self.verified_txs.fetch_add(1, Ordering::Relaxed);
        self.rules.verify(tx, spent)
    }
}

pub struct Node {
    pub chain: Chain,
    pub verifier: Arc<CountingVerifier>,
    pub blocks: Blocks,
    pub pool: Vec<Tx>,
    /// While this is set, its pool has no list to give. And how many it has given.
    pub is_listing: bool,
    pub listings: usize,
    pub received_bytes: usize,
    pub sent_bytes: usize,
    pub tamper: Tamper,
    /// How much later than usual its messages arrive.
    pub lag: Duration,
    /// Whether its peers take it for a builder.
    pub is_builder: bool,
    outbox: Outbox,
}

pub struct Net {
    pub nodes: Vec<Node>,
    pub now: Moment,
    /// Who ended a link to whom, and why.
    pub closed: Vec<(usize, usize, CloseReason)>,
    pub key: BuilderKey,
    /// Both ends call a link by its index here.
    links: Vec<Option<[usize; 2]>>,
    in_flight: BTreeMap<(Moment, u64), (usize, LinkId, Vec<u8>)>,
    sent: u64,
}

impl Net {
    pub fn new(count: usize) -> Self {
        let mut nodes: Vec<Node> = (0..count).map(|_| Node::new(None)).collect();
        for (seed, node) in (1..).zip(&mut nodes) {
            node.blocks = Blocks::new(&node.chain, false, seed);
        }
        let key = BuilderKey::new(&SECRET, nodes[0].chain.params()).unwrap();
        let (closed, links, in_flight) = Default::default();
        Self { nodes, now: Moment::START, closed, key, links, in_flight, sent: 0 }
    }

    pub fn link(&mut self, from: usize, to: usize) {
        let link = LinkId(self.links.len() as u64);
        self.links.push(Some([from, to]));
        for (node, direction) in [(from, Direction::Outbound), (to, Direction::Inbound)] {
            let (id, address) = (NodeId([0; 32]), ([127, 0, 0, 1], 1).into());
            let peer = Peer {
                link,
                id,
                address,
                direction,
                purpose: Purpose::Gossip,
                is_builder: self.nodes[from + to - node].is_builder,
            };
            self.drive(node, |blocks, context| blocks.handle_peer_up(&peer, context));
        }
    }

    pub fn cut(&mut self, link: u64) {
        for end in self.links[link as usize].take().into_iter().flatten() {
            self.drive(end, |blocks, context| blocks.handle_peer_down(LinkId(link), context));
        }
    }

    pub fn draft(&mut self, node: usize, txs: Vec<Tx>) -> BlockDraft {
        self.sent += 1;
        let (parent, payout) = (self.nodes[node].chain.tip(), Script::faucet());
        BlockDraft {
            parent,
            unix_ms: 1_800_000_000_000,
            txs,
            fee_sat: 0,
            payout,
            extra_nonce: self.sent,
        }
    }

    /// Makes a block on the first node's tip, and gives it to all of `nodes`.
    pub fn mine(&mut self, nodes: &[usize], txs: Vec<Tx>) -> Arc<Block> {
        let block = Arc::new(self.draft(nodes[0], txs).assemble(&self.key).unwrap());
        for node in nodes {
            self.nodes[*node].chain.add_block(block.clone(), Default::default()).unwrap();
            self.drive(*node, Blocks::advance);
        }
        block
    }

    /// Has a node make a block as a builder does, with a preview of the ids as `bend` leaves them.
    pub fn publish(&mut self, node: usize, txs: Vec<Tx>, bend: impl FnOnce(&mut [ShortId])) {
        let block = self.draft(node, txs).assemble(&self.key).unwrap();
        let mut ids = Preview::ids_of(&block);
        bend(Arc::make_mut(&mut ids));
        self.nodes[node].blocks.add_own_preview(
            Preview::sign(&block, &ids, FeeRate::new(0, 1), &self.key),
            ids,
            self.now,
        );
        self.nodes[node].chain.add_block(block.into(), Default::default()).unwrap();
        self.drive(node, Blocks::advance);
    }

    pub fn send(&mut self, from: usize, link: u64, message: BlockMessage) {
        self.drive(from, |_, context| context.outbox.send(LinkId(link), message));
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        loop {
            let timers = self.nodes.iter().map(|node| node.blocks.poll_timeout());
            let (wake_at, sleeper) = timers.zip(0..).min().unwrap();
            let arrives_at = self.in_flight.keys().next().map_or(Moment::NEVER, |key| key.0);
            self.now = wake_at.min(arrives_at).clamp(self.now, end);
            if self.now == end {
                return;
            } else if wake_at < arrives_at {
                self.drive(sleeper, Blocks::advance);
            } else if let Some((_, (node, link, bytes))) = self.in_flight.pop_first() {
                self.nodes[node].received_bytes += bytes.len();
                let Ok(Message::Block(message)) = Message::decode(&bytes) else {
                    panic!("undecodable")
                };
                self.drive(node, |blocks, context| blocks.handle_message(link, message, context));
            }
        }
    }

    pub fn height(&self, node: usize) -> u32 {
        self.nodes[node].chain.tip().height
    }

    pub fn is_behind(&self, node: usize) -> bool {
        let Node { blocks, chain, .. } = &self.nodes[node];
        blocks.awaits_blocks_until(chain, self.now).is_some()
    }

    pub fn drive(&mut self, index: usize, input: impl FnOnce(&mut Blocks, &mut Context<'_>)) {
        self.nodes[index].handle(self.now, input);
        self.carry_out(index);
    }

    fn carry_out(&mut self, index: usize) {
        while let Some(action) = self.nodes[index].outbox.poll() {
            let (LinkAction::Send { link, .. } | LinkAction::Close { link, .. }) = action else {
                continue;
            };
            let Some(ends) = self.links[link.0 as usize] else { continue };
            let other = ends[0] + ends[1] - index;
            if let LinkAction::Close { reason, .. } = action {
                self.closed.push((index, other, reason));
                self.cut(link.0);
            } else if let LinkAction::Send { message: Message::Block(message), .. } = action
                && let Some(message) = (self.nodes[index].tamper)(message)
            {
                let mut bytes = Vec::new();
                Message::Block(message).encode(&mut bytes);
                assert!(bytes.len() <= MAX_MESSAGE_BYTES);
                self.sent += 1;
                self.nodes[index].sent_bytes += bytes.len();
                let arrives_at = self.now + ONE_WAY + self.nodes[index].lag;
                self.in_flight.insert((arrives_at, self.sent), (other, link, bytes));
            }
        }
    }
}

impl Node {
    pub fn new(keep_blocks: Option<u32>) -> Self {
        let builders = [BuilderKey::public_key(&SECRET)].into();
        let params = ChainParams {
            builders,
            block_vbytes: 3_000_000,
            block_interval_s: 0,
            ..ChainParams::default()
        };
        let store = Arc::new(MemoryStore::default());
        let verifier = Arc::new(CountingVerifier::default());
        let chain = Chain::open(
            params,
            store,
            verifier.clone(),
            ferro_chain::Retention { blocks: keep_blocks, bytes: None },
        )
        .unwrap();
        Self {
            blocks: Blocks::new(&chain, false, 1),
            chain,
            verifier,
            pool: Vec::new(),
            is_listing: false,
            listings: 0,
            received_bytes: 0,
            sent_bytes: 0,
            tamper: Box::new(Some),
            lag: Duration::ZERO,
            is_builder: false,
            outbox: Outbox::default(),
        }
    }

    fn handle(&mut self, now: Moment, input: impl FnOnce(&mut Blocks, &mut Context<'_>)) {
        let Self { chain, blocks, pool, outbox, is_listing, listings, .. } = self;
        let context = &mut Context { chain, pooled_txs: pool.len(), outbox, now };
        input(blocks, context);
        loop {
            blocks.announce(context.chain.best_block(), context);
            let pooled = |_| {
                *listings += usize::from(!*is_listing);
                (!*is_listing)
                    .then(|| pool.iter().map(|tx| (tx.clone(), Checked::Witnesses)).collect())
            };
            if let Some(job) = blocks.poll_job(context.chain, pooled) {
                blocks.finish(job.run(), context);
            } else if let Some(job) = context.chain.poll_job() {
                context.chain.finish_and_move(job.run());
                blocks.advance(context);
            } else {
                return;
            }
        }
    }
}

/// One payment from each of these genesis coins.
pub fn payments(coins: std::ops::Range<u32>) -> Vec<Tx> {
    coins.map(|coin| TxBuilder::new([Utxo::genesis(coin)]).fee_sat(500).build()).collect()
}

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}
