//! Wallets that share channels, a few of which are far busier than the rest. Their calls overlap,
//! and are judged for linearizability.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ferro_chain::Tx;
use ferro_check::gateway::history::Entry;
use ferro_check::gateway::shared::{Answer, Ask, Exchange, MOST_RECORDS, Server};
use ferro_rpc::client::CallError;
use ferro_rpc::unix_us;
use futures_util::{StreamExt, stream};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;
use tokio::time::sleep;

use super::Part;
use super::shared_channel::SharedChannel;
use super::stage::Stage;
use crate::witness::lock;

/// The search for an order is exponential in the calls that overlap, and one in doubt overlaps all
/// that follow. So a channel has only so many requests under way,
const MOST_AT_ONCE: u32 = 4;
/// and after so many calls in doubt, or so many of any kind, it is only read.
const MOST_DOUBTS: u32 = 3;
const MOST_CALLS: u32 = 200;
/// How often a wallet calls a node itself, and not a gateway.
const DIRECT_SHARE: f64 = 0.1;
const THINKING_MS: u64 = 80;
const BATCH_CHANNELS: usize = 500;
const LARGE_BATCH_CHANNELS: usize = 8;
const BATCHES_AT_ONCE: usize = 4;
const LAST_TRIES: u32 = 100;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// What the wallets know of all channels.
pub(super) struct Book {
    /// The channel of each rank, busiest first. A new one takes the place of one that is worn out.
    ranks: Vec<u32>,
    channels: Vec<Usage>,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    records: u8,
    calls: u32,
    doubts: u32,
    under_way: u32,
    /// Whether a block has spent its coins.
    is_settled: bool,
}

/// Gives each of `count` channels its first record.
pub(super) async fn open(stage: &Stage, count: u32) -> Arc<Mutex<Book>> {
    ask_all(stage, Server::Gateway(0), 0..count, Ask::Submit(0)).await;
    let channels = vec![Usage { records: 1, ..Usage::default() }; count as usize];
    Arc::new(Book { ranks: (0..count).collect(), channels }.into())
}

/// Calls until the time is up.
pub(super) async fn act(stage: Arc<Stage>, book: Arc<Mutex<Book>>, seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    while stage.is_on() {
        sleep(Duration::from_millis(rng.random_range(0..THINKING_MS))).await;
        let Some((channel, asks)) = lock(&book).draw(&mut rng) else { continue };
        let server = match rng.random_bool(DIRECT_SHARE) {
            true => Server::Node(rng.random_range(0..stage.nodes.len())),
            false => Server::Gateway(rng.random_range(0..stage.gateways.len())),
        };
        let exchanges = call(&stage, server, &[(channel, asks)]).await;
        lock(&book).note(channel, exchanges.iter().flat_map(|exchange| &exchange.calls));
    }
}

/// Lists every channel at a gateway and at each node, once all is healed.
pub(super) async fn audit(stage: &Stage, book: &Mutex<Book>) {
    stage.await_rest("the last fault").await;
    let count = lock(book).channels.len() as u32;
    for server in (0..stage.nodes.len()).map(Server::Node).chain([Server::Gateway(0)]) {
        let (from_us, unanswered) = (unix_us(), ask_all(stage, server, 0..count, Ask::List).await);
        let after = format!("that, listing every channel at {server:?}");
        stage.record(Entry::Rest {
            after,
            took_us: unix_us() - from_us,
            is_reached: unanswered == 0,
        });
    }
}

/// Makes one call for each channel, in batches, and again after -28. Returns how many never got further.
async fn ask_all(stage: &Stage, server: Server, channels: Range<u32>, ask: Ask) -> usize {
    let requests: Vec<_> = channels.map(|channel| (channel, vec![ask])).collect();
    let ask_some = async |batch: &[(u32, Vec<Ask>)]| {
        let mut left = batch.to_vec();
        for _ in 0..LAST_TRIES {
            let exchanges = call(stage, server, &left).await;
            let mut answers = exchanges.iter().map(|exchange| &exchange.calls[0].1);
            left.retain(|_| answers.next().is_none_or(|answer| *answer == Answer::NotReady));
            if left.is_empty() {
                break;
            }
            sleep(RETRY_PAUSE).await;
        }
        left.len()
    };
    let size = if stage.has(Part::LargeRecords) { LARGE_BATCH_CHANNELS } else { BATCH_CHANNELS };
    let batches = stream::iter(requests.chunks(size)).map(ask_some);
    batches.buffer_unordered(BATCHES_AT_ONCE).collect::<Vec<_>>().await.into_iter().sum()
}

/// Sends all these as one request, and records it. It returns nothing if no connection was made.
async fn call(stage: &Stage, server: Server, requests: &[(u32, Vec<Ask>)]) -> Vec<Exchange> {
    let client = match server {
        Server::Gateway(number) => &stage.gateways[number],
        Server::Node(number) => &stage.patient_nodes[number],
    };
    let channel = |number| SharedChannel::new(stage, number);
    let requests: Vec<_> = requests.iter().map(|(number, asks)| (channel(*number), asks)).collect();
    requests.iter().for_each(|(channel, asks)| name_records(stage, channel, asks));
    let calls =
        requests.iter().flat_map(|(channel, asks)| asks.iter().map(|ask| channel.call(*ask)));
    let calls: Vec<_> = calls.collect();
    let sent_us = unix_us();
    let mut replies = match client.batch(calls).await {
        Err(CallError::NotConnected(_) | CallError::PortClosed(_)) => return Vec::new(),
        replies => replies.map(Vec::into_iter),
    };
    let answered_us = unix_us();
    let mut next_reply = || match &mut replies {
        Ok(replies) => replies.next().expect("each call has a reply").parse(),
        Err(error) => Err(error.clone()),
    };
    let exchanges = requests.iter().map(|(channel, asks)| {
        // A reply that comes after a reorganization no longer shows that its child had confirmed.
        let was_confirmed = |record| {
            let until_us = |child: &Tx| lock(&stage.confirmed_until_us).get(&child.txid()).copied();
            channel.children(record).iter().any(|child| until_us(child) >= Some(sent_us))
        };
        let answer = |ask: &Ask| match (*ask, channel.answer(*ask, next_reply())) {
            (Ask::Submit(record), Answer::Done) if was_confirmed(record) => {
                (*ask, Answer::Confirmed)
            }
            call => call,
        };
        let calls = asks.iter().map(answer).collect();
        Exchange { channel: channel.number, server, sent_us, answered_us, calls }
    });
    let exchanges: Vec<_> = exchanges.collect();
    lock(&stage.history).extend(exchanges.iter().cloned().map(Entry::Exchange));
    exchanges
}

/// Lets those who follow events tell which record each is about.
fn name_records(stage: &Stage, channel: &SharedChannel, asks: &[Ask]) {
    for ask in asks {
        if let Ask::Submit(record) = *ask {
            let children = channel.children(record);
            lock(&stage.records)
                .extend(children.iter().map(|child| (child.txid(), (channel.number, record))));
        }
    }
}

impl Book {
    /// A channel and a request for it, unless the one that was drawn is too busy.
    fn draw(&mut self, rng: &mut impl Rng) -> Option<(u32, Vec<Ask>)> {
        let ranks = Zipf::new(self.ranks.len() as f64, 1.0).expect("there is a channel");
        let rank = rng.sample(ranks) as usize - 1;
        if self.channels[self.ranks[rank] as usize].is_worn_out() {
            self.ranks[rank] = self.channels.len() as u32;
            self.channels.push(Usage::default());
        }
        // Some requests go back to any channel, whose records a member may have lost since.
        let is_old = rng.random_bool(0.2);
        let channel =
            if is_old { rng.random_range(0..self.channels.len() as u32) } else { self.ranks[rank] };
        let usage = &mut self.channels[channel as usize];
        if usage.under_way == MOST_AT_ONCE {
            return None;
        }
        usage.under_way += 1;
        let is_batch = usage.doubts == 0 && usage.under_way == 1 && rng.random_bool(0.2);
        let length = if is_batch { rng.random_range(2..=4) } else { 1 };
        Some((channel, (0..length).map(|_| usage.draw(rng)).collect()))
    }

    fn note<'a>(&mut self, channel: u32, calls: impl Iterator<Item = &'a (Ask, Answer)>) {
        let usage = &mut self.channels[channel as usize];
        usage.under_way -= 1;
        for (ask, answer) in calls {
            usage.doubts +=
                u32::from(answer.is_doubtful() && matches!(ask, Ask::Submit(_) | Ask::Abandon(_)));
            usage.is_settled |=
                matches!(answer, Answer::Refused(reason) if reason.contains("missingorspent"));
        }
    }
}

impl Usage {
    fn is_worn_out(&self) -> bool {
        self.is_settled
            || self.records == MOST_RECORDS
            || self.doubts >= MOST_DOUBTS
            || self.calls >= MOST_CALLS
    }

    /// An earlier record that is sent again is a repeat, a short bump, or a return after its abandonment.
    fn draw(&mut self, rng: &mut impl Rng) -> Ask {
        let recent = self.records.saturating_sub(rng.random_range(1..=3));
        let name = Some(recent).filter(|_| rng.random_bool(0.6));
        let kind = rng.random_range(if self.is_worn_out() { 12..20 } else { 0..20 });
        self.calls += 1;
        match kind {
            0..3 => Ask::Abandon(name),
            3..6 if self.records > 0 => Ask::Submit(recent),
            3..12 => {
                self.records += 1;
                Ask::Submit(self.records - 1)
            }
            12..17 => Ask::Status(name),
            _ => Ask::List,
        }
    }
}
