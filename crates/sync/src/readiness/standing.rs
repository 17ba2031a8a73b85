//! How the tip stands to the builders' tips, whatever the reason.

use ferro_chain::ChainView;
use ferro_relay::heartbeats::BeatHistory;
use ferro_wire::Moment;

use super::{Context, RUSH};

/// How it stands to one builder's, or to those of most builders that are heard.
#[derive(Default)]
pub(super) struct Standing {
    /// The last moment at which they had no more of the chain than this node has now.
    pub level_at: Option<Moment>,
    /// The same, not counting what this node has ruled out. Nor do the next two count that.
    pub confirmed_at: Option<Moment>,
    /// By how many blocks they are ahead.
    pub lead: u32,
    /// Whether they are ahead on a branch to which these coins cannot move.
    pub is_stranded: bool,
    /// Whether they are many blocks ahead on a branch that this node has ruled out.
    pub is_far_apart: bool,
}

impl Standing {
    /// The worst that holds for more than half of them. So of two, one that lies changes nothing.
    pub fn of(cx: &Context<'_>) -> Self {
        let mut all =
            Vec::from_iter(cx.listener.histories().filter_map(|history| Self::to(history, cx)));
        if all.is_empty() {
            return Self::default();
        }
        let now = Some(cx.clock.now);
        all.extend(cx.is_builder.then(|| Self {
            level_at: now,
            confirmed_at: now,
            ..Self::default()
        }));
        let (lower, upper) = ((all.len() - 1) / 2, all.len() / 2);
        Self {
            level_at: ranked(&all, upper, |one| one.level_at),
            confirmed_at: ranked(&all, upper, |one| one.confirmed_at),
            lead: ranked(&all, lower, |one| one.lead),
            is_far_apart: ranked(&all, lower, |one| one.is_far_apart),
            is_stranded: ranked(&all, lower, |one| one.is_stranded),
        }
    }

    /// None if that builder is not heard.
    fn to(history: &BeatHistory, cx: &Context<'_>) -> Option<Self> {
        let last = history.last_ready().filter(|beat| beat.is_fresh(cx.clock.now))?;
        let (theirs, height) = (&last.status.tip, cx.chain.tip().height);
        let level_at = history.last_at_most(height).map(|(_, at)| at);
        if theirs.height <= height || cx.is_ruled_out(theirs) {
            let is_far_apart = theirs.height > height + RUSH.1;
            return Some(Self {
                level_at,
                confirmed_at: Some(last.at),
                is_far_apart,
                ..Self::default()
            });
        }
        let is_stranded =
            cx.chain.tree().find(&theirs.hash).is_some_and(|id| !cx.chain.can_reach(id));
        Some(Self {
            level_at,
            confirmed_at: level_at,
            lead: theirs.height - height,
            is_stranded,
            is_far_apart: false,
        })
    }
}

/// The value at this place, counted from the lowest.
fn ranked<T: Ord + Copy>(all: &[Standing], place: usize, value: fn(&Standing) -> T) -> T {
    *Vec::from_iter(all.iter().map(value)).select_nth_unstable(place).1
}
