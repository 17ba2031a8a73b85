//! The one loop that sees each of the node's own parcels to the builders: send, wait for answers, and try the
//! next way.
//!
//! This file takes parcels in and lets them go. `hearing` takes the builders' answers, `retries` follows up their
//! silence, `steps` has the rounds, `carried` and `searching` make the requests to carriers, `summaries` spares most builders
//! their answers about payments, `receipts` tells wallets, and `tallies` ladders.

mod carried;
mod hearing;
mod receipts;
mod retries;
mod searching;
mod steps;
mod summaries;
mod tallies;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ferro_chain::Txid;
use ferro_chain::table::ShardedMap;
use ferro_relay::{Budget, FairQueue, Generations};
use ferro_wire::Moment;
use ferro_wire::carry::{Key, Request};
use ferro_wire::courier::{BuilderSet, ParcelId};
use ferro_wire::heartbeat::Nonce;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::carried::{Asker, Doubt, FIRST_BYTES, QUESTIONS, RETRY_BYTES};
pub use self::receipts::{BuilderRefusal, News, Receipts};
use self::searching::Searching;
use self::steps::Timers;
use self::summaries::Summaries;
use self::tallies::Tallies;
pub use self::tallies::Tally;
use crate::builders::Builders;
use crate::contents::is_of_a_contract;
use crate::neighbours::Neighbours;
use crate::parcel::{Majority, Parcel, Parcels, Vouchings};
use crate::refusals::Prospect;
use crate::{Contents, Context, Courier};

/// How long a parcel that has confirmed is kept for a builder that has not answered.
const CONFIRMED_KEPT_FOR: Duration = Duration::from_secs(300);
/// Bounds those parcels while a builder is dead: about 20,000 rescues. The oldest go first.
const CONFIRMED_BYTES: u64 = 16 << 20;
/// A package of a batch that comes this soon after one of a large herd is part of it, however slowly the node saves them.
const HERD_GAP: Duration = Duration::from_millis(250);

pub(crate) struct Sender {
    pub courier: Courier,
    pub builders: Builders,
    pub neighbours: Neighbours,
    pub permissions: Permissions,
    parcels: Parcels,
    by_key: ShardedMap<Key, ParcelId>,
    /// By the builders' positions.
    vouchings: Vec<Vouchings>,
    /// The parcels that have refusals, and the memory of their texts.
    refused: BTreeSet<ParcelId>,
    refusal_bytes: usize,
    /// The parcels that have confirmed and may still be kept, oldest first, with their sizes and when each goes.
    confirmed: VecDeque<(ParcelId, u64, Moment)>,
    confirmed_bytes: u64,
    /// Each parcel that has an attempt, by when its next step is due.
    due: BTreeSet<(Moment, ParcelId)>,
    /// The parcels that builders have given notice of.
    noticed: BTreeMap<ParcelId, BuilderSet>,
    /// What waits for a carrier: questions, by whether they are renewals, and parcels that builders lack.
    asking: FairQueue<(Doubt, ParcelId), BuilderSet>,
    lacked: [[FairQueue<ParcelId, BuilderSet>; 2]; Prospect::ALL.len()],
    timers: Timers,
    tallies: Tallies,
    pub summaries: Summaries,
    /// For payments and for packages, which must not be tied to each other.
    askers: [Asker; 2],
    /// These pairs are for the patient and the urgent.
    first: [Budget; 2],
    retries: [[Budget; 2]; Prospect::ALL.len()],
    questions: Budget,
    searching: Searching,
    /// A member of each package that has lately come in no batch.
    pub lone: Generations<Txid, (), 256>,
    /// The batches whose signatures have been checked.
    verified: Generations<(u16, Nonce), (), 256>,
    /// A builder's own requests, which it passes on as it would a carrier's.
    pub for_builders: Vec<Request>,
    /// What the node has yet to take.
    pub news: Vec<News>,
    pub majorities: Vec<(ParcelId, Txid, Majority)>,
    pub stats: SenderStats,
    rng: ChaCha8Rng,
}

/// What the operator allows.
#[derive(Clone, Copy)]
pub(crate) struct Permissions {
    pub packages_by_carrier: bool,
    pub payments_by_courier: bool,
}

/// Totals since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SenderStats {
    /// Parcels that left through carriers at once.
    pub sent: u64,
    /// Times that one was sent again.
    pub retries: u64,
    /// Parcels that were asked after through carriers.
    pub questions: u64,
    /// Payments that went by courier in the end.
    pub payments_by_courier: u64,
}

impl Sender {
    pub fn new(
        courier: Courier,
        builders: Builders,
        permissions: Permissions,
        seed: [u8; 32],
        now: Moment,
    ) -> Self {
        let mut rng = ChaCha8Rng::from_seed(seed);
        let budget = |(rate, burst)| Budget::new(rate, burst, now);
        Self {
            courier,
            vouchings: vec![Vouchings::default(); builders.ids.len()],
            builders,
            neighbours: Neighbours::default(),
            permissions,
            parcels: Parcels::new(),
            by_key: ShardedMap::new(rng.random()),
            refused: BTreeSet::new(),
            refusal_bytes: 0,
            confirmed: VecDeque::new(),
            confirmed_bytes: 0,
            due: BTreeSet::new(),
            noticed: BTreeMap::new(),
            asking: FairQueue::default(),
            lacked: Default::default(),
            timers: Timers::default(),
            tallies: Tallies::default(),
            summaries: Summaries::default(),
            askers: Default::default(),
            first: [FIRST_BYTES; 2].map(budget),
            retries: Prospect::ALL.map(|_| RETRY_BYTES.map(budget)),
            questions: budget(QUESTIONS),
            searching: Searching::new(now),
            lone: Generations::default(),
            verified: Generations::default(),
            for_builders: Vec::new(),
            news: Vec::new(),
            majorities: Vec::new(),
            stats: SenderStats::default(),
            rng,
        }
    }

    /// Keeps a package at the builders. Unless it `is_new`, they may have it and are asked first.
    pub fn keep_package(
        &mut self,
        id: ParcelId,
        contents: Contents,
        is_new: bool,
        cx: &mut Context<'_>,
    ) {
        let is_lone =
            is_new && contents.txs.iter().any(|tx| self.lone.remove(&tx.txid()).is_some());
        let Some(lacking) = self.insert(id, contents, true, cx) else { return };
        self.courier.engage(BuilderSet::MAX, cx.now);
        if !is_new {
            return self.ask(id, lacking, cx.now);
        }
        self.courier.warm_up(cx.now);
        let is_crowded = self.was_crowded(HERD_GAP, cx.now);
        // Whoever calls one builder may have called all, and a full network has no room for forty copies.
        let spared = if self.builders.own == 0 { 0 } else { self.builders.spared() };
        let asked = lacking & spared & self.courier.linked();
        self.courier.ask(id, asked);
        let postponed = self.courier.offer_new(id, lacking & !asked, (is_lone, is_crowded), cx.now);
        let is_in_herd = postponed.is_some();
        self.parcels.entry(id).and_modify(|parcel| parcel.is_in_herd = is_in_herd);
        // Any link will do for a large herd, of which carriers could take only a little.
        let least = if is_in_herd && is_crowded { 1 } else { self.builders.others.count_ones() };
        let lacks_courier = 2 * self.courier.links() < least as usize;
        if lacks_courier && self.permissions.packages_by_carrier {
            self.send_first(id, true, cx);
        } else if !is_in_herd && self.permissions.packages_by_carrier && !self.is_answered(cx.now) {
            // A flooded builder reads a courier without credit so late that it may never earn any.
            let links = self.neighbours.for_package(cx.routes);
            let wide = if self.builders.may_fan_out(cx.now) { links.len() } else { 0 };
            self.send_again(id, lacking, &links, wide, cx);
        }
        // A group hands over each fired record again when it is committed. The rounds look after that many.
        if !is_in_herd {
            self.ask(id, self.builders.others & !lacking, cx.now);
        }
        self.begin_delivery(id, lacking, None, cx.now).postponed = postponed.unwrap_or(0);
        self.courier.handle_timeout(&self.parcels, cx.outbox, cx.now);
    }

    /// The same for a payment. Returns until when gossip should say nothing of it, if it has left through a carrier.
    pub fn keep_payment(
        &mut self,
        id: ParcelId,
        contents: Contents,
        (is_new, is_heeded): (bool, bool),
        cx: &mut Context<'_>,
    ) -> Option<Moment> {
        self.insert(id, contents, false, cx).filter(|_| is_new)?;
        let carrier = self.send_first(id, is_heeded, cx);
        self.begin_delivery(id, self.builders.others, carrier, cx.now);
        carrier.map(|_| cx.now + retries::first_wait(self.parcels[&id].is_urgent))
    }

    /// Sends a parcel again to the builders that refused it, because it may be acceptable now.
    pub fn retry(&mut self, id: ParcelId) {
        if let Some(parcel) = self.parcels.get(&id) {
            *self.noticed.entry(id).or_default() |= parcel.answers.given & !parcel.answers.holding;
        }
    }

    /// Stops looking after a parcel.
    pub fn forget(&mut self, id: ParcelId) {
        if !self.parcels.contains_key(&id) {
            return;
        }
        self.clear(id);
        self.courier.withdraw(id);
        self.parcels.remove(&id);
        if self.parcels.is_empty() {
            self.courier.release();
        }
    }

    /// A parcel has confirmed on our chain. Unless it may have a deadline, it is kept only for the builders that carriers
    /// have failed to reach. The block is the cheapest way for a hundred thousand payments to cross a fork.
    pub fn handle_confirmed(&mut self, id: ParcelId, now: Moment) {
        let Some(parcel) = self.parcels.get(&id) else { return };
        let builders =
            if parcel.is_urgent { self.within_reach(parcel.is_package) } else { parcel.direct };
        self.keep_until_answered(id, builders, now);
    }

    /// Offers a parcel to builders that lack our blocks, by the ways that it would take if it were open.
    pub fn resend(&mut self, id: ParcelId, contents: Contents, is_package: bool, cx: &Context<'_>) {
        let Some(lacking) = self.insert(id, contents, is_package, cx) else { return };
        self.courier.engage(self.parcels[&id].direct, cx.now);
        self.keep_until_answered(id, self.within_reach(is_package), cx.now);
        if self.parcels.contains_key(&id) {
            self.ask(id, lacking, cx.now);
        }
    }

    /// The builders to which the operator has left a way.
    fn within_reach(&self, is_package: bool) -> BuilderSet {
        if self.may_be_carried(is_package) { self.builders.others } else { self.courier.reach }
    }

    fn may_be_carried(&self, is_package: bool) -> bool {
        !is_package || self.permissions.packages_by_carrier
    }

    /// Keeps a parcel that our chain has settled, for those of `builders` that may yet take it.
    fn keep_until_answered(&mut self, id: ParcelId, builders: BuilderSet, now: Moment) {
        let parcel = self.parcels.get_mut(&id).expect("it is a parcel");
        let decided =
            parcel.answers.holding | parcel.answers.refusals.by(|it| !it.depends_on_tip());
        parcel.done = !builders | parcel.answered(builders & decided, &self.vouchings, now)[0];
        if parcel.done == BuilderSet::MAX {
            return self.forget(id);
        }
        parcel.is_confirmed = true;
        self.confirmed_bytes += parcel.contents.cost_bytes();
        self.confirmed.push_back((id, parcel.contents.cost_bytes(), now + CONFIRMED_KEPT_FOR));
        self.clear(id);
        self.drop_confirmed(now);
    }

    fn drop_confirmed(&mut self, now: Moment) {
        while let Some(&(id, bytes, until)) = self.confirmed.front()
            && (until <= now
                || self.confirmed_bytes > CONFIRMED_BYTES
                || !self.parcels.contains_key(&id))
        {
            self.confirmed_bytes -= bytes;
            self.confirmed.pop_front();
            self.forget(id);
        }
    }

    /// Makes a parcel, or gives one new contents. Returns the builders that do not hold it, unless nobody could.
    fn insert(
        &mut self,
        id: ParcelId,
        contents: Contents,
        is_package: bool,
        cx: &Context<'_>,
    ) -> Option<BuilderSet> {
        let is_sole_builder = self.builders.others == 0;
        if self.within_reach(is_package) == 0 && !is_sole_builder || !contents.fits() {
            self.forget(id);
            return None;
        }
        // Whoever held more still holds this. Any other answer was about something else.
        if let Some(old) = self.parcels.get_mut(&id).filter(|old| old.contents != contents) {
            old.answers.given = old.answers.holding;
            if contents.txs.iter().all(|tx| old.contents.txs.contains(tx)) {
                self.change_answers(id, |answers| answers.refusals.outdate());
            } else {
                self.clear(id);
            }
        }
        if self.parcels.is_empty() {
            self.plan_round(cx.now);
        }
        let new = || Box::new(Parcel { is_package, salt: self.rng.random(), ..Parcel::default() });
        let parcel = self.parcels.entry(id).or_insert_with(new);
        parcel.priority = id.priority.max(contents.priority_in(cx.pool));
        parcel.is_urgent = is_package || is_of_a_contract(&contents.txs);
        parcel.direct |= if is_package { self.courier.reach } else { 0 };
        parcel.contents = contents;
        let expired = parcel.answers.holding
            & !parcel.answered(parcel.answers.holding, &self.vouchings, cx.now)[0];
        parcel.answers.given &= !expired;
        parcel.answers.holding &= !expired;
        if is_sole_builder {
            self.review_delivery(id, cx.now);
            return None;
        }
        Some(self.builders.others & !parcel.answers.holding)
    }

    /// Drops all that is known of a parcel, and all that waits for a carrier.
    fn clear(&mut self, id: ParcelId) {
        self.end_attempt(id);
        self.change_answers(id, std::mem::take);
        self.noticed.remove(&id);
        self.lacked.iter_mut().flatten().for_each(|queue| _ = queue.remove(id));
        _ = Doubt::ALL.map(|doubt| self.asking.remove((doubt, id)));
        let parcel = self.parcels.get_mut(&id).expect("it is a parcel");
        (parcel.is_told, parcel.summary) = (false, None);
        self.askers[usize::from(parcel.is_package)].parcels -= usize::from(!parcel.keys.is_empty());
        parcel.keys.drain(..).for_each(|key| _ = self.by_key.remove(&key));
    }
}
