//! When a ladder climbs, and when it must not.

mod beaten;
mod fellows;
mod goals;
mod hindrances;
mod parked;
mod side_members;
mod telling;
mod trust;

use std::time::Duration;

use ferro_delivery::{News, Receipts, Tally};
use ferro_pool::Reason;
use ferro_wire::NodeId;

use super::*;
use crate::PackageState::{Confirmed, Conflicted, Pooled, Waiting};
use crate::{BadLadder, LadderSubmission, LadderVerdict};

const FEES_SAT: [u64; 5] = [2_000, 8_000, 32_000, 128_000, 512_000];

impl Rig {
    pub(super) fn try_ladder(
        &mut self,
        children: &[Tx],
        deadline: u32,
    ) -> Result<LadderVerdict, BadLadder> {
        let (parents, children) = (vec![rescue(0, 1).0], children.to_vec());
        let ladder =
            LadderSubmission { parents, children, deadline_height: deadline, rung_is_goal: false };
        let call = self.call(Request::Ladder(ladder));
        self.settle();
        let Some(Reply::Ladder(answer)) = self.replies.remove(&call) else { panic!("no answer") };
        answer
    }

    /// The rung that the status names, whichever transaction it is asked about, and its state.
    pub(super) fn rung(&mut self) -> (usize, PackageState) {
        self.settle();
        let status = self.status(rescue(0, 1).0.txid()).expect("the ladder is saved");
        assert_eq!(self.status(rung(0).txid()).as_ref(), Some(&status));
        let index = (0..FEES_SAT.len()).position(|index| rung(index).txid() == status.txids[1]);
        (index.unwrap(), status.state)
    }

    pub(super) fn hear_quotes(&mut self, quotes_sat: &[u64], builder_count: usize) {
        let refusal = Refusal::new(Reason::InsufficientFee, "");
        let quote =
            |sat: &u64| (NodeId([0; 32]), Refusal { shortfall_sat: Some(*sat), ..refusal.clone() });
        self.hear(quotes_sat.iter().map(quote).collect(), builder_count);
    }

    pub(super) fn hear(&mut self, refusing: Vec<(NodeId, Refusal)>, builder_count: usize) {
        let records = &self.saved.reconciler.records;
        let id =
            records.catalog.range(0..9).find_map(|(slot, _)| records.cache.parcel(slot)).unwrap();
        let news = News { id, txid: rung(0).txid(), refusal: refusing.first().cloned() };
        let receipts = Receipts { holding: 0, refusing };
        self.with(|saved, cx| saved.handle_news(news, &receipts, builder_count, cx));
        let tally = Tally { id, txid: rung(0).txid(), receipts };
        self.with(|saved, cx| saved.handle_tally(&tally, builder_count, cx));
    }
}

pub(super) fn rung(index: usize) -> Tx {
    rescue(FEES_SAT[index], 1).1
}

pub(super) fn with_ladder(limits: Limits, deadline: u32) -> Rig {
    let mut rig = Rig::new(limits);
    let children: Vec<Tx> = (0..FEES_SAT.len()).map(rung).collect();
    rig.try_ladder(&children, deadline).unwrap().verdict.unwrap();
    rig
}

#[test]
fn it_climbs_to_the_first_rung_that_wins_and_stays_there_after_a_restart() {
    let mut rig = with_ladder(Limits::default(), 50);
    assert_eq!(rig.rung(), (0, Pooled));
    assert!(rig.relay(&[&rescue(10_000, 2).1]));
    assert_eq!(rig.rung(), (2, Pooled));
    rig.restart();
    assert_eq!(rig.rung(), (2, Pooled));

    assert!(rig.relay(&[&rescue(900_000, 2).1]));
    assert_eq!(rig.rung(), (2, Waiting), "climbing would only raise the price of coming back");
    assert!(rig.relay(&[&spend(&[coin(2)], 910_000).build()]));
    assert_eq!(rig.rung(), (2, Pooled));
}

#[test]
fn each_block_that_passes_it_over_costs_a_rung_and_the_deadline_costs_the_rest() {
    let mut rig = with_ladder(Limits::default(), 5);
    for expected in [1, 2, 4] {
        rig.mine(&[]);
        assert_eq!(rig.rung(), (expected, Pooled));
    }
    assert_eq!(with_ladder(Limits::default(), 2).rung(), (4, Pooled));
}

#[test]
fn it_is_on_the_top_rung_for_whoever_asks_first_after_the_tip_moves() {
    let (parent, filler) = (rescue(0, 1).0, |index| spend(&[coin(index)], 500).build());
    let moves: [&dyn Fn(&mut Rig); 3] = [
        &|rig| rig.reorganize(0, &[(10..20).map(filler).collect()]),
        &|rig| {
            rig.chain.connect(&[]);
            rig.restart();
        },
        &|rig| {
            rig.mine(&[&parent, &rung(0)]);
            rig.reorganize(1, &[vec![], vec![]]);
        },
    ];
    for move_tip in moves {
        let mut rig = with_ladder(Limits::default(), 3);
        move_tip(&mut rig);
        let status = rig.status(parent.txid()).unwrap();
        assert_eq!((status.txids[1], status.state), (rung(4).txid(), Pooled));
        assert_eq!(rig.rung(), (4, Pooled));
    }
}

#[test]
fn a_block_during_its_write_costs_no_rung_unless_it_brings_the_deadline() {
    for (deadline_height, expected) in [(50, 0), (3, 4)] {
        let mut rig = Rig::new(Limits::default());
        let (parents, children) = (vec![rescue(0, 1).0], (0..FEES_SAT.len()).map(rung).collect());
        rig.call(Request::Ladder(LadderSubmission {
            parents,
            children,
            deadline_height,
            rung_is_goal: false,
        }));
        rig.reorganize(0, &[vec![]]);
        rig.sync();
        assert_eq!(rig.status(rung(0).txid()).unwrap().txids[1], rung(expected).txid());
    }
}

#[test]
fn a_block_during_its_write_costs_no_rung_after_a_crash_either() {
    let mut rig = Rig::new(Limits::default());
    let (parents, children) = (vec![rescue(0, 1).0], (0..FEES_SAT.len()).map(rung).collect());
    let call = rig.call(Request::Ladder(LadderSubmission {
        parents,
        children,
        deadline_height: 50,
        rung_is_goal: false,
    }));
    rig.reorganize(0, &[vec![]]);
    rig.sync();
    assert!(rig.replies.contains_key(&call));
    rig.restart();
    assert_eq!(rig.rung(), (0, Pooled));
}

#[test]
fn it_says_that_it_was_displaced_while_it_waited_for_a_review() {
    let mut rig = with_ladder(Limits::default(), 50);
    rig.reorganize(0, &[vec![]]);
    assert!(rig.relay(&[&rescue(900_000, 2).1]));
    assert_eq!(rig.events.last().unwrap().kind.as_str(), "displaced");
}

#[test]
fn it_keeps_up_with_the_price_of_the_next_block() {
    let mut rig = with_ladder(Limits { block_vbytes: 1_000, ..Limits::default() }, 50);
    for index in 10..30 {
        assert!(rig.relay(&[&spend(&[coin(index)], 5_000).build()]));
    }
    assert_eq!(rig.rung(), (2, Pooled));
}

#[test]
fn it_climbs_when_more_than_a_twentieth_of_the_builders_ask() {
    let mut rig = with_ladder(Limits::default(), 50);
    rig.hear_quotes(&[400_000; 2], 40);
    assert_eq!(rig.rung(), (0, Pooled));
    rig.hear_quotes(&[u64::MAX; 40], 40);
    assert_eq!(rig.rung(), (0, Pooled), "all of them cannot, with a price that no rung meets");
    rig.hear_quotes(&[400_000, 7_000, 400_000], 40);
    assert_eq!(rig.rung(), (2, Pooled));
    rig.hear_quotes(&[1], 2);
    assert_eq!(rig.rung(), (3, Pooled));
}

#[test]
fn one_builder_of_a_few_can_call_for_half_of_the_way_to_the_top_for_each_block() {
    let mut rig = with_ladder(Limits::default(), 50);
    rig.hear_quotes(&[400_000], 3);
    assert_eq!(rig.rung(), (0, Pooled), "to go part of the way would not beat a true pin either");
    for expected in [1, 2, 2, 2] {
        rig.hear_quotes(&[1], 3);
        assert_eq!(rig.rung(), (expected, Pooled));
    }
    rig.mine(&[]);
    assert_eq!(rig.rung(), (3, Pooled));
    rig.hear_quotes(&[300_000], 3);
    assert_eq!(rig.rung(), (4, Pooled));
}

#[test]
fn two_builders_of_a_few_can_call_for_any_rung_and_so_can_the_only_one() {
    for (quotes_sat, builder_count) in [(&[400_000; 2][..], 19), (&[400_000], 1)] {
        let mut rig = with_ladder(Limits::default(), 50);
        rig.hear_quotes(quotes_sat, builder_count);
        assert_eq!(rig.rung(), (4, Pooled));
    }
}

#[test]
fn blocks_that_pass_it_over_while_the_node_is_down_count_once() {
    let mut rig = with_ladder(Limits::default(), 50);
    for expected in [1, 2] {
        rig.chain.connect(&[]);
        for _ in 0..2 {
            rig.restart();
            assert_eq!(rig.rung(), (expected, Pooled));
        }
    }
}

#[test]
fn any_rung_that_confirms_settles_it_until_a_reorganization() {
    let (mut rig, (parent, _)) = (with_ladder(Limits::default(), 500), rescue(0, 1));
    rig.mine(&[]);
    rig.reorganize(0, &[vec![parent.clone(), rung(0)]]);
    assert_eq!(rig.state(&rung(1)), Some(Confirmed), "before any background work");
    rig.restart();
    assert_eq!(rig.rung(), (0, Confirmed));

    rig.reorganize(1, &[vec![], vec![]]);
    assert_eq!(rig.rung(), (0, Pooled));
    rig.mine(&[&spend(&[coin(1)], 0).build()]);
    assert_eq!(rig.rung().1, Conflicted);
    (0..144).for_each(|_| rig.mine(&[]));
    assert_eq!([&rung(0), &parent].map(|tx| rig.state(tx)), [None, Some(Pooled)], "it is valid");
    rig.mine(&[&parent]);
    (0..144).for_each(|_| rig.mine(&[]));
    assert!(rig.state(&parent).is_none() && rig.is_disk_empty());
}

#[test]
fn a_rung_whose_coin_is_spent_gives_way_to_one_that_can_still_confirm() {
    let mut rig = Rig::new(Limits::default());
    let children = [rescue(2_000, 1).1, rescue(8_000, 2).1];
    rig.try_ladder(&children, 2).unwrap();
    rig.mine(&[&spend(&[coin(2)], 0).build()]);
    assert!(rig.pool.contains(&children[0].txid()));
}

#[test]
fn it_ends_as_a_whole() {
    let mut rig = with_ladder(Limits::default(), 50);
    rig.mine(&[]);
    rig.call(Request::Abandon(rung(3).txid()));
    rig.settle();
    rig.restart();
    rig.settle();
    assert!(rig.state(&rung(0)).is_none() && rig.pool.is_empty());

    let mut rig = with_ladder(Limits::default(), 50);
    rig.submit(&[&rescue(3_000, 1).1]).unwrap();
    assert!(rig.state(&rung(4)).is_none());
    // It stays on disk, idle, until blocks end it.
    rig.settle();
    rig.restart();
    rig.settle();
    assert!(rig.state(&rung(4)).is_none() && rig.pool.contains(&rescue(3_000, 1).1.txid()));
    rig.mine(&[&rescue(3_000, 1).0, &rescue(3_000, 1).1]);
    (0..144).for_each(|_| rig.mine(&[]));
    rig.settle();
    assert!(rig.is_disk_empty());
}

#[test]
fn children_that_cannot_replace_each_other_are_no_ladder() {
    let (mut rig, (parent, _)) = (Rig::new(Limits::default()), rescue(0, 1));
    let child = |fee_sat| spend(&[Utxo::anchor_of(&parent), coin(1)], fee_sat).version(3);
    let just_enough = 2_000 + u64::from(rung(0).size());
    for second in
        [child(1_000), child(just_enough - 1), child(4_000).pad(800), child(9_000).bad_signature()]
    {
        assert!(rig.try_ladder(&[rung(0), second.build()], 50).is_err());
    }
    assert_eq!(rig.try_ladder(&[], 50).unwrap_err(), BadLadder::Length);
    assert!(rig.is_disk_empty() && rig.pool.is_empty());

    let sibling = spend(&[Utxo::of(&parent, 0)], 9_000).version(3).build();
    assert!(rig.try_ladder(&[rung(0), sibling], 50).is_err(), "both could confirm");
    let answer = rig.try_ladder(&[child(100).build(), rung(0), child(just_enough).build()], 50);
    assert_eq!(answer.unwrap().rung, 1, "the first is under the floor");
}

#[test]
fn a_copys_rung_is_no_rival_in_the_pool_or_in_a_refusal() {
    let mut rig = with_ladder(Limits::default(), 50);
    assert!(rig.relay(&[&rung(1)]));
    assert_eq!(rig.rung(), (1, Pooled));
    let refusal = Refusal {
        conflicts: vec![rung(2).txid()],
        shortfall_sat: Some(FEES_SAT[2]),
        ..Refusal::new(Reason::InsufficientFee, "")
    };
    rig.hear(vec![(NodeId([0; 32]), refusal)], 1);
    assert_eq!(rig.rung(), (2, Pooled));
}

#[test]
fn a_block_that_made_a_copy_climb_does_not_count_again_here() {
    let mut rig = with_ladder(Limits::default(), 50);
    rig.builders_height = Some(1);
    assert!(rig.relay(&[&rung(1)]));
    rig.settle();
    rig.mine(&[]);
    assert_eq!(rig.rung(), (1, Pooled));
    rig.mine(&[]);
    assert_eq!(rig.rung(), (2, Pooled));

    assert!(rig.relay(&[&rung(3)]));
    rig.run_for(Duration::from_secs(30));
    rig.mine(&[]);
    assert_eq!(rig.rung(), (4, Pooled), "this block came long after the rung");
}

#[test]
fn a_relay_goes_by_the_builders_price_and_not_by_its_own_pool() {
    let mut rig = with_ladder(Limits { block_vbytes: 1_000, ..Limits::default() }, 50);
    rig.going_price = Some(FeeRate::new(1, 1));
    for index in 10..30 {
        assert!(rig.relay(&[&spend(&[coin(index)], 500_000).build()]));
    }
    assert_eq!(rig.rung(), (0, Pooled));
    rig.going_price = Some(FeeRate::new(50, 1));
    rig.settle();
    assert!(rig.pool.contains(&rung(2).txid()));
}

#[test]
fn a_rung_that_the_floor_refuses_is_shown_when_the_going_price_falls_to_it() {
    let mut rig = with_ladder(Limits { max_vbytes: 1_000, ..Limits::default() }, 50);
    rig.going_price = Some(FeeRate::new(5_000, 1));
    assert!(rig.relay(&[&spend(&[coin(9)], 9_000_000).pad(850).build()]));
    rig.settle();
    rig.going_price = Some(FeeRate::new(50, 1));
    rig.settle();
    assert!(
        rig.events
            .iter()
            .any(|event| event.kind == crate::EventKind::Climbed { rung: 2, ahead_of: None })
    );
}

#[test]
fn a_rung_that_the_floor_refuses_is_shown_when_only_a_held_price_falls_to_it() {
    let mut rig = with_ladder(Limits { max_vbytes: 1_000, ..Limits::default() }, 50);
    rig.going_price = Some(FeeRate::new(5_000, 1));
    assert!(rig.relay(&[&spend(&[coin(9)], 9_000_000).pad(850).build()]));
    rig.settle();
    rig.events.clear();
    rig.unproven_price = Some(FeeRate::new(50, 1));
    rig.settle();
    assert!(rig.events.iter().any(|event| matches!(event.kind, crate::EventKind::Climbed { .. })));
}

#[test]
fn a_lower_rung_is_shown_until_the_top_one_is_acceptable() {
    let mut rig = Rig::new(Limits::default());
    let children = [rescue(2_000, 1).1, rescue(8_000, 2).1];
    assert!(rig.relay(&[&spend(&[coin(2), coin(3)], 50_000).build()]));
    assert_eq!(rig.try_ladder(&children, 2).unwrap().rung, 0);
    assert!(rig.relay(&[&spend(&[coin(3)], 60_000).build()]));
    rig.settle();
    assert!(rig.pool.contains(&children[1].txid()));
}

#[test]
fn only_the_block_that_was_on_its_way_counts_from_the_rung_before() {
    // A header alone, of a block that its builder does not have, excuses nothing.
    for (builders_height, due) in [(1, 2), (0, 3)] {
        let mut rig = with_ladder(Limits::default(), 50);
        let mut ahead = rig.chain.clone();
        ahead.connect(&[]);
        let hash = ahead.tip().hash;
        (rig.coming, rig.builders_height) = (Some(hash), Some(builders_height));
        assert!(rig.relay(&[&rescue(10_000, 2).1]));
        assert_eq!(rig.rung(), (2, Pooled));
        let climbed = crate::EventKind::Climbed { rung: 2, ahead_of: Some(hash) };
        assert!(rig.events.iter().any(|event| event.kind == climbed));

        rig.coming = None;
        rig.mine(&[]);
        assert_eq!(rig.rung(), (due, Pooled));
    }
}

#[test]
fn a_block_that_a_node_finds_when_it_is_back_in_touch_counts_from_the_rung_before() {
    for (was_out_of_touch, later_s, due) in [(true, 0, 2), (false, 0, 3), (true, 30, 3)] {
        let mut rig = with_ladder(Limits::default(), 50);
        (rig.going_price, rig.is_out_of_touch) = (Some(FeeRate::new(1, 1)), was_out_of_touch);
        rig.hear_quotes(&[10_000], 1);
        assert_eq!(rig.rung(), (2, Pooled));

        rig.is_out_of_touch = false;
        if later_s > 0 {
            rig.run_for(Duration::from_secs(later_s));
            rig.with(|_, _| ());
        }
        rig.mine(&[]);
        assert_eq!(rig.rung(), (due, Pooled));
    }
}

#[test]
fn a_builders_half_refilled_pool_costs_no_rung() {
    let mut rig = with_ladder(Limits { block_vbytes: 2_000, ..Limits::default() }, 50);
    // The large one leaves no room for the rung, unless the small one has left no room for it.
    let small = spend(&[coin(10)], 900_000).pad(500).build();
    let large = spend(&[coin(11)], 900_000).pad(1_700).build();
    assert!(rig.relay(&[&small]) && rig.relay(&[&large]));
    assert_eq!(rig.rung(), (0, Pooled));

    for is_refilled in [true, false] {
        rig.restart();
        assert!(rig.relay(&[&large]));
        rig.run_for(Duration::from_millis(700));
        assert!(!is_refilled || rig.relay(&[&small]));
        assert_eq!(rig.rung().0 == 0, is_refilled);
    }
}

#[test]
fn a_rung_below_the_least_gives_way_when_the_price_that_it_relied_on_rises() {
    // The pool has room for the cheapest rung and not for the next, and the dearest loses its coin.
    let parent = rescue(0, 1).0;
    let child =
        |wallet, fee_sat| spend(&[Utxo::anchor_of(&parent), coin(wallet)], fee_sat).version(3);
    let children =
        [child(1, 1_000).build(), child(1, 5_000).pad(500).build(), child(2, 50_000).build()];
    let filler = spend(&[coin(10)], 900_000).pad(2_000).build();
    let max_vbytes = u64::from(filler.vsize() + parent.vsize() + children[0].vsize());
    let mut rig = Rig::new(Limits { max_vbytes, ..Limits::default() });
    rig.going_price = Some(FeeRate::new(1, 1));
    rig.try_ladder(&children, 2).unwrap().verdict.unwrap();
    rig.chain.connect(&[spend(&[coin(2)], 500).build()]);
    rig.restart();
    assert!(rig.relay(&[&filler]));
    rig.settle();
    assert!(!rig.pool.contains(&parent.txid()), "the second rung is shown to the builders");

    rig.going_price = Some(FeeRate::new(100, 1));
    rig.settle();
    assert!(rig.pool.contains(&children[1].txid()), "the first rung lets the second in");
}
