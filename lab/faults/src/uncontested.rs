//! Wallets that nobody fights, and that try the rest of what the documents offer them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ferro_check::event::{Abandonment, Event, Receipts};
use ferro_rpc::client::CallError;
use futures_util::future::join_all;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};

use crate::rivals::{FEE_SAT, Fight, MOVE_PAUSE};
use crate::witness::{Witness, hex, is_not_found};

const DISK_FAILED: i32 = -20;
/// What error -28 says if a stop came in the middle of the call.
const CUT_SHORT: &str = "may or may not";
const WALLET_PERIOD: Duration = Duration::from_millis(100);
/// Too many for a ladder to reach the top by its deadline at a rung for each block.
const RUNGS: u32 = 8;
const COMEBACK_POLLS: u32 = 16;
const COMEBACK_PERIOD: Duration = Duration::from_millis(250);
/// The pauses between looks at a package grow to this, and then stay.
const RECEIPTS_PERIOD: Duration = Duration::from_secs(2);

/// Starts such wallets at random nodes, and returns when the last has ended.
pub(crate) async fn run(witness: &Arc<Witness>, duration: Duration, seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(!seed);
    let end = Instant::now() + duration;
    let (mut ticks, mut wallets) = (interval(WALLET_PERIOD), JoinSet::new());
    for number in 0..duration.div_duration_f64(WALLET_PERIOD) as u32 {
        ticks.tick().await;
        let [home, away] = [(); 2].map(|()| rng.random_range(0..witness.nodes.len()));
        let channel = Fight::new(seed, Fight::FIRST_UNCONTESTED_NUMBER + number, home, away);
        let (witness, round) = (witness.clone(), number / 5);
        wallets.spawn(async move {
            match number % 5 {
                0 => leave_ladder(&witness, &channel, 2 + round % 3).await,
                1 => abandon(&witness, &channel).await,
                2 => try_quote(&witness, &channel, round as usize % 2).await,
                3 => await_comeback(&witness, &channel).await,
                _ => verify_receipts(&witness, &channel, end).await,
            }
        });
    }
    wallets.join_all().await;
}

async fn leave_ladder(witness: &Witness, channel: &Fight, blocks_left: u32) -> Option<()> {
    let fees_sat = (0..RUNGS).rev().map(|halvings| (2 * FEE_SAT) >> halvings);
    channel.leave_ladder(witness, fees_sat, blocks_left).await
}

async fn abandon(witness: &Witness, channel: &Fight) -> Option<()> {
    let (node, txid) = (channel.home, channel.rescue(witness).await);
    sleep(MOVE_PAUSE).await;
    let sent_us = witness.now_us();
    let reply = witness.nodes[node].client.call::<()>("abandonpackage", [txid]).await;
    let ended = match reply {
        Ok(()) => Some(true),
        Err(CallError::Rpc(error))
            if error.code != DISK_FAILED && !error.message.contains(CUT_SHORT) =>
        {
            Some(false)
        }
        Err(_) => None,
    };
    let at_us = witness.now_us();
    witness.record(Event::Abandoned(Abandonment { sent_us, at_us, node, txid, ended }));
    Some(())
}

/// Asks what it would cost to displace a rescue, by its sibling or by the other `side`'s
/// commitment. The quote is asked for again on both sides of the trial, in case the pool moved.
async fn try_quote(witness: &Witness, channel: &Fight, side: usize) -> Option<()> {
    channel.rescue(witness).await;
    sleep(MOVE_PAUSE).await;
    let node = channel.away;
    let offer = |extra_sat| {
        ("testmempoolaccept", json!([hex(&channel.close(side, 2, FEE_SAT + extra_sat)), 0]))
    };
    let (method, params) = offer(0);
    let quote: Value = witness.nodes[node].client.call(method, params).await.ok()?;
    let refusal = &quote[1]["refusal"];
    refusal["conflicts"].get(0)?;
    let shortfall_sat = refusal["shortfall_sat"].as_u64()?;
    let trial = [0, shortfall_sat.saturating_sub(1), shortfall_sat, 0].map(offer);
    let (_, replies) = witness.at_one_tip(node, trial.into_iter()).await?;
    let replies = replies.into_iter().map(|reply| reply.parse::<Value>().ok());
    let [before, short, exact, after] = replies.collect::<Option<Vec<_>>>()?.try_into().ok()?;
    let allowed = [short, exact].map(|reply| reply[1]["allowed"] == true);
    (before == quote && after == quote)
        .then(|| witness.record(Event::Quote { node, shortfall_sat, allowed }))
}

/// After a replacement cycle, sees whether the victim is kept waiting when it need not be.
async fn await_comeback(witness: &Witness, channel: &Fight) -> Option<()> {
    channel.cycle(witness).await;
    let (node, package) = (channel.home, channel.close(0, 1, FEE_SAT));
    let txid = package[1].txid();
    let look = async || {
        let test = ("testmempoolaccept", json!([hex(&package), 0]));
        let calls = [test, ("getpackagestatus", json!([txid]))];
        let (_, mut replies) = witness.at_one_tip(node, calls.into_iter()).await?;
        let [status, test]: [Value; 2] =
            [replies.pop()?.parse().ok()?, replies.pop()?.parse().ok()?];
        Some(status["state"] == "waiting" && test[1]["allowed"] == true)
    };
    let (mut in_a_row, mut most) = (0, None);
    for _ in 0..COMEBACK_POLLS {
        let is_idle = look().await;
        in_a_row = if is_idle == Some(true) { in_a_row + 1 } else { 0 };
        most = most.max(is_idle.map(|_| in_a_row));
        sleep(COMEBACK_PERIOD).await;
    }
    witness.record(Event::Cycled { node, txid, idle_polls: most? });
    Some(())
}

/// Until the traffic ends, whenever a rescue is pooled, asks its node who holds it, and then asks them.
async fn verify_receipts(witness: &Witness, channel: &Fight, end: Instant) -> Option<()> {
    let (sent_us, node) = (witness.now_us(), channel.home);
    let txid = channel.rescue(witness).await;
    let (saved_us, mut pause) = (witness.now_us(), Duration::from_millis(10));
    while Instant::now() < end {
        sleep(pause).await;
        pause = RECEIPTS_PERIOD.min(4 * pause);
        let asked_us = witness.now_us();
        let status = witness.nodes[node].client.call::<Value>("getpackagestatus", [txid]).await;
        let Some(status) = status.ok().filter(|status| status["state"] == "pooled") else {
            continue;
        };
        let count = |name| status["builders"][name].as_u64().map(|count| count as usize);
        let (total, holding) = (count("total")?, count("holding")?);
        let lacks = async |who: usize| {
            let found = witness.nodes[who].client.call::<String>("getrawtransaction", [txid]).await;
            found.is_err_and(|error| is_not_found(&error)).then_some(who)
        };
        let lacking = join_all((0..witness.builders).chain([node]).map(lacks)).await;
        let (at_us, lacking) = (witness.now_us(), lacking.into_iter().flatten().collect());
        let receipts =
            Receipts { sent_us, saved_us, asked_us, at_us, node, txid, total, holding, lacking };
        witness.record(Event::Receipts(receipts));
    }
    Some(())
}
