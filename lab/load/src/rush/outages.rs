//! Rescues at nodes that have just started or woken, and while a quarter of the network vanishes.
//!
//! | Block intervals from the start | |
//! |---|---|
//! | 1/6 | A quarter of the relays are killed, and another quarter paused. |
//! | 2/6 | They miss a block. |
//! | 4/6 to 1 | They come back one by one, each with rescues from that very moment on. |
//! | 8/6 | A full block is made. As it leaves, a quarter of the builders and relays fall silent. |

use std::ops::Range;
use std::time::Duration;

use ferro_chain::BlockHash;
use ferro_chain::wallet::FAUCET_ADDRESS;
use ferro_launcher::{LocalNetwork, Signal};
use ferro_rpc::client::CallError;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, sleep, sleep_until};

use super::Stage;
use super::report::Row;
use crate::LoadError;
use crate::channel::{Channel, Path, hex_all};
use crate::stages::Timeline;

/// So many are due at a node that comes back, within [`RETURN_SPAN`].
const RESCUES_PER_RETURN: usize = 10;
const RETURN_SPAN: Duration = Duration::from_millis(100);
/// So many are due at the survivors, within [`VANISHING_SPAN`] of when the block is asked for.
const SURVIVORS_RESCUES: usize = 300;
const VANISHING_SPAN: Duration = Duration::from_secs(3);
/// How soon a wallet calls a node again that is not up or not ready.
const RETRY_PAUSE: Duration = Duration::from_millis(20);

struct Wallets<'a> {
    stage: &'a Stage,
    rng: ChaCha8Rng,
    channels: u32,
}

/// The relays that neither restart nor sleep.
pub(super) fn steady(relays: Range<usize>) -> Range<usize> {
    relays.start..relays.end - 2 * (relays.len() / 4)
}

pub(super) async fn play(stage: &Stage, network: &mut LocalNetwork) -> Result<Vec<Row>, LoadError> {
    let rng = ChaCha8Rng::seed_from_u64(stage.run.setup.seed);
    let mut wallets = Wallets { stage, rng, channels: 0 };
    let [started, woken] = come_back(&mut wallets, network).await?;
    let survivors = vanish(&mut wallets, network).await?;
    Ok(vec![
        Row::new("started", &started),
        Row::new("woken", &woken),
        Row::new("survivors", &survivors),
    ])
}

async fn come_back(
    wallets: &mut Wallets<'_>,
    network: &mut LocalNetwork,
) -> Result<[Vec<Timeline>; 2], LoadError> {
    let (stage, setup) = (wallets.stage, &wallets.stage.run.setup);
    let absent = steady(setup.builders..setup.nodes).end..setup.nodes;
    let sleeps = |node: usize| node.is_multiple_of(2);
    sleep_until(after_sixths(stage, 1)).await;
    for node in absent.clone() {
        network.signal(node, if sleeps(node) { Signal::STOP } else { Signal::KILL });
    }
    sleep_until(after_sixths(stage, 2)).await;
    make_block(stage).await?;
    let (mut started, mut woken) = (JoinSet::new(), JoinSet::new());
    let gap = stage.block_interval / 3 / absent.len() as u32;
    for (node, nth) in absent.zip(0..) {
        sleep_until(after_sixths(stage, 4) + gap * nth).await;
        let (now, rescues) = (Instant::now(), if sleeps(node) { &mut woken } else { &mut started });
        match sleeps(node) {
            true => network.signal(node, Signal::CONT),
            false => block_in_place(|| network.restart(node))?,
        }
        for _ in 0..RESCUES_PER_RETURN {
            rescues.spawn(wallets.rescue(node, now..now + RETURN_SPAN, Vec::new()));
        }
    }
    Ok([started.join_all().await, woken.join_all().await])
}

/// The victims are paused, since a machine that loses power closes no connection.
async fn vanish(
    wallets: &mut Wallets<'_>,
    network: &LocalNetwork,
) -> Result<Vec<Timeline>, LoadError> {
    let (stage, setup) = (wallets.stage, &wallets.stage.run.setup);
    // The first builder makes the block.
    let [mut builders, mut relays] =
        [1..setup.builders, setup.builders..setup.nodes].map(Vec::from_iter);
    builders.shuffle(&mut wallets.rng);
    relays.shuffle(&mut wallets.rng);
    builders.truncate(setup.builders / 4);
    let survivors = relays.split_off(relays.len() / 4);

    sleep_until(after_sixths(stage, 8)).await;
    let (start, mut rescues) = (Instant::now() + RETURN_SPAN, JoinSet::new());
    for node in survivors.into_iter().cycle().take(SURVIVORS_RESCUES) {
        rescues.spawn(wallets.rescue(node, start..start + VANISHING_SPAN, builders.clone()));
    }
    sleep_until(start).await;
    make_block(stage).await?;
    let victims = [builders, relays].concat();
    victims.iter().for_each(|node| network.signal(*node, Signal::STOP));
    let timelines = rescues.join_all().await;
    victims.iter().for_each(|node| network.signal(*node, Signal::KILL));
    Ok(timelines)
}

impl Wallets<'_> {
    /// A rescue at `node` that is due at some time in `span`. The `absent` builders are not waited for.
    fn rescue(
        &mut self,
        node: usize,
        span: Range<Instant>,
        absent: Vec<usize>,
    ) -> impl Future<Output = Timeline> + use<> {
        self.channels += 1;
        let (stage, number) = (self.stage.clone(), self.channels);
        let txs = Channel::new(number, Path::Courier).rescue();
        let due = span.start + (span.end - span.start).mul_f64(self.rng.random());
        async move {
            sleep_until(due).await;
            let (client, params) = (&stage.run.nodes[node].client, (hex_all(&txs), 0));
            let submission = async {
                while client.call::<Value>("submitpackage", &params).await.is_err() {
                    sleep(RETRY_PAUSE).await;
                }
            };
            let watch = stage.lookout.watch(number.into(), due, &[&txs[1..]]);
            watch.timeline(due, &absent, submission).await.0
        }
    }
}

fn after_sixths(stage: &Stage, count: u32) -> Instant {
    stage.run.start + stage.block_interval * count / 6
}

async fn make_block(stage: &Stage) -> Result<Vec<BlockHash>, CallError> {
    stage.run.nodes[0].client.call("generatetoaddress", (1, FAUCET_ADDRESS)).await
}
