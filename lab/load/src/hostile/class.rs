//! The classes of rescue, and the paths that each can take.

use std::time::Duration;

use ferro_attack::pins::MOVE;
use serde::{Deserialize, Serialize};

use crate::channel::Path;

/// What is done to a rescue, on top of the attacks on the builders, which all of them meet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Class {
    /// Nothing more: its own node only has the storms to bear.
    Storm,
    /// Its own node is flooded with identities, bytes, signatures and RPC connections.
    Flooded,
    /// The attacker knows its child beforehand, and jams that at a builder.
    Jammed,
    /// Its node has one honest link, and is made to clog that with junk.
    OnePeer,
    /// It has to outbid a pin that every pool holds.
    Pinned,
    /// It is displaced, and must come back by itself when the displacer is withdrawn.
    Cycled,
    /// It is a ladder, and must climb over a pin that only the builders hold.
    Ladder,
    /// It goes through a gateway, one of whose nodes loses power. Only a run on many hosts has it.
    Gateway,
    /// It is sent while six blocks are undone.
    Reorg,
    /// Its rival is in those blocks, and the new branch spends that rival's fee coin. It must come back by itself.
    Revived,
    /// It is sent while free junk crosses every link.
    SplitRelay,
    /// The relays' pools are full of junk that outbids it.
    SplitFlush,
}

impl Class {
    pub(super) const MAIN_PHASE: [Self; 7] = [
        Self::Storm,
        Self::Flooded,
        Self::Jammed,
        Self::OnePeer,
        Self::Pinned,
        Self::Cycled,
        Self::Ladder,
    ];

    pub(super) fn label(self) -> &'static str {
        match self {
            Self::Storm => "storm",
            Self::Flooded => "flooded",
            Self::Jammed => "jammed",
            Self::OnePeer => "one-peer",
            Self::Pinned => "pinned",
            Self::Cycled => "cycled",
            Self::Ladder => "ladder",
            Self::Gateway => "gateway",
            Self::Reorg => "reorg",
            Self::Revived => "revived",
            Self::SplitRelay => "split-relay",
            Self::SplitFlush => "split-flush",
        }
    }

    pub(super) fn paths(self) -> &'static [Path] {
        match self {
            Self::OnePeer => &[Path::Gossip, Path::Raw],
            Self::Ladder => &[Path::Courier, Path::Gossip],
            Self::Gateway => &[Path::Courier, Path::Raw],
            _ => &Path::ALL,
        }
    }

    /// The time between its rescues on one path.
    pub(super) fn gap(self) -> Duration {
        Duration::from_millis(match self {
            Self::Storm | Self::Flooded | Self::Reorg | Self::SplitRelay | Self::SplitFlush => 200,
            Self::OnePeer | Self::Pinned | Self::Cycled | Self::Ladder | Self::Gateway => 400,
            Self::Revived => 1_000,
            // The jammer can keep up only so many at once.
            Self::Jammed => 2_000,
        })
    }

    /// For a class that is timed at each builder from when its rival leaves there: what its longer time is called.
    pub(super) fn longer_time(self) -> Option<&'static str> {
        match self {
            Self::Cycled => Some(" whole absence"),
            Self::Revived => Some(" from order"),
            _ => None,
        }
    }

    /// How long before its clock starts a rival may be in the pools, if it has one.
    pub(super) fn rival_lead(self) -> Option<Duration> {
        matches!(self, Self::Jammed | Self::Pinned | Self::Cycled | Self::Ladder).then_some(MOVE)
    }
}
