//! Pool sync, the repair path: finding what a neighbour holds and we missed.
//!
//! A new link's pool is paged through from end to end, best chunks first. So is one whose offers we
//! had to drop, or whose peer has left a branch that we never saw. After that each link gets a short
//! page now and then, by turns from the top of the pool and from further down. That heals restarts,
//! partitions and overflow without anyone having to notice them.
//!
//! After a partition the ten seconds depend on a full sync, so it asks for several pages at once,
//! and does not wait for a peer that is still fetching our newest blocks.
//!
//! When our floor falls, each neighbour's pool is paged through from the old floor down to the new. That
//! is a *refill*. The neighbour knows where to start from the floors that it was told.
//!
//! What lost to a conflict here may be anywhere in a neighbour's pool, and the neighbour has no
//! reason to offer it again. So when coins become cheaper to spend, we ask who spends them.

use std::collections::VecDeque;
use std::time::Duration;

use bitcoin::hashes::Hash;
use ferro_chain::BlockHash;
use ferro_wire::Moment;
use ferro_wire::gossip::{GossipMessage, MAX_ITEMS, PageEnd, PageStart};
use rand::Rng;

use super::context::{Common, Context};
use super::inventory::TIP_SETTLES;
use super::slots::{PeerSlot, PerPeer};
use crate::budget::Budget;

/// The least time from one request of a full sync to the next.
const FULL_PAGE_GAP: Duration = Duration::from_millis(150);
/// The pages that a full sync asks for at once, beside the first. That is about as much as the
/// peer's allowance for serving us will bear.
const EXTRA_PAGES_AT_ONCE: usize = 4;
/// The rate and burst allowed for one link's extra pages. The burst is a full pool's worth. So a
/// peer that causes one sync after another, by freeing coins or by flooding, only gets the slow
/// rate.
const EXTRA_PAGES: (u64, u64) = (1, 200);
/// About how long the packages of a full page take to judge, with real signatures.
const PAGE_JUDGING: Duration = Duration::from_millis(200);
/// A page that takes longer than this was held up by its sender, and not by the distance.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(1);
/// The pause after a page that could not be compared.
const OTHER_TIP_GAP: Duration = Duration::from_millis(500);
/// The mean pause between one link's routine pages.
const ROUTINE_GAP: Duration = Duration::from_secs(8);
/// A routine page from the top, and one from further down. Sixteen links then cost about a
/// hundredth of peak traffic.
const ROUTINE_OFFERS: (u16, u16) = (256, 1024);
/// Our former tips that are remembered. A neighbour that leaves an older one is synced needlessly.
const REMEMBERED_TIPS: usize = 32;
/// The question about cheaper coins waits this long. By then the neighbours have usually dropped the
/// conflict too, and do not answer with it. It also keeps a loop of cycles to two questions a second.
const VACANCY_DELAY: Duration = Duration::from_millis(500);
/// How long a branch that a neighbour has pooled may take to arrive as blocks, if it is on its way.
/// That is all that a peer gains by serving it slowly.
const BRANCH_WAIT: Duration = Duration::from_secs(4);

pub(super) struct PoolSync {
    peers: PerPeer<Progress>,
    /// The digests of our latest tips, newest first.
    tips: VecDeque<u64>,
    /// The height of our tip, and the one at which it outgrows any branch that it has gone down from.
    height: u32,
    recovered_height: u32,
    /// When to ask about the coins that have become cheaper to spend.
    vacancies_due: Moment,
    /// A page that was asked for before this no longer shows the best of a pool.
    stale_before: Moment,
}

/// How far we are with one neighbour's pool.
struct Progress {
    /// When to ask for more, and when we last did.
    due: Moment,
    asked: Moment,
    /// The pages that the peer owes, oldest first.
    owed: VecDeque<PageStart>,
    extra_pages: Budget,
    /// We ask for the pool as it is one block below our tip.
    looks_back: bool,
    /// The quickest that a page has come, which is as good as a ping.
    round_trip: Option<Duration>,
    /// When the best of the peer's pool should have arrived, once it is listed down to what a block holds.
    best_due: Moment,
    /// When the last page of that came.
    listed_at: Moment,
    /// A full sync or a refill is under way.
    is_running: bool,
    /// A full sync must start, once any that is under way has ended.
    is_wanted: bool,
    /// The same for a refill. A full sync that starts later does for it.
    wants_refill: bool,
    /// The next page is the top of the pool, whatever else is under way.
    peeks_next: bool,
    /// The branches that the peer has pooled and we are still fetching, and when we give up on each.
    awaited_branches: Vec<(u64, Moment)>,
}

impl Progress {
    /// Whether the next page is more than routine.
    fn is_pressing(&self) -> bool {
        self.is_running || self.is_wanted || self.wants_refill || self.best_due == Moment::NEVER
    }

    fn next_page(&self) -> (PageStart, u16) {
        match (self.is_running, self.is_wanted, self.peeks_next) {
            (true, _, true) => (PageStart::Peek, MAX_ITEMS as u16),
            (true, _, false) => (PageStart::Next, MAX_ITEMS as u16),
            (false, true, _) => (PageStart::Top, MAX_ITEMS as u16),
            (false, false, _) if self.wants_refill => (PageStart::Next, MAX_ITEMS as u16),
            (false, false, true) => (PageStart::Peek, ROUTINE_OFFERS.0),
            (false, false, false) => (PageStart::Next, ROUTINE_OFFERS.1),
        }
    }
}

impl PoolSync {
    pub(super) fn new() -> Self {
        Self {
            peers: PerPeer::default(),
            tips: VecDeque::new(),
            height: 0,
            recovered_height: 0,
            vacancies_due: Moment::NEVER,
            stale_before: Moment::START,
        }
    }

    pub(super) fn add_peer(&mut self, slot: PeerSlot, now: Moment) {
        let progress = Progress {
            due: now,
            asked: now,
            owed: VecDeque::new(),
            extra_pages: Budget::new(EXTRA_PAGES.0, EXTRA_PAGES.1, now),
            looks_back: false,
            round_trip: None,
            best_due: Moment::NEVER,
            listed_at: Moment::START,
            is_running: false,
            is_wanted: true,
            wants_refill: false,
            peeks_next: false,
            awaited_branches: Vec::new(),
        };
        self.peers.insert(slot, progress);
    }

    pub(super) fn remove_peer(&mut self, slot: PeerSlot) {
        self.peers.remove(slot);
    }

    pub(super) fn is_busy(&self) -> bool {
        self.vacancies_due < Moment::NEVER
            || self.peers.values().any(|peer| !peer.awaited_branches.is_empty())
            || self.peers.values().any(|peer| peer.is_pressing() && peer.owed.is_empty())
    }

    /// Whether all of this peer's pool that could be in the next block has been listed, and has had time to
    /// arrive. And when the last page of that came.
    pub(super) fn best_listed(&self, slot: PeerSlot, now: Moment) -> (bool, Moment) {
        (self.peers[slot].best_due <= now, self.peers[slot].listed_at)
    }

    /// Reads every pool again from the top.
    pub(super) fn ask_for_best(&mut self, now: Moment) {
        self.stale_before = now;
        for slot in self.peers.slots().iter() {
            let peer = &mut self.peers[slot];
            (peer.best_due, peer.due) = (Moment::NEVER, now);
            (peer.is_running, peer.is_wanted) = (false, true);
        }
    }

    /// Our floor has fallen, and the neighbours have been told.
    pub(super) fn ask_for_refills(&mut self, now: Moment) {
        for slot in self.peers.slots().iter() {
            let peer = &mut self.peers[slot];
            (peer.wants_refill, peer.due) = (true, peer.due.min(now + FULL_PAGE_GAP));
        }
    }

    pub(super) fn round_trip(&self, slot: PeerSlot) -> Option<Duration> {
        self.peers[slot].round_trip
    }

    /// We may lack something, anywhere in the peer's pool. The best of it must not wait for a
    /// sync that is already far down.
    pub(super) fn note_missed(&mut self, slot: PeerSlot, now: Moment) {
        let peer = &mut self.peers[slot];
        peer.peeks_next |= peer.is_running && !peer.is_wanted;
        peer.is_wanted = true;
        peer.due = peer.due.min(now + FULL_PAGE_GAP);
    }

    /// Remembers a new tip. After a reorganization, tells the neighbours which one we have left.
    pub(super) fn handle_tip_change(
        &mut self,
        is_reorganization: bool,
        common: &Common,
        cx: &mut Context<'_>,
    ) {
        // A tip from before a restart is not remembered, and no neighbour will recognize 0.
        if is_reorganization {
            self.tell_of_branch(self.tips.front().copied().unwrap_or(0), common, cx);
        }
        // While our tip was lower we dropped and refused what was not final there. A neighbour that never
        // went down has kept that, and has no reason to offer it again.
        let former = std::mem::replace(&mut self.height, cx.view.tip().height);
        if self.height < former {
            self.recovered_height = self.recovered_height.max(former + 1);
        } else if former < self.recovered_height {
            self.peers.slots().iter().for_each(|slot| self.note_missed(slot, cx.clock.now));
        }
        self.tips.truncate(REMEMBERED_TIPS - 1);
        self.tips.push_front(digest(cx.view.tip().hash));
    }

    /// Tells the neighbours that the branch of `tip` has entered the pool unannounced.
    pub(super) fn tell_of_branch(&self, tip: u64, common: &Common, cx: &mut Context<'_>) {
        for slot in self.peers.slots().iter() {
            common.send(slot, GossipMessage::Undone { tip }, cx.outbox);
        }
    }

    pub(super) fn handle_undone(&mut self, slot: PeerSlot, tip: u64, cx: &Context<'_>) {
        self.check_branch(slot, (tip, cx.clock.now + BRANCH_WAIT), cx);
    }

    /// Syncs with a peer that has pooled the branch of `tip`, unless we have it or soon will.
    fn check_branch(&mut self, slot: PeerSlot, (tip, until): (u64, Moment), cx: &Context<'_>) {
        let is_among = |tips: &[BlockHash]| tips.iter().any(|it| digest(*it) == tip);
        if self.tips.contains(&tip) || is_among(cx.forks.whole_tips()) {
            return;
        }
        let awaited = &mut self.peers[slot].awaited_branches;
        if !is_among(cx.forks.awaited_tips()) || cx.clock.now >= until {
            self.note_missed(slot, cx.clock.now);
        } else if awaited.iter().all(|(other, _)| *other != tip) {
            awaited.push((tip, until));
        }
    }

    /// Asks a peer for its next pages, if they are due.
    pub(super) fn ask_if_due(&mut self, slot: PeerSlot, common: &Common, cx: &mut Context<'_>) {
        for branch in std::mem::take(&mut self.peers[slot].awaited_branches) {
            self.check_branch(slot, branch, cx);
        }
        let (peer, now) = (&mut self.peers[slot], cx.clock.now);
        let is_open = common.neighbours[slot].their_salt.is_some();
        if !peer.owed.is_empty() || peer.due > now || !is_open || !cx.is_ready {
            return;
        }
        let (start, limit) = peer.next_page();
        peer.asked = now;
        peer.owed.push_back(start);
        if peer.is_running && start == PageStart::Next {
            while peer.owed.len() <= EXTRA_PAGES_AT_ONCE && peer.extra_pages.try_spend(1, now) {
                peer.owed.push_back(start);
            }
        }
        if !peer.is_running && (peer.is_wanted || peer.wants_refill) {
            (peer.is_running, peer.is_wanted, peer.wants_refill) = (true, false, false);
        }
        peer.peeks_next = !peer.is_running && start == PageStart::Next;
        peer.looks_back &= peer.is_running && may_look_back(common, now);
        let height = cx.view.tip().height.saturating_sub(peer.looks_back.into());
        let height = cx.forks.height_of(common.neighbours[slot].link).unwrap_or(height);
        for _ in &peer.owed {
            common.send(slot, GossipMessage::SyncPool { start, limit, height }, cx.outbox);
        }
    }

    /// A page has come. Its offers are the caller's to pursue. If it `is_deep`, it ends below the next block.
    pub(super) fn handle_page(
        &mut self,
        slot: PeerSlot,
        (end, is_empty, is_deep): (PageEnd, bool, bool),
        common: &Common,
        rng: &mut impl Rng,
        now: Moment,
    ) -> Result<(), &'static str> {
        let peer = &mut self.peers[slot];
        let start = peer.owed.pop_front().ok_or("a page that was not asked for")?;
        let took = now - peer.asked;
        peer.round_trip = Some(peer.round_trip.map_or(took, |best| best.min(took)));
        let is_fresh = end != PageEnd::OtherTip && peer.asked >= self.stale_before;
        if is_fresh && start != PageStart::Peek && peer.best_due == Moment::NEVER {
            peer.listed_at = now;
            if is_deep || end == PageEnd::Last && !peer.is_wanted {
                // One round trip for the packages, one for relatives that they lack, and time to judge them.
                // An empty page proves nothing: it leaves out the saved packages that were offered first.
                peer.best_due = now + 2 * took.min(LONGEST_ROUND_TRIP) + PAGE_JUDGING;
            }
        }
        if is_empty && !peer.owed.is_empty() {
            peer.extra_pages.refund(1);
        }
        match (start, end) {
            (PageStart::Top, PageEnd::OtherTip) => {
                (peer.is_running, peer.is_wanted) = (false, true)
            }
            (PageStart::Peek, PageEnd::OtherTip) => peer.peeks_next = true,
            (PageStart::Top | PageStart::Next, PageEnd::Last) => peer.is_running = false,
            _ => {}
        }
        if peer.owed.is_empty() {
            // Just after a block, the peer is at our height or the one below. We try them by turns.
            peer.looks_back ^= end == PageEnd::OtherTip;
            peer.due = match end {
                _ if !peer.is_pressing() => now + ROUTINE_GAP.mul_f64(rng.random_range(0.5..1.5)),
                PageEnd::OtherTip if !may_look_back(common, now) => now + OTHER_TIP_GAP,
                _ => peer.asked + FULL_PAGE_GAP,
            };
        }
        Ok(())
    }

    /// Asks every neighbour about the pool's vacancies, when it is time.
    pub(super) fn ask_about_vacancies(&mut self, common: &mut Common, cx: &mut Context<'_>) {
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
        for slot in self.peers.slots().iter() {
            if !vacancies.coins.is_empty() {
                common.send(slot, GossipMessage::Vacant(vacancies.coins.clone()), cx.outbox);
            }
            if vacancies.is_partial {
                self.note_missed(slot, now);
            }
        }
    }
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
