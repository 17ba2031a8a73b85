//! What shows that a node has the tip of the chain.
//!
//! A signed header can prove that a node is behind, but nothing can prove that it is not. That takes
//! the fresh word of a builder which is ready itself. Where none is ready, it takes every builder: any
//! one of them can make a block alone, so a majority is no quorum.
//!
//! One dead builder must not keep every restarted node from its rescues. So a ready peer that did not pick us
//! can end a start too. That leaves the node [stale](super::freshness), and a relay without reads.

use std::time::Duration;

use ferro_chain::HeaderId;
use ferro_relay::heartbeats::Round;
use ferro_relay::peers::Trust;
use ferro_wire::Purpose;

use super::peer_tips::PeerTip;
use super::{Context, Readiness, State};
use crate::blocks::{FAR_BEHIND, TipRelation};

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

impl Readiness {
    pub(super) fn is_dispelled(&mut self, cx: &Context<'_>) -> bool {
        let now = cx.clock.now;
        let state = self.state;
        let since = if let State::Woken(_, round) = state { round } else { Round::FIRST };
        let mut tips: Vec<_> = cx.builder_tips_since(since).collect();
        let mut required = cx.peers.required_peers();
        match state {
            State::Woken(..) => required = cx.peers.membership().network.builders.clone(),
            _ => tips.extend(cx.peer_tips().filter(|peer| !peer.is_builder)),
        }
        let is_seen =
            |id| tips.iter().any(|peer| peer.id == id && peer.relation == TipRelation::Had);
        let missing =
            required.into_iter().find(|id| !is_seen(*id) && *id != cx.peers.membership().id);
        self.missing = missing.filter(|_| cx.is_builder);
        let is_level = |tip: HeaderId| cx.chain.tree()[tip].height() >= cx.best_height();
        if cx.peer_tips().any(|peer| !peer.is_ahead() && peer.tip.is_some_and(is_level)) {
            self.dialled_at = self.dialled_at.min(now);
        }

        let is_coming = cx.blocks.awaits_blocks_until(cx.chain, now).is_some();
        let is_asking = cx.peers.is_dialling(Purpose::Gossip)
            || cx.listener.awaits(since)
            || cx.peer_tips().any(|peer| peer.counts() && peer.relation == TipRelation::Unknown);
        let grace = self.grace(cx, &tips, is_coming, is_asking);
        if grace.is_some() {
            self.evidence_since = self.evidence_since.min(now);
        }
        let is_proven = grace.is_some_and(|grace| now >= self.evidence_since + grace);
        let limit = if is_asking || is_coming { WAKING_LIMIT } else { SHORT_GRACE };
        let is_being_led =
            is_coming && cx.all_tips().iter().any(|peer| peer.says(TipRelation::Ahead));
        let is_cut_off = matches!(state, State::Woken(at, _) if now >= at + limit) && !is_being_led;
        let is_still = cx.chain.is_settled() || self.has_started() && cx.chain.is_stuck();
        if let State::Woken(at, round) = state {
            self.unanswered_waking = (!is_proven).then_some((at, round));
        }
        (is_proven || is_cut_off) && is_still
    }

    /// Whether it has lately woken, and no builder has answered. With nobody to ask it soon saves packages again,
    /// but a read can wait for the links to come back.
    pub(super) fn awaits_an_answer(&self, cx: &Context<'_>) -> bool {
        self.unanswered_waking.is_some_and(|(at, round)| {
            cx.clock.now < at + WAKING_LIMIT
                && !cx.builder_tips_since(round).any(|peer| peer.says(TipRelation::Had))
        })
    }

    /// `None` if there is no evidence that we have the tip. Otherwise how long to wait for better.
    fn grace(
        &self,
        cx: &Context<'_>,
        tips: &[PeerTip],
        is_coming: bool,
        is_asking: bool,
    ) -> Option<Duration> {
        let saying = |relation| tips.iter().filter(move |peer| peer.says(relation));
        let named = |relation| saying(relation).filter(|peer| peer.trust == Trust::Named).count();
        let (named_for, named_against) = (named(TipRelation::Had), named(TipRelation::Ahead));
        let vouchers = saying(TipRelation::Had).count();
        let unserved = cx.chain.tree()[cx.chain.best_header()].height() - cx.best_height();
        // A builder that dies can take a block or two with it, of which the headers remain.
        let has_all = unserved == 0 || unserved < FAR_BEHIND && !is_coming;
        let has_seen_all = cx.is_builder
            && self.missing.is_none()
            && has_all
            && !self.is_set_back(cx)
            && !self.may_be_emptied(cx)
            && !self.awaits_diallers(cx);
        // Those headers are its own, and nobody else can have gone on without them.
        if self.is_set_back(cx) && unserved > 0 && cx.other_builders() == 0 {
            return None;
        }
        let is_named = named_for >= named_against.max(1) || has_seen_all;
        let is_chosen = vouchers > 0 && named_against == 0 && has_all && self.is_tip_recent(cx);
        let lacks_builder = !has_seen_all
            && cx.other_builders() > 0
            && !saying(TipRelation::Had).any(|peer| peer.is_builder);
        let is_firm = is_named && (vouchers > 1 || has_seen_all) || self.has_started();
        let is_asking = is_asking || lacks_builder && cx.peers.is_dialling(Purpose::Courier);
        // Most builders' tip is as good as any running relay's. A builder must not sign below even one other's.
        let agreeing = saying(TipRelation::Had).filter(|peer| peer.is_builder).count();
        let is_asking = is_asking && (cx.is_builder || 2 * agreeing <= cx.other_builders());
        let is_outdone = is_coming || saying(TipRelation::Ahead).next().is_some();
        (is_named || is_chosen).then_some(match () {
            () if is_outdone || is_asking && !is_firm => LONG_GRACE,
            () if is_asking || lacks_builder => SHORT_GRACE,
            () => Duration::ZERO,
        })
    }

    /// Whether it is starting with less of the chain than its disk once had. To have nobody to ask is then no evidence.
    pub(super) fn is_set_back(&self, cx: &Context<'_>) -> bool {
        !self.has_started() && cx.chain.is_set_back()
    }

    /// Whether it is a builder that is starting with no block. Only the operator can tell that from a new network.
    pub(super) fn may_be_emptied(&self, cx: &Context<'_>) -> bool {
        cx.is_builder && !self.has_started() && cx.best_height() == 0 && !self.is_new_network
    }

    /// Whether it is a builder with nobody to ask, whose disk its relays may yet show to be old. Their word counts for
    /// little, but the headers that they bring are signed. Silence shows nothing, so the wait for the others begins
    /// only when one has shown as much of the chain, and no more. After a short outage they all dial at once.
    pub(super) fn awaits_diallers(&self, cx: &Context<'_>) -> bool {
        let is_alone = || cx.is_builder && cx.peers.required_peers().is_empty();
        let wait = || if self.is_tip_recent(cx) { SHORT_GRACE } else { REDIAL };
        // Where blocks come only on request it signs none by itself, so mere silence holds it back only for a time.
        let is_patient =
            || cx.chain.params().block_interval_s > 0 || cx.clock.now < self.began_at + REDIAL;
        let may_be_old =
            || self.has_had_peers && cx.clock.now < self.dialled_at + wait() && is_patient();
        !self.has_started() && is_alone() && (cx.best_height() < self.former_height || may_be_old())
    }

    fn is_tip_recent(&self, cx: &Context<'_>) -> bool {
        let stale_s = STALE_INTERVALS.saturating_mul(cx.chain.params().block_interval_s);
        let made_s = cx.chain.tree()[cx.chain.best_block()].header().header().time;
        stale_s == 0 || cx.clock.unix_s().saturating_sub(made_s) <= stale_s
    }
}
