//! A few pools joined by gossip, under virtual time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{BuilderKey, ChainParams, MemoryView, StandInVerifier, Tx};
use ferro_linearize::FeeRate;
use ferro_pool::{Limits, Options, Pool};
use ferro_wire::courier::ParcelId;
use ferro_wire::gossip::{GossipMessage, ShortId};
use ferro_wire::peers::Features;
use ferro_wire::{Clock, LinkId, Message, Moment, NodeId, Purpose};

use crate::forks::Forks;
use crate::gossip::{Context, Gossip, Roots, Settings};
use crate::intake::{self, Intake, Origin, SignatureJob};
use crate::{CloseReason, Direction, LinkAction, Outbox, Peer};

pub(super) struct Member {
    pub(super) pool: Pool,
    pub(super) gossip: Gossip,
    pub(super) intake: Intake,
    pub(super) forks: Forks,
    /// Its signature jobs, which get through 64 signatures each `job_ms`.
    jobs: VecDeque<SignatureJob>,
    signatures_left: i64,
    pub(super) job_ms: u64,
    /// It gets round to its timer only once in this many milliseconds.
    pub(super) timer_ms: u64,
    pub(super) is_connecting: bool,
    pub(super) is_short_of_time: bool,
    pub(super) strain: crate::Strain,
    view: MemoryView,
    outbox: Outbox,
}

/// Members are numbered from zero, and the link to member `n` is `LinkId(n)` everywhere. A number
/// past the last member is a puppet: a test speaks for it, and reads what it was sent.
pub(super) struct Mesh {
    pub(super) members: Vec<Member>,
    builders: usize,
    /// Of every link, one way.
    pub(super) delay: Duration,
    /// Without these, every member hurries.
    pub(super) has_receipts: bool,
    /// The parcels that most builders hold.
    pub(super) delivered: Vec<ParcelId>,
    /// What each end of a new link names.
    pub(super) features: Features,
    params: ChainParams,
    pub(super) keys: Vec<BuilderKey>,
    now: Moment,
    in_flight: BTreeMap<(Moment, u64), (usize, usize, GossipMessage)>,
    pub(super) sent: u64,
    links: BTreeSet<(usize, usize)>,
    pub(super) to_puppets: Vec<(usize, GossipMessage)>,
    /// Who paused the link to whom. The mesh goes on delivering all the same.
    pub(super) paused: BTreeSet<(usize, usize)>,
    pause_ends: BTreeMap<(usize, usize), Moment>,
    /// Who closed the link to whom, and why.
    pub(super) closed: Vec<(usize, usize, CloseReason)>,
}

impl Mesh {
    pub(super) fn new(count: u8) -> Self {
        Self::with_builders(count, 0)
    }

    /// The first `builders` members are builders.
    pub(super) fn with_builders(count: u8, builders: u8) -> Self {
        let member = |index| Member {
            pool: Pool::new(Limits::default(), Arc::new(StandInVerifier::new(0)), index as u64),
            gossip: Gossip::new(Settings::default(), index < builders, [index; 32], Moment::START),
            intake: Intake::new(index.into(), Moment::START),
            forks: Forks::default(),
            jobs: VecDeque::new(),
            signatures_left: 0,
            job_ms: 1,
            timer_ms: 1,
            is_connecting: false,
            is_short_of_time: false,
            strain: crate::Strain::default(),
            view: MemoryView::new(),
            outbox: Outbox::default(),
        };
        let listed = (0..builders).map(|at| BuilderKey::public_key(&[at; 32]));
        let params = ChainParams { builders: listed.collect(), ..ChainParams::default() };
        Self {
            members: (0..count).map(member).collect(),
            builders: builders.into(),
            delay: Duration::from_millis(30),
            has_receipts: false,
            delivered: Vec::new(),
            features: Features::NONE,
            keys: (0..builders).filter_map(|at| BuilderKey::new(&[at; 32], &params)).collect(),
            params,
            now: Moment::START,
            in_flight: BTreeMap::new(),
            sent: 0,
            links: BTreeSet::new(),
            to_puppets: Vec::new(),
            paused: BTreeSet::new(),
            pause_ends: BTreeMap::new(),
            closed: Vec::new(),
        }
    }

    /// Members in a row, with their first pool syncs behind them.
    pub(super) fn line(count: u8) -> Self {
        let mut mesh = Self::new(count);
        (1..usize::from(count)).for_each(|index| mesh.link(index - 1, index));
        mesh.run_ms(300);
        mesh
    }

    /// Gives a member an empty pool, in which simulated signatures count as costly.
    pub(super) fn make_signatures_costly(&mut self, index: usize, limits: Limits) {
        self.members[index].pool = Pool::new(limits, Arc::new(StandInVerifier::new(128)), 0);
    }

    /// `from` dials `to`.
    pub(super) fn link(&mut self, from: usize, to: usize) {
        for (us, them, direction) in
            [(from, to, Direction::Outbound), (to, from, Direction::Inbound)]
        {
            self.links.insert((us, them));
            let peer = Peer {
                link: LinkId(them as u64),
                id: NodeId([them as u8; 32]),
                address: ([127, 0, 0, 1], 1).into(),
                direction,
                purpose: Purpose::Gossip,
                is_builder: them < self.builders,
            };
            if us < self.members.len() {
                self.members[us].intake.handle_peer_up(&peer, self.now);
                self.drive(us, |gossip, cx| gossip.handle_peer_up(&peer, cx));
                self.members[us].gossip.handle_features(peer.link, self.features, false);
            }
        }
    }

    pub(super) fn submit(&mut self, index: usize, txs: &[&Tx]) {
        let txs: Vec<Tx> = txs.iter().copied().cloned().collect();
        self.drive(index, |_, cx| {
            cx.pool.submit(&txs, cx.view, Options::default()).expect("the pool accepts");
        });
    }

    pub(super) fn submit_verified(&mut self, index: usize, tx: &Tx) {
        let options = Options { skip_signatures: true, ..Options::default() };
        self.drive(index, |_, cx| drop(cx.pool.submit(std::slice::from_ref(tx), cx.view, options)));
    }

    /// One member mines `txs`, and then goes over to a branch with an empty block in its place.
    pub(super) fn mine_and_undo(&mut self, index: usize, txs: &[Tx]) {
        self.mine(index, txs);
        self.reorganize(index, (txs, &[]));
    }

    /// One member replaces its last block, of which `returning` is offered to its pool.
    pub(super) fn reorganize(&mut self, index: usize, (returning, block): (&[Tx], &[Tx])) {
        self.members[index].view.disconnect();
        self.members[index].view.connect(block);
        self.drive(index, |gossip, cx| {
            cx.pool.apply_tip_change(&[returning], &[block], cx.view, 0);
            cx.intake.handle_tip_change();
            gossip.handle_tip_change(true, &[block], cx);
        });
    }

    /// One member's tip goes down, as after `invalidateblock`.
    pub(super) fn undo_empty_block(&mut self, index: usize) {
        self.members[index].view.disconnect();
        self.drive(index, |gossip, cx| {
            cx.pool.apply_tip_change(&[&[]], &[], cx.view, 0);
            cx.intake.handle_tip_change();
            gossip.handle_tip_change(true, &[], cx);
        });
    }

    /// An empty block reaches one member.
    pub(super) fn connect_block(&mut self, index: usize) {
        self.mine(index, &[]);
    }

    /// A block reaches one member.
    pub(super) fn mine(&mut self, index: usize, txs: &[Tx]) {
        self.members[index].view.connect(txs);
        self.drive(index, |gossip, cx| {
            cx.pool.note_block_price(FeeRate::new(1, 1));
            cx.pool.apply_tip_change(&[], &[txs], cx.view, 0);
            cx.intake.handle_tip_change();
            gossip.handle_tip_change(false, &[txs], cx);
        });
    }

    /// A message reaches `to` at once.
    pub(super) fn say(&mut self, from: usize, to: usize, message: GossipMessage) {
        let link = LinkId(from as u64);
        self.drive(to, |gossip, cx| gossip.handle_message(link, message, cx));
    }

    /// Whether a real transport would now read what `from` says to `to`.
    pub(super) fn is_read(&self, from: usize, to: usize) -> bool {
        self.pause_ends.get(&(to, from)).is_none_or(|end| *end <= self.now)
    }

    /// The ids in the requests that are on their way to a member.
    pub(super) fn asked_of(&self, index: usize) -> impl Iterator<Item = &ShortId> {
        self.in_flight.values().flat_map(move |(_, to, message)| match message {
            GossipMessage::Fetch { ids, .. } if *to == index => &ids[..],
            _ => &[],
        })
    }

    pub(super) fn holds(&self, index: usize, txs: &[&Tx]) -> bool {
        let pool = &self.members[index].pool;
        txs.iter().all(|&tx| pool.key_of(&tx.txid()).and_then(|key| pool.tx(key)) == Some(tx))
    }

    pub(super) fn run_ms(&mut self, millis: u64) {
        for _ in 0..millis {
            self.now += Duration::from_millis(1);
            while let Some(entry) = self.in_flight.first_entry().filter(|e| e.key().0 <= self.now) {
                let (from, to, message) = entry.remove();
                self.say(from, to, message);
            }
            for index in 0..self.members.len() {
                let (member, now_ms) = (&self.members[index], self.now.as_micros() / 1000);
                if member.gossip.poll_timeout().min(member.gossip.poll_repair()) <= self.now
                    && now_ms.is_multiple_of(member.timer_ms)
                {
                    self.drive(index, Gossip::handle_timeout);
                    self.drive(index, Gossip::repair);
                }
                let member = &mut self.members[index];
                if let Some(job) = member.forks.poll_job() {
                    member.forks.handle_read(job.run());
                }
                if now_ms.is_multiple_of(member.job_ms) {
                    member.signatures_left = member.signatures_left.min(0) + 64;
                    while let Some(job) = member.jobs.pop_front_if(|_| member.signatures_left > 0) {
                        member.signatures_left -= job.signatures() as i64;
                        member.intake.handle_verified(job.run(), &mut member.pool);
                    }
                }
                if member.gossip.poll_feed() <= self.now {
                    self.drive(index, Gossip::take_feed);
                } else if member.intake.poll_timeout() <= self.now
                    || member.forks.poll_judging() <= self.now
                {
                    self.drive(index, |_, _| {});
                }
            }
        }
        self.members.iter().for_each(|member| member.gossip.assert_invariants());
    }

    /// Does what a node does around each call into gossip, and gives the intake one slice.
    pub(super) fn drive(&mut self, index: usize, call: impl FnOnce(&mut Gossip, &mut Context<'_>)) {
        let is_short_of_time = self.members[index].is_short_of_time;
        let strain = self.members[index].strain;
        let Member { pool, gossip, intake, forks, view, outbox, jobs, is_connecting, .. } =
            &mut self.members[index];
        let (is_connecting, is_unanswered) = (*is_connecting, !self.has_receipts);
        let clock = Clock { now: self.now, unix_ms: self.now.as_micros() / 1_000 };
        let (key, is_delivered) = (self.keys.get(index), &|id| self.delivered.contains(&id));
        let (is_cut_off, lacks_receipts) = (is_unanswered, is_unanswered);
        let roots =
            Roots { params: &self.params, key, is_cut_off, needs_fellows: false, lacks_receipts };
        call(
            gossip,
            &mut Context {
                clock,
                pool,
                view,
                intake,
                forks,
                is_ready: true,
                is_unanswered,
                strain,
                is_delivered,
                is_connecting,
                roots,
                outbox,
            },
        );
        let mut judging = intake::Context { clock, pool, view, outbox };
        forks.judge(intake, is_short_of_time, &mut judging, |tx| gossip.keep_quiet(tx));
        intake.handle_timeout(&mut judging);
        let (of_forks, verdicts): (Vec<_>, Vec<_>) =
            intake.take_verdicts().into_iter().partition(|verdict| verdict.origin == Origin::Fork);
        for verdict in &of_forks {
            forks.handle_verdict(verdict, intake, pool, |tx| gossip.keep_quiet(tx));
        }
        let untold = forks.poll_untold();
        let mut cx = Context {
            clock,
            pool,
            view,
            intake,
            forks,
            is_ready: true,
            is_unanswered,
            strain,
            is_delivered,
            is_connecting,
            roots,
            outbox,
        };
        gossip.handle_verdicts(verdicts, &mut cx);
        untold.into_iter().for_each(|tip| gossip.tell_of_branch(tip, &mut cx));
        forks.poll_adopted().inspect(|links| gossip.handle_adopted(links, self.now));
        pool.restore(view, 0);
        for change in pool.drain_changes() {
            gossip.handle_pool_change(&change, self.now);
            intake.handle_pool_change(&change);
        }
        jobs.extend(std::iter::from_fn(|| intake.poll_job()));
        while let Some(action) = self.members[index].outbox.poll() {
            match action {
                LinkAction::Send { link, message } => self.carry(index, link.0 as usize, &message),
                LinkAction::Pause { link, until } => {
                    self.paused.insert((index, link.0 as usize));
                    self.pause_ends.insert((index, link.0 as usize), until);
                }
                LinkAction::Close { link, reason } => self.close(index, link, reason),
                LinkAction::Dial { .. } | LinkAction::Credit { .. } | LinkAction::Drain { .. } => {}
            }
        }
    }

    fn close(&mut self, index: usize, link: LinkId, reason: CloseReason) {
        self.closed.push((index, link.0 as usize, reason));
        self.links.remove(&(index, link.0 as usize));
        self.members[index].intake.handle_peer_down(link);
        self.drive(index, |gossip, _| gossip.handle_peer_down(link));
    }

    /// Every message goes through its bytes.
    fn carry(&mut self, from: usize, to: usize, message: &Message) {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        assert_eq!(bytes.len(), message.encoded_len());
        let Ok(Message::Gossip(decoded)) = Message::decode(&bytes) else { panic!("{message:?}") };
        assert_eq!(&Message::Gossip(decoded.clone()), message);
        self.sent += 1;
        if to >= self.members.len() {
            self.to_puppets.push((to, decoded));
        } else if self.links.contains(&(from, to)) {
            self.in_flight.insert((self.now + self.delay, self.sent), (from, to, decoded));
        }
    }
}
