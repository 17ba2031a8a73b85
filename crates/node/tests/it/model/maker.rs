//! Random transactions, packages and ladders that are likely to meet each other.

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{OutPoint, Tx};
use ferro_node::Arming;
use ferro_pool::Pool;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::catalog::Catalog;
use super::ledger::Ledger;
use super::setup::Setup;

/// The genesis coins that are drawn from. Two transactions share one by chance only rarely.
const COINS: u32 = 100_000;

pub struct Maker<'a> {
    pub rng: &'a mut SmallRng,
    pub catalog: &'a mut Catalog,
    pub setup: &'a Setup,
    pub ledger: &'a Ledger,
    pub pool: &'a Pool,
}

impl Maker<'_> {
    /// A transaction that was made before. Recent ones are the likeliest.
    pub fn earlier_tx(&mut self) -> Option<Tx> {
        let count = self.catalog.count();
        let reach = (*[3, 8, 25, count].choose(self.rng)?).min(count);
        (count > 0).then(|| self.catalog.nth(count - 1 - self.rng.random_range(0..reach)).clone())
    }

    /// A transaction with no relatives, to fill pools and blocks.
    pub fn filler(&mut self) -> Tx {
        let sat_per_vbyte = self.feerate();
        self.filler_paying(sat_per_vbyte)
    }

    pub fn filler_paying(&mut self, sat_per_vbyte: f64) -> Tx {
        let builder = TxBuilder::new([self.fresh_coin()]);
        let builder = self.pad(builder);
        let fee_sat = sat_per_vbyte * f64::from(builder.vsize());
        self.catalog.add(builder, fee_sat as u64)
    }

    /// One new transaction, which may be a child or a rival of earlier ones.
    pub fn payment(&mut self) -> Tx {
        let coins = self.coins();
        self.spend(coins, false)
    }

    /// A transaction that double-spends `victim`, with or without a coin of its own.
    pub fn rival(&mut self, victim: &Tx) -> Tx {
        let mut coins: Vec<Utxo> = victim.outpoints().map(|coin| self.catalog.utxo(coin)).collect();
        coins.shuffle(self.rng);
        coins.truncate(self.rng.random_range(1..=coins.len()));
        if self.rng.random_bool(0.4) || coins.iter().all(|coin| coin.value_sat == 0) {
            coins.push(self.fresh_coin());
        }
        self.spend(coins, false)
    }

    /// A connected package in any shape and order, of new and earlier transactions.
    pub fn package(&mut self) -> Vec<Tx> {
        let mut txs = match (self.rng.random_range(0..10), self.earlier_tx()) {
            (0, Some(tx)) => vec![tx],
            (1..=3, Some(tx)) => vec![self.rival(&tx)],
            (4..=5, _) => vec![self.payment()],
            (_, earlier) => self.family(earlier),
        };
        for _ in 0..*[0, 0, 1, 1, 2, 6].choose(self.rng).expect("not empty") {
            self.add_relative(&mut txs);
        }
        txs.shuffle(self.rng);
        txs.iter().map(|tx| self.any_witness(tx)).collect()
    }

    /// Parents, and children that double-spend each other, cheapest first. A few are siblings
    /// that share no coin, and so are no ladder.
    pub fn ladder(&mut self) -> (Vec<Tx>, Vec<Tx>) {
        let earlier = self.earlier_tx().filter(|_| self.rng.random_bool(0.3));
        let parent = earlier.unwrap_or_else(|| self.parent());
        self.ladder_on(parent)
    }

    /// A large parent with no fee, and a child that pays for it from a coin of its own.
    pub fn sponsored_parent(&mut self) -> (Tx, Tx) {
        let builder = TxBuilder::new([self.fresh_coin()]).outputs(6);
        let parent = self.catalog.add(builder.pad(self.rng.random_range(100..700)), 0);
        let builder = TxBuilder::new([self.output_of(&parent), self.fresh_coin()]);
        let fee_sat = 4.0 * self.feerate() * f64::from(parent.vsize() + builder.vsize());
        (parent, self.catalog.add(builder, fee_sat as u64))
    }

    /// Replaces `sponsor`, and spends nothing of its parent.
    pub fn retreat(&mut self, sponsor: &Tx) -> Tx {
        let coin = self.catalog.utxo(sponsor.outpoints().last().expect("it has an input"));
        self.catalog.add(TxBuilder::new([coin]), self.catalog.fee_sat(sponsor) + 5_000)
    }

    pub fn ladder_on(&mut self, parent: Tx) -> (Vec<Tx>, Vec<Tx>) {
        let version = self.child_version(&parent);
        let (mut contested, mut wallet) = (self.output_of(&parent), self.fresh_coin());
        let are_siblings = self.rng.random_bool(0.04);
        let (mut children, mut fee_sat) = (Vec::new(), self.feerate() * 100.0);
        for _ in 0..self.rng.random_range(1..=6) {
            if are_siblings {
                contested = self.output_of(&parent);
            }
            if are_siblings || self.rng.random_bool(self.setup.own_coins) {
                wallet = self.fresh_coin();
            }
            let mut coins = vec![contested.clone(), wallet.clone()];
            if self.rng.random_bool(self.setup.own_coins) {
                coins.push(self.coin());
            }
            let builder = TxBuilder::new(distinct(coins)).version(version);
            children.push(self.catalog.add(builder, fee_sat as u64));
            fee_sat = fee_sat * self.rng.random_range(1.4..3.0) + 600.0;
        }
        let is_known = self.pool.contains(&parent.txid()) || self.ledger.is_confirmed(&parent);
        let is_left_out = is_known && self.rng.random_bool(0.3);
        (if is_left_out { Vec::new() } else { vec![self.any_witness(&parent)] }, children)
    }

    /// Descendants or a ladder for a parent that is usually new, and that nobody has been sent.
    pub fn arming(&mut self) -> Arming {
        let earlier = self.earlier_tx().filter(|_| self.rng.random_bool(0.2));
        let funding = self.fresh_coin();
        let parent = earlier.unwrap_or_else(|| self.spend(vec![funding], false));
        let funding = parent.outpoints().next();
        if self.rng.random() {
            let ladder = Some((self.ladder_on(parent).1, self.blocks()));
            return Arming { txs: Vec::new(), ladder, funding, rung_is_goal: false };
        }
        let mut txs = vec![parent];
        self.add_descendants(&mut txs);
        Arming { txs: txs.split_off(1), ladder: None, funding, rung_is_goal: false }
    }

    /// The blocks that an armed ladder has.
    pub fn blocks(&mut self) -> u32 {
        self.rng.random_range(1..10) * if self.rng.random() { 1 } else { 100 }
    }

    pub fn spender_of(&mut self, coin: OutPoint) -> Tx {
        self.spend(vec![self.catalog.utxo(coin)], false)
    }

    /// A parent, new or earlier, with one or more new descendants.
    fn family(&mut self, earlier: Option<Tx>) -> Vec<Tx> {
        let earlier = earlier.filter(|_| self.rng.random_bool(0.5));
        let mut txs = vec![earlier.unwrap_or_else(|| self.parent())];
        self.add_descendants(&mut txs);
        txs
    }

    fn add_descendants(&mut self, txs: &mut Vec<Tx>) {
        for _ in 0..*[1, 1, 1, 1, 2, 4].choose(self.rng).expect("not empty") {
            let parent = txs.choose(self.rng).expect("not empty").clone();
            let mut coins = vec![self.output_of(&parent)];
            if coins[0].value_sat == 0 || self.rng.random_bool(0.5) {
                coins.push(self.coin());
            }
            txs.push(self.spend(coins, false));
        }
    }

    /// Adds a parent of a member, or a pooled child of one.
    fn add_relative(&mut self, txs: &mut Vec<Tx>) {
        let member = txs.choose(self.rng).expect("not empty").clone();
        let parents = member.outpoints().filter_map(|coin| self.catalog.get(&coin.txid));
        let outputs = (0..member.output_count()).map(|at| OutPoint::new(member.txid(), at as u32));
        let children = outputs.filter_map(|coin| self.pool.tx(self.pool.spender(&coin)?));
        let is_new = |tx: &&Tx| txs.iter().all(|held| held.txid() != tx.txid());
        let relatives: Vec<&Tx> = parents.chain(children).filter(is_new).collect();
        txs.extend(relatives.choose(self.rng).map(|tx| (*tx).clone()));
    }

    fn any_witness(&mut self, tx: &Tx) -> Tx {
        let is_skipped = self.pool.contains(&tx.txid()) || self.ledger.is_confirmed(tx);
        match self.rng.random_bool(self.setup.odd_witnesses) {
            true if is_skipped && self.rng.random_bool(0.5) => self.catalog.with_bad_witness(tx),
            true => self.catalog.with_light_witness(tx),
            false => tx.clone(),
        }
    }

    fn parent(&mut self) -> Tx {
        let coins = if self.rng.random_bool(0.6) { vec![self.fresh_coin()] } else { self.coins() };
        let is_free = self.rng.random_bool(0.6);
        self.spend(coins, is_free)
    }

    fn spend(&mut self, coins: Vec<Utxo>, is_free: bool) -> Tx {
        let mut coins = distinct(coins);
        let rivals = coins.iter().filter_map(|coin| self.pool.spender(&coin.outpoint));
        let victims = rivals.flat_map(|key| self.pool.descendants(key).chain([key]));
        let victims_sat: u64 =
            victims.flat_map(|key| self.pool.entry(key)).map(|entry| entry.fee_sat).sum();
        if coins.iter().map(|coin| coin.value_sat).sum::<u64>() < 1_000_000 + 2 * victims_sat {
            coins.push(self.fresh_coin());
        }
        let parents = coins.iter().filter_map(|coin| self.catalog.get(&coin.outpoint.txid));
        let version = match parents.into_iter().find(|tx| !self.ledger.is_confirmed(tx)).cloned() {
            Some(parent) => self.child_version(&parent),
            None => 2 + u32::from(self.rng.random_bool(self.setup.version_3)),
        };
        let is_aged = |coin: &Utxo| self.ledger.confirmed_height(&coin.outpoint.txid).is_some();
        let may_wait = coins.iter().any(is_aged);
        let outputs = *[1, 1, 2, 2, 3, 6].choose(self.rng).expect("not empty");
        let mut builder = self.pad(TxBuilder::new(coins).version(version).outputs(outputs));
        if self.rng.random_bool(if is_free { 0.7 } else { 0.1 }) {
            builder = builder.anchor();
        }
        if self.rng.random_bool(self.setup.locks) {
            builder = match may_wait {
                true => builder.sequence(1),
                false => builder.lock_time(self.ledger.height()),
            };
        }
        let outbid_sat = if self.rng.random_bool(0.8) { victims_sat.min(10_000_000) } else { 0 };
        let fee_sat = outbid_sat + (self.feerate() * f64::from(builder.vsize())) as u64;
        self.catalog.add(builder, if is_free { 0 } else { fee_sat })
    }

    fn pad(&mut self, mut builder: TxBuilder) -> TxBuilder {
        if self.rng.random_bool(self.setup.large_txs) {
            builder = builder.pad(self.rng.random_range(10..900));
        }
        if self.rng.random_bool(self.setup.odd_witnesses) {
            builder = builder.witness_pad(self.rng.random_range(100..2_000));
        }
        builder
    }

    fn child_version(&mut self, parent: &Tx) -> u32 {
        if self.rng.random_bool(0.95) { parent.version() } else { self.rng.random_range(1..=3) }
    }

    /// From 1 to 64 sat/vB, with each doubling equally likely.
    fn feerate(&mut self) -> f64 {
        f64::from(1 << self.rng.random_range(0..6)) * self.rng.random_range(1.0..2.0)
    }

    fn coins(&mut self) -> Vec<Utxo> {
        (0..*[1, 1, 1, 2, 2, 3].choose(self.rng).expect("not empty")).map(|_| self.coin()).collect()
    }

    /// A fresh coin, an output of an earlier transaction, or a coin that an earlier one spends.
    fn coin(&mut self) -> Utxo {
        let Some(tx) = self.earlier_tx() else { return self.fresh_coin() };
        let exists = self.pool.contains(&tx.txid()) || self.ledger.is_confirmed(&tx);
        let coin = match self.rng.random_range(0..10) {
            0..=4 if exists => self.output_of(&tx),
            5 => self.catalog.utxo(tx.outpoints().last().expect("it has an input")),
            _ => self.fresh_coin(),
        };
        if self.ledger.is_spent(&coin.outpoint) { self.fresh_coin() } else { coin }
    }

    fn output_of(&mut self, tx: &Tx) -> Utxo {
        let outputs = (0..).zip(tx.outputs()).filter(|(_, output)| !output.is_unspendable());
        let spendable: Vec<u32> = outputs.map(|(vout, _)| vout).collect();
        Utxo::of(tx, *spendable.choose(self.rng).expect("every transaction has change"))
    }

    fn fresh_coin(&mut self) -> Utxo {
        Utxo::genesis(self.rng.random_range(0..COINS))
    }
}

fn distinct(mut coins: Vec<Utxo>) -> Vec<Utxo> {
    coins.sort_by_key(|coin| coin.outpoint);
    coins.dedup();
    coins
}
