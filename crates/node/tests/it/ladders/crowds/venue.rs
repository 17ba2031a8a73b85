//! Builders, and the node or group that keeps the ladders.

use std::ops::Range;
use std::time::Duration;

use ferro_chain::{Chain, ChainView, Tx};
use ferro_node::{Call, GroupRole, Reply};
use rand::Rng;
use rand::rngs::SmallRng;

use super::crowd::Crowd;
use super::obstacles::CLUSTER_TXS;
use crate::ladders::world::BLOCK_VBYTES;
use crate::rig::{Rig, contact, network};

pub struct Venue {
    pub rig: Rig,
    pub builders: Range<usize>,
    /// A builder, a relay, or the members of a group.
    pub keepers: Range<usize>,
    pub has_courier: bool,
}

impl Venue {
    pub fn new(seed: u64, rng: &mut SmallRng) -> Self {
        let (builders, relays) = (rng.random_range(1..=3), [0, 1, 3][rng.random_range(0..3)]);
        let keepers = if relays == 0 { 0..1 } else { builders..builders + relays };
        let has_courier = rng.random_ratio(3, 4);
        let mut hosts = network(builders, relays, BLOCK_VBYTES, has_courier);
        hosts.iter_mut().for_each(|host| host.pool.cluster_txs = CLUSTER_TXS);
        for member in keepers.clone().filter(|_| relays > 1) {
            hosts[member].group.members = keepers.clone().map(contact).collect();
        }
        let mut venue =
            Self { rig: Rig::new(hosts, seed), builders: 0..builders, keepers, has_courier };
        venue.rig.delay = Duration::from_millis(rng.random_range(0..40));
        venue.rig.group_delay = Some(Duration::from_millis(rng.random_range(0..40)));
        crate::fallback::run_ms(&mut venue.rig, 15_000);
        venue
    }

    /// The chain, which every host has while all is at rest.
    pub fn chain(&self) -> &Chain {
        self.rig.node(0).chain()
    }

    /// Lets time pass, and allows each ladder what any pool meanwhile gives it a reason for.
    pub fn run_s(&mut self, seconds: u64, crowd: &mut Crowd) {
        let end = self.rig.now + Duration::from_secs(seconds);
        let mut seen = vec![None; self.rig.hosts.len()];
        loop {
            for (host, seen) in seen.iter_mut().enumerate() {
                let (pool, chain) = (self.rig.node(host).pool(), self.rig.node(host).chain());
                let state = (pool.totals().stats.changes, chain.tip().hash);
                if seen.replace(state) != Some(state) {
                    crowd.allow(|crowd, ladder| {
                        crowd.rung_to_enter(ladder, pool).filter(|_| crowd.is_due(ladder, chain))
                    });
                }
            }
            if self.rig.turn(end).is_none() {
                return;
            }
        }
    }

    /// Calls the lone keeper or the leader, and waits for the reply.
    pub fn call(&mut self, call: Call, crowd: &mut Crowd) -> Reply {
        let leads = |host: &usize| {
            self.rig.node(*host).group().is_none_or(|group| group.role == GroupRole::Leader)
        };
        let host = self.keepers.clone().find(leads).expect("a group at rest has a leader");
        self.rig.replies.clear();
        self.run_s(0, crowd);
        self.rig.call(host, call);
        self.run_s(1, crowd);
        self.rig.replies.pop_front().expect("the call is answered").1
    }

    /// The rung in a host's pool.
    pub fn rung_at(&self, host: usize, rungs: &[Tx]) -> Option<usize> {
        rungs.iter().position(|rung| self.rig.node(host).pool().contains(&rung.txid()))
    }
}
