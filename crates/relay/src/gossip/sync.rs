//! Pool sync, the repair path: finding what a neighbour holds and we missed.
//!
//! We send a [sketch](super::sketching) of what we hold at some feerates, and the neighbour answers with a page of
//! offers of what that lacks. A *pass* repeats this down to the end of the pool. One from the top is made for a new
//! link, for one whose offers we had to drop, and for a peer that has left a branch which we never saw. When our floor
//! falls, one starts at the old floor. Between passes each link gets a small sketch now and then, by turns of the top
//! of the pool and of a part further down. That heals restarts, partitions and overflow without anyone having to
//! notice them.
//!
//! Nothing is sketched for a peer that was last at another height. It is *probed* with empty requests until it has ours.
//! A relay with a feed, or with no time, makes its passes as its [effort](super::effort) allows, its upstream's first.
//!
//! After a partition the ten seconds depend on a pass, so it does not wait for a peer that is still fetching our
//! newest block. A builder that is finding much is *refilling*. Its fellows all list the same, so a few passes run ahead.
//!
//! What lost to a conflict here may be anywhere in a neighbour's pool, and the neighbour has no
//! reason to offer it again. So when coins become cheaper to spend, we ask who spends them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bitcoin::hashes::Hash;
use ferro_chain::BlockHash;
use ferro_linearize::FeeRate;
use ferro_wire::gossip::{GossipMessage, MAX_PAGE_OFFERS, Magnitude, PageEnd, PageStart, Sketch};
use ferro_wire::{LinkId, Moment};
use rand::Rng;

use super::context::{Common, Context};
use super::effort::{LOOKING_UP, URGENT_AFTER};
use super::inventory::TIP_SETTLES;
use super::stats::PassCause;
use crate::budget::Budget;

/// The least time from one request of a pass to the next.
const FULL_PAGE_GAP: Duration = Duration::from_millis(150);
/// The chunks that are sketched for all links together, each second and at once. The burst is a pass through a full
/// pool with sixteen links. Peers that cause one pass after another take turns at a fiftieth of a core.
const SKETCHED_CHUNKS: (u64, u64) = (2_000_000, 4_000_000);
/// A stranger's turn comes this much later, so that free identities cannot take them all.
const STRANGERS_WAIT: Duration = Duration::from_secs(2);
/// The chunks that one request of a pass covers, and the most offers that it asks for.
const FULL_PAGE: (usize, u16) = (32_768, MAX_PAGE_OFFERS);
/// A builder is refilling once its passes have found this many packages in one tick.
const REFILLING_FINDS: u64 = 128;
/// That lasts until the next pages have had time to bring more.
const REFILLING_FOR: Duration = Duration::from_secs(1);
/// The passes that then wait for no turn. One peer serves about 10,000 payments a second.
const LEADING_PASSES: usize = 4;
/// About how long the packages of a full page take to judge, with real signatures.
const PAGE_JUDGING: Duration = Duration::from_millis(200);
/// A page that takes longer than this was held up by its sender, and not by the distance.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(1);
/// The pause after a page that could not be compared.
const OTHER_TIP_GAP: Duration = Duration::from_millis(500);
/// The mean pause between one link's routine pages, and the same while audits name all that is new.
const ROUTINE_GAPS: [Duration; 2] = [Duration::from_secs(8), Duration::from_secs(80)];
/// The same as [`FULL_PAGE`] for a routine page from the top, and for one from further down.
const ROUTINE_PAGES: [(usize, u16); 2] = [(1_024, 256), (8_192, 1_024)];
/// Our former tips that are remembered. A neighbour that leaves an older one is synced needlessly.
const REMEMBERED_TIPS: usize = 32;
/// The question about cheaper coins waits this long. By then the neighbours have usually dropped the
/// conflict too, and do not answer with it. It also keeps a loop of cycles to two questions a second.
const VACANCY_DELAY: Duration = Duration::from_millis(500);
/// How long a branch that a neighbour has pooled may take to arrive as blocks, if it is on its way.
/// That is all that a peer gains by serving it slowly.
const BRANCH_WAIT: Duration = Duration::from_secs(4);

pub(super) struct PoolSync {
    peers: BTreeMap<LinkId, Progress>,
    /// The digests of our latest tips, newest first.
    tips: VecDeque<u64>,
    /// The height of our tip, and the one at which it outgrows any branch that it has gone down from.
    height: u32,
    recovered_height: u32,
    /// When to ask about the coins that have become cheaper to spend.
    vacancies_due: Moment,
    /// A page that was asked for before this no longer shows the best of a pool.
    stale_before: Moment,
    budget: Budget,
    /// The links that are to be sent a sketch, in turn.
    due: VecDeque<LinkId>,
    /// What all passes had found at the last tick.
    finds: u64,
    refills_until: Moment,
}

/// What else the node is doing, at a tick.
#[derive(Clone, Copy)]
pub(super) struct Occupation {
    pub(super) upstream: Option<LinkId>,
    /// Some page has more on it than can be fetched at once.
    pub(super) is_fetching: bool,
    /// Batches or a block wait for the pool, which would seem to lack all that they are about to bring.
    pub(super) is_trailing: bool,
}

/// How far we are with one neighbour's pool.
struct Progress {
    /// When to ask for more, when we last did, and when last with a sketch.
    due: Moment,
    asked: Moment,
    sketched: Moment,
    owed: Option<PageStart>,
    /// Where the next page starts.
    next: Magnitude,
    /// We ask for the pool as it is one block below our tip.
    looks_back: bool,
    /// The quickest that a page has come, which is as good as a ping.
    round_trip: Option<Duration>,
    /// When the best of the peer's pool should have arrived, once it is listed down to what a block holds.
    best_due: Moment,
    /// When the last page of that came.
    listed_at: Moment,
    /// A pass is under way.
    is_running: bool,
    /// A pass must start here, once any that is under way has ended.
    wanted: Option<Magnitude>,
    /// Why, until that has been counted.
    cause: Option<PassCause>,
    /// The chunks that have been sketched for it, until a pass has reached the end of its pool.
    first_sketched: Option<usize>,
    /// Its last answer showed it at our height.
    is_level: bool,
    /// What it owes is the answer to a probe.
    is_probed: bool,
    /// The next page is the top of the pool, whatever else is under way.
    peeks_next: bool,
    /// The branches that the peer has pooled and we are still fetching, and when we give up on each.
    awaited_branches: Vec<(u64, Moment)>,
}

impl Progress {
    /// Whether the next page is more than routine.
    fn is_pressing(&self) -> bool {
        self.is_running || self.wanted.is_some() || self.best_due == Moment::NEVER
    }

    /// Where the next request starts, and its size.
    fn start_page(&mut self) -> (PageStart, (usize, u16)) {
        let start = match self.wanted.take_if(|_| !self.is_running) {
            Some(top) => {
                (self.is_running, self.next) = (true, top);
                PageStart::Top
            }
            None if self.peeks_next => PageStart::Peek,
            None => PageStart::Next,
        };
        self.peeks_next = !self.is_running && start == PageStart::Next;
        self.owed = Some(start);
        let routine = ROUTINE_PAGES[usize::from(start == PageStart::Next)];
        (start, if self.is_running { FULL_PAGE } else { routine })
    }

    fn want(&mut self, top: Magnitude, cause: PassCause) {
        if self.wanted < Some(top) {
            (self.wanted, self.cause) = (Some(top), Some(cause));
        }
    }

    /// Whether the next request only asks for its height.
    fn needs_probe(&self) -> bool {
        !self.is_level && self.is_pressing()
    }

    fn wants_whole_pass(&self) -> bool {
        self.wanted == Some(Magnitude::MAX)
    }
}

impl PoolSync {
    pub(super) fn new(now: Moment) -> Self {
        Self {
            peers: BTreeMap::new(),
            tips: VecDeque::new(),
            height: 0,
            recovered_height: 0,
            vacancies_due: Moment::NEVER,
            stale_before: Moment::START,
            budget: Budget::new(SKETCHED_CHUNKS.0, SKETCHED_CHUNKS.1, now),
            due: VecDeque::new(),
            finds: 0,
            refills_until: now,
        }
    }

    pub(super) fn add_peer(&mut self, link: LinkId, now: Moment) {
        let progress = Progress {
            due: now,
            asked: now,
            sketched: now,
            owed: None,
            next: Magnitude::MAX,
            looks_back: false,
            round_trip: None,
            best_due: Moment::NEVER,
            listed_at: Moment::START,
            is_running: false,
            wanted: Some(Magnitude::MAX),
            cause: Some(PassCause::Link),
            first_sketched: Some(0),
            is_level: true,
            is_probed: false,
            peeks_next: false,
            awaited_branches: Vec::new(),
        };
        self.peers.insert(link, progress);
    }

    pub(super) fn remove_peer(&mut self, link: LinkId) {
        self.peers.remove(&link);
        self.due.retain(|other| *other != link);
    }

    pub(super) fn is_busy(&self) -> bool {
        self.vacancies_due < Moment::NEVER
            || self.peers.values().any(|peer| !peer.awaited_branches.is_empty())
            || self.peers.values().any(|peer| peer.is_pressing() && peer.owed.is_none())
    }

    /// Whether all of this peer's pool that could be in the next block has been listed, and has had time to
    /// arrive. And when the last page of that came.
    pub(super) fn best_listed(&self, link: LinkId, now: Moment) -> (bool, Moment) {
        (self.peers[&link].best_due <= now, self.peers[&link].listed_at)
    }

    /// Whether a pass through this peer's pool is under way, or has yet to begin.
    pub(super) fn is_passing(&self, link: LinkId) -> bool {
        self.peers[&link].is_pressing()
    }

    pub(super) fn is_refilling(&self, now: Moment) -> bool {
        now < self.refills_until
    }

    /// Reads every pool again from the top.
    pub(super) fn ask_for_best(&mut self, now: Moment) {
        self.stale_before = now;
        for peer in self.peers.values_mut() {
            (peer.best_due, peer.due) = (Moment::NEVER, now);
            peer.is_running = false;
            peer.want(Magnitude::MAX, PassCause::Absence);
        }
    }

    /// Audits no longer cover us, so the routine pages must not wait as if they did.
    pub(super) fn resume_routine(&mut self, now: Moment) {
        for peer in self.peers.values_mut() {
            peer.due = peer.due.min(now + ROUTINE_GAPS[0]);
        }
    }

    /// Our floor has fallen from `former`, and the neighbours have been told.
    pub(super) fn ask_for_refills(&mut self, former: FeeRate, now: Moment) {
        for peer in self.peers.values_mut() {
            peer.want(Magnitude::of_feerate(former), PassCause::Floor);
            peer.due = peer.due.min(now.max(peer.asked + FULL_PAGE_GAP));
        }
    }

    pub(super) fn round_trip(&self, link: LinkId) -> Option<Duration> {
        self.peers[&link].round_trip
    }

    /// We may lack something, anywhere in the peer's pool. The best of it must not wait for a
    /// sync that is already far down.
    pub(super) fn note_missed(&mut self, link: LinkId, cause: PassCause, now: Moment) {
        let peer = self.progress(link);
        peer.peeks_next |= peer.is_running && !peer.wants_whole_pass();
        peer.want(Magnitude::MAX, cause);
        peer.due = peer.due.min(now + FULL_PAGE_GAP);
    }

    /// Remembers a new tip. After a reorganization, tells the neighbours which one we have left.
    pub(super) fn handle_tip_change(&mut self, is_reorganization: bool, cx: &mut Context<'_>) {
        // A tip from before a restart is not remembered, and no neighbour will recognize 0.
        if is_reorganization {
            self.tell_of_branch(self.tips.front().copied().unwrap_or(0), cx);
        }
        // While our tip was lower we dropped and refused what was not final there. A neighbour that never
        // went down has kept that, and has no reason to offer it again.
        let former = std::mem::replace(&mut self.height, cx.view.tip().height);
        if self.height < former {
            self.recovered_height = self.recovered_height.max(former + 1);
        } else if former < self.recovered_height {
            for link in self.links() {
                self.note_missed(link, PassCause::Branch, cx.clock.now);
            }
        }
        self.tips.truncate(REMEMBERED_TIPS - 1);
        self.tips.push_front(digest(cx.view.tip().hash));
    }

    /// Tells the neighbours that the branch of `tip` has entered the pool unannounced.
    pub(super) fn tell_of_branch(&self, tip: u64, cx: &mut Context<'_>) {
        for link in self.links() {
            cx.outbox.send(link, GossipMessage::Undone { tip });
        }
    }

    pub(super) fn handle_undone(&mut self, link: LinkId, tip: u64, cx: &Context<'_>) {
        self.check_branch(link, (tip, cx.clock.now + BRANCH_WAIT), cx);
    }

    /// Syncs with a peer that has pooled the branch of `tip`, unless we have it or soon will.
    fn check_branch(&mut self, link: LinkId, (tip, until): (u64, Moment), cx: &Context<'_>) {
        let is_among = |tips: &[BlockHash]| tips.iter().any(|hash| digest(*hash) == tip);
        if self.tips.contains(&tip) || is_among(cx.forks.whole_tips()) {
            return;
        }
        let awaited = &mut self.progress(link).awaited_branches;
        if !is_among(cx.forks.awaited_tips()) || cx.clock.now >= until {
            self.note_missed(link, PassCause::Branch, cx.clock.now);
        } else if awaited.iter().all(|(other, _)| *other != tip) {
            awaited.push((tip, until));
        }
    }

    /// Chooses who is asked for a page, of those that are due and for which we have no queue. Who has waited longest
    /// goes first. Every neighbour would list what we lack, so while listed offers are being fetched, only one is.
    pub(super) fn tick(
        &mut self,
        has_queue: impl Fn(LinkId) -> bool,
        occupation: Occupation,
        common: &mut Common,
        cx: &mut Context<'_>,
    ) {
        self.ask_about_vacancies(common, cx);
        let (effort, now) = (&common.effort.asking, cx.clock.now);
        let (mut at_once, mut due) = (VecDeque::new(), Vec::new());
        for (&link, neighbour) in &common.neighbours {
            for branch in std::mem::take(&mut self.progress(link).awaited_branches) {
                self.check_branch(link, branch, cx);
            }
            let (peer, is_open) = (&self.peers[&link], neighbour.their_salt.is_some());
            if peer.owed.is_some() || peer.due > now || !is_open || has_queue(link) {
                continue;
            }
            // A first pass that has no end must not use up what is kept for the next link.
            let is_urgent = peer.first_sketched.is_some_and(|named| named <= 2 * cx.pool.len())
                || occupation.upstream == Some(link)
                || now >= peer.sketched + URGENT_AFTER;
            if peer.needs_probe() {
                at_once.push_back(link);
            } else if effort.allows(neighbour, is_urgent, now) {
                due.push((peer.sketched + STRANGERS_WAIT * neighbour.is_stranger().into(), link));
            }
        }
        due.sort_unstable();
        let before = std::mem::replace(&mut self.finds, common.stats.listed_finds);
        // More pages would only fill a narrow network.
        let may_refill = cx.roots.key.is_some() && cx.strain.narrow_bytes.is_none();
        if may_refill && self.finds - before >= REFILLING_FINDS {
            self.refills_until = now + REFILLING_FOR;
        }
        let leading = self.leading_passes(common, now);
        at_once
            .extend(due.extract_if(.., |(_, link)| leading.contains(link)).map(|(_, link)| link));
        due.truncate(match effort.is_sparing() {
            true => usize::from(!occupation.is_trailing),
            false if occupation.is_fetching || self.is_refilling(now) => 1,
            false => usize::MAX,
        });
        self.due = at_once;
        self.due.extend(due.into_iter().map(|(_, link)| link));
    }

    /// The passes that are furthest down, while refilling. Taking turns, forty would each list all before any went deeper.
    /// A peer that claims to be far down only takes a place here, and the others keep their turns.
    fn leading_passes(&self, common: &Common, now: Moment) -> Vec<LinkId> {
        let running = self.peers.iter().filter(|(link, peer)| {
            let is_stuck = peer.owed.is_some() && now - peer.asked > LONGEST_ROUND_TRIP;
            let is_fit = peer.is_level && !is_stuck && !common.neighbours[link].is_stranger();
            self.is_refilling(now) && peer.is_running && is_fit
        });
        let mut running =
            Vec::from_iter(running.map(|(link, peer)| (peer.next, peer.round_trip, *link)));
        running.sort_unstable();
        running.into_iter().take(LEADING_PASSES).map(|(.., link)| link).collect()
    }

    /// A link has been opened. While sketches are scarce, the peer must answer a probe before it costs one.
    pub(super) fn handle_open(&mut self, link: LinkId, common: &mut Common, cx: &mut Context<'_>) {
        let is_scarce = self.budget.left(cx.clock.now) < SKETCHED_CHUNKS.1 - SKETCHED_CHUNKS.1 / 8;
        let is_stranger = common.neighbours[&link].is_stranger();
        self.progress(link).is_level =
            !(common.effort.asking.is_sparing() || is_scarce && is_stranger);
        self.send_sketch(link, common, cx);
    }

    pub(super) fn has_sketches_due(&self) -> bool {
        !self.due.is_empty()
    }

    pub(super) fn send_next_sketch(&mut self, common: &mut Common, cx: &mut Context<'_>) {
        if let Some(link) = self.due.pop_front() {
            self.send_sketch(link, common, cx);
        }
    }

    /// Asks for a page if the budget allows, or probes.
    fn send_sketch(&mut self, link: LinkId, common: &mut Common, cx: &mut Context<'_>) {
        let (now, is_spent) = (cx.clock.now, self.budget.left(cx.clock.now) == 0);
        let peer = self.progress(link);
        if !cx.is_ready || is_spent && !peer.needs_probe() {
            return self.due.clear();
        }
        (peer.asked, peer.is_probed) = (now, peer.needs_probe());
        peer.looks_back &= peer.is_pressing() && may_look_back(common, now);
        let height = cx.view.tip().height.saturating_sub(peer.looks_back.into());
        let height = cx.forks.height_of(link).unwrap_or(height);
        if peer.is_probed {
            let (start, sketch) =
                (PageStart::Peek, Sketch { bottom: Magnitude::MAX, ..Sketch::EMPTY });
            peer.owed = Some(start);
            return cx
                .outbox
                .send(link, GossipMessage::SyncPool { start, limit: 0, height, sketch });
        }
        let (start, (most_chunks, limit)) = peer.start_page();
        peer.sketched = now;
        if let Some(cause) = peer.cause.take_if(|_| start == PageStart::Top) {
            common.stats.passes[cause as usize] += 1;
        }
        let top = if start == PageStart::Peek { Magnitude::MAX } else { peer.next };
        let neighbour = &common.neighbours[&link];
        let (sketch, named) = common.sketcher.sketch((top, most_chunks), neighbour.salt(), cx.pool);
        cx.outbox.send(link, GossipMessage::SyncPool { start, limit, height, sketch });
        peer.first_sketched = peer.first_sketched.map(|sum| sum + named);
        common.stats.chunks_named += named as u64;
        common.effort.asking.spend(neighbour, named as u64, now);
        self.budget.spend(named as u64, now);
    }

    /// Takes a page with so many offers, which are the caller's to pursue. Nothing under `least` can be in the next block.
    /// Returns how long it has taken, unless the peer may have put it off.
    pub(super) fn handle_page(
        &mut self,
        link: LinkId,
        (end, offers, least): (PageEnd, u64, Magnitude),
        common: &mut Common,
        routine_gap: Duration,
        now: Moment,
    ) -> Result<Option<Duration>, &'static str> {
        let (stale_before, peer) = (self.stale_before, self.progress(link));
        let start = peer.owed.take().ok_or("a page that was not asked for")?;
        let (took, is_of_pass) = (now - peer.asked, peer.is_running && !peer.is_probed);
        peer.round_trip = Some(peer.round_trip.map_or(took, |best| best.min(took)));
        peer.is_level = end != PageEnd::OtherTip;
        common.stats.listed_offers += offers;
        common.effort.asking.spend(&common.neighbours[&link], offers * LOOKING_UP, now);
        let is_fresh = end != PageEnd::OtherTip && peer.asked >= stale_before;
        if is_fresh && start != PageStart::Peek && peer.best_due == Moment::NEVER {
            peer.listed_at = now;
            let is_deep = matches!(end, PageEnd::More(next) if next < least);
            if is_deep || end == PageEnd::Last && !peer.wants_whole_pass() {
                // One round trip for the packages, one for relatives that they lack, and time to judge them.
                // An empty page proves nothing: it leaves out the saved packages that were offered first.
                peer.best_due = now + 2 * took.min(LONGEST_ROUND_TRIP) + PAGE_JUDGING;
            }
        }
        match (start, end) {
            _ if peer.is_probed => {}
            (PageStart::Top, PageEnd::OtherTip) => {
                (peer.is_running, peer.wanted) = (false, peer.wanted.max(Some(peer.next)));
            }
            (PageStart::Peek, PageEnd::OtherTip) => peer.peeks_next = true,
            (PageStart::Peek, _) | (_, PageEnd::OtherTip) => {}
            (_, PageEnd::Last) => {
                (peer.is_running, peer.first_sketched, peer.next) = (false, None, Magnitude::MAX);
            }
            (_, PageEnd::More(next)) => peer.next = next,
        }
        // Just after a block, the peer is at our height or the one below. We try them by turns.
        peer.looks_back ^= end == PageEnd::OtherTip;
        peer.due = match end {
            _ if !peer.is_pressing() => now + routine_gap,
            PageEnd::OtherTip if !may_look_back(common, now) => now + OTHER_TIP_GAP,
            PageEnd::OtherTip => peer.asked + FULL_PAGE_GAP,
            _ if peer.is_probed => now,
            _ => peer.asked + FULL_PAGE_GAP,
        };
        Ok(Some(took).filter(|_| !is_of_pass || !common.effort.asking.is_sparing()))
    }

    fn links(&self) -> Vec<LinkId> {
        self.peers.keys().copied().collect()
    }

    fn progress(&mut self, link: LinkId) -> &mut Progress {
        self.peers.get_mut(&link).expect("the link is up")
    }

    /// Asks every neighbour about the pool's vacancies, when it is time.
    fn ask_about_vacancies(&mut self, common: &mut Common, cx: &mut Context<'_>) {
        let now = cx.clock.now;
        if cx.pool.has_vacancies() {
            self.vacancies_due = self.vacancies_due.min(now + VACANCY_DELAY);
        }
        if now < self.vacancies_due {
            return;
        }
        self.vacancies_due = Moment::NEVER;
        let vacancies = cx.pool.take_vacancies(cx.view);
        if vacancies.is_partial || !vacancies.coins.is_empty() {
            // A neighbour that gets the loser only after our question will offer it as new.
            common.inventory.refusals.doubt_all();
            cx.intake.wake_orphans();
        }
        for link in self.links() {
            if !vacancies.coins.is_empty() {
                cx.outbox.send(link, GossipMessage::Vacant(vacancies.coins.clone()));
            }
            if vacancies.is_partial {
                self.note_missed(link, PassCause::Vacancies, now);
            }
        }
    }
}

/// The pause after a routine page.
pub(super) fn routine_gap(is_audited: bool, rng: &mut impl Rng) -> Duration {
    ROUTINE_GAPS[usize::from(is_audited)].mul_f64(rng.random_range(0.5..1.5))
}

/// How a tip is named in [`GossipMessage::Undone`].
pub(super) fn digest(tip: BlockHash) -> u64 {
    let [a, b, c, d, e, f, g, h, ..] = tip.to_byte_array();
    u64::from_le_bytes([a, b, c, d, e, f, g, h])
}

/// Whether offers of what the latest block took from our pool will be recognized for a while yet, so
/// that a pool which is a block behind can be compared with ours.
fn may_look_back(common: &Common, now: Moment) -> bool {
    common.inventory.tip_age(now) + Duration::from_secs(1) < TIP_SETTLES
}
