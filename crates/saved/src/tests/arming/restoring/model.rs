//! What one node would hold that had got every acknowledged call, and had lost nothing.

use std::collections::{BTreeMap, BTreeSet};

/// Something to save, with its lowest and its highest fee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Thing {
    /// It spends the cheat's output.
    Justice(u64),
    /// It spends the fee coin too.
    Funded(u64),
    /// It spends only the fee coin.
    Payment(u64),
    /// Its rungs are justices.
    Ladder(u64, u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    /// With the cheat as its parent, or without.
    Submit(Thing, bool),
    Arm(Thing),
    Abandon(Thing),
    Disarm,
    Watch(bool),
    /// No call: the cheat confirms.
    Cheat,
    /// No call: the cheat is in the pool or the chain.
    Parent,
    /// No call: the node has been given a disk or a backup that has had so many of the first calls.
    Restored(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum State {
    /// Since this call.
    Armed(usize),
    Saved(Saving),
}

/// The places among the calls that bear on what is saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Saving {
    /// Any other calls have only repeated this one.
    first: usize,
    /// Its latest submission or firing.
    last: usize,
    /// The arming of that firing.
    armed: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Model {
    things: BTreeMap<(Thing, bool), State>,
    /// The first call of each that a bump has ended. To send that again is a repeat too.
    superseded: BTreeMap<(Thing, bool), usize>,
    /// What has been submitted, and not abandoned since. To fire that repeats its first call.
    submitted: BTreeSet<(Thing, bool)>,
    pub is_watched: bool,
}

impl Thing {
    /// The cheat's output is bit 0, and the fee coin bit 1.
    fn coins(self) -> u8 {
        match self {
            Self::Justice(_) | Self::Ladder(..) => 1,
            Self::Payment(_) => 2,
            Self::Funded(_) => 3,
        }
    }

    pub fn fees_sat(self) -> (u64, u64) {
        match self {
            Self::Justice(fee) | Self::Funded(fee) | Self::Payment(fee) => (fee, fee),
            Self::Ladder(lowest, highest) => (lowest, highest),
        }
    }

    /// A payment from an armed record's fee coin is only a rival.
    fn bumps(self, armed: Self) -> bool {
        self.beats(armed) && !matches!(self, Self::Payment(_))
    }

    fn beats(self, earlier: Self) -> bool {
        self != earlier
            && self.coins() & !earlier.coins() == 0
            && self.fees_sat().1 > earlier.fees_sat().0
    }
}

impl Model {
    /// All that may come of `calls`. What one of the first `lost` has armed can fire only once it is back, so from
    /// then on it may or may not.
    pub fn outcomes(calls: &[Call], lost: usize) -> BTreeSet<Self> {
        let mut models = BTreeSet::from([Self::default()]);
        for (now, call) in calls.iter().enumerate() {
            for mut model in std::mem::take(&mut models) {
                models.extend(model.without_history((now, calls), lost));
                models.extend(model.without_other_members((now, calls), lost));
                models.extend(model.with_outbid_left_out((now, calls), lost));
                models.extend(model.sparing((now, calls), lost));
                model.take(now, *call);
                match call {
                    Call::Parent => {
                        models.extend(model.fired(now, |since| since < lost && lost <= now))
                    }
                    _ => _ = models.insert(model),
                }
            }
        }
        models
    }

    /// What else may come of a call that repeats a record from before the loss.
    fn without_history(&self, (now, calls): (usize, &[Call]), lost: usize) -> Vec<Self> {
        let is_away = |since| is_away(since, (now, calls), lost);
        let mut model = self.clone();
        model.take(now, calls[now]);
        match calls[now] {
            // Until its first call is restored it passes for that, and a row that it ends meanwhile is gone.
            Call::Submit(new, has_cheat) if is_away(self.first_call((new, has_cheat))) => {
                let mut models = vec![model.clone()];
                for (key, state) in model.things {
                    if matches!(state, State::Armed(since) if since >= lost && new.bumps(key.0)) {
                        let mut ended = models.clone();
                        ended.iter_mut().for_each(|model| model.supersede(key));
                        models.extend(ended);
                    }
                }
                models
            }
            Call::Arm(new) if is_away(self.saved_since((new, false))) => {
                model.things.insert((new, false), State::Armed(now));
                vec![model]
            }
            _ => Vec::new(),
        }
    }

    /// The same if that record has other members. The call is then a record of its own.
    fn without_other_members(&self, (now, calls): (usize, &[Call]), lost: usize) -> Option<Self> {
        let Call::Submit(new, has_cheat) = calls[now] else { return None };
        let mut model = self.clone();
        model.submit(now, (new, has_cheat));
        is_away(self.first_call((new, !has_cheat)), (now, calls), lost).then_some(model)
    }

    /// The same if the backups have left that record out, as outbid. They do so only if its repeat could end nothing
    /// in them.
    fn with_outbid_left_out(&self, (now, calls): (usize, &[Call]), lost: usize) -> Option<Self> {
        let Call::Submit(new, has_cheat) = calls[now] else { return None };
        let first = *self.superseded.get(&(new, has_cheat))?;
        let is_outbid = calls[first..lost.max(first)].iter().any(|call| {
            matches!(*call, Call::Submit(it, _) if it.beats(new) && it.fees_sat().1 > new.fees_sat().1)
        });
        let mut fresh = self.clone();
        fresh.superseded.remove(&(new, has_cheat));
        fresh.take(now, calls[now]);
        let is_old = |state: &State| match *state {
            State::Armed(since) | State::Saved(Saving { first: since, .. }) => {
                (first..lost).contains(&since)
            }
        };
        let keeps_old =
            self.things.iter().all(|(key, it)| !is_old(it) || fresh.things.contains_key(key));
        let is_absent = self.saved_since((new, has_cheat)).is_none();
        (now >= lost && is_absent && is_outbid && keeps_old).then_some(fresh)
    }

    /// The same for a submission that spares what was saved before the loss.
    fn sparing(&self, (now, calls): (usize, &[Call]), lost: usize) -> Option<Self> {
        let Call::Submit(new, false) = calls[now] else { return None };
        // A record keeps the stamps of its first and last calls only, and an arming ends nothing.
        let is_forgotten = calls[now..].contains(&Call::Arm(new));
        // What had fired may fire again, from an older backup's row.
        let is_rival = |old, since: usize| calls[since] == Call::Arm(old) && !new.bumps(old);
        let is_spared = |old, since| since < lost && (is_forgotten || is_rival(old, since));
        let mut model = self.clone();
        model.take(now, calls[now]);
        let spared = self.things.iter().filter(|(key, _)| {
            key.0 != new && self.saved_since(**key).is_some_and(|since| is_spared(key.0, since))
        });
        model.things.extend(spared);
        (now >= lost).then_some(model)
    }

    fn fired(self, now: usize, may_be_away: impl Fn(usize) -> bool) -> Vec<Self> {
        let mut models = vec![self.clone()];
        for (key, state) in self.things {
            let State::Armed(since) = state else { continue };
            let unfired = if may_be_away(since) { models.clone() } else { Vec::new() };
            let first = self.superseded.get(&key).filter(|_| self.submitted.contains(&key));
            let fired = State::Saved(Saving {
                first: *first.unwrap_or(&since),
                last: now,
                armed: Some(since),
            });
            models.iter_mut().for_each(|it| _ = it.things.insert(key, fired));
            models.extend(unfired);
        }
        models
    }

    pub fn holds(&self, thing: Thing) -> bool {
        self.things.keys().any(|(held, _)| *held == thing)
    }

    fn take(&mut self, now: usize, call: Call) {
        match call {
            Call::Submit(new, has_cheat) => {
                let has_cheat = self.join(new, has_cheat);
                self.submit(now, (new, has_cheat));
            }
            Call::Arm(new)
                if let Some(State::Saved(saving)) = self.things.get_mut(&(new, false)) =>
            {
                (saving.last, saving.armed) = (now, Some(now));
            }
            Call::Arm(new) => _ = self.things.insert((new, false), State::Armed(now)),
            Call::Abandon(thing) => {
                self.things.retain(|(held, _), _| *held != thing);
                self.superseded.retain(|(held, _), _| *held != thing);
                self.submitted.retain(|(held, _)| *held != thing);
            }
            Call::Disarm => self.things.retain(|_, state| matches!(state, State::Saved(_))),
            Call::Watch(is_watched) => self.is_watched = is_watched,
            Call::Cheat | Call::Parent | Call::Restored(_) => {}
        }
    }

    /// Returns whether a submission's record has the cheat, which any of its calls may have given it.
    fn join(&mut self, new: Thing, has_cheat: bool) -> bool {
        let (narrow, wide) = ((new, false), (new, true));
        if !has_cheat {
            let is_ended = self.first_call(narrow).is_none() && self.first_call(wide).is_some();
            return self.saved_since(narrow).is_none() && self.saved_since(wide).is_some()
                || is_ended;
        }
        let has_fired =
            matches!(self.things.get(&narrow), Some(State::Saved(it)) if it.armed.is_some());
        if self.first_call(wide).is_none() && !has_fired && self.submitted.remove(&narrow) {
            self.saved_since(narrow).inspect(|_| self.supersede(narrow));
            let first = self.superseded.remove(&narrow);
            self.superseded.extend(first.map(|first| (wide, first)));
        }
        true
    }

    fn submit(&mut self, now: usize, own @ (new, _): (Thing, bool)) {
        let first = self.first_call(own).unwrap_or(now);
        self.submitted.insert(own);
        for (key, state) in self.things.clone() {
            let bumps = |since: usize| since < first && new.bumps(key.0);
            let is_ended = match state {
                State::Armed(since) => bumps(since),
                State::Saved(it) => {
                    it.last < first && new.beats(key.0) || it.armed.is_some_and(bumps)
                }
            };
            is_ended.then(|| self.supersede(key));
        }
        self.things.insert(own, State::Saved(Saving { first, last: now, armed: None }));
    }

    fn saved_since(&self, thing: (Thing, bool)) -> Option<usize> {
        if let State::Saved(saving) = self.things.get(&thing)? { Some(saving.first) } else { None }
    }

    fn first_call(&self, thing: (Thing, bool)) -> Option<usize> {
        self.saved_since(thing).or(self.superseded.get(&thing).copied())
    }

    fn supersede(&mut self, thing: (Thing, bool)) {
        self.superseded.extend(self.saved_since(thing).map(|first| (thing, first)));
        self.things.remove(&thing);
    }
}

/// Whether the call at `since` was lost, and has yet to be restored by `now`.
fn is_away(since: Option<usize>, (now, calls): (usize, &[Call]), lost: usize) -> bool {
    let restored =
        calls[..now].iter().map(|it| if let Call::Restored(count) = it { *count } else { 0 });
    let away = restored.max().unwrap_or(0)..lost;
    now >= lost && since.is_some_and(|it| away.contains(&it))
}
