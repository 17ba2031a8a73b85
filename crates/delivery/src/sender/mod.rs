//! The one loop that sees each of the node's own parcels to the builders: send, wait for answers, try the
//! next way, and renew.
//!
//! | Step | A package | A payment |
//! |---|---|---|
//! | At once | the [`Courier`], or three carriers if that lacks links | one carrier, while gossip says nothing of it |
//! | After each wait | all outbound peers, for the builders that are silent | the same |
//! | At last | | the courier, to those builders alone |
//!
//! What the courier has had answered costs nothing here. Any other parcel is a *shipment*.

mod signed;
mod steps;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_chain::table::ShardedMap;
use ferro_relay::heartbeats::bit_of;
use ferro_relay::{Budget, Generations, childless};
use ferro_wire::carry::{Body, Finding, Key, Request, Statement, digest_of};
use ferro_wire::courier::{BuilderSet, ParcelId, Priority};
use ferro_wire::heartbeat::Nonce;
use ferro_wire::{LinkId, Moment};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::signed::Signed;
use crate::answers::LIFE;
use crate::builders::Builders;
use crate::neighbours::Neighbours;
use crate::turns::Turns;
use crate::{BuilderRefusal, Contents, Context, Courier, News, Receipts};

/// The least and the most that answers are waited for. In between it is twice what they have lately taken.
const WAIT: [Duration; 2] = [Duration::from_millis(1_500), Duration::from_secs(3)];
/// First sends, in bytes a second and at once. Packages have this much, and so have payments.
const FIRST_BYTES: (u64, u64) = (1 << 20, 4 << 20);
/// The same for retries. It keeps them from feeding the overload that makes answers late.
const RETRY_BYTES: [(u64, u64); 2] = [(16 << 10, 128 << 10), (128 << 10, 1 << 20)];
/// Questions. Of more than about 8,000 shipments, the best are renewed in time and the others in turn.
const QUESTIONS: (u64, u64) = (2_000, 512);
/// The payments that go by courier before their time is up, or to builders that do sign for others. Those are
/// overloaded, and would otherwise be sent all the traffic a second time. Half is kept for new payments.
const DOUBTFUL_PAYMENTS: (u64, u64) = (4, 128);
/// The refusals that are kept, each of up to 4 kB. Beyond that only packages' are, and those up to twice as many.
const MAX_REFUSALS: usize = 32_768;

pub(crate) struct Sender {
    pub courier: Courier,
    pub builders: Builders,
    pub neighbours: Neighbours,
    pub permissions: Permissions,
    shipments: BTreeMap<ParcelId, Shipment>,
    by_key: ShardedMap<Key, ParcelId>,
    /// Each shipment, by when it is next looked at.
    due: BTreeSet<(Moment, ParcelId)>,
    /// The courier's new parcels, each with when it should have had its answers. They are there for seconds.
    on_trial: VecDeque<(Moment, ParcelId)>,
    /// Where the walk round its other parcels has got to.
    last_swept: Option<ParcelId>,
    /// When receipts are next renewed.
    next_round_at: Moment,
    /// The shipments to be asked after, and those that some builders have said that they lack.
    asking: Turns,
    lacked: Turns,
    next_turn_at: Moment,
    next_resend_at: Moment,
    has_stalled: bool,
    /// How long most builders have lately taken to answer.
    lag: Duration,
    first: [Budget; 2],
    retries: [Budget; 2],
    questions: Budget,
    doubtful_payments: Budget,
    refusals: usize,
    /// The batches whose signatures have been checked.
    verified: Generations<(u16, Nonce), (), 256>,
    /// A builder's own requests, which it passes on as it would a carrier's.
    pub for_builders: Vec<Request>,
    /// What the node has yet to take.
    pub news: Vec<News>,
    pub slow_payments: Vec<Arc<[Tx]>>,
    pub stats: SenderStats,
    pub rng: ChaCha8Rng,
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
    /// Payments that went by courier in the end.
    pub payments_by_courier: u64,
}

struct Shipment {
    contents: Contents,
    is_package: bool,
    /// What it pays, which is more than its id says once a cheap ancestor has confirmed.
    priority: Priority,
    /// Its serial on the wire, which must not tie it to what the courier sends.
    salt: u64,
    key: Key,
    signed: Signed,
    /// The builders that owe an answer, those that are to be sent it again, and those that have been.
    silent: BuilderSet,
    lacking: BuilderSet,
    resent: BuilderSet,
    attempt: Option<Attempt>,
    due_at: Moment,
    /// Whether it has yet to be delivered for the first time.
    is_new: bool,
    /// Whether its wallet has been told that it is delivered.
    is_told: bool,
}

/// The wait for one round of answers.
#[derive(Clone, Copy)]
struct Attempt {
    began_at: Moment,
    retries: u8,
    /// The one carrier that it began with.
    carrier: Option<LinkId>,
    /// How many more answers make most of them.
    answers_left: u32,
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
            builders,
            neighbours: Neighbours::default(),
            permissions,
            shipments: BTreeMap::new(),
            by_key: ShardedMap::new(rng.random()),
            due: BTreeSet::new(),
            on_trial: VecDeque::new(),
            last_swept: None,
            next_round_at: now + steps::ROUND.mul_f32(rng.random()),
            asking: Turns::default(),
            lacked: Turns::default(),
            next_turn_at: now,
            next_resend_at: now,
            has_stalled: false,
            for_builders: Vec::new(),
            lag: Duration::ZERO,
            first: [FIRST_BYTES; 2].map(budget),
            retries: RETRY_BYTES.map(budget),
            questions: budget(QUESTIONS),
            doubtful_payments: budget(DOUBTFUL_PAYMENTS),
            refusals: 0,
            verified: Generations::default(),
            news: Vec::new(),
            slow_payments: Vec::new(),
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
        let lacks_courier =
            if is_new { self.lacks_courier() } else { self.courier.builder_count() == 0 };
        if self.permissions.packages_by_carrier {
            if lacks_courier || self.shipments.contains_key(&id) {
                self.ship(id, contents.clone(), true, is_new, cx);
            } else if is_new {
                self.on_trial.push_back((cx.now + WAIT[0], id));
            }
        }
        if is_new {
            self.courier.send(id, contents, cx.outbox, cx.now);
        } else {
            self.courier.resume(id, contents);
        }
    }

    /// The same for a payment. Returns until when gossip should say nothing of it, if it has left through a carrier.
    pub fn keep_payment(
        &mut self,
        id: ParcelId,
        contents: Contents,
        is_new: bool,
        cx: &mut Context<'_>,
    ) -> Option<Moment> {
        if self.courier.carries(id) {
            self.courier.resume(id, contents.clone());
        }
        self.ship(id, contents, false, is_new, cx);
        let shipment = self.shipments.get(&id).filter(|_| is_new)?;
        shipment.attempt?.carrier.map(|_| cx.now + WAIT[0])
    }

    /// Ends a parcel's shipment, if it has one.
    pub fn remove(&mut self, id: ParcelId) {
        let Some(shipment) = self.shipments.remove(&id) else { return };
        self.by_key.remove(&shipment.key);
        self.due.remove(&(shipment.due_at, id));
        self.asking.remove(id);
        self.lacked.remove(id);
        self.refusals -= shipment.signed.refusals.len();
    }

    /// Sends a parcel again to the builders that refused it, because it may be acceptable now.
    pub fn retry(&mut self, id: ParcelId) {
        self.courier.retry(id);
        let Some(shipment) = self.shipments.get_mut(&id) else { return };
        shipment.lacking |= shipment
            .signed
            .refusals
            .iter()
            .map(|(builder, ..)| bit_of(*builder))
            .sum::<BuilderSet>();
        self.lacked.insert(id);
    }

    /// Takes a statement that has come back to this node by `link`.
    pub fn handle_statement(&mut self, link: LinkId, statement: &Statement, now: Moment) {
        let &Statement { builder, stamp, .. } = statement;
        let Some(signed_at) = self.builders.date(builder, stamp, LIFE, now) else { return };
        if !statement.findings.iter().any(|(key, _)| self.by_key.contains_key(key)) {
            return;
        }
        // A forgery is nobody's fault: carriers check no signature.
        let batch = (builder, statement.root());
        if self.verified.get(&batch).is_none() && !statement.is_genuine(&self.builders.params) {
            return;
        }
        self.verified.insert(batch, ());
        self.builders.note_signature(builder, signed_at);
        for (key, finding) in statement.findings.iter().rev() {
            let Some(&id) = self.by_key.get(key) else { continue };
            let shipment = self.shipments.get_mut(&id).expect("a key is a shipment's");
            let is_of_other_bytes = matches!(finding, Finding::Refused(digest, _) if *digest != digest_of(&shipment.contents.txs));
            if is_of_other_bytes || !shipment.signed.advance(builder, stamp, &self.builders) {
                continue;
            }
            self.refusals -= shipment.signed.refusals.len();
            let is_new_refusal = shipment.signed.note(builder, finding, signed_at);
            if is_new_refusal && self.refusals >= MAX_REFUSALS << u8::from(shipment.is_package) {
                shipment.signed.refusals.pop();
            }
            self.refusals += shipment.signed.refusals.len();
            if let Some(lag) = shipment.note_answer(bit_of(builder), finding, now) {
                self.lag = (7 * self.lag + lag.unwrap_or(self.lag)) / 8;
                self.neighbours.note_success(link, shipment.is_package && shipment.is_new, now);
            }
            if shipment.lacking != 0 {
                self.lacked.insert(id);
            }
            if let (true, Finding::Refused(_, refusal)) =
                (shipment.is_package && is_new_refusal, finding)
            {
                let refusal = Some((self.builders.ids[usize::from(builder)], (**refusal).clone()));
                self.news.push(News { id, txid: childless(&shipment.contents.txs)[0], refusal });
            }
            if shipment.is_package {
                self.review_delivery(id, now);
            }
        }
    }

    /// Takes the courier's news. A shipment's delivery goes by both kinds of receipt.
    pub fn handle_news(&mut self, news: News, now: Moment) {
        if news.refusal.is_none() && self.shipments.contains_key(&news.id) {
            self.review_delivery(news.id, now);
        } else {
            self.news.push(news);
        }
    }

    /// The news of a parcel's delivery, if the receipts bear that out.
    pub fn delivery(&self, id: ParcelId, now: Moment) -> Option<News> {
        let Some(shipment) = self.shipments.get(&id) else { return self.courier.delivery(id, now) };
        let total = match self.courier.builder_count() {
            0 => self.builders.others.count_ones(),
            published => published as u32,
        };
        (self.holders(id, now).count_ones() >= (total * 95).div_ceil(100)).then(|| News {
            id,
            txid: childless(&shipment.contents.txs)[0],
            refusal: None,
        })
    }

    /// What the builders have said about a parcel, by either way, as far as that still counts.
    pub fn receipts(&self, id: ParcelId, now: Moment) -> Receipts {
        let mut refusing = self.courier.receipts(id, now).refusing;
        let fresh = self.signed_refusals(id, now).filter(|signed| signed.age <= LIFE);
        refusing.extend(fresh.map(|signed| (signed.builder, signed.refusal)));
        Receipts { holding: self.holders(id, now).count_ones() as usize, refusing }
    }

    /// The builders whose last answer about a parcel was a refusal, however long ago.
    pub fn refusals(&self, id: ParcelId, now: Moment) -> Vec<BuilderRefusal> {
        let (mut refusals, holders) =
            (Vec::from_iter(self.signed_refusals(id, now)), self.holders(id, now));
        for direct in self.courier.refusals(id, now) {
            let holds =
                holders & ferro_wire::courier::builder_bit(&self.builders.ids, direct.builder) != 0;
            if !holds && refusals.iter().all(|signed| signed.builder != direct.builder) {
                refusals.push(direct);
            }
        }
        refusals
    }

    /// How many of the best `count` packages are held by fewer than half of the builders.
    pub fn poorly_held(&self, count: usize, now: Moment) -> usize {
        let is_package =
            |id: &ParcelId| self.shipments.get(id).is_none_or(|shipment| shipment.is_package);
        let best = self.courier.open_after(None).filter(is_package).take(count);
        best.filter(|id| {
            2 * self.holders(*id, now).count_ones() < self.courier.builder_count() as u32
        })
        .count()
    }

    /// What a builder says on our own link comes first.
    fn holders(&self, id: ParcelId, now: Moment) -> BuilderSet {
        let [holding, refusing] = self.courier.answers(id, now);
        let signed =
            self.shipments.get(&id).map(|shipment| shipment.signed.holders(&self.builders, now));
        holding | signed.unwrap_or(0) & !refusing
    }

    fn signed_refusals(&self, id: ParcelId, now: Moment) -> impl Iterator<Item = BuilderRefusal> {
        let answered = self.courier.answered(id, now);
        let all =
            self.shipments.get(&id).into_iter().flat_map(|shipment| &shipment.signed.refusals);
        all.filter(move |(builder, ..)| answered & bit_of(*builder) == 0).map(
            move |(builder, refusal, at)| {
                let builder = self.builders.ids[usize::from(*builder)];
                BuilderRefusal { builder, refusal: (**refusal).clone(), age: now - *at }
            },
        )
    }

    /// The courier is off or cold, or the builders cannot be dialled.
    fn lacks_courier(&self) -> bool {
        2 * self.courier.links() < self.builders.others.count_ones() as usize
    }

    fn wait(&self) -> Duration {
        (2 * self.lag).clamp(WAIT[0], WAIT[1])
    }

    /// Makes a parcel a shipment, or gives one new contents, and takes its first step.
    fn ship(
        &mut self,
        id: ParcelId,
        contents: Contents,
        is_package: bool,
        is_new: bool,
        cx: &mut Context<'_>,
    ) {
        if !self.insert(id, contents, is_package, cx) {
            return;
        }
        if is_new {
            self.send_first(id, cx);
        } else if is_package {
            self.asking.insert(id);
        }
    }

    /// Returns false if nobody could take the parcel.
    fn insert(
        &mut self,
        id: ParcelId,
        contents: Contents,
        is_package: bool,
        cx: &Context<'_>,
    ) -> bool {
        // Whoever held more still holds this. Any other answer was about something else.
        let is_part =
            |old: &&mut Shipment| contents.txs.iter().all(|tx| old.contents.txs.contains(tx));
        let (mut signed, mut is_told) = (Signed::default(), false);
        if let Some(old) = self.shipments.get_mut(&id).filter(is_part) {
            (signed, is_told) = (std::mem::take(&mut old.signed), old.is_told);
            if old.contents != contents {
                old.signed.refusals = std::mem::take(&mut signed.refusals);
            }
        }
        self.remove(id);
        if self.builders.others == 0 || !contents.fits() {
            return false;
        }
        let pays = |tx: &Tx| cx.pool.chunk_feerate(cx.pool.key_of(&tx.txid())?).map(Priority::from);
        let priority =
            id.priority.max(contents.txs.iter().map(pays).min().flatten().unwrap_or_default());
        let (salt, due_at) = (self.rng.random(), cx.now + self.wait());
        let key = Key::of(ParcelId { priority, serial: salt }, &contents.txs);
        let (silent, lacking, resent, attempt, is_new) = Default::default();
        self.by_key.insert(key, id);
        self.due.insert((due_at, id));
        self.shipments.insert(
            id,
            Shipment {
                contents,
                is_package,
                priority,
                salt,
                key,
                signed,
                silent,
                lacking,
                resent,
                attempt,
                due_at,
                is_new,
                is_told,
            },
        );
        true
    }

    fn review_delivery(&mut self, id: ParcelId, now: Moment) {
        let news = self.delivery(id, now);
        let Some(shipment) = self.shipments.get_mut(&id) else { return };
        let was_told = std::mem::replace(&mut shipment.is_told, news.is_some());
        self.news.extend(news.filter(|_| !was_told && shipment.is_package));
    }
}

impl Shipment {
    fn wire_id(&self) -> ParcelId {
        ParcelId { priority: self.priority, serial: self.salt }
    }

    /// The parcel, for each of these builders.
    fn request(&self, wanted: BuilderSet) -> Request {
        let body = Body::Parcel(self.wire_id(), self.contents.txs.clone());
        Request { is_urgent: self.is_package, ..Request::urgent(wanted, body) }
    }

    /// Starts to wait for these builders, unless it is waiting already.
    fn expect(&mut self, builders: BuilderSet, carrier: Option<LinkId>, now: Moment) {
        let answers_left = builders.count_ones().div_ceil(2);
        self.silent = if self.attempt.is_some() { self.silent | builders } else { builders };
        self.attempt.get_or_insert(Attempt { began_at: now, retries: 0, carrier, answers_left });
    }

    /// If most builders have answered with this one, returns how long that took, unless it took a retry.
    fn note_answer(
        &mut self,
        builder: BuilderSet,
        finding: &Finding,
        now: Moment,
    ) -> Option<Option<Duration>> {
        let was_silent = self.silent & !self.lacking & !self.resent & builder != 0;
        if *finding == Finding::Lacking {
            // A builder that says so again is left to the timer, or it could have the parcel sent without end.
            self.lacking |= builder & !self.resent;
        } else {
            [&mut self.silent, &mut self.lacking, &mut self.resent]
                .into_iter()
                .for_each(|set| *set &= !builder);
        }
        let attempt =
            self.attempt.as_mut().filter(|attempt| was_silent && attempt.answers_left > 0)?;
        attempt.answers_left -= 1;
        (attempt.answers_left == 0).then(|| (attempt.retries == 0).then(|| now - attempt.began_at))
    }
}
