//! An armed record ends at the call that ends it, and stays ended. One that shows as armed will fire.

use super::*;

fn locked(fee_sat: u64) -> TxBuilder {
    spend(&[coin(7)], fee_sat).lock_time(2)
}

#[test]
fn a_payment_from_its_fee_coin_does_not_end_a_justice() {
    let funded = |fee_sat| spend(&[Utxo::of(&cheat(), 0), coin(1)], fee_sat);
    let (first, payment) = (funded(1_000).build(), spend(&[coin(1)], 2_000).build());
    for is_armed_again in [true, false] {
        for mut rig in lone_and_leader() {
            rig.arm(ladder(funded, 50));
            rig.answer(lone(&payment));
            is_armed_again.then(|| rig.arm(ladder(funded, 50)));
            assert_eq!(rig.state(&first), Some(Armed));
            assert!(rig.relay(&[&cheat()]));
            rig.finish();
            assert_eq!((rig.state(&first), rig.rows()), (Some(Pooled), (0, 0)));
        }
    }
}

#[test]
fn a_bump_ends_an_armed_ladder_at_once_and_in_every_restore_until_it_is_armed_again() {
    let (first, bump) = (locked(1_000).build(), spend(&[coin(7)], 5_000).build());
    for mut home in lone_and_leader() {
        home.arm(ladder(locked, 50));
        let before = home.backup();
        home.answer(lone(&bump));
        assert_eq!((home.state(&first), home.rows()), (None, (0, 0)));
        assert_eq!(home.story(), ["saved", "ended"]);
        let after = home.backup();
        home.arm(ladder(locked, 50));
        for order in [[&before, &after], [&after, &before]] {
            let mut new = rig();
            new.now = home.now;
            order.into_iter().for_each(|backup| new.restore(backup));
            assert_eq!((new.state(&first), new.rows()), (None, (0, 0)));
            new.restore(&home.backup());
            (0..2).for_each(|_| new.mine(&[]));
            assert_eq!(new.state(&first), Some(Pooled));
        }
    }
}

#[test]
fn what_was_removed_stays_so_whatever_the_order_of_backups() {
    let tx = justice(2_000).build();
    for is_by_txid in [false, true] {
        for mut home in lone_and_leader() {
            home.arm(package(&tx));
            home.change(watch());
            let before = home.backup();
            match is_by_txid {
                true => _ = home.answer(Request::Abandon(tx.txid())),
                false => home.change(disarm()),
            }
            home.change(unwatch());
            let after = home.backup();
            home.restart();
            home.restore(&before);
            assert_eq!(home.rows(), (0, 0));
            home.arm(package(&tx));
            home.change(watch());
            for order in [[&before, &after], [&after, &before]] {
                let mut new = rig();
                order.into_iter().for_each(|backup| new.restore(backup));
                assert_eq!(new.rows(), (0, 0));
                [&home.backup(), &after].into_iter().for_each(|backup| new.restore(backup));
                assert_eq!((new.state(&tx), new.rows()), (Some(Armed), (1, 1)));
            }
        }
    }
}

#[test]
fn only_the_oldest_tombstones_are_forgotten() {
    for mut rig in lone_and_leader() {
        let coins = Vec::from_iter((0..20).map(|number| coin(number).outpoint));
        rig.change(WatchChange::watch(coins.clone()));
        let old = rig.backup();
        rig.change(WatchChange::unwatch(coins.clone()));
        rig.restore(&old);
        assert_eq!(rig.rows(), (4, 0));
        rig.change(WatchChange::unwatch(coins[..4].to_vec()));
        assert_eq!(rig.rows(), (0, 0));
    }
}

#[test]
fn it_fires_as_soon_as_a_parent_returns_that_was_pooled_at_its_arming() {
    let (mut rig, change) = (rig(), spend(&[coin(1)], 500).build());
    let tx = spend(&[Utxo::of(&cheat(), 0), Utxo::of(&change, 0)], 2_000).build();
    assert!(rig.relay(&[&change]));
    rig.arm(package(&tx));
    rig.restart();
    for parent in [cheat(), change] {
        assert!(rig.relay(&[&parent]));
        rig.settle();
    }
    assert!(rig.pool.contains(&tx.txid()));
}

#[test]
fn it_ends_with_its_channel_although_its_parent_was_pooled_at_its_arming() {
    let mut rig = rig();
    assert!(rig.relay(&[&cheat()]));
    rig.arm(package(&justice(2_000).sequence(2).build()));
    rig.mine(&[&spend(&[coin(0)], 700).build()]);
    (0..rig.settings.keep_blocks + 2).for_each(|_| rig.mine(&[]));
    assert_eq!((rig.rows(), rig.story()), ((0, 0), vec!["ended"]));
}

#[test]
fn abandoning_a_ladder_ends_no_other_record_that_a_member_has_just_fired() {
    let (mut rig, first) = (Rig::leader(), justice(1_000).build());
    rig.arm(package(&first));
    rig.arm(ladder(justice, 50));
    let call = rig.call(Request::Abandon(justice(2_000).build().txid()));
    assert!(rig.relay(&[&cheat()]));
    rig.run_for(Duration::ZERO);
    rig.reply(call);
    rig.finish();
    assert_eq!((rig.state(&first), rig.rows()), (Some(Pooled), (0, 0)));
    let is_ending = |event: &&Event| event.kind.as_str() == "ended";
    assert!(rig.events.iter().filter(is_ending).all(|event| event.children.is_some()));
}

#[test]
fn what_another_node_has_fired_is_no_longer_armed_where_its_parent_is_missing() {
    for mut home in lone_and_leader() {
        let mut other = rig();
        home.arm(package(&justice(2_000).build()));
        other.restore(&home.backup());
        assert!(other.relay(&[&cheat()]));
        other.finish();
        assert!(home.relay(&[&spend(&[coin(0)], 90_000).build()]));
        home.restore(&other.backup());
        assert_eq!(home.rows(), (0, 0));
        home.change(disarm());
        assert!(!home.story().contains(&"ended"));
    }
}

#[test]
fn a_version_3_claim_can_be_armed_with_its_delayed_sweep() {
    let claim = justice(1_000).version(3).build();
    let sweep = |fee_sat| spend(&[Utxo::of(&claim, 0)], fee_sat).sequence(2);
    let first = sweep(1_000).build();
    for mut arming in [package(&first), ladder(sweep, 50)] {
        let mut rig = rig();
        arming.txs.insert(0, claim.clone());
        rig.arm(arming);
        assert!(rig.relay(&[&cheat()]));
        rig.mine(&[&cheat()]);
        assert!(rig.pool.contains(&claim.txid()));
        rig.mine(&[&claim]);
        rig.mine(&[]);
        assert_eq!(rig.state(&first), Some(Pooled));
    }
}

#[test]
fn an_abandonment_ends_when_blocks_would_have_ended_its_armed_record() {
    for (close, left) in [(spend(&[coin(0)], 700).build(), 0), (cheat(), 1)] {
        let (mut rig, tx) = (rig(), justice(2_000).build());
        rig.arm(package(&tx));
        rig.answer(Request::Abandon(tx.txid()));
        rig.restart();
        rig.settle();
        rig.mine(&[&close]);
        assert_eq!(rig.summary().len(), 1);
        (0..rig.settings.keep_blocks).for_each(|_| rig.mine(&[]));
        assert_eq!(rig.summary().len(), left);
    }
}
