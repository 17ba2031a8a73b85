//! Who pays, through which node, and which of their earlier outputs they can spend.

use std::collections::{HashMap, VecDeque};

use ferro_chain::Txid;
use rand::Rng;
use rand::seq::SliceRandom;
use rand_distr::Zipf;

use super::scripts::Funds;
use super::shapes::PackageDraft;

const WALLETS: usize = 10_000;
/// A quarter of the entry nodes, and at most this many, are kept quiet.
const MAX_QUIET_NODES: usize = 32;
/// Outputs remembered, unconfirmed and confirmed each: with scarce blocks most never confirm.
const MAX_OUTPUTS: usize = 250_000;

/// The change output of a submission's last transaction.
#[derive(Clone, Debug)]
pub(super) struct Change {
    pub(super) wallet: usize,
    pub(super) funds: Funds,
    /// At most how large its cluster is. Only this output is ever spent, so it grows in a line.
    pub(super) cluster_txs: usize,
    pub(super) cluster_vbytes: u32,
}

/// A wallet's last acknowledged submission, and how to bump it if it was a single transaction.
#[derive(Clone, Debug)]
struct Latest {
    txid: Txid,
    draft: Option<Box<PackageDraft>>,
}

/// Wallets of Zipf popularity, each at home on a node of Zipf popularity.
///
/// The least popular nodes are *quiet*: their wallets make single payments only, so that a rescue
/// there finds no courier link open.
#[derive(Debug)]
pub(super) struct Wallets {
    busy_nodes: Vec<usize>,
    quiet_nodes: Vec<usize>,
    homes: Vec<usize>,
    latest: Vec<Option<Latest>>,
    /// Never iterated, so its order cannot leak into a run.
    unconfirmed: HashMap<Txid, Change>,
    unconfirmed_by_age: VecDeque<Txid>,
    confirmed: VecDeque<Change>,
}

impl Wallets {
    pub(super) fn new(entry_nodes: &[usize], rng: &mut impl Rng) -> Self {
        let mut nodes = entry_nodes.to_vec();
        nodes.shuffle(rng);
        let homes = (0..WALLETS).map(|_| nodes[zipf(rng, nodes.len())]).collect();
        let quiet_nodes = nodes.split_off(nodes.len() - (nodes.len() / 4).min(MAX_QUIET_NODES));
        Self {
            busy_nodes: nodes,
            quiet_nodes,
            homes,
            latest: vec![None; WALLETS],
            unconfirmed: HashMap::new(),
            unconfirmed_by_age: VecDeque::new(),
            confirmed: VecDeque::new(),
        }
    }

    pub(super) fn quiet_nodes(&self) -> &[usize] {
        &self.quiet_nodes
    }

    pub(super) fn home(&self, wallet: usize) -> usize {
        self.homes[wallet]
    }

    pub(super) fn draw_busy_node(&self, rng: &mut impl Rng) -> usize {
        self.busy_nodes[zipf(rng, self.busy_nodes.len())]
    }

    /// Draws a wallet that may send what is due.
    pub(super) fn draw(&self, rng: &mut impl Rng, for_package: bool) -> usize {
        loop {
            let wallet = zipf(rng, WALLETS);
            if self.may_send(wallet, for_package) {
                return wallet;
            }
        }
    }

    /// Takes a random confirmed output, whoever owns it.
    pub(super) fn take_confirmed(&mut self, rng: &mut impl Rng, package: bool) -> Option<Change> {
        let index = rng.random_range(0..self.confirmed.len().max(1));
        let owner = self.confirmed.get(index)?.wallet;
        self.may_send(owner, package).then(|| self.confirmed.swap_remove_back(index))?
    }

    /// Takes the wallet's latest change, if it is unconfirmed and its cluster has room to spare.
    pub(super) fn take_unconfirmed(&mut self, wallet: usize) -> Option<Change> {
        let txid = self.latest[wallet].take()?.txid;
        let change = self.unconfirmed.get(&txid)?;
        let has_room = change.cluster_txs < 50 && change.cluster_vbytes < 50_000;
        has_room.then(|| self.unconfirmed.remove(&txid))?
    }

    /// Takes the wallet's latest payment to bump it. Either version may confirm, so the outputs
    /// of neither are spent afterwards.
    pub(super) fn take_bumpable(&mut self, wallet: usize) -> Option<(Txid, PackageDraft)> {
        let Latest { txid, draft } = self.latest[wallet].take()?;
        let draft = draft?;
        self.unconfirmed.remove(&txid).map(|_| (txid, *draft))
    }

    pub(super) fn handle_acknowledged(&mut self, change: Change, draft: Option<PackageDraft>) {
        let txid = change.funds.utxo.outpoint.txid;
        self.latest[change.wallet] = Some(Latest { txid, draft: draft.map(Box::new) });
        self.unconfirmed.insert(txid, change);
        self.unconfirmed_by_age.push_back(txid);
        if self.unconfirmed_by_age.len() > MAX_OUTPUTS
            && let Some(oldest) = self.unconfirmed_by_age.pop_front()
        {
            self.unconfirmed.remove(&oldest);
        }
    }

    pub(super) fn handle_confirmed(&mut self, txid: &Txid) {
        if let Some(change) = self.unconfirmed.remove(txid) {
            self.confirmed.push_front(change);
            self.confirmed.truncate(MAX_OUTPUTS);
        }
    }

    fn may_send(&self, wallet: usize, package: bool) -> bool {
        !package || !self.quiet_nodes.contains(&self.homes[wallet])
    }
}

/// A rank below `count`, with rank `r` drawn in proportion to `1 / (r + 1)`.
fn zipf(rng: &mut impl Rng, count: usize) -> usize {
    let ranks = Zipf::new(count as f64, 1.0).expect("there is something to draw from");
    (rng.sample::<f64, _>(ranks) as usize).min(count) - 1
}
