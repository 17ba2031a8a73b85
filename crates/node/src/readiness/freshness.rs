//! How lately the builders have borne out this node's tip.
//!
//! A node cannot know the tip of the chain, but it can know when it last heard a builder. One that has not
//! first says so, and then stops answering reads: a client that cannot see a label would be kept on an old tip.
//! It saves and sends rescues throughout, since those leave as soon as a cut heals.

use std::time::Duration;

use ferro_chain::ChainView;
use ferro_pool::Reason;
use ferro_relay::heartbeats::{FRESH_FOR, Freshness, Words};
use ferro_wire::Moment;

use super::Unready;
use crate::{LadderVerdict, Node, Reply, SavedReply};

/// A relay whose tip has been below the builders' for this long is stale, although it hears them.
const TRAILING: Duration = Duration::from_secs(30);
/// Reads go on for a block interval after the tip was last borne out, and for this long at least.
const LEAST_READS: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Hearing {
    /// The newest word of a ready builder.
    heard_at: Option<Moment>,
    /// The last moment at which half of those that were heard had no more of the chain than we have now.
    confirmed_at: Option<Moment>,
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
        (self.heard_at, self.confirmed_at) = (None, None);
    }
}

impl Node {
    /// How many builders the node hears, and how lately.
    pub fn freshness(&self) -> Freshness {
        Freshness {
            builders: self.chain.params().builders.len(),
            heard: self.fresh_words().count() + usize::from(self.is_builder()),
            age: self.readiness.hearing.heard_at.map(|at| self.clock.now - at),
            is_stale: self.is_stale(),
        }
    }

    /// Why the node gives no reads of its chain and its pool, if it gives none.
    pub fn why_no_reads(&self) -> Option<Unready> {
        let interval = Duration::from_secs(self.chain.params().block_interval_s.into());
        let is_cut_off = !self.is_confirmed_within(interval.max(LEAST_READS));
        self.why_not_ready().or((is_cut_off && self.needs_builders()).then_some(Unready::CutOff))
    }

    /// The reply, unless it is a refusal that the blocks which a stale relay has missed could undo.
    pub(crate) fn unless_stale(&self, reply: Reply) -> Reply {
        let (Reply::Saved(SavedReply::Judged(Err(refusal)))
        | Reply::Saved(SavedReply::Ladder(Ok(LadderVerdict { verdict: Err(refusal), .. })))) =
            &reply
        else {
            return reply;
        };
        let is_in_doubt =
            depends_on_tip(refusal.reason) && self.needs_builders() && self.is_stale();
        if is_in_doubt { Reply::NotReady(Unready::Stale) } else { reply }
    }

    /// Takes account of a new word, or a new tip.
    pub(crate) fn review_freshness(&mut self) {
        let (now, has_lapsed) = (self.clock.now, self.is_silent());
        let heard_at = self.fresh_words().map(|word| word.at).max();
        let heard = |words: &&Words| words.last_ready().is_some_and(|word| word.is_fresh(now));
        let mut times: Vec<_> =
            self.listener.words().filter(heard).map(|words| self.last_level_with(words)).collect();
        times.sort_unstable();
        // Of two, one that lies about its height cannot stop the reads.
        let confirmed_at = times.get(times.len() / 2).copied().flatten();
        let is_confirmed = confirmed_at.is_some_and(|at| now - at < FRESH_FOR);

        let state = &mut self.readiness.hearing;
        state.heard_at = state.heard_at.max(heard_at);
        state.confirmed_at = state.confirmed_at.max(confirmed_at);
        state.has_lapsed = (state.has_lapsed || has_lapsed) && !is_confirmed;
        state.has_confirmed |= is_confirmed;
        state.is_assumed &= !is_confirmed;
    }

    /// When the node will have heard no builder for too long, unless it hears one.
    pub(super) fn silent_from(&self) -> Moment {
        match self.other_builders() {
            0 => Moment::NEVER,
            _ => self.readiness.hearing.heard_at.unwrap_or(self.readiness.began_at) + FRESH_FOR,
        }
    }

    pub(crate) fn is_stale(&self) -> bool {
        let trails = self.readiness.hearing.has_lapsed || !self.is_confirmed_within(TRAILING);
        self.other_builders() > 0 && (self.is_silent() || trails && !self.is_builder())
    }

    fn is_silent(&self) -> bool {
        self.readiness.hearing.heard_at.is_none_or(|at| self.clock.now - at >= FRESH_FOR)
    }

    fn is_confirmed_within(&self, span: Duration) -> bool {
        self.readiness.hearing.confirmed_at.is_some_and(|at| self.clock.now - at < span)
    }

    /// Each side of a partition goes on making blocks, so a builder answers whatever it hears.
    fn needs_builders(&self) -> bool {
        !self.is_builder() && !self.readiness.hearing.is_assumed
    }

    /// The last moment at which a builder had nothing that this node wants and lacks.
    fn last_level_with(&self, words: &Words) -> Option<Moment> {
        let (last, height) = (words.last_ready()?, self.chain.tip().height);
        match last.status.tip.height <= height || self.is_ruled_out(&last.status.tip) {
            true => Some(last.at),
            false => words.last_at_most(height).map(|(_, at)| at),
        }
    }
}

/// Whether a block could lift the refusal by itself. One for a fee comes with a quote, which a wallet can still use.
fn depends_on_tip(reason: Reason) -> bool {
    matches!(
        reason,
        Reason::MissingInputs
            | Reason::PrematureCoinbaseSpend
            | Reason::NonFinal
            | Reason::NonBip68Final
            | Reason::TrucViolation
            | Reason::TooLargeCluster
    )
}
