//! The fuzzer's bytes, read as a series of choices.

/// Every choice takes whole bytes, and is zero once they run out. So any input means something,
/// and changing one byte changes one choice.
pub(crate) struct Choices<'a>(pub &'a [u8]);

impl<'a> Choices<'a> {
    pub fn is_spent(&self) -> bool {
        self.0.is_empty()
    }

    pub fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    pub fn flag(&mut self) -> bool {
        self.byte() & 1 == 1
    }

    pub fn bytes(&mut self, most: usize) -> &'a [u8] {
        self.0.split_off(..most.min(self.0.len())).unwrap_or_default()
    }

    /// A number under `end`, or zero if there is none.
    pub fn below(&mut self, end: usize) -> usize {
        let width = end.saturating_sub(1).max(1).ilog2() / 8 + 1;
        (0..width).fold(0, |value, _| value << 8 | usize::from(self.byte())) % end.max(1)
    }

    /// A number that is small, or close to a power of two, where overflows are.
    pub fn number(&mut self) -> u64 {
        match self.byte() {
            small @ ..128 => small.into(),
            large => {
                let power = 1u64.checked_shl(u32::from(large - 128) % 65).unwrap_or(0);
                power.wrapping_add_signed(self.byte().cast_signed().into())
            }
        }
    }

    /// One of `items`, counted from the last.
    pub fn pick<'i, T>(&mut self, items: &'i [T]) -> Option<&'i T> {
        items.iter().nth_back(self.below(items.len().min(256)))
    }

    /// Fewer than `end` things.
    pub fn list<T>(&mut self, end: usize, mut item: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.below(end)).map(|_| item(self)).collect()
    }

    /// A copy of `bytes`, with up to two changes.
    pub fn damaged(&mut self, bytes: &[u8]) -> Vec<u8> {
        let mut bytes = bytes.to_vec();
        for _ in 0..self.below(3) {
            let at = self.below(bytes.len());
            self.damage(&mut bytes, at);
        }
        bytes
    }

    /// Changes `bytes` from `at` on.
    pub fn damage(&mut self, bytes: &mut Vec<u8>, at: usize) {
        let at = at.min(bytes.len());
        let rest = &mut bytes[at..];
        match self.below(6) {
            0 => rest.iter_mut().take(1).for_each(|byte| *byte ^= 1 << self.below(8)),
            1 => rest.iter_mut().take(1).for_each(|byte| *byte = self.byte()),
            2 => rest.iter_mut().take(1 << self.below(14)).for_each(|byte| *byte = 0),
            3 => rest.iter_mut().take(1 << self.below(4)).for_each(|byte| *byte = 0xff),
            4 => rest.iter_mut().zip(self.bytes(8)).for_each(|(byte, new)| *byte = *new),
            _ => bytes.truncate(at),
        }
    }
}
