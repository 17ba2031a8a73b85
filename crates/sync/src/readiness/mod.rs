//! Whether the node may answer, save packages, climb ladders and sign blocks.
//!
//! A start ends only on `evidence`, or on an operator's order. Timers limit how long better evidence is
//! waited for, and they end the doubt after a pause: that leaves the node no worse than one that is cut
//! off. Such a node says so, by its `freshness`. While it lacks evidence or blocks, it is `seeking` them beyond the peers that it has.

mod evidence;
mod freshness;
mod lagging_builders;
mod lost_block;
mod peer_tips;
mod seeking;
mod standing;
mod unready;

use std::collections::VecDeque;
use std::time::Duration;

use ferro_chain::{Chain, ChainView};
use ferro_relay::heartbeats::{Listener, Round};
use ferro_relay::peers::Peers;
use ferro_wire::{Clock, Moment, NodeId};

use crate::blocks::{Blocks, FAR_BEHIND};
use crate::progress::{Meter, Progress, Stage};
use crate::snapshots::Snapshots;
use freshness::Hearing;
use seeking::Seeking;
pub use unready::Unready;

/// A node whose timer comes this late has been paused.
pub const PAUSE: Duration = Duration::from_secs(1);
/// A node that catches up sooner than this does not become unready. No relay's rescues wait longer for its tip.
const LAG: Duration = Duration::from_secs(1);
/// The same for a rush of up to this many blocks, at a node that has not been away. Its tip is then no older
/// than when it lacks one ordinary block, and every node would refuse its wallets at the same time.
const RUSH: (Duration, u32) = (Duration::from_secs(60), 12);
/// Blocks are no rush unless their builder was heard without them this shortly before the node began to trail.
/// They may have been made behind a cut, though it was a neighbour's.
const NEWS: Duration = Duration::from_secs(10);
/// A start that takes longer than this does not keep the saved packages from the builders.
const SLOW_START: Duration = Duration::from_secs(1);
/// A start that has got no further for this long may need its operator. No other is told of `assumeready`.
const STALLED: Duration = Duration::from_secs(20);
/// How often a node in doubt looks at its links again.
const POLL_PERIOD: Duration = Duration::from_millis(50);

/// [`Readiness::next_state`] has every way from one to another, but for a pause and an operator's order.
#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// Nothing has shown yet that it has the tip.
    Starting,
    /// Nothing has since a pause. With when that ended, and the first question for the builders since.
    Woken(Moment, Round),
    /// It lacks several blocks, or has yet to validate them.
    Behind,
    /// It waits for new coins, and makes do with the old for its packages.
    Renewing,
    Ready,
}

/// The rest of the node, as this part needs it.
pub struct Context<'a> {
    /// The chain.
    pub chain: &'a Chain,
    /// What peers have shown of theirs.
    pub blocks: &'a Blocks,
    /// Who they are.
    pub peers: &'a Peers,
    /// How far a snapshot has come.
    pub snapshots: &'a Snapshots,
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
    /// See [`Peers::dial_required`].
    DialRequired,
    /// See [`Peers::release_required`].
    ReleaseRequired,
    /// Offer the builders once more the records that have confirmed above this height.
    ResendAbove(u32),
    /// Read the peers' pools before making a block: the node has missed blocks, and so gossip too.
    Refill,
    /// Start again, and so connect the chain again.
    Restart,
}

/// Whether one node has the tip of the chain.
pub struct Readiness {
    state: State,
    began_at: Moment,
    /// When the doubt after a pause began. Further pauses do not move that.
    woken_at: Moment,
    /// When there first was evidence that would end a start, or the doubt after a pause.
    evidence_since: Moment,
    /// A required peer whose tip has not been seen.
    missing: Option<NodeId>,
    /// Whether the operator has said that an empty chain is all that there is.
    is_new_network: bool,
    /// Whether any node had linked to it before this start.
    has_had_peers: bool,
    /// The height that it last had, by a witness outside its data directory.
    former_height: u32,
    /// When a peer first showed a tip that is level with ours.
    dialled_at: Moment,
    hearing: Hearing,
    meter: Meter,
    /// Since when several blocks have waited to be validated, or for the disk.
    lags_since: Moment,
    /// Present while most builders' tips are lower than ours: when to act on that, unless it has been.
    resend_at: Option<Moment>,
    /// The tip's height when the start ended, until the records up to there have been offered to a rival branch.
    unoffered_height: u32,
    seeking: Seeking,
    /// Since when a lost block has kept the node apart from a chain that it could fetch.
    isolated_since: Moment,
    /// When the last pause ended, and the first question for the builders since, until there is evidence.
    unanswered_waking: Option<(Moment, Round)>,
    /// After a pause, the blocks that the node lacks are no news until this moment.
    in_touch_from: Moment,
    trails_since: Moment,
    /// The tip's height when the node was found to lack several blocks that were no news.
    fell_behind_at: Option<u32>,
    /// Whether it has woken or fallen behind, and has known of better blocks ever since. It may be ready meanwhile.
    is_returning: bool,
    actions: VecDeque<Action>,
}

impl Readiness {
    /// Starts in doubt.
    pub fn new((is_new_network, has_had_peers): (bool, bool), seed: u64, now: Moment) -> Self {
        Self {
            state: State::Starting,
            began_at: now,
            woken_at: now,
            evidence_since: Moment::NEVER,
            missing: None,
            is_new_network,
            has_had_peers,
            former_height: 0,
            dialled_at: Moment::NEVER,
            hearing: Hearing::default(),
            meter: Meter::new(now),
            lags_since: Moment::NEVER,
            resend_at: None,
            unoffered_height: 0,
            seeking: Seeking::new(seed, now),
            isolated_since: Moment::NEVER,
            unanswered_waking: None,
            in_touch_from: Moment::START,
            trails_since: Moment::NEVER,
            fell_behind_at: None,
            is_returning: false,
            actions: VecDeque::new(),
        }
    }

    /// Whether the node may tell of its packages and sign blocks. [Reads](Self::why_no_reads) and
    /// [rescues](Self::why_no_rescues) have conditions of their own.
    pub fn is_ready(&self, cx: &Context<'_>) -> bool {
        self.why_not_ready(cx).is_none()
    }

    /// Why it neither saves packages nor climbs ladders, if it does not. A relay that is cut off does both on its old tip,
    /// so one that knows of better blocks does too.
    pub fn why_no_rescues(&self, cx: &Context<'_>) -> Option<Unready> {
        self.why_not_ready(cx).filter(|_| {
            let has_just_woken =
                matches!(self.state, State::Woken(..)) && cx.clock.now < self.woken_at + LAG;
            cx.is_builder || !self.is_relaying(cx) || has_just_woken
        })
    }

    /// Whether it takes rescues on a tip that it expects to leave: it has woken or fallen behind, and has not caught up.
    pub fn expects_better_tip(&self, cx: &Context<'_>) -> bool {
        !cx.is_builder
            && (self.is_returning || !self.is_ready(cx))
            && self.why_no_rescues(cx).is_none()
            && cx.chain.held_back_from().is_none()
    }

    /// Whether it has ever been ready.
    pub fn has_started(&self) -> bool {
        self.state != State::Starting
    }

    /// Whether peers may take its tip for the network's.
    pub fn vouches(&self, cx: &Context<'_>) -> bool {
        self.is_ready(cx)
            && !cx.chain.awaits_new_coins()
            && (cx.is_builder || self.hearing.has_confirmed)
    }

    /// Whether it gossips, and takes couriers' parcels. That does no harm on a tip which may be old.
    pub fn is_relaying(&self, cx: &Context<'_>) -> bool {
        self.has_started() && !cx.chain.is_between_tips()
    }

    /// What the node is waiting for, if it is not ready.
    pub fn why_not_ready(&self, cx: &Context<'_>) -> Option<Unready> {
        match self.state {
            State::Starting => Some(self.why_starting(cx)),
            State::Woken(..) => Some(Unready::Woken),
            _ if cx.chain.is_between_tips() => Some(Unready::Reorganizing),
            State::Behind => self.progress().map(Unready::CatchingUp),
            State::Renewing | State::Ready => None,
        }
    }

    fn why_starting(&self, cx: &Context<'_>) -> Unready {
        let now = cx.clock.now;
        let is_stalled = now >= self.meter.moved_at + STALLED
            && cx.blocks.awaits_blocks_until(cx.chain, now).is_none();
        match self.progress().filter(|progress| progress.stage != Stage::History) {
            _ if cx.chain.awaits_lost_body() => Unready::LostBlock,
            Some(Progress { stage: Stage::Blocks, .. }) if is_stalled => Unready::Lacking,
            Some(progress) => Unready::CatchingUp(progress),
            None if self.is_set_back(cx) && is_stalled => Unready::SetBack,
            None if self.is_set_back(cx) => Unready::Starting,
            None if self.may_be_emptied(cx) => Unready::Empty,
            None if self.awaits_diallers(cx) => Unready::Undialled,
            None => self.missing.filter(|_| is_stalled).map_or(Unready::Starting, Unready::Missing),
        }
    }

    /// How far it is with catching up, if it is doing that.
    pub fn progress(&self) -> Option<Progress> {
        self.meter.progress
    }

    /// Takes note of the height that a witness outside the data directory last saw.
    pub fn set_former_height(&mut self, height: u32) {
        self.former_height = height;
    }

    /// Takes note that the node has been paused.
    pub fn handle_pause(&mut self, cx: &Context<'_>) {
        let now = cx.clock.now;
        self.in_touch_from = now + 2 * PAUSE;
        let can_ask = !cx.peers.required_peers().is_empty() || cx.peers.iter().next().is_some();
        if self.has_started() && cx.other_builders() > 0 && can_ask {
            if !matches!(self.state, State::Woken(..)) {
                self.woken_at = now;
            }
            self.state = State::Woken(now, cx.listener.next_round());
            self.evidence_since = Moment::NEVER;
        }
    }

    /// Forgets when the builders were heard, after a suspension that the clock did not count.
    pub fn forget_beats(&mut self) {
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
        if let State::Starting | State::Woken(..) = self.state {
            self.state = State::Ready;
            tracing::warn!(height = cx.chain.tip().height, "ready by the operator's order");
        }
        self.unanswered_waking = None;
        (self.hearing.is_assumed, self.hearing.has_confirmed) = (true, true);
        self.review_freshness(cx);
    }

    /// Brings readiness up to date, and says when to look again.
    pub fn review(&mut self, cx: &Context<'_>) -> Moment {
        let now = cx.clock.now;
        let trails =
            cx.blocks.awaits_blocks_until(cx.chain, now).is_some() || !cx.chain.is_settled();
        self.trails_since = if trails { self.trails_since.min(now) } else { Moment::NEVER };
        self.review_absence(trails, cx);
        let review_at = self
            .review_state(cx)
            .min(self.review_lost_block(cx))
            .min(self.review_lagging_builders(cx));
        self.review_rival_builders(cx);
        self.review_return(trails, cx);
        review_at
    }

    /// Bare headers begin no return, or one builder could keep every ladder from counting blocks.
    fn review_return(&mut self, trails: bool, cx: &Context<'_>) {
        let has_blocks = self.lags_since != Moment::NEVER
            || cx.blocks.is_fetching_far_chain(Duration::ZERO, cx.clock.now);
        let is_away = matches!(self.state, State::Woken(..) | State::Behind)
            || self.awaits_an_answer(cx)
            || self.has_started() && self.fell_behind_at.is_some() && has_blocks;
        let lacks_more = trails || self.hearing.outrun_at.is_some();
        self.is_returning = is_away || self.is_returning && lacks_more;
    }

    /// A node may catch up too quickly to become unready. Only blocks that join the chain count, since headers are free.
    fn review_absence(&mut self, trails: bool, cx: &Context<'_>) {
        let (tip, highest) =
            (cx.chain.tip().height, cx.chain.tree()[cx.chain.best_header()].height());
        if self.fell_behind_at.take_if(|from| tip >= *from + FAR_BEHIND).is_some() {
            self.actions.push_back(Action::Refill);
        }
        if !trails {
            self.fell_behind_at = None;
        } else if highest >= tip + FAR_BEHIND
            && self.fell_behind_at.is_none()
            && !self.is_in_rush(cx)
        {
            self.fell_behind_at = Some(tip);
        }
    }

    fn review_state(&mut self, cx: &Context<'_>) -> Moment {
        let (now, tip) = (cx.clock.now, cx.chain.tip().height);
        let lags = cx.chain.held_back_from().unwrap_or(cx.best_height()) >= tip + FAR_BEHIND;
        self.lags_since = if lags { self.lags_since.min(now) } else { Moment::NEVER };
        let next = self.next_state(cx);
        if std::mem::replace(&mut self.state, next) == State::Starting && self.has_started() {
            tracing::info!(height = tip, "caught up with the chain");
            self.unoffered_height = tip;
        }
        self.meter.update(self.work_at_hand(cx), now);
        let seeks_at = self.seek(cx);
        if self.is_ready(cx) && !lags { seeks_at } else { now + POLL_PERIOD }
    }

    fn next_state(&mut self, cx: &Context<'_>) -> State {
        let (now, state) = (cx.clock.now, self.state);
        // Strangers do not count: one builder could send them to every node, with a chain that has no end.
        let is_fetching = cx.blocks.is_fetching_far_chain(LAG, now)
            && cx.peer_tips().any(|peer| peer.is_ahead() && peer.counts());
        let is_far = now >= self.lags_since + LAG || is_fetching;
        match state {
            State::Starting | State::Woken(..) if !self.is_dispelled(cx) => state,
            _ if cx.chain.awaits_new_coins() => State::Renewing,
            State::Behind if cx.best_height() > cx.chain.tip().height => State::Behind,
            State::Ready if is_far && self.is_in_rush(cx) => State::Ready,
            _ if is_far => State::Behind,
            _ => State::Ready,
        }
    }

    /// The stage of catching up, with how much of it is done and how much there is.
    fn work_at_hand(&self, cx: &Context<'_>) -> Option<(Stage, u64, u64)> {
        let (tip, highest) =
            (cx.chain.tip().height, cx.chain.tree()[cx.chain.best_header()].height());
        let is_behind = self.state == State::Behind || !self.has_started() && highest > tip;
        let skipped = Some(cx.chain.backfill_heights()).filter(|_| cx.chain.is_backfilling());
        (cx.snapshots.progress())
            .or(is_behind.then_some((Stage::Blocks, tip.into(), highest.into())))
            .or(skipped
                .map(|left| (Stage::History, (left.start - 1).into(), (left.end - 1).into())))
    }

    /// Whether the blocks that the node lacks are few, and are news.
    fn is_in_rush(&self, cx: &Context<'_>) -> bool {
        let (tree, highest) = (cx.chain.tree(), cx.chain.best_header());
        let fork = tree.fork(cx.chain.tip_id(), highest);
        let first = tree.ancestor(highest, tree[fork].height() + 1);
        let lacked_at = cx.last_lacked_at(first);
        cx.chain.held_back_from().is_none()
            && self.trails_for(cx) < RUSH.0
            && self.in_touch_from + self.trails_for(cx) <= cx.clock.now
            && lacked_at.is_some_and(|at| cx.clock.now - at <= self.trails_for(cx) + NEWS)
            && tree[highest].height() <= cx.chain.tip().height + RUSH.1
            && cx.blocks.is_led_on_old_link(cx.chain, cx.clock.now)
    }
}
