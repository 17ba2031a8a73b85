//! A member without a leader, and the rivals and endings of its ladders.

use ferro_node::Excerpt;

use super::*;

/// Its rungs spend a confirmed anchor, which anybody can, and a key's coin. The last of `roles` has it.
struct Scene {
    group: Group,
    roles: [usize; 3],
    anchor: Utxo,
    rungs: Vec<Tx>,
}

impl Scene {
    fn new(deadline_height: u32) -> Self {
        let mut group = Group::new(40);
        let commitment = TxBuilder::new([Utxo::genesis(0)]).fee_sat(500).anchor().build();
        group.mine(vec![commitment.clone()]);
        let anchor = Utxo::anchor_of(&commitment);
        let rungs = Vec::from_iter((0..8).map(|rung| child(&anchor, 1, 1_000 << rung)));
        group.call_leader(ladder(&rungs, deadline_height));
        group.run_ms(2_000);
        Self { roles: group.roles(), group, anchor, rungs }
    }

    fn kill_the_others(&mut self) {
        self.roles[..2].iter().for_each(|host| self.group.rig.kill(*host, 0));
        self.group.run_ms(3_000);
    }

    fn cut_off(&mut self) {
        self.roles[..2].iter().for_each(|host| self.group.rig.cut(*host, self.roles[2]));
        self.group.run_ms(15_000);
    }

    /// Gives the builder a rival that is paid from this coin. The rungs' own is 1.
    fn send_rival(&mut self, coin: u32, fee_sat: u64) -> Tx {
        let rival = child(&self.anchor, coin, fee_sat);
        self.group.call(BUILDER, package(&rival));
        rival
    }

    /// Runs with a router, which brings the leader's commits or says that the group has stalled at `stalled_at`.
    fn route_for_ms(&mut self, ms: u64, stalled_at: Option<u64>) {
        let [leader, _, member] = self.roles;
        for _ in 0..ms / 100 {
            let rig = &self.group.rig;
            let call = stalled_at.map(Call::NoteStall).or_else(|| {
                let bytes = rig.node(leader).excerpt(rig.node(member).committed())?.encode();
                Some(Call::TakeExcerpt(Box::new(Excerpt::decode(&bytes).unwrap())))
            });
            call.map(|call| self.group.call(member, call));
            self.group.run_ms(100);
        }
    }

    fn shown(&self) -> Option<usize> {
        self.group.shown(&self.rungs)
    }
}

fn child(anchor: &Utxo, coin: u32, fee_sat: u64) -> Tx {
    TxBuilder::new([anchor.clone(), Utxo::genesis(coin)]).fee_sat(fee_sat).build()
}

#[test]
fn a_sole_survivor_outbids_each_rival_by_its_quote_and_no_more() {
    for blocks in [0, 5] {
        let mut scene = Scene::new(99);
        scene.kill_the_others();
        (0..blocks).for_each(|_| scene.group.mine(Vec::new()));
        scene.send_rival(2, 2_500);
        scene.group.run_ms(5_000);
        assert_eq!(scene.shown(), None, "an election may still come");
        scene.group.run_ms(3_000);
        assert_eq!(scene.shown(), Some(2), "{blocks}");
        scene.send_rival(3, 9_000);
        scene.group.run_ms(4_000);
        assert_eq!(scene.shown(), Some(4), "{blocks}");
    }
}

#[test]
fn a_block_does_not_keep_a_sole_survivor_from_outbidding_a_rival() {
    let mut scene = Scene::new(99);
    scene.kill_the_others();
    scene.send_rival(2, 2_500);
    scene.group.run_ms(3_000);
    scene.group.mine(Vec::new());
    scene.group.run_ms(7_000);
    assert_eq!(scene.shown(), Some(2));
}

#[test]
fn a_member_that_is_cut_off_outbids_no_bump_of_its_wallet() {
    let mut scene = Scene::new(99);
    scene.cut_off();
    for fee_sat in [2_500, 9_000] {
        let bump = child(&scene.anchor, 1, fee_sat);
        assert!(scene.group.submit(&bump));
        scene.group.run_ms(30_000);
        assert_eq!(scene.group.shown(&[bump]), Some(0));
    }
}

#[test]
fn a_rival_with_the_wallets_key_is_outbid_only_if_a_router_knows_of_no_call_that_was_missed() {
    let mut scene = Scene::new(99);
    scene.kill_the_others();
    let committed = scene.group.rig.node(scene.roles[2]).committed();
    scene.send_rival(1, 2_500);
    scene.route_for_ms(20_000, Some(committed + 1));
    assert_eq!(scene.shown(), None);
    scene.route_for_ms(4_000, Some(committed));
    assert_eq!(scene.shown(), Some(2));
}

#[test]
fn a_sole_survivor_outbids_no_bump_that_it_has_parked() {
    let mut scene = Scene::new(99);
    scene.kill_the_others();
    let (member, bump) = (scene.roles[2], child(&scene.anchor, 1, 2_500));
    let after = scene.group.rig.node(member).committed();
    let routing = ferro_node::Routing { after, is_parked: true };
    scene.group.call(member, Call::Routed(routing, Box::new(package(&bump))));
    scene.route_for_ms(30_000, Some(after));
    assert_eq!(scene.group.shown(&[bump]), Some(0));
}

#[test]
fn a_member_that_is_cut_off_follows_the_commits_that_a_router_brings() {
    for is_sent_again in [false, true] {
        let mut scene = Scene::new(7);
        scene.cut_off();
        scene.group.call_leader(Call::Abandon(scene.rungs[0].txid()));
        if is_sent_again {
            scene.group.call_leader(ladder(&scene.rungs, 7));
        }
        scene.route_for_ms(500, None);
        scene.kill_the_others();
        (0..3).for_each(|_| scene.group.mine(Vec::new()));
        scene.group.run_ms(5_000);
        assert_eq!(scene.shown(), Some(if is_sent_again { 7 } else { 0 }));
    }
}

#[test]
fn a_sole_survivor_waits_for_nobody_at_its_deadline_once_a_router_keeps_saying_that_it_misses_nothing()
 {
    for (told_ms, rung) in [(200, 0), (2_000, 7)] {
        let mut scene = Scene::new(5);
        scene.kill_the_others();
        let committed = scene.group.rig.node(scene.roles[2]).committed();
        scene.route_for_ms(told_ms, Some(committed));
        scene.group.mine(Vec::new());
        assert_eq!(scene.shown(), Some(rung));
    }
}
