//! Rule 10: what may come back, and what must.

use ferro_chain::Tx;
use ferro_pool::{Change, Reason, RemoveCause};

use super::audit::{added, removed};
use super::ledger::{Entry, Ledger, Rate, Txids};
use super::rules::{Model, Verdict, txids_of};
use super::{Run, SMALL_STORE_BYTES};

/// What replacements have displaced.
#[derive(Default)]
pub struct DisplacedPackages {
    /// All that was in a chunk that made the next block, or tied with one, and its ancestors.
    may_return: Txids,
    owed: Vec<Owed>,
}

/// What a chunk of the next block lost, with its ancestors.
struct Owed {
    package: Vec<Tx>,
    displaced: Txids,
    /// Whether it has had conflicts ever since it was displaced or the tip moved. `None` at first.
    is_blocked: Option<bool>,
}

impl DisplacedPackages {
    /// Notes what `verdict` is about to displace.
    pub fn note(&mut self, model: &Model, verdict: &Verdict) {
        let ledger = &model.ledger;
        let arriving = txids_of(&verdict.added);
        self.owed.retain(|owed| owed.displaced.is_disjoint(&arriving));
        if verdict.conflicts.is_empty() {
            return;
        }
        let chunks = ledger.all_chunks();
        let fits = |rate: Rate, with_ties: bool| {
            let ahead = chunks
                .iter()
                .filter(|chunk| chunk.rate > rate || (with_ties && chunk.rate == rate));
            let vbytes: i128 = ahead.map(|chunk| chunk.rate.size).sum();
            vbytes <= model.limits.block_vbytes.into() && rate >= model.min_relay()
        };
        for chunk in &chunks {
            let displaced = &chunk.txids & &verdict.conflicts;
            let family = ledger.with_ancestors(displaced.clone());
            if fits(chunk.rate, false) {
                self.may_return.extend(&family);
            }
            if !displaced.is_empty() && fits(chunk.rate, true) && !is_plain_bump(ledger, verdict) {
                let package = family.iter().map(|&txid| ledger.tx(txid).clone()).collect();
                self.owed.push(Owed { package, displaced, is_blocked: None });
            }
        }
    }
}

/// One transaction in place of one, spending nothing else. The pool keeps only the newer of the
/// two: whatever displaces that would displace both, and then it is the one to bring back.
fn is_plain_bump(ledger: &Ledger, verdict: &Verdict) -> bool {
    let ([bump], &[&old]) = (&verdict.added[..], &Vec::from_iter(&verdict.conflicts)[..]) else {
        return false;
    };
    bump.tx.outpoints().all(|spent| ledger.tx(old).outpoints().any(|own| own == spent))
}

impl Run {
    /// Lets the pool restore what it will, and checks that nothing that was due is left. Where one
    /// restoration displaces or evicts, the outcome depends on their order, and nothing is due.
    pub fn restore(&mut self, tip_has_moved: bool) {
        let mut due = self.due(tip_has_moved);
        let mut calls = 0..100;
        while self.pool.wants_restore() {
            calls.next().expect("restoration comes to an end");
            let before = self.pool.totals().stats.restorations;
            self.pool.restore(&self.chain, self.unix_s());
            let changes = self.take_changes();
            if changes.iter().any(|change| matches!(change, Change::Removed { .. })) {
                due.clear();
            }
            match self.pool.totals().stats.restorations - before {
                0 => assert_eq!(changes, []),
                1 => self.follow_restoration(&changes),
                _ => self.follow_unjudged(&changes),
            }
            self.audit();
        }
        // Restorations may have unblocked others, which have had their try.
        self.due(false);
        if self.model.limits.displaced_bytes != SMALL_STORE_BYTES {
            for package in due {
                assert!(!is_free(&self.judge_displaced(&package)), "not restored: {package:?}");
                self.reach("was due");
            }
        } else if self.pool.totals().displaced_bytes > SMALL_STORE_BYTES * 3 / 4 {
            self.reach("the store was full");
        }
    }

    /// One package came back, and it must have passed the same rules as any other.
    fn follow_restoration(&mut self, changes: &[Change]) {
        let package = added(changes);
        let may_return = |tx: &Tx| self.packages.may_return.contains(&tx.txid());
        assert!(package.iter().all(may_return), "it would not have made the next block");
        let swapped = removed(changes, RemoveCause::WitnessSwapped);
        let swaps: Vec<_> = package.iter().filter(|tx| swapped.contains(&tx.txid())).collect();
        let verdicts = self.model.judge_swapping(&package, &swaps, &self.chain);
        let verdict = verdicts.iter().find(|verdict| verdict.is_accepted());
        let verdict = verdict.unwrap_or_else(|| panic!("restored against the rules: {verdicts:?}"));
        self.reach(if verdict.is_replacement() { "restored by replacing" } else { "restored" });
        self.follow_admission(verdict, changes);
    }

    /// The log does not say where one package ends and the next begins, so the model only follows
    /// it. The audit still checks the result.
    fn follow_unjudged(&mut self, changes: &[Change]) {
        self.reach("restored several at once");
        for change in changes {
            let ledger = &mut self.model.ledger;
            match change {
                Change::Added { tx, .. } => {
                    let fee_sat = self.chain.validate(tx, ledger.txs()).expect("it is valid");
                    ledger.insert(Entry { tx: tx.clone(), fee_sat });
                    self.packages.owed.retain(|owed| !owed.displaced.contains(&tx.txid()));
                }
                Change::Removed { tx, .. } => {
                    self.packages.may_return.extend(ledger.txids());
                    ledger.remove(&[tx.txid()].into());
                }
            }
        }
        self.model.floor = self.model.floor.max(super::audit::rate(self.pool.floor()));
    }

    /// The packages that are free to return, now that their conflicts have gone or the tip has moved.
    /// One that lost its conflicts earlier, but was then under the floor, may wait for a block.
    fn due(&mut self, tip_has_moved: bool) -> Vec<Vec<Tx>> {
        let mut due = Vec::new();
        for mut owed in std::mem::take(&mut self.packages.owed) {
            let verdict = self.judge_displaced(&owed.package);
            if verdict.is_accepted() && verdict.added.is_empty() {
                continue;
            }
            let was_blocked = tip_has_moved || owed.is_blocked != Some(false);
            if is_free(&verdict) && was_blocked {
                due.push(owed.package.clone());
            }
            owed.is_blocked = Some(was_blocked && !verdict.conflicts.is_empty());
            if !verdict.faults.contains(&Reason::MissingInputs) {
                self.packages.owed.push(owed);
            }
        }
        due
    }

    fn judge_displaced(&self, package: &[Tx]) -> Verdict {
        self.model.judge_swapping(package, &[], &self.chain).remove(0)
    }
}

/// Whether it would add something and displace nothing.
fn is_free(verdict: &Verdict) -> bool {
    verdict.is_accepted() && !verdict.is_replacement() && !verdict.added.is_empty()
}
