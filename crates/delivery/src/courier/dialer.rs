//! Keeps one link to one builder open for as long as it is wanted.
//!
//! A slow link is kept until its replacement is up. The flood that slows it may also keep out a dial.

use std::time::Duration;

use ferro_wire::{Contact, LinkId, Moment};
use rand::Rng;

use ferro_relay::{Backoff, CloseReason, Outbox};

/// The longest that a new parcel waits for a dial to begin.
const HURRIED_WAIT: Duration = Duration::from_millis(200);
/// The longest wait between dials while there is a parcel to deliver, and while there is none.
const LONGEST_WAIT_IN_USE: Duration = Duration::from_secs(2);
const LONGEST_WAIT_IDLE: Duration = Duration::from_secs(30);
/// The wait after a full builder sent us away, while there are parcels and for a standing link. With
/// more senders than places, they evict each other that often.
const DISMISSED_WAIT_IN_USE: Duration = Duration::from_secs(5);
const DISMISSED_WAIT_STANDING: Duration = Duration::from_secs(60);
/// Every node dials every builder, so a network's start or a builder's restart brings it all their
/// handshakes together. Dials that no parcel waits for are spread over this long for each builder beyond the
/// first few, since a network with more builders has more nodes: 11 s for 40.
const SPREAD: (Duration, usize) = (Duration::from_millis(350), 8);
/// A dial that fails after this long was not refused, but *unanswered*. The builder's network may be full, so the next
/// dial leaves it a rest that no parcel cuts short. That doubles from the first of these to the second.
const UNANSWERED: Duration = Duration::from_secs(1);
const RESTS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(6)];
/// The least time between the dials for a replacement.
const REPLACEMENTS_APART: Duration = Duration::from_millis(400);
/// A link that lasted this long worked. One that is accepted and dropped at once is a failure.
const PROVEN: Duration = Duration::from_secs(10);

/// How much the courier needs its links.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Need {
    None,
    /// A parcel may come.
    Warm,
    /// The builder is out of the others' reach, so only a link of our own shows that it runs.
    Listening,
    /// A few links are kept for heartbeats and for carrying, whatever the wallets do.
    Standing,
    /// There are parcels.
    InUse,
}

#[derive(Debug)]
pub(super) struct Dialer {
    pub(super) contact: Contact,
    is_for_rescues: bool,
    link: Option<LinkId>,
    is_up: bool,
    /// When the last dial began, or the link last went down.
    since: Moment,
    /// How long to stay down, before the cap that depends on the need.
    wait: Duration,
    backoff: Backoff,
    /// How much longer, if the link is only to be warm, and the most that chance adds to that.
    idle_wait: Duration,
    spread: Duration,
    is_dismissed: bool,
    /// A dial for a link to take the place of the one that is up, and when the last such dial began.
    replacement: Option<LinkId>,
    replaced_at: Moment,
    /// No dial begins before this.
    rests_until: Moment,
    rests: Backoff,
}

impl Dialer {
    pub(super) fn new(contact: Contact, builders: usize, now: Moment, rng: &mut impl Rng) -> Self {
        let (since, wait) = (now, Duration::ZERO);
        let spread = SPREAD.0 * builders.saturating_sub(SPREAD.1) as u32;
        Self {
            contact,
            is_for_rescues: false,
            link: None,
            is_up: false,
            since,
            wait,
            backoff: Backoff::default(),
            idle_wait: spread.mul_f32(rng.random()),
            spread,
            is_dismissed: false,
            replacement: None,
            replaced_at: Moment::START,
            rests_until: since,
            rests: Backoff::new(RESTS[0]),
        }
    }

    /// One for a link that carries only rescues. It is wanted once the main link is up, whose dial was spread out.
    pub(super) fn for_rescues(&self) -> Self {
        Self { is_for_rescues: true, idle_wait: Duration::ZERO, spread: Duration::ZERO, ..*self }
    }

    pub(super) fn owns(&self, link: LinkId) -> bool {
        [self.link, self.replacement].contains(&Some(link))
    }

    /// The link, if it is up.
    pub(super) fn link(&self) -> Option<LinkId> {
        self.link.filter(|_| self.is_up)
    }

    /// Returns the link that this one replaces, if any.
    pub(super) fn handle_up(&mut self, link: LinkId) -> Option<LinkId> {
        (self.is_up, self.replacement) = (true, None);
        self.rests = Backoff::new(RESTS[0]);
        self.link.replace(link).filter(|old| *old != link)
    }

    /// Dials a replacement for the link, or gives that dial up if the link has recovered.
    pub(super) fn seek_replacement(&mut self, is_wanted: bool, now: Moment, outbox: &mut Outbox) {
        if let Some(dial) = self.replacement.take_if(|_| !is_wanted) {
            outbox.close(dial, CloseReason::Unwanted("the old link has recovered"));
        } else if is_wanted && now >= self.may_replace_at() {
            self.replacement = Some(self.dial(outbox));
            self.replaced_at = now;
        }
    }

    pub(super) fn may_replace_at(&self) -> Moment {
        match self.replacement {
            Some(_) => Moment::NEVER,
            None => self.rests_until.max(self.replaced_at + REPLACEMENTS_APART),
        }
    }

    pub(super) fn handle_dismissal(&mut self) {
        self.is_dismissed = true;
    }

    /// Waits about twice as long as last time. Chance keeps those who lost a builder together from
    /// coming back together. A link that is only to be warm waits longest.
    /// Returns false if it was only the dial for a replacement.
    pub(super) fn handle_down(&mut self, link: LinkId, now: Moment, rng: &mut impl Rng) -> bool {
        if self.replacement.take_if(|replacement| *replacement == link).is_some() {
            self.rest_after_dial(self.replaced_at, now, rng);
            return false;
        }
        if !self.is_up {
            self.rest_after_dial(self.since, now, rng);
        } else if now - self.since >= PROVEN {
            self.backoff = Backoff::default();
        }
        self.wait = self.backoff.next_wait(LONGEST_WAIT_IDLE, rng);
        let since = if self.is_up { now } else { self.since };
        self.idle_wait = 3 * (now - since) + self.spread.mul_f32(rng.random());
        (self.link, self.is_up, self.since) = (self.replacement.take(), false, since);
        true
    }

    /// The builder is heard again, so it has restarted or a cut has ended.
    pub(super) fn end_rest(&mut self) {
        self.rests_until = Moment::START;
    }

    /// A new parcel is worth a dial, unless the last one went unanswered.
    pub(super) fn hurry(&mut self) {
        if self.link.is_none() {
            (self.is_dismissed, self.idle_wait) = (false, Duration::ZERO);
            (self.wait, self.backoff) =
                (self.wait.min(HURRIED_WAIT), Backoff::new(2 * HURRIED_WAIT));
        }
    }

    /// Waits no longer than if there were a parcel, unless the builder sent us away.
    pub(super) fn shorten_wait(&mut self) {
        (self.wait, self.idle_wait) = (self.wait.min(LONGEST_WAIT_IN_USE), Duration::ZERO);
    }

    pub(super) fn poll_timeout(&self, need: Need) -> Moment {
        let due_at = match (self.link, need) {
            (Some(_), Need::None) => return Moment::START,
            (Some(_), _) | (None, Need::None) => Moment::NEVER,
            (None, Need::Warm) if self.is_dismissed => Moment::NEVER,
            (None, Need::InUse) if self.is_dismissed => self.since + DISMISSED_WAIT_IN_USE,
            (None, Need::Listening | Need::Standing) if self.is_dismissed => {
                self.since + DISMISSED_WAIT_STANDING
            }
            (None, Need::Warm) => self.since + self.wait + self.idle_wait,
            (None, Need::Listening) => {
                self.since + self.wait.min(LONGEST_WAIT_IN_USE) + self.idle_wait
            }
            (None, Need::Standing) => self.since + self.wait,
            (None, Need::InUse) => self.since + self.wait.min(LONGEST_WAIT_IN_USE),
        };
        due_at.max(self.rests_until)
    }

    /// Dials or hangs up, if it is time to.
    pub(super) fn act(&mut self, need: Need, now: Moment, outbox: &mut Outbox) {
        if self.poll_timeout(need) > now {
            return;
        }
        match self.link {
            Some(link) => outbox.close(link, CloseReason::Unwanted("the courier is idle")),
            None => {
                (self.since, self.is_dismissed) = (now, false);
                self.link = Some(self.dial(outbox));
            }
        }
    }

    fn rest_after_dial(&mut self, began_at: Moment, now: Moment, rng: &mut impl Rng) {
        if now - began_at >= UNANSWERED {
            self.rests_until = now + self.rests.next_wait(RESTS[1], rng);
        }
    }

    fn dial(&self, outbox: &mut Outbox) -> LinkId {
        if self.is_for_rescues {
            outbox.dial_for_rescues(self.contact)
        } else {
            outbox.dial(self.contact)
        }
    }
}
