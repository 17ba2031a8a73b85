//! How lately the builders have borne out this node's tip.
//!
//! A node cannot know the tip of the chain, but it can know when it last heard a builder. One that has not
//! first says so, and then stops answering reads: a client that cannot see a label would be kept on an old tip.
//! The further ahead it hears them, the sooner it does both. It saves and sends rescues throughout, since those leave as soon as a cut heals.

use std::time::Duration;

use ferro_chain::ChainView;
use ferro_relay::heartbeats::{FRESH_FOR, Freshness};
use ferro_wire::Moment;

use super::standing::Standing;
use super::{Context, LAG, NEWS, RUSH, Readiness, Unready};
use crate::blocks::FAR_BEHIND;

/// A node whose tip has been below the builders' for this long is stale, although it hears them.
const TRAILING: Duration = Duration::from_secs(30);
/// Reads go on for a block interval after the tip was last borne out, and for this long at least.
const LEAST_READS: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Hearing {
    /// The newest word of a ready builder.
    heard_at: Option<Moment>,
    /// The latest [`Standing::confirmed_at`].
    confirmed_at: Option<Moment>,
    /// The latest [`Standing::level_at`] since the tip last fell, and the tip's height.
    level_at: Option<Moment>,
    height: u32,
    /// While they are several blocks ahead: when the time for catching up ends.
    pub(super) outrun_at: Option<Moment>,
    /// Whether the builders have been silent, and have not borne out the tip since.
    has_lapsed: bool,
    /// Whether they have ever borne it out, or the operator has.
    pub(super) has_confirmed: bool,
    /// The operator's word stands in for theirs until they bear it out.
    pub(super) is_assumed: bool,
}

impl Hearing {
    /// Nothing tells how old the words are that came before.
    pub(super) fn forget(&mut self) {
        (self.heard_at, self.confirmed_at, self.level_at) = (None, None, None);
    }
}

impl Readiness {
    /// How many builders the node hears, and how lately.
    pub fn freshness(&self, cx: &Context<'_>) -> Freshness {
        Freshness {
            builders: cx.chain.params().builders.len(),
            heard: cx.fresh_beats().count() + usize::from(cx.is_builder),
            age: self.hearing.heard_at.map(|at| cx.clock.now - at),
            is_stale: self.is_stale(cx),
        }
    }

    /// Why the node gives no reads of its chain and its pool, if it gives none.
    pub fn why_no_reads(&self, cx: &Context<'_>) -> Option<Unready> {
        let interval = Duration::from_secs(cx.chain.params().block_interval_s.into());
        let is_cut_off =
            self.is_outrun(cx) || !self.is_confirmed_within(cx, interval.max(LEAST_READS));
        self.why_not_ready(cx)
            .or((self.awaits_an_answer(cx) && !cx.is_builder).then_some(Unready::Woken))
            .or(cx.chain.awaits_new_coins().then(|| Unready::Renewing(self.progress())))
            .or((is_cut_off && self.needs_builders(cx)).then_some(Unready::CutOff))
    }

    /// Whether it is a stale node, whose refusals the blocks that it has missed could undo.
    pub fn doubts_refusals(&self, cx: &Context<'_>) -> bool {
        !self.hearing.is_assumed && self.may_lack_blocks(cx)
            || cx.chain.awaits_new_coins()
            || !self.is_ready(cx)
    }

    /// Takes account of a new word, or a new tip.
    pub fn review_freshness(&mut self, cx: &Context<'_>) {
        let (now, has_lapsed) = (cx.clock.now, self.is_silent(cx));
        let heard_at = cx.fresh_beats().map(|beat| beat.at).max();
        let Standing { confirmed_at, level_at, lead, is_stranded, is_far_apart } = Standing::of(cx);
        let is_news = self.hearing.outrun_at.is_some() || self.is_confirmed_within(cx, NEWS);
        let grace = match lead {
            _ if is_stranded => Some(LAG),
            ..FAR_BEHIND => None,
            _ if is_news && lead <= RUSH.1 => Some(RUSH.0),
            _ => Some(LAG),
        };
        let is_confirmed = confirmed_at.is_some_and(|at| now - at < FRESH_FOR);

        let state = &mut self.hearing;
        state.heard_at = state.heard_at.max(heard_at);
        state.confirmed_at = state.confirmed_at.max(confirmed_at);
        let has_fallen = std::mem::replace(&mut state.height, cx.chain.tip().height) > state.height;
        state.level_at =
            state.level_at.filter(|_| !has_fallen).max(level_at).filter(|_| !is_far_apart);
        state.outrun_at =
            grace.map(|grace| state.outrun_at.unwrap_or(Moment::NEVER).min(now + grace));
        state.has_lapsed = (state.has_lapsed || has_lapsed) && !is_confirmed;
        state.has_confirmed |= is_confirmed;
        state.is_assumed &= !is_confirmed;
    }

    /// When the node will have heard no builder for too long, unless it hears one.
    pub(super) fn silent_from(&self, cx: &Context<'_>) -> Moment {
        match cx.other_builders() {
            0 => Moment::NEVER,
            _ => self.hearing.heard_at.unwrap_or(self.began_at) + FRESH_FOR,
        }
    }

    /// See [`Freshness::is_stale`].
    pub fn is_stale(&self, cx: &Context<'_>) -> bool {
        let is_level = self.hearing.level_at.is_some_and(|at| cx.clock.now - at < TRAILING);
        self.may_lack_blocks(cx)
            || cx.other_builders() > 0 && !is_level
            || cx.chain.awaits_new_coins()
    }

    /// Whether the builders may have blocks that it lacks, and has not ruled out.
    fn may_lack_blocks(&self, cx: &Context<'_>) -> bool {
        let trails = self.hearing.has_lapsed || !self.is_confirmed_within(cx, TRAILING);
        cx.other_builders() > 0 && (self.is_silent(cx) || trails || self.is_outrun(cx))
    }

    fn is_outrun(&self, cx: &Context<'_>) -> bool {
        self.hearing.outrun_at.is_some_and(|at| at <= cx.clock.now)
    }

    fn is_silent(&self, cx: &Context<'_>) -> bool {
        self.hearing.heard_at.is_none_or(|at| cx.clock.now - at >= FRESH_FOR)
    }

    fn is_confirmed_within(&self, cx: &Context<'_>, span: Duration) -> bool {
        self.hearing.confirmed_at.is_some_and(|at| cx.clock.now - at < span)
    }

    /// Each side of a partition goes on making blocks, so a builder gives reads whatever it hears.
    fn needs_builders(&self, cx: &Context<'_>) -> bool {
        !cx.is_builder && !self.hearing.is_assumed
    }
}
