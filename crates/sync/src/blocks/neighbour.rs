//! What is known about one peer's chain, and what we are waiting to hear from it.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::time::Duration;

use ferro_chain::{BlockHash, Chain, HeaderId, SignedHeader};
use ferro_relay::forks::MAX_FORK_DEPTH;
use ferro_relay::{Budget, Direction, Peer};
use ferro_wire::blocks::{BlockMessage, BlockRequest};
use ferro_wire::{LinkId, Moment};

use super::Context;
use super::client::Client;

/// Unanswered requests on a link. Over two megabytes can then be in flight, which is two seconds of
/// peak traffic that gossip has yet to bring. A peer that sends more is flooding.
pub(super) const WINDOW: usize = 48;
/// After this long a request goes to another peer too, and this one is asked nothing more until it
/// has caught up. A late answer is still used, so a slow link is slow and no worse.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);
/// What that grows to at most, while answers are slow.
const LONGEST_PATIENCE: Duration = Duration::from_secs(5);
/// How long an answer counts for that: until the next block.
const LATELY: Duration = Duration::from_secs(70);
/// How long a peer that could not serve is left alone, for each of its strikes.
const REST: Duration = Duration::from_millis(500);
const MAX_STRIKES: u32 = 20;
/// How long a strike halves the window.
const SLOW_FOR: Duration = Duration::from_secs(300);
/// The rate and burst allowed for announced tips that are no higher than the peer's earlier ones.
/// It stops a flood of old headers, and leaves room for any reorganization.
const OLD_TIPS: (u64, u64) = (20, 500);
/// A peer that has not come to our branch in this time, nor we to its, is not expected to. One of us may have
/// ruled out a block.
const APART: Duration = Duration::from_secs(4);
/// The same for one that may only be slow. In a rush of blocks or a reorganization most peers are, and to read
/// their pools and branches then would hold up both them and us.
const TRAILING: Duration = Duration::from_secs(30);
/// A stranger's branch is read only if it has grown since this many of our blocks ago. Otherwise it could go round
/// all the stale blocks that there have ever been.
const STRANGERS_HORIZON: u32 = 144;
/// A peer that we chose, and that is at another height on a link this new, may have been cut off from us.
const NEW_LINK: Duration = Duration::from_secs(20);
/// The longest branch, counted from the fork, across which pools are synced before the two
/// heights are equal.
const MAX_LAG: u32 = 4;

pub(super) struct Neighbour {
    pub(super) direction: Direction,
    pub(super) is_builder: bool,
    opened_at: Moment,
    /// Whether it says that it is ready.
    pub(super) is_caught_up: bool,
    /// The last tip that it announced, among those that we could place in the tree.
    pub(super) claim: Option<HeaderId>,
    /// When it counts as staying apart, if it goes on being so.
    pub(super) stays_apart_from: Moment,
    pub(super) highest_claim: u32,
    old_tips: Budget,
    pub(super) pruned_height: u32,
    pub(super) search: Option<HeaderSearch>,
    /// Oldest first, which is the order of the responses.
    pub(super) asked: VecDeque<SentRequest>,
    /// When it last answered, or was first asked after that. At first, when the link came up.
    pub(super) awaited_since: Moment,
    /// When its last answer came, and how long that took.
    pub(super) last_answer: Option<(Moment, Duration)>,
    /// Recent failures. Each good answer takes one away.
    pub(super) strikes: u32,
    pub(super) resting_until: Moment,
    is_slow_until: Moment,
    pub(super) needs_our_tip: bool,
    pub(super) client: Client,
}

/// A walk along a peer's headers, toward a signed tip whose parent we lack.
pub(super) struct HeaderSearch {
    pub(super) target: SignedHeader,
    /// The last header that the peer sent. Each response must end higher.
    pub(super) reached: HeaderId,
    /// What it has announced since. Not checking it yet keeps a flood of tips cheap.
    pub(super) newer: Option<SignedHeader>,
}

pub(super) struct SentRequest {
    pub(super) request: BlockRequest,
    /// The download that it serves, unless it asks for headers.
    pub(super) block: Option<HeaderId>,
    pub(super) at: Moment,
    /// Whether we have stopped counting on it.
    pub(super) is_overdue: bool,
}

impl Neighbour {
    pub(super) fn new(peer: &Peer, now: Moment) -> Self {
        Self {
            direction: peer.direction,
            is_builder: peer.is_builder,
            opened_at: now,
            is_caught_up: false,
            claim: None,
            stays_apart_from: Moment::NEVER,
            highest_claim: 0,
            old_tips: Budget::new(OLD_TIPS.0, OLD_TIPS.1, now),
            pruned_height: 0,
            search: None,
            asked: VecDeque::new(),
            awaited_since: now,
            last_answer: None,
            strikes: 0,
            resting_until: Moment::START,
            is_slow_until: Moment::START,
            needs_our_tip: false,
            client: Client::default(),
        }
    }

    /// Notes the height of a tip that it announced, and says whether it is flooding.
    pub(super) fn repeats_itself(&mut self, height: u32, now: Moment) -> bool {
        let is_old = height <= self.highest_claim;
        self.highest_claim = self.highest_claim.max(height);
        is_old && !self.old_tips.try_spend(1, now)
    }

    /// The best block that it has shown, if that beats all that we have. One that pruning has put out
    /// of reach counts too, though only a snapshot leads there.
    pub(super) fn better_block(&self, chain: &Chain) -> Option<HeaderId> {
        let tree = chain.tree();
        let valid = tree.last_ancestor(self.claim?, |id| !tree[id].is_invalid());
        let is_better = tree[valid].height() > tree[chain.best_block()].height();
        is_better.then_some(valid)
    }

    /// Its tip, if that does not beat our best block and it may be on another side: of a partition, if it has
    /// the same work or a little less on a new link, or of a ruling, if it stays apart. It must be able to
    /// serve its branch.
    pub(super) fn rival_block(&self, chain: &Chain, now: Moment) -> Option<HeaderId> {
        let (tree, best) = (chain.tree(), chain.best_block());
        let (rival, height) = (self.claim.filter(|id| *id != best)?, tree[best].height());
        let depth = match tree[rival].height().cmp(&height) {
            _ if !self.is_stranger() && self.stays_apart(chain, now) => MAX_FORK_DEPTH,
            _ if tree[rival].is_invalid() => return None,
            Ordering::Equal => MAX_FORK_DEPTH,
            Ordering::Less if self.may_end_partition(now) => MAX_LAG,
            _ => return None,
        };
        let lowest = height.max(tree[rival].height()).saturating_sub(depth);
        let lowest = lowest.max(self.pruned_height).max(chain.pruned_height());
        (tree[tree.fork(best, rival)].height() >= lowest).then_some(rival)
    }

    /// Its tip, if it stays apart on a branch that is too long, or too old, to be a rival. So is a stranger's.
    pub(super) fn far_block(&self, chain: &Chain, now: Moment) -> Option<HeaderId> {
        self.claim
            .filter(|_| self.stays_apart(chain, now) && self.rival_block(chain, now).is_none())
    }

    fn stays_apart(&self, chain: &Chain, now: Moment) -> bool {
        self.stays_apart_from <= now && self.is_apart(chain)
    }

    pub(super) fn is_ruled_out(&self, chain: &Chain, now: Moment) -> bool {
        self.direction == Direction::Outbound
            && self.stays_apart_from <= now
            && self.claim.is_some_and(|id| chain.tree()[id].is_invalid())
    }

    /// Times how long it has been apart.
    pub(super) fn note_distance(&mut self, chain: &Chain, now: Moment) {
        let has_ruling = |neighbour: HeaderId| {
            chain.tree()[neighbour].is_invalid()
                || chain.tree()[neighbour].height() < self.highest_claim
        };
        let may_be_slow = !self.is_new(now) && !self.claim.is_some_and(has_ruling);
        let from = self.stays_apart_from.min(now + if may_be_slow { TRAILING } else { APART });
        self.stays_apart_from = if self.is_apart(chain) { from } else { Moment::NEVER };
    }

    /// Whether it is ready on a tip that we will never follow. A stranger can claim any old block for nothing, so
    /// it must show one that a builder has lately made on another side.
    fn is_apart(&self, chain: &Chain) -> bool {
        let (tree, best) = (chain.tree(), chain.best_block());
        let is_left =
            |id: HeaderId| tree[id].is_invalid() || tree[id].height() < tree[best].height();
        let is_evidence = |id: HeaderId| {
            let horizon =
                tree.ancestor(best, tree[best].height().saturating_sub(STRANGERS_HORIZON));
            let made_s = |id: HeaderId| tree[id].header().header().time;
            !tree.leads_to(id, best) && made_s(id) >= made_s(horizon)
        };
        self.is_caught_up
            && self.claim.is_some_and(|id| is_left(id) && (!self.is_stranger() || is_evidence(id)))
    }

    /// Its tip, if that is a little ahead of ours on a new link.
    pub(super) fn leading_block(&self, chain: &Chain, now: Moment) -> Option<HeaderId> {
        let (tree, tip) = (chain.tree(), chain.tip_id());
        let leader = self.claim.filter(|id| self.may_end_partition(now) && chain.can_reach(*id))?;
        let height = tree[leader].height();
        let is_near = || height - tree[tree.fork(tip, leader)].height() <= MAX_LAG;
        (height > tree[tip].height() && is_near()).then_some(leader)
    }

    pub(super) fn is_new(&self, now: Moment) -> bool {
        now - self.opened_at < NEW_LINK
    }

    fn may_end_partition(&self, now: Moment) -> bool {
        self.is_new(now) && self.is_caught_up && !self.is_stranger()
    }

    /// Whether it has said that it can serve `block`.
    pub(super) fn has(&self, block: HeaderId, chain: &Chain) -> bool {
        chain.tree()[block].height() > self.pruned_height && self.is_past(block, chain)
    }

    /// Whether `block` is on the way to its tip.
    pub(super) fn is_past(&self, block: HeaderId, chain: &Chain) -> bool {
        self.claim.is_some_and(|claim| chain.tree().leads_to(block, claim))
    }

    /// Whether it has yet to show a tip of this height.
    pub(super) fn is_below(&self, height: u32, chain: &Chain) -> bool {
        self.claim.is_none_or(|claim| chain.tree()[claim].height() < height)
    }

    /// Whether this is an inbound peer that is no builder. An attacker can open such links freely,
    /// just to leave our requests unanswered.
    pub(super) fn is_stranger(&self) -> bool {
        self.direction == Direction::Inbound && !self.is_builder
    }

    pub(super) fn is_usable(&self, now: Moment) -> bool {
        now >= self.resting_until && !self.asked.front().is_some_and(|ask| ask.is_overdue)
    }

    /// Sends the `next` requests about a body, up to `window`. One place is kept for headers. A peer that has
    /// lately been too slow gets half, which a thin link can answer in time.
    pub(super) fn fill_window(
        &mut self,
        link: LinkId,
        window: usize,
        block: HeaderId,
        mut next: impl FnMut(BlockHash) -> Option<BlockRequest>,
        context: &mut Context<'_>,
    ) {
        let window = if context.now < self.is_slow_until { window.min(WINDOW / 2) } else { window };
        while self.asked.len() + 1 < window
            && let Some(request) = next(context.chain.tree()[block].hash())
        {
            context.outbox.send(link, BlockMessage::Request(request.clone()));
            self.note_ask(request, Some(block), context.now);
        }
    }

    pub(super) fn note_ask(&mut self, request: BlockRequest, block: Option<HeaderId>, now: Moment) {
        if self.asked.is_empty() {
            self.awaited_since = now;
        }
        self.asked.push_back(SentRequest { request, block, at: now, is_overdue: false });
    }

    /// When the oldest request that we still count on becomes overdue.
    pub(super) fn due_at(&self, patience: Duration) -> Moment {
        let awaited = self.asked.iter().find(|ask| !ask.is_overdue);
        awaited.map_or(Moment::NEVER, |ask| ask.at + patience)
    }

    pub(super) fn strike(&mut self, now: Moment) {
        self.is_slow_until = now + SLOW_FOR;
        self.strikes = (self.strikes + 1).min(MAX_STRIKES);
    }

    /// Notes that it did not deliver what it announced.
    pub(super) fn note_unserved(&mut self, now: Moment) {
        self.strike(now);
        self.resting_until = now + REST * self.strikes;
    }
}

/// How long requests are counted on. If several chosen peers have been asked lately, and all are slow, the cause is this node's
/// own link or CPU, and asking twice would only add to it. The same goes if it knows that it is short of time.
pub(super) fn patience<'a>(
    peers: impl Iterator<Item = &'a Neighbour> + Clone,
    is_short_of_time: bool,
    now: Moment,
) -> Duration {
    if is_short_of_time {
        return LONGEST_PATIENCE;
    }
    let chosen = peers.filter(|peer| !peer.is_stranger());
    let answered_in =
        |peer: &Neighbour| Some(peer.last_answer.filter(|(at, _)| now < *at + LATELY)?.1);
    let delays = chosen
        .clone()
        .filter_map(|peer| answered_in(peer).or(peer.asked.front().map(|ask| now - ask.at)));
    let is_shown =
        delays.clone().count() > 1 && chosen.clone().any(|peer| answered_in(peer).is_some());
    (2 * delays.min().filter(|_| is_shown).unwrap_or_default()).clamp(PATIENCE, LONGEST_PATIENCE)
}
