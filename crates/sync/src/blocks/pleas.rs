//! Passing a stuck builder's request along a row of pruned relays, until one has a peer with the blocks.
//!
//! The builder signs a [`Plea`], so no stranger can make relays fetch their chain again. Each node hands it to one
//! peer: the first that showed its tip, which leads back to that block's builder. A plea is taken only once, so
//! it cannot go round a circle. The blocks come back by an [errand](super::errand) at each relay.

use std::cmp::Reverse;
use std::time::Duration;

use ferro_chain::{BuilderKey, Chain, ChainView, HeaderId, Plea};
use ferro_relay::Budget;
use ferro_wire::blocks::BlockMessage;
use ferro_wire::{LinkId, Moment};

use super::errand::GIVE_UP_AFTER;
use super::neighbour::Neighbour;
use super::{Blocks, Context, Misbehaviour};

/// The least time between a builder's pleas, and after which it repeats one that has brought nothing.
const GAP: Duration = Duration::from_secs(1);
const REPEAT_AFTER: Duration = Duration::from_secs(20);
/// The rate and burst of one builder's pleas that are looked at. It stops a flood of signatures to check.
const PLEAS: (u64, u64) = (2, 8);
/// How long the last plea is remembered. One that is so much older than our chain is a replay.
const REMEMBERED: Duration = Duration::from_secs(600);
/// How long the blocks are fetched and held after the last plea. Full ones take minutes along a row, and the
/// builder asks other peers meanwhile.
const AWAITED: Duration = Duration::from_secs(300);
/// Each byte that the asker takes pays for this many that were fetched. An honest one may need only short ids.
const LEVERAGE: u64 = 64;

/// What is known of one builder's pleas, be it this node.
pub(super) struct Trail {
    /// The link that the last came by, unless it is our own.
    from: Option<LinkId>,
    pub(super) base: HeaderId,
    unix_ms: u64,
    came_at: Moment,
    allowance: Budget,
    /// The peers that have been given a plea, ending with the present one.
    tried: Vec<LinkId>,
    /// What has been fetched and not paid for, and until when that stops more from being fetched. The pause
    /// doubles, or a builder could have every relay fetch the whole chain for a few signatures.
    owed_bytes: u64,
    owes_until: Moment,
    pause: Duration,
    /// When it may next have a turn, after it has kept another builder waiting.
    pub(super) rests_until: Moment,
}

impl Trail {
    fn new(base: HeaderId, now: Moment) -> Self {
        Self {
            from: None,
            base,
            unix_ms: 0,
            came_at: now,
            allowance: Budget::new(PLEAS.0, PLEAS.1, now),
            tried: Vec::new(),
            owed_bytes: 0,
            owes_until: Moment::START,
            pause: GIVE_UP_AFTER,
            rests_until: Moment::START,
        }
    }

    /// The link on which the blocks are still awaited.
    pub(super) fn asker(&self, now: Moment) -> Option<LinkId> {
        self.from.filter(|_| now < self.came_at + AWAITED)
    }

    /// Whether the builder is still pleading to us.
    pub(super) fn is_fresh(&self, now: Moment) -> bool {
        now < self.came_at + GIVE_UP_AFTER
    }

    /// When more blocks may be fetched.
    pub(super) fn fetches_from(&self) -> Moment {
        self.rests_until.max(if self.owed_bytes > 0 { self.owes_until } else { Moment::START })
    }

    /// Says whether this many more bytes may be fetched, and if so notes them.
    pub(super) fn try_borrow(&mut self, bytes: u64, now: Moment) -> bool {
        let is_allowed = self.fetches_from() <= now;
        if is_allowed {
            let doubled = REMEMBERED.min(2 * self.pause);
            self.pause = if self.owed_bytes > 0 { doubled } else { GIVE_UP_AFTER };
            (self.owed_bytes, self.owes_until) = (self.owed_bytes + bytes, now + self.pause);
        }
        is_allowed
    }

    /// Notes an answer to a peer's request.
    pub(super) fn note_served(&mut self, link: LinkId, bytes: u64) {
        if self.from == Some(link) {
            self.owed_bytes = self.owed_bytes.saturating_sub(LEVERAGE * bytes);
        }
    }
}

impl Blocks {
    /// Has a builder plead, if a peer has pruned the next block that it lacks and no other has it. Says when to
    /// look again.
    pub fn plead(&mut self, key: &BuilderKey, unix_ms: u64, context: &mut Context<'_>) -> Moment {
        let (chain, tree, now) = (&*context.chain, context.chain.tree(), context.now);
        let gaps = self.neighbours.values().filter_map(|peer| {
            let tip = peer.better_block(chain)?;
            let base = tree.last_ancestor(tip, |id| tree[id].is_complete());
            let next = tree.ancestor(tip, tree[base].height() + 1);
            (tree[next].height() <= peer.pruned_height).then_some((tree[tip].height(), next))
        });
        let Some((_, next)) = gaps.filter(|(_, next)| !self.is_kept(*next, chain)).max() else {
            return Moment::NEVER;
        };
        let (base, last) = (tree[next].parent(), self.trails.get(&key.index()));
        let pause = |it: &Trail| if it.base == base { REPEAT_AFTER } else { GAP };
        if let Some(due_at) = last.map(|it| it.came_at + pause(it)).filter(|at| *at > now) {
            return due_at;
        }
        let unix_ms = unix_ms.max(last.map_or(0, |it| it.unix_ms + 1));
        self.take_plea(None, Plea::new(key, tree[base].hash(), unix_ms), next, context);
        now + GAP
    }

    pub(super) fn handle_plea(
        &mut self,
        link: LinkId,
        plea: Plea,
        context: &mut Context<'_>,
    ) -> Result<(), Misbehaviour> {
        let (chain, tree, now) = (&*context.chain, context.chain.tree(), context.now);
        let is_below = |id: &HeaderId| {
            tree[*id].height() < chain.pruned_height() && tree.leads_to(*id, self.announced)
        };
        let Some(base) = tree.find(&plea.base).filter(is_below) else { return Ok(()) };
        let last = self.trails.get(&plea.builder).filter(|it| now < it.came_at + REMEMBERED);
        let oldest_s = u64::from(chain.tip().median_time).saturating_sub(REMEMBERED.as_secs());
        let is_new = |last: &Trail| plea.unix_ms > last.unix_ms && last.allowance.left(now) > 0;
        // A builder that could go back would have the same blocks fetched again and again.
        let is_onward = |last: &Trail| tree[base].height() >= tree[last.base].height();
        if plea.unix_ms / 1_000 < oldest_s || !last.is_none_or(|it| is_new(it) && is_onward(it)) {
            return Ok(());
        }
        if !plea.is_genuine(chain.params()) {
            return Err(Misbehaviour("forged plea"));
        }
        self.errand.iter_mut().for_each(|it| it.note_plea(link, plea.builder));
        let next = tree.ancestor(self.announced, tree[base].height() + 1);
        self.take_plea(Some(link), plea, next, context);
        Ok(())
    }

    /// Notes a plea for the blocks from `next` on, and passes it on unless a peer has those.
    fn take_plea(
        &mut self,
        from: Option<LinkId>,
        plea: Plea,
        next: HeaderId,
        context: &mut Context<'_>,
    ) {
        let (chain, now) = (&*context.chain, context.now);
        let (base, is_kept) = (chain.tree()[next].parent(), self.is_kept(next, chain));
        let trail = self.trails.entry(plea.builder).or_insert_with(|| Trail::new(base, now));
        let is_moving = std::mem::replace(&mut trail.base, base) != base;
        trail.allowance.spend(1, now);
        (trail.from, trail.unix_ms, trail.came_at) = (from, plea.unix_ms, now);
        if is_kept {
            return;
        }
        let can_help =
            |link: LinkId, peer: &Neighbour| Some(link) != from && peer.is_past(next, chain);
        let able = || self.neighbours.iter().filter(|(link, peer)| can_help(**link, peer));
        trail.tried.retain(|tried| able().any(|(link, _)| link == tried));
        let last = trail.tried.last().copied();
        // Strangers get every other turn at most, however many links they open.
        let was_stranger = last.is_some_and(|link| self.neighbours[&link].is_stranger());
        let best = able().min_by_key(|(link, peer)| {
            let turn = trail.tried.iter().position(|it| it == *link);
            let height = peer.claim.map(|id| chain.tree()[id].height());
            (was_stranger && peer.is_stranger(), turn, Reverse(height), peer.claimed_at)
        });
        if let Some(link) = last.filter(|_| is_moving).or(best.map(|it| *it.0)) {
            trail.tried.retain(|it| *it != link);
            trail.tried.push(link);
            context.outbox.send(link, BlockMessage::Plea(Box::new(plea)));
        }
    }

    /// Whether a peer says that it has not pruned this block, and has not been failing to serve. A stranger
    /// could say so on one new link after another.
    fn is_kept(&self, block: HeaderId, chain: &Chain) -> bool {
        let height = chain.tree()[block].height();
        let mut peers = self.neighbours.values().filter(|it| !it.is_stranger());
        peers.any(|it| it.strikes == 0 && height > it.pruned_height && it.is_past(block, chain))
    }
}
