//! The first start after a salvage, which may have lost any record state and any deletion.

use std::sync::atomic::{AtomicUsize, Ordering};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::copies::{package, rig};
use super::*;
use crate::disk::format::Body;
use crate::{Incomplete, LadderSubmission, Loss, SALVAGE_MARK, SavedReader};

fn ladder() -> Request {
    let children = [1_000, 20_000, 900_000].map(|fee_sat| rescue(fee_sat, 1).1).into();
    Request::Ladder(LadderSubmission {
        parents: vec![rescue(0, 1).0],
        children,
        deadline_height: 100,
        rung_is_goal: false,
    })
}

/// Makes the calls. Then every record that was deleted is back, and every record state is lost.
fn check_salvage(calls: impl IntoIterator<Item = Request>, what: &str) {
    let (mut rig, mut ever) = (rig(), BTreeMap::new());
    for call in calls {
        rig.call(call);
        rig.settle();
        ever.extend(rig.disk.records());
    }
    let view = |rig: &mut Rig| {
        let live = [1_000, 3_000, 5_000, 7_000].map(|fee_sat| rig.state(&rescue(fee_sat, 1).1));
        (live.map(|state| state.is_some()), rig.summary())
    };
    let before = view(&mut rig);
    // A copy that was repeated twice is named by no record that is left.
    let is_lost = |key: &u64, bytes: &[u8]| {
        let repeats =
            |body: Body| !body.replaces.is_empty() && !rig.disk.records().contains_key(key);
        key % 2 == 1 || Body::decode(bytes).is_ok_and(repeats)
    };
    ever.retain(|key, bytes| !is_lost(key, bytes));
    rig.disk = Arc::new(ever.into_iter().chain([SALVAGE_MARK]).collect());
    // The first start is cut short before it writes.
    for is_settled in [false, true, true] {
        rig.restart();
        if is_settled {
            rig.settle();
        }
        assert_eq!(view(&mut rig), before, "{what}");
    }
    assert!(!rig.disk.records().contains_key(&SALVAGE_MARK.0));
}

#[test]
fn a_ladder_stays_replaced_although_a_salvage_has_lost_its_note() {
    check_salvage([ladder(), package(5_000), package(5_000)], "replaced");
}

#[test]
fn a_ladder_stays_abandoned_although_a_salvage_has_brought_back_its_first_copy() {
    let abandon = Request::Abandon(rescue(1_000, 1).1.txid());
    check_salvage([ladder(), ladder(), ladder(), abandon], "abandoned");
}

#[test]
fn a_salvage_ends_no_more_and_no_less_than_the_calls_did() {
    for seed in 0..200 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let call = |_| match (rng.random_range(0..6), rng.random_range(0..4) * 2_000 + 1_000) {
            (0, _) => Request::Abandon(rescue(0, 1).0.txid()),
            (1, fee_sat) => Request::Abandon(rescue(fee_sat, 1).1.txid()),
            (2, _) => ladder(),
            (_, fee_sat) => package(fee_sat),
        };
        check_salvage((0..8).map(call), &format!("seed {seed}"));
    }
}

/// A disk that counts its reads.
#[derive(Debug)]
struct Counted(Arc<MemorySaved>, AtomicUsize);

impl SavedReader for Counted {
    fn incomplete(&self) -> Option<Incomplete> {
        None
    }

    fn get(&self, key: u64) -> Result<Option<Vec<u8>>, StorageError> {
        self.1.fetch_add(1, Ordering::Relaxed);
        self.0.get(key)
    }

    fn scan(&self, visit: &mut dyn FnMut(u64, &[u8])) -> Result<(), StorageError> {
        self.0.scan(visit)
    }

    fn frozen(&self) -> Arc<dyn SavedReader> {
        self.0.frozen()
    }

    fn spares(&self) -> Vec<(u64, Vec<u8>)> {
        self.0.spares()
    }

    fn ceiling(&self) -> Timestamp {
        Timestamp::default()
    }

    fn position(&self) -> u64 {
        self.0.position()
    }
}

#[test]
fn a_start_after_a_salvage_reads_each_record_only_a_few_times_however_many_share_a_coin() {
    const RECORDS: u32 = 100;
    let payout = spend(&[coin(0)], 10_000).outputs(RECORDS as usize).build();
    for is_payout in [false, true] {
        let mut rig = rig();
        is_payout.then(|| rig.mine(&[&payout]));
        for index in 0..RECORDS {
            let (parent, child) = match is_payout {
                true => (payout.clone(), spend(&[Utxo::of(&payout, index)], 1_000).build()),
                false => rescue(1_000 * u64::from(index + 1), index + 1),
            };
            rig.submit(&[&parent, &child]).unwrap();
        }
        let before = rig.summary();
        rig.disk = Arc::new(rig.disk.records().into_iter().chain([SALVAGE_MARK]).collect());
        let disk = Arc::new(Counted(rig.disk.clone(), AtomicUsize::new(0)));
        rig.saved = Saved::load(&rig.settings, disk.clone(), &rig.chain, 2).unwrap();
        let reads = disk.1.load(Ordering::Relaxed);
        assert!(reads < 10 * RECORDS as usize, "{reads} reads, is_payout: {is_payout}");
        assert_eq!(rig.summary(), before);
    }
}

#[test]
fn an_incomplete_store_s_old_ladder_climbs_only_for_its_deadline_until_the_mark_is_cleared() {
    use super::ladders::with_ladder;
    use crate::PackageState::{Pooled, Waiting};
    let [mut cleared, mut pressed] =
        [50, 4].map(|deadline| with_ladder(Limits::default(), deadline));
    for rig in [&mut cleared, &mut pressed] {
        rig.disk.set_loss(Some(Loss::Damaged));
        rig.restart();
        rig.settle();
        assert_eq!(rig.rung(), (0, Pooled));
        // The record of this bump may be what was lost.
        assert!(rig.relay(&[&rescue(10_000, 1).1]));
        rig.mine(&[]);
        assert_eq!(rig.rung(), (0, Waiting));
    }
    assert!(cleared.saved.mark_complete());
    cleared.settle();
    assert_eq!(cleared.rung(), (2, Pooled));
    pressed.mine(&[]);
    assert_eq!(pressed.rung().1, Pooled);
}

#[test]
fn a_ladder_that_was_saved_after_the_loss_climbs_as_usual_also_after_a_restart() {
    let mut rig = rig();
    rig.disk.set_loss(Some(Loss::Missing));
    rig.restart();
    rig.answer(ladder());
    rig.restart();
    assert!(rig.saved.incomplete().is_some());
    assert!(rig.relay(&[&rescue(0, 1).0, &rescue(10_000, 2).1]));
    rig.run_for(Duration::from_secs(1));
    assert!(rig.pool.contains(&rescue(20_000, 1).1.txid()));
}
