//! Readiness in the node: what it is shown, and what is done on its word.

use std::time::Duration;

use ferro_pool::{Reason, Refusal};
use ferro_relay::heartbeats::{FRESH_FOR, Freshness};
use ferro_sync::blocks::Blocks;
use ferro_sync::progress::Progress;
use ferro_sync::readiness::{Action, Context, PAUSE, Readiness, Unready};
use ferro_wire::{Clock, Moment};

use crate::builders::agreed_height;
use crate::{Node, Output, Reply};

/// An idle node runs this often, or it could not tell a short pause from its own sleep.
const PULSE: Duration = Duration::from_millis(250);
/// A stopped machine's threads may also seem to have waited for a core, so no more of that is believed.
const LONGEST_WAIT: Duration = Duration::from_secs(4);

impl Node {
    /// Whether the node may tell of its packages and sign blocks.
    pub fn is_ready(&self) -> bool {
        self.readiness.is_ready(&self.situation())
    }

    /// Whether it has ever been ready.
    pub fn has_started(&self) -> bool {
        self.readiness.has_started()
    }

    /// What the node is waiting for, if it is not ready.
    pub fn why_not_ready(&self) -> Option<Unready> {
        self.readiness.why_not_ready(&self.situation())
    }

    /// Why it neither saves packages nor climbs ladders, if it does not.
    pub fn why_no_rescues(&self) -> Option<Unready> {
        self.readiness.why_no_rescues(&self.situation())
    }

    /// Why the node gives no reads of its chain and its pool, if it gives none.
    pub fn why_no_reads(&self) -> Option<Unready> {
        self.readiness.why_no_reads(&self.situation())
    }

    /// How far it is with catching up, if it is doing that.
    pub fn progress(&self) -> Option<Progress> {
        self.readiness.progress()
    }

    /// How many builders the node hears, and how lately.
    pub fn freshness(&self) -> Freshness {
        self.readiness.freshness(&self.situation())
    }

    /// Whether it gossips, and takes couriers' parcels.
    pub(super) fn is_relaying(&self) -> bool {
        self.readiness.is_relaying(&self.situation())
    }

    /// What readiness goes by.
    pub(super) fn situation(&self) -> Context<'_> {
        let Self { chain, blocks, peers, snapshots, listener, .. } = self;
        Context {
            chain,
            blocks,
            peers,
            snapshots,
            listener,
            clock: self.clock,
            is_builder: self.is_builder(),
        }
    }

    /// Gives readiness an input, and does what it then wants.
    pub(super) fn drive_readiness<T>(
        &mut self,
        input: impl FnOnce(&mut Readiness, &Context<'_>) -> T,
    ) -> T {
        let (clock, is_builder, had_started) = (self.clock, self.is_builder(), self.has_started());
        let Self { chain, blocks, peers, snapshots, listener, readiness, .. } = self;
        let result = input(
            readiness,
            &Context { chain, blocks, peers, snapshots, listener, clock, is_builder },
        );
        while let Some(action) = self.readiness.poll_action() {
            match action {
                Action::SeekSource => self.peers.seek_a_source(),
                Action::StopSeeking => self.peers.stop_seeking(),
                Action::DialRequired => self.peers.dial_required(),
                Action::ReleaseRequired => self.peers.release_required(&mut self.outbox),
                Action::ResendAbove(height) => self.saved.resend_above(height),
                Action::Refill => self.orders.handle_absence(),
                Action::Restart => self.outputs.push_back(Output::Restart),
            }
        }
        if self.has_started() && !had_started {
            self.agreed_height = agreed_height(&self.situation());
        }
        result
    }

    /// The reply, unless it is a refusal that the blocks which a stale relay has missed could undo.
    pub(super) fn unless_stale(&self, reply: Reply) -> Reply {
        let Reply::Saved(saved) = &reply else { return reply };
        let Some(refusal) = saved.refusal() else { return reply };
        let cx = self.situation();
        // With no better tip to wait for, a quote is the best answer that a wallet can get.
        let is_in_doubt = depends_on_tip(refusal)
            && (self.readiness.expects_better_tip(&cx)
                || refusal.shortfall_sat.is_none() && self.readiness.doubts_refusals(&cx));
        if is_in_doubt { Reply::NotReady(Unready::Stale) } else { reply }
    }

    /// Whether the node has been paused since its last input. If so, give it one before reading from it.
    pub fn was_paused(&self, clock: Clock) -> bool {
        self.time_suspended(clock) > PAUSE || clock.now - self.clock.now > PAUSE
    }

    /// Takes note that its thread has `waited` for a core since the last input. That much of the gap is no pause.
    pub fn allow_for_wait(&mut self, clock: Clock, waited: Duration) {
        let gap = (clock.now - self.clock.now).saturating_sub(waited.min(LONGEST_WAIT));
        if gap <= PAUSE && self.time_suspended(clock) <= PAUSE {
            self.clock = clock;
        }
    }

    /// The monotonic clock stands still while a machine is suspended.
    fn time_suspended(&self, clock: Clock) -> Duration {
        let on_the_wall = Duration::from_millis(clock.unix_ms.saturating_sub(self.clock.unix_ms));
        on_the_wall.saturating_sub(clock.now - self.clock.now)
    }

    pub(super) fn poll_pulse_timeout(&self) -> Moment {
        self.clock.now + PULSE
    }

    /// Moves the node's clock on, and notes any pause since the last input.
    pub(super) fn advance_clock(&mut self, clock: Clock) {
        let was_paused = self.was_paused(clock);
        if self.time_suspended(clock) >= FRESH_FOR {
            self.listener.forget_beats();
            self.readiness.forget_beats();
        }
        self.clock = clock;
        if was_paused {
            self.orders.handle_pause();
            self.group.iter_mut().for_each(|group| group.member.handle_pause(clock.now));
            self.drive_readiness(Readiness::handle_pause);
            self.listener.handle_pause();
            // Our word is void before we answer any question that has waited.
            self.drive_blocks(Blocks::advance);
        }
    }
}

/// Whether a block could lift the refusal by itself. That is any which another honest node might not give, unless it
/// lies in the call or in this node.
fn depends_on_tip(refusal: &Refusal) -> bool {
    let is_lasting = matches!(
        refusal.reason,
        Reason::PackageNotConnected
            | Reason::SpendsConflict
            | Reason::MaxFeeExceeded
            | Reason::StorageFailed
    );
    !is_lasting && !refusal.reason.sender_is_to_blame()
}
