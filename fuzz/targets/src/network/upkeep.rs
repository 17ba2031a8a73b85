//! The messages about heartbeats, pleas, checks and summaries, as the fuzzer says them.

use std::sync::Arc;

use ferro_chain::{BuilderKey, Plea, Tx};
use ferro_linearize::{Band, FeeRate};
use ferro_wire::Message;
use ferro_wire::blocks::BlockMessage;
use ferro_wire::courier::{
    BuildersTip, Checked, CourierMessage, ParcelId, Priority, Question, Report, Summary,
};
use ferro_wire::gossip::GossipMessage;
use ferro_wire::heartbeat::{BuilderStatus, Heartbeat, HeartbeatMessage, Nonce, Proof};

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
                2 => self.senders_message(choices).into(),
                _ => self.builders_message(choices).into(),
            };
            self.inject(end, &message, choices);
        }
    }

    /// Answers one of them.
    pub(super) fn answer_upkeep(&self, said: &Message, choices: &mut Choices) -> Option<Message> {
        Some(match said {
            Message::Courier(CourierMessage::Check(_)) => checked(choices).into(),
            Message::Courier(CourierMessage::Listen | CourierMessage::WantArrivals(true)) => {
                self.summary(choices).into()
            }
            Message::Heartbeat(HeartbeatMessage::Ask(nonce, _)) => {
                self.heartbeat_for(*nonce, choices).into()
            }
            _ => return None,
        })
    }

    fn any_time(&self, choices: &mut Choices) -> u64 {
        let base_ms = if choices.flag() { self.clock.unix_ms } else { 0 };
        base_ms.wrapping_add(choices.number())
    }

    fn neighbours_message(&mut self, choices: &mut Choices) -> Message {
        match choices.below(6) {
            4 => BlockMessage::Held(choices.byte().into()..choices.number() as u32).into(),
            5 => BlockMessage::Plea(Box::new(self.plea(choices))).into(),
            0 => GossipMessage::Behind.into(),
            1 => GossipMessage::Shortlist(self.offers(choices)).into(),
            2 => {
                let (txs, length) = (self.wallet.package(choices), choices.below(193));
                let rival = txs.into_iter().cycle().take(length).collect();
                match self.wallet.old(choices).pop() {
                    Some(loser) => GossipMessage::Rival { loser, rival }.into(),
                    None => GossipMessage::Behind.into(),
                }
            }
            _ => self.heartbeat_message(choices).into(),
        }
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
            is_ready: choices.below(4) < 3,
            tip: BuildersTip { hash, height: choices.number() as u32 },
            report: Report { floor, next_block, backlog },
            fellows: choices.number().into(),
        };
        let mut heartbeat = Heartbeat::new(&self.puppets_key(), choices.number(), status, root);
        heartbeat.builder ^= u16::from(choices.byte() / 240);
        Arc::new(heartbeat)
    }

    fn puppets_key(&self) -> BuilderKey {
        let params = self.hosts[0].node.chain().params();
        BuilderKey::new(&secret(PUPPET_BUILDER), params).expect("a builder")
    }

    fn plea(&self, choices: &mut Choices) -> Plea {
        let base = choices.pick(&self.blocks).expect("there is genesis").hash();
        let mut plea = Plea::new(&self.puppets_key(), base, self.any_time(choices));
        plea.builder ^= u16::from(choices.byte() / 64);
        plea
    }

    fn senders_message(&self, choices: &mut Choices) -> CourierMessage {
        let question =
            |choices: &mut Choices| Question::new(parcel(choices), &self.wallet.old(choices));
        match choices.below(7) {
            0 | 1 => CourierMessage::WantArrivals(choices.flag()),
            2 => CourierMessage::Listen,
            _ => CourierMessage::Check(choices.list(17, question).into_iter().flatten().collect()),
        }
    }

    fn builders_message(&self, choices: &mut Choices) -> CourierMessage {
        match choices.below(6) {
            5 => CourierMessage::NoRoom,
            0 => checked(choices),
            _ => self.summary(choices),
        }
    }

    fn summary(&self, choices: &mut Choices) -> CourierMessage {
        let start = |hash: &[u8]| u64::from_le_bytes(*hash.first_chunk().expect("32 bytes"));
        let digest = |tx: &Tx| start(tx.wtxid().as_ref());
        let arrived = Vec::from_iter(self.wallet.old(choices).iter().map(digest));
        let prefix = |tx: &Tx| start(tx.txid().as_ref()) as u32;
        let mut left = Vec::from_iter(self.wallet.old(choices).iter().map(prefix));
        if choices.byte() == u8::MAX {
            // Too many to list.
            left.extend(0..20_000);
        }
        CourierMessage::Summary(Summary::new(&arrived, left, choices.number()).into())
    }
}

fn checked(choices: &mut Choices) -> CourierMessage {
    CourierMessage::Checked(Checked { held: choices.number() as u16, lapses: choices.number() })
}

fn parcel(choices: &mut Choices) -> ParcelId {
    ParcelId { priority: Priority(choices.number() as u32), serial: choices.number() }
}
