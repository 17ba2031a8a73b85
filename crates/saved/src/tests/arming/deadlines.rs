//! What an armed ladder's deadline is counted from.

use super::*;

fn change() -> Tx {
    spend(&[coin(1)], 500).build()
}

fn funded(fee_sat: u64) -> TxBuilder {
    spend(&[Utxo::of(&cheat(), 0), Utxo::of(&change(), 0)], fee_sat)
}

#[test]
fn an_unconfirmed_fee_coin_does_not_put_the_deadline_off() {
    for (is_armed_first, has_funding) in [(false, false), (true, false), (false, true)] {
        let (mut rig, funding) = (rig(), has_funding.then_some(coin(0).outpoint));
        let arm = |rig: &mut Rig| rig.arm(Arming { funding, ..ladder(funded, 9) });
        is_armed_first.then(|| arm(&mut rig));
        rig.submit(&[&change()]).unwrap();
        assert!(rig.relay(&[&cheat()]));
        rig.mine(&[&cheat()]);
        // The funding tells which parent is the cheat, however old that is.
        (0..2).filter(|_| has_funding).for_each(|_| rig.mine(&[]));
        (!is_armed_first).then(|| arm(&mut rig));
        for block in [&[][..], &[], &[&change()]] {
            rig.mine(block);
            rig.restart();
            assert_eq!(rig.deadline(), 10, "{is_armed_first} {has_funding}");
        }
    }
}

#[test]
fn a_ladder_that_waits_for_its_lock_counts_from_the_end_of_that() {
    let locks: [fn(u64) -> TxBuilder; 2] =
        [|fee_sat| justice(fee_sat).lock_time(14), |fee_sat| justice(fee_sat).sequence(14)];
    // A missing parent's count stands unless it would end before the lock does.
    for (is_armed_first, blocks, deadline) in
        [(false, 5, 19), (false, 15, 29), (true, 5, 19), (true, 30, 31)]
    {
        for locked in locks {
            let mut rig = rig();
            is_armed_first.then(|| rig.arm(ladder(locked, blocks)));
            assert!(rig.relay(&[&cheat()]));
            rig.mine(&[&cheat()]);
            (0..10).for_each(|_| rig.mine(&[]));
            (!is_armed_first).then(|| rig.arm(ladder(locked, blocks)));
            (0..3).for_each(|_| rig.mine(&[]));
            assert_eq!(rig.deadline(), deadline, "{is_armed_first} {blocks}");
        }
    }
}

#[test]
fn a_lock_that_had_ended_gives_a_late_justice_no_more_time() {
    let mut rig = rig();
    rig.mine(&[&cheat()]);
    (0..4).for_each(|_| rig.mine(&[]));
    rig.arm(ladder(|fee_sat| justice(fee_sat).lock_time(5), 9));
    assert_eq!(rig.deadline(), 10);
}

#[test]
fn a_count_does_not_end_within_the_delay_of_the_ladder_s_own_parent() {
    let claim = justice(1_000).build();
    let sweep = |fee_sat| spend(&[Utxo::of(&claim, 0)], fee_sat).sequence(8);
    for (height, blocks, deadline) in [(10, 6, 26), (10, 30, 41), (0, 6, 16)] {
        let mut rig = rig();
        (0..height).for_each(|_| rig.mine(&[]));
        rig.arm(Arming { txs: vec![claim.clone()], ..ladder(sweep, blocks) });
        assert!(rig.relay(&[&cheat()]));
        rig.mine(&[&cheat()]);
        rig.mine(&[]);
        assert!(rig.pool.contains(&claim.txid()));
        rig.restart();
        rig.settle();
        rig.mine(&[&claim]);
        assert_eq!(rig.deadline(), deadline);
    }
}

#[test]
fn a_ladder_that_cannot_climb_follows_its_unconfirmed_parent() {
    let mut rig = rig();
    let ladder = Some((vec![justice(1_000).build()], 50));
    rig.arm(Arming { txs: Vec::new(), ladder, funding: None, rung_is_goal: false });
    assert!(rig.relay(&[&cheat()]));
    rig.settle();
    for (block, deadline) in [(&[][..], 52), (&[], 53), (&[&cheat()], 53), (&[], 53)] {
        rig.mine(block);
        assert_eq!(rig.deadline(), deadline);
    }
    rig.reorganize(2, &[vec![], vec![], vec![]]);
    assert_eq!(rig.deadline(), 56);
}
