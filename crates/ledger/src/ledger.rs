//! The facts with their standings cached, and which of them may be forgotten.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ferro_chain::Txid;

use crate::fact::Fact;
use crate::facts::Facts;
use crate::part::Part;
use crate::rules::{Standing, first_stamp, standing, withheld};

/// Every way in, be it a call, a restore or a refill, only [adds](Self::add) facts.
#[derive(Clone, Debug, Default)]
pub struct Ledger {
    facts: Facts,
    standings: BTreeMap<Arc<Fact>, Standing>,
}

/// All that a node does about a call that has not ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wanted {
    /// See [`Standing::parts`].
    pub parts: BTreeSet<Part>,
    /// See [`Standing::is_asleep`].
    pub is_asleep: bool,
    /// See [`withheld`].
    pub withheld: BTreeSet<Txid>,
}

impl Ledger {
    /// To add a fact twice changes nothing.
    pub fn add(&mut self, fact: Arc<Fact>) {
        self.facts.insert(fact.clone());
        self.judge_around(&fact);
    }

    /// Forgets a fact if no call notices, now or later. Returns whether it has.
    pub fn forget(&mut self, fact: &Fact) -> bool {
        let mut without = self.clone();
        without.facts.remove(fact);
        without.standings.remove(fact);
        without.judge_around(fact);
        let may_forget =
            without.first_calls() == self.first_calls() && without.view() == self.view();
        if may_forget {
            *self = without;
        }
        may_forget
    }

    /// What it has been given.
    pub fn facts(&self) -> &Facts {
        &self.facts
    }

    /// That of a call which it has been given.
    pub fn standing(&self, call: &Fact) -> Option<&Standing> {
        self.standings.get(call)
    }

    /// The calls that have not ended.
    pub fn view(&self) -> BTreeMap<Arc<Fact>, Wanted> {
        let open = self.standings.iter().filter(|(_, standing)| !standing.parts.is_empty());
        let wanted = |(call, standing): (&Arc<Fact>, &Standing)| {
            let Standing { parts, is_asleep, .. } = standing.clone();
            (call.clone(), Wanted { parts, is_asleep, withheld: withheld(call, &self.facts) })
        };
        open.map(wanted).collect()
    }

    /// A new fact has its kin judged again. One from the past has theirs judged too, since it can make a repeat of a
    /// bump, or a bump of a repeat.
    fn judge_around(&mut self, fact: &Fact) {
        let mut due = self.facts.kin(fact);
        let later = Vec::from_iter(due.iter().copied().filter(|kin| ***kin > *fact));
        due.extend(later.into_iter().flat_map(|kin| self.facts.kin(kin)));
        for call in due.into_iter().filter(|kin| kin.save().is_some()) {
            self.standings.insert(call.clone(), standing(call, &self.facts));
        }
    }

    /// The calls that a later one may yet repeat. Each would make that one end nothing, and withhold the same.
    fn first_calls(&self) -> BTreeMap<&Fact, BTreeSet<Txid>> {
        let is_open = |call: &&Fact| {
            let mut later = self.facts.kin(call).into_iter().filter(|kin| ***kin > **call);
            call.save().is_some() && !later.any(|kin| kin.is_removal())
        };
        let calls = self.facts.iter().map(|fact| &**fact).filter(is_open);
        let first = calls.filter(|call| first_stamp(call, &self.facts) == call.stamp);
        first.map(|call| (call, withheld(call, &self.facts))).collect()
    }
}
