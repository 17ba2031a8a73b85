//! A channel on which several wallets save, abandon and read at once.

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{OutPoint, Tx, Txid};
use ferro_check::gateway::shared::Ask;
use ferro_node::{ArmedQuery, Arming, Call, LadderSubmission, Listing, Node, Query, WatchChange};

use crate::stage::submission;

/// How many records a channel of bumps has.
pub(super) const RECORDS: u8 = 12;
const RUNGS: u64 = 3;
/// An armed ladder must confirm within so many blocks of its cheat.
const JUSTICE_BLOCKS: u32 = 4;

pub(super) struct Channel {
    pub(super) kind: Kind,
    pub(super) parent: Tx,
    /// Each record's children.
    records: Vec<Vec<Tx>>,
    /// How many of its records have been sent.
    pub(super) sent: u8,
}

pub(super) enum Kind {
    /// Each record outbids all before it, and every third is a ladder.
    Bumps { deadline_height: u32 },
    /// The parent is a cheat. Each record is armed to take one of its outputs, and every other is a ladder.
    Justices,
    /// Each record is a watch of one coin that the parent has spent.
    Watches,
    /// The one record's child loses a coin to `conflict`, and its parent goes on as a remainder.
    Conflicted { conflict: Tx },
}

impl Channel {
    pub(super) fn of_bumps([funding, funds]: [Utxo; 2], deadline_height: u32) -> Self {
        let parent = TxBuilder::new([funding]).version(3).fee_sat(0).anchor().build();
        let child = |step: u64| {
            TxBuilder::new([Utxo::anchor_of(&parent), funds.clone()])
                .version(3)
                .fee_sat(2_000 + 1_000 * step)
                .build()
        };
        let record = |number: u64| {
            let rungs = if number % 3 == 2 { RUNGS } else { 1 };
            (0..rungs).map(|rung| child(RUNGS * number + rung)).collect()
        };
        let records = (0..RECORDS.into()).map(record).collect();
        Self { kind: Kind::Bumps { deadline_height }, parent, records, sent: 0 }
    }

    /// Each justice has about so many `bytes`.
    pub(super) fn of_justices(funding: Utxo, count: u8, bytes: usize) -> Self {
        let parent = TxBuilder::new([funding]).fee_sat(10_000).outputs(count.into()).build();
        let record = |number: u32| {
            let justice = |rung: u64| {
                let fee_sat = (2 * bytes as u64 + 1_000) * (rung + 1);
                TxBuilder::new([Utxo::of(&parent, number)]).fee_sat(fee_sat).pad(bytes).build()
            };
            (0..if number % 2 == 1 { RUNGS } else { 1 }).map(justice).collect()
        };
        let records = (0..count.into()).map(record).collect();
        Self { kind: Kind::Justices, parent, records, sent: 0 }
    }

    pub(super) fn of_watches(coins: Vec<Utxo>) -> Self {
        let records = vec![Vec::new(); coins.len()];
        let parent = TxBuilder::new(coins).fee_sat(1_000).build();
        Self { kind: Kind::Watches, parent, records, sent: 0 }
    }

    pub(super) fn of_conflict([funding, funds]: [Utxo; 2]) -> Self {
        let parent = TxBuilder::new([funding]).fee_sat(1_000).build();
        let child = TxBuilder::new([Utxo::of(&parent, 0), funds.clone()]).fee_sat(2_000).build();
        let conflict = TxBuilder::new([funds]).fee_sat(9_000).build();
        Self { kind: Kind::Conflicted { conflict }, parent, records: vec![vec![child]], sent: 0 }
    }

    pub(super) fn record_count(&self) -> u8 {
        self.records.len() as u8
    }

    /// What somebody else confirms.
    pub(super) fn trigger(&self) -> Option<&Tx> {
        match &self.kind {
            Kind::Bumps { .. } => None,
            Kind::Justices | Kind::Watches => Some(&self.parent),
            Kind::Conflicted { conflict } => Some(conflict),
        }
    }

    /// The call that a member is given. A listing is no call.
    pub(super) fn call(&self, ask: Ask) -> Option<Call> {
        let funding = self.coins(Some(0))[0];
        Some(match (ask, &self.kind) {
            (Ask::Submit(record), &Kind::Bumps { deadline_height })
                if let rungs @ [_, _, ..] = self.children(record) =>
            {
                let (parents, children) = (vec![self.parent.clone()], rungs.to_vec());
                Call::Ladder(LadderSubmission {
                    parents,
                    children,
                    deadline_height,
                    rung_is_goal: false,
                })
            }
            (Ask::Submit(record), _) => {
                submission(&[self.parent.clone(), self.children(record)[0].clone()])
            }
            (Ask::Keep(record), Kind::Watches) => {
                Call::Watch(WatchChange::watch(self.coins(Some(record))))
            }
            (Ask::Keep(record), _) => {
                let (txs, ladder) = match self.children(record) {
                    [justice] => (vec![justice.clone()], None),
                    rungs => (Vec::new(), Some((rungs.to_vec(), JUSTICE_BLOCKS))),
                };
                Call::Arm(Arming { txs, ladder, funding: Some(funding), rung_is_goal: false })
            }
            (Ask::Abandon(name), Kind::Watches) => {
                Call::Watch(WatchChange::unwatch(self.coins(name)))
            }
            (Ask::Abandon(name), _) => Call::Abandon(self.txid(name)),
            (Ask::Disarm, _) => Call::Watch(WatchChange::disarm_channel(funding)),
            (Ask::Status(name), _) => Call::PackageStatus(self.txid(name)),
            (Ask::List, _) => return None,
        })
    }

    pub(super) fn children(&self, record: u8) -> &[Tx] {
        &self.records[usize::from(record)]
    }

    /// The transactions that only this record offers.
    pub(super) fn own_txs(&self, record: u8) -> &[Tx] {
        match self.kind {
            Kind::Conflicted { .. } => std::slice::from_ref(&self.parent),
            _ => self.children(record),
        }
    }

    pub(super) fn record_of(&self, txids: &[Txid]) -> Option<u8> {
        (0..self.record_count())
            .find(|record| self.own_txs(*record).iter().any(|tx| txids.contains(&tx.txid())))
    }

    /// The records that `node` lists as live, unless it cannot tell.
    pub(super) fn listed_by(&self, node: &Node) -> Option<Vec<u8>> {
        let mut live = Vec::new();
        for record in 0..self.sent {
            live.extend(self.is_listed(record, node)?.then_some(record));
        }
        Some(live)
    }

    fn is_listed(&self, record: u8, node: &Node) -> Option<bool> {
        if let Kind::Watches = self.kind {
            let (spends, coins) =
                (node.spends(None, 1_000)?.read().ok()?, self.coins(Some(record)));
            return Some(spends.iter().any(|spend| coins.contains(&spend.outpoint)));
        }
        let txid = Some(self.own_txs(record)[0].txid());
        let mut listing = Listing::new(Query { txid, ..Query::default() }, 100);
        while !node.list_saved(&mut listing).ok()? {}
        let armed =
            node.armed_page(ArmedQuery { viewer: None, funding: None, txid, start: 0, limit: 100 });
        let is_saved = listing.into_page().iter().any(|listed| listed.state.is_some());
        Some(is_saved || !armed.ok()?.records.is_empty())
    }

    fn coins(&self, name: Option<u8>) -> Vec<OutPoint> {
        let all = self.parent.outpoints().zip(0..);
        all.filter_map(|(coin, nth)| name.is_none_or(|it| it == nth).then_some(coin)).collect()
    }

    fn txid(&self, name: Option<u8>) -> Txid {
        name.map_or(&self.parent, |record| &self.children(record)[0]).txid()
    }
}
