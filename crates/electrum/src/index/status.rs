//! The digest of a script's history, which subscribers get.

use std::io::Write;

use bitcoin::hashes::{Hash, sha256};
use parking_lot::RwLockReadGuard;
use sha2::{Digest, Sha256};

use super::chain::Serial;
use super::history::{History, Item};
use super::key::ScriptKey;
use super::{Index, ReadError, View};

/// The digest of a script's history. It keeps its place in the chain, so that a change costs only what is new.
#[derive(Clone, Default)]
pub struct Status {
    /// `None` for an empty history.
    pub digest: Option<sha256::Hash>,
    /// How many transactions that covers.
    pub count: usize,
    confirmed: Sha256,
    confirmed_count: usize,
    /// The tip when it was worked out.
    pub tip: Option<Serial>,
}

/// A status that is being brought up to date.
pub struct Update {
    status: Status,
    whole: Sha256,
    pub unread: History,
}

impl Status {
    /// Begins to work out the status now, unless that takes reading over `limit` transactions.
    pub fn update(
        &self,
        index: &Index,
        script: ScriptKey,
        limit: usize,
    ) -> Result<Update, ReadError> {
        let view = index.view();
        let base = self.tip.filter(|tip| view.chain.height_of(*tip).is_some());
        self.after(base, index, view, script, limit)
    }

    /// The status now, if that needs neither the disk nor a wait for the view. Nothing of the script has
    /// confirmed between this status and the block `quiet_until`.
    pub fn updated_at_once(
        &self,
        index: &Index,
        script: ScriptKey,
        quiet_until: Option<Serial>,
        limit: usize,
    ) -> Option<Self> {
        let view = index.view.try_read().filter(|view| view.pool.listed(script) <= limit)?;
        let base = self.tip.max(quiet_until);
        let is_active =
            [self.tip?, base?].iter().all(|serial| view.chain.height_of(*serial).is_some());
        let is_at_hand = base == view.chain.tip()
            || view.newest.as_ref().is_some_and(|batch| batch.base == base);
        (is_active && is_at_hand)
            .then(|| self.after(base, index, view, script, limit).ok()?.result())?
    }

    /// Adds what has come since `base`, or with none, starts again.
    fn after(
        &self,
        base: Option<Serial>,
        index: &Index,
        view: RwLockReadGuard<View>,
        script: ScriptKey,
        limit: usize,
    ) -> Result<Update, ReadError> {
        let mut status = if base.is_some() { self.clone() } else { Self::default() };
        (status.tip, status.count) = (view.chain.tip(), status.confirmed_count);
        let unread = index.history_after(view, base, script, limit)?;
        Update { whole: status.confirmed.clone(), status, unread }.add_page(index)
    }
}

impl Update {
    pub fn add_page(mut self, index: &Index) -> Result<Self, ReadError> {
        let (page, status) = (self.unread.next_page(index)?, &mut self.status);
        let (confirmed, pooled) = page.split_at(page.partition_point(|item| item.fee.is_none()));
        if !confirmed.is_empty() {
            absorb(&mut self.whole, confirmed);
            status.confirmed = self.whole.clone();
            status.confirmed_count += confirmed.len();
        }
        absorb(&mut self.whole, pooled);
        status.count += page.len();
        Ok(self)
    }

    /// `None` while pages are left.
    pub fn result(&self) -> Option<Status> {
        let digest = || sha256::Hash::from_byte_array(self.whole.clone().finalize().into());
        let status =
            || Status { digest: (self.status.count > 0).then(digest), ..self.status.clone() };
        self.unread.is_over().then(status)
    }
}

fn absorb(hasher: &mut Sha256, items: &[Item]) {
    for Item { tx_hash, height, .. } in items {
        write!(hasher, "{tx_hash}:{height}:").expect("a hasher takes anything");
    }
}
