//! A refused parent waits for its owner's child, and changes nothing for anybody else.

use super::*;

const STRANGER: Submitter = Submitter::STRANGER;

impl Rig {
    fn send_as(&mut self, submitter: Submitter, tx: &Tx) -> Result<Accepted, Refusal> {
        let call = self.call_in(Sequence { submitter, ..Sequence::default() }, lone(tx));
        self.verdict(call)
    }

    fn tell_of_parent(&mut self, submitter: Submitter, tx: &Tx) {
        self.with(|saved, cx| saved.remember_parent(tx.clone(), submitter, cx));
    }
}

fn child_of(parent: &Tx, fee_sat: u64) -> Tx {
    spend(&[Utxo::of(parent, 0)], fee_sat).build()
}

#[test]
fn only_a_refusal_for_fee_is_remembered_and_only_for_ten_minutes() {
    let (free, invalid) = (spend(&[coin(0)], 0).build(), spend(&[coin(0)], 900).version(4).build());
    for (parent, later_s, is_paired) in
        [(&free, 600, true), (&free, 601, false), (&invalid, 0, false)]
    {
        let mut rig = Rig::new(Limits::default());
        assert_eq!(rig.send_as(STRANGER, parent).unwrap_err().reason.is_fee(), parent == &free);
        rig.now += Duration::from_secs(later_s / 2);
        // That does not renew its parent.
        rig.send_as(STRANGER, &child_of(parent, 0)).unwrap_err();
        rig.now += Duration::from_secs(later_s - later_s / 2);
        let verdict = rig.send_as(STRANGER, &child_of(parent, 5_000));
        assert_eq!(
            verdict.err().map(|it| it.reason),
            (!is_paired).then_some(Reason::MissingInputs)
        );
    }
}

#[test]
fn a_chain_of_refusals_comes_together_and_goes_by_courier() {
    let (mut rig, first) = (Rig::new(Limits::default()), spend(&[coin(0)], 0).build());
    let second = child_of(&first, 0);
    let third = child_of(&second, 5_000);
    for tx in [&first, &second] {
        assert!(rig.submit(&[tx]).unwrap_err().reason.is_fee());
    }
    rig.submit(&[&third]).unwrap();
    let txids = rig.status(third.txid()).unwrap().txids;
    assert_eq!(*txids, [first, second, third].map(|tx| tx.txid()));
    assert!(rig.saved.reconciler.records.catalog.range(0..1).all(|it| it.1.kind.is_by_courier()));
}

#[test]
fn an_owners_memory_is_bounded_and_the_newest_stays() {
    let mut rig = Rig::new(Limits::default());
    let large = |nth| spend(&[coin(nth)], 0).pad(90_000).build();
    let last = (8 << 20) / 90_000;
    (0..=last).for_each(|nth| _ = rig.send_as(Submitter::WALLET, &large(nth)).unwrap_err());
    let refusal = rig.submit(&[&child_of(&large(0), 200_000)]).unwrap_err();
    assert_eq!(refusal.reason, Reason::MissingInputs);
    rig.submit(&[&child_of(&large(last), 200_000)]).unwrap();
}

#[test]
fn nobody_can_publish_what_another_owner_was_refused() {
    let owners = [STRANGER, Submitter::WALLET, Submitter::of_account(1), Submitter::of_account(2)];
    for (owner, is_told) in owners.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut rig, (parent, child)) = (Rig::new(Limits::default()), rescue(10_000, 1));
        match is_told {
            true => rig.tell_of_parent(owner, &parent),
            false => assert!(rig.send_as(owner, &parent).unwrap_err().reason.is_fee()),
        }
        for other in owners.into_iter().filter(|it| *it != owner) {
            assert_eq!(rig.send_as(other, &child).unwrap_err().reason, Reason::MissingInputs);
        }
        rig.send_as(owner, &child).unwrap();
    }
}

#[test]
fn a_strangers_heavy_twin_leaves_the_child_of_a_pooled_or_saved_parent_alone() {
    let cheat = |fee_sat| spend(&[coin(0)], fee_sat).outputs(2);
    for (pad, is_before, is_pooled) in [
        (500_000, false, true),
        (500_000, true, true),
        (397_000, true, true),
        (397_000, true, false),
    ] {
        let mut rig = Rig::new(Limits::default()).into_relay(!is_pooled);
        let (parent, twin) = (cheat(1_000).build(), cheat(1_000).witness_pad(pad).build());
        is_before.then(|| rig.tell_of_parent(STRANGER, &twin));
        rig.submit(&[&parent]).unwrap();
        assert_eq!(rig.pool.contains(&parent.txid()), is_pooled);
        (!is_before).then(|| rig.tell_of_parent(STRANGER, &twin));
        let justice = spend(&[Utxo::of(&parent, 0)], 20_000).pad(3_000).build();
        rig.send_as(STRANGER, &justice).unwrap();
    }
}

#[test]
fn a_refused_child_proves_no_forgery_of_its_pooled_parent() {
    let funding = spend(&[coin(0)], 1_000).build();
    let close = || spend(&[Utxo::of(&funding, 0)], 0).outputs(2);
    let (valid, forged) = (close().witness_pad(100).build(), close().bad_signature().build());
    for is_before in [false, true] {
        let mut rig = Rig::new(Limits::default());
        is_before.then(|| rig.tell_of_parent(STRANGER, &forged));
        rig.mine(&[&funding]);
        assert!(rig.relay(&[&valid, &spend(&[Utxo::of(&valid, 1), coin(3)], 2_000).build()]));
        (!is_before).then(|| rig.tell_of_parent(STRANGER, &forged));
        assert!(rig.send_as(STRANGER, &child_of(&valid, 0)).unwrap_err().reason.is_fee());
        assert!(rig.relay(&[&spend(&[Utxo::of(&funding, 0), coin(3)], 9_000).build()]));
        assert!(rig.relay(&[&spend(&[coin(3)], 19_000).build()]));
        assert!(rig.send_as(STRANGER, &valid).unwrap_err().reason.is_fee());
        rig.send_as(STRANGER, &child_of(&valid, 5_000)).unwrap();
    }
}
