//! Every scenario, with its defence and how that is turned off. `docs/attacks.md` discusses them.

use super::{Off, Scenario, displacement, free_relay, pins};

/// A saved package returns both through its own node's pool and straight to the builders.
const NO_SAVED_PACKAGES: &[&str] = &["saved.restore=false", "courier.enabled=false"];

/// All scenarios, in the order of the table.
pub static SCENARIOS: &[Scenario] = &[
    Scenario {
        name: "absolute-fee",
        defence: "version 3",
        off: Off::Wallet,
        play: |stage| Box::pin(pins::absolute_fee(stage)),
    },
    Scenario {
        name: "absolute-fee-v2",
        defence: "the quote",
        off: Off::Wallet,
        play: |stage| Box::pin(pins::priced(stage, 2, [0, 100_000])),
    },
    Scenario {
        name: "residual-v3",
        defence: "the quote",
        off: Off::Wallet,
        play: |stage| Box::pin(pins::priced(stage, 3, [0, 1_000])),
    },
    Scenario {
        name: "residual-v3-htlcs",
        defence: "the quote",
        off: Off::Wallet,
        play: |stage| Box::pin(pins::priced(stage, 3, [10_000, 1_000])),
    },
    Scenario {
        name: "residual-v3-sibling",
        defence: "sibling eviction",
        off: Off::Settings(&["pool.defences.sibling_eviction=false"]),
        play: |stage| Box::pin(pins::sibling(stage)),
    },
    Scenario {
        name: "cluster-limit",
        defence: "cluster eviction",
        off: Off::Settings(&["pool.defences.cluster_eviction=false"]),
        play: |stage| Box::pin(pins::cluster_limit(stage)),
    },
    Scenario {
        name: "conflict-count",
        defence: "splitting on the reason",
        off: Off::Wallet,
        play: |stage| Box::pin(pins::conflict_count(stage)),
    },
    Scenario {
        name: "anyonecanpay-first",
        defence: "version 3",
        off: Off::Wallet,
        play: |stage| Box::pin(pins::anyone_can_pay_first(stage)),
    },
    Scenario {
        name: "anyonecanpay-later",
        defence: "the feerate diagram",
        off: Off::Settings(&["pool.defences.feerate_diagram=false"]),
        play: |stage| Box::pin(pins::anyone_can_pay_later(stage)),
    },
    Scenario {
        name: "witness-inflation",
        defence: "witness swap",
        off: Off::Settings(&["pool.defences.witness_swap=false"]),
        play: |stage| Box::pin(pins::witness_inflation(stage)),
    },
    Scenario {
        name: "partition-receipts",
        defence: "receipts",
        off: Off::Settings(&["courier.enabled=false"]),
        play: |stage| Box::pin(pins::partition_with_receipts(stage)),
    },
    Scenario {
        name: "partition-ladder",
        defence: "the ladder",
        off: Off::Wallet,
        play: |stage| Box::pin(pins::partition_with_ladder(stage)),
    },
    Scenario {
        name: "cycling-input",
        defence: "restoration by every node",
        off: Off::Settings(&["pool.defences.restoration=false"]),
        play: |stage| Box::pin(displacement::cycling_by_input(stage)),
    },
    Scenario {
        name: "cycling-child",
        defence: "the saved package",
        off: Off::LastResort { without: "pool.defences.restoration=false", off: NO_SAVED_PACKAGES },
        play: |stage| Box::pin(displacement::cycling_by_child(stage)),
    },
    Scenario {
        name: "pool-flushing",
        defence: "the saved package",
        off: Off::Settings(NO_SAVED_PACKAGES),
        play: |stage| Box::pin(displacement::pool_flushing(stage)),
    },
    Scenario {
        name: "flood-and-loot",
        defence: "the ladder",
        off: Off::Wallet,
        play: |stage| Box::pin(displacement::flood_and_loot(stage)),
    },
    Scenario {
        name: "free-relay",
        defence: "paying for every byte",
        off: Off::Settings(&["pool.incremental_sat_per_byte=0"]),
        play: |stage| Box::pin(free_relay::bump_loop(stage)),
    },
    Scenario {
        name: "replace-by-feerate",
        defence: "paying the total fee",
        off: Off::Impossible,
        play: |stage| Box::pin(free_relay::feerate_loop(stage)),
    },
];
