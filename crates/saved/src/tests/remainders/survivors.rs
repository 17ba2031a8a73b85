//! What can still confirm of a conflicted record lasts exactly as long as its wallet wants the record.

use super::*;

/// A parent, a child with a fee coin, and another spend of that coin.
fn family() -> [Tx; 3] {
    let parent = spend(&[coin(0)], 1_000).outputs(2).build();
    let child = spend(&[Utxo::of(&parent, 0), coin(1)], 2_000).build();
    [parent, child, spend(&[coin(1)], 0).build()]
}

impl Rig {
    /// It asks for no status, since that would judge the record.
    fn offers_after_a_restart(&mut self, tx: &Tx) -> bool {
        self.restart_and_settle();
        self.pool.contains(&tx.txid())
    }

    /// Adds a block with `conflict`, and enough others to bury it. It does no work.
    fn bury(&mut self, conflict: &Tx) {
        let mut blocks = vec![Vec::new(); 150];
        blocks[0].push(conflict.clone());
        self.reorganize(0, &blocks);
    }

    fn abandon_now(&mut self, tx: &Tx) {
        assert!(matches!(self.answer(Request::Abandon(tx.txid())), Reply::Abandoned(Ok(()))));
    }
}

#[test]
fn a_conflict_that_is_read_while_catching_up_leaves_a_remainder() {
    for is_buried in [false, true] {
        let (mut rig, [parent, child, conflict]) = (Rig::new(Limits::default()), family());
        rig.submit(&[&parent, &child]).unwrap();
        if is_buried {
            rig.bury(&conflict)
        } else {
            rig.reorganize(0, &[vec![conflict]])
        }
        while rig.saved.reconciler.scanner.is_reading() {
            rig.with(|saved, cx| {
                cx.is_ready = false;
                saved.handle_timeout(cx);
            });
        }
        rig.settle();
        assert_eq!(rig.saved.stats().pooled, 1);
        assert!(rig.offers_after_a_restart(&parent));
    }
}

#[test]
fn an_abandoned_bump_gives_back_the_parent_of_a_conflicted_record() {
    for order in [
        "bump abandon conflict",
        "bump conflict abandon",
        "conflict bump abandon",
        "bump bury abandon",
    ] {
        let (mut rig, [parent, child, conflict]) = (Rig::new(Limits::default()), family());
        let bump = spend(&[Utxo::of(&parent, 0), coin(2)], 9_000).build();
        rig.submit(&[&parent, &child]).unwrap();
        for step in order.split(' ') {
            match step {
                "bump" => _ = rig.submit(&[&parent, &bump]).unwrap(),
                "abandon" => rig.abandon_now(&bump),
                "conflict" => rig.mine(&[&conflict]),
                _ => rig.bury(&conflict),
            }
            rig.settle();
        }
        assert_eq!(rig.saved.stats().pooled, 1, "{order}");
        assert!(rig.offers_after_a_restart(&parent), "{order}");
    }
}

#[test]
fn a_repeat_hides_no_remainder_from_an_abandonment() {
    let (mut rig, [parent, child, conflict]) = (Rig::new(Limits::default()), family());
    rig.submit(&[&parent, &child]).unwrap();
    rig.mine(&[&conflict]);
    rig.reorganize(1, &[vec![], vec![]]);
    rig.settle();
    rig.submit(&[&parent, &child]).unwrap();
    rig.abandon_now(&child);
    assert!(!rig.offers_after_a_restart(&parent));
}

#[test]
fn a_parked_remainder_ends_with_its_record_in_any_order() {
    for order in [
        "park abandon",
        "park propose abandon",
        "abandon park propose",
        "park abandon apply propose",
    ] {
        let (mut rig, [parent, child, conflict]) = (Rig::leader(), family());
        rig.send(&[&parent, &child]);
        rig.commit();
        for step in order.split(' ') {
            match step {
                "park" => {
                    rig.reorganize(0, &[vec![conflict.clone()]]);
                    assert_eq!(rig.state(&child), Some(PackageState::Conflicted));
                    rig.run_for(Duration::from_millis(300));
                }
                "abandon" => _ = rig.call(Request::Abandon(child.txid())),
                "propose" => rig.deliver_notes(),
                _ => {
                    rig.apply_entries();
                    assert!(!rig.saved.holds(&parent.txid()), "it ends with the entry");
                }
            }
        }
        rig.commit();
        assert!(!rig.offers_after_a_restart(&parent), "{order}");
    }
}

#[test]
fn a_remainder_is_not_adopted_once_its_abandoned_record_is_forgotten() {
    let (mut rig, [parent, child, conflict]) = (Rig::leader(), family());
    rig.send(&[&parent, &child]);
    rig.commit();
    rig.mine(&[&conflict]);
    rig.call(Request::Abandon(child.txid()));
    rig.apply_entries();
    rig.reorganize(0, &vec![Vec::new(); 150]);
    rig.settle();
    assert_eq!(rig.saved.stats().abandoned, 0);
    rig.commit();
    assert!(!rig.offers_after_a_restart(&parent));
}

#[test]
fn a_group_logs_the_remainder_before_it_buries_the_record() {
    let (mut rig, [parent, child, conflict]) = (Rig::leader(), family());
    rig.send(&[&parent, &child]);
    rig.commit();
    rig.bury(&conflict);
    (0..4).for_each(|_| rig.commit());
    let stats = rig.saved.stats();
    assert_eq!((stats.pooled, stats.conflicted, stats.parked), (1, 0, 0));
}

#[test]
fn a_child_that_was_saved_apart_offers_no_beaten_parent() {
    let (mut rig, [parent, child, _]) = (Rig::new(Limits::default()), family());
    let bump = spend(&[coin(0)], 9_000).build();
    [&parent, &child, &bump].into_iter().for_each(|tx| _ = rig.submit(&[tx]).unwrap());
    rig.abandon_now(&bump);
    assert!(!rig.offers_after_a_restart(&parent));
    assert_eq!(rig.state(&child), Some(PackageState::Waiting));
    rig.mine(&[&parent]);
    assert!(rig.pool.contains(&child.txid()));
}

#[test]
fn a_beaten_ancestor_of_one_rung_stops_no_ladder() {
    let (mut rig, [payment, ..]) = (Rig::new(Limits::default()), family());
    rig.submit(&[&payment]).unwrap();
    let coins = [coin(5), Utxo::of(&payment, 0)];
    let rungs = [(1, 1_000), (2, 2_000), (1, 9_000)]
        .map(|(count, fee_sat)| spend(&coins[..count], fee_sat).build());
    let (parents, children) = (Vec::new(), rungs.to_vec());
    rig.answer(Request::Ladder(LadderSubmission {
        parents,
        children,
        deadline_height: 3,
        rung_is_goal: false,
    }));
    rig.submit(&[&spend(&[coin(0)], 50_000).build()]).unwrap();
    rig.mine(&[]);
    assert!(rig.pool.contains(&rungs[2].txid()));
}

#[test]
fn a_bump_of_a_conflicted_record_ends_what_it_beats_in_the_remainder() {
    let (mut rig, [parent, ..]) = (Rig::new(Limits::default()), family());
    let child = spend(&[Utxo::of(&parent, 0), coin(1), coin(2)], 2_000).build();
    rig.submit(&[&parent, &child]).unwrap();
    rig.mine(&[&spend(&[coin(2)], 0).build()]);
    assert!(rig.pool.contains(&parent.txid()));
    rig.submit(&[&spend(&[coin(0), coin(1)], 20_000).build()]).unwrap();
    assert_eq!([&parent, &child].map(|tx| rig.state(tx)), [None; 2]);
}

#[test]
fn a_parent_that_a_bump_has_left_outlasts_a_conflicted_record_that_has_it_too() {
    for mut rig in [Rig::new(Limits::default()), Rig::leader()] {
        let [parent, child, _] = family();
        let with = |coins: &[Utxo], fee_sat| spend(coins, fee_sat).build();
        let other = with(&[Utxo::of(&parent, 0), coin(1), coin(2)], 9_000);
        let bump = with(&[coin(1)], 5_000);
        let rest = |rig: &mut Rig| {
            (0..3).for_each(|_| if rig.log.is_some() { rig.commit() } else { rig.settle() })
        };
        let call = |rig: &mut Rig, txs: &[&Tx]| {
            let txs = Vec::from_iter(txs.iter().copied().cloned());
            rig.answer(Request::Submit(Submission { txs, max_feerate: None, by_courier: true }));
            rest(rig);
        };
        call(&mut rig, &[&parent, &child]);
        call(&mut rig, &[&parent, &other]);
        rig.mine(&[&with(&[coin(2)], 0)]);
        rest(&mut rig);
        call(&mut rig, &[&bump]);
        assert_eq!(rig.state(&child), None);
        rig.abandon_now(&other);
        rest(&mut rig);
        assert!(rig.offers_after_a_restart(&parent));
    }
}
