//! Closes whose fee coins come from somebody's large payout, which is only pooled.

use super::former::unnamed;
use super::*;
use crate::{Hazard, RiskQuery};

fn payout() -> Tx {
    spend(&[coin(1)], 60_000).outputs(500).build()
}

/// A wallet's own payment out of that.
fn change() -> Tx {
    spend(&[Utxo::of(&payout(), 0)], 500).build()
}

fn close(channel: u32, fee_coin: Utxo) -> Arming {
    let tx = spend(&[coin(channel), fee_coin], 5_000).lock_time(2).build();
    Arming { funding: Some(coin(channel).outpoint), ..package(&tx) }
}

fn rigs(armed_quota_bytes: u64) -> [Rig; 2] {
    lone_and_leader().map(|mut rig| {
        (rig.settings.armed_quota_bytes, rig.audit) = (armed_quota_bytes, None);
        rig.lose_pool();
        rig
    })
}

impl Rig {
    fn lose_pool(&mut self) {
        self.settle();
        self.restart();
        self.log.is_some().then(|| self.lead(true));
    }

    fn pass_blocks(&mut self, count: u32) {
        for _ in 0..count {
            self.mine(&[]);
            self.finish();
        }
    }

    fn ancestor_bytes(&self) -> u64 {
        self.saved.usages(None).values().map(|it| it.ancestor_bytes).sum()
    }

    fn hazards(&mut self) -> Vec<Hazard> {
        let query = RiskQuery { after: None, limit: 9, viewer: None };
        let page = self.with(|saved, cx| saved.at_risk(query, cx)).unwrap();
        assert_eq!(page.stats.at_risk, page.records.len());
        page.records.iter().map(|it| it.warning.hazard).collect()
    }
}

#[test]
fn the_next_states_of_a_full_node_share_one_copy_and_fire_after_its_eviction() {
    for mut rig in rigs(20_000) {
        let state = |rig: &mut Rig, arming, channel: u32, sequence| {
            let change = rig.arming_in(arming, Some((&channel.to_string(), sequence)));
            matches!(rig.change_after(None, change), Reply::Watching(Ok(_)))
        };
        let end = (10..).find(|it| !state(&mut rig, close(*it, coin(1_000 + it)), *it, 1)).unwrap();
        assert!(end > 40 && rig.relay(&[&payout()]));
        let closes = Vec::from_iter((10..end).map(|it| close(it, Utxo::of(&payout(), it))));
        for (channel, close) in (10..).zip(&closes) {
            assert!(state(&mut rig, close.clone(), channel, 2));
        }
        assert!(rig.ancestor_bytes() < u64::from(payout().size()) + 100);
        // The first borrower takes nothing with it.
        rig.change(WatchChange::disarm_channel(coin(10).outpoint));
        rig.lose_pool();
        rig.pass_blocks(2);
        assert_eq!(rig.rows().1, 0);
        assert!(closes[1..].iter().all(|it| rig.state(&it.txs[0]).is_some_and(|it| it != Armed)));
        assert!(rig.pool.contains(&payout().txid()));
    }
}

#[test]
fn an_ancestor_goes_once_nothing_borrows_it_or_it_is_buried() {
    for is_buried in [false, true] {
        for mut rig in rigs(1 << 20) {
            assert!(rig.relay(&[&payout()]) && rig.relay(&[&change()]));
            let justice = spend(&[Utxo::of(&cheat(), 0), Utxo::of(&change(), 0)], 5_000).build();
            rig.arm(package(&justice));
            if is_buried {
                rig.mine(&[&payout(), &change()]);
                rig.pass_blocks(5);
            }
            rig.lose_pool();
            rig.finish();
            assert!(rig.ancestor_bytes() > u64::from(payout().size() + change().size()));
            if is_buried {
                rig.pass_blocks(1)
            } else {
                rig.change(disarm())
            }
            rig.finish();
            assert_eq!((rig.ancestor_bytes(), rig.rows().1), (0, usize::from(is_buried)));
        }
    }
}

#[test]
fn a_backup_has_the_ancestors_in_any_order() {
    for is_reversed in [false, true] {
        for (mut rig, mut other) in rigs(1 << 20).into_iter().zip(rigs(1 << 20)) {
            assert!(rig.relay(&[&payout()]) && rig.relay(&[&change()]));
            let justice = spend(&[Utxo::of(&cheat(), 0), Utxo::of(&change(), 0)], 5_000).build();
            rig.arm(package(&justice));
            let mut backup = rig.backup();
            is_reversed.then(|| backup.reverse());
            assert!(other.relay(&[&cheat()]));
            other.restore(&backup);
            assert_eq!(other.state(&justice), Some(Pooled));
        }
    }
}

#[test]
fn a_record_borrows_nothing_that_it_awaits_or_that_closes_its_channel() {
    for mut rig in rigs(1 << 20) {
        let claim = |vout| spend(&[Utxo::of(&payout(), vout), Utxo::of(&cheat(), vout - 1)], 5_000);
        let awaiting = claim(1).build();
        rig.arm(unnamed(&awaiting));
        assert!(rig.relay(&[&payout()]) && rig.relay(&[&change()]));
        let closing = spend(&[Utxo::of(&change(), 0)], 5_000).lock_time(2).build();
        rig.arm(Arming { funding: Some(coin(1).outpoint), ..package(&closing) });
        rig.arm(unnamed(&claim(2).lock_time(500).build()));
        rig.lose_pool();
        assert!(rig.relay(&[&cheat()]));
        rig.pass_blocks(2);
        assert!(rig.ancestor_bytes() > u64::from(payout().size()));
        assert_eq!([&awaiting, &closing].map(|it| rig.state(it)), [Some(Armed); 2]);
    }
}

#[test]
fn a_close_that_has_lost_a_parent_is_at_risk_once_its_time_has_come() {
    for mut rig in rigs(1_000) {
        assert!(rig.relay(&[&payout()]));
        let close = close(10, Utxo::of(&payout(), 0));
        rig.arm(close.clone());
        rig.lose_pool();
        rig.pass_blocks(1);
        assert_eq!((rig.ancestor_bytes(), rig.hazards()), (0, vec![]));
        rig.pass_blocks(1);
        assert_eq!(rig.hazards(), [Hazard::MissingAncestor]);
        rig.lose_pool();
        rig.finish();
        assert_eq!(rig.hazards(), [Hazard::MissingAncestor]);
        assert!(rig.relay(&[&payout()]));
        rig.finish();
        assert_eq!((rig.state(&close.txs[0]), rig.hazards()), (Some(Pooled), vec![]));
    }
}

#[test]
fn a_borrowed_parent_brings_its_own_parent_although_that_is_saved() {
    let mut rig = Rig { audit: None, ..rig() };
    rig.submit(&[&payout()]).unwrap();
    assert!(rig.relay(&[&change()]));
    let coins = [Utxo::of(&cheat(), 0), Utxo::of(&payout(), 1), Utxo::of(&change(), 0)];
    let justice = spend(&coins, 5_000).build();
    rig.arm(package(&justice));
    // Both may be evicted, and the one needs the other then.
    assert!(rig.ancestor_bytes() > u64::from(payout().size() + change().size()));
    rig.lose_pool();
    assert!(rig.relay(&[&cheat()]));
    rig.finish();
    assert_eq!(rig.state(&justice), Some(Pooled));
}

#[test]
fn a_next_record_borrows_a_fee_coins_parent_that_has_been_evicted_since_the_last() {
    for mut rig in rigs(1 << 20) {
        assert!(rig.relay(&[&payout()]));
        let [last, next] = [10, 11].map(|channel| close(channel, Utxo::of(&payout(), channel)));
        rig.arm(last);
        rig.lose_pool();
        rig.arm(next.clone());
        rig.change(WatchChange::disarm_channel(coin(10).outpoint));
        rig.pass_blocks(2);
        assert_eq!(rig.state(&next.txs[0]), Some(Pooled));
    }
}
