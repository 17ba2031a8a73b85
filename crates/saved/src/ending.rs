//! The ways in which a record can end.

use super::record::RecordKind;

/// Why a record ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// It has been confirmed or conflicted for as many blocks as records are kept.
    Buried,
    /// The client abandoned it.
    Abandoned,
    /// A later saved package took its place.
    Superseded,
}

impl Ending {
    /// What a record of this kind makes of those that it ends.
    pub(super) fn by(kind: RecordKind) -> Self {
        if kind == RecordKind::Abandonment { Self::Abandoned } else { Self::Superseded }
    }

    /// A stable name.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Buried => "buried",
            Self::Abandoned => "abandoned",
            Self::Superseded => "superseded",
        }
    }
}
