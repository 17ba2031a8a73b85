//! When a node takes its coins from a snapshot.

use std::time::Duration;

use ferro_chain::{Chain, ChainView};
use ferro_wire::Moment;
use ferro_wire::snapshot::Snapshot;

use super::Context;
use crate::blocks::{FAR_BEHIND, TipRelation};

/// Validating this much of the chain takes about as long as adopting the least snapshot, with its restart.
pub(super) const WORTHWHILE_BYTES: u64 = 64 << 20;
/// How long other peers are sought for blocks that the present ones have pruned.
const SEEKING: Duration = Duration::from_secs(10);
/// The same at a node that is new or prunes, and so loses little by a snapshot that it did not need.
const SHORT_SEEKING: Duration = Duration::from_secs(3);
/// The same if the snapshot is longer than those blocks, and is not small.
const LONG_SEEKING: Duration = Duration::from_secs(120);
const SMALL_BYTES: u64 = 16 << 20;

/// Why a snapshot may be of use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Need {
    /// The coins must be made again.
    Damaged,
    /// Peers are ahead, and have pruned the blocks that come next. With whether others have long been sought.
    Starved(bool),
    /// There is a higher branch, and following it would undo a pruned block.
    Stranded,
    /// The node is starting, and lacks most of the chain.
    New,
}

impl Need {
    /// Any need but that of damaged coins. `starved_since` is kept from one call to the next.
    pub(super) fn find(starved_since: &mut Moment, cx: &Context<'_>) -> Option<Self> {
        let (chain, highest) = (&*cx.chain, cx.chain.best_header());
        let height = chain.tree()[highest].height();
        // Every node keeps its last two blocks.
        let had = chain.tree().last_ancestor(highest, |id| chain.tree()[id].is_complete());
        let had = chain.tree()[had].height();
        let ahead = || cx.blocks.shown(chain).filter(|peer| peer.relation == TipRelation::Ahead);
        // Any stranger can say that it has the blocks.
        let is_starved = height >= had + FAR_BEHIND
            && ahead().any(|peer| peer.pruned_height > had)
            && (ahead().all(|peer| peer.pruned_height > had)
                || cx.blocks.needs_another_source_at() <= cx.now);
        *starved_since = if is_starved { cx.now.min(*starved_since) } else { Moment::NEVER };
        let is_new = cx.is_starting && height > 2 * chain.tip().height;
        let seeking = if is_new || chain.is_pruning() { SHORT_SEEKING } else { SEEKING };
        match height > best_height(chain) {
            true if *starved_since + seeking <= cx.now => {
                Some(Self::Starved(*starved_since + LONG_SEEKING <= cx.now))
            }
            true if !chain.can_reach(highest) => Some(Self::Stranded),
            _ => is_new.then_some(Self::New),
        }
    }

    /// No snapshot up to this height meets it.
    pub(super) fn height(self, chain: &Chain) -> u32 {
        match self {
            Self::Damaged => chain.pruned_height().saturating_sub(1),
            Self::Starved(_) | Self::Stranded => best_height(chain),
            Self::New => 2 * chain.tip().height,
        }
    }

    pub(super) fn is_met_by(self, snapshot: &Snapshot, chain: &Chain) -> bool {
        let block = chain.tree().find(&snapshot.block());
        let Some(block) = block.filter(|id| !chain.tree()[*id].is_invalid()) else { return false };
        // A byte of a snapshot costs less than half of what a byte of a block does.
        let is_quicker = snapshot.block_bytes() > snapshot.bytes().saturating_add(WORTHWHILE_BYTES);
        snapshot.height() > self.height(chain)
            && match self {
                Self::Damaged => is_quicker || chain.pruned_height() > 0,
                Self::Starved(is_hopeless) => {
                    let mean_bytes = snapshot.block_bytes() / u64::from(snapshot.height());
                    let lacking = u64::from(snapshot.height() - self.height(chain));
                    is_hopeless || snapshot.bytes() <= SMALL_BYTES.max(mean_bytes * lacking)
                }
                Self::Stranded => !chain.can_reach(block),
                Self::New => is_quicker,
            }
    }
}

fn best_height(chain: &Chain) -> u32 {
    chain.tree()[chain.best_block()].height()
}
