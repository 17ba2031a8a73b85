//! The calls that change what is saved, and what the model makes of their replies.

use std::time::Duration;

use ferro_chain::Tx;
use ferro_node::{
    Call, CallId, Import, LadderSubmission, LadderVerdict, Reply, Routing, SavedReply, Submission,
};
use ferro_pool::{Accepted, MemberOutcome, Refusal};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::history::History;
use super::ledger::Move;
use super::record::{Cause, Presence, Record};

/// How long `sendrawtransaction` remembers what it refused for its fee.
const PAIRING: Duration = Duration::from_secs(600);
/// A router may lack this many of the latest records.
const MAX_LAG: u64 = 4;

/// A call that has had no reply yet.
pub struct Request {
    pub record: Record,
    /// The transaction, if the call is `sendrawtransaction`.
    pub payment: Option<Tx>,
}

/// A record as `listpackages` gave it, and as the model had it then.
pub struct Backup {
    pub bytes: Vec<u8>,
    pub record: Record,
    /// How many blocks the node had connected by then.
    pub blocks: usize,
}

impl History {
    pub fn submit(&mut self, txs: Vec<Tx>, is_payment: bool) {
        let members = [self.paired_parents(&txs), txs.clone()].concat();
        let payment = is_payment.then(|| txs[0].clone());
        let record = Record::package(members.clone(), is_payment && members.len() == 1);
        let call = Call::Submit(Submission { txs, max_feerate: None, by_courier: !is_payment });
        self.save(call, record, payment);
    }

    pub fn submit_ladder(&mut self, parents: Vec<Tx>, children: Vec<Tx>) {
        let blocks = if self.rng.random() { self.rng.random_range(1..10) } else { 1_000 };
        let deadline_height = self.ledger.height() + blocks;
        // One that only some rungs need is their ancestor, and no member.
        let mut paired = self.paired_parents(&[&parents[..], &children].concat());
        for child in &children {
            let own = self.paired_parents(&[&parents[..], std::slice::from_ref(child)].concat());
            paired.retain(|tx| own.contains(tx));
        }
        let record =
            Record::ladder(&[paired, parents.clone()].concat(), &children, deadline_height);
        let call = Call::Ladder(LadderSubmission {
            parents,
            children,
            deadline_height,
            rung_is_goal: true,
        });
        self.save(call, record, None);
    }

    pub fn abandon(&mut self, tx: &Tx) {
        self.save(Call::Abandon(tx.txid()), Record::abandonment(tx), None);
    }

    /// Imports something that the node listed earlier, however stale it is by now.
    pub fn import(&mut self) {
        let Some(backup) = self.backups.choose(&mut self.rng) else { return };
        let import = Import::decode(&backup.bytes).expect("the node listed it");
        let mut record = backup.record.as_imported();
        if let Some(climb) = &mut record.climb {
            climb.allowed = climb.allowed.saturating_add(self.blocks_connected - backup.blocks);
        }
        record.follow(&Move::default(), &self.catalog, &self.ledger);
        self.send(Call::Import(Box::new(import)), Request { record, payment: None });
    }

    /// The unconfirmed ancestors of `txs` that `sendrawtransaction` has lately refused for fee.
    fn paired_parents(&self, txs: &[Tx]) -> Vec<Tx> {
        let (mut family, mut next) = (txs.to_vec(), 0);
        while let Some(tx) = family.get(next).cloned() {
            for (parent, at) in
                tx.outpoints().flat_map(|coin| self.refused_payments.get(&coin.txid))
            {
                let is_new = family.iter().all(|tx| tx.txid() != parent.txid());
                if is_new && self.rig.now - *at <= PAIRING && !self.ledger.is_confirmed(parent) {
                    family.push(parent.clone());
                }
            }
            next += 1;
        }
        family.split_off(txs.len())
    }

    fn save(&mut self, mut call: Call, mut record: Record, payment: Option<Tx>) {
        record.follow(&Move::default(), &self.catalog, &self.ledger);
        let valid = record.members().filter(|tx| self.catalog.has_valid_witness(tx));
        let unconfirmed = record.rungs.iter().flat_map(|rung| &rung.unconfirmed);
        record.on_disk = valid.chain(unconfirmed).map(Tx::txid).collect();
        if self.setup.is_routed {
            let after = self.node().committed().saturating_sub(self.rng.random_range(0..MAX_LAG));
            record.may_be_void = after < self.node().committed();
            call = Call::Routed(Routing { after, is_parked: false }, Box::new(call));
        }
        self.send(call, Request { record, payment });
    }

    fn send(&mut self, call: Call, mut request: Request) {
        request.record.note_foreign(self.node().pool().all_txs().iter());
        let record = &request.record;
        if !record.is_abandonment {
            // A ladder's own rungs are not foreign to it, but are to any other that has them too.
            let txs = record.rungs.iter().flat_map(|rung| &rung.unconfirmed);
            let pending = self.unanswered.values_mut().map(|call| &mut call.record);
            let others = self
                .records
                .all
                .iter_mut()
                .chain(pending)
                .filter(|other| other.name != record.name);
            others.for_each(|other| other.note_foreign(txs.clone()));
        }
        self.span.calls += 1;
        let id = self.call(call);
        self.tell(|history| {
            let how = if record.is_import { "import " } else { "" };
            format!("  call {}: {how}{}", id.0 % 1000, record.describe(&history.catalog))
        });
        self.unanswered.insert(id, request);
        self.observe();
    }

    pub fn call(&mut self, call: Call) -> CallId {
        let copy = self.setup.has_twin.then(|| repeat_of(&call));
        if let Call::Import(import) = &call {
            self.audit.note_import(import, self.rig.node(self.setup.subject()).chain());
        }
        let id = self.rig.call(self.setup.subject(), call);
        self.sent.extend(copy.map(|copy| (id, copy)));
        id
    }

    /// `reply` is `None` if a crash came first.
    pub fn take_reply(&mut self, id: CallId, request: Request, reply: Option<Reply>) {
        self.tell(|_| format!("    reply {}: {}", id.0 % 1000, summary(reply.as_ref())));
        let Request { mut record, payment } = request;
        let verdict = reply.as_ref().and_then(verdict);
        // This is error -27.
        let is_confirmed =
            |accepted: &Accepted| accepted.members[0].standing == MemberOutcome::Confirmed;
        let is_saved = verdict.is_some_and(|verdict| {
            verdict.as_ref().is_ok_and(|accepted| payment.is_none() || !is_confirmed(accepted))
        });
        if let (Some(tx), Some(Err(refusal))) = (payment, verdict)
            && refusal.reason.is_fee()
        {
            self.refused_payments.insert(tx.txid(), (tx, self.rig.now));
        }
        if !record.is_import {
            record.timestamp =
                (self.records.latest_timestamp() + 1).max(self.rig.clock().unix_ms * 1_000);
        }
        if let Some(reply) = &reply {
            self.span.violation =
                self.span.violation.take().or(self.check_reply(&record, reply).err());
        }
        record.presence = match &reply {
            None => Presence::Unknown,
            Some(Reply::Saved(SavedReply::Undecided))
                if (record.is_abandonment || record.is_import) && !self.armings.rows.is_empty() =>
            {
                Presence::Unknown
            }
            Some(Reply::Saved(SavedReply::InDoubt(_))) => Presence::InDoubt,
            Some(
                Reply::Saved(SavedReply::Imported(_)) | Reply::Saved(SavedReply::Abandoned(Ok(()))),
            ) => record.presence,
            _ if is_saved => Presence::Saved,
            _ => Presence::gone(Cause::NeverSaved),
        };
        if let Some(climb) = &mut record.climb {
            match reply {
                Some(Reply::Saved(SavedReply::Ladder(Ok(LadderVerdict {
                    rung,
                    verdict: Ok(_),
                })))) => climb.highest = climb.highest.max(rung),
                None | Some(Reply::Saved(SavedReply::InDoubt(_))) => climb.is_start_unknown = true,
                _ => {}
            }
        }
        record.was_buried |= record.is_buried(self.ledger.height(), self.setup.keep_blocks);
        record.owed_event = is_saved.then_some("saved");
        if !record.is_gone() {
            self.note_call_for_rows(&mut record);
            self.records.leftovers.note_tip(&record, &self.catalog, &self.ledger);
        }
        match record.is_abandonment {
            true => self.records.abandon(record),
            false => self.add_wish(record),
        }
    }
}

/// The verdict on a package or on a ladder's first rung, if the reply is one.
pub fn verdict(reply: &Reply) -> Option<&Result<Accepted, Refusal>> {
    match reply {
        Reply::Saved(SavedReply::Judged(verdict))
        | Reply::Saved(SavedReply::Ladder(Ok(LadderVerdict { verdict, .. }))) => Some(verdict),
        _ => None,
    }
}

pub fn is_success(reply: &Reply) -> bool {
    let Reply::Saved(saved) = reply else { return false };
    matches!(
        saved,
        SavedReply::Watching(Ok(_)) | SavedReply::Abandoned(Ok(())) | SavedReply::Imported(_)
    ) || verdict(reply).is_some_and(Result::is_ok)
}

/// The same call of a wallet once more.
pub fn repeat_of(call: &Call) -> Call {
    match call {
        Call::Submit(package) => Call::Submit(package.clone()),
        Call::Ladder(ladder) => Call::Ladder(ladder.clone()),
        Call::Abandon(txid) => Call::Abandon(*txid),
        Call::Arm(arming) => Call::Arm(arming.clone()),
        Call::Watch(change) => Call::Watch(change.clone()),
        other => unreachable!("no wallet makes {other:?}"),
    }
}

fn summary(reply: Option<&Reply>) -> String {
    match (reply, reply.and_then(verdict)) {
        (_, Some(Err(refusal))) => refusal.reason.to_string(),
        (Some(Reply::Saved(SavedReply::Ladder(Ok(LadderVerdict { rung, .. })))), _) => {
            format!("rung {rung}")
        }
        (_, Some(Ok(_))) => "saved".into(),
        (Some(Reply::Saved(SavedReply::Ladder(Err(error)))), _) => error.to_string(),
        (Some(other), _) => format!("{other:?}"),
        (None, _) => "none".into(),
    }
}
