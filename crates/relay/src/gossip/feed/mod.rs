//! The feed: a relay follows one peer's batches, and its other peers only audit that. `journal/feed.md` has the reasons.
//!
//! | Part | What it does |
//! |---|---|
//! | `upstream` | Chooses whom to follow, and leaves one that stalls, withholds or sends junk. |
//! | `misses` | Tells an upstream that withholds from one that is only late. |
//! | `share` | Says whether the feed brings nearly everything, so that the node does not need its other peers. |
//! | `backlog` | Holds what batches have brought, with costly signatures in a line of their own. |
//! | `taking` | Has the pool judge that, as fast as the node has time for. |
//! | `followers` | Gives out this node's slots, and sends them batches. |
//! | `passing` | Makes a builder's batches, and passes on a relay's. |
//! | `audits` | Names what has been passed on, some seconds later. |
//! | `inbox` | Looks up what others have named or offered, once the feed should have brought it. |
//! | `outside` | Decides what is offered to those who have a feed, and which offers they take up at once. |
//!
//! The feed only ever takes the place of offers. A node tells its neighbours from which feerate on it needs none,
//! and takes that back while it has a doubt. It goes on following meanwhile, so that its own followers lose nothing.

mod audits;
mod backlog;
mod followers;
mod inbox;
mod misses;
mod outside;
mod passing;
mod share;
mod taking;
mod upstream;

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_chain::BuilderKey;
use ferro_pool::Pool;
use ferro_wire::gossip::feed::{FeedMessage, Reliance, Standing};
use ferro_wire::gossip::{Magnitude, bytes_of};
use ferro_wire::peers::Features;
use ferro_wire::{LinkId, Moment};

use self::audits::Audits;
pub(super) use self::audits::RIPE;
use self::backlog::Backlog;
use self::followers::Followers;
use self::inbox::Inbox;
use self::outside::Outside;
use self::passing::Sealing;
use self::share::Share;
use self::upstream::Following;
use super::wants::Source;
use super::{Context, Gossip, MESSAGE_COST_BYTES, PassCause};
use crate::{Budget, Direction};

/// A backlog that is older than this shows that the node is behind.
const LAG: Duration = Duration::from_millis(500);
/// The relays that still offer everything to a builder which has its fellows.
const BACKUPS: usize = 2;

/// A node's place in the feed, for its operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeedStatus {
    /// The link that it follows, once that has shown a stamp.
    pub upstream: Option<LinkId>,
    /// How far it is from its root, then.
    pub hops: Option<u8>,
    /// Whether it has told its neighbours that it needs no offers.
    pub is_fed: bool,
    /// How many follow it.
    pub followers: usize,
}

/// Why a relay leaves its upstream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Parting {
    /// It has no room, or we are catching up.
    Blameless,
    /// Its stamps are old, or have come through us.
    Stale,
    /// Audits bring most packages before it does, or it says that it is far behind.
    Late,
    Withholding,
    Junk,
}

pub(super) struct Feed {
    is_on: bool,
    is_builder: bool,
    /// The neighbours that have the feature.
    members: BTreeMap<LinkId, Member>,
    following: Following,
    backlog: Backlog,
    /// The groups of packages that the last slice of that could take, and when it began.
    last_slice: (usize, Moment),
    followers: Followers,
    share: Share,
    sealing: Sealing,
    audits: Audits,
    inbox: Inbox,
    outside: Outside,
    /// What we last told the neighbours that our feed brings.
    fed_from: Magnitude,
    /// A siege that begins again before this has nothing offered once more.
    reoffered_until: Moment,
}

/// A neighbour that has the feature.
struct Member {
    /// What it has said, and what we have told it.
    standing: Standing,
    told: Standing,
    /// Whether we dialled it, or the operator added it.
    is_chosen: bool,
    /// It is not followed until then, and each strike makes the next such time longer.
    shunned_until: Moment,
    strikes: u32,
    /// It has begun to need offers again, and is owed the names of what it was not offered.
    is_owed_names: bool,
    named_at: Moment,
}

impl Feed {
    pub(super) fn new(is_on: bool, is_builder: bool, name: u32, now: Moment) -> Self {
        Self {
            is_on,
            is_builder,
            members: BTreeMap::new(),
            following: Following::new(name),
            backlog: Backlog::default(),
            last_slice: (1, now),
            followers: Followers::new(is_builder, now),
            share: Share::default(),
            sealing: Sealing::new(now),
            audits: Audits::default(),
            inbox: Inbox::default(),
            outside: Outside::new(now),
            fed_from: Magnitude::MAX,
            reoffered_until: now,
        }
    }

    pub(super) fn remove_peer(&mut self, link: LinkId) {
        self.members.remove(&link);
        self.following.remove_peer(link);
        self.backlog.forget(link);
        self.followers.remove(link);
        self.inbox.remove_peer(link);
        self.outside.remove_peer(link);
    }

    /// Whether this is a relay that has a feed, or a neighbour with one.
    pub(super) fn is_in_use(&self) -> bool {
        !self.is_builder && (self.following.link().is_some() || self.has_fed_neighbours())
    }

    /// Whether the neighbours have been told that we need no offers.
    pub(super) fn is_fed(&self) -> bool {
        self.fed_from != Magnitude::MAX
    }

    /// Whether batches wait for the main loop.
    pub(super) fn is_behind(&self, now: Moment) -> bool {
        now - self.backlog.fresh.oldest() > LAG
    }

    /// Whether it has lately brought nearly all that the pool has taken.
    pub(super) fn suffices(&self) -> bool {
        self.share.suffices()
    }

    /// Whether so much has lately been passed on that its cost matters.
    pub(super) fn is_heavy(&self, now: Moment) -> bool {
        now < self.audits.heavy_until
    }

    /// Whether audits have lately shown more than one upstream to withhold.
    pub(super) fn is_besieged(&self, now: Moment) -> bool {
        now < self.following.besieged_until
    }

    /// What a message is charged, as something unasked.
    pub(super) fn unasked_bytes(&self, link: LinkId, message: &FeedMessage) -> u64 {
        match message {
            FeedMessage::Batch { packages, .. } if self.following.link() != Some(link) => {
                MESSAGE_COST_BYTES + packages.iter().map(|txs| bytes_of(txs)).sum::<u64>()
            }
            _ => MESSAGE_COST_BYTES,
        }
    }

    fn has_fed_neighbours(&self) -> bool {
        self.members.values().any(|member| member.standing.fed_from != Magnitude::MAX)
    }
}

impl Gossip {
    /// Takes what a neighbour has named in its greeting, and whether the operator has added it.
    pub fn handle_features(&mut self, link: LinkId, features: Features, is_added: bool) {
        let neighbour = self.common.neighbours.get_mut(&link);
        let Some(neighbour) = neighbour.filter(|_| features.contains(Features::FEED)) else {
            return;
        };
        neighbour.knows_feeds = !neighbour.peer.is_builder;
        neighbour.our_reliance = neighbour.peer.is_builder.then_some(Reliance::Partly);
        let member = Member {
            standing: Standing::UNFED,
            told: Standing::UNFED,
            is_chosen: is_added || neighbour.peer.direction == Direction::Outbound,
            shunned_until: Moment::START,
            strikes: 0,
            is_owed_names: false,
            named_at: Moment::START,
        };
        self.feed.members.insert(link, member);
    }

    /// Where this node stands in the feed.
    pub fn feed_status(&self) -> FeedStatus {
        let Feed { following, followers, .. } = &self.feed;
        let upstream = following.link().filter(|_| following.hops().is_some());
        let (hops, is_fed) = (following.hops(), self.feed.is_fed());
        FeedStatus { upstream, hops, is_fed, followers: followers.count() }
    }

    /// One of this node's wallets has given it a new package. One that sends a herd needs its uplink for that.
    pub fn note_own_package(&mut self, now: Moment) {
        self.feed.followers.note_own_package(now);
    }

    pub(super) fn handle_feed_message(
        &mut self,
        link: LinkId,
        message: FeedMessage,
        cx: &mut Context<'_>,
    ) -> Result<(), &'static str> {
        let (feed, now) = (&mut self.feed, cx.clock.now);
        let member = feed.members.get_mut(&link).ok_or("a feature that it has not named")?;
        let is_upstream = feed.following.link() == Some(link);
        match message {
            FeedMessage::Standing(standing) => {
                member.is_owed_names |= standing.fed_from > member.standing.fed_from;
                member.standing = standing;
                if let Some(neighbour) = self.common.neighbours.get_mut(&link) {
                    neighbour.offered_below_sat_per_kvb = match standing.fed_from {
                        _ if !feed.is_on => u64::MAX,
                        Magnitude::MAX => u64::MAX,
                        least => least.value(),
                    };
                }
            }
            FeedMessage::Follow(true) => {
                let is_chosen = member.is_chosen;
                let is_welcome = self.own_hops(cx).is_some();
                self.feed.followers.add(link, (is_welcome, is_chosen), cx.outbox);
            }
            FeedMessage::Follow(false) => feed.followers.remove(link),
            FeedMessage::Dismiss if is_upstream => self.leave_upstream(Parting::Blameless, cx),
            FeedMessage::Batch { packages, stamp } if is_upstream => {
                self.handle_batch(packages, stamp, cx)?;
            }
            // These were on their way when we left.
            FeedMessage::Dismiss | FeedMessage::Batch { .. } => {}
            FeedMessage::Audit(offers) if cx.is_ready => {
                feed.inbox.queue(&self.common.neighbours[&link], (Source::Audit, offers), now);
            }
            FeedMessage::Audit(_) => self.sync.note_missed(link, PassCause::Absence, now),
            FeedMessage::Rely(reliance) => {
                self.announcer.handle_reliance(link, reliance, &mut self.common, now);
            }
        }
        Ok(())
    }

    /// The tip has moved, and may have overtaken what waits here.
    pub(super) fn forgive_backlog(&mut self) {
        if let Some(upstream) = &mut self.feed.following.upstream {
            let wasted_bytes = self.common.neighbours[&upstream.link].stats.wasted_bytes;
            upstream.forgive(self.feed.backlog.bytes(), wasted_bytes);
        }
    }

    /// Whether the feed needs the next tick.
    pub(super) fn is_feed_busy(&self) -> bool {
        self.has_unsent_batch() || self.feed.backlog.bytes() > 0 || !self.feed.inbox.is_empty()
    }

    /// Does what is due, at a tick that may itself be late. Returns when it next wants one.
    pub(super) fn tick_feed(&mut self, late_by: Duration, cx: &mut Context<'_>) -> Moment {
        self.review_inbox(cx.clock.now);
        self.feed.share.review(self.common.stats.accepted, cx.clock.now);
        if !self.feed.is_on || self.feed.members.is_empty() && !self.feed.is_fed() {
            self.feed.sealing.skip_to(self.announcer.listed());
            return Moment::NEVER;
        }
        let mut wakes_at = Moment::NEVER;
        if self.feed.is_builder {
            wakes_at = self.seal(cx);
        } else if let Some(parting) = self.review_upstream(late_by, cx) {
            self.leave_upstream(parting, cx);
        }
        if !self.feed.is_builder && cx.is_ready {
            self.choose_upstream(cx);
        }
        self.catch_up_on_shed(cx.clock.now);
        self.flush_overdue(cx);
        self.feed.followers.dismiss_if_busy(cx);
        self.tell_standing(cx);
        wakes_at.min(self.feed.following.poll_timeout()).min(self.send_audits(cx))
    }

    /// A builder that hears no other signs no stamps. Only relays join it to them, and those must then take offers.
    fn root_key<'a>(&self, cx: &Context<'a>) -> Option<&'a BuilderKey> {
        let is_alone = cx.roots.is_cut_off || cx.roots.needs_fellows && !self.downloads.has_fellows;
        cx.roots.key.filter(|_| !is_alone || self.downloads.is_behind(cx.clock.now))
    }

    /// Whether this is a builder that gives no feed, so that nothing of its own can be left to one.
    pub(super) fn is_builder_without_feed(&self, cx: &Context<'_>) -> bool {
        self.feed.is_builder && self.root_key(cx).is_none()
    }

    /// Our distance from our root, if we have a feed to give.
    fn own_hops(&self, cx: &Context<'_>) -> Option<u8> {
        let Feed { is_on, is_builder, following, followers, .. } = &self.feed;
        let hops =
            if *is_builder { self.root_key(cx).map(|_| 0) } else { following.hops_to_give() };
        hops.filter(|_| *is_on && cx.is_ready && !followers.is_busy(cx.clock.now))
    }

    fn tell_standing(&mut self, cx: &mut Context<'_>) {
        let (hops, now) = (self.own_hops(cx), cx.clock.now);
        let needs_peers = cx.roots.lacks_receipts || !self.feed.suffices();
        let Feed { members, following, followers, fed_from, is_builder, .. } = &mut self.feed;
        let is_besieged =
            now < following.besieged_until || self.downloads.is_besieged && needs_peers;
        let has_doubt = following.is_stale() || is_besieged || cx.roots.is_cut_off;
        let former = std::mem::replace(fed_from, following.fed_from(floor_of(cx.pool), now));
        // An overload looks like each of those, and offers would add to it. The audits still cover us, also
        // from one upstream to the next.
        if !self.downloads.is_short_of_time(now) {
            *fed_from = if has_doubt { Magnitude::MAX } else { *fed_from };
        } else if *fed_from == Magnitude::MAX && self.downloads.is_starved(now) {
            *fed_from = former;
        }
        if former != Magnitude::MAX && *fed_from == Magnitude::MAX {
            self.sync.resume_routine(now);
        }
        let mut backups = 0;
        for (link, member) in members {
            let mut fed_from = *fed_from;
            // Every relay would name every transaction to a builder that has it already.
            if self.downloads.has_fellows && self.common.neighbours[link].knows_feeds {
                let is_backup = member.is_chosen && !followers.contains(*link) && backups < BACKUPS;
                backups += usize::from(is_backup);
                fed_from = if is_backup { Magnitude::MAX } else { Magnitude(0) };
            }
            // Nobody follows a stranger.
            let may_follow_us =
                *is_builder || self.common.neighbours[link].peer.direction == Direction::Inbound;
            let has_room = followers.has_room_for(member.is_chosen);
            let hops = hops.filter(|_| may_follow_us && has_room);
            let standing = Standing { fed_from, hops };
            if std::mem::replace(&mut member.told, standing) != standing {
                cx.outbox.send(*link, FeedMessage::Standing(standing));
            }
        }
    }
}

/// The least that a pool takes, and so the least that it can pass on.
fn floor_of(pool: &Pool) -> Magnitude {
    Magnitude::of_feerate(pool.price_when_full().unwrap_or(pool.floor()))
}

/// A full budget of this rate and burst.
fn budget((per_second, burst): (u64, u64), now: Moment) -> Budget {
    Budget::new(per_second, burst, now)
}
