//! Recognizes the known bug `unseen-package-stays-open`, so that it is reported under its own name.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::history::{Call, Child, Entry, Held, Outcome, Request};
use super::model::{holds, is_open, may_take_effect, supersedes};

/// Word of a call gets from a gateway to a node, or back, within this time, though some calls are lost.
const NEWS_US: u64 = 2_000_000;

/// The faults that can keep a call from seeing an earlier one.
#[derive(Default)]
pub(super) struct Faults {
    /// Each fault of a node: which, and from when until when.
    outages: Vec<(usize, u64, u64)>,
    /// Those in which a disk was lost.
    losses: Vec<(usize, u64, u64)>,
    /// Each gateway that was restarted, and when.
    restarts: Vec<(usize, u64)>,
    /// Every record that a node has ever shown of each channel.
    shown: BTreeMap<u32, Vec<Held>>,
    /// Those that were still open at the end.
    left_open: BTreeMap<u32, Vec<Held>>,
    /// How many disks an acknowledgement takes.
    copies: usize,
}

impl Faults {
    pub fn of(history: &[Entry], copies: usize) -> Self {
        let mut faults = Self { copies, ..Self::default() };
        for entry in history {
            if let Entry::Final { channel, looks } = entry {
                let open = looks.iter().flatten().flatten().filter(|it| is_open(it));
                faults.left_open.insert(*channel, open.cloned().collect());
            }
            match *entry {
                Entry::Fault { node, at_us, until_us, loses_disk, .. } => {
                    faults.outages.push((node, at_us, until_us));
                    faults.losses.extend(loses_disk.then_some((node, at_us, until_us)));
                }
                Entry::Restart { gateway, at_us } => faults.restarts.push((gateway, at_us)),
                Entry::Call(Call { channel, ref looks, .. })
                | Entry::Final { channel, ref looks } => {
                    faults
                        .shown
                        .entry(channel)
                        .or_default()
                        .extend(looks.iter().flatten().flatten().cloned());
                }
                _ => {}
            }
        }
        faults
    }

    pub fn lost_disk(&self, node: usize, from_us: u64, to_us: u64) -> bool {
        self.losses.iter().any(|it| it.0 == node && it.1 <= to_us && it.2 >= from_us)
    }

    /// Whether the version of `record` with this stamp was still open once the nodes were at rest.
    pub fn stays_open(&self, channel: u32, record: &[Child], stamp: u64) -> bool {
        let mut open = self.left_open.get(&channel).into_iter().flatten();
        open.any(|it| it.children == record && it.stamp == stamp)
    }

    /// Whether `node` may have got `held` only after `later`, from a call that this had not seen.
    pub fn can_come_unseen(
        &self,
        held: &Held,
        node: usize,
        later: &Call,
        before: &[&Call],
    ) -> bool {
        let saves = |it: &&&Call| {
            matches!(&it.request, Request::Submit(children) if *children == held.children)
                && may_take_effect(it)
        };
        let shows = |call: &&Call| {
            let mut look = call.looks.get(node).into_iter().flatten().flatten();
            look.any(|it| it.children == held.children && it.stamp == held.stamp)
                && !self.lost_disk(node, call.sent_us, later.answered_us)
        };
        if before.iter().any(shows) {
            return false;
        }
        before.iter().filter(saves).any(|it| {
            let is_copy =
                |copy: &Held| copy.children == held.children && copy.stamp >= it.least_stamp();
            let has_had = it.looks[node].iter().flatten().any(is_copy);
            self.can_be_unheard(later, it)
                && (!has_had || self.lost_disk(node, it.sent_us, later.answered_us))
        })
    }

    /// Whether one of `calls` may have saved `record` unseen by every later one that should end it.
    pub fn can_hide(&self, record: &[Child], calls: &[&Call]) -> bool {
        let saves = |call: &Call| matches!(&call.request, Request::Submit(it) if it == record);
        let ends = |call: &&&Call| match &call.request {
            _ if call.outcome != Outcome::Done => false,
            Request::Submit(later) => supersedes(later, record),
            Request::Abandon(name) => holds(record, *name),
            Request::Status(_) => false,
        };
        calls.iter().enumerate().filter(|(_, it)| saves(it) && may_take_effect(it)).any(
            |(at, it)| {
                let mut enders = calls[at..].iter().filter(ends).peekable();
                enders.peek().is_some() && enders.all(|later| self.can_miss(later, it, calls))
            },
        )
    }

    /// It takes a gateway that had not heard of `earlier`, and that all the nodes which acknowledged `later` can have
    /// lacked it. An abandonment succeeds only on every node, so it misses only a call in doubt
    /// whose disk was lost.
    fn can_miss(&self, later: &Call, earlier: &Call, calls: &[&Call]) -> bool {
        let (from_us, to_us) = (earlier.sent_us, later.answered_us);
        let was_in_doubt = earlier.outcome != Outcome::Done;
        let was_lost = self.losses.iter().any(|it| it.1 <= to_us && it.2 >= from_us);
        let keepers = self.keepers(earlier, later, calls);
        self.can_be_unheard(later, earlier)
            && match later.request {
                Request::Abandon(_) => was_in_doubt && was_lost && keepers == 0,
                _ if later.looks.len() - keepers < self.copies => false,
                // Disks are lost one at a time, and each is refilled before the next.
                _ => was_in_doubt || self.lacking(earlier) + usize::from(was_lost) >= self.copies,
            }
    }

    /// How many nodes were seen to have `earlier` before `later`, and kept their disks until then.
    fn keepers(&self, earlier: &Call, later: &Call, calls: &[&Call]) -> usize {
        let Request::Submit(children) = &earlier.request else { return 0 };
        let before = || calls.iter().filter(|it| it.sent_us < later.sent_us);
        let savers = before().filter(|it| may_take_effect(it) && it.request == earlier.request);
        // Where clocks are wrong, a stamp does not tell one repeat from another.
        let stamps = match earlier.clock_ahead_us {
            None => earlier.sent_us..=earlier.answered_us,
            Some(_) if savers.count() == 1 => 0..=u64::MAX,
            Some(_) => return 0,
        };
        // A gateway may have sent it several times, and only the last is as late as the call.
        let shown = self.shown[&earlier.channel].iter().filter(|it| it.children == *children);
        let last = shown.map(|it| it.stamp).filter(|it| stamps.contains(it)).max();
        let shows = |call: &Call, node: usize| {
            let mut held = call.looks.get(node).into_iter().flatten().flatten();
            held.any(|it| it.children == *children && Some(it.stamp) == last)
                && !self.lost_disk(node, call.sent_us, later.answered_us)
        };
        (0..later.looks.len()).filter(|node| before().any(|call| shows(call, *node))).count()
    }

    /// Whether the calls came through different runs of a gateway, and no word need have passed.
    fn can_be_unheard(&self, later: &Call, earlier: &Call) -> bool {
        let was_restarted = |call: &Call, during: RangeInclusive<u64>| {
            self.restarts.iter().any(|it| it.0 == call.gateway && during.contains(&it.1))
        };
        if later.gateway == earlier.gateway
            && !was_restarted(later, earlier.sent_us..=later.answered_us)
        {
            return false;
        }
        let (from_us, to_us) = (earlier.answered_us, later.sent_us);
        let has_carried = |node: usize| {
            !self
                .outages
                .iter()
                .any(|it| it.0 == node && it.1 <= to_us && it.2 + NEWS_US >= from_us)
        };
        to_us < from_us + NEWS_US
            || was_restarted(earlier, earlier.sent_us..=from_us + NEWS_US)
            || was_restarted(later, to_us - NEWS_US..=later.answered_us)
            || !(0..later.looks.len()).any(has_carried)
    }

    /// The most nodes that can have lacked an acknowledged submission just afterwards.
    fn lacking(&self, call: &Call) -> usize {
        let is_saved = |it: &&Held| {
            matches!(&call.request, Request::Submit(children) if *children == it.children)
                && it.stamp >= call.least_stamp()
        };
        let stamps = call.looks.iter().map(|look| look.iter().flatten().find(is_saved));
        let stamps: Vec<_> = stamps.map(|held| held.map(|it| it.stamp)).collect();
        // A call that was sent again is acknowledged under its last stamp, which a silent node may hide.
        let last = stamps.iter().max().filter(|_| call.looks.iter().all(Option::is_some));
        let holders = stamps.iter().filter(|it| it.is_some() && Some(*it) == last).count();
        call.looks.len() - holders.max(self.copies)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::gateway::history::{Look, Shape};
    use crate::gateway::{Promise, judge};

    const OLD: Child = Child { coin: 0, fee_sat: 1, shape: Shape::Paired };
    const BUMP: Child = Child { coin: 0, fee_sat: 2, shape: Shape::Paired };

    /// Three nodes, of which the first `count` hold `child`.
    fn looks(child: Child, count: usize) -> Vec<Look> {
        let stamp = child.fee_sat * 10;
        let held = Held { children: vec![child], stamp, state: "pooled".into() };
        (0..3).map(|node| Some(Vec::from_iter((node < count).then(|| held.clone())))).collect()
    }

    fn call(
        gateway: usize,
        at_us: u64,
        request: Request,
        outcome: Outcome,
        looks: Vec<Look>,
    ) -> Entry {
        let (sent_us, answered_us, looked_us) = (at_us, at_us, at_us);
        let channel = 0;
        Entry::Call(Call {
            channel,
            gateway,
            sent_us,
            answered_us,
            request,
            outcome,
            looks,
            looked_us,
            clock_ahead_us: None,
        })
    }

    /// The first promise that is broken if `holders` acknowledge a package, and `rest` follows.
    fn broken(holders: usize, rest: &[Entry]) -> Promise {
        let first = call(0, 10, Request::Submit(vec![OLD]), Outcome::Done, looks(OLD, holders));
        judge(&[&[first], rest].concat(), 2).broken()[0]
    }

    #[test]
    fn a_bump_is_excused_only_if_enough_nodes_can_have_lacked_the_package() {
        let both = |(old, bump): (Look, Look)| Some([old?, bump?].concat());
        let end = looks(OLD, 3).into_iter().zip(looks(BUMP, 3)).map(both).collect();
        let rest = [
            Entry::Fault { node: 0, at_us: 14, until_us: 15, kind: "".into(), loses_disk: true },
            call(1, 20, Request::Submit(vec![BUMP]), Outcome::Done, looks(BUMP, 3)),
            Entry::Final { channel: 0, looks: end },
        ];
        assert_eq!([broken(2, &rest), broken(3, &rest)], [Promise::Unseen, Promise::Ended]);
        assert_eq!(broken(2, &rest[1..]), Promise::Ended);
    }

    #[test]
    fn so_is_an_abandonment_in_doubt_only_on_a_node_that_can_have_lacked_it() {
        let abandon = |gateway| {
            [call(gateway, 20, Request::Abandon(None), Outcome::InDoubt(1), looks(OLD, 3))]
        };
        let found = [broken(2, &abandon(1)), broken(3, &abandon(1)), broken(2, &abandon(0))];
        assert_eq!(found, [Promise::Unseen, Promise::Doubts, Promise::Doubts]);
    }

    #[test]
    fn nor_is_a_bump_excused_once_word_of_the_package_must_have_reached_its_gateway() {
        let broken = |at_us, fault: Option<Entry>| {
            let package =
                call(0, 10, Request::Submit(vec![OLD]), Outcome::InDoubt(1), looks(OLD, 1));
            let bump = call(1, at_us, Request::Submit(vec![BUMP]), Outcome::Done, looks(BUMP, 0));
            let end = Entry::Final { channel: 0, looks: looks(OLD, 3) };
            let history = Vec::from_iter([package, bump, end].into_iter().chain(fault));
            judge(&history, 2).broken().contains(&Promise::Ended)
        };
        assert!(!broken(NEWS_US, None) && broken(2 * NEWS_US, None));
        assert!(broken(100 * NEWS_US, None), "word is not forgotten");
        assert!(!broken(2 * NEWS_US, Some(Entry::Restart { gateway: 0, at_us: 20 })));
    }

    #[test]
    fn a_wrong_status_is_excused_only_if_it_is_of_the_very_record_that_stays_open() {
        let broken = |stamp, holders| {
            let history = [
                call(0, 10, Request::Submit(vec![OLD]), Outcome::InDoubt(1), looks(OLD, 1)),
                call(1, 20, Request::Submit(vec![BUMP]), Outcome::Done, looks(BUMP, 3)),
                call(1, 30, Request::Status(Some(OLD)), Outcome::Found(stamp), Vec::new()),
                Entry::Final { channel: 0, looks: looks(OLD, holders) },
            ];
            judge(&history, 2).broken().contains(&Promise::Statuses)
        };
        assert_eq!([broken(10, 3), broken(11, 3), broken(10, 0)], [false, true, true]);
    }

    #[test]
    fn an_abandonment_in_doubt_is_not_excused_on_a_node_that_was_seen_to_have_the_package() {
        let history = [
            call(0, 10, Request::Submit(vec![OLD]), Outcome::Done, looks(OLD, 2)),
            call(0, 15, Request::Submit(vec![BUMP]), Outcome::NotReady, looks(OLD, 3)),
            call(1, 20, Request::Abandon(None), Outcome::InDoubt(1), looks(OLD, 3)),
        ];
        assert_eq!(judge(&history, 2).broken()[0], Promise::Doubts);
    }

    #[test]
    fn a_package_in_doubt_is_not_excused_if_a_node_that_took_its_bump_had_it() {
        let broken = |holders| {
            let both = |(old, bump): (Look, Look)| Some([old?, bump?].concat());
            let end = looks(OLD, 3).into_iter().zip(looks(BUMP, 3)).map(both).collect();
            let history = [
                call(0, 10, Request::Submit(vec![OLD]), Outcome::InDoubt(1), looks(OLD, holders)),
                call(1, 20, Request::Submit(vec![BUMP]), Outcome::Done, looks(BUMP, 3)),
                Entry::Final { channel: 0, looks: end },
            ];
            judge(&history, 2).broken()
        };
        assert_eq!([broken(1), broken(2)], [[Promise::Unseen], [Promise::Ended]]);
    }
}
