//! What came outside the feed may never reach a builder unless it is offered, so it is, at once.
//!
//! Two things are *held* for a while first, and are offered to those who have a feed only if ours has not brought them
//! by then: payments that are on their way by carrier, and what exceeds its link's budget. A node that hurries holds nothing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ferro_chain::Tx;
use ferro_pool::{Accepted, MemberOutcome, Pool, TxKey};
use ferro_wire::gossip::Offer;
use ferro_wire::{Fingerprint, LinkId, Moment};

use super::budget;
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
        package @ (_, accepted): (&[Tx], &Accepted),
        cx: &Context<'_>,
    ) {
        // An upstream is not to blame for having taken the other side of a conflict.
        if source == Some(Source::Audit) && accepted.has_added() && accepted.replaced.is_empty() {
            self.common.stats.audit_finds += 1;
            self.feed.following.upstream.iter_mut().for_each(|upstream| upstream.missed += 1);
        }
        // What pool sync finds is old, so most neighbours have it.
        if source == Some(Source::Sync) || !self.feed.outside.try_spend(link, cx.clock.now) {
            self.hold(package, false, cx.pool, cx.clock.now);
        }
    }

    /// Passes fresh offers on even of what the feed has just brought. Otherwise an upstream could stop a package
    /// that no builder has, by sending it first.
    pub(in crate::gossip) fn echo_offers(
        &mut self,
        link: LinkId,
        offers: &[Offer],
        cx: &Context<'_>,
    ) {
        let (salt, now) = (self.common.neighbours[&link].salt(), cx.clock.now);
        let (inventory, is_fed) = (&mut self.common.inventory, self.feed.is_fed());
        let mut sound_names = 0;
        for offer in offers.iter().take_while(|_| is_fed && self.feed.outside.try_spend(link, now))
        {
            let key = find_pooled((offer.id, salt), cx.pool);
            sound_names += u64::from(key.is_some());
            if let Some((key, tx)) = key.and_then(|key| Some((key, cx.pool.tx(key)?)))
                && inventory.marks.way(key, tx) == Some(Way::Fed)
                && inventory.marks.is_younger(key, HELD_FOR[0] / 2, now)
                && inventory.recent.find(Fingerprint::of(tx)).is_none_or(|it| it.is_left_to_feed)
            {
                self.announcer.offer(key, tx, None, inventory);
            }
        }
        self.common.neighbours.entry(link).and_modify(|it| it.stats.sound_names += sound_names);
    }

    /// Offers what the feed has failed to bring. Says whether anything is still held.
    pub(in crate::gossip) fn release_held(&mut self, pool: &Pool, now: Moment) -> bool {
        let inventory = &mut self.common.inventory;
        for held in &mut self.feed.outside.held {
            while let Some((_, key)) = held.pop_front_if(|(until, _)| *until <= now) {
                if let Some(tx) =
                    pool.tx(key).filter(|tx| inventory.marks.way(key, tx) == Some(Way::Held))
                {
                    self.announcer.offer(key, tx, None, inventory);
                }
            }
        }
        self.feed.outside.held.iter().any(|held| !held.is_empty())
    }

    fn hold(
        &mut self,
        (txs, accepted): (&[Tx], &Accepted),
        is_payment: bool,
        pool: &Pool,
        now: Moment,
    ) {
        let is_worth_it = !self.feed.is_builder && self.feed.has_fed_neighbours();
        let held = &mut self.feed.outside.held[usize::from(is_payment)];
        if !is_worth_it || self.downloads.is_hurried() || held.len() >= MAX_HELD {
            return;
        }
        let added =
            txs.iter().zip(&accepted.members).filter(|(_, it)| it.standing == MemberOutcome::Added);
        for (key, tx) in added.filter_map(|(tx, _)| Some((pool.key_of(&tx.txid())?, tx))) {
            self.common.inventory.marks.set((key, tx), Way::Held, now);
            held.push_back((now + HELD_FOR[usize::from(is_payment)], key));
        }
    }
}
