//! Holds a group to what its member's key has seen of it.
//!
//! A member with an old or empty disk catches up from the others. If all their disks are as old, only a witness outside
//! the data directories can tell. So a member that has caught up compares the log with its witness.

use ferro_group::{Member, Reach, Verdict};
use ferro_saved::{Loss, Saved};

/// What a member's witness says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GroupReach {
    /// A log that lacks this must hold its closes.
    pub reach: Reach,
    /// An earlier loss, which the operator has yet to give up.
    pub loss: Option<Loss>,
}

/// Where a member stands with its witness.
#[derive(Clone, Copy, Debug, Default)]
pub(super) enum Accusation {
    /// The log includes what the witness has seen, or the operator has given that up.
    #[default]
    None,
    /// The member cannot tell yet.
    Pending(GroupReach),
    /// The log lacks something.
    Made(Reach, Loss),
}

impl Accusation {
    pub fn open(&mut self, seen: GroupReach, member: &mut Member) {
        member.set_witnessed(Some(seen.reach));
        *self = Self::Pending(seen);
    }

    pub fn is_pending(&self) -> bool {
        matches!(self, Self::Pending(_))
    }

    pub fn is_made(&self) -> bool {
        matches!(self, Self::Made(..))
    }

    /// Judges the witness if it can. If the operator `gives_up`, no other member is waited for.
    pub fn review(&mut self, gives_up: bool, member: &mut Member, saved: &mut Saved) {
        if matches!(self, Self::None)
            && let Some(reach) = member.take_silent_witness()
        {
            self.open(GroupReach { reach, loss: None }, member);
        }
        let Self::Pending(seen) = *self else { return };
        let Some(verdict) = member.judge(seen.reach, gives_up) else { return };
        let loss = match verdict {
            Verdict::WrittenOff => None,
            Verdict::Included => seen.loss,
            Verdict::Older => Some(Loss::Replaced),
            Verdict::Foreign => Some(Loss::Missing),
        };
        *self = loss.map_or(Self::None, |loss| Self::Made(seen.reach, loss));
        if let Some(loss) = loss {
            saved.accuse(loss, verdict != Verdict::Included);
            member.set_unlogged(true);
        }
        member.set_witnessed(None);
    }

    /// Takes the operator's word that nothing more will come of the loss.
    pub fn write_off(&mut self, member: &mut Member) {
        if let Self::Made(seen, _) = *self {
            member.write_off(member.reach().map_or(seen, |reach| reach.after(seen)));
            *self = Self::None;
        }
    }

    /// What the witness is to say, if that is known. No restore can take an accusation back. Once the log holds the
    /// closes, the witness follows it again, so that a start holds more only after another loss.
    pub fn testimony(&self, member: &Member, saved: &Saved) -> Option<GroupReach> {
        let (reach, loss) = match *self {
            Self::None => (member.reach()?, None),
            Self::Pending(_) => return None,
            Self::Made(seen, loss) if saved.has_unlogged() => (seen.lost(), Some(loss)),
            Self::Made(seen, loss) => (member.reach()?.after(seen), Some(loss)),
        };
        Some(GroupReach { reach, loss })
    }
}
