//! After any calls, pushes and reorganizations, a peer with an empty pool takes or refuses what a node has, and
//! blames it for nothing. The rig fails if one host blames another.

use std::time::Duration;

use ferro_chain::hashing::sha256;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{ChainView, FAUCET_KEY, Script, Tx};
use ferro_node::{BlockCall, Call, Import, Listing, Query, Submission};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::rig::{Rig, network};

/// `FERRO_SEEDS` asks for more.
const SEEDS: u64 = 96;
const STEPS: usize = 60;
const BUILDER: usize = 0;
/// This relay is given nothing but by its peers.
const FRESH: usize = 3;

/// One txid, with each witness that anyone sends.
struct Twins {
    valid: Vec<Tx>,
    forged: Tx,
}

struct World {
    rig: Rig,
    rng: ChaCha8Rng,
    /// Chains of three. Two of them spend each genesis coin.
    chains: Vec<Vec<Twins>>,
}

#[test]
fn no_peer_blames_a_node_whatever_it_has_been_given() {
    let seeds = std::env::var("FERRO_SEEDS").map_or(SEEDS, |text| text.parse().expect("a number"));
    let mut taken = 0;
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut world = World::new(seed);
        (0..STEPS).for_each(|_| world.step());
        for host in [BUILDER, FRESH] {
            world.restart(host);
            world.run(Duration::from_secs(15));
        }
        taken += world.rig.node(FRESH).pool().entries().count() as u64;
    }
    assert!(taken > 3 * seeds, "the fresh peer took only {taken} transactions");
}

impl World {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut settings = network(1, FRESH, 1_000_000, true);
        settings.iter_mut().for_each(|host| host.courier.enabled = rng.random());
        let chains = (0..12).map(|nth| chain(Utxo::genesis(nth / 2), &mut rng)).collect();
        let mut world = Self { rig: Rig::new(settings, seed), rng, chains };
        world.run(Duration::from_secs(5));
        world
    }

    fn step(&mut self) {
        let (host, txs) = (self.rng.random_range(0..FRESH), self.package());
        match self.rng.random_range(0..14) {
            0..4 => {
                let by_courier = txs.len() > 1 || self.rng.random();
                self.rig
                    .call(host, Call::Submit(Submission { txs, max_feerate: None, by_courier }));
            }
            4..7 => self.rig.push_as_stranger(host, &[txs]),
            7..9 => _ = self.rig.send_on_as_stranger(host, &[txs]),
            9..11 => self.make_block(txs),
            11 => self.reorganize(),
            12 => self.copy_records(host, (host + 1) % FRESH),
            _ => [host, FRESH].into_iter().for_each(|host| self.restart(host)),
        }
        let span = Duration::from_millis(self.rng.random_range(0..3_000));
        self.run(span);
        self.rig.dismiss_strangers();
    }

    fn run(&mut self, span: Duration) {
        let end = self.rig.now + span;
        while self.rig.turn(end).is_some() {}
        for Twins { forged, .. } in self.chains.iter().flatten() {
            let holds = |host| self.rig.node(host).pool().twin_of(forged) == Some(forged);
            assert!(!(0..=FRESH).any(holds), "a pool holds a forgery of {}", forged.txid());
        }
    }

    /// A stretch of one chain, with any witnesses.
    fn package(&mut self) -> Vec<Tx> {
        let Self { rng, chains, .. } = self;
        let (chain, last) = (chains.choose(rng).unwrap(), rng.random_range(0..3));
        let first = if rng.random() { 0 } else { rng.random_range(0..=last) };
        let pick = |twins: &Twins| match rng.random_ratio(1, 6) {
            true => twins.forged.clone(),
            false => twins.valid.choose(rng).unwrap().clone(),
        };
        chain[first..=last].iter().map(pick).collect()
    }

    /// The builder refuses one that is invalid.
    fn make_block(&mut self, txs: Vec<Tx>) {
        let block = BlockCall::Generate { payout: Script::faucet(), txs: Some(txs), submit: true };
        self.rig.call(BUILDER, Call::Block(block));
        self.run(Duration::from_secs(1));
    }

    fn reorganize(&mut self) {
        let (chain, depth) = (self.rig.node(BUILDER).chain(), self.rng.random_range(0..3));
        let height = chain.tip().height.saturating_sub(depth).max(1);
        let Some(undone) = chain.hash_at(height) else { return };
        self.rig.call(BUILDER, Call::Block(BlockCall::Invalidate(undone)));
        self.run(Duration::from_secs(1));
        (0..depth + 2).for_each(|_| self.make_block(Vec::new()));
    }

    fn copy_records(&mut self, from: usize, to: usize) {
        let mut listing = Listing::new(Query::default(), STEPS);
        while !self.rig.node(from).list_saved(&mut listing).unwrap_or(true) {}
        for export in listing.into_page().iter().filter_map(|it| it.export().unwrap()) {
            self.rig.call(to, Call::Import(Box::new(Import::decode(&export.bytes).unwrap())));
        }
    }

    fn restart(&mut self, host: usize) {
        self.rig.stop(host);
        self.rig.start(host);
    }
}

/// Some of its members break a rule of policy, which a block may.
fn chain(mut coin: Utxo, rng: &mut impl Rng) -> Vec<Twins> {
    let key = bitcoin::secp256k1::PublicKey::from_slice(&FAUCET_KEY).unwrap();
    let (long_key, mut needs_long_key) = (key.serialize_uncompressed(), false);
    let scripts = [Script::faucet(), Script::p2wsh(&long_key), Script::p2wpkh(&long_key)];
    let member = |_| {
        let script = &scripts[rng.random_range(0..5) / 2];
        let plain = TxBuilder::new([coin.clone()]).script(script.clone());
        let plain = plain.fee_sat(rng.random_range(500..9_000));
        let tx = match rng.random_range(0..10) {
            0 => plain.pay(1, Script::faucet()),
            1 => plain.fee_sat(0),
            2 => plain.version(3),
            3 => plain.version(4),
            4 => plain.sequence(1),
            _ => plain,
        };
        let twins = if needs_long_key { long_keyed(&tx.build(), &long_key) } else { usual(tx) };
        (coin, needs_long_key) = (Utxo::of(&twins.forged, 0), *script != Script::faucet());
        twins
    };
    (0..3).map(member).collect()
}

fn usual(tx: TxBuilder) -> Twins {
    let valid = vec![tx.build(), tx.clone().witness_pad(100).build(), tx.clone().ecdsa().build()];
    Twins { valid, forged: tx.bad_signature().build() }
}

fn long_keyed(tx: &Tx, key: &[u8]) -> Twins {
    let with_witness = |items: &[&[u8]]| {
        let mut twin = tx.to_bitcoin();
        twin.input[0].witness = items.into();
        Tx::try_from(&twin).unwrap()
    };
    let signature = [&[0][..], &sha256(&[key, tx.txid().as_ref(), &[0; 4]])].concat();
    // Only a script takes a third item.
    let valid = vec![with_witness(&[&signature, key]), with_witness(&[&[0; 400], &signature, key])];
    Twins { valid, forged: with_witness(&[&signature, &key[1..]]) }
}
