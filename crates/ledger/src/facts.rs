//! A set of facts that finds each one's kin.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::fact::{Fact, Subject};

/// Merging two of these is their union.
#[derive(Clone, Debug, Default)]
pub struct Facts {
    all: BTreeSet<Arc<Fact>>,
    by_subject: BTreeMap<Subject, BTreeSet<Arc<Fact>>>,
}

impl Facts {
    /// It takes the place of an equal one, which may have known of fewer ancestors.
    pub fn insert(&mut self, fact: Arc<Fact>) {
        for subject in fact.subjects() {
            self.by_subject.entry(subject).or_default().replace(fact.clone());
        }
        self.all.replace(fact);
    }

    /// Does nothing if it is not here.
    pub fn remove(&mut self, fact: &Fact) {
        for subject in fact.subjects() {
            if self
                .by_subject
                .get_mut(&subject)
                .is_some_and(|kin| kin.remove(fact) && kin.is_empty())
            {
                self.by_subject.remove(&subject);
            }
        }
        self.all.remove(fact);
    }

    /// The one here that equals `fact`.
    pub fn get(&self, fact: &Fact) -> Option<&Arc<Fact>> {
        self.all.get(fact)
    }

    /// In order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Arc<Fact>> {
        self.all.iter()
    }

    /// Those that share a txid, a coin or a channel with `fact`, in order.
    pub fn kin(&self, fact: &Fact) -> BTreeSet<&Arc<Fact>> {
        self.about(fact.subjects())
    }

    pub(crate) fn about(
        &self,
        subjects: impl IntoIterator<Item = Subject>,
    ) -> BTreeSet<&Arc<Fact>> {
        subjects.into_iter().filter_map(|subject| self.by_subject.get(&subject)).flatten().collect()
    }
}

impl FromIterator<Arc<Fact>> for Facts {
    fn from_iter<I: IntoIterator<Item = Arc<Fact>>>(all: I) -> Self {
        let mut facts = Self::default();
        all.into_iter().for_each(|fact| facts.insert(fact));
        facts
    }
}
