//! Lets a test make two rare things common: a false match in an index, and a superseded record that is forgotten.
//!
//! `FERRO_TAG_BITS` and `FERRO_BUMPS_KEPT` do so for all of this crate's tests.

use super::record::MAX_RUNGS;

#[derive(Clone, Copy)]
pub(crate) struct Room {
    /// How many bits of a subject's hash an index keeps.
    pub tag_bits: u32,
    /// The most [`successors_kept`](super::supersede::successors_kept).
    pub bumps_kept: u8,
}

impl Room {
    const FULL: Self = Self { tag_bits: 32, bumps_kept: MAX_RUNGS as u8 };

    #[cfg(not(test))]
    pub const fn now() -> Self {
        Self::FULL
    }
}

#[cfg(test)]
mod in_tests {
    use std::cell::Cell;

    use super::Room;

    fn variable<T: std::str::FromStr>(name: &str) -> Option<T> {
        std::env::var(name).ok()?.parse().ok()
    }

    thread_local! {
        static ROOM: Cell<Room> = Cell::new(Room {
            tag_bits: variable("FERRO_TAG_BITS").unwrap_or(Room::FULL.tag_bits),
            bumps_kept: variable("FERRO_BUMPS_KEPT").unwrap_or(Room::FULL.bumps_kept),
        });
    }

    impl Room {
        pub fn now() -> Self {
            ROOM.get()
        }

        /// Gives the rest of this test tags of four bits, and two bumps kept.
        pub fn cramp() {
            ROOM.set(Self { tag_bits: 4, bumps_kept: 2 });
        }
    }
}
