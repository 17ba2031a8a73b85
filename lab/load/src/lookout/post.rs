//! Polls a builder from its own host, for a [`Lookout`] on another.
//!
//! Polls that crossed the network would fill a narrow link, and wait in it. A post is told each subject once,
//! before it is due, and reports the times of each round and the answers that have changed. So a slow link delays the
//! news, but not the times in it.

use std::collections::BTreeMap;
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

use super::poller::{News, Packages, Poller, Round};
use super::{Change, Lookout};
use crate::watcher::Watched;
use crate::{LoadError, Run};

/// The subjects that have come, and the numbers of those that have gone. The period comes before the first.
type Order = (Vec<Vec<Watched>>, Vec<u64>);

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
        let covered = |round: Round| {
            subjects().values().filter(|subject| round.covers(subject)).cloned().collect()
        };
        loop {
            _ = sender.send(poller.next(covered).await);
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
        let (mut come, mut gone) = (lookout.open_subjects(None), Vec::new());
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
        loop {
            lookout.tell(builder, read(&mut reader).await?);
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

pub(super) async fn write<T: Serialize>(
    writer: &mut OwnedWriteHalf,
    message: &T,
) -> io::Result<()> {
    writer.write_all((serde_json::to_string(message)? + "\n").as_bytes()).await
}
