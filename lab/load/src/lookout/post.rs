//! Polls a builder from its own host, for a [`Lookout`] on another.
//!
//! Polls that crossed the network would fill a narrow link, and wait in it. A post is told each subject once,
//! before it is due, and reports the times of each round and the answers that have changed. So a slow link delays the
//! news, but not the times in it.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::poller::{Holds, Packages, Poller, Round};
use super::{Change, Lookout};
use crate::watcher::Watched;
use crate::{LoadError, Run};

/// The subjects that have come, and the numbers of those that have gone. The period comes before the first.
type Order = (Vec<Vec<Watched>>, Vec<u64>);
type News = (Round, Vec<(u64, Holds)>);

pub(crate) async fn open(address: SocketAddr) -> Result<TcpListener, LoadError> {
    TcpListener::bind(address).await.map_err(|error| LoadError::Listen { address, error })
}

/// Polls the host's `node` for whoever connects, for ever.
pub(crate) async fn serve(listener: TcpListener, run: Arc<Run>, node: usize) {
    let mut lookouts = JoinSet::new();
    while let Ok((stream, _)) = listener.accept().await {
        lookouts.spawn(report(stream, run.clone(), node));
    }
}

async fn report(stream: TcpStream, run: Arc<Run>, node: usize) -> io::Result<Infallible> {
    let (mut reader, mut writer) = split(stream)?;
    let mut poller = Poller::new(&run, node, read(&mut reader).await?);
    let subjects = Mutex::new(BTreeMap::<u64, Packages>::new());
    let subjects = || subjects.lock().expect("nothing panics while it holds the subjects");
    // The polls go on while the link is full.
    let (sender, mut outbox) = mpsc::unbounded_channel::<News>();
    let obeying = async {
        loop {
            let (come, gone): Order = read(&mut reader).await?;
            let mut subjects = subjects();
            let come = come.into_iter().map(|it| Packages::from_iter(it.into_iter().map(Arc::new)));
            subjects.extend(come.filter_map(|it| Some((it.first()?.id, it))));
            gone.iter().for_each(|number| _ = subjects.remove(number));
        }
    };
    let polling = async {
        let mut told = HashMap::new();
        loop {
            let (round, mut answers) = poller.next(|| subjects().values().cloned().collect()).await;
            told.retain(|number, _| subjects().contains_key(number));
            answers.retain(|(id, holds)| told.insert(*id, holds.clone()).as_ref() != Some(holds));
            _ = sender.send((round, answers));
        }
    };
    let telling = async {
        loop {
            write(&mut writer, &outbox.recv().await.expect("the sender lives as long")).await?;
        }
    };
    tokio::select! { end = obeying => end, end = polling => end, end = telling => end }
}

/// Has the post at `address` poll for `lookout`, as long as it can be reached.
pub(super) async fn consult(
    lookout: &Lookout,
    builder: usize,
    address: SocketAddr,
    period: Duration,
) -> io::Result<Infallible> {
    let (mut reader, mut writer) = split(TcpStream::connect(address).await?)?;
    write(&mut writer, &period).await?;
    let ordering = async {
        let mut changes = lookout.changes.subscribe();
        let (mut come, mut gone) = (lookout.open_subjects(), Vec::new());
        loop {
            while !changes.is_empty() {
                match changes.recv().await.map_err(io::Error::other)? {
                    Change::Come(packages) => come.push(packages),
                    Change::Gone(number) => gone.push(number),
                }
            }
            if come.len() + gone.len() > 0 {
                let copy = |it: Packages| it.into_iter().map(Arc::unwrap_or_clone).collect();
                let order = (come.drain(..).map(copy).collect(), std::mem::take(&mut gone));
                write::<Order>(&mut writer, &order).await?;
            }
            sleep(period).await;
        }
    };
    let hearing = async {
        let mut known = HashMap::new();
        loop {
            let (round, changes): News = read(&mut reader).await?;
            known.extend(changes);
            known.retain(|number, holds| lookout.tell(*number, builder, round, holds));
        }
    };
    tokio::select! { end = ordering => end, end = hearing => end }
}

type Reader = Lines<BufReader<OwnedReadHalf>>;

fn split(stream: TcpStream) -> io::Result<(Reader, OwnedWriteHalf)> {
    stream.set_nodelay(true)?;
    let (reader, writer) = stream.into_split();
    Ok((BufReader::new(reader).lines(), writer))
}

async fn read<T: DeserializeOwned>(reader: &mut Reader) -> io::Result<T> {
    let line = reader.next_line().await?.ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok(serde_json::from_str(&line)?)
}

async fn write<T: Serialize>(writer: &mut OwnedWriteHalf, message: &T) -> io::Result<()> {
    writer.write_all((serde_json::to_string(message)? + "\n").as_bytes()).await
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use bitcoin::hashes::Hash;
    use ferro_chain::wallet::{TxBuilder, Utxo};
    use ferro_chain::{BlockHash, Txid};
    use ferro_measure::Setup;
    use ferro_workload::{Profile, Terrain};
    use serde_json::{Value, json};
    use tokio::io::AsyncReadExt;
    use tokio::time::Instant;

    use super::*;
    use crate::recorder::Recorder;

    const PERIOD: Duration = Duration::from_millis(5);

    async fn listener() -> (TcpListener, SocketAddr) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        (listener, address)
    }

    fn run_with_builder_at(start: Instant, address: SocketAddr) -> Arc<Run> {
        let terrain =
            Terrain { entry_nodes: vec![], block_vbytes: 1, block_interval: None, pool_vbytes: 1 };
        let setup = Setup {
            unix_us: 0,
            nodes: 1,
            builders: 1,
            tip: BlockHash::all_zeros(),
            height: 0,
            alone: false,
            seed: 0,
            first_coin: 0,
            profile: Profile::peak(1.0, PERIOD),
            terrain,
        };
        let recorder = Recorder::start(setup.clone(), None).unwrap();
        Arc::new(Run::new(start, setup, vec![crate::tests::node_at(address)], recorder).0)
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
        tasks.spawn(serve(post, run_with_builder_at(start, near), 0));
        let run = run_with_builder_at(start, far);
        let mut watch =
            Lookout::with_posts(&run, PERIOD, &[address], &mut tasks).watch(7, start, &[&[tx]]);

        // An answer that has not changed is not sent again, but still makes a sighting.
        for _ in 0..2 {
            assert_eq!(watch.news.recv().await.unwrap().holds, Some(vec![false]));
        }
        let taken_s = start.elapsed().as_secs_f64();
        holds.store(true, Ordering::Relaxed);
        let arrived_s = watch.arrival(start, &[]).await.arrived_s;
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
        tasks.spawn(serve(post, run_with_builder_at(start, near), 0));
        tasks.spawn(link(narrow, behind, is_stalled.clone()));
        let run = run_with_builder_at(start, far);
        let lookout = Lookout::with_posts(&run, PERIOD, &[address], &mut tasks);

        let (due, packages) = (start + Duration::from_secs(3), [&txs[..1]]);
        let stalling = async {
            // News of a later order shows that the post has the first.
            lookout.watch(8, start, &[&txs[1..]]).news.recv().await.unwrap();
            is_stalled.store(true, Ordering::Relaxed);
        };
        let (watch, ()) =
            tokio::join!(biased; lookout.watch_from(7, due, due, &packages), stalling);
        sleep(Duration::from_secs(3)).await;
        let resumed_s = due.elapsed().as_secs_f64();
        is_stalled.store(false, Ordering::Relaxed);
        let arrived_s = watch.arrival(due, &[]).await.arrived_s;
        assert!(0.0 < arrived_s && arrived_s < resumed_s, "{arrived_s}");
    }
}
