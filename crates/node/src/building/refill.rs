//! A builder that has just started or woken waits for the best of its peers' pools.

use std::time::Duration;

use ferro_relay::gossip::Heard;
use ferro_wire::Moment;

use super::{Context, Orders};

/// How long a builder that has just started or woken waits for the best of every peer's pool. One peer
/// that never answers can delay one block by this much.
const WAIT_FOR_ALL: Duration = Duration::from_secs(2);
/// How long it waits for half of them. After ten seconds the next builder would step in.
const WAIT_FOR_HALF: Duration = Duration::from_secs(8);
/// Those waits run while no pool that is being read makes progress. This stops a peer whose pool has no end.
const LONGEST_REFILL: Duration = Duration::from_secs(30);
/// How often it looks meanwhile.
const POLL_PERIOD: Duration = Duration::from_millis(20);

/// A pool starts empty, and a block made from it would pass over rescues whose deadlines count blocks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Refill {
    /// The wait begins when the node is ready, and will last for `least` in any case.
    Due {
        least: Duration,
    },
    /// The best of the peers' pools has been awaited since `began`, and is for `least` in any case.
    Waiting {
        began: Moment,
        least: Duration,
    },
    Over,
}

impl Orders {
    /// Takes note that the node has missed several blocks.
    pub(crate) fn handle_absence(&mut self) {
        if self.refill == Refill::Over {
            self.refill = Refill::Due { least: Duration::ZERO };
        }
    }

    /// Says when to look again at whether the pool has refilled.
    pub(super) fn await_refill(&mut self, cx: &mut Context<'_>) -> Moment {
        let now = cx.clock.now;
        match self.refill {
            _ if !self.can_sign() => {}
            Refill::Due { least } if cx.is_ready => {
                self.refill = Refill::Waiting { began: now, least };
                cx.gossip.ask_for_best_of_pools(now);
            }
            // Peers' pools mean little to a node that is behind their chain.
            Refill::Waiting { .. } | Refill::Over if !cx.is_ready => {
                self.refill = Refill::Due { least: Duration::ZERO };
            }
            _ => {}
        }
        let Refill::Waiting { began, least } = self.refill else { return Moment::NEVER };
        // While a peer is missing, those that have answered may be cut off, or have just started too.
        let (heard, progress_at) = cx.gossip.best_of_pools(cx.pool, now);
        let ends_at = match heard {
            Heard::All if !cx.peers.is_missing_peers() => began + least,
            Heard::All => began + WAIT_FOR_ALL,
            Heard::Half => began.max(progress_at) + WAIT_FOR_ALL,
            Heard::Few => began.max(progress_at) + WAIT_FOR_HALF,
        };
        if now < ends_at.min(began + LONGEST_REFILL) {
            return now + POLL_PERIOD;
        }
        self.refill = Refill::Over;
        Moment::NEVER
    }
}
