//! Couriers whose offers cost a builder far more to refuse than they cost to send.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{Script, Tx};
use ferro_wire::courier::CourierMessage;
use ferro_wire::{Contact, LinkId, Message, Moment};
use rand::Rng;

use super::Brief;
use super::intruder::{Hands, Tactic, Use, least_script};

/// As many P2WPKH inputs as fit in a transaction.
pub(super) const MOST_INPUTS: usize = 1_400;
/// The most clusters that one package may conflict with.
const CLUSTERS: usize = 100;
/// A block may confirm a bait, so the funding has outputs for this many.
const BAITS: usize = 24;
/// A run of blocks gets one new bait in this time, and not one each.
pub(super) const REPLANT_GAP: Duration = Duration::from_secs(4);

/// Every link offers the same transaction of 1,400 inputs twice over, which pays nothing. They do
/// it in volleys, so that all the offers are there before a builder has noticed that it is busy.
#[derive(Default)]
pub(super) struct DoorSignatures {
    offer: Option<Arc<[Tx]>>,
    unanswered: BTreeSet<LinkId>,
    next_volley: Moment,
}

impl DoorSignatures {
    const VOLLEY_GAP: Duration = Duration::from_secs(2);
}

impl Tactic for DoorSignatures {
    fn links(&self, brief: &Brief) -> Vec<(Contact, Use)> {
        brief.crowd_at(&brief.targets, Use::Courier)
    }

    fn strike(&mut self, hands: &mut Hands) {
        if hands.now < self.next_volley {
            return;
        }
        self.next_volley = hands.now + Self::VOLLEY_GAP;
        let offer = self.offer.get_or_insert_with(|| {
            let coins = hands.coins(MOST_INPUTS);
            vec![hands.spend(coins).build(); 2].into()
        });
        self.unanswered.retain(|link| hands.is_open(*link));
        for link in hands.links(Use::Courier) {
            if self.unanswered.insert(link) {
                hands.tally.note("signatures_offered", 2 * MOST_INPUTS as u64);
                hands.hand_in(link, offer.clone());
            }
        }
    }

    fn intercept(&mut self, link: LinkId, message: Message, hands: &mut Hands) -> Option<Message> {
        if is_receipt(&message, hands) {
            self.unanswered.remove(&link);
        }
        Some(message)
    }
}

/// Plants a bait of 100 full clusters. Each offer then holds over a hundred copies of a transaction
/// that pays nothing and conflicts with them all, so that each needs a long search for its quote.
#[derive(Default)]
pub(super) struct DoorQuotes {
    funding: Option<Tx>,
    offer: Option<Arc<[Tx]>>,
    /// How many baits there have been, and the blocks that had come before the last.
    baits: usize,
    planted_after_blocks: Option<u64>,
    next_planting: Moment,
    unanswered: BTreeMap<LinkId, usize>,
}

/// What must be confirmed before an attack on quotes can start, for the attacker whose coins begin
/// at `first_coin`. Its outputs need no signatures, so a spend of a hundred is small.
pub fn funding(first_coin: u32) -> Tx {
    let outputs = TxBuilder::new([Utxo::genesis(first_coin)]).outputs(CLUSTERS * BAITS);
    let outputs = outputs.script(Script::anchor());
    let fee_sat = 100 * u64::from(outputs.vsize());
    outputs.fee_sat(fee_sat).ecdsa().build()
}

impl DoorQuotes {
    const OFFERS_AT_ONCE: usize = 2;
    const OFFER_BYTES: usize = 520_000;

    fn plant(&mut self, funding: &Tx, links: &[LinkId], hands: &mut Hands) {
        let first = self.baits % BAITS * CLUSTERS;
        self.baits += 1;
        let contested: Vec<_> =
            (first..first + CLUSTERS).map(|vout| Utxo::of(funding, vout as u32)).collect();
        for (nth, coin) in contested.iter().enumerate() {
            let cluster = cluster(coin.clone(), nth == 0, hands);
            links.iter().for_each(|link| hands.push(*link, &cluster));
        }
        let part = TxBuilder::new(contested).script(Script::anchor()).build();
        self.offer = Some(vec![part.clone(); Self::OFFER_BYTES / part.size() as usize].into());
    }

    fn top_up(&mut self, link: LinkId, hands: &mut Hands) {
        let Some(offer) = &self.offer else { return };
        let unanswered = self.unanswered.entry(link).or_default();
        while *unanswered < Self::OFFERS_AT_ONCE {
            *unanswered += 1;
            hands.tally.note("quotes_asked_for", offer.len() as u64);
            hands.hand_in(link, offer.clone());
        }
    }
}

impl Tactic for DoorQuotes {
    /// The bait goes by gossip, to the victims and to a node that can pass it on to them.
    fn links(&self, brief: &Brief) -> Vec<(Contact, Use)> {
        let planters = brief.targets.iter().chain(brief.witnesses.first());
        let planters = planters.map(|node| (*node, Use::Attack));
        planters.chain(brief.crowd_at(&brief.targets, Use::Courier)).collect()
    }

    fn strike(&mut self, hands: &mut Hands) {
        let planters = hands.links(Use::Attack);
        if planters.is_empty() {
            return;
        }
        let funding = self.funding.get_or_insert_with(|| {
            let funding = funding(hands.coin().outpoint.vout);
            hands.tally.note("staked_sat", 100 * u64::from(funding.vsize()));
            planters.iter().for_each(|link| hands.push(*link, std::slice::from_ref(&funding)));
            funding
        });
        let is_funded = hands.brief.is_funded || hands.blocks_seen > 0;
        let is_stale = self.planted_after_blocks != Some(hands.blocks_seen);
        if is_funded && is_stale && hands.now >= self.next_planting {
            self.planted_after_blocks = Some(hands.blocks_seen);
            self.next_planting = hands.now + REPLANT_GAP;
            let funding = funding.clone();
            self.plant(&funding, &planters, hands);
        }
        self.unanswered.retain(|link, _| hands.is_open(*link));
        hands.links(Use::Courier).into_iter().for_each(|link| self.top_up(link, hands));
    }

    fn intercept(&mut self, link: LinkId, message: Message, hands: &mut Hands) -> Option<Message> {
        if is_receipt(&message, hands) {
            self.unanswered.entry(link).and_modify(|count| *count = count.saturating_sub(1));
        }
        Some(message)
    }
}

/// A root and 63 children that are chunks of their own. The first child also spends `contested`.
/// If it `is_dear`, the feerate diagram decides the quote, which makes the search for it long.
fn cluster(contested: Utxo, is_dear: bool, hands: &mut Hands) -> Vec<Tx> {
    let rate = hands.sat_per_vbyte();
    let coin = hands.coin();
    let root = hands.spend([coin]).outputs(63).script(Script::anchor());
    let mut staked_sat = 1_900 * rate;
    let mut txs = vec![root.fee_sat(staked_sat).build()];
    for vout in 0..63 {
        let mut inputs = vec![Utxo::of(&txs[0], vout)];
        inputs.extend((vout == 0).then(|| contested.clone()));
        let fee_sat = match (vout, is_dear) {
            (0, true) => 20_000,
            (0, false) => 110 * rate,
            _ => hands.rng.random_range(65 * rate..128 * rate),
        };
        staked_sat += fee_sat;
        txs.push(TxBuilder::new(inputs).script(least_script()).fee_sat(fee_sat).build());
    }
    hands.tally.note("staked_sat", staked_sat);
    txs
}

fn is_receipt(message: &Message, hands: &mut Hands) -> bool {
    let is_receipt = matches!(message, Message::Courier(CourierMessage::Receipt(..)));
    hands.tally.note("receipts", is_receipt.into());
    is_receipt
}
