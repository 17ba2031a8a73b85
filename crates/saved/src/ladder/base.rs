//! Tells the blocks that were made before a rung was shown from those that have passed it over.
//!
//! A node can be behind without knowing it, so the order of arrival proves nothing, and any clock may be
//! wrong. So the node asks the builders for their tips when it shows a rung. A builder's blocks above the height
//! that it then names are newer than the rung. Its answer says nothing of the others' blocks, so neither its lie
//! nor its side of a partition changes what those cost.

use ferro_relay::heartbeats::{Listener, Round, bit_of};
use ferro_wire::courier::BuilderSet;

/// What the builders have said of their heights.
pub trait Heights {
    /// The question that has yet to be asked.
    fn next_round(&self) -> Round;

    /// Every builder.
    fn all(&self) -> BuilderSet;

    /// Those of `among` that have had no block above `height` at some time since that question was asked.
    fn at_most(&self, height: u32, since: Round, among: BuilderSet) -> BuilderSet;

    /// The greatest height that more than half of them have said they have reached, if they have been heard.
    fn reached_by_most(&self) -> Option<u32> {
        None
    }
}

/// The heights that a node has heard, and its own if it is a builder.
pub struct HeardHeights<'a> {
    /// Has the builders' heartbeats.
    pub listener: &'a Listener,
    /// Its position, and the highest block that it has or is making.
    pub own: Option<(u16, u32)>,
}

impl Heights for HeardHeights<'_> {
    fn next_round(&self) -> Round {
        self.listener.next_round()
    }

    fn all(&self) -> BuilderSet {
        self.listener.others() | self.own.map_or(0, |(builder, _)| bit_of(builder))
    }

    fn at_most(&self, height: u32, since: Round, among: BuilderSet) -> BuilderSet {
        let asked =
            self.listener.histories().zip(0..).filter(|(_, builder)| among & bit_of(*builder) != 0);
        let low = asked.filter(|(history, builder)| match self.own {
            Some((own, own_height)) if own == *builder => own_height <= height,
            _ => history.last_at_most(height).is_some_and(|(round, _)| round >= since),
        });
        low.map(|(_, builder)| bit_of(builder)).sum()
    }

    fn reached_by_most(&self) -> Option<u32> {
        let beats = self.listener.histories().filter_map(|history| history.last_ready());
        let mut heights = Vec::from_iter(beats.map(|beat| beat.status.tip.height));
        heights.sort_unstable();
        heights.into_iter().nth_back(self.all().count_ones() as usize / 2)
    }
}

/// Which builders' next blocks are newer than one rung.
#[derive(Clone, Copy, Debug)]
pub(super) struct Base {
    /// Those that have been at or below the counted height since the rung was shown.
    pub(super) builders: BuilderSet,
    /// The first question since then that this run knows of.
    pub(super) since: Round,
}

impl Base {
    /// For a rung that is shown now.
    pub(super) fn new(heights: &dyn Heights) -> Self {
        Self { builders: 0, since: heights.next_round() }
    }

    /// Takes the heartbeats that show a builder at or below `height`.
    pub(super) fn hear(&mut self, height: u32, heights: &dyn Heights) {
        let unheard = heights.all() & !self.builders;
        if unheard != 0 {
            self.builders |= heights.at_most(height, self.since, unheard);
        }
    }

    /// Whether this builder's block above the counted height is newer than the rung.
    pub(super) fn is_before_block_of(&self, builder: u16) -> bool {
        self.builders & bit_of(builder) != 0
    }
}
