//! The going price (`docs/spec.md` §4): what most builders say that their next block costs.

use ferro_chain::BlockPrices;
use ferro_linearize::FeeRate;
use ferro_wire::Moment;
use ferro_wire::courier::Report;

/// Without a quorum of reports, the going price is the median of this many blocks' prices.
const RECENT_BLOCKS: usize = 3;

/// The price that follows from the builders' reports.
#[derive(Debug)]
pub(crate) struct GoingPrice {
    minimum: FeeRate,
    /// How many builders it takes to name a price: more than half.
    quorum: usize,
    report_count: usize,
    /// What a quorum of them asks at the least.
    reported: Option<Report>,
    /// When the oldest of those reports stops counting.
    pub expires_at: Moment,
    recent_block_price: FeeRate,
    /// The price from before a reorganization that overfilled the pool, and the blocks that it is held for.
    held: Option<(FeeRate, usize)>,
}

impl GoingPrice {
    /// For a network of so many `builders`. `blocks` are those of the active chain, newest first.
    pub fn new(
        minimum: FeeRate,
        builders: usize,
        blocks: impl Iterator<Item = BlockPrices>,
    ) -> Self {
        let mut going = Self {
            minimum,
            quorum: builders / 2 + 1,
            report_count: 0,
            reported: None,
            expires_at: Moment::NEVER,
            recent_block_price: minimum,
            held: None,
        };
        going.handle_tip_change(0, blocks);
        going
    }

    /// The going price, for a node that is no builder.
    pub fn price(&self) -> FeeRate {
        self.reported.map_or(self.recent_block_price, |report| report.next_block)
    }

    /// The price that a ladder climbs to meet. A climb is for good, so blocks are no evidence: they may be old,
    /// and a builder can fill its own with payments to itself.
    pub fn ladder_price(&self) -> FeeRate {
        self.reported.map_or(self.minimum, |report| report.next_block)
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

    /// What a quorum of the builders asks at the least, if that many have reported.
    pub fn reported(&self) -> Option<Report> {
        self.reported
    }

    pub fn report_count(&self) -> usize {
        self.report_count
    }

    pub fn recent_block_price(&self) -> FeeRate {
        self.recent_block_price
    }

    /// Takes one report for each builder that is heard. The prices are the lower medians if that is all of
    /// them, and a missing report counts as the lowest.
    pub fn handle_reports(&mut self, reports: &[Report]) {
        self.report_count = reports.len();
        self.reported = self.agreed_by(self.quorum, reports);
    }

    /// Whether so many builders are enough to name a price.
    pub fn is_quorum(&self, builders: usize) -> bool {
        builders >= self.quorum
    }

    /// What `quorum` of these reports ask at the least, if there are that many.
    pub fn agreed_by(&self, quorum: usize, reports: &[Report]) -> Option<Report> {
        reports.len().checked_sub(quorum).map(|place| Report {
            floor: self.reached_by(quorum, reports.iter().map(|report| report.floor)),
            next_block: self.reached_by(quorum, reports.iter().map(|report| report.next_block)),
            backlog: std::array::from_fn(|depth| {
                let mut bands: Vec<_> =
                    reports.iter().map(|report| report.backlog[depth]).collect();
                *bands.select_nth_unstable(place).1
            }),
        })
    }

    /// `connected` blocks have joined the chain, which now ends in `blocks`, newest first.
    pub fn handle_tip_change(
        &mut self,
        connected: usize,
        blocks: impl Iterator<Item = BlockPrices>,
    ) {
        // Blocks that a new chain does not have yet count as having had room.
        let prices = blocks.map(|block| block.price).chain(std::iter::repeat(self.minimum));
        self.recent_block_price =
            self.reached_by(RECENT_BLOCKS / 2 + 1, prices.take(RECENT_BLOCKS));
        let still_held = self.held.filter(|(_, blocks_left)| *blocks_left > connected);
        self.held = still_held.map(|(price, blocks_left)| (price, blocks_left - connected));
    }

    /// The highest feerate that `count` of these reach, raised to the minimum.
    fn reached_by(&self, count: usize, feerates: impl Iterator<Item = FeeRate>) -> FeeRate {
        let mut feerates: Vec<_> = feerates.collect();
        feerates.select_nth_unstable_by(count - 1, |a, b| b.cmp_rate(*a)).1.higher(self.minimum)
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

    fn report(floor: i64, price: i64) -> Report {
        Report { floor: rate(floor), next_block: rate(price), backlog: Default::default() }
    }

    fn hear(going: &mut GoingPrice, prices: &[i64]) {
        going.handle_reports(&Vec::from_iter(prices.iter().map(|price| report(1, *price))));
    }

    #[test]
    fn without_reports_it_is_the_median_of_three_blocks() {
        let price = |prices: &[i64]| GoingPrice::new(rate(1), 3, blocks(prices)).price();
        assert_eq!(price(&[]), rate(1));
        assert_eq!(price(&[900]), rate(1));
        assert_eq!(price(&[900, 7, 0, 800]), rate(7));
        assert_eq!(price(&[0, 7, 0]), rate(1));
    }

    #[test]
    fn one_liar_changes_nothing() {
        for lie in [0, 1_000_000] {
            let mut going = GoingPrice::new(rate(1), 3, blocks(&[]));
            hear(&mut going, &[20, 20, lie]);
            assert_eq!(going.price(), rate(20));
        }
    }

    #[test]
    fn a_held_price_lasts_for_its_blocks_and_is_never_under_the_builders_floor() {
        let mut going = GoingPrice::new(rate(1), 1, blocks(&[]));
        hear(&mut going, &[20]);
        going.hold(rate(3), 2);
        assert_eq!((going.price(), going.saving_price()), (rate(20), rate(3)));
        going.handle_tip_change(1, blocks(&[20]));
        going.handle_reports(&[report(5, 20)]);
        assert_eq!(going.saving_price(), rate(5));
        going.handle_tip_change(1, blocks(&[20, 20]));
        assert_eq!(going.saving_price(), rate(20));
    }

    #[test]
    fn a_missing_report_is_no_vote() {
        let mut going = GoingPrice::new(rate(1), 5, blocks(&[7, 7, 7]));
        hear(&mut going, &[900, 900]);
        assert_eq!((going.price(), going.ladder_price()), (rate(7), rate(1)));
        hear(&mut going, &[900, 900, 20]);
        assert_eq!((going.price(), going.ladder_price()), (rate(20), rate(20)));
    }
}
