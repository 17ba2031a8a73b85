//! The settings that switch off a defence, so that `ferro scenarios` can show the attack working.
//!
//! They are not for operators. Only a build with the `lab` feature accepts them, and it warns of
//! each one at the start.

use ferro_node::SavedSettings;
use ferro_pool::{Defences, Limits};
use ferro_relay::{gossip, peers};

/// A defence that the settings have switched off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DefenceOff {
    /// The setting that did it.
    pub setting: &'static str,
    /// What an attacker can now do.
    pub risk: &'static str,
}

pub(super) fn switched_off<C>(
    pool: &Limits,
    gossip: &gossip::Settings,
    peers: &peers::Settings<C>,
    saved: &SavedSettings,
) -> Vec<DefenceOff> {
    // No `..`, so that a new switch does not compile until it is listed.
    let Defences {
        sibling_eviction,
        cluster_eviction,
        witness_swap,
        feerate_diagram,
        total_fee,
        restoration,
        falling_floor,
        drop_passed_over,
    } = pool.defences;
    let charges_for_bytes = pool.incremental_sat_per_byte.times(1) > 0;
    #[rustfmt::skip]
    let switches = [
        (sibling_eviction, "pool.defences.sibling_eviction", "a sibling can pin a version 3 parent"),
        (cluster_eviction, "pool.defences.cluster_eviction", "a full cluster can pin a parent"),
        (witness_swap, "pool.defences.witness_swap", "a padded witness can pin a transaction"),
        (feerate_diagram, "pool.defences.feerate_diagram", "a replacement can lower the feerate"),
        (total_fee, "pool.defences.total_fee", "replacements can lower the pool's fees, which breaks promise 2"),
        (restoration, "pool.defences.restoration", "replacement cycling works while a wallet is away"),
        (falling_floor, "pool.defences.falling_floor", "one flood keeps the floor high"),
        (drop_passed_over, "pool.defences.drop_passed_over", "junk that no builder takes can keep the pool full"),
        (charges_for_bytes, "pool.incremental_sat_per_byte", "replacements are relayed for nothing"),
        (gossip.move_on, "gossip.move_on", "one silent peer can stall a request"),
        (gossip.limit_each_peer, "gossip.limit_each_peer", "one peer can use up every request"),
        (gossip.refuse_by_witness, "gossip.refuse_by_witness", "a bad witness can get a transaction ignored"),
        (peers.evict_inbound, "peers.evict_inbound", "whoever fills the inbound slots keeps them"),
        (peers.rotate_outbound, "peers.rotate_outbound", "useless outbound peers are never replaced"),
        (saved.restore, "saved.restore", "a displaced package stays out, which breaks promise 6"),
    ];
    let off = switches.into_iter().filter(|(is_on, ..)| !is_on);
    off.map(|(_, setting, risk)| DefenceOff { setting, risk }).collect()
}
