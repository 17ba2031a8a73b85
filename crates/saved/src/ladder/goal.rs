//! What a ladder pays for.
//!
//! A child that takes only an anchor has one job, which is to get its parent confirmed. Any other child claims money,
//! and must confirm itself.

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::{ChainView, Output, ScriptKind, Tx, Txid};
use ferro_wire::{Reader, WireError};

/// What a keyed anchor of a Lightning commitment holds. No output this small is worth a climb.
const ANCHOR_SAT: u64 = 330;

/// What must confirm by a ladder's deadline. The disk holds these numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Goal {
    /// One of its rungs. A ladder from an earlier release has this, since nothing says that less would do.
    #[default]
    Rung = 0,
    /// The transactions whose anchors its rungs spend.
    Parents = 1,
    /// One of its rungs, but only because those had confirmed before the call.
    LateRung = 2,
}

impl Goal {
    /// What a call asks for.
    pub(crate) fn of(
        parents: &[Tx],
        children: &[Tx],
        rung_is_goal: bool,
        chain: &dyn ChainView,
    ) -> Self {
        let taken = BTreeSet::from_iter(taken_from(parents.iter(), children.iter()));
        if rung_is_goal || taken.is_empty() || taken.iter().any(|(_, is_anchor)| !is_anchor) {
            Self::Rung
        } else if taken.iter().any(|(txid, _)| chain.confirmed_height(txid).is_none()) {
            Self::Parents
        } else {
            Self::LateRung
        }
    }

    /// The goal once a `later` call has sent the ladder again. Only the wallet's word changes it, and only to the
    /// rung: what has confirmed in between says nothing of what the wallet needs.
    pub(crate) fn repeated(self, later: Self) -> Self {
        if later == Self::Rung { later } else { self }
    }

    /// A stable name.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Rung | Self::LateRung => "rung",
            Self::Parents => "parents",
        }
    }

    /// Reads what `self as u8` has written.
    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let code = reader.u8()?;
        let goals = [Self::Rung, Self::Parents, Self::LateRung];
        goals.into_iter().find(|goal| *goal as u8 == code).ok_or(WireError::Invalid("goal"))
    }
}

/// For each coin of `parents` that `children` spend, its txid and whether it is an anchor.
pub(super) fn taken_from<'a>(
    parents: impl Iterator<Item = &'a Tx>,
    children: impl Iterator<Item = &'a Tx>,
) -> impl Iterator<Item = (Txid, bool)> {
    let parents = BTreeMap::from_iter(parents.map(|tx| (tx.txid(), tx)));
    let is_anchor = |output: Output<'_>| {
        output.value_sat <= ANCHOR_SAT || ScriptKind::of(output.script) == ScriptKind::Anchor
    };
    children.flat_map(Tx::outpoints).filter_map(move |coin| {
        Some((coin.txid, parents.get(&coin.txid)?.output(coin.vout).is_some_and(is_anchor)))
    })
}
