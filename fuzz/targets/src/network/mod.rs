//! Three real nodes, two of them builders, in a world that the fuzzer runs.
//!
//! The fuzzer is their wallets, their disks, their clocks, their worker threads and the wires
//! between them. It is also a third builder, with a real key, and any number of strangers. Honest
//! traffic takes the nodes deep into each protocol, where the fuzzer can then change a message or
//! put in one of its own.

pub(crate) mod accounts;
pub(crate) mod backups;
mod bulk;
mod clients;
pub(crate) mod cost;
pub(crate) mod feeds;
pub(crate) mod group_entries;
mod host;
mod links;
pub(crate) mod oddities;
mod puppet;
mod upkeep;
pub(crate) mod watches;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{Block, Txid};
use ferro_node::{GroupSettings, Input, Output};
use ferro_wire::{Clock, Moment};

use crate::choices::Choices;
use crate::wallet::Wallet;
use accounts::Caller;
use host::Host;
use links::{End, Link};

const HOSTS: usize = 3;
/// Keeps one input from taking seconds.
const MAX_ACTIONS: usize = 150;
/// A node whose timer is still due after this many turns is spinning.
const MAX_TIMER_TURNS: usize = 5_000;
/// A node takes a longer jump of its clock for a pause of its own, and starts its waits over.
const STEP: Duration = Duration::from_millis(900);

pub(crate) fn run(input: &[u8]) {
    play(input, World::act);
}

/// Has `act` take the choices, and then checks what the nodes hold.
fn play(input: &[u8], act: impl Fn(&mut World, &mut Choices)) {
    let mut choices = Choices(input);
    let mut world = World::new(choices.byte());
    if !choices.flag() {
        world.run_for(3, Duration::from_millis(100));
    }
    for _ in 0..MAX_ACTIONS {
        if choices.is_spent() {
            break;
        }
        act(&mut world, &mut choices);
    }
    for host in &world.hosts {
        host.store.set_full(false);
    }
    // A call may wait for a block that a silent peer owes, until the node gives up on that.
    for _ in 0..600 {
        world.run_for(1, STEP);
        if world.hosts.iter().all(|host| host.calls.is_empty()) {
            break;
        }
    }
    assert!(world.hosts.iter().all(|host| host.calls.is_empty()), "a call was never answered");
    // A package whose obstacle has only just gone gets its turn within a tenth of a second.
    let acceptable = world.audit_all();
    if !acceptable.is_empty() {
        world.run_for(2, Duration::from_millis(100));
        let left: Vec<_> = world.audit_all().intersection(&acceptable).copied().collect();
        assert!(left.is_empty(), "{left:?} was not brought back");
    }
}

struct World {
    clock: Clock,
    hosts: Vec<Host>,
    links: BTreeMap<End, Link>,
    wallet: Wallet,
    /// Every block that a client was given or that the third builder made.
    blocks: Vec<Arc<Block>>,
    caller: Caller,
    calls_made: u64,
    /// The packages that a node said were waiting, and that its pool would take.
    acceptable: BTreeSet<(usize, Txid)>,
}

impl World {
    /// Each bit of `variant` changes a setting.
    fn new(variant: u8) -> Self {
        Self::with_group(variant, &GroupSettings::default())
    }

    fn with_group(variant: u8, group: &GroupSettings) -> Self {
        let clock = Clock { now: Moment::START, unix_ms: 1_800_000_000_000 };
        let hosts =
            (0..HOSTS).map(|index| Host::new(index, variant, group.clone(), clock)).collect();
        let (links, wallet, blocks) = (BTreeMap::new(), Wallet::default(), vec![Block::genesis()]);
        let mut world = Self {
            clock,
            hosts,
            links,
            wallet,
            blocks,
            caller: Caller::default(),
            calls_made: 0,
            acceptable: BTreeSet::new(),
        };
        (0..HOSTS).for_each(|index| world.feed(index, Input::Timer));
        world
    }

    fn audit_all(&mut self) -> BTreeSet<(usize, Txid)> {
        self.acceptable.clear();
        (0..HOSTS).for_each(|index| self.audit(index));
        self.acceptable.clone()
    }

    fn act(&mut self, choices: &mut Choices) {
        let action = choices.byte();
        let index = usize::from(action / 32) % HOSTS;
        match action % 32 {
            0..6 => self.call(index, choices),
            6 | 7 => self.call_about_blocks(index, choices),
            8..11 => self.settle(),
            11 => self.run_for(choices.below(8) + 1, Duration::from_millis(100)),
            12 => self.run_for(1 << choices.below(7), STEP),
            13 => self.run_for(choices.below(4) + 1, Duration::from_millis(1 << choices.below(24))),
            14 => self.pass_time(Duration::from_millis(1 << choices.below(18))),
            15 => self.feed(index, Input::Timer),
            16 => self.finish_job(index, choices.below(8)),
            17 => self.finish_write(index, !choices.flag()),
            18 => self.mishap(index, choices),
            19..22 => self.meddle(choices),
            22 if action >= 192 => self.connect_eager_stranger(index, choices),
            22 => self.connect_stranger(index, choices),
            24..28 if action >= 224 => self.speak_upkeep(choices),
            23..28 => self.speak(choices),
            28..31 => self.answer(choices),
            _ => self.forge_block(choices),
        }
    }

    fn mishap(&mut self, index: usize, choices: &mut Choices) {
        match choices.below(6) {
            0 => self.hosts[index].store.set_full(choices.flag()),
            1 => {
                let skew_ms = i64::from(choices.byte().cast_signed()) * 100_000;
                self.clock.unix_ms = self.clock.unix_ms.saturating_add_signed(skew_ms);
            }
            2 => self.audit(index),
            kind => {
                self.hang_up_all(index);
                self.hosts[index].restart(choices.below(4), kind == 3, self.clock);
                self.feed(index, Input::Timer);
            }
        }
    }

    /// Gives a node an input, and takes its outputs.
    fn feed(&mut self, index: usize, input: Input) {
        self.pass_time(Duration::from_micros(10));
        self.hosts[index].node.handle(self.clock, input);
        while let Some(output) = self.hosts[index].node.poll_output() {
            match output {
                Output::Link(action) => self.carry_out(index, action),
                Output::Reply(id, reply) => self.take_reply(index, id, reply),
                Output::Job(job) => self.hosts[index].jobs.push(job),
                Output::Write(write) => self.hosts[index].writes.push_back(write),
                Output::Event(event) => self.hosts[index].take_event(&event),
                // A member here never starts with its log, so nothing need be kept.
                Output::WriteLog(_) => {
                    self.hosts[index].node.handle(self.clock, Input::LogWritten(Ok(())))
                }
                Output::EventsMissed => assert!(self.hosts[index].node.group().is_some()),
                Output::MarkComplete => self.hosts[index].records.set_loss(None),
                Output::RememberContacts(contacts) => self.hosts[index].contacts = contacts,
                // Only a mishap restarts a node.
                Output::Restart => {}
            }
        }
    }

    fn finish_job(&mut self, index: usize, which: usize) {
        let jobs = &mut self.hosts[index].jobs;
        if !jobs.is_empty() {
            let outcome = jobs.remove(which % jobs.len()).run();
            self.feed(index, Input::JobDone(outcome));
        }
    }

    fn finish_write(&mut self, index: usize, succeeds: bool) {
        if let Some(written) = self.hosts[index].write(succeeds) {
            self.feed(index, written);
        }
    }

    fn pass_time(&mut self, span: Duration) {
        self.clock.now += span;
        self.clock.unix_ms += span.as_millis() as u64;
    }

    fn run_for(&mut self, steps: usize, step: Duration) {
        self.settle();
        for _ in 0..steps {
            self.pass_time(step);
            self.settle();
        }
    }

    /// Lets everything happen that needs no time, for as many rounds as any exchange takes.
    fn settle(&mut self) {
        for _ in 0..200 {
            let mut is_busy = self.move_all_links();
            for index in 0..HOSTS {
                let host = &self.hosts[index];
                is_busy |= !host.jobs.is_empty() || !host.writes.is_empty();
                self.finish_job(index, 0);
                self.finish_write(index, true);
                let mut turns = 0;
                while self.hosts[index].node.poll_timeout() <= self.clock.now {
                    self.feed(index, Input::Timer);
                    (turns, is_busy) = (turns + 1, true);
                    assert!(turns < MAX_TIMER_TURNS, "node {index} spins");
                }
            }
            if !is_busy {
                return;
            }
        }
    }
}
