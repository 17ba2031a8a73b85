//! Who is to hear of a change to each script, or to the tip.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::index::{ScriptKey, Serial};

/// How many scripts are handled before a connection that wants the table gets its turn.
const SCRIPTS_PER_TURN: usize = 1_024;

/// A script that may have changed, and the last block in which it is known not to have.
pub type Change = (ScriptKey, Option<Serial>);

/// What one connection should look at again. It holds each of its scripts once at most.
pub struct Inbox {
    id: u64,
    scripts: Mutex<BTreeMap<ScriptKey, Option<Serial>>>,
    pub bell: Notify,
}

impl Inbox {
    pub fn new(id: u64) -> Arc<Self> {
        Arc::new(Self { id, scripts: Mutex::default(), bell: Notify::new() })
    }

    /// Takes up to `count` scripts, going round from `last`, so that a busy one starves no other.
    pub fn take(&self, last: Option<ScriptKey>, count: usize) -> Vec<Change> {
        use std::ops::Bound::{Excluded, Unbounded};
        let mut scripts = self.scripts.lock();
        let later = scripts.range((last.map_or(Unbounded, Excluded), Unbounded));
        let taken = later.chain(scripts.iter()).take(count.min(scripts.len()));
        let taken = Vec::from_iter(taken.map(|(script, block)| (*script, *block)));
        taken.iter().for_each(|(script, _)| _ = scripts.remove(script));
        if !scripts.is_empty() {
            self.bell.notify_one();
        }
        taken
    }
}

#[derive(Default)]
pub struct Subscriptions {
    scripts: Mutex<BTreeMap<(ScriptKey, u64), Arc<Inbox>>>,
    tips: Mutex<HashMap<u64, Arc<Inbox>>>,
}

impl Subscriptions {
    pub fn add(&self, script: ScriptKey, inbox: &Arc<Inbox>) {
        self.scripts.lock().insert((script, inbox.id), inbox.clone());
    }

    pub fn remove(&self, script: ScriptKey, inbox: &Inbox) {
        self.scripts.lock().remove(&(script, inbox.id));
    }

    pub fn add_tip(&self, inbox: &Arc<Inbox>) {
        self.tips.lock().insert(inbox.id, inbox.clone());
    }

    pub fn remove_tip(&self, inbox: &Inbox) {
        self.tips.lock().remove(&inbox.id);
    }

    pub fn count(&self) -> usize {
        self.scripts.lock().len()
    }

    /// Every script that somebody follows, in order.
    pub fn scripts(&self) -> Vec<ScriptKey> {
        let mut scripts = Vec::from_iter(self.scripts.lock().keys().map(|(script, _)| *script));
        scripts.dedup();
        scripts
    }

    /// Says that `scripts` may have changed since `old_tip` was the tip. It must be told of every change.
    /// Each connection is woken once all of its own are marked.
    pub fn tell(&self, scripts: &[ScriptKey], old_tip: Option<Serial>, has_tip_moved: bool) {
        let mut told = if has_tip_moved { self.tips.lock().clone() } else { HashMap::new() };
        for turn in scripts.chunks(SCRIPTS_PER_TURN) {
            let table = self.scripts.lock();
            for script in turn {
                for (_, inbox) in table.range((*script, 0)..=(*script, u64::MAX)) {
                    inbox.scripts.lock().entry(*script).or_insert(old_tip);
                    told.entry(inbox.id).or_insert_with(|| inbox.clone());
                }
            }
        }
        told.values().for_each(|inbox| inbox.bell.notify_one());
    }
}
