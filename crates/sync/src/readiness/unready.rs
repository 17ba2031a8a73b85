//! What a node tells a client that it does not serve.

use std::fmt;

use ferro_wire::NodeId;

use crate::progress::Progress;

/// Why a node does not answer about the chain and the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unready {
    /// No builder, and no peer whose word counts, has vouched for its tip since it started.
    Starting,
    /// The same at a builder, which has also not seen the tip of this required peer.
    Missing(NodeId),
    /// It is a builder with nobody to ask, and waits for its relays to dial it.
    Undialled,
    /// It is a builder that has started with no block, and has not been told that the network is new.
    Empty,
    /// It has just started, and the blocks that it lacks have long stopped coming.
    Lacking,
    /// It has just started, and its tip waits for a block that its disk has lost.
    LostBlock,
    /// It has just started, and has less of the chain than before its disk was damaged.
    SetBack,
    /// It was paused, and the builders have yet to answer.
    Woken,
    /// It is on its way to the tip, after a start or from several blocks behind.
    CatchingUp(Progress),
    /// Its coins are damaged, or cannot follow the chain. It saves packages and climbs ladders on them until it has new ones.
    Renewing(Option<Progress>),
    /// Its tip is on the way from one branch to another.
    Reorganizing,
    /// It may have missed blocks, and those could undo its refusal of a package.
    Stale,
    /// No builder has borne out its tip for so long that it gives no reads.
    CutOff,
    /// Builders that have just started are reading their pools back, so it knows no price.
    Refilling,
}

impl fmt::Display for Unready {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let gone = "is gone for good, call assumeready on the builder with the highest tip";
        match self {
            Self::Starting => f.write_str(
                "it is starting, and waits for a ready builder to confirm its tip",
            ),
            Self::Missing(id) => write!(
                f,
                "it is starting, and has heard neither from a ready peer nor from {id}. If that node {gone}"
            ),
            Self::Undialled => f.write_str(
                "it is starting, and waits for its relays to dial it, since they may have later blocks. If they are gone for good, call assumeready",
            ),
            Self::Empty => f.write_str(
                "it is a builder with no block, and waits for a ready builder or peer to show it the chain. If the network is new, start it once with --new-network. If it has had blocks and every copy is lost, call assumeready 0",
            ),
            Self::Lacking => write!(
                f,
                "it is starting, and lacks blocks whose headers it has. If every copy of them {gone}"
            ),
            Self::LostBlock => f.write_str(
                "it is starting, and needs a block that its disk has lost. If no peer has it, restore or empty chain/",
            ),
            Self::SetBack => f.write_str(
                "it is starting, and its disk has lost part of the chain. If no peer has that, restore chain/ or call assumeready",
            ),
            Self::Woken => f.write_str("it was paused, and is asking the builders for their tips"),
            Self::CatchingUp(progress) => write!(f, "it is catching up: {progress}"),
            Self::Renewing(progress) => {
                f.write_str("its coins are damaged or cannot follow the chain, and it is making new ones")?;
                progress.map_or(Ok(()), |progress| write!(f, ": {progress}"))?;
                f.write_str(". It still saves and sends packages")
            }
            Self::Reorganizing => f.write_str("it is in the middle of a deep reorganization"),
            Self::Stale => f.write_str(
                "no builder has lately confirmed its tip, and it would refuse this for a reason that a newer block could change",
            ),
            Self::Refilling => f.write_str(
                "a builder has just started, and gives no price until it has read its pool back",
            ),
            Self::CutOff => f.write_str(
                "no builder has lately confirmed its tip, which may be old. It still saves and sends packages",
            ),
        }
    }
}
