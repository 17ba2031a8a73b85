//! How much a member may ask of its leader at once.
//!
//! Notes share a link with Raft's own messages, and become entries that clients' calls queue behind. So each is
//! followed by a [read](crate::reads), which passes through the same queues, and counts as on its way until that
//! is confirmed. The window grows while this takes little longer than it does on idle links.

use std::collections::VecDeque;
use std::time::Duration;

use ferro_wire::Moment;

/// A link of 5 Mbit/s carries this in a third of an election timeout.
const MIN_BYTES: usize = 64 << 10;
/// As much as Raft itself has in flight.
const MAX_BYTES: usize = 4 << 20;
/// How long notes may make other messages wait.
const QUEUE_ALLOWED: Duration = Duration::from_millis(50);
/// After this long without a note, nothing is known of the links.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(1);

/// The notes that are on their way to one leader.
#[derive(Debug)]
pub(crate) struct NoteWindow {
    sent: VecDeque<Sent>,
    sent_bytes: usize,
    room_bytes: usize,
    least_wait: Duration,
    confirmed_at: Moment,
}

#[derive(Debug)]
struct Sent {
    token: u64,
    bytes: usize,
    at: Moment,
}

impl NoteWindow {
    pub fn new(now: Moment) -> Self {
        let (sent, sent_bytes) = Default::default();
        Self {
            sent,
            sent_bytes,
            room_bytes: MIN_BYTES,
            least_wait: Duration::MAX,
            confirmed_at: now,
        }
    }

    pub fn has_room(&self) -> bool {
        self.sent_bytes < self.room_bytes
    }

    /// A note has gone out ahead of the question for `token`.
    pub fn handle_sent(&mut self, token: u64, bytes: usize, now: Moment) {
        if self.sent.is_empty() && now >= self.confirmed_at + FORGOTTEN_AFTER {
            *self = Self::new(now);
        }
        self.sent.push_back(Sent { token, bytes, at: now });
        self.sent_bytes += bytes;
    }

    pub fn handle_confirmed(&mut self, token: u64, now: Moment) {
        let was_used = 2 * self.sent_bytes >= self.room_bytes;
        while let Some(Sent { bytes, at, .. }) = self.sent.pop_front_if(|sent| sent.token <= token)
        {
            (self.least_wait, self.confirmed_at) = (self.least_wait.min(now - at), now);
            self.sent_bytes -= bytes;
            if now - at > self.least_wait + QUEUE_ALLOWED {
                self.room_bytes = self.room_bytes.saturating_sub(bytes / 2).max(MIN_BYTES);
            } else if was_used {
                self.room_bytes = (self.room_bytes + bytes).min(MAX_BYTES);
            }
        }
    }
}
