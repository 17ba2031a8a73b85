//! Machines, the links between them, and the checks that run at every step.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash};
use std::time::Duration;

use ferro_wire::{Moment, NodeId};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::machine::{Machine, Process, State, entry};
use crate::{Bytes, Divergence, Event, Excerpt, LogLimits, Member, Output};

pub const STEP: Duration = Duration::from_millis(5);

pub struct World {
    pub now: Moment,
    pub random: ChaCha8Rng,
    pub machines: Vec<Machine>,
    pub limits: LogLimits,
    /// Nothing passes from the first to the second.
    pub cuts: BTreeSet<(usize, usize)>,
    /// Messages from the first to the second take this much longer, and later ones may overtake them.
    pub delays: BTreeMap<(usize, usize), Duration>,
    pub loss: f64,
    /// Whether a router forwards commits between some two members at each step.
    pub has_router: bool,
    /// Who has voted or acknowledged in the last step.
    pub promisers: Vec<(usize, Promise)>,
    /// What the first member to apply each index was given.
    pub chosen: Vec<Bytes>,
    pub truth: State,
    pub pieces: u64,
    /// The values that members have kept beside the log, because it may have lost them.
    pub handed_in: Vec<Vec<u8>>,
    pub trace: DefaultHasher,
    pub mail: BTreeMap<(Moment, u64), (usize, usize, Vec<u8>)>,
    pub letters: u64,
    /// The machine and run that led each term.
    pub leaders: BTreeMap<u64, (usize, u64)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Promise {
    Vote,
    Entry,
}

impl World {
    pub fn new(size: usize, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let machines = Vec::from_iter((0..size).map(|_| Machine::new(NodeId(random.random()))));
        let mut world = Self {
            now: Moment::START,
            limits: LogLimits {
                compaction_entries: 4,
                absent_bytes: 1 << 10,
                lagging_bytes: 1 << 20,
            },
            random,
            machines,
            cuts: BTreeSet::new(),
            delays: BTreeMap::new(),
            loss: 0.0,
            has_router: false,
            promisers: Vec::new(),
            chosen: Vec::new(),
            truth: State::default(),
            pieces: 0,
            handed_in: Vec::new(),
            trace: DefaultHasher::new(),
            mail: BTreeMap::new(),
            letters: 0,
            leaders: BTreeMap::new(),
        };
        (0..size).for_each(|at| world.start(at));
        world
    }

    pub fn start(&mut self, at: usize) {
        if self.machines[at].process.is_none() {
            let members = self.machines.iter().map(|machine| machine.id).collect();
            self.machines[at].start(members, self.limits, self.random.random(), self.now);
        }
    }

    /// The write that was under way may have reached the disk, and the others may not notice.
    pub fn kill(&mut self, at: usize) {
        let write = self.machines[at].process.take().and_then(|process| process.write);
        if let Some((_, write)) = write.filter(|_| self.random.random()) {
            self.machines[at].disk.write(write);
        }
        let (id, is_noticed) = (self.machines[at].id, self.random.random());
        let others = self.machines.iter_mut().filter_map(|machine| machine.process.as_mut());
        others.filter(|_| is_noticed).for_each(|process| process.member.handle_link_down(id));
    }

    pub fn isolate(&mut self, at: usize) {
        self.cuts.extend((0..self.machines.len()).flat_map(|other| [(at, other), (other, at)]));
    }

    pub fn member(&mut self, at: usize) -> &mut Member {
        &mut self.machines[at].process.as_mut().expect("it runs").member
    }

    pub fn judge(&self) -> Option<usize> {
        self.machines.iter().position(|machine| machine.member().is_some_and(Member::may_judge))
    }

    /// Every member that thinks it leads gets a call, and some member a read.
    pub fn call(&mut self) {
        let running = self.machines.iter_mut().filter(|machine| machine.paused_until <= self.now);
        for process in running.filter_map(|machine| machine.process.as_mut()) {
            let ends = process.state.records.keys().copied().choose(&mut self.random);
            let ends = ends.filter(|_| self.random.random_bool(0.8)).unwrap_or(0);
            _ = process.member.propose(entry(self.random.random(), ends));
            if self.random.random_bool(0.3) {
                process.tokens.push((process.member.confirm(), self.truth.applied));
            }
        }
    }

    /// A router carries the next commits from one member to another, whatever lies between them.
    pub fn forward(&mut self, from: usize, to: usize) {
        let [from, behind] = [from, to].map(|at| self.machines[at].member());
        let excerpt = from.zip(behind).and_then(|(from, behind)| from.excerpt(behind.committed()));
        if let Some(excerpt) = excerpt.filter(|_| self.machines[to].paused_until <= self.now) {
            self.member(to).take_excerpt(&Excerpt::decode(&excerpt.encode()).unwrap());
        }
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.step();
        }
    }

    /// Makes calls until one is committed, and says whether that happened within `span`.
    pub fn commits_within(&mut self, span: Duration) -> bool {
        let (end, before) = (self.now + span, self.chosen.len());
        while self.now < end && self.chosen[before..].iter().all(Bytes::is_empty) {
            self.call();
            self.step();
        }
        self.now < end
    }

    pub fn step(&mut self) {
        self.now += STEP;
        self.promisers.clear();
        if self.has_router {
            let [from, to] = [(); 2].map(|()| self.random.random_range(0..self.machines.len()));
            self.forward(from, to);
        }
        (0..self.machines.len()).for_each(|at| self.run_machine(at));
        while let Some(letter) = self.mail.first_entry().filter(|letter| letter.key().0 <= self.now)
        {
            let ((_, number), (from, to, bytes)) = letter.remove_entry();
            let sender = self.machines[from].id;
            if self.machines[to].paused_until > self.now {
                self.mail.insert((self.machines[to].paused_until, number), (from, to, bytes));
            } else if self.machines[to].process.is_some() && !self.cuts.contains(&(from, to)) {
                self.member(to).handle_message(sender, &bytes).unwrap();
                if self.random.random() {
                    self.settle(to);
                }
            }
        }
    }

    fn run_machine(&mut self, at: usize) {
        let machine = &mut self.machines[at];
        let Some(process) = machine.process.as_mut().filter(|_| machine.paused_until <= self.now)
        else {
            return;
        };
        process.member.handle_timeout(self.now);
        if let Some((_, write)) = process.write.take_if(|(ends, _)| *ends <= self.now) {
            // A write that fails may be in doubt.
            if !machine.is_disk_full || self.random.random_bool(0.1) {
                machine.disk.write(write);
            }
            process.member.handle_written(!machine.is_disk_full);
        }
        if !machine.is_disk_full && self.random.random_bool(0.2) {
            machine.disk.state.clone_from(&process.state);
            process.member.handle_kept();
        }
        let can_apply =
            !machine.is_disk_full || process.state.applied < machine.disk.state.applied + 5;
        process.member.set_unlogged(machine.has_unlogged);
        process.member.set_state(machine.disk.state.applied, can_apply);
        self.settle(at);
    }

    fn settle(&mut self, at: usize) {
        let mut process = self.machines[at].process.take().expect("it runs");
        while let Some(event) = process.member.poll_event() {
            self.handle_event(&mut process, event);
        }
        while let Some(output) = process.member.poll_output() {
            match output {
                Output::Send(to, bytes) => self.post(at, to, bytes),
                Output::Write(write) => {
                    let steps = if self.random.random_bool(0.03) {
                        self.random.random_range(0..40)
                    } else {
                        1
                    };
                    assert!(process.write.replace((self.now + STEP * steps, write)).is_none());
                }
            }
        }
        let status = process.member.status();
        if status.leader == Some(self.machines[at].id) {
            let run = (at, self.machines[at].runs);
            assert_eq!(
                *self.leaders.entry(status.term).or_insert(run),
                run,
                "two leaders in one term"
            );
        }
        if process.member.may_judge() && process.state.applied == self.truth.applied {
            assert_eq!(process.state, self.truth, "a leader judges by a wrong state");
        }
        self.machines[at].process = Some(process);
    }

    fn handle_event(&mut self, Process { member, state, tokens, .. }: &mut Process, event: Event) {
        match event {
            Event::Apply(index, entry) => {
                if index > self.truth.applied {
                    self.truth.apply(index, &entry);
                    self.truth.era = member.applied_era();
                    self.chosen.push(entry.clone());
                }
                assert_eq!(self.chosen[index as usize - 1], entry, "a committed entry was lost");
                state.apply(index, &entry);
            }
            Event::Confirmed(token) => {
                for (_, least) in tokens.extract_if(.., |(open, _)| *open <= token) {
                    assert!(state.applied >= least, "a read went back in time");
                }
            }
            Event::WantPiece(request) => member.give_piece(request, Some(state.piece(request))),
            Event::Piece(piece) => {
                self.pieces += 1;
                state.apply_piece(&piece);
            }
            Event::Refilled(index) => state.applied = index,
            Event::Diverged(Divergence { undo_after, unapplied, .. }) => {
                self.handed_in.extend(unapplied.iter().map(|entry| entry[..8].to_vec()));
                if let Some(shared) = undo_after {
                    let later = std::mem::take(state).records.split_off(&(shared + 1));
                    self.handed_in.extend(later.values().map(|value| value.to_le_bytes().to_vec()));
                }
            }
            Event::LeaderChanged | Event::Progress | Event::Note(..) => {}
        }
        state.era = member.applied_era();
    }

    fn post(&mut self, from: usize, to: NodeId, bytes: Vec<u8>) {
        use raft::eraftpb::MessageType::{MsgAppendResponse, MsgRequestVoteResponse};
        (self.now, from, to, &bytes).hash(&mut self.trace);
        if let Ok(crate::message::Message::Raft { message, .. }) =
            crate::message::Message::decode(&bytes)
        {
            match message.msg_type {
                MsgRequestVoteResponse if !message.reject => {
                    self.promisers.push((from, Promise::Vote))
                }
                MsgAppendResponse if !message.reject => self.promisers.push((from, Promise::Entry)),
                _ => {}
            }
        }
        let to = self.machines.iter().position(|machine| machine.id == to).expect("it is a member");
        let delay = STEP + self.delays.get(&(from, to)).copied().unwrap_or_default();
        self.letters += 1;
        if !self.random.random_bool(self.loss) && !self.cuts.contains(&(from, to)) {
            self.mail.insert((self.now + delay, self.letters), (from, to, bytes));
        }
    }

    /// Mends everything, and checks that all members come to have all that was ever committed.
    pub fn heal_and_check(&mut self) {
        self.cuts.clear();
        self.delays.clear();
        self.loss = 0.0;
        for at in 0..self.machines.len() {
            self.machines[at].is_disk_full = false;
            self.start(at);
        }
        assert!(
            self.commits_within(Duration::from_secs(10)),
            "the group did not recover: {}",
            self.describe()
        );
        let is_level = |machine: &Machine, truth: &State| {
            let process = machine.process.as_ref().expect("it runs");
            machine.disk.state == *truth
                && process.tokens.is_empty()
                && process.member.is_caught_up()
        };
        let end = self.now + Duration::from_secs(15);
        while !self.machines.iter().all(|machine| is_level(machine, &self.truth)) {
            assert!(self.now < end, "a member did not catch up: {}", self.describe());
            self.step();
        }
    }

    fn describe(&self) -> String {
        let members = self.machines.iter().filter_map(Machine::member);
        members.map(|member| format!("\n{:?}\n  {:?}", member.status(), member.report())).collect()
    }
}
