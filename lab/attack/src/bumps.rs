//! Replacement loops: one coin, spent again and again.

use std::collections::{BTreeMap, VecDeque};
use std::mem::replace;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{COIN_SAT, Tx};
use ferro_wire::gossip::{GossipMessage, Salt, ShortId};
use ferro_wire::{Contact, LinkId, Message, Moment};

use super::Brief;
use super::intruder::{Hands, Tactic, Use};

/// The versions that are recognized when a witness offers them.
const REMEMBERED_VERSIONS: usize = 32_768;

/// What each version pays beyond the last.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Price {
    /// One satoshi for each of its bytes.
    Least,
    /// One satoshi.
    TooLittle,
    /// As `Least`, but each peer gets a version of its own, and none can replace the others.
    Tied,
}

pub(super) struct Bumps {
    price: Price,
    /// The coin of this loop, and what its next version pays.
    current: Option<(Utxo, u64)>,
    /// A new block may have confirmed the loop, so another begins.
    blocks_seen: u64,
    /// Recent versions by prefix, with when each was made; and the same, oldest first.
    made: BTreeMap<u32, (Tx, Moment)>,
    order: VecDeque<(Moment, u32)>,
    witnesses: BTreeMap<LinkId, Witness>,
}

/// A link on which we only listen.
struct Witness {
    salt: Salt,
    /// When the best version that it has offered was made.
    up_to: Moment,
}

impl Bumps {
    pub(super) fn new(price: Price) -> Self {
        Self {
            price,
            current: None,
            blocks_seen: 0,
            made: BTreeMap::new(),
            order: VecDeque::new(),
            witnesses: BTreeMap::new(),
        }
    }

    fn remember(&mut self, version: &Tx, hands: &mut Hands) {
        hands.tally.note("versions_made", 1);
        let prefix = Salt(0).short_id(version).prefix;
        self.made.insert(prefix, (version.clone(), hands.now));
        self.order.push_back((hands.now, prefix));
        if self.order.len() > REMEMBERED_VERSIONS {
            self.order.pop_front().and_then(|(_, oldest)| self.made.remove(&oldest));
        }
    }

    /// Counts an offer if it is of a version. The lag is the longest that any version has waited
    /// until this witness offered it or a better one.
    fn overhear(&mut self, link: LinkId, id: ShortId, hands: &mut Hands) {
        let Some(witness) = self.witnesses.get_mut(&link) else { return };
        let Some((version, made)) = self.made.get(&id.prefix) else { return };
        if witness.salt.short_id(version) != id {
            return;
        }
        hands.tally.note("versions_overheard", 1);
        let oldest_unheard = self.order.partition_point(|(made, _)| *made <= witness.up_to);
        if let Some((since, _)) = self.order.get(oldest_unheard).filter(|_| *made > witness.up_to) {
            hands.tally.note("longest_lag_ms", (hands.now - *since).as_millis() as u64);
            witness.up_to = *made;
        }
    }
}

impl Tactic for Bumps {
    fn links(&self, brief: &Brief) -> Vec<(Contact, Use)> {
        let targets = brief.targets.iter().map(|target| (*target, Use::Attack));
        targets.chain(brief.witnesses.iter().map(|witness| (*witness, Use::Listen))).collect()
    }

    fn strike(&mut self, hands: &mut Hands) {
        let is_same_tip = replace(&mut self.blocks_seen, hands.blocks_seen) == hands.blocks_seen;
        let current = self.current.take().filter(|(_, fee)| is_same_tip && *fee < COIN_SAT / 2);
        let (coin, fee_sat) = current.unwrap_or_else(|| {
            hands.tally.note("loops", 1);
            let coin = hands.coin();
            let fee_sat = hands.fee_sat(&TxBuilder::new([coin.clone()]));
            hands.tally.note("staked_sat", fee_sat);
            (coin, fee_sat)
        });
        let payment = hands.spend([coin.clone()]).fee_sat(fee_sat);
        let mut version = payment.build();
        self.remember(&version, hands);
        for (nth, link) in (0..).zip(hands.links(Use::Attack)) {
            if self.price == Price::Tied && nth > 0 {
                version = payment.clone().sequence(0x8000_0000 + nth).build();
                self.remember(&version, hands);
            }
            hands.carry(link, std::slice::from_ref(&version));
        }
        // The next real signature may be a byte longer than this one.
        let bytes = version.size() + u32::from(hands.brief.signs_with_ecdsa);
        let step_sat = if self.price == Price::TooLittle { 1 } else { bytes.into() };
        hands.tally.note("staked_sat", step_sat);
        self.current = Some((coin, fee_sat + step_sat));
    }

    fn intercept(&mut self, link: LinkId, message: Message, hands: &mut Hands) -> Option<Message> {
        match &message {
            Message::Gossip(GossipMessage::Open(salt)) => {
                let listening = hands.links(Use::Listen);
                self.witnesses.retain(|link, _| listening.contains(link));
                if listening.contains(&link) {
                    hands.tally.note("witnesses", 1);
                    self.witnesses.insert(link, Witness { salt: *salt, up_to: hands.now });
                    let sat_per_kvb = hands.brief.sat_per_vbyte * 1000;
                    hands.send(link, GossipMessage::Floor { sat_per_kvb });
                }
            }
            Message::Gossip(GossipMessage::Announce { offers, .. }) => {
                offers.iter().for_each(|offer| self.overhear(link, offer.id, hands));
            }
            _ => {}
        }
        Some(message)
    }
}
