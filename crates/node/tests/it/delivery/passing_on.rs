//! One builder's refusal keeps no parcel from the others.

use super::*;

#[test]
fn a_large_parcel_that_is_pinned_at_its_only_way_in_reaches_the_other_builders() {
    const MANY: usize = 5;
    let holders = [100, 90_000].map(|pad| {
        let mut settings = network(MANY, 1, 1_000_000, false);
        link_only_to(&mut settings[MANY], Some(0));
        settings[MANY].membership.listen_port = 0;
        for node in &mut settings[1..] {
            node.pool.min_relay_sat_per_vbyte = ferro_pool::SatRate::whole(5);
        }
        let mut rig = settled(Rig::new(settings, 1));
        let spend = || TxBuilder::new([Utxo::genesis(0)]);
        hand(&mut rig, 0..1, &[&spend().pad(90_000).fee_sat(400_000).build()]);
        let tx = spend().witness_pad(pad).fee_sat(200_000).build();
        submit_at(&mut rig, MANY, &[&tx], true);
        run_ms(&mut rig, 9_500);
        (0..MANY).filter(|builder| rig.node(*builder).pool().contains(&tx.txid())).count()
    });
    assert_eq!(holders, [MANY - 1; 2]);
}
