//! What a wallet is told of rivals, rungs and receipts.

use super::hindrances::{relay, rungs};
use crate::EventKind;
use crate::PackageState::Waiting;
use crate::tests::*;

impl Rig {
    /// The rivals in the events so far.
    fn rivals_told(&mut self) -> Vec<Tx> {
        self.settle();
        self.events.iter().flat_map(|event| event.kind.rivals()).cloned().collect()
    }
}

#[test]
fn a_rival_that_follows_a_decoy_is_told() {
    let mut rig = relay();
    let claim = spend(&[coin(0)], 500).anchor().build();
    let on_anchor = |fee_coin, sat| spend(&[Utxo::anchor_of(&claim), coin(fee_coin)], sat).build();
    rig.submit(&[&claim, &on_anchor(1, 1_000)]).unwrap();
    let rivals = [
        on_anchor(3, 2_000),
        spend(&[coin(0), coin(2)], 9_000).build(),
        spend(&[coin(0), coin(4)], 19_000).build(),
    ];
    for rival in &rivals {
        assert!(rig.relay(&[rival]));
        rig.settle();
    }
    assert_eq!(rig.rivals_told(), rivals);
}

#[test]
fn each_rival_of_a_claim_of_two_coins_is_told_once_from_the_pool_or_from_a_block() {
    // The padded claim is too large to stay in memory beside a better record.
    for (is_mined, pad) in [(false, 0), (false, 3_000), (true, 0)] {
        let mut rig = relay();
        rig.submit(&[&spend(&[coin(5)], 90_000).build()]).unwrap();
        assert!(rig.relay(&[&spend(&[coin(5)], 99_000).build()]));
        rig.submit(&[&spend(&[coin(0), coin(1)], 5_000).pad(pad).build()]).unwrap();
        rig.events.clear();
        let rivals = [0, 1].map(|index| spend(&[coin(index)], 9_000).build());
        for rival in &rivals {
            if is_mined {
                rig.mine(&[rival])
            } else {
                assert!(rig.relay(&[rival]))
            }
            rig.settle();
        }
        assert_eq!(rig.rivals_told(), rivals, "{is_mined} {pad}");
    }
}

#[test]
fn a_rival_that_was_pooled_before_the_record_came_is_told_before_it_is_outbid() {
    let (mut home, mut rig) = (relay(), relay());
    let claim = rungs(spend(&[coin(0), coin(1)], 0), 1_000);
    home.save_ladder(&[], &claim, 500);
    let rival = spend(&[coin(0)], 3_000).build();
    assert!(rig.relay(&[&rival]));
    rig.import(&home.exports()[0]);
    assert_eq!(rig.rivals_told(), [rival]);
    assert_eq!(rig.story(), ["saved", "displaced", "climbed"]);
}

#[test]
fn receipts_for_a_parent_alone_are_not_those_of_its_record() {
    let (mut home, mut rig) = (relay(), relay());
    let parent = spend(&[coin(0)], 1_000).build();
    let child = spend(&[Utxo::of(&parent, 0)], 1_000);
    home.submit(&[&parent, &child.clone().build()]).unwrap();
    let mut import = crate::Import::decode(&home.exports()[0]).unwrap();
    import.body.record.members[1] = child.bad_signature().build();
    rig.answer(Request::Import(Box::new(import)));
    let local = rig.with(|saved, cx| saved.status(parent.txid(), cx)).unwrap().unwrap();
    assert_eq!((local.status.state, local.parcel), (Waiting, None));
}

#[test]
fn a_ladder_that_has_confirmed_already_is_told_of_with_that_rung() {
    let mut rig = relay();
    let ladder = rungs(spend(&[coin(0)], 0), 1_000);
    rig.mine(&[&ladder[1]]);
    rig.save_ladder(&[], &ladder, 500);
    assert_eq!(rig.story(), ["saved", "confirmed"]);
    assert_eq!(rig.events[1].kind, EventKind::Confirmed { height: 1 });
    assert!(rig.events.iter().all(|event| *event.txids == [ladder[1].txid()]));
}
