//! Who goes first when there is more to relay than links can carry.
//!
//! Junk whose fee will never be paid looks like any other traffic, and can name any feerate and size. What
//! it cannot do is be scarce. So a package is ranked by the *bytes ahead of it*: how much has lately come
//! that paid as well, that was as light, or that came by the same link, whichever is least. To hold a rescue
//! back, junk must outbid it, be no heavier and share its link, all at once.
//!
//! During a flood an offer carries this rank in place of its feerate. The receiver fetches in that order,
//! and keeps the order among what came by that link. So a rescue that has once been told from the junk
//! stays ahead of it, although from then on they travel together. What no rule can prevent is that a hundred
//! strangers each imitate the rescue at one relay, and so make its link look busy to the next.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_wire::Moment;
use ferro_wire::gossip::Magnitude;

use super::slots::PeerSlot;

/// What has come counts half as much after each of these.
const HALF_LIFE: Duration = Duration::from_secs(4);
/// Ranks are the highest 64 magnitudes. As feerates, they would be over 67,000 sat/vB.
const RANKS: u8 = 64;
/// The classes into which a link's offers fall: those that were put first, eight for the other ranks, and
/// the unranked. A sender gets a fresh start in each, so they are few.
const CLAIMS: usize = 10;
/// What a link has put first stays first, up to this much. All links together can abuse it for a second.
const FIRST_BYTES: u64 = 32 << 10;
/// By feerate, a package counts this many times less of its own bytes, so crumbs cannot starve the best payer.
const LEAD: u64 = 8;

/// The most that its feerate can divide a package's wait by. Junk gains no more than this by outbidding.
const MOST_FAVOUR: u64 = 16;

/// How a package came.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Way {
    Link(PeerSlot),
    Wallet,
    /// To a builder, from no neighbour. Nearly all of that is by courier.
    Courier,
}

/// What has lately come.
pub(super) struct Ranker {
    /// A new link inherits its slot's tally, so a new identity is no fresh start.
    by_link: BTreeMap<Way, Tally<CLAIMS>>,
    by_feerate: Tally<64>,
    by_size: Tally<64>,
    halved: Moment,
}

/// Bytes in each of `N` classes, best first.
struct Tally<const N: usize>([u64; N]);

impl Ranker {
    pub(super) fn new(now: Moment) -> Self {
        let (by_feerate, by_size) = (Tally([0; 64]), Tally([0; 64]));
        Self { by_link: BTreeMap::new(), by_feerate, by_size, halved: now }
    }

    /// Counts a package, and returns its *wait*: the bytes that must go before it has gone, by feerate or by
    /// size.
    pub(super) fn join(&mut self, sat_per_kvb: u64, bytes: u64, now: Moment) -> u64 {
        self.age(now);
        let by_feerate = self.by_feerate.join(feerate_class(sat_per_kvb), bytes) + bytes / LEAD;
        by_feerate.min(self.by_size.join((Magnitude::of(bytes).0 / 4).into(), bytes) + bytes)
    }

    /// What a wait is divided by in a rank: the fewer bytes pay as well, the more. In honest traffic all links
    /// are alike, so waits are too, and a node that is behind could not otherwise take the best first.
    pub(super) fn favour(&self, sat_per_kvb: u64) -> u64 {
        let as_good = self.by_feerate.ahead(feerate_class(sat_per_kvb));
        (self.by_feerate.ahead(63) / as_good.max(1)).clamp(1, MOST_FAVOUR)
    }

    /// A package has come one way, perhaps with a wait that the sender claims. If its wait is shorter
    /// there, counts it there. Returns the shorter wait.
    pub(super) fn vouch(
        &mut self,
        (from, claim): (Way, Option<u64>),
        bytes: u64,
        wait: u64,
    ) -> u64 {
        let least = claim.unwrap_or(0).max(bytes);
        let class = match claim {
            Some(0) => 0,
            Some(_) => steps(least).div_ceil(8).into(),
            None => CLAIMS - 1,
        };
        let tally = self.by_link.entry(from).or_insert(Tally([0; CLAIMS]));
        let here = tally.ahead(class) + least;
        let here = if class == 0 && here <= FIRST_BYTES { 0 } else { here };
        if here < wait {
            tally.join(class, bytes);
        }
        here.min(wait)
    }

    /// Counts a package only by the way that it came, and returns its wait there.
    pub(super) fn join_way(&mut self, came: (Way, Option<u64>), bytes: u64, now: Moment) -> u64 {
        self.age(now);
        self.vouch(came, bytes, u64::MAX)
    }

    fn age(&mut self, now: Moment) {
        let halvings = (now - self.halved).as_secs() / HALF_LIFE.as_secs();
        if halvings > 0 {
            self.halved = now;
            let links = self.by_link.values_mut().flat_map(|tally| &mut tally.0);
            let all = links.chain(&mut self.by_feerate.0).chain(&mut self.by_size.0);
            all.for_each(|bytes| *bytes >>= halvings.min(63));
        }
    }
}

impl<const N: usize> Tally<N> {
    fn ahead(&self, class: usize) -> u64 {
        self.0[..=class].iter().sum()
    }

    fn join(&mut self, class: usize, bytes: u64) -> u64 {
        let ahead = self.ahead(class);
        self.0[class] += bytes;
        ahead
    }
}

fn feerate_class(sat_per_kvb: u64) -> usize {
    usize::from(Magnitude::MAX.0 - Magnitude::of(sat_per_kvb).0) / 4
}

/// What an offer says in place of its feerate. The very top is for what a wallet's node has put first.
pub(super) fn rank(wait_bytes: u64) -> Magnitude {
    Magnitude(Magnitude::MAX.0 - steps(wait_bytes))
}

/// The wait that an offer's feerate stands for, if it is a rank.
pub(super) fn claimed_wait(feerate: Magnitude) -> Option<u64> {
    let steps = Some(Magnitude::MAX.0 - feerate.0).filter(|steps| *steps < RANKS)?;
    Some(Magnitude((u16::from(steps) * 8).div_ceil(3) as u8).value() * 8)
}

/// Each doubling of a wait is three steps down.
fn steps(wait_bytes: u64) -> u8 {
    let steps = u16::from(Magnitude::of(wait_bytes / 8).0) * 3 / 8;
    steps.clamp(u16::from(wait_bytes > 0), u16::from(RANKS) - 1) as u8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rank_survives_any_number_of_hops() {
        for feerate in (Magnitude::MAX.0 - RANKS + 1..=Magnitude::MAX.0).map(Magnitude) {
            assert_eq!(claimed_wait(feerate).map(rank), Some(feerate));
        }
        assert_eq!(claimed_wait(Magnitude::of(60_000_000)), None);
    }
}
