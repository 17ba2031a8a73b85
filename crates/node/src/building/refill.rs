//! A builder that has just started or woken waits for the best of its peers' pools.

use std::time::Duration;

use ferro_chain::ChainView;
use ferro_relay::gossip::Heard;
use ferro_wire::Moment;
use ferro_wire::heartbeat::Refilled;

use super::{Context, Orders};

/// How long a builder that has just started or woken waits for the best of every peer's pool. One peer
/// that never answers can delay one block by this much. After a start it waits this long in any case, since
/// wallets' nodes that gave it packages need the time to dial again.
const WAIT_FOR_ALL: Duration = Duration::from_secs(2);
/// How long it waits for half of them. After ten seconds the next builder would step in.
const WAIT_FOR_HALF: Duration = Duration::from_secs(8);
/// Those waits run while no pool that is being read makes progress. This stops a peer whose pool has no end.
const LONGEST_REFILL: Duration = Duration::from_secs(30);
/// How long the last packages that were fetched take to be judged.
const JUDGING: Duration = Duration::from_millis(200);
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

/// The pool's first filling after a start. Until it ends, the pool's prices are too low.
#[derive(Clone, Copy)]
pub(super) enum Filling {
    /// What the next block holds is awaited.
    Best,
    /// The rest has been awaited since `began`, and was still coming at `busy_at`.
    Rest {
        began: Moment,
        busy_at: Moment,
    },
    Over,
}

impl Orders {
    /// How far the pool's prices hold.
    pub(crate) fn refilled(&self) -> Refilled {
        match self.filling {
            Filling::Best => Refilled::Partly,
            Filling::Rest { .. } => Refilled::NextBlock,
            Filling::Over => Refilled::Wholly,
        }
    }

    /// Takes note that the node has missed several blocks.
    pub(crate) fn handle_absence(&mut self) {
        if self.refill == Refill::Over {
            self.refill = Refill::Due { least: Duration::ZERO };
        }
    }

    /// Says when to look again at whether the pool has refilled.
    pub(super) fn await_refill(&mut self, cx: &mut Context<'_>) -> Moment {
        self.await_best(cx).min(self.await_rest(cx))
    }

    fn await_rest(&mut self, cx: &Context<'_>) -> Moment {
        let now = cx.clock.now;
        let (began, busy_at) = match self.filling {
            Filling::Best if self.refill == Refill::Over => (now, Moment::START),
            Filling::Rest { began, busy_at } => (began, busy_at),
            Filling::Best | Filling::Over => return Moment::NEVER,
        };
        let busy_at = if cx.gossip.has_read_pools() { busy_at } else { now };
        if now < (busy_at + JUDGING).min(began + LONGEST_REFILL) {
            self.filling = Filling::Rest { began, busy_at };
            return now + POLL_PERIOD;
        }
        self.filling = Filling::Over;
        Moment::NEVER
    }

    fn await_best(&mut self, cx: &mut Context<'_>) -> Moment {
        let now = cx.clock.now;
        match self.refill {
            _ if !self.can_sign() => {}
            Refill::Due { least } if cx.is_ready => {
                // A network with no block is new, so this builder has lost no pool.
                let least = match self.filling {
                    Filling::Best if cx.chain.tip().height > 0 => WAIT_FOR_ALL,
                    Filling::Best => {
                        self.filling = Filling::Over;
                        least
                    }
                    Filling::Rest { .. } | Filling::Over => least,
                };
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
