//! The address book: a small sample of the network that is hard to poison.
//!
//! Contacts are filed by how we know them, and no table can overflow into another. On a table
//! each address group has an equal claim, both to space and to being picked, so a flood displaces
//! only the flooder's own entries. An address that was only heard of is never passed on, so a lie travels one hop.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use ferro_crowds::Group;
use ferro_wire::peers::MAX_CONTACTS;
use ferro_wire::{Contact, Moment, NodeId};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::retry::Retry;

/// The longest that we wait before dialling a contact again, after it has failed or said that it is
/// busy.
const REST: Duration = Duration::from_secs(2);

/// How we know of a contact, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Evidence {
    /// We dialled it, and it answered.
    Reached,
    /// It dialled us from that host, and named that port.
    Called,
    /// A peer that we chose told us.
    Gossiped,
}

impl Evidence {
    /// The size of its table.
    fn capacity(self) -> usize {
        match self {
            Self::Reached => 48,
            // Only a bootstrap node fills this, and newcomers see the network through it.
            Self::Called => 512,
            Self::Gossiped => 96,
        }
    }

    /// Failed dials in a row after which a contact is forgotten.
    fn patience(self) -> u16 {
        match self {
            Self::Reached => 30,
            Self::Called | Self::Gossiped => 2,
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct AddressBook {
    /// Oldest first.
    entries: Vec<Entry>,
}

#[derive(Debug)]
struct Entry {
    retry: Retry,
    evidence: Evidence,
    /// Whose share it counts against: the teller's group if it was only heard of, and otherwise its own.
    source: Group,
}

impl AddressBook {
    /// Adds a contact, unless it is known on evidence as good.
    pub(super) fn add(
        &mut self,
        contact: Contact,
        evidence: Evidence,
        teller: SocketAddr,
        rng: &mut impl Rng,
    ) {
        if let Some(known) = self.entries.iter_mut().find(|entry| entry.retry.contact == contact)
            && known.evidence <= evidence
        {
            if evidence != Evidence::Gossiped {
                known.retry = Retry::new(contact);
            }
            return;
        }
        // One node listens at an address, so fresh identities there do not add up.
        self.entries.retain(|entry| {
            entry.retry.contact.address != contact.address || entry.evidence < evidence
        });
        if self.table(evidence).count() >= evidence.capacity() {
            self.make_room(evidence, Group::of(teller), rng);
        }
        self.entries.push(Entry {
            retry: Retry::new(contact),
            evidence,
            source: Group::of(teller),
        });
    }

    pub(super) fn forget(&mut self, id: NodeId) {
        self.entries.retain(|entry| entry.retry.contact.id != id);
    }

    pub(super) fn note_failure(&mut self, contact: Contact, now: Moment, rng: &mut impl Rng) {
        self.entries.retain_mut(|entry| {
            if entry.retry.contact == contact {
                entry.retry.fail(now, REST, rng);
            }
            entry.retry.failures < entry.evidence.patience()
        });
    }

    /// Leaves a contact that is alive, but has no use for us, alone for a while.
    pub(super) fn rest(&mut self, contact: Contact, now: Moment) {
        for entry in self.entries.iter_mut().filter(|entry| entry.retry.contact == contact) {
            entry.retry.due = now + REST;
        }
    }

    /// A contact to dial: of those that are due and not `is_taken`, one whose group has the fewest
    /// of the `linked`. Within that, each table has an equal chance, and then each source.
    pub(super) fn pick(
        &self,
        now: Moment,
        is_taken: impl Fn(Contact) -> bool,
        linked: &[Group],
        rng: &mut impl Rng,
    ) -> Option<Contact> {
        let crowd = |entry: &Entry| {
            let group = Group::of(entry.retry.contact.address);
            linked.iter().filter(|other| **other == group).count()
        };
        let is_free = |entry: &&Entry| entry.retry.due <= now && !is_taken(entry.retry.contact);
        let mut choice: Vec<&Entry> = self.entries.iter().filter(is_free).collect();
        let least = choice.iter().map(|entry| crowd(entry)).min()?;
        choice.retain(|entry| crowd(entry) == least);
        keep_one_class(&mut choice, |entry| entry.evidence, rng);
        keep_one_class(&mut choice, |entry| entry.source, rng);
        choice.choose(rng).map(|entry| entry.retry.contact)
    }

    /// Contacts to give to a peer: only those that we have met ourselves, and one from each address
    /// group before a second from any. Within that, those that dialled us come first, because every node dials
    /// about equally often. Passing on those that we dialled would make well-known nodes better
    /// known still.
    pub(super) fn sample(&self, rng: &mut impl Rng) -> Vec<Contact> {
        let is_sound =
            |entry: &&Entry| entry.evidence != Evidence::Gossiped && entry.retry.failures == 0;
        let mut sound: Vec<&Entry> = self.entries.iter().filter(is_sound).collect();
        sound.shuffle(rng);
        sound.sort_by_key(|entry| entry.evidence == Evidence::Reached);
        let mut crowds = BTreeMap::<Group, usize>::new();
        let mut ranked = Vec::from_iter(sound.into_iter().map(|entry| {
            let crowd = crowds.entry(entry.source).or_default();
            *crowd += 1;
            (*crowd, entry.retry.contact)
        }));
        ranked.sort_by_key(|(rank, _)| *rank);
        ranked.into_iter().take(MAX_CONTACTS).map(|(_, contact)| contact).collect()
    }

    /// The contacts that have answered our dials.
    pub(super) fn reached(&self) -> impl Iterator<Item = Contact> {
        self.table(Evidence::Reached).map(|(_, entry)| entry.retry.contact)
    }

    fn table(&self, evidence: Evidence) -> impl Iterator<Item = (usize, &Entry)> {
        self.entries.iter().enumerate().filter(move |(_, entry)| entry.evidence == evidence)
    }

    /// Drops an entry of the source that has the most: the newer of two drawn at random. So the
    /// table holds entries of all ages, and links made from it reach across the whole network and
    /// not only to those who joined at about the same time.
    fn make_room(&mut self, evidence: Evidence, newcomer: Group, rng: &mut impl Rng) {
        let sources = self.table(evidence).map(|(_, entry)| entry.source).chain([newcomer]);
        let crowded = Group::most_crowded(sources);
        let mut crowd: Vec<_> = self.table(evidence).collect();
        if crowd.iter().any(|(_, entry)| Some(entry.source) == crowded) {
            crowd.retain(|(_, entry)| Some(entry.source) == crowded);
        }
        if let Some(victim) = crowd.choose_multiple(rng, 2).map(|(index, _)| *index).max() {
            self.entries.remove(victim);
        }
    }
}

/// Keeps the entries of one class, each class being as likely as any other, whatever its size.
fn keep_one_class<C: Copy + Ord>(
    entries: &mut Vec<&Entry>,
    class: impl Fn(&Entry) -> C,
    rng: &mut impl Rng,
) {
    let mut classes: Vec<C> = entries.iter().map(|entry| class(entry)).collect();
    classes.sort_unstable();
    classes.dedup();
    let chosen = classes.choose(rng).copied();
    entries.retain(|entry| Some(class(entry)) == chosen);
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    fn contact(group: u8, host: u16) -> Contact {
        let [high, low] = host.to_be_bytes();
        let mut id = [group; 32];
        id[..2].copy_from_slice(&[high, low]);
        Contact { id: NodeId(id), address: ([20, group, high, low], 1).into() }
    }

    #[test]
    fn a_flood_of_hearsay_gets_one_share() {
        let (mut book, mut rng) = (AddressBook::default(), SmallRng::seed_from_u64(1));
        for teller in 1..=3 {
            for host in 0..20 {
                let told_by = contact(teller, 0).address;
                book.add(contact(teller, host), Evidence::Gossiped, told_by, &mut rng);
            }
        }
        for host in 0..10_000 {
            let lie = contact(100 + (host % 100) as u8, host);
            book.add(lie, Evidence::Gossiped, contact(66, 0).address, &mut rng);
        }
        let is_lie = |contact: Contact| contact.id.0[31] >= 100;
        assert_eq!(book.entries.iter().filter(|entry| !is_lie(entry.retry.contact)).count(), 60);
        let picks = (0..1000).filter_map(|_| book.pick(Moment::START, |_| false, &[], &mut rng));
        assert!(picks.filter(|pick| is_lie(*pick)).count() < 320, "about a quarter");
        assert_eq!(book.sample(&mut rng), [], "and none is passed on");
    }

    #[test]
    fn callers_from_one_group_do_not_crowd_the_reached_out_of_a_sample() {
        let (mut book, mut rng) = (AddressBook::default(), SmallRng::seed_from_u64(3));
        let reached = [1, 2, 3].map(|group| contact(group, 0));
        reached
            .iter()
            .for_each(|contact| book.add(*contact, Evidence::Reached, contact.address, &mut rng));
        for caller in (0..100).map(|host| contact(66, host)) {
            book.add(caller, Evidence::Called, caller.address, &mut rng);
        }
        let sample = book.sample(&mut rng);
        assert!(reached.iter().all(|contact| sample.contains(contact)));
    }

    #[test]
    fn picks_go_to_a_group_that_has_no_link_yet() {
        let (mut book, mut rng) = (AddressBook::default(), SmallRng::seed_from_u64(2));
        for caller in (0..40).map(|host| contact(1, host)).chain([contact(2, 0)]) {
            book.add(caller, Evidence::Called, caller.address, &mut rng);
        }
        let linked = [Group::of(contact(1, 99).address)];
        assert_eq!(book.pick(Moment::START, |_| false, &linked, &mut rng), Some(contact(2, 0)));
        assert!(book.sample(&mut rng).contains(&contact(2, 0)));
    }
}
