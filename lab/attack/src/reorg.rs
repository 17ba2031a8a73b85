//! A six-block reorganization on a running network, watched through its templates.
//!
//! The first builder's six blocks are outgrown by seven of the second's, which spend a hundred of
//! their coins differently. Seven that are nearly empty return the most to the pools, and can make
//! a rescue miss its deadline whatever the relays do.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use bitcoin::hex::DisplayHex;
use ferro_chain::wallet::FAUCET_ADDRESS;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{BlockHash, Tx, Txid};
use ferro_launcher::{Directory, NodeEntry};
use ferro_rpc::client::{CallError, Client};
use ferro_workload::FIRST_ATTACKER_COIN;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::RawValue;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::counters::Counters;
use super::{AttackError, COIN_COUNTER};

const DEPTH: u32 = 6;
const DOUBLE_SPENDS: u32 = 100;
/// What a nearly empty branch takes from the top of the pool.
const FIRST_BLOCK_TXS: usize = 2_000;
const LATER_BLOCK_TXS: usize = 100;
/// What each of six small blocks holds.
const SMALL_BLOCK_TXS: usize = 3_400;
/// The gap between one node's template calls.
const POLL_GAP: Duration = Duration::from_millis(20);
/// How long the watch goes on after the last node has switched.
const AFTERMATH: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(120);
/// The error of `generateblock` for a block that would be invalid.
const INVALID_BLOCK: i32 = -25;

/// Which blocks are undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Undone {
    /// Six that a builder is asked to make at once, by nearly empty ones
    Rushed,
    /// The same six, by full ones
    Raced,
    /// The same six, by blocks with nothing but the double spends
    Emptied,
    /// Six that share the best 20,400 transactions of the pool, by the same
    Small,
    /// The next six of the schedule, by nearly empty ones
    Scheduled,
}

/// What the reorganization did.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Transactions in the blocks that were undone, coinbases aside.
    pub undone_txs: u64,
    /// From asking for the deciding block until every node was on it.
    pub switch_s: f64,
    /// Templates fetched, from two builders, from a second before that until the watch ended.
    pub templates: u64,
    /// The slowest of those calls.
    pub longest_template_ms: u64,
    /// The templates that their builder made into a block, which it checked and threw away.
    pub templates_valid: u64,
    /// Those that failed that check. The rest were overtaken by a new tip.
    pub templates_invalid: u64,
    /// Double-spent transactions and their children, summed over all pools at the end.
    pub conflicts_left: u64,
    /// How long the watch lasted.
    pub watched_s: f64,
    /// How much the nodes' counters rose in that time, summed.
    pub nodes: BTreeMap<&'static str, u64>,
}

impl Report {
    /// Whether every answer was right.
    pub fn passed(&self) -> bool {
        self.templates_invalid == 0 && self.conflicts_left == 0
    }
}

/// Reorganizes the network that is running in `directory`, which needs three builders.
pub async fn run(directory: &Directory, undone: Undone) -> Result<Report, AttackError> {
    let entries = NodeEntry::load_all(directory.path())?;
    let clients = entries.iter().map(NodeEntry::client).collect::<Result<Vec<_>, _>>()?;
    let builders = entries.iter().filter(|node| node.builder).count();
    let [old, new, watched @ ..] = &clients[..builders] else { return Err(AttackError::Builders) };
    if watched.is_empty() {
        return Err(AttackError::Builders);
    }
    let branch = OldBranch::grow(directory, old, undone, Vec::new()).await?;
    await_tip(&clients, branch.tip).await?;
    let fork = branch.rival(new).await?;

    let (stop, stopped) = watch::channel(false);
    let watch = |client: &Client| watch_templates(client.clone(), stopped.clone());
    let watchers: JoinSet<_> = watched.iter().take(2).map(watch).collect();
    let (before, watched_from) = (Counters::read(&clients).await, Instant::now());
    sleep(Duration::from_secs(1)).await;
    let decided_at = Instant::now();
    await_tip(&clients, fork.decide(new).await?).await?;
    let switch_s = decided_at.elapsed().as_secs_f64();
    sleep(AFTERMATH).await;
    stop.send_replace(true);

    let nodes = Counters::read(&clients).await.since(&before);
    let watched_s = watched_from.elapsed().as_secs_f64();
    let Fork { undone_txs, doomed, .. } = fork;
    let mut report = Report { undone_txs, switch_s, watched_s, nodes, ..Report::default() };
    for seen in watchers.join_all().await {
        for (took, is_valid) in seen? {
            report.templates += 1;
            report.longest_template_ms = report.longest_template_ms.max(took.as_millis() as u64);
            report.templates_valid += u64::from(is_valid == Some(true));
            report.templates_invalid += u64::from(is_valid == Some(false));
        }
    }
    for client in &clients {
        let entries = client.batch(doomed.iter().map(|txid| ("getmempoolentry", [txid]))).await?;
        let pooled = entries.into_iter().filter_map(|entry| entry.parse::<IgnoredAny>().ok());
        report.conflicts_left += pooled.count() as u64;
    }
    Ok(report)
}

/// A package for the old branch, and a rival of it for the new one.
pub struct DoubleSpend {
    /// A parent and its child, dear enough to make any block.
    pub old: [Tx; 2],
    /// It spends a coin of either.
    pub new: Tx,
}

/// Two branches of six blocks, of which the network follows the old one.
pub struct Fork {
    /// How many transactions the old branch holds.
    pub undone_txs: u64,
    /// The double-spent transactions of the old branch, and their children.
    doomed: HashSet<Txid>,
    later_txs: usize,
}

/// The six blocks that are to be undone.
pub struct OldBranch {
    /// The last of them.
    pub tip: BlockHash,
    base: u32,
    undone: Undone,
    undone_txs: u64,
    victims: Vec<[Tx; 2]>,
    rivals: Vec<Tx>,
}

impl OldBranch {
    /// Has `old` make it. The branches get `more` double spends beside their own.
    pub async fn grow(
        directory: &Directory,
        old: &Client,
        undone: Undone,
        more: Vec<DoubleSpend>,
    ) -> Result<Self, AttackError> {
        let first = directory.reserve_coins(COIN_COUNTER, FIRST_ATTACKER_COIN, DOUBLE_SPENDS)?;
        let (victims, rivals): (Vec<_>, Vec<_>) =
            double_spends(first).chain(more).map(|it| (it.old, it.new)).unzip();
        let (base, undone_txs) = grow_old_branch(old, undone, &victims).await?;
        let tip = old.call("getbestblockhash", ()).await?;
        Ok(Self { tip, base, undone, undone_txs, victims, rivals })
    }

    /// The height of its tip.
    pub fn height(&self) -> u32 {
        self.base + DEPTH
    }

    /// Has `new`, which must be on this branch, make the other.
    pub async fn rival(self, new: &Client) -> Result<Fork, CallError> {
        let Self { base, undone, undone_txs, victims, rivals, .. } = self;
        let doomed: HashSet<Txid> = victims.iter().flatten().map(Tx::txid).collect();
        // Another builder's block may have lost to the old branch, and `new` must not fall back on that.
        while new.call::<u32>("getblockcount", ()).await? > base {
            let first: BlockHash = new.call("getblockhash", [base + 1]).await?;
            new.call::<()>("invalidateblock", [first]).await?;
        }
        let (first_txs, later_txs) = match undone {
            Undone::Raced => (usize::MAX, usize::MAX),
            Undone::Emptied | Undone::Small => (0, 0),
            Undone::Rushed | Undone::Scheduled => (FIRST_BLOCK_TXS, LATER_BLOCK_TXS),
        };
        make_block(new, &rivals, first_txs, &doomed).await?;
        for _ in 1..DEPTH {
            make_block(new, &[], later_txs, &doomed).await?;
        }
        Ok(Fork { undone_txs, doomed, later_txs })
    }
}

impl Fork {
    /// Has `new` make the seventh block of its branch.
    pub async fn decide(&self, new: &Client) -> Result<BlockHash, CallError> {
        make_block(new, &[], self.later_txs, &self.doomed).await
    }
}

/// For each coin: a payment with a child, and a rival payment.
fn double_spends(first_coin: u32) -> impl Iterator<Item = DoubleSpend> {
    let spend = |coin: Utxo, fee_sat| TxBuilder::new([coin]).fee_sat(fee_sat).build();
    (first_coin..first_coin + DOUBLE_SPENDS).map(move |coin| {
        let parent = spend(Utxo::genesis(coin), 200_000);
        let child = spend(Utxo::of(&parent, 0), 200_000);
        DoubleSpend { old: [parent, child], new: spend(Utxo::genesis(coin), 1_000) }
    })
}

/// Returns the height below the six blocks, and how many transactions they hold.
async fn grow_old_branch(
    builder: &Client,
    undone: Undone,
    victims: &[[Tx; 2]],
) -> Result<(u32, u64), CallError> {
    #[derive(Deserialize)]
    struct Header {
        #[serde(rename = "nTx")]
        txs: u64,
    }
    let base: u32 = builder.call("getblockcount", ()).await?;
    let calls = victims.iter().map(|victim| ("submitpackage", (victim.each_ref().map(hex), 0)));
    for reply in builder.batch(Vec::from_iter(calls)).await? {
        reply.parse::<IgnoredAny>()?;
    }
    let best = if undone == Undone::Small { template(builder).await? } else { Vec::new() };
    let mut slices = best.chunks(best.len().div_ceil(DEPTH as usize).clamp(1, SMALL_BLOCK_TXS));
    while builder.call::<u32>("getblockcount", ()).await? < base + DEPTH {
        match undone {
            Undone::Small => {
                let txs: Vec<_> = slices.next().into_iter().flatten().map(|tx| &tx.data).collect();
                builder.call::<IgnoredAny>("generateblock", (FAUCET_ADDRESS, txs)).await?;
            }
            Undone::Rushed | Undone::Raced | Undone::Emptied => {
                builder.call::<IgnoredAny>("generatetoaddress", (1, FAUCET_ADDRESS)).await?;
            }
            Undone::Scheduled => sleep(Duration::from_secs(1)).await,
        }
    }
    let mut txs = 0;
    for height in base + 1..=base + DEPTH {
        let hash: BlockHash = builder.call("getblockhash", [height]).await?;
        txs += builder.call::<Header>("getblockheader", [hash]).await?.txs - 1;
    }
    Ok((base, txs))
}

#[derive(Deserialize)]
struct Template {
    previousblockhash: BlockHash,
    transactions: Vec<TemplateTx>,
}

#[derive(Deserialize)]
struct TemplateTx {
    txid: Txid,
    data: String,
}

async fn template(builder: &Client) -> Result<Vec<TemplateTx>, CallError> {
    let request = [json!({"rules": ["segwit"]})];
    Ok(builder.call::<Template>("getblocktemplate", request).await?.transactions)
}

/// Makes a block of `first`, and the first `count` of the template that are not `doomed`.
async fn make_block(
    builder: &Client,
    first: &[Tx],
    count: usize,
    doomed: &HashSet<Txid>,
) -> Result<BlockHash, CallError> {
    #[derive(Deserialize)]
    struct Made {
        hash: BlockHash,
    }
    let mut txs: Vec<String> = first.iter().map(hex).collect();
    if count > 0 {
        let sound = template(builder).await?.into_iter().filter(|tx| !doomed.contains(&tx.txid));
        txs.extend(sound.take(count).map(|tx| tx.data));
    }
    Ok(builder.call::<Made>("generateblock", (FAUCET_ADDRESS, txs)).await?.hash)
}

/// Times template calls back to back, and has each checked while the next is fetched.
async fn watch_templates(
    builder: Client,
    stopped: watch::Receiver<bool>,
) -> Result<Vec<(Duration, Option<bool>)>, CallError> {
    let (mut seen, mut checks) = (Vec::new(), JoinSet::new());
    while !*stopped.borrow() {
        let asked_at = Instant::now();
        let template = builder.call("getblocktemplate", [json!({"rules": ["segwit"]})]).await?;
        checks.spawn(check(builder.clone(), template, asked_at.elapsed()));
        sleep(POLL_GAP).await;
        if checks.len() > 1 {
            seen.extend(checks.join_next().await.and_then(Result::ok).transpose()?);
        }
    }
    checks.join_all().await.into_iter().try_for_each(|last| last.map(|last| seen.push(last)))?;
    Ok(seen)
}

/// Whether a template makes a valid block, unless the tip has moved on and nobody can say.
async fn check(
    builder: Client,
    template: Box<RawValue>,
    took: Duration,
) -> Result<(Duration, Option<bool>), CallError> {
    let template: Template = serde_json::from_str(template.get())?;
    let txs: Vec<&str> = template.transactions.iter().map(|tx| tx.data.as_str()).collect();
    let made = builder.call::<IgnoredAny>("generateblock", (FAUCET_ADDRESS, txs, false)).await;
    let is_valid = match made {
        Err(CallError::Rpc(error)) if error.code == INVALID_BLOCK => false,
        made => made.map(|_| true)?,
    };
    let tip: BlockHash = builder.call("getbestblockhash", ()).await?;
    Ok((took, (tip == template.previousblockhash).then_some(is_valid)))
}

/// Waits until every node has this block in its chain.
pub async fn await_tip(clients: &[Client], block: BlockHash) -> Result<(), CallError> {
    #[derive(Deserialize)]
    struct Header {
        confirmations: i64,
    }
    let all = async {
        for client in clients {
            let header = || client.call::<Header>("getblockheader", [block]);
            while !header().await.is_ok_and(|header| header.confirmations > 0) {
                sleep(POLL_GAP).await;
            }
        }
    };
    timeout(PATIENCE, all).await.map_err(|_| CallError::TimedOut)
}

fn hex(tx: &Tx) -> String {
    tx.bytes().to_lower_hex_string()
}
