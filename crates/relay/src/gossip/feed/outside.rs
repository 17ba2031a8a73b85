//! What travels outside the feed. Only what is *overdue* should: it may never reach a builder unless it is offered.
//!
//! Offers outrun batches, so one that a relay fetches and passes on at once reaches every relay, and each then gets the
//! package twice. Three rules keep that rare, and bound it whatever the neighbours do (`journal/overdue-offers.md`):
//!
//! - Whoever has sent a package on its way to the builders *holds* it: it is left to the feeds unless that way fails.
//! - An offer to a neighbour without a feed says if it is left to the feeds, and that neighbour then leaves it so too.
//! - A relay with a feed takes up only so many offers at once, of all its links together. The rest wait for the feed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ferro_chain::{Tx, prefetch};
use ferro_pool::{Accepted, MemberOutcome, Pool, TxKey};
use ferro_wire::courier::ParcelId;
use ferro_wire::gossip::{Magnitude, Offer};
use ferro_wire::{Fingerprint, LinkId, Moment};
use smallvec::SmallVec;

use super::budget;
use super::passing::pooled_key;
use crate::Budget;
use crate::gossip::inventory::find_pooled;
use crate::gossip::marks::Way;
use crate::gossip::wants::Source;
use crate::gossip::{Context, Gossip};

/// The offers that are taken up at once, each second and in a burst. So many go to whoever comes first, and so many more
/// are divided evenly among the links, so that no peer can use up another's.
const AT_ONCE: (u64, u64) = (24, 256);
/// An offer is passed on until the feed has brought its package this long ago. Audits soon name it then.
const ECHOES_FOR: Duration = Duration::from_secs(2);
/// The most that are held for each reason, which is more than a node can fetch meanwhile. Any more are offered at once.
const MAX_HELD: usize = 1 << 18;

/// Why a transaction is left to the feeds for a while.
#[derive(Clone, Copy)]
enum Hold {
    /// It is our own, and waits for the builders' receipts.
    Own,
    /// An audit or a pool sync has found it.
    Found,
    /// We carry it. This ends before the source of a payment speaks.
    Carried,
}

impl Hold {
    fn span(self) -> Duration {
        Duration::from_millis([1_000, 2_000, 4_000][self as usize])
    }
}

pub(super) struct Outside {
    shared: Budget,
    /// Each link's part of the rest. An offer costs one for each link that there is.
    parts: BTreeMap<LinkId, Budget>,
    /// For each reason, with when each is released, and the parcel of our own.
    held: [VecDeque<(Moment, TxKey, Option<ParcelId>)>; 3],
}

impl Outside {
    pub(super) fn new(now: Moment) -> Self {
        Self { shared: budget(AT_ONCE, now), parts: BTreeMap::new(), held: Default::default() }
    }

    pub(super) fn remove_peer(&mut self, link: LinkId) {
        self.parts.remove(&link);
    }
}

impl Gossip {
    /// The pool has just taken a package that this node carries to the builders, whose feeds will bring it to everybody.
    pub fn hold_carried(&mut self, txs: &[Tx], accepted: &Accepted, pool: &Pool, now: Moment) {
        self.hold(added((txs, accepted), pool), (Hold::Carried, None), now);
    }

    /// The same for a package of this node's own, which is on its way as `parcel`.
    pub fn hold_own(&mut self, txs: &[Tx], parcel: ParcelId, pool: &Pool, now: Moment) {
        let pooled = txs.iter().filter_map(|tx| Some((pool.key_of(&tx.txid())?, tx)));
        self.hold(pooled, (Hold::Own, Some(parcel)), now);
    }

    /// Passes on those of a neighbour's offers that we had left to the feeds. Of the others, it fetches what our own
    /// feed will not bring and what may be overdue, and looks at the rest again later.
    pub(in crate::gossip) fn take_announcement(
        &mut self,
        link: LinkId,
        mut offers: Vec<Offer>,
        source: Source,
        cx: &mut Context<'_>,
    ) {
        let is_overdue = source != Source::LeftToFeeds;
        if cx.is_ready && self.feed.is_in_use() && (is_overdue || self.feed.is_fed()) {
            let (salt, mut waiting) = (self.common.neighbours[&link].salt(), Vec::new());
            for group in std::mem::take(&mut offers).chunks(prefetch::BATCH) {
                cx.pool.prefetch_prefixes(group.iter().map(|offer| offer.id.prefix));
                for &offer in group {
                    let key = find_pooled((offer.id, salt), cx.pool);
                    key.filter(|_| is_overdue).inspect(|key| self.echo(link, *key, cx));
                    let goes_now = key.is_some()
                        || !self.feed.is_fed()
                        || offer.feerate < self.feed.fed_from
                        || self.downloads.is_asked(offer.id)
                        || is_overdue && self.may_go_at_once(link, cx.clock.now);
                    if goes_now { &mut offers } else { &mut waiting }.push(offer);
                }
            }
            self.common.stats.offers += waiting.len() as u64;
            self.defer(link, (source, waiting), cx.clock.now);
        }
        self.take_offers(link, &offers, source, cx);
    }

    /// The pool has just taken a package from a neighbour, but not from a batch.
    pub(super) fn note_outside(
        &mut self,
        (link, source): (LinkId, Option<Source>),
        package @ (txs, accepted): (&[Tx], &Accepted),
        cx: &mut Context<'_>,
    ) {
        let now = cx.clock.now;
        let keys: SmallVec<[TxKey; 2]> = txs.iter().filter_map(|tx| pooled_key(tx, cx)).collect();
        if !accepted.has_added() {
            // A batch may have overtaken our request.
            let offered = keys.last().filter(|_| source == Some(Source::Fresh));
            return offered.into_iter().for_each(|key| self.echo(link, *key, cx));
        }
        let is_found = source == Some(Source::Audit);
        // An upstream is not to blame for having taken the other side of a conflict.
        if let Some(&key) = keys.last().filter(|_| is_found && accepted.replaced.is_empty()) {
            self.common.stats.audit_finds += 1;
            let least = self.feed.following.answers_above(now);
            // Nor for what a stranger has made up to name.
            if !self.common.neighbours[&link].is_stranger()
                && cx.pool.chunk_feerate(key).is_some_and(|it| Magnitude::of_feerate(it) > least)
                && let Some(upstream) = &mut self.feed.following.upstream
            {
                upstream.misses.note_found(key, cx.pool.costly_signatures(txs) > 0, now);
            }
        }
        // A peer that says so may be lying, and in a siege probably is.
        let is_left = source == Some(Source::LeftToFeeds) && !self.announcer.is_besieged;
        if is_found || is_left || self.feed.followers.count() > 0 && !self.feed.is_fed() {
            self.send_once(&keys, cx);
        }
        // Every feed is late in an overload. Our own audits carry these on.
        if is_left || is_found && self.downloads.is_short_of_time(now) {
            for (key, tx) in added(package, cx.pool) {
                self.common.inventory.marks.set((key, tx), Way::Held, now);
            }
        } else if source == Some(Source::Sync) || is_found && !self.may_go_at_once(link, now) {
            self.hold(added(package, cx.pool), (Hold::Found, None), now);
        }
    }

    /// Offers what the feeds were left to bring, if its way has failed. Says whether anything is still held.
    pub(in crate::gossip) fn release_held(&mut self, cx: &Context<'_>) -> bool {
        let (inventory, is_hurried) = (&mut self.common.inventory, self.downloads.is_hurried());
        // Most finds are only what this node had missed. If our root lacks one too, the way there is enough.
        let upstream = self.feed.following.link().filter(|_| !is_hurried);
        let all_but_upstream = upstream.map_or(0, |link| !self.common.neighbours[&link].bit);
        for (why, held) in self.feed.outside.held.iter_mut().enumerate() {
            let spared = if why == Hold::Found as usize { all_but_upstream } else { 0 };
            while let Some((_, key, parcel)) =
                held.pop_front_if(|(until, ..)| is_hurried || *until <= cx.clock.now)
            {
                let has_failed = |tx: &&Tx| match parcel {
                    // Our upstream may have sent it back, to keep it from the builders.
                    Some(parcel) => !(cx.is_delivered)(parcel),
                    None => inventory.marks.way(key, tx) == Some(Way::Held),
                };
                if let Some(tx) = cx.pool.tx(key).filter(has_failed) {
                    self.announcer.press(key, tx, inventory).known |= spared;
                }
            }
        }
        let held = &mut self.feed.outside.held;
        held.iter_mut().filter(|held| held.is_empty()).for_each(|held| held.shrink_to(64));
        held.iter().any(|held| !held.is_empty())
    }

    fn may_go_at_once(&mut self, link: LinkId, now: Moment) -> bool {
        let Outside { shared, parts, .. } = &mut self.feed.outside;
        let links = self.common.neighbours.len() as u64;
        shared.try_spend(1, now)
            || parts.entry(link).or_insert_with(|| budget(AT_ONCE, now)).try_spend(links, now)
    }

    /// Passes an overdue offer on even if we hold its package, or the feed has just brought it. Otherwise an upstream
    /// could stop a package that no builder has, by sending it first.
    fn echo(&mut self, link: LinkId, key: TxKey, cx: &Context<'_>) {
        let (Some(tx), now) = (cx.pool.tx(key), cx.clock.now) else { return };
        let inventory = &mut self.common.inventory;
        let span = match inventory.marks.way(key, tx) {
            Some(Way::Fed | Way::Repeated) => ECHOES_FOR,
            Some(Way::Held) => Hold::Carried.span(),
            None => return,
        };
        if inventory.marks.is_younger(key, span, now)
            && inventory.recent.find(Fingerprint::of(tx)).is_none_or(|it| it.is_left_to_feed)
            && self.may_go_at_once(link, now)
        {
            self.announcer.press(key, tx, &mut self.common.inventory);
        }
    }

    /// A node that hurries holds nothing.
    fn hold<'a>(
        &mut self,
        txs: impl Iterator<Item = (TxKey, &'a Tx)>,
        (why, parcel): (Hold, Option<ParcelId>),
        now: Moment,
    ) {
        let is_worth_it = !self.feed.is_builder && self.feed.has_fed_neighbours();
        let held = &mut self.feed.outside.held[why as usize];
        if !is_worth_it || self.downloads.is_hurried() || held.len() >= MAX_HELD {
            return;
        }
        let inventory = &mut self.common.inventory;
        for (key, tx) in txs {
            if !inventory.marks.way(key, tx).is_some_and(Way::is_brought) {
                inventory.marks.set((key, tx), Way::Held, now);
            }
            // The announcer has already heard of our own.
            inventory.recent.find(Fingerprint::of(tx)).into_iter().for_each(|recent| {
                recent.is_left_to_feed = true;
            });
            held.push_back((now + why.span(), key, parcel));
        }
        self.ticker.wake(now);
    }
}

/// The members that have just entered the pool.
fn added<'a>(
    (txs, accepted): (&'a [Tx], &Accepted),
    pool: &Pool,
) -> impl Iterator<Item = (TxKey, &'a Tx)> {
    let members = txs.iter().zip(&accepted.members);
    let added = members.filter(|(_, member)| member.standing == MemberOutcome::Added);
    added.filter_map(|(tx, _)| Some((pool.key_of(&tx.txid())?, tx)))
}
