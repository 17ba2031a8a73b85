//! The answer to a package that is let in.

use ferro_chain::{ChainView, Tx};
use ferro_linearize::TxSet;
use smallvec::SmallVec;

use super::fees::new_fee_sat;
use super::inputs::Resolved;
use super::proposal::Proposal;
use crate::graph::TxSlot;
use crate::{Member, MemberOutcome, Pool};

/// What accepting a package did, or in a dry run would do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Accepted {
    /// One for each transaction, in the order submitted.
    pub members: SmallVec<[Member; 1]>,
    /// The transactions that it displaced, parents first.
    pub replaced: Vec<Tx>,
    /// Present if it displaced anything or paid to swap a witness.
    pub replacement: Option<Replacement>,
}

/// The two sides of the promise that replacements pay for their relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replacement {
    /// By how much the pool's fees rose.
    pub fee_gain_sat: u64,
    /// The serialized bytes of what was added or swapped in.
    pub bytes: u64,
}

impl Accepted {
    /// Whether the pool gained a transaction.
    pub fn has_added(&self) -> bool {
        self.members.iter().any(|member| member.standing == MemberOutcome::Added)
    }

    /// By how much the pool's fees rose, before any eviction.
    pub fn fee_gain_sat(&self) -> u64 {
        let added = self.members.iter().filter(|member| member.standing == MemberOutcome::Added);
        self.replacement.map_or_else(
            || added.map(|member| member.fee_sat).sum(),
            |replacement| replacement.fee_gain_sat,
        )
    }

    /// Describes a solved proposal that is not yet committed. There is none if nothing is new.
    pub(super) fn new(
        pool: &Pool,
        txs: &[Tx],
        resolved: &Resolved,
        proposal: Option<&Proposal>,
    ) -> Self {
        let members = txs.iter().map(skipped).collect();
        let mut accepted = Self { members, replaced: Vec::new(), replacement: None };
        for twin in &resolved.pooled {
            accepted.members[twin.position] = pool.pooled_member(twin.tx, twin.slot);
        }
        if let Some(proposal) = proposal {
            accepted.add_proposal(pool, resolved, proposal);
        }
        accepted
    }

    /// The answer for all of `txs`, of which only these were `judged`, since the rest are confirmed.
    pub(super) fn among(self, txs: &[Tx], judged: TxSet) -> Self {
        let positions = Vec::from_iter(judged.iter());
        let mut members: SmallVec<_> = txs.iter().map(skipped).collect();
        for (member, &position) in self.members.iter().zip(&positions) {
            let chunk_mates = member.chunk_mates.iter().map(|at| positions[at]).collect();
            members[position] = Member { chunk_mates, ..*member };
        }
        Self { members, ..self }
    }

    fn add_proposal(&mut self, pool: &Pool, resolved: &Resolved, proposal: &Proposal) {
        let stage = &proposal.stage;
        // The node and the position of each member that is staged.
        let mut staged = SmallVec::<[(usize, usize); 4]>::new();
        let mut entering = TxSet::EMPTY;
        for (node, new) in (proposal.first_new..).zip(&resolved.newcomers) {
            let member = &mut self.members[new.position];
            (member.standing, member.fee_sat) = (MemberOutcome::Added, new.fee_sat);
            entering.insert(new.position);
            staged.push((node, new.position));
        }
        for twin in &resolved.lighter[..proposal.swaps] {
            let member = &mut self.members[twin.position];
            (member.standing, member.vsize) = (MemberOutcome::Swapped, twin.tx.vsize());
            entering.insert(twin.position);
        }
        for twin in &resolved.pooled {
            if let Some(node) = stage.node_of(&pool.graph, twin.slot) {
                self.members[twin.position].chunk_feerate = None;
                staged.push((node, twin.position));
            }
        }
        for chunk in stage.chunks() {
            let inside = staged.iter().filter(|(node, _)| chunk.nodes.contains(node));
            let inside: TxSet = inside.map(|&(_, position)| position).collect();
            for position in inside.iter() {
                self.members[position].chunk_feerate = Some(chunk.feerate);
                if entering.contains(position) {
                    self.members[position].chunk_mates = inside & entering;
                }
            }
        }
        self.replaced = stage.removed().map(|slot| pool.tx_at(slot).clone()).collect();
        self.replacement =
            (proposal.is_replacement() && !resolved.newcomers.is_empty()).then(|| Replacement {
                fee_gain_sat: new_fee_sat(proposal) - proposal.conflict_fee_sat,
                bytes: proposal.bytes,
            });
    }
}

impl Pool {
    /// How `tx` stands, if it is pooled or confirmed, so that no verdict on a package has a say in it.
    pub fn known_member(&self, tx: &Tx, chain: &dyn ChainView) -> Option<Member> {
        if let Some(slot) = self.slot_of(&tx.txid()) {
            return Some(self.pooled_member(tx, slot));
        }
        // Asking the chain for a txid may read the disk.
        let is_unspent = tx.outpoints().next().is_some_and(|coin| chain.coin(&coin).is_some());
        (!is_unspent && chain.confirmed_height(&tx.txid()).is_some()).then(|| skipped(tx))
    }

    fn pooled_member(&self, tx: &Tx, slot: TxSlot) -> Member {
        let pooled = self.tx_at(slot);
        Member {
            standing: match pooled == tx {
                true => MemberOutcome::Pooled,
                false => MemberOutcome::OtherWtxid(pooled.wtxid()),
            },
            fee_sat: self.fee_at(slot),
            chunk_feerate: Some(self.graph.chunk_key(slot).feerate()),
            ..skipped(pooled)
        }
    }
}

fn skipped(tx: &Tx) -> Member {
    Member {
        standing: MemberOutcome::Confirmed,
        fee_sat: 0,
        vsize: tx.vsize(),
        chunk_feerate: None,
        chunk_mates: TxSet::EMPTY,
    }
}
