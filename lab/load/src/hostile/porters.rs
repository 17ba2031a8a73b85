//! Hands transactions to the builders by courier, so that no node saves them as a wallet's.
//!
//! Each builder takes from one heap as fast as it answers. What a slow one sits on is offered to another too.

use std::collections::{HashMap, HashSet, VecDeque};
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ferro_attack::connection;
use ferro_chain::{Tx, Txid};
use ferro_wire::courier::{Answer, CourierMessage, ParcelId, Priority};
use ferro_wire::peers::PeerMessage;
use ferro_wire::{Message, Purpose};
use futures_util::{StreamExt, stream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::Listing;
use crate::LoadError;

const OFFERS_AT_ONCE: usize = 64;
/// An offer that has had no verdict for so long is open to every builder again.
const VERDICT_PATIENCE: Duration = Duration::from_secs(2);
const IDLE_PAUSE: Duration = Duration::from_millis(50);
const REDIAL_PAUSE: Duration = Duration::from_secs(1);

/// A link to each builder. Dropping it ends them.
pub(super) struct Porters {
    heap: Arc<Mutex<Heap>>,
    _links: JoinSet<()>,
}

#[derive(Default)]
struct Heap {
    fresh: VecDeque<Box<dyn Iterator<Item = Tx> + Send>>,
    /// Each with when it was last taken, the oldest first.
    taken: VecDeque<(Instant, Tx)>,
    unjudged: HashSet<Txid>,
}

impl Porters {
    pub(super) fn start(listing: &Listing) -> Result<Self, LoadError> {
        let network = listing.directory.network_file()?.network();
        let (heap, mut links) = (Arc::<Mutex<Heap>>::default(), JoinSet::new());
        for builder in network.published.iter() {
            let (address, id, heap) = (builder.address, network.id, heap.clone());
            links.spawn(async move {
                loop {
                    let Err(error) = carry(address, id, &heap).await;
                    eprintln!("the fill lost its link to {address}: {error}");
                    sleep(REDIAL_PAUSE).await;
                }
            });
        }
        Ok(Self { heap, _links: links })
    }

    pub(super) fn add(&self, txs: impl Iterator<Item = Tx> + Send + 'static) {
        lock(&self.heap).fresh.push_back(Box::new(txs));
    }

    /// Waits until some builder has judged each.
    pub(super) async fn finish(self) {
        while !lock(&self.heap).is_done() {
            sleep(IDLE_PAUSE).await;
        }
    }
}

impl Heap {
    fn take(&mut self, now: Instant) -> Option<Tx> {
        while self.taken.pop_front_if(|(_, tx)| !self.unjudged.contains(&tx.txid())).is_some() {}
        let overdue = self.taken.pop_front_if(|(at, _)| *at + VERDICT_PATIENCE <= now);
        let tx = overdue.map(|(_, tx)| tx).or_else(|| self.next_fresh())?;
        self.unjudged.insert(tx.txid());
        self.taken.push_back((now, tx.clone()));
        Some(tx)
    }

    fn next_fresh(&mut self) -> Option<Tx> {
        loop {
            match self.fresh.front_mut()?.next() {
                Some(tx) => return Some(tx),
                None => self.fresh.pop_front(),
            };
        }
    }

    fn is_done(&self) -> bool {
        self.fresh.is_empty() && self.unjudged.is_empty()
    }
}

fn lock(heap: &Mutex<Heap>) -> MutexGuard<'_, Heap> {
    heap.lock().expect("nothing panics while it holds the heap")
}

/// Offers one builder what it can take, and again if it is too busy to judge that.
async fn carry(builder: SocketAddr, network: u64, heap: &Mutex<Heap>) -> io::Result<Infallible> {
    let (reader, mut writer) = connection::open(builder).await?;
    writer.send(&connection::hello(network, Purpose::Courier)).await?;
    // A stream keeps a message that is half read when a wait for it ends.
    let read = |mut reader: connection::Reader| async { Some((reader.next().await, reader)) };
    let mut messages = pin!(stream::unfold(reader, read));
    let (mut unanswered, mut postponed, mut serial) = (HashMap::new(), VecDeque::new(), 0);
    loop {
        while unanswered.len() < OFFERS_AT_ONCE
            && let Some(tx) = postponed.pop_front().or_else(|| lock(heap).take(Instant::now()))
        {
            serial += 1;
            let id = ParcelId { priority: Priority(0), serial };
            writer.send(&CourierMessage::Offer(id, [Tx::clone(&tx)].into()).into()).await?;
            unanswered.insert(serial, tx);
        }
        let Ok(Some(message)) = timeout(IDLE_PAUSE, messages.next()).await else { continue };
        match message? {
            Message::Courier(CourierMessage::Receipt(id, answer)) => {
                match unanswered.remove(&id.serial) {
                    Some(tx) if answer == Answer::Later => postponed.push_back(tx),
                    Some(tx) => _ = lock(heap).unjudged.remove(&tx.txid()),
                    None => {}
                }
            }
            Message::Peer(PeerMessage::Ping(nonce)) => {
                writer.send(&PeerMessage::Pong(nonce).into()).await?;
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use ferro_chain::wallet::{TxBuilder, Utxo};

    use super::*;

    #[test]
    fn what_a_slow_builder_sits_on_goes_to_another() {
        let txs = [1, 2].map(|coin| TxBuilder::new([Utxo::genesis(coin)]).fee_sat(1_000).build());
        let (mut heap, now) = (Heap::default(), Instant::now());
        heap.fresh.push_back(Box::new(txs.clone().into_iter()));
        let mut take = |at| heap.take(at).map(|tx| tx.txid());
        assert_eq!([now; 3].map(&mut take), [Some(txs[0].txid()), Some(txs[1].txid()), None]);

        heap.unjudged.remove(&txs[0].txid());
        let taken = [now + VERDICT_PATIENCE; 2].map(|at| heap.take(at).map(|tx| tx.txid()));
        assert_eq!(taken, [Some(txs[1].txid()), None]);
        assert!(!heap.is_done());
        heap.unjudged.remove(&txs[1].txid());
        assert!(heap.is_done());
    }
}
