//! One bound on the buffers of all links.

use ferro_wire::LinkId;

use crate::schedule::Class;

/// One look at all links finds victims for this fraction of the limit, so that looks are rare.
const BATCH_DIVISOR: usize = 16;

/// What one link holds, as last added to the total.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Holding {
    bytes: usize,
    /// Orders the links by when they last held nothing.
    since: u64,
}

/// Adds up what the links hold, and says which to end when that is too much.
///
/// A link is closed in the class that holds the most memory, so strangers cannot cost a preferred link
/// its place. Within that class it is the link whose buffers were last empty longest ago. Closing
/// the fullest would hit honest links.
pub(crate) struct Memory {
    limit_bytes: usize,
    total_bytes: usize,
    holdings_begun: u64,
    /// Last to go first, each with the `since` that it was chosen for.
    victims: Vec<(u64, LinkId)>,
}

impl Memory {
    pub(crate) fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, total_bytes: 0, holdings_begun: 0, victims: Vec::new() }
    }

    pub(crate) fn total_bytes(&self) -> usize {
        self.total_bytes
    }

    pub(crate) fn update(&mut self, holding: &mut Holding, bytes: usize) {
        self.total_bytes = self.total_bytes + bytes - holding.bytes;
        if holding.bytes == 0 || bytes == 0 {
            self.holdings_begun += 1;
            holding.since = self.holdings_begun;
        }
        holding.bytes = bytes;
    }

    /// A link to end, if the total is over the limit. `holding` looks one link up, and `links`
    /// lists them all.
    pub(crate) fn victim(
        &mut self,
        holding: impl Fn(LinkId) -> Option<Holding>,
        links: impl Iterator<Item = (LinkId, Class, Holding)>,
    ) -> Option<LinkId> {
        if self.total_bytes <= self.limit_bytes {
            return None;
        }
        while let Some((since, link)) = self.victims.pop() {
            if holding(link).is_some_and(|held| held.since == since) {
                return Some(link);
            }
        }
        self.choose_victims(links);
        self.victims.pop().map(|(_, link)| link)
    }

    fn choose_victims(&mut self, links: impl Iterator<Item = (LinkId, Class, Holding)>) {
        let mut classes: [(usize, Vec<_>); Class::COUNT] = Default::default();
        for (link, class, holding) in links.filter(|(_, _, holding)| holding.bytes > 0) {
            // Newcomers count among the strangers, where they are the last to go.
            let class = if class == Class::Newcomers { Class::Strangers } else { class };
            let (bytes, holders) = &mut classes[class as usize];
            *bytes += holding.bytes;
            holders.push((holding.since, link, holding.bytes));
        }
        let (_, mut holders) = classes.into_iter().max_by_key(|class| class.0).unwrap_or_default();
        holders.sort_unstable_by_key(|(since, ..)| *since);
        let mut freed_bytes = 0;
        for (since, link, bytes) in holders {
            self.victims.push((since, link));
            freed_bytes += bytes;
            if freed_bytes > self.limit_bytes / BATCH_DIVISOR {
                break;
            }
        }
        self.victims.reverse();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn strangers_that_fill_the_memory_displace_only_each_other_oldest_first() {
        let (mut memory, mut links, mut victims) =
            (Memory::new(100_000), BTreeMap::new(), Vec::new());
        for number in 0..1_000 {
            let (class, bytes) =
                if number == 0 { (Class::Preferred, 30_000) } else { (Class::Strangers, 1_000) };
            let mut holding = Holding::default();
            memory.update(&mut holding, bytes);
            links.insert(LinkId(number), (class, holding));
            while let Some(victim) = memory.victim(
                |link| links.get(&link).map(|(_, holding)| *holding),
                links.iter().map(|(link, (class, holding))| (*link, *class, *holding)),
            ) {
                memory.update(&mut links.remove(&victim).unwrap().1, 0);
                victims.push(victim.0);
            }
            assert!(memory.total_bytes() <= 100_000);
        }
        assert_eq!(victims, Vec::from_iter(1..930));
    }
}
