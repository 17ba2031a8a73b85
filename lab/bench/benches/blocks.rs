//! What a block costs a relay, stage by stage: `cargo bench -p ferro-bench --bench blocks`.
//!
//! A minute of the peak workload goes into a pool, in batches as a feed brings it. A peer then announces a block made from that
//! pool, and the relay fetches, validates and saves it with the code and the store that a node uses.
//! Every stage runs on this thread and is timed by its CPU time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use cpu_time::ThreadTime;
use ferro_chain::{
    Block, BlockDraft, BuilderKey, Chain, ChainEvent, ChainParams, ChainStore, ChainView,
    MemoryStore, Script, StandInVerifier, TipChange,
};
use ferro_pool::{Limits, Listing, Options, Pool, Sender, TemplateDraft};
use ferro_relay::{Direction, LinkAction, Outbox, Peer};
use ferro_store::DiskChainStore;
use ferro_sync::blocks::{Blocks, Context};
use ferro_wire::blocks::Preview;
use ferro_wire::gossip::GossipMessage;
use ferro_wire::{LinkId, Message, Moment, NodeId, Purpose};
use ferro_workload::{FIRST_ATTACKER_COIN, Profile, Submission, Terrain, Workload};

/// The allocator of a node, which decides where transactions lie.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SECRET: [u8; 32] = [1; 32];
const LINK: LinkId = LinkId(1);
const INTERVAL: Duration = Duration::from_secs(60);
const BATCH_EVERY: Duration = Duration::from_millis(500);
const MESSAGE_PACKAGES: usize = 180;
const GROUP_PACKAGES: usize = 24;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 4)]
    blocks: u32,
    #[arg(long, default_value_t = 30_000_000)]
    block_vbytes: u64,
    /// Undo all the blocks at the end.
    #[arg(long)]
    undo: bool,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

/// One end of the link.
struct End {
    chain: Chain,
    blocks: Blocks,
    outbox: Outbox,
}

/// The CPU time of each stage of one block: in all, and of its longest piece.
#[derive(Default)]
struct Stages(BTreeMap<String, (Duration, Duration)>);

fn main() {
    let args = Args::parse();
    let builders = [BuilderKey::public_key(&SECRET)].into();
    let params = ChainParams {
        builders,
        block_vbytes: args.block_vbytes,
        block_interval_s: 60,
        ..ChainParams::default()
    };
    let key = BuilderKey::new(&SECRET, &params).expect("it is listed");
    let dir = tempfile::tempdir().expect("a scratch directory");
    let disk = DiskChainStore::open(dir.path()).expect("an empty store");
    let mut relay = End::new(&params, Arc::new(disk));
    let limits = Limits { block_vbytes: params.template_vbytes(), ..Limits::default() };
    let terrain = Terrain {
        entry_nodes: (0..48).collect(),
        block_vbytes: args.block_vbytes,
        block_interval: Some(INTERVAL),
        pool_vbytes: limits.max_vbytes,
    };
    let mut pool = Pool::new(limits, Arc::new(StandInVerifier::new(0)), args.seed);
    let profile = Profile::peak(3_000.0, INTERVAL * args.blocks);
    let mut workload = Workload::new(&profile, &terrain, 0..FIRST_ATTACKER_COIN, args.seed);

    for height in 1..=args.blocks {
        let (mut stages, reads) = (Stages::default(), read_calls());
        let (mut now, admitted_before) =
            (INTERVAL * (height - 1), pool.totals().stats.admitted_txs);
        while now < INTERVAL * height {
            now += BATCH_EVERY;
            admit((&mut workload, now), &mut pool, &relay.chain, &mut stages);
        }
        let admitted = pool.totals().stats.admitted_txs - admitted_before;
        println!("{admitted} admitted");
        std::mem::take(&mut stages).print(admitted as usize);
        let (pooled, admission_reads) = (pool.len(), read_calls() - reads);
        let mut draft = TemplateDraft::default();
        let mut advance = || pool.advance_template(&mut draft, params.template_vbytes());
        let slice = || stages.time("builder, main loop: template", &mut advance);
        let template =
            std::iter::repeat_with(slice).find_map(|template| template).expect("it ends");
        let (parent, payout) = (relay.chain.tip(), Script::faucet());
        let (txs, fee_sat) = (template.txs, template.fee_sat);
        let draft = BlockDraft { parent, unix_ms: 0, txs, fee_sat, payout, extra_nonce: 0 };
        let block =
            stages.time("builder, job: assemble", || draft.assemble(&key).expect("it fits"));
        let (tx_count, size) = (block.txs().len(), block.size());
        block.txs().iter().for_each(|tx| workload.handle_confirmed(&tx.txid()));

        let received_bytes = fetch(&mut relay, &pool, block, &mut stages);
        connect(&mut relay, &mut pool, &mut stages);
        assert_eq!(relay.chain.tip().height, height, "the block is valid");
        println!(
            "block {height}: {tx_count} of {pooled} pooled, {size} bytes, {received_bytes} received"
        );
        let block_reads = read_calls() - reads - admission_reads;
        println!(
            "  the store was read {admission_reads} times before it, and {block_reads} for it"
        );
        stages.print(tx_count);
    }
    if args.undo {
        let (chain, mut stages) = (&mut relay.chain, Stages::default());
        let undone = chain.tree().path(ferro_chain::HeaderId::GENESIS, chain.tip_id());
        let tx_count = undone.iter().map(|id| chain.tree()[*id].tx_count() as usize).sum();
        chain.invalidate(&chain.tree()[undone[0]].hash()).expect("nothing is pruned");
        connect(&mut relay, &mut pool, &mut stages);
        println!("{tx_count} undone, {} pooled", pool.len());
        stages.print(tx_count);
    }
}

/// Decodes and admits what is due before `end`.
fn admit(
    (workload, end): (&mut Workload, Duration),
    pool: &mut Pool,
    chain: &Chain,
    stages: &mut Stages,
) {
    let due = std::iter::from_fn(|| {
        workload.next_at().filter(|at| *at < end).and_then(|_| workload.next())
    });
    let batch = Vec::from_iter(due);
    let encode = |submissions: &[Submission]| {
        let packages = submissions.iter().map(|it| it.txs.iter().cloned().collect()).collect();
        let mut bytes = Vec::new();
        Message::from(GossipMessage::Deliver(packages)).encode_compact(&mut bytes);
        bytes
    };
    let encoded = Vec::from_iter(batch.chunks(MESSAGE_PACKAGES).map(encode));
    let packages = stages.time("main loop: decode", || {
        let decode = |bytes: &Vec<u8>| match Message::decode(bytes) {
            Ok(Message::Gossip(GossipMessage::Deliver(packages))) => packages,
            _ => unreachable!("it was encoded so"),
        };
        Vec::from_iter(encoded.iter().flat_map(decode))
    });
    let options = Options { sender: Sender::Peer { quote_ops: 0 }, ..Options::default() };
    let mut verdicts = Vec::with_capacity(batch.len());
    stages.time("main loop: admit", || {
        for group in packages.chunks(GROUP_PACKAGES) {
            pool.expect(group.iter().flat_map(|txs| txs.iter().take(4)));
            verdicts.extend(group.iter().map(|txs| pool.submit(txs, chain, options).is_ok()));
            pool.drain_changes();
        }
    });
    batch
        .iter()
        .zip(verdicts)
        .for_each(|(submission, is_in)| workload.handle_answer(submission.id, is_in));
}

/// Has a peer offer `block`, and returns how many bytes the relay needed.
fn fetch(relay: &mut End, pool: &Pool, block: Block, stages: &mut Stages) -> usize {
    let mut peer = End::new(relay.chain.params(), Arc::new(MemoryStore::default()));
    let tree = relay.chain.tree();
    for id in tree.path(ferro_chain::HeaderId::GENESIS, relay.chain.tip_id()) {
        peer.chain.add_header(tree[id].header()).expect("the relay took it");
    }
    let key = BuilderKey::new(&SECRET, relay.chain.params()).expect("it is listed");
    stages.time("builder, job: preview", || {
        let ids = Preview::ids_of(&block);
        let preview = Preview::sign(&block, &ids, pool.first_left_out(), &key);
        peer.blocks.add_own_preview(preview, ids, Moment::START);
    });
    let id = peer.chain.add_block(Arc::new(block), Default::default()).expect("it is signed");
    let now = Moment::START + INTERVAL;
    peer.drive(now, 0, |blocks, context| blocks.announce(id, context));
    for end in [&mut peer, &mut *relay] {
        let (id, address) = (NodeId([0; 32]), ([127, 0, 0, 1], 1).into());
        let (direction, purpose) = (Direction::Outbound, Purpose::Gossip);
        let peer = Peer { link: LINK, id, address, direction, purpose, is_builder: false };
        end.drive(now, 0, |blocks, context| blocks.handle_peer_up(&peer, context));
    }
    let (best, mut received_bytes) = (relay.chain.best_block(), 0);
    while relay.chain.best_block() == best {
        stages.time("peer: serve", || {
            peer.receive(now, 0, &mut relay.outbox);
            peer.drive(now, 0, Blocks::advance);
            while let Some(job) = peer.blocks.poll_job(&peer.chain, |_| None) {
                peer.drive(now, 0, |blocks, context| blocks.finish(job.run(), context));
            }
        });
        received_bytes +=
            stages.time("main loop: messages", || relay.receive(now, pool.len(), &mut peer.outbox));
        let mut listing = Listing::default();
        let mut list = |price| {
            stages.time("main loop: list the pool", || pool.advance_listing(&mut listing, price))
        };
        let pooled = |price| std::iter::repeat_with(|| list(price)).find_map(|txs| txs);
        if let Some(job) = relay.blocks.poll_job(&relay.chain, pooled) {
            let outcome = stages.time("job: match", || job.run());
            stages.time("main loop: messages", || {
                relay.drive(now, pool.len(), |blocks, context| blocks.finish(outcome, context))
            });
        }
    }
    received_bytes
}

fn connect(relay: &mut End, pool: &mut Pool, stages: &mut Stages) {
    while relay.chain.needs_tick() || !relay.chain.is_settled() {
        while let Some(job) = relay.chain.poll_job() {
            let outcome = stages.time(&format!("job: {job:?}"), || job.run());
            if let Some(ChainEvent::MoveReady(next)) = relay.chain.finish(outcome) {
                let TipChange { connected, disconnected, .. } = next.change();
                let undone: Vec<_> = disconnected.iter().map(|block| block.clone() as _).collect();
                let returning = (!undone.is_empty()).then(|| {
                    let reorganization = pool.reorganization(undone, Vec::new());
                    stages.time("job: find what returns", || reorganization.run(&*next))
                });
                pool.begin_tip_change(
                    connected.iter().map(|block| block.clone() as _).collect(),
                    returning,
                    0,
                );
                pool.expect_slots(next.checked().clone());
                let mut prepare = || pool.prepare_tip_change(&*next, 8_192);
                while !stages.time("main loop: prepare the pool", &mut prepare) {}
                relay.chain.move_tip(&next);
                stages.time("main loop: switch", || pool.commit_tip_change());
                while pool.wants_tidying() {
                    stages.time("main loop: tidy the pool", || {
                        pool.tidy(1_024);
                        pool.drain_changes();
                    });
                }
            }
        }
        relay.chain.tick();
    }
    while let Some(job) = relay.chain.poll_job() {
        stages.time(&format!("job: {job:?}"), || job.run());
    }
}

/// How often this process has read a file, by Linux's count.
fn read_calls() -> u64 {
    let counters = std::fs::read_to_string("/proc/self/io").unwrap_or_default();
    counters.lines().find_map(|line| line.strip_prefix("syscr: ")?.parse().ok()).unwrap_or(0)
}

impl End {
    fn new(params: &ChainParams, store: Arc<dyn ChainStore>) -> Self {
        let verifier = Arc::new(StandInVerifier::new(0));
        let chain = Chain::open(params.clone(), store, verifier, Default::default())
            .expect("an empty store");
        Self { blocks: Blocks::new(&chain, false, 0), chain, outbox: Outbox::default() }
    }

    fn drive(
        &mut self,
        now: Moment,
        pooled_txs: usize,
        input: impl FnOnce(&mut Blocks, &mut Context<'_>),
    ) {
        let Self { chain, blocks, outbox } = self;
        input(blocks, &mut Context { chain, pooled_txs, outbox, now });
    }

    /// Takes all that the other end has sent, and returns its length.
    fn receive(&mut self, now: Moment, pooled_txs: usize, sent: &mut Outbox) -> usize {
        let mut bytes = 0;
        while let Some(LinkAction::Send { message, .. }) = sent.poll() {
            bytes += message.encoded_len();
            let Message::Block(message) = message else { continue };
            self.drive(now, pooled_txs, |blocks, context| {
                blocks.handle_message(LINK, message, context)
            });
        }
        bytes
    }
}

impl Stages {
    fn print(self, tx_count: usize) {
        for (stage, (time, longest)) in self.0 {
            let ms = time.as_secs_f64() * 1e3;
            let each_us = time.as_secs_f64() * 1e6 / tx_count as f64;
            let longest_ms = longest.as_secs_f64() * 1e3;
            println!("  {stage:<32}{ms:>8.1} ms{each_us:>6.2} µs each{longest_ms:>8.1} ms at once");
        }
    }

    fn time<T>(&mut self, stage: &str, work: impl FnOnce() -> T) -> T {
        let start = ThreadTime::now();
        let result = work();
        let took = start.elapsed();
        let (total, longest) = self.0.entry(stage.to_owned()).or_default();
        (*total, *longest) = (*total + took, took.max(*longest));
        result
    }
}
