//! Each origin's account of the work that it has caused in vain.
//!
//! Work is counted in operations of about 15 ns. Work that adds to the pool is paid for by fees, and
//! repays some debt. The rest is *debt*. Identities are free, so debt is not forgiven link by link: each
//! class of origin has one rate of forgiveness, which its debtors share equally. However many links
//! an attacker opens, together they get that rate, and a link that wastes less than its share of it
//! never runs up a debt.
//!
//! A courier's *credit* was paid for, so it follows its identity from one link to the next.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferro_wire::{Moment, NodeId};

use super::Origin;
use super::class::{Class, Trust, Way};
use crate::scheduler::RESCUE_PRICE;
use crate::{ByLink, Generations};

pub(super) const NANOS_PER_OP: u64 = 15;
/// Reading, decrypting and hashing.
pub(super) const BYTES_PER_OP: u64 = 3;
/// Decoding one transaction, beside its bytes.
pub(super) const DECODE_TX_OPS: u64 = 100;
/// Verifying one ECDSA signature.
pub(super) const SIGNATURE_OPS: u64 = 3_000;

const OPS_PER_MS: u64 = 1_000_000 / NANOS_PER_OP;
/// What all the debtors of one class are forgiven in a second, and the most for one of them.
const FORGIVEN_OPS_PER_S: (u64, u64) = (200 * OPS_PER_MS, 30 * OPS_PER_MS);
/// The debt that they may run up between them, and the most for one.
const TOLERATED_OPS: (u64, u64) = (50 * OPS_PER_MS, 20 * OPS_PER_MS);
/// However many debtors there are, each may owe this. It is less than a handshake costs, so a new
/// identity gains an attacker little, and it is enough for a wallet's first few refusals.
const LEAST_TOLERATED_OPS: u64 = OPS_PER_MS / 5;
/// What a package that adds to the pool earns, and the most that can be saved up.
const CREDIT_OPS: (u64, u64) = (OPS_PER_MS, 50 * OPS_PER_MS);
/// A closed link stays a debtor until it has paid, or hanging up would be a way to a larger share.
/// This bounds how many do.
const MAX_DEBTORS: usize = 32_768;
/// The couriers without a link whose credit is sure to be kept: two for each of the network's nodes.
const ABSENT_COURIERS: usize = 32_768;
/// Debts are kept in millionths of an operation, so that a microsecond's share is not lost.
const MICRO: u128 = 1_000_000;

/// What an origin is ranked by.
#[derive(Clone, Copy, Debug)]
pub(super) struct OriginRank {
    pub class: Class,
    /// Its debt, with the checks under way that may yet turn out to be in vain.
    pub owed_ops: u64,
    /// When it last had a turn, or else when it connected.
    pub served_at: Moment,
}

#[derive(Default)]
pub(super) struct Meter {
    accounts: ByLink<Account, Origin>,
    ledgers: [Ledger; Class::COUNT],
    /// Each courier's newest link, and the credit that closed links have left.
    newest_links: BTreeMap<(NodeId, Way), Origin>,
    left_credit_ops: Generations<(NodeId, Way), u64, ABSENT_COURIERS>,
}

struct Account {
    class: Class,
    /// Whose it is, if it is a courier's.
    courier: Option<(NodeId, Way)>,
    /// The value of its ledger's `forgiven` at which its debt will be paid. The debt is the
    /// difference.
    paid_at: u128,
    /// What its useful packages have earned, and its waste has not used up.
    credit_ops: u64,
    verifying_ops: u64,
    served_at: Moment,
}

/// The debtors of one class.
#[derive(Default)]
struct Ledger {
    /// The running total that has been forgiven to each debtor. It grows at the class's rate,
    /// divided by the number of debtors.
    forgiven: u128,
    as_of: Moment,
    debtors: BTreeSet<(u128, Origin)>,
}

impl Meter {
    pub fn open(&mut self, origin: Origin, trust: Trust, now: Moment) {
        let account = Account {
            class: Class { way: Way::of(origin), trust },
            courier: None,
            paid_at: 0,
            credit_ops: 0,
            verifying_ops: 0,
            served_at: now,
        };
        self.accounts.insert(origin, account);
    }

    /// Opens a courier's account with all the credit that its identity has. A link that was given up
    /// may look open for long, so its credit moves too, and it is returned.
    pub fn open_courier(&mut self, origin: Origin, id: NodeId, now: Moment) -> Option<Origin> {
        let id @ (_, way) = (id, Way::of(origin));
        let mut credit_ops = self.left_credit_ops.remove(&id).unwrap_or(0);
        let former = self.newest_links.insert(id, origin);
        if let Some((former, account)) =
            former.and_then(|origin| Some(origin).zip(self.accounts.get_mut(&origin)))
        {
            credit_ops += std::mem::take(&mut account.credit_ops);
            account.rebook(former, &mut self.ledgers, |debt_ops| debt_ops);
        }
        let class = Class { way, trust: Trust::Stranger }.with_credit(credit_ops > 0);
        let (courier, credit_ops) = (Some(id), credit_ops.min(CREDIT_OPS.1));
        let account =
            Account { class, courier, paid_at: 0, credit_ops, verifying_ops: 0, served_at: now };
        self.accounts.insert(origin, account);
        former
    }

    /// Closes an account. Its debt stays on the ledger, capped at what a link may owe without being
    /// paused.
    pub fn close(&mut self, origin: Origin) {
        let Some(mut account) = self.accounts.remove(&origin) else { return };
        let ledger = &self.ledgers[account.class.index()];
        let kept_ops = if ledger.debtors.len() < MAX_DEBTORS { ledger.tolerated_ops() } else { 0 };
        account.rebook(origin, &mut self.ledgers, |debt_ops| debt_ops.min(kept_ops));
        let Some(id) = account.courier else { return };
        if self.newest_links.get(&id) == Some(&origin) {
            self.newest_links.remove(&id);
        }
        if account.credit_ops > 0 {
            let left_ops = self.left_credit_ops.get(&id).unwrap_or(&0) + account.credit_ops;
            self.left_credit_ops.insert(id, left_ops.min(CREDIT_OPS.1));
        }
    }

    /// Forgives what is due by `now`.
    pub fn advance(&mut self, now: Moment) {
        self.ledgers.iter_mut().for_each(|ledger| ledger.advance(now));
    }

    /// It has none once its account is closed.
    pub fn standing(&self, origin: Origin) -> Option<OriginRank> {
        let account @ &Account { class, verifying_ops, served_at, .. } =
            self.accounts.get(&origin)?;
        let ledger = &self.ledgers[class.index()];
        // A courier that owes more is suspended, unless it ran the debt up before a flood shrank its share.
        let is_courier = origin.own_link().is_some();
        let most_ops = if is_courier { ledger.tolerated_ops() } else { u64::MAX };
        let owed_ops = ledger.debt_ops(account).min(most_ops) + verifying_ops;
        Some(OriginRank { class, owed_ops, served_at })
    }

    /// How long its debt will take to be forgiven, if that is over a quarter of what it may owe.
    pub fn time_to_repay(&self, origin: Origin) -> Option<Duration> {
        let account = self.accounts.get(&origin)?;
        let ledger = &self.ledgers[account.class.index()];
        let debt_ops = ledger.debt_ops(account);
        (debt_ops > ledger.tolerated_ops() / 4).then(|| ledger.time_to_forgive(debt_ops))
    }

    /// How much more it can waste before it is over its share.
    pub fn left_ops(&self, origin: Origin) -> u64 {
        let Some(account) = self.accounts.get(&origin) else { return 0 };
        let ledger = &self.ledgers[account.class.index()];
        ledger.tolerated_ops().saturating_sub(ledger.debt_ops(account))
    }

    /// Notes a turn, and the most that the check which it started can cost.
    pub fn note_turn(&mut self, origin: Origin, verifying_ops: u64, now: Moment) {
        if let Some(account) = self.accounts.get_mut(&origin) {
            account.served_at = now;
            account.verifying_ops += verifying_ops;
        }
    }

    /// Notes that such a check is over.
    pub fn note_verified(&mut self, origin: Origin, verifying_ops: u64) {
        if let Some(account) = self.accounts.get_mut(&origin) {
            account.verifying_ops -= verifying_ops;
        }
    }

    /// Charges work that brought nothing. If that puts `origin` over its share, returns how long it
    /// will take to be within it again.
    pub fn charge(&mut self, origin: Origin, ops: u64) -> Option<Duration> {
        let account = self.accounts.get_mut(&origin)?;
        let price = if account.class.way == Way::Rescue { RESCUE_PRICE } else { 1 };
        account.credit_ops = account.credit_ops.saturating_sub(ops * u64::from(price));
        let ledger = account.rebook(origin, &mut self.ledgers, |debt_ops| debt_ops + ops);
        let over_ops = ledger.debt_ops(account).saturating_sub(ledger.tolerated_ops());
        Some(ledger.time_to_forgive(over_ops)).filter(|span| !span.is_zero())
    }

    /// Credits a package that added to the pool.
    pub fn reward(&mut self, origin: Origin) {
        let Some(account) = self.accounts.get_mut(&origin) else { return };
        account.credit_ops = (account.credit_ops + CREDIT_OPS.0).min(CREDIT_OPS.1);
        account.rebook(origin, &mut self.ledgers, |debt_ops| debt_ops.saturating_sub(CREDIT_OPS.0));
    }

    /// Panics unless the ledgers agree with the accounts, and `verifying_ops` with their checks.
    pub fn assert_invariants(&self, verifying_ops: impl Fn(Origin) -> u64) {
        for (&origin, account) in &self.accounts {
            let ledger = &self.ledgers[account.class.index()];
            let is_listed = ledger.debtors.contains(&(account.paid_at, origin));
            assert_eq!(is_listed, account.paid_at > ledger.forgiven, "{origin:?}");
            assert_eq!(account.verifying_ops, verifying_ops(origin), "{origin:?}");
            assert!(account.credit_ops <= CREDIT_OPS.1);
        }
        assert!(self.newest_links.values().all(|origin| self.accounts.contains_key(origin)));
        assert!(
            self.ledgers
                .iter()
                .all(|ledger| ledger.debtors.len() <= MAX_DEBTORS + self.accounts.len())
        );
    }
}

impl Account {
    /// Changes its debt, and books that with the class that its credit now puts it in.
    fn rebook<'a>(
        &mut self,
        origin: Origin,
        ledgers: &'a mut [Ledger; Class::COUNT],
        change: impl FnOnce(u64) -> u64,
    ) -> &'a Ledger {
        let old = &mut ledgers[self.class.index()];
        let debt_ops = old.debt_ops(self);
        if debt_ops > 0 {
            old.debtors.remove(&(self.paid_at, origin));
        }
        self.class = self.class.with_credit(self.credit_ops > 0);
        let (new, debt_ops) = (&mut ledgers[self.class.index()], change(debt_ops));
        self.paid_at = new.forgiven + u128::from(debt_ops) * MICRO;
        if debt_ops > 0 {
            new.debtors.insert((self.paid_at, origin));
        }
        new
    }
}

impl Ledger {
    fn advance(&mut self, now: Moment) {
        self.forgiven += (now - self.as_of).as_micros() * u128::from(self.share_ops_per_s());
        self.as_of = self.as_of.max(now);
        while self.debtors.first().is_some_and(|(paid_at, _)| *paid_at <= self.forgiven) {
            self.debtors.pop_first();
        }
    }

    fn debt_ops(&self, account: &Account) -> u64 {
        match account.paid_at.saturating_sub(self.forgiven) {
            0 => 0,
            debt => debt.div_ceil(MICRO) as u64,
        }
    }

    fn time_to_forgive(&self, ops: u64) -> Duration {
        Duration::from_micros(ops.saturating_mul(1_000_000) / self.share_ops_per_s())
    }

    fn share_ops_per_s(&self) -> u64 {
        self.share_of(FORGIVEN_OPS_PER_S).max(1)
    }

    fn tolerated_ops(&self) -> u64 {
        self.share_of(TOLERATED_OPS).max(LEAST_TOLERATED_OPS)
    }

    fn share_of(&self, (total, most): (u64, u64)) -> u64 {
        most.min(total / self.debtors.len().max(1) as u64)
    }
}
