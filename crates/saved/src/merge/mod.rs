//! Decides, without any clock, between the calls of a node and those of another store's backup.
//!
//! An import goes by stamps, and two stores' stamps are in order only where one store had [seen](Knowledge) the
//! other's call. So a merge pairs the calls that disagree, [rules](Ruling) on each pair, and gives the backup's calls
//! the stamps that make the imports come out so. The node's own stamps never change. What no stamp can
//! bring about, it [amends](amendments) in the records themselves.

mod amendments;
mod history;
mod knowledge;
mod plan;

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::Txid;

pub use self::history::History;
use self::history::{Call, Fate, Kind, Mention};
pub(crate) use self::history::{Subject, Trigger};
pub use self::knowledge::{Knowledge, Overlap};
pub use self::plan::{Contested, MergePlan};
use crate::Timestamp;

/// A backup that is about to be imported at a node.
#[derive(Debug)]
pub struct Merge {
    node: Side,
    backup: Side,
    /// The node has taken its calls above this stamp since the merge began.
    begun_at: Timestamp,
    /// It has imported those of the backup up to this one before. Unlike what it has merely seen, a loss voids that.
    imported_upto: Timestamp,
}

#[derive(Debug)]
struct Side {
    history: History,
    /// The other store has seen its calls up to this stamp.
    seen_upto: Timestamp,
    /// For each call, whether the other store still has that very call.
    is_shared: Vec<bool>,
}

/// What is known of the order of two calls.
enum Order {
    /// One store still has both, or each has seen both.
    Stamps,
    /// Only that store has seen both. It has kept the later, or the one that an earlier merge has chosen.
    Node,
    Backup,
    /// Neither has seen both.
    Open,
}

/// Which of two calls that disagree counts as the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Ruling {
    Node,
    Backup,
    /// Whichever is wanted, since the other may be an offline wallet's old word.
    Wanted,
    /// Only their wallet knows. Until it says so again, the node's call counts.
    Dispute,
}

impl Merge {
    /// The node's knowledge is from before its history was read.
    ///
    /// A node that `has_taken_over` has the keys of the backup's group, which has ended. Its own calls are the later.
    pub fn new(
        (node, known): (History, &Knowledge),
        (backup, other): (History, &Knowledge),
        has_taken_over: bool,
    ) -> Self {
        let is_heir = has_taken_over && !other.has_met(known) && other.has_seen_sources_of(known);
        let backup_seen = if is_heir { other.highest } else { known.has_seen_of(other) };
        let mut node = Side::new(node, other.has_seen_of(known));
        let mut backup = Side::new(backup, backup_seen);
        for (ours, theirs) in node.history.beside(&backup.history) {
            let places = theirs.iter().map(|it| (backup.history.call(it).identity(), it.place()));
            let places = BTreeMap::from_iter(places);
            for own in ours {
                if let Some(place) = places.get(&node.history.call(own).identity()) {
                    (node.is_shared[own.place()], backup.is_shared[*place]) = (true, true);
                }
            }
        }
        let imported_upto = known.had_of(other).min(backup_seen);
        Self { node, backup, begun_at: known.highest, imported_upto }
    }

    /// No call of the backup gets a higher stamp than this. The node must follow it before its history is read.
    pub fn top(known: &Knowledge, backup: &History) -> Timestamp {
        Timestamp(known.highest.max(backup.highest()).0 + 2 * backup.count() as u64)
    }

    /// What is to be imported, and at which stamps.
    pub fn plan(&self) -> MergePlan {
        let (mut plan, mut lifts_from) = (MergePlan::default(), None);
        let mut losers = Vec::new();
        self.each_ruling(|own, other, ruling| {
            let wanted = if other.is_wanted() { other } else { own };
            let contested = wanted.name.map(|(txid, _)| Contested::new(wanted.owner, txid));
            let is_ended = own.kind == Kind::Ending || other.kind == Kind::Ending;
            match ruling {
                Ruling::Dispute => plan.disputes.extend(contested),
                Ruling::Wanted if is_ended => plan.kept.extend(contested),
                _ => {}
            }
            if ruling.favours_backup(other) {
                // A twin takes the place of the node's own call, which must stay one that no other store has seen.
                let is_twin = other.is_twin_of(own) || other.arms_same_as(own);
                let stands_for_both = is_twin && own.stamp > self.node.seen_upto;
                // A repeat ends only what came before its first call.
                let is_first_open = own.name.is_some() && other.first > self.backup.seen_upto;
                let from = if is_first_open { other.first } else { other.stamp };
                let lift = (from <= own.stamp || stands_for_both).then_some(from);
                lifts_from = lifts_from.into_iter().chain(lift).min();
            } else if self.is_left_out(own, other, ruling) {
                plan.leave_out(other);
            } else {
                losers.push((*other, own.stamp));
            }
        });
        self.amend(&mut plan);
        // Its later calls go up too, which keeps the backup's own order.
        let unseen = self.backup.unseen().filter(|stamp| lifts_from.is_some_and(|it| *stamp >= it));
        let highest = self.backup.history.highest();
        plan.lift(BTreeSet::from_iter(unseen), self.begun_at.max(highest));
        losers.iter().for_each(|(call, winner)| plan.put_below(call, *winner));
        let has_own = self.node.unseen().next().is_some();
        let common = if has_own { self.node.seen_upto } else { highest };
        plan.overlap = Overlap { had: highest, common };
        plan
    }

    /// Whether a record that has lost must not even be imported as the earlier.
    fn is_left_out(&self, own: &Call, other: &Call, ruling: Ruling) -> bool {
        if own.name == other.name {
            return other.is_twin_of(own) || other.fate != Fate::Stands;
        }
        // To send it again would then be a repeat, which could not end its rival.
        let is_overruled = ruling == Ruling::Dispute || other.stamp <= self.backup.seen_upto;
        is_overruled && own.name.is_some() && other.is_wanted() && !other.is_armed()
    }

    /// Visits each call of the node and call of the backup that disagree, unless the backup's stamp is rightly the later.
    fn each_ruling(&self, mut visit: impl FnMut(&Call, &Call, Ruling)) {
        let (node, backup) = (&self.node.history, &self.backup.history);
        for (ours, theirs) in node.beside(backup) {
            let (wanted_here, wanted_there) = (self.node.wanted(ours), self.backup.wanted(theirs));
            // Armed records end no other, and very many may spend one coin.
            let is_coin = matches!(ours[0].subject, Subject::Coin(_));
            let unarmed =
                Vec::from_iter(theirs.iter().filter(|it| !backup.call(it).is_armed()).copied());
            for mention in ours {
                let own = node.call(mention);
                let others = if is_coin && own.is_armed() { &unarmed[..] } else { theirs };
                for their in others {
                    let other = backup.call(their);
                    let ruling = match is_coin {
                        true => {
                            between_rivals(own, other).filter(|_| mention.spender != their.spender)
                        }
                        // The node has taken that ending back itself.
                        false if !own.is_wanted() && wanted_here.contains(&other.name) => None,
                        false => between_wishes(own, other, mention.subject),
                    };
                    let is_taken_back = !other.is_wanted() && wanted_there.contains(&own.name);
                    // A close's copies end at each change of its terms, which must not take the node's with them.
                    let ruling =
                        ruling.or(other.copies.filter(|_| is_taken_back).map(|_| Ruling::Node));
                    let ruling = ruling.map(|it| if is_taken_back { Ruling::Node } else { it });
                    let Some(ruling) = ruling else { continue };
                    // A repeat ends only what came before its first call.
                    let first = Call { stamp: if is_coin { own.first } else { own.stamp }, ..*own };
                    match self.order_of(mention, their) {
                        Order::Open if ruling.favours_backup(other) => visit(own, other, ruling),
                        Order::Open => visit(&first, other, ruling),
                        Order::Node => visit(&first, other, Ruling::Node),
                        Order::Backup => visit(own, other, Ruling::Backup),
                        Order::Stamps if own.stamp > other.stamp => visit(own, other, Ruling::Node),
                        Order::Stamps => {}
                    }
                }
            }
        }
    }

    fn order_of(&self, own: &Mention, other: &Mention) -> Order {
        let (ours, theirs) = (self.node.history.call(own), self.backup.history.call(other));
        let is_shared = self.node.is_shared[own.place()] || self.backup.is_shared[other.place()];
        match (theirs.stamp <= self.backup.seen_upto, ours.stamp <= self.node.seen_upto) {
            _ if ours.stamp > self.begun_at => Order::Node,
            _ if theirs.stamp <= self.imported_upto && !self.backup.is_shared[other.place()] => {
                Order::Node
            }
            (true, true) => Order::Stamps,
            _ if is_shared => Order::Stamps,
            (true, false) => Order::Node,
            (false, true) => Order::Backup,
            (false, false) => Order::Open,
        }
    }
}

impl Ruling {
    fn favours_backup(self, its_call: &Call) -> bool {
        self == Self::Backup || self == Self::Wanted && its_call.is_wanted()
    }
}

impl Side {
    fn new(mut history: History, seen_upto: Timestamp) -> Self {
        history.sort();
        Self { is_shared: vec![false; history.count()], history, seen_upto }
    }

    /// The stamps of the calls that the other store may not have seen, and of those that they repeat.
    fn unseen(&self) -> impl Iterator<Item = Timestamp> {
        let calls = self.history.calls.iter().enumerate();
        let unseen = calls.filter(|(place, _)| self.is_unseen(*place));
        unseen.flat_map(|(_, call)| [call.first, call.stamp]).filter(|it| *it > self.seen_upto)
    }

    fn is_unseen(&self, place: usize) -> bool {
        !self.is_shared[place] && self.history.calls[place].stamp > self.seen_upto
    }

    /// The names of those that it still wants.
    fn wanted(&self, mentions: &[Mention]) -> BTreeSet<Option<(Txid, u64)>> {
        let calls = mentions.iter().map(|mention| self.history.call(mention));
        calls.filter(|call| call.is_wanted()).map(|call| call.name).collect()
    }
}

/// For two calls that name one transaction, channel or watch, and of which no store has seen both. `None` if their order
/// does not matter.
fn between_wishes(own: &Call, other: &Call, subject: Subject) -> Option<Ruling> {
    let (wanted, ended) = match (own.is_wanted(), other.is_wanted()) {
        (true, true) => {
            let differ = own.deadline.zip(other.deadline).is_some_and(|(a, b)| a != b);
            // As the earlier it would be left out, and an ending that has seen only the node's would end both. An
            // arming's terms would go too.
            let agreed =
                (other.is_twin_of(own) || other.arms_same_as(own)).then_some(Ruling::Backup);
            return (own.name == other.name && differ).then_some(Ruling::Dispute).or(agreed);
        }
        (true, false) => (own, other),
        (false, true) => (other, own),
        // Only the later of two endings is kept. The node's must outlast a merge that is cut short, to be ruled on again.
        (false, false) => {
            let is_plain = matches!(subject, Subject::Channel(_) | Subject::Tx(_));
            return (is_plain && own.name.or(other.name).is_none()).then_some(Ruling::Node);
        }
    };
    // That tombstone may stand for a close's revocation, so no ruling puts it below the close.
    let is_of_close = matches!(subject, Subject::Copies(_)) && wanted.kind == Kind::Close;
    (ended.kind == Kind::Ending && !is_of_close || ended.name == wanted.name).then_some(
        match wanted.kind {
            // Whether its bump ends it too is a matter between rivals.
            _ if ended.fate == Fate::Superseded => Ruling::Wanted,
            Kind::Watch | Kind::Guard => Ruling::Wanted,
            _ if matches!(subject, Subject::Channel(_)) && wanted.outlasts_disarming() => {
                Ruling::Wanted
            }
            _ => Ruling::Dispute,
        },
    )
}

/// The same for two that spend one coin by different transactions. The later ends the other only if it pays more.
fn between_rivals(own: &Call, other: &Call) -> Option<Ruling> {
    let is_node_dearer = own.bid.zip(other.bid).is_some_and(|(own, other)| own.outdoes(other));
    let matters = own.owner == other.owner && own.name.zip(other.name).is_some_and(|(a, b)| a != b);
    (matters && (own.is_wanted() || other.is_wanted())).then_some(match (own.kind, other.kind) {
        _ if !own.is_wanted() || !other.is_wanted() => Ruling::Wanted,
        (Kind::Guard, _) => Ruling::Node,
        (_, Kind::Guard) => Ruling::Backup,
        (Kind::Package, Kind::Package) if is_node_dearer => Ruling::Node,
        (Kind::Package, Kind::Package) => Ruling::Backup,
        // A ladder and its bump can each end the other.
        _ => Ruling::Dispute,
    })
}
