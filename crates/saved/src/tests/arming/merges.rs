//! Stores take calls apart, under any clocks, and are merged as `ferro packages restore` does that.

mod channels;

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::former::{state, unnamed};
use super::*;
use crate::{Contested, History, Knowledge, LadderSubmission, Merge, MergePlan};

const HOUR: Duration = Duration::from_secs(3_600);

/// What a wallet can want or end. Each has coins of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Thing {
    Justice,
    Watch,
    Close,
    Payment,
    /// It is bumped by packages, and sent again with other deadlines.
    Ladder,
    /// It is only ever bumped.
    Bumped,
}

const THINGS: [Thing; 6] =
    [Thing::Justice, Thing::Watch, Thing::Close, Thing::Payment, Thing::Ladder, Thing::Bumped];

/// The naive model: every call that a store has heard of, and those of them that a later one had heard of too.
#[derive(Clone, Default)]
struct Heard {
    calls: BTreeMap<u32, (Thing, bool)>,
    outdated: BTreeSet<u32>,
}

/// A store, and what its driver keeps.
struct Side {
    rig: Rig,
    id: [u8; 4],
    notes: BTreeMap<u64, u64>,
    heard: Heard,
}

struct Backup {
    id: [u8; 4],
    lines: Vec<Vec<u8>>,
    knowledge: Knowledge,
    heard: Heard,
}

fn close() -> Tx {
    spend(&[coin(1)], 900).lock_time(500).build()
}

fn payment(number: u32, fee_sat: u64) -> Tx {
    spend(&[coin(number)], fee_sat).build()
}

fn history(lines: &[Vec<u8>]) -> History {
    let mut history = History::default();
    lines.iter().for_each(|bytes| history.add(bytes));
    history
}

impl Heard {
    /// Whether each of the latest calls wants it.
    fn last_words(&self, thing: Thing) -> BTreeSet<bool> {
        let latest = self.calls.iter().filter(|(id, _)| !self.outdated.contains(id));
        latest.filter(|(_, call)| call.0 == thing).map(|(_, call)| call.1).collect()
    }
}

impl Side {
    fn new(number: u8, is_leader: bool) -> Self {
        let rig = Rig { audit: None, ..if is_leader { Rig::leader() } else { rig() } };
        Self { rig, id: [number; 4], notes: BTreeMap::new(), heard: Heard::default() }
    }

    fn call(&mut self, id: u32, thing: Thing, is_wanted: bool) {
        let (rig, fee_sat) = (&mut self.rig, 1_500 + 1_000 * u64::from(id));
        let funding = coin(1).outpoint;
        match (thing, is_wanted) {
            (Thing::Justice, true) => rig.arm(package(&justice(2_000).build())),
            (Thing::Justice, false) => rig.change(disarm()),
            (Thing::Watch, true) => rig.change(watch()),
            (Thing::Watch, false) => rig.change(unwatch()),
            (Thing::Close, true) => rig.arm(Arming { funding: Some(funding), ..package(&close()) }),
            (Thing::Close, false) => rig.change(WatchChange::disarm_channel(funding)),
            (Thing::Payment, true) => _ = rig.answer(lone(&payment(2, 1_000))),
            (Thing::Payment, false) if rig.state(&payment(2, 1_000)).is_none() => return,
            (Thing::Payment, false) => _ = rig.answer(Request::Abandon(payment(2, 1_000).txid())),
            (Thing::Ladder, true) => {
                let children = [1_000, 900_000].map(|fee_sat| payment(3, fee_sat)).to_vec();
                let (parents, deadline_height) = (Vec::new(), 500 + id);
                let ladder =
                    LadderSubmission { parents, children, deadline_height, rung_is_goal: false };
                _ = rig.answer(Request::Ladder(ladder));
            }
            (Thing::Ladder, false) => _ = rig.answer(lone(&payment(3, fee_sat))),
            (Thing::Bumped, _) => _ = rig.answer(lone(&payment(4, fee_sat))),
        }
        rig.finish();
        println!(
            "store {}: call {id}, {thing:?} {is_wanted}, at {}",
            self.id[0],
            rig.saved.highest_stamp().0
        );
        let earlier = self.heard.calls.iter().filter(|(_, call)| call.0 == thing);
        self.heard.outdated.extend(earlier.map(|(id, _)| *id));
        self.heard.calls.insert(id, (thing, is_wanted));
    }

    fn backup(&self) -> Backup {
        let notes = self.notes.iter().map(|(run, stamp)| (*run, *stamp));
        let knowledge = Knowledge::new(&self.id, self.rig.saved.highest_stamp(), notes);
        Backup { id: self.id, lines: self.rig.backup(), knowledge, heard: self.heard.clone() }
    }

    fn merge(&mut self, backup: &Backup) -> MergePlan {
        let plan = self.begin_merge(backup, usize::MAX);
        for (run, stamp) in backup.knowledge.notes(plan.overlap) {
            let note = self.notes.entry(run).or_default();
            *note = stamp.max(*note);
        }
        self.heard.calls.extend(&backup.heard.calls);
        self.heard.outdated.extend(&backup.heard.outdated);
        plan
    }

    /// It is killed after so many of the backup's lines, or before it has noted them all.
    fn begin_merge(&mut self, backup: &Backup, count: usize) -> MergePlan {
        let (own, theirs) = (self.backup(), history(&backup.lines));
        self.rig.saved.follow_stamp(Merge::top(&own.knowledge, &theirs));
        let ours = (history(&own.lines), &own.knowledge);
        let plan = Merge::new(ours, (theirs, &backup.knowledge), false).plan();
        println!("store {} takes store {}: {plan:?}", self.id[0], backup.id[0]);
        self.rig.restore(&Vec::from_iter(own.lines.iter().filter_map(|bytes| plan.amend(bytes))));
        let lines = backup.lines.iter().filter_map(|bytes| Some(plan.apply(bytes)?.into_owned()));
        self.rig.restore(&Vec::from_iter(lines.take(count)));
        plan
    }

    fn wants(&mut self, thing: Thing) -> bool {
        match thing {
            Thing::Justice => self.rig.state(&justice(2_000).build()).is_some(),
            Thing::Watch => self.rig.rows().0 == 1,
            Thing::Close => self.rig.state(&close()).is_some(),
            Thing::Payment => self.rig.state(&payment(2, 1_000)).is_some(),
            Thing::Ladder | Thing::Bumped => unreachable!("the model leaves those to the fee rule"),
        }
    }

    /// Every record that is wanted, with its deadline, and how many rows there are.
    fn wanted(&mut self) -> (BTreeMap<Txid, Option<u32>>, (usize, usize)) {
        let listed =
            self.rig.list(Query::default(), 99).into_iter().filter(|it| it.state.is_some());
        let named = listed.map(|it| {
            let export = it.export().unwrap().unwrap();
            (
                *export.rungs.first().unwrap_or(&export.txids[0]),
                it.ladder.map(|it| it.deadline_height),
            )
        });
        (named.collect(), self.rig.rows())
    }

    /// What every latest call wants is there, unless it is disputed. If the check `is_exact`, nothing else is.
    fn check(&mut self, disputed: &BTreeSet<Contested>, is_exact: bool, seed: u64) {
        for thing in &THINGS[..4] {
            let (words, is_wanted) = (self.heard.last_words(*thing), self.wants(*thing));
            let txid = if *thing == Thing::Close { close() } else { payment(2, 1_000) }.txid();
            let may_be_disputed = matches!(thing, Thing::Close | Thing::Payment);
            if may_be_disputed && disputed.contains(&Contested { account: 0, txid }) {
                assert!(words.len() == 2 || !is_exact, "seed {seed}: {thing:?} is disputed");
            } else if may_be_disputed || is_exact || words.contains(&true) {
                assert_eq!(is_wanted, words.contains(&true), "seed {seed}: {thing:?}");
            }
        }
    }
}

/// The stores, and the dice for their calls and for their clocks.
struct World {
    sides: [Side; 3],
    calls: SmallRng,
    clocks: Option<SmallRng>,
    count: u32,
}

impl World {
    /// With `clocks` of 0, all are right.
    fn new(seed: u64, clocks: u64) -> Self {
        println!("MERGE_SEED={seed} MERGE_SEEDS=1, with clocks {clocks}");
        let mut calls = SmallRng::seed_from_u64(seed);
        let mut sides = [2, 4, 6].map(|number| Side::new(number, calls.random_ratio(1, 3)));
        sides.iter_mut().for_each(|side| side.rig.skew = HOUR);
        let clocks = (clocks > 0).then(|| SmallRng::seed_from_u64(seed ^ clocks << 32));
        Self { sides, calls, clocks, count: 0 }
    }

    /// Time passes, and that store's clock may be set anew.
    fn side(&mut self, place: usize) -> &mut Side {
        let now = self.sides.iter().map(|side| side.rig.now).max().unwrap();
        let side = &mut self.sides[place];
        side.rig.now = now + Duration::from_secs(5);
        if let Some(clocks) = self.clocks.as_mut()
            && clocks.random_ratio(1, 3)
        {
            let seconds = [0, 3_590, 3_600, 3_630, 7_200][clocks.random_range(0..5)];
            side.rig.skew = Duration::from_secs(seconds);
        }
        side
    }

    /// The second store mostly begins from a backup of the first.
    fn stand_in(&mut self) {
        let (first, stands_in) = (self.side(0).backup(), self.calls.random_ratio(2, 3));
        stands_in.then(|| self.side(1).merge(&first));
    }

    fn take_calls(&mut self, among: &[usize], most: u32) {
        for _ in 0..self.calls.random_range(0..=most) {
            let place = among[self.calls.random_range(0..among.len())];
            let call = (THINGS[self.calls.random_range(0..6)], self.calls.random_ratio(3, 5));
            self.count += 1;
            let id = self.count;
            self.side(place).call(id, call.0, call.1);
        }
    }
}

/// Those that have once failed come first.
fn seeds(count: u64) -> impl Iterator<Item = u64> {
    let first = std::env::var("MERGE_SEED").map_or(0, |it| it.parse().unwrap());
    let count = std::env::var("MERGE_SEEDS").map_or(count, |it| it.parse().unwrap());
    [752, 904, 1_009, 1_479, 2_225, 2_465, 5_799, 6_585, 7_089]
        .into_iter()
        .filter(move |_| first == 0)
        .chain(first..first + count)
}

/// The second store stands in from a backup of the first, or begins empty. Its backup is merged twice.
#[test]
fn no_clock_changes_the_disputes_of_a_merge_or_what_stays_wanted() {
    let mut disputes = 0;
    for seed in seeds(250) {
        let outcomes = [0, 1, 2, 3].map(|clocks| {
            let mut world = World::new(seed, clocks);
            world.take_calls(&[0], 8);
            world.stand_in();
            world.take_calls(&[0, 1], 14);
            let [node, other] = if world.calls.random_ratio(2, 3) { [0, 1] } else { [1, 0] };
            let backup = world.side(other).backup();
            let plan = world.side(node).merge(&backup);
            world.side(node).check(&plan.disputes, true, seed);
            let merged = world.side(node).wanted();

            world.take_calls(&[node], 4);
            let before = world.side(node).wanted();
            assert!(world.side(node).merge(&backup).disputes.is_empty(), "seed {seed}");
            assert_eq!(world.side(node).wanted(), before, "seed {seed}: the second merge");
            (plan.disputes, plan.kept, merged)
        });
        disputes += outcomes[0].0.len();
        outcomes.iter().for_each(|outcome| assert_eq!(*outcome, outcomes[0], "seed {seed}"));
    }
    assert!(disputes > 20, "{disputes}");
}

/// The wallet sends a payment at four fees, to either store and often twice.
#[test]
fn no_merge_revives_a_payment_that_was_bumped() {
    let payments = [1, 2, 3, 4].map(|it| payment(4, 2_000 * it));
    for (seed, clocks) in seeds(200).flat_map(|seed| [0, 1, 2].map(|it| (seed, it))) {
        let (mut world, mut sent) = (World::new(seed, clocks), [None; 2]);
        let stands_in_at = world.calls.random_range(0..6);
        for step in 0..world.calls.random_range(2..9) {
            if step == stands_in_at && sent[1].is_none() {
                let first = world.side(0).backup();
                world.side(1).merge(&first);
                sent[1] = sent[0];
            }
            let place = world.calls.random_range(0..2);
            let nth = sent[place].map_or(0, |it: usize| it + world.calls.random_range(0..2)).min(3);
            println!("store {place}: payment {nth}");
            assert!(world.side(place).rig.answer(lone(&payments[nth])).refusal().is_none());
            sent[place] = Some(nth);
        }
        let (backup, dearest) = (world.side(1).backup(), sent.into_iter().flatten().max().unwrap());
        let node = world.side(0);
        assert_eq!(node.merge(&backup).disputes, BTreeSet::new(), "seed {seed}");
        let wanted = Vec::from_iter(node.wanted().0.into_keys());
        assert_eq!(wanted, [payments[dearest].txid()], "seed {seed}");
    }
}

/// A merge may be killed at any line. Its repeat then leaves what a whole one would, and the two list its disputes.
#[test]
fn a_merge_that_is_cut_short_and_repeated_loses_no_wish() {
    for seed in seeds(150) {
        let outcomes = [false, true].map(|is_cut| {
            let mut world = World::new(seed, 1 + seed % 3);
            world.take_calls(&[0], 8);
            world.stand_in();
            world.take_calls(&[0, 1], 14);
            let backup = world.side(1).backup();
            let count = world.calls.random_range(0..=backup.lines.len());
            let node = world.side(0);
            let first = is_cut.then(|| node.begin_merge(&backup, count).disputes);
            let disputes =
                first.into_iter().flatten().chain(node.merge(&backup).disputes).collect();
            node.check(&disputes, true, seed);
            (disputes, node.wanted())
        });
        assert_eq!(outcomes[1], outcomes[0], "seed {seed}");
    }
}

#[test]
fn no_merges_of_three_stores_lose_a_wish_in_silence() {
    for seed in seeds(400) {
        let mut world = World::new(seed, 1);
        let (mut backups, mut disputed) = (Vec::new(), BTreeSet::new());
        for _ in 0..7 {
            world.take_calls(&[0, 1, 2], 4);
            let [node, other] = [(); 2].map(|()| world.calls.random_range(0..3));
            backups.push(world.side(other).backup());
            let backup = &backups[backups.len().saturating_sub(world.calls.random_range(1..3))];
            if backup.id != world.sides[node].id {
                disputed.extend(world.side(node).merge(backup).disputes);
                world.side(node).check(&disputed, false, seed);
            }
        }
    }
}

/// A node and another store, with either clock an hour ahead.
fn pairs() -> [[Side; 2]; 2] {
    [0, 1].map(|fast| {
        let mut sides = [2, 4].map(|number| Side::new(number, false));
        sides[fast].rig.skew = HOUR;
        sides
    })
}

fn contested(tx: &Tx) -> Contested {
    Contested { account: 0, txid: tx.txid() }
}

#[test]
fn an_abandoned_timed_payment_is_disputed_and_stays_ended() {
    for [mut node, mut other] in pairs() {
        [&mut node, &mut other].into_iter().for_each(|it| it.rig.arm(unnamed(&close())));
        node.rig.answer(Request::Abandon(close().txid()));
        node.rig.finish();
        assert_eq!(node.merge(&other.backup()).disputes, [contested(&close())].into());
        assert!(!node.wants(Thing::Close));
    }
}

#[test]
fn the_tombstone_of_a_closes_copies_is_kept_twice() {
    let mut rig = Side::new(2, false).rig;
    rig.arm(unnamed(&state(41)));
    rig.arm(package(&state(41)));
    rig.change(disarm());
    let records = rig.disk.records();
    assert_eq!(records.iter().filter(|(key, bytes)| crate::is_ending(**key, bytes)).count(), 2);
}

#[test]
fn a_justice_stays_although_the_other_store_named_its_channel_late_and_disarmed_it() {
    let justice = justice(2_000).build();
    for (is_named, is_nodes) in [(false, false), (false, true), (true, false), (true, true)] {
        for [mut keeper, mut ender] in pairs() {
            keeper.rig.arm(if is_named { package(&justice) } else { unnamed(&justice) });
            ender.rig.arm(unnamed(&justice));
            ender.rig.arm(package(&justice));
            ender.rig.change(disarm());
            let (mut node, other) = if is_nodes { (keeper, ender) } else { (ender, keeper) };
            assert_eq!(node.merge(&other.backup()).kept, [contested(&justice)].into());
            assert!(node.wants(Thing::Justice));
        }
    }
}

#[test]
fn no_lift_raises_a_state_without_a_slot_above_the_nodes_later_one() {
    for [mut node, mut other] in pairs() {
        other.call(1, Thing::Watch, true);
        other.rig.arm(unnamed(&state(41)));
        node.call(2, Thing::Watch, false);
        [41, 42].into_iter().for_each(|it| node.rig.arm_state(package(&state(it)), it));
        node.merge(&other.backup());
        assert!(node.wants(Thing::Watch));
        assert_eq!([41, 42].map(|it| node.rig.state(&state(it))), [None, Some(Armed)]);
    }
}

#[test]
fn the_nodes_state_without_a_slot_is_disputed_beside_the_backups_later_one() {
    for [mut node, mut other] in pairs() {
        node.rig.arm(package(&state(41)));
        [41, 42].into_iter().for_each(|it| other.rig.arm_state(package(&state(it)), it));
        let both = [41, 42].map(|it| contested(&state(it)));
        assert_eq!(node.merge(&other.backup()).disputes, both.into());
        assert_eq!(node.rig.state(&state(42)), Some(Armed));
    }
}
