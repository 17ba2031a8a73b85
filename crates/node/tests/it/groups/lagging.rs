//! The deadlines of armed ladders, at members that hear the builder and lack its blocks.

use super::*;

fn arm_a_justice(group: &mut Group, fee_coin: Option<Utxo>, cheat: &Tx) -> Vec<Tx> {
    let justice = TxBuilder::new([Utxo::of(cheat, 0)].into_iter().chain(fee_coin));
    let rungs =
        Vec::from_iter((0..20).map(|rung| justice.clone().fee_sat(1_000 + 500 * rung).build()));
    group.arm(Arming {
        txs: Vec::new(),
        ladder: Some((rungs.clone(), 6)),
        funding: None,
        rung_is_goal: false,
    });
    group.run_ms(1_000);
    rungs
}

#[test]
fn a_member_that_lacks_blocks_leaves_an_armed_deadline_to_those_that_have_them() {
    for lagging in 0..2 {
        let (mut group, cheat) = (Group::new(31), spend(Utxo::genesis(1), 500));
        let rungs = arm_a_justice(&mut group, None, &cheat);
        group.call(BUILDER, package(&cheat));
        group.run_ms(3_000);
        let lagging = group.roles()[lagging];
        group.rig.hosts[lagging].hears_blocks = false;
        // The cheat is in block 4, so the top rung is due at block 8.
        for height in 2..=8 {
            group.mine(Vec::from_iter((height == 4).then(|| cheat.clone())));
            group.run_ms(20_000);
            assert_eq!(group.shown(&rungs) == Some(19), height == 8, "{lagging} {height}");
        }
    }
}

#[test]
fn a_group_that_gets_no_block_meets_the_earliest_deadline_that_is_possible() {
    let (mut group, cheat) = (Group::new(32), spend(Utxo::genesis(1), 500));
    let rungs = arm_a_justice(&mut group, None, &cheat);
    group.call(BUILDER, package(&cheat));
    group.run_ms(3_000);
    MEMBERS.into_iter().for_each(|host| group.rig.hosts[host].hears_blocks = false);
    for height in 2..=6 {
        group.mine(Vec::from_iter((height == 2).then(|| cheat.clone())));
        group.run_ms(15_000);
        assert_eq!(group.shown(&rungs), Some(if height == 6 { 19 } else { 0 }), "{height}");
    }
}

/// The members have the cheat in block 2, so the deadline is 8 unless that block is undone.
fn cut_off_after_the_cheat(seed: u64) -> (Group, Vec<Tx>) {
    let (mut group, cheat) = (Group::new(seed), spend(Utxo::genesis(1), 500));
    let rungs = arm_a_justice(&mut group, None, &cheat);
    group.call(BUILDER, package(&cheat));
    group.run_ms(3_000);
    group.mine(vec![cheat]);
    group.run_ms(3_000);
    MEMBERS.into_iter().for_each(|host| group.rig.hosts[host].hears_blocks = false);
    (group, rungs)
}

#[test]
fn a_confirmation_that_the_builders_may_have_undone_is_doubted_for_ten_seconds() {
    let (mut group, rungs) = cut_off_after_the_cheat(34);
    (3..=6).for_each(|_| group.mine(Vec::new()));
    group.run_ms(5_000);
    assert_eq!(group.shown(&rungs), Some(1), "only the cheat's block has passed it over");
    group.run_ms(10_000);
    assert_eq!(group.shown(&rungs), Some(19));
}

#[test]
fn builders_that_pass_the_last_blocks_in_one_switch_do_not_end_that_doubt() {
    let (mut group, rungs) = cut_off_after_the_cheat(36);
    (3..=6).for_each(|_| group.mine(Vec::new()));
    group.run_ms(400);
    group.mine(Vec::new());
    group.run_ms(5_000);
    assert_eq!(group.shown(&rungs), Some(1));
    group.run_ms(10_000);
    assert_eq!(group.shown(&rungs), Some(19));
}

#[test]
fn that_doubt_costs_no_deadline_where_blocks_are_fast() {
    let (mut group, rungs) = cut_off_after_the_cheat(35);
    for _ in 3..=7 {
        group.mine(Vec::new());
        group.run_ms(4_000);
    }
    assert_eq!(group.shown(&rungs), Some(19));
}

#[test]
fn a_count_that_starts_with_the_firing_starts_at_the_builders_height() {
    for confirmed_at in [3, 99] {
        let (mut group, cheat) = (Group::new(33), spend(Utxo::genesis(1), 500));
        group.call(BUILDER, package(&cheat));
        group.run_ms(3_000);
        MEMBERS.into_iter().for_each(|host| group.rig.hosts[host].hears_blocks = false);
        for height in 2..=4 {
            group.mine(Vec::from_iter((height == confirmed_at).then(|| cheat.clone())));
        }
        group.run_ms(1_000);
        let rungs = arm_a_justice(&mut group, Some(Utxo::genesis(2)), &cheat);
        MEMBERS.into_iter().for_each(|host| group.rig.hosts[host].hears_blocks = true);
        let due_at = confirmed_at.min(4) + 4;
        for height in 5..=due_at {
            group.mine(Vec::new());
            group.run_ms(30_000);
            assert_eq!(
                group.shown(&rungs) == Some(19),
                height == due_at,
                "{confirmed_at} {height}"
            );
        }
    }
}
