//! Where a scenario is played: six nodes, full blocks, and an account of who paid what.

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::time::Duration;

pub(super) use ferro_actors::channel::BID_RATE;
use ferro_actors::channel::{Channel, padded, paying};
use ferro_actors::{Actor, Refusal, until, within};
use ferro_chain::hashing::sha256;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{COIN_SAT, OutPoint, Tx, Txid};
use ferro_launcher::{Override, ScratchNetwork};
use ferro_measure::Block;
use ferro_workload::FIRST_ATTACKER_COIN;
use serde::de::IgnoredAny;
use tokio::task::JoinSet;

use super::intruder::Intruder;
use super::{Displacement, Outcome, StoryError};

/// Feerates, in sat/vB. Other people fill every block at the going rate, so an attacker who pays
/// just under it never confirms, and a wallet that pays a little over it normally does.
const GOING_RATE: u64 = 20;
pub(super) const SLOW_RATE: u64 = GOING_RATE - 1;

const BUILDERS: usize = 2;
pub(super) const BLOCK_VBYTES: u32 = 200_000;
pub(super) const POOL_VBYTES: u32 = 1_000_000;
pub(super) const DEADLINE_BLOCKS: u32 = 6;
/// How long a builder waits for the rescue before each block: twelve seconds in all.
pub(super) const BLOCK_PATIENCE: Duration = Duration::from_secs(2);

/// Other people's backlog, as sizes, feerates and counts: two blocks of large payments, and small
/// ones for the gaps into which something cheap could otherwise slip.
const BACKLOG: [(u32, u64, usize); 2] = [(5_000, GOING_RATE + 1, 80), (110, GOING_RATE, 100)];

/// A network on which one scenario is being played.
pub(super) struct Stage {
    /// Whether the scenario's defence is on, for those defences that are the wallet's own doing.
    pub(super) defended: bool,
    pub(super) builder: Actor,
    pub(super) attacker: Actor,
    pub(super) wallet: Actor,
    everyone: Vec<Actor>,
    intruders: JoinSet<()>,
    network: ScratchNetwork,
    next_coin: u32,
    backlog: [HashSet<Txid>; 2],
    /// What has to confirm: one transaction out of each list.
    claims: Vec<Vec<Txid>>,
    values_sat: HashMap<OutPoint, u64>,
    wallet_txs: HashMap<Txid, Tx>,
    wallet_fees_sat: HashMap<Txid, u64>,
    attacker_fees_sat: HashMap<Txid, u64>,
    height: u32,
    pub(super) outcome: Outcome,
}

impl Stage {
    /// Two builders, two bystanders, the attacker's node and the wallet's, with the backlog pooled.
    pub(super) async fn set(
        program: &Path,
        defended: bool,
        overrides: Vec<Override>,
    ) -> Result<Self, StoryError> {
        let options = ferro_launcher::Options {
            nodes: 6,
            builders: BUILDERS,
            block_interval_s: 0,
            block_vbytes: BLOCK_VBYTES.into(),
            pool_vbytes: Some(POOL_VBYTES.into()),
            builder_pool_vbytes: Some(POOL_VBYTES.into()),
            outbound: 2,
            overrides,
            ..ferro_launcher::Options::default()
        };
        let network = ScratchNetwork::start(program, options).await?;
        let everyone = network.nodes().iter().map(Actor::new).collect::<Result<Vec<_>, _>>()?;
        let mut stage = Self {
            defended,
            builder: everyone[0].clone(),
            attacker: everyone[4].clone(),
            wallet: everyone[5].clone(),
            everyone,
            intruders: JoinSet::new(),
            network,
            next_coin: 0,
            backlog: Default::default(),
            claims: Vec::new(),
            values_sat: HashMap::new(),
            wallet_txs: HashMap::new(),
            wallet_fees_sat: HashMap::new(),
            attacker_fees_sat: HashMap::new(),
            height: 0,
            outcome: Outcome::default(),
        };
        stage.refill_backlog().await?;
        let backlog: Vec<Txid> = stage.backlog.iter().flatten().copied().collect();
        stage.spread(&backlog).await?;
        Ok(stage)
    }

    /// A fresh coin of an honest party, or one that both parties can spend.
    pub(super) fn coin(&mut self) -> Utxo {
        self.next_coin += 1;
        Utxo::genesis(self.next_coin)
    }

    pub(super) fn attacker_coin(&mut self) -> Utxo {
        self.next_coin += 1;
        Utxo::genesis(FIRST_ATTACKER_COIN + self.next_coin)
    }

    /// A channel, whose close is added to what an uncontested day would cost.
    pub(super) fn channel(&mut self, version: u32) -> Channel {
        let channel = Channel::new(version, self.coin(), self.coin());
        self.outcome.uncontested_sat += channel.usual_fee_sat();
        channel
    }

    /// The attacker submits a package that must be accepted, and it spreads.
    pub(super) async fn attack(&mut self, txs: &[Tx]) -> Result<(), StoryError> {
        self.try_attack(txs)
            .await?
            .map_or(Ok(()), |refusal| Err(StoryError::Refused(refusal.reason)))
    }

    /// The attacker submits a package, which spreads unless it is refused.
    pub(super) async fn try_attack(&mut self, txs: &[Tx]) -> Result<Option<Refusal>, StoryError> {
        self.book_attacker(txs);
        let refusal = self.attacker.submit(txs).await?;
        if refusal.is_none() {
            self.attack_spreads(txs).await?;
        }
        Ok(refusal)
    }

    /// Waits for the attacker's transactions to spread, and notes what they then put at stake.
    pub(super) async fn attack_spreads(&mut self, txs: &[Tx]) -> Result<(), StoryError> {
        self.spread(&txs.iter().map(Tx::txid).collect::<Vec<_>>()).await?;
        let pool = self.builder.pool().await?;
        let staked_sat = pool.iter().filter_map(|txid| self.attacker_fees_sat.get(txid)).sum();
        self.outcome.attacker_staked_sat = self.outcome.attacker_staked_sat.max(staked_sat);
        Ok(())
    }

    /// The attacker gives `rival` to the builders and `junk` to the relays. Cutting the builders off
    /// for that moment stands for winning the race. No node is left with any of it saved.
    pub(super) async fn split(&mut self, rival: &Tx, junk: &[Tx]) -> Result<(), StoryError> {
        self.book_attacker(std::slice::from_ref(rival));
        self.book_attacker(junk);
        let (builders, relays) = self.everyone.split_at(BUILDERS);
        let set_active = async |is_active: bool| {
            for builder in builders {
                builder.client.call::<IgnoredAny>("setnetworkactive", [is_active]).await?;
            }
            Ok::<_, StoryError>(())
        };
        set_active(false).await?;
        for (nodes, txs) in [(builders, std::slice::from_ref(rival)), (relays, junk)] {
            for node in nodes {
                node.broadcast(txs).await?;
                node.client.batch(txs.iter().map(|tx| ("abandonpackage", [tx.txid()]))).await?;
            }
        }
        set_active(true).await?;
        for builder in builders {
            until("the builders to link again", async || builder.has_peers().await).await?;
        }
        self.outcome.attacker_staked_sat = self.attacker_fees_sat[&rival.txid()];
        Ok(())
    }

    /// The other builder makes the next block.
    pub(super) async fn pass_the_turn(&mut self) -> Result<(), StoryError> {
        self.everyone.swap(0, 1);
        self.builder = self.everyone[0].clone();
        until("the block to reach it", async || Ok(self.builder.height().await? == self.height))
            .await?;
        let backlog: Vec<Txid> = self.backlog.iter().flatten().copied().collect();
        until("the backlog to reach it", async || {
            let pool = self.builder.pool().await?;
            Ok(backlog.iter().all(|txid| pool.contains(txid)))
        })
        .await
    }

    /// A new hostile peer of every node.
    pub(super) async fn intruder(&mut self) -> Result<Intruder, StoryError> {
        let secret = sha256(&[&self.attacker_coin().outpoint.vout.to_le_bytes()]);
        Intruder::join(self.network.directory(), secret).await
    }

    /// Leaves a hostile peer linked until the scenario ends.
    pub(super) fn leave(&mut self, intruder: Intruder) {
        self.intruders.spawn(intruder.linger());
    }

    /// The wallet submits `package` at its usual fee. While it is refused with a quote that keeps
    /// it within `budget` times that fee, it pays the quote. Returns the last refusal, if any.
    pub(super) async fn bid(
        &mut self,
        usual_fee_sat: u64,
        budget: u64,
        package: impl Fn(u64) -> Vec<Tx>,
    ) -> Result<Option<Refusal>, StoryError> {
        let (mut fee_sat, mut tried) = (usual_fee_sat, Vec::new());
        loop {
            let txs = package(fee_sat);
            self.book_wallet(&txs);
            tried.extend(txs.last().map(Tx::txid));
            let refusal = self.wallet.submit(&txs).await?;
            match refusal.as_ref().and_then(|refusal| refusal.shortfall_sat) {
                Some(quote) if (fee_sat + quote).div_ceil(usual_fee_sat) <= budget => {
                    fee_sat += quote
                }
                _ => {
                    self.claim(tried);
                    return Ok(refusal);
                }
            }
        }
    }

    /// The wallet closes `channel`, as in [`bid`](Self::bid).
    pub(super) async fn close(&mut self, channel: &Channel, budget: u64) -> Result<(), StoryError> {
        let rescue = |fee_sat| channel.rescue(fee_sat).to_vec();
        self.bid(channel.usual_fee_sat(), budget, rescue).await.map(drop)
    }

    /// The wallet closes `channel` with a ladder of children that pay 1, 2, 4 and 8 times its usual
    /// fee, and looks no more. Undefended, it has only the first.
    pub(super) async fn close_by_ladder(&mut self, channel: &Channel) -> Result<(), StoryError> {
        if !self.defended {
            return self.close(channel, 1).await;
        }
        let rescues = [1, 2, 4, 8].map(|times| channel.rescue(times * channel.usual_fee_sat()));
        rescues.iter().for_each(|rescue| self.book_wallet(rescue));
        let rungs = rescues.map(|[_, child]| child);
        self.claim(rungs.iter().map(Tx::txid).collect());
        self.wallet.submit_ladder(&channel.commitment, &rungs, DEADLINE_BLOCKS).await?;
        Ok(())
    }

    /// Adds something that must confirm: any one of `alternatives`.
    pub(super) fn claim(&mut self, alternatives: Vec<Txid>) {
        self.claims.push(alternatives);
    }

    /// Drops the latest claim, which the wallet is about to make in another way.
    pub(super) fn withdraw_claim(&mut self) {
        self.claims.pop();
    }

    /// Cuts the wallet's node off from the network, or lets it back.
    pub(super) async fn connect_wallet(&self, connected: bool) -> Result<(), StoryError> {
        self.wallet.client.call::<IgnoredAny>("setnetworkactive", [connected]).await?;
        Ok(())
    }

    /// Whether a claim is unconfirmed, and the deadline has not passed.
    pub(super) fn is_open(&self) -> bool {
        !self.claims.is_empty() && self.height < DEADLINE_BLOCKS
    }

    /// Gives the claims a moment to get into the builder's template, and has it make a block.
    pub(super) async fn next_block(&mut self) -> Result<(), StoryError> {
        self.await_claims(BLOCK_PATIENCE).await?;
        self.outcome.displacement = self.price_displacement().await?.or(self.outcome.displacement);
        let block = self.builder.mine().await?;
        self.account_for(&block).await
    }

    /// Asks the builder what it would take to replace the first claim in its template, by the smallest
    /// double spend of each of its coins in turn. A real attacker can spend only some of them.
    async fn price_displacement(&self) -> Result<Option<Displacement>, StoryError> {
        let template = self.builder.template().await?;
        let mut claims = self.claims.iter().flatten().filter(|txid| template.contains(*txid));
        let Some(claim) = claims.find_map(|txid| self.wallet_txs.get(txid)) else {
            return Ok(None);
        };
        let mut quotes = Vec::new();
        for spent in claim.outpoints() {
            let coin = match self.wallet_txs.get(&spent.txid) {
                Some(parent) => Utxo::of(parent, spent.vout),
                None => Utxo::genesis(spent.vout),
            };
            let spare = (coin.value_sat < COIN_SAT).then(|| Utxo::genesis(u32::MAX));
            let rival = TxBuilder::new([coin].into_iter().chain(spare)).version(claim.version());
            quotes.extend(self.builder.quote(&rival.build()).await?);
        }
        let rescue_sat = self.wallet_fees_sat[&claim.txid()];
        Ok(quotes.into_iter().min().map(|price_sat| Displacement { price_sat, rescue_sat }))
    }

    /// Says whether the builder's template comes to meet every claim within `patience`.
    pub(super) async fn await_claims(&self, patience: Duration) -> Result<bool, StoryError> {
        let are_in_template = async || {
            let template = self.builder.template().await?;
            Ok(self.claims.iter().all(|claim| claim.iter().any(|txid| template.contains(txid))))
        };
        Ok(within(patience, are_in_template).await?)
    }

    pub(super) async fn account_for(&mut self, block: &Block) -> Result<(), StoryError> {
        self.height = block.height;
        for txid in &block.txids {
            self.outcome.defender_paid_sat += self.wallet_fees_sat.get(txid).unwrap_or(&0);
            self.outcome.attacker_paid_sat += self.attacker_fees_sat.get(txid).unwrap_or(&0);
            self.claims.retain(|claim| !claim.contains(txid));
            self.backlog.iter_mut().for_each(|backlog| _ = backlog.remove(txid));
        }
        self.outcome.confirmed_in_block = self.claims.is_empty().then_some(block.height);
        let has_block = async || Ok(self.attacker.height().await? == block.height);
        until("the block to reach the attacker", has_block).await?;
        self.refill_backlog().await
    }

    pub(super) fn book_wallet(&mut self, txs: &[Tx]) {
        let fees_sat = self.fees_sat(txs);
        self.wallet_fees_sat.extend(fees_sat);
        self.wallet_txs.extend(txs.iter().map(|tx| (tx.txid(), tx.clone())));
    }

    pub(super) fn book_attacker(&mut self, txs: &[Tx]) {
        let fees_sat = self.fees_sat(txs);
        self.attacker_fees_sat.extend(fees_sat);
    }

    /// Waits until every node that is not cut off holds `txids`.
    pub(super) async fn spread(&self, txids: &[Txid]) -> Result<(), StoryError> {
        for actor in &self.everyone {
            until("transactions to spread", async || {
                let pool = actor.pool().await?;
                Ok(txids.iter().all(|txid| pool.contains(txid)) || !actor.is_connected().await?)
            })
            .await?;
        }
        Ok(())
    }

    /// The fee of each of `txs`, whose parents are genesis coins or have been booked before.
    fn fees_sat(&mut self, txs: &[Tx]) -> Vec<(Txid, u64)> {
        let fee_sat = |tx: &Tx| {
            let value_sat = |spent| self.values_sat.get(&spent).copied().unwrap_or(COIN_SAT);
            let mut fee_sat: u64 = tx.outpoints().map(value_sat).sum();
            for (vout, output) in (0..).zip(tx.outputs()) {
                self.values_sat.insert(OutPoint::new(tx.txid(), vout), output.value_sat);
                fee_sat -= output.value_sat;
            }
            (tx.txid(), fee_sat)
        };
        txs.iter().map(fee_sat).collect()
    }

    async fn refill_backlog(&mut self) -> Result<(), StoryError> {
        let mut payments = Vec::new();
        for (kind, (vbytes, feerate, count)) in BACKLOG.into_iter().enumerate() {
            while self.backlog[kind].len() < count {
                let payment = paying(padded(TxBuilder::new([self.coin()]), vbytes), feerate);
                self.backlog[kind].insert(payment.txid());
                payments.push(payment);
            }
        }
        Ok(self.builder.broadcast(&payments).await?)
    }
}
