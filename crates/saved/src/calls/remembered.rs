//! Every owner's [refused](super::refused) transactions, kept apart.
//!
//! A refusal saves nothing, so its wallet may go on to revoke that state. No other owner's child may bring it back.

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::Tx;
use ferro_wire::Moment;

use super::refused::{MAX_BYTES, Refused};
use crate::record::Submitter;

/// Bounds what many named accounts can take together. The strangers and account 0 have their own room beside it.
pub(super) const MAX_ACCOUNTS_BYTES: usize = 8 * MAX_BYTES;

#[derive(Debug, Default)]
pub(super) struct Remembered {
    /// None of these is empty.
    owners: BTreeMap<Submitter, Refused>,
    /// When the oldest transaction of each came.
    by_age: BTreeSet<(Moment, Submitter)>,
    /// The named accounts. The one that has most makes room, so none can take another's equal share.
    by_bytes: BTreeSet<(usize, Submitter)>,
    accounts_bytes: usize,
}

impl Remembered {
    pub fn of(&self, owner: Submitter) -> Option<&Refused> {
        self.owners.get(&owner)
    }

    pub fn remember(&mut self, owner: Submitter, tx: Tx, is_proven: bool, now: Moment) {
        self.change(owner, |refused| refused.remember(tx, is_proven, now));
        while self.accounts_bytes > MAX_ACCOUNTS_BYTES
            && let Some(&(_, fullest)) = self.by_bytes.last()
        {
            self.change(fullest, Refused::forget_costliest);
        }
    }

    pub fn forget_expired(&mut self, now: Moment) {
        while let Some(&(since, owner)) = self.by_age.first()
            && Refused::has_expired(since, now)
        {
            self.change(owner, |refused| refused.forget_expired(now));
        }
    }

    fn change(&mut self, owner: Submitter, change: impl FnOnce(&mut Refused)) {
        let is_account = owner.account().is_some();
        let refused = self.owners.entry(owner).or_default();
        refused.oldest().map(|since| self.by_age.remove(&(since, owner)));
        if self.by_bytes.remove(&(refused.bytes(), owner)) {
            self.accounts_bytes -= refused.bytes();
        }
        change(refused);
        let Some(since) = refused.oldest() else { return drop(self.owners.remove(&owner)) };
        self.by_age.insert((since, owner));
        if is_account {
            self.by_bytes.insert((refused.bytes(), owner));
            self.accounts_bytes += refused.bytes();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ferro_chain::wallet::{TxBuilder, Utxo};

    use super::*;

    #[test]
    fn many_accounts_floods_are_bounded_and_push_out_nobody_who_has_less() {
        let mut remembered = Remembered::default();
        let tx = |coin| TxBuilder::new([Utxo::genesis(coin)]).witness_pad(390_000).build();
        let modest = [(Submitter::of_account(99), 2), (Submitter::WALLET, 20)];
        for (owner, count) in modest {
            (0..count).for_each(|coin| remembered.remember(owner, tx(coin), true, Moment::START));
        }
        for flood in (100..130).map(tx) {
            for account in (1..40).map(Submitter::of_account) {
                remembered.remember(account, flood.clone(), true, Moment::START);
                let bytes: usize = remembered.owners.values().map(Refused::bytes).sum();
                assert!(bytes <= MAX_ACCOUNTS_BYTES + MAX_BYTES);
            }
        }
        for (owner, count) in modest {
            let refused = remembered.of(owner).unwrap();
            assert!((0..count).all(|coin| refused.get(&tx(coin).txid()).is_some()));
        }
        remembered.forget_expired(Moment::START + Duration::from_secs(601));
        assert_eq!((remembered.owners.len(), remembered.accounts_bytes), (0, 0));
    }
}
