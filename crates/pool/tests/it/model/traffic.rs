//! Random packages and blocks, aimed at whatever the pool holds so that they collide with it.

use std::collections::BTreeMap;

use bitcoin::transaction::Version;
use bitcoin::{Amount, ScriptBuf, Transaction, TxIn, TxOut, absolute};
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{COIN_SAT, ChainView, Script, ScriptKind, Tx, Txid};
use ferro_pool::Limits;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::chain::{Chain, spends};
use super::ledger::Ledger;

/// A transaction that spends less gets a new coin too, so that any quote can be paid.
const AMPLE_SAT: u64 = COIN_SAT / 10;

pub struct Traffic {
    pub rng: SmallRng,
    limits: Limits,
    recipes: BTreeMap<Txid, Recipe>,
    /// Every transaction made, oldest first.
    made: Vec<Tx>,
    packages: Vec<Vec<Tx>>,
    coinbases: Vec<Tx>,
    next_coin: u32,
    /// The share of packages that are version 3. It differs from run to run, as do the next two.
    truc_share: f64,
    /// The share of fees that are a small whole feerate, so that chunks tie.
    tie_share: f64,
    /// The share of packages that replace something small with something large.
    swelling_share: f64,
}

#[derive(Clone)]
struct Recipe {
    builder: TxBuilder,
    fee_sat: u64,
    inputs: Vec<Utxo>,
    tx: Tx,
}

/// What a package is aimed at.
#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub chain: &'a Chain,
    pub pool: &'a Ledger,
}

impl Traffic {
    pub fn new(seed: u64, limits: Limits) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        Self {
            truc_share: *[0.0, 0.15, 0.7].choose(&mut rng).unwrap(),
            tie_share: *[0.05, 0.8].choose(&mut rng).unwrap(),
            swelling_share: *[0.0, 0.0, 0.0, 0.7].choose(&mut rng).unwrap(),
            rng,
            limits,
            recipes: BTreeMap::new(),
            made: Vec::new(),
            packages: Vec::new(),
            coinbases: Vec::new(),
            next_coin: 0,
        }
    }

    pub fn package(&mut self, scene: Scene) -> Vec<Tx> {
        let mut package = match self.rng.random_range(0..20) {
            _ if self.chance(self.swelling_share) => self.swelling(scene),
            0..2 if !self.packages.is_empty() => self.recent(&self.packages.clone(), 15),
            2..4 if !self.made.is_empty() => self.withdrawal(scene),
            _ => self.family(scene),
        };
        if self.chance(0.3) {
            self.add_relatives(&mut package);
        }
        for tx in &mut package {
            if scene.pool.0.contains_key(&tx.txid()) && self.chance(0.6) {
                *tx = self.with_other_witness(tx);
            }
        }
        if self.chance(0.01) {
            package.push(self.with_other_witness(&package[0]));
        }
        package.shuffle(&mut self.rng);
        self.packages.push(package.clone());
        package
    }

    /// `tx` with a higher fee and the same size, if it has the funds.
    pub fn bump(&mut self, tx: &Tx, extra_sat: u64) -> Option<Tx> {
        let Recipe { builder, fee_sat, inputs, tx: first } = self.recipes[&tx.txid()].clone();
        if extra_sat > AMPLE_SAT / 2 || first.size() != tx.size() {
            return None;
        }
        Some(self.record(builder, fee_sat + extra_sat, inputs))
    }

    /// A valid block. It draws on `candidates`, on old and new strangers, and on no policy.
    pub fn block(&mut self, scene: Scene, candidates: &[Tx]) -> Vec<Tx> {
        let share = *[0.0, 0.3, 0.7, 1.0].choose(&mut self.rng).unwrap();
        let mut offers = Vec::new();
        for _ in 0..self.rng.random_range(0..3) {
            offers.extend(self.family(scene));
            offers.push(self.recent(&self.made.clone(), 40));
        }
        let at = if self.chance(0.5) { 0 } else { offers.len() };
        let chosen: Vec<_> = candidates.iter().filter(|_| self.chance(share)).cloned().collect();
        offers.splice(at..at, chosen);

        let mut block = vec![self.coinbase(scene.chain)];
        for tx in offers {
            let is_known = self.recipes.contains_key(&tx.txid());
            let tx = if is_known && self.chance(0.1) { self.with_other_witness(&tx) } else { tx };
            if scene.chain.extends(&block, &tx) {
                block.push(tx);
            }
        }
        block
    }

    pub fn coinbase(&mut self, chain: &Chain) -> Tx {
        let script_sig = ScriptBuf::from_bytes(self.rng.random::<[u8; 8]>().to_vec());
        let script_pubkey = ScriptBuf::from_bytes(Script::faucet().to_vec());
        let coinbase = Tx::try_from(&Transaction {
            version: Version::TWO,
            lock_time: absolute::LockTime::ZERO,
            input: vec![TxIn { script_sig, ..TxIn::default() }],
            output: vec![TxOut { value: Amount::from_sat(COIN_SAT), script_pubkey }; 3],
        })
        .unwrap();
        self.coinbases.truncate(chain.tip().height as usize);
        self.coinbases.push(coinbase.clone());
        coinbase
    }

    /// New transactions in any connected shape, and now and then one that is not.
    fn family(&mut self, scene: Scene) -> Vec<Tx> {
        let count = match self.rng.random_range(0..100) {
            0..50 => 1,
            50..75 => 2,
            75..99 => self.rng.random_range(1..=self.limits.package_txs),
            _ => self.limits.package_txs + 1,
        };
        let is_truc = self.chance(self.truc_share);
        let mut family: Vec<Tx> = Vec::new();
        let mut spent: Vec<Utxo> = Vec::new();
        let mut loose: Vec<Tx> = Vec::new();
        for index in 0..count {
            let is_last = index + 1 == count;
            let mut inputs = Vec::new();
            // Spending any member joins its group. The last member joins all that are left.
            for tx in std::mem::take(&mut loose) {
                if self.chance(if is_last { 0.97 } else { 0.5 }) {
                    let parent = if self.chance(0.6) { &tx } else { &self.recent(&family, 64) };
                    inputs.extend(self.output_of(parent, |utxo| !spent.contains(utxo)));
                } else {
                    loose.push(tx);
                }
            }
            for _ in 0..*[0, 1, 1, 1, 2, 4].choose(&mut self.rng).unwrap() / count.min(2) {
                let coin = self.outside_coin(scene, is_truc);
                inputs.extend(coin.filter(|utxo| !spent.contains(utxo) || self.chance(0.2)));
            }
            inputs.sort_by_key(|utxo| utxo.outpoint);
            inputs.dedup();
            spent.extend(inputs.iter().cloned());
            let tx = self.spend(scene.chain, inputs, is_truc, is_last);
            loose.push(tx.clone());
            family.push(tx);
        }
        family
    }

    /// Spends only one input of a recent transaction, as a cycling attacker does to free the rest.
    fn withdrawal(&mut self, scene: Scene) -> Vec<Tx> {
        let mut pooled = self.made.iter().rev().filter(|tx| scene.pool.0.contains_key(&tx.txid()));
        let Some(rival) = pooled.find(|tx| tx.input_count() > 1) else { return self.family(scene) };
        let input = self.recipes[&rival.txid()].inputs.last().cloned();
        vec![self.spend(scene.chain, Vec::from_iter(input), false, true)]
    }

    /// Only an unbroken run of these uses up the headroom. While the pool has room, it gets small
    /// transactions to replace later.
    fn swelling(&mut self, scene: Scene) -> Vec<Tx> {
        let mut inputs = vec![self.new_coin()];
        let mut padding = 0;
        if scene.pool.total().size + 200 > self.limits.max_vbytes.into() {
            let small = scene.pool.txs().filter(|tx| tx.vsize() < 400);
            let Some(victim) = small.choose(&mut self.rng) else { return self.family(scene) };
            inputs.push(self.recipes[&victim.txid()].inputs[0].clone());
            padding = self.rng.random_range(200..700);
            if self.chance(0.4) {
                let parent = scene.pool.txs().choose(&mut self.rng).unwrap();
                inputs.extend(self.output_of(parent, |_| true));
            }
        }
        let builder = TxBuilder::new(inputs.clone()).outputs(2).pad(padding);
        let fee_sat = u64::from(builder.vsize()) * self.rng.random_range(1..60);
        vec![self.record(builder, fee_sat, inputs)]
    }

    /// Adds parents or children made earlier, whether they are pooled, confirmed or gone.
    fn add_relatives(&mut self, package: &mut Vec<Tx>) {
        for tx in self.made.clone().iter().rev().take(60) {
            let is_related = package.iter().any(|member| spends(member, tx))
                || (package.iter().any(|member| spends(tx, member)) && self.chance(0.2));
            let is_member = package.iter().any(|member| member.txid() == tx.txid());
            if is_related && !is_member && package.len() < self.limits.package_txs {
                package.push(tx.clone());
            }
        }
    }

    fn outside_coin(&mut self, scene: Scene, is_truc: bool) -> Option<Utxo> {
        let kin = scene.pool.txs().filter(|tx| (tx.version() == 3) == is_truc);
        let pooled = match self.chance(0.95) {
            true => kin.choose(&mut self.rng),
            false => scene.pool.txs().choose(&mut self.rng),
        };
        let is_free = |utxo: &Utxo| {
            scene.pool.txs().all(|tx| tx.outpoints().all(|outpoint| outpoint != utxo.outpoint))
        };
        match self.rng.random_range(0..100) {
            0..50 => self.output_of(pooled?, is_free),
            50..55 => self.output_of(pooled?, |_| true),
            55..75 => self.recipes[&pooled?.txid()].inputs.choose(&mut self.rng).cloned(),
            75..92 => {
                let confirmed = self.made.iter().rev().filter(|tx| scene.chain.has(tx)).take(10);
                let tx = confirmed.choose(&mut self.rng)?.clone();
                self.output_of(&tx, |utxo| scene.chain.coin(&utxo.outpoint).is_some())
            }
            92..95 => {
                let tx = self.made.iter().rev().take(20).choose(&mut self.rng)?.clone();
                self.output_of(&tx, |_| true)
            }
            _ => {
                let newest_mature = self.coinbases.len() - 100;
                let index = (newest_mature + 1).saturating_sub(self.rng.random_range(0..4));
                self.output_of(&self.coinbases[index].clone(), |_| true)
            }
        }
    }

    fn output_of(&mut self, tx: &Tx, is_wanted: impl Fn(&Utxo) -> bool) -> Option<Utxo> {
        let utxos = (0..tx.output_count() as u32).map(|vout| Utxo::of(tx, vout));
        let spendable = utxos.filter(|utxo| utxo.script.kind() != ScriptKind::OpReturn);
        spendable.filter(is_wanted).choose(&mut self.rng)
    }

    fn spend(&mut self, chain: &Chain, mut inputs: Vec<Utxo>, is_truc: bool, pays: bool) -> Tx {
        if inputs.iter().map(|utxo| utxo.value_sat).sum::<u64>() < AMPLE_SAT || self.chance(0.3) {
            inputs.push(self.new_coin());
        }
        match self.rng.random_range(0..400) {
            0 => inputs.push(inputs[0].clone()),
            1 => inputs[0].value_sat += COIN_SAT,
            _ => {}
        }
        let is_truc = is_truc != self.chance(0.02);
        let version = if is_truc { 3 } else { *[1, 2, 2, 2].choose(&mut self.rng).unwrap() };
        let builder = TxBuilder::new(inputs.clone()).version(version);
        let builder = self.shape(builder);
        let builder = self.lock(builder, chain.tip().height, chain.tip().median_time);
        let builder = self.spoil(builder);

        let vsize = u64::from(builder.vsize());
        let ceiling = *[3, 10, 40].choose(&mut self.rng).unwrap();
        let fee_sat = match self.rng.random_range(0..10) {
            0..4 if !pays => 0,
            0 => vsize - self.rng.random_range(0..2),
            _ if self.chance(self.tie_share) => vsize * self.rng.random_range(1..=4),
            _ => self.rng.random_range(0..=vsize * ceiling),
        };
        self.record(builder, fee_sat, inputs)
    }

    /// Outputs, padding and witness. Some sizes land on a limit, or one vbyte over it.
    fn shape(&mut self, builder: TxBuilder) -> TxBuilder {
        let mut builder = builder.outputs(self.rng.random_range(1..=3));
        if self.chance(0.2) {
            builder = builder.anchor();
        }
        if self.chance(0.5) {
            builder = builder.witness_pad(*[1, 4, 40, 300].choose(&mut self.rng).unwrap());
        }
        let Limits { tx_vbytes, truc_vbytes, truc_child_vbytes, .. } = self.limits;
        let limit = match self.rng.random_range(0..100) {
            0 => tx_vbytes,
            1..3 => truc_vbytes,
            3..8 => truc_child_vbytes,
            8..16 => self.rng.random_range(0..tx_vbytes),
            _ => 0,
        };
        let target = limit + self.rng.random_range(0..2);
        let padding = target.saturating_sub(builder.vsize());
        builder.pad(padding as usize)
    }

    /// Some locks that have only just passed, and fewer that only just have not.
    fn lock(&mut self, builder: TxBuilder, height: u32, median_time: u32) -> TxBuilder {
        let slack = *[0, 1, 1, 1, 2, 3].choose(&mut self.rng).unwrap();
        match self.rng.random_range(0..100) {
            0..3 => builder.lock_time(height + 1 - slack),
            3..6 => builder.lock_time(median_time - slack),
            6 => builder.lock_time(height + 5).sequence(u32::MAX),
            7..12 => builder.sequence(slack),
            12..15 => builder.sequence(1 << 22 | slack),
            _ => builder,
        }
    }

    fn spoil(&mut self, builder: TxBuilder) -> TxBuilder {
        let under = self.rng.random_range(0..2);
        match self.rng.random_range(0..300) {
            0 => builder.version(4 * under as u32),
            1..3 => builder.bad_signature(),
            3..5 => builder.pay(294 - under, Script::faucet()),
            5..7 => builder.anchor().pay(240 - under, Script::anchor()),
            _ => builder,
        }
    }

    fn with_other_witness(&mut self, tx: &Tx) -> Tx {
        let bytes = *[0, 0, 0, 3, 39, 400].choose(&mut self.rng).unwrap();
        let builder = self.recipes[&tx.txid()].builder.clone().witness_pad(bytes);
        if self.chance(0.03) { builder.bad_signature().build() } else { builder.build() }
    }

    fn record(&mut self, builder: TxBuilder, fee_sat: u64, inputs: Vec<Utxo>) -> Tx {
        let builder = builder.fee_sat(fee_sat);
        let tx = builder.build();
        self.recipes.insert(tx.txid(), Recipe { builder, fee_sat, inputs, tx: tx.clone() });
        self.made.push(tx.clone());
        tx
    }

    fn new_coin(&mut self) -> Utxo {
        self.next_coin += 1;
        Utxo::genesis(self.next_coin)
    }

    fn recent<T: Clone>(&mut self, items: &[T], window: usize) -> T {
        items[items.len().saturating_sub(window)..].choose(&mut self.rng).unwrap().clone()
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.rng.random_bool(probability)
    }
}
