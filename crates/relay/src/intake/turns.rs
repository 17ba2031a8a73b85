//! Sharing work equally between a few competitors.

/// Gives each turn to whichever competitor has had the least work. Idleness saves nothing up.
#[derive(Debug)]
pub(super) struct Turns<const N: usize> {
    spent_ops: [u64; N],
}

impl<const N: usize> Turns<N> {
    /// Whose turn it is, of those that have work waiting.
    pub fn next(&mut self, is_waiting: impl Fn(usize) -> bool) -> Option<usize> {
        let next = (0..N).filter(|&it| is_waiting(it)).min_by_key(|&it| self.spent_ops[it])?;
        let level = self.spent_ops[next];
        self.spent_ops.iter_mut().for_each(|spent| *spent = level.max(*spent));
        Some(next)
    }

    pub fn spend(&mut self, competitor: usize, ops: u64) {
        self.spent_ops[competitor] += ops;
    }
}

impl<const N: usize> Default for Turns<N> {
    fn default() -> Self {
        Self { spent_ops: [0; N] }
    }
}
