//! What a client can ask about its saved packages.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::sync::Arc;

use ferro_chain::{ChainView, Txid};
use ferro_pool::Refusal;
use ferro_relay::NodeId;
use ferro_relay::courier::{ParcelId, connected_parts};

use super::record::{Fate, Record, RecordId, State, Verdict};
use super::shelf::Slot;
use super::{Context, EventKind, Saved};

/// Where a saved package stands, at one moment of the pool and the chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PackageStatus {
    /// Its state.
    pub state: PackageState,
    /// The package, as it was submitted.
    pub txids: Arc<[Txid]>,
    /// Those of its last member to confirm, or 0 unless all have.
    pub confirmations: u32,
    /// While it is waiting: what this node's pool says to it now, with the quote.
    pub refusal: Option<Refusal>,
    /// What the builders say.
    pub builders: Builders,
}

/// The builders' answers about one package. Those not counted have not been asked, have not
/// answered yet, or cannot be reached.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Builders {
    /// How many the network has.
    pub total: usize,
    /// How many hold the whole package.
    pub holding: usize,
    /// Those that refuse it, and why.
    pub refusing: Vec<(NodeId, Refusal)>,
}

/// The four states of the specification.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PackageState {
    /// What is unconfirmed of it is in this node's pool.
    Pooled,
    /// It was displaced or evicted, or is not yet valid again.
    Waiting,
    /// All of it is in the chain.
    Confirmed,
    /// A conflict of it, or of an ancestor, is in the chain.
    Conflicted,
}

impl PackageState {
    /// Its name in the specification.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Pooled => "pooled",
            Self::Waiting => "waiting",
            Self::Confirmed => "confirmed",
            Self::Conflicted => "conflicted",
        }
    }
}

/// How many records are in each state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SavedStats {
    /// Not looked at since a restart or a reorganization.
    pub unjudged: u64,
    /// In the pool.
    pub pooled: u64,
    /// Out of the pool.
    pub waiting: u64,
    /// Rungs that their ladders do not show.
    pub spare: u64,
    /// Confirmed, less than 24 blocks ago.
    pub confirmed: u64,
    /// Conflicted, less than 24 blocks ago.
    pub conflicted: u64,
}

impl SavedStats {
    pub(super) fn count_mut(&mut self, state: State) -> &mut u64 {
        match state {
            State::Unjudged { .. } => &mut self.unjudged,
            State::Due | State::Waiting => &mut self.waiting,
            State::Spare => &mut self.spare,
            State::Pooled => &mut self.pooled,
            State::Confirmed { .. } => &mut self.confirmed,
            State::Conflicted { .. } => &mut self.conflicted,
        }
    }
}

impl Saved {
    pub(crate) fn stats(&self) -> SavedStats {
        SavedStats { confirmed: self.stats.confirmed + self.archive.len(), ..self.stats }
    }

    pub(crate) fn failed_unix_s(&self) -> Option<u32> {
        self.failed_unix_s
    }

    pub(crate) fn nearest_deadline(&self) -> Option<u32> {
        self.deadlines.first().map(|(height, _)| *height)
    }

    /// The status of the newest package that holds `txid`, without the builders' answers, and
    /// its name in the courier's hands. It does not depend on how far the background work has got.
    pub(crate) fn status(
        &mut self,
        txid: &Txid,
        cx: &mut Context<'_>,
    ) -> Option<(PackageStatus, Option<ParcelId>)> {
        self.hurry_ladder(txid, cx);
        let (record, Verdict { unconfirmed, fate }) = self.newest(txid, cx.chain)?;
        let (state, confirmations) = match fate {
            Fate::Confirmed { height } => (PackageState::Confirmed, self.tip_height - height + 1),
            Fate::Conflicted { .. } => (PackageState::Conflicted, 0),
            Fate::Open if unconfirmed.iter().all(|tx| cx.pool.contains(&tx.txid())) => {
                (PackageState::Pooled, 0)
            }
            Fate::Open => (PackageState::Waiting, 0),
        };
        let options = cx.client_options(None);
        let refusal = (state == PackageState::Waiting).then(|| {
            let parts = connected_parts(&unconfirmed);
            parts.iter().find_map(|part| cx.pool.test(part, cx.chain, options).err())
        });
        let status = PackageStatus {
            state,
            txids: record.members.clone(),
            confirmations,
            refusal: refusal.flatten(),
            builders: Builders::default(),
        };
        let (id, parcel) = (record.id, record.parcel());
        self.catch_up_events(id, &status);
        Some((status, parcel))
    }

    /// A status can be ahead of the record's turn on the agenda, and a block may then overtake that
    /// turn. So whatever a client has been shown is told to the listeners now.
    fn catch_up_events(&mut self, id: RecordId, status: &PackageStatus) {
        let Some(slot) = self.shelf.slot_of(&status.txids[0], id) else { return };
        let record = &mut self.shelf[slot];
        match (status.state, &status.refusal) {
            (PackageState::Pooled, _) => self.tell_of_return(slot, false),
            (_, Some(refusal)) if !record.is_out => {
                record.is_out = true;
                self.emit(slot, EventKind::Waiting(Box::new(refusal.clone())));
            }
            _ => {}
        }
    }

    /// The newest record that has `txid` as a member and is not due to end.
    pub(super) fn newest(
        &self,
        txid: &Txid,
        chain: &dyn ChainView,
    ) -> Option<(Cow<'_, Record>, Verdict)> {
        let shelved =
            self.find(txid, chain).map(|(slot, it)| (Cow::Borrowed(&self.shelf[slot]), it));
        let archived = self.archive.holders(txid).filter_map(|record| {
            let verdict = record.verdict(chain);
            let is_ending = self.is_buried(record.state.settled_height()?);
            (!is_ending).then_some((Cow::Owned(record), verdict))
        });
        archived.chain(shelved).max_by_key(|(record, _)| record.id)
    }

    /// The same, among those on the shelf.
    pub(super) fn find(&self, txid: &Txid, chain: &dyn ChainView) -> Option<(Slot, Verdict)> {
        let mut slots = self.shelf.holders(txid);
        slots.retain(|slot| self.shelf[*slot].is_member(txid));
        slots.sort_unstable_by_key(|slot| Reverse(self.shelf[*slot].id));
        let mut verdicts = slots
            .into_iter()
            .map(|slot| self.viable(slot, chain))
            .map(|slot| (slot, self.shelf[slot].verdict(chain)));
        verdicts.find(|(_, verdict)| match verdict.fate {
            Fate::Confirmed { height } | Fate::Conflicted { height } => !self.is_buried(height),
            Fate::Open => true,
        })
    }
}
