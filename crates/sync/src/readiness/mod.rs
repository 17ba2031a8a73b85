//! Whether the node may answer, climb ladders and sign blocks.
//!
//! A start ends only on `evidence`, or on an operator's order. Timers limit how long better evidence is
//! waited for, and they end the doubt after a pause: that leaves the node no worse than one that is cut
//! off. Such a node says so, by its `freshness`. While it lacks evidence or blocks, it is `seeking` them beyond the peers that it has.

mod evidence;
mod freshness;
mod lagging_builders;
mod marooning;
mod seeking;
mod starting_over;
mod words;

use std::collections::VecDeque;
use std::fmt;
use std::time::Duration;

use ferro_chain::{Chain, ChainView, StoreError};
use ferro_relay::heartbeats::{Listener, Round};
use ferro_relay::peers::Peers;
use ferro_wire::{Clock, Moment, NodeId};

use crate::blocks::{Blocks, FAR_BEHIND};
use freshness::Hearing;
use seeking::Seeking;

/// A node whose timer comes this late has been paused.
pub const PAUSE: Duration = Duration::from_secs(1);
/// A node that catches up sooner than this does not become unready.
const LAG: Duration = Duration::from_secs(1);
/// The same for a rush of up to this many blocks, at a node that has not been away. Its tip is then no older
/// than when it lacks one ordinary block, and every node would refuse its wallets at the same time.
const RUSH: (Duration, u32) = (Duration::from_secs(60), 12);
/// Blocks are no rush unless their builder was heard without them this shortly before the node began to trail.
/// They may have been made behind a cut, though it was a neighbour's.
const NEWS: Duration = Duration::from_secs(10);
/// A start that takes longer than this does not keep the saved packages from the builders.
const SLOW_START: Duration = Duration::from_secs(1);
/// How often a node in doubt looks at its links again.
const LOOK: Duration = Duration::from_millis(50);

/// Why a node does not answer about the chain and the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unready {
    /// No builder, and no peer whose word counts, has vouched for its tip since it started.
    Starting,
    /// The same at a builder, which has also not seen the tip of this node on its roll.
    Missing(NodeId),
    /// It is a builder with nobody to ask, and waits for its relays to dial it.
    Undialled,
    /// It is a builder that has started with no block, and has not been told that the network is new.
    Empty,
    /// It has just started, and knows of blocks that it lacks.
    Lacking,
    /// It has just started, and its tip waits for a block that its disk has lost.
    Damaged,
    /// It has just started, and has less of the chain than before its disk was damaged.
    SetBack,
    /// It was paused, and the builders have yet to answer.
    Woken,
    /// It is several blocks behind.
    Behind,
    /// Its tip is on the way from one branch to another.
    Reorganizing,
    /// It may have missed blocks, and those could undo its refusal of a package.
    Stale,
    /// No builder has borne out its tip for so long that it gives no reads.
    CutOff,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Doubt {
    Starting,
    /// When, and the first question for the builders since.
    Woken(Moment, Round),
}

/// The rest of the node, as this part needs it.
pub struct Context<'a> {
    /// The chain.
    pub chain: &'a Chain,
    /// What peers have shown of theirs.
    pub blocks: &'a Blocks,
    /// Who they are.
    pub peers: &'a Peers,
    /// What builders have said.
    pub listener: &'a Listener,
    /// The time.
    pub clock: Clock,
    /// Whether this node signs blocks.
    pub is_builder: bool,
}

/// What a review wants the node to do.
#[derive(Debug)]
pub enum Action {
    /// See [`Peers::seek_a_source`].
    SeekSource,
    /// See [`Peers::stop_seeking`].
    StopSeeking,
    /// See [`Peers::call_the_roll`].
    CallRoll,
    /// See [`Peers::end_roll_call`].
    EndRollCall,
    /// Offer the builders once more the records that have confirmed above this height.
    ResendAbove(u32),
    /// Stop, so that the next start connects the chain again.
    Stop(StoreError),
}

/// Whether one node has the tip of the chain.
pub struct Readiness {
    doubt: Option<Doubt>,
    began_at: Moment,
    /// When there first was evidence against that doubt.
    evidence_since: Moment,
    /// One on the roll whose tip has not been seen.
    missing: Option<NodeId>,
    /// Whether the operator has said that an empty chain is all that there is.
    is_new_network: bool,
    /// Whether any node had linked to it before this start.
    has_had_peers: bool,
    hearing: Hearing,
    is_behind: bool,
    /// Since when several blocks have waited to be validated, or for the disk.
    lags_since: Moment,
    /// Present while most builders' tips are lower than ours: when to act on that, unless it has been.
    resend_at: Option<Moment>,
    /// The tip's height when the start ended, until the records up to there have been offered to a rival branch.
    unoffered_height: u32,
    seeking: Seeking,
    /// Since when a lost block has kept the node apart from a chain that it could fetch.
    marooned_since: Moment,
    /// After a pause, the blocks that the node lacks are no news until this moment.
    in_touch_from: Moment,
    trails_since: Moment,
    actions: VecDeque<Action>,
}

impl Readiness {
    /// Starts in doubt.
    pub fn new((is_new_network, has_had_peers): (bool, bool), seed: u64, now: Moment) -> Self {
        Self {
            doubt: Some(Doubt::Starting),
            began_at: now,
            evidence_since: Moment::NEVER,
            missing: None,
            is_new_network,
            has_had_peers,
            hearing: Hearing::default(),
            is_behind: false,
            lags_since: Moment::NEVER,
            resend_at: None,
            unoffered_height: 0,
            seeking: Seeking::new(seed, now),
            marooned_since: Moment::NEVER,
            in_touch_from: Moment::START,
            trails_since: Moment::NEVER,
            actions: VecDeque::new(),
        }
    }

    /// Whether the node may judge and save packages, climb ladders and sign blocks. Reads have
    /// [a condition of their own](Self::why_no_reads).
    pub fn is_ready(&self, cx: &Context<'_>) -> bool {
        self.why_not_ready(cx).is_none()
    }

    /// Whether it has ever been ready.
    pub fn has_started(&self) -> bool {
        self.doubt != Some(Doubt::Starting)
    }

    /// Whether peers may take its tip for the network's.
    pub fn vouches(&self, cx: &Context<'_>) -> bool {
        self.is_ready(cx) && (cx.is_builder || self.hearing.has_confirmed)
    }

    /// Whether it gossips, and takes couriers' parcels. That does no harm on a tip which may be old.
    pub fn is_relaying(&self, cx: &Context<'_>) -> bool {
        self.has_started() && !cx.chain.is_between_tips()
    }

    /// What the node is waiting for, if it is not ready.
    pub fn why_not_ready(&self, cx: &Context<'_>) -> Option<Unready> {
        let tree = cx.chain.tree();
        let tip = tree[cx.chain.tip_id()].height();
        match self.doubt {
            Some(Doubt::Starting) if cx.chain.awaits_lost_body() => Some(Unready::Damaged),
            Some(Doubt::Starting) if tree[cx.chain.best_header()].height() > tip => {
                Some(Unready::Lacking)
            }
            Some(Doubt::Starting) if self.is_set_back(cx) => Some(Unready::SetBack),
            Some(Doubt::Starting) if self.may_be_emptied(cx) => Some(Unready::Empty),
            Some(Doubt::Starting) if self.awaits_diallers(cx) => Some(Unready::Undialled),
            Some(Doubt::Starting) => Some(self.missing.map_or(Unready::Starting, Unready::Missing)),
            Some(Doubt::Woken(..)) => Some(Unready::Woken),
            None if cx.chain.is_between_tips() => Some(Unready::Reorganizing),
            None => self.is_behind.then_some(Unready::Behind),
        }
    }

    /// Takes note that the node has been paused.
    pub fn handle_pause(&mut self, cx: &Context<'_>) {
        let now = cx.clock.now;
        self.in_touch_from = now + 2 * PAUSE;
        let can_ask = !cx.peers.roll().is_empty() || cx.peers.iter().next().is_some();
        if self.has_started() && cx.other_builders() > 0 && can_ask {
            self.doubt = Some(Doubt::Woken(now, cx.listener.next_round()));
            self.evidence_since = Moment::NEVER;
        }
    }

    /// Forgets when the builders were heard, after a suspension that the clock did not count.
    pub fn forget_words(&mut self) {
        self.hearing.forget();
    }

    /// For how long better blocks than the tip have been on their way, or waiting to be validated.
    pub fn trails_for(&self, cx: &Context<'_>) -> Duration {
        cx.clock.now - self.trails_since
    }

    /// Takes the oldest thing that the node is to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Whether the start is taking so long that the saved packages should leave without waiting for it.
    pub fn is_slow_to_start(&self, cx: &Context<'_>) -> bool {
        !self.has_started() && cx.clock.now >= self.began_at + SLOW_START
    }

    /// The operator says that the chain as it stands here is all that there is.
    pub fn assume_ready(&mut self, cx: &Context<'_>) {
        if self.doubt.take().is_some() {
            tracing::warn!(height = cx.chain.tip().height, "ready by the operator's order");
        }
        (self.hearing.is_assumed, self.hearing.has_confirmed) = (true, true);
        self.review_freshness(cx);
    }

    /// Brings readiness up to date, and says when to look again.
    pub fn review(&mut self, cx: &Context<'_>) -> Moment {
        let now = cx.clock.now;
        let trails =
            cx.blocks.awaits_blocks_until(cx.chain, now).is_some() || !cx.chain.is_settled();
        self.trails_since = if trails { self.trails_since.min(now) } else { Moment::NEVER };
        let look_at = self
            .review_doubt(cx)
            .min(self.review_marooning(cx))
            .min(self.review_lagging_builders(cx));
        self.review_rival_builders(cx);
        look_at
    }

    fn review_doubt(&mut self, cx: &Context<'_>) -> Moment {
        let (now, tip, best) = (cx.clock.now, cx.chain.tip().height, cx.best_height());
        if self.doubt.is_some_and(|doubt| self.is_dispelled(cx, doubt)) {
            if !self.has_started() {
                tracing::info!(height = tip, "caught up with the chain");
                self.unoffered_height = tip;
            }
            self.doubt = None;
        }
        // Strangers do not count: one builder could send them to every node, with a chain that has no end.
        let is_fetching = cx.blocks.is_fetching_far_chain(LAG, now)
            && cx.peers_words().any(|it| it.is_ahead() && it.counts());
        let lags = cx.chain.held_back_from().unwrap_or(best) >= tip + FAR_BEHIND;
        self.lags_since = if lags { self.lags_since.min(now) } else { Moment::NEVER };
        let is_far = now >= self.lags_since + LAG || is_fetching;
        self.is_behind = match self.is_behind {
            true => is_far || best > tip,
            false => is_far && !self.is_in_rush(cx),
        };
        let seeks_at = self.seek(cx);
        if self.is_ready(cx) && !lags { seeks_at } else { now + LOOK }
    }

    /// Whether the blocks that the node lacks are few, and are news.
    fn is_in_rush(&self, cx: &Context<'_>) -> bool {
        let (tree, highest) = (cx.chain.tree(), cx.chain.best_header());
        let fork = tree.fork(cx.chain.tip_id(), highest);
        let first = tree.ancestor(highest, tree[fork].height() + 1);
        let lacked_at = cx.last_lacked_at(first);
        self.doubt.is_none()
            && cx.chain.held_back_from().is_none()
            && self.trails_for(cx) < RUSH.0
            && self.in_touch_from + self.trails_for(cx) <= cx.clock.now
            && lacked_at.is_some_and(|at| cx.clock.now - at <= self.trails_for(cx) + NEWS)
            && tree[highest].height() <= cx.chain.tip().height + RUSH.1
            && cx.blocks.is_led_on_old_link(cx.chain, cx.clock.now)
    }
}

impl fmt::Display for Unready {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let gone = "is gone for good, call assumeready on the builder with the highest tip";
        match self {
            Self::Starting => f.write_str(
                "it is starting, and waits for a ready builder to confirm its tip",
            ),
            Self::Missing(id) => write!(
                f,
                "it is starting, and has heard neither from a ready peer nor from {id}. If that node {gone}"
            ),
            Self::Undialled => f.write_str(
                "it is starting, and gives the nodes that dial it a few seconds to show it later blocks",
            ),
            Self::Empty => f.write_str(
                "it is a builder with no block, and waits for a ready builder or peer to show it the chain. If the network is new, start it once with --new-network",
            ),
            Self::Lacking => write!(
                f,
                "it is starting, and lacks blocks whose headers it has. If every copy of them {gone}"
            ),
            Self::Damaged => f.write_str(
                "it is starting, and needs a block that its disk has lost. If no peer has it, restore or empty chain/",
            ),
            Self::SetBack => f.write_str(
                "it is starting, and its disk has lost part of the chain. If no peer has that, restore chain/ or call assumeready",
            ),
            Self::Woken => f.write_str("it was paused, and is asking the builders for their tips"),
            Self::Behind => f.write_str("it is several blocks behind"),
            Self::Reorganizing => f.write_str("it is in the middle of a deep reorganization"),
            Self::Stale => f.write_str(
                "no builder has lately confirmed its tip, and it would refuse this for a reason that a newer block could change",
            ),
            Self::CutOff => f.write_str(
                "no builder has lately confirmed its tip, which may be old. It still saves and sends packages",
            ),
        }
    }
}
