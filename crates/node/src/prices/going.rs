//! The going price (`docs/spec.md` §4): what most builders say that their next block costs.

use std::collections::BTreeMap;

use ferro_linearize::FeeRate;
use ferro_wire::courier::Report;
use ferro_wire::{LinkId, NodeId};

/// Without a quorum of reports, the going price is the median of this many blocks' prices.
const RECENT_BLOCKS: usize = 3;
/// A builder that has made all of this many blocks is taken to be the only one at work.
const LONE_BLOCKS: usize = 144;

/// A block's builder, and its price.
pub(crate) type PricedBlock = (u16, FeeRate);

/// The builders' latest reports, and the price that follows from them.
#[derive(Debug)]
pub(crate) struct GoingPrice {
    minimum: FeeRate,
    /// One for each builder at most, so a builder gains nothing by reporting often.
    reports: BTreeMap<NodeId, Heard>,
    /// How many builders it takes to name a price.
    quorum: usize,
    /// Whether the courier can dial that many.
    expects_reports: bool,
    /// What a quorum of `reports` asks at the least.
    reported: Option<Report>,
    recent_block_price: FeeRate,
    /// The highest price that the recent blocks of two builders reach, if two have made any.
    seconded_price: Option<FeeRate>,
    /// The price from before a reorganization that overfilled the pool, and the blocks that it is held for.
    held: Option<(FeeRate, usize)>,
}

#[derive(Debug)]
struct Heard {
    report: Report,
    link: LinkId,
    /// How many blocks have joined the chain since its link went down. Until then the builder
    /// would have told of any change, so its report holds however the tip moves here.
    unlinked_blocks: Option<usize>,
}

impl GoingPrice {
    /// The courier dials `dialled` of the network's `builders`. `blocks` are those of the active
    /// chain, newest first.
    pub fn new(
        minimum: FeeRate,
        (dialled, builders): (usize, usize),
        blocks: impl Iterator<Item = PricedBlock>,
    ) -> Self {
        // One builder speaks for no others, even if they publish no address.
        let quorum = (dialled / 2 + 1).max(builders.min(2));
        let mut going = Self {
            minimum,
            reports: BTreeMap::new(),
            quorum,
            expects_reports: dialled >= quorum,
            reported: None,
            recent_block_price: minimum,
            seconded_price: None,
            held: None,
        };
        going.handle_tip_change(0, blocks);
        going
    }

    /// The going price, for a node that is no builder.
    pub fn price(&self) -> FeeRate {
        self.reported.map_or(self.recent_block_price, |report| report.next_block)
    }

    /// The price that a ladder climbs to meet. A climb is for good, so a node that can hear from the
    /// builders does not go by old blocks while it waits for them. Nor does any node go by one builder's
    /// blocks, which it can fill with payments to itself.
    pub fn ladder_price(&self) -> FeeRate {
        match (self.reported, self.seconded_price) {
            (None, _) if self.expects_reports => self.minimum,
            (None, Some(seconded)) => self.recent_block_price.lower(seconded),
            _ => self.price(),
        }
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
        self.reports.len()
    }

    pub fn recent_block_price(&self) -> FeeRate {
        self.recent_block_price
    }

    pub fn handle_report(&mut self, builder: NodeId, link: LinkId, report: Report) {
        self.reports.insert(builder, Heard { report, link, unlinked_blocks: None });
        self.take_medians();
    }

    /// The link that brought this builder's reports is gone. The last lapses at the second block.
    pub fn handle_link_down(&mut self, builder: NodeId, link: LinkId) {
        if let Some(heard) = self.reports.get_mut(&builder).filter(|heard| heard.link == link) {
            heard.unlinked_blocks.get_or_insert(0);
        }
    }

    /// `connected` blocks have joined the chain, which now ends in `blocks`, newest first.
    pub fn handle_tip_change(
        &mut self,
        connected: usize,
        blocks: impl Iterator<Item = PricedBlock>,
    ) {
        self.take_block_prices(blocks);
        let still_held = self.held.filter(|(_, blocks_left)| *blocks_left > connected);
        self.held = still_held.map(|(price, blocks_left)| (price, blocks_left - connected));
        self.reports.retain(|_, heard| {
            heard.unlinked_blocks = heard.unlinked_blocks.map(|blocks| blocks + connected);
            heard.unlinked_blocks < Some(2)
        });
        self.take_medians();
    }

    fn take_block_prices(&mut self, blocks: impl Iterator<Item = PricedBlock>) {
        // Blocks that a new chain does not have yet count as having had room.
        let mut recent = [self.minimum; RECENT_BLOCKS];
        let mut dearest = BTreeMap::<u16, FeeRate>::new();
        for (depth, (builder, price)) in blocks.take(LONE_BLOCKS).enumerate() {
            match recent.get_mut(depth) {
                Some(place) => *place = price,
                None if dearest.len() > 1 => break,
                None => {}
            }
            dearest.entry(builder).and_modify(|it| *it = it.higher(price)).or_insert(price);
        }
        self.recent_block_price = self.reached_by(RECENT_BLOCKS / 2 + 1, recent.into_iter());
        self.seconded_price =
            (dearest.len() > 1).then(|| self.reached_by(2, dearest.into_values()));
    }

    /// These are the lower medians if all have reported. A missing report counts as the lowest.
    fn take_medians(&mut self) {
        let reports = || self.reports.values().map(|heard| heard.report);
        self.reported = self.reports.len().checked_sub(self.quorum).map(|place| Report {
            floor: self.reached_by(self.quorum, reports().map(|report| report.floor)),
            next_block: self.reached_by(self.quorum, reports().map(|report| report.next_block)),
            backlog: std::array::from_fn(|depth| {
                let mut bands: Vec<_> = reports().map(|report| report.backlog[depth]).collect();
                *bands.select_nth_unstable(place).1
            }),
        });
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

    fn blocks(prices: &[i64]) -> impl Iterator<Item = PricedBlock> {
        prices.iter().map(|&price| (0, rate(price)))
    }

    fn hear(going: &mut GoingPrice, builder: u8, price: i64) {
        going.handle_report(
            NodeId([builder; 32]),
            LinkId(0),
            Report { floor: rate(1), next_block: rate(price), backlog: Default::default() },
        );
    }

    #[test]
    fn without_reports_it_is_the_median_of_three_blocks() {
        let price = |prices: &[i64]| GoingPrice::new(rate(1), (3, 3), blocks(prices)).price();
        assert_eq!(price(&[]), rate(1));
        assert_eq!(price(&[900]), rate(1));
        assert_eq!(price(&[900, 7, 0, 800]), rate(7));
        assert_eq!(price(&[0, 7, 0]), rate(1));
    }

    #[test]
    fn one_liar_changes_nothing_however_often_it_speaks() {
        for lie in [0, 1_000_000] {
            let mut going = GoingPrice::new(rate(1), (3, 3), blocks(&[]));
            (0..2).for_each(|builder| hear(&mut going, builder, 20));
            (0..5).for_each(|_| hear(&mut going, 2, lie));
            assert_eq!(going.price(), rate(20));
        }
    }

    #[test]
    fn a_held_price_lasts_for_its_blocks_and_is_never_under_the_builders_floor() {
        let mut going = GoingPrice::new(rate(1), (1, 1), blocks(&[]));
        hear(&mut going, 0, 20);
        going.hold(rate(3), 2);
        assert_eq!((going.price(), going.saving_price()), (rate(20), rate(3)));
        going.handle_tip_change(1, blocks(&[20]));
        let report = Report { floor: rate(5), next_block: rate(20), backlog: Default::default() };
        going.handle_report(NodeId([0; 32]), LinkId(0), report);
        assert_eq!(going.saving_price(), rate(5));
        going.handle_tip_change(1, blocks(&[20, 20]));
        assert_eq!(going.saving_price(), rate(20));
    }

    #[test]
    fn a_report_lasts_until_the_second_block_after_its_link() {
        let mut going = GoingPrice::new(rate(1), (1, 1), blocks(&[]));
        hear(&mut going, 0, 20);
        going.handle_tip_change(2, blocks(&[5, 5]));
        going.handle_link_down(NodeId([0; 32]), LinkId(0));
        going.handle_tip_change(1, blocks(&[5, 5, 5]));
        assert_eq!(going.price(), rate(20));
        going.handle_tip_change(1, blocks(&[5, 5, 5]));
        assert_eq!((going.price(), going.report_count()), (rate(5), 0));
    }

    #[test]
    fn a_missing_report_is_no_vote() {
        let mut going = GoingPrice::new(rate(1), (5, 5), blocks(&[7, 7, 7]));
        (0..2).for_each(|builder| hear(&mut going, builder, 900));
        assert_eq!((going.price(), going.ladder_price()), (rate(7), rate(1)));
        hear(&mut going, 2, 20);
        assert_eq!((going.price(), going.ladder_price()), (rate(20), rate(20)));

        let mut only_published = GoingPrice::new(rate(1), (1, 5), blocks(&[7, 7, 7]));
        hear(&mut only_published, 0, 900);
        assert_eq!(only_published.ladder_price(), rate(7));
    }
}
