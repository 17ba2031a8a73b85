//! Sharing work between a few competitors.

/// Gives each turn to whichever competitor has spent the least. Idleness saves nothing up.
#[derive(Debug)]
pub struct Shares<const N: usize> {
    spent: [u64; N],
}

impl<const N: usize> Shares<N> {
    /// Whose turn it is, of those that have work waiting.
    pub fn next(&mut self, is_waiting: impl Fn(usize) -> bool) -> Option<usize> {
        self.first_within(0, is_waiting)
    }

    /// The first of those that has spent no more than `lead` beyond the least.
    pub fn first_within(&mut self, lead: u64, is_waiting: impl Fn(usize) -> bool) -> Option<usize> {
        let mut waiting = (0..N).filter(|competitor| is_waiting(*competitor));
        let level = waiting.clone().map(|competitor| self.spent[competitor]).min()?;
        self.spent.iter_mut().for_each(|spent| *spent = level.max(*spent));
        waiting.find(|competitor| self.spent[*competitor] <= level + lead)
    }

    /// Charges a competitor, in any unit that all share.
    pub fn spend(&mut self, competitor: usize, amount: u64) {
        self.spent[competitor] += amount;
    }
}

impl<const N: usize> Default for Shares<N> {
    fn default() -> Self {
        Self { spent: [0; N] }
    }
}
