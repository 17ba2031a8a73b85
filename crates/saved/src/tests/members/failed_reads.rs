//! A member never takes a parked record that it cannot read for absent.

use super::*;
use crate::{Arming, WatchChange};

impl Rig {
    /// Leaves the parked records on the disk alone, as a crowd of better ones would.
    fn uncache_parked(&mut self) {
        let records = &mut self.saved.reconciler.records;
        for serial in Vec::from_iter(records.catalog.parked_below(None)) {
            records.cache.release(records.catalog.rank(records.catalog.slot_of(serial).unwrap()));
        }
    }
}

#[test]
fn a_ladder_does_not_outbid_a_parked_bump_that_cannot_be_read() {
    let mut rig = Rig::leader();
    let (parents, children) = (Vec::new(), Vec::from([1_000, 90_000].map(payment)));
    rig.answer(Request::Ladder(LadderSubmission {
        parents,
        children,
        deadline_height: 50,
        rung_is_goal: false,
    }));
    rig.route(lone(&payment(9_000)), 1, true);
    rig.settle();
    rig.log().notes.clear();
    rig.uncache_parked();
    rig.disk.fail_reads(u64::MAX);
    (0..3).for_each(|_| rig.commit());
    assert!(rig.pool.contains(&payment(9_000).txid()));
}

#[test]
fn a_firing_that_cannot_be_read_at_first_still_ends_with_its_row() {
    let (mut leader, mut member, cheat) = (Rig::leader(), Rig::leader(), payment(500));
    let (justice, funding) = (spend(&[Utxo::of(&cheat, 0)], 900).build(), coin(0).outpoint);
    let arming = Arming {
        txs: vec![justice.clone()],
        ladder: None,
        funding: Some(funding),
        rung_is_goal: false,
    };
    let arming = WatchChange::arm(arming.vet(&leader.pool, &leader.chain).unwrap().unwrap());
    for change in [arming.clone(), arming, WatchChange::disarm_channel(funding)] {
        leader.saved.handle_watch(CallId(0), change, None);
        leader.reply(CallId(0));
    }
    let entries = leader.log().entries.clone();
    let apply = |member: &mut Rig, index: usize| {
        member.with(|saved, cx| saved.apply(index as u64, &entries[index - 1], cx)).is_ok()
    };
    member.now = leader.now;
    member.lead(false);
    assert!(apply(&mut member, 1));
    member.relay(&[&cheat]);
    member.settle();
    assert_eq!(member.state(&justice), Some(Pooled));
    // The repeated row has yet to be written, so only the firing is read from the disk.
    assert!(apply(&mut member, 2));
    member.uncache_parked();
    member.disk.fail_reads(1);
    assert!(apply(&mut member, 3) || apply(&mut member, 3));
    assert_eq!(member.saved.stats().parked, 0);
}
