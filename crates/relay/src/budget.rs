//! A token bucket that can go into debt.

use std::time::Duration;

use ferro_wire::Moment;

/// An allowance that refills at a steady rate. The cost of a thing is often known only once it has
/// been paid, so spending always succeeds, and the caller acts on the [`debt`](Self::debt).
#[derive(Clone, Debug)]
pub struct Budget {
    per_second: u64,
    burst: u64,
    /// Spent and not yet refilled, in millionths, so that short spans refill exactly.
    spent_micro: u64,
    as_of: Moment,
}

impl Budget {
    /// A full budget.
    pub fn new(per_second: u64, burst: u64, now: Moment) -> Self {
        Self { per_second, burst, spent_micro: 0, as_of: now }
    }

    /// Spends, even if that leaves a debt.
    pub fn spend(&mut self, amount: u64, now: Moment) {
        self.spent_micro =
            self.spent_micro_at(now).saturating_add(amount.saturating_mul(1_000_000));
        self.as_of = now;
    }

    /// Spends only if that leaves no debt.
    pub fn try_spend(&mut self, amount: u64, now: Moment) -> bool {
        self.spend(amount, now);
        let is_covered = self.spent_micro <= self.burst * 1_000_000;
        if !is_covered {
            self.refund(amount);
        }
        is_covered
    }

    /// Gives back `amount`, up to a full budget.
    pub fn refund(&mut self, amount: u64) {
        self.spent_micro = self.spent_micro.saturating_sub(amount.saturating_mul(1_000_000));
    }

    /// What can be spent without debt.
    pub fn left(&self, now: Moment) -> u64 {
        self.burst.saturating_sub(self.spent_micro_at(now) / 1_000_000)
    }

    /// When the budget is out of debt.
    pub fn solvent_at(&self) -> Moment {
        self.as_of + self.debt()
    }

    /// How long after the last [`spend`](Self::spend) the budget is out of debt.
    pub fn debt(&self) -> Duration {
        let over = self.spent_micro.saturating_sub(self.burst * 1_000_000);
        Duration::from_micros(over / self.per_second)
    }

    fn spent_micro_at(&self, now: Moment) -> u64 {
        let micros = now.as_micros().saturating_sub(self.as_of.as_micros());
        self.spent_micro.saturating_sub(micros.saturating_mul(self.per_second))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn debt_is_repaid_at_the_rate() {
        let mut budget = Budget::new(100, 1000, Moment::START);
        budget.spend(1000, Moment::START);
        assert_eq!(budget.debt(), Duration::ZERO);
        budget.spend(250, Moment::START + Duration::from_secs(1));
        assert_eq!(budget.debt(), Duration::from_millis(1500));
        assert_eq!(budget.left(Moment::START + Duration::from_secs(3)), 50);
    }
}
