//! A way to the network that passes only so many packets a second, as a tunnel does, and what TCP does about that.
//!
//! Both directions share one queue, which drops what it has no room for. The host that has the line plays TCP's part
//! for both ends: it holds what was lost until that would be sent again, and takes each dial through its trips.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ferro_wire::Moment;

use super::tally::{PACKET_BYTES, packets_of};
use super::wiring::{CONNECT_AGAIN, DIAL_TIMEOUT};
use super::{Host, Surroundings};
use crate::engine::event::{Dial, End, Event, Frame};

/// What TCP sends in one round trip after a loss.
const WINDOW_BYTES: u32 = 10 * PACKET_BYTES;
/// The packets of each trip of a dial: TCP's two, and then Noise's three with their acknowledgements.
const DIAL_PACKETS: [u32; 5] = [1, 1, 2, 2, 2];
const CONNECTING_TRIPS: usize = 2;
const HANG_UP_PACKETS: u32 = 3;
/// What TCP waits beyond a round trip before it sends again.
const RESEND_MARGIN: Duration = Duration::from_millis(200);
/// The most that the transport lets it wait.
const LONGEST_RESEND: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Line {
    packet_time: Duration,
    /// The longest that a packet waits in the queue.
    queue: Duration,
    free_at: Moment,
    /// The frames of each direction of a connection that were lost, or are behind one that was.
    held: BTreeMap<[End; 2], VecDeque<Frame>>,
    counts: PacketCounts,
}

/// What a host's line has been given.
#[derive(Clone, Copy, Debug, Default)]
pub struct PacketCounts {
    /// All packets.
    pub offered: u64,
    /// Those that the queue had no room for.
    pub dropped: u64,
    /// Dials, from either side.
    pub dials: u64,
}

impl Line {
    /// Says when the packets are through, unless they are dropped.
    fn pass(&mut self, packets: u32, now: Moment) -> Option<Moment> {
        self.counts.offered += u64::from(packets);
        if packets > 0 && self.free_at - now >= self.queue {
            self.counts.dropped += u64::from(packets);
            return None;
        }
        self.free_at = self.free_at.max(now) + self.packet_time * packets;
        Some(self.free_at)
    }

    /// The same for packets that are sent again after each `wait`, until the answer to the first could be back.
    fn send(
        &mut self,
        packets: u32,
        Timing { round_trip, wait }: Timing,
        now: Moment,
    ) -> Option<Moment> {
        let through = self.pass(packets, now)?;
        let copies = round_trip.div_duration_f32(wait) as u32;
        // They come later, and have as good a chance of a place as any packet.
        self.counts.offered += u64::from(copies * packets);
        self.free_at += self.packet_time * copies * packets;
        Some(through)
    }

    fn timing(&self, one_way: Duration, now: Moment) -> Timing {
        let round_trip = 2 * (one_way + (self.free_at - now));
        Timing { round_trip, wait: LONGEST_RESEND.min(round_trip + RESEND_MARGIN) }
    }
}

#[derive(Clone, Copy)]
struct Timing {
    round_trip: Duration,
    /// Before a packet is sent again.
    wait: Duration,
}

impl Host {
    /// From now on all its links share this many packets a second, behind a queue of this length.
    pub fn limit_packets(&mut self, per_s: f64, queue: Duration) {
        let line = self.line.get_or_insert_default();
        (line.packet_time, line.queue) = (Duration::from_secs_f64(per_s.recip()), queue);
    }

    /// The counts since its packets were first limited.
    pub fn packet_counts(&self) -> PacketCounts {
        self.line.as_ref().map(|line| line.counts).unwrap_or_default()
    }

    /// The messages that its line has lost, or that wait behind those.
    pub fn held_frames(&self) -> usize {
        self.line.iter().flat_map(|line| line.held.values()).map(VecDeque::len).sum()
    }

    /// When its line will have passed all that is queued.
    pub fn line_idle_at(&self) -> Moment {
        self.line.as_ref().map_or(Moment::START, |line| line.free_at)
    }

    /// Takes a frame from one end toward the other, through the line if there is one.
    pub(super) fn cross(
        &mut self,
        ends: [End; 2],
        frame: Frame,
        at: Moment,
        world: &mut Surroundings<'_>,
    ) {
        let Some(line) = &mut self.line else { return self.emerge(ends, frame, at, world) };
        if let Some(held) = line.held.get_mut(&ends) {
            return held.push_back(frame);
        }
        let timing = line.timing(world.atlas.one_way(ends[0].host, ends[1].host), at);
        match line.send(frame.packets, timing, at) {
            Some(through) => self.emerge(ends, frame, through, world),
            None => {
                line.held.insert(ends, [frame].into());
                self.schedule(at + timing.wait, Event::Resend(ends));
            }
        }
    }

    /// Sends a window of what is held, unless the connection has ended.
    pub(super) fn resend(&mut self, ends: [End; 2], at: Moment, world: &mut Surroundings<'_>) {
        let is_open = self.wire(ends[usize::from(ends[1].host == self.index)]).is_some();
        let Some(line) = &mut self.line else { return };
        let Some(mut held) = line.held.remove(&ends).filter(|_| is_open) else { return };
        let (mut count, mut bytes) = (0, 0);
        while let Some(frame) = held.get(count).filter(|_| bytes < WINDOW_BYTES) {
            (count, bytes) = (count + 1, bytes + frame.bytes);
        }
        let timing = line.timing(world.atlas.one_way(ends[0].host, ends[1].host), at);
        let through = line.send(packets_of(bytes), timing, at);
        let rest = held.split_off(through.map_or(0, |_| count));
        if !rest.is_empty() {
            line.held.insert(ends, rest);
            self.schedule(at + timing.wait, Event::Resend(ends));
        }
        if let Some(through) = through {
            held.into_iter().for_each(|frame| self.emerge(ends, frame, through, world));
        }
    }

    /// Takes a dial one trip further through the line of either end. After the last it goes on.
    pub(super) fn advance_dial(
        &mut self,
        mut dial: Dial,
        at: Moment,
        world: &mut Surroundings<'_>,
    ) {
        let (Some(line), Some(&packets)) = (&mut self.line, DIAL_PACKETS.get(dial.trips)) else {
            return self.pass_dial_on(dial, at, world);
        };
        line.counts.dials += u64::from(dial.began_at.is_none());
        let began_at = *dial.began_at.get_or_insert(at);
        let mut timing = line.timing(world.atlas.one_way(dial.from.host, dial.to), at);
        if dial.trips < CONNECTING_TRIPS {
            timing.wait = CONNECT_AGAIN;
        }
        let through = line.send(packets, timing, at);
        let next_at = through.unwrap_or(at + timing.wait);
        if next_at > dial.until {
            line.pass(HANG_UP_PACKETS * u32::from(dial.trips > 0), at);
            let failure = self.cause(dial.until, Event::Reset { to: dial.from });
            return world.mail.post(dial.from.host, failure);
        }
        dial.trips += usize::from(through.is_some());
        if through.is_some() && dial.trips == CONNECTING_TRIPS {
            // As in the transport, the handshake gets time of its own.
            dial.until = next_at + DIAL_TIMEOUT + (next_at - began_at);
        }
        self.schedule(next_at, Event::Dialling(dial));
    }

    /// Counts the packets that end a connection.
    pub(super) fn charge_hang_up(&mut self) {
        self.line.as_mut().and_then(|line| line.pass(HANG_UP_PACKETS, self.now));
    }
}
