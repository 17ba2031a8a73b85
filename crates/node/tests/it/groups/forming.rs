//! A node with records of its own forms a group with empty ones.

use super::*;

#[test]
fn a_group_adopts_a_record_that_is_buried_by_its_leader_s_settings_alone() {
    let mut settings = network(1, MEMBERS.len(), 1_000_000, true);
    let ([old, empty @ ..], tx) = (MEMBERS, spend(Utxo::genesis(1), 1_000));
    empty.into_iter().for_each(|host| settings[host].saved.keep_blocks = 3);
    let mut group = Group { rig: Rig::new(settings, 6) };
    group.rig.delay = Duration::from_millis(1);
    group.run_ms(15_000);
    group.mine(Vec::new());
    assert!(group.submit(&tx));
    group.mine(vec![tx]);
    (0..6).for_each(|_| group.mine(Vec::new()));

    for (host, wait_ms) in [(empty[0], 0), (empty[1], 15_000), (old, 200)] {
        group.rig.stop(host);
        group.rig.hosts[host].settings.group.members = MEMBERS.map(contact).into();
        group.rig.start(host);
        group.run_ms(wait_ms);
    }
    for is_paused in [true, false] {
        group.rig.hosts[old].is_paused = is_paused;
        group.run_ms(5_000);
    }
    assert_ne!(group.roles()[0], old);
    assert_eq!(group.rig.node(old).saved_stats().parked, 0);
    assert!(matches!(group.call(empty[0], Call::ReadBarrier), Reply::Done));
}

#[test]
fn a_loss_from_before_the_group_lasts_until_it_is_accepted() {
    let mut group = Group { rig: Rig::new(network(1, MEMBERS.len(), 1_000_000, true), 17) };
    group.rig.delay = Duration::from_millis(1);
    group.rig.hosts[MEMBERS[0]].saved.reader().set_loss(Some(ferro_node::Loss::Missing));
    for host in MEMBERS {
        group.rig.stop(host);
        group.rig.hosts[host].settings.group.members = MEMBERS.map(contact).into();
        group.rig.start(host);
    }
    for is_sure in [false, true] {
        group.run_ms(15_000);
        let replies = MEMBERS.map(|host| group.call(host, Call::ReadBarrier));
        assert_eq!(replies.map(|reply| matches!(reply, Reply::Done)), [is_sure; 3]);
        group.call(MEMBERS[0], Call::MarkComplete);
    }
}

#[test]
fn a_group_whose_members_are_all_incomplete_outlasts_a_restart() {
    for loss in [ferro_node::Loss::Missing, ferro_node::Loss::Damaged] {
        let mut group = Group { rig: Rig::new(network(1, MEMBERS.len(), 1_000_000, true), 17) };
        group.rig.delay = Duration::from_millis(1);
        group.run_ms(15_000);
        group.mine(Vec::new());
        for host in MEMBERS {
            group.call(host, package(&spend(Utxo::genesis(10 + host as u32), 1_000)));
            group.rig.stop(host);
            group.rig.hosts[host].saved.reader().set_loss(Some(loss));
            let settings = &mut group.rig.hosts[host].settings.group;
            (settings.members, settings.limits.compaction_entries) =
                (MEMBERS.map(contact).into(), 1);
        }
        for coin in [1, 2] {
            MEMBERS.into_iter().for_each(|host| group.rig.start(host));
            group.run_ms(15_000);
            assert!(group.submit(&spend(Utxo::genesis(coin), 1_000)), "{loss:?} {coin}");
            group.run_ms(5_000);
            assert!(MEMBERS.iter().all(|host| group.rig.node(*host).incomplete().is_some()));
            MEMBERS.into_iter().for_each(|host| group.rig.stop(host));
        }
    }
}
