//! A relay whose pool is full of junk judges and shows its clients' packages as a pool with room does.
//!
//! Random wallets call the relay. Its builder has room, hears only from that relay, and is the judge.

use std::collections::BTreeSet;

use ferro_chain::Txid;
use ferro_pool::{Reason, Refusal};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const ROOMY: usize = 0;
const FULL: usize = 1;

struct Story {
    rig: Rig,
    rng: ChaCha8Rng,
    saved: Vec<Tx>,
}

fn refusal(rig: &mut Rig, host: usize, txs: &[Tx]) -> Option<Refusal> {
    let test = Call::Test { txs: txs.to_vec(), max_feerate: None };
    let Reply::Saved(reply) = rig.ask(host, test) else { panic!("it is ready") };
    reply.refusal().cloned()
}

fn shown(rig: &Rig, host: usize, txs: &[Tx]) -> BTreeSet<Txid> {
    let mut find = rig.node(host).unconfirmed_txs();
    let found = txs
        .iter()
        .filter(|tx| find(tx.txid()).unwrap().inspect(|found| assert_eq!(found, *tx)).is_some());
    found.map(Tx::txid).collect()
}

impl Story {
    /// One or two transactions, which spend a few contested coins and what the builder holds.
    fn package(&mut self) -> Vec<Tx> {
        let Self { rig, rng, saved } = self;
        let held = saved.iter().filter(|tx| rig.node(ROOMY).pool().contains(&tx.txid()));
        let outputs = held.flat_map(|tx| [0, 1].map(|vout| Utxo::of(tx, vout)));
        let coins = Vec::from_iter((0..5).map(Utxo::genesis).chain(outputs));
        let count = rng.random_range(1..3);
        let spent = Vec::from_iter(coins.choose_multiple(rng, count).cloned());
        let has_child = rng.random_bool(0.3);
        let mut build = |coins: Vec<Utxo>| {
            let fee_sat = (300 << rng.random_range(0..6)) + rng.random_range(0..300);
            TxBuilder::new(coins).outputs(rng.random_range(2..5)).fee_sat(fee_sat).build()
        };
        let parent = build(spent);
        let child = has_child.then(|| build(vec![Utxo::of(&parent, 0)]));
        [parent].into_iter().chain(child).collect()
    }

    fn step(&mut self) -> Result<(), String> {
        let txs = self.package();
        let quote = |refusal: Refusal| refusal.shortfall_sat;
        let refusals = [ROOMY, FULL].map(|host| refusal(&mut self.rig, host, &txs));
        let [roomy, full] = refusals.clone().map(|refusal| refusal.map(quote));
        if roomy != full {
            return Err(format!(
                "the verdicts differ: {:?}",
                refusals.map(|it| it.map(|it| (it.shortfall_sat, it.detail)))
            ));
        } else if full.is_some() {
            return Ok(());
        }
        submit_at(&mut self.rig, FULL, &Vec::from_iter(&txs), true);
        self.saved.extend(txs);
        run_ms(&mut self.rig, 8_000);
        let [roomy, full] = [ROOMY, FULL].map(|host| shown(&self.rig, host, &self.saved));
        let differing = [&roomy - &full, &full - &roomy];
        (roomy == full).then_some(()).ok_or(format!("hidden, and shown in vain: {differing:?}"))
    }
}

#[test]
fn a_full_relay_answers_as_a_pool_with_room() {
    let seeds = std::env::var("FULL_RELAY_SEEDS").map_or(20, |count| count.parse().unwrap());
    let failures = (0..seeds).filter_map(|seed| {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let mut story = Story { rig: quite_full_relay(), rng, saved: Vec::new() };
        (0..25).find_map(|step| Some(format!("seed {seed}, step {step}: {}", story.step().err()?)))
    });
    let failures = Vec::from_iter(failures);
    assert!(failures.is_empty(), "{} failed:\n{}", failures.len(), failures.join("\n"));
}

/// It has evicted some junk, so that nothing small slips in either.
fn quite_full_relay() -> Rig {
    let mut rig = full_relay(true);
    evict_junk(&mut rig, FULL);
    rig
}

fn evict_junk(rig: &mut Rig, relay: usize) {
    let junk = TxBuilder::new([Utxo::genesis(9_100)]).fee_sat(2_000_000).pad(3_800).build();
    rig.push_as_stranger(relay, &[vec![junk]]);
    run_ms(rig, 1_000);
}

#[test]
fn a_pin_that_the_builders_do_not_hold_keeps_no_claim_out() {
    let refusals = [false, true].map(|is_withdrawn| {
        let mut rig = quite_full_relay();
        let large = |coins: [u32; 2], fee_sat| {
            TxBuilder::new(coins.map(Utxo::genesis)).fee_sat(fee_sat).pad(20_000).build()
        };
        if !is_withdrawn {
            hand(&mut rig, 0..1, &[&payment(1, 2_200)]);
        }
        submit_at(&mut rig, FULL, &[&large([0, 1], 200_000)], true);
        if is_withdrawn {
            submit_at(&mut rig, FULL, &[&large([1, 2], 230_000)], true);
        }
        refusal(&mut rig, FULL, &[payment(0, 3_000)]).map(|refusal| refusal.reason)
    });
    assert_eq!(refusals, [None::<Reason>; 2]);
}

#[test]
fn a_child_that_a_sibling_pays_for_is_shown_with_all_its_parents() {
    let mut rig = quite_full_relay();
    let parent = TxBuilder::new([Utxo::genesis(0)]).fee_sat(0).outputs(2).pad(1_000).build();
    let (payer, other) =
        (TxBuilder::new([Utxo::of(&parent, 0)]).fee_sat(5_000).build(), payment(1, 300));
    let merger = TxBuilder::new([Utxo::of(&parent, 1), Utxo::of(&other, 0)]).fee_sat(400).build();
    submit_at(&mut rig, FULL, &[&parent, &payer], true);
    submit_at(&mut rig, FULL, &[&other, &merger], true);
    assert_eq!(shown(&rig, FULL, &[parent, payer, other, merger]).len(), 4);
}

#[test]
fn an_index_is_told_to_wait_until_the_records_of_an_undone_block_are_shown() {
    let (mut rig, txs) =
        (quite_full_relay(), Vec::from_iter((0..500).map(|it| payment(it, 1_000))));
    txs.iter().for_each(|tx| send_raw(&mut rig, FULL, tx));
    run_ms(&mut rig, 5_000);
    make_block(&mut rig, &Vec::from_iter(&txs));
    run_ms(&mut rig, 5_000);
    let block = rig.node(FULL).chain().hash_at(1).unwrap();
    rig.call(FULL, Call::Block(BlockCall::Invalidate(block)));
    let end = rig.now + Duration::from_secs(5);
    while rig.node(FULL).chain().tip().height > 0 || !rig.node(FULL).is_pool_log_settled() {
        rig.turn(end).expect("it settles");
    }
    assert_eq!(shown(&rig, FULL, &txs).len(), txs.len());
}

#[test]
fn the_builders_that_are_left_decide_which_rival_is_shown() {
    assert!(is_the_held_rival_shown(false));
}

#[test]
fn a_dead_builders_last_answer_does_not_decide_which_rival_is_shown() {
    assert!(is_the_held_rival_shown(true));
}

/// One of two builders dies, perhaps after it `has_answered` for a rival that the other then loses.
fn is_the_held_rival_shown(has_answered: bool) -> bool {
    let (mut rig, relay) = (full_relay_of(2, true), 2);
    evict_junk(&mut rig, relay);
    let first = TxBuilder::new([0, 2].map(Utxo::genesis)).fee_sat(1_000).build();
    let rival = TxBuilder::new([0, 1].map(Utxo::genesis)).fee_sat(3_000).build();
    submit_at(&mut rig, relay, &[&first], true);
    if has_answered {
        submit_at(&mut rig, relay, &[&rival], true);
    }
    rig.kill(1, 0);
    submit_at(&mut rig, relay, &[&rival], true);
    hand(&mut rig, 0..1, &[&payment(1, 5_000)]);
    run_ms(&mut rig, 8_000);
    assert!(rig.node(0).pool().contains(&first.txid()));
    shown(&rig, relay, &[first.clone(), rival]) == [first.txid()].into()
}

#[test]
fn a_payment_is_hidden_for_as_long_as_the_living_builders_hold_its_rival() {
    for is_one_dead in [false, true] {
        let (mut rig, relay) = (full_relay_of(2, true), 2);
        evict_junk(&mut rig, relay);
        let own = [payment(0, 1_000)];
        submit_at(&mut rig, relay, &[&own[0]], true);
        let living = if is_one_dead { 0..1 } else { 0..2 };
        if is_one_dead {
            rig.kill(1, 0);
        }
        let rival = TxBuilder::new([0, 1].map(Utxo::genesis)).fee_sat(3_000).build();
        for (tx, shown_count) in [(rival, 0), (payment(1, 5_000), 1)] {
            hand(&mut rig, living.clone(), &[&tx]);
            run_ms(&mut rig, 8_000);
            assert_eq!(shown(&rig, relay, &own).len(), shown_count, "{is_one_dead}");
        }
    }
}

#[test]
fn an_evicted_sibling_is_hidden_until_its_parent_confirms() {
    // The dearer one gets into the relay's own pool.
    for fee_sat in [3_000, 900_000] {
        let mut rig = quite_full_relay();
        let parent = TxBuilder::new([Utxo::genesis(0)]).version(3).outputs(2).fee_sat(500).build();
        let children = [(0, 1_000), (1, fee_sat)].map(|(vout, fee_sat)| {
            TxBuilder::new([Utxo::of(&parent, vout)]).version(3).fee_sat(fee_sat).build()
        });
        children.iter().for_each(|child| submit_at(&mut rig, FULL, &[&parent, child], true));
        run_ms(&mut rig, 2_000);
        assert_eq!(shown(&rig, FULL, &children), [children[1].txid()].into(), "{fee_sat}");
        make_block(&mut rig, &[&parent]);
        run_ms(&mut rig, 2_000);
        assert_eq!(shown(&rig, FULL, &children).len(), 2, "{fee_sat}");
    }
}
