//! Channels whose closes are contested: pinned first, and cycled once the pin is outbid.
//!
//! A [`Contest`] is the transactions, which the simulator plays too. [`run`] plays them on a real
//! network, through RPC.

use std::time::{Duration, UNIX_EPOCH};

use ferro_actors::Actor;
use ferro_actors::channel::anchor_child;
use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_launcher::NodeEntry;
use ferro_measure::{Comeback, PROMISED_S, Percentiles, Poll, Return, quorum};
use ferro_rpc::client::CallError;
use futures_util::future::try_join_all;
use serde::Serialize;
use serde::de::IgnoredAny;
use tokio::time::{Instant, sleep, sleep_until};
use tokio::try_join;

/// The time between moves: enough for each to have spread.
pub const MOVE: Duration = Duration::from_secs(2);
/// The genesis coins from here up, which neither the workload nor the attackers reach.
const FIRST_COIN: u32 = 1 << 30;
/// On a real network all fees are this many times the least, so that even the pin beats the floor
/// of scarce blocks.
const PRICE: u64 = 50;
/// The time after a scheduled block in which no contest begins.
const BLOCK_SPREADS: Duration = Duration::from_secs(1);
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

    /// Makes the moves, and gives the rescue's times after the second and the fourth. A time is
    /// absent if a block had settled the contest before the move, so that nothing was put to the test.
    async fn play(
        &self,
        [wallet, attacker]: [&Actor; 2],
        builders: &[Actor],
    ) -> Result<(Option<f64>, Option<Return>), CallError> {
        attacker.submit(&self.pin).await?;
        sleep(MOVE).await;
        if is_confirmed(&builders[0], &self.pin[0]).await? {
            return Ok((None, None));
        }
        let pinned_s = self.outbid(wallet, builders).await?;
        sleep(MOVE).await;
        Ok((Some(pinned_s), self.cycle(attacker, builders).await?))
    }

    /// From the rescue's submission until enough builders have it. That is never, if it is late.
    async fn outbid(&self, wallet: &Actor, builders: &[Actor]) -> Result<f64, CallError> {
        let start = Instant::now();
        wallet.submit(&self.rescue).await?;
        while start.elapsed().as_secs_f64() <= PROMISED_S {
            let answers =
                try_join_all(builders.iter().map(|builder| self.has_rescue(builder))).await?;
            if answers.into_iter().filter(|has_it| *has_it).count() >= quorum(builders.len()) {
                return Ok(start.elapsed().as_secs_f64());
            }
            sleep(POLL).await;
        }
        Ok(f64::INFINITY)
    }

    async fn cycle(
        &self,
        attacker: &Actor,
        builders: &[Actor],
    ) -> Result<Option<Return>, CallError> {
        let start = Instant::now();
        attacker.submit(std::slice::from_ref(&self.displacer)).await?;
        sleep_until(start + MOVE).await;
        if is_confirmed(&builders[0], &self.rescue[1]).await?
            || is_confirmed(&builders[0], &self.displacer).await?
        {
            return Ok(None);
        }
        let now_us = || start.elapsed().as_micros() as u64;
        let mut comeback = Comeback::new(builders.len(), 0, now_us());
        let withdrawn = Instant::now();
        attacker.submit(std::slice::from_ref(&self.withdrawal)).await?;
        while withdrawn.elapsed().as_secs_f64() <= PROMISED_S && comeback.result().is_none() {
            let answers = try_join_all(builders.iter().map(async |builder| {
                let asked_us = now_us();
                let holds = try_join!(self.has_rescue(builder), builder.holds(&self.displacer))?;
                Ok::<_, CallError>((holds, Poll { asked_us, answered_us: now_us() }))
            }));
            for (builder, ((rescue, conflict), poll)) in answers.await?.into_iter().enumerate() {
                comeback.observe(builder, rescue, conflict, poll);
            }
            sleep(POLL).await;
        }
        Ok(Some(comeback.result().unwrap_or(Return::NEVER)))
    }

    async fn has_rescue(&self, builder: &Actor) -> Result<bool, CallError> {
        Ok(builder.holds(&self.rescue[1]).await? || is_confirmed(builder, &self.rescue[1]).await?)
    }
}

/// Whether a contest that begins at `unix_time` leaves its last rescue the promised time before
/// the next scheduled block. Such a block would rightly confirm the displacer while that pays the
/// most, and an attacker who wants to pay only for withdrawals waits for a better moment too.
pub fn fits_between_blocks(unix_time: Duration, block_interval: Duration) -> bool {
    let Some(since_block_ms) = unix_time.as_millis().checked_rem(block_interval.as_millis()) else {
        return true;
    };
    let since_block = Duration::from_millis(since_block_ms as u64);
    let length = MOVE * 3 + Duration::from_secs_f64(PROMISED_S);
    since_block >= BLOCK_SPREADS && since_block + length <= block_interval
}

/// Whether the chain has the transaction's first output, which nobody in a contest spends.
async fn is_confirmed(builder: &Actor, tx: &Tx) -> Result<bool, CallError> {
    let output = builder.client.call::<Option<IgnoredAny>>("gettxout", (tx.txid(), 0, false));
    Ok(output.await?.is_some())
}

/// How the contested rescues fared. One whose rival confirmed while it was timed never arrived.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Contests begun. Those that an unscheduled block settled before a move are not timed from it.
    pub contests: usize,
    /// From the rescue's submission.
    pub pinned: Percentiles,
    /// At each builder, from when the displacer left its pool.
    pub cycled: Percentiles,
    /// From the withdrawal's submission.
    pub cycled_from_withdrawal: Percentiles,
    /// From the displacer's submission.
    pub cycled_absence: Percentiles,
}

impl Report {
    /// Whether some of each were timed, and none was late.
    pub fn passed(&self) -> bool {
        self.pinned.max_s <= PROMISED_S && self.cycled_from_withdrawal.max_s <= PROMISED_S
    }
}

/// Starts a contest in each second that [fits between blocks](fits_between_blocks), so that the
/// last ends with `span`, on a network that nobody else has played them on.
pub async fn run(
    nodes: &[NodeEntry],
    span: Duration,
    block_interval: Duration,
) -> Result<Report, CallError> {
    let actors = nodes.iter().map(Actor::new).collect::<Result<Vec<_>, _>>()?;
    let builders = &actors[..nodes.iter().filter(|node| node.builder).count()];
    let from_the_end = |step: u32| &actors[actors.len() - 1 - step as usize % actors.len()];
    let (start, unix_start) = (Instant::now(), UNIX_EPOCH.elapsed().unwrap_or_default());
    let after = |nth: u32| Duration::from_secs(nth.into());
    let contests = (0..span.saturating_sub(MOVE * 3).as_secs().max(1) as u32)
        .filter(|nth| fits_between_blocks(unix_start + after(*nth), block_interval))
        .map(|nth| async move {
            sleep_until(start + after(nth)).await;
            let coins = [0, 1, 2, 3].map(|coin| Utxo::genesis(FIRST_COIN + 4 * nth + coin));
            Contest::new(coins, PRICE)
                .play([from_the_end(nth), from_the_end(nth + 7)], builders)
                .await
        });
    let times = try_join_all(contests).await?;
    let cycled =
        |time: fn(Return) -> f64| times.iter().filter_map(|contest| contest.1).map(time).collect();
    Ok(Report {
        contests: times.len(),
        pinned: times.iter().filter_map(|contest| contest.0).collect(),
        cycled: cycled(|comeback| comeback.after_conflict_s),
        cycled_from_withdrawal: cycled(|comeback| comeback.after_withdrawal_s),
        cycled_absence: cycled(|comeback| comeback.absence_s),
    })
}
