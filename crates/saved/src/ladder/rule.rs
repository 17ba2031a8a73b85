//! The rule by which a ladder picks its rung. It reads nothing but its arguments, and changes nothing.
//!
//! A ladder pays no more than the cheapest acceptable rung that gets its goal into the next block, unless a block has
//! passed it over or its deadline is near. And it misses no deadline that a rung could meet.

/// Only the top rung will do from this many blocks before the deadline.
pub(crate) const BLOCKS_ON_TOP: u32 = 2;

/// Whether a ladder whose lowest rung that will do is `least` may pay more to bring in a side member. No rung's fee
/// protects that member, so its rival can come back for nothing. It is worth one climb at most: that from the first rung.
pub(super) fn pays_for_side_members(least: usize) -> bool {
    least == 0
}

/// Where a ladder stands. Rungs are numbered from 0, cheapest first.
#[derive(Clone, Copy, Debug)]
pub(super) struct Ladder {
    pub shown: usize,
    /// The lowest rung that will do.
    pub least: usize,
    pub top: usize,
}

/// What the chain says of its goal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum GoalState {
    Confirmed,
    Open { blocks_left: u32 },
}

/// All else that bears on its rung.
#[derive(Clone, Copy, Debug)]
pub(super) struct Evidence {
    /// The rung that the blocks since its last review call for, if they could have held it.
    pub passed_over_to: usize,
    /// The rung that the builders' refusals call for.
    pub asked: usize,
    /// Its own rung in this pool, which is no rival.
    pub pooled: Option<usize>,
    /// Whether it had an acceptable rung at the block before the tip.
    pub was_just_acceptable: bool,
    pub at_builders: AtBuilders,
}

/// What the builders last said of the rung that it shows.
#[derive(Clone, Copy, Debug)]
pub(super) struct AtBuilders {
    /// Whether some held it, and at least as many as refused it. `None` if none has answered.
    pub is_held: Option<bool>,
    /// Whether they all did, while this node found no rung acceptable.
    pub is_held_regardless: bool,
    /// Whether most have another ladder of this node in its place.
    pub is_behind: bool,
    /// Whether this node is one of them.
    pub includes_this_node: bool,
}

/// What this node's pool would make of one rung with its ancestors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Prospect {
    /// The chain has spent a coin of it, or it waits for a beaten ancestor.
    Closed,
    /// It is acceptable, and its goal would make the next block.
    NextBlock {
        /// Whether a rival keeps out a side member, which a higher rung might outbid.
        leaves_rival: bool,
    },
    /// It is under the floor, but its goal would make that block without it.
    Needless,
    /// It is acceptable, and its goal would not make it.
    LaterBlock,
    /// It lacks only fee.
    Outbid { is_parent_replaced: bool },
    /// The same, for a rival that another ladder has just paid for.
    RivalIsPaid { is_parent_replaced: bool },
    /// It would have to replace other ladders of this node, which pay for the next block.
    Behind { can_climb: bool },
    /// A lock, a missing parent, or another rule that no fee meets.
    Barred,
}

/// Why a ladder shows its rung.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reason {
    /// It has nothing left to pay for.
    GoalConfirmed,
    /// It is the cheapest, from the least that will do, that gets the goal into the next block.
    NextBlock,
    /// There is none such, and it is the dearest that is acceptable.
    Dearest,
    /// Other ladders are in its way, which may be able to climb.
    Behind { can_climb: bool },
    /// No rung outbids its rival, or another ladder is about to.
    Outbid { is_parent_replaced: bool },
    /// No fee would make a rung acceptable.
    Barred,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Decision {
    pub rung: usize,
    pub reason: Reason,
    pub is_acceptable: bool,
    /// The lowest rung that will do from now on.
    pub least: usize,
    /// Whether the blocks since its last review have passed it over.
    pub counts_blocks: bool,
}

/// The rung to show. `prospect` is asked only about the rungs that matter, since each costs a dry run.
pub(super) fn decide(
    ladder: Ladder,
    goal: GoalState,
    evidence: &Evidence,
    mut prospect: impl FnMut(usize) -> Prospect,
) -> Decision {
    let sent = evidence.pooled.unwrap_or(0);
    let GoalState::Open { blocks_left } = goal else {
        let (rung, least) = (ladder.shown.max(sent), ladder.least.max(sent));
        let reason = Reason::GoalConfirmed;
        return Decision { rung, reason, is_acceptable: true, least, counts_blocks: false };
    };
    let for_deadline = if blocks_left <= BLOCKS_ON_TOP { ladder.top } else { 0 };
    let without_blocks = ladder.least.max(sent).max(evidence.asked).max(for_deadline);
    let with_blocks = without_blocks.max(evidence.passed_over_to);
    let decision = search(Ladder { least: with_blocks, ..ladder }, evidence, &mut prospect);
    // What hinders it may have come before the new blocks: with a reorganization, or while the node was down.
    // But another ladder that has taken its place since the last block has itself just been raised by the new one.
    let is_just_behind =
        evidence.was_just_acceptable && matches!(decision.reason, Reason::Behind { .. });
    if with_blocks == without_blocks
        || is_just_behind
        || !decision.reason.spares_blocks(evidence.at_builders)
    {
        return decision;
    }
    let decision = search(Ladder { least: without_blocks, ..ladder }, evidence, &mut prospect);
    Decision { counts_blocks: false, ..decision }
}

/// From its least rung up, the cheapest that makes the next block. Failing that, the dearest acceptable one, even below
/// its least. Failing that too, the one that would be tried first: the builders' pools may take what this one does not.
fn search(
    Ladder { shown, least, top }: Ladder,
    evidence: &Evidence,
    prospect: &mut impl FnMut(usize) -> Prospect,
) -> Decision {
    let decided = |rung, reason, is_acceptable| Decision {
        rung,
        reason,
        is_acceptable,
        least,
        counts_blocks: true,
    };
    let (mut beside_rival, mut acceptable, mut first, mut behind) = (None, None, None, None);
    let mut obstacle = Reason::Barred;
    for rung in least..=top {
        let found = prospect(rung);
        first = first.or((found != Prospect::Closed).then_some(rung));
        match found {
            Prospect::Closed | Prospect::Barred => {}
            Prospect::NextBlock { leaves_rival: true } if pays_for_side_members(least) => {
                beside_rival = beside_rival.or(Some(rung))
            }
            Prospect::NextBlock { .. } | Prospect::Needless => {
                return decided(rung, Reason::NextBlock, true);
            }
            Prospect::LaterBlock => acceptable = Some(rung),
            Prospect::Outbid { is_parent_replaced }
            | Prospect::RivalIsPaid { is_parent_replaced } => {
                if obstacle == Reason::Barred {
                    obstacle = Reason::Outbid { is_parent_replaced };
                }
                if matches!(found, Prospect::RivalIsPaid { .. }) {
                    break;
                }
            }
            Prospect::Behind { can_climb } => {
                (behind, obstacle) = (Some(rung), Reason::Behind { can_climb });
                break;
            }
        }
    }
    if let Some(rung) = beside_rival {
        return decided(rung, Reason::NextBlock, true);
    }
    // Its descendants may pin a rung in this pool alone. A builder that has them too keeps it, whatever is shown.
    let refused =
        evidence.pooled.filter(|rung| obstacle != Reason::Barred && *rung < evidence.asked);
    let mut lower = (0..least).rev().filter(|rung| Some(*rung) != refused);
    match acceptable.or_else(|| lower.find(|rung| prospect(*rung).is_acceptable())) {
        Some(rung) if behind.is_some() => decided(rung, obstacle, true),
        Some(rung) => decided(rung, Reason::Dearest, true),
        None => {
            let open_below = || (0..least).rfind(|rung| prospect(*rung) != Prospect::Closed);
            decided(behind.or(first).or_else(open_below).unwrap_or(shown), obstacle, false)
        }
    }
}

impl Prospect {
    pub fn is_acceptable(self) -> bool {
        matches!(self, Self::NextBlock { .. } | Self::LaterBlock)
    }
}

impl Reason {
    /// Whether no block could hold the rung for now, or none need, so that none passes it over.
    pub fn spares_blocks(self, builders: AtBuilders) -> bool {
        match self {
            Self::GoalConfirmed => true,
            // What a reorganization has left in their pools is exempt from some rules.
            Self::Barred => !builders.is_held_regardless,
            // The rival may be in this pool alone.
            Self::Outbid { is_parent_replaced: true } => {
                !builders.is_held.unwrap_or(!builders.includes_this_node)
            }
            // So may the other ladder.
            Self::Behind { can_climb } => can_climb && builders.is_held != Some(true),
            Self::NextBlock | Self::Dearest | Self::Outbid { .. } => builders.is_behind,
        }
    }
}

#[cfg(test)]
mod tests;
