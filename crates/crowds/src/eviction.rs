//! Chooses which stranger gives up its place when there is no room for another.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use crate::group::Group;

/// Connections that compete for a limited number of places. Every operation takes logarithmic
/// time, so a flood of newcomers costs little however many places there are.
///
/// The oldest member of the largest address group goes first, so a flood displaces only itself.
/// But an attacker may share a newcomer's address and keep that group just large enough to be
/// chosen. So the newest quarter is always safe: with `n` places, nobody is displaced until `n / 4`
/// others have arrived.
#[derive(Debug)]
pub struct EvictionOrder<K> {
    arrivals: u64,
    members: BTreeMap<K, (Group, u64)>,
    by_age: BTreeMap<u64, K>,
    by_group: BTreeSet<(Group, u64)>,
    sizes: BTreeMap<Group, usize>,
    by_size: BTreeSet<(usize, Group)>,
}

impl<K: Copy + Ord> EvictionOrder<K> {
    /// Adds a member as the newest, even if it was there already.
    pub fn insert(&mut self, key: K, address: SocketAddr) {
        self.remove(key);
        self.arrivals += 1;
        let group = Group::of(address);
        self.members.insert(key, (group, self.arrivals));
        self.by_age.insert(self.arrivals, key);
        self.by_group.insert((group, self.arrivals));
        self.resize(group, 1);
    }

    /// Makes a member the newest, if it is one.
    pub fn renew(&mut self, key: K) {
        let Some((group, arrival)) = self.members.get_mut(&key) else { return };
        self.by_age.remove(arrival);
        self.by_group.remove(&(*group, *arrival));
        self.arrivals += 1;
        *arrival = self.arrivals;
        self.by_age.insert(*arrival, key);
        self.by_group.insert((*group, *arrival));
    }

    /// Forgets a member, and says whether it was one.
    pub fn remove(&mut self, key: K) -> bool {
        let Some((group, arrival)) = self.members.remove(&key) else { return false };
        self.by_age.remove(&arrival);
        self.by_group.remove(&(group, arrival));
        self.resize(group, -1);
        true
    }

    /// How many members there are.
    pub fn count(&self) -> usize {
        self.members.len()
    }

    /// How many members are in the same group as `address`.
    pub fn count_near(&self, address: SocketAddr) -> usize {
        self.sizes.get(&Group::of(address)).copied().unwrap_or(0)
    }

    /// The member that should go next.
    pub fn victim(&self) -> Option<K> {
        let &(size, group) = self.by_size.last()?;
        let &(_, arrival) = self.by_group.range((group, 0)..).next()?;
        let is_new = self.arrivals - arrival < self.count() as u64 / 4;
        if is_new || size == 1 { self.by_age.values().next() } else { self.by_age.get(&arrival) }
            .copied()
    }

    fn resize(&mut self, group: Group, change: isize) {
        let before = self.sizes.remove(&group).unwrap_or(0);
        self.by_size.remove(&(before, group));
        let after = before.strict_add_signed(change);
        if after > 0 {
            self.sizes.insert(group, after);
            self.by_size.insert((after, group));
        }
    }
}

impl<K> Default for EvictionOrder<K> {
    fn default() -> Self {
        Self {
            arrivals: 0,
            members: BTreeMap::new(),
            by_age: BTreeMap::new(),
            by_group: BTreeSet::new(),
            sizes: BTreeMap::new(),
            by_size: BTreeSet::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const PLACES: usize = 100;

    /// Lets in one caller from each of `hosts`, and returns each victim with the caller that
    /// displaced it.
    fn displaced(hosts: impl Iterator<Item = u16>) -> Vec<(usize, usize)> {
        let (mut crowds, mut victims) = (EvictionOrder::default(), Vec::new());
        for (caller, host) in hosts.enumerate() {
            let [high, low] = host.to_be_bytes();
            crowds.insert(caller, ([127, 0, high, low], 1).into());
            if crowds.count() > PLACES {
                let victim = crowds.victim().unwrap();
                assert!(crowds.remove(victim));
                victims.push((victim, caller));
            }
        }
        victims
    }

    #[test]
    fn renewing_is_arriving_again_and_only_for_members() {
        let (mut renewed, mut inserted) = (EvictionOrder::default(), EvictionOrder::default());
        let mut rng = SmallRng::seed_from_u64(1);
        let address = |key: u8| SocketAddr::from(([127, 0, 0, key % 7], 1));
        for _ in 0..5_000 {
            let key = rng.random_range(0..60);
            if rng.random() {
                renewed.renew(key);
                inserted.remove(key).then(|| inserted.insert(key, address(key)));
            } else {
                for order in [&mut renewed, &mut inserted] {
                    order.insert(key, address(key));
                    order.victim().filter(|_| order.count() > 40).map(|it| order.remove(it));
                }
            }
            assert_eq!((renewed.victim(), renewed.count()), (inserted.victim(), inserted.count()));
        }
    }

    #[test]
    fn a_flood_from_one_address_displaces_only_itself() {
        let victims = displaced((1..=50).chain([0; 1_000]));
        assert!(victims.iter().all(|(victim, _)| *victim >= 50));
    }

    #[test]
    fn no_choice_of_addresses_displaces_a_newcomer() {
        for seed in 0..50 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let hosts = rng.random_range(1..200);
            let flood = (0..2_000).map(|_| rng.random_range(0..hosts));
            let victims = displaced((1_000..1_100).chain(flood));
            assert!(victims.iter().all(|(old, new)| new - old >= PLACES / 4), "seed {seed}");
        }
    }
}
