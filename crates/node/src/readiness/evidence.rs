//! What shows that a node has the tip of the chain.
//!
//! A signed header can prove that a node is behind, but nothing can prove that it is not. That takes
//! the word of a node which is ready itself, and which did not pick us. Where no node is ready, it takes
//! every builder: any one of them can make a block alone, so a majority is no quorum.

use std::time::Duration;

use ferro_relay::blocks::{FAR_BEHIND, Standing};
use ferro_relay::courier::BuildersTip;
use ferro_relay::peers::Trust;
use ferro_relay::{Moment, NodeId, Purpose};

use super::Doubt;
use crate::Node;

/// With good evidence in hand, peers that have yet to answer get this long to show something better.
const SHORT_GRACE: Duration = Duration::from_secs(2);
/// The same if it rests on one node or on none that is named, or if a better chain has been shown.
const LONG_GRACE: Duration = Duration::from_secs(8);
/// A node that has woken, and has no evidence after this long, is merely cut off.
const WAKING_LIMIT: Duration = Duration::from_secs(10);
/// A chosen peer cannot vouch for a tip that is this many block intervals old. It cannot forge a newer one.
const STALE_INTERVALS: u32 = 10;

/// What one other node has said about the chain.
pub(super) struct Word {
    id: NodeId,
    pub(super) trust: Trust,
    standing: Standing,
    is_ready: bool,
}

impl Word {
    pub(super) fn is_ahead(&self) -> bool {
        self.standing == Standing::Ahead
    }

    pub(super) fn says(&self, standing: Standing) -> bool {
        self.is_ready && self.standing == standing && self.trust > Trust::Stranger
    }
}

impl Node {
    pub(super) fn is_dispelled(&mut self, doubt: Doubt) -> bool {
        let now = self.clock.now;
        let (words, roll) = (self.words(doubt), self.peers.roll());
        let is_seen = |id| words.iter().any(|it| it.id == id && it.standing == Standing::Had);
        let missing = roll.iter().copied().find(|id| !is_seen(*id));
        self.readiness.missing = missing.filter(|_| self.is_builder());

        let is_coming = self.blocks.awaits_blocks_until(&self.chain, now).is_some();
        let is_asking = self.peers.is_dialling(Purpose::Gossip)
            || words
                .iter()
                .any(|it| it.trust > Trust::Stranger && it.standing == Standing::Unknown);
        let grace = match roll.is_empty() {
            true => Some(Duration::ZERO),
            false => self.grace(doubt, &words, is_coming, is_asking),
        };
        if grace.is_some() {
            self.readiness.evidence_since = self.readiness.evidence_since.min(now);
        }
        let is_proven = grace.is_some_and(|it| now >= self.readiness.evidence_since + it);
        let limit = if is_asking || is_coming { WAKING_LIMIT } else { SHORT_GRACE };
        let is_cut_off = matches!(doubt, Doubt::Woken(at) if now >= at + limit);
        let is_still = self.chain.is_settled() || self.has_started() && self.chain.is_stuck();
        (is_proven || is_cut_off) && is_still
    }

    /// What each gossip peer has said. After a pause, only what it has stood by since.
    pub(super) fn peers_words(&self, since: Option<Moment>) -> impl Iterator<Item = Word> {
        self.blocks.shown(&self.chain).filter_map(move |shown| {
            let peer = &self.peers.info(shown.link)?.peer;
            let is_fresh = since.is_none_or(|at| self.peers.has_answered_since(shown.link, at));
            let standing = if is_fresh { shown.standing } else { Standing::Unknown };
            let trust = self.peers.trust(peer);
            Some(Word { id: peer.id, trust, standing, is_ready: shown.is_ready })
        })
    }

    /// What builders have said on the courier's links, which reach them even from an island.
    pub(super) fn builders_words(&self) -> impl Iterator<Item = Word> {
        let tree = self.chain.tree();
        self.readiness.builders_tips.iter().filter_map(|(link, tip)| {
            let BuildersTip { hash, height } = (*tip)?;
            let is_ruled_out = tree.find(&hash).is_some_and(|id| tree[id].is_invalid());
            let is_had = height <= self.best_height() || is_ruled_out;
            let standing = if is_had { Standing::Had } else { Standing::Ahead };
            let id = self.peers.info(*link)?.peer.id;
            Some(Word { id, trust: Trust::Named, standing, is_ready: true })
        })
    }

    /// One word for each node.
    fn words(&self, doubt: Doubt) -> Vec<Word> {
        match doubt {
            Doubt::Woken(at) => self.peers_words(Some(at)).collect(),
            Doubt::Starting => {
                let mut words: Vec<_> = self.peers_words(None).collect();
                for word in self.builders_words() {
                    match words.iter_mut().find(|it| it.id == word.id) {
                        Some(same) if same.standing == Standing::Unknown => *same = word,
                        Some(_) => {}
                        None => words.push(word),
                    }
                }
                words
            }
        }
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
        let has_seen_all = self.is_builder() && self.readiness.missing.is_none() && has_all;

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
