//! A ladder pays for its goal, and for nothing else.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::hindrances::{FAR, outbid_by, relay, rungs};
use crate::tests::*;
use crate::{Arming, Goal, LadderSubmission, Query, WatchChange};

/// A commitment with two balances and an anchor, and a ladder on that.
fn channel(fee_sat: u64) -> (Tx, Vec<Tx>) {
    let commitment = spend(&[coin(0)], fee_sat).outputs(2).anchor().build();
    let rungs = rungs(spend(&[Utxo::anchor_of(&commitment), coin(1)], 0), 500);
    (commitment, rungs)
}

impl Rig {
    fn save_with_goal(&mut self, parents: &[&Tx], rungs: &[Tx], deadline: u32, rung_is_goal: bool) {
        let (parents, children) = (parents.iter().copied().cloned().collect(), rungs.to_vec());
        let ladder =
            LadderSubmission { parents, children, deadline_height: deadline, rung_is_goal };
        assert_eq!(self.answer(Request::Ladder(ladder)).refusal(), None);
    }

    fn arm_with_goal(&mut self, parent: &Tx, rungs: &[Tx], rung_is_goal: bool) {
        let (txs, ladder) = (vec![parent.clone()], Some((rungs.to_vec(), FAR)));
        let armed =
            Arming { txs, ladder, rung_is_goal, funding: None }.vet(&self.pool, &self.chain);
        self.saved.handle_watch(CallId(0), WatchChange::arm(armed.unwrap().unwrap()), None);
        self.reply(CallId(0));
        self.settle();
    }

    fn goal(&mut self) -> &'static str {
        self.settle();
        let mut ladders = self.list(Query::default(), 9).into_iter().filter_map(|it| it.ladder);
        ladders.next().expect("a ladder is saved").goal.as_str()
    }
}

#[test]
fn only_anchors_of_unconfirmed_parents_in_the_call_make_those_the_goal() {
    let commitment = spend(&[coin(0)], 500).outputs(2).anchor().build();
    let (anchor, balance) = (Utxo::anchor_of(&commitment), Utxo::of(&commitment, 0));
    let goal = |parents: &[Tx], coins: &[Utxo], rung_is_goal, chain: &MemoryView| {
        Goal::of(parents, &rungs(spend(coins, 0), 500), rung_is_goal, chain).as_str()
    };
    let (mut chain, parents) = (MemoryView::new(), [commitment]);
    let helps = [anchor.clone(), coin(1)];
    assert_eq!(goal(&parents, &helps, false, &chain), "parents");
    assert_eq!(goal(&parents, &helps, true, &chain), "rung");
    assert_eq!(goal(&[], &helps, false, &chain), "rung");
    assert_eq!(goal(&parents, &[anchor, balance], false, &chain), "rung");
    chain.connect(&parents);
    assert_eq!(goal(&parents, &helps, false, &chain), "rung");
}

#[test]
fn a_restore_to_a_group_keeps_the_goal() {
    let funding = spend(&[coin(0)], 1_000).build();
    let commitment = spend(&[Utxo::of(&funding, 0)], 500).outputs(2).anchor().build();
    let rungs = rungs(spend(&[Utxo::anchor_of(&commitment), coin(1)], 0), 500);
    for is_armed in [false, true] {
        let mut home = Rig::new(Limits::default());
        if is_armed {
            home.arm_with_goal(&commitment, &rungs, false);
        } else {
            assert!(home.relay(&[&funding]));
            home.save_with_goal(&[&commitment], &rungs, FAR, false);
        }
        let mut leader = Rig::leader();
        leader.restore(&home.backup());
        leader.relay(&[&funding]);
        leader.commit();
        assert_eq!(leader.goal(), "parents", "{is_armed}");
    }
}

#[test]
fn a_parent_that_an_earlier_call_has_left_is_no_goal() {
    let ((commitment, rungs), mut rig) = (channel(0), relay());
    rig.submit(&[&commitment]).unwrap_err();
    rig.save_ladder(&[], &rungs, FAR);
    assert_eq!(rig.goal(), "rung");
}

#[test]
fn nothing_raises_a_ladder_while_its_commitment_is_confirmed() {
    for mut rig in [Rig::new(Limits::default()), relay(), Rig::leader()] {
        let (commitment, rungs) = channel(300);
        rig.save_ladder(&[&commitment], &rungs, 4);
        rig.mine(&[&commitment]);
        let rival = spend(&[Utxo::anchor_of(&commitment), coin(2)], 3_000).build();
        assert!(rig.relay(&[&rival]));
        rig.hear_of(&rungs, outbid_by(&[&rival], Some(3_000)));
        (0..4).for_each(|_| rig.mine(&[]));
        rig.save_ladder(&[&commitment], &rungs, 4);
        assert_eq!(rig.place_of(&rungs), (0, PackageState::Waiting));
        assert_eq!(rig.saved.reconciler.ladders.nearest_deadline(), None);
        rig.reorganize(5, &vec![vec![]; 6]);
        rig.settle();
        rig.log.is_some().then(|| rig.commit());
        assert_eq!(rig.place_of(&rungs), (7, PackageState::Pooled));
    }
}

#[test]
fn the_goal_outlasts_restarts_imports_and_repeats_until_the_wallet_asks_for_the_rung() {
    for (rung_is_goal, goal) in [(false, "parents"), (true, "rung")] {
        let ((commitment, rungs), mut rig, mut other) = (channel(300), relay(), relay());
        rig.save_with_goal(&[&commitment], &rungs, FAR, rung_is_goal);
        rig.restart();
        other.import_all(&rig.exports());
        rig.save_with_goal(&[&commitment], &rungs, FAR, false);
        rig.mine(&[&commitment]);
        rig.save_with_goal(&[&commitment], &rungs, FAR, false);
        assert_eq!([rig.goal(), other.goal()], [goal; 2]);
        rig.save_with_goal(&[&commitment], &rungs, FAR, true);
        other.import_all(&rig.exports());
        assert_eq!([rig.goal(), other.goal()], ["rung"; 2]);
    }
}

#[test]
fn an_armed_ladder_fires_with_the_goal_that_it_was_armed_with() {
    for (rung_is_goal, goal) in [(false, "parents"), (true, "rung")] {
        let (mut rig, cheat) = (relay(), spend(&[coin(0)], 1_000).build());
        let claim = spend(&[Utxo::of(&cheat, 0)], 300).anchor().build();
        let rungs = rungs(spend(&[Utxo::anchor_of(&claim), coin(1)], 0), 500);
        rig.arm_with_goal(&claim, &rungs, rung_is_goal);
        rig.arm_with_goal(&claim, &rungs, false);
        rig.restart();
        rig.mine(&[&cheat]);
        assert_eq!(rig.goal(), goal);
        rig.mine(&[&claim]);
        rig.arm_with_goal(&claim, &rungs, false);
        assert_eq!(rig.goal(), goal);
        rig.arm_with_goal(&claim, &rungs, true);
        assert_eq!(rig.goal(), "rung");
    }
}

#[test]
fn a_full_pool_raises_no_ladder_whose_commitment_pays_its_way() {
    let mut rig = relay().into_relay(true);
    let (commitment, rungs) = channel(900_000);
    rig.going_price = Some(FeeRate::new(50, 1));
    rig.save_ladder(&[&commitment], &rungs, FAR);
    let floor = Refusal::new(ferro_pool::Reason::MempoolMinFee, "");
    rig.hear_of(&rungs, Some(Refusal { shortfall_sat: Some(7_000), ..floor }));
    assert_eq!(rig.place_of(&rungs).0, 0);
    assert!(rig.pool.contains(&commitment.txid()));
}

#[test]
fn a_refusal_for_the_floor_that_names_a_rival_raises_a_ladder_whose_commitment_pays_its_way() {
    let ((commitment, rungs), mut rig) = (channel(30_000), relay());
    rig.save_ladder(&[&commitment], &rungs, FAR);
    let refusal = outbid_by(&[&spend(&[coin(0)], 33_000).build()], Some(7_000));
    let reason = ferro_pool::Reason::MempoolMinFee;
    rig.hear_of(&rungs, refusal.map(|refusal| Refusal { reason, ..refusal }));
    assert_eq!(rig.place_of(&rungs).0, 4);
}

#[test]
fn a_side_member_that_no_rung_can_free_stops_neither_the_call_nor_a_climb() {
    for mut rig in [Rig::new(Limits::default()), relay(), Rig::leader()] {
        let (commitment, rungs) = channel(300);
        let side = spend(&[Utxo::of(&commitment, 0), coin(3)], 3_000).build();
        assert!(rig.relay(&[&spend(&[coin(3)], 900_000).build()]));
        rig.save_ladder(&[&commitment, &side], &rungs, FAR);
        assert_eq!(rig.place_of(&rungs).0, 0);
        assert!(rig.relay(&[&spend(&[Utxo::anchor_of(&commitment), coin(2)], 1_500).build()]));
        assert_eq!(rig.place_of(&rungs).0, 2);
        rig.mine(&[]);
        assert_eq!(rig.place_of(&rungs).0, 3);
        assert!(rig.pool.contains(&rungs[3].txid()));
    }
}

#[test]
fn one_ladder_pays_for_a_rival_of_several() {
    for mut rig in [Rig::new(Limits::default()), relay(), Rig::leader()] {
        let parent = spend(&[coin(0)], 500).outputs(3).build();
        let ladders = [0, 1, 2].map(|vout| rungs(spend(&[Utxo::of(&parent, vout)], 0), 1_000));
        ladders.iter().for_each(|rungs| rig.save_ladder(&[&parent], rungs, FAR));
        assert!(rig.relay(&[&spend(&[coin(0), coin(1)], 12_000).build()]));
        for _ in 0..20 {
            rig.run_for(Duration::from_millis(50));
            rig.log.is_some().then(|| rig.apply_entries());
        }
        // A rung of 16,000 sat pays for the rival, but does not improve the diagram.
        let mut places = ladders.map(|rungs| rig.place_of(&rungs));
        places.sort_by_key(|place| place.0);
        assert_eq!(places, [0, 0, 5].map(|rung| (rung, PackageState::Pooled)));
    }
}

/// One ladder at a relay, and what it should pay by plain arithmetic.
struct History {
    rig: Rig,
    commitment: Tx,
    rungs: Vec<Tx>,
    side: Option<Tx>,
    /// That of the commitment.
    fee_sat: u64,
    deadline: u32,
    are_parents_goal: bool,
    rung: usize,
}

impl History {
    fn start(rng: &mut ChaCha8Rng) -> Self {
        let fee_sat = *[0, 300, 4_000, 30_000].choose(rng).unwrap();
        let (commitment, mut children) = channel(fee_sat);
        let (claims, rung_is_goal) = (rng.random_bool(0.25), rng.random_bool(0.25));
        if claims {
            children = rungs(spend(&[Utxo::of(&commitment, 0)], 0), 500);
        }
        let side = rng.random_bool(0.5).then(|| spend(&[Utxo::of(&commitment, 1)], 120).build());
        let (are_parents_goal, deadline) = (!claims && !rung_is_goal, rng.random_range(2..12));
        let (rig, rungs) = (relay(), children);
        let mut history =
            Self { rig, commitment, rungs, side, fee_sat, deadline, are_parents_goal, rung: 0 };
        history.move_price(rng);
        history.send(rung_is_goal);
        history
    }

    fn send(&mut self, rung_is_goal: bool) {
        let parents = Vec::from_iter([&self.commitment].into_iter().chain(&self.side));
        self.rig.save_with_goal(&parents, &self.rungs, self.deadline, rung_is_goal);
    }

    fn move_price(&mut self, rng: &mut ChaCha8Rng) {
        self.rig.going_price = Some(FeeRate::new(*[2, 5, 12, 40, 90].choose(rng).unwrap(), 1));
    }

    fn is_commitment_confirmed(&self) -> bool {
        self.rig.chain.confirmed_height(&self.commitment.txid()).is_some()
    }

    fn step(&mut self, rng: &mut ChaCha8Rng) {
        match rng.random_range(0..8) {
            0..3 => self.move_price(rng),
            3..6 => {
                let closes = rng.random_bool(0.3) && !self.is_commitment_confirmed();
                self.rig.mine(&Vec::from_iter(closes.then_some(&self.commitment)));
                self.rung +=
                    usize::from(!(self.are_parents_goal && self.is_commitment_confirmed()));
            }
            6 => self.rig.restart(),
            _ => self.send(false),
        }
    }

    fn gets_goal_into_next_block(&self, rung: usize) -> bool {
        let child = FeeRate::new(500 << rung, self.rungs[rung].vsize());
        let parent = FeeRate::new(self.fee_sat as i64, self.commitment.vsize());
        let feerate = match self.is_commitment_confirmed() {
            true => child,
            false if self.are_parents_goal => parent.higher(parent + child),
            false => child.lower(parent + child),
        };
        feerate.cmp_rate(self.rig.going_price.unwrap()).is_ge()
    }

    fn expected_rung(&mut self) -> usize {
        let top = self.rungs.len() - 1;
        if !(self.are_parents_goal && self.is_commitment_confirmed()) {
            let is_near = self.rig.chain.tip().height + 2 >= self.deadline;
            let cheapest = (self.rung..top).find(|rung| self.gets_goal_into_next_block(*rung));
            self.rung = cheapest.filter(|_| !is_near).unwrap_or(top);
        }
        self.rung
    }
}

#[test]
fn random_ladders_show_just_the_rung_that_their_goal_calls_for() {
    for seed in 0..500 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut history = History::start(&mut rng);
        for step in 0..12 {
            let shown = history.rig.place_of(&history.rungs).0;
            assert_eq!(shown, history.expected_rung(), "seed {seed}, step {step}");
            history.step(&mut rng);
        }
    }
}
