//! What came outside the feed may never reach a builder unless it is offered, so it is, at once.
//!
//! Some things are *held* for a while first, and are offered to those who have a feed only if ours has not brought them
//! by then: payments that are on their way by carrier, what a pool sync finds, and what exceeds its link's budget. A node that
//! hurries holds nothing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ferro_chain::{Tx, prefetch};
use ferro_pool::{Accepted, MemberOutcome, Pool, TxKey};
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

/// What one link can have offered on at once, each second and in a burst. Otherwise a peer that has no feed
/// would bring back the cost of offers for everybody.
const AT_ONCE: (u64, u64) = (64, 512);
/// How long gossip is held, and a carried payment. That ends before its source speaks.
const HELD_FOR: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(4)];
/// The most of each that are held. Any more are offered at once.
const MAX_HELD: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Outside {
    budgets: BTreeMap<LinkId, Budget>,
    /// Gossip, and carried payments, with when each is released.
    held: [VecDeque<(Moment, TxKey)>; 2],
}

impl Outside {
    pub(super) fn remove_peer(&mut self, link: LinkId) {
        self.budgets.remove(&link);
    }

    fn try_spend(&mut self, link: LinkId, now: Moment) -> bool {
        self.budgets.entry(link).or_insert_with(|| budget(AT_ONCE, now)).try_spend(1, now)
    }
}

impl Gossip {
    /// The pool has just taken a payment that this node carries to the builders, whose feeds will bring it to everybody.
    pub fn hold_carried(&mut self, txs: &[Tx], accepted: &Accepted, pool: &Pool, now: Moment) {
        self.hold((txs, accepted), true, pool, now);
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
        if is_found || self.feed.followers.count() > 0 && !self.feed.is_fed() {
            self.send_once(&keys, cx);
        }
        if source != Some(Source::Sync) && self.feed.outside.try_spend(link, now) {
            return;
        }
        if is_found && self.downloads.is_behind(now) {
            // Every feed is late in an overload. Our own audits carry it on.
            for (key, tx) in added(package, cx.pool) {
                self.common.inventory.marks.set((key, tx), Way::Held, now);
            }
        } else {
            self.hold(package, false, cx.pool, now);
        }
    }

    /// Passes fresh offers on even of what we hold, or the feed has just brought. Otherwise an upstream could stop
    /// a package that no builder has, by sending it first.
    pub(in crate::gossip) fn echo_offers(
        &mut self,
        link: LinkId,
        offers: &[Offer],
        cx: &Context<'_>,
    ) {
        let salt = self.common.neighbours[&link].salt();
        let is_looked_up = self.feed.is_fed() || !self.feed.outside.held[1].is_empty();
        for offers in offers.chunks(prefetch::BATCH).filter(|_| is_looked_up) {
            cx.pool.prefetch_prefixes(offers.iter().map(|offer| offer.id.prefix));
            for key in offers.iter().filter_map(|offer| find_pooled((offer.id, salt), cx.pool)) {
                self.echo(link, key, cx);
            }
        }
    }

    fn echo(&mut self, link: LinkId, key: TxKey, cx: &Context<'_>) {
        let (Some(tx), now) = (cx.pool.tx(key), cx.clock.now) else { return };
        let inventory = &mut self.common.inventory;
        let is_untold = match inventory.marks.way(key, tx) {
            Some(Way::Fed | Way::Repeated) => inventory.marks.is_younger(key, HELD_FOR[0] / 2, now),
            way => way.is_some(),
        };
        if is_untold
            && inventory.recent.find(Fingerprint::of(tx)).is_none_or(|it| it.is_left_to_feed)
            && self.feed.outside.try_spend(link, now)
        {
            self.announcer.offer(key, tx, None, inventory);
        }
    }

    /// Offers what the feed has failed to bring. Says whether anything is still held.
    pub(in crate::gossip) fn release_held(&mut self, pool: &Pool, now: Moment) -> bool {
        let (inventory, is_hurried) = (&mut self.common.inventory, self.downloads.is_hurried());
        for held in &mut self.feed.outside.held {
            while let Some((_, key)) = held.pop_front_if(|(until, _)| is_hurried || *until <= now) {
                if let Some(tx) =
                    pool.tx(key).filter(|tx| inventory.marks.way(key, tx) == Some(Way::Held))
                {
                    self.announcer.offer(key, tx, None, inventory);
                }
            }
        }
        self.feed.outside.held.iter().any(|held| !held.is_empty())
    }

    fn hold(&mut self, package: (&[Tx], &Accepted), is_payment: bool, pool: &Pool, now: Moment) {
        let is_worth_it = !self.feed.is_builder && self.feed.has_fed_neighbours();
        let held = &mut self.feed.outside.held[usize::from(is_payment)];
        if !is_worth_it || self.downloads.is_hurried() || held.len() >= MAX_HELD {
            return;
        }
        for (key, tx) in added(package, pool) {
            self.common.inventory.marks.set((key, tx), Way::Held, now);
            held.push_back((now + HELD_FOR[usize::from(is_payment)], key));
        }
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
