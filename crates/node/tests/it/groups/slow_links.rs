//! Members whose links carry little.

use super::*;

#[test]
fn a_group_commits_while_it_adopts_more_firings_than_its_links_carry_in_a_second() {
    let mut group = Group::new(3);
    let cheats = Vec::from_iter((0..300).map(|coin| spend(Utxo::genesis(coin), 500)));
    for cheat in &cheats {
        let justice = TxBuilder::new([Utxo::of(cheat, 0)]).fee_sat(50_000).pad(10_000).build();
        group.arm(Arming { txs: vec![justice], ladder: None, funding: None });
    }
    group.rig.group_byte_time = Duration::from_micros(1);
    group.mine(cheats);
    for coin in 1_000..1_030 {
        assert!(group.submit(&spend(Utxo::genesis(coin), 1_000)), "call {coin} failed");
        group.run_ms(200);
    }
    for host in MEMBERS {
        let stats = group.rig.node(host).saved_stats();
        assert_eq!((stats.parked, stats.pooled), (0, 330));
    }
}
