//! What ordinary traffic pays, and from that, which packages the network owes a delivery.
//!
//! Asking a node for its floor would let a node that refuses everything look perfect. So the
//! workload works out from its own fee distribution a feerate that no correct pool can refuse:
//! one so high that all the traffic above it fits in each block, and twice over in each pool.

use std::time::Duration;

use rand::Rng;

use super::profile::{Profile, Terrain};

/// Upper estimates of the mean sizes that the workload produces. A test holds them to that.
pub(super) const ORDINARY_TX_VBYTES: f64 = 190.0;
pub(super) const RESCUE_VBYTES: f64 = 380.0;

const MEDIAN_FEERATE: f64 = 10.0;
const MAX_FEERATE: f64 = 2_000.0;
/// One block that was already being made, one that a dead builder skips, and the one that counts.
const DEADLINE_BLOCKS: u32 = 3;
/// How long promise 3 gives a package, during which it must not be crowded out.
const PROMISED: Duration = Duration::from_secs(10);

/// The arithmetic of supply and demand for one profile on one network. Feerates are in sat/vB.
#[derive(Clone, Debug)]
pub(super) struct Market {
    safe_feerate: f64,
    /// When the traffic above the safe feerate may have outgrown a pool, as in a mass exit into
    /// scarce blocks. From then on nothing is certain to beat the floor.
    swamped_at: Option<Duration>,
    deadline_blocks: Option<u32>,
}

impl Market {
    pub(super) fn new(profile: &Profile, terrain: &Terrain) -> Self {
        let run_s = profile.duration.as_secs_f64();
        let interval_s = terrain.block_interval.map_or(run_s, |interval| interval.as_secs_f64());
        let per_interval = f64::from(profile.shards) * interval_s;
        let ordinary = profile.mean_tx_per_s() * ORDINARY_TX_VBYTES * per_interval;
        let rescues = (profile.rescues_per_s + profile.exits_per_s) * RESCUE_VBYTES * per_interval;
        let pool = 0.9 * terrain.pool_vbytes as f64;
        let block = terrain.block_interval.map_or(pool, |_| 0.9 * terrain.block_vbytes as f64);

        let room = block.min(pool / 2.0);
        let ordinary_room = (room - rescues).max(0.2 * room).min(ordinary);
        let outbid_share = if ordinary > 0.0 { 1.0 - ordinary_room / ordinary } else { 0.0 };
        // The margin covers bumps, parents lifted by their children, and the floor's increment.
        let safe_feerate = 1.25 * feerate_at(outbid_share) + 1.0;

        // What pays the safe feerate waits for up to two blocks, and piles up if it does not fit.
        let urgent = rescues + ordinary_room;
        let excess = (urgent - block).max(0.0);
        let full_after_intervals = match 2.0 * urgent - pool {
            over if over > 1.0 => pool / urgent,
            _ if excess > 1.0 => 2.0 + (pool - 2.0 * urgent).max(0.0) / excess,
            _ => f64::INFINITY,
        };
        let swamped_at = Duration::try_from_secs_f64(full_after_intervals * interval_s).ok();
        let swamped_at = swamped_at.filter(|at| *at < profile.duration + PROMISED);

        // In a pile, a rescue can be overtaken until the traffic ends and the pile is mined.
        let pile_blocks = if excess > 1.0 { run_s / interval_s * urgent / block } else { 0.0 };
        let has_deadlines = terrain.block_interval.is_some() && swamped_at.is_none();
        let deadline_blocks = has_deadlines.then(|| DEADLINE_BLOCKS + pile_blocks.ceil() as u32);
        Self { safe_feerate, swamped_at, deadline_blocks }
    }

    /// Takes nothing under `feerate` to be safe.
    pub(super) fn expect_floor(&mut self, feerate: f64) {
        self.safe_feerate = self.safe_feerate.max(feerate);
    }

    /// An ordinary wallet's bid: 10 in the middle, 90 one time in a hundred, a power law beyond.
    pub(super) fn ordinary_feerate(&self, rng: &mut impl Rng) -> f64 {
        feerate_at(rng.random())
    }

    /// A channel wallet's bid: usually just enough to be safe, and sometimes far more.
    pub(super) fn rescue_feerate(&self, rng: &mut impl Rng) -> f64 {
        let overbid = (1.0 - rng.random::<f64>()).powf(-0.5).min(10.0);
        self.safe_feerate * overbid
    }

    /// The lowest feerate that is certain to beat every floor and to make the next block.
    pub(super) fn safe_feerate(&self) -> f64 {
        self.safe_feerate
    }

    /// Whether a package without conflicts, scheduled `at`, is owed a delivery.
    pub(super) fn is_eligible(&self, feerate: f64, at: Duration) -> bool {
        feerate >= self.safe_feerate && self.swamped_at.is_none_or(|full| at + PROMISED < full)
    }

    /// How many blocks a rescue has to confirm in, unless that cannot be promised.
    pub(super) fn deadline_blocks(&self) -> Option<u32> {
        self.deadline_blocks
    }
}

/// The feerate that outbids `share` of ordinary traffic: a log-logistic distribution from 1 up.
fn feerate_at(share: f64) -> f64 {
    (1.0 + (MEDIAN_FEERATE - 1.0) * (share / (1.0 - share)).sqrt()).min(MAX_FEERATE)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn market(block_vbytes: u64, pool_vbytes: u64, exits_per_s: f64) -> Market {
        let profile = Profile { exits_per_s, ..Profile::peak(3_000.0, Duration::from_secs(180)) };
        let block_interval = Some(Duration::from_secs(60));
        let terrain = Terrain { entry_nodes: vec![0], block_vbytes, block_interval, pool_vbytes };
        Market::new(&profile, &terrain)
    }

    #[test]
    fn scarce_blocks_raise_the_price_and_keep_the_deadline() {
        let ample = market(30_000_000, 75_000_000, 0.0);
        let scarce = market(700_000, 9_000_000, 0.0);
        assert!(ample.safe_feerate < 15.0 && scarce.safe_feerate > 100.0);
        for market in [ample, scarce] {
            assert_eq!(market.deadline_blocks(), Some(DEADLINE_BLOCKS));
            assert!(market.is_eligible(market.safe_feerate, Duration::from_secs(180)));
        }
    }

    #[test]
    fn a_mass_exit_into_scarce_blocks_is_given_the_blocks_it_needs() {
        let needed = 270.0 * 180.0 * RESCUE_VBYTES / 700_000.0;
        assert!(f64::from(market(700_000, 75_000_000, 250.0).deadline_blocks().unwrap()) > needed);
    }

    #[test]
    fn nothing_is_promised_once_rescues_alone_fill_the_pools() {
        let market = market(700_000, 9_000_000, 250.0);
        assert!(market.is_eligible(MAX_FEERATE, Duration::from_secs(30)));
        assert!(!market.is_eligible(MAX_FEERATE, Duration::from_secs(90)));
        assert_eq!(market.deadline_blocks(), None);
    }
}
