//! Wallets that do anything at random, and clients that follow each gateway's tip and events.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ferro_chain::Txid;
use ferro_check::gateway::history::{Call, Child, Entry, Request, Shape};
use ferro_rpc::client::Events;
use ferro_rpc::unix_us;
use futures_util::future::join_all;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use tokio::time::{sleep, timeout};

use super::Part;
use super::channel::{COINS, Channel, FEES_SAT, LONE, RIVAL};
use super::stage::Stage;
use crate::witness::lock;

const MOST_CALLS_IN_A_ROW: usize = 10;
/// The longest pause between a wallet's calls. Late calls must often arrive after the next one.
const THINKING_MS: u64 = 80;
/// How long a node has to say what it holds, so that a paused one does not hold the wallets up.
const LOOK_TIME: Duration = Duration::from_millis(100);
const POLL_PERIOD: Duration = Duration::from_millis(10);

/// Works on one channel after another, and gives each call to either gateway. It often goes back to
/// an old one, whose records a node may have lost since.
pub(super) async fn act(stage: Arc<Stage>, seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut own: Vec<(Channel, Vec<Vec<Child>>)> = Vec::new();
    while stage.is_on() {
        let (index, calls) = if own.is_empty() || rng.random_bool(0.25) {
            let channel = Channel::new(&stage, stage.channel_count.fetch_add(1, Relaxed));
            lock(&stage.channels)
                .extend(channel.names().into_iter().map(|it| (it, channel.number)));
            own.push((channel, Vec::new()));
            (own.len() - 1, rng.random_range(1..=MOST_CALLS_IN_A_ROW))
        } else {
            (rng.random_range(0..own.len()), 1)
        };
        let (channel, submitted) = &mut own[index];
        for _ in 0..calls {
            let request = match stage.has(Part::LoneChildren) && rng.random_bool(0.2) {
                true if submitted.is_empty() && !channel.is_large => Request::Submit(vec![RIVAL]),
                true => Request::Submit(LONE.choose(&mut rng).copied().into_iter().collect()),
                false => draw(submitted, &mut rng),
            };
            if let Request::Submit(children) = &request {
                submitted.push(children.clone());
            }
            call(&stage, channel, rng.random_range(0..stage.gateways.len()), request).await;
            sleep(Duration::from_millis(rng.random_range(0..THINKING_MS))).await;
        }
    }
}

/// A new child is a bump or a cheaper retry, as its fee falls.
fn draw(submitted: &[Vec<Child>], rng: &mut impl Rng) -> Request {
    let earlier = submitted.choose(rng);
    let name = earlier.and_then(|it| it.choose(rng).copied()).filter(|_| rng.random_bool(0.6));
    let rungs = match (earlier, rng.random_range(0..20)) {
        (Some(_), 0..6) => return Request::Status(name),
        (Some(_), 6..9) => return Request::Abandon(name),
        (Some(children), 9..12) => return Request::Submit(children.clone()),
        _ if rng.random_bool(0.3) => rng.random_range(2..=3),
        _ => 1,
    };
    let coin = if rng.random_bool(0.8) { 0 } else { rng.random_range(0..COINS) };
    let within_reach = &FEES_SAT[..FEES_SAT.len().min(4 + 2 * submitted.len())];
    let fees_sat = within_reach.choose_multiple(rng, rungs);
    let mut children: Vec<_> =
        fees_sat.map(|&fee_sat| Child { coin, fee_sat, shape: Shape::Paired }).collect();
    children.sort_unstable();
    Request::Submit(children)
}

async fn call(stage: &Stage, channel: &Channel, gateway: usize, request: Request) {
    let sent_us = unix_us();
    let outcome = channel.call(&stage.gateways[gateway], &request).await;
    let answered_us = unix_us();
    let asked = stage.nodes.iter().filter(|_| !matches!(request, Request::Status(_)));
    let looks = join_all(asked.map(|node| timeout(LOOK_TIME, channel.look(node)))).await;
    let looks = looks.into_iter().map(Result::unwrap_or_default).collect();
    let (channel, looked_us) = (channel.number, unix_us());
    let clock_ahead_us = stage.clocks.as_ref().map(|it| it.least_ahead_us(gateway, sent_us));
    let call = Call {
        channel,
        gateway,
        sent_us,
        answered_us,
        request,
        outcome,
        looks,
        looked_us,
        clock_ahead_us,
    };
    stage.record(Entry::Call(call));
}

pub(super) async fn follow_tip(stage: Arc<Stage>, gateway: usize) {
    loop {
        if let Ok(height) = stage.gateways[gateway].call("getblockcount", ()).await {
            stage.record(Entry::Tip { gateway, height });
        }
        sleep(POLL_PERIOD).await;
    }
}

/// Reads `stream`, and whenever that ends asks for what came after the last event.
pub(super) async fn follow_events(stage: Arc<Stage>, gateway: usize, mut stream: Events) {
    #[derive(Deserialize)]
    struct Told {
        event: String,
        #[serde(default)]
        txids: Vec<Txid>,
    }
    let mut last_id = Some(0);
    loop {
        while let Ok((id, Told { event, txids })) = stream.next().await {
            last_id = id.or(last_id);
            let channel = txids.first().and_then(|it| lock(&stage.channels).get(it).copied());
            if channel.is_some() || event == "missed" {
                stage.record(Entry::Event { gateway, at_us: unix_us(), channel, name: event });
            }
        }
        sleep(POLL_PERIOD).await;
        stream = stage.gateways[gateway].events(last_id).await.unwrap_or(stream);
    }
}
