//! A wallet that follows its outpoints by cursor alone must end up knowing what the chain has spent, whatever
//! happens to its nodes.

mod arming;
mod old_spends;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{BlockHash, ChainView, OutPoint, Script, Tx, Txid, genesis_outpoint};
use ferro_node::{
    BlockCall, Call, GroupSettings, LogLimits, Reply, SavedReply, SpendCursor, SpendState,
    WatchChange,
};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::rig::{Rig, contact, network};

const BUILDER: usize = 0;
const COINS: u32 = 120;

struct World {
    rig: Rig,
    rng: ChaCha8Rng,
    blocks: Vec<(BlockHash, Vec<Tx>)>,
    /// Makes every transaction and block differ from all before it.
    nonce: u32,
    watched: BTreeSet<OutPoint>,
    cursor: Option<SpendCursor>,
    /// What the wallet takes for confirmed. `None` is a spend that a node could not name.
    heard: BTreeMap<OutPoint, Option<(Txid, u32)>>,
    prunes: bool,
    awaits_search: bool,
    channels: Vec<arming::Channel>,
}

#[test]
fn a_lone_nodes_cursor_misses_no_spend() {
    seeds().for_each(|seed| World::new(seed, 1).run());
}

#[test]
fn a_cursor_that_goes_from_member_to_member_misses_no_spend() {
    seeds().for_each(|seed| World::new(seed, 3).run());
}

#[test]
fn members_across_the_world_from_each_other_answer_reads() {
    let mut world = World::new(0, 3);
    world.rig.delay = Duration::from_millis(120);
    let settled = world.rig.now + Duration::from_secs(20);
    while world.rig.turn(settled).is_some() {}
    for member in 1..=3 {
        assert!(matches!(world.call(member, Call::ReadBarrier), Reply::Done), "at {member}");
    }
}

fn seeds() -> impl Iterator<Item = u64> {
    let range = std::env::var("WATCH_SEEDS").unwrap_or("0..16".into());
    let (start, end) = range.split_once("..").expect("a range of seeds");
    let seeds = start.parse().unwrap()..end.parse().unwrap();
    seeds.inspect(|seed| println!("replay with WATCH_SEEDS={seed}..{}", seed + 1))
}

impl World {
    fn new(seed: u64, size: usize) -> Self {
        let (mut settings, prunes) = (network(1, size, 100_000, true), seed % 2 == 1);
        for relay in &mut settings[1..] {
            relay.chain.keep_blocks = prunes.then_some(24);
            relay.saved.keep_blocks = arming::KEEP_BLOCKS;
            let limits =
                LogLimits { compaction_entries: 4, absent_bytes: 512, ..LogLimits::default() };
            let members = (1..=size).filter(|_| size > 1).map(contact).collect();
            relay.group = GroupSettings { members, limits };
        }
        let mut rig = Rig::new(settings, seed);
        rig.hosts.iter_mut().for_each(|host| host.saved.delay = Duration::from_millis(3));
        let (blocks, nonce, watched, cursor, heard, awaits_search, channels) = Default::default();
        Self {
            rig,
            rng: ChaCha8Rng::seed_from_u64(seed),
            blocks,
            nonce,
            watched,
            cursor,
            heard,
            prunes,
            awaits_search,
            channels,
        }
    }

    fn run(mut self) {
        (1..self.rig.hosts.len()).for_each(|host| self.until_sure(host));
        for _ in 0..120 {
            match self.rng.random_range(0..19) {
                0..3 => self.change(false),
                3 => self.change(true),
                4..7 => self.mine(),
                7 => self.reorganize(),
                8..10 => self.crash(),
                10..13 => self.arm(),
                13 | 14 => self.close(true),
                15 => self.close(false),
                16 => self.abandon(),
                _ => self.catch_up(),
            }
            for _ in 0..self.rng.random_range(0..40) {
                self.rig.turn(self.rig.now + Duration::from_millis(5));
            }
            self.check_that_nothing_abandoned_has_fired();
        }
        self.catch_up();
        self.check_channels(true);
        (0..arming::KEEP_BLOCKS).for_each(|_| self.mine());
        self.check_channels(false);
        assert!(!self.heard.is_empty());
    }

    fn any_relay(&mut self) -> usize {
        (1..self.rig.hosts.len())
            .filter(|host| self.rig.is_running(*host))
            .choose(&mut self.rng)
            .unwrap()
    }

    /// Lets time pass until `attempt` gives something.
    fn insist<T>(&mut self, mut attempt: impl FnMut(&mut Self) -> Option<T>) -> T {
        let deadline = self.rig.now + Duration::from_secs(300);
        loop {
            if let Some(result) = attempt(self) {
                return result;
            }
            assert!(self.rig.now < deadline, "nothing has come of five minutes");
            let end = self.rig.now + Duration::from_millis(10);
            while self.rig.turn(end).is_some() {}
        }
    }

    fn call(&mut self, host: usize, call: Call) -> Reply {
        let (id, deadline) = (self.rig.call(host, call), self.rig.now + Duration::from_secs(60));
        loop {
            match self.rig.replies.pop_front() {
                Some((answered, reply)) if answered == id => return reply,
                _ => assert!(self.rig.turn(deadline).is_some(), "a call has had no reply"),
            }
        }
    }

    fn change(&mut self, is_removal: bool) {
        let count = self.rng.random_range(0..12);
        let coins =
            Vec::from_iter((0..count).map(|_| genesis_outpoint(self.rng.random_range(0..COINS))));
        for coin in &coins {
            _ = if is_removal { self.watched.remove(coin) } else { self.watched.insert(*coin) };
        }
        self.heard.retain(|coin, _| self.watched.contains(coin));
        let change =
            if is_removal { WatchChange::unwatch(coins) } else { WatchChange::watch(coins) };
        let count = self.insist(|world| {
            let host = world.any_relay();
            let Reply::Saved(SavedReply::Watching(count)) =
                world.call(host, Call::Watch(change.clone()))
            else {
                return None;
            };
            Some(count)
        });
        assert_eq!(count, Ok(self.watched.len()));
    }

    fn spends(&self) -> BTreeMap<OutPoint, (Txid, u32)> {
        let txs = (1..)
            .zip(&self.blocks)
            .flat_map(|(height, (_, txs))| txs.iter().map(move |tx| (tx, height)));
        txs.flat_map(|(tx, height)| tx.outpoints().map(move |coin| (coin, (tx.txid(), height))))
            .collect()
    }

    fn mine(&mut self) {
        let (spent, count) = (self.spends(), self.rng.random_range(0..4));
        let unspent =
            (0..COINS).map(Utxo::genesis).filter(|coin| !spent.contains_key(&coin.outpoint));
        let coins = unspent.choose_multiple(&mut self.rng, count);
        let spend = |coins: &[Utxo]| {
            TxBuilder::new(coins.to_vec()).fee_sat(1_000 + u64::from(self.nonce)).build()
        };
        self.mine_only(coins.chunks(2).map(spend).collect());
    }

    fn mine_only(&mut self, mut txs: Vec<Tx>) {
        self.nonce += 1;
        txs.push(TxBuilder::new([Utxo::genesis(COINS + self.nonce)]).fee_sat(1_000).build());
        let block = self.insist(|world| {
            let call = BlockCall::Generate {
                payout: Script::faucet(),
                txs: Some(txs.clone()),
                submit: true,
            };
            let Reply::Block(block) = world.call(BUILDER, Call::Block(call)) else { return None };
            Some(block.unwrap())
        });
        self.blocks.push((block.hash(), txs));
        self.note_due_channels();
    }

    fn reorganize(&mut self) {
        let depth = self.rng.random_range(1..4).min(self.blocks.len());
        if let Some((hash, _)) = self.blocks.split_off(self.blocks.len() - depth).first() {
            let reply = self.call(BUILDER, Call::Block(BlockCall::Invalidate(*hash)));
            assert!(matches!(reply, Reply::Invalidated(Ok(()))), "{reply:?}");
        }
        (0..=depth).for_each(|_| self.mine());
    }

    fn crash(&mut self) {
        let (host, is_group) = (self.any_relay(), self.rig.hosts.len() > 2);
        self.rig.kill(host, self.rng.random_range(0..3));
        if self.rng.random() {
            self.close(true);
        }
        match self.rng.random_range(0..6) {
            0 => self.mine(),
            1 => self.reorganize(),
            2 => {
                (0..30).for_each(|at| if at < 3 { self.mine() } else { self.mine_only(Vec::new()) })
            }
            3 if is_group => [true, false, false, true]
                .into_iter()
                .for_each(|is_removal| self.change(is_removal)),
            _ => {}
        }
        let machine = &mut self.rig.hosts[host];
        if is_group && self.rng.random_bool(0.3) {
            machine.saved.wipe();
            machine.log = Default::default();
        }
        if self.rng.random_bool(0.15) {
            machine.chain = Default::default();
        }
        self.rig.start(host);
        // A group survives one bad disk at a time.
        self.until_sure(host);
    }

    fn until_sure(&mut self, host: usize) {
        self.insist(|world| {
            matches!(world.call(host, Call::ReadBarrier), Reply::Done).then_some(())
        });
    }

    /// Reads pages, with the world going on between them, until a whole listing has met no change.
    fn catch_up(&mut self) {
        while self.read_page() {
            match self.rng.random_range(0..24) {
                0 => self.reorganize(),
                1 => self.mine(),
                2 => self.change(false),
                _ => {}
            }
        }
        self.awaits_search = true;
        while std::mem::take(&mut self.awaits_search) {
            while self.read_page() {}
        }
        let mut spends = self.spends();
        spends.retain(|coin, _| self.watched.contains(coin));
        assert_eq!(Vec::from_iter(self.heard.keys()), Vec::from_iter(spends.keys()));
        for (coin, heard) in &self.heard {
            assert!(heard.map_or(self.prunes, |heard| heard == spends[coin]), "{coin}: {heard:?}");
        }
    }

    /// Returns whether there is more to come.
    fn read_page(&mut self) -> bool {
        let (host, limit) = (self.any_relay(), self.rng.random_range(1..12));
        let page = self.insist(|world| {
            let is_sure = matches!(world.call(host, Call::ReadBarrier), Reply::Done);
            let (node, builder) = (world.rig.node(host), world.rig.node(BUILDER));
            (is_sure && node.chain().tip() == builder.chain().tip())
                .then(|| node.spends(world.cursor, limit))?
        });
        if let Some(fork_height) = page.undone_above {
            self.heard.retain(|_, heard| heard.is_none_or(|(_, height)| height <= fork_height));
        }
        let has_more = page.cursor.has_more();
        self.awaits_search |= page.is_searching;
        self.cursor = SpendCursor::from_bytes(&page.cursor.to_bytes());
        for spend in page.read().unwrap() {
            match (spend.state, spend.spender) {
                (SpendState::Confirmed(block), Some(spender)) => {
                    assert!(spender.tx.unwrap().outpoints().any(|coin| coin == spend.outpoint));
                    self.heard.insert(spend.outpoint, Some((spender.txid, block.height)));
                }
                (SpendState::Pruned, None) => _ = self.heard.entry(spend.outpoint).or_default(),
                (SpendState::Searching, None) => _ = self.rig.turn(self.rig.now),
                (SpendState::Pooled, Some(_)) => {}
                other => panic!("{other:?} is listed"),
            }
        }
        has_more
    }
}
