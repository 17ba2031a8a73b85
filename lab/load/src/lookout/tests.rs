use std::sync::atomic::{AtomicBool, Ordering};

use bitcoin::hashes::Hash;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{BlockHash, Txid};
use ferro_measure::Setup;
use ferro_workload::{Profile, Terrain};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use super::post::{serve, write};
use super::*;
use crate::recorder::Recorder;

const PERIOD: Duration = Duration::from_millis(5);

async fn listener() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

fn run_with_builders_at(start: Instant, addresses: &[SocketAddr]) -> Arc<Run> {
    let terrain =
        Terrain { entry_nodes: vec![], block_vbytes: 1, block_interval: None, pool_vbytes: 1 };
    let setup = Setup {
        unix_us: 0,
        nodes: addresses.len(),
        builders: addresses.len(),
        tip: BlockHash::all_zeros(),
        height: 0,
        alone: false,
        seed: 0,
        first_coin: 0,
        profile: Profile::peak(1.0, PERIOD),
        terrain,
    };
    let recorder = Recorder::start(setup.clone(), None).unwrap();
    let nodes = addresses.iter().copied().map(crate::tests::node_at).collect();
    Arc::new(Run::new(start, setup, nodes, recorder).0)
}

/// Answers polls on one connection. Its pool has `txid` once `holds` is set.
async fn builder(listener: TcpListener, txid: Txid, holds: Arc<AtomicBool>) {
    let mut stream = BufReader::new(listener.accept().await.unwrap().0);
    loop {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            assert!(stream.read_line(&mut head).await.unwrap() > 0);
        }
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        let mut body = vec![0; length.unwrap().parse().unwrap()];
        stream.read_exact(&mut body).await.unwrap();
        let answer = |call: Value| {
            let spender = holds.load(Ordering::Relaxed).then_some(txid);
            let result = match call["method"].as_str().unwrap() {
                "gettxspendingprevout" => json!([{"spendingtxid": spender}]),
                "getbestblockhash" => json!(BlockHash::all_zeros()),
                _ => Value::Null,
            };
            json!({"id": call["id"], "result": result})
        };
        let calls: Vec<Value> = serde_json::from_slice(&body).unwrap();
        let body = Value::from_iter(calls.into_iter().map(answer)).to_string();
        let reply = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        stream.write_all(reply.as_bytes()).await.unwrap();
    }
}

#[tokio::test]
async fn a_post_times_a_builder_that_the_lookout_cannot_hear() {
    let (start, holds) = (Instant::now(), Arc::new(AtomicBool::new(false)));
    let tx = TxBuilder::new([Utxo::genesis(1)]).fee_sat(1_000).build();
    let [(rpc, near), (_deaf, far), (post, address)] =
        [listener().await, listener().await, listener().await];
    let mut tasks = JoinSet::new();
    tasks.spawn(builder(rpc, tx.txid(), holds.clone()));
    tasks.spawn(serve(post, run_with_builders_at(start, &[near]), 0));
    let run = run_with_builders_at(start, &[far]);
    let mut watch =
        Lookout::with_posts(&run, PERIOD, &[address], &mut tasks).watch(7, start, &[&[tx]]);

    assert_eq!(watch.news.recv().await.unwrap().holds, Some(vec![false]));
    let taken_s = start.elapsed().as_secs_f64();
    holds.store(true, Ordering::Relaxed);
    let arrived_s = watch.arrival(start, &[]).await.0.arrived_s;
    assert!(taken_s <= arrived_s && arrived_s <= start.elapsed().as_secs_f64(), "{arrived_s}");
}

/// Passes bytes both ways, but none while `is_stalled` is set.
async fn link(listener: TcpListener, post: SocketAddr, is_stalled: Arc<AtomicBool>) {
    let near = listener.accept().await.unwrap().0.into_split();
    let far = TcpStream::connect(post).await.unwrap().into_split();
    let pass = async |mut from: OwnedReadHalf, mut to: OwnedWriteHalf| {
        let mut bytes = [0; 4096];
        while let Ok(count @ 1..) = from.read(&mut bytes).await {
            while is_stalled.load(Ordering::Relaxed) {
                sleep(PERIOD).await;
            }
            to.write_all(&bytes[..count]).await.unwrap();
        }
    };
    tokio::join!(pass(near.0, far.1), pass(far.0, near.1));
}

#[tokio::test]
async fn a_link_that_stalls_when_a_rescue_is_due_adds_nothing_to_its_time() {
    let (start, is_stalled) = (Instant::now(), Arc::new(AtomicBool::new(false)));
    let txs = [1, 2].map(|coin| TxBuilder::new([Utxo::genesis(coin)]).fee_sat(1_000).build());
    let [(rpc, near), (_deaf, far), (post, behind), (narrow, address)] =
        [listener().await, listener().await, listener().await, listener().await];
    let mut tasks = JoinSet::new();
    tasks.spawn(builder(rpc, txs[0].txid(), Arc::new(AtomicBool::new(true))));
    tasks.spawn(serve(post, run_with_builders_at(start, &[near]), 0));
    tasks.spawn(link(narrow, behind, is_stalled.clone()));
    let run = run_with_builders_at(start, &[far]);
    let lookout = Lookout::with_posts(&run, PERIOD, &[address], &mut tasks);

    let (due, packages) = (start + Duration::from_secs(3), [&txs[..1]]);
    let stalling = async {
        // News of a later order shows that the post has the first.
        lookout.watch(8, start, &[&txs[1..]]).news.recv().await.unwrap();
        is_stalled.store(true, Ordering::Relaxed);
    };
    let (watch, ()) = tokio::join!(biased; lookout.watch_from(7, due, due, &packages), stalling);
    sleep(Duration::from_secs(3)).await;
    let resumed_s = due.elapsed().as_secs_f64();
    is_stalled.store(false, Ordering::Relaxed);
    let arrived_s = watch.arrival(due, &[]).await.0.arrived_s;
    assert!(0.0 < arrived_s && arrived_s < resumed_s, "{arrived_s}");
}

/// A lookout, and the links on which a test speaks for its posts.
struct Scripted {
    lookout: Lookout,
    posts: Vec<OwnedWriteHalf>,
    _tasks: JoinSet<()>,
}

impl Scripted {
    async fn new(builders: usize) -> Self {
        let (mut listeners, mut tasks, mut posts) = (Vec::new(), JoinSet::new(), Vec::new());
        for _ in 0..builders {
            listeners.push(listener().await);
        }
        let addresses = Vec::from_iter(listeners.iter().map(|(_, address)| *address));
        let run = run_with_builders_at(Instant::now(), &addresses);
        let lookout = Lookout::with_posts(&run, PERIOD, &addresses, &mut tasks);
        for (listener, _) in listeners {
            let (mut orders, news) = listener.accept().await.unwrap().0.into_split();
            tasks.spawn(
                async move { _ = tokio::io::copy(&mut orders, &mut tokio::io::sink()).await },
            );
            posts.push(news);
        }
        Self { lookout, posts, _tasks: tasks }
    }

    fn watch(&self, number: u64) -> Watch {
        let tx = TxBuilder::new([Utxo::genesis(1)]).fee_sat(1_000).build();
        self.lookout.watch(number, self.lookout.run.start, &[&[tx]])
    }

    /// A round that asks about everything. Each change has its subject, when the old answer was last given, and the new.
    async fn round(&mut self, builder: usize, at_ms: u64, changes: &[(u64, Option<u64>, bool)]) {
        let poll =
            |at_ms: u64| json!({"asked_us": at_ms * 1_000 - 1, "answered_us": at_ms * 1_000});
        let changes = changes.iter().map(|(it, before, is_held)| (it, before.map(poll), [is_held]));
        let round = json!({"poll": poll(at_ms), "number": 0, "is_slow": false});
        write(&mut self.posts[builder], &(round, Vec::from_iter(changes))).await.unwrap();
    }

    /// Returns once the lookout has taken all that was said before.
    async fn flush(&mut self, at_ms: u64) {
        let mut mark = self.watch(u64::MAX);
        for builder in 0..self.posts.len() {
            self.round(builder, at_ms, &[(u64::MAX, None, true)]).await;
            mark.news.recv().await.unwrap();
        }
    }
}

#[tokio::test]
async fn rounds_that_change_nothing_wake_no_rescue_however_many_are_open() {
    let mut scripted = Scripted::new(40).await;
    let watches = Vec::from_iter((0..20_000).map(|number| scripted.watch(number)));
    let lacking = Vec::from_iter((0..20_000).map(|number| (number, None, false)));
    for builder in 0..40 {
        scripted.round(builder, 1, &lacking).await;
        for at_ms in 2..100 {
            scripted.round(builder, at_ms, &[]).await;
        }
    }
    scripted.flush(100).await;
    assert!(watches.iter().all(|watch| watch.news.len() == 40));
}

#[tokio::test]
async fn an_arrival_is_timed_by_the_38th_builder_however_late_its_news() {
    let mut scripted = Scripted::new(40).await;
    let watch = scripted.watch(7);
    for builder in 0..39 {
        scripted.round(builder, 101 + builder as u64, &[(7, None, true)]).await;
        while watch.news.len() <= builder {
            sleep(PERIOD).await;
        }
    }
    scripted.flush(18_000).await;
    let (timeline, laggards) = watch.arrival(scripted.lookout.run.start, &[]).await;
    assert_eq!((timeline.first_builder_s, timeline.arrived_s), (0.101, 0.138));
    assert!(format!("{laggards:?}").contains("(39, Silent)"), "{laggards:?}");
}

#[tokio::test]
async fn builders_that_hold_a_rescue_in_turn_are_not_taken_to_hold_it_at_once() {
    let mut scripted = Scripted::new(2).await;
    let watch = scripted.watch(7);
    scripted.round(0, 100, &[(7, None, true)]).await;
    scripted.round(0, 400, &[(7, Some(200), false)]).await;
    scripted.round(0, 11_000, &[(7, Some(10_900), true)]).await;
    scripted.round(1, 300, &[(7, None, true)]).await;
    scripted.flush(12_000).await;
    let (timeline, laggards) = watch.arrival(scripted.lookout.run.start, &[]).await;
    assert_eq!(timeline.arrived_s, 11.0);
    assert_eq!(format!("{laggards:?}"), "Laggards([(0, Late(11.0))])");
}
