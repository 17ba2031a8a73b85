//! The faults.

use clap::ValueEnum;

use crate::{Error, Plan};

/// Something that can go wrong. Slow disks, wrong clocks and power cuts need separate machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    /// SIGKILL at any moment
    Kill,
    /// SIGKILL as soon as a rescue has been acknowledged
    KillAfterAck,
    /// SIGKILL while a block is being made or connected
    KillInBlock,
    /// SIGKILL while changing to a longer branch
    KillInReorg,
    /// SIGKILL for a quarter of the relays and a tenth of the builders, for 20 s
    MassKill,
    /// SIGSTOP, sometimes for longer than links wait
    Pause,
    /// SIGTERM
    Restart,
    /// A restart from an earlier copy of the data directory
    OldDisk,
    /// A restart with no data directory
    EmptyDisk,
    /// Every write fails
    FullDisk,
    /// A restart with one file cut short, or with some of its bytes changed
    DamagedFile,
    /// A builder closes its links, and both sides make blocks
    Isolation,
    /// No packet crosses between two sides, and both make blocks
    Partition,
    /// The same, but packets cross in one direction
    OneWayPartition,
    /// An eighth of the packets between nodes are lost
    PacketLoss,
    /// The same, and so is every answer to a dial, so that a node which restarts stays alone
    NoHandshakes,
    /// With --gateway: a bare majority commits, one of it loses its disk, and the rest fall silent
    Amnesia,
}

impl Kind {
    pub(crate) fn name(self) -> String {
        self.to_possible_value().expect("no kind is hidden").get_name().to_owned()
    }

    fn drops_packets(self) -> bool {
        self.is_loss() || matches!(self, Self::Partition | Self::OneWayPartition)
    }

    /// Whether it harms every link alike, and splits nothing.
    pub(crate) fn is_loss(self) -> bool {
        matches!(self, Self::PacketLoss | Self::NoHandshakes)
    }

    /// Whether it is done to the links, and so affects every node.
    pub(crate) fn is_global(self) -> bool {
        self.drops_packets() || matches!(self, Self::KillInReorg | Self::Isolation)
    }
}

impl Plan {
    pub(crate) fn kinds(&self, can_drop_packets: bool) -> Result<Vec<Kind>, Error> {
        let is_possible = |kind: &Kind| can_drop_packets || !kind.drops_packets();
        if !self.kinds.iter().all(is_possible) {
            return Err(Error::Plan("to drop packets, run this under `unshare -rn`"));
        }
        if self.kinds.contains(&Kind::Amnesia) {
            return Err(Error::Plan("amnesia needs --gateway"));
        }
        let is_usual =
            |kind: &Kind| !matches!(kind, Kind::MassKill | Kind::NoHandshakes | Kind::Amnesia);
        let usual = Kind::value_variants().iter().copied().filter(is_usual);
        let usual = usual.filter(is_possible).collect();
        Ok(if self.kinds.is_empty() { usual } else { self.kinds.clone() })
    }
}
