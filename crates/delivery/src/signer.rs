//! A builder signs its answers to carried parcels, many with one signature.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::BuilderKey;
use ferro_relay::Outbox;
use ferro_relay::heartbeats::Tree;
use ferro_wire::carry::{CarryMessage, Finding, Key, MAX_FINDINGS, Path, Statement};
use ferro_wire::{LinkId, Moment};

/// The least time between signatures for what somebody will act on: a package's fate, a quote or a loss.
const URGENT_GAP: Duration = Duration::from_millis(20);
/// The same for all else. A busy node checks every signature of every builder.
const PATIENT_GAP: Duration = Duration::from_millis(200);
/// So many of the longest refusals fit a message.
const MAX_REFUSALS: usize = 96;

/// The way back to whoever has asked.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Address {
    pub link: LinkId,
    pub path: Path,
}

/// The findings that wait for a signature. Each was charged to the account of a link, which bounds them.
#[derive(Debug)]
pub(crate) struct Signer {
    key: BuilderKey,
    epoch: u64,
    /// An asker's findings all go together, so that they keep their order.
    urgent: Batch,
    patient: Batch,
    pub signatures: u64,
}

#[derive(Debug, Default)]
struct Batch {
    findings: BTreeMap<Address, Vec<(Key, Finding)>>,
    next_at: Moment,
}

impl Signer {
    /// `epoch` is that of the builder's heartbeats.
    pub fn new(key: BuilderKey, epoch: u64) -> Self {
        Self { key, epoch, urgent: Batch::default(), patient: Batch::default(), signatures: 0 }
    }

    pub fn add(
        &mut self,
        to: Address,
        findings: impl IntoIterator<Item = (Key, Finding)>,
        is_urgent: bool,
    ) {
        if is_urgent || self.urgent.findings.contains_key(&to) {
            let earlier = self.patient.findings.remove(&to).unwrap_or_default();
            self.urgent.findings.entry(to).or_insert(earlier).extend(findings);
        } else {
            self.patient.findings.entry(to).or_default().extend(findings);
        }
    }

    pub fn poll_timeout(&self) -> Moment {
        self.urgent.due_at().min(self.patient.due_at())
    }

    pub fn handle_timeout(&mut self, outbox: &mut Outbox, now: Moment) {
        if now < self.poll_timeout() {
            return;
        }
        let (builder, stamp) = (self.key.index(), self.epoch + now.as_micros() / 1_000);
        let due = [self.urgent.take(URGENT_GAP, now), self.patient.take(PATIENT_GAP, now)];
        let mut statements = Vec::new();
        for (to, findings) in due.into_iter().flatten() {
            let refusals =
                findings.iter().filter(|(_, found)| matches!(found, Finding::Refused(..)));
            let most = if refusals.count() > MAX_REFUSALS { MAX_REFUSALS } else { MAX_FINDINGS };
            // Of statements with one stamp the first counts, so the latest findings go first.
            for findings in findings.rchunks(most).map(<[_]>::to_vec) {
                let (siblings, signature) = (Vec::new(), [0; 64]);
                statements.push((
                    to.clone(),
                    Statement { builder, stamp, findings, siblings, signature },
                ));
            }
        }
        if statements.is_empty() {
            return;
        }
        let tree = Tree::new(statements.iter().map(|(_, statement)| statement.leaf()).collect());
        let signature = self.key.sign_bytes(&Statement::signed_bytes(tree.root()));
        self.signatures += 1;
        for (leaf, (to, statement)) in statements.into_iter().enumerate() {
            let signed = Statement { siblings: tree.path(leaf).collect(), signature, ..statement };
            outbox.send(to.link, CarryMessage::Reply(to.path, Arc::new(signed)));
        }
    }
}

impl Batch {
    fn due_at(&self) -> Moment {
        if self.findings.is_empty() { Moment::NEVER } else { self.next_at }
    }

    fn take(&mut self, gap: Duration, now: Moment) -> BTreeMap<Address, Vec<(Key, Finding)>> {
        if now < self.due_at() {
            return BTreeMap::new();
        }
        self.next_at = now + gap;
        std::mem::take(&mut self.findings)
    }
}
