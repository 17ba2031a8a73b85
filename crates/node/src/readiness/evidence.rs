//! What shows that a node has the tip of the chain.
//!
//! A signed header can prove that a node is behind, but nothing can prove that it is not. That takes
//! the word of a node which is ready itself, and which did not pick us. Where no node is ready, it takes
//! every builder: any one of them can make a block alone, so a majority is no quorum.

use std::time::Duration;

use ferro_relay::blocks::{FAR_BEHIND, Standing};
use ferro_relay::peers::Trust;
use ferro_wire::Purpose;

use super::Doubt;
use super::words::Word;
use crate::Node;

/// With good evidence in hand, peers that have yet to answer get this long to show something better.
const SHORT_GRACE: Duration = Duration::from_secs(2);
/// The same if it rests on one node or on none that is named, or if a better chain has been shown.
const LONG_GRACE: Duration = Duration::from_secs(8);
/// A node that has woken, and has no evidence after this long, is merely cut off.
const WAKING_LIMIT: Duration = Duration::from_secs(10);
/// A chosen peer cannot vouch for a tip that is this many block intervals old. It cannot forge a newer one.
const STALE_INTERVALS: u32 = 10;

impl Node {
    pub(super) fn is_dispelled(&mut self, doubt: Doubt) -> bool {
        let now = self.clock.now;
        let words = self.fresh_words();
        let roll = self.peers.roll();
        let is_seen = |id| {
            words.iter().any(|it| it.id == id && it.standing == Standing::Had)
                || self.is_heard_of(id)
        };
        let missing = roll.iter().copied().find(|id| !is_seen(*id));
        self.readiness.missing = missing.filter(|_| self.is_builder());

        let is_coming = self.blocks.awaits_blocks_until(&self.chain, now).is_some();
        let is_asking = self.peers.is_dialling(Purpose::Gossip)
            || words.iter().any(|it| it.counts() && it.standing == Standing::Unknown);
        let grace = match roll.is_empty() && doubt == Doubt::Starting && !self.is_set_back() {
            true => Some(Duration::ZERO),
            false => self.grace(doubt, &words, is_coming, is_asking),
        };
        if grace.is_some() {
            self.readiness.evidence_since = self.readiness.evidence_since.min(now);
        }
        let is_proven = grace.is_some_and(|it| now >= self.readiness.evidence_since + it);
        let limit = if is_asking || is_coming { WAKING_LIMIT } else { SHORT_GRACE };
        let is_being_led = is_coming && words.iter().any(|it| it.says(Standing::Ahead));
        let is_cut_off = matches!(doubt, Doubt::Woken(at) if now >= at + limit) && !is_being_led;
        let is_still = self.chain.is_settled() || self.has_started() && self.chain.is_stuck();
        (is_proven || is_cut_off) && is_still
    }

    /// `None` if there is no evidence that we have the tip. Otherwise how long to wait for better.
    fn grace(
        &self,
        doubt: Doubt,
        words: &[Word],
        is_coming: bool,
        is_asking: bool,
    ) -> Option<Duration> {
        let saying = |standing| words.iter().filter(move |it| it.says(standing));
        let named = |standing| saying(standing).filter(|it| it.trust == Trust::Named).count();
        let (named_for, named_against) = (named(Standing::Had), named(Standing::Ahead));
        let vouchers = saying(Standing::Had).count();
        let unserved = self.chain.tree()[self.chain.best_header()].height() - self.best_height();
        // A builder that dies can take a block or two with it, of which the headers remain.
        let has_all = unserved == 0 || unserved < FAR_BEHIND && !is_coming;
        let is_set_back = self.is_set_back();
        let has_seen_all =
            self.is_builder() && self.readiness.missing.is_none() && has_all && !is_set_back;
        // Those headers are its own, and nobody else can have gone on without them.
        if is_set_back && unserved > 0 && self.other_builders() == 0 {
            return None;
        }

        let (is_firm, is_asking) = if named_for >= named_against.max(1) || has_seen_all {
            (vouchers > 1 || has_seen_all, is_asking)
        } else if vouchers > 0 && named_against == 0 && has_all && self.is_tip_recent() {
            (false, is_asking || doubt == Doubt::Starting && self.awaits_builders_tips())
        } else {
            return None;
        };
        Some(if is_coming || saying(Standing::Ahead).next().is_some() {
            LONG_GRACE
        } else if !is_asking {
            Duration::ZERO
        } else if is_firm || self.has_started() {
            SHORT_GRACE
        } else {
            LONG_GRACE
        })
    }

    /// Whether it is starting with less of the chain than its disk once had. To have nobody to ask is then no evidence.
    pub(super) fn is_set_back(&self) -> bool {
        !self.has_started() && self.chain.is_set_back()
    }

    fn is_tip_recent(&self) -> bool {
        let stale_s = STALE_INTERVALS.saturating_mul(self.chain.params().block_interval_s);
        let made_s = self.chain.tree()[self.chain.best_block()].header().header().time;
        stale_s == 0 || self.clock.unix_s().saturating_sub(made_s) <= stale_s
    }

    fn awaits_builders_tips(&self) -> bool {
        self.peers.is_dialling(Purpose::Courier)
            || self.readiness.builders_tips.values().any(Option::is_none)
    }
}
