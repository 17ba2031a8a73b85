//! Strangers are many people, and one's call must not make another's record worse.

mod witnesses;

use super::*;
use crate::PackageState::{Pooled, Waiting};
use crate::{BatchId, Effect, Submitter};

#[test]
fn naming_a_parent_hides_no_added_coin() {
    for is_confirmed in [true, false] {
        let mut rig = Rig::new(Limits::default());
        let commitment = spend(&[coin(0)], 500).outputs(2).build();
        let [htlc, partners_own] = [0, 1].map(|vout| Utxo::of(&commitment, vout));
        if is_confirmed {
            rig.mine(&[&commitment])
        } else {
            assert!(rig.relay(&[&commitment]))
        }
        let claim = spend(&[Utxo::of(&commitment, 0)], 2_000).build();
        rig.submit_as_stranger(&[&claim]).unwrap();
        rig.submit_as_stranger(&[&commitment, &spend(&[htlc, partners_own], 5_000).build()])
            .unwrap();
        assert_eq!(rig.state(&claim), Some(Waiting));

        let cycler = spend(&[Utxo::of(&commitment, 1)], 9_000).build();
        assert!(rig.relay(&[&cycler]));
        rig.settle();
        assert_eq!(rig.state(&claim), Some(Pooled));
    }
}

/// A payout, and a spend of each of its outputs.
fn payout() -> (Tx, Vec<Tx>) {
    let payout = spend(&[coin(0)], 9_000).outputs(20).pad(2_000).build();
    let spends = (0..20).map(|vout| spend(&[Utxo::of(&payout, vout)], 200).build()).collect();
    (payout, spends)
}

impl Rig {
    fn with_stranger_quota(mut self, bytes: u64) -> Self {
        self.settings.stranger_quota_bytes = bytes;
        self.restart();
        self
    }

    /// Returns whether it was acknowledged.
    fn broadcast(&mut self, txs: &[&Tx]) -> bool {
        let call = self.call_as_stranger(txs, None);
        matches!(self.reply(call), Reply::Judged(Ok(_)))
    }

    pub(super) fn call_as_stranger(&mut self, txs: &[&Tx], batch: Option<BatchId>) -> CallId {
        let txs = txs.iter().copied().cloned().collect();
        let request = Request::Submit(Submission { txs, max_feerate: None, by_courier: true });
        self.call_in(
            Sequence { submitter: Submitter::STRANGER, batch, ..Sequence::default() },
            request,
        )
    }
}

#[test]
fn a_strangers_call_with_nothing_new_saves_nothing() {
    let (mut rig, (payout, spends)) = (Rig::new(Limits::default()), payout());
    spends.iter().for_each(|tx| assert!(rig.broadcast(&[&payout, tx])));
    let bytes = rig.saved.stats().bytes;
    for block in [vec![], vec![&payout], spends.iter().collect()] {
        rig.mine(&block);
        spends.windows(2).for_each(|pair| assert!(rig.broadcast(&[&payout, &pair[0], &pair[1]])));
        assert_eq!(rig.saved.stats().bytes, bytes);
    }
}

#[test]
fn a_rescue_does_not_rest_on_a_record_that_has_anothers_child() {
    let (mut rig, (payout, spends)) = (Rig::new(Limits::default()), payout());
    assert!(rig.broadcast(&[&payout, &spends[0], &spends[1]]));
    assert!(rig.broadcast(&[&payout, &spends[0]]));
    assert_eq!(rig.saved.stats().pooled, 2);
}

#[test]
fn bytes_that_no_fee_pays_for_shut_out_no_broadcast() {
    let mut rig = Rig::new(Limits::default()).with_stranger_quota(20_000);
    for index in 10..200 {
        let anothers = spend(&[coin(index)], 500).build();
        assert!(rig.relay(&[&anothers]));
        rig.broadcast(&[&anothers]);
    }
    assert!(rig.broadcast(&[&spend(&[coin(1)], 500).build()]));
}

#[test]
fn strangers_settled_records_shut_out_no_broadcast_and_all_reopen() {
    for rig in [Rig::new(Limits::default()), Rig::leader()] {
        let mut rig = rig.with_stranger_quota(20_000);
        let large = |index| spend(&[coin(index)], 20_000).witness_pad(15_000).build();
        for index in 1..20 {
            assert!(rig.broadcast(&[&large(index)]));
            let conflict = spend(&[coin(index)], 0).build();
            rig.reorganize(0, &[vec![if index % 2 == 0 { large(index) } else { conflict }]]);
            if rig.log.is_some() { rig.commit() } else { rig.settle() }
        }
        let pooled = spend(&[coin(0)], 5_000).build();
        assert!(rig.relay(&[&pooled]) && rig.broadcast(&[&pooled]));
        rig.reorganize(19, &vec![Vec::new(); 20]);
        rig.settle();
        (1..20).for_each(|index| assert_eq!(rig.state(&large(index)), Some(Pooled)));
        assert_eq!(rig.saved.stats().open_bytes, 0, "none of it is the wallets'");
    }
}

#[test]
fn blocks_do_not_multiply_the_bytes_that_no_fee_pays_for() {
    let mut rig = Rig::new(Limits::default());
    rig.settings.keep_blocks = 30;
    let mut rig = rig.with_stranger_quota(20_000);
    let copy_anothers = |rig: &mut Rig, index| {
        let anothers = spend(&[coin(index)], 5_000).witness_pad(9_000).build();
        assert!(rig.relay(&[&anothers]));
        let is_saved = rig.broadcast(&[&anothers]);
        rig.mine(&[&anothers]);
        is_saved
    };
    (1..20).for_each(|index| _ = copy_anothers(&mut rig, index));
    assert!(rig.saved.stats().bytes <= 20_000);
    assert!(rig.broadcast(&[&spend(&[coin(0)], 500).build()]));
    (0..30).for_each(|_| rig.mine(&[]));
    assert!(copy_anothers(&mut rig, 20));
}

#[test]
fn cheap_bumps_do_not_multiply_a_large_parent() {
    let mut rig = Rig::new(Limits::default()).with_stranger_quota(40_000);
    let parent = spend(&[coin(0)], 5_000).witness_pad(15_000).build();
    let bump = |fee_sat| spend(&[Utxo::of(&parent, 0)], fee_sat).build();
    (1..30).for_each(|nth| _ = rig.broadcast(&[&parent, &bump(200 * nth)]));
    assert!(rig.saved.stats().bytes <= 120_000);
    assert!(rig.broadcast(&[&parent, &bump(20_000)]));
}

#[test]
fn a_call_reads_no_record_that_only_shares_its_parent() {
    let (mut rig, (payout, spends)) = (Rig::new(Limits::default()), payout());
    spends.iter().for_each(|tx| _ = rig.submit(&[&payout, tx]).unwrap());
    rig.mine(&Vec::from_iter([&payout].into_iter().chain(&spends[1..])));
    // Reading any of them would now fail the call.
    rig.disk.apply(rig.disk.records().into_keys().map(|key| (key, None)));
    let (txs, by_courier) = (vec![payout], true);
    let reply = rig.answer(Request::Submit(Submission { txs, max_feerate: None, by_courier }));
    assert_eq!(reply.refusal(), None);
}

#[test]
fn each_rise_of_the_price_makes_room_and_the_rest_is_sent_unsaved() {
    for rig in [Rig::new(Limits::default()), Rig::leader()] {
        let (mut rig, mut coins) = (rig.with_stranger_quota(4_000), (0..).map(coin));
        let mut pay = |rig: &mut Rig, price: u64| {
            let tx = spend(&[coins.next().unwrap()], 150 * price).build();
            while rig.saved.poll_effect().is_some() {}
            let call = rig.call_as_stranger(&[&tx], None);
            (rig.reply(call), tx)
        };
        for rise in 1..7 {
            let price = 1 << rise;
            rig.going_price = Some(FeeRate::new(price as i64, 1));
            let mut saved_count = 0;
            let unsaved = loop {
                match pay(&mut rig, price) {
                    (Reply::Judged(Ok(_)), _) => saved_count += 1,
                    (Reply::Unsaved, tx) => break tx,
                    (other, _) => panic!("{other:?}"),
                }
            };
            assert!(saved_count >= 10 || rise > 4, "{saved_count} at {price}");
            assert!(rig.saved.stats().stranger_bytes <= 16_000);
            assert!(rig.pool.contains(&unsaved.txid()) && rig.state(&unsaved).is_none());
            let sent = std::iter::from_fn(|| rig.saved.poll_effect()).find_map(|it| match it {
                Effect::Package { id, contents, is_new: true } => Some((id, contents.txs)),
                _ => None,
            });
            let (id, txs) = sent.expect("it is sent");
            assert_eq!(*txs, [unsaved]);
            rig.run_for(Duration::from_secs(13));
            let mut effects = std::iter::from_fn(|| rig.saved.poll_effect());
            assert!(effects.any(|it| matches!(it, Effect::Forget(forgotten) if forgotten == id)));
            let (reply, cheap) = pay(&mut rig, price / 2);
            assert_eq!(reply.refusal().unwrap().reason, ferro_pool::Reason::StorageFailed);
            assert!(!rig.pool.contains(&cheap.txid()));
        }
    }
}
