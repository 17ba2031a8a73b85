//! Whose package is judged next.
//!
//! Before its signatures are verified, all that a package says is free to fake: its fee, and the
//! coins that it names. So the order goes only by what cannot be faked. The classes of origin that are
//! one class of [`Work`] share it equally, and within a class two orders do:
//!
//! - **Cheapest first**: what an origin owes, plus the size of its next package. A small package
//!   from a link with no debt, such as a new wallet's first rescue, waits only for others like it,
//!   and each of those that fails puts its sender behind. Gossip links are few, and their quotas keep their
//!   lines short. So they take turns by size, and what one owes only puts its turn off by that much work.
//!   The payments that builders pass on have been verified once, and go by their priority instead.
//! - **Longest unserved first**, counting from when the link opened. Nothing starves, and a large
//!   package on an old link is not kept waiting by a stream of new identities.

use std::collections::{BTreeMap, BTreeSet};

use super::Origin;
use super::candidate::Candidate;
use super::class::{Class, Trust};
use super::line::Line;
use super::meter::OriginRank;
use crate::Shares;
use crate::scheduler::Work;

/// The memory that one origin can fill. It holds the largest window of requests, and bounds the work of
/// dropping what a closed link had queued.
const LINE_BYTES: usize = 4 << 20;
const ORDERS: usize = 2;

#[derive(Default)]
pub(super) struct Queue {
    classes: [ClassQueue; Class::COUNT],
    /// For each class of work, a bit for each of its classes that has a turn waiting, and their shares.
    waiting: [u32; Work::ALL.len()],
    turns: [Shares<{ Class::COUNT }>; Work::ALL.len()],
}

/// Says whom to charge for the work on a package that was taken.
#[derive(Clone, Copy)]
pub(super) struct Turn {
    work: Work,
    class: usize,
    order: usize,
}

#[derive(Default)]
struct ClassQueue {
    lines: BTreeMap<Origin, (Line, Rank)>,
    orders: [BTreeSet<(u64, Origin)>; ORDERS],
    by_load: BTreeSet<(u64, Origin)>,
    turns: Shares<ORDERS>,
    /// The work that a link which always had a package waiting would have had in the first order.
    round_ops: u64,
    bytes: usize,
}

/// A line's keys in the indexes. One that is suspended has no place in the orders.
#[derive(Clone, Copy, Default)]
struct Rank {
    orders: [Option<u64>; ORDERS],
    load: Option<u64>,
}

/// An origin, and all that decides its place.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub origin: Origin,
    pub standing: OriginRank,
    pub is_suspended: bool,
}

impl Queue {
    /// Queues a package, and returns those that had to go to make room.
    pub fn push(&mut self, candidate: Candidate, claim: Claim) -> Vec<Candidate> {
        let class = &mut self.classes[claim.standing.class.index()];
        class.bytes += candidate.allocated_bytes();
        let new = || (Line::since(class.round_ops), Rank::default());
        class.lines.entry(claim.origin).or_insert_with(new).0.push(candidate);
        class.rerank(claim);
        let mut dropped = Vec::new();
        while class.lines.get(&claim.origin).is_some_and(|(line, _)| line.bytes() > LINE_BYTES) {
            dropped.extend(class.take(claim.origin, Line::pop_worst));
        }
        class.trim(claim.standing.class, &mut dropped);
        self.review(claim.standing.class);
        dropped
    }

    pub fn has_turn(&self, work: Work) -> bool {
        self.waiting[work as usize] != 0
    }

    /// How many origins of a class wait for a turn.
    pub fn waiting(&self, class: Class) -> usize {
        self.classes[class.index()].orders[0].len()
    }

    /// Takes the next package. The caller then reports its work, and reranks its origin.
    pub fn pop(&mut self, work: Work) -> Option<(Candidate, Turn)> {
        let index = self.turns[work as usize]
            .next(|class| self.waiting[work as usize] >> class & 1 == 1)?;
        let class = &mut self.classes[index];
        let order = class.turns.next(|_| true)?;
        let &(_, origin) = class.orders[order].first()?;
        if order == 0 {
            let (line, _) = class.lines.get_mut(&origin)?;
            class.round_ops = class.round_ops.max(line.since_ops + line.peek()?.size_ops);
            line.since_ops = class.round_ops;
        }
        let candidate = class.take(origin, Line::pop)?;
        self.waiting[work as usize] &= !(u32::from(!class.has_turn()) << index);
        Some((candidate, Turn { work, class: index, order }))
    }

    pub fn spend(&mut self, turn: Turn, ops: u64) {
        self.turns[turn.work as usize].spend(turn.class, ops);
        self.classes[turn.class].turns.spend(turn.order, ops);
    }

    /// Follows a change in an origin's standing. If it has moved to a class that has no room for its
    /// packages, some have to go.
    pub fn rerank(&mut self, claim: Claim, dropped: &mut Vec<Candidate>) {
        let class = claim.standing.class;
        let former =
            Some(class.with_credit(class.trust != Trust::Paying)).filter(|former| *former != class);
        let moved = former.map(|former| self.classes[former.index()].remove(claim.origin));
        let class = &mut self.classes[claim.standing.class.index()];
        if let Some(line) = moved.filter(|line| line.bytes() > 0) {
            class.bytes += line.bytes();
            class.lines.insert(claim.origin, (line, Rank::default()));
        }
        class.rerank(claim);
        class.trim(claim.standing.class, dropped);
        former.into_iter().chain([claim.standing.class]).for_each(|class| self.review(class));
    }

    /// Takes all that an origin has waiting.
    pub fn remove(
        &mut self,
        origin: Origin,
        class: Class,
    ) -> impl Iterator<Item = Candidate> + use<> {
        let line = self.classes[class.index()].remove(origin);
        self.review(class);
        line.into_candidates()
    }

    fn review(&mut self, class: Class) {
        let (waiting, index) = (&mut self.waiting[class.work() as usize], class.index());
        *waiting = *waiting & !(1 << index) | u32::from(self.classes[index].has_turn()) << index;
    }

    /// Whether an origin of this class, or of the one that it may just have left, has anything here.
    pub fn may_hold(&self, class: Class) -> bool {
        [false, true]
            .into_iter()
            .any(|has_credit| self.classes[class.with_credit(has_credit).index()].bytes > 0)
    }

    pub fn bytes_of(&self, class: Class) -> usize {
        self.classes[class.index()].bytes
    }

    pub fn bytes(&self) -> usize {
        self.classes.iter().map(|class| class.bytes).sum()
    }

    /// Panics unless the indexes agree with the lines, and with each origin's `claim`.
    pub fn assert_invariants(&self, claim: impl Fn(Origin) -> Option<Claim>) {
        for (class, ClassQueue { lines, orders, by_load, bytes, .. }) in
            self.classes.iter().enumerate()
        {
            for (origin, (line, rank)) in lines {
                line.assert_invariants();
                assert!((1..=LINE_BYTES).contains(&line.bytes()));
                let claim = claim(*origin).expect("a closed link has nothing queued");
                assert_eq!(claim.standing.class.index(), class);
                assert!(claim.is_suspended || self.has_turn(claim.standing.class.work()));
                assert!(*bytes <= claim.standing.class.max_bytes());
                assert!(rank.orders.iter().all(|key| key.is_none() == claim.is_suspended));
            }
            let index = |key: &dyn Fn(&Rank) -> Option<u64>| -> BTreeSet<_> {
                lines.iter().filter_map(|(origin, (_, rank))| Some((key(rank)?, *origin))).collect()
            };
            (0..ORDERS).for_each(|at| assert_eq!(orders[at], index(&|rank| rank.orders[at])));
            assert_eq!(*by_load, index(&|rank| rank.load));
            assert_eq!(*bytes, lines.values().map(|(line, _)| line.bytes()).sum::<usize>());
        }
    }
}

impl ClassQueue {
    fn has_turn(&self) -> bool {
        !self.orders[0].is_empty()
    }

    fn take(
        &mut self,
        origin: Origin,
        pick: fn(&mut Line) -> Option<Candidate>,
    ) -> Option<Candidate> {
        let (line, _) = self.lines.get_mut(&origin)?;
        let candidate = pick(line)?;
        self.bytes -= candidate.allocated_bytes();
        if line.bytes() == 0 {
            self.remove(origin);
        }
        Some(candidate)
    }

    fn trim(&mut self, class: Class, dropped: &mut Vec<Candidate>) {
        while self.bytes > class.max_bytes()
            && let Some(&(_, origin)) = self.by_load.last()
        {
            dropped.extend(self.take(origin, Line::pop_worst));
        }
    }

    fn remove(&mut self, origin: Origin) -> Line {
        let (line, rank) = self.lines.remove(&origin).unwrap_or_default();
        self.bytes -= line.bytes();
        self.move_keys(origin, rank, Rank::default());
        line
    }

    fn rerank(&mut self, Claim { origin, standing, is_suspended }: Claim) {
        let links = self.lines.len() as u64;
        let Some((line, rank)) = self.lines.get_mut(&origin) else { return };
        let size_ops = line.peek().map_or(0, |next| next.size_ops);
        let start_ops = match origin {
            Origin::Gossip(_) => line.since_ops + standing.owed_ops / links,
            _ => standing.owed_ops,
        };
        let first_key = match line.best() {
            Some(best) if standing.class == Class::PASSED => (!best.priority).into(),
            _ => start_ops + size_ops,
        };
        let orders = [first_key, standing.served_at.as_micros()];
        // Only the order of magnitude counts, so that this key seldom moves.
        let load = (standing.owed_ops + line.bytes() as u64).next_power_of_two();
        let load = if is_suspended { u64::MAX } else { load };
        let orders = orders.map(|key| (!is_suspended).then_some(key));
        let new = Rank { orders, load: Some(load) };
        let old = std::mem::replace(rank, new);
        self.move_keys(origin, old, new);
    }

    fn move_keys(&mut self, origin: Origin, old: Rank, new: Rank) {
        let indexes = self.orders.iter_mut().chain([&mut self.by_load]);
        let keys = |rank: Rank| rank.orders.into_iter().chain([rank.load]);
        for (index, (old, new)) in indexes.zip(keys(old).zip(keys(new))) {
            if old != new {
                old.inspect(|&key| _ = index.remove(&(key, origin)));
                index.extend(new.map(|key| (key, origin)));
            }
        }
    }
}
