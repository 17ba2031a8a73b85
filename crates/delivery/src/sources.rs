//! Which builders a node listens to, and what stands in for those that it cannot.
//!
//! It listens to every builder that has room. Thousands of nodes cannot all read every summary, so each
//! insists on only three. Any other builder says which builders it has a gossip link to. No third party
//! can come between those, so it gets whatever they hold.
//!
//! None of this depends on the node's payments, so it shows nothing about them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ferro_wire::courier::{BuilderSet, CourierMessage, Priority, Summary};
use ferro_wire::{Fingerprint, LinkId, Moment};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::arrival_feed::HISTORY;
use ferro_relay::Budget;
use ferro_relay::{CloseReason, Outbox};

/// The builders whose summaries a node insists on.
pub(super) const SOURCES: usize = 3;
/// Among this many builders one is under 5% of the honest, even if a third are not. So promise 3 holds
/// without it, and it cannot draw a payment out by saying that it lacks it.
const MANY_BUILDERS: u32 = 30;
/// A builder that has been silent for this many reviews is stalled. Our own stalls do not count.
const SILENT_REVIEWS: u8 = 3;
/// The summaries that a builder may send each second, and at once after a stall. Each can cost us a look
/// at every payment.
const SUMMARIES: (u64, u64) = (2, 64);

/// A link to a builder that can send summaries, and what the builder has said on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BuilderLink {
    /// The link.
    pub link: LinkId,
    /// Who is there.
    pub bit: BuilderSet,
    /// Its floor, once it is ready.
    pub floor: Option<Priority>,
    /// The builders that it has a gossip link to. It says so once it is ready.
    pub fellows: Option<BuilderSet>,
    /// Whether the courier needs its summaries too, having more parcels than it may have room to watch.
    pub is_needed: bool,
}

#[derive(Debug)]
pub(super) struct Sources {
    /// As they were at the last review.
    links: Vec<BuilderLink>,
    listening: BTreeMap<LinkId, Source>,
    /// The links whose builders have had no room for us.
    turned_away: Vec<LinkId>,
    builders: usize,
    rng: SmallRng,
}

#[derive(Debug)]
struct Source {
    bit: BuilderSet,
    since: Moment,
    allowance: Budget,
    silent_reviews: u8,
    /// Its latest summaries, oldest first. A payment can reach a builder before we watch it.
    history: VecDeque<Arc<Summary>>,
}

impl Sources {
    pub(super) fn new(builders: usize, seed: u64) -> Self {
        let (links, listening, turned_away) = Default::default();
        Self { links, listening, turned_away, builders, rng: SmallRng::seed_from_u64(seed) }
    }

    /// Whether there is any builder to listen to.
    pub(super) fn are_wanted(&self) -> bool {
        self.builders > 0
    }

    /// Whether so many builders are running that one does not matter. A node that keeps no links warm
    /// cannot count them, and takes the word of most of those that it has.
    pub(super) fn are_many(&self) -> bool {
        let has_many = |fellows: BuilderSet| fellows.count_ones() + 1 >= MANY_BUILDERS;
        let saying = self.linked(|builder| builder.fellows.is_some_and(has_many)).count_ones();
        self.taking(Priority(u32::MAX)).count_ones() >= MANY_BUILDERS
            || self.builders >= MANY_BUILDERS as usize && 2 * saying as usize > self.links.len()
    }

    /// Whether these are enough to be believed: two of three, so that one liar cannot hide an island.
    pub(super) fn is_quorum(&self, builders: BuilderSet) -> bool {
        2 * builders.count_ones() as usize > self.wanted()
    }

    pub(super) fn links(&self) -> &[BuilderLink] {
        &self.links
    }

    /// Gives up the silent, and returns those of them that had said anything. Then listens to more.
    pub(super) fn review(
        &mut self,
        links: Vec<BuilderLink>,
        outbox: &mut Outbox,
        now: Moment,
    ) -> BuilderSet {
        let mut ended = 0;
        let is_silent = |_: &LinkId, source: &mut Source| {
            source.silent_reviews += 1;
            source.silent_reviews > SILENT_REVIEWS
        };
        for (link, source) in self.listening.extract_if(.., is_silent) {
            if !links.iter().any(|it| it.link == link && it.is_needed) {
                outbox.send(link, CourierMessage::WantArrivals(false));
            }
            ended |= source.voice();
        }
        self.turned_away.retain(|link| links.iter().any(|it| it.link == *link));
        let unheard = links.iter().filter(|it| !self.listening.contains_key(&it.link));
        let missing = self.wanted().saturating_sub(self.listening.len());
        for builder in unheard.choose_multiple(&mut self.rng, missing) {
            outbox.send(builder.link, CourierMessage::WantArrivals(true));
            self.listening.insert(builder.link, Source::new(builder.bit, now));
        }
        for &BuilderLink { link, bit, fellows, is_needed, .. } in &links {
            let may_have_room = fellows.is_some() && !self.turned_away.contains(&link);
            if !self.listening.contains_key(&link)
                && (is_needed || may_have_room && self.are_wanted())
            {
                let insist = CourierMessage::WantArrivals(true);
                outbox.send(link, if is_needed { insist } else { CourierMessage::Listen });
                self.listening.insert(link, Source::new(bit, now));
            }
        }
        self.links = links;
        ended
    }

    /// Keeps a summary, and says whose it is unless it is unwanted.
    pub(super) fn handle_summary(
        &mut self,
        link: LinkId,
        summary: &Arc<Summary>,
        outbox: &mut Outbox,
        now: Moment,
    ) -> Option<BuilderSet> {
        let source = self.listening.get_mut(&link)?;
        if !source.allowance.try_spend(1, now) {
            outbox.close(link, CloseReason::Unwanted("the builder sends too many summaries"));
            return None;
        }
        source.silent_reviews = 0;
        source.history.push_back(summary.clone());
        source.history.drain(..source.history.len().saturating_sub(HISTORY));
        Some(source.bit)
    }

    /// A link will bring no more summaries. Returns its builder, if that had said anything.
    pub(super) fn handle_end(&mut self, link: LinkId) -> BuilderSet {
        let Some(source) = self.listening.remove(&link) else { return 0 };
        if !self.turned_away.contains(&link) {
            self.turned_away.push(link);
        }
        source.voice()
    }

    /// The builders that have been listened to since this time.
    pub(super) fn heard_since(&self, time: Moment) -> BuilderSet {
        self.heard(|source| source.since <= time)
    }

    /// Those of `among` whose latest summaries show that they hold a transaction.
    pub(super) fn showing(&self, name: Fingerprint, among: BuilderSet) -> BuilderSet {
        self.heard(|source| source.bit & among != 0 && source.has_shown(name))
    }

    /// The builders that are ready, and have a floor that lets in what pays this.
    pub(super) fn taking(&self, priority: Priority) -> BuilderSet {
        self.linked(|builder| builder.floor.is_some_and(|floor| floor <= priority))
    }

    /// The builders that have no gossip link to a quorum of these.
    pub(super) fn apart_from(&self, holders: BuilderSet) -> BuilderSet {
        self.linked(|builder| builder.fellows.is_some_and(|it| !self.is_quorum(it & holders)))
    }

    fn wanted(&self) -> usize {
        self.builders.min(SOURCES)
    }

    fn heard(&self, is_so: impl Fn(&Source) -> bool) -> BuilderSet {
        self.listening.values().filter(|it| is_so(it)).fold(0, |set, it| set | it.bit)
    }

    fn linked(&self, is_so: impl Fn(&BuilderLink) -> bool) -> BuilderSet {
        self.links.iter().filter(|it| is_so(it)).fold(0, |set, it| set | it.bit)
    }
}

impl Source {
    fn new(bit: BuilderSet, now: Moment) -> Self {
        let allowance = Budget::new(SUMMARIES.0, SUMMARIES.1, now);
        Self { bit, since: now, allowance, silent_reviews: 0, history: VecDeque::new() }
    }

    /// Its builder, if that has said anything.
    fn voice(&self) -> BuilderSet {
        if self.history.is_empty() { 0 } else { self.bit }
    }

    fn has_shown(&self, name: Fingerprint) -> bool {
        self.history.iter().fold(false, |was_held, summary| {
            summary.has_arrived(name.digest) || was_held && !summary.may_have_left(name.prefix)
        })
    }
}
