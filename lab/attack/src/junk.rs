//! Crowds that spend what is set aside for rescues: a carrier's credit, and a builder's lane.

use std::collections::BTreeMap;
use std::sync::Arc;

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_wire::carry::{Body, MAX_ASKED};
use ferro_wire::courier::Question;
use ferro_wire::{Contact, LinkId};
use rand::Rng;

use super::Brief;
use super::doors::MOST_INPUTS;
use super::intruder::{Hands, Tactic, Use};

/// A close that is pooled, and a child that falls just short of replacing it.
struct Bait {
    parent: Tx,
    child: TxBuilder,
    fee_sat: u64,
    after_blocks: u64,
}

impl Bait {
    fn new(hands: &mut Hands) -> Self {
        let [funding, change] = [(); 2].map(|()| hands.coin());
        let parent = hands.spend([funding]).version(3).build();
        let child = hands.spend([Utxo::of(&parent, 0), change]).version(3);
        let fee_sat = 2 * hands.fee_sat(&child);
        hands.tally.note("staked_sat", fee_sat);
        Self { parent, child, fee_sat, after_blocks: hands.blocks_seen }
    }

    /// The package itself, and its rival.
    fn versions(&self) -> [Arc<[Tx]>; 2] {
        let child = |more_sat| self.child.clone().fee_sat(self.fee_sat + more_sat).build();
        [0, 1].map(|more_sat| [self.parent.clone(), child(more_sat)].into())
    }
}

/// Many links to each of a wallet's carriers, each within what a carrier sends for any neighbour. They ask it to carry
/// a pooled package under new salts, valid ones that every builder refuses, and questions.
#[derive(Default)]
pub(super) struct CarrierJunk {
    parcels: Vec<Arc<[Tx]>>,
    after_blocks: u64,
}

impl CarrierJunk {
    /// Those of the parcel that pays nothing.
    const INPUTS: usize = 8;
}

impl Tactic for CarrierJunk {
    fn links(&self, brief: &Brief) -> Vec<(Contact, Use)> {
        brief.crowd_at(brief.next_hops(), Use::Attack)
    }

    fn strike(&mut self, hands: &mut Hands) {
        let links = hands.links(Use::Attack);
        if self.parcels.is_empty() || self.after_blocks < hands.blocks_seen {
            let coins = hands.coins(Self::INPUTS);
            self.parcels = Bait::new(hands).versions().into();
            self.parcels.push([hands.spend(coins).build()].into());
            self.after_blocks = hands.blocks_seen;
            return links.into_iter().for_each(|link| hands.carry(link, &self.parcels[0]));
        }
        let question = |_| Question::new(hands.new_parcel_id(), &self.parcels[0]);
        let questions = Arc::from_iter((0..MAX_ASKED / 2).filter_map(question));
        for link in links {
            let body = match self.parcels.get(hands.rng.random_range(0..=self.parcels.len())) {
                Some(txs) => Body::Parcel(hands.new_parcel_id(), txs.clone()),
                None => Body::Questions(questions.clone()),
            };
            let is_urgent = hands.rng.random_ratio(3, 4);
            hands.tally.note("junk_requests", 1);
            hands.request(link, body, is_urgent);
        }
    }
}

/// Each link opens a builder's lane for rescues, and keeps its good name there with a bump that pays. In between it
/// offers bumps that do not. Now and then one gives up its identity for a dear package with 1,400 wrong signatures.
#[derive(Default)]
pub(super) struct LaneFlood {
    /// With each, the rival that falls short.
    baits: BTreeMap<LinkId, (Bait, Arc<[Tx]>)>,
    forgery: Option<TxBuilder>,
}

impl LaneFlood {
    const OFFERS_PER_STRIKE: usize = 8;
    const STRIKES_PER_BUMP: u32 = 20;
    const BUMP_SAT: u64 = 1_000;
}

impl Tactic for LaneFlood {
    fn links(&self, brief: &Brief) -> Vec<(Contact, Use)> {
        brief.crowd_at(&brief.targets, Use::Rescue)
    }

    fn strike(&mut self, hands: &mut Hands) {
        self.baits.retain(|link, (bait, _)| {
            hands.is_open(*link) && bait.after_blocks == hands.blocks_seen
        });
        let links = hands.links(Use::Rescue);
        for &link in &links {
            let is_due = !self.baits.contains_key(&link)
                || hands.rng.random_ratio(1, Self::STRIKES_PER_BUMP);
            let (bait, rival) =
                self.baits.entry(link).or_insert_with(|| (Bait::new(hands), Arc::default()));
            if is_due {
                bait.fee_sat += Self::BUMP_SAT;
                hands.tally.note("staked_sat", Self::BUMP_SAT);
                let [bump, short] = bait.versions();
                *rival = short;
                hands.hand_in(link, bump);
            }
            hands.tally.note("offers_in_the_lane", Self::OFFERS_PER_STRIKE as u64);
            (0..Self::OFFERS_PER_STRIKE).for_each(|_| hands.hand_in(link, rival.clone()));
        }
        // A forger loses its link, so it is always the newest, and the others keep their names.
        let most_are_up = 8 * links.len() > 7 * hands.brief.links_each * hands.brief.targets.len();
        if let Some(&link) = links.last().filter(|_| most_are_up) {
            let forgery = self
                .forgery
                .get_or_insert_with(|| TxBuilder::new(hands.coins(MOST_INPUTS)).bad_signature());
            let fee_sat = hands.rng.random_range(20_000_000..40_000_000);
            hands.hand_in(link, [forgery.clone().fee_sat(fee_sat).build()].into());
        }
    }
}
