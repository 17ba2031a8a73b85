//! A group that lacks what any member's key has seen fires no close, and one that lacks nothing fires unaided.

use std::collections::BTreeMap;
use std::sync::Arc;

use ferro_chain::genesis_outpoint;
use ferro_node::{Claim, GroupReach, Memo, MemorySaved, WatchChange};

use super::*;

const LOCK_HEIGHT: u32 = 5;

/// A copy of a member's records and of its log.
type Backup = [BTreeMap<u64, Vec<u8>>; 2];

/// A group with one channel, whose members keep witnesses beside their keys.
struct Witnessed {
    group: Group,
    witnesses: BTreeMap<usize, GroupReach>,
}

fn state(sequence: u64) -> Tx {
    TxBuilder::new([Utxo::genesis(1)]).fee_sat(1_000 + sequence).lock_time(LOCK_HEIGHT).build()
}

impl Witnessed {
    /// State 1 is armed.
    fn new(seed: u64) -> Self {
        let mut it = Self { group: Group::new(seed), witnesses: BTreeMap::new() };
        it.arm(1);
        it
    }

    fn arm(&mut self, sequence: u64) {
        let slot = "channel".parse().expect("a label");
        let memo = Memo { claim: Some(Claim { slot, sequence }), ..Memo::default() };
        let (txs, funding) = (vec![state(sequence)], Some(genesis_outpoint(1)));
        let arming = Call::Arm(Arming { txs, ladder: None, funding, rung_is_goal: false });
        let reply = self.group.call_leader(Call::Noted(Arc::new(memo), Box::new(arming)));
        assert!(matches!(reply, SavedReply::Watching(Ok(_))), "{reply:?}");
        self.group.run_ms(500);
    }

    fn kill(&mut self, host: usize) {
        if self.group.rig.is_running(host) {
            self.witnesses.extend(self.group.rig.node(host).testimony().map(|it| (host, it)));
            self.group.rig.kill(host, usize::MAX);
        }
    }

    fn start(&mut self, host: usize) {
        self.group.rig.start(host);
        if let Some(seen) = self.witnesses.get(&host) {
            self.group.rig.node_mut(host).set_witnessed(*seen);
        }
    }

    fn back_up(&self, host: usize) -> Backup {
        let host = &self.group.rig.hosts[host];
        [host.saved.reader().records(), host.log.records()]
    }

    fn put_back(&mut self, host: usize, [saved, log]: Backup) {
        self.kill(host);
        let host = &mut self.group.rig.hosts[host];
        host.saved.wipe();
        host.saved.reader().apply(saved.into_iter().map(|(key, bytes)| (key, Some(bytes))));
        host.log = MemorySaved::from_iter(log);
    }

    fn put_all_back(&mut self, backups: [Backup; 3]) {
        MEMBERS.into_iter().zip(backups).for_each(|(host, it)| self.put_back(host, it));
    }

    fn start_all(&mut self) {
        MEMBERS.into_iter().for_each(|host| self.start(host));
        self.group.run_ms(5_000);
    }

    fn mark_complete(&mut self, host: usize, releases: bool) {
        let reply = self.group.call(host, Call::Vouch { releases });
        assert!(matches!(reply, Reply::Saved(SavedReply::Watching(Ok(_)))), "{reply:?}");
        self.group.call(host, Call::MarkComplete);
        self.group.run_ms(500);
    }

    fn mark_all_complete(&mut self) {
        MEMBERS.into_iter().for_each(|host| self.mark_complete(host, false));
    }

    fn end_lock(&mut self) {
        (0..LOCK_HEIGHT).for_each(|_| self.group.mine(Vec::new()));
    }

    /// The state that the builder has, once there has been time for one to fire.
    fn fired(&mut self) -> Option<usize> {
        self.group.run_ms(5_000);
        self.group.shown(&[1, 2, 3].map(state)).map(|at| at + 1)
    }

    fn incomplete(&self) -> Vec<usize> {
        let rig = &self.group.rig;
        let is_marked = |host: &usize| rig.node(*host).incomplete().is_some();
        MEMBERS.into_iter().filter(|host| rig.is_running(*host)).filter(is_marked).collect()
    }

    /// State 2 is lost with every member's directory, and only `knowing` has a witness of it.
    fn after_loss(seed: u64, knowing: usize) -> Self {
        let mut it = Self::new(seed);
        let backups = MEMBERS.map(|host| it.back_up(host));
        let old = MEMBERS.map(|host| it.group.rig.node(host).testimony().map(|it| (host, it)));
        it.arm(2);
        it.put_all_back(backups);
        it.witnesses.extend(old.into_iter().flatten().filter(|(host, _)| *host != knowing));
        it
    }

    /// The second member has missed state 2 and the third is silent. The first goes on from a copy without it.
    fn resumed(seed: u64) -> (Self, [usize; 3]) {
        let mut it = Self::new(seed);
        let [first, second, third] = it.group.roles();
        let backup = it.back_up(first);
        it.kill(second);
        it.arm(2);
        it.kill(third);
        it.put_back(first, backup);
        [first, second].into_iter().for_each(|host| it.start(host));
        it.group.run_ms(3_000);
        for host in [first, second] {
            it.group.call(host, Call::ResumeGroup);
        }
        it.group.run_ms(3_000);
        assert!(it.group.rig.node(first).left_out().is_some());
        (it, [first, second, third])
    }

    /// Lets `host` greet the others and no more.
    fn start_and_kill(&mut self, host: usize) {
        self.start(host);
        let has_heard = |rig: &Rig| {
            let mut others = MEMBERS.into_iter().filter(|other| *other != host);
            let awaits = |other| rig.node(other).group().is_some_and(|it| !it.awaited.is_empty());
            !others.any(awaits)
        };
        self.group.run_ms(20);
        while !has_heard(&self.group.rig) {
            self.group.run_ms(1);
        }
        self.kill(host);
    }
}

#[test]
fn no_leader_fires_a_state_that_any_witness_knows_to_be_old() {
    for (seed, knowing) in (0..4).flat_map(|seed| MEMBERS.map(|knowing| (seed, knowing))) {
        let mut it = Witnessed::after_loss(seed, knowing);
        it.end_lock();
        it.group.rig.hosts[knowing].saved.delay = Duration::from_millis(300 * seed);
        it.group.rig.hosts[knowing].hears_blocks = seed % 2 == 0;
        it.start_all();
        assert_eq!((it.fired(), it.incomplete()), (None, vec![knowing]), "{seed} {knowing}");
    }
}

#[test]
fn a_witness_counts_although_its_member_dies_before_it_has_caught_up() {
    let [first, second, knowing] = MEMBERS;
    let mut it = Witnessed::after_loss(5, knowing);
    it.end_lock();
    [first, second].into_iter().for_each(|host| it.start(host));
    it.start_and_kill(knowing);
    assert_eq!(it.fired(), None);
    let leader = it.group.roles()[0];
    assert_eq!(it.incomplete(), [leader]);
    it.mark_complete(leader, false);
    assert_eq!(it.fired(), None);
    it.mark_complete(leader, true);
    assert_eq!(it.fired(), Some(1));
}

#[test]
fn a_close_fires_although_a_member_dies_before_it_has_caught_up() {
    for is_disk_old in [false, true] {
        let mut it = Witnessed::new(6);
        let [first, second, dying] = MEMBERS;
        let backup = it.back_up(dying);
        it.arm(2);
        MEMBERS.into_iter().for_each(|host| it.kill(host));
        is_disk_old.then(|| it.put_back(dying, backup));
        it.end_lock();
        [first, second].into_iter().for_each(|host| it.start(host));
        it.start_and_kill(dying);
        assert_eq!((it.fired(), it.incomplete()), (Some(2), vec![]));
    }
}

#[test]
fn a_resumed_group_holds_its_closes_if_nobody_brings_what_a_witness_has_seen() {
    for way in ["given up here", "given up elsewhere", "replaced", "replaced as it returns"] {
        let (mut it, [first, second, third]) = Witnessed::resumed(7);
        it.end_lock();
        match way {
            "given up here" => it.mark_complete(first, false),
            "given up elsewhere" => it.mark_complete(second, false),
            _ => {
                if way == "replaced as it returns" {
                    it.group.rig.hosts[third].saved.delay = Duration::from_secs(5);
                    it.start(third);
                    it.group.run_ms(2_000);
                    it.group.rig.hosts[third].saved.delay = Duration::ZERO;
                }
                it.put_back(third, Backup::default());
                it.witnesses.remove(&third);
                it.start(third);
            }
        }
        assert_eq!(it.fired(), None, "{way}");
        assert_eq!(it.incomplete().is_empty(), way == "given up here", "{way}");
        it.mark_complete(first, false);
        assert_eq!(it.fired(), None, "{way}");
        it.group.call_leader(Call::Abandon(state(1).txid()));
        it.arm(2);
        assert_eq!(it.fired(), Some(2), "{way}");
    }
}

#[test]
fn a_resumed_group_goes_on_unaided_once_a_member_has_brought_what_it_lacked() {
    for seed in 8..12 {
        let (mut it, [.., third]) = Witnessed::resumed(seed);
        it.end_lock();
        it.start(third);
        assert_eq!((it.fired(), it.incomplete()), (Some(2), vec![]), "{seed}");
    }
}

#[test]
fn a_restart_holds_no_close_that_was_armed_since_the_loss() {
    let knowing = MEMBERS[0];
    let mut it = Witnessed::after_loss(12, knowing);
    it.start_all();
    it.arm(2);
    it.kill(knowing);
    it.start(knowing);
    it.end_lock();
    assert_eq!((it.fired(), it.incomplete()), (None, vec![knowing]));
    it.mark_complete(knowing, false);
    assert_eq!(it.fired(), Some(2));
}

#[test]
fn a_second_loss_holds_what_was_armed_since_the_first() {
    for is_marked_between in [false, true] {
        let mut it = Witnessed::after_loss(13, MEMBERS[0]);
        it.start_all();
        is_marked_between.then(|| it.mark_all_complete());
        it.arm(2);
        let backups = MEMBERS.map(|host| it.back_up(host));
        it.arm(3);
        it.put_all_back(backups);
        it.end_lock();
        it.start_all();
        it.mark_all_complete();
        assert_eq!(it.fired(), None);
    }
}

#[test]
fn a_witness_from_before_a_recovery_accuses_nobody() {
    for (is_emptied, recoveries) in [(false, 1), (true, 1), (true, 2)] {
        let (mut it, replaced) = (Witnessed::new(14), MEMBERS[1]);
        let backups =
            MEMBERS.map(|host| if is_emptied { Backup::default() } else { it.back_up(host) });
        it.arm(2);
        let old = it.group.rig.node(replaced).testimony().expect("it has caught up");
        for _ in 0..recoveries {
            it.put_all_back(backups.clone());
            it.start_all();
            assert_eq!(it.incomplete(), MEMBERS);
            it.mark_all_complete();
        }
        it.arm(3);
        it.put_back(replaced, Backup::default());
        it.witnesses.insert(replaced, old);
        it.start(replaced);
        it.group.run_ms(3_000);
        it.end_lock();
        assert_eq!((it.fired(), it.incomplete()), (Some(3), vec![]));
    }
}

#[test]
fn a_recovery_answers_for_no_other_group() {
    let mut it = Witnessed::after_loss(15, MEMBERS[0]);
    it.start_all();
    it.mark_all_complete();
    it.arm(2);
    let backups = MEMBERS.map(|host| it.back_up(host));
    it.put_all_back(Default::default());
    it.witnesses.clear();
    it.start_all();
    it.arm(3);
    it.put_all_back(backups);
    it.end_lock();
    it.start_all();
    assert_eq!((it.fired(), it.incomplete()), (None, MEMBERS.into()));
}

#[test]
fn a_member_that_is_known_to_be_old_fires_no_close_without_a_slot() {
    for (is_disk_old, count) in [(false, 1), (true, 1), (true, 2), (true, 3)] {
        let mut it = Witnessed { group: Group::new(16), witnesses: BTreeMap::new() };
        let cheat = spend(Utxo::genesis(2), 500);
        let justice = spend(Utxo::of(&cheat, 0), 5_000);
        for (tx, coin) in [(state(1), 1), (justice.clone(), 2)] {
            let (txs, funding) = (vec![tx], Some(genesis_outpoint(coin)));
            it.group.arm(Arming { txs, ladder: None, funding, rung_is_goal: false });
        }
        it.group.run_ms(500);
        let backups = MEMBERS.map(|host| it.back_up(host));
        if is_disk_old {
            it.group.call_leader(Call::Watch(WatchChange::disarm_channel(genesis_outpoint(1))));
            it.put_all_back(backups);
        }
        MEMBERS.into_iter().for_each(|host| it.kill(host));
        it.end_lock();
        it.group.mine(vec![cheat]);
        MEMBERS[..count].iter().for_each(|host| it.start(*host));
        it.group.run_ms(5_000);
        assert_eq!(it.fired(), (!is_disk_old).then_some(1), "{count}");
        assert_eq!(it.group.shown(&[justice]), Some(0), "{count}");
        assert_eq!(it.group.rig.node(MEMBERS[0]).risk_stats(None).held, is_disk_old.into());
    }
}

#[test]
fn a_group_that_has_lost_every_log_goes_on_from_the_member_with_the_most() {
    let (mut it, tx) = (Witnessed::new(17), spend(Utxo::genesis(2), 1_000));
    let lagging = it.group.roles()[2];
    it.kill(lagging);
    it.arm(2);
    assert!(it.group.submit(&tx));
    it.group.run_ms(500);
    it.put_all_back(MEMBERS.map(|host| [it.back_up(host)[0].clone(), BTreeMap::new()]));
    it.start_all();
    let trouble = it.group.rig.node(lagging).group().and_then(|status| status.trouble);
    assert!(trouble.is_some_and(|it| it.to_string().contains("resumegroup")));
    let resumes =
        |host: &usize| matches!(it.group.call(*host, Call::ResumeGroup), Reply::Resumed(Ok(())));
    let resumed = Vec::from_iter(MEMBERS.into_iter().filter(resumes));
    assert!(resumed.len() == 1 && resumed != [lagging], "{resumed:?}");
    it.group.run_ms(5_000);
    assert_eq!(MEMBERS.map(|host| it.group.state(host, &tx)), [Some(PackageState::Pooled); 3]);
    // The logs may have had more than any member had applied.
    assert_eq!(it.incomplete(), MEMBERS);
    it.mark_all_complete();
    MEMBERS.into_iter().for_each(|host| it.kill(host));
    it.end_lock();
    it.start_all();
    assert_eq!((it.fired(), it.incomplete()), (None, vec![]));
    it.mark_complete(lagging, true);
    assert_eq!(it.fired(), Some(2));
}

#[test]
fn a_witness_holds_a_close_without_a_slot_although_its_member_has_stopped_again() {
    for is_revoked in [true, false] {
        let mut it = Witnessed { group: Group::new(18), witnesses: BTreeMap::new() };
        let (txs, funding) = (vec![state(1)], Some(genesis_outpoint(1)));
        it.group.arm(Arming { txs, ladder: None, funding, rung_is_goal: false });
        it.group.run_ms(500);
        let [old, third, survivor] = it.group.roles();
        let backup = if is_revoked { it.back_up(old) } else { Backup::default() };
        it.kill(survivor);
        if is_revoked {
            it.group.call_leader(Call::Watch(WatchChange::disarm_channel(genesis_outpoint(1))));
        }
        it.kill(third);
        it.put_back(old, backup);
        [old, survivor].into_iter().for_each(|host| it.start(host));
        it.group.run_ms(3_000);
        it.kill(old);
        it.end_lock();
        assert_eq!(it.fired(), (!is_revoked).then_some(1));
    }
}
