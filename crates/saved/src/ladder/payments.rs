//! One rival pays for one climb, however many of a node's ladders it is in the way of.
//!
//! A rung that replaces it clears the way for all of them. But that takes a round trip to the builders, and in a group
//! a commit too, and meanwhile each ladder is still quoted the whole price.
//!
//! A group's members meet the rival in different orders, so only its leader picks the payer. The others send it a [`Plea`].

use std::cell::LazyCell;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ferro_chain::Txid;
use ferro_wire::Moment;

use crate::record::{PackageId, Record};

/// Time for a roll call, a commit, and a few round trips to the builders. It is under a third of a rescue's ten seconds.
pub(super) const TO_TAKE_EFFECT: Duration = Duration::from_secs(3);
/// Stops wide pins from filling memory. Beyond so many rivals, the oldest are forgotten.
const MAX_RIVALS: usize = 1 << 16;

/// A rung that a member would have a ladder climb to, unless another ladder is paying for one of these rivals.
#[derive(Clone, Debug, Default)]
pub(crate) struct Plea {
    pub rung: u8,
    pub rivals: Vec<Txid>,
}

/// The transactions that some ladder's rung is about to replace.
#[derive(Debug, Default)]
pub(crate) struct Payments {
    by_rival: BTreeMap<Txid, Payment>,
    oldest_first: VecDeque<(Moment, Txid)>,
}

#[derive(Debug)]
struct Payment {
    /// A call pays before its record has a slot.
    payer: PackageId,
    until: Moment,
}

impl Plea {
    /// Which of two to make. One that no rival can hold back goes first.
    pub fn or(self, other: Self) -> Self {
        if self.rivals.is_empty() || self.rung >= other.rung { self } else { other }
    }
}

impl Payments {
    /// The first payer of a rival stays so until its time is over, so two ladders never wait for each other.
    pub fn note(&mut self, payer: &Record, rivals: impl IntoIterator<Item = Txid>, now: Moment) {
        self.forget_old(now);
        let (payer, until) = (LazyCell::new(|| payer.id()), now + TO_TAKE_EFFECT);
        for txid in rivals {
            self.by_rival.entry(txid).or_insert_with(|| {
                self.oldest_first.push_back((until, txid));
                Payment { payer: *payer, until }
            });
        }
        self.forget_old(now);
    }

    /// Makes a ladder the payer of all `rivals` from now on, unless another is paying for any. Returns whether it has.
    pub fn grant(&mut self, payer: PackageId, rivals: &[Txid], now: Moment) -> bool {
        let is_free = !self.has_other_payer(|| payer, rivals, now);
        if is_free {
            self.hand_over(|| payer, rivals.iter().copied(), now);
        }
        is_free
    }

    /// Makes a call the payer of the rivals that it has replaced, whoever was about to pay for them.
    pub fn hand_over(
        &mut self,
        payer: impl Fn() -> PackageId,
        rivals: impl Iterator<Item = Txid>,
        now: Moment,
    ) {
        let (payer, until) = (LazyCell::new(payer), now + TO_TAKE_EFFECT);
        for txid in rivals {
            self.by_rival.insert(txid, Payment { payer: *payer, until });
            self.oldest_first.push_back((until, txid));
        }
        self.forget_old(now);
    }

    /// Whether a ladder other than this one is paying for any of `rivals`.
    pub fn is_paid_by_other(&self, ladder: &Record, rivals: &[Txid], now: Moment) -> bool {
        self.has_other_payer(|| ladder.id(), rivals, now)
    }

    pub fn has_other_payer(
        &self,
        id: impl Fn() -> PackageId,
        rivals: &[Txid],
        now: Moment,
    ) -> bool {
        let ladder = LazyCell::new(id);
        let mut payments = rivals.iter().filter_map(|txid| self.by_rival.get(txid));
        payments.any(|payment| now < payment.until && payment.payer != *ladder)
    }

    fn forget_old(&mut self, now: Moment) {
        while let is_full = self.oldest_first.len() > MAX_RIVALS
            && let Some((until, txid)) =
                self.oldest_first.pop_front_if(|(until, _)| is_full || *until <= now)
        {
            if self.by_rival.get(&txid).is_some_and(|payment| payment.until == until) {
                self.by_rival.remove(&txid);
            }
        }
    }
}
