//! Fee estimates: what to pay now to be confirmed within some number of blocks.
//!
//! A package must outbid two things. One is the backlog that the builders already hold, which they
//! report. The other is what will arrive meanwhile, and recent blocks are the evidence of that: the
//! feerate at 70% of a block's depth is what it would have cost had demand been 1/0.7 times as great.
//! Both come from the builders, so junk in a relay's pool changes nothing. `journal/estimates.md`
//! compares this with other designs.

use ferro_chain::BlockPrices;
use ferro_linearize::{Band, FeeRate};
use ferro_wire::courier::Report;

/// How many blocks of history are consulted, beyond the target's own length.
const HISTORY_BLOCKS: usize = 288;
/// A past block counts as a precedent only if its price was no more than this many bands under the
/// present one.
const SIMILAR_BANDS: u16 = 8;
/// Precedents count once there are this many more of them than the target has blocks, since those
/// within one target of each other share their outcome.
const MIN_PRECEDENTS: usize = 8;

/// How sure an estimate should be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Confidence {
    /// In time at least four times in five.
    Economical,
    /// In time at least nineteen times in twenty.
    Conservative,
}

/// The margins that go with a [`Confidence`].
struct Margins {
    /// Of the moments in the history, one in this many may have proved the margin too small.
    /// Precedents, which can only lower an estimate, are held to half as many misses.
    one_miss_in: usize,
    /// Estimates are read no deeper in a block than this index of [`BlockPrices::depths`], however
    /// calm the history was.
    deepest: usize,
    /// The share of each block, in percent, that is left to new arrivals at the least.
    least_arrivals_percent: usize,
}

/// Estimates are never read shallower than 40% of a block, so a few blocks that a builder has stuffed
/// with its own fees cannot make wallets pay what the top of a block pays.
const SHALLOWEST: usize = 7;

impl Confidence {
    fn margins(self) -> Margins {
        match self {
            Self::Economical => Margins { one_miss_in: 8, deepest: 16, least_arrivals_percent: 0 },
            Self::Conservative => {
                Margins { one_miss_in: 20, deepest: 14, least_arrivals_percent: 50 }
            }
        }
    }
}

/// The feerate that should confirm within `target_blocks`, given the chain's blocks, newest first,
/// and what the builders report.
pub fn estimate_feerate(
    blocks: impl Iterator<Item = BlockPrices>,
    report: Option<Report>,
    target_blocks: usize,
    confidence: Confidence,
) -> FeeRate {
    let history = History::new(blocks.take(HISTORY_BLOCKS + target_blocks).collect());
    let margins = confidence.margins();
    // An estimate for a nearer target also holds for a later one.
    let targets = [1, 2, 3, 4, 6, 8, 12, 24, 48, 144, 432].into_iter();
    let targets = targets.filter(|&target| target <= target_blocks);
    let arrivals = targets.map(|target| history.outbid_arrivals(target, &margins)).min();
    let arrivals = arrivals.unwrap_or_default().ceiling();
    report.map_or(arrivals, |report| {
        arrivals.higher(history.outbid_backlog(report, target_blocks, &margins))
    })
}

type Depths = [Band; BlockPrices::DEPTHS];

/// Recent blocks, newest first.
struct History {
    /// For each block, the median at every depth of it and the two before. No one builder moves it.
    markets: Vec<Depths>,
    /// For each block, the band to outbid. A dip of one block is not counted, since a builder that
    /// leaves its block empty has not made space any cheaper.
    prices: Vec<Band>,
}

impl History {
    fn new(blocks: Vec<BlockPrices>) -> Self {
        let depths = |age: usize| blocks.get(age).map_or(Depths::default(), |block| block.depths);
        let market = |age: usize| {
            let [a, b, c] = [depths(age), depths(age + 1), depths(age + 2)];
            std::array::from_fn(|at| a[at].clamp(b[at].min(c[at]), b[at].max(c[at])))
        };
        let markets: Vec<Depths> = (0..blocks.len().max(1)).map(market).collect();
        let price =
            |age: usize| price_of(&depths(age)).max(price_of(&markets[age.saturating_sub(1)]));
        Self { prices: (0..blocks.len()).map(price).collect(), markets }
    }

    /// Each past market, with the band that had to be outbid to confirm within `target` blocks of it.
    fn outcomes(&self, target: usize) -> impl Iterator<Item = (&Depths, Band)> {
        let cheapest = self.prices.windows(target).map(|window| *window.iter().min().expect("≥ 1"));
        self.markets.iter().skip(target).zip(cheapest).take(HISTORY_BLOCKS)
    }

    /// The band that new arrivals are expected to push the price to.
    fn outbid_arrivals(&self, target: usize, margins: &Margins) -> Band {
        let now = &self.markets[0];
        // For each past market, the greatest depth at which an estimate would still have confirmed
        // in time.
        let depth =
            |(market, needed): (&Depths, Band)| market.partition_point(|&other| other >= needed);
        let mut depths: Vec<usize> = self.outcomes(target).map(depth).collect();
        depths.sort_unstable();
        let depth = depths
            .get(depths.len() / margins.one_miss_in)
            .map_or(usize::MAX, |count| count.saturating_sub(1));
        let with_margin = now[depth.clamp(SHALLOWEST, margins.deepest)];

        // A lower estimate is enough if prices fell in time whenever they were this high before.
        let is_precedent =
            |market: &Depths| price_of(market).number() + SIMILAR_BANDS >= price_of(now).number();
        let precedents = self.outcomes(target).filter(|(market, _)| is_precedent(market));
        let mut needed: Vec<Band> = precedents.map(|(_, needed)| needed).collect();
        if needed.len() < MIN_PRECEDENTS + target {
            return with_margin;
        }
        needed.sort_unstable_by(|a, b| b.cmp(a));
        with_margin.min(needed[needed.len() / (2 * margins.one_miss_in)])
    }

    /// The lowest reported feerate whose backlog clears in time, in the room that arrivals leave.
    fn outbid_backlog(&self, report: Report, target: usize, margins: &Margins) -> FeeRate {
        let clears = |&(blocks, band): &(usize, Band)| {
            let arrivals_percent = 5 * self.markets[0].partition_point(|&other| other > band);
            let room_percent = 100 - arrivals_percent.max(margins.least_arrivals_percent);
            100 * (blocks - 1) <= room_percent * (target - 1)
        };
        let deepest = Report::BACKLOG_BLOCKS.into_iter().zip(report.backlog).rfind(clears);
        let feerate = deepest.map_or(report.next_block, |(_, band)| band.ceiling());
        feerate.lower(report.next_block).higher(report.floor)
    }
}

fn price_of(depths: &Depths) -> Band {
    depths[BlockPrices::DEPTHS - 1]
}
