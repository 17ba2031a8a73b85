//! What a gateway and its nodes say to each other, besides a wallet's calls. A lone node counts as a leader.

use std::fmt::{self, Display};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A request's header that gives the [`Route`] of all its calls.
pub const ROUTE_HEADER: &str = "ferro-route";
/// The header of a member's reply that gives the highest index which it knows to be committed.
pub const COMMITTED_HEADER: &str = "ferro-committed";

/// How a member is to take a router's calls. As text it is `lead AFTER` or `park AFTER`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    /// The calls have seen the log up to this index.
    pub after: u64,
    /// Whether the member is to judge them alone and send them on, since no leader has answered.
    pub is_parked: bool,
}

/// The `data` of an error -20 or -28 that is not a member's last word on a call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "reason", rename_all = "kebab-case")]
pub enum Setback {
    /// The member may not judge, and did nothing.
    NotLeader,
    /// The log has an entry that bears on the call, and that the call has not seen. It did nothing.
    Void {
        /// An `after` with which it has seen that entry.
        after: u64,
        /// Whether the entry would have ended it, so that it may have had its effect before.
        has_ended: bool,
    },
    /// It was not run, since an earlier call of its batch must be sent again.
    Halted,
    /// The member is sending it to the builders, and keeps it for the next leader.
    Parked,
    /// It is in the member's log, and may or may not be committed.
    Undecided {
        /// Always false. Wallets branch on it.
        committed: bool,
    },
    /// It has taken effect, but some members have not applied it.
    Behind {
        /// Always true.
        committed: bool,
        /// Those members.
        behind: Vec<String>,
    },
}

impl Setback {
    /// Whether a router sends the call again, so that those behind it in its batch must wait.
    pub fn halts_batch(&self) -> bool {
        !matches!(self, Self::Parked | Self::Behind { .. })
    }
}

impl crate::error::RpcError {
    /// The setback that this error tells of, if it is one.
    pub fn setback(&self) -> Option<Setback> {
        serde_json::from_str(self.data.as_ref()?.get()).ok()
    }
}

impl Display for Route {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} {}", if self.is_parked { "park" } else { "lead" }, self.after)
    }
}

impl FromStr for Route {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split_once(' ').map(|(way, after)| (way, after.parse())) {
            Some((way @ ("lead" | "park"), Ok(after))) => {
                Ok(Self { after, is_parked: way == "park" })
            }
            _ => Err("Ferro-Route must be `lead INDEX` or `park INDEX`\n"),
        }
    }
}
