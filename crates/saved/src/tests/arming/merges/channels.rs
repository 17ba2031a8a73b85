//! One channel's wallet uses two stores by turns. It arms states with and without slots and `funding`, and justices fire.

use super::*;
use crate::BadClaim;

const LOCK_HEIGHT: u32 = 3;

fn state(number: u64) -> Tx {
    spend(&[coin(7)], 1_000 + 1_000 * number).lock_time(LOCK_HEIGHT).build()
}

/// Another channel's, which shares no coin and is never in dispute.
fn bystander() -> Tx {
    spend(&[coin(8)], 1_000).lock_time(LOCK_HEIGHT).build()
}

/// How a wallet arms a state.
#[derive(Clone, Copy, Debug)]
struct Terms {
    has_funding: bool,
    slot: Option<&'static str>,
}

impl Side {
    /// A wallet abandons whatever it is told stands in the way.
    fn arm_latest(&mut self, number: u64, Terms { has_funding, slot }: Terms) {
        println!("store {}: state {number}, {has_funding}, {slot:?}", self.id[0]);
        let (rig, funding) = (&mut self.rig, has_funding.then(|| coin(7).outpoint));
        for _ in 0..=number {
            let arming = Arming { funding, ..package(&state(number)) };
            let reply = rig.change_after(None, rig.arming_in(arming, slot.map(|it| (it, number))));
            rig.finish();
            match reply {
                Reply::Misarmed(BadClaim::Contested(txid, _) | BadClaim::OtherSlot(txid)) => {
                    _ = rig.answer(Request::Abandon(txid))
                }
                Reply::Watching(Ok(_)) => return,
                other => panic!("{other:?}"),
            }
            rig.finish();
        }
        panic!("state {number} is not taken");
    }

    /// The states that it sends once their locks have ended.
    fn sent_states(&mut self, latest: u64) -> Vec<u64> {
        for _ in 0..LOCK_HEIGHT {
            self.rig.mine(&[]);
            self.rig.finish();
        }
        let is_sent = |it: &u64| self.rig.state(&state(*it)).is_some_and(|it| it != Armed);
        (1..=latest).filter(is_sent).collect()
    }

    fn held_count(&self) -> u64 {
        self.rig.saved.risk_stats(FeeRate::new(0, 1), None).held
    }
}

impl World {
    fn terms(&mut self, habit: Option<Terms>) -> Terms {
        let slot =
            [None, None, Some("one"), Some("one"), Some("two")][self.calls.random_range(0..5)];
        let has_funding = self.calls.random() || slot == Some("two");
        habit.unwrap_or(Terms { has_funding, slot })
    }
}

/// A state is revoked once the next is acknowledged at either store.
#[test]
fn no_merge_leaves_a_revoked_state_free_or_holds_one_that_nothing_disputes() {
    let (mut held, mut sent) = (0, 0);
    for seed in seeds(250) {
        let outcomes = [0, 1, 2].map(|clocks| {
            let mut world = World::new(seed, clocks);
            let habit = world.calls.random::<bool>().then(|| world.terms(None));
            let (mut latest, mut places) = (0, Vec::new());
            let early = world.calls.random_range(0..3);
            for step in 0..early + world.calls.random_range(1..5) {
                (step == early).then(|| world.stand_in());
                let place = if step < early { 0 } else { world.calls.random_range(0..2) };
                latest += u64::from(latest == 0 || world.calls.random_ratio(2, 3));
                let mut terms = world.terms(habit);
                // Without `funding`, two slots are two channels.
                terms.has_funding |= terms.slot.is_some() && seed % 2 == 0;
                terms.slot = terms.slot.map(|it| if seed % 2 == 0 { it } else { "one" });
                world.side(place).arm_latest(latest, terms);
                places.push(place);
                world.take_calls(&[place], 1);
            }
            let [node, other] = if world.calls.random() { [0, 1] } else { [1, 0] };
            let funding = Some(coin(8).outpoint);
            world.side(node).rig.arm(Arming { funding, ..package(&bystander()) });
            let backup = world.side(other).backup();
            let side = world.side(node);
            let first =
                (seed % 3 == 0).then(|| side.begin_merge(&backup, seed as usize % 5).disputes);
            let mut disputes = side.merge(&backup).disputes;
            disputes.extend(first.into_iter().flatten());
            disputes.retain(|it| (1..=latest).any(|number| state(number).txid() == it.txid));

            let sent = side.sent_states(latest);
            assert!(sent.iter().all(|it| *it == latest), "seed {seed}: {sent:?} of {latest}");
            assert_eq!(side.rig.state(&bystander()), Some(Pooled), "seed {seed}");
            let is_told = side.held_count() > 0 || !disputes.is_empty();
            assert!(is_told || !sent.is_empty(), "seed {seed}: nothing is sent, in silence");
            let is_in_order = habit.is_some_and(|it| it.slot.is_some());
            if places.iter().all(|it| *it == node) || is_in_order && places.last() == Some(&node) {
                assert_eq!((&sent, disputes.len()), (&vec![latest], 0), "seed {seed}");
            }
            (disputes, sent)
        });
        outcomes.iter().for_each(|outcome| assert_eq!(*outcome, outcomes[0], "seed {seed}"));
        (held, sent) = (held + usize::from(!outcomes[0].0.is_empty()), sent + outcomes[0].1.len());
    }
    assert!(held > 20 && sent > 20, "{held} held, {sent} sent");
}

#[test]
fn no_merge_ends_a_justice_that_has_fired_at_either_store() {
    let justices = [justice(2_000).build(), spend(&[Utxo::of(&cheat(), 1)], 3_000).build()];
    let mut count = 0;
    for seed in seeds(250) {
        let outcomes = [0, 1, 2].map(|clocks| {
            let (mut world, mut fired) = (World::new(seed, clocks), BTreeSet::new());
            let early = world.calls.random_range(0..3);
            for step in 0..early + world.calls.random_range(2..7) {
                (step == early).then(|| world.stand_in());
                let place = if step < early { 0 } else { world.calls.random_range(0..2) };
                let (act, tx) =
                    (world.calls.random_range(0..6), &justices[world.calls.random_range(0..2)]);
                println!("store {place}: act {act}, {}", tx.txid());
                let rig = &mut world.side(place).rig;
                match if step < early { act % 3 } else { act } {
                    0 => rig.arm(unnamed(tx)),
                    1 | 2 => rig.arm(package(tx)),
                    3 => rig.change(disarm()),
                    _ => _ = rig.relay(&[&cheat()]),
                }
                rig.finish();
                fired.extend((0..2).filter(|it| rig.state(&justices[*it]) == Some(Pooled)));
            }
            let [node, other] = if world.calls.random() { [0, 1] } else { [1, 0] };
            // One without a call of its own goes by stamps: see `idle-stand-in-drops-a-fired-justice`.
            world.side(node).call(0, Thing::Watch, true);
            let backup = world.side(other).backup();
            (seed % 3 == 0).then(|| world.side(node).begin_merge(&backup, seed as usize % 5));
            [(); 2].map(|()| {
                let plan = world.side(node).merge(&backup);
                let kept = justices.each_ref().map(|it| world.side(node).rig.state(it).is_some());
                assert!(fired.iter().all(|it| kept[*it]), "seed {seed}: {fired:?} had fired");
                assert_eq!(plan.disputes, BTreeSet::new(), "seed {seed}");
                count += fired.len();
                kept
            })
        });
        outcomes.iter().flatten().for_each(|it| assert_eq!(*it, outcomes[0][0], "seed {seed}"));
    }
    assert!(count > 100, "{count}");
}

#[test]
fn a_disputed_close_is_held_through_a_restart_and_a_backup_until_it_is_armed_again() {
    for has_funding in [false, true] {
        for [mut node, mut other] in pairs() {
            let terms = Terms { has_funding, slot: None };
            node.arm_latest(2, terms);
            other.arm_latest(1, terms);
            let backup = other.backup();
            assert_eq!(node.merge(&backup).disputes, [1, 2].map(|it| contested(&state(it))).into());
            node.rig.restart();
            let mut heir = Side::new(6, true);
            heir.merge(&node.backup());
            for side in [&mut node, &mut heir] {
                assert_eq!((side.sent_states(2), side.held_count()), (vec![], 2));
            }
            node.arm_latest(2, terms);
            assert_eq!(node.rig.state(&state(2)), Some(Pooled));
        }
    }
}

#[test]
fn a_close_that_the_other_store_has_ended_is_held() {
    for is_disarmed in [false, true] {
        for [mut node, mut other] in pairs() {
            let terms = Terms { has_funding: is_disarmed, slot: None };
            [&mut node, &mut other].into_iter().for_each(|it| it.arm_latest(1, terms));
            match is_disarmed {
                true => other.rig.change(WatchChange::disarm_channel(coin(7).outpoint)),
                false => _ = other.rig.answer(Request::Abandon(state(1).txid())),
            }
            assert_eq!(node.merge(&other.backup()).disputes, [contested(&state(1))].into());
            assert_eq!((node.sent_states(1), node.held_count()), (vec![], 1));
        }
    }
}

#[test]
fn a_state_that_has_fired_at_the_other_store_is_not_sent_beside_the_nodes_rival() {
    for [mut node, mut other] in pairs() {
        let terms = Terms { has_funding: true, slot: None };
        other.arm_latest(1, terms);
        assert_eq!(other.sent_states(1), [1]);
        node.arm_latest(2, terms);
        assert_eq!(node.merge(&other.backup()).disputes.len(), 2);
        assert_eq!((node.sent_states(2), node.held_count()), (vec![], 1));
    }
}

#[test]
fn no_spend_of_its_fee_coin_at_the_other_store_holds_a_close() {
    let close = |number| spend(&[coin(number), coin(9)], 1_000).lock_time(LOCK_HEIGHT).build();
    let named = |number| Arming { funding: Some(coin(number).outpoint), ..package(&close(number)) };
    for [mut node, mut other] in pairs() {
        node.rig.arm(named(7));
        other.rig.arm(named(8));
        other.rig.answer(lone(&payment(9, 500)));
        node.merge(&other.backup());
        node.sent_states(0);
        assert_eq!(node.rig.state(&close(7)), Some(Pooled));
    }
}

#[test]
fn a_record_keeps_the_funding_that_either_store_has_named() {
    for (tx, is_nodes) in
        [close(), justice(1_000).build()].iter().flat_map(|tx| [(tx, false), (tx, true)])
    {
        for [mut node, mut other] in pairs() {
            node.rig.arm(if is_nodes { package(tx) } else { unnamed(tx) });
            other.rig.arm(if is_nodes { unnamed(tx) } else { package(tx) });
            assert_eq!(node.merge(&other.backup()).disputes, BTreeSet::new());
            node.rig.change(disarm());
            assert_eq!(node.rig.state(tx), None);
        }
    }
}

#[test]
fn a_close_that_names_nothing_is_held_once_the_other_store_names_or_contests_its_coin() {
    let opening = spend(&[coin(7)], 500).build();
    let funding = Utxo::of(&opening, 0);
    let state = |number: u64| {
        spend(std::slice::from_ref(&funding), 1_000 * number).lock_time(LOCK_HEIGHT).build()
    };
    for case in (0..16).filter(|case| case & 10 != 10) {
        let [is_unborn, is_disarmed, is_nodes, is_unnamed] = [1, 2, 4, 8].map(|bit| case & bit > 0);
        for [mut old, mut new] in pairs() {
            is_unborn.then(|| old.rig.arm(unnamed(&state(1))));
            [&mut old, &mut new].into_iter().for_each(|it| it.rig.mine(&[&opening]));
            (!is_unborn).then(|| old.rig.arm(unnamed(&state(1))));
            new.rig.arm(Arming {
                funding: (!is_unnamed).then_some(funding.outpoint),
                ..package(&state(2))
            });
            is_disarmed.then(|| new.rig.change(WatchChange::disarm_channel(funding.outpoint)));
            let (mut node, other) = if is_nodes { (old, new) } else { (new, old) };
            assert!(node.merge(&other.backup()).disputes.contains(&contested(&state(1))), "{case}");
            node.sent_states(0);
            assert_eq!(node.rig.state(&state(1)), Some(Armed), "{case}");
        }
    }
}

#[test]
fn a_justice_keeps_the_fee_parent_that_either_store_had_pooled() {
    let parent = payment(5, 500);
    let justice = spend(&[Utxo::of(&cheat(), 0), Utxo::of(&parent, 0)], 5_000).build();
    for (is_nodes, is_own_backup) in [(false, false), (true, false), (false, true)] {
        for [mut keeper, mut waiter] in pairs() {
            assert!(keeper.rig.relay(&[&parent]));
            [&mut keeper, &mut waiter].into_iter().for_each(|it| it.rig.arm(package(&justice)));
            keeper.rig.restart();
            let (mut node, other) = if is_nodes { (keeper, waiter) } else { (waiter, keeper) };
            match is_own_backup {
                true => node.rig.restore(&other.backup().lines),
                false => _ = node.merge(&other.backup()),
            }
            assert!(node.rig.relay(&[&cheat()]));
            node.rig.finish();
            assert_eq!(node.rig.state(&justice), Some(Pooled));
        }
    }
}

#[test]
fn two_justices_for_one_cheat_stay_free() {
    for is_late in [false, true] {
        for [mut node, mut other] in pairs() {
            let [cheap, dear] = [2_000, 9_000].map(|it| justice(it).lock_time(1).build());
            [&mut node, &mut other].into_iter().for_each(|it| it.rig.mine(&[]));
            node.rig.arm(unnamed(&dear));
            assert!(!is_late || other.rig.relay(&[&cheat()]));
            other.rig.arm(unnamed(&cheap));
            assert_eq!(node.merge(&other.backup()).disputes, BTreeSet::new());
            node.rig.relay(&[&cheat()]);
            node.rig.finish();
            assert_eq!((node.rig.state(&dear), node.held_count()), (Some(Pooled), 0));
        }
    }
}
