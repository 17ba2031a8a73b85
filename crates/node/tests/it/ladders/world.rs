//! Some builders, of which the last may lie, and one relay with a wallet's ladder.

use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{ChainView, Script, Tx};
use ferro_node::{
    BlockCall, Call, LadderSubmission, Listed, Listing, Query, Reply, SavedReply, Settings,
};

use crate::rig::{Liar, Rig, network};

/// What each rung pays more than the one below it.
const RUNG_SAT: u64 = 2_000;
pub const BLOCK_VBYTES: u64 = 100_000;

pub struct World {
    pub rig: Rig,
    /// The last host, which is a relay.
    pub wallet: usize,
    pub parent: Tx,
    pub rungs: Vec<Tx>,
    /// The next genesis coin that nobody has spent.
    next_coin: u32,
}

impl World {
    pub fn new(builders: usize, rungs: usize, seed: u64) -> Self {
        Self::on(network(builders, 1, BLOCK_VBYTES, true), rungs, seed)
    }

    /// The last of `hosts` is the relay.
    pub fn on(hosts: Vec<Settings>, rungs: usize, seed: u64) -> Self {
        let wallet = hosts.len() - 1;
        let builders = hosts[0].params.builders.len();
        let mut rig = Rig::new(hosts, seed);
        rig.liar = Some(Liar::new(builders - 1));
        let parent = TxBuilder::new([Utxo::genesis(0)]).version(3).anchor().build();
        let child = TxBuilder::new([Utxo::anchor_of(&parent), Utxo::genesis(1)]).version(3);
        let rung = |index| child.clone().fee_sat((index as u64 + 1) * RUNG_SAT).build();
        let rungs = (0..rungs).map(rung).collect();
        let mut world = Self { rig, wallet, parent, rungs, next_coin: 2 };
        world.run_s(15);
        world
    }

    /// Gives the rungs real signatures, which only a job can verify.
    pub fn sign_rungs(&mut self) {
        let child = TxBuilder::new([Utxo::anchor_of(&self.parent), Utxo::genesis(1)]).version(3);
        let rung = |index| child.clone().fee_sat((index as u64 + 1) * RUNG_SAT).ecdsa().build();
        self.rungs = (0..self.rungs.len()).map(rung).collect();
    }

    pub fn height(&self) -> u32 {
        self.rig.node(0).chain().tip().height
    }

    pub fn liar(&mut self) -> &mut Liar {
        self.rig.liar.as_mut().expect("there is one")
    }

    pub fn run_s(&mut self, seconds: u64) {
        self.run_ms(1_000 * seconds);
    }

    pub fn run_ms(&mut self, ms: u64) {
        let end = self.rig.now + Duration::from_millis(ms);
        while self.rig.turn(end).is_some() {}
    }

    pub fn submit(&mut self, deadline_height: u32) {
        let (parents, children) = (vec![self.parent.clone()], self.rungs.clone());
        let ladder = LadderSubmission { parents, children, deadline_height, rung_is_goal: false };
        self.rig.call(self.wallet, Call::Ladder(ladder));
        self.run_ms(0);
    }

    /// The first builder makes a block without the ladder. One that `is_dear` is full, at a feerate
    /// above every rung's.
    pub fn pass_over(&mut self, is_dear: bool) {
        self.pass_over_at(0, is_dear);
    }

    pub fn pass_over_at(&mut self, builder: usize, is_dear: bool) {
        let filler = TxBuilder::new([Utxo::genesis(self.next_coin)]).fee_sat(99_000_000);
        let txs = Vec::from_iter(is_dear.then(|| filler.pad(97_000).build()));
        self.next_coin += 1;
        self.mine_at(builder, Some(txs));
    }

    /// A builder makes a block of these transactions, or else of its template.
    pub fn mine_at(&mut self, builder: usize, txs: Option<Vec<Tx>>) {
        let call = BlockCall::Generate { payout: Script::faucet(), txs, submit: true };
        self.rig.call(builder, Call::Block(call));
        self.run_ms(0);
    }

    /// A stranger gives these hosts some packages, and their gossip of them is lost.
    pub fn pool_only_at(&mut self, hosts: &[usize], packages: &[Vec<Tx>]) {
        self.rig.carries_gossip = false;
        hosts.iter().for_each(|host| self.rig.push_as_stranger(*host, packages));
        self.run_s(5);
        self.rig.carries_gossip = true;
    }

    pub fn set_wallet_linked(&mut self, is_linked: bool) {
        self.rig.call(self.wallet, Call::SetNetworkActive(is_linked));
        self.run_ms(0);
    }

    /// The ladder as the relay lists it. Listing gives it no look.
    pub fn listed(&self) -> Listed {
        let mut listing = Listing::new(Query::default(), 1);
        while !self.rig.node(self.wallet).list_saved(&mut listing).expect("the disk works") {}
        listing.into_page().pop().expect("the ladder is saved")
    }

    /// The first rung that a host's pool would take.
    pub fn cheapest_at(&mut self, host: usize) -> Option<usize> {
        self.rungs.iter().position(|rung| {
            let test =
                Call::Test { txs: vec![self.parent.clone(), rung.clone()], max_feerate: None };
            matches!(self.rig.ask(host, test), Reply::Saved(SavedReply::Judged(Ok(_))))
        })
    }

    /// The rung in a host's pool.
    pub fn rung_at(&self, host: usize) -> Option<usize> {
        self.rungs.iter().position(|rung| self.rig.node(host).pool().contains(&rung.txid()))
    }
}
