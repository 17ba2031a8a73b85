//! What no honest node sends. Each costs the attacker its link and its identity.

use bitcoin::BlockHash;
use bitcoin::consensus::serialize;
use bitcoin::hashes::Hash;
use ferro_chain::SignedHeader;
use ferro_wire::blocks::{BlockMessage, BlockResponse};
use ferro_wire::gossip::{GossipMessage, Package};
use ferro_wire::{LinkId, MAX_MESSAGE_BYTES, Message};
use rand::Rng;

use super::Move;
use super::intruder::{Hands, Tactic, Use};

/// Payments that would be welcome if their signatures were right.
pub(super) struct Signatures;

impl Tactic for Signatures {
    fn strike(&mut self, hands: &mut Hands) {
        let forgery = [hands.payment(0).bad_signature().build()];
        hands.links(Use::Attack).into_iter().for_each(|link| hands.push(link, &forgery));
    }
}

/// Frames that are empty, random, too long, cut short or damaged, and answers to no question.
pub(super) struct Garbage;

impl Tactic for Garbage {
    fn strike(&mut self, hands: &mut Hands) {
        for link in hands.links(Use::Attack) {
            let package = Package::from_iter([hands.payment(0).bad_signature().build()]);
            let message: Message = match hands.rng.random_range(0..3) {
                0 => GossipMessage::Push(vec![package]).into(),
                1 => GossipMessage::Deliver(vec![package]).into(),
                _ => BlockMessage::Response(BlockResponse::Transactions(package.to_vec())).into(),
            };
            let (mut bytes, rng) = (Vec::new(), &mut hands.rng);
            message.encode(&mut bytes);
            let at = rng.random_range(0..bytes.len());
            match rng.random_range(0..6) {
                0 => bytes.clear(),
                1 => rng.fill(&mut bytes[..]),
                2 => bytes.resize(MAX_MESSAGE_BYTES + 1, 0),
                3 => bytes.truncate(at),
                4 => bytes[at] = 0xff,
                _ => {}
            }
            hands.tally.note("frames_sent", 1);
            hands.tally.note("bytes_sent", bytes.len() as u64);
            hands.moves.push_back(Move::Raw(link, bytes));
        }
    }
}

/// Headers with good proof of work that no builder signed: on the node's own tip, or at the end of
/// a longer chain that does not exist.
#[derive(Default)]
pub(super) struct ForgedBlocks {
    tip: Option<SignedHeader>,
}

impl Tactic for ForgedBlocks {
    fn strike(&mut self, hands: &mut Hands) {
        let Some(tip) = &self.tip else { return };
        for link in hands.links(Use::Attack) {
            let is_far_ahead: bool = hands.rng.random();
            let mut header = *tip.header();
            header.time += 1;
            header.prev_blockhash = match is_far_ahead {
                true => BlockHash::from_byte_array(hands.rng.random()),
                false => tip.hash(),
            };
            while header.validate_pow(header.target()).is_err() {
                header.nonce = hands.rng.random();
            }
            // The builder and the signature are those of the real tip.
            let mut bytes = tip.encode();
            bytes[..80].copy_from_slice(&serialize(&header));
            let header = Box::new(SignedHeader::decode(&bytes));
            hands.tally.note(if is_far_ahead { "chains_claimed" } else { "blocks_forged" }, 1);
            hands.send(link, BlockMessage::Tip { header, pruned_height: 0, is_caught_up: true });
        }
    }

    fn intercept(&mut self, _: LinkId, message: Message, _: &mut Hands) -> Option<Message> {
        if let Message::Block(BlockMessage::Tip { header, .. }) = &message {
            self.tip = Some((**header).clone());
        }
        Some(message)
    }
}
