//! The messages about heartbeats, snapshots, checks and carriers, as the fuzzer says them.

use std::sync::Arc;

use ferro_chain::BuilderKey;
use ferro_linearize::{Band, FeeRate};
use ferro_pool::{Reason, Refusal};
use ferro_wire::Message;
use ferro_wire::blocks::{BlockMessage, Preview};
use ferro_wire::carry::{
    Body, CarryMessage, Finding, Key, MAX_HOPS, Request, Statement, digest_of,
};
use ferro_wire::courier::{
    BuildersTip, Checked, CourierMessage, Offers, ParcelId, Priority, Question, Report,
};
use ferro_wire::gossip::GossipMessage;
use ferro_wire::heartbeat::{BuilderStatus, Heartbeat, HeartbeatMessage, Nonce, Proof};
use ferro_wire::snapshot::SnapshotMessage;

use super::World;
use super::host::{PUPPET_BUILDER, secret};
use crate::choices::Choices;

impl World {
    /// Says a few of them unasked, on any link.
    pub(super) fn speak_upkeep(&mut self, choices: &mut Choices) {
        let Some(end) = self.pick_link(choices, |_| true) else { return };
        let family = choices.below(4);
        for _ in 0..=choices.below(4) {
            let message = match family {
                0 => self.heartbeat_message(choices).into(),
                1 => self.neighbours_message(choices),
                2 => self.senders_message(choices),
                _ => self.builders_message(choices),
            };
            self.inject(end, &message, choices);
        }
    }

    /// Answers one of them.
    pub(super) fn answer_upkeep(&self, said: &Message, choices: &mut Choices) -> Option<Message> {
        Some(match said {
            Message::Courier(CourierMessage::Check(_)) => checked(choices).into(),
            Message::Courier(CourierMessage::Batch(offers) | CourierMessage::Herd(offers)) => {
                let held = choices.list(12, |choices| offers[choices.below(offers.len())].0);
                CourierMessage::Held(held).into()
            }
            Message::Carry(CarryMessage::Request(request)) => {
                self.statement_for(request, choices).into()
            }
            Message::Carry(CarryMessage::Payments(number, _)) => {
                CarryMessage::Taken(*number, choices.number()).into()
            }
            Message::Heartbeat(HeartbeatMessage::Ask(nonce, _)) => {
                self.heartbeat_for(*nonce, choices).into()
            }
            _ => return None,
        })
    }

    fn neighbours_message(&mut self, choices: &mut Choices) -> Message {
        match choices.below(8) {
            6 | 7 => self.early_block_message(choices).into(),
            4 => SnapshotMessage::WantOffer(choices.number() as u32).into(),
            5 => SnapshotMessage::WantPiece([choices.byte(); 32]).into(),
            0 => GossipMessage::Undone { tip: 0 }.into(),
            1 => {
                GossipMessage::Announce { again: true, is_fed: false, offers: self.offers(choices) }
                    .into()
            }
            2 => self.request(choices).into(),
            _ => self.heartbeat_message(choices).into(),
        }
    }

    /// What is said of a block before it is whole. The ids of a preview may be false.
    fn early_block_message(&self, choices: &mut Choices) -> BlockMessage {
        let block = choices.pick(&self.blocks).expect("there is genesis");
        let mut ids = Preview::ids_of(block).to_vec();
        match choices.below(3) {
            0 => {
                return BlockMessage::Pages(
                    block.hash(),
                    choices.list(4, |choices| choices.number() as u16),
                );
            }
            1 => ids.reverse(),
            _ => {}
        }
        let price = ferro_linearize::FeeRate::new(choices.byte().into(), 1);
        BlockMessage::Preview(Preview::sign(block, &ids, price, &self.puppets_key()).into())
    }

    pub(super) fn heartbeat_message(&self, choices: &mut Choices) -> HeartbeatMessage {
        match choices.below(3) {
            0 => HeartbeatMessage::Ask(Nonce([choices.byte(); 16]), choices.number().into()),
            1 => HeartbeatMessage::Beat(self.heartbeat(Nonce::default(), choices)),
            _ => self.heartbeat_for(Nonce([choices.byte(); 16]), choices),
        }
    }

    fn heartbeat_for(&self, nonce: Nonce, choices: &mut Choices) -> HeartbeatMessage {
        let proof = Proof { nonce, path: choices.list(3, |choices| Nonce([choices.byte(); 16])) };
        HeartbeatMessage::Answer(self.heartbeat(proof.root(), choices), proof)
    }

    /// The third builder signs anything at all, and now and then names another as the signer.
    fn heartbeat(&self, root: Nonce, choices: &mut Choices) -> Arc<Heartbeat> {
        let mut feerate = || {
            FeeRate::new((choices.number() >> 1).cast_signed(), (choices.number() as u32).max(1))
        };
        let (floor, next_block) = (feerate(), feerate());
        let backlog = std::array::from_fn(|_| Band::from_number(choices.number() as u16));
        let hash = choices.pick(&self.blocks).expect("there is genesis").hash();
        let status = BuilderStatus {
            refilled: ferro_wire::heartbeat::Refilled::Wholly,
            is_ready: choices.below(4) < 3,
            tip: BuildersTip { hash, height: choices.number() as u32 },
            report: Report { floor, next_block, backlog },
            builder_peers: choices.number().into(),
            snapshot: None,
            listeners: choices.number() as u32,
            is_behind: choices.flag(),
            is_congested: false,
        };
        let status = BuilderStatus { is_congested: status.listeners % 2 == 1, ..status };
        let mut heartbeat = Heartbeat::new(&self.puppets_key(), choices.number(), status, root);
        heartbeat.builder ^= u16::from(choices.byte() / 240);
        Arc::new(heartbeat)
    }

    pub(super) fn puppets_key(&self) -> BuilderKey {
        let params = self.hosts[0].node.chain().params();
        BuilderKey::new(&secret(PUPPET_BUILDER), params).expect("a builder")
    }

    fn senders_message(&mut self, choices: &mut Choices) -> Message {
        match choices.below(7) {
            0..=2 => self.request(choices).into(),
            6 => CourierMessage::Batch(self.batch(choices)).into(),
            _ => CourierMessage::Check(self.questions(choices)).into(),
        }
    }

    fn builders_message(&mut self, choices: &mut Choices) -> Message {
        match choices.below(12) {
            0 | 6 => checked(choices).into(),
            11 => CarryMessage::Herd(self.batch(choices)).into(),
            10 if choices.flag() => {
                CarryMessage::Payments(choices.number(), self.batch(choices)).into()
            }
            _ => {
                let request = self.request(choices);
                self.statement_for(&request, choices).into()
            }
        }
    }

    fn batch(&mut self, choices: &mut Choices) -> Offers {
        choices.list(8, |choices| (parcel(choices), self.wallet.package(choices).into()))
    }

    fn questions(&self, choices: &mut Choices) -> Vec<Question> {
        let question =
            |choices: &mut Choices| Question::new(parcel(choices), &self.wallet.old(choices));
        choices.list(17, question).into_iter().flatten().collect()
    }

    fn request(&mut self, choices: &mut Choices) -> Request {
        let txs = self.wallet.package(choices);
        let body = match choices.flag() || txs.is_empty() {
            true => Body::Questions(self.questions(choices).into()),
            false => Body::Parcel(parcel(choices), txs.into_iter().collect()),
        };
        let request = Request {
            path: choices.list(MAX_HOPS + 1, |choices| choices.byte().into()).into(),
            wanted: choices.byte().into(),
            is_urgent: choices.flag(),
            is_wide: choices.flag(),
            subscribes: choices.flag(),
            asker: choices.byte().into(),
            turn: choices.byte(),
            rank: choices.byte(),
            wants_summary: false,
            body,
        };
        Request { wants_summary: request.turn % 2 == 1, ..request }
    }

    /// The third builder signs any finding.
    fn statement_for(&self, request: &Request, choices: &mut Choices) -> CarryMessage {
        let (keys, digest) = match &request.body {
            Body::Parcel(id, txs) => (vec![Key::of(*id, txs)], digest_of(txs)),
            Body::Questions(questions) => (questions.iter().map(Key::asked_by).collect(), 0),
        };
        let finding = |key| match choices.below(5) {
            0 => (key, Finding::Holding),
            1 => (key, Finding::Lacking),
            2 => (key, Finding::Lost),
            3 => (key, Finding::Hint),
            _ => {
                let plain = Refusal::new(Reason::InsufficientFee, String::new());
                let shortfall_sat = Some(choices.number().max(1));
                (key, Finding::Refused(digest, Box::new(Refusal { shortfall_sat, ..plain })))
            }
        };
        let (findings, key) = (keys.into_iter().map(finding).collect(), self.puppets_key());
        let mut statement = Statement::new(key.index(), choices.number(), request.asker, findings);
        statement.quiet_since = choices.flag().then(|| choices.number().min(statement.stamp));
        statement.signature = key.sign_bytes(&Statement::signed_bytes(statement.root()));
        CarryMessage::Reply(request.path.clone(), Arc::new(statement))
    }
}

fn checked(choices: &mut Choices) -> CourierMessage {
    CourierMessage::Checked(Checked { held: choices.number() as u16, lapses: choices.number() })
}

fn parcel(choices: &mut Choices) -> ParcelId {
    ParcelId { priority: Priority(choices.number() as u32), serial: choices.number() }
}
