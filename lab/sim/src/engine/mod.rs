//! Virtual time, machines, links and disks.
//!
//! A [`World`] is a list of [`Host`]s, each with one process, one processor and one network card.
//! No message crosses a link in less than the shortest delay, so for that long every host can run
//! without hearing from any other. [`World::step`] runs all hosts through one such window, in
//! parallel, and then hands over their mail. Each host orders its events by time and sender alone,
//! so a run does not depend on how many threads carry it out.

mod cost;
mod event;
mod host;
mod links;
mod process;

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::time::Duration;

use ferro_chain::{Tx, Txid};
use ferro_transport::Region;
use ferro_wire::{Contact, Moment};
use rayon::prelude::*;

pub use self::cost::Costs;
use self::event::Scheduled;
pub use self::host::{Host, Note, PacketCounts, Siege, Tally, Usage};
pub use self::process::{Process, Storage};

/// Shards for each thread. Builders are far busier than relays, so spare shards even the load.
const SHARDS_PER_THREAD: usize = 4;

/// A host whose address has this port is a crowd: each of its links has an identity of its own.
pub const CROWD_PORT: u16 = 0;

/// The whole simulated network.
pub struct World {
    /// Host `index` is at `index / shards.len()` in shard `index % shards.len()`.
    shards: Vec<Shard>,
    atlas: Atlas,
    window: Duration,
    now: Moment,
}

/// What every host may know about the others while it runs.
pub(crate) struct Atlas {
    contacts: Vec<Contact>,
    by_address: BTreeMap<SocketAddr, u32>,
    /// The side of a partition that each host is on. Different sides cannot reach each other.
    sides: Vec<u8>,
    /// The hosts that have a machine beside every other, with the delay to each.
    nearby: BTreeMap<u32, Duration>,
    costs: Costs,
    /// The [`Probe`]s that each transaction is counted under, one bit for each.
    marks: HashMap<Txid, u8>,
    is_bump: fn(&Tx) -> bool,
}

/// A kind of transaction whose downloads are counted.
#[derive(Clone, Copy, Debug)]
pub enum Probe {
    /// What honest wallets sent.
    Workload,
    /// What a reorganization returned.
    Returned,
    /// The versions of a bump loop.
    Bump,
}

impl Atlas {
    fn one_way(&self, from: u32, to: u32) -> Duration {
        let region = |host: u32| Region::of(self.contacts[host as usize].id);
        let nearby = self.nearby.get(&from).or(self.nearby.get(&to)).copied();
        nearby.unwrap_or_else(|| region(from).round_trip(region(to)) / 2)
    }

    fn can_reach(&self, from: u32, to: u32) -> bool {
        self.sides[from as usize] == self.sides[to as usize]
    }
}

struct Shard {
    hosts: Vec<Host>,
    /// When each host next has something to do. Kept apart so that idle hosts are never touched.
    wakes: Vec<Moment>,
    mail: Mail,
    notes: Vec<(usize, Note)>,
}

/// Events on their way to other hosts, by the shard that they are for.
pub(crate) struct Mail(Vec<Vec<(u32, Scheduled)>>);

impl Mail {
    fn post(&mut self, to: u32, event: Scheduled) {
        let shards = self.0.len();
        self.0[to as usize % shards].push((to, event));
    }
}

impl World {
    /// One host for each contact, with nothing running.
    pub fn new(contacts: Vec<Contact>, costs: Costs) -> Self {
        let count =
            (rayon::current_num_threads() * SHARDS_PER_THREAD).min(contacts.len() / 8).max(1);
        let shards = (0..count).map(|shard| {
            let hosts: Vec<Host> =
                (shard..contacts.len()).step_by(count).map(|i| Host::new(i as u32)).collect();
            let mail = Mail((0..count).map(|_| Vec::new()).collect());
            Shard { wakes: vec![Moment::NEVER; hosts.len()], hosts, mail, notes: Vec::new() }
        });
        let nearest = Region::ALL.iter().map(|&region| region.round_trip(region)).min();
        Self {
            shards: shards.collect(),
            window: nearest.unwrap_or_default() / 2,
            now: Moment::START,
            atlas: Atlas {
                by_address: contacts.iter().zip(0..).map(|(c, index)| (c.address, index)).collect(),
                sides: vec![0; contacts.len()],
                nearby: BTreeMap::new(),
                contacts,
                costs,
                marks: HashMap::new(),
                is_bump: |_| false,
            },
        }
    }

    /// Everything before this moment has happened.
    pub fn now(&self) -> Moment {
        self.now
    }

    /// Where the next [`step`](Self::step) ends.
    pub fn horizon(&self) -> Moment {
        self.now + self.window
    }

    /// Every host's identity and address.
    pub fn contacts(&self) -> &[Contact] {
        &self.atlas.contacts
    }

    /// Gives every link of this host the least delay that there is.
    pub fn bring_near(&mut self, host: usize) {
        self.atlas.nearby.insert(host as u32, self.window);
    }

    /// The delay of a link between two hosts.
    pub fn one_way(&self, from: usize, to: usize) -> Duration {
        self.atlas.one_way(from as u32, to as u32)
    }

    /// One host, to look at.
    pub fn host(&self, index: usize) -> &Host {
        &self.shards[index % self.shards.len()].hosts[index / self.shards.len()]
    }

    /// One host, to start, stop or call.
    pub fn host_mut(&mut self, index: usize) -> &mut Host {
        let (count, now) = (self.shards.len(), self.now);
        let shard = &mut self.shards[index % count];
        shard.wakes[index / count] = now;
        shard.hosts[index / count].advance_to(now)
    }

    /// Looks at all hosts in parallel, and gives the results in order.
    pub fn survey<T: Send>(&mut self, look: impl Fn(usize, &Host) -> T + Sync) -> Vec<T> {
        let mut found: Vec<(usize, T)> = (self.shards.par_iter_mut())
            .flat_map_iter(|shard| shard.hosts.iter().map(|h| (h.index(), look(h.index(), h))))
            .collect();
        found.sort_by_key(|(index, _)| *index);
        found.into_iter().map(|(_, result)| result).collect()
    }

    /// From now on, hosts count their downloads of this transaction.
    pub fn mark(&mut self, txid: Txid, probe: Probe) {
        *self.atlas.marks.entry(txid).or_default() |= 1 << probe as u8;
    }

    /// The same for bumps, whose txids are not known ahead.
    pub fn mark_bumps(&mut self, is_bump: fn(&Tx) -> bool) {
        self.atlas.is_bump = is_bump;
    }

    /// Moves a host to one side of a partition. All start on side 0.
    pub fn set_side(&mut self, index: usize, side: u8) {
        self.atlas.sides[index] = side;
    }

    /// Runs one window, and returns what the hosts had to say, in the order of the hosts.
    pub fn step(&mut self) -> Vec<(usize, Note)> {
        let (end, atlas, count) = (self.horizon(), &self.atlas, self.shards.len());
        self.shards.par_iter_mut().with_max_len(1).for_each(|shard| {
            let due = shard.hosts.iter_mut().zip(&mut shard.wakes).filter(|(_, wake)| **wake < end);
            for (host, wake) in due {
                *wake = host.run_until(end, atlas, &mut shard.mail, &mut shard.notes);
            }
        });
        // Transposed, each shard's mail is what the others sent to it.
        for from in 0..count {
            let (earlier, rest) = self.shards.split_at_mut(from);
            for (to, shard) in earlier.iter_mut().enumerate() {
                std::mem::swap(&mut shard.mail.0[from], &mut rest[0].mail.0[to]);
            }
        }
        self.shards.par_iter_mut().with_min_len(8).for_each(|shard| {
            for (to, event) in shard.mail.0.iter_mut().flat_map(|sack| sack.drain(..)) {
                let place = to as usize / count;
                shard.wakes[place] = shard.wakes[place].min(event.at);
                shard.hosts[place].receive(event);
            }
        });
        self.now = end;
        let mut notes: Vec<_> = self.shards.iter_mut().flat_map(|s| s.notes.drain(..)).collect();
        notes.sort_by_key(|(host, _)| *host);
        notes
    }
}
