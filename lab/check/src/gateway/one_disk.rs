//! One node with one disk, as far as one channel can tell: the model that histories must fit.
//!
//! A call in doubt may or may not take effect, so the state is every set of live records that is
//! still possible. A clear answer rules some out, and is wrong if it rules out all.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::marker::PhantomData;

use todc_utils::specifications::Specification;

/// A set of a channel's records: bit `n` is record `n`.
pub(super) type Records = u64;

/// The live records, and the calls in doubt that have taken effect.
type World = (Records, BTreeSet<usize>);

pub(super) struct OneDisk<'a>(PhantomData<&'a ()>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct State {
    possible: BTreeSet<World>,
    /// The calls in doubt that have been sent, and that nothing has overtaken for good.
    doubts: BTreeMap<usize, Doubt>,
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
    Change { saves: Records, ends: Records },
    Doubt(Doubt),
}

/// A change that may be made at any time from now on. It may also have seen any of `may_end`, and so end them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Doubt {
    pub saves: Records,
    pub ends: Records,
    pub may_end: Records,
    /// It is void while it would end one of these.
    pub spares: Records,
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
        State { possible: [World::default()].into(), ..State::default() }
    }

    fn apply(step: &Step<'a>, state: &State) -> (bool, State) {
        step.fuel.set(step.fuel.get().saturating_sub(state.possible.len() as u64));
        if step.fuel.get() == 0 || (step.has_predecessor && !state.due.contains(&step.number)) {
            return (false, State::default());
        }
        let mut state = state.clone();
        state.due.remove(&step.number);
        state.due.extend(step.successor);
        state.possible.retain(|(records, _)| step.claim.fits(*records));
        match step.effect {
            Effect::None => {}
            Effect::Doubt(doubt) => _ = state.doubts.insert(step.number, doubt),
            Effect::Change { saves, ends } => {
                state.doubts.retain(|number, doubt| {
                    doubt.spares |= if step.outlasts.contains(number) { saves } else { 0 };
                    !step.voids.contains(number)
                });
                for (records, mut landed) in std::mem::take(&mut state.possible) {
                    landed.retain(|number| state.doubts.contains_key(number));
                    state.allow((records & !ends | saves, landed));
                }
            }
        }
        state.let_doubts_land();
        (!state.possible.is_empty(), state)
    }
}

impl State {
    /// Adds all that the calls in doubt can make of it before the next step.
    fn let_doubts_land(&mut self) {
        let mut open = VecDeque::from_iter(self.possible.iter().cloned());
        while let Some((records, landed)) = open.pop_front() {
            let doubts = self.doubts.iter().filter(|(number, _)| !landed.contains(number));
            let worlds = doubts.flat_map(|(number, doubt)| {
                doubt.outcomes(records).map(|after| (after, &landed | &[*number].into()))
            });
            for world in Vec::from_iter(worlds) {
                open.extend(self.allow(world.clone()).then_some(world));
            }
        }
    }

    /// Returns whether it is new. Of two with the same records, the one that has used fewer calls allows more.
    fn allow(&mut self, world: World) -> bool {
        let from = self.possible.range((world.0, BTreeSet::new())..);
        let alike = from.take_while(|known| known.0 == world.0);
        if alike.clone().any(|known| known.1.is_subset(&world.1)) {
            return false;
        }
        for worse in Vec::from_iter(alike.filter(|known| world.1.is_subset(&known.1)).cloned()) {
            self.possible.remove(&worse);
        }
        self.possible.insert(world)
    }
}

impl Doubt {
    fn outcomes(self, records: Records) -> impl Iterator<Item = Records> {
        let Self { saves, ends, may_end, spares } = self;
        let all = subsets(records & may_end).map(move |ended| records & !ends & !ended | saves);
        all.filter(move |after| records & spares & !after == 0)
    }
}

fn subsets(set: Records) -> impl Iterator<Item = Records> {
    std::iter::successors(Some(set), move |subset| Some(subset.checked_sub(1)? & set))
}
