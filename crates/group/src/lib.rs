//! One log for a group of three or five nodes. Its entries are opaque, and it does no I/O.
//!
//! Raft itself is the [`raft`] crate. Raft trusts each disk, and loses commits if one is emptied or
//! rolled back. A disk cannot know that it is old, so here every start is suspect.
//!
//! | Part | What it does |
//! |---|---|
//! | `log`, `disk`, `writer` | The entries in memory, their stored form, and the one write that is under way. |
//! | `message`, `preface`, `sessions` | What members say, and how they discard the votes and acknowledgements of a run that is over. |
//! | `recovery` | What a member must learn from the others before it votes or stands. |
//! | `roster`, `eras` | Which members have what the log lacks, and where a resumed log may have lost commits. |
//! | `level` | What the log may hold while members are being upgraded. |
//! | `lineage` | Which backups of the group the log is known to include. |
//! | `witness` | What a key has seen of its group, which shows a loss of every disk. |
//! | `refill` | The snapshot, in pieces, for a member that the log no longer reaches. |
//! | `reads` | Confirmation that what is applied is all that was committed. |
//! | `notes` | How much a member may ask of its leader at once. |
//! | `fitness` | Who should lead. |
//! | `member` | All of those around Raft, as one [`Member`]. |
//!
//! # Driving a member
//!
//! After any input, take every [`Event`] from [`Member::poll_event`], and then every [`Output`] from
//! [`Member::poll_output`], until neither has more. Events are for the *state*, which is what the entries
//! add up to. The state keeps the index that it has reached on its own disk. It must tolerate entries that
//! it has partly seen, because a snapshot is not of one moment: see [`Event::WantPiece`].

mod api;
mod appends;
mod disk;
mod eras;
mod fitness;
mod level;
mod lineage;
mod log;
mod member;
mod message;
mod notes;
mod preface;
mod reads;
mod recovery;
mod refill;
mod roster;
mod sessions;
mod status;
#[cfg(test)]
mod tests;
mod witness;
mod writer;

pub use api::{
    Applied, Divergence, Event, GroupId, LogLimits, LogWrite, NotLeader, Output, PieceRequest,
    Restraint, Settings,
};
pub use bytes::Bytes;
pub use disk::{DamagedLog, StoredLog};
pub use fitness::Fitness;
pub use level::Level;
pub use member::{Excerpt, Member};
pub use message::MAX_MESSAGE_BYTES;
pub use recovery::ResumeError;
pub use status::{GroupRole, GroupStatus, GroupTrouble, LeftOut, MemberStatus};
pub use witness::{Reach, Verdict};
