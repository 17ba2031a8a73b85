//! Every scenario, with its defence and how that is turned off. `docs/security.md` discusses them.

use super::{Off, Scenario, censorship, displacement, free_relay, pins, splits};

/// A saved package returns both through its own node's pool and straight to the builders.
const NO_SAVED_PACKAGES: &[&str] =
    &["saved.restore=false", "courier.enabled=false", "gossip.express=false"];

/// Leaves a rescue to be announced and fetched like any payment.
const NO_SHORTCUTS: &[&str] = &["courier.enabled=false", "gossip.express=false"];

const NO_DROPPING: &str = "pool.defences.drop_passed_over=false";

/// The wallet is quoted the price as before, and does not pay it. This shows only that the pin is
/// real: what the node adds is the exact price.
const DECLINES_TO_PAY: Off = Off::Wallet("declines to pay");
const USES_VERSION_2: Off = Off::Wallet("uses version 2");
const LEAVES_NO_LADDER: Off = Off::Wallet("leaves no ladder");

/// All scenarios, in the order of the table.
pub static SCENARIOS: &[Scenario] = &[
    Scenario {
        name: "absolute-fee",
        defence: "version 3",
        without: &[],
        off: USES_VERSION_2,
        play: |stage| Box::pin(pins::absolute_fee(stage)),
    },
    Scenario {
        name: "absolute-fee-v2",
        defence: "the quote",
        without: &[],
        off: DECLINES_TO_PAY,
        play: |stage| Box::pin(pins::priced(stage, 2, [0, 100_000])),
    },
    Scenario {
        name: "residual-v3",
        defence: "the quote",
        without: &[],
        off: DECLINES_TO_PAY,
        play: |stage| Box::pin(pins::priced(stage, 3, [0, 1_000])),
    },
    Scenario {
        name: "residual-v3-htlcs",
        defence: "the quote",
        without: &[],
        off: DECLINES_TO_PAY,
        play: |stage| Box::pin(pins::priced(stage, 3, [10_000, 1_000])),
    },
    Scenario {
        name: "residual-v3-sibling",
        defence: "sibling eviction",
        without: &[],
        off: Off::Settings(&["pool.defences.sibling_eviction=false"]),
        play: |stage| Box::pin(pins::sibling(stage)),
    },
    Scenario {
        name: "cluster-limit",
        defence: "cluster eviction",
        without: &[],
        off: Off::Settings(&["pool.defences.cluster_eviction=false"]),
        play: |stage| Box::pin(pins::cluster_limit(stage)),
    },
    Scenario {
        name: "conflict-count",
        defence: "splitting on the reason",
        without: &[],
        off: Off::Wallet("does not split"),
        play: |stage| Box::pin(pins::conflict_count(stage)),
    },
    Scenario {
        name: "anyonecanpay-first",
        defence: "version 3",
        without: &[],
        off: USES_VERSION_2,
        play: |stage| Box::pin(pins::anyone_can_pay_first(stage)),
    },
    Scenario {
        name: "anyonecanpay-later",
        defence: "the feerate diagram",
        without: &[],
        off: Off::Settings(&["pool.defences.feerate_diagram=false"]),
        play: |stage| Box::pin(pins::anyone_can_pay_later(stage)),
    },
    Scenario {
        name: "witness-inflation",
        defence: "witness swap",
        without: &[],
        off: Off::Settings(&["pool.defences.witness_swap=false"]),
        play: |stage| Box::pin(pins::witness_inflation(stage)),
    },
    Scenario {
        name: "partition-receipts",
        defence: "receipts",
        without: &[],
        off: Off::Settings(NO_SHORTCUTS),
        play: |stage| Box::pin(pins::partition_with_receipts(stage)),
    },
    Scenario {
        name: "partition-ladder",
        defence: "the ladder",
        without: &[],
        off: LEAVES_NO_LADDER,
        play: |stage| Box::pin(pins::partition_with_ladder(stage)),
    },
    Scenario {
        name: "cycling-input",
        defence: "restoration by every node",
        // A batch that trails the offers can bring the rescue back by luck, and would pass for this defence.
        without: &["gossip.feed=false"],
        off: Off::Settings(&["pool.defences.restoration=false"]),
        play: |stage| Box::pin(displacement::cycling_by_input(stage)),
    },
    Scenario {
        name: "cycling-fed",
        defence: "restoration beside the feed",
        without: &[],
        off: Off::Settings(&["pool.defences.restoration=false", "gossip.feed=false"]),
        play: |stage| Box::pin(displacement::cycling_by_input(stage)),
    },
    Scenario {
        name: "cycling-child",
        defence: "the saved package",
        without: &["pool.defences.restoration=false"],
        off: Off::Settings(NO_SAVED_PACKAGES),
        play: |stage| Box::pin(displacement::cycling_by_child(stage)),
    },
    Scenario {
        name: "pool-flushing",
        defence: "the saved package",
        without: &[],
        off: Off::Settings(NO_SAVED_PACKAGES),
        play: |stage| Box::pin(displacement::pool_flushing(stage)),
    },
    Scenario {
        name: "split-cancelled",
        defence: "the going price",
        without: &["saved.restore=false"],
        off: Off::Settings(NO_SHORTCUTS),
        play: |stage| Box::pin(splits::cancelled(stage)),
    },
    Scenario {
        name: "split-pinned",
        defence: "the going price",
        without: &[NO_DROPPING],
        off: Off::Settings(NO_SHORTCUTS),
        play: |stage| Box::pin(splits::pinned(stage)),
    },
    Scenario {
        name: "split-pinned-express",
        defence: "carrying through floors",
        without: &[NO_DROPPING, "courier.enabled=false"],
        off: Off::Settings(&["gossip.express=false"]),
        play: |stage| Box::pin(splits::pinned(stage)),
    },
    Scenario {
        name: "split-pinned-gossip",
        defence: "dropping the passed over",
        without: NO_SHORTCUTS,
        off: Off::Settings(&[NO_DROPPING]),
        play: |stage| Box::pin(splits::pinned(stage)),
    },
    Scenario {
        name: "flood-and-loot",
        defence: "the ladder",
        without: &[],
        off: LEAVES_NO_LADDER,
        play: |stage| Box::pin(displacement::flood_and_loot(stage)),
    },
    Scenario {
        name: "free-relay",
        defence: "paying for every byte",
        without: &[],
        off: Off::Settings(&["pool.incremental_sat_per_byte=0"]),
        play: |stage| Box::pin(free_relay::bump_loop(stage)),
    },
    Scenario {
        name: "replace-by-feerate",
        defence: "paying the total fee",
        without: &[],
        off: Off::Settings(&[
            "pool.defences.total_fee=false",
            "pool.defences.feerate_diagram=false",
        ]),
        play: |stage| Box::pin(free_relay::feerate_loop(stage)),
    },
    Scenario {
        name: "reject-cache",
        defence: "refusals kept by wtxid",
        without: NO_SHORTCUTS,
        off: Off::Settings(&["gossip.refuse_by_witness=false"]),
        play: |stage| Box::pin(censorship::reject_cache_poisoning(stage)),
    },
    Scenario {
        name: "withholding",
        defence: "requests that move on",
        without: NO_SHORTCUTS,
        off: Off::Settings(&["gossip.move_on=false"]),
        play: |stage| Box::pin(censorship::withholding(stage)),
    },
    Scenario {
        name: "orphan-jamming",
        defence: "a quota for each peer",
        without: NO_SHORTCUTS,
        off: Off::Settings(&["gossip.limit_each_peer=false"]),
        play: |stage| Box::pin(censorship::orphan_jamming(stage)),
    },
    Scenario {
        name: "queue-overflow",
        defence: "a queue for each peer",
        without: NO_SHORTCUTS,
        off: Off::Settings(&["gossip.limit_each_peer=false"]),
        play: |stage| Box::pin(censorship::queue_overflow(stage)),
    },
];
