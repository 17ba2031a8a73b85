//! Ancestors that a reorganization takes out of the chain.

use super::*;
use crate::PackageState::{Confirmed, Conflicted, Unknown, Waiting};
use crate::{Ancestor, ImportOutcome, LadderSubmission, Query};

/// Large transactions, and after them one that spends them all and pays this many wallets.
fn payout(funds: u32, wallets: usize) -> Vec<Tx> {
    let fund = |at| spend(&[coin(100 + at)], 200_000).pad(90_000).build();
    let mut txs = Vec::from_iter((0..funds).map(fund));
    let coins = Vec::from_iter(txs.iter().map(|tx| Utxo::of(tx, 0)));
    txs.push(spend(&coins, 50_000).outputs(wallets).build());
    txs
}

/// Saves a payment out of each of the payout's coins, and then undoes the payout.
fn undo(rig: &mut Rig, family: &[Tx]) -> Vec<Tx> {
    rig.mine(&Vec::from_iter(family));
    let payout = family.last().unwrap();
    let payment = |at| spend(&[Utxo::of(payout, at)], 1_000).build();
    let payments = Vec::from_iter((0..payout.output_count() as u32).map(payment));
    payments.iter().for_each(|tx| _ = rig.submit(&[tx]).unwrap());
    rig.reorganize(1, &[vec![], vec![]]);
    rig.settle();
    payments
}

fn disk_bytes(rig: &Rig) -> usize {
    rig.disk.records().values().map(Vec::len).sum()
}

#[test]
fn large_undone_ancestors_are_kept_once_and_for_as_long_as_a_record_needs_them() {
    let (mut rig, family) = (Rig::new(Limits::default()), payout(100, 20));
    let payments = undo(&mut rig, &family);
    assert!(disk_bytes(&rig) < 12_000_000, "{} bytes", disk_bytes(&rig));
    assert!(rig.disk.records().values().all(|bytes| bytes.len() < 200_000));
    assert_eq!(rig.saved.stats().open_bytes, disk_bytes(&rig) as u64);

    // Nobody else has them, and they can only confirm in turns.
    rig.restart();
    rig.settle();
    assert_eq!(rig.state(&payments[0]), Some(Waiting));
    for txs in [&family[..100], &family[100..], &payments] {
        assert!(txs.iter().all(|tx| rig.pool.contains(&tx.txid())));
        rig.mine(&Vec::from_iter(txs));
    }
    assert_eq!(rig.state(&payments[0]), Some(Confirmed));
    (0..24).for_each(|_| rig.mine(&[]));
    assert!(rig.is_disk_empty());
}

#[test]
fn a_conflict_of_a_shared_ancestor_is_one_of_every_record_that_borrows_it() {
    let mut rig = Rig::new(Limits::default());
    let payments = undo(&mut rig, &payout(5, 3));
    rig.mine(&[&spend(&[coin(104)], 500).build()]);
    assert_eq!(rig.saved.stats().conflicted, 3);
    rig.restart();
    rig.settle();
    assert!(payments.iter().all(|tx| rig.state(tx) == Some(Conflicted)));
}

#[test]
fn a_reorganization_leaves_room_in_the_quota_for_a_new_package() {
    let mut rig = Rig::new(Limits::default());
    rig.settings.quota_bytes = 40 << 20;
    rig.restart();
    undo(&mut rig, &payout(1, 500));
    assert!(disk_bytes(&rig) < 30 << 20, "{} bytes", disk_bytes(&rig));
    let (parent, child) = rescue(10_000, 1);
    rig.submit(&[&parent, &child]).unwrap();
}

/// What a record is said to be, if the first of its parents lost to a conflict while the node had no chain.
fn state_after_losing_the_chain(parents: Vec<Tx>, confirmations: usize) -> Option<PackageState> {
    let mut rig = Rig::new(Limits::default());
    rig.mine(&Vec::from_iter(&parents));
    (1..confirmations).for_each(|_| rig.mine(&[]));
    let coins = Vec::from_iter(parents.iter().rev().map(|tx| Utxo::of(tx, 0)));
    let child = spend(&coins, 50_000).build();
    rig.submit(&[&child]).unwrap();
    rig.chain = MemoryView::new();
    rig.chain.connect(&[spend(&[coin(0)], 900).build()]);
    rig.restart();
    rig.state(&child)
}

#[test]
fn a_record_with_many_parents_is_conflicted_although_the_chain_was_lost() {
    let parents = Vec::from_iter((0..100).map(|at| spend(&[coin(at)], 500).build()));
    assert_eq!(state_after_losing_the_chain(parents, 1), Some(Conflicted));
}

#[test]
fn a_record_that_lacks_a_large_ancestor_is_unknown_until_that_confirms() {
    let funding = spend(&[coin(0)], 500).build();
    let commitment = spend(&[Utxo::of(&funding, 0), coin(1)], 50_000).pad(42_000).build();
    let claim = spend(&[Utxo::of(&commitment, 0)], 1_000).build();
    let mut first = Rig::new(Limits::default());
    first.mine(&[&funding, &commitment]);
    first.submit(&[&claim]).unwrap();
    for contested in [0, 1].map(coin) {
        let mut rig = restored_from(&first);
        assert_eq!(rig.saved.stats().waiting, 1);
        rig.mine(&[&spend(&[contested], 900).build()]);
        assert_eq!(rig.list(Query::default(), 1)[0].state, Some(Unknown));
        let status = rig.with(|saved, cx| saved.status(claim.txid(), cx)).unwrap().unwrap().status;
        assert_eq!((status.state, status.missing), (Unknown, Some(commitment.txid())));
        rig.reorganize(1, &[vec![funding.clone()], vec![commitment.clone()]]);
        rig.settle();
        assert!(rig.pool.contains(&claim.txid()));
        assert!(rig.story().ends_with(&["unknown", "restored"]));
    }
}

#[test]
fn large_confirmed_ancestors_leave_a_record_small_enough_to_be_imported() {
    let inputs = |at: u32| Vec::from_iter((0..454).map(|number| coin(1_000 * at + number)));
    let mut parents = Vec::from_iter((1..4).map(|at| spend(&inputs(at), 90_000).build()));
    parents.push(spend(&[coin(0)], 500).build());
    let mut rig = Rig::new(Limits::default());
    rig.mine(&Vec::from_iter(&parents));
    let child = spend(&Vec::from_iter(parents.iter().map(|tx| Utxo::of(tx, 0))), 9_000).build();
    rig.submit(&[&child]).unwrap();
    let mut rig = restored_from(&rig);
    rig.mine(&[&spend(&[coin(0)], 900).build()]);
    assert_eq!(rig.state(&child), Some(Conflicted));
}

#[test]
fn a_record_with_a_deep_parent_is_unknown_once_the_chain_was_lost() {
    let state = |depth| state_after_losing_the_chain(vec![spend(&[coin(0)], 500).build()], depth);
    assert_eq!([6, 7].map(state), [Some(Conflicted), Some(Unknown)]);
}

#[test]
fn a_record_is_offered_as_soon_as_its_missing_ancestor_is_pooled() {
    let parent = spend(&[coin(0)], 500).build();
    let child = spend(&[Utxo::of(&parent, 0)], 1_000).build();
    let mut first = Rig::new(Limits::default());
    first.mine(&[&parent]);
    (0..6).for_each(|_| first.mine(&[]));
    first.submit(&[&child]).unwrap();
    let mut rig = restored_from(&first);
    assert_eq!(rig.state(&child), Some(Unknown));
    assert!(rig.relay(&[&parent]));
    rig.settle();
    assert!(rig.pool.contains(&child.txid()));

    // It has kept the parent, and so it can tell from now on.
    assert!(rig.relay(&[&spend(&[coin(0), coin(1)], 90_000).build()]));
    rig.settle();
    assert_eq!(rig.state(&child), Some(Waiting));
}

#[test]
fn a_ladder_is_unknown_only_if_every_open_rung_lacks_an_ancestor() {
    let funding = spend(&[coin(1)], 500).build();
    let parent = spend(&[coin(0)], 200).build();
    let cheap = spend(&[Utxo::of(&parent, 0), coin(2)], 2_000).build();
    let dear = spend(&[Utxo::of(&parent, 0), Utxo::of(&funding, 0)], 9_000).build();
    let mut first = Rig::new(Limits::default());
    first.mine(&[&funding]);
    (0..6).for_each(|_| first.mine(&[]));
    let (parents, children) = (vec![parent.clone()], vec![cheap, dear]);
    first.call(Request::Ladder(LadderSubmission {
        parents,
        children,
        deadline_height: 1_000,
        rung_is_goal: false,
    }));
    first.settle();
    let mut rig = restored_from(&first);
    assert!(rig.relay(&[&spend(&[coin(2), coin(3)], 90_000).build()]));
    assert_eq!(rig.state(&parent), Some(Waiting));
    rig.mine(&[&spend(&[coin(2)], 900).build()]);
    assert_eq!(rig.state(&parent), Some(Unknown));
}

#[test]
fn a_newer_copy_of_a_record_does_not_take_away_its_undone_ancestors() {
    let parent = spend(&[coin(0)], 50_000).pad(42_000).build();
    let child = spend(&[Utxo::of(&parent, 0)], 1_000).build();
    let [mut here, mut behind] = [(); 2].map(|()| Rig::new(Limits::default()));
    [&mut here, &mut behind].into_iter().for_each(|rig| rig.mine(&[&parent]));
    here.submit(&[&child]).unwrap();
    behind.import(&here.exports()[0]);
    behind.submit(&[&child]).unwrap();

    here.reorganize(1, &[vec![], vec![]]);
    here.settle();
    assert!(here.relay(&[&spend(&[coin(0)], 200_000).build()]));
    assert_eq!(here.import(&behind.exports()[0]), ImportOutcome::Saved);
    here.restart();
    here.settle();
    assert!(here.pool.contains(&child.txid()));
}

/// A node that has seen none of the undone blocks, with the records of `rig`.
fn restored_from(rig: &Rig) -> Rig {
    let mut restored = Rig::new(Limits::default());
    for export in rig.exports() {
        assert_eq!(restored.import(&export), ImportOutcome::Saved);
    }
    restored.restart();
    restored.settle();
    restored
}

#[test]
fn shared_ancestors_move_with_their_records_and_are_kept_once_there_too() {
    let (mut rig, family) = (Rig::new(Limits::default()), payout(20, 10));
    undo(&mut rig, &family);
    // No record has had its look, and so none has borrowed yet.
    rig.restart();
    let restored = restored_from(&restored_from(&rig));
    assert!(family[..20].iter().all(|tx| restored.pool.contains(&tx.txid())));
    assert!(disk_bytes(&restored) < 2_000_000, "{} bytes", disk_bytes(&restored));
}

#[test]
fn a_borrowed_ancestor_is_not_taken_for_verified() {
    let mut rig = Rig::new(Limits::default());
    undo(&mut rig, &payout(2, 1));
    let records = &rig.saved.reconciler.records;
    let (slot, _) = records.catalog.range(0..1).next().unwrap();
    assert!(records.read(slot).unwrap().record.is_verified);
    assert!(!records.get(slot).unwrap().is_verified);
}

#[test]
fn ancestors_that_fit_in_no_record_move_ahead_of_it() {
    let (mut rig, family) = (Rig::new(Limits::default()), payout(100, 1));
    undo(&mut rig, &family);
    let export = rig.list(Query::default(), 1)[0].export().unwrap().unwrap();
    let mut restored = Rig::new(Limits::default());
    restored.submit(&[&spend(&[coin(0)], 1_000).build()]).unwrap();
    for (id, txid) in (100..).map(CallId).zip(&export.ancestors) {
        let bytes = rig.saved.export_ancestor(txid).unwrap().encode();
        let ancestor = Ancestor::decode(&bytes).unwrap().unwrap();
        restored.with(|saved, cx| saved.import_ancestor(id, ancestor, cx));
        assert!(!restored.replies.contains_key(&id), "it is not on the disk yet");
    }
    restored.mine(&[]);
    restored.import(&export.bytes);
    restored.restart();
    restored.settle();
    assert!(family[..100].iter().all(|tx| restored.pool.contains(&tx.txid())));
}

#[test]
fn a_second_restore_brings_the_ancestors_that_the_first_could_not() {
    let (mut rig, family) = (Rig::new(Limits::default()), payout(100, 1));
    undo(&mut rig, &family);
    let mut restored = restored_from(&rig);
    for (id, tx) in (100..).map(CallId).zip(family.iter().rev()) {
        restored.with(|saved, cx| saved.import_ancestor(id, Ancestor(tx.clone()), cx));
        restored.settle();
    }
    assert_eq!(restored.import(&rig.exports()[0]), ImportOutcome::Known);
    assert!(family[..100].iter().all(|tx| restored.pool.contains(&tx.txid())));
}

/// Saves a sweep of 600 confirmed deposits, and then puts `branch` in the place of their block.
fn undo_wide_family(rig: &mut Rig, branch: Vec<Tx>) -> (Vec<Tx>, Tx) {
    let deposits = Vec::from_iter((0..600).map(|at| spend(&[coin(at)], 500).build()));
    rig.mine(&Vec::from_iter(&deposits));
    let coins = Vec::from_iter(deposits.iter().map(|tx| Utxo::of(tx, 0)));
    let sweep = spend(&coins, 200_000).build();
    rig.submit(&[&sweep]).unwrap();
    rig.reorganize(1, &[branch, vec![]]);
    rig.settle();
    (deposits, sweep)
}

#[test]
fn a_record_with_no_room_for_a_conflicted_ancestor_is_unknown_until_that_confirms() {
    let mut rig = Rig::new(Limits::default());
    let (deposits, sweep) = undo_wide_family(&mut rig, vec![spend(&[coin(599)], 900).build()]);
    assert_eq!(rig.state(&sweep), Some(Unknown));
    rig.restart();
    rig.settle();
    assert_eq!(rig.state(&sweep), Some(Unknown));
    rig.reorganize(2, &[deposits, vec![], vec![]]);
    rig.settle();
    assert!(rig.pool.contains(&sweep.txid()));
    assert_eq!(rig.saved.reconciler.records.shared.bytes(), 0);
}

#[test]
fn such_a_record_names_the_last_ancestor_that_it_lacks_and_can_be_abandoned() {
    let mut rig = Rig::new(Limits::default());
    let (deposits, sweep) = undo_wide_family(&mut rig, vec![]);
    rig.restart();
    rig.mine(&Vec::from_iter(&deposits[..599]));
    rig.mine(&[&spend(&[coin(599)], 900).build()]);
    let status = rig.with(|saved, cx| saved.status(sweep.txid(), cx)).unwrap().unwrap().status;
    assert_eq!((status.state, status.missing), (Unknown, Some(deposits[599].txid())));
    rig.answer(Request::Abandon(sweep.txid()));
    assert_eq!((rig.state(&sweep), rig.saved.stats().open_bytes), (None, 0));
}

#[test]
fn a_tall_ladder_is_not_said_to_wait_for_a_distant_ancestor_that_has_lost() {
    let (mut rig, mut chain) = (Rig::new(Limits::default()), Vec::<Tx>::new());
    for at in 0..600 {
        let change = chain.last().map_or(coin(1), |tx| Utxo::of(tx, 0));
        let coins =
            Vec::from_iter((0..9).map(|number| coin(100 + 9 * at + number)).chain([change]));
        chain.push(spend(&coins, 2_000).build());
    }
    rig.mine(&Vec::from_iter(&chain));
    let parent = spend(&[Utxo::of(&chain[599], 0)], 500).build();
    let rung = |at: u64| spend(&[Utxo::of(&parent, 0), coin(2)], 2_000 * at).build();
    let (parents, children) = (vec![parent.clone()], Vec::from_iter((1..=64).map(rung)));
    rig.call(Request::Ladder(LadderSubmission {
        parents,
        children,
        deadline_height: 1_000,
        rung_is_goal: false,
    }));
    rig.settle();
    rig.reorganize(1, &[vec![spend(&[coin(1)], 900).build()], vec![]]);
    rig.settle();
    assert_eq!(rig.state(&parent), Some(Unknown));
}

#[test]
fn a_cheap_payment_does_not_wait_for_the_looks_at_an_undone_chain_of_change() {
    let (mut rig, mut chain) = (Rig::new(Limits::default()), Vec::<Tx>::new());
    for _ in 0..4 {
        for _ in 0..50 {
            let change = chain.last().map_or(coin(0), |tx| Utxo::of(tx, 0));
            chain.push(spend(&[change], 2_000).build());
            rig.submit(&[chain.last().unwrap()]).unwrap();
        }
        rig.mine(&Vec::from_iter(&chain[chain.len() - 50..]));
    }
    let cheap = spend(&[coin(1)], 500).build();
    rig.submit(&[&cheap]).unwrap();
    assert!(rig.relay(&[&spend(&[coin(1), coin(2)], 9_000).build()]));
    rig.reorganize(4, &vec![vec![]; 5]);
    rig.settle();

    // The block wakes every record of the chain, and ends the payment's rival.
    rig.reorganize(0, &[vec![chain[0].clone(), spend(&[coin(2)], 900).build()]]);
    while !rig.pool.contains(&cheap.txid()) {
        assert!(rig.timeout() <= rig.now);
        rig.with(Saved::handle_timeout);
    }
    assert!(rig.saved.reconciler.work_queue.has_due(), "it had the last look of all");
    rig.settle();
    assert!(rig.pool.contains(&chain[64].txid()));
}

/// Has `wallets` spend their change for three blocks, and a cheaper one for the last two.
/// Returns the chains, with the cheap one last.
fn confirm_chains(rig: &mut Rig, wallets: usize) -> Vec<Vec<Tx>> {
    let mut chains = vec![Vec::<Tx>::new(); wallets + 1];
    for payers in [wallets, wallets + 1, wallets + 1] {
        let mut block = Vec::new();
        for at in (0..50).flat_map(|_| 0..payers) {
            let change = chains[at].last().map_or(coin(100 + at as u32), |tx| Utxo::of(tx, 0));
            let tx = spend(&[change], if at == wallets { 500 } else { 2_000 }).build();
            rig.send(&[&tx]);
            rig.sync();
            chains[at].push(tx.clone());
            block.push(tx);
        }
        rig.mine(&Vec::from_iter(&block));
    }
    chains
}

fn undo_all(rig: &mut Rig) {
    let height = rig.chain.tip().height as usize;
    rig.reorganize(height, &vec![vec![]; height + 1]);
    rig.settle();
}

/// Connects a block, and returns how many turns it then takes until `tx` is pooled.
fn turns_until_pooled(rig: &mut Rig, block: Vec<Tx>, tx: &Tx) -> usize {
    assert!(!rig.pool.contains(&tx.txid()));
    rig.reorganize(0, &[block]);
    // Outside tests, a block is read far faster than its records are looked at.
    while rig.saved.reconciler.scanner.is_reading() {
        rig.with(|saved, cx| crate::schedule::read_blocks(&mut saved.reconciler, cx));
    }
    let is_pooled = |_: &usize| {
        rig.with(Saved::handle_timeout);
        rig.pool.contains(&tx.txid())
    };
    (1..10_000).find(is_pooled).expect("it comes back")
}

fn heads(chains: &[Vec<Tx>]) -> Vec<Tx> {
    chains.iter().flat_map(|chain| chain[..64].to_vec()).collect()
}

#[test]
fn a_young_cheap_chain_does_not_wait_for_the_looks_at_older_undone_chains() {
    let mut rig = Rig::new(Limits::default());
    let chains = confirm_chains(&mut rig, 3);
    undo_all(&mut rig);
    let turns = turns_until_pooled(&mut rig, heads(&chains), chains[3].last().unwrap());
    assert!(turns < 20, "{turns} turns");
}

#[test]
fn a_ladder_climbs_before_the_looks_at_the_better_records_that_a_block_confirms() {
    let mut rig = Rig::new(Limits::default());
    let payments = Vec::from_iter((100..1_100).map(|at| spend(&[coin(at)], 2_000).build()));
    payments.iter().for_each(|tx| _ = rig.send(&[tx]));
    let children = [400, 800, 1_200].map(|fee_sat| rescue(fee_sat, 1).1);
    rig.try_ladder(&children, 1_000).unwrap().verdict.unwrap();
    rig.run_for(Duration::from_secs(60));
    assert_eq!(turns_until_pooled(&mut rig, payments, &children[1]), 1);
}

#[test]
fn a_ladder_near_its_deadline_climbs_before_dearer_ones_that_are_far_from_theirs() {
    let mut rig = Rig::new(Limits::default());
    let mut submit = |at: u32, fees_sat: [u64; 2], deadline_height| {
        let parent = spend(&[coin(at)], 200).build();
        let children = fees_sat.map(|fee_sat| spend(&[Utxo::of(&parent, 0)], fee_sat).build());
        let ladder = crate::LadderSubmission {
            parents: vec![parent],
            children: children.to_vec(),
            deadline_height,
            rung_is_goal: false,
        };
        rig.answer(Request::Ladder(ladder));
        children[1].clone()
    };
    (100..104).for_each(|at| _ = submit(at, [5_000, 50_000], 1_000));
    let top = submit(1, [400, 800], 3);
    rig.run_for(Duration::from_secs(60));
    rig.events.clear();
    rig.mine(&[]);
    let mut climbs =
        rig.events.iter().filter(|event| matches!(event.kind, crate::EventKind::Climbed { .. }));
    assert!(climbs.next().unwrap().txids.contains(&top.txid()));
    assert_eq!(climbs.count(), 4);
}

/// The turns that a cheap sweep waits for when a block confirms its undone deposits. It is saved before
/// some undone chains, or after them.
fn turns_of_a_sweep(is_young: bool) -> usize {
    let mut rig = Rig::new(Limits::default());
    let deposits = Vec::from_iter((1_000..1_200).map(|at| spend(&[coin(at)], 500).build()));
    rig.mine(&Vec::from_iter(&deposits));
    let sweep = spend(&Vec::from_iter(deposits.iter().map(|tx| Utxo::of(tx, 0))), 30_000).build();
    (!is_young).then(|| rig.submit(&[&sweep]).unwrap());
    let chains = confirm_chains(&mut rig, 3);
    is_young.then(|| rig.submit(&[&sweep]).unwrap());
    undo_all(&mut rig);
    turns_until_pooled(&mut rig, [heads(&chains), deposits].concat(), &sweep)
}

#[test]
fn an_old_sweep_does_not_wait_for_the_looks_at_undone_chains() {
    let turns = turns_of_a_sweep(false);
    assert!(turns < 20, "{turns} turns");
}

#[test]
fn a_young_sweep_does_not_wait_for_the_looks_at_undone_chains() {
    let turns = turns_of_a_sweep(true);
    assert!(turns < 20, "{turns} turns");
}

#[test]
fn a_turn_has_one_look_at_a_large_undone_family_and_those_leave_time_for_other_work() {
    let mut rig = Rig::new(Limits::default());
    let mut family = Vec::from_iter((0..400).map(|at| spend(&[coin(at)], 500).build()));
    let coins = Vec::from_iter(family.iter().map(|tx| Utxo::of(tx, 0)));
    family.push(spend(&coins, 90_000).outputs(20).build());
    undo(&mut rig, &family);
    // Too much is in their way to be listed, so they are looked at again and again.
    let looks = |rig: &Rig| -> u32 {
        let entries = rig.saved.reconciler.records.catalog.range(0..20);
        entries.map(|(_, entry)| u32::from(entry.vain_wakings)).sum()
    };
    let before = looks(&rig);
    rig.run_for(Duration::from_secs(1));
    assert!((1..=21).contains(&(looks(&rig) - before)), "{} looks", looks(&rig) - before);

    let before = looks(&rig);
    rig.now += Duration::from_secs(5);
    rig.with(Saved::handle_timeout);
    assert_eq!(looks(&rig) - before, 1);
}

#[test]
fn a_confirmed_member_does_not_make_a_parcel_too_large_for_the_builders() {
    let mut rig = Rig::new(Limits::default());
    let parent = spend(&[coin(0)], 500).outputs(2).build();
    rig.mine(&[&parent]);
    let [left, right] = [0, 1].map(|vout| {
        let funds = Vec::from_iter((1..36).map(|at| spend(&[coin(100 * vout + at)], 500).build()));
        assert!(funds.iter().all(|tx| rig.relay(&[tx])));
        let coins = funds.iter().map(|tx| Utxo::of(tx, 0)).chain([Utxo::of(&parent, vout)]);
        spend(&Vec::from_iter(coins), 20_000).build()
    });
    rig.submit(&[&parent, &left, &right]).unwrap();
    let shown = rig.saved.reconciler.records.cache.best_pooled().next().unwrap();
    assert_eq!((shown.txs.len(), shown.joints.len()), (72, 0));
}
