//! A wallet hears every builder's answer, for a payment as for a package.

use super::*;

#[test]
fn a_payment_s_refusals_and_its_delivery_are_events() {
    let mut settings = network(BUILDERS, 1, 1_000_000, true);
    for builder in &mut settings[..BUILDERS] {
        builder.pool.min_relay_sat_per_vbyte = ferro_pool::SatRate::whole(20);
    }
    let mut rig = settled(Rig::new(settings, 1));
    for tx in [payment(0, 1_000), payment(1, 9_000)] {
        send_raw(&mut rig, RELAY, &tx);
    }
    run_ms(&mut rig, 120_000);
    let counts = ["builder-refused", "delivered"].map(|name| count_events(&rig, RELAY, name));
    assert_eq!(counts, [BUILDERS, 1]);
}

#[test]
fn a_sole_builder_tells_its_wallet_of_delivery() {
    let mut rig = settled(Rig::new(network(1, 0, 1_000_000, true), 1));
    submit_at(&mut rig, 0, &[&payment(0, 1_000)], true);
    assert_eq!(count_events(&rig, 0, "delivered"), 1);
}

#[test]
fn each_builder_that_evicts_a_payment_gives_a_quote_and_is_then_left_in_peace() {
    for full in [2..3, 0..BUILDERS] {
        let mut settings = behind_a_carrier();
        settings[full.clone()].iter_mut().for_each(|builder| builder.pool.max_vbytes = 10_000);
        let (mut rig, tx) = (settled(Rig::new(settings, 1)), payment(0, 1_000));
        submit_at(&mut rig, RELAY, &[&tx], false);
        assert_eq!(receipts(&mut rig, &tx), (BUILDERS, 0));
        (1..100).for_each(|coin| hand(&mut rig, full.clone(), &[&payment(coin, 9_000)]));
        run_ms(&mut rig, 10_000);
        assert_eq!(receipts(&mut rig, &tx), (BUILDERS - full.len(), full.len()));
        let retries = rig.node(RELAY).delivery().stats().own.retries;
        run_ms(&mut rig, 120_000);
        assert_eq!(rig.node(RELAY).delivery().stats().own.retries, retries);
        assert_eq!(rig.node(RELAY).courier().stats(), Default::default());
    }
}

#[test]
fn a_remainder_that_waits_for_its_parent_does_not_say_that_the_builders_are_asked() {
    let (mut rig, parent) = (connected(), payment(0, 1_000));
    let child = TxBuilder::new([Utxo::of(&parent, 0)]).fee_sat(1_000).build();
    submit(&mut rig, &[&parent, &child]);
    assert!(builders_at(&mut rig, RELAY, &child).asked);
    submit(&mut rig, &[&payment(0, 9_000)]);
    assert!(!builders_at(&mut rig, RELAY, &child).asked);
}

#[test]
fn receipts_come_from_the_far_end_of_a_line_of_builders() {
    let mut settings = network(4, 1, 1_000_000, false);
    for (host, node) in settings.iter_mut().enumerate() {
        link_only_to(node, host.checked_sub(1));
    }
    let mut rig = settled(Rig::new(settings, 1));
    for (coin, (host, by_courier)) in (0..).zip([(4, true), (4, false), (3, true), (3, false)]) {
        let tx = payment(coin, 1_000);
        submit_at(&mut rig, host, &[&tx], by_courier);
        run_ms(&mut rig, 1_000);
        assert_eq!(builders_at(&mut rig, host, &tx).holding, 4, "{host}, {by_courier}");
    }
}
