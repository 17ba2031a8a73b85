//! Channels whose closes are contested: pinned first, and cycled once the pin is outbid.
//!
//! A [`Contest`] is the transactions, which the simulator plays too. [`run`] plays them on a real
//! network, through RPC.

use std::time::Duration;

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use futures_util::future::try_join_all;
use serde::Serialize;
use serde::de::IgnoredAny;
use tokio::time::{Instant, sleep, sleep_until};

use crate::client::CallError;
use crate::measure::{PROMISED_S, Percentiles, quorum};
use crate::network::NodeEntry;
use crate::scenario::actor::Actor;
use crate::scenario::channel::anchor_child;

/// The time between moves: enough for each to have spread.
pub const MOVE: Duration = Duration::from_secs(2);
/// The genesis coins from here up, which neither the workload nor the attackers reach.
const FIRST_COIN: u32 = 1 << 30;
/// On a real network all fees are this many times the least, so that even the pin beats the floor
/// of scarce blocks.
const PRICE: u64 = 50;
const POLL: Duration = Duration::from_millis(10);

/// Four moves: the attacker's `pin`, the wallet's `rescue`, and then the attacker's `displacer` and
/// its `withdrawal`, after which the rescue must come back by itself.
pub struct Contest {
    /// A revoked commitment, with as large a child as version 3 allows.
    pub pin: [Tx; 2],
    /// The honest commitment, with a child that outbids the pin.
    pub rescue: [Tx; 2],
    /// Takes the honest commitment's anchor.
    pub displacer: Tx,
    /// Spends the displacer's other coin.
    pub withdrawal: Tx,
}

impl Contest {
    /// `price` multiplies every fee.
    pub fn new([funding, ours, theirs, bait]: [Utxo; 4], price: u64) -> Self {
        let commitment = |outputs| {
            TxBuilder::new([funding.clone()]).version(3).outputs(outputs).anchor().build()
        };
        let (revoked, honest) = (commitment(3), commitment(2));
        let child = |parent, coin, fee_sat| anchor_child(parent, coin).fee_sat(fee_sat * price);
        Self {
            pin: [revoked.clone(), child(&revoked, theirs, 6_000).pad(800).build()],
            rescue: [honest.clone(), child(&honest, ours, 60_000).build()],
            displacer: child(&honest, bait.clone(), 61_000).build(),
            withdrawal: TxBuilder::new([bait]).fee_sat(62_000 * price).build(),
        }
    }

    /// Makes the moves, and gives the rescue's times after the second and the fourth.
    async fn play(
        &self,
        [wallet, attacker]: [&Actor; 2],
        builders: &[Actor],
    ) -> Result<[f64; 2], CallError> {
        attacker.submit(&self.pin).await?;
        sleep(MOVE).await;
        let pinned_s = self.time(wallet, &self.rescue, builders).await?;
        sleep(MOVE).await;
        attacker.submit(std::slice::from_ref(&self.displacer)).await?;
        sleep(MOVE).await;
        Ok([pinned_s, self.time(attacker, std::slice::from_ref(&self.withdrawal), builders).await?])
    }

    /// From one move until enough builders have the rescue. That is never, if it is late.
    async fn time(&self, mover: &Actor, txs: &[Tx], builders: &[Actor]) -> Result<f64, CallError> {
        let start = Instant::now();
        mover.submit(txs).await?;
        while start.elapsed().as_secs_f64() <= PROMISED_S {
            let answers =
                try_join_all(builders.iter().map(|it| self.is_held_or_decided(it))).await?;
            if answers.into_iter().filter(|has_it| *has_it).count() >= quorum(builders.len()) {
                return Ok(start.elapsed().as_secs_f64());
            }
            sleep(POLL).await;
        }
        Ok(f64::INFINITY)
    }

    async fn is_held_or_decided(&self, builder: &Actor) -> Result<bool, CallError> {
        if builder.holds(&self.rescue[1]).await? {
            return Ok(true);
        }
        let confirmed = [&self.rescue[1], &self.pin[0], &self.displacer]
            .map(|tx| builder.client.call::<Option<IgnoredAny>>("gettxout", (tx.txid(), 0, false)));
        Ok(try_join_all(confirmed).await?.iter().any(Option::is_some))
    }
}

/// How the contested rescues fared. One that a block decided meanwhile counts as having arrived.
#[derive(Debug, Serialize)]
pub struct Report {
    /// From the rescue's submission.
    pub pinned: Percentiles,
    /// From the withdrawal's submission.
    pub cycled: Percentiles,
}

impl Report {
    /// Whether none was late.
    pub fn passed(&self) -> bool {
        self.pinned.max_s <= PROMISED_S && self.cycled.max_s <= PROMISED_S
    }
}

/// Starts a contest every second, so that the last ends with `span`, on a network that nobody else
/// has played them on.
pub async fn run(nodes: &[NodeEntry], span: Duration) -> Result<Report, CallError> {
    let actors = nodes.iter().map(Actor::new).collect::<Result<Vec<_>, _>>()?;
    let builders = &actors[..nodes.iter().filter(|node| node.builder).count()];
    let from_the_end = |step: u32| &actors[actors.len() - 1 - step as usize % actors.len()];
    let start = Instant::now();
    let contests =
        (0..span.saturating_sub(MOVE * 3).as_secs().max(1) as u32).map(|nth| async move {
            sleep_until(start + Duration::from_secs(nth.into())).await;
            let coins = [0, 1, 2, 3].map(|coin| Utxo::genesis(FIRST_COIN + 4 * nth + coin));
            Contest::new(coins, PRICE)
                .play([from_the_end(nth), from_the_end(nth + 7)], builders)
                .await
        });
    let times = try_join_all(contests).await?;
    let spread = |step: usize| times.iter().map(|both| both[step]).collect();
    Ok(Report { pinned: spread(0), cycled: spread(1) })
}
