//! Seeded, uneven, open-loop traffic, with no I/O: the same code loads real and simulated nodes.
//!
//! A [`Workload`] is an iterator of [`Submission`]s in the order of their scheduled times. Its
//! driver sends each when it is due, whether or not earlier ones were answered, and reports back
//! with [`Workload::handle_answer`] and [`Workload::handle_confirmed`]. That feedback lets wallets
//! spend and bump what they made earlier. It changes which coins are spent, and never the schedule.
//!
//! - `schedule` says when: Poisson streams, with bursts.
//! - `wallets` says who and where: hot wallets on popular nodes.
//! - `shapes` makes the transactions, with heavy-tailed sizes and 30% of parents under the floor.
//! - `scripts` says whom they pay: millions of scripts, a few of them very often.
//! - `market` sets fees, and decides which submissions are eligible and by when they must confirm.

mod market;
mod profile;
mod schedule;
mod scripts;
mod shapes;
mod submission;
#[cfg(test)]
mod tests;
mod wallets;

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use ferro_chain::{Tx, Txid};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::market::Market;
pub use self::profile::{Profile, Terrain};
use self::schedule::{Due, Schedule};
use self::scripts::Funds;
pub use self::scripts::regular_script;
use self::shapes::{Built, Mint, PackageDraft, Shape};
pub use self::submission::{Class, Footing, Submission};
use self::wallets::{Change, Wallets};

/// The first genesis coin that belongs to attackers. Workloads stay below it.
pub const FIRST_ATTACKER_COIN: u32 = 1 << 31;

/// One ordinary submission is timed in each such period, if an eligible one comes along.
const SAMPLE_PERIOD: Duration = Duration::from_millis(100);
/// The ordinary traffic from which a run on many hosts draws that sample.
const SAMPLED_TX_PER_S: f64 = 30.0;
/// A node's courier is taken to be cold after this long without a package, until `WARM_UP` after
/// the next one.
const COOL_DOWN: Duration = Duration::from_secs(30);
const WARM_UP: Duration = Duration::from_secs(1);

/// A run's traffic. See the [module's tour](self).
#[derive(Debug)]
pub struct Workload {
    schedule: Schedule,
    wallets: Wallets,
    mint: Mint,
    part: Option<Part>,
    next_id: u64,
    next_sample: Duration,
    /// What a wallet will gain when its submission is acknowledged.
    unanswered: HashMap<u64, (Change, Option<PackageDraft>)>,
    /// For each node, the first and last moments of its present run of packages.
    courier_use: HashMap<usize, Range<Duration>>,
}

/// One of the workloads that make up a run on many hosts. They share a market, and burst together.
#[derive(Clone, Copy, Debug)]
pub enum Part {
    /// All the rescues, and enough ordinary traffic to draw the timed sample from. Left without
    /// feedback, it is the same wherever it is made.
    Timed,
    /// Ordinary traffic, none of which is timed.
    Untimed {
        /// Whose it is. Each number gives different traffic.
        host: usize,
        /// How much of the profile's ordinary traffic it is.
        share: f64,
        /// What is due before this is left out.
        from: Duration,
    },
}

/// A submission's content, before it has a time and a number.
struct Order {
    entry_node: usize,
    class: Class,
    footing: Footing,
    built: Built,
    /// What its wallet could later spend or bump.
    legacy: Option<(Change, Option<PackageDraft>)>,
}

impl Workload {
    /// A workload that spends only the genesis coins in `coins`, and ends early if they run out.
    /// [`Profile::genesis_coins`] says how many are plenty.
    pub fn new(profile: &Profile, terrain: &Terrain, coins: Range<u32>, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let wallets = Wallets::new(&terrain.entry_nodes, &mut rng);
        let schedule_rng = ChaCha8Rng::from_rng(&mut rng);
        Self {
            schedule: Schedule::new(profile, wallets.quiet_nodes().len(), schedule_rng),
            wallets,
            mint: Mint::new(Market::new(profile, terrain), coins, rng),
            part: None,
            next_id: 0,
            next_sample: Duration::ZERO,
            unanswered: HashMap::new(),
            courier_use: HashMap::new(),
        }
    }

    /// One part of the traffic of `profile`. All parts take the same seed, and coins of their own.
    pub fn part(
        profile: &Profile,
        terrain: &Terrain,
        coins: Range<u32>,
        seed: u64,
        part: Part,
    ) -> Self {
        let (stream, share, rescue_share, from) = match part {
            Part::Timed => (0, (SAMPLED_TX_PER_S / profile.tx_per_s).min(0.1), 1.0, Duration::ZERO),
            Part::Untimed { host, share, from } => (host as u64 + 1, share, 0.0, from),
        };
        let own = Profile {
            tx_per_s: profile.tx_per_s * share,
            burst_tx_per_s: profile.burst_tx_per_s * share,
            rescues_per_s: profile.rescues_per_s * rescue_share,
            exits_per_s: profile.exits_per_s * rescue_share,
            ..profile.clone()
        };
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut workload = Self::new(&own, terrain, coins, rng.random::<u64>() ^ stream);
        workload.part = Some(part);
        workload.mint.market = Market::new(profile, terrain);
        workload.schedule.redraw_bursts(&mut rng);
        while workload.schedule.next_at().is_some_and(|at| at < from) {
            workload.schedule.pop();
        }
        workload
    }

    /// The same traffic, with real signatures in place of simulated ones if `is_real`.
    pub fn with_ecdsa(mut self, is_real: bool) -> Self {
        self.mint.signs_with_ecdsa = is_real;
        self
    }

    /// The same for its rescues alone.
    pub fn with_ecdsa_rescues(mut self, is_real: bool) -> Self {
        self.mint.signs_rescues_with_ecdsa = is_real;
        self
    }

    /// Leaves the mass exit out of those rescues, if `is_simulated`.
    pub fn with_simulated_exits(mut self, is_simulated: bool) -> Self {
        self.mint.simulates_exits = is_simulated;
        self
    }

    /// The same traffic, for pools whose floors others may raise to `feerate`, in sat/vB.
    pub fn with_floor(mut self, feerate: f64) -> Self {
        self.mint.market.expect_floor(feerate);
        self
    }

    /// When the next submission is due. Take it no sooner, so that it uses the latest feedback.
    pub fn next_at(&self) -> Option<Duration> {
        self.schedule.next_at().filter(|_| self.mint.has_coins())
    }

    /// The feerate, in sat/vB, from which a submission is eligible.
    pub fn safe_feerate(&self) -> f64 {
        self.mint.market.safe_feerate()
    }

    /// Reports whether its own entry node acknowledged a submission. Call it once for each.
    pub fn handle_answer(&mut self, id: u64, acknowledged: bool) {
        if let Some((change, draft)) = self.unanswered.remove(&id).filter(|_| acknowledged) {
            self.wallets.handle_acknowledged(change, draft);
        }
    }

    /// Reports a transaction that was seen in a block.
    pub fn handle_confirmed(&mut self, txid: &Txid) {
        self.wallets.handle_confirmed(txid);
    }

    fn rescue(&mut self, class: Class, entry_node: Option<usize>) -> Order {
        let busy_node = self.wallets.draw_busy_node(&mut self.mint.rng);
        let (entry_node, built) =
            (entry_node.unwrap_or(busy_node), self.mint.rescue(class == Class::Exit));
        Order { entry_node, class, footing: Footing::Genesis, built, legacy: None }
    }

    fn ordinary(&mut self, shape: Shape) -> Order {
        let wallet = self.wallets.draw(&mut self.mint.rng, shape.tx_count() > 1);
        let (footing, tx) = match shape {
            Shape::NoFee => (Footing::NoFee, self.mint.payment(None, 0.0).build()),
            Shape::BadSignature => {
                let PackageDraft { unpriced, fee_sat } =
                    self.mint.payment(None, self.safe_feerate());
                (Footing::BadSignature, unpriced.fee_sat(fee_sat).bad_signature().build())
            }
            Shape::Bump => {
                let Some((original, mut draft)) = self.wallets.take_bumpable(wallet) else {
                    return self.spend(wallet, Shape::Payment);
                };
                draft.fee_sat += draft.fee_sat / 4 + u64::from(draft.build().size());
                (Footing::Replaces(original), draft.build())
            }
            _ => return self.spend(wallet, shape),
        };
        let entry_node = self.wallets.home(wallet);
        let built = Built { txs: vec![tx], feerate: 0.0 };
        Order { entry_node, class: Class::Payment, footing, built, legacy: None }
    }

    /// A payment or package, funded from an earlier output if the draw asks for one that exists.
    fn spend(&mut self, wallet: usize, shape: Shape) -> Order {
        let is_package = shape.tx_count() > 1;
        let rng = &mut self.mint.rng;
        let (footing, source) = match rng.random_range(0..100) {
            0..18 if !is_package => (Footing::Unconfirmed, self.wallets.take_unconfirmed(wallet)),
            18..65 => (Footing::Confirmed, self.wallets.take_confirmed(rng, is_package)),
            _ => (Footing::Genesis, None),
        };
        let footing = if source.is_some() { footing } else { Footing::Genesis };
        let wallet = source.as_ref().map_or(wallet, |change| change.wallet);
        let (mut cluster_txs, mut cluster_vbytes) = (0, 0);
        if let (Footing::Unconfirmed, Some(parent)) = (footing, &source) {
            (cluster_txs, cluster_vbytes) = (parent.cluster_txs, parent.cluster_vbytes);
            self.mint.count_parent();
        }

        let funds = source.map(|change| change.funds);
        let (class, built, draft) = if is_package {
            (Class::Package, self.mint.package(shape, funds), None)
        } else {
            let feerate = self.mint.market.ordinary_feerate(&mut self.mint.rng);
            let draft = self.mint.payment(funds, feerate);
            (Class::Payment, Built { txs: vec![draft.build()], feerate }, Some(draft))
        };
        cluster_txs += built.txs.len();
        cluster_vbytes += built.txs.iter().map(Tx::vsize).sum::<u32>();
        let funds = Funds::of(&built.txs[built.txs.len() - 1], 0);
        let legacy = Some((Change { wallet, funds, cluster_txs, cluster_vbytes }, draft));
        Order { entry_node: self.wallets.home(wallet), class, footing, built, legacy }
    }

    fn is_timed(&mut self, order: &Order, at: Duration) -> bool {
        let is_untimed = matches!(self.part, Some(Part::Untimed { .. }));
        if is_untimed || !self.mint.market.is_eligible(order.built.feerate, at) {
            return false;
        }
        let sampled =
            !order.class.is_rescue() && order.footing == Footing::Genesis && at >= self.next_sample;
        if sampled {
            self.next_sample = at + SAMPLE_PERIOD;
        }
        sampled || order.class.is_rescue()
    }

    /// Notes a package for `node`, and says whether it finds the courier cold.
    fn use_courier(&mut self, node: usize, at: Duration) -> bool {
        let run = self.courier_use.entry(node).or_insert(at..at);
        *run = if at > run.end + COOL_DOWN { at..at } else { run.start..at };
        at < run.start + WARM_UP
    }
}

impl Iterator for Workload {
    type Item = Submission;

    fn next(&mut self) -> Option<Submission> {
        let (at, due) = self.schedule.pop().filter(|_| self.mint.has_coins())?;
        let order = match due {
            Due::Ordinary(shape) => self.ordinary(shape),
            Due::Rescue => self.rescue(Class::Rescue, None),
            Due::Exit => self.rescue(Class::Exit, None),
            Due::QuietRescue(node) => {
                self.rescue(Class::Rescue, self.wallets.quiet_nodes().get(node).copied())
            }
        };
        let id = self.next_id;
        self.next_id += 1;
        let eligible = self.is_timed(&order, at);
        let Order { entry_node, class, footing, built, legacy } = order;
        // What is timed is left alone, so that nothing but the network decides how it fares.
        self.unanswered.extend(legacy.filter(|_| !eligible).map(|legacy| (id, legacy)));
        let cold = match self.part {
            // A part cannot see which couriers the others use, but all keep off the quiet nodes.
            Some(_) => matches!(due, Due::QuietRescue(_)),
            None => built.txs.len() > 1 && self.use_courier(entry_node, at),
        };
        Some(Submission {
            id,
            scheduled_us: at.as_micros() as u64,
            entry_node,
            class,
            footing,
            eligible,
            deadline_blocks: self.mint.market.deadline_blocks().filter(|_| class.is_rescue()),
            in_burst: self.schedule.in_burst(at.as_secs_f64()),
            cold,
            by_gossip: false,
            txs: built.txs,
        })
    }
}
