//! Disks that lose rows, and bring them back.

use super::*;
use crate::{Loss, SALVAGE_MARK};

type Values = BTreeMap<u64, Vec<u8>>;

impl Rig {
    /// Starts on what a salvage makes of these files, oldest first, if it believes no deletion.
    fn salvage(&mut self, files: &[&Values]) {
        let values = files.iter().flat_map(|file| Values::clone(file));
        self.disk = Arc::new(values.chain([SALVAGE_MARK]).collect());
        self.restart();
        self.settle();
    }

    fn guard(&mut self, channel: u32) {
        let (funding, cheat) = (coin(channel).outpoint, spend(&[coin(channel)], 500).build());
        self.change(WatchChange::watch(vec![funding]));
        let justice = spend(&[Utxo::of(&cheat, 0)], 900).build();
        self.arm(Arming { funding: Some(funding), ..package(&justice) });
    }
}

#[test]
fn new_rows_do_not_take_the_keys_of_unread_files() {
    let (mut rig, mut unread) = (rig(), Vec::new());
    for channel in 0..3 {
        let mut read = rig.disk.records();
        // The wallet also asks again for what the node seems to have lost.
        [channel, 9].into_iter().for_each(|channel| rig.guard(channel));
        let mut file = rig.disk.records();
        file.retain(|key, bytes| read.get(key) != Some(bytes));
        read.retain(|key, _| !file.contains_key(key));
        unread.push(file);
        rig.salvage(&[&read]);
    }
    let last = rig.disk.records();
    rig.salvage(&Vec::from_iter(unread.iter().chain([&last])));
    assert_eq!(rig.rows(), (4, 4));
}

#[test]
fn a_salvage_revives_no_row_that_was_removed() {
    let mut rig = rig();
    (0..2).for_each(|channel| rig.guard(channel));
    let old = rig.disk.records();
    rig.change(disarm());
    rig.salvage(&[&old, &rig.disk.records()]);
    assert_eq!(rig.rows(), (2, 1));
    rig.change(unwatch());
    rig.salvage(&[&old, &rig.disk.records()]);
    rig.restart();
    assert_eq!(rig.rows(), (1, 1));
}

#[test]
fn a_member_s_old_disk_is_not_handed_over_again() {
    for other_removals in [0, 40] {
        let (mut tower, mut leader) = (rig(), Rig::leader());
        (0..2).for_each(|channel| tower.guard(channel));
        let old = tower.disk.records();
        let mut join = |leader: &mut Rig| {
            tower.disk = Arc::new(old.clone().into_iter().collect());
            tower.join_new_group();
            leader.adopt_from(&mut tower);
            [leader.rows(), tower.rows()]
        };
        assert_eq!(join(&mut leader), [(2, 2); 2]);
        leader.change(disarm());
        leader.change(unwatch());
        // The group may have forgotten those tombstones.
        let others = (0..other_removals).map(|number| coin(100 + number).outpoint);
        leader.change(WatchChange::unwatch(others.collect()));
        assert_eq!(join(&mut leader), [(1, 1); 2]);
    }
}

#[test]
fn a_full_disk_gets_the_room_of_a_watch_back_and_keeps_the_tombstone_of_a_channel() {
    let mut rig = rig();
    rig.guard(0);
    let (backup, keys) = (rig.backup(), rig.disk.records().len());
    rig.disk.set_full(true);
    rig.change(unwatch());
    assert_eq!(rig.disk.records().len(), keys - 1);
    rig.change(disarm());
    rig.restore(&backup);
    assert_eq!(rig.rows().1, 0);
}

#[test]
fn a_package_that_is_sent_again_before_the_restore_ends_no_arming() {
    // The second arming has a member of its own, which goes on as a remainder.
    let rung = |fee_sat| justice(fee_sat).outputs(2).lock_time(3);
    let armings = [ladder(rung, 20), Arming { txs: vec![cheat()], ..ladder(rung, 20) }];
    for (arming, is_new) in armings.iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut home, resent, first_rung) = (rig(), justice(3_000).build(), rung(1_000).build());
        home.submit(&[&cheat(), &if is_new { justice(500).build() } else { resent.clone() }])
            .unwrap();
        let mut emptied = rig();
        // It takes every row for wanted.
        emptied.audit = None;
        emptied.disk.set_loss(Some(Loss::Missing));
        emptied.take_key_of(&home);
        assert!(emptied.relay(&[&cheat()]));
        emptied.arm(arming.clone());
        emptied.submit(&[&cheat(), &resent]).unwrap();
        emptied.finish();
        emptied.restart();
        emptied.finish();
        assert_eq!(emptied.state(&first_rung), None, "until then it is the wallet's last word");
        emptied.restore(&home.backup());
        assert!(emptied.saved.mark_complete());
        emptied.finish();
        emptied.audit = Some(Audit::default());
        assert_eq!(emptied.rows().1, usize::from(!is_new));
        (0..3).for_each(|_| emptied.mine(&[]));
        emptied.finish();
        assert_eq!(emptied.state(&first_rung).is_some(), !is_new);
    }
}

#[test]
fn the_disk_is_told_to_keep_abandonments_and_disarmings_twice_and_nothing_else() {
    let (mut rig, payment) = (rig(), spend(&[coin(5)], 500).build());
    let endings = |rig: &mut Rig| {
        rig.finish();
        rig.disk.records().iter().filter(|(key, bytes)| crate::is_ending(**key, bytes)).count()
    };
    (0..2).for_each(|channel| rig.guard(channel));
    rig.submit(&[&spend(&[coin(5)], 200).build()]).unwrap();
    rig.submit(&[&payment]).unwrap();
    rig.change(unwatch());
    assert_eq!(endings(&mut rig), 0);
    rig.change(disarm());
    assert_eq!(endings(&mut rig), 1, "the channel's tombstone");
    rig.answer(Request::Abandon(payment.txid()));
    assert_eq!(endings(&mut rig), 3, "the abandonment, and the payment's state");
    let cheat = spend(&[coin(1)], 500).build();
    rig.answer(Request::Abandon(spend(&[Utxo::of(&cheat, 0)], 900).build().txid()));
    assert_eq!((endings(&mut rig), rig.rows().1), (5, 0), "the abandonment, and the tombstone");
}

#[test]
fn a_superseded_row_that_waits_for_a_restore_yields_to_an_arming_or_an_abandonment_for_good() {
    let timed = |fee_sat| spend(&[coin(0)], fee_sat).lock_time(3).build();
    let (first, second, resent) = (timed(2_000), timed(2_500), spend(&[coin(0)], 5_000).build());
    for (is_abandoned, is_restarted) in [(false, false), (false, true), (true, false)] {
        let [mut home, mut emptied] = [(); 2].map(|()| Rig { audit: None, ..rig() });
        home.submit(&[&resent]).unwrap();
        emptied.disk.set_loss(Some(Loss::Missing));
        emptied.take_key_of(&home);
        emptied.arm(package(&first));
        let with_first = emptied.backup();
        emptied.submit(&[&resent]).unwrap();
        is_restarted.then(|| emptied.restart());
        match is_abandoned {
            true => assert!(matches!(
                emptied.answer(Request::Abandon(first.txid())),
                Reply::Abandoned(Ok(()))
            )),
            false => emptied.arm(package(&second)),
        }
        emptied.restore(&[home.backup(), with_first].concat());
        assert_eq!((emptied.state(&first), emptied.rows().1), (None, usize::from(!is_abandoned)));
    }
}

#[test]
fn a_record_that_is_armed_again_after_a_loss_gets_its_funding_from_the_restore() {
    let close = spend(&[coin(0)], 2_000).lock_time(1).build();
    for is_disarmed in [false, true] {
        let [mut home, mut emptied] = [(); 2].map(|()| Rig { audit: None, ..rig() });
        home.arm(package(&close));
        emptied.disk.set_loss(Some(Loss::Missing));
        emptied.take_key_of(&home);
        emptied.arm(Arming { funding: None, ..package(&close) });
        emptied.restore(&home.backup());
        is_disarmed.then(|| emptied.change(disarm()));
        emptied.mine(&[]);
        assert_eq!(emptied.state(&close), (!is_disarmed).then_some(Pooled));
    }
}
