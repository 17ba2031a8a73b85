//! A random history: calls, and every kind of fault, with one bad disk at a time.

use std::hash::Hasher;
use std::time::Duration;

use ferro_wire::Moment;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::machine::{Disk, FIT};
use super::world::{Promise, World};
use crate::{Fitness, Member};

struct History {
    world: World,
    /// What to undo, and when.
    mendings: Vec<(Moment, Mending)>,
    /// Earlier copies of each machine's disk.
    copies: Vec<Vec<Disk>>,
    /// The last machine whose disk was spoilt, and what had been committed by then.
    victim: Option<(usize, u64)>,
    /// No disk is spoilt, and a hasty operator resumes every member that lets it.
    resumes: bool,
}

enum Mending {
    Start(usize),
    Link(usize, usize),
    Loss,
    Disk(usize),
    Fitness(usize),
}

/// Panics if a check fails, and otherwise returns a hash of every message.
pub fn run(size: usize, seed: u64) -> u64 {
    run_with(size, seed, false)
}

pub fn run_with(size: usize, seed: u64, resumes: bool) -> u64 {
    let mut world = World::new(size, seed);
    world.limits.compaction_entries = *[1, 8, 1000].choose(&mut world.random).unwrap();
    let fault_rate = *[0.004, 0.015, 0.04].choose(&mut world.random).unwrap();
    let call_rate = *[0.03, 0.2].choose(&mut world.random).unwrap();
    let mut history = History {
        world,
        mendings: Vec::new(),
        copies: vec![Vec::new(); size],
        victim: None,
        resumes,
    };
    for _ in 0..history.world.random.random_range(1000..4000) {
        history.step(fault_rate, call_rate);
    }
    history.world.heal_and_check();
    history.world.trace.finish()
}

impl History {
    fn step(&mut self, fault_rate: f64, call_rate: f64) {
        self.world.step();
        let now = self.world.now;
        for (_, mending) in Vec::from_iter(self.mendings.extract_if(.., |(at, _)| *at <= now)) {
            self.mend(mending);
        }
        // Just after a promise is the worst time to forget.
        for (at, promise) in self.world.promisers.clone() {
            if self.world.random.random_bool(if promise == Promise::Vote { 0.3 } else { 0.01 }) {
                self.spoil_disk(at);
            }
        }
        if self.resumes && self.world.random.random_bool(0.05) {
            let running =
                self.world.machines.iter_mut().filter(|machine| machine.paused_until <= now);
            running
                .flat_map(|machine| &mut machine.process)
                .for_each(|process| _ = process.member.resume());
        }
        if self.world.random.random_bool(call_rate) {
            self.world.call();
        }
        if self.world.random.random_bool(fault_rate) {
            self.break_something();
        }
        if self.world.random.random_bool(0.02) {
            for (copies, machine) in self.copies.iter_mut().zip(&self.world.machines) {
                copies.push(machine.disk.clone());
            }
        }
    }

    fn break_something(&mut self) {
        let size = self.world.machines.len();
        let any = self.world.random.random_range(0..size);
        let at = self.world.judge().filter(|_| self.world.random.random()).unwrap_or(any);
        let other = self.world.random.random_range(0..size);
        match self.world.random.random_range(0..12) {
            0 => self.kill(at, 1500),
            1 => self.world.machines[at].paused_until = self.within(1500),
            2 | 3 => (0..size).for_each(|other| self.cut(&[(at, other), (other, at)])),
            4 => self.cut(&[(at, other)]),
            5 => self.cut(&[(at, other), (other, at)]),
            6 => {
                let delay = self.within(800) - self.world.now;
                self.world.delays.insert((at, other), delay);
                self.later(1500, Mending::Link(at, other));
            }
            7 => {
                self.world.loss = 0.2;
                self.later(1000, Mending::Loss);
            }
            8 => self.spoil_disk(any),
            9 => {
                (0..size).for_each(|at| self.kill(at, 300));
                self.spoil_disk(any);
            }
            10 => {
                self.world.machines[at].is_disk_full = true;
                self.later(2000, Mending::Disk(at));
            }
            _ => {
                self.set_fitness(at, Fitness { hears_outside: false, ..FIT });
                self.later(2000, Mending::Fitness(at));
            }
        }
    }

    fn mend(&mut self, mending: Mending) {
        match mending {
            Mending::Start(at) => self.world.start(at),
            Mending::Link(from, to) => {
                self.world.cuts.remove(&(from, to));
                self.world.delays.remove(&(from, to));
            }
            Mending::Loss => self.world.loss = 0.0,
            Mending::Disk(at) => self.world.machines[at].is_disk_full = false,
            Mending::Fitness(at) => self.set_fitness(at, FIT),
        }
    }

    /// Empties or rolls back the log, the state or both, if the last victim has caught up.
    fn spoil_disk(&mut self, at: usize) {
        let has_caught_up = |(victim, committed): (usize, u64)| {
            let machine = &self.world.machines[victim];
            machine.member().is_some_and(Member::is_caught_up)
                && machine.disk.state.applied >= committed
                && machine.member().is_some_and(Member::is_whole)
        };
        if self.resumes || !self.victim.is_none_or(has_caught_up) {
            return;
        }
        self.kill(at, 30);
        let copies = &self.copies[at][self.copies[at].len().saturating_sub(6)..];
        let old = copies.choose(&mut self.world.random).filter(|_| self.world.random.random());
        let (old, disk) = (old.cloned().unwrap_or_default(), &mut self.world.machines[at].disk);
        match self.world.random.random_range(0..6) {
            0 => disk.log = old.log,
            1 => disk.state = old.state,
            _ => *disk = old,
        }
        self.victim = Some((at, self.world.truth.applied));
    }

    fn kill(&mut self, at: usize, longest_ms: u64) {
        self.world.kill(at);
        self.later(longest_ms, Mending::Start(at));
    }

    fn cut(&mut self, links: &[(usize, usize)]) {
        for (from, to) in links.iter().copied() {
            self.world.cuts.insert((from, to));
            self.later(2500, Mending::Link(from, to));
        }
    }

    fn set_fitness(&mut self, at: usize, fitness: Fitness) {
        self.world.machines[at]
            .process
            .iter_mut()
            .for_each(|process| process.member.set_fitness(fitness));
    }

    fn later(&mut self, longest_ms: u64, mending: Mending) {
        let at = self.within(longest_ms);
        self.mendings.push((at, mending));
    }

    fn within(&mut self, longest_ms: u64) -> Moment {
        self.world.now + Duration::from_millis(self.world.random.random_range(1..longest_ms))
    }
}
