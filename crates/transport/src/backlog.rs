//! What one lane has yet to send.

use std::collections::VecDeque;

use crate::frames::Frames;

/// The size of every piece of a long backlog.
const PIECE_BYTES: usize = 16 * 1024;

/// Bytes in order. A backlog is kept in pieces of one size, so what one slow reader's link frees
/// fits the next one's exactly. One buffer that doubles would be there twice while it moves, and
/// leave holes of every size, none of which the transport's limit can see.
#[derive(Debug, Default)]
pub(crate) struct Backlog {
    pieces: VecDeque<Box<[u8]>>,
    /// How much of the first piece is gone.
    taken: usize,
    /// What follows the pieces: less than one more.
    tail: Frames,
}

impl Backlog {
    pub(crate) fn extend(&mut self, mut bytes: &[u8]) {
        while let Some(part) = bytes.split_off(..PIECE_BYTES - self.tail.waiting().len()) {
            self.pieces.push_back([std::mem::take(&mut self.tail).waiting(), part].concat().into());
        }
        self.tail.extend(bytes);
    }

    /// Fills `record` with the first bytes. There must be enough.
    pub(crate) fn take(&mut self, mut record: &mut [u8]) {
        while !record.is_empty() {
            let Some(piece) = self.pieces.front() else {
                record.copy_from_slice(&self.tail.waiting()[..record.len()]);
                return self.tail.consume(record.len());
            };
            let part = &piece[self.taken..PIECE_BYTES.min(self.taken + record.len())];
            let (filled, rest) = record.split_at_mut(part.len());
            filled.copy_from_slice(part);
            (record, self.taken) = (rest, (self.taken + part.len()) % PIECE_BYTES);
            if self.taken == 0 {
                self.pieces.pop_front();
            }
            if self.pieces.is_empty() {
                self.pieces = VecDeque::new();
            }
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.pieces.len() * PIECE_BYTES - self.taken + self.tail.waiting().len()
    }

    pub(crate) fn allocated_bytes(&self) -> usize {
        self.pieces.len() * PIECE_BYTES
            + self.pieces.capacity() * size_of::<Box<[u8]>>()
            + self.tail.allocated_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_holds_little_more_memory_than_bytes_and_none_when_empty() {
        let mut backlog = Backlog::default();
        let is_tight = |backlog: &Backlog| {
            backlog.allocated_bytes() <= backlog.len() * 101 / 100 + 3 * PIECE_BYTES
        };
        for _ in 0..100 {
            backlog.extend(&[7; 90_000]);
            assert!(is_tight(&backlog));
        }
        while backlog.len() > 0 {
            backlog.take(&mut vec![0; backlog.len().min(10_000)]);
            assert!(is_tight(&backlog));
        }
        assert_eq!(backlog.allocated_bytes(), 0);
    }
}
