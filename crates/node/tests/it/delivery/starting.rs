//! A node that is slow to start hands the builders all its packages, also those that it must verify first.

use ferro_node::Arming;

use super::*;

#[test]
fn a_starting_node_hands_its_fired_justices_to_the_builders() {
    let mut settings = network(1, 2, 1_000_000, true);
    settings.iter_mut().for_each(|node| node.chain.signature_extra_hashes = 128);
    link_only_to(&mut settings[0], None);
    link_only_to(&mut settings[1], Some(2));
    link_only_to(&mut settings[2], Some(0));
    let mut rig = settled(Rig::new(settings, 1));
    let cheats = Vec::from_iter((0..200).map(|coin| payment(coin, 1_000)));
    let justice = |cheat| TxBuilder::new([Utxo::of(cheat, 0)]).fee_sat(5_000).build();
    for cheat in &cheats {
        let arming =
            Arming { txs: vec![justice(cheat)], ladder: None, funding: None, rung_is_goal: false };
        rig.call(1, Call::Arm(arming));
    }
    run_ms(&mut rig, 1_000);
    make_block(&mut rig, &Vec::from_iter(&cheats));
    run_ms(&mut rig, 10_000);
    assert_eq!(rig.node(0).pool().len(), cheats.len());

    [1, 2].into_iter().for_each(|host| rig.kill(host, 0));
    (0..5).for_each(|_| make_block(&mut rig, &[]));
    restart(&mut rig, 0..1);
    rig.start(1);
    run_ms(&mut rig, 15_000);
    assert!(!rig.node(1).is_ready());
    assert_eq!(rig.node(0).pool().len(), cheats.len());
}
