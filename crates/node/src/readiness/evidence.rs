//! What shows that a node has the tip of the chain.
//!
//! A signed header can prove that a node is behind, but nothing can prove that it is not. That takes
//! the fresh word of a builder which is ready itself. Where none is ready, it takes every builder: any
//! one of them can make a block alone, so a majority is no quorum.
//!
//! One dead builder must not keep every restarted node from its rescues. So a ready peer that did not pick us
//! can end a start too. That leaves the node [stale](super::freshness), and a relay without reads.

use std::time::Duration;

use ferro_relay::blocks::{FAR_BEHIND, Standing};
use ferro_relay::heartbeats::Round;
use ferro_relay::peers::Trust;
use ferro_wire::Purpose;

use super::Doubt;
use super::words::Word;
use crate::Node;

/// With good evidence in hand, those that have yet to answer get this long to show something better.
const SHORT_GRACE: Duration = Duration::from_secs(2);
/// The same if it rests on one node or on none that is named, or if a better chain has been shown.
const LONG_GRACE: Duration = Duration::from_secs(8);
/// A node that has woken, and has no evidence after this long, is merely cut off.
const WAKING_LIMIT: Duration = Duration::from_secs(10);
/// A node that has long lost a peer dials it again within this time.
const REDIAL: Duration = Duration::from_secs(12);
/// A chosen peer cannot vouch for a tip that is this many block intervals old. It cannot forge a newer one.
const STALE_INTERVALS: u32 = 10;

impl Node {
    pub(super) fn is_dispelled(&mut self, doubt: Doubt) -> bool {
        let now = self.clock.now;
        let since = if let Doubt::Woken(_, round) = doubt { round } else { Round::FIRST };
        let mut words: Vec<_> = self.builders_words_since(since).collect();
        let mut roll = self.peers.roll();
        match doubt {
            Doubt::Starting => words.extend(self.peers_words().filter(|word| !word.is_builder)),
            Doubt::Woken(..) => roll = self.peers.membership().network.builders.clone(),
        }
        let is_seen = |id| words.iter().any(|word| word.id == id && word.standing == Standing::Had);
        let missing =
            roll.into_iter().find(|id| !is_seen(*id) && *id != self.peers.membership().id);
        self.readiness.missing = missing.filter(|_| self.is_builder());

        let is_coming = self.blocks.awaits_blocks_until(&self.chain, now).is_some();
        let is_asking = self.peers.is_dialling(Purpose::Gossip)
            || self.listener.awaits(since)
            || self.peers_words().any(|word| word.counts() && word.standing == Standing::Unknown);
        let grace = self.grace(&words, is_coming, is_asking);
        if grace.is_some() {
            self.readiness.evidence_since = self.readiness.evidence_since.min(now);
        }
        let is_proven = grace.is_some_and(|it| now >= self.readiness.evidence_since + it);
        let limit = if is_asking || is_coming { WAKING_LIMIT } else { SHORT_GRACE };
        let is_being_led = is_coming && self.words().iter().any(|word| word.says(Standing::Ahead));
        let is_cut_off = matches!(doubt, Doubt::Woken(at, _) if now >= at + limit) && !is_being_led;
        let is_still = self.chain.is_settled() || self.has_started() && self.chain.is_stuck();
        (is_proven || is_cut_off) && is_still
    }

    /// `None` if there is no evidence that we have the tip. Otherwise how long to wait for better.
    fn grace(&self, words: &[Word], is_coming: bool, is_asking: bool) -> Option<Duration> {
        let saying = |standing| words.iter().filter(move |word| word.says(standing));
        let named = |standing| saying(standing).filter(|word| word.trust == Trust::Named).count();
        let (named_for, named_against) = (named(Standing::Had), named(Standing::Ahead));
        let vouchers = saying(Standing::Had).count();
        let unserved = self.chain.tree()[self.chain.best_header()].height() - self.best_height();
        // A builder that dies can take a block or two with it, of which the headers remain.
        let has_all = unserved == 0 || unserved < FAR_BEHIND && !is_coming;
        let has_seen_all = self.is_builder()
            && self.readiness.missing.is_none()
            && has_all
            && !self.is_set_back()
            && !self.may_be_emptied()
            && !self.awaits_diallers();
        // Those headers are its own, and nobody else can have gone on without them.
        if self.is_set_back() && unserved > 0 && self.other_builders() == 0 {
            return None;
        }
        let is_named = named_for >= named_against.max(1) || has_seen_all;
        let is_chosen = vouchers > 0 && named_against == 0 && has_all && self.is_tip_recent();
        let lacks_builder = !has_seen_all
            && self.other_builders() > 0
            && !saying(Standing::Had).any(|word| word.is_builder);
        let is_firm = is_named && (vouchers > 1 || has_seen_all) || self.has_started();
        let is_asking = is_asking || lacks_builder && self.peers.is_dialling(Purpose::Courier);
        let is_outdone = is_coming || saying(Standing::Ahead).next().is_some();
        (is_named || is_chosen).then_some(match () {
            () if is_outdone || is_asking && !is_firm => LONG_GRACE,
            () if is_asking || lacks_builder => SHORT_GRACE,
            () => Duration::ZERO,
        })
    }

    /// Whether it is starting with less of the chain than its disk once had. To have nobody to ask is then no evidence.
    pub(super) fn is_set_back(&self) -> bool {
        !self.has_started() && self.chain.is_set_back()
    }

    /// Whether it is a builder that is starting with no block. Only the operator can tell that from a new network.
    pub(super) fn may_be_emptied(&self) -> bool {
        self.is_builder()
            && !self.has_started()
            && self.best_height() == 0
            && !self.readiness.is_new_network
    }

    /// Whether it is a builder with nobody to ask, whose disk its relays may yet show to be old. Their word counts for
    /// nothing, but the headers that they bring are signed. After a short outage they all dial at once.
    pub(super) fn awaits_diallers(&self) -> bool {
        let is_alone = || self.is_builder() && self.peers.roll().is_empty();
        let is_dialled = || self.peers_words().any(|word| word.tip == Some(self.chain.tip_id()));
        let wait = || if is_dialled() && self.is_tip_recent() { SHORT_GRACE } else { REDIAL };
        self.readiness.has_had_peers
            && !self.has_started()
            && is_alone()
            && self.clock.now < self.readiness.began_at + wait()
    }

    fn is_tip_recent(&self) -> bool {
        let stale_s = STALE_INTERVALS.saturating_mul(self.chain.params().block_interval_s);
        let made_s = self.chain.tree()[self.chain.best_block()].header().header().time;
        stale_s == 0 || self.clock.unix_s().saturating_sub(made_s) <= stale_s
    }
}
