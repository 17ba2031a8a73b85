//! Changing the chain from this node: a builder's turns, and clients' calls about blocks.
//!
//! Each is an order. Orders are carried out one at a time, so each starts from the tip and the pool
//! that the one before it left.

mod api;
mod refill;
mod schedule;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{
    Block, BlockDraft, BlockError, BlockHash, BuilderKey, Chain, ChainParams, ChainView, Checked,
    CheckedTxs, HeaderId, InvalidateError, Script,
};
use ferro_linearize::FeeRate;
use ferro_pool::{Pool, Template, TemplateDraft};
use ferro_relay::gossip::Gossip;
use ferro_relay::peers::Peers;
use ferro_sync::blocks::Blocks;
use ferro_sync::readiness::PAUSE;
use ferro_wire::courier::BuilderSet;
use ferro_wire::{Clock, Moment};

use api::Source;
pub use api::{Assembled, Assembly, BlockCall, BlockRefusal};
use refill::{Filling, Refill};
use schedule::Schedule;

use crate::{CallId, Job, Output, Reply};

/// A builder does not sign a client's block that is dated further ahead than this.
const MAX_FUTURE_S: u32 = 2 * 60 * 60;

/// The rest of the node, as far as an order needs it.
pub(crate) struct Context<'a> {
    pub clock: Clock,
    pub is_ready: bool,
    /// The other builders that are heard to follow this node's branch.
    pub followers: BuilderSet,
    pub pool: &'a Pool,
    pub peers: &'a Peers,
    pub chain: &'a mut Chain,
    pub blocks: &'a mut Blocks,
    pub gossip: &'a mut Gossip,
    pub outputs: &'a mut VecDeque<Output>,
}

/// The orders, and what a builder needs to fill them.
pub(crate) struct Orders {
    key: Option<BuilderKey>,
    schedule: Option<Schedule>,
    extra_nonce: u64,
    /// The first is being carried out. Each but a builder's own has a client waiting on it, so
    /// the limit on clients bounds the queue.
    queue: VecDeque<Order>,
    stage: Stage,
    refill: Refill,
    filling: Filling,
    /// Present while the first order's template is being collected.
    draft: Option<TemplateDraft>,
}

struct Order {
    /// `None` for a builder's own turn.
    client: Option<CallId>,
    call: BlockCall,
}

/// How far the first order has come.
enum Stage {
    Waiting,
    Assembling,
    /// A block that is only to be returned is being assembled, and validated on this tip.
    Trying(HeaderId),
    /// Nobody sees a block before it is on the disk, or a restart could lose what others build on.
    Writing {
        block: Arc<Block>,
        is_trusted: bool,
    },
    Connecting {
        id: HeaderId,
        block: Arc<Block>,
        is_trusted: bool,
        error: Option<BlockError>,
    },
    WritingRuling,
    Invalidating,
}

impl Orders {
    pub(crate) fn new(secret: Option<[u8; 32]>, params: &ChainParams, seed: u64) -> Self {
        let key = secret.and_then(|secret| BuilderKey::new(&secret, params));
        Self {
            schedule: key.as_ref().and_then(|key| Schedule::new(params, key.index())),
            key,
            extra_nonce: seed,
            queue: VecDeque::new(),
            stage: Stage::Waiting,
            refill: Refill::Due { least: Duration::ZERO },
            filling: Filling::Best,
            draft: None,
        }
    }

    pub(crate) fn can_sign(&self) -> bool {
        self.key.is_some()
    }

    pub(crate) fn takes_turns(&self) -> bool {
        self.schedule.is_some()
    }

    pub(crate) fn key(&self) -> Option<&BuilderKey> {
        self.key.as_ref()
    }

    pub(crate) fn builder_index(&self) -> Option<u16> {
        self.key.as_ref().map(BuilderKey::index)
    }

    /// The pool is as stale as a new one. Peers that have given the node up need time to dial again.
    pub(crate) fn handle_pause(&mut self) {
        self.refill = Refill::Due { least: PAUSE };
    }

    /// Whether the chain holds a block that a client filled, and that may yet prove invalid.
    pub(crate) fn has_untrusted_block(&self) -> bool {
        matches!(self.stage, Stage::Connecting { is_trusted: false, .. })
    }

    /// Whether the first order is a client's, for a block on whatever is the tip.
    fn is_for_any_tip(&self) -> bool {
        matches!(
            self.queue.front(),
            Some(Order { client: Some(_), call: BlockCall::Generate { .. } })
        )
    }

    pub(crate) fn note_invalid(&mut self, hash: BlockHash, found: BlockError) {
        if let Stage::Connecting { block, error, .. } = &mut self.stage
            && block.hash() == hash
        {
            *error = Some(found);
        }
    }

    /// Queues a client's order.
    pub(crate) fn push(&mut self, id: CallId, call: BlockCall) {
        self.queue.push_back(Order { client: Some(id), call });
    }

    /// A builder's position, and the height of the best block that it has or has begun.
    pub(crate) fn own_height(&self, chain: &Chain) -> Option<(u16, u32)> {
        let is_making = matches!(self.stage, Stage::Assembling | Stage::Writing { .. });
        let height = chain.tree()[chain.best_block()].height() + u32::from(is_making);
        Some((self.builder_index()?, height))
    }

    /// Takes the orders as far as they can go, and says when the schedule next needs a look.
    /// `is_behind` means that peers have shown blocks which are still on their way.
    pub(crate) fn advance(&mut self, is_behind: bool, cx: &mut Context<'_>) -> Moment {
        let (is_behind, refill_at) = (is_behind || !cx.is_ready, self.await_refill(cx));
        // A turn gives way to the orders, so it gets another look after each.
        let mut turn_at = self.take_turn(is_behind, cx);
        while let Some(reply) = self.advance_first_order(is_behind, cx) {
            self.finish_order(reply, cx);
            turn_at = self.take_turn(is_behind, cx);
        }
        if self.draft.is_some() { Moment::START } else { refill_at.min(turn_at) }
    }

    pub(crate) fn handle_assembled(
        &mut self,
        assembled: Result<Box<Assembled>, BlockRefusal>,
        cx: &mut Context<'_>,
    ) {
        let stage = std::mem::replace(&mut self.stage, Stage::Waiting);
        if matches!(stage, Stage::Trying(tip) if tip != cx.chain.tip_id()) {
            // The order starts again, from the new tip.
            return;
        }
        match assembled.and_then(|assembled| self.add_own_block(*assembled, cx)) {
            Ok(None) => {}
            Ok(Some(block)) => self.finish_order(Reply::Block(Ok(block)), cx),
            Err(refusal) => self.finish_order(Reply::Block(Err(refusal)), cx),
        }
    }

    /// Takes the news that the chain has the first order's block or ruling on its disk, or has dropped it.
    pub(crate) fn handle_decided(&mut self, is_written: bool, cx: &mut Context<'_>) {
        let refused = |refusal| Reply::Block(Err(refusal));
        match std::mem::replace(&mut self.stage, Stage::Waiting) {
            Stage::Writing { block, is_trusted } if is_written => {
                let Some(id) = cx.chain.tree().find(&block.hash()) else {
                    return self.finish_order(refused(BlockError::InvalidParent.into()), cx);
                };
                // One that was overtaken meanwhile is made again, from the new tip.
                if cx.chain.best_block() == id || !self.is_for_any_tip() {
                    self.stage = Stage::Connecting { id, block, is_trusted, error: None };
                }
            }
            Stage::Writing { .. } => self.finish_order(refused(BlockRefusal::StorageFailed), cx),
            _ if is_written => self.stage = Stage::Invalidating,
            _ => self.finish_order(Reply::Invalidated(Err(InvalidateError::StorageFailed)), cx),
        }
    }

    fn take_turn(&mut self, is_behind: bool, cx: &Context<'_>) -> Moment {
        let Some(schedule) = &mut self.schedule else { return Moment::NEVER };
        let (best, unix_ms) = (&cx.chain.tree()[cx.chain.best_block()], cx.clock.unix_ms);
        schedule.observe(best.height(), best.header().header().time, unix_ms);
        schedule.set_present(cx.followers);
        if schedule.wait(unix_ms).is_zero() {
            // Whatever is in the way will bring us back here when it ends.
            let is_busy = self.refill != Refill::Over || !self.queue.is_empty();
            if is_behind || is_busy || !cx.chain.is_settled() {
                return Moment::NEVER;
            }
            schedule.fill(unix_ms);
            let call = BlockCall::Generate { payout: Script::faucet(), txs: None, submit: true };
            self.queue.push_back(Order { client: None, call });
        }
        cx.clock.now + schedule.wait(unix_ms)
    }

    /// Returns the first order's reply, once it has one.
    fn advance_first_order(&mut self, is_behind: bool, cx: &mut Context<'_>) -> Option<Reply> {
        let chain = &*cx.chain;
        let is_over = chain.is_settled() && (chain.is_saved() || chain.is_store_failing());
        match &self.stage {
            Stage::Waiting => self.start_first_order(is_behind, cx),
            Stage::Assembling | Stage::Trying(_) | Stage::Writing { .. } | Stage::WritingRuling => {
                None
            }
            Stage::Connecting { .. } | Stage::Invalidating if !is_over && !chain.is_stuck() => None,
            Stage::Connecting { id, block, error, .. } => Some(Reply::Block(match error {
                Some(error) => Err(error.clone().into()),
                None if chain.tree()[*id].is_invalid() => Err(BlockError::InvalidParent.into()),
                None if chain.is_active(*id) => Ok(block.clone()),
                None if is_over => Err(BlockRefusal::Inconclusive),
                None => Err(BlockRefusal::StorageFailed),
            })),
            Stage::Invalidating if is_over => Some(Reply::Invalidated(Ok(()))),
            Stage::Invalidating => Some(Reply::Invalidated(Err(InvalidateError::StorageFailed))),
        }
    }

    fn start_first_order(&mut self, is_behind: bool, cx: &mut Context<'_>) -> Option<Reply> {
        let draft = self.draft.take();
        if !cx.is_ready && !cx.chain.is_stuck() && !cx.chain.is_store_failing() {
            return None;
        }
        let source = match &mut self.queue.front_mut()?.call {
            BlockCall::Invalidate(hash) => {
                if let Err(error) = cx.chain.rule_out(hash) {
                    return Some(Reply::Invalidated(Err(error)));
                }
                self.stage = Stage::WritingRuling;
                return None;
            }
            _ if self.key.is_none() => {
                return Some(Reply::Block(Err(BlockRefusal::NotABuilder)));
            }
            _ if cx.chain.is_store_failing() => {
                return Some(Reply::Block(Err(BlockRefusal::StorageFailed)));
            }
            BlockCall::Submit(bytes) => Source::Bytes(std::mem::take(bytes)),
            BlockCall::Generate { .. } if is_behind || !cx.chain.is_settled() => return None,
            BlockCall::Generate { txs: None, .. } if self.refill != Refill::Over => {
                return None;
            }
            BlockCall::Generate { payout, txs, .. } => {
                let (payout, txs) = (payout.clone(), txs.clone());
                let template = match txs {
                    Some(txs) => Template { txs, ..Template::default() },
                    None => self.advance_template(draft.unwrap_or_default(), cx)?,
                };
                Source::Draft(self.block_of(template, payout, cx))
            }
        };
        let key = self.key.clone()?;
        let is_tried = matches!(self.queue[0].call, BlockCall::Generate { submit: false, .. });
        let price = match self.queue[0].call {
            BlockCall::Generate { txs: None, .. } => cx.pool.first_left_out(),
            _ => FeeRate::new(0, 1),
        };
        let assembly = Assembly { source, key, price, trial: is_tried.then(|| cx.chain.trial()) };
        cx.outputs.push_back(Output::Job(Job::Assemble(Box::new(assembly))));
        self.stage = if is_tried { Stage::Trying(cx.chain.tip_id()) } else { Stage::Assembling };
        None
    }

    fn advance_template(&mut self, mut draft: TemplateDraft, cx: &Context<'_>) -> Option<Template> {
        let template = cx.pool.advance_template(&mut draft, cx.chain.params().template_vbytes());
        self.draft = template.is_none().then_some(draft);
        template
    }

    fn block_of(
        &mut self,
        Template { txs, fee_sat, .. }: Template,
        payout: Script,
        cx: &Context<'_>,
    ) -> BlockDraft {
        self.extra_nonce = self.extra_nonce.wrapping_add(1);
        let (unix_ms, extra_nonce) = (cx.clock.unix_ms, self.extra_nonce);
        BlockDraft { parent: cx.chain.tip(), unix_ms, txs, fee_sat, payout, extra_nonce }
    }

    /// Returns the block if that is all that the order wanted.
    fn add_own_block(
        &mut self,
        Assembled { block, preview, ids }: Assembled,
        cx: &mut Context<'_>,
    ) -> Result<Option<Arc<Block>>, BlockRefusal> {
        let Some(order) = self.queue.front() else { return Ok(None) };
        let tree = cx.chain.tree();
        let is_overtaken =
            block.header().parent() != tree[cx.chain.best_block()].hash() || !cx.is_ready;
        let is_trusted = match &order.call {
            BlockCall::Generate { submit: false, .. } => return Ok(Some(block)),
            BlockCall::Generate { .. } if is_overtaken && order.client.is_none() => {
                return Err(BlockRefusal::Inconclusive);
            }
            // The order starts again, from the new tip.
            BlockCall::Generate { .. } if is_overtaken => return Ok(None),
            BlockCall::Generate { txs, .. } => txs.is_none(),
            BlockCall::Submit(_) | BlockCall::Invalidate(_) => {
                check_submitted(&block, cx)?;
                false
            }
        };
        // Others take their pools' word for much of a block, so its builder checks all that again.
        let known = if is_trusted { Checked::Witnesses } else { Checked::Nothing };
        let txs = vec![known; block.txs().len()].into();
        cx.chain.add_own_block(block.clone(), CheckedTxs { pool_tip: None, txs })?;
        cx.blocks.add_own_preview(preview, ids, cx.clock.now);
        self.stage = Stage::Writing { block, is_trusted };
        Ok(None)
    }

    fn finish_order(&mut self, reply: Reply, cx: &mut Context<'_>) {
        self.stage = Stage::Waiting;
        match (self.queue.pop_front().and_then(|order| order.client), reply) {
            (Some(id), reply) => cx.outputs.push_back(Output::Reply(id, reply)),
            (None, Reply::Block(Err(refusal))) => tracing::warn!(%refusal, "lost a turn"),
            (None, _) => {}
        }
    }
}

fn check_submitted(block: &Block, cx: &Context<'_>) -> Result<(), BlockRefusal> {
    let tree = cx.chain.tree();
    // Another builder's clock can have taken the chain's time beyond ours.
    let parent = tree.find(&block.header().parent());
    let earliest_s = parent.map_or(0, |id| tree[id].median_time().saturating_add(1));
    let latest_s = cx.clock.unix_s().saturating_add(MAX_FUTURE_S).max(earliest_s);
    match tree.find(&block.hash()).map(|id| &tree[id]) {
        Some(known) if known.is_invalid() => Err(BlockRefusal::DuplicateInvalid),
        Some(known) if known.tx_count() > 0 => Err(BlockRefusal::Duplicate),
        _ if block.header().header().time > latest_s => Err(BlockError::TimeTooNew.into()),
        _ => Ok(()),
    }
}
