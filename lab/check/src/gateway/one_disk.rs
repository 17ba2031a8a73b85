//! One node with one disk, as far as one channel can tell: the model that histories must fit.
//!
//! A call in doubt may or may not take effect, so the state is every set of live records that is
//! still possible. A clear answer rules some out, and is wrong if it rules out all.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;

use todc_utils::specifications::Specification;

/// A set of a channel's records: bit `n` is record `n`.
pub(super) type Records = u64;

pub(super) struct OneDisk<'a>(PhantomData<&'a ()>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct State {
    possible: BTreeSet<Records>,
    /// The calls in doubt that can no longer take effect.
    void: BTreeSet<usize>,
    /// For each call in doubt, the records that it can no longer end.
    spared: BTreeMap<usize, Records>,
    /// The calls of batches whose turn has come.
    due: BTreeSet<usize>,
}

/// A call with its answer.
#[derive(Clone, Debug)]
pub(super) struct Step<'a> {
    pub number: usize,
    pub effect: Effect,
    /// What its answer says of the records that it met.
    pub claim: Claim,
    /// The calls in doubt that it overtakes for good.
    pub voids: Vec<usize>,
    /// Those that cannot end what it saves.
    pub outlasts: Vec<usize>,
    /// Whether it must wait for an earlier call of its batch.
    pub has_predecessor: bool,
    /// The call of its batch that waits for it.
    pub successor: Option<usize>,
    /// The search is exponential at worst. Once this is spent, no step fits, and the search ends.
    pub fuel: &'a Cell<u64>,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Effect {
    None,
    Change {
        saves: Records,
        ends: Records,
    },
    /// It is dropped, or is a change. It may also have seen any of `may_end`, and so ended them.
    Doubt {
        saves: Records,
        ends: Records,
        may_end: Records,
    },
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Claim {
    Nothing,
    /// Of the records in `among`, just these were live.
    Live {
        among: Records,
        live: Records,
    },
    /// None that pays more than this one was live, unless this one was too.
    Best(Records),
}

impl Claim {
    fn fits(self, records: Records) -> bool {
        match self {
            Self::Nothing => true,
            Self::Live { among, live } => records & among == live,
            Self::Best(record) => records & record != 0 || records < record,
        }
    }
}

impl<'a> Specification for OneDisk<'a> {
    type State = State;
    type Operation = Step<'a>;

    fn init() -> State {
        State { possible: [0].into(), ..State::default() }
    }

    fn apply(step: &Step<'a>, state: &State) -> (bool, State) {
        step.fuel.set(step.fuel.get().saturating_sub(1));
        if step.fuel.get() == 0 || (step.has_predecessor && !state.due.contains(&step.number)) {
            return (false, State::default());
        }
        let (mut void, mut due) = (state.void.clone(), state.due.clone());
        due.remove(&step.number);
        due.extend(step.successor);
        void.extend(&step.voids);
        let mut spared = state.spared.clone();
        if let Effect::Change { saves, .. } = step.effect {
            step.outlasts.iter().for_each(|call| *spared.entry(*call).or_default() |= saves);
        }
        let kept = spared.get(&step.number).copied().unwrap_or(0);
        let met = state.possible.iter().copied().filter(|records| step.claim.fits(*records));
        let possible: BTreeSet<_> = match step.effect {
            Effect::Change { saves, ends } => met.map(|records| records & !ends | saves).collect(),
            Effect::Doubt { saves, ends, may_end } if !void.contains(&step.number) => met
                .flat_map(|records| {
                    let ended = subsets(records & may_end);
                    let after = ended.map(move |ended| records & !ends & !ended | saves);
                    after.filter(move |after| records & kept & !after == 0).chain([records])
                })
                .collect(),
            Effect::None | Effect::Doubt { .. } => met.collect(),
        };
        (!possible.is_empty(), State { possible, void, spared, due })
    }
}

fn subsets(set: Records) -> impl Iterator<Item = Records> {
    std::iter::successors(Some(set), move |subset| Some(subset.checked_sub(1)? & set))
}
