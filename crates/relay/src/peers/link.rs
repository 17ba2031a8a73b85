//! What is known about one link, and whether it is still alive.

use std::time::Duration;

use ferro_wire::peers::{Features, PeerMessage};
use ferro_wire::{Moment, Purpose};
use rand::Rng;

use crate::budget::Budget;
use crate::{Direction, Peer};

// Silence is counted in ticks and not on the clock, so that a node that was itself paused or
// stalled does not blame its peers. A busy node can tick and still leave a link unread, so silence
// ends a link only once that has also been drained.

/// Ticks of silence before a ping. A builder holds thousands of courier links, and reports its price on
/// each after every block. So an idle courier waits longer than a block takes, and while all is well
/// only the builder pings, seldom.
const GOSSIP_QUIET_TICKS: u8 = 2;
const COURIER_QUIET_TICKS: u8 = 75;
const BUILDER_QUIET_TICKS: u8 = 240;
/// Ticks between pings of a courier that is not being read. It gives up after 15 s of silence.
const UNREAD_COURIER_TICKS: u64 = 5;
/// Further ticks of silence before the link counts as dead.
const ANSWER_TICKS: u8 = 5;
/// Ticks that a connection may take to greet. Stops sockets that shake hands and then idle.
const GREETING_TICKS: u8 = 5;
/// How often the round trip of a busy gossip link is measured.
const MEASURE_EVERY: Duration = Duration::from_secs(30);
/// Pings and requests for contacts answered in a tick. Stops cheap requests for costly answers.
const ANSWERS_PER_TICK: u8 = 4;
/// Messages of upkeep that are read, each second and at once. Stops a flood of pings.
const UPKEEP_MESSAGES: (u64, u64) = (20, 100);

/// A greeted link, as an operator sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerInfo {
    /// Who is there.
    pub peer: Peer,
    /// What it has named in its greeting. A builder that we dialled as a courier has none until it answers.
    pub features: Features,
    /// When the link was greeted.
    pub since: Moment,
    /// The latest round trip measured.
    pub round_trip: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// We dialled, and the handshake is not done.
    Dialling,
    /// We wait for their `Hello`.
    Greeting,
    /// The other parts of the protocol may use it.
    Up,
}

/// Why a link exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// Outbound gossip, in one of the slots that we fill ourselves.
    Outbound,
    /// Gossip between builders, or with a node that the operator added, whoever dialled.
    Persistent,
    /// Inbound gossip.
    Inbound,
    /// Inbound, and has not said what for.
    Ungreeted,
    /// A courier's, ours or theirs.
    Courier,
}

#[derive(Debug)]
pub(super) struct Link {
    pub(super) info: PeerInfo,
    pub(super) stage: Stage,
    pub(super) role: Role,
    /// Which outbound slot it holds, or was dialled for.
    pub(super) slot: Option<usize>,
    pub(super) paused_until: Moment,
    /// What it has brought that was new to us, ever and as of the last review.
    pub(super) usefulness: u64,
    pub(super) reviewed_usefulness: u64,
    /// It keeps its slot only until another takes it.
    pub(super) is_useless: bool,
    /// We asked for contacts, and will take one answer.
    pub(super) owes_contacts: bool,
    /// One end is closing it on purpose.
    pub(super) is_dismissed: bool,
    pub(super) upkeep: Budget,
    silent_ticks: u8,
    answers: u8,
    ping: Option<(u32, Moment)>,
    next_measurement: Moment,
}

impl Link {
    pub(super) fn new(peer: Peer, stage: Stage, role: Role, now: Moment) -> Self {
        Self {
            info: PeerInfo { peer, features: Features::NONE, since: now, round_trip: None },
            stage,
            role,
            slot: None,
            paused_until: Moment::START,
            usefulness: 0,
            reviewed_usefulness: 0,
            is_useless: false,
            owes_contacts: false,
            is_dismissed: false,
            upkeep: Budget::new(UPKEEP_MESSAGES.0, UPKEEP_MESSAGES.1, now),
            silent_ticks: 0,
            answers: 0,
            ping: None,
            next_measurement: now,
        }
    }

    pub(super) fn hear(&mut self) {
        self.silent_ticks = 0;
    }

    pub(super) fn may_answer(&mut self) -> bool {
        self.answers = self.answers.saturating_add(1);
        self.answers <= ANSWERS_PER_TICK
    }

    pub(super) fn ping(&mut self, now: Moment, rng: &mut impl Rng) -> PeerMessage {
        let nonce = rng.random();
        self.ping = Some((nonce, now));
        self.next_measurement = now + MEASURE_EVERY;
        PeerMessage::Ping(nonce)
    }

    pub(super) fn handle_pong(&mut self, now: Moment, nonce: u32) {
        if let Some((_, sent)) = self.ping.take_if(|(expected, _)| *expected == nonce) {
            self.info.round_trip = Some(now - sent);
        }
    }

    /// Returns a ping, if one is due.
    pub(super) fn tick(&mut self, now: Moment, rng: &mut impl Rng) -> Option<PeerMessage> {
        self.answers = 0;
        let is_due = if self.paused_until > now || self.is_overdue(now) {
            // We are not reading its pings, so it must hear from us some other way. A courier is
            // patient, and there may be thousands, so they are spread over several ticks.
            let turn = self.info.peer.link.0 + now.as_micros() / 1_000_000;
            self.role != Role::Courier || turn.is_multiple_of(UNREAD_COURIER_TICKS)
        } else {
            self.silent_ticks = self.silent_ticks.saturating_add(1);
            self.silent_ticks == self.quiet_ticks() + 1
                || self.info.peer.purpose == Purpose::Gossip && self.next_measurement <= now
        };
        (is_due && self.stage == Stage::Up).then(|| self.ping(now, rng))
    }

    /// Whether it has brought nothing for too long. It is dead unless something of it waits to be read.
    pub(super) fn is_overdue(&self, now: Moment) -> bool {
        let patience = match self.stage {
            // The transport ends a dial that takes too long.
            Stage::Dialling => return false,
            Stage::Greeting => GREETING_TICKS,
            Stage::Up => self.quiet_ticks() + ANSWER_TICKS,
        };
        self.silent_ticks > patience && self.paused_until <= now
    }

    fn quiet_ticks(&self) -> u8 {
        match (self.info.peer.purpose, self.info.peer.direction) {
            (Purpose::Gossip, _) => GOSSIP_QUIET_TICKS,
            (_, Direction::Outbound) => COURIER_QUIET_TICKS,
            (_, Direction::Inbound) => BUILDER_QUIET_TICKS,
        }
    }
}
