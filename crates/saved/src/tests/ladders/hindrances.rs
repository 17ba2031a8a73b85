//! A ladder pays for neither its own node's other ladders nor blocks that could not have held it.

use ferro_pool::Reason;
use ferro_wire::NodeId;

use crate::LadderSubmission;
use crate::PackageState::{Pooled, Waiting};
use crate::tests::*;

pub(super) const FAR: u32 = 500;

/// Eight children that double their fees.
pub(super) fn rungs(child: TxBuilder, first_sat: u64) -> Vec<Tx> {
    (0..8).map(|rung| child.clone().fee_sat(first_sat << rung).build()).collect()
}

impl Rig {
    pub(super) fn send_ladder(&mut self, parents: &[&Tx], rungs: &[Tx], deadline: u32) -> CallId {
        let (parents, children) = (parents.iter().copied().cloned().collect(), rungs.to_vec());
        self.call(Request::Ladder(LadderSubmission {
            parents,
            children,
            deadline_height: deadline,
            rung_is_goal: false,
        }))
    }

    pub(super) fn save_ladder(&mut self, parents: &[&Tx], rungs: &[Tx], deadline: u32) {
        let call = self.send_ladder(parents, rungs, deadline);
        let Reply::Ladder(Ok(answer)) = self.reply(call) else { panic!("it is no ladder") };
        answer.verdict.unwrap();
    }

    /// The rung that a ladder is on once all is done, and its state.
    pub(super) fn place_of(&mut self, rungs: &[Tx]) -> (usize, PackageState) {
        self.settle();
        self.log.is_some().then(|| self.commit());
        let status = self.status(rungs[0].txid()).expect("the ladder is saved");
        (rungs.iter().position(|rung| status.txids.contains(&rung.txid())).unwrap(), status.state)
    }

    /// The only builder refuses the rung that a ladder shows, or else holds it.
    pub(super) fn hear_of(&mut self, rungs: &[Tx], refusal: Option<Refusal>) {
        self.hear_now(rungs, refusal);
        self.settle();
    }

    /// The same, but no time passes.
    pub(super) fn hear_now(&mut self, rungs: &[Tx], refusal: Option<Refusal>) {
        let txid = rungs[0].txid();
        let id = self.with(|saved, cx| saved.status(txid, cx)).unwrap().unwrap().parcel.unwrap();
        let refusal = refusal.map(|refusal| (NodeId([0; 32]), refusal));
        let receipts = ferro_delivery::Receipts {
            holding: refusal.is_none().into(),
            refusing: Vec::from_iter(refusal),
        };
        let tally = ferro_delivery::Tally { id, txid, receipts };
        self.with(|saved, cx| saved.handle_tally(&tally, 1, cx));
    }
}

pub(super) fn relay() -> Rig {
    Rig { going_price: Some(FeeRate::new(1, 1)), ..Rig::new(Limits::default()) }
}

/// A builder, a relay and a group's leader.
fn nodes() -> [Rig; 3] {
    [Rig::new(Limits::default()), relay(), Rig::leader()]
}

/// Two ladders on one anchor, with different fee coins. The second has outbid the first.
fn on_one_anchor(rig: &mut Rig, first_deadline: u32) -> [Vec<Tx>; 2] {
    let parent = rescue(0, 1).0;
    [(1, 1_000, first_deadline), (2, 1_500, FAR)].map(|(fee_coin, first_sat, deadline)| {
        let child = spend(&[Utxo::anchor_of(&parent), coin(fee_coin)], 0).version(3);
        let rungs = rungs(child, first_sat);
        // A leader has the rung in its pool for as long as the commit takes.
        let call = rig.send_ladder(&[&parent], &rungs, deadline);
        rig.settle();
        assert_eq!(rig.reply(call).refusal(), None);
        rungs
    })
}

/// A pooled cheat, and a ladder on each of its outputs.
fn justices(rig: &mut Rig, count: u32, version: u32) -> (Tx, Vec<Vec<Tx>>) {
    let cheat = spend(&[coin(0)], 20_000).outputs(count as _).version(version).build();
    assert!(rig.relay(&[&cheat]));
    let ladder = |vout| rungs(spend(&[Utxo::of(&cheat, vout)], 0).version(version), 1_000);
    let ladders = Vec::from_iter((0..count).map(ladder));
    ladders.iter().for_each(|rungs| rig.save_ladder(&[], rungs, FAR));
    (cheat, ladders)
}

pub(super) fn outbid_by(conflicts: &[&Tx], shortfall_sat: Option<u64>) -> Option<Refusal> {
    let conflicts = conflicts.iter().map(|tx| tx.txid()).collect();
    Some(Refusal { conflicts, shortfall_sat, ..Refusal::new(Reason::InsufficientFee, "") })
}

#[test]
fn a_ladder_waits_behind_its_bump_even_if_it_is_submitted_again() {
    for mut rig in nodes() {
        let [first, second] = on_one_anchor(&mut rig, FAR);
        for _ in 0..2 {
            assert_eq!([rig.place_of(&first), rig.place_of(&second)], [(0, Waiting), (0, Pooled)]);
            rig.save_ladder(&[&rescue(0, 1).0], &first, FAR);
        }
    }
}

#[test]
fn justices_that_no_pool_holds_together_all_confirm_on_their_first_rungs() {
    for (count, version) in [(10, 3), (66, 2)] {
        for mut rig in nodes() {
            let (cheat, ladders) = justices(&mut rig, count, version);
            let firsts = ladders.iter().map(|rungs| &rungs[0]);
            let pooled = firsts.filter(|rung| rig.pool.contains(&rung.txid()));
            let block = Vec::from_iter([&cheat].into_iter().chain(pooled));
            assert_eq!(block.len(), if version == 3 { 2 } else { 64 });
            rig.mine(&block);
            for rungs in ladders.iter().filter(|rungs| !block.contains(&&rungs[0])) {
                assert_eq!(rig.place_of(rungs), (0, Pooled));
            }
        }
    }
}

#[test]
fn a_waiting_ladder_still_meets_its_deadline() {
    for mut rig in nodes() {
        let [first, second] = on_one_anchor(&mut rig, 4);
        rig.mine(&[]);
        assert_eq!([rig.place_of(&first), rig.place_of(&second)], [(0, Waiting), (1, Pooled)]);
        rig.mine(&[]);
        assert_eq!(rig.place_of(&first), (7, Pooled));
        assert_eq!(rig.place_of(&second).1, Waiting);
    }
}

#[test]
fn a_ladder_waits_no_longer_once_the_other_is_abandoned() {
    let mut rig = relay();
    let [first, second] = on_one_anchor(&mut rig, FAR);
    rig.answer(Request::Abandon(second[0].txid()));
    assert!(rig.pool.contains(&first[1].txid()));
}

#[test]
fn a_pin_on_another_ladders_rung_is_outbid_and_so_is_a_plain_payment() {
    let mut rig = relay();
    let [first, second] = [(1, 1_000), (2, 1_500)]
        .map(|(fee_coin, first_sat)| rungs(spend(&[coin(0), coin(fee_coin)], 0), first_sat));
    [&first, &second].into_iter().for_each(|rungs| rig.save_ladder(&[], rungs, FAR));
    assert!(rig.relay(&[&spend(&[Utxo::of(&second[0], 0)], 5_000).pad(4_000).build()]));
    assert_eq!([rig.place_of(&first), rig.place_of(&second)], [(3, Pooled), (0, Waiting)]);

    let alone = rungs(spend(&[coin(5), coin(6)], 0), 1_000);
    rig.save_ladder(&[], &alone, FAR);
    rig.submit(&[&spend(&[coin(6), coin(7)], 3_000).build()]).unwrap();
    assert_eq!(rig.place_of(&alone), (2, Pooled));
}

#[test]
fn a_rival_is_outbid_although_another_ladder_spends_from_it() {
    let mut rig = relay();
    let theft = spend(&[coin(0)], 1_000).build();
    assert!(rig.relay(&[&theft]));
    let other = rungs(spend(&[Utxo::of(&theft, 0)], 0), 1_000);
    rig.save_ladder(&[], &other, FAR);
    let claim = rungs(spend(&[coin(0), coin(1)], 0), 1_000);
    let mut home = relay();
    home.save_ladder(&[], &claim, FAR);
    rig.import(&home.exports()[0]);
    assert_eq!([rig.place_of(&claim), rig.place_of(&other)], [(2, Pooled), (0, Waiting)]);
}

#[test]
fn a_builder_that_holds_another_ladder_instead_raises_none() {
    let mut rig = relay();
    let (_, ladders) = justices(&mut rig, 2, 2);
    rig.hear_of(&ladders[0], outbid_by(&[&ladders[1][0]], Some(200)));
    rig.mine(&[]);
    assert_eq!(rig.place_of(&ladders[0]).0, 0);
    let pin = spend(&[Utxo::of(&ladders[1][0], 0)], 500).build();
    rig.hear_of(&ladders[0], outbid_by(&[&ladders[1][0], &pin], Some(700)));
    assert_eq!(rig.place_of(&ladders[0]).0, 1);
}

#[test]
fn a_refusal_with_no_quote_raises_no_ladder() {
    let mut rig = relay();
    let (_, ladders) = justices(&mut rig, 1, 2);
    rig.hear_of(&ladders[0], outbid_by(&[&spend(&[coin(0)], 900_000).build()], None));
    assert_eq!(rig.place_of(&ladders[0]).0, 0);
    rig.mine(&[]);
    assert_eq!(rig.place_of(&ladders[0]).0, 1);
}

#[test]
fn blocks_cost_a_locked_ladder_nothing_even_while_its_node_is_down() {
    for (mut rig, is_down) in nodes().into_iter().zip([true, false, false]) {
        let parent = spend(&[coin(0)], 1_000).build();
        let sweeps = rungs(spend(&[Utxo::of(&parent, 0)], 0).sequence(4), 1_000);
        rig.reorganize(0, &[vec![parent.clone()], vec![], vec![], vec![]]);
        rig.save_ladder(&[], &sweeps, FAR);
        rig.reorganize(4, &[vec![], vec![], vec![], vec![], vec![], vec![parent]]);
        assert_eq!(rig.place_of(&sweeps), (0, Waiting));
        for _ in 0..3 {
            if is_down { rig.chain.connect(&[]) } else { rig.mine(&[]) }
        }
        is_down.then(|| rig.restart());
        assert_eq!(rig.place_of(&sweeps), (0, Pooled));
        rig.mine(&[]);
        assert_eq!(rig.place_of(&sweeps), (1, Pooled));
    }
}

#[test]
fn blocks_cost_nothing_while_the_parent_is_replaced_unless_the_builders_hold_the_rung() {
    for is_held in [false, true] {
        let mut rig = relay();
        let (_, ladders) = justices(&mut rig, 1, 2);
        let rival = spend(&[coin(0)], 900_000).build();
        assert!(rig.relay(&[&rival]));
        rig.hear_of(&ladders[0], outbid_by(&[&rival], Some(880_000)).filter(|_| !is_held));
        (0..3).for_each(|_| rig.mine(&[]));
        assert_eq!(rig.place_of(&ladders[0]), (if is_held { 3 } else { 0 }, Waiting));
    }
}

#[test]
fn blocks_count_again_once_the_builders_hold_a_rung_whose_parent_is_pinned_here() {
    for mut rig in [Rig::new(Limits::default()), relay()] {
        let (_, ladders) = justices(&mut rig, 1, 2);
        let rival = spend(&[coin(0)], 900_000).build();
        assert!(rig.relay(&[&rival]));
        rig.hear_of(&ladders[0], outbid_by(&[&rival], Some(880_000)));
        rig.mine(&[]);
        rig.hear_of(&ladders[0], None);
        (0..3).for_each(|_| rig.mine(&[]));
        assert_eq!(rig.place_of(&ladders[0]), (3, Waiting));
    }
}

#[test]
fn blocks_raise_a_waiting_ladder_for_as_long_as_the_builders_hold_it() {
    let mut rig = relay();
    let [cheap, dear] = [(1, 1_000), (2, 5_000)]
        .map(|(fee_coin, first_sat)| rungs(spend(&[coin(0), coin(fee_coin)], 0), first_sat));
    rig.save_ladder(&[], &cheap, FAR);
    rig.save_ladder(&[], &dear, FAR);
    rig.hear_of(&cheap, None);
    (0..2).for_each(|_| rig.mine(&[]));
    assert_eq!(rig.place_of(&cheap), (2, Waiting));
    rig.hear_of(&cheap, outbid_by(&[&dear[2]], Some(17_000)));
    rig.mine(&[]);
    assert_eq!(rig.place_of(&cheap), (2, Waiting));
}

/// None has climbed, although some must wait.
pub(super) fn assert_all_on_first_rungs(rig: &mut Rig, ladders: &[Vec<Tx>]) {
    let places = Vec::from_iter(ladders.iter().map(|rungs| rig.place_of(rungs)));
    assert!(places.iter().all(|(rung, _)| *rung == 0), "{places:?}");
    assert!(places.contains(&(0, Waiting)));
}

#[test]
fn a_waiting_ladders_parent_in_a_full_cluster_starts_no_fight() {
    for mut rig in nodes() {
        let commitment = spend(&[coin(0)], 20_000).outputs(33).build();
        assert!(rig.relay(&[&commitment]));
        let ladders = Vec::from_iter((0..33).map(|vout| {
            let claim = spend(&[Utxo::of(&commitment, vout)], 300).build();
            let rungs = rungs(spend(&[Utxo::of(&claim, 0)], 0), 1_000);
            rig.save_ladder(&[&claim], &rungs, FAR);
            rungs
        }));
        assert_all_on_first_rungs(&mut rig, &ladders);
    }
}

#[test]
fn a_small_payment_in_a_full_cluster_starts_no_fight() {
    for mut rig in nodes() {
        let payout = spend(&[coin(0)], 20_000).outputs(34).build();
        assert!(rig.relay(&[&payout]));
        assert!(rig.relay(&[&spend(&[Utxo::of(&payout, 0)], 200).build()]));
        let ladders = Vec::from_iter((1..34).map(|vout| {
            let close = spend(&[Utxo::of(&payout, vout)], 0).build();
            let rungs = rungs(spend(&[Utxo::of(&close, 0)], 0), 1_000);
            rig.save_ladder(&[&close], &rungs, FAR);
            rungs
        }));
        assert_all_on_first_rungs(&mut rig, &ladders);
    }
}

#[test]
fn a_rule_spares_a_ladder_unless_the_builders_have_held_it_since() {
    for is_held_again in [false, true] {
        let mut rig = relay();
        let close = spend(&[coin(0)], 1_000).version(3).build();
        let sweeps = rungs(spend(&[Utxo::of(&close, 0)], 0), 1_000);
        rig.mine(&[&close]);
        rig.save_ladder(&[], &sweeps, FAR);
        rig.hear_of(&sweeps, None);
        // As at a full relay, this pool lacks the rung when the close returns, so it applies the rules of version 3.
        rig.pool = relay().pool;
        rig.reorganize(1, &[vec![], vec![]]);
        assert_eq!(rig.place_of(&sweeps), (0, Waiting));
        is_held_again.then(|| rig.hear_of(&sweeps, None));
        (0..3).for_each(|_| rig.mine(&[]));
        assert_eq!(rig.place_of(&sweeps), (if is_held_again { 3 } else { 0 }, Waiting));
    }
}
