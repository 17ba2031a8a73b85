//! A builder signs its answers to carried parcels, many with one signature.
//!
//! It also keeps one way back to each asker, for notices. Every statement that goes that way names the last one that
//! had a loss. So an asker can tell that it has missed none, and all its receipts stand without being renewed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::BuilderKey;
use ferro_relay::Outbox;
use ferro_relay::heartbeats::Tree;
use ferro_wire::carry::{CarryMessage, Finding, Key, MAX_FINDINGS, Path, Request, Statement};
use ferro_wire::{LinkId, Moment};

use super::watches::{Asker, Watches};

/// The least time between signatures for what is urgent, and for all else. A busy node checks every signature
/// of every builder.
const GAPS: [Duration; 2] = [Duration::from_millis(400), Duration::from_millis(20)];
/// Each doubling of a tree adds 16 bytes to every statement, which crosses a builder's network three times. So a batch
/// is signed in lots of this size, unless that would take more signatures than this.
const LEAST_SIGNED: usize = 16;
const MOST_SIGNATURES: usize = 128;
/// So many of the longest refusals fit a message.
const MAX_REFUSALS: usize = 96;
/// Askers cost nothing to make up. Beyond this many, which take about 20 MiB, only those that add to the pool are kept.
const MAX_SUBSCRIBERS: usize = 100_000;
/// One that has sent nothing for this long may be dropped.
const IDLE: Duration = Duration::from_secs(60);

/// The way back to whoever has asked.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Address {
    pub link: LinkId,
    pub path: Path,
}

/// The findings that wait for a signature. Each was charged to the account of a link, which bounds them.
pub(crate) struct Signer {
    key: BuilderKey,
    epoch: u64,
    /// No two statements that bear on each other have the same stamp.
    last_stamp: u64,
    subscribers: BTreeMap<u64, Subscriber>,
    /// Where the search for idle ones has got to.
    swept: u64,
    /// The patient askers and the urgent ones. An asker's findings all go together, so that they keep their order.
    batches: [Batch; 2],
    pub signatures: u64,
}

struct Subscriber {
    address: Address,
    quiet_since: u64,
    lapses: u64,
    heard_at: Moment,
}

#[derive(Default)]
struct Batch {
    askers: BTreeMap<u64, Findings>,
    next_at: Moment,
}

/// One asker's, in order, each with its way back. A notice has none of its own.
type Findings = Vec<(Option<Address>, Key, Finding)>;

impl Signer {
    /// `epoch` is that of the builder's heartbeats.
    pub(super) fn new(key: BuilderKey, epoch: u64) -> Self {
        let (subscribers, batches) = Default::default();
        Self { key, epoch, last_stamp: epoch, subscribers, swept: 0, batches, signatures: 0 }
    }

    /// Keeps the way back of a request that has come by `link`, if it is its asker's first or says so.
    pub(super) fn subscribe(
        &mut self,
        (link, request): (LinkId, &Request),
        has_paid: bool,
        watches: &mut Watches,
        now: Moment,
    ) {
        let (asker, address) =
            (Asker::Carried(request.asker), Address { link, path: request.path.clone() });
        if let Some(subscriber) = self.subscribers.get_mut(&request.asker) {
            subscriber.heard_at = now;
            if request.subscribes {
                subscriber.address = address;
            }
            return;
        }
        (0..2).for_each(|_| self.sweep_one(watches, now));
        if has_paid || self.subscribers.len() < MAX_SUBSCRIBERS {
            watches.add_asker(asker);
            // What waits for a signature may have been lost already, with nobody to tell.
            let has_waiting =
                self.batches.iter().any(|batch| batch.askers.contains_key(&request.asker));
            let lapses = if has_waiting { u64::MAX } else { watches.lapses(asker) };
            let subscriber = Subscriber {
                address,
                quiet_since: self.next_stamp(now) - 1,
                lapses,
                heard_at: now,
            };
            self.subscribers.insert(request.asker, subscriber);
        }
    }

    pub(super) fn add(
        &mut self,
        (asker, to): (u64, Option<Address>),
        findings: impl IntoIterator<Item = (Key, Finding)>,
        is_urgent: bool,
    ) {
        let [patient, urgent] = &mut self.batches;
        let waiting = if is_urgent || urgent.askers.contains_key(&asker) {
            urgent.askers.entry(asker).or_insert(patient.askers.remove(&asker).unwrap_or_default())
        } else {
            patient.askers.entry(asker).or_default()
        };
        waiting.extend(findings.into_iter().map(|(key, finding)| (to.clone(), key, finding)));
    }

    pub(super) fn due_at(&self, is_urgent: bool) -> Moment {
        self.batches[usize::from(is_urgent)].due_at()
    }

    /// Signs and sends one of the two batches, if it is due.
    pub(super) fn sign(
        &mut self,
        is_urgent: bool,
        watches: &Watches,
        outbox: &mut Outbox,
        now: Moment,
    ) {
        let (first_stamp, urgency) = (self.next_stamp(now), usize::from(is_urgent));
        let mut statements = Vec::new();
        for (asker, findings) in self.batches[urgency].take(GAPS[urgency], now) {
            let blank = Statement::new(self.key.index(), first_stamp, asker, Vec::new());
            self.draw_up(&Statement { is_urgent, ..blank }, findings, watches, &mut statements);
        }
        statements.sort_by_key(|(to, _)| to.link);
        let per_signature =
            statements.len().div_ceil(MOST_SIGNATURES).max(LEAST_SIGNED).next_power_of_two();
        let mut statements = statements.into_iter();
        while let lot = Vec::from_iter(statements.by_ref().take(per_signature))
            && !lot.is_empty()
        {
            let tree = Tree::new(lot.iter().map(|(_, statement)| statement.leaf()).collect());
            let signature = self.key.sign_bytes(&Statement::signed_bytes(tree.root()));
            self.signatures += 1;
            for (leaf, (to, statement)) in lot.into_iter().enumerate() {
                self.last_stamp = self.last_stamp.max(statement.stamp);
                let siblings = tree.path(leaf).collect();
                let signed = Statement { siblings, signature, ..statement };
                outbox.send(to.link, CarryMessage::Reply(to.path, Arc::new(signed)));
            }
        }
    }

    fn next_stamp(&self, now: Moment) -> u64 {
        (self.epoch + now.as_micros() / 1_000).max(self.last_stamp + 1)
    }

    fn sweep_one(&mut self, watches: &mut Watches, now: Moment) {
        let next = self.subscribers.range(self.swept..).chain(&self.subscribers).next();
        let Some((&asker, subscriber)) = next else { return };
        self.swept = asker.wrapping_add(1);
        if now - subscriber.heard_at > IDLE {
            self.subscribers.remove(&asker);
            watches.remove_asker(Asker::Carried(asker));
        }
    }

    /// Makes one asker's statements. Those on its subscribed way are stamped last, so that a loss prevails.
    fn draw_up(
        &mut self,
        blank: &Statement,
        mut findings: Findings,
        watches: &Watches,
        statements: &mut Vec<(Address, Statement)>,
    ) {
        let mut subscriber = self.subscribers.get_mut(&blank.asker);
        let subscribed = subscriber.as_ref().map(|subscriber| subscriber.address.clone());
        findings
            .iter_mut()
            .for_each(|(to, ..)| _ = to.take_if(|to| subscribed.as_ref() == Some(to)));
        findings.sort_by(|(one, ..), (other, ..)| other.cmp(one));
        let refusals =
            findings.iter().filter(|(.., finding)| matches!(finding, Finding::Refused(..)));
        let most = if refusals.count() > MAX_REFUSALS { MAX_REFUSALS } else { MAX_FINDINGS };
        let (lapses, mut unused_stamp) = (watches.lapses(Asker::Carried(blank.asker)), blank.stamp);
        for way in findings.chunk_by(|(one, ..), (other, ..)| one == other) {
            let Some(to) = way[0].0.as_ref().or(subscribed.as_ref()) else { continue };
            let mut subscriber = subscriber.take_if(|_| way[0].0.is_none());
            let first_stamp = if subscriber.is_some() { unused_stamp } else { blank.stamp };
            for (lot, stamp) in way.chunks(most).zip(first_stamp..) {
                let findings =
                    Vec::from_iter(lot.iter().map(|(_, key, finding)| (*key, finding.clone())));
                let has_loss = findings.iter().any(|(_, finding)| *finding == Finding::Lost);
                let quiet_since =
                    subscriber.as_mut().map(|subscriber| subscriber.vouch(stamp, lapses, has_loss));
                statements.push((
                    to.clone(),
                    Statement { stamp, quiet_since, findings, ..blank.clone() },
                ));
                unused_stamp = unused_stamp.max(stamp + 1);
            }
            subscriber.into_iter().for_each(|subscriber| subscriber.lapses = lapses);
        }
    }
}

impl Subscriber {
    /// Returns the `quiet_since` of a statement.
    fn vouch(&mut self, stamp: u64, lapses: u64, has_loss: bool) -> u64 {
        let quiet_since = if lapses == self.lapses { self.quiet_since } else { stamp };
        self.quiet_since = if has_loss { stamp } else { quiet_since };
        quiet_since
    }
}

impl Batch {
    fn due_at(&self) -> Moment {
        if self.askers.is_empty() { Moment::NEVER } else { self.next_at }
    }

    fn take(&mut self, gap: Duration, now: Moment) -> BTreeMap<u64, Findings> {
        if now < self.due_at() {
            return BTreeMap::new();
        }
        self.next_at = now + gap;
        std::mem::take(&mut self.askers)
    }
}
