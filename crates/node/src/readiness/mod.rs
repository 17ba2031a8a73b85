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

use std::fmt;
use std::time::Duration;

use ferro_chain::ChainView;
use ferro_relay::blocks::FAR_BEHIND;
use ferro_relay::heartbeats::{FRESH_FOR, Round};
use ferro_wire::{Clock, Moment, NodeId};

use crate::Node;
use freshness::Hearing;
use seeking::Seeking;

/// A node whose timer comes this late has been paused.
pub(crate) const PAUSE: Duration = Duration::from_secs(1);
/// An idle node runs this often, or it could not tell a short pause from its own sleep.
const PULSE: Duration = Duration::from_millis(250);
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

pub(crate) struct Readiness {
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
}

impl Readiness {
    pub(crate) fn new(
        (is_new_network, has_had_peers): (bool, bool),
        seed: u64,
        now: Moment,
    ) -> Self {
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
        }
    }
}

impl Node {
    /// Whether the node may judge and save packages, climb ladders and sign blocks. Reads have
    /// [a condition of their own](Self::why_no_reads).
    pub fn is_ready(&self) -> bool {
        self.why_not_ready().is_none()
    }

    /// Whether it has ever been ready.
    pub fn has_started(&self) -> bool {
        self.readiness.doubt != Some(Doubt::Starting)
    }

    /// Whether peers may take its tip for the network's.
    pub(crate) fn vouches(&self) -> bool {
        self.is_ready() && (self.is_builder() || self.readiness.hearing.has_confirmed)
    }

    /// Whether it gossips, and takes couriers' parcels. That does no harm on a tip which may be old.
    pub(crate) fn is_relaying(&self) -> bool {
        self.has_started() && !self.chain.is_between_tips()
    }

    /// What the node is waiting for, if it is not ready.
    pub fn why_not_ready(&self) -> Option<Unready> {
        let (tree, state) = (self.chain.tree(), &self.readiness);
        let tip = tree[self.chain.tip_id()].height();
        match state.doubt {
            Some(Doubt::Starting) if self.chain.awaits_lost_body() => Some(Unready::Damaged),
            Some(Doubt::Starting) if tree[self.chain.best_header()].height() > tip => {
                Some(Unready::Lacking)
            }
            Some(Doubt::Starting) if self.is_set_back() => Some(Unready::SetBack),
            Some(Doubt::Starting) if self.may_be_emptied() => Some(Unready::Empty),
            Some(Doubt::Starting) if self.awaits_diallers() => Some(Unready::Undialled),
            Some(Doubt::Starting) => {
                Some(state.missing.map_or(Unready::Starting, Unready::Missing))
            }
            Some(Doubt::Woken(..)) => Some(Unready::Woken),
            None if self.chain.is_between_tips() => Some(Unready::Reorganizing),
            None => state.is_behind.then_some(Unready::Behind),
        }
    }

    /// Whether the node has been paused since its last input. If so, give it one before reading from it.
    pub fn was_paused(&self, clock: Clock) -> bool {
        self.time_suspended(clock) > PAUSE || clock.now - self.clock.now > PAUSE
    }

    /// The monotonic clock stands still while a machine is suspended.
    fn time_suspended(&self, clock: Clock) -> Duration {
        let on_the_wall = Duration::from_millis(clock.unix_ms.saturating_sub(self.clock.unix_ms));
        on_the_wall.saturating_sub(clock.now - self.clock.now)
    }

    pub(crate) fn poll_pulse_timeout(&self) -> Moment {
        self.clock.now + PULSE
    }

    /// Moves the node's clock on, and notes any pause since the last input.
    pub(crate) fn advance_clock(&mut self, clock: Clock) {
        let was_paused = self.was_paused(clock);
        if self.time_suspended(clock) >= FRESH_FOR {
            self.listener.forget_words();
            self.readiness.hearing.forget();
        }
        self.clock = clock;
        if was_paused {
            self.handle_pause();
        }
    }

    fn handle_pause(&mut self) {
        let now = self.clock.now;
        self.in_touch_from = now + 2 * PAUSE;
        self.orders.handle_pause();
        let can_ask = !self.peers.roll().is_empty() || self.peers.iter().next().is_some();
        if self.has_started() && self.other_builders() > 0 && can_ask {
            self.readiness.doubt = Some(Doubt::Woken(now, self.listener.next_round()));
            self.readiness.evidence_since = Moment::NEVER;
        }
        self.listener.handle_pause();
        // Our word is void before we answer any question that has waited.
        self.drive_blocks(ferro_relay::blocks::Blocks::advance);
    }

    pub(crate) fn is_slow_to_start(&self) -> bool {
        !self.has_started() && self.clock.now >= self.readiness.began_at + SLOW_START
    }

    /// The operator says that the chain as it stands here is all that there is.
    pub(crate) fn assume_ready(&mut self) {
        if self.readiness.doubt.take().is_some() {
            tracing::warn!(height = self.chain.tip().height, "ready by the operator's order");
        }
        (self.readiness.hearing.is_assumed, self.readiness.hearing.has_confirmed) = (true, true);
        self.agreed_height = self.find_agreed_height();
        self.review_freshness();
        self.follow();
    }

    /// Brings readiness up to date, and says when to look again.
    pub(crate) fn review_readiness(&mut self) -> Moment {
        let (now, tip, best) = (self.clock.now, self.chain.tip().height, self.best_height());
        if self.readiness.doubt.is_some_and(|doubt| self.is_dispelled(doubt)) {
            if !self.has_started() {
                tracing::info!(height = tip, "caught up with the chain");
                self.readiness.unoffered_height = tip;
                self.agreed_height = self.find_agreed_height();
            }
            self.readiness.doubt = None;
        }
        // Strangers do not count: one builder could send them to every node, with a chain that has no end.
        let is_fetching = self.blocks.is_fetching_far_chain(LAG, now)
            && self.peers_words().any(|it| it.is_ahead() && it.counts());
        let state = &mut self.readiness;
        let lags = self.chain.held_back_from().unwrap_or(best) >= tip + FAR_BEHIND;
        state.lags_since = if lags { state.lags_since.min(now) } else { Moment::NEVER };
        let is_far = now >= state.lags_since + LAG || is_fetching;
        self.readiness.is_behind = match state.is_behind {
            true => is_far || best > tip,
            false => is_far && !self.is_in_rush(),
        };
        let seeks_at = self.seek();
        if self.is_ready() && !lags { seeks_at } else { now + LOOK }
    }

    /// Whether the blocks that the node lacks are few, and are news.
    fn is_in_rush(&self) -> bool {
        let (tree, highest) = (self.chain.tree(), self.chain.best_header());
        let fork = tree.fork(self.chain.tip_id(), highest);
        let first = tree.ancestor(highest, tree[fork].height() + 1);
        let lacked_at = self.last_lacked_at(first);
        self.readiness.doubt.is_none()
            && self.chain.held_back_from().is_none()
            && self.trails_for() < RUSH.0
            && self.in_touch_from + self.trails_for() <= self.clock.now
            && lacked_at.is_some_and(|at| self.clock.now - at <= self.trails_for() + NEWS)
            && tree[highest].height() <= self.chain.tip().height + RUSH.1
            && self.blocks.is_led_on_old_link(&self.chain, self.clock.now)
    }

    fn other_builders(&self) -> usize {
        self.chain.params().builders.len() - usize::from(self.is_builder())
    }

    fn best_height(&self) -> u32 {
        self.chain.tree()[self.chain.best_block()].height()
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
