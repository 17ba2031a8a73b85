//! Submitting packages: verdicts, dry runs, quotes and promise 2.

use ferro_chain::Tx;
use ferro_pool::{Accepted, Bid, Change, FeeRate, MemberOutcome, Options, Refusal, RemoveCause};

use rand::Rng;

use super::Run;
use super::audit::{added, removed};
use super::chain::{keyed_dust, spends};
use super::ledger::{Rate, Txids};
use super::passed_over::Evidence;
use super::rules::{Verdict, txids_of};
use super::traffic::Scene;

const QUOTED: Options = Options {
    swaps_unpaid: false,
    is_new_call: false,
    own_txs: None,
    unix_s: 0,
    withheld_sat: 0,
    quote: true,
    skip_signatures: false,
    sender: ferro_pool::Sender::Local,
};

impl Run {
    /// Submits a random package. If it lacks only fee, pays the quote half of the time, so that the
    /// pool fills with packages that passed by a single sat.
    pub fn offer_a_package(&mut self) {
        let package = self.traffic.package(Scene { chain: &self.chain, pool: &self.model.ledger });
        self.offer(package);
    }

    pub fn offer(&mut self, package: Vec<Tx>) {
        let was_optimal = self.pool.is_optimal();
        let dry_run = self.pool.test(&package, &self.chain, QUOTED);
        if !was_optimal {
            self.reach("judged before the chunks were optimal");
            self.audit();
        }
        // With repeats there are enough to be hashed together. The dry run has checked each by itself.
        self.pool.expect(package.iter().cycle().take(4 * package.len()));
        let answer = self.submit(&package);
        self.pool.expect(std::iter::empty());
        assert_eq!(dry_run, answer, "the dry run");
        if let Err(refusal) = &answer {
            self.check_going_price(&package, refusal);
        }
        if let Err(refusal) = answer
            && let Some(paid) = self.check_quote(&package, &refusal)
            && self.traffic.chance(0.5)
        {
            self.submit(&paid).expect("the quote is enough");
        }
    }

    /// §4: a package that the pool refuses is judged again, as by a pool with no cap whose floor is
    /// the going price. The quote is exact for the cheaper of the two ways.
    fn check_going_price(&mut self, package: &[Tx], own_refusal: &Refusal) {
        let going_price = FeeRate::new(self.traffic.rng.random_range(3..60), 3);
        let mut uncapped = self.model.clone();
        uncapped.limits.max_vbytes = u32::MAX.into();
        uncapped.evidence = Evidence::default();
        uncapped.floor = Rate { fee: going_price.fee.into(), size: going_price.size.into() };
        let mut judge = |txs: &[Tx]| {
            let bid = Bid { txs, ancestors: &[], going_price: Some(going_price) };
            let answer = self.pool.test_bid(bid, &self.chain, QUOTED);
            let is_pooled = self.pool.test(txs, &self.chain, QUOTED).is_ok();
            let beats_price = uncapped.judge(txs, &self.chain).iter().any(Verdict::is_accepted);
            let expected = (is_pooled || beats_price).then_some(is_pooled);
            assert_eq!(
                answer.as_ref().ok().map(|bid| bid.kept_out.is_none()),
                expected,
                "{answer:?}"
            );
            answer
        };
        let Err(refusal) = judge(package) else { return self.reach("beat only the going price") };
        let Some(shortfall_sat) = refusal.shortfall_sat else {
            return assert_eq!(own_refusal.shortfall_sat, None);
        };
        let is_childless = |tx: &Tx| !package.iter().any(|child| spends(child, tx));
        let payer = package.iter().position(is_childless).expect("it has a quote");
        let mut paid = package.to_vec();
        for extra_sat in [shortfall_sat - 1, shortfall_sat] {
            let Some(tx) = self.traffic.bump(&package[payer], extra_sat) else { return };
            paid[payer] = tx;
            assert_eq!(judge(&paid).is_ok(), extra_sat == shortfall_sat, "the quote is exact");
        }
        if own_refusal.shortfall_sat != Some(shortfall_sat) {
            self.reach("the cheaper way was the going price");
        }
    }

    pub fn submit(&mut self, package: &[Tx]) -> Result<Accepted, Refusal> {
        let verdicts = self.model.judge(package, &self.chain);
        let unquoted = self.pool.test(package, &self.chain, Options::default());
        let before = (self.pool.totals(), self.model.ranking.clone());
        let answer =
            self.pool.submit(package, &self.chain, Options { unix_s: self.unix_s(), ..QUOTED });
        let changes = self.take_changes();
        assert_eq!(unquoted.as_ref().ok(), answer.as_ref().ok(), "a quote changes no verdict");

        let verdict = matching(&verdicts, package, &answer);
        verdict.marks.iter().for_each(|mark| self.reach(mark));
        match &answer {
            Ok(accepted) => {
                self.check_promise_2(verdict, accepted);
                self.follow_admission(verdict, &changes);
                self.audit();
                self.restore(false);
            }
            Err(refusal) => {
                self.reach(refusal.reason.as_str());
                assert_eq!(changes, [], "a refusal changes nothing");
                self.audit();
                assert_eq!((self.pool.totals(), self.model.ranking.clone()), before);
            }
        }
        answer
    }

    /// Applies `verdict` to the model, and checks that `changes` did the same.
    pub fn follow_admission(&mut self, verdict: &Verdict, changes: &[Change]) {
        let (drain, changes) = changes.split_at(verdict.drained.len());
        if !drain.is_empty() {
            self.reach("drained the headroom first");
            self.follow_evictions(&removed(drain, RemoveCause::Evicted));
        }
        let replaced = removed(changes, RemoveCause::Replaced);
        assert_eq!(Txids::from_iter(replaced), verdict.conflicts);
        let arrived: Txids = added(changes).iter().map(Tx::txid).collect();
        assert_eq!(arrived, &txids_of(&verdict.added) | &txids_of(&verdict.swapped));
        self.packages.note(&self.model, verdict);
        self.model.ledger = verdict.apply(&self.model.ledger);

        let evicted = removed(changes, RemoveCause::Evicted);
        if verdict.is_replacement() || arrived.is_empty() {
            assert_eq!(evicted, [], "only an ordinary admission evicts");
        } else {
            assert!(evicted.iter().all(|txid| !arrived.contains(txid)), "evicted at once");
            self.follow_evictions(&evicted);
        }
    }

    /// Measured on the pool's real total, apart from a drain that came first.
    fn check_promise_2(&self, verdict: &Verdict, accepted: &Accepted) {
        assert_eq!(accepted.replacement.is_some(), verdict.is_replacement());
        let Some(replacement) = accepted.replacement else { return };
        let ledger = &self.model.ledger;
        let before_sat = ledger.total().fee - ledger.rate(&verdict.drained).fee;
        let gain_sat = i128::from(self.pool.totals().fee_sat) - before_sat;
        let price_sat = self.model.limits.incremental_sat_per_byte.times(verdict.bytes());
        assert!(gain_sat >= price_sat.into(), "promise 2");
        assert_eq!(
            (replacement.fee_gain_sat.into(), replacement.bytes),
            (gain_sat, verdict.bytes())
        );
    }

    /// Checks that there is a quote exactly when one is due, and that it is exact for the pool and
    /// the model alike. Returns the package with the quote paid.
    fn check_quote(&mut self, package: &[Tx], refusal: &Refusal) -> Option<Vec<Tx>> {
        let is_childless = |&at: &usize| !package.iter().any(|tx| spends(tx, &package[at]));
        let childless: Vec<_> = (0..package.len()).filter(is_childless).collect();
        let may_pay = matches!(childless[..], [at] if keyed_dust(&package[at]).is_empty());
        let is_due = refusal.reason.is_fee() && may_pay;
        assert_eq!(refusal.shortfall_sat.is_some(), is_due, "{refusal:?}");

        let shortfall_sat = refusal.shortfall_sat?;
        let mut paid = package.to_vec();
        for extra_sat in [shortfall_sat - 1, shortfall_sat] {
            paid[childless[0]] = self.traffic.bump(&package[childless[0]], extra_sat)?;
            let answer = self.pool.test(&paid, &self.chain, QUOTED);
            let verdicts = self.model.judge(&paid, &self.chain);
            let has_swapped = !matching(&verdicts, &paid, &answer).swapped.is_empty();
            match answer {
                Ok(_) if has_swapped => self.reach("the cheaper way was a swap"),
                Ok(_) => {}
                Err(ref refusal) => assert_eq!(refusal.shortfall_sat, Some(1), "{refusal:?}"),
            }
            assert_eq!(answer.is_ok(), extra_sat == shortfall_sat, "the quote is exact");
        }
        self.reach("checked a quote");
        Some(paid)
    }
}

/// The verdict that the pool's answer agrees with. There must be one.
pub fn matching<'a>(
    verdicts: &'a [Verdict],
    package: &[Tx],
    answer: &Result<Accepted, Refusal>,
) -> &'a Verdict {
    let agrees = |verdict: &&Verdict| match answer {
        Ok(accepted) => {
            let with_standing = |standing| -> Txids {
                let members = package.iter().zip(&accepted.members);
                members
                    .filter(|(_, member)| member.standing == standing)
                    .map(|(tx, _)| tx.txid())
                    .collect()
            };
            verdict.is_accepted()
                && with_standing(MemberOutcome::Added) == txids_of(&verdict.added)
                && with_standing(MemberOutcome::Swapped) == txids_of(&verdict.swapped)
                && verdict.conflicts == accepted.replaced.iter().map(Tx::txid).collect()
        }
        Err(Refusal { reason, conflicts, .. }) => {
            verdict.faults.contains(reason)
                && (!verdict.lacks_only_fee()
                    || verdict.conflicts == conflicts.iter().copied().collect())
        }
    };
    verdicts.iter().find(agrees).unwrap_or_else(|| {
        panic!("the verdicts differ on {package:#?}\npool: {answer:#?}\nmodel: {verdicts:#?}")
    })
}
