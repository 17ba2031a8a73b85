//! The headers by which whoever gives the same calls to several nodes has all order them alike.

use std::fmt::{self, Display};
use std::str::FromStr;
use std::time::Duration;

/// A request's header that gives the stamp of its first call, in microseconds since 1970.
pub const STAMP_HEADER: &str = "ferro-stamp";
/// Its companion, with the [`Marks`] of that call.
pub const SEEN_HEADER: &str = "ferro-seen";
/// The highest stamp or tick of a first call, which leaves room to count on.
pub const MAX_STAMP: u64 = i64::MAX as u64;
/// About how long gateways take to tell each other and all their nodes that a call has been made.
pub const SPREAD: Duration = Duration::from_millis(200);

/// What is said of the first call of a batch. For each later one, the stamp and the caller's own
/// tick are one higher.
#[derive(Clone, Debug, Default)]
pub struct Stamp {
    /// In microseconds since 1970.
    pub unix_us: u64,
    /// The call's own, and then those that it has seen. A caller that trusts its clock gives none.
    pub marks: Marks,
}

/// Writers, each with one of its ticks. As text, they are `writer:tick` with commas between.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Marks(pub Vec<(u64, u64)>);

impl From<u64> for Stamp {
    fn from(unix_us: u64) -> Self {
        Self { unix_us, marks: Marks::default() }
    }
}

impl Display for Marks {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let marks = self.0.iter().map(|(writer, tick)| format!("{writer}:{tick}"));
        out.write_str(&marks.collect::<Vec<_>>().join(","))
    }
}

impl FromStr for Marks {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let pairs = text.split_terminator(',').map(|it| it.split_once(':').unwrap_or((it, "")));
        let marks = pairs.map(|(writer, tick)| Ok((writer.parse()?, tick.parse()?)));
        marks.collect::<Result<_, _>>().map(Self)
    }
}
