//! Where and when each block first appears in a history.

use std::collections::HashMap;

use bitcoin::BlockHash;

use crate::History;
use crate::event::{Event, Sighting};

/// When a block was first known of, and at which node. During a split that gives its side.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    pub at_us: u64,
    pub node: usize,
    /// Whether its builder was asked for it, rather than making it in its turn.
    pub is_ordered: bool,
}

pub(super) fn origins(history: &History) -> HashMap<&BlockHash, Origin> {
    let mut origins = HashMap::new();
    for (event, _) in &history.observations {
        if let Event::Mined(it) | Event::Tip(it) | Event::Returned { sighting: it, .. } = event {
            let Sighting { at_us, node, ref hash, .. } = *it;
            let origin = origins.entry(hash).or_insert(Origin { at_us, node, is_ordered: false });
            (origin.at_us, origin.node) = (at_us, node).min((origin.at_us, origin.node));
            origin.is_ordered |= matches!(event, Event::Mined(_));
        }
    }
    origins
}
