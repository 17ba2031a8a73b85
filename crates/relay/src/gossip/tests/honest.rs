use super::mesh::Mesh;
use super::*;

#[test]
fn a_chain_under_the_floor_crosses_hops_and_each_body_arrives_once() {
    let mut mesh = Mesh::line(6);
    mesh.link(0, 3);
    mesh.link(1, 4);
    mesh.run_ms(300);
    let first = payment(0, 0);
    let second = child(&first, 0, 0);
    let third = child(&second, 0, 9_000);
    mesh.submit(0, &[&first, &second, &third]);
    mesh.run_ms(1_000);
    for index in 1..6 {
        assert!(mesh.holds(index, &[&first, &second, &third]), "member {index}");
        let stats = mesh.members[index].gossip.stats();
        assert_eq!((stats.bodies, stats.completions), (3, 0), "member {index}");
    }
}

#[test]
fn while_receipts_come_pools_fill_with_a_third_of_the_messages() {
    let [hurried, slow] = [false, true].map(|has_receipts| {
        let mut mesh = Mesh::new(17);
        mesh.has_receipts = has_receipts;
        (0..17).for_each(|from| (1..=8).for_each(|step| mesh.link(from, (from + step) % 17)));
        // Nobody waits for a stranger that has brought nothing yet, so the first round has second copies.
        let [before, after] = [0..500, 500..2_500].map(|coins| {
            for coin in coins.clone() {
                mesh.submit_verified(coin as usize % 17, &payment(coin, 1_000));
                mesh.run_ms(4);
            }
            mesh.run_ms(1_000);
            assert!(mesh.members.iter().all(|member| member.pool.len() == coins.end as usize));
            let copies = mesh.members.iter().map(|member| member.gossip.stats().duplicate_bodies);
            (mesh.sent, copies.sum::<u64>())
        });
        assert_eq!(after.1, before.1);
        after.0 - before.0
    });
    assert!(3 * slow < hurried, "{slow} and {hurried}");
}

#[test]
fn children_that_only_pay_together_are_completed() {
    let mut mesh = Mesh::line(4);
    let parent = TxBuilder::new([Utxo::genesis(0)]).outputs(2).pad(1_000).build();
    let children = [child(&parent, 0, 800), child(&parent, 1, 800)];
    mesh.submit(0, &[&parent, &children[0], &children[1]]);
    mesh.run_ms(1_500);
    assert!(mesh.holds(3, &[&parent, &children[0], &children[1]]));
}

#[test]
fn a_replacement_that_needs_its_whole_cluster_crosses_a_divide() {
    let mut mesh = Mesh::line(2);
    let pin = TxBuilder::new([Utxo::genesis(0)]).fee_sat(20_000).pad(9_000).build();
    let parent = payment(0, 9_000);
    let children = [child(&parent, 0, 6_500), child(&parent, 1, 6_000)];
    mesh.submit(1, &[&pin]);
    mesh.submit(0, &[&parent]);
    for each in &children {
        mesh.run_ms(400);
        assert!(mesh.holds(1, &[&pin]));
        mesh.submit(0, &[each]);
    }
    mesh.run_ms(800);
    assert!(mesh.holds(1, &[&parent, &children[0], &children[1]]));
    assert!(mesh.closed.is_empty());
}

#[test]
fn a_bump_loop_is_relayed_once_a_tick_without_its_parent_and_the_best_version_arrives() {
    let mut mesh = Mesh::line(3);
    let parent = payment(0, 0);
    mesh.submit(0, &[&parent, &child(&parent, 0, 1_000)]);
    mesh.run_ms(500);
    let versions: Vec<Tx> = (2..=100).map(|step| child(&parent, 0, step * 1_000)).collect();
    for version in &versions {
        mesh.submit(0, &[version]);
        mesh.run_ms(10);
    }
    mesh.run_ms(500);
    assert!(mesh.holds(2, &[&parent, &versions[98]]));
    let stats = mesh.members[1].gossip.stats();
    assert!(stats.offers <= 13 && stats.duplicate_bodies == 0, "{stats:?}");
}

#[test]
fn a_new_link_reconciles_both_pools() {
    let mut mesh = Mesh::new(2);
    for coin in 0..5_000 {
        let parent = payment(coin, 0);
        mesh.submit(coin as usize % 2, &[&parent, &child(&parent, 0, 1_000 + u64::from(coin))]);
    }
    mesh.run_ms(200);
    mesh.link(0, 1);
    mesh.run_ms(3_000);
    for member in &mesh.members {
        assert_eq!((member.pool.len(), member.gossip.stats().bodies), (10_000, 5_000));
    }
}

#[test]
fn a_loser_is_accepted_without_a_second_download_when_its_rival_goes() {
    let mut mesh = Mesh::line(2);
    let rival = TxBuilder::new([Utxo::genesis(0), Utxo::genesis(1)]).fee_sat(5_100).build();
    let victim = payment(0, 5_000);
    mesh.submit(0, &[&victim]);
    mesh.submit(1, &[&rival]);
    mesh.run_ms(400);
    assert!(mesh.holds(0, &[&victim]) && mesh.holds(1, &[&rival]));
    mesh.submit(1, &[&payment(1, 9_000)]);
    mesh.run_ms(5);
    assert!(mesh.holds(1, &[&victim]));
    assert_eq!(mesh.members[1].gossip.stats().bodies, 1);
}

#[test]
fn a_lighter_witness_spreads_with_the_child_that_pays_for_it() {
    let mut mesh = Mesh::line(3);
    let parent = || TxBuilder::new([Utxo::genesis(0)]).fee_sat(2_000).outputs(2);
    let (heavy, light) = (parent().witness_pad(4_000).build(), parent().build());
    mesh.submit(2, &[&heavy]);
    mesh.run_ms(600);
    assert!(mesh.holds(0, &[&heavy]));
    let paying = child(&light, 0, 9_000);
    mesh.submit(0, &[&light, &paying]);
    mesh.run_ms(600);
    assert!(mesh.holds(2, &[&light, &paying]));
}

#[test]
fn what_a_reorganization_returns_reaches_those_who_never_saw_the_old_branch() {
    let mut mesh = Mesh::line(3);
    let returned: Vec<Tx> = (0..6_000).map(|coin| payment(coin, 1_000 + u64::from(coin))).collect();
    mesh.mine_and_undo(0, &returned);
    (1..3).for_each(|index| mesh.connect_block(index));
    mesh.run_ms(700);
    assert!(mesh.holds(2, &[&returned[5_999]]), "the best goes first");
    mesh.run_ms(2_500);
    assert_eq!(mesh.members[2].pool.len(), returned.len());
}

#[test]
fn a_loser_gets_in_when_any_of_its_conflicts_goes_however_late() {
    for (leaving, wait_ms, allowed_ms) in [(0, 1_000, 500), (1, 1_000, 500), (1, 30_000, 13_000)] {
        let mut mesh = Mesh::line(2);
        let spend = |coins: &[u32]| TxBuilder::new(coins.iter().copied().map(Utxo::genesis));
        let victim = spend(&[0, 1]).fee_sat(20_000).build();
        // Each pays a poor feerate, and only together do they outbid the victim.
        for coin in 0..2 {
            mesh.submit(1, &[&spend(&[coin, 10 + coin]).fee_sat(12_000).pad(5_000).build()]);
        }
        mesh.submit(0, &[&victim]);
        mesh.run_ms(wait_ms);
        assert!(!mesh.holds(1, &[&victim]));
        mesh.submit(1, &[&payment(10 + leaving, 13_000)]);
        mesh.run_ms(allowed_ms);
        assert!(mesh.holds(1, &[&victim]), "conflict {leaving}, after {wait_ms} ms");
    }
}

/// Only the builder, member 0, has the conflict. One child does not outbid it, and the package does.
fn crosses_whole(count: u8) -> bool {
    let (mut mesh, last) = (Mesh::with_builders(count, 1), usize::from(count) - 1);
    (1..=last).for_each(|member| mesh.link(member, member - 1));
    let parent = TxBuilder::new([Utxo::genesis(0)]).outputs(2).fee_sat(250).build();
    let coins = [Utxo::of(&parent, 1), Utxo::genesis(1)];
    (1..=last).for_each(|member| mesh.submit(member, &[&payment(1, 10_000)]));
    mesh.submit(0, &[&parent, &TxBuilder::new(coins).fee_sat(10_000).build()]);
    mesh.run_ms(10_000);
    let package = [&parent, &child(&parent, 1, 9_000), &child(&parent, 0, 60_000)];
    mesh.submit(last, &package);
    mesh.run_ms(PROMISED_MS);
    mesh.holds(0, &package)
}

#[test]
fn a_child_reaches_a_builder_with_the_sibling_that_pays_for_its_conflict() {
    assert!(crosses_whole(2));
}

#[test]
#[should_panic(expected = "known bug relays-split-a-package")]
fn a_child_crosses_relays_with_the_sibling_that_pays_for_its_conflict() {
    assert!(crosses_whole(4), "known bug relays-split-a-package");
}
