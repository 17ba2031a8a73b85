//! What is listed as at risk, and who is told.

use std::collections::BTreeSet;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::tests::*;
use crate::{Arming, AtRisk, Deadline, EventKind, Hazard, LadderSubmission, Memo, RiskQuery};

fn relay_at(sat_per_vbyte: i64) -> Rig {
    Rig { going_price: Some(FeeRate::new(sat_per_vbyte, 1)), ..Rig::new(Limits::default()) }
}

fn memo(label: &str, deadline_height: Option<u32>) -> Memo {
    let deadline = deadline_height.map(Deadline::Height);
    Memo { label: label.parse().ok(), deadline, ..Memo::default() }
}

impl Rig {
    fn save_noted(&mut self, request: Request, memo: Memo) {
        let call = self.call_in(Sequence { memo: memo.shared(), ..Sequence::default() }, request);
        self.reply(call);
    }

    fn submit_noted(&mut self, tx: &Tx, memo: Memo) {
        let submission = Submission { txs: vec![tx.clone()], max_feerate: None, by_courier: true };
        self.save_noted(Request::Submit(submission), memo);
    }

    /// All pages.
    fn at_risk(&mut self) -> Vec<AtRisk> {
        let (mut listed, mut query) =
            (Vec::new(), RiskQuery { after: None, limit: 3, viewer: None });
        loop {
            let page = self.with(|saved, cx| saved.at_risk(query, cx)).unwrap();
            listed.extend(page.records);
            query.after = page.next;
            if query.after.is_none() {
                return listed;
            }
        }
    }

    fn warnings(&self) -> Vec<&'static str> {
        let is_warning =
            |kind: &&EventKind| matches!(kind, EventKind::AtRisk(_) | EventKind::MissedDeadline(_));
        self.events.iter().map(|it| &it.kind).filter(is_warning).map(EventKind::as_str).collect()
    }
}

#[test]
fn the_listing_is_what_a_walk_over_all_records_would_find() {
    for seed in 0..20 {
        let (mut rng, mut rig) = (SmallRng::seed_from_u64(seed), relay_at(1));
        let mut open = Vec::<(Tx, u64, Option<u32>)>::new();
        for step in 0..80 {
            let (height, at) = (rig.chain.tip().height, rng.random_range(0..open.len().max(1)));
            match rng.random_range(0..8) {
                0..3 => {
                    let (fee_sat, blocks) = (rng.random_range(200..9_000), rng.random_range(0..6));
                    let deadline = (blocks > 0).then_some(height + blocks);
                    let tx = spend(&[coin(step)], fee_sat).build();
                    rig.submit_noted(&tx, memo("", deadline));
                    open.push((tx, fee_sat, deadline));
                }
                3 => rig.going_price = Some(FeeRate::new(rng.random_range(1..90), 1)),
                4 => rig.restart(),
                5 if !open.is_empty() => _ = rig.answer(Request::Abandon(open.remove(at).0.txid())),
                6 if !open.is_empty() => rig.mine(&[&open.remove(at).0]),
                _ => rig.mine(&[]),
            }
            rig.settle();
            let (height, price) = (rig.chain.tip().height, rig.going_price.unwrap().fee as u64);
            let lacking = |tx: &Tx, fee_sat| (price * u64::from(tx.vsize())).checked_sub(fee_sat);
            let is_late = |deadline: &Option<u32>| deadline.is_some_and(|it| it <= height);
            let expected =
                BTreeSet::from_iter(open.iter().filter_map(|(tx, fee_sat, deadline)| {
                    let shortfall_sat = lacking(tx, *fee_sat).filter(|sat| *sat > 0);
                    (shortfall_sat.is_some() || is_late(deadline))
                        .then(|| (deadline.unwrap_or(u32::MAX), tx.txid(), shortfall_sat))
                }));
            let listed = Vec::from_iter(rig.at_risk().into_iter().map(|it| {
                (it.warning.deadline_height.unwrap_or(u32::MAX), it.txids[0], it.shortfall_sat)
            }));
            assert!(listed.is_sorted_by_key(|it| it.0) && listed.len() == expected.len(), "{seed}");
            assert_eq!(BTreeSet::from_iter(listed), expected, "seed {seed}, step {step}");
            let missed = open.iter().filter(|(.., deadline)| is_late(deadline)).count();
            assert_eq!(
                rig.saved.risk_stats(FeeRate::new(1, 1), None).missed,
                missed,
                "seed {seed}"
            );
        }
    }
}

#[test]
fn the_block_at_a_deadline_is_in_time_and_a_reorganization_can_take_a_miss_back() {
    let (mut rig, [timely, late]) = (relay_at(1), [0, 1].map(|at| spend(&[coin(at)], 500).build()));
    rig.submit_noted(&timely, memo("timely", Some(2)));
    rig.submit_noted(&late, memo("late", Some(2)));
    rig.mine(&[]);
    rig.mine(&[&timely]);
    rig.settle();
    assert_eq!(rig.warnings(), ["missed-deadline"]);
    let listed = rig.at_risk();
    assert_eq!((listed.len(), listed[0].warning.hazard), (1, Hazard::Late));
    assert_eq!(listed[0].txids, [late.txid()]);
    rig.reorganize(1, &[]);
    rig.settle();
    assert!(rig.at_risk().is_empty());
}

#[test]
fn a_ladder_is_warned_of_only_once_it_cannot_climb_and_once_for_each_block() {
    let mut rig = relay_at(1);
    let children = [1_000, 10_000].map(|fee_sat| spend(&[coin(0)], fee_sat).build()).to_vec();
    let ladder = LadderSubmission {
        parents: Vec::new(),
        children,
        deadline_height: 99,
        rung_is_goal: false,
    };
    rig.save_noted(Request::Ladder(ladder), memo("ours", None));
    for (price, count) in [(50, 0), (500, 1), (50, 1), (500, 1)] {
        rig.going_price = Some(FeeRate::new(price, 1));
        rig.run_for(Duration::from_secs(5));
        assert_eq!(rig.warnings().len(), count, "at {price} sat/vB");
    }
    assert_eq!(rig.at_risk()[0].ladder.map(|it| (it.shown, it.count)), Some((1, 2)));
}

#[test]
fn a_rival_puts_a_package_at_risk_and_a_child_takes_its_parent_out() {
    let (mut rig, parent) = (relay_at(20), spend(&[coin(0)], 500).build());
    rig.submit_noted(&parent, Memo::default());
    assert_eq!(rig.at_risk()[0].warning.hazard, Hazard::UnderPrice);
    assert!(rig.relay(&[&spend(&[Utxo::of(&parent, 0)], 9_000).build()]));
    assert!(rig.at_risk().is_empty());
    assert!(rig.relay(&[&spend(&[coin(0)], 50_000).build()]));
    rig.settle();
    let listed = rig.at_risk();
    assert_eq!(listed[0].warning.hazard, Hazard::Rival);
    assert!(listed[0].shortfall_sat > Some(49_500));
    assert!(rig.warnings().is_empty(), "it has no memo");
}

#[test]
fn a_repeat_keeps_what_it_does_not_say_anew_and_the_fee_outlasts_the_coins() {
    for mut rig in [relay_at(1), Rig::leader()] {
        let tx = spend(&[coin(0)], 700).build();
        rig.submit_noted(&tx, memo("first", Some(9)));
        rig.submit_noted(&tx, memo("second", None));
        rig.mine(&[&tx]);
        rig.submit_noted(&tx, Memo::default());
        let status = rig.status(tx.txid()).unwrap();
        assert_eq!(status.state, PackageState::Confirmed);
        assert_eq!(status.label, "second".parse().ok());
        assert_eq!((status.deadline_height, status.fee_sat), (Some(9), Some(700)));
    }
}

#[test]
fn a_bump_keeps_the_label_and_the_deadline_and_a_payment_from_the_fee_coin_does_not() {
    let parent = spend(&[coin(0)], 200).build();
    let package =
        |fee_sat| vec![parent.clone(), spend(&[Utxo::of(&parent, 0), coin(1)], fee_sat).build()];
    let lone = |coins: &[Utxo], fee_sat| vec![spend(coins, fee_sat).build()];
    let justice = |fee_sat| lone(&[coin(0), coin(1)], fee_sat);
    let cases = [
        (package(700), package(5_000), Memo::default(), ("ours", Some(9))),
        (justice(700), justice(5_000), Memo::default(), ("ours", Some(9))),
        (justice(700), justice(5_000), memo("", Some(12)), ("ours", Some(12))),
        (justice(700), justice(5_000), memo("new", None), ("new", Some(9))),
        (justice(700), lone(&[coin(1)], 5_000), Memo::default(), ("", None)),
    ];
    for (old, new, said, (label, deadline_height)) in cases {
        for mut rig in [relay_at(1), Rig::leader()] {
            for (txs, memo) in [(old.clone(), memo("ours", Some(9))), (new.clone(), said.clone())] {
                let submission = Submission { txs, max_feerate: None, by_courier: true };
                rig.save_noted(Request::Submit(submission), memo);
            }
            rig.going_price = Some(FeeRate::new(500, 1));
            rig.run_for(Duration::from_secs(5));
            let listed = rig.at_risk().into_iter().map(|it| it.warning);
            let listed = Vec::from_iter(listed.map(|it| (it.label, it.deadline_height)));
            assert_eq!(listed, [(label.parse().ok(), deadline_height)]);
        }
    }
}

#[test]
fn a_claim_that_swaps_its_fee_coin_keeps_its_label_and_a_payment_from_that_coin_does_not() {
    for (kept, label) in [(0, "ours"), (1, "")] {
        for mut rig in [relay_at(1), Rig::leader()] {
            rig.submit_noted(&spend(&[coin(0), coin(1)], 700).build(), memo("ours", Some(9)));
            rig.submit_noted(&spend(&[coin(kept), coin(2)], 5_000).build(), Memo::default());
            rig.going_price = Some(FeeRate::new(500, 1));
            rig.run_for(Duration::from_secs(5));
            let listed = rig.at_risk().into_iter().map(|it| it.warning);
            let listed = Vec::from_iter(listed.map(|it| (it.label, it.deadline_height)));
            let bump = (label.parse().ok(), (kept == 0).then_some(9));
            assert_eq!(listed, [("ours".parse().ok(), Some(9)), bump]);
        }
    }
}

#[test]
fn the_bump_of_a_record_that_is_still_armed_keeps_its_label_and_its_deadline() {
    let cheat = spend(&[coin(0)], 200).build();
    let justice =
        |fee_coin, fee_sat| spend(&[Utxo::of(&cheat, 0), coin(fee_coin)], fee_sat).build();
    let sweep = |fee_sat| spend(&[coin(0), coin(1)], fee_sat);
    let cases = [
        (
            justice(1, 700),
            vec![cheat.clone(), justice(1, 5_000)],
            Deadline::Blocks(8),
            ("ours", Some(9)),
        ),
        (
            sweep(700).lock_time(5).build(),
            vec![sweep(5_000).build()],
            Deadline::Height(9),
            ("ours", Some(9)),
        ),
        (
            sweep(700).lock_time(5).build(),
            vec![spend(&[coin(1)], 5_000).build()],
            Deadline::Height(9),
            ("", None),
        ),
    ];
    for (armed, txs, deadline, (label, deadline_height)) in cases {
        for mut rig in [relay_at(1), Rig::leader()] {
            let txs = txs.clone();
            let arming = Arming {
                txs: vec![armed.clone()],
                ladder: None,
                rung_is_goal: false,
                funding: None,
            };
            let armed = arming.vet(&rig.pool, &rig.chain).unwrap().unwrap();
            let memo = Memo { deadline: Some(deadline), ..memo("ours", None) }.shared();
            let sequence = Sequence { memo, ..Sequence::default() };
            rig.with(|saved, cx| saved.handle_arming(CallId(0), armed, sequence, cx));
            rig.reply(CallId(0));
            rig.run_for(Duration::from_secs(1));
            let submission = Submission { txs, max_feerate: None, by_courier: true };
            rig.save_noted(Request::Submit(submission), Memo::default());
            rig.going_price = Some(FeeRate::new(500, 1));
            rig.run_for(Duration::from_secs(5));
            let listed = rig.at_risk().into_iter().map(|it| it.warning);
            let listed = Vec::from_iter(listed.map(|it| (it.label, it.deadline_height)));
            // A payment leaves the record armed.
            let armed = label.is_empty().then(|| ("ours".parse().ok(), None));
            assert_eq!(
                listed,
                Vec::from_iter([(label.parse().ok(), deadline_height)].into_iter().chain(armed))
            );
        }
    }
}
