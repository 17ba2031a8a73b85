//! Reads the coins of many packages on other threads, so that the main loop finds them in the store's cache.
//!
//! A channel's funding is old, so its pages may well be on the disk only. The main loop would wait for each in turn.
//! Nothing depends on these reads: whatever they miss, the main loop reads itself.

use std::io;
use std::mem::ManuallyDrop;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{GENESIS_TXID, OutPoint, Tx};
use ferro_wire::carry::{Body, CarryMessage};
use ferro_wire::courier::CourierMessage;
use ferro_wire::gossip::GossipMessage;
use ferro_wire::gossip::feed::FeedMessage;
use ferro_wire::{Message, Moment};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

/// They mostly wait for the disk. They start when needed, and end when idle.
const THREADS: usize = 16;
/// Fewer coins are not worth waking a thread for.
const COINS_PER_JOB: usize = 32;
/// A herd's worth. Peers that name more coins than the disk can read get no more reads for it.
const MAX_JOBS: usize = 1_024;
/// Comparing each coin with every member of a long package would cost more than the needless reads.
const MAX_PARENTS: usize = 4;
/// The disk is slow if so many turns in a row, of those that read, wait for it this long and for a third of their time.
/// One such turn may only have lost its core.
const SLOW: (u8, Duration) = (4, Duration::from_micros(500));
/// Reading ahead hides that, so it goes on for this long.
const SLOW_FOR: Duration = Duration::from_secs(5);

/// The threads that read.
pub(crate) struct Readers {
    read: Arc<dyn Fn(&OutPoint) + Send + Sync>,
    /// Dropping a runtime waits for its jobs. A thread keeps the priority of the one that started it, so wallets have their own.
    for_wallets: ManuallyDrop<Runtime>,
    for_peers: ManuallyDrop<Runtime>,
    room: Arc<Semaphore>,
}

/// Reads ahead of what peers send, while the disk is slow. Otherwise every transaction would be looked up twice.
pub(crate) struct ReadAhead {
    readers: Arc<Readers>,
    coins: Vec<OutPoint>,
    /// The main loop's total, as of its last turn.
    waited: Duration,
    slow_turns: u8,
    slow_until: Moment,
}

impl Readers {
    pub(crate) fn new(read: impl Fn(&OutPoint) + Send + Sync + 'static) -> io::Result<Self> {
        let mut builder = Builder::new_current_thread();
        builder.thread_name("reader").max_blocking_threads(THREADS);
        let mut threads = || builder.build().map(ManuallyDrop::new);
        let (read, room) = (Arc::new(read), Arc::new(Semaphore::new(MAX_JOBS)));
        Ok(Self { read, for_wallets: threads()?, for_peers: threads()?, room })
    }

    /// Reads what these packages spend, if they are many.
    pub(crate) async fn read(&self, packages: Vec<&[Tx]>) {
        let coins = Vec::from_iter(packages.into_iter().flat_map(outside_coins));
        let coins = if coins.len() < COINS_PER_JOB { &[] } else { &coins[..] };
        let start = |coins| self.start(coins, &self.for_wallets);
        for job in Vec::from_iter(coins.chunks(COINS_PER_JOB).map_while(start)) {
            _ = job.await;
        }
    }

    fn start(&self, coins: &[OutPoint], threads: &Runtime) -> Option<JoinHandle<()>> {
        let place = self.room.clone().try_acquire_owned().ok()?;
        let (read, coins) = (self.read.clone(), coins.to_vec());
        Some(threads.spawn_blocking(move || {
            coins.iter().for_each(&*read);
            drop(place);
        }))
    }
}

impl ReadAhead {
    pub(crate) fn new(readers: Arc<Readers>) -> Self {
        Self {
            readers,
            coins: Vec::new(),
            waited: Duration::ZERO,
            slow_turns: 0,
            slow_until: Moment::START,
        }
    }

    /// Starts on the packages that a peer has sent.
    pub(crate) fn handle_message(&mut self, message: &Message, now: Moment) {
        if now >= self.slow_until {
            return;
        }
        let mut add = |txs: &[Tx]| self.coins.extend(outside_coins(txs));
        match message {
            Message::Courier(CourierMessage::Offer(_, txs)) => add(txs),
            Message::Courier(CourierMessage::Batch(offers) | CourierMessage::Herd(offers))
            | Message::Carry(CarryMessage::Herd(offers) | CarryMessage::Payments(_, offers)) => {
                offers.iter().for_each(|(_, txs)| add(txs));
            }
            Message::Gossip(
                GossipMessage::Deliver(packages)
                | GossipMessage::Push(packages)
                | GossipMessage::Feed(FeedMessage::Batch { packages, .. }),
            ) => {
                packages.iter().for_each(|txs| add(txs));
            }
            Message::Carry(CarryMessage::Request(request)) => {
                if let Body::Parcel(_, txs) = &request.body {
                    add(txs);
                }
            }
            _ => {}
        }
        let whole = self.coins.len() - self.coins.len() % COINS_PER_JOB;
        self.coins[..whole]
            .chunks(COINS_PER_JOB)
            .for_each(|coins| _ = self.readers.start(coins, &self.readers.for_peers));
        self.coins.drain(..whole);
    }

    /// The main loop has moved to a thread that has waited so long for the disk.
    pub(crate) fn begin_shift(&mut self, total: Duration) {
        self.waited = total;
    }

    /// `total` is how long the main loop's thread has ever waited for the disk.
    pub(crate) fn end_turn(&mut self, total: Duration, started: Moment, now: Moment) {
        let waited = total - std::mem::replace(&mut self.waited, total);
        if waited >= SLOW.1.max((now - started) / 3) {
            self.slow_turns = self.slow_turns.saturating_add(1);
            if self.slow_turns >= SLOW.0 {
                self.slow_until = now + SLOW_FOR;
            }
        } else if !waited.is_zero() {
            self.slow_turns = 0;
        }
    }
}

/// The coins that a package spends, but for its own outputs and for genesis coins, which have no pages.
fn outside_coins(txs: &[Tx]) -> impl Iterator<Item = OutPoint> {
    let is_outside = |coin: &OutPoint| {
        coin.txid != *GENESIS_TXID && txs.iter().take(MAX_PARENTS).all(|tx| tx.txid() != coin.txid)
    };
    txs.iter().flat_map(Tx::outpoints).filter(is_outside)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::{Barrier, Mutex};

    use ferro_chain::wallet::{TxBuilder, Utxo};

    use super::*;

    type Read = Arc<Mutex<BTreeSet<OutPoint>>>;

    /// A commitment with a confirmed coin, and a child with a genesis coin.
    fn close(number: u32) -> [Tx; 2] {
        let funding = TxBuilder::new([Utxo::genesis(number)]).build();
        let parent = TxBuilder::new([Utxo::of(&funding, 0)]).anchor().build();
        let child = TxBuilder::new([Utxo::anchor_of(&parent), Utxo::genesis(!number)]).build();
        [parent, child]
    }

    fn fundings(closes: &[[Tx; 2]]) -> BTreeSet<OutPoint> {
        closes.iter().flat_map(|[parent, _]| parent.outpoints()).collect()
    }

    #[tokio::test]
    async fn a_batch_waits_until_its_confirmed_coins_are_read_side_by_side() {
        let (read, all_at_once) = (Read::default(), Barrier::new(4));
        let noted = read.clone();
        let readers = Readers::new(move |coin| {
            all_at_once.wait();
            noted.lock().unwrap().insert(*coin);
        });
        let closes = Vec::from_iter((0..4 * COINS_PER_JOB as u32).map(close));
        readers.unwrap().read(closes.iter().map(|txs| &txs[..]).collect()).await;
        assert_eq!(*read.lock().unwrap(), fundings(&closes));
    }

    #[tokio::test]
    async fn what_peers_send_is_read_ahead_only_while_the_disk_is_slow() {
        let read = Read::default();
        let noted = read.clone();
        let readers = Readers::new(move |coin| _ = noted.lock().unwrap().insert(*coin));
        let mut ahead = ReadAhead::new(readers.unwrap().into());
        let closes = Vec::from_iter((0..COINS_PER_JOB as u32).map(close));
        let packages = closes.iter().map(|txs| txs.iter().cloned().collect()).collect();
        let message = Message::Gossip(GossipMessage::Deliver(packages));
        let (mut now, mut total) = (Moment::START, Duration::ZERO);
        // Each turn is how long it waits for the disk, and how long it takes.
        let mut read_after = async |turns_ms: &[(u64, u64)]| {
            for (waited_ms, took_ms) in turns_ms {
                let started = now;
                total += Duration::from_millis(*waited_ms);
                now += Duration::from_millis(*took_ms);
                ahead.end_turn(total, started, now);
            }
            ahead.handle_message(&message, now);
            drop(ahead.readers.room.acquire_many(MAX_JOBS as u32).await);
            std::mem::take(&mut *read.lock().unwrap())
        };
        assert!(read_after(&[(40, 41), (1, 9), (40, 41), (40, 41), (1, 9)]).await.is_empty());
        assert_eq!(read_after(&[(1, 2), (1, 2), (0, 2), (1, 2), (1, 2)]).await, fundings(&closes));
        assert_eq!(read_after(&[(1, 1_000)]).await, fundings(&closes));
        assert!(read_after(&[(0, 4_000)]).await.is_empty());
    }
}
