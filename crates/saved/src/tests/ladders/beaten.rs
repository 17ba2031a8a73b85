//! A ladder of which only some rungs spend a payment that its wallet has replaced.

use crate::PackageState::Pooled;
use crate::tests::*;

#[test]
fn a_ladder_leaves_out_the_rungs_that_need_a_beaten_payment() {
    let (mut rig, payment) = (Rig::new(Limits::default()), spend(&[coin(0)], 1_000).build());
    rig.submit(&[&payment]).unwrap();
    let coins = [coin(5), Utxo::of(&payment, 0)];
    let rungs = [(1, 1_000), (1, 2_000), (2, 90_000)]
        .map(|(count, fee_sat)| spend(&coins[..count], fee_sat).build());
    rig.save_ladder(&[], &rungs, 3);
    let bump = spend(&[coin(0)], 5_000).build();
    rig.submit(&[&bump]).unwrap();
    rig.mine(&[]);
    for _ in 0..2 {
        assert_eq!(rig.place_of(&rungs), (1, Pooled));
        assert!(rig.pool.contains(&bump.txid()));
        rig.restart();
    }
    rig.mine(&[&payment]);
    assert_eq!(rig.place_of(&rungs), (2, Pooled));
}

#[test]
fn a_repeat_does_not_hide_a_beaten_payment_from_the_rungs_that_are_not_shown() {
    let (mut rig, payment) = (Rig::new(Limits::default()), spend(&[coin(0)], 1_000).build());
    rig.submit(&[&payment]).unwrap();
    let coins = [coin(5), Utxo::of(&payment, 0)];
    let rungs =
        [(1, 1_000), (2, 90_000)].map(|(count, fee_sat)| spend(&coins[..count], fee_sat).build());
    rig.save_ladder(&[], &rungs, 3);
    let bump = spend(&[coin(0)], 5_000).build();
    rig.send(&[&bump]);
    rig.save_ladder(&[], &rungs, 3);
    rig.mine(&[]);
    assert_eq!(rig.place_of(&rungs), (0, Pooled));
    assert!(rig.pool.contains(&bump.txid()));
}
