use ferro_wire::gossip::Scope;

use super::*;

fn child(parent: &Tx, fee_sat: u64) -> Tx {
    TxBuilder::new([Utxo::of(parent, 0)]).fee_sat(fee_sat).build()
}

#[test]
fn signatures_come_last_and_are_verified_once() {
    let mut rig = Rig::new();
    let (courier, peer) = (rig.open(Purpose::Courier), rig.open(Purpose::Gossip));
    rig.submit(courier, &[spend(0..1_400).fee_sat(0).build()], 0);
    rig.settle();
    assert_eq!(rig.intake.stats().signatures, 0);

    let txs = rescue(0);
    rig.submit(courier, &txs, 0);
    rig.settle();
    rig.submit(peer, &txs, 0);
    rig.settle();
    assert!(rig.holds(&txs));
    assert_eq!(rig.intake.stats().signatures, 2);
}

#[test]
fn a_lighter_twin_is_verified_only_if_it_would_be_swapped_in() {
    let mut rig = Rig::new();
    let bait = spend(0..100).fee_sat(20_000);
    let (light, heavy) = (bait.clone().build(), bait.witness_pad(8).build());
    rig.plant(&[heavy]);
    let (peer, before) = (rig.open(Purpose::Gossip), rig.intake.stats().signatures);
    rig.submit(peer, &[light.clone(), child(&light, 1)], 0);
    rig.submit(peer, &[light.clone(), child(&light, 200)], 0);
    rig.settle();
    assert_eq!(rig.intake.stats().signatures - before, 1);

    rig.submit(peer, &[light.clone(), child(&light, 50_000)], 0);
    rig.settle();
    assert_eq!(rig.pool.tx(rig.pool.key_of(&light.txid()).unwrap()), Some(&light));
}

#[test]
fn a_rescue_does_not_wait_for_a_heavy_check() {
    let mut rig = Rig::new();
    let stranger = rig.open(Purpose::Courier);
    for first in [10_000, 20_000] {
        rig.submit(stranger, &[spend(first..first + 1_400).fee_sat(1_000_000).build()], 0);
    }
    rig.slice();
    let heavy = rig.intake.poll_job().unwrap();
    assert!(!heavy.is_light());

    let wallet = rig.open(Purpose::Courier);
    rig.submit(wallet, &rescue(0), 0);
    rig.settle();
    assert_eq!(rig.pool.len(), 2);
    rig.finish(heavy);
    rig.settle();
    assert_eq!(rig.pool.len(), 4);
}

#[test]
fn the_nodes_own_check_goes_before_everything_queued() {
    let mut rig = Rig::new();
    let stranger = rig.open(Purpose::Gossip);
    (10..3_000).for_each(|coin| _ = rig.submit(stranger, &[spend([coin]).fee_sat(900).build()], 0));
    (0..3 * MAX_LIGHT_JOBS).for_each(|_| _ = rig.slice());
    let mut running: Vec<_> = std::iter::from_fn(|| rig.intake.poll_job()).collect();
    assert_eq!(running.len(), MAX_LIGHT_JOBS);
    rig.intake.verify(7, rig.pool.signature_check(&rescue(0), &rig.view).unwrap());
    rig.finish(running.remove(0));
    // The queue gets its chance at the place that has come free.
    (0..MAX_LIGHT_JOBS).for_each(|_| _ = rig.slice());
    let job = rig.intake.poll_job().unwrap();
    assert_eq!(rig.finish(job), [7]);
    assert!(rig.pool.signature_check(&rescue(0), &rig.view).is_none());
    (0..MAX_LIGHT_JOBS).for_each(|_| _ = rig.slice());
    assert!(rig.intake.poll_job().is_some(), "some were still queued");
}

#[test]
fn gossip_that_waits_for_its_one_thread_holds_back_nothing_that_is_carried() {
    let mut rig = Rig::new();
    rig.intake.set_gossip_threads(1);
    let peer = rig.open(Purpose::Gossip);
    (10..3_000).for_each(|coin| _ = rig.submit(peer, &[spend([coin]).fee_sat(900).build()], 0));
    (0..3 * MAX_LIGHT_JOBS).for_each(|_| _ = rig.slice());
    let stuck = Vec::from_iter(std::iter::from_fn(|| rig.intake.poll_job()));
    assert!(stuck.len() == 4 && stuck.iter().all(SignatureJob::is_gossip));

    let Origin::Gossip(link) = peer else { unreachable!() };
    // Gossip is verifying the first ten already.
    let coins = (10..20).chain(3_000..3_290);
    let payments = Vec::from_iter(coins.map(|coin| spend([coin]).fee_sat(900).build()));
    for payment in payments.chunks(1) {
        rig.submit(Origin::Carried(link, Cargo::Payment), payment, 0);
    }
    rig.submit(Origin::Carried(link, Cargo::Package), &rescue(0), 0);
    rig.settle();
    assert!(rig.holds(&payments) && rig.holds(&rescue(0)));
    assert_eq!(rig.pool.len(), 302);

    stuck.into_iter().for_each(|job| _ = rig.finish(job));
    rig.settle();
    assert_eq!(rig.pool.len(), 292 + 2_990);
}

#[test]
fn many_local_checks_fill_whole_jobs_for_every_thread() {
    let mut rig = Rig::new();
    rig.intake.set_threads(8);
    let mut jobs = Vec::new();
    for token in 0..500 {
        let txs = [spend([token as u32]).fee_sat(900).build()];
        rig.intake.verify(token, rig.pool.signature_check(&txs, &rig.view).unwrap());
        jobs.extend(rig.intake.poll_job());
    }
    let sizes = Vec::from_iter(jobs.iter().map(|job| job.signatures()));
    assert_eq!(sizes, [&[1; 2][..], &[32; 15]].concat());
    let mut tokens = Vec::new();
    while let Some(job) = jobs.pop().or_else(|| rig.intake.poll_job()) {
        assert!(job.is_urgent());
        tokens.extend(rig.finish(job));
    }
    tokens.sort_unstable();
    assert!(tokens.into_iter().eq(0..500));
}

#[test]
fn a_forgery_ends_its_link_and_spoils_nothing_for_the_real_package() {
    let mut rig = Rig::new();
    let (forger, honest) = (rig.open(Purpose::Gossip), rig.open(Purpose::Gossip));
    let [parent, real] = rescue(0);
    let forged = anchor_child(&parent, 1).fee_sat(15_000).bad_signature().build();
    assert_eq!(forged.txid(), real.txid());
    rig.submit(forger, &[parent.clone(), forged], 0);
    assert!(matches!(rig.settle()[..], [Verdict { outcome: Outcome::Invalid(_), .. }]));
    assert!(
        matches!(rig.actions()[..], [LinkAction::Close { link, .. }] if Some(link) == forger.link())
    );
    rig.submit(honest, &[parent, real], 0);
    rig.settle();
    assert_eq!(rig.pool.len(), 2);
}

#[test]
fn a_claim_orders_only_its_senders_own_packages() {
    let mut rig = Rig::new();
    let (boaster, wallet) = (rig.open(Purpose::Courier), rig.open(Purpose::Courier));
    let payment = |coin| [spend([coin]).fee_sat(1_000).build()];
    (10..3_000).for_each(|coin| _ = rig.submit(boaster, &payment(coin), u32::MAX));
    (3_000..4_000).for_each(|coin| _ = rig.submit(wallet, &payment(coin), 0));
    let best = rig.submit(wallet, &rescue(0), 1);
    assert!(rig.settle().iter().position(|verdict| verdict.token == Some(best)).unwrap() < 8);
}

#[test]
fn a_flood_pushes_out_only_itself() {
    let mut rig = Rig::new();
    let wallet = rig.open(Purpose::Courier);
    rig.submit(wallet, &rescue(0), 0);
    let junk = [spend([9]).fee_sat(0).pad(90_000).build()];
    for _ in 0..20 {
        let flooder = rig.open(Purpose::Courier);
        (0..50).for_each(|_| _ = rig.submit(flooder, &junk, u32::MAX));
    }
    rig.intake.assert_invariants();
    let dropped = rig.intake.take_verdicts();
    assert!(dropped.len() > 600 && dropped.iter().all(|verdict| verdict.origin != wallet));
}

#[test]
fn couriers_together_waste_a_bounded_share_and_a_forwarder_is_never_paused() {
    let mut rig = Rig::new();
    let junk = [spend(0..400).fee_sat(0).build()];
    let forwarder = rig.open(Purpose::Gossip);
    (0..60).for_each(|_| _ = rig.submit(forwarder, &junk, 0));
    rig.settle();
    assert!(rig.actions().is_empty());

    let (before, start) = (rig.intake.stats().wasted_ops, rig.now);
    for _ in 0..40 {
        let courier = rig.open(Purpose::Courier);
        (0..10).for_each(|_| _ = rig.submit(courier, &junk, 0));
    }
    rig.settle();
    let wasted = Duration::from_nanos((rig.intake.stats().wasted_ops - before) * NANOS_PER_OP);
    assert!(wasted < (rig.now - start) / 3, "{wasted:?} in {:?}", rig.now - start);
}

#[test]
fn an_orphan_gets_in_when_its_parent_comes_or_its_conflict_goes() {
    let mut rig = Rig::new();
    let peer = rig.open(Purpose::Gossip);
    let parent = spend([0]).fee_sat(1_000).build();
    let (orphan, loser) = (child(&parent, 1_000), spend([1]).fee_sat(1_000).build());
    rig.plant(&[spend([1, 2]).fee_sat(9_000).build()]);
    rig.submit(peer, std::slice::from_ref(&orphan), 0);
    rig.submit(peer, std::slice::from_ref(&loser), 0);
    let lacks = |verdict: &Verdict| match verdict.outcome {
        Outcome::Refused { lacks, .. } => lacks,
        _ => panic!("{verdict:?}"),
    };
    assert_eq!(rig.settle().iter().map(lacks).collect::<Vec<_>>(), [Some(Scope::Ancestors), None]);
    rig.plant(&[parent]);
    rig.plant(&[spend([2]).fee_sat(10_000).build()]);
    assert!(rig.holds(&[orphan, loser]));
    assert_eq!(rig.intake.orphan_bytes(), 0);
}

#[test]
fn a_bump_loop_does_not_retry_its_losers_for_ever() {
    let mut rig = Rig::new();
    let peer = rig.open(Purpose::Gossip);
    let mut retries = 0;
    for bump in 0..50 {
        rig.submit(peer, &[spend([0]).fee_sat(9_000 + 1_000 * bump).build()], 0);
        retries += rig.settle().iter().filter(|verdict| verdict.token.is_none()).count();
        if bump == 0 {
            rig.submit(peer, &[spend([0]).fee_sat(1_000).build()], 0);
            rig.settle();
        }
    }
    assert_eq!((retries, rig.intake.orphan_bytes()), (8, 0));
}

#[test]
fn a_pinned_child_does_not_keep_its_parents_out() {
    let mut rig = Rig::new();
    let peer = rig.open(Purpose::Gossip);
    rig.plant(&[spend([5]).fee_sat(900_000).build()]);
    let payment = spend([0]).fee_sat(2_000).anchor().build();
    let rider = TxBuilder::new([Utxo::anchor_of(&payment), Utxo::genesis(5)]).fee_sat(50_000);
    rig.submit(peer, &[payment.clone(), rider.build()], 0);
    rig.settle();
    assert!(rig.holds(&[payment]));
}

#[test]
fn a_forks_unpaid_parent_joins_a_child_that_came_first() {
    let mut rig = Rig::new();
    let (peer, [parent, child]) = (rig.open(Purpose::Gossip), rescue(0));
    rig.submit(peer, &[child], 0);
    rig.settle();
    rig.submit(Origin::Fork, &[parent], 0);
    rig.settle();
    assert_eq!(rig.pool.len(), 2);
}

#[test]
fn a_package_that_touches_thousands_of_clusters_is_refused_before_they_are_copied() {
    let mut rig = Rig::new();
    let peer = rig.open(Purpose::Gossip);
    let pooled: Vec<Tx> = (0..1_000).map(|coin| spend([coin]).fee_sat(1_000).build()).collect();
    pooled.iter().for_each(|tx| _ = rig.submit(peer, std::slice::from_ref(tx), 0));
    rig.settle();
    let staged_ops = rig.pool.spent_ops();
    rig.submit(peer, &[spend(0..1_000).fee_sat(9_000_000).build()], 0);
    rig.submit(peer, &[TxBuilder::new(pooled.iter().map(|tx| Utxo::of(tx, 0))).build()], 0);
    assert!(rig.settle().iter().all(|verdict| matches!(verdict.outcome, Outcome::Refused { .. })));
    assert_eq!(rig.pool.spent_ops(), staged_ops);
}

#[test]
fn pooled_ancestors_do_not_make_a_rescue_heavy() {
    let mut rig = Rig::new();
    let parent = spend(0..100).fee_sat(20_000).build();
    rig.plant(std::slice::from_ref(&parent));
    let wallet = rig.open(Purpose::Courier);
    rig.submit(wallet, &[parent.clone(), child(&parent, 1_000)], 0);
    rig.slice();
    assert!(rig.intake.poll_job().unwrap().is_light());
}

#[test]
fn a_package_of_forged_twins_queues_again_for_each_check() {
    let mut rig = Rig::new();
    let parents = || (0..10).map(|coin| spend([coin]).fee_sat(2_000));
    parents().for_each(|parent| rig.plant(&[parent.witness_pad(100).build()]));
    let mut txs: Vec<Tx> = parents().map(|parent| parent.bad_signature().build()).collect();
    txs.push(TxBuilder::new(txs.iter().map(|tx| Utxo::of(tx, 0))).fee_sat(90_000).build());
    let (forger, before) = (rig.open(Purpose::Gossip), rig.intake.stats().wasted_ops);
    rig.submit(forger, &txs, 0);
    rig.settle();
    assert!(rig.holds(&txs), "it is judged with the pool's witnesses");
    assert!(rig.intake.stats().wasted_ops - before > 9 * SIGNATURE_OPS);
}

#[test]
fn children_wait_for_their_parents_signatures_and_are_never_orphans() {
    let mut rig = Rig::new();
    let (peer, mut tx) = (rig.open(Purpose::Gossip), spend([0]).fee_sat(1_000).build());
    for _ in 0..20 {
        rig.submit(peer, std::slice::from_ref(&tx), 0);
        tx = child(&tx, 1_000);
    }
    assert!(rig.settle().iter().all(|verdict| matches!(verdict.outcome, Outcome::Accepted(_))));
    assert_eq!(rig.pool.len(), 20);
}

#[test]
fn paused_couriers_cannot_keep_the_queue_full_against_a_large_rescue() {
    let mut rig = Rig::new();
    let junk = [spend([9]).fee_sat(0).pad(10_000).build()];
    for _ in 0..2_600 {
        let flooder = rig.open(Purpose::Courier);
        rig.intake.charge(flooder, 14_000, rig.now, &mut rig.outbox);
        rig.submit(flooder, &junk, 0);
    }
    let (wallet, large) = (rig.open(Purpose::Courier), spend([0]).fee_sat(90_000).pad(40_000));
    let large = [large.build()];
    rig.submit(wallet, &large, 0);
    rig.settle();
    assert!(rig.holds(&large));
}

#[test]
fn a_couriers_credit_follows_its_identity_and_is_never_in_two_places() {
    let mut rig = Rig::new();
    let is_paying =
        |rig: &Rig, link| rig.intake.meter.standing(link).unwrap().class.trust == Trust::Paying;
    let first = rig.open_as(99, Purpose::Courier);
    rig.submit(first, &rescue(0), 0);
    rig.settle();
    rig.submit(first, &rescue(2), 0);
    let (second, stranger) = (rig.open_as(99, Purpose::Courier), rig.open(Purpose::Courier));
    assert_eq!(
        [first, second, stranger].map(|origin| is_paying(&rig, origin)),
        [false, true, false]
    );
    rig.intake.assert_invariants();

    [first, second].iter().for_each(|origin| rig.intake.handle_peer_down(origin.link().unwrap()));
    let third = rig.open_as(99, Purpose::Courier);
    assert!(is_paying(&rig, third));
    rig.intake.charge(third, 1_000_000, rig.now, &mut rig.outbox);
    rig.intake.handle_peer_down(third.link().unwrap());
    let fourth = rig.open_as(99, Purpose::Courier);
    assert!(!is_paying(&rig, fourth));
}
