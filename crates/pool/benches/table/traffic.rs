//! Payments that any pool can turn into its own transactions.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, LogNormal};

/// The median feerate, as a multiple of the floor.
pub const MEDIAN_FEERATE: f64 = 10.0;
const CHILD_SHARE: f64 = 0.3;
const PARENT_WINDOW: usize = 1_000;

/// A transaction with one or two inputs and two equal outputs.
#[derive(Clone, Copy)]
pub struct Payment {
    pub first_input: Source,
    pub second_input: Option<Source>,
    /// As a multiple of the floor.
    pub feerate: f64,
}

#[derive(Clone, Copy)]
pub enum Source {
    /// The confirmed coin with this number.
    Confirmed(u32),
    /// An output of an earlier payment, counted from the first that was made.
    Earlier { payment: usize, vout: u32 },
}

/// Makes payments with log-normal feerates, of which 30% spend one of the last 1,000.
pub struct Traffic {
    rng: SmallRng,
    coins: u32,
    /// How many outputs of each payment have been spent.
    spent: Vec<u32>,
}

impl Traffic {
    pub fn new(seed: u64) -> Self {
        Self { rng: SmallRng::seed_from_u64(seed), coins: 0, spent: Vec::new() }
    }

    /// `count` payments of at least `least_feerate`, whose parents are among themselves.
    pub fn payments(&mut self, count: usize, least_feerate: f64) -> Vec<Payment> {
        let feerates = LogNormal::new(MEDIAN_FEERATE.ln(), 1.0).expect("sigma is positive");
        let first = self.spent.len();
        let next = |_| {
            let first_input = self.recent_output(first).unwrap_or_else(|| self.coin());
            let second_input = self.rng.random_bool(0.5).then(|| self.coin());
            let feerate = feerates.sample_iter(&mut self.rng).find(|&rate| rate >= least_feerate);
            self.spent.push(0);
            Payment { first_input, second_input, feerate: feerate.expect("the samples never end") }
        };
        (0..count).map(next).collect()
    }

    /// New versions, at twice the fee, of `count` childless payments among `first_payments`.
    pub fn bumps(&mut self, first_payments: &[Payment], count: usize) -> Vec<Payment> {
        let mut bumps = Vec::with_capacity(count);
        while bumps.len() < count {
            let index = self.rng.random_range(0..first_payments.len());
            let old = first_payments[index];
            // Twice the fee of one near the floor would not pay for its bytes.
            if self.spent[index] == 0 && old.feerate >= 2.0 {
                self.spent[index] = 2;
                self.spent.push(2);
                bumps.push(Payment { feerate: 2.0 * old.feerate, ..old });
            }
        }
        bumps
    }

    fn recent_output(&mut self, first: usize) -> Option<Source> {
        let recent = first.max(self.spent.len().saturating_sub(PARENT_WINDOW))..self.spent.len();
        if recent.is_empty() || !self.rng.random_bool(CHILD_SHARE) {
            return None;
        }
        // The newest has no children yet, so this ends.
        loop {
            let payment = self.rng.random_range(recent.clone());
            if self.spent[payment] < 2 {
                self.spent[payment] += 1;
                return Some(Source::Earlier { payment, vout: self.spent[payment] - 1 });
            }
        }
    }

    fn coin(&mut self) -> Source {
        self.coins += 1;
        Source::Confirmed(self.coins)
    }
}

impl Payment {
    pub fn inputs(&self) -> impl Iterator<Item = Source> {
        [Some(self.first_input), self.second_input].into_iter().flatten()
    }
}
