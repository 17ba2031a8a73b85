//! What a group's log may hold, which is what every member is known to read.
//!
//! The level rises once a member hears all the others at a higher one, and never falls. Every disk keeps it, and it goes
//! ahead of each member's greetings, so whoever has an entry of a level has that level too. A member that is away counts
//! as neither old nor new. One that cannot read the group's level is not heard, and so can neither vote nor lead.

/// A format of the saved packages, by its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Level(pub(crate) u8);

impl Level {
    /// That of d8508d99, which names none.
    pub const THIRD: Self = Self(3);
    /// It has the marks of shown states, and the holds of restored ones.
    pub const FOURTH: Self = Self(4);
    /// The highest that this program reads.
    pub const LATEST: Self = Self::FOURTH;
}

impl Default for Level {
    fn default() -> Self {
        Self::THIRD
    }
}
