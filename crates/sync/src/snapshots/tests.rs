//! A random chain goes through a snapshot into a real store, and is compared with one that has seen every block.

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{
    AcceptAllVerifier, Block, BlockDraft, BlockPrices, BuilderKey, ChainParams, ChainStore,
    MemoryStore, OutPoint, REMEMBERED_BLOCKS, Retention, Script, Tx,
};
use ferro_store::DiskChainStore;
use ferro_wire::snapshot::Certificate;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const SECRET: [u8; 32] = [1; 32];

fn open(store: impl ChainStore + 'static) -> Chain {
    open_with(store, 1 << 30)
}

fn open_with(store: impl ChainStore + 'static, block_vbytes: u64) -> Chain {
    let builders = [BuilderKey::public_key(&SECRET)].into();
    let params =
        ChainParams { builders, block_vbytes, block_interval_s: 0, ..ChainParams::default() };
    Chain::open(params, Arc::new(store), Arc::new(AcceptAllVerifier), Retention::default()).unwrap()
}

fn add(chain: &mut Chain, block: &Arc<Block>) {
    chain.add_block(block.clone(), Default::default()).unwrap();
    while let Some(job) = chain.poll_job() {
        chain.finish_and_move(job.run());
    }
    assert!(chain.is_saved() && chain.is_active(chain.tree().find(&block.hash()).unwrap()));
}

/// A chain that has every block, with its snapshot.
struct Whole {
    chain: Chain,
    blocks: Vec<Arc<Block>>,
    snapshot: Snapshot,
    unspent: Vec<Utxo>,
    genesis_coins: u32,
    rng: ChaCha8Rng,
}

impl Whole {
    fn new(seed: u64) -> Self {
        let (blocks, snapshot, unspent, genesis_coins) = Default::default();
        let (chain, rng) = (open(MemoryStore::default()), ChaCha8Rng::seed_from_u64(seed));
        Self { chain, blocks, snapshot, unspent, genesis_coins, rng }
    }

    fn pieces(&self) -> Arc<dyn PieceStore> {
        self.chain.store().pieces().unwrap()
    }

    fn mine(&mut self, txs: Vec<Tx>) -> Arc<Block> {
        self.mine_for(txs, 0)
    }

    fn mine_for(&mut self, txs: Vec<Tx>, fee_sat: u64) -> Arc<Block> {
        let (parent, payout) = (self.chain.tip(), Script::faucet());
        let draft = BlockDraft { parent, unix_ms: 0, txs, fee_sat, payout, extra_nonce: 0 };
        let key = BuilderKey::new(&SECRET, self.chain.params()).unwrap();
        let block = Arc::new(draft.assemble(&key).unwrap());
        add(&mut self.chain, &block);
        self.snapshot = extend(&*self.pieces(), self.snapshot.clone(), &block).unwrap();
        self.blocks.push(block.clone());
        block
    }

    fn mine_at_random(&mut self) -> Arc<Block> {
        let txs = (0..self.rng.random_range(0..5)).map(|_| self.random_tx()).collect();
        self.mine(txs)
    }

    fn random_tx(&mut self) -> Tx {
        self.genesis_coins += self.rng.random_range(1..20);
        let is_high = self.rng.random_bool(0.2);
        let coin = if is_high { u32::MAX - self.genesis_coins } else { self.genesis_coins };
        let mut inputs = vec![Utxo::genesis(coin)];
        for _ in 0..self.unspent.len().min(self.rng.random_range(0..20)) {
            inputs.push(self.unspent.swap_remove(self.rng.random_range(0..self.unspent.len())));
        }
        let outputs = [1, 1, 1, 2, 2, 3, 16, 35][self.rng.random_range(0..8)];
        let tx =
            TxBuilder::new(inputs).outputs(outputs).pad(self.rng.random_range(0..2) * 40).build();
        let spendable = (0..tx.output_count() as u32).filter(|vout| tx.coin(*vout, 0).is_some());
        self.unspent.extend(spendable.map(|vout| Utxo::of(&tx, vout)));
        tx
    }

    fn give_to(&self, other: Chain) {
        let (store, snapshot) = (self.pieces(), self.snapshot.clone());
        let coins = SnapshotCoins { store, snapshot, read_bytes: Arc::default() };
        other.plan_adoption(other.best_header(), Box::new(coins))().unwrap();
    }

    /// Returns how many transactions `other` has forgotten.
    fn compare(&self, other: &Chain) -> usize {
        assert_eq!(other.tip(), self.chain.tip());
        let mut forgotten = 0;
        for tx in self.blocks.iter().flat_map(|block| block.txs()) {
            let outputs = (0..=tx.output_count() as u32).map(|vout| OutPoint::new(tx.txid(), vout));
            for outpoint in outputs.clone().chain(tx.outpoints()) {
                assert_eq!(other.coin(&outpoint), self.chain.coin(&outpoint));
            }
            let place = self.chain.locate(&tx.txid()).unwrap();
            if let Some(found) = other.locate(&tx.txid()) {
                assert_eq!(found, place);
                continue;
            }
            forgotten += 1;
            assert!(place.height + REMEMBERED_BLOCKS <= other.tip().height);
            assert!(outputs.into_iter().all(|outpoint| self.chain.coin(&outpoint).is_none()));
            assert!(tx.outpoints().all(|outpoint| !other.knows_spender_of(&outpoint)));
        }
        assert!(!other.has_damaged_coins());
        forgotten
    }
}

#[test]
fn a_store_has_the_same_coins_after_a_snapshot_and_the_same_history_after_its_blocks() {
    let (mut whole, dir) = (Whole::new(1), tempfile::tempdir().unwrap());
    let open_disk = || open(DiskChainStore::open(dir.path()).unwrap());
    let mut chain = open_disk();
    for _ in 0..1_051 {
        chain.add_header(whole.mine_at_random().header()).unwrap();
    }
    add(&mut chain, &whole.blocks[0]);
    whole.give_to(chain);

    let mut chain = open_disk();
    assert!(whole.compare(&chain) > 100);
    let skipped = whole.blocks.clone();
    for (at, block) in skipped.iter().enumerate() {
        add(&mut chain, block);
        if at % 300 == 0 {
            let new = whole.mine_at_random();
            add(&mut chain, &new);
            assert!(
                new.txs()[1..]
                    .iter()
                    .flat_map(Tx::outpoints)
                    .all(|coin| chain.knows_spender_of(&coin))
            );
            whole.compare(&chain);
            drop(chain);
            chain = open_disk();
        }
    }
    assert_eq!((whole.compare(&chain), chain.pruned_height()), (0, 0));
    for tx in whole.blocks.iter().flat_map(|block| block.txs()) {
        assert_eq!(chain.history().spent_by(tx), whole.chain.history().spent_by(tx));
    }

    // What a snapshot had skipped can now be undone.
    for chain in [&mut chain, &mut whole.chain] {
        chain.invalidate(&skipped[1_000].hash()).unwrap();
        add(chain, &skipped[999]);
    }
    whole.blocks.truncate(1_000);
    whole.compare(&chain);
}

#[test]
fn no_coin_is_lost_between_two_pieces_or_two_threads() {
    let (mut whole, dir) = (Whole::new(2), tempfile::tempdir().unwrap());
    let mut chain = open(DiskChainStore::open(dir.path()).unwrap());
    for _ in 0..6 {
        let txs = (0..8_000).map(|_| whole.random_tx()).collect();
        chain.add_header(whole.mine(txs).header()).unwrap();
    }
    assert!(whole.snapshot.layers[0].bytes > 4 * pieces::PIECE_BYTES as u64);
    whole.give_to(chain);
    assert_eq!(whole.compare(&open(DiskChainStore::open(dir.path()).unwrap())), 0);
}

#[test]
fn a_large_snapshot_is_not_fetched_for_a_few_blocks_until_those_have_long_been_sought() {
    let (mut whole, mut chain) = (Whole::new(0), open(MemoryStore::default()));
    (0..12).for_each(|_| add(&mut chain, &whole.mine(Vec::new())));
    (0..4).for_each(|_| _ = chain.add_header(whole.mine(Vec::new()).header()));
    let mut is_met = |megabytes: u64, is_hopeless| {
        let layer = &mut whole.snapshot.layers[0];
        (layer.bytes, layer.block_bytes) = (megabytes << 20, (16 * 50) << 20);
        Need::Starved(is_hopeless).is_met_by(&whole.snapshot, &chain)
    };
    assert_eq!([is_met(150, false), is_met(250, false), is_met(250, true)], [true, false, true]);
}

#[test]
fn a_snapshot_grows_with_the_coins_and_not_with_the_age_of_the_chain() {
    let (mut whole, mut coin) = (Whole::new(0), Utxo::genesis(0));
    let mut bytes_at = |height| {
        while whole.chain.tip().height < height {
            let pass_on = |_| {
                let tx = TxBuilder::new([coin.clone()]).fee_sat(0).build();
                coin = Utxo::of(&tx, 0);
                tx
            };
            whole.mine((0..20).map(pass_on).collect());
        }
        whole.snapshot.bytes()
    };
    // Only the coinbases stay unspent.
    let (young, old) = (bytes_at(1_024), bytes_at(4_096));
    assert!(old - young < 3_072 * 70, "{young} {old}");
}

/// Builders of different releases must come to the same bytes, or none of their snapshots has a majority.
#[test]
fn the_format_has_not_changed() {
    let mut whole = Whole::new(0);
    let wide = TxBuilder::new([Utxo::genesis(7), Utxo::genesis(900)]).outputs(11_000).build();
    let child = TxBuilder::new([Utxo::of(&wide, 3), Utxo::of(&wide, 17)]).pad(40).build();
    [vec![wide], vec![], vec![child], vec![], vec![]]
        .into_iter()
        .for_each(|txs| _ = whole.mine(txs));
    assert_eq!(whole.snapshot.digest()[..4], [19, 87, 240, 26]);
}

/// How long a peer waits for 96 MiB of pieces, while strangers keep asking for pieces that do not exist.
fn time_to_serve(strangers: u64) -> Duration {
    let (mut server, mut now, mut served) = (Server::new(Moment::START), Moment::START, 0);
    let ask = |server: &mut Server, link, count| {
        (0..count).for_each(|_| server.handle_want_piece(link, [1; 32], &mut Outbox::default()));
    };
    (0..=strangers).for_each(|link| ask(&mut server, LinkId(link), serving::WINDOW));
    while served < (96 << 20) / pieces::PIECE_BYTES {
        now += Duration::from_millis(1);
        let Some((link, ids)) = server.begin_turn(now) else { continue };
        let is_honest = link == LinkId(0);
        let piece = vec![0; if is_honest { pieces::PIECE_BYTES } else { 0 }];
        served += if is_honest { ids.len() } else { 0 };
        server.end_turn(link, vec![piece; ids.len()], &mut Outbox::default(), now);
        ask(&mut server, link, ids.len());
    }
    now - Moment::START
}

#[test]
fn requests_for_missing_pieces_do_not_slow_a_snapshot() {
    assert!(time_to_serve(0) < Duration::from_secs(2));
    assert!(time_to_serve(95) < Duration::from_secs(10));
}

/// What each of 95 strangers keeps asking for.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Nuisance {
    Offers,
    /// Pieces of this length, which it never reads. When its queue is full, it comes back on a new link.
    Pieces(usize),
}

/// How long a peer waits for 480 MiB, which is five seconds' allowance, if a turn takes the disk 20 µs.
fn time_beside(nuisance: Nuisance) -> Duration {
    let mut whole = Whole::new(0);
    whole.mine(Vec::new());
    let signed = Arc::new(Certificate { snapshot: whole.snapshot, heartbeats: Vec::new() });
    let (mut server, mut now) = (Server::new(Moment::START), Moment::START);
    let ask = |server: &mut Server, link, count| {
        (0..count).for_each(|_| server.handle_want_piece(link, [1; 32], &mut Outbox::default()));
    };
    let mut sent = vec![0; if nuisance == Nuisance::Offers { 1 } else { 96 }];
    (0..sent.len()).for_each(|link| ask(&mut server, LinkId(link as u64), serving::WINDOW));
    let mut next_asking = now;
    while sent[0] < 480 << 20 && now < Moment::START + Duration::from_secs(100) {
        now += Duration::from_micros(20);
        if nuisance == Nuisance::Offers && now >= next_asking {
            (1..96).for_each(|link| server.handle_want_offer(LinkId(link), 0));
            next_asking = now + Duration::from_millis(100);
        }
        let turn = server.begin_turn(now);
        server.offer(Some(&signed), &mut Outbox::default(), now);
        let Some((link, ids)) = turn else { continue };
        let length = match nuisance {
            Nuisance::Pieces(length) if link != LinkId(0) => length,
            _ => pieces::PIECE_BYTES,
        };
        let pieces = ids.iter().map(|_| vec![0; length]).collect();
        server.end_turn(link, pieces, &mut Outbox::default(), now);
        ask(&mut server, link, ids.len());
        sent[link.0 as usize] += length * ids.len();
        if link != LinkId(0) && sent[link.0 as usize] > 36 << 20 {
            server.handle_peer_down(link);
            ask(&mut server, LinkId(sent.len() as u64), serving::WINDOW);
            sent.push(0);
        }
    }
    now - Moment::START
}

#[test]
fn requests_for_offers_take_nothing_from_pieces() {
    let time = time_beside(Nuisance::Offers);
    assert!(time <= Duration::from_secs(5), "{time:?}");
}

#[test]
fn requests_for_short_pieces_use_up_only_their_bytes() {
    let times = [0, 32].map(Nuisance::Pieces).map(time_beside);
    assert!(times.iter().all(|time| *time < Duration::from_secs(6)), "{times:?}");
}

#[test]
fn pieces_that_are_never_read_delay_a_snapshot_by_under_a_minute() {
    let time = time_beside(Nuisance::Pieces(pieces::PIECE_BYTES));
    assert!(time < Duration::from_secs(60), "{time:?}");
}

#[test]
fn a_snapshot_tells_what_its_last_blocks_cost_at_most() {
    compare_prices(|height| 100_000 * height, true);
}

#[test]
fn a_snapshot_tells_what_blocks_cost_whose_fees_were_not_claimed() {
    compare_prices(|_| 500_000, false);
}

/// Adopts a snapshot at each height. The first sixteen blocks are full, and pay `fee_sat_at` their heights.
fn compare_prices(fee_sat_at: fn(u64) -> u64, are_claimed: bool) {
    let rate = |prices: BlockPrices| prices.price.fee / i64::from(prices.price.size);
    let mut whole = Whole { chain: open_with(MemoryStore::default(), 10_400), ..Whole::new(0) };
    // The last three have layers of their own, which show that they had room.
    for height in 1..=19 {
        let (pad, fee_sat) = if height > 16 { (0, 900_000) } else { (9_890, fee_sat_at(height)) };
        let tx = TxBuilder::new([Utxo::genesis(height as u32)]).pad(pad).fee_sat(fee_sat).build();
        whole.mine_for(vec![tx], if are_claimed { fee_sat } else { 0 });
        let dir = tempfile::tempdir().unwrap();
        let open_disk = || open_with(DiskChainStore::open(dir.path()).unwrap(), 10_400);
        let mut other = open_disk();
        whole.blocks.iter().for_each(|block| _ = other.add_header(block.header()).unwrap());
        whole.give_to(other);
        let other = open_disk();
        let [truth, told] = [&whole.chain, &other]
            .map(|chain| Vec::from_iter(chain.recent_prices().take(3).map(rate)));
        assert_eq!(truth.len(), told.len(), "at {height}");
        let is_near = |(truth, told): (&i64, &i64)| (*truth..=truth + truth / 19).contains(told);
        assert!(truth.iter().zip(&told).all(is_near), "{truth:?} {told:?}");
        assert_eq!(truth[0] == 0, height > 16);
    }
}
