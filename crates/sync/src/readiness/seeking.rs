//! Turning to other nodes while nothing comes of the links that there are.

use std::time::Duration;

use ferro_wire::Moment;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Action, Context, Readiness};
use crate::blocks::TipRelation;

/// How long a start takes before others are dialled, and the pause between one and the next. That doubles
/// up to a limit, since a whole network may be waiting for the same builders.
const FIRST_GAP: Duration = Duration::from_secs(1);
const LONGEST_GAP: Duration = Duration::from_secs(30);
/// A block that most builders have, and that no peer has shown after this long, is not coming by gossip.
const SPREADING: Duration = Duration::from_secs(10);
/// A builder keeps the links to its required peers this long after its start, so that they can have its word.
const REQUIRED_LINKS_LINGER: Duration = Duration::from_secs(3);

pub(super) struct Seeking {
    /// The height of the best block, and when that last changed or the node started.
    height: u32,
    moved_at: Moment,
    /// Since when most builders have been ahead of it.
    outrun_since: Moment,
    gap: Duration,
    next_at: Moment,
    release_required_at: Moment,
    rng: ChaCha8Rng,
}

impl Seeking {
    pub(super) fn new(seed: u64, now: Moment) -> Self {
        Self {
            height: 0,
            moved_at: now,
            outrun_since: Moment::NEVER,
            gap: FIRST_GAP,
            next_at: now,
            release_required_at: Moment::NEVER,
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }
}

impl Readiness {
    /// Dials one more source if that is due, and says when to look again.
    pub(super) fn seek(&mut self, cx: &Context<'_>) -> Moment {
        let (now, is_starting) = (cx.clock.now, !self.has_started());
        let (needed_at, why) = (self.source_needed_at(cx), self.why_not_ready(cx));
        let state = &mut self.seeking;
        if now < needed_at {
            (state.gap, state.next_at) = (FIRST_GAP, now);
            self.actions.push_back(Action::StopSeeking);
        } else if now >= state.next_at {
            if let Some(why) = why.filter(|_| state.gap == LONGEST_GAP) {
                tracing::warn!("the node is not ready: {why}");
            }
            state.next_at = now + state.gap.mul_f32(state.rng.random_range(1.0..2.0));
            state.gap = LONGEST_GAP.min(2 * state.gap);
            match is_starting && cx.is_builder {
                true => self.actions.push_back(Action::DialRequired),
                false => self.actions.push_back(Action::SeekSource),
            }
        }
        if is_starting {
            state.release_required_at = now + REQUIRED_LINKS_LINGER;
        } else if state.release_required_at <= now {
            state.release_required_at = Moment::NEVER;
            self.actions.push_back(Action::ReleaseRequired);
        }
        needed_at.max(state.next_at).min(state.release_required_at)
    }

    /// When the present peers will have had their chance, if nothing changes.
    fn source_needed_at(&mut self, cx: &Context<'_>) -> Moment {
        let (now, height) = (cx.clock.now, cx.best_height());
        let saying = |relation| cx.builder_tips().filter(|peer| peer.says(relation)).count();
        let is_outrun = saying(TipRelation::Ahead) > saying(TipRelation::Had);
        let (is_lacking, is_starting) = (self.lacks_blocks(cx), !self.has_started());
        let silent_from = self.silent_from(cx);
        // The peers may have pruned a block that our disk has lost, or that a snapshot has skipped.
        let lacks_old_block = !cx.chain.lost_bodies(1).is_empty()
            || cx.chain.skipped_bodies().next().is_some()
                && !cx.peer_tips().any(|peer| peer.is_whole && peer.counts());

        let state = &mut self.seeking;
        if std::mem::replace(&mut state.height, height) != height {
            (state.moved_at, state.outrun_since) = (now, Moment::NEVER);
        }
        state.outrun_since = if is_outrun { state.outrun_since.min(now) } else { Moment::NEVER };
        if !cx.chain.has_room() {
            Moment::NEVER
        } else if is_lacking {
            cx.blocks.needs_another_source_at()
        } else if is_starting || lacks_old_block {
            state.moved_at + FIRST_GAP
        } else {
            silent_from.min(state.outrun_since + SPREADING)
        }
    }

    /// Whether a peer has shown blocks that we lack. Any stranger can repeat the header of a lost block,
    /// so that counts only while no other peer vouches for our tip.
    fn lacks_blocks(&self, cx: &Context<'_>) -> bool {
        let tips = || cx.peer_tips();
        cx.chain.tree()[cx.chain.best_header()].height() > cx.best_height()
            && tips().any(|peer| peer.is_ahead())
            && (tips().any(|peer| peer.is_ahead() && peer.counts())
                || !tips().any(|peer| peer.says(TipRelation::Had)))
    }
}
