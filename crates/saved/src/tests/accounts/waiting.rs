//! What waits outside a full pool stays in delivery's hands, whatever others have waiting.

use std::collections::BTreeSet;

use ferro_delivery::Majority;

use super::*;
use crate::tests::outside::full_relay;
use crate::{Arming, Effect};

/// The parcels that delivery looks after, and the last transaction of each.
#[derive(Default)]
struct Courier(BTreeMap<ferro_wire::courier::ParcelId, Txid>);

impl Courier {
    /// Lets the first sendings end. The builders hold what is not `doomed`.
    fn carried_after(&mut self, rig: &mut Rig, doomed: &[Tx]) -> BTreeSet<Txid> {
        for _ in 0..30 {
            while let Some(effect) = rig.saved.poll_effect() {
                match effect {
                    Effect::Package { id, contents, .. } | Effect::Payment { id, contents, .. } => {
                        let last = contents.txs.last().unwrap();
                        let is_doomed = doomed.contains(last);
                        let majority =
                            if is_doomed { Majority::HoldsRival } else { Majority::Holds };
                        rig.saved.handle_majority((id, last.txid(), majority));
                        self.0.insert(id, last.txid());
                    }
                    Effect::Forget(id) => _ = self.0.remove(&id),
                    _ => {}
                }
            }
            rig.run_for(Duration::from_secs(1));
        }
        self.0.values().copied().collect()
    }
}

fn claim(fee_sat: u64) -> Tx {
    spend(&[coin(0)], fee_sat).build()
}

/// They pay far more than a claim, and fill the room for waiting records many times.
fn junk() -> Vec<Tx> {
    (10..40).map(|index| spend(&[coin(index)], 50_000).build()).collect()
}

#[test]
fn anothers_dearer_records_take_no_waiting_package_or_ladder_from_the_builders() {
    for (victim, way) in [0, ALICE].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        for request in [package(&[&claim(2_000)]), ladder([2_000, 4_000].map(claim).into())] {
            let mut rig = full_relay();
            rig.accept(victim, request);
            for (index, tx) in (10..).zip(junk()) {
                match way {
                    0 => _ = rig.submit_as_stranger(&[&tx]).unwrap(),
                    1 => rig.accept(MALLORY, package(&[&tx])),
                    _ => {
                        rig.accept(MALLORY, ladder(vec![tx, spend(&[coin(index)], 90_000).build()]))
                    }
                }
            }
            let carried = Courier::default().carried_after(&mut rig, &[]);
            assert!(carried.contains(&claim(2_000).txid()) && carried.len() < 15, "{carried:?}");
        }
    }
}

#[test]
fn its_owners_dearer_packages_take_no_climbing_ladder_from_the_builders() {
    let mut rig = full_relay();
    rig.accept(ALICE, ladder([2_000, 4_000].map(claim).into()));
    junk().iter().for_each(|tx| rig.accept(ALICE, package(&[tx])));
    assert!(Courier::default().carried_after(&mut rig, &[]).contains(&claim(2_000).txid()));
}

#[test]
fn a_strangers_doomed_pins_take_no_other_strangers_claim_from_the_builders() {
    let (mut rig, mut courier) = (full_relay(), Courier::default());
    rig.submit_as_stranger(&[&claim(2_000)]).unwrap();
    courier.carried_after(&mut rig, &[]);
    for pins in junk().chunks(10) {
        pins.iter().for_each(|tx| _ = rig.submit_as_stranger(&[tx]).unwrap());
        assert!(courier.carried_after(&mut rig, pins).contains(&claim(2_000).txid()));
    }
}

#[test]
fn forgeries_take_no_room_from_what_can_be_sent() {
    let (mut rig, mut courier) = (Rig { audit: None, ..full_relay() }, Courier::default());
    junk().iter().for_each(|tx| rig.accept(ALICE, package(&[tx])));
    let carried = courier.carried_after(&mut rig, &[]);
    let fuse = spend(&[coin(50)], 9_000).outputs(10).build();
    for vout in 0..10 {
        let txs = vec![spend(&[Utxo::of(&fuse, vout)], 900_000).bad_signature().build()];
        let arming = Arming { txs, ladder: None, funding: None, rung_is_goal: false };
        rig.arm_as(by(MALLORY), arming).unwrap();
    }
    rig.mine(&[&fuse]);
    rig.saved.handle_skimmed(&[fuse]);
    rig.settle();
    assert_eq!(rig.saved.stats().waiting, 40);
    assert_eq!(courier.carried_after(&mut rig, &[]), carried);
}
