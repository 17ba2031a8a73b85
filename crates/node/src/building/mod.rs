//! Changing the chain from this node: a builder's turns, and clients' calls about blocks.
//!
//! Each is an order. Orders are carried out one at a time, so each starts from the tip and the pool
//! that the one before it left.

mod api;
mod schedule;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{
    Block, BlockError, BlockHash, BuilderKey, ChainParams, ChainView, Checked, CheckedTxs, Draft,
    HeaderId, InvalidateError, Script,
};
use ferro_linearize::FeeRate;
use ferro_pool::{Template, TemplateDraft};
use ferro_relay::gossip::Heard;
use ferro_sync::readiness::PAUSE;
use ferro_wire::Moment;

use api::Source;
pub use api::{Assembled, Assembly, BlockCall, BlockRefusal};
use schedule::Schedule;

use crate::{CallId, Job, Node, Output, Reply};

/// A builder does not sign a client's block that is dated further ahead than this.
const MAX_FUTURE_S: u32 = 2 * 60 * 60;

/// How long a builder that has just started or woken waits for the best of every peer's pool. One peer
/// that never answers can delay one block by this much.
const WAIT_FOR_ALL: Duration = Duration::from_secs(2);
/// How long it waits for half of them. After ten seconds the next builder would step in.
const WAIT_FOR_HALF: Duration = Duration::from_secs(8);
/// Those waits run while no pool that is being read makes progress. This stops a peer whose pool has no end.
const LONGEST_REFILL: Duration = Duration::from_secs(30);
/// How often it looks meanwhile.
const REFILL_LOOK: Duration = Duration::from_millis(20);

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
    /// Present while the first order's template is being collected.
    draft: Option<TemplateDraft>,
}

/// A pool starts empty, and a block made from it would pass over rescues whose deadlines count blocks.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Refill {
    /// The wait begins when the node is ready, and will last for `least` in any case.
    Due {
        least: Duration,
    },
    /// The best of the peers' pools has been awaited since `began`, and is for `least` in any case.
    Waiting {
        began: Moment,
        least: Duration,
    },
    Over,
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
            draft: None,
        }
    }

    pub(crate) fn can_sign(&self) -> bool {
        self.key.is_some()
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
}

impl Node {
    /// Whether this node can sign blocks.
    pub fn is_builder(&self) -> bool {
        self.orders.can_sign()
    }

    /// A builder's position, and the height of the best block that it has or has begun.
    pub(crate) fn own_height(&self) -> Option<(u16, u32)> {
        let is_making = matches!(self.orders.stage, Stage::Assembling | Stage::Writing { .. });
        let height = self.chain.tree()[self.chain.best_block()].height() + u32::from(is_making);
        Some((self.orders.builder_index()?, height))
    }

    pub(crate) fn handle_block_call(&mut self, id: CallId, call: BlockCall) {
        // A node that has started is unready only for a while, and the order waits.
        if let Some(why) = self.why_not_ready().filter(|_| !self.has_started()) {
            return self.reply(id, Reply::NotReady(why));
        }
        self.orders.queue.push_back(Order { client: Some(id), call });
        self.follow();
    }

    /// Takes the orders as far as they can go, and says when the schedule next needs a look.
    /// `is_behind` means that peers have shown blocks which are still on their way.
    pub(crate) fn advance_orders(&mut self, is_behind: bool) -> Moment {
        let (is_behind, refill_at) = (is_behind || !self.is_ready(), self.await_refill());
        // A turn gives way to the orders, so it gets another look after each.
        let mut turn_at = self.take_turn(is_behind);
        while let Some(reply) = self.advance_first_order(is_behind) {
            self.finish_order(reply);
            turn_at = self.take_turn(is_behind);
        }
        if self.orders.draft.is_some() { Moment::START } else { refill_at.min(turn_at) }
    }

    pub(crate) fn handle_assembled(&mut self, assembled: Result<Box<Assembled>, BlockRefusal>) {
        let stage = std::mem::replace(&mut self.orders.stage, Stage::Waiting);
        if matches!(stage, Stage::Trying(tip) if tip != self.chain.tip_id()) {
            // The order starts again, from the new tip.
            return self.follow();
        }
        match assembled.and_then(|assembled| self.add_own_block(*assembled)) {
            Ok(None) => {}
            Ok(Some(block)) => self.finish_order(Reply::Block(Ok(block))),
            Err(refusal) => self.finish_order(Reply::Block(Err(refusal))),
        }
        self.follow();
    }

    /// Takes the news that the chain has the first order's block or ruling on its disk, or has dropped it.
    pub(crate) fn handle_decided(&mut self, is_written: bool) {
        let refused = |refusal| Reply::Block(Err(refusal));
        match std::mem::replace(&mut self.orders.stage, Stage::Waiting) {
            Stage::Writing { block, is_trusted } if is_written => {
                let Some(id) = self.chain.tree().find(&block.hash()) else {
                    return self.finish_order(refused(BlockError::InvalidParent.into()));
                };
                // One that was overtaken meanwhile is made again, from the new tip.
                if self.chain.best_block() == id || !self.orders.is_for_any_tip() {
                    self.orders.stage = Stage::Connecting { id, block, is_trusted, error: None };
                }
            }
            Stage::Writing { .. } => self.finish_order(refused(BlockRefusal::StorageFailed)),
            _ if is_written => self.orders.stage = Stage::Invalidating,
            _ => self.finish_order(Reply::Invalidated(Err(InvalidateError::StorageFailed))),
        }
    }

    /// Says when to look again at whether the pool has refilled.
    fn await_refill(&mut self) -> Moment {
        let now = self.clock.now;
        match self.orders.refill {
            _ if !self.is_builder() => {}
            Refill::Due { least } if self.is_ready() => {
                self.orders.refill = Refill::Waiting { began: now, least };
                self.gossip.ask_for_best_of_pools(now);
            }
            // Peers' pools mean little to a node that is behind their chain.
            Refill::Waiting { .. } | Refill::Over if !self.is_ready() => {
                self.orders.refill = Refill::Due { least: Duration::ZERO };
            }
            _ => {}
        }
        let Refill::Waiting { began, least } = self.orders.refill else { return Moment::NEVER };
        // While a peer is missing, those that have answered may be cut off, or have just started too.
        let (heard, progress_at) = self.gossip.best_of_pools(&self.pool, now);
        let ends_at = match heard {
            Heard::All if !self.peers.is_missing_peers() => began + least,
            Heard::All => began + WAIT_FOR_ALL,
            Heard::Half => began.max(progress_at) + WAIT_FOR_ALL,
            Heard::Few => began.max(progress_at) + WAIT_FOR_HALF,
        };
        if now < ends_at.min(began + LONGEST_REFILL) {
            return now + REFILL_LOOK;
        }
        self.orders.refill = Refill::Over;
        Moment::NEVER
    }

    fn take_turn(&mut self, is_behind: bool) -> Moment {
        let Some(schedule) = &mut self.orders.schedule else { return Moment::NEVER };
        let (best, unix_ms) = (&self.chain.tree()[self.chain.best_block()], self.clock.unix_ms);
        schedule.observe(best.height(), best.header().header().time, unix_ms);
        if schedule.wait(unix_ms).is_zero() {
            // Whatever is in the way will bring us back here when it ends.
            let is_busy = self.orders.refill != Refill::Over || !self.orders.queue.is_empty();
            if is_behind || is_busy || !self.chain.is_settled() {
                return Moment::NEVER;
            }
            schedule.fill(unix_ms);
            let call = BlockCall::Generate { payout: Script::faucet(), txs: None, submit: true };
            self.orders.queue.push_back(Order { client: None, call });
        }
        self.clock.now + schedule.wait(unix_ms)
    }

    /// Returns the first order's reply, once it has one.
    fn advance_first_order(&mut self, is_behind: bool) -> Option<Reply> {
        let chain = &self.chain;
        let is_over = chain.is_settled() && (chain.is_saved() || chain.is_store_failing());
        match &self.orders.stage {
            Stage::Waiting => self.start_first_order(is_behind),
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

    fn start_first_order(&mut self, is_behind: bool) -> Option<Reply> {
        let draft = self.orders.draft.take();
        if !self.is_ready() && !self.chain.is_stuck() && !self.chain.is_store_failing() {
            return None;
        }
        let source = match &mut self.orders.queue.front_mut()?.call {
            BlockCall::Invalidate(hash) => {
                if let Err(error) = self.chain.rule_out(hash) {
                    return Some(Reply::Invalidated(Err(error)));
                }
                self.orders.stage = Stage::WritingRuling;
                return None;
            }
            _ if self.orders.key.is_none() => {
                return Some(Reply::Block(Err(BlockRefusal::NotABuilder)));
            }
            _ if self.chain.is_store_failing() => {
                return Some(Reply::Block(Err(BlockRefusal::StorageFailed)));
            }
            BlockCall::Submit(bytes) => Source::Bytes(std::mem::take(bytes)),
            BlockCall::Generate { .. } if is_behind || !self.chain.is_settled() => return None,
            BlockCall::Generate { txs: None, .. } if self.orders.refill != Refill::Over => {
                return None;
            }
            BlockCall::Generate { payout, txs, .. } => {
                let (payout, txs) = (payout.clone(), txs.clone());
                let template = match txs {
                    Some(txs) => Template { txs, ..Template::default() },
                    None => self.advance_template(draft.unwrap_or_default())?,
                };
                Source::Draft(self.block_of(template, payout))
            }
        };
        let key = self.orders.key.clone()?;
        let is_tried =
            matches!(self.orders.queue[0].call, BlockCall::Generate { submit: false, .. });
        let price = match self.orders.queue[0].call {
            BlockCall::Generate { txs: None, .. } => self.pool.first_left_out(),
            _ => FeeRate::new(0, 1),
        };
        let assembly = Assembly { source, key, price, trial: is_tried.then(|| self.chain.trial()) };
        self.outputs.push_back(Output::Job(Job::Assemble(Box::new(assembly))));
        self.orders.stage =
            if is_tried { Stage::Trying(self.chain.tip_id()) } else { Stage::Assembling };
        None
    }

    fn advance_template(&mut self, mut draft: TemplateDraft) -> Option<Template> {
        let template =
            self.pool.advance_template(&mut draft, self.chain.params().template_vbytes());
        self.orders.draft = template.is_none().then_some(draft);
        template
    }

    fn block_of(&mut self, Template { txs, fee_sat, .. }: Template, payout: Script) -> Draft {
        self.orders.extra_nonce = self.orders.extra_nonce.wrapping_add(1);
        let (unix_ms, extra_nonce) = (self.clock.unix_ms, self.orders.extra_nonce);
        Draft { parent: self.chain.tip(), unix_ms, txs, fee_sat, payout, extra_nonce }
    }

    /// Returns the block if that is all that the order wanted.
    fn add_own_block(
        &mut self,
        Assembled { block, preview, ids }: Assembled,
    ) -> Result<Option<Arc<Block>>, BlockRefusal> {
        let Some(order) = self.orders.queue.front() else { return Ok(None) };
        let tree = self.chain.tree();
        let is_overtaken =
            block.header().parent() != tree[self.chain.best_block()].hash() || !self.is_ready();
        let is_trusted = match &order.call {
            BlockCall::Generate { submit: false, .. } => return Ok(Some(block)),
            BlockCall::Generate { .. } if is_overtaken && order.client.is_none() => {
                return Err(BlockRefusal::Inconclusive);
            }
            // The order starts again, from the new tip.
            BlockCall::Generate { .. } if is_overtaken => return Ok(None),
            BlockCall::Generate { txs, .. } => txs.is_none(),
            BlockCall::Submit(_) | BlockCall::Invalidate(_) => {
                self.check_submitted(&block)?;
                false
            }
        };
        // Others take their pools' word for much of a block, so its builder checks all that again.
        let known = if is_trusted { Checked::Witnesses } else { Checked::Nothing };
        let txs = vec![known; block.txs().len()].into();
        self.chain.add_own_block(block.clone(), CheckedTxs { pool_tip: None, txs })?;
        self.blocks.add_own_preview(preview, ids, self.clock.now);
        self.orders.stage = Stage::Writing { block, is_trusted };
        Ok(None)
    }

    fn check_submitted(&self, block: &Block) -> Result<(), BlockRefusal> {
        let tree = self.chain.tree();
        // Another builder's clock can have taken the chain's time beyond ours.
        let parent = tree.find(&block.header().parent());
        let earliest_s = parent.map_or(0, |id| tree[id].median_time().saturating_add(1));
        let latest_s = self.clock.unix_s().saturating_add(MAX_FUTURE_S).max(earliest_s);
        match tree.find(&block.hash()).map(|id| &tree[id]) {
            Some(known) if known.is_invalid() => Err(BlockRefusal::DuplicateInvalid),
            Some(known) if known.tx_count() > 0 => Err(BlockRefusal::Duplicate),
            _ if block.header().header().time > latest_s => Err(BlockError::TimeTooNew.into()),
            _ => Ok(()),
        }
    }

    fn finish_order(&mut self, reply: Reply) {
        self.orders.stage = Stage::Waiting;
        match (self.orders.queue.pop_front().and_then(|order| order.client), reply) {
            (Some(id), reply) => self.reply(id, reply),
            (None, Reply::Block(Err(refusal))) => tracing::warn!(%refusal, "lost a turn"),
            (None, _) => {}
        }
    }
}
