//! What a member that was away tells of a justice that goes on.

use ferro_chain::genesis_outpoint;
use ferro_node::{EventKind, WatchChange};

use super::*;

#[test]
fn a_returning_member_tells_no_end_of_a_justice_that_the_log_keeps() {
    for fires_again in [false, true] {
        let (mut group, cheat) = (Group::new(34), spend(Utxo::genesis(1), 500));
        let ([leader, other, away], justice) = (group.roles(), spend(Utxo::of(&cheat, 0), 1_000));
        let (txs, funding) = (vec![justice.clone()], Some(genesis_outpoint(1)));
        let arming = Arming { txs, ladder: None, rung_is_goal: false, funding };
        let push = |group: &mut Group, hosts: &[usize], tx: &Tx| {
            hosts.iter().for_each(|host| group.rig.push_as_stranger(*host, &[vec![tx.clone()]]));
            group.run_ms(2_000);
        };
        group.rig.carries_gossip = false;
        group.arm(arming.clone());
        if fires_again {
            // A rival displaces the cheat, so the second arming sleeps.
            push(&mut group, &MEMBERS, &cheat);
            let rival = TxBuilder::new([1, 2].map(Utxo::genesis)).fee_sat(9_000).build();
            push(&mut group, &MEMBERS, &rival);
            group.arm(arming);
        }
        group.run_ms(500);
        [BUILDER, leader, other].into_iter().for_each(|host| group.rig.cut(away, host));
        group.run_ms(3_000);
        match fires_again {
            true => push(&mut group, &[away], &spend(Utxo::genesis(2), 50_000)),
            false => {
                group.rig.push_as_stranger(leader, &[vec![cheat.clone()]]);
                while group.rig.node(leader).saved_stats().pooled == 0 {
                    group.run_ms(1);
                }
            }
        }
        group.call_leader(Call::Watch(WatchChange::disarm_channel(genesis_outpoint(1))));
        group.rig.cuts.clear();
        group.run_ms(10_000);
        assert!(group.state(away, &justice).is_some(), "{fires_again}");
        let told = Vec::from_iter(group.rig.hosts[away].events.iter().map(|event| &event.kind));
        assert!(
            !told.iter().any(|kind| matches!(kind, EventKind::Ended(_))),
            "{fires_again} {told:?}"
        );
    }
}
