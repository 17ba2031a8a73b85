//! A repeat is no new wish, and whatever takes a record's place keeps its lightest witness and its highest rung.

use super::calls::lone;
use super::copies::rig;
use super::*;
use crate::PackageState::{Conflicted, Pooled, Waiting};
use crate::{ImportOutcome, LadderSubmission};

fn parent() -> Tx {
    spend(&[coin(0)], 1_000).outputs(2).build()
}

/// Children of the parent that also spend these genesis coins.
fn rungs(coins: &[u32], fees_sat: &[u64]) -> Vec<Tx> {
    let coins = coins.iter().copied().map(coin).chain([Utxo::of(&parent(), 0)]);
    let coins = Vec::from_iter(coins);
    fees_sat.iter().map(|fee_sat| spend(&coins, *fee_sat).build()).collect()
}

fn doubling() -> Vec<Tx> {
    rungs(&[1], &[1_000, 2_000, 4_000, 8_000, 16_000, 32_000])
}

fn ladder(parents: &[Tx], children: &[Tx]) -> Request {
    let (parents, children) = (parents.to_vec(), children.to_vec());
    Request::Ladder(LadderSubmission {
        parents,
        children,
        deadline_height: 20,
        rung_is_goal: false,
    })
}

fn lone_and_leader() -> [Rig; 2] {
    [rig(), Rig::leader()]
}

impl Rig {
    fn come_to_rest(&mut self) {
        (0..2).for_each(|_| if self.log.is_some() { self.commit() } else { self.settle() });
    }

    fn add_block(&mut self, txs: &[&Tx]) {
        self.mine(txs);
        self.come_to_rest();
    }

    fn pooled_among(&self, rungs: &[Tx]) -> Option<usize> {
        rungs.iter().position(|rung| self.pool.contains(&rung.txid()))
    }

    /// The same once the pool has nothing but what the records give it.
    fn offered_among(&mut self, rungs: &[Tx]) -> Option<usize> {
        self.come_to_rest();
        self.restart();
        self.come_to_rest();
        self.pooled_among(rungs)
    }

    /// Saves the doubling ladder, and has three blocks pass it over.
    fn raise_ladder(&mut self, parents: &[Tx]) {
        self.answer(ladder(parents, &doubling()));
        (0..3).for_each(|_| self.add_block(&[]));
        assert_eq!(self.pooled_among(&doubling()), Some(3));
    }
}

#[test]
fn a_ladder_that_is_sent_again_ends_no_later_one() {
    // With the same coins the bump supersedes the old ladder, and with one more both stay.
    for (coins, old_state) in [(&[1][..], None), (&[1, 2], Some(Waiting))] {
        for mut rig in lone_and_leader() {
            let new = rungs(coins, &[3_000, 300_000]);
            for children in [doubling(), new.clone(), doubling(), doubling()] {
                rig.answer(ladder(&[parent()], &children));
            }
            assert_eq!(
                [&doubling()[0], &new[0]].map(|tx| rig.state(tx)),
                [old_state, Some(Pooled)]
            );
            let mut spare = self::rig();
            spare.import_all(&rig.exports());
            assert_eq!(spare.summary(), rig.summary());
            (0..18).for_each(|_| rig.add_block(&[]));
            assert_eq!(rig.offered_among(&new), Some(1));
        }
    }
}

#[test]
fn a_ladder_that_is_sent_again_after_a_loss_ends_no_restored_bump() {
    // With the same coins the bump has superseded the old ladder, and with one more both have stayed.
    for (coins, is_reversed) in [(&[1][..], false), (&[1], true), (&[1, 2], false), (&[1, 2], true)]
    {
        let (mut home, new) = (rig(), rungs(coins, &[3_000, 300_000]));
        home.answer(ladder(&[parent()], &doubling()));
        home.answer(ladder(&[parent()], &new));
        let mut backup = home.backup();
        is_reversed.then(|| backup.reverse());
        for mut emptied in lone_and_leader() {
            emptied.take_key_of(&home);
            emptied.answer(ladder(&[parent()], &doubling()));
            emptied.restore(&backup);
            let mut next = rig();
            next.restore(&emptied.backup());
            for mut rig in [emptied, next] {
                assert_eq!(rig.offered_among(&new), Some(0), "{coins:?} {is_reversed}");
            }
        }
    }
}

#[test]
fn a_restore_revives_nothing_that_another_call_has_ended_too() {
    let new = rungs(&[1, 2], &[3_000, 300_000]);
    let endings = [
        Request::Abandon(new[0].txid()),
        Request::Abandon(doubling()[0].txid()),
        ladder(&[parent()], &rungs(&[1, 2], &[4_000, 400_000])),
    ];
    for ending in endings {
        let mut home = rig();
        [doubling(), new.clone()].iter().for_each(|it| _ = home.answer(ladder(&[parent()], it)));
        let older = home.backup();
        home.answer(ending.clone());
        for mut emptied in lone_and_leader() {
            emptied.take_key_of(&home);
            emptied.answer(ladder(&[parent()], &doubling()));
            emptied.restore(&[home.backup(), older.clone()].concat());
            assert_eq!(emptied.state(&new[0]), None, "{ending:?}");
        }
    }
}

#[test]
fn a_later_backup_s_abandonment_makes_a_seeming_repeat_a_first_call_again() {
    let (before, since) = (rungs(&[1, 2], &[3_000, 300_000]), rungs(&[1, 3], &[5_000, 500_000]));
    let mut home = rig();
    [doubling(), before.clone()].iter().for_each(|it| _ = home.answer(ladder(&[parent()], it)));
    let older = home.backup();
    home.answer(Request::Abandon(doubling()[0].txid()));
    let disks = [true, false].map(|is_old| lone_and_leader().map(|rig| (rig, is_old)));
    for (mut emptied, is_old_disk) in disks.into_iter().flatten() {
        is_old_disk.then(|| emptied.restore(&older));
        emptied.take_key_of(&home);
        for children in [doubling(), since.clone(), doubling()] {
            emptied.answer(ladder(&[parent()], &children));
        }
        for (backup, held) in [(&older, [true, true]), (&home.backup(), [false, true])] {
            emptied.restore(backup);
            emptied.take_key_of(&home);
            assert_eq!([&before, &since].map(|it| emptied.state(&it[0]).is_some()), held);
        }
    }
}

#[test]
fn a_parked_repeat_is_not_adopted_unless_it_pays_for_its_bump() {
    let (mut leader, mut member) = (Rig::leader(), Rig::leader());
    leader.answer(ladder(&[parent()], &doubling()));
    leader.answer(lone(&rungs(&[1], &[90_000])[0]));
    member.now = leader.now;
    member.route(ladder(&[parent()], &doubling()), leader.saved.highest_index(), true);
    member.run_for(Duration::from_millis(10));
    assert_eq!(member.saved.stats().parked, 1);
    // Its request leaves before it has the entries that its call knew of.
    member.run_for(Duration::from_millis(300));
    leader.take_notes_of(&mut member);
    leader.commit();
    assert_eq!(leader.state(&doubling()[0]), None);
}

#[test]
fn a_parked_bump_is_not_adopted_unless_it_pays_for_its_relay() {
    for (fee_sat, pays) in [(2_010, false), (3_000, true)] {
        let (mut leader, mut member) = (Rig::leader(), Rig::leader());
        let [first, bump] = [2_000, fee_sat].map(|fee_sat| spend(&[coin(0)], fee_sat).build());
        leader.answer(lone(&first));
        member.now = leader.now;
        member.route(lone(&bump), leader.saved.highest_index(), true);
        member.run_for(Duration::from_millis(310));
        assert_eq!(member.saved.stats().parked, 1);
        leader.take_notes_of(&mut member);
        leader.commit();
        assert_eq!([&first, &bump].map(|tx| leader.state(tx).is_some()), [!pays, pays]);
    }
}

#[test]
fn a_ladder_that_was_abandoned_is_a_new_wish() {
    for is_at_once in [false, true] {
        for mut rig in lone_and_leader() {
            let new = rungs(&[1, 2], &[3_000, 300_000]);
            rig.answer(ladder(&[parent()], &doubling()));
            rig.answer(ladder(&[parent()], &new));
            rig.call(Request::Abandon(doubling()[0].txid()));
            if !is_at_once {
                rig.come_to_rest();
            }
            rig.answer(ladder(&[parent()], &doubling()));
            rig.come_to_rest();
            assert_eq!([&doubling()[0], &new[0]].map(|tx| rig.state(tx)), [Some(Pooled), None]);
        }
    }
}

#[test]
fn a_ladder_climbs_on_when_a_block_takes_a_coin_of_a_side_member() {
    for mut rig in lone_and_leader() {
        let side = spend(&[Utxo::of(&parent(), 1), coin(2)], 1_000).build();
        rig.raise_ladder(&[parent(), side.clone()]);
        rig.add_block(&[&spend(&[coin(2)], 0).build()]);
        assert!(rig.offered_among(&doubling()).is_some_and(|rung| rung == 3 || rung == 4));
        assert_eq!(
            [&side, &doubling()[0]].map(|tx| rig.state(tx)),
            [Some(Conflicted), Some(Pooled)]
        );
        (0..2).for_each(|_| rig.add_block(&[]));
        assert_eq!((rig.pooled_among(&doubling()), rig.summary().len()), (Some(5), 2));
        rig.answer(Request::Abandon(side.txid()));
        assert_eq!(rig.offered_among(&doubling()), None);
    }
}

#[test]
fn rungs_that_go_on_alone_are_logged_and_end_with_their_call() {
    for mut rig in lone_and_leader() {
        let side = spend(&[Utxo::of(&parent(), 1), coin(2)], 1_000).build();
        rig.answer(ladder(&[parent(), side.clone()], &doubling()));
        rig.add_block(&[&parent(), &spend(&[coin(2)], 0).build()]);
        assert_eq!((rig.saved.stats().pooled, rig.saved.stats().parked), (1, 0));
        rig.answer(Request::Abandon(side.txid()));
        assert_eq!(rig.offered_among(&doubling()), None);
    }
}

#[test]
fn what_a_bump_leaves_of_a_ladder_keeps_its_rung() {
    for mut rig in lone_and_leader() {
        rig.raise_ladder(&[parent()]);
        let before = rig.exports();
        rig.answer(lone(&spend(&[coin(0)], 100_000).build()));
        // Here the ladder comes after its bump, and is split as it is imported.
        let mut spare = self::rig();
        let exports = rig.exports().into_iter().filter(|bytes| is_payment(bytes));
        spare.import_all(&Vec::from_iter(exports.chain(before)));
        for mut rig in [rig, spare] {
            rig.restart();
            rig.add_block(&[&parent()]);
            assert_eq!(rig.pooled_among(&doubling()), Some(3));
        }
    }
}

fn is_payment(export: &[u8]) -> bool {
    crate::Import::decode(export).unwrap().body.record.rungs().is_empty()
}

#[test]
fn a_remainder_that_has_lost_some_rungs_stands_on_the_same_one() {
    for mut rig in lone_and_leader() {
        let children = [rungs(&[2], &[500]), rungs(&[1], &[2_000, 4_000, 8_000])].concat();
        let side = spend(&[Utxo::of(&parent(), 1), coin(3)], 1_000).build();
        rig.answer(ladder(&[parent(), side], &children));
        rig.add_block(&[]);
        assert_eq!(rig.pooled_among(&children), Some(1));
        rig.add_block(&[&spend(&[coin(2), coin(3)], 0).build()]);
        assert_eq!(rig.offered_among(&children), Some(1));
    }
}

#[test]
fn a_bump_that_is_restored_before_an_abandonment_leaves_nothing_of_the_ladder() {
    let mut home = rig();
    home.answer(ladder(&[parent()], &doubling()));
    let live = home.exports();
    home.answer(Request::Abandon(parent().txid()));
    let ended = home.exports();
    home.answer(lone(&spend(&[coin(0)], 100_000).build()));
    let bump = Vec::from_iter(home.exports().into_iter().filter(|bytes| !ended.contains(bytes)));
    for mut rig in lone_and_leader() {
        rig.import_all(&[&live[..], &bump, &ended].concat());
        assert_eq!(rig.state(&doubling()[0]), None);
    }
}

#[test]
fn imports_in_either_order_keep_the_highest_rung() {
    let mut home = rig();
    home.answer(ladder(&[parent()], &doubling()));
    let low = home.exports().remove(0);
    (0..3).for_each(|_| home.add_block(&[]));
    let high = home.exports().remove(0);
    for order in [[&low, &high], [&high, &low]] {
        for mut rig in lone_and_leader() {
            order.iter().for_each(|bytes| _ = rig.import(bytes));
            assert_eq!(rig.offered_among(&doubling()), Some(3));
            assert_eq!(rig.import(&high), ImportOutcome::Known);
        }
    }
    // What was saved after an abandonment starts afresh, and stays there.
    home.answer(Request::Abandon(doubling()[0].txid()));
    home.restart();
    home.answer(ladder(&[parent()], &doubling()));
    home.import(&high);
    assert_eq!(home.offered_among(&doubling()), Some(0));
}

#[test]
fn a_call_beside_a_confirmed_twin_keeps_its_witness_if_that_is_valid() {
    let tx = || spend(&[coin(0)], 2_000);
    let (light, forged, heavy) =
        (tx().build(), tx().bad_signature().build(), tx().witness_pad(400).build());
    let child = spend(&[Utxo::of(&light, 0)], 2_000).build();
    for (sent, kept) in [(&light, &light), (&forged, &heavy)] {
        let as_parent = |tx: &Tx| ladder(std::slice::from_ref(tx), std::slice::from_ref(&child));
        let package = Submission { txs: vec![sent.clone()], max_feerate: None, by_courier: true };
        for calls in [
            vec![Request::Submit(package)],
            vec![as_parent(sent)],
            vec![as_parent(&heavy), as_parent(sent)],
        ] {
            let mut rig = rig();
            rig.add_block(&[&heavy]);
            calls.into_iter().for_each(|call| _ = rig.answer(call));
            rig.chain.disconnect();
            rig.restart_and_settle();
            assert_eq!(rig.pool.twin_of(kept), Some(kept));
        }
    }
}

#[test]
fn an_earlier_copy_gives_its_lighter_witness() {
    let tx = || spend(&[coin(0)], 2_000);
    let (light, heavy) = (tx().build(), tx().witness_pad(400).build());
    let (mut home, mut spare) = (rig(), rig());
    home.answer(lone(&light));
    spare.settle();
    spare.answer(lone(&heavy));
    spare.import_all(&home.exports());
    spare.restart_and_settle();
    assert_eq!(spare.pool.twin_of(&light), Some(&light));
}

#[test]
fn a_record_that_was_abandoned_before_a_bump_keeps_no_ancestor_from_being_beaten() {
    let (mut rig, child) = (rig(), doubling().remove(0));
    let (other, bump) =
        (spend(&[Utxo::of(&parent(), 1)], 1_000).build(), spend(&[coin(0)], 9_000).build());
    for txs in [&[&parent()][..], &[&parent(), &other], &[&child]] {
        rig.submit(txs).unwrap();
    }
    for call in [Request::Abandon(other.txid()), lone(&bump), Request::Abandon(bump.txid())] {
        rig.answer(call);
    }
    assert_eq!(rig.offered_among(&[parent()]), None);
}

#[test]
fn a_beaten_ancestor_is_withheld_although_this_pool_has_it() {
    let (mut home, mut spare, child) = (rig(), rig(), doubling().remove(0));
    let bump = spend(&[coin(0)], 9_000).build();
    for tx in [&parent(), &child] {
        home.answer(lone(tx));
    }
    let mut exports = home.exports();
    home.answer(lone(&bump));
    home.answer(Request::Abandon(bump.txid()));
    let is_of_child = |bytes: &Vec<u8>| {
        crate::Import::decode(bytes).unwrap().body.record.names().eq([child.txid()])
    };
    exports.retain(is_of_child);
    assert!(spare.relay(&[&parent()]));
    spare.import_all(&Vec::from_iter(home.exports().into_iter().filter(|it| !is_of_child(it))));
    spare.import_all(&exports);
    let listed = spare.list(crate::Query::default(), 9);
    let beaten = listed.iter().flat_map(|listed| listed.export().unwrap().unwrap().beaten);
    assert_eq!(Vec::from_iter(beaten), [parent().txid()]);
}
