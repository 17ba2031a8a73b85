//! Ladders that meet, and the highest rung that each has had a reason to show.

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{ChainView, Tx, Txid};
use ferro_node::{Event, EventKind};
use rand::Rng;
use rand::rngs::SmallRng;

pub const TOP: usize = 7;
/// A ladder is on its top rung from this many blocks before its deadline.
pub const LAST_BLOCKS: u32 = 2;
/// The outputs of a root that are left for bystanders.
const SPARE_OUTPUTS: u32 = 2;
pub const BYSTANDER_SAT: u64 = 200;
pub const CLAIM_SAT: u64 = 300;

/// What keeps a pool from holding all of a crowd.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Meeting {
    Coin,
    Version3,
    Cluster,
}

/// A cheat or a commitment, and the ladders that spend from it.
pub struct Crowd {
    pub meeting: Meeting,
    pub root: Tx,
    /// Whether the network has been shown the root.
    pub is_out: bool,
    pub ladders: Vec<Ladder>,
    /// Small payments from the root that have yet to be sent. Any first rung pays for them all.
    pub bystanders: Vec<Tx>,
    /// The bystanders and rivals that have been sent, with their fees.
    pub sent: Vec<(Tx, u64)>,
}

pub struct Ladder {
    /// Its own transaction between the root and the rungs.
    pub claim: Option<Tx>,
    pub rungs: Vec<Tx>,
    /// A rival of a rung's size, with no fee yet.
    pub rival: TxBuilder,
    /// How many blocks old the root must be.
    pub delay: u32,
    first_sat: u64,
    /// Present once it is saved or armed.
    pub deadline: Option<Deadline>,
    pub allowed: usize,
    /// The highest rung that an event has named.
    pub told: usize,
}

#[derive(Clone, Copy, Debug)]
pub enum Deadline {
    Height(u32),
    /// It is armed.
    AfterRoot(u32),
}

impl Crowd {
    pub fn new(rng: &mut SmallRng) -> Self {
        let meeting = [Meeting::Coin, Meeting::Version3, Meeting::Cluster][rng.random_range(0..3)];
        let (count, version) = match meeting {
            Meeting::Coin => (rng.random_range(2..=3), rng.random_range(2..=3)),
            Meeting::Version3 => (rng.random_range(2..=4), 3),
            Meeting::Cluster => (rng.random_range(4..=6), 2),
        };
        let root = TxBuilder::new([Utxo::genesis(0)]).version(version).fee_sat(20_000);
        let root = root.outputs((count + SPARE_OUTPUTS) as usize).build();
        let spend = |vout| TxBuilder::new([Utxo::of(&root, vout)]).version(version);
        let ladder = |index: u32| {
            let has_claim = meeting == Meeting::Cluster && rng.random_ratio(1, 3);
            let claim = has_claim.then(|| spend(index).fee_sat(CLAIM_SAT).build());
            let delay = if has_claim { 0 } else { [0, 0, 0, 1, 3][rng.random_range(0..5)] };
            let child = |fee_coin| match &claim {
                Some(claim) => TxBuilder::new([Utxo::of(claim, 0)]),
                None if meeting == Meeting::Coin => {
                    TxBuilder::new([Utxo::of(&root, 0), Utxo::genesis(fee_coin)]).version(version)
                }
                None => spend(index),
            };
            let [own, rival] = [1, 2].map(|it| child(2 * index + it));
            let (own, first_sat) = (own.sequence(delay), [2_000, 3_000][rng.random_range(0..2)]);
            let rungs = (0..=TOP).map(|rung| own.clone().fee_sat(first_sat << rung).build());
            Ladder {
                claim,
                rungs: rungs.collect(),
                rival,
                delay,
                first_sat,
                deadline: None,
                allowed: 0,
                told: 0,
            }
        };
        let ladders = (0..count).map(ladder).collect();
        let spare = count..count + SPARE_OUTPUTS;
        let bystanders = spare.map(|vout| spend(vout).fee_sat(BYSTANDER_SAT).build()).collect();
        Self { meeting, root, is_out: false, ladders, bystanders, sent: Vec::new() }
    }

    /// Whether the next block could hold a rung of this ladder, given the root.
    pub fn is_open(&self, ladder: &Ladder, chain: &impl ChainView) -> bool {
        match chain.confirmed_height(&self.root.txid()) {
            None => ladder.delay == 0,
            Some(height) => {
                height + ladder.delay <= chain.tip().height + 1 && ladder.has_its_coins(chain)
            }
        }
    }

    /// Whether a rival or another ladder has confirmed in its place.
    pub fn has_lost(&self, ladder: &Ladder, chain: &impl ChainView) -> bool {
        let is_confirmed = |tx: &Tx| chain.confirmed_height(&tx.txid()).is_some();
        is_confirmed(&self.root)
            && !ladder.has_its_coins(chain)
            && !ladder.rungs.iter().any(is_confirmed)
    }

    /// Whether its node owes the builders this ladder now.
    pub fn is_due(&self, ladder: &Ladder, chain: &impl ChainView) -> bool {
        self.is_out && ladder.deadline.is_some() && self.is_open(ladder, chain)
    }

    /// Whether one of its ladders can keep another out.
    pub fn is_contended(&self, chain: &impl ChainView) -> bool {
        self.meeting == Meeting::Coin || chain.confirmed_height(&self.root.txid()).is_none()
    }

    pub fn is_pressing(&self, ladder: &Ladder, chain: &impl ChainView) -> bool {
        let height = match ladder.deadline {
            Some(Deadline::Height(height)) => Some(height),
            Some(Deadline::AfterRoot(blocks)) => {
                chain.confirmed_height(&self.root.txid()).map(|height| height + blocks)
            }
            None => None,
        };
        height.is_some_and(|height| chain.tip().height + LAST_BLOCKS >= height)
    }

    /// Takes an event, and describes it if it bears on a rung.
    pub fn note(&mut self, event: &Event) -> Option<String> {
        let (at, rung) = event.txids.iter().find_map(|txid| self.place_of(txid))?;
        self.ladders[at].told = self.ladders[at].told.max(rung);
        match &event.kind {
            EventKind::Climbed { .. } => Some(format!("{at} climbs to {rung}")),
            EventKind::BuilderRefused(_, refusal) => {
                let conflicts =
                    Vec::from_iter(refusal.conflicts.iter().map(|it| self.place_of(it)));
                Some(format!("{at} on {rung} is refused, {} {conflicts:?}", refusal.reason))
            }
            _ => None,
        }
    }

    fn place_of(&self, txid: &Txid) -> Option<(usize, usize)> {
        let rung_of = |ladder: &Ladder| ladder.rungs.iter().position(|rung| rung.txid() == *txid);
        self.ladders.iter().enumerate().find_map(|(at, ladder)| Some((at, rung_of(ladder)?)))
    }

    /// Gives each ladder the allowance that `rung` names, if that is higher.
    pub fn allow(&mut self, rung: impl Fn(&Self, &Ladder) -> Option<usize>) {
        for at in 0..self.ladders.len() {
            let rung = rung(self, &self.ladders[at]).unwrap_or(0).min(TOP);
            self.ladders[at].allowed = self.ladders[at].allowed.max(rung);
        }
    }
}

impl Ladder {
    pub fn fee_sat(&self, rung: usize) -> u64 {
        self.first_sat << rung
    }

    fn has_its_coins(&self, chain: &impl ChainView) -> bool {
        let is_funded = |tx: &Tx| tx.outpoints().all(|coin| chain.coin(&coin).is_some());
        self.claim.iter().chain(&self.rungs[..1]).any(is_funded)
    }

    /// Its cheapest rung that replaces a transaction of the same size with this fee.
    pub fn rung_to_replace(&self, fee_sat: u64) -> Option<usize> {
        (0..=TOP).find(|rung| self.fee_sat(*rung) >= fee_sat + u64::from(self.rungs[0].size()))
    }
}
