//! Publishes revoked states, and times their justice from when any member has the cheat until all builders hold it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, ensure};
use ferro_chain::Txid;
use ferro_chain::wallet::FAUCET_ADDRESS;
use ferro_launcher::NodeEntry;
use ferro_measure::Percentiles;
use ferro_rpc::client::Client;
use futures_util::future::{select_all, try_join_all};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::channels::{Channels, State, hex};
use super::{GIVE_UP, Options, insist};

const POLL_PERIOD: Duration = Duration::from_millis(2);
const BETWEEN_CHEATS: Duration = Duration::from_millis(100);
const FEW: u32 = 20;
/// A builder is asked after this many at once.
const PAGE: usize = 500;

pub(super) struct Cheater {
    builders: Vec<Client>,
    members: Vec<Client>,
    channels: Channels,
    /// By channel.
    cheats: BTreeMap<u32, Txid>,
}

#[derive(Deserialize)]
struct Template {
    transactions: Vec<Templated>,
}

#[derive(Deserialize)]
struct Templated {
    /// A txid would not do, since the pool may have replaced it by then.
    data: String,
    weight: u64,
}

/// The most that a run can publish.
pub(super) fn most_cheats(options: &Options) -> usize {
    let length = Duration::from_secs(((options.blocks + 1) * options.block_interval).into());
    (options.cheats + options.blocks * FEW) as usize
        + length.div_duration_f64(BETWEEN_CHEATS) as usize
        + 1
}

impl Cheater {
    pub fn new(
        nodes: &[NodeEntry],
        builder_count: usize,
        channels: Channels,
    ) -> anyhow::Result<Self> {
        let mut builders = nodes.iter().map(NodeEntry::client).collect::<Result<Vec<_>, _>>()?;
        let members = builders.split_off(builder_count);
        Ok(Self { builders, members, channels, cheats: BTreeMap::new() })
    }

    pub async fn run(&mut self, options: &Options, say: &impl Fn(String)) -> anyhow::Result<()> {
        let (start, mut pooled) = (Instant::now(), Vec::new());
        for round in 0..=options.blocks {
            while start.elapsed().as_secs() < u64::from((round + 1) * options.block_interval) {
                let states = self.choose(1)?;
                pooled.push(self.time_pooled(&states).await?[1]);
                sleep(BETWEEN_CHEATS).await;
            }
            let states = self.choose(if round < options.blocks { FEW } else { options.cheats })?;
            let (txs, [fired_s, held_s]) = self.time_block(&states).await?;
            say(format!(
                "{} cheats in a block of {txs}: a member has fired all after {fired_s:.3} s, and the builders hold all after {held_s:.3} s",
                states.len()
            ));
        }
        let Percentiles { count, p50_s, p99_s, max_s, .. } = pooled.into_iter().collect();
        say(format!(
            "{count} cheats in the pool: p50 {p50_s:.3} s, p99 {p99_s:.3} s, longest {max_s:.3} s"
        ));
        Ok(())
    }

    pub async fn check_listing(&self, client: &Client) -> anyhow::Result<()> {
        let (mut listed, mut page) = (BTreeMap::new(), json!({"more": true}));
        while page["more"] == true {
            page = insist(client, "listspends", &[json!([page["cursor"], {"limit": 4_000}])])
                .await?
                .remove(0);
            for spend in page["spends"].as_array().into_iter().flatten() {
                listed.insert(
                    u32::deserialize(&spend["vout"])?,
                    Txid::deserialize(&spend["spendingtxid"])?,
                );
            }
        }
        ensure!(
            listed == self.cheats,
            "{} spends are listed, for {} cheats",
            listed.len(),
            self.cheats.len()
        );
        Ok(())
    }

    fn choose(&mut self, count: u32) -> anyhow::Result<Vec<State>> {
        let states: Option<Vec<State>> = (0..count).map(|_| self.channels.next_cheat()).collect();
        let states = states.context("too few channels are left to cheat in")?;
        self.cheats.extend(states.iter().map(|state| (state.channel, state.cheat.txid())));
        Ok(states)
    }

    async fn time_pooled(&self, states: &[State]) -> anyhow::Result<[f64; 2]> {
        let (cheat, calls) = (states[0].cheat.txid(), [json!([hex(&states[0].cheat), 0])]);
        let has_cheat =
            async |member: &Client| member.call::<Value>("getmempoolentry", [cheat]).await.is_ok();
        let publishing = insist(&self.builders[0], "sendrawtransaction", &calls);
        Ok(tokio::try_join!(self.time(states, has_cheat), publishing)?.0)
    }

    /// The cheats have been in no pool. Also returns the size of the block.
    async fn time_block(&self, states: &[State]) -> anyhow::Result<(usize, [f64; 2])> {
        let builder = self.builders[0].clone().with_timeout(GIVE_UP);
        let Template { transactions } =
            builder.call("getblocktemplate", json!([{"rules": ["segwit"]}])).await?;
        let mut room = 4 * (ferro_launcher::Options::default().block_vbytes - 1_000);
        room -= states.iter().map(|state| 4 * u64::from(state.cheat.vsize())).sum::<u64>();
        let others = transactions.into_iter().map_while(|tx| {
            room = room.checked_sub(tx.weight + 3)?;
            Some(tx.data)
        });
        let txs = Vec::from_iter(others.chain(states.iter().map(|state| hex(&state.cheat))));
        let height: u32 = builder.call("getblockcount", ()).await?;
        let has_block = async |member: &Client| {
            member.call::<u32>("getblockcount", ()).await.is_ok_and(|own| own > height)
        };
        let mining =
            async { Ok(builder.call::<Value>("generateblock", (FAUCET_ADDRESS, &txs)).await?) };
        Ok((txs.len(), tokio::try_join!(self.time(states, has_block), mining)?.0))
    }

    /// It counts from when the question was sent that a member first answers with yes.
    /// Returns the seconds until a member holds all the justice, and until every builder does.
    async fn time(
        &self,
        states: &[State],
        has_cheats: impl AsyncFn(&Client) -> bool,
    ) -> anyhow::Result<[f64; 2]> {
        let sightings = self.members.iter().map(|member| Box::pin(poll(|| has_cheats(member))));
        let seen = select_all(sightings).await.0?;
        select_all(self.members.iter().map(|member| Box::pin(until_held(member, states))))
            .await
            .0?;
        let fired_s = seen.elapsed().as_secs_f64();
        try_join_all(self.builders.iter().map(|builder| until_held(builder, states))).await?;
        Ok([fired_s, seen.elapsed().as_secs_f64()])
    }
}

async fn until_held(node: &Client, states: &[State]) -> anyhow::Result<()> {
    for page in states.chunks(PAGE) {
        let stakes = Value::from_iter(
            page.iter().map(|state| json!({"txid": state.cheat.txid(), "vout": 0})),
        );
        let justice = BTreeSet::from_iter(page.iter().map(|state| Some(state.justice.txid())));
        let holds_all = || async {
            let spends: Vec<Value> =
                node.call("gettxspendingprevout", [&stakes]).await.unwrap_or_default();
            justice
                == spends
                    .iter()
                    .map(|spend| Txid::deserialize(&spend["spendingtxid"]).ok())
                    .collect()
        };
        poll(holds_all).await?;
    }
    Ok(())
}

/// Returns when it last asked.
async fn poll<F: Future<Output = bool>>(is_done: impl Fn() -> F) -> anyhow::Result<Instant> {
    let start = Instant::now();
    loop {
        let asked = Instant::now();
        if is_done().await {
            return Ok(asked);
        }
        ensure!(start.elapsed() < GIVE_UP, "a cheat or its justice has not arrived");
        sleep(POLL_PERIOD.max(asked.elapsed())).await;
    }
}
