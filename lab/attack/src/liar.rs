//! What a lying carrier sends back in place of the builders' receipts.

use std::collections::BTreeMap;
use std::sync::Arc;

use bitcoin::Witness;
use bitcoin::consensus::serialize;
use ferro_chain::{BuilderKey, Tx};
use ferro_wire::carry::{Body, CarryMessage, Finding, Key, Request, Statement};
use ferro_wire::heartbeat::HeartbeatMessage;
use ferro_wire::{Message, Moment};

use super::{Brief, Tally};

pub(super) struct Liar {
    accomplice: Option<BuilderKey>,
    /// Each builder's latest stamp, and when it came.
    stamps: BTreeMap<u16, (u64, Moment)>,
    /// Each builder's latest statement that has come back this way.
    recorded: BTreeMap<u16, Arc<Statement>>,
}

impl Liar {
    pub(super) fn new(brief: &Brief) -> Self {
        let key = |secret| BuilderKey::new(&secret, &brief.settings.params);
        let (stamps, recorded) = Default::default();
        Self { accomplice: brief.accomplice_secret.and_then(key), stamps, recorded }
    }

    pub(super) fn overhear(&mut self, message: &Message, now: Moment) {
        match message {
            Message::Heartbeat(
                HeartbeatMessage::Answer(beat, _) | HeartbeatMessage::Beat(beat),
            ) => {
                self.stamps.insert(beat.builder, (beat.stamp, now));
            }
            Message::Carry(CarryMessage::Reply(_, statement)) => {
                self.recorded.insert(statement.builder, statement.clone());
            }
            _ => {}
        }
    }

    /// Says that every builder holds all that is asked about. Only the accomplice's signature is good. The others
    /// are taken from recorded statements, which are also played again as they were.
    pub(super) fn answer(&self, request: &Request, now: Moment, tally: &mut Tally) -> Vec<Message> {
        let keys = match &request.body {
            Body::Parcel(id, txs) => vec![Key::of(*id, txs)],
            Body::Questions(questions) => questions.iter().map(Key::asked_by).collect(),
        };
        let mut statements = Vec::from_iter(self.recorded.values().cloned());
        tally.note("receipts_replayed", statements.len() as u64);
        for (&builder, &(stamp, heard_at)) in &self.stamps {
            let recorded = self.recorded.get(&builder);
            let stamp = stamp + (now - heard_at).as_millis() as u64;
            let findings = keys.iter().map(|key| (*key, Finding::Holding)).collect();
            let mut statement = Statement {
                quiet_since: Some(0),
                is_urgent: true,
                siblings: recorded.map(|old| old.siblings.clone()).unwrap_or_default(),
                signature: recorded.map_or([0; 64], |old| old.signature),
                ..Statement::new(builder, stamp, request.asker, findings)
            };
            // A node may stop listening at the first forgery, so the good signature goes first.
            if let Some(key) = self.accomplice.as_ref().filter(|key| key.index() == builder) {
                statement.signature = key.sign_bytes(&Statement::signed_bytes(statement.root()));
                tally.note("receipts_signed_falsely", 1);
                statements.insert(0, statement.into());
            } else {
                tally.note("receipts_forged", 1);
                statements.push(statement.into());
            }
        }
        let reply =
            |statement| Message::Carry(CarryMessage::Reply(request.path.clone(), statement));
        statements.into_iter().map(reply).collect()
    }
}

/// A copy with the same txid and size, and wrong signatures. A builder signs its refusal under the true parcel's key.
pub(super) fn spoiled(tx: &Tx) -> Tx {
    let mut copy = tx.to_bitcoin();
    for input in &mut copy.input {
        let mut items = input.witness.to_vec();
        if let Some(byte) = items.first_mut().and_then(|signature| signature.get_mut(10)) {
            *byte = !*byte;
        }
        input.witness = Witness::from_slice(&items);
    }
    Tx::decode(&serialize(&copy)).expect("only witnesses have changed")
}
