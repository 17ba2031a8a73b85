//! What has confirmed here reaches builders on another branch, by the ways that it would take if it were new.

use super::*;

fn rule_out_the_first_block(rig: &mut Rig, builders: std::ops::Range<usize>) {
    let first = rig.node(0).chain().hash_at(1).unwrap();
    builders.for_each(|at| _ = rig.call(at, Call::Block(BlockCall::Invalidate(first))));
    run_ms(rig, 500);
}

#[test]
fn a_payment_that_is_sent_again_goes_through_a_carrier() {
    for when_gossip_fails in [false, true] {
        let (mut settings, tx) = (behind_a_carrier(), payment(0, 5_000));
        settings[RELAY].courier.when_gossip_fails = when_gossip_fails;
        let mut rig = settled(Rig::new(settings, 1));
        submit_at(&mut rig, RELAY, &[&tx], false);
        make_block(&mut rig, &[&tx]);
        rule_out_the_first_block(&mut rig, 0..BUILDERS);
        run_ms(&mut rig, 60_000);
        assert_eq!(rig.node(RELAY).courier().stats(), Default::default());
        assert!(rig.node(RELAY).delivery().stats().own.questions > 0);
    }
}

#[test]
fn carriers_take_a_confirmed_package_to_a_builder_that_cannot_read_its_block() {
    let (mut settings, tx) = (behind_a_carrier(), payment(0, 5_000));
    settings[RELAY].courier.enabled = false;
    let mut rig = settled(Rig::new(settings, 1));
    make_block(&mut rig, &[]);
    rule_out_the_first_block(&mut rig, 2..3);
    rig.hosts[2].hears_blocks = false;
    rig.call(2, Call::SetNetworkActive(false));
    submit(&mut rig, &[&tx]);
    make_block(&mut rig, &[&tx]);
    run_ms(&mut rig, 20_000);
    rig.call(2, Call::SetNetworkActive(true));
    run_ms(&mut rig, 40_000);
    assert!(rig.node(2).pool().contains(&tx.txid()));
}
