//! Finds out what became of every ordinary transaction that a host's nodes acknowledged.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;
use std::time::Duration;

use ferro_chain::Txid;
use ferro_measure::Ledger;
use ferro_rpc::client::{CallError, Client, RpcError};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Run;

/// A starved node answers one batch in each turn of its loop, so few large ones are best.
const BATCH_CALLS: usize = 2_000;
const PATIENCE: Duration = Duration::from_secs(60);
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// The error of `getpackagestatus` for a txid that no record holds.
const NOT_FOUND: i32 = -5;

/// Where an acknowledged transaction was at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    /// In the chain.
    Confirmed,
    /// In its node's pool.
    Pooled,
    /// In a saved record, until there is room for it.
    Waiting,
    /// Its own wallet replaced it.
    Bumped,
    /// A conflict of it, or of an ancestor, is in the chain.
    Conflicted,
    /// Its node did not answer in time.
    Unknown,
    /// Its node has no record of it, for no reason. That breaks promise 4.
    Lost,
}

/// How many transactions met each fate.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Accounts {
    fates: BTreeMap<Fate, usize>,
    first_lost: Option<Txid>,
}

/// Acknowledged transactions to ask the nodes about.
#[derive(Default)]
pub(super) struct Claims {
    pub(super) by_node: HashMap<usize, Vec<Txid>>,
    /// The originals of the bumps.
    pub(super) bumped: HashSet<Txid>,
}

#[derive(Deserialize)]
struct Status {
    state: Fate,
}

impl Accounts {
    /// Goes by the chain, and asks a node about whatever that does not settle.
    pub(super) async fn draw_up(run: &Run) -> Self {
        let (accounts, claims) = run.recorder.read(by_the_chain).await;
        accounts.settle(run, claims).await
    }

    /// Asks each node about what it acknowledged before its host lost power, once it is back.
    pub(super) async fn recall(run: &Run, claims: Claims) -> Self {
        let are_back = join_all(claims.by_node.keys().map(async |node| {
            _ = run.nodes[*node].running.subscribe().wait_for(|running| *running).await;
        }));
        _ = timeout(2 * PATIENCE, are_back).await;
        Self::default().settle(run, claims).await
    }

    async fn settle(mut self, run: &Run, Claims { by_node, bumped }: Claims) -> Self {
        let give_up = Instant::now() + PATIENCE;
        let ask = async |(node, txids): (usize, Vec<Txid>)| {
            let mut fates = Vec::from_iter(txids.into_iter().map(|txid| (txid, Fate::Unknown)));
            let insist = async {
                while !ask_once(&run.nodes[node].client, &mut fates, &bumped).await {
                    sleep(ASK_AGAIN).await;
                }
            };
            _ = timeout_at(give_up, insist).await;
            fates
        };
        for (txid, fate) in join_all(by_node.into_iter().map(&ask)).await.into_iter().flatten() {
            *self.fates.entry(fate).or_default() += 1;
            self.first_lost = self.first_lost.or((fate == Fate::Lost).then_some(txid));
        }
        self
    }

    pub(super) fn add(&mut self, other: Self) {
        other
            .fates
            .into_iter()
            .for_each(|(fate, count)| *self.fates.entry(fate).or_default() += count);
        self.first_lost = self.first_lost.or(other.first_lost);
    }

    /// Whether every transaction is accounted for.
    pub(super) fn balance(&self) -> bool {
        self.count(Fate::Lost) + self.count(Fate::Unknown) == 0
    }

    pub(super) fn total(&self) -> usize {
        self.fates.values().sum()
    }

    fn count(&self, fate: Fate) -> usize {
        self.fates.get(&fate).copied().unwrap_or(0)
    }
}

impl fmt::Display for Accounts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let all = self.total();
        writeln!(f, "Accounts  of {all} untimed transactions that were acknowledged:")?;
        for (fate, words) in [
            (Fate::Confirmed, "confirmed"),
            (Fate::Pooled, "in their node's pool"),
            (Fate::Waiting, "waiting in a saved record"),
            (Fate::Bumped, "replaced by their own wallets"),
            (Fate::Conflicted, "in conflict with the chain"),
            (Fate::Unknown, "unknown, since their node did not answer"),
            (Fate::Lost, "lost"),
        ] {
            writeln!(f, "{:>18} {words}", self.count(fate))?;
        }
        self.first_lost.iter().try_for_each(|txid| writeln!(f, "          such as {txid}"))
    }
}

/// Asks about the fates that are still unknown, and says whether all are known now.
async fn ask_once(client: &Client, fates: &mut [(Txid, Fate)], bumped: &HashSet<Txid>) -> bool {
    let mut open = Vec::from_iter(fates.iter_mut().filter(|(_, fate)| *fate == Fate::Unknown));
    for batch in open.chunks_mut(BATCH_CALLS) {
        let calls = Vec::from_iter(batch.iter().map(|(txid, _)| ("getpackagestatus", [*txid])));
        let mut replies = client.batch(calls).await.into_iter().flatten();
        for (txid, known) in batch {
            *known = fate(replies.next().map(|reply| reply.parse()), bumped.contains(txid));
        }
    }
    open.iter().all(|(_, fate)| *fate != Fate::Unknown)
}

/// What the chain settles, and what is left.
fn by_the_chain(ledger: &Ledger) -> (Accounts, Claims) {
    let confirmations =
        ledger.confirmations(&ledger.acknowledged().map(|package| package.1).collect());
    let is_confirmed =
        |txid: &Txid| confirmations.get(txid).is_some_and(|confirmation| confirmation.stands);
    let (mut accounts, mut open) = (Accounts::default(), HashMap::<_, Vec<_>>::new());
    for (node, txid) in ledger.acknowledged() {
        match is_confirmed(&txid) {
            true => *accounts.fates.entry(Fate::Confirmed).or_default() += 1,
            false => open.entry(node).or_default().push(txid),
        }
    }
    (accounts, Claims { by_node: open, bumped: ledger.bumped().collect() })
}

fn fate(status: Option<Result<Status, CallError>>, was_bumped: bool) -> Fate {
    match status {
        Some(Ok(Status { state })) => state,
        Some(Err(CallError::Rpc(RpcError { code: NOT_FOUND, .. }))) if was_bumped => Fate::Bumped,
        Some(Err(CallError::Rpc(RpcError { code: NOT_FOUND, .. }))) => Fate::Lost,
        _ => Fate::Unknown,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_bump_explains_a_missing_record() {
        let missing = || {
            let error = serde_json::from_str(r#"{"code": -5, "message": "no such package"}"#);
            Some(Err(CallError::Rpc(error.unwrap())))
        };
        let fates = [fate(missing(), true), fate(missing(), false), fate(None, true)];
        assert_eq!(fates, [Fate::Bumped, Fate::Lost, Fate::Unknown]);
        for (fate, balances) in fates.into_iter().zip([true, false, false]) {
            assert_eq!(
                Accounts { fates: [(fate, 1)].into(), first_lost: None }.balance(),
                balances
            );
        }
    }
}
