use std::collections::HashSet;

use ferro_chain::{COIN_SAT, Coin, GENESIS_TXID, OutPoint, StandInVerifier, Verifier};

use super::*;

const RUN: Duration = Duration::from_secs(30);

/// Runs a workload against a node that accepts everything sound and confirms it every 10 s.
fn run(seed: u64, feedback: bool) -> Vec<Submission> {
    let profile = Profile::peak(3_000.0, RUN);
    let terrain = Terrain {
        entry_nodes: (8..48).collect(),
        block_vbytes: 30_000_000,
        block_interval: Some(Duration::from_secs(60)),
        pool_vbytes: 75_000_000,
    };
    let mut workload = Workload::new(&profile, &terrain, 0..profile.genesis_coins(), seed);
    let (mut sent, mut confirmed) = (Vec::<Submission>::new(), 0);
    while let Some(submission) = workload.next() {
        let sound = submission.footing.required_refusal().is_none();
        workload.handle_answer(submission.id, feedback && sound);
        if sent
            .get(confirmed)
            .is_some_and(|s| s.scheduled_us + 10_000_000 < submission.scheduled_us)
        {
            let block = sent[confirmed..].iter().flat_map(|submission| &submission.txs);
            block.for_each(|tx| workload.handle_confirmed(&tx.txid()));
            confirmed = sent.len();
        }
        sent.push(submission);
    }
    sent
}

fn txs(sent: &[Submission], rescues: bool) -> impl Iterator<Item = &Tx> {
    sent.iter().filter(move |s| s.class.is_rescue() == rescues).flat_map(|s| &s.txs)
}

#[test]
fn a_seed_replays_and_answers_never_move_the_schedule() {
    let (answered, ignored) = (run(1, true), run(1, false));
    assert!(answered == run(1, true));
    let schedule = |submission: &Submission| (submission.scheduled_us, submission.txs.len());
    assert!(answered.iter().map(schedule).eq(ignored.iter().map(schedule)));
}

#[test]
fn the_volume_is_what_the_market_assumes() {
    let sent = run(2, true);
    let count = txs(&sent, false).count() as f64;
    let expected = Profile::peak(3_000.0, RUN).mean_tx_per_s() * RUN.as_secs_f64();
    assert!((count / expected - 1.0).abs() < 0.02, "{count} against {expected}");

    let mean_vbytes = txs(&sent, false).map(|tx| f64::from(tx.vsize())).sum::<f64>() / count;
    assert!((0.9..1.0).contains(&(mean_vbytes / market::ORDINARY_TX_VBYTES)), "{mean_vbytes}");
    let rescues = txs(&sent, true).count() as f64 / 2.0;
    let mean_vbytes = txs(&sent, true).map(|tx| f64::from(tx.vsize())).sum::<f64>() / rescues;
    assert!((0.8..1.0).contains(&(mean_vbytes / market::RESCUE_VBYTES)), "{mean_vbytes}");
}

#[test]
fn only_bumps_conflict_and_three_parents_in_ten_are_under_the_floor() {
    let sent = run(3, true);
    let mut made: HashMap<Txid, (&Tx, bool)> = HashMap::new();
    let (mut spent, mut parents) = (HashSet::new(), HashMap::new());
    for submission in sent.iter().filter(|submission| !submission.class.is_rescue()) {
        let is_bump = matches!(submission.footing, Footing::Replaces(_));
        for tx in &submission.txs {
            let mut input_sat = 0;
            for outpoint in tx.outpoints() {
                assert_eq!(spent.insert(outpoint), !is_bump);
                if outpoint.txid == *GENESIS_TXID {
                    input_sat += COIN_SAT;
                    continue;
                }
                let (parent, under_floor) = made[&outpoint.txid];
                input_sat += parent.output(outpoint.vout).unwrap().value_sat;
                if submission.txs.contains(parent) || submission.footing == Footing::Unconfirmed {
                    parents.insert(outpoint.txid, under_floor);
                }
            }
            let fee_sat = input_sat - tx.outputs().map(|output| output.value_sat).sum::<u64>();
            made.insert(tx.txid(), (tx, fee_sat < u64::from(tx.vsize())));
        }
    }
    let share = parents.values().filter(|under| **under).count() as f64 / parents.len() as f64;
    assert!((share - 0.3).abs() < 0.01, "{share}");
    for footing in [Footing::Confirmed, Footing::Unconfirmed] {
        assert!(sent.iter().filter(|s| s.footing == footing).count() > sent.len() / 10);
    }
}

#[test]
fn most_scripts_are_paid_once_a_few_very_often_and_their_keys_spend_them() {
    let sent = run(4, true);
    let (mut coins, mut payments) = (HashMap::new(), HashMap::<Vec<u8>, usize>::new());
    for submission in sent.iter().filter(|submission| submission.footing != Footing::BadSignature) {
        for tx in &submission.txs {
            let spent = tx.outpoints().map(|spent| coins.get(&spent).cloned());
            let spent = Vec::from_iter(spent.map(|coin| coin.unwrap_or_else(Coin::genesis)));
            assert_eq!(StandInVerifier::default().verify(tx, &spent), Ok(()));
            for (vout, output) in (0..).zip(tx.outputs()) {
                coins.insert(OutPoint::new(tx.txid(), vout), Coin::new(output, 1, false));
                *payments.entry(output.script.to_vec()).or_default() += 1;
            }
        }
    }
    assert!(payments.len() * 4 > coins.len() * 3, "{} of {}", payments.len(), coins.len());
    assert!(payments[&regular_script(0)[..]] * 200 > coins.len());
}
