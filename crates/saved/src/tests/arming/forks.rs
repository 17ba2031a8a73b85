//! A backup that meets what its store has done since a loss, whatever the clocks say.

use super::*;
use crate::LadderSubmission;

const HOUR: Duration = Duration::from_secs(3_600);

/// Two lone nodes, and two leaders, that have had the same calls. The second plays an old disk of the first.
fn twins(calls: impl Fn(&mut Rig)) -> [[Rig; 2]; 2] {
    let mut pairs = [[rig(), rig()], [Rig::leader(), Rig::leader()]];
    pairs.as_flattened_mut().iter_mut().for_each(calls);
    pairs
}

pub(super) fn submitted(arming: Arming, deadline_height: u32) -> Request {
    let (parents, (children, _)) = (arming.txs, arming.ladder.unwrap());
    Request::Ladder(LadderSubmission { parents, children, deadline_height, rung_is_goal: false })
}

fn of_channel(rung: impl Fn(u64) -> TxBuilder) -> Arming {
    Arming { funding: Some(coin(0).outpoint), ..ladder(rung, 500) }
}

impl Rig {
    pub(super) fn mine_the_cheat(&mut self) {
        assert!(self.relay(&[&cheat()]));
        self.mine(&[&cheat()]);
        self.finish();
    }

    /// The state of `tx`, which must be the same after a restart and in the next backup.
    fn lasting_state(&mut self, tx: &Tx) -> Option<PackageState> {
        let (state, mut next) = (self.state(tx), Rig { now: self.now + 9 * HOUR, ..rig() });
        self.restart();
        self.finish();
        next.restore(&self.backup());
        assert_eq!((self.state(tx), next.state(tx).is_some()), (state, state.is_some()));
        state
    }
}

#[test]
fn calls_after_a_loss_follow_a_backup_whose_clock_was_fast() {
    let (tx, payment) = (justice(2_000).build(), spend(&[coin(5)], 900).build());
    let add = |rig: &mut Rig| {
        rig.arm(package(&tx));
        rig.change(watch());
        rig.answer(lone(&payment));
    };
    let remove = |rig: &mut Rig, is_by_txid| {
        add(rig);
        match is_by_txid {
            true => _ = rig.answer(Request::Abandon(tx.txid())),
            false => rig.change(disarm()),
        }
        rig.change(unwatch());
        rig.answer(Request::Abandon(payment.txid()));
    };
    for delay in [2 * HOUR, Duration::ZERO] {
        for (is_kept, is_by_txid) in [(true, true), (true, false), (false, true), (false, false)] {
            for [mut fast, mut new] in twins(|_| {}) {
                fast.skew = HOUR / 12;
                if is_kept {
                    remove(&mut fast, is_by_txid)
                } else {
                    add(&mut fast)
                };
                new.take_key_of(&fast);
                if is_kept {
                    add(&mut new)
                } else {
                    remove(&mut new, is_by_txid)
                };
                new.skew = delay;
                new.restore(&fast.backup());
                let states = [&tx, &payment].map(|tx| new.lasting_state(tx).is_some());
                let rows = usize::from(is_kept);
                assert_eq!((states, new.rows()), ([is_kept; 2], (rows, rows)), "{delay:?}");
            }
        }
    }
}

#[test]
fn an_old_disk_takes_every_change_of_its_later_backup() {
    let rung = |number| move |fee_sat| spend(&[coin(number)], fee_sat);
    let [resent, abandoned, bumped] = [1, 2, 3].map(|number| rung(number)(1_000).build());
    let (bump, tx) = (rung(3)(1_500).build(), justice(2_000).build());
    for skew in [Duration::ZERO, HOUR] {
        for [mut home, mut old] in twins(|rig| {
            rig.answer(lone(&resent));
            rig.answer(Request::Abandon(resent.txid()));
            (2..5).for_each(|number| _ = rig.answer(submitted(ladder(rung(number), 0), 500)));
            rig.arm(package(&tx));
        }) {
            home.skew = skew;
            let hurry = submitted(ladder(rung(4), 0), 6);
            for call in [lone(&resent), lone(&bump), Request::Abandon(abandoned.txid()), hurry] {
                home.answer(call);
            }
            home.change(disarm());
            old.now = home.now;
            old.restore(&home.backup());
            let states = [&resent, &bump, &abandoned, &bumped, &tx].map(|tx| old.lasting_state(tx));
            assert_eq!(states, [Some(Pooled), Some(Pooled), None, None, None]);
            assert_eq!(old.saved.nearest_deadline(), Some(6));
        }
    }
}

#[test]
fn a_channel_s_tombstone_ends_what_has_fired_after_it_and_nothing_that_fired_before() {
    let first = justice(1_000).build();
    for (had_fired, is_reversed) in [(false, false), (true, false), (true, true)] {
        for [mut home, mut old] in twins(|rig| rig.arm(of_channel(justice))) {
            // The clock of that firing is ahead of the tombstone's.
            home.skew = HOUR;
            had_fired.then(|| home.mine_the_cheat());
            home.skew = Duration::ZERO;
            home.restart();
            home.log.is_some().then(|| home.lead(true));
            home.change(disarm());
            let mut backup = home.backup();
            is_reversed.then(|| backup.reverse());
            old.now = home.now;
            old.take_key_of(&home);
            old.mine_the_cheat();
            for mut rig in [home, old] {
                rig.restore(&backup);
                assert_eq!(rig.lasting_state(&first), had_fired.then_some(Pooled));
            }
        }
    }
}

#[test]
fn a_channel_s_tombstone_spares_the_firing_of_a_later_arming() {
    for skew in [Duration::ZERO, HOUR] {
        for [mut home, mut new] in twins(|_| {}) {
            home.skew = skew;
            home.change(disarm());
            new.now = home.now;
            new.take_key_of(&home);
            new.arm(of_channel(justice));
            new.skew = 2 * HOUR;
            new.mine_the_cheat();
            new.restore(&home.backup());
            assert_eq!(new.lasting_state(&justice(1_000).build()), Some(Pooled));
        }
    }
}

#[test]
fn a_restored_bump_ends_a_second_firing_although_it_leaves_out_the_fee_coin() {
    let funded = |fee_sat| spend(&[Utxo::of(&cheat(), 0), coin(1)], fee_sat).lock_time(2);
    for (is_awaited, had_fired) in [(true, true), (true, false), (false, true)] {
        for [mut home, mut old] in twins(|rig| {
            is_awaited.then(|| rig.arm(of_channel(funded)));
            rig.mine_the_cheat();
            (!is_awaited).then(|| rig.arm(of_channel(funded)));
        }) {
            had_fired.then(|| home.mine(&[]));
            home.finish();
            home.answer(lone(&justice(9_500).build()));
            old.now = home.now + HOUR;
            old.mine(&[]);
            old.finish();
            old.restore(&home.backup());
            assert_eq!(old.lasting_state(&funded(1_000).build()), None, "{is_awaited} {had_fired}");
        }
    }
}

#[test]
fn a_later_backup_ends_what_a_bump_had_although_that_has_ended_too() {
    let payment =
        |coins: &[u32], fee_sat| spend(&Vec::from_iter(coins.iter().map(|it| coin(*it))), fee_sat);
    let [first, bump] = [1_000, 30_000].map(|fee_sat| payment(&[1, 2], fee_sat).build());
    for saving in [lone(&first), submitted(ladder(|fee_sat| payment(&[1, 2], fee_sat), 0), 500)] {
        for [mut home, mut old] in twins(|rig| _ = rig.answer(saving.clone())) {
            for fee_sat in [28_000, 29_000, 30_000] {
                home.answer(lone(&payment(&[1, 2], fee_sat).build()));
            }
            assert_eq!(home.backup().len(), 1);
            home.answer(Request::Abandon(bump.txid()));
            let mut new = Rig { now: home.now, ..rig() };
            new.restore(&[home.backup(), old.backup()].concat());
            old.now = home.now;
            old.restore(&home.backup());
            assert_eq!([&mut old, &mut new].map(|rig| rig.lasting_state(&first)), [None; 2]);
        }
    }
}

#[test]
fn an_arming_and_a_bump_keep_their_order_across_a_fork() {
    let locked = |fee_sat| spend(&[coin(7)], fee_sat).lock_time(9);
    for is_armed_last in [true, false] {
        for [mut fast, mut new] in twins(Rig::settle) {
            fast.skew = HOUR;
            let call = |rig: &mut Rig, is_arming| match is_arming {
                true => rig.arm(ladder(locked, 50)),
                false => _ = rig.answer(lone(&spend(&[coin(7)], 5_500).build())),
            };
            call(&mut fast, !is_armed_last);
            new.take_key_of(&fast);
            call(&mut new, is_armed_last);
            new.restore(&fast.backup());
            assert_eq!(new.lasting_state(&locked(1_000).build()), is_armed_last.then_some(Armed));
        }
    }
}
