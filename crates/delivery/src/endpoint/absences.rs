//! Builders give a fellow the rescues that it has missed, as soon as a cut heals or it has restarted. One that is short of
//! time may not be reading its couriers, and gets all of them so.
//!
//! Their sources would take too long: among thousands, one hears of the return only after many seconds, and then has
//! to ask first. Pool sync and the other side's blocks bring a rescue among a hundred thousand payments.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_relay::heartbeats::bit_of;
use ferro_relay::{Budget, Strain};
use ferro_wire::courier::{BuilderSet, start_of};
use ferro_wire::{LinkId, Moment};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Context;
use crate::builders::positions;
use crate::contents::{LARGE_BYTES, is_left_to_fellows, is_of_a_contract, parcel_cost_bytes};

/// A builder that has not said on its own link for this long that it is ready has been *absent*.
const ABSENT: Duration = Duration::from_secs(8);
/// What came this long before its last word may not have reached it.
const IN_FLIGHT: Duration = Duration::from_secs(2);
/// The rescues that are kept while a builder is dead: about 30,000, for as long as their sources keep confirmed ones.
const KEPT: (u64, Duration) = (12 << 20, Duration::from_secs(300));
/// Those of them that the pool had already, in bytes a second and at once. Anyone can offer such, to push out the rest.
const UNPAID_BYTES: (u64, u64) = (128 << 10, 1 << 20);
/// The builders that send each rescue to one that is back, and to one that is short. If 14 of 40 are short and 10 of the
/// rest hostile, one rescue in 70 is left to its courier, its retry and gossip.
const COPIES: [usize; 2] = [2, 4];
/// The longest that a rescue for the short builders waits for others to share its message.
const GATHERING: Duration = Duration::from_millis(100);
/// A builder is given its rescues for this long after it was last short. Carriers leave it out until they have heard.
const STILL_SHORT: Duration = Duration::from_secs(12);
/// The packages that it still takes from carriers, in a second and at once. Honest ones bring only what the fellows have missed, and
/// free identities must not take the time in which it pulls.
const RETRIES: (u64, u64) = (50, 200);

pub(crate) struct Absences {
    own: BuilderSet,
    /// By their positions.
    fellows: BTreeMap<u16, Fellow>,
    /// Oldest first, and the sum of their sizes.
    rescues: VecDeque<(Moment, Arc<[Tx]>)>,
    bytes: u64,
    /// Their names, each with whether it is of a herd and has entered here. Then the others do not keep it.
    names: BTreeMap<u64, bool>,
    unpaid: Budget,
    /// Those that are back, each with its link and its absence.
    returned: Vec<(LinkId, [Moment; 2])>,
    /// How many rescues have ever been kept.
    count: usize,
    /// Until when any fellow counts as short, and when those are next given their rescues.
    short_until: Moment,
    due_at: Moment,
    /// See [`Builders`](crate::builders::Builders).
    pub givers: BuilderSet,
    pub has_givers: bool,
    pub strain: Strain,
    retries: Budget,
}

/// Rescues, and the link that they are to go by.
type Owed = (LinkId, Vec<Arc<[Tx]>>);

struct Fellow {
    heard_at: Moment,
    last_absence: [Moment; 2],
    short_until: Moment,
    /// While it is short, the count of rescues up to which it has had our share.
    given: usize,
}

impl Absences {
    pub(super) fn new(own: BuilderSet, now: Moment) -> Self {
        let (fellows, rescues, names, bytes, returned) = Default::default();
        let unpaid = Budget::new(UNPAID_BYTES.0, UNPAID_BYTES.1, now);
        let (count, short_until, givers, has_givers, strain) = Default::default();
        let due_at = Moment::NEVER;
        Self {
            own,
            fellows,
            rescues,
            names,
            bytes,
            unpaid,
            returned,
            count,
            short_until,
            due_at,
            givers,
            has_givers,
            strain,
            retries: Budget::new(RETRIES.0, RETRIES.1, now),
        }
    }

    /// Whether this builder drops a carrier's copy of a package that it lacks, since it is short and has that from the others.
    pub(super) fn leaves_to_fellows(&mut self, txs: &[Tx], now: Moment) -> bool {
        self.has_givers
            && self.strain.sheds_for_time()
            && is_left_to_fellows(txs)
            && !self.retries.try_spend(1, now)
    }

    /// Keeps what our pool has of a rescue that a courier or a carrier has brought.
    pub(super) fn note(&mut self, txs: &[Tx], has_paid: bool, cx: &Context<'_>) {
        // During a cut, couriers and searches bring ten times as many payments as rescues.
        if self.fellows.is_empty() || !is_of_a_contract(txs) {
            return;
        }
        let txs = Vec::from_iter(txs.iter().filter_map(|tx| cx.pool.twin_of(tx)).cloned());
        let bytes = parcel_cost_bytes(txs.iter());
        if !txs.is_empty()
            && bytes <= LARGE_BYTES
            && !self.names.contains_key(&name_of(&txs))
            && (has_paid || self.unpaid.try_spend(bytes, cx.now))
        {
            self.names.insert(name_of(&txs), false);
            (self.bytes, self.count) = (self.bytes + bytes, self.count + 1);
            if cx.now < self.short_until {
                self.due_at = self.due_at.min(cx.now + GATHERING);
            }
            self.rescues.push_back((cx.now, txs.into()));
            self.drop_before(cx.now.earlier_by(KEPT.1));
        }
    }

    /// One that has been noted is for us to send, whatever our share is.
    pub(super) fn note_entry(&mut self, txs: &[Tx]) {
        self.names.entry(name_of(txs)).and_modify(|has_entered| *has_entered = true);
    }

    /// A builder has said on this link that it is ready.
    pub fn handle_ready(&mut self, builder: u16, link: LinkId, is_short: bool, now: Moment) {
        let new = Fellow { heard_at: now, last_absence: [now; 2], short_until: now, given: 0 };
        let fellow = self.fellows.entry(builder).or_insert(new);
        if is_short {
            // What came just before may be waiting on a link that it does not read.
            if fellow.short_until <= now {
                let older = self.rescues.partition_point(|(at, _)| *at < now.earlier_by(IN_FLIGHT));
                (fellow.given, self.due_at) = (self.count - self.rescues.len() + older, now);
            }
            (fellow.short_until, self.short_until) = (now + STILL_SHORT, now + STILL_SHORT);
        }
        let since = std::mem::replace(&mut fellow.heard_at, now);
        if now - since >= ABSENT {
            fellow.last_absence = [since, now];
            self.returned.push((link, [since, now]));
        }
        let heard = self.fellows.values().map(|fellow| fellow.heard_at);
        let owed = self.returned.iter().map(|(_, [since, _])| *since);
        self.drop_before(heard.chain(owed).fold(now, Moment::min).earlier_by(IN_FLIGHT));
    }

    pub(super) fn poll_timeout(&self) -> Moment {
        if self.returned.is_empty() { self.due_at } else { Moment::START }
    }

    /// Our share of what is due: for one that is back, or else for the short ones among these.
    pub(super) fn poll(&mut self, links: &[(BuilderSet, LinkId)], cx: &Context<'_>) -> Vec<Owed> {
        if let Some((link, [since, until])) = self.returned.pop() {
            let side = self.present_at(since + (until - since) / 2);
            let missed = self.rescues.iter().filter(|(at, _)| since.earlier_by(IN_FLIGHT) <= *at);
            let is_ours = |name| self.names[&name] || is_chosen(self.own, side, name, COPIES[0]);
            let share =
                missed.map(|(_, txs)| txs).filter(|txs| is_ours(name_of(txs)) && stands(txs, cx));
            return vec![(link, share.cloned().collect())];
        } else if cx.now < self.due_at {
            return Vec::new();
        }
        self.due_at = Moment::NEVER;
        let short = self.fellows.iter_mut().filter(|(_, fellow)| cx.now < fellow.short_until);
        let short = Vec::from_iter(
            short.map(|(at, it)| (bit_of(*at), std::mem::replace(&mut it.given, self.count))),
        );
        let unable = short.iter().fold(!self.givers, |all, (bit, _)| all | bit);
        let able = self.present_at(cx.now.earlier_by(IN_FLIGHT)) & !unable;
        let first =
            short.iter().map(|(_, given)| *given).min().filter(|_| !self.strain.is_shedding);
        let latest = (first.unwrap_or(self.count)..self.count).rev().zip(self.rescues.iter().rev());
        let is_ours = |txs| is_chosen(self.own, able, name_of(txs), COPIES[1]) && stands(txs, cx);
        let share = Vec::from_iter(latest.filter(|(_, (_, txs))| is_ours(txs)));
        let owed = |(bit, given)| {
            let (_, link) = links.iter().find(|(other, _)| *other == bit)?;
            let new = share.iter().rev().filter(|(number, _)| *number >= given);
            Some((*link, new.map(|(_, (_, txs))| txs.clone()).collect()))
        };
        short.into_iter().filter_map(owed).collect()
    }

    /// The builders on our side at that time. They have seen the same, so they agree on each other's shares.
    fn present_at(&self, at: Moment) -> BuilderSet {
        let present = self.fellows.iter().filter(|(_, Fellow { heard_at, last_absence, .. })| {
            at <= *heard_at && !(last_absence[0]..last_absence[1]).contains(&at)
        });
        present.fold(self.own, |all, (builder, _)| all | bit_of(*builder))
    }

    fn drop_before(&mut self, then: Moment) {
        while let Some((_, txs)) =
            self.rescues.pop_front_if(|(at, _)| *at < then || self.bytes > KEPT.0)
        {
            self.names.remove(&name_of(&txs));
            self.bytes -= parcel_cost_bytes(txs.iter());
        }
    }
}

/// It is the same in whatever order the transactions are.
fn name_of(txs: &[Tx]) -> u64 {
    txs.iter().fold(0, |name, tx| name ^ start_of(&tx.txid()))
}

/// Whether it has not been replaced since. So a bump loop is passed on once for each message at most.
fn stands(txs: &[Tx], cx: &Context<'_>) -> bool {
    txs.iter()
        .all(|tx| cx.pool.contains(&tx.txid()) || cx.view.confirmed_height(&tx.txid()).is_some())
}

/// Whether `own` is one of the `copies` builders that send the rescue of this name. Each draws its own lot, so hostile
/// builders gain nothing by being neighbours, and a builder on which two disagree changes one place.
fn is_chosen(own: BuilderSet, among: BuilderSet, name: u64, copies: usize) -> bool {
    let lot = |builder: u32| xxh3_64_with_seed(&name.to_le_bytes(), builder.into());
    let ours = lot(own.trailing_zeros());
    positions(among & !own).filter(|other| lot((*other).into()) < ours).nth(copies - 1).is_none()
}
