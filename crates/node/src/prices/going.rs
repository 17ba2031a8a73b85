//! The going price (`docs/spec.md` §4): what most builders say that their next block costs.

use std::collections::BTreeMap;

use ferro_chain::BlockPrices;
use ferro_linearize::FeeRate;
use ferro_relay::NodeId;
use ferro_relay::courier::Report;

/// With no reports, the going price is the median of this many blocks' prices.
const RECENT_BLOCKS: usize = 3;

/// The builders' latest reports, and the price that follows from them.
#[derive(Debug)]
pub(crate) struct GoingPrice {
    minimum: FeeRate,
    /// One for each builder at most, so a builder gains nothing by reporting often.
    reports: BTreeMap<NodeId, Heard>,
    /// The lower median of `reports`.
    reported: Option<Report>,
    recent_block_price: FeeRate,
    /// The price from before a reorganization that overfilled the pool, and the blocks that it is held for.
    held: Option<(FeeRate, usize)>,
}

#[derive(Debug)]
struct Heard {
    report: Report,
    /// How many blocks have joined the chain since.
    age_blocks: usize,
}

impl GoingPrice {
    /// `blocks` are those of the active chain, newest first.
    pub fn new(minimum: FeeRate, blocks: impl Iterator<Item = BlockPrices>) -> Self {
        let (reports, reported, held) = Default::default();
        let mut going = Self { minimum, reports, reported, recent_block_price: minimum, held };
        going.handle_tip_change(0, blocks);
        going
    }

    /// The going price, for a node that is no builder.
    pub fn price(&self) -> FeeRate {
        self.reported.map_or(self.recent_block_price, |report| report.next_block)
    }

    /// The least that a relay saves and sends on although its pool is too full. That is the going price,
    /// or one that is [held](Self::hold) and that the builders' pools still take.
    pub fn saving_price(&self) -> FeeRate {
        let builders_floor = self.reported.map_or(self.minimum, |report| report.floor);
        self.held.map_or(self.price(), |(held, _)| self.price().lower(held.higher(builders_floor)))
    }

    /// Goes on saving what pays `price` until `blocks` more have joined the chain.
    ///
    /// A deep reorganization raises every price at a stroke, after wallets have chosen their fees. What
    /// returns then outbids their packages for the next block, but must not keep them from the builders.
    pub fn hold(&mut self, price: FeeRate, blocks: usize) {
        let (earlier_price, blocks_left) = self.held.unwrap_or((price, 0));
        self.held = Some((price.lower(earlier_price), blocks.max(blocks_left)));
    }

    /// The lower medians of what builders have reported since the block before last.
    pub fn reported(&self) -> Option<Report> {
        self.reported
    }

    pub fn report_count(&self) -> usize {
        self.reports.len()
    }

    pub fn recent_block_price(&self) -> FeeRate {
        self.recent_block_price
    }

    pub fn handle_report(&mut self, builder: NodeId, report: Report) {
        self.reports.insert(builder, Heard { report, age_blocks: 0 });
        self.take_medians();
    }

    /// `connected` blocks have joined the chain, which now ends in `blocks`, newest first.
    pub fn handle_tip_change(
        &mut self,
        connected: usize,
        blocks: impl Iterator<Item = BlockPrices>,
    ) {
        // Blocks that a new chain does not have yet count as having had room.
        let prices = blocks.map(|block| block.price).chain(std::iter::repeat(self.minimum));
        self.recent_block_price = self.lower_median(prices.take(RECENT_BLOCKS));
        let still_held = self.held.filter(|(_, blocks_left)| *blocks_left > connected);
        self.held = still_held.map(|(price, blocks_left)| (price, blocks_left - connected));
        self.reports.retain(|_, heard| {
            heard.age_blocks += connected;
            heard.age_blocks < 2
        });
        self.take_medians();
    }

    fn take_medians(&mut self) {
        let reports = || self.reports.values().map(|heard| heard.report);
        self.reported = (!self.reports.is_empty()).then(|| Report {
            floor: self.lower_median(reports().map(|report| report.floor)),
            next_block: self.lower_median(reports().map(|report| report.next_block)),
            backlog: std::array::from_fn(|depth| {
                let mut bands: Vec<_> = reports().map(|report| report.backlog[depth]).collect();
                *bands.select_nth_unstable((self.reports.len() - 1) / 2).1
            }),
        });
    }

    /// The lower median of at least one feerate, raised to the minimum.
    fn lower_median(&self, feerates: impl Iterator<Item = FeeRate>) -> FeeRate {
        let mut feerates: Vec<_> = feerates.collect();
        let middle = (feerates.len() - 1) / 2;
        feerates.select_nth_unstable_by(middle, |a, b| a.cmp_rate(*b)).1.higher(self.minimum)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rate(sat_per_vbyte: i64) -> FeeRate {
        FeeRate::new(sat_per_vbyte, 1)
    }

    fn blocks(prices: &[i64]) -> impl Iterator<Item = BlockPrices> {
        prices.iter().map(|&price| BlockPrices { price: rate(price), depths: Default::default() })
    }

    fn hear(going: &mut GoingPrice, builder: u8, price: i64) {
        going.handle_report(
            NodeId([builder; 32]),
            Report { floor: rate(1), next_block: rate(price), backlog: Default::default() },
        );
    }

    #[test]
    fn without_reports_it_is_the_median_of_three_blocks() {
        let price = |prices: &[i64]| GoingPrice::new(rate(1), blocks(prices)).price();
        assert_eq!(price(&[]), rate(1));
        assert_eq!(price(&[900]), rate(1));
        assert_eq!(price(&[900, 7, 0, 800]), rate(7));
        assert_eq!(price(&[0, 7, 0]), rate(1));
    }

    #[test]
    fn one_liar_changes_nothing_however_often_it_speaks() {
        for lie in [0, 1_000_000] {
            let mut going = GoingPrice::new(rate(1), blocks(&[]));
            (0..2).for_each(|builder| hear(&mut going, builder, 20));
            (0..5).for_each(|_| hear(&mut going, 2, lie));
            assert_eq!(going.price(), rate(20));
        }
    }

    #[test]
    fn a_held_price_lasts_for_its_blocks_and_is_never_under_the_builders_floor() {
        let mut going = GoingPrice::new(rate(1), blocks(&[]));
        hear(&mut going, 0, 20);
        going.hold(rate(3), 2);
        assert_eq!((going.price(), going.saving_price()), (rate(20), rate(3)));
        going.handle_tip_change(1, blocks(&[20]));
        let report = Report { floor: rate(5), next_block: rate(20), backlog: Default::default() };
        going.handle_report(NodeId([0; 32]), report);
        assert_eq!(going.saving_price(), rate(5));
        going.handle_tip_change(1, blocks(&[20, 20]));
        assert_eq!(going.saving_price(), rate(20));
    }

    #[test]
    fn a_report_lasts_until_the_second_block_after_it() {
        let mut going = GoingPrice::new(rate(1), blocks(&[]));
        hear(&mut going, 0, 20);
        going.handle_tip_change(1, blocks(&[5]));
        hear(&mut going, 1, 30);
        assert_eq!(going.price(), rate(20));
        going.handle_tip_change(1, blocks(&[5, 5]));
        assert_eq!(going.price(), rate(30));
        going.handle_tip_change(1, blocks(&[5, 5, 5]));
        assert_eq!((going.price(), going.report_count()), (rate(5), 0));
    }
}
