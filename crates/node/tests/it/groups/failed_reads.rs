//! A member whose disk fails to give a record that an entry of the log changes.

use ferro_chain::genesis_outpoint;
use ferro_node::WatchChange;

use super::*;

#[test]
fn a_member_says_that_it_cannot_apply_an_entry_and_goes_on_once_it_can() {
    for failures in [1, u64::MAX] {
        let (mut group, cheat) = (Group::new(4), spend(Utxo::genesis(1), 500));
        let (justice, funding) = (spend(Utxo::of(&cheat, 0), 5_000), genesis_outpoint(1));
        group.arm(Arming {
            txs: vec![justice.clone()],
            ladder: None,
            funding: Some(funding),
            rung_is_goal: false,
        });
        group.run_ms(1_000);
        let ([.., member], later) = (group.roles(), spend(Utxo::genesis(2), 1_000));
        let disk = group.rig.hosts[member].saved.reader();
        let trouble = |group: &Group| group.rig.node(member).group().unwrap().trouble;

        disk.fail_reads(failures);
        group.call_leader(Call::Watch(WatchChange::disarm_channel(funding)));
        assert!(group.submit(&later));
        group.run_ms(1_000);
        assert_eq!(trouble(&group).is_some(), failures > 1);

        disk.fail_reads(0);
        group.mine(vec![cheat]);
        group.run_ms(1_000);
        assert_eq!(group.state(member, &later), Some(PackageState::Pooled));
        assert_eq!((trouble(&group), group.shown(&[justice])), (None, None));
    }
}

#[test]
fn a_failed_read_during_a_repeat_leaves_a_member_no_second_copy() {
    let (mut group, tx) = (Group::new(5), spend(Utxo::genesis(1), 1_000));
    assert!(group.submit(&tx));
    group.mine(vec![tx.clone()]);
    group.run_ms(1_000);
    let [.., member] = group.roles();
    group.rig.hosts[member].saved.reader().fail_reads(1);
    assert!(group.submit(&tx));
    let reply = group.call_leader(Call::Abandon(tx.txid()));
    assert!(matches!(reply, SavedReply::Abandoned(Ok(()))), "{reply:?}");
    assert_eq!(MEMBERS.map(|host| group.state(host, &tx)), [None; 3]);
}

#[test]
fn a_leader_that_cannot_read_its_records_hands_over() {
    let (mut group, tx) = (Group::new(18), spend(Utxo::genesis(1), 1_000));
    assert!(group.submit(&tx));
    group.mine(vec![tx.clone()]);
    group.run_ms(1_000);
    group.rig.hosts[group.roles()[0]].saved.reader().fail_reads(u64::MAX);
    assert!(!group.submit(&tx));
    group.run_ms(1_000);
    assert!(group.submit(&tx));
}

#[test]
fn a_sole_survivor_fires_a_justice_whichever_of_its_reads_fails() {
    for spared in 0..20 {
        let (mut group, cheat) = (Group::new(33), spend(Utxo::genesis(1), 500));
        let justice = spend(Utxo::of(&cheat, 0), 5_000);
        // The firing must read this ended copy. The cheat then leaves every pool.
        let txs = vec![cheat.clone(), justice.clone()];
        group.call_leader(Call::Submit(Submission { txs, max_feerate: None, by_courier: true }));
        group.call_leader(Call::Abandon(justice.txid()));
        let rival = spend(Utxo::genesis(1), 50_000);
        assert!(group.submit(&rival));
        group.call_leader(Call::Abandon(rival.txid()));
        group.arm(Arming {
            txs: vec![justice.clone()],
            ladder: None,
            funding: None,
            rung_is_goal: false,
        });
        group.run_ms(500);
        let [leader, other, survivor] = group.roles();
        [leader, other, survivor].into_iter().for_each(|host| group.rig.kill(host, usize::MAX));
        group.rig.start(survivor);
        group.run_ms(5_000);
        group.rig.hosts[survivor].saved.reader().fail_reads_after(spared, 1);
        group.mine(vec![cheat]);
        group.run_ms(5_000);
        group.rig.hosts[survivor].saved.reader().fail_reads(0);
        assert_eq!(group.state(survivor, &justice), Some(PackageState::Pooled), "{spared}");
    }
}
