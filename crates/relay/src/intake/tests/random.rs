//! Random packages, links and jobs, in any order.

use std::collections::BTreeSet;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

#[test]
fn every_arrival_gets_one_verdict_and_nothing_forged_gets_in() {
    for seed in 0..20 {
        let (mut rig, mut rng) = (Rig::new(), ChaCha8Rng::seed_from_u64(seed));
        let (mut origins, mut jobs, mut verdicts) = (vec![Origin::Fork], Vec::new(), Vec::new());
        let (mut made, mut forged) = (Vec::new(), BTreeSet::new());
        for _ in 0..1_000 {
            match rng.random_range(0..40) {
                0 | 1 => origins.push(rig.open(Purpose::Gossip)),
                2 => origins.push(rig.open(Purpose::Courier)),
                3 => {
                    origins.choose(&mut rng).and_then(|origin| origin.link()).into_iter().for_each(
                        |link| {
                            rig.intake.handle_peer_down(link);
                        },
                    )
                }
                4 => rig.intake.handle_tip_change(),
                5..12 if !jobs.is_empty() => {
                    rig.finish(jobs.swap_remove(rng.random_range(0..jobs.len())));
                }
                5..20 => {
                    rig.now += Duration::from_micros(1 << rng.random_range(0..21));
                    verdicts.extend(rig.slice());
                }
                _ => {
                    let txs = package(&mut made, &mut forged, &mut rng);
                    let recent = &origins[origins.len().saturating_sub(8)..];
                    let origin = *[recent, &origins[..1]].concat().choose(&mut rng).unwrap();
                    rig.submit(origin, &txs, rng.random_range(0..3));
                }
            }
            jobs.extend(std::iter::from_fn(|| rig.intake.poll_job()));
            assert!(jobs.len() <= MAX_LIGHT_JOBS + 1, "seed {seed}");
            rig.intake.assert_invariants();
        }
        jobs.into_iter().for_each(|job| _ = rig.finish(job));
        verdicts.extend(rig.settle());
        let mut tokens: Vec<u64> = verdicts.iter().filter_map(|verdict| verdict.token).collect();
        tokens.sort_unstable();
        assert_eq!(tokens, Vec::from_iter(1..=rig.tokens), "seed {seed}");
        assert!(rig.pool.len() > 10 && rig.intake.queued_bytes() == 0, "seed {seed}");
        assert!(rig.pool.entries().all(|entry| !forged.contains(&entry.tx.wtxid())), "seed {seed}");
    }
}

/// A chain of one to three transactions, which may start from one that was made before.
fn package(
    made: &mut Vec<Tx>,
    forged: &mut BTreeSet<ferro_chain::Wtxid>,
    rng: &mut ChaCha8Rng,
) -> Vec<Tx> {
    let mut parent = made.choose(rng).filter(|_| rng.random_bool(0.5)).cloned();
    let mut txs = Vec::from_iter(parent.clone().filter(|_| rng.random_bool(0.5)));
    for _ in 0..rng.random_range(1..=3) {
        let first = rng.random_range(0..1_000);
        let coins = (first..first + if rng.random_bool(0.05) { 40 } else { 1 }).map(Utxo::genesis);
        let builder = TxBuilder::new(coins.chain(parent.iter().map(|parent| Utxo::of(parent, 0))));
        let builder = builder.fee_sat(rng.random_range(0..4) * 10_000);
        let is_forged = rng.random_bool(0.02);
        let tx = if is_forged { builder.bad_signature() } else { builder }.build();
        forged.extend(is_forged.then(|| tx.wtxid()));
        made.push(tx.clone());
        txs.push(tx.clone());
        parent = Some(tx);
    }
    txs
}
