//! A simulated market for block space: bids arrive, and each block takes the best.

use std::collections::BTreeMap;
use std::f64::consts::TAU;

use ferro_chain::{BlockPrices, FeeTally};
use ferro_linearize::{FeeRate, Histogram};
use ferro_wire::courier::Report;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub const TX_VBYTES: u32 = 200;
const LOW: f64 = 0.7;
const HIGH: f64 = 1.6;

/// How demand, in blocks' worth for each block, moves between 0.7 and 1.6.
#[derive(Clone, Copy, Debug)]
pub enum Demand {
    /// A sine wave with this period, in blocks.
    Wave(u32),
    /// High for the first number of blocks, and low for the second.
    Steps(u32, u32),
    /// A steady rise over this many blocks, and then a drop.
    Ramps(u32),
    /// A random walk whose steps are up to this many hundredths of a block.
    Walk(u32),
    /// A random level, kept for this many blocks on average.
    Jumps(u32),
}

/// How bids are spread, in sat/vB.
#[derive(Clone, Copy, Debug)]
pub enum Bids {
    /// As in the calm benchmark: 10 in the middle, and a power law above.
    LogLogistic,
    /// Evenly between 1 and 50.
    Uniform,
    /// Evenly in their logarithm, between 1 and 200.
    LogUniform,
    /// Most are low: 1 more than an exponential variable whose mean is 15.
    Exponential,
    /// 2, 5, 10, 20 or 50, as people choose by hand.
    Round,
}

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub demand: Demand,
    pub bids: Bids,
    pub block_txs: usize,
    pub pool_blocks: usize,
}

/// What an estimator could see at one moment, and the block that came next.
pub struct Round {
    pub report: Report,
    /// The pool's feerates in sat for 1,000 vbytes, at each half block of depth.
    pub half_blocks: Vec<i64>,
    /// The least that one more transaction needed to get into the block.
    pub needed: FeeRate,
    pub block: BlockPrices,
}

struct Market {
    shape: Shape,
    /// How many transactions pay each feerate, in sat for 1,000 vbytes.
    pool: BTreeMap<i64, usize>,
    count: usize,
    floor: i64,
    rng: SmallRng,
}

impl Shape {
    /// Each round is looked at once, at a random moment before its block.
    pub fn play(self, blocks: u32, seed: u64) -> Vec<Round> {
        let rng = SmallRng::seed_from_u64(seed);
        let mut market = Market { shape: self, pool: BTreeMap::new(), count: 0, floor: 1_000, rng };
        let mut level = 1.0;
        let round = |height| {
            level = self.demand.next(height, level, &mut market.rng);
            let arrivals = (level * self.block_txs as f64) as usize;
            let early = market.rng.random_range(0..=arrivals);
            (0..early).for_each(|_| market.bid());
            let (report, half_blocks) = market.look();
            (early..arrivals).for_each(|_| market.bid());
            let needed = market.look().0.next_block;
            Round { report, half_blocks, needed, block: market.mine() }
        };
        (0..blocks).map(round).collect()
    }
}

impl Demand {
    fn next(self, height: u32, level: f64, rng: &mut SmallRng) -> f64 {
        let phase = |period: u32| f64::from(height % period) / f64::from(period);
        let share = match self {
            Self::Wave(period) => 0.5 - 0.5 * (TAU * phase(period)).cos(),
            Self::Steps(high, low) => f64::from(height % (high + low) >= low),
            Self::Ramps(period) => phase(period),
            Self::Walk(step) => {
                return (level + f64::from(step) * rng.random_range(-0.01..0.01)).clamp(LOW, HIGH);
            }
            Self::Jumps(blocks) if rng.random_ratio(1, blocks) => rng.random(),
            Self::Jumps(_) => return level,
        };
        LOW + (HIGH - LOW) * share
    }
}

impl Market {
    fn bid(&mut self) {
        let share: f64 = self.rng.random();
        let sat_per_vbyte = match self.shape.bids {
            Bids::LogLogistic => 1.0 + 9.0 * (share / (1.0 - share)).sqrt(),
            Bids::Uniform => 1.0 + 49.0 * share,
            Bids::LogUniform => 200_f64.powf(share),
            Bids::Exponential => 1.0 - 15.0 * (1.0 - share).ln(),
            Bids::Round => [2.0, 5.0, 10.0, 20.0, 50.0][(5.0 * share) as usize],
        };
        let rate = (1_000.0 * sat_per_vbyte) as i64;
        let is_full = self.count == self.shape.pool_blocks * self.shape.block_txs;
        if rate < self.floor || is_full && self.pool.keys().next() >= Some(&rate) {
            return;
        }
        if is_full {
            let worst = *self.pool.keys().next().expect("it is full");
            self.take(worst);
            self.floor = self.floor.max(worst + 1_000);
        }
        *self.pool.entry(rate).or_default() += 1;
        self.count += 1;
    }

    fn best_first(&self) -> impl Iterator<Item = i64> {
        self.pool.iter().rev().flat_map(|(&rate, &count)| std::iter::repeat_n(rate, count))
    }

    fn look(&self) -> (Report, Vec<i64>) {
        let block_txs = self.shape.block_txs;
        let mut histogram = Histogram::default();
        self.best_first().for_each(|rate| histogram.add(FeeRate::new(rate / 5, TX_VBYTES)));
        let depth = |blocks| (blocks * block_txs) as u64 * u64::from(TX_VBYTES);
        let rival = self.best_first().nth(block_txs - 1);
        let report = Report {
            floor: FeeRate::new(self.floor, 1_000),
            next_block: FeeRate::new(rival.map_or(0, |rate| rate + 1).max(self.floor), 1_000),
            backlog: Report::BACKLOG_BLOCKS.map(|blocks| histogram.at_depth(depth(blocks)).0),
        };
        (report, self.best_first().skip(block_txs / 2 - 1).step_by(block_txs / 2).collect())
    }

    fn mine(&mut self) -> BlockPrices {
        let mut tally = FeeTally::default();
        for rate in self.best_first().take(self.shape.block_txs).collect::<Vec<_>>() {
            self.take(rate);
            tally.push(rate.cast_unsigned() / 5, TX_VBYTES, []);
        }
        let prices = tally.prices(self.shape.block_txs as u64 * u64::from(TX_VBYTES));
        let price = 1_000 * prices.price.fee / i64::from(prices.price.size);
        self.floor = self.floor.min(price.max(1_000));
        prices
    }

    fn take(&mut self, rate: i64) {
        self.count -= 1;
        match self.pool[&rate] {
            1 => self.pool.remove(&rate),
            count => self.pool.insert(rate, count - 1),
        };
    }
}
