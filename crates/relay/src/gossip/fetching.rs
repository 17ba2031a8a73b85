//! From one peer's offers to the intake: what to ask it, and what follows from each verdict.
//!
//! An offer is settled with its own peer alone. *Fetch* brings the transaction with the ancestors that the peer
//! thinks we lack. If relatives could change a refusal, *Complete* asks for any that it was not judged with. What one
//! peer sent is never judged together with what another sent, so a spoiled copy costs an honest offer a round trip.
//!
//! An offer waits while another peer is being asked for the same prefix, so that one copy is downloaded. That is the
//! only way in which one peer can affect another's offers, and **an offer waits at most [`MAX_WAIT`] in all**,
//! whatever any number of identities offer, deliver or withhold.

use std::collections::HashMap;
use std::time::Duration;

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::{Tx, prefetch};
use ferro_pool::{Accepted, MemberOutcome, Reason, Refusal};
use ferro_wire::gossip::{
    GossipMessage, MAX_ITEMS, Magnitude, Offer, Package, Scope, ShortId, bytes_of,
};
use ferro_wire::{Fingerprint, LinkId, prefix_of};

use super::context::Context;
use super::inventory::{Inventory, find_pooled};
use super::neighbour::Neighbour;
use super::settings::Settings;
use super::stats::GossipStats;
use super::wants::{Source, Want, WantQueue};
use super::window::{Record, Request, Window};
use crate::intake::{Arrival, Origin, Outcome, Verdict};

/// The longest that other peers can delay an offer, by the [downloads' clock](super::downloads). An honest peer across
/// the world answers sooner, so in calm traffic nothing is downloaded twice.
pub(super) const MAX_WAIT: Duration = Duration::from_millis(500);
/// The offers that can be queued for a peer that we chose, and for a stranger. Past this the cheaper half is dropped,
/// so a flood costs bounded memory and never pushes out what pays better. As many again can wait for other things.
const QUEUED_WANTS: [usize; 2] = [1 << 16, 1 << 15];
/// The wants that one call takes from a queue, so that a flood of offers cannot make a long turn.
const WANTS_PER_TURN: usize = 2 * MAX_ITEMS;
/// So many sound names in an audit count as one useful answer.
const NAMES_PER_ANSWER: usize = 16;
/// The requests that all peers together may owe, if [`Settings::limit_each_peer`] is off.
const UNDEFENDED_WINDOW: usize = 1024;

/// What is being fetched from all peers.
pub(super) struct InFlight {
    pub(super) settings: Settings,
    pub(super) is_hurried: bool,
    /// Who was last asked for each prefix, its record then, and whether it had ever delivered. The windows bound it.
    pub(super) asked: HashMap<u32, (LinkId, Record, bool), KeyedHasher>,
    /// The prefixes of all that was ever refused, if [`Settings::refuse_by_witness`] is off.
    undefended_txids: Vec<u32>,
}

/// One peer, as a source of packages.
pub(super) struct Supplier {
    pub(super) window: Window,
    pub(super) queue: WantQueue,
    /// Those that wait for a request for the same prefix, or for their parent.
    pub(super) parked: Vec<Want>,
    /// Those that spend from a rival branch which the peer is on, and which we do not have yet.
    pub(super) premature: Vec<Want>,
    /// What the intake has, by token. Its queue bounds this.
    pub(super) judging: HashMap<u64, Request, KeyedHasher>,
    /// Counts what is queued or judged.
    serial: u64,
    /// Offers have been dropped, and a pool sync must find them again.
    pub(super) has_shed: bool,
    /// It has brought something that the pool took, first or not. One that is always just behind a push is no withholder.
    has_delivered: bool,
}

/// A supplier with all that dealing with it needs, for the length of one call.
pub(super) struct Fetcher<'a, 'cx> {
    pub(super) supplier: &'a mut Supplier,
    pub(super) neighbour: &'a mut Neighbour,
    pub(super) in_flight: &'a mut InFlight,
    pub(super) inventory: &'a mut Inventory,
    pub(super) stats: &'a mut GossipStats,
    pub(super) cx: &'a mut Context<'cx>,
}

impl InFlight {
    pub(super) fn new(settings: Settings, hasher: KeyedHasher) -> Self {
        Self {
            settings,
            is_hurried: true,
            asked: HashMap::with_hasher(hasher),
            undefended_txids: Vec::new(),
        }
    }

    /// Lets the offers go on that wait for this request.
    pub(super) fn release(&mut self, link: LinkId, request: &Request) {
        let prefix = request.want.offer.id.prefix;
        if self.asked.get(&prefix).is_some_and(|(asked, ..)| *asked == link) {
            self.asked.remove(&prefix);
        }
    }
}

impl Supplier {
    pub(super) fn new(is_stranger: bool, hasher: KeyedHasher) -> Self {
        let (queue, parked, premature, serial, has_shed, has_delivered) = Default::default();
        let (window, judging) = (Window::new(is_stranger), HashMap::with_hasher(hasher));
        Self { window, queue, parked, premature, judging, serial, has_shed, has_delivered }
    }

    /// The requests that have no verdict yet, in no order.
    pub(super) fn requests(&self) -> impl Iterator<Item = &Request> {
        self.window.owed.iter().chain(self.judging.values())
    }
}

impl Fetcher<'_, '_> {
    pub(super) fn handle_offers(&mut self, offers: &[Offer], source: Source) {
        let mut wants = Vec::from_iter(offers.iter().map(|offer| Want::new(*offer, source)));
        self.drop_recent(&mut wants);
        self.pursue(&wants);
    }

    pub(super) fn handle_deliveries(&mut self, packages: Vec<Package>) -> Result<(), &'static str> {
        if !packages.is_empty() {
            self.supplier.window.hear(self.cx.clock.now);
        }
        for package in packages {
            let owed = self.supplier.window.take_answered(self.cx.clock.now);
            let request @ Request { want, .. } = owed.ok_or("a delivery that was not asked for")?;
            let asked =
                package.iter().find(|tx| self.neighbour.salt().short_id(tx) == want.offer.id);
            // A peer may take a request for relatives to mean only those. Its orphan then follows them.
            if let Some(target) = asked.or(want.scope.and(package.last())).cloned() {
                self.submit(request, &target, package);
                continue;
            }
            self.close(&request);
            if !package.is_empty() {
                return Err("a delivery without the transaction asked for");
            } else if want.scope.is_none() {
                self.supplier.window.note_answer(false);
            }
        }
        self.drain();
        Ok(())
    }

    /// Each package counts as the answer to a request for its last transaction.
    pub(super) fn handle_pushes(&mut self, packages: Vec<Package>) -> Result<(), &'static str> {
        for package in packages {
            if package.is_empty() {
                return Err("an empty push");
            }
            self.take_unasked(package, Source::Fresh);
        }
        Ok(())
    }

    /// Hands a package of a push or a batch to the intake.
    pub(super) fn take_unasked(&mut self, package: Package, source: Source) {
        let Some(target) = package.last().cloned() else { return };
        // What it pays is not known, and a question about it must not get ahead of the peer's real offers.
        let feerate = Magnitude::of_feerate(self.cx.pool.floor());
        let (id, size) =
            (self.neighbour.salt().short_id(&target), Magnitude::of(bytes_of(&package)));
        let want = Want::new(Offer { id, feerate, size }, source);
        // The copy that has been asked of another peer will be wasted, unless that one is a withholder.
        let races = self.in_flight.asked.get(&id.prefix).is_some_and(|(.., delivers)| *delivers);
        self.neighbour.stats.needless += u64::from(races);
        let request = self.supplier.window.open(want, self.cx.clock.now);
        self.submit(request, &target, package);
    }

    /// Counts a package of a batch that the pool has accepted at once, or had already.
    pub(super) fn note_fed(&mut self, txs: &[Tx], accepted: Option<&Accepted>) {
        let members = accepted.iter().flat_map(|accepted| &accepted.members);
        let added = members.filter(|member| member.standing == MemberOutcome::Added).count() as u64;
        self.note_delivered();
        self.stats.bodies += txs.len() as u64;
        self.stats.duplicate_bodies += txs.len() as u64 - added;
        self.stats.accepted += added;
        self.neighbour.stats.accepted += added;
    }

    /// The peer has named so many that we hold. Beside a feed it is asked for so little else that a few stale answers would
    /// give it a bad record.
    pub(super) fn note_sound_names(&mut self, count: usize) {
        self.neighbour.stats.sound_names += count as u64;
        (0..count.div_ceil(NAMES_PER_ANSWER)).for_each(|_| self.supplier.window.note_answer(true));
    }

    pub(super) fn handle_verdicts(&mut self, verdicts: &[Verdict]) {
        let mut further = Vec::new();
        for verdict in verdicts {
            let request = verdict.token.and_then(|token| self.supplier.judging.remove(&token));
            let want = request.inspect(|request| self.close(request)).map(|request| request.want);
            match (&verdict.outcome, want) {
                (Outcome::Accepted(accepted), _) => self.note_accepted(verdict, accepted, want),
                (Outcome::Refused { refusal, lacks }, Some(want)) => {
                    further.extend(self.note_refused(verdict, (refusal, *lacks), want));
                }
                (Outcome::Invalid(refusal), _) => self.count_refusal(verdict, refusal),
                (Outcome::Dropped, _) => self.supplier.has_shed = true,
                (Outcome::Refused { .. }, None) => {}
            }
        }
        self.pursue(&further);
    }

    /// Counts `step` against the peer's patience. Nobody waits for one that is late.
    pub(super) fn await_answers(&mut self, step: Duration) {
        if self.supplier.window.wait(step, self.cx.clock.now) {
            let owed = &self.supplier.window.owed;
            owed.iter()
                .for_each(|request| self.in_flight.release(self.neighbour.peer.link, request));
            self.neighbour.stats.timeouts += owed.len() as u64;
            self.stats.timeouts += owed.len() as u64;
        }
    }

    /// Looks again at what has waited, now that `step` more has passed.
    pub(super) fn review(&mut self, step: Duration) {
        let mut wants = std::mem::take(&mut self.supplier.parked);
        self.drop_recent(&mut wants);
        for want in &mut wants {
            want.waited_ms = want.waited_ms.saturating_add(step.as_millis().max(1) as u16);
        }
        if !self.cx.forks.awaits_branch_of(self.neighbour.peer.link) {
            wants.extend(std::mem::take(&mut self.supplier.premature));
        }
        self.pursue(&wants);
    }

    /// Asks for these in their order, which has parents first, unless better ones may be waiting.
    fn pursue(&mut self, wants: &[Want]) {
        if self.supplier.queue.is_empty() {
            self.ask(wants);
        } else {
            wants.iter().for_each(|want| self.enqueue(*want));
            self.drain();
        }
    }

    /// Refills the window with the best of the queue.
    pub(super) fn drain(&mut self) {
        let mut taken = 0;
        while taken < WANTS_PER_TURN && self.supplier.window.is_ajar() {
            let Supplier { queue, window, .. } = self.supplier;
            let best = queue.take_best(window.room());
            if best.is_empty() {
                return;
            }
            taken += best.len();
            self.ask(&best);
        }
    }

    /// Queues each want, drops it, parks it or asks for it, whichever comes first.
    fn ask(&mut self, wants: &[Want]) {
        let (link, now) = (self.neighbour.peer.link, self.cx.clock.now);
        let (record, sent) = (self.supplier.window.record(now), self.supplier.window.owed.len());
        let floor = Magnitude::of_feerate(self.cx.pool.floor());
        // A whole message's worth would push its own start out of the cache.
        for batch in wants.chunks(2 * prefetch::BATCH) {
            let lookups = self.supplier.window.room();
            self.cx
                .pool
                .prefetch_prefixes(batch.iter().take(lookups).map(|want| want.offer.id.prefix));
            for want in batch.iter().filter(|want| want.offer.feerate >= floor) {
                if self.supplier.window.room() == 0 {
                    self.enqueue(*want);
                } else if self.must_wait(want, record) {
                    self.supplier.parked.push(*want);
                } else if let Some(want) = self.question(*want) {
                    let asked = (link, record, self.supplier.has_delivered);
                    self.in_flight.asked.insert(want.offer.id.prefix, asked);
                    let request = self.supplier.window.open(want, now);
                    self.supplier.window.owed.push_back(request);
                }
            }
        }
        self.send_requests(sent);
    }

    fn must_wait(&self, want: &Want, record: Record) -> bool {
        self.in_flight.asked.get(&want.offer.id.prefix).is_some_and(|(_, other, delivers)| {
            // After each block many honest answers are empty, and that must not have everything asked twice.
            let is_trusted = *other <= record || *delivers && !self.in_flight.is_hurried;
            let is_worth_it = is_trusted && u128::from(want.waited_ms) <= MAX_WAIT.as_millis();
            (is_worth_it || !self.in_flight.settings.move_on)
                && self.supplier.parked.len() < self.capacity()
        })
    }

    /// What to ask about an offer, if that could bring anything.
    fn question(&mut self, want: Want) -> Option<Want> {
        let offered @ (id, salt) = (want.offer.id, self.neighbour.salt());
        let has_tag = |digest| salt.shorten(Fingerprint { prefix: id.prefix, digest }) == id;
        // A short builder's new offers may have waited through a block, in ten queues each.
        let may_be_old = !want.source.is_new() || self.cx.strain.is_short;
        if self.is_held(&want)
            || may_be_old && self.inventory.confirmed.has_offered(offered)
            || self.cx.forks.has_confirmed(id.prefix, has_tag)
            || self.in_flight.undefended_txids.contains(&id.prefix)
            || !self.in_flight.settings.limit_each_peer
                && self.in_flight.asked.len() >= UNDEFENDED_WINDOW
        {
            return None;
        }
        match self.inventory.refusals.find(offered, self.cx.pool) {
            Some(refused) if want.scope.is_none() && want.source != Source::Again => {
                Some(Want { scope: Some(refused.lacks?), ..want })
            }
            _ => Some(want),
        }
    }

    /// Sends the requests that the peer owes, but for the first `sent`.
    fn send_requests(&mut self, sent: usize) {
        let is_sync = |want: &Want| want.source == Source::Sync;
        let mut wants =
            self.supplier.window.owed.range(sent..).map(|request| request.want).peekable();
        while let Some(want @ Want { offer: Offer { id, .. }, .. }) = wants.next() {
            let message = if let Some(scope) = want.scope {
                let refused =
                    self.inventory.refusals.find((id, self.neighbour.salt()), self.cx.pool);
                let have = refused.map_or_else(Vec::new, |refused| refused.judged_with.to_vec());
                self.stats.completions += 1;
                GossipMessage::Complete { id, scope, have }
            } else {
                let is_alike =
                    |next: &Want| next.scope.is_none() && is_sync(next) == is_sync(&want);
                let alike =
                    std::iter::from_fn(|| wants.next_if(is_alike)).map(|next| next.offer.id);
                let ids: Vec<ShortId> = [id].into_iter().chain(alike).take(MAX_ITEMS).collect();
                GossipMessage::Fetch { whole_chunks: is_sync(&want), ids }
            };
            self.cx.outbox.send(self.neighbour.peer.link, message);
        }
    }

    fn enqueue(&mut self, want: Want) {
        self.supplier.queue.push(want);
        if self.supplier.queue.len() >= self.capacity() {
            self.supplier.queue.truncate(self.capacity() / 2);
            self.supplier.has_shed = true;
        }
    }

    fn capacity(&self) -> usize {
        QUEUED_WANTS[usize::from(self.neighbour.is_stranger())]
    }

    fn drop_recent(&mut self, wants: &mut Vec<Want>) {
        self.inventory.recent.prefetch(wants.iter().map(|want| want.offer.id.prefix));
        wants.retain(|want| !self.is_recent(want));
    }

    /// Whether we have lately accepted what is offered. If so, notes that the peer has it too.
    #[inline]
    fn is_recent(&mut self, want: &Want) -> bool {
        let recent = self.inventory.recent.find_offered(want.offer.id, self.neighbour.salt());
        let is_held = recent.is_some_and(|recent| {
            recent.known |= self.neighbour.bit;
            recent.key.is_some()
        });
        self.neighbour.stats.needless += u64::from(is_held && want.source.is_new());
        is_held
    }

    fn is_held(&mut self, want: &Want) -> bool {
        self.is_recent(want)
            || find_pooled((want.offer.id, self.neighbour.salt()), self.cx.pool).is_some()
    }

    fn submit(&mut self, request: Request, target: &Tx, txs: Package) {
        self.stats.bodies += txs.len() as u64;
        // Another peer was quicker. In the intake it would only stand in the way of what is new.
        if request.want.scope.is_none() && self.is_recent(&request.want) {
            self.stats.duplicate_bodies += txs.len() as u64;
            self.neighbour.stats.wasted_bytes += bytes_of(&txs);
            self.note_delivered();
            return self.close(&request);
        }
        self.supplier.serial += 1;
        let (origin, token) = (Origin::Gossip(self.neighbour.peer.link), self.supplier.serial);
        self.supplier.judging.insert(token, request);
        // Without a backlog the order of arrival is best, since it has parents first.
        let priority =
            if self.supplier.queue.is_empty() { 0 } else { request.want.offer.feerate.0.into() };
        let arrival = Arrival { origin, token, txs, target: target.txid(), priority };
        self.cx.intake.submit(arrival, self.cx.pool);
    }

    fn close(&mut self, request: &Request) {
        self.in_flight.release(self.neighbour.peer.link, request);
        self.supplier.window.close(request, !self.supplier.queue.is_empty(), self.cx.clock.now);
    }

    fn note_delivered(&mut self) {
        self.supplier.window.note_answer(true);
        self.supplier.has_delivered = true;
    }

    fn note_accepted(&mut self, verdict: &Verdict, accepted: &Accepted, want: Option<Want>) {
        self.note_delivered();
        let is_listed = want.is_some_and(|want| want.source == Source::Sync);
        self.stats.listed_finds += u64::from(is_listed && accepted.has_added());
        if self.neighbour.is_stranger() {
            self.cx.outbox.credit(self.neighbour.peer.link, accepted.fee_gain_sat());
        }
        for (tx, member) in verdict.txs.iter().zip(&accepted.members) {
            if matches!(member.standing, MemberOutcome::Added | MemberOutcome::Swapped) {
                self.stats.accepted += 1;
                self.neighbour.stats.accepted += 1;
            } else {
                self.stats.duplicate_bodies += 1;
                self.neighbour.stats.wasted_bytes += u64::from(tx.size());
            }
            if member.chunk_feerate.is_some()
                && !matches!(member.standing, MemberOutcome::OtherWtxid(_))
            {
                let recent = self.inventory.recent.touch(Fingerprint::of(tx), 0);
                recent.known |= self.neighbour.bit;
                recent.again |= want.is_some_and(|want| want.source == Source::Again);
            } else {
                self.inventory.refusals.insert_loser(tx);
            }
        }
    }

    /// Remembers a refusal, and says what to ask the same peer at once.
    fn note_refused(
        &mut self,
        verdict: &Verdict,
        (refusal, lacks): (&Refusal, Option<Scope>),
        want: Want,
    ) -> Option<Want> {
        let InFlight { settings, undefended_txids, .. } = self.in_flight;
        if !settings.refuse_by_witness && undefended_txids.len() < MAX_ITEMS {
            undefended_txids.extend(verdict.txs.iter().map(|tx| prefix_of(tx.txid())));
        }
        if refusal.reason == Reason::MempoolMinFee {
            self.inventory.roomless_bytes += bytes_of(&verdict.txs);
        }
        // The first copy would have been fetched, so an offer of that saves nothing.
        let refusals = &mut self.inventory.refusals;
        self.neighbour.stats.needless +=
            u64::from(refusals.contains(Fingerprint::of(&verdict.target)));
        refusals.insert_judged((&verdict.target, &verdict.txs), refusal, lacks, self.cx.pool);
        let further = (lacks > want.scope).then_some(Want { scope: lacks, ..want });
        if let Some(missing) = refusal.missing.first() {
            if self.cx.forks.awaits_branch_of(self.neighbour.peer.link)
                && self.supplier.premature.len() < self.capacity()
            {
                self.supplier.premature.push(Want::new(want.offer, Source::Again));
                return None;
            }
            // The intake tries an orphan again by itself when the parent is pooled.
            if self.in_flight.asked.contains_key(&prefix_of(missing.txid)) {
                self.supplier.parked.extend(further);
                return None;
            }
        }
        self.count_refusal(verdict, refusal);
        further
    }

    fn count_refusal(&mut self, verdict: &Verdict, refusal: &Refusal) {
        *self.stats.refusals.entry(refusal.reason.as_str()).or_default() += 1;
        self.neighbour.stats.wasted_bytes += bytes_of(&verdict.txs);
        self.supplier.window.note_answer(false);
    }
}
