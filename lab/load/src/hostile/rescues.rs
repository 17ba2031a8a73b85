//! The wallets: each plays one rescue of one class, together with its channel partner's moves.

use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ferro_attack::pins::MOVE;
use ferro_attack::reorg::DoubleSpend;
use ferro_chain::{Tx, Txid};
use ferro_launcher::NodeEntry;
use ferro_measure::{Ledger, PROMISED_S, Return};
use ferro_rpc::client::{CallError, RpcError};
use futures_util::FutureExt;
use futures_util::future::{FusedFuture, join_all, maybe_done};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::attackers::Informer;
use super::cast::Cast;
use super::class::Class;
use crate::Run;
use crate::channel::{Channel, OUTBID_SAT, PIN_SAT, Path, hex, hex_all};
use crate::lookout::{Laggards, Lookout, PATIENCE};
use crate::sender::{ALREADY_IN_CHAIN, WALLET_PATIENCE};
use crate::stages::Timeline;
use crate::trace::Note;

/// One block that was already being made, one that a dead builder skips, and the one that counts.
pub(super) const DEADLINE_BLOCKS: u32 = 3;
/// A block may rightly confirm a rival that the rescue has had no time to displace. So no contest
/// starts its clock this soon before a block, or shows its rival until a second after one.
pub(super) const BEFORE_BLOCK: Duration = Duration::from_secs(5);
const AFTER_BLOCK: Duration = Duration::from_secs(1);
/// A pin that is placed at the builders this soon before a ladder is not known to the wallet's node.
const HIDDEN_PIN_LEAD: Duration = Duration::from_millis(30);
const TIP_OFF_LEAD: Duration = Duration::from_secs(1);
/// One channel in this many has confirmed coins.
const FUNDED_EVERY: u32 = 4;
/// More than all classes together close in a second.
const CHANNELS_PER_S: u32 = 64;

/// The channels to [fund](crate::channel::funding) for rescues that go on for `span`.
pub(super) fn funded_channels(span: Duration) -> impl Iterator<Item = u32> {
    (0..CHANNELS_PER_S * span.as_secs() as u32).step_by(FUNDED_EVERY as usize)
}

/// All the rescues of a run.
pub(super) struct Wallets {
    shared: Arc<Shared>,
    rng: ChaCha8Rng,
    channels: u32,
    /// From when on the funding has confirmed, and the last channel that has any.
    funded: Option<(Instant, u32)>,
    playing: JoinSet<Outcome>,
    outcomes: Vec<Outcome>,
}

struct Shared {
    run: Arc<Run>,
    nodes: Vec<NodeEntry>,
    cast: Cast,
    lookout: Lookout,
    informer: Informer,
    /// The fees of the attacker's pins and withdrawals.
    staked_sat: AtomicU64,
    /// The builder that makes the rival branch.
    reorganizer: OnceLock<usize>,
}

/// How one rescue fared.
#[derive(Clone, Debug)]
pub(super) struct Outcome {
    pub(super) class: Class,
    pub(super) path: Path,
    number: u32,
    /// The name of the wallet's node, and its place.
    node: String,
    place: usize,
    /// When its clock started.
    pub(super) due: Instant,
    /// Infinite if it was refused, or did not arrive, as it cannot once a rival has confirmed.
    pub(super) time_s: f64,
    /// A rescue that comes back by itself has none.
    pub(super) timeline: Option<Timeline>,
    /// When its node had answered, if it did.
    acknowledged_at: Option<Instant>,
    /// The builders that lacked it, or got it late.
    laggards: String,
    /// For such a one, its [longer time](Class::longer_time).
    pub(super) absence_s: Option<f64>,
    pub(super) refusal: Option<String>,
    /// Any one of these must confirm by the deadline.
    pub(super) children: Vec<Txid>,
    pub(super) deadline_height: u32,
}

impl Outcome {
    /// For the trace of a run that began at `start`.
    pub(super) fn note(&self, start: Instant) -> Note {
        Note::Rescue {
            id: self.number.into(),
            class: format!("{:?}/{:?}", self.class, self.path),
            node: self.place,
            due_us: (self.due - start).as_micros() as u64,
            reply_s: self.acknowledged_at.map(|at| (at - self.due).as_secs_f64()),
            took_s: self.time_s,
        }
    }

    /// What it takes to trace a miss, in a run that began at `start`.
    pub(super) fn story(&self, start: Instant) -> String {
        let Self { class, path, node, due, time_s, refusal, laggards, deadline_height, .. } = self;
        let (due_s, child) = ((*due - start).as_secs_f64(), self.children[0]);
        let acknowledged_s =
            self.acknowledged_at.map_or(f64::INFINITY, |at| (at - start).as_secs_f64() - due_s);
        let first_s = self.timeline.map_or(f64::NAN, |timeline| timeline.first_builder_s);
        format!(
            "{class:?} by {path:?} at {node}, child {child}, due at {due_s:.1} s and by block \
             {deadline_height}: acknowledged after {acknowledged_s:.1}, at a builder after \
             {first_s:.1}, arrived after {time_s:.1}, refusal {refusal:?}, lacked by {laggards}"
        )
    }
}

/// One rescue that is to be played.
pub(super) struct Rescue {
    shared: Arc<Shared>,
    class: Class,
    pub(super) path: Path,
    number: u32,
    is_funded: bool,
    node: usize,
    /// When its clock starts.
    due: Instant,
}

/// A rescue that has been handed over, and whose rival is yet to be confirmed and undone.
pub(super) struct Buried {
    rescue: Rescue,
    /// When it was acknowledged.
    reply: Result<Instant, String>,
}

impl Buried {
    pub(super) fn double_spend(&self) -> DoubleSpend {
        self.rescue.channel().double_spend()
    }
}

impl Wallets {
    pub(super) fn new(
        run: &Arc<Run>,
        nodes: &[NodeEntry],
        cast: &Cast,
        lookout: Lookout,
        informer: Informer,
    ) -> Self {
        let (nodes, cast, staked_sat) = (nodes.to_vec(), cast.clone(), AtomicU64::new(0));
        Self {
            rng: ChaCha8Rng::seed_from_u64(run.setup.seed),
            shared: Arc::new(Shared {
                run: run.clone(),
                nodes,
                cast,
                lookout,
                informer,
                staked_sat,
                reorganizer: OnceLock::new(),
            }),
            channels: 0,
            funded: None,
            playing: JoinSet::new(),
            outcomes: Vec::new(),
        }
    }

    /// Says when the [`funded_channels`] of `span` will have confirmed.
    pub(super) fn funded(self, from: Instant, span: Duration) -> Self {
        Self { funded: funded_channels(span).last().map(|last| (from, last)), ..self }
    }

    /// Plays a class on each of its paths during `span`, in which `blocks` come.
    pub(super) fn schedule(&mut self, class: Class, span: Range<Instant>, blocks: &[Instant]) {
        for &path in class.paths() {
            for rescue in self.draw(class, path, span.clone()) {
                let meets_block = class.rival_lead().is_some_and(|lead| {
                    let around =
                        |block: &Instant| *block - BEFORE_BLOCK..*block + AFTER_BLOCK + lead;
                    blocks.iter().any(|block| around(block).contains(&rescue.due))
                });
                if !meets_block {
                    self.play(rescue);
                }
            }
        }
    }

    /// Rescues at the class's pace, each at a random moment of its own slot.
    pub(super) fn draw(&mut self, class: Class, path: Path, span: Range<Instant>) -> Vec<Rescue> {
        let slots = (0..).map(|nth| span.start + class.gap() * nth);
        let rescue = |(nth, slot): (usize, Instant)| {
            self.channels += 1;
            let due = (slot + class.gap().mul_f64(self.rng.random())).min(span.end);
            let (shared, node) =
                (self.shared.clone(), self.shared.cast.entry_node(class, path, nth));
            let number = self.channels;
            let is_funded = number.is_multiple_of(FUNDED_EVERY)
                && self.funded.is_some_and(|(from, last)| from <= due && number <= last);
            Rescue { shared, class, path, number, is_funded, node, due }
        };
        slots.take_while(|slot| *slot < span.end).enumerate().map(rescue).collect()
    }

    /// Hands over, all at once, as many rescues to be revived as `span` would have.
    pub(super) async fn bury(&mut self, span: Duration) -> Vec<Buried> {
        let now = Instant::now();
        let drawn = Path::ALL.map(|path| self.draw(Class::Revived, path, now..now + span));
        // An async closure here makes incremental builds of rustc 1.95 panic.
        let submit = |rescue: Rescue| async move {
            let reply = timeout(PATIENCE, rescue.submit(&rescue.uncontested())).await;
            let reply = reply.unwrap_or(Err("no reply".into())).map(|()| Instant::now());
            Buried { rescue, reply }
        };
        join_all(drawn.into_iter().flatten().map(submit)).await
    }

    /// Times those through the reorganization that is ordered at `due`.
    pub(super) fn revive(&mut self, buried: Vec<Buried>, due: Instant, switched_by: Instant) {
        for Buried { rescue, reply } in buried {
            self.spawn(async move { Rescue { due, ..rescue }.revived(reply, switched_by).await });
        }
    }

    pub(super) fn play(&mut self, rescue: Rescue) {
        self.spawn(rescue.play());
    }

    fn spawn(&mut self, rescue: impl Future<Output = Outcome> + Send + 'static) {
        let start = self.shared.run.start;
        self.playing.spawn(rescue.inspect(move |outcome| {
            if outcome.time_s > PROMISED_S {
                eprintln!("late: {}", outcome.story(start));
            }
        }));
    }

    /// The rescues of the reorganization do not wait for this builder.
    pub(super) fn set_reorganizer(&self, builder: usize) {
        self.shared.reorganizer.set(builder).expect("a run has one reorganization");
    }

    pub(super) fn reorganizer(&self) -> Option<usize> {
        self.shared.reorganizer.get().copied()
    }

    /// Waits until every rescue so far has arrived or been given up. It can be cancelled.
    pub(super) async fn await_all(&mut self) -> &[Outcome] {
        while let Some(outcome) = self.playing.join_next().await {
            self.outcomes.push(outcome.expect("a rescue does not panic"));
        }
        &self.outcomes
    }

    pub(super) fn staked_sat(&self) -> u64 {
        self.shared.staked_sat.load(Ordering::Relaxed)
    }
}

impl Rescue {
    /// The transactions of a rescue that has no rival.
    pub(super) fn uncontested(&self) -> [Tx; 2] {
        self.channel().rescue()
    }

    /// Hands over a package by this rescue's path. Returns the reason if the node refuses it.
    pub(super) async fn submit(&self, txs: &[Tx; 2]) -> Result<(), String> {
        if self.path != Path::Raw {
            return self.call("submitpackage", json!([hex_all(txs), 0])).await;
        }
        self.call("sendrawtransaction", json!([hex(&txs[0]), 0])).await?;
        self.call("sendrawtransaction", json!([hex(&txs[1]), 0])).await
    }

    async fn play(self) -> Outcome {
        let channel = self.channel();
        match self.class {
            Class::Cycled => self.cycled(&channel).await,
            Class::Ladder => self.ladder(&channel).await,
            Class::Jammed if self.path == Path::Raw => self.plain(channel.rescue()).await,
            // A package that is pushed goes round the jam, unless it is heavy or is a replacement.
            Class::Jammed if self.number.is_multiple_of(2) => self.pinned(&channel).await,
            Class::Jammed => self.plain(channel.heavy().rescue()).await,
            Class::Pinned => self.pinned(&channel).await,
            _ => self.plain(channel.rescue()).await,
        }
    }

    async fn plain(&self, txs: [Tx; 2]) -> Outcome {
        let tip_off = async {
            if self.class == Class::Jammed {
                sleep_until(self.due - TIP_OFF_LEAD).await;
                self.shared.informer.tip_off(&txs[1]).await;
            }
        };
        self.time(&txs[1..], tip_off, self.submit(&txs)).await
    }

    async fn pinned(&self, channel: &Channel) -> Outcome {
        self.attack(self.due - MOVE, self.attacker_node(), &channel.pin());
        self.shared.staked_sat.fetch_add(PIN_SAT, Ordering::Relaxed);
        self.plain(channel.rescue_paying(OUTBID_SAT)).await
    }

    async fn ladder(&self, channel: &Channel) -> Outcome {
        let ((parent, rungs), pin) = (channel.ladder(), channel.pin());
        for builder in 0..self.shared.run.setup.builders {
            self.attack(self.due - HIDDEN_PIN_LEAD, builder, &pin);
        }
        self.shared.staked_sat.fetch_add(PIN_SAT, Ordering::Relaxed);
        // So far off that the deadline itself never makes the ladder climb.
        let deadline_height = self.shared.run.setup.height + 100;
        let arguments = json!([[hex(&parent)], hex_all(&rungs), deadline_height]);
        self.time(&rungs, async {}, self.call("submitladder", arguments)).await
    }

    async fn cycled(&self, channel: &Channel) -> Outcome {
        let txs = channel.rescue();
        let ([displacer, withdrawal], fee_sat) = channel.cycle(&txs[0]);
        self.attack(self.due - MOVE, self.attacker_node(), &[txs[0].clone(), displacer.clone()]);
        self.attack(self.due, self.attacker_node(), &[withdrawal]);
        self.shared.staked_sat.fetch_add(fee_sat, Ordering::Relaxed);
        let packages: [&[Tx]; 2] = [&txs[1..], &[displacer]];
        let (lookout, number) = (&self.shared.lookout, self.number.into());
        let mut watch =
            pin!(maybe_done(lookout.watch_from(number, self.due - MOVE, self.due, &packages)));
        _ = timeout_at(self.due - 2 * MOVE, &mut watch).await;
        let comeback = async {
            watch.as_mut().await;
            let watch = watch.as_mut().take_output().expect("it has just been awaited");
            watch.comeback(self.due, self.due, &[]).await
        };
        let (mut outcome, comeback) = self.outcome(&txs[1..], self.submit(&txs), comeback).await;
        outcome.time_s =
            comeback.as_ref().map_or(f64::INFINITY, |comeback| comeback.after_conflict_s);
        outcome.absence_s = Some(comeback.map_or(f64::INFINITY, |comeback| comeback.absence_s));
        outcome
    }

    /// A builder's switch shows as the rival's leaving its chain.
    async fn revived(&self, reply: Result<Instant, String>, switched_by: Instant) -> Outcome {
        let ([_, child], [_, rival]) = (self.uncontested(), self.channel().double_spend().old);
        let packages: [&[Tx]; 2] = [&[child], &[rival]];
        // It stays in every poll, however late the switch comes.
        let watch = self.shared.lookout.watch(self.number.into(), switched_by, &packages);
        let hostile = self.shared.reorganizer.get().copied();
        let comeback = watch.comeback(self.due, switched_by, hostile.as_slice());
        let acknowledged_at = reply.as_ref().ok().copied();
        let (outcome, comeback) =
            self.outcome(packages[0], async { reply.map(drop) }, comeback).await;
        let Return { after_conflict_s, after_withdrawal_s, .. } = comeback.unwrap_or(Return::NEVER);
        let absence_s = Some(after_withdrawal_s);
        Outcome { time_s: after_conflict_s, absence_s, acknowledged_at, ..outcome }
    }

    /// Makes the submission when it is due and the `prelude` is over, and times any of `children` to the builders. A pool
    /// holds no child without its parent.
    async fn time(
        &self,
        children: &[Tx],
        prelude: impl Future<Output = ()>,
        submission: impl Future<Output = Result<(), String>>,
    ) -> Outcome {
        let packages: Vec<&[Tx]> = children.chunks(1).collect();
        let watch =
            self.shared.lookout.watch_from(self.number.into(), self.due, self.due, &packages);
        let (watch, ()) = tokio::join!(watch, prelude);
        let hostile = self.shared.reorganizer.get().copied().filter(|_| self.class == Class::Reorg);
        let arrival = watch.arrival(self.due, hostile.as_slice());
        let (outcome, timeline) = self.outcome(children, submission, arrival).await;
        let mut timeline = timeline.unwrap_or(Timeline::NEVER);
        timeline.acknowledged_s =
            outcome.acknowledged_at.map_or(f64::INFINITY, |at| (at - self.due).as_secs_f64());
        Outcome { time_s: timeline.arrived_s, timeline: Some(timeline), ..outcome }
    }

    /// Runs a submission beside its measurement, which has no result if the node refuses.
    async fn outcome<T>(
        &self,
        children: &[Tx],
        submission: impl Future<Output = Result<(), String>>,
        measurement: impl Future<Output = (T, Laggards)>,
    ) -> (Outcome, Option<T>) {
        let mut acknowledged_at = None;
        let measured = async {
            let mut submission = pin!(
                async { submission.await.inspect(|()| acknowledged_at = Some(Instant::now())) }
                    .fuse()
            );
            let measured = tokio::select! {
                Err(reason) = &mut submission => return Err(reason),
                measured = measurement => measured,
            };
            // The builders can have it before its wallet has the reply.
            if !submission.is_terminated() {
                _ = timeout_at(self.due + PATIENCE, submission).await;
            }
            Ok(measured)
        };
        let (height, measured) =
            tokio::join!(self.shared.run.recorder.read(Ledger::height), measured);
        // The block that decides a reorganization was made without a look at this rescue.
        let lost_blocks = u32::from(matches!(self.class, Class::Reorg | Class::Revived));
        let outcome = Outcome {
            class: self.class,
            path: self.path,
            number: self.number,
            node: self.shared.nodes[self.node].name.clone(),
            place: self.node,
            due: self.due,
            time_s: f64::INFINITY,
            timeline: None,
            acknowledged_at,
            laggards: match &measured {
                Ok((_, laggards)) => laggards.named(&self.shared.nodes),
                Err(_) => "[not asked]".to_owned(),
            },
            absence_s: None,
            refusal: measured.as_ref().err().cloned(),
            children: children.iter().map(Tx::txid).collect(),
            deadline_height: height + lost_blocks + DEADLINE_BLOCKS,
        };
        (outcome, measured.ok().map(|(measured, _)| measured))
    }

    /// Calls the wallet's node until it answers, on a new connection, as a wallet that has been idle
    /// would. It never turns to another node: that would only step out of the attack.
    async fn call(&self, method: &str, arguments: Value) -> Result<(), String> {
        let node = self.shared.nodes[self.node].client().map_err(|error| error.to_string())?;
        loop {
            match node.call::<Value>(method, &arguments).await {
                Ok(reply) => {
                    return reply["refusal"]["reason"]
                        .as_str()
                        .map_or(Ok(()), |reason| Err(reason.into()));
                }
                Err(CallError::Rpc(RpcError { code: ALREADY_IN_CHAIN, .. })) => return Ok(()),
                Err(CallError::Rpc(error)) if !self.is_worth_repeating(&error) => {
                    let reason = error.data.as_ref().and_then(|data| data["reason"].as_str());
                    return Err(reason.map_or(error.message.clone(), str::to_owned));
                }
                Err(_) => sleep(WALLET_PATIENCE).await,
            }
        }
    }

    /// A gateway that cannot tell whether enough nodes saved a call counts the disks that did.
    fn is_worth_repeating(&self, error: &RpcError) -> bool {
        let counts_disks = error.data.as_ref().is_some_and(|data| data["copies"].is_u64());
        error.code == RpcError::WARMING_UP || self.class == Class::Gateway && counts_disks
    }

    /// Has the attacker submit a package at some moment, whatever becomes of it.
    fn attack(&self, at: Instant, node: usize, txs: &[Tx]) {
        let (client, txs) = (self.shared.run.nodes[node].client.clone(), hex_all(txs));
        tokio::spawn(async move {
            sleep_until(at).await;
            let reply = timeout(PATIENCE, client.call::<Value>("submitpackage", (txs, 0))).await;
            if !matches!(reply, Ok(Ok(_))) {
                eprintln!("an attacker's move at place {node} got no verdict: {reply:?}");
            }
        });
    }

    /// The attacker's own node, which is never the wallet's.
    fn attacker_node(&self) -> usize {
        let cast = &self.shared.cast;
        let choices = [0, 1].map(|step| cast.relay(self.number as usize + step));
        choices[usize::from(choices[0] == self.node)]
    }

    fn channel(&self) -> Channel {
        let make = if self.is_funded { Channel::funded } else { Channel::new };
        make(self.number, self.path)
    }
}
