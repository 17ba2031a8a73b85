//! One member, beside a log that commits when it is told to. The simulator runs whole groups.

mod failed_reads;

use ferro_group::Restraint;
use ferro_wire::NodeId;

use super::calls::lone;
use super::*;
use crate::Log;
use crate::PackageState::Pooled;
use crate::{EventKind, LadderSubmission};

#[derive(Default)]
pub(super) struct TestLog {
    is_leading: bool,
    pub awaits_records: bool,
    pub has_third_format: bool,
    pub has_other_leader: bool,
    pub is_catching_up: bool,
    pub entries: Vec<Vec<u8>>,
    applied: usize,
    pub notes: Vec<Vec<u8>>,
    pub tokens: u64,
}

impl Log for TestLog {
    fn leader(&self) -> Option<NodeId> {
        (self.is_leading || self.has_other_leader).then_some(NodeId([0; 32]))
    }

    fn may_judge(&self) -> bool {
        self.is_leading
    }

    fn is_leading(&self) -> bool {
        self.is_leading
    }

    fn is_caught_up(&self) -> bool {
        !self.is_catching_up
    }

    fn restraint(&self) -> Restraint {
        Restraint::None
    }

    fn has_fourth_format(&self) -> bool {
        !self.has_third_format
    }

    fn is_complete(&self) -> bool {
        !self.awaits_records
    }

    fn propose(&mut self, entry: Vec<u8>) -> Option<u64> {
        self.entries.push(entry);
        Some(self.entries.len() as u64)
    }

    fn confirm(&mut self) -> u64 {
        self.tokens += 1;
        self.tokens
    }

    fn members(&self) -> Vec<NodeId> {
        vec![NodeId([0; 32])]
    }

    fn behind(&self, _: u64) -> Vec<NodeId> {
        Vec::new()
    }

    fn is_linked(&self, _: NodeId) -> bool {
        true
    }

    fn may_send(&self) -> bool {
        true
    }

    fn send(&mut self, _: NodeId, note: Vec<u8>) {
        self.notes.push(note);
    }

    fn unapplied(&self) -> Vec<(u64, Vec<u8>)> {
        (1..).zip(self.entries.iter().cloned()).skip(self.applied).collect()
    }
}

impl TestLog {
    /// The next leader lacks the entries that were not committed.
    pub fn drop_unapplied(&mut self) {
        self.entries.truncate(self.applied);
    }
}

impl Rig {
    /// Starts with an empty pool. A member applies again what its disk lacks, and then leads.
    pub(super) fn start_again(&mut self) {
        self.restart();
        if let Some(log) = &mut self.log {
            (log.applied, log.is_leading) = (self.saved.applied().index as usize, false);
            log.notes.clear();
            self.apply_entries();
            self.lead(true);
        }
    }

    pub(super) fn leader() -> Self {
        let mut rig = Self::new(Limits::default());
        rig.join_new_group();
        rig
    }

    pub(super) fn join_new_group(&mut self) {
        (self.settings.is_member, self.log) = (true, Some(TestLog::default()));
        self.restart();
        self.lead(true);
    }

    pub(super) fn log(&mut self) -> &mut TestLog {
        self.log.as_mut().expect("it is a member")
    }

    pub(super) fn lead(&mut self, is_leading: bool) {
        self.log().is_leading = is_leading;
        self.with(Saved::handle_leader_change);
    }

    /// Has this leader adopt what `member` has of its own, which restarts halfway.
    pub(super) fn adopt_from(&mut self, member: &mut Self) {
        for round in 0..4 {
            member.log().entries.clone_from(&self.log().entries);
            member.apply_entries();
            member.run_for(Duration::from_millis(300));
            let notes = std::mem::take(&mut member.log().notes);
            if round == 0 {
                member.restart();
            } else {
                self.log().notes.extend(notes);
                self.commit();
            }
        }
        assert!(!member.saved.has_unlogged());
    }

    pub(super) fn take_notes_of(&mut self, member: &mut Self) {
        assert!(!member.log().notes.is_empty());
        self.log().notes.append(&mut member.log().notes);
    }

    pub(super) fn deliver_notes(&mut self) {
        for note in std::mem::take(&mut self.log().notes) {
            self.with(|saved, cx| saved.handle_note(NodeId([0; 32]), &note, cx));
        }
    }

    pub(super) fn apply_entries(&mut self) {
        while let Some((index, entry)) = self.log().unapplied().into_iter().next() {
            self.log().applied += 1;
            self.with(|saved, cx| saved.apply(index, &entry, cx)).unwrap();
        }
    }

    /// Delivers the notes and commits the entries, until there are no more.
    pub(super) fn commit(&mut self) {
        for _ in 0..4 {
            self.deliver_notes();
            self.apply_entries();
            let token = self.log().tokens;
            self.with(|saved, _| saved.handle_confirmed(token));
            self.run_for(Duration::from_millis(300));
        }
        let is_at_rest = self.log().unapplied().is_empty();
        self.audit(is_at_rest);
    }
}

fn payment(fee_sat: u64) -> Tx {
    spend(&[coin(0)], fee_sat).build()
}

#[test]
fn two_calls_that_end_parts_of_one_record_are_logged_in_turn() {
    let mut rig = Rig::leader();
    let parent = spend(&[coin(0)], 1_000).outputs(3).build();
    let child = |vout, fee_sat| spend(&[Utxo::of(&parent, vout)], fee_sat).build();
    let old = [0, 1, 2].map(|vout| child(vout, 1_000));
    rig.send(&[&parent, &old[0], &old[1], &old[2]]);
    rig.commit();
    for vout in [0, 1] {
        rig.send(&[&child(vout, 5_000)]);
    }
    assert_eq!(rig.log().entries.len(), 2, "the second bump waits");
    rig.commit();
    rig.restart();
    rig.commit();
    assert_eq!(old.each_ref().map(|tx| rig.state(tx)), [None, None, Some(Pooled)]);
    assert!(rig.events.iter().all(|event| !matches!(event.kind, EventKind::Displaced { .. })));
}

#[test]
fn a_late_copy_of_an_ended_package_is_no_news_of_its_remainder() {
    let ([mut leader, mut member], (parent, child)) =
        ([(); 2].map(|()| Rig::leader()), rescue(5_000, 1));
    member.lead(false);
    let txs = vec![parent.clone(), child.clone()];
    member.route(Request::Submit(Submission { txs, max_feerate: None, by_courier: true }), 0, true);
    member.lead(true);
    member.run_for(Duration::from_millis(300));
    let notes = std::mem::take(&mut member.log().notes);
    assert!(!notes.is_empty());

    leader.send(&[&parent, &child]);
    leader.commit();
    leader.send(&[&payment(9_000)]);
    leader.commit();
    leader.mine(&[&payment(9_000)]);
    assert_eq!(leader.state(&child), Some(PackageState::Conflicted));
    leader.log().notes = notes;
    leader.deliver_notes();
    assert_eq!(leader.story().last(), Some(&"conflicted"));
    leader.commit();
    assert_eq!(leader.story().last(), Some(&"conflicted"));
}

#[test]
fn a_late_call_brings_back_nothing_that_was_abandoned_since() {
    let mut rig = Rig::leader();
    rig.route(Request::Abandon(payment(500).txid()), 0, false);
    rig.commit();
    for is_parked in [false, true] {
        let late = rig.route(lone(&payment(500)), 0, is_parked);
        assert!(matches!(rig.replies[&late], Reply::Void { committed: 1, has_ended: true }));
    }
    let new = rig.route(lone(&payment(500)), 1, false);
    rig.commit();
    assert!(rig.verdict(new).is_ok());
}

#[test]
fn without_a_leader_an_uncommitted_ladder_climbs_only_for_its_deadline() {
    let mut rig = Rig::leader();
    let children = Vec::from([1_000, 4_000, 9_000].map(payment));
    let ladder = LadderSubmission {
        parents: Vec::new(),
        children: children.clone(),
        deadline_height: 5,
        rung_is_goal: false,
    };
    let call = rig.call(Request::Ladder(ladder));
    rig.lead(false);
    assert!(matches!(rig.replies[&call], Reply::Undecided));
    rig.restart();
    for rung in [0, 0, 2] {
        rig.mine(&[]);
        assert!(rig.pool.contains(&children[rung].txid()));
    }
}

#[test]
fn records_from_before_the_group_end_each_other_in_whatever_order_they_are_adopted() {
    let mut home = Rig::new(Limits::default());
    let exports = [500, 5_000].map(|fee_sat| {
        home.submit(&[&payment(fee_sat)]).unwrap();
        let has_it = |bytes: &Vec<u8>| {
            bytes
                .windows(payment(fee_sat).bytes().len())
                .any(|window| window == payment(fee_sat).bytes())
        };
        home.exports().into_iter().find(has_it).unwrap()
    });
    for order in [[0, 1], [1, 0]] {
        let mut rig = Rig::leader();
        for at in order {
            rig.call(Request::Import(Box::new(crate::Import::decode(&exports[at]).unwrap())));
            rig.commit();
        }
        assert_eq!([500, 5_000].map(|fee_sat| rig.state(&payment(fee_sat))), [None, Some(Pooled)]);
    }
}

/// Each node has missed more of the calls than the next.
#[test]
fn endings_from_before_the_group_hold_whichever_member_is_adopted_first() {
    let tx = |number, fee_sat| spend(&[coin(number)], fee_sat).build();
    let [abandoned, sent_again, bumped, kept] = [0, 1, 2, 3].map(|number| tx(number, 500));
    let (bump, abandon) = (tx(2, 5_000), |tx: &Tx| Request::Abandon(tx.txid()));
    let calls = [
        Vec::from([&abandoned, &sent_again, &bumped, &kept].map(lone)),
        vec![abandon(&abandoned), abandon(&sent_again), lone(&bump)],
        vec![lone(&sent_again), abandon(&bump)],
    ];
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let mut leader = Rig::leader();
        let mut members = order.map(|last| {
            let mut member = Rig::new(Limits::default());
            for call in calls[..=last].concat() {
                member.call(call);
                member.settle();
            }
            member.join_new_group();
            leader.adopt_from(&mut member);
            member
        });
        members.iter_mut().for_each(|member| leader.adopt_from(member));
        for rig in members.iter_mut().chain([&mut leader]) {
            let states = [&abandoned, &bumped, &bump, &sent_again, &kept].map(|tx| rig.state(tx));
            assert_eq!(states, [None, None, None, Some(Pooled), Some(Pooled)], "{order:?}");
        }
    }
}

#[test]
fn a_ladder_from_before_the_group_climbs_only_once_every_member_has_handed_in_its_records() {
    let (mut rig, children) = (Rig::new(Limits::default()), [1_000, 4_000].map(payment));
    let ladder = LadderSubmission {
        parents: Vec::new(),
        children: children.to_vec(),
        deadline_height: 99,
        rung_is_goal: false,
    };
    rig.call(Request::Ladder(ladder));
    rig.settle();
    rig.join_new_group();
    for (awaits_records, rung) in [(true, 0), (false, 1)] {
        rig.log().awaits_records = awaits_records;
        for _ in 0..2 {
            rig.commit();
            rig.mine(&[]);
        }
        rig.commit();
        assert!(rig.pool.contains(&children[rung].txid()));
    }
}

#[test]
fn lost_entries_come_after_the_shared_ones_and_before_the_resumed_group_s() {
    let tx = |number, fee_sat| spend(&[coin(number)], fee_sat).build();
    let [abandoned, sent_again, bumped, lost, ended_later] = [0, 1, 2, 3, 4].map(|n| tx(n, 500));
    let (bump, abandon) = (tx(2, 5_000), |tx: &Tx| Request::Abandon(tx.txid()));
    let run = |rig: &mut Rig, calls: Vec<Request>| {
        for call in calls {
            rig.route(call, rig.saved.applied().index, false);
            rig.commit();
        }
    };
    let [mut silent, mut resumed] = [(); 2].map(|()| Rig { audit: None, ..Rig::leader() });
    run(&mut silent, [&abandoned, &sent_again, &bumped].map(lone).into());
    resumed.log().entries.clone_from(&silent.log().entries);
    resumed.commit();
    let endings = [abandon(&abandoned), abandon(&sent_again)];
    run(&mut silent, [[lone(&ended_later), lone(&bump)], endings].concat());
    silent.send(&[&lost]);
    run(&mut resumed, vec![lone(&sent_again), abandon(&ended_later)]);

    silent.lead(false);
    let unapplied = silent.log().unapplied().into_iter().map(|(_, entry)| entry.into()).collect();
    let divergence = ferro_group::Divergence { last: 3, undo_after: Some(1), unapplied };
    silent.with(|saved, cx| saved.handle_divergence(&divergence, cx)).unwrap();
    silent.settle();
    silent.join_new_group();
    resumed.adopt_from(&mut silent);
    for rig in [&mut resumed, &mut silent] {
        assert_eq!([&abandoned, &bumped, &ended_later].map(|tx| rig.state(tx)), [None; 3]);
        assert_eq!([&sent_again, &bump, &lost].map(|tx| rig.state(tx)), [Some(Pooled); 3]);
    }
}

#[test]
fn a_member_that_starts_alone_takes_its_records_into_the_next_group() {
    let (mut rig, other) = (Rig::leader(), spend(&[coin(1)], 500).build());
    rig.send(&[&payment(500)]);
    rig.commit();
    (rig.settings.is_member, rig.log) = (false, None);
    rig.restart();
    rig.settle();
    rig.join_new_group();
    assert_eq!((rig.saved.applied().index, rig.saved.stats().parked), (0, 1));
    rig.send(&[&other]);
    rig.commit();
    rig.restart();
    rig.commit();
    assert_eq!((rig.saved.stats().parked, rig.saved.stats().pooled), (0, 2));
}

#[test]
fn listeners_hear_of_a_parked_call_s_end_and_not_that_it_is_saved() {
    let mut rig = Rig::leader();
    rig.lead(false);
    rig.route(lone(&payment(500)), 0, true);
    rig.lead(true);
    rig.route(Request::Abandon(payment(500).txid()), 0, false);
    rig.commit();
    assert_eq!((rig.story(), rig.saved.stats().parked), (vec!["ended"], 0));
}

#[test]
fn a_member_that_may_have_missed_an_ending_outbids_nothing_until_it_has_a_leader() {
    use super::ladders::rung;
    let (parent, rivals_child) = rescue(10_000, 1);
    for rival in [None, Some(rivals_child), Some(payment(10_000))] {
        let mut rig = Rig::leader();
        let (parents, children) = (vec![parent.clone()], (0..5).map(rung).collect());
        rig.answer(Request::Ladder(LadderSubmission {
            parents,
            children,
            deadline_height: 50,
            rung_is_goal: false,
        }));
        rig.lead(false);
        assert!(rival.iter().all(|rival| rig.relay(&[rival])));
        (0..3).for_each(|_| rig.mine(&[]));
        rig.run_for(Duration::from_secs(60));
        assert_eq!(rig.rung().0, 0);
        rig.lead(true);
        (0..3).for_each(|_| rig.commit());
        assert!(matches!(rig.rung(), (1.., Pooled)), "{:?}", rig.rung());
    }
}

#[test]
fn a_ladder_does_not_outbid_its_parked_bump() {
    let mut rig = Rig::leader();
    let (parents, children) = (Vec::new(), Vec::from([1_000, 90_000].map(payment)));
    rig.answer(Request::Ladder(LadderSubmission {
        parents,
        children,
        deadline_height: 50,
        rung_is_goal: false,
    }));
    rig.lead(false);
    rig.route(lone(&payment(9_000)), 1, true);
    rig.lead(true);
    // The requests for adoption are lost for a while.
    rig.settle();
    rig.log().notes.retain(|note| note.len() < payment(9_000).bytes().len());
    (0..2).for_each(|_| rig.commit());
    assert_eq!([1_000, 9_000].map(|fee_sat| rig.state(&payment(fee_sat))), [None, Some(Pooled)]);
}

#[test]
fn of_two_calls_in_doubt_the_dearer_ends_the_other() {
    let mut rig = Rig::leader();
    rig.answer(lone(&spend(&[coin(1)], 500).build()));
    rig.route(lone(&payment(500)), 1, false);
    rig.lead(false);
    // Its router is one commit behind.
    rig.route(lone(&payment(9_000)), 0, true);
    rig.lead(true);
    rig.commit();
    assert_eq!([500, 9_000].map(|fee_sat| rig.state(&payment(fee_sat))), [None, Some(Pooled)]);
}

#[test]
fn armed_records_that_a_resumed_group_has_lost_are_adopted_and_those_that_it_has_ended_are_not() {
    let justice = |number| spend(&[Utxo::of(&spend(&[coin(number)], 500).build(), 0)], 900).build();
    let [shared, ended, lost, lost_and_ended, new] = [0, 1, 2, 3, 4].map(justice);
    let arm = |rig: &mut Rig, tx: &Tx| {
        let arming = crate::Arming {
            txs: vec![tx.clone()],
            ladder: None,
            funding: None,
            rung_is_goal: false,
        };
        let change = crate::WatchChange::arm(arming.vet(&rig.pool, &rig.chain).unwrap().unwrap());
        rig.saved.handle_watch(CallId(0), change, None);
        rig.commit();
    };
    let (mut silent, mut resumed) = (Rig::leader(), Rig::leader());
    [&shared, &ended].into_iter().for_each(|tx| arm(&mut silent, tx));
    resumed.log().entries.clone_from(&silent.log().entries);
    resumed.commit();
    [&lost, &lost_and_ended].into_iter().for_each(|tx| arm(&mut silent, tx));
    arm(&mut resumed, &new);
    for tx in [&ended, &lost_and_ended] {
        resumed.answer_after(resumed.saved.applied().index, Request::Abandon(tx.txid()));
    }

    silent.lead(false);
    let divergence =
        ferro_group::Divergence { last: 2, undo_after: Some(2), unapplied: Vec::new() };
    silent.with(|saved, cx| saved.handle_divergence(&divergence, cx)).unwrap();
    silent.settle();
    silent.join_new_group();
    resumed.adopt_from(&mut silent);
    silent.restart();
    for rig in [&mut resumed, &mut silent] {
        assert_eq!([&shared, &lost, &new].map(|tx| rig.state(tx)), [Some(PackageState::Armed); 3]);
        assert_eq!((rig.saved.watch_stats().armed, rig.saved.stats().parked), (3, 0));
    }
}

#[test]
fn a_buried_record_ends_although_the_builders_tips_were_unknown_for_a_moment() {
    let mut rig = Rig::leader();
    rig.answer(lone(&payment(500)));
    rig.lead(false);
    rig.mine(&[&payment(500)]);
    (0..rig.settings.keep_blocks).for_each(|_| rig.mine(&[]));
    rig.lead(true);
    rig.with(|saved, cx| {
        cx.agreed_height = 0;
        saved.handle_timeout(cx);
    });
    assert_eq!(rig.log().entries.len(), 1);
    rig.commit();
    assert_eq!(rig.story().last(), Some(&"ended"));
}

#[test]
fn a_member_s_records_do_not_run_alone_and_a_former_member_s_do_even_if_damaged() {
    let mut member = Rig::leader();
    member.send(&[&payment(500)]);
    member.commit();
    let disk = member.saved.reconciler.records.store.reader();
    assert_eq!(Saved::check_may_run_alone(&**disk, false), Err(crate::LoadError::OfMember));
    let former = crate::MemorySaved::default();
    former.set_loss(Some(crate::Loss::Damaged));
    assert_eq!(Saved::check_may_run_alone(&former, true), Ok(()));
}
