//! Finds out what became of every ordinary transaction that a host's nodes acknowledged.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;
use std::time::Duration;

use ferro_chain::Txid;
use ferro_measure::Ledger;
use ferro_rpc::client::{CallError, RpcError};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use crate::Run;

/// A starved node answers one batch in each turn of its loop, so few large ones are best.
const BATCH_CALLS: usize = 2_000;
const PATIENCE: Duration = Duration::from_secs(60);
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

#[derive(Deserialize)]
struct Status {
    state: Fate,
}

impl Accounts {
    /// Goes by the chain, and asks a node about whatever that does not settle.
    pub(super) async fn draw_up(run: &Run) -> Self {
        let (mut accounts, open, bumped) = run.recorder.read(by_the_chain).await;
        let give_up = Instant::now() + PATIENCE;
        let ask = async |(node, txids): (usize, Vec<Txid>)| {
            let mut fates = Vec::new();
            for batch in txids.chunks(BATCH_CALLS) {
                let calls = batch.iter().map(|txid| ("getpackagestatus", [txid]));
                let replies = timeout_at(give_up, run.nodes[node].client.batch(calls)).await;
                let mut replies = replies.ok().and_then(Result::ok).into_iter().flatten();
                fates.extend(batch.iter().map(|txid| {
                    let status = replies.next().map(|reply| reply.parse());
                    (*txid, fate(status, bumped.contains(txid)))
                }));
            }
            fates
        };
        for (txid, fate) in join_all(open.into_iter().map(&ask)).await.into_iter().flatten() {
            *accounts.fates.entry(fate).or_default() += 1;
            accounts.first_lost = accounts.first_lost.or((fate == Fate::Lost).then_some(txid));
        }
        accounts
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

    fn count(&self, fate: Fate) -> usize {
        self.fates.get(&fate).copied().unwrap_or(0)
    }
}

impl fmt::Display for Accounts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let all: usize = self.fates.values().sum();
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

/// What the chain settles, what is left at each node, and the originals of the bumps.
fn by_the_chain(ledger: &Ledger) -> (Accounts, HashMap<usize, Vec<Txid>>, HashSet<Txid>) {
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
    (accounts, open, ledger.bumped().collect())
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
