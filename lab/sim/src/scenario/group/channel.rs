//! A channel on which several wallets bump, abandon and read at once.

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{Tx, Txid};
use ferro_check::gateway::shared::Ask;
use ferro_node::{Call, LadderSubmission, Listing, Node, Query};

use crate::stage::submission;

/// How many records a channel has. Every third is a ladder, and each outbids all before it.
pub(super) const RECORDS: u8 = 12;
const RUNGS: u64 = 3;

pub(super) struct Channel {
    parent: Tx,
    /// Each record's children.
    records: Vec<Vec<Tx>>,
    deadline_height: u32,
    /// How many of its records have been sent.
    pub(super) sent: u8,
}

impl Channel {
    pub(super) fn new([funding, funds]: [Utxo; 2], deadline_height: u32) -> Self {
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
        Self {
            records: (0..RECORDS.into()).map(record).collect(),
            parent,
            deadline_height,
            sent: 0,
        }
    }

    /// The call that a member is given. A listing is no call.
    pub(super) fn call(&self, ask: Ask) -> Option<Call> {
        Some(match ask {
            Ask::Submit(record) => match self.children(record) {
                [child] => submission(&[self.parent.clone(), child.clone()]),
                rungs => Call::Ladder(LadderSubmission {
                    parents: vec![self.parent.clone()],
                    children: rungs.to_vec(),
                    deadline_height: self.deadline_height,
                }),
            },
            Ask::Abandon(name) => Call::Abandon(self.txid(name)),
            Ask::Status(name) => Call::PackageStatus(self.txid(name)),
            Ask::List => return None,
        })
    }

    pub(super) fn children(&self, record: u8) -> &[Tx] {
        &self.records[usize::from(record)]
    }

    pub(super) fn record_of(&self, txids: &[Txid]) -> Option<u8> {
        (0..RECORDS)
            .find(|record| self.children(*record).iter().any(|tx| txids.contains(&tx.txid())))
    }

    /// The records that `node` lists as live.
    pub(super) fn listed_by(&self, node: &Node) -> Vec<u8> {
        let is_live = |record: &u8| {
            let query = Query { txid: Some(self.txid(Some(*record))), ..Query::default() };
            let mut listing = Listing::new(query, 100);
            while !node.list_saved(&mut listing).expect("the disk can be read") {}
            listing.into_page().iter().any(|listed| listed.state.is_some())
        };
        (0..self.sent).filter(is_live).collect()
    }

    fn txid(&self, name: Option<u8>) -> Txid {
        name.map_or(&self.parent, |record| &self.children(record)[0]).txid()
    }
}
