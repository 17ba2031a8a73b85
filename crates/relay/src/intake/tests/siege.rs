//! A builder's intake under thousands of hostile couriers, in virtual time.
//!
//! The main loop's time is the metered work, and jobs share two cores. The transport is left out: a
//! message costs its decoding, and an honest one is read at the next turn. `FERRO_SIEGE=full` runs
//! 15,000 links for longer, and with `--nocapture` prints how long rescues waited.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::LazyLock;

use super::*;

const BYTES_PER_S: u64 = 100_000_000;
/// What the handshakes' share of a core allows.
const DIALS_PER_S: u64 = 1_000;
const READING: Duration = Duration::from_millis(2);
const RESCUE_EVERY: Duration = Duration::from_millis(50);
/// When a courier offers again what was not judged.
const REPEAT_AFTER: Duration = Duration::from_millis(400);
const CORES: usize = 2;
/// What every kind of wallet's p99 wait is held to.
const GOAL: Duration = Duration::from_millis(500);
/// The attacker names coins from here on. It need not own those that it forges for.
const COINS: u32 = 1 << 31;
/// Each of 100 coins from here on is spent by the root of a full cluster.
const CLUSTERS: u32 = COINS + 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Attack {
    /// One forged signature, which is the smallest job there is, on a huge fee.
    Small,
    /// The next rescue's own parent, and a forged child that spends its anchor and its coin.
    Anchor,
    /// Nineteen good signatures and a bad one: just under a large wallet's rescue.
    Medium,
    /// 1,400 signatures, one of them bad.
    Heavy,
    /// Sound and well paid, but short of its conflict. It never costs its sender the link.
    Loser,
    /// The same with 20 coins, which makes it rich.
    RichLoser,
    /// `Loser`, on links that have each bought credit with one payment.
    PaidLoser,
    /// Every link saves a forgery that is just under a rescue, with one good signature and one bad, and
    /// all send together.
    Volley,
    /// The same, spread out to come half again as fast as they can be verified.
    Paced,
    /// A volley of packages that have no signature and few bytes, and so look smaller than a rescue.
    /// Each conflicts with 100 full clusters, which are copied before its fee is found to be too low.
    Reach,
    /// The same with 400 coins that nothing pooled spends.
    Unsigned,
    /// The same with one coin, in one full cluster, and a fee that takes many tries to quote for.
    Quoted,
    /// The same with as many free coins as still rank it before a rescue.
    Narrow,
}

impl Attack {
    const ALL: [Self; 13] = [
        Self::Small,
        Self::Anchor,
        Self::Medium,
        Self::Heavy,
        Self::Loser,
        Self::RichLoser,
        Self::PaidLoser,
        Self::Volley,
        Self::Paced,
        Self::Reach,
        Self::Unsigned,
        Self::Quoted,
        Self::Narrow,
    ];

    fn package(self, serial: u64, victim_coin: u32) -> Vec<Tx> {
        let fee_sat = 10_000_000 + serial;
        let forged = |inputs| {
            let coins = spend(COINS + 100..COINS + 100 + inputs).fee_sat(fee_sat);
            let (mut tx, bad) =
                (coins.build().to_bitcoin(), coins.bad_signature().build().to_bitcoin());
            tx.input[inputs as usize - 1] = bad.input[inputs as usize - 1].clone();
            vec![Tx::try_from(&tx).unwrap()]
        };
        match self {
            Self::Reach => unsigned(CLUSTERS..CLUSTERS + 100, 5_000),
            Self::Unsigned => unsigned(COINS + 100..COINS + 500, 0),
            Self::Quoted => unsigned(CLUSTERS..CLUSTERS + 1, 1),
            Self::Narrow => unsigned(COINS + 100..COINS + 100 + narrow_coins(), 0),
            Self::Small => forged(1),
            Self::Volley | Self::Paced => forged(2),
            Self::Medium => forged(20),
            Self::Heavy => forged(1_400),
            Self::Anchor => {
                let parent = commitment(victim_coin);
                let child = anchor_child(&parent, victim_coin + 1).fee_sat(fee_sat).bad_signature();
                vec![parent, child.build()]
            }
            Self::Loser | Self::PaidLoser => vec![spend([COINS]).fee_sat(fee_sat).build()],
            Self::RichLoser => vec![spend(COINS..COINS + 20).fee_sat(fee_sat).build()],
        }
    }
}

struct Siege {
    rig: Rig,
    attack: Attack,
    links: usize,
    /// The hostile links that may send now, and when each of the others may.
    ready: VecDeque<Origin>,
    paused: BTreeSet<(Moment, Origin)>,
    paused_until: BTreeMap<Origin, Moment>,
    open: BTreeSet<Origin>,
    dials: u64,
    sent_bytes: u64,
    volley_left: usize,
    paced_at: Moment,
    cores: [Moment; CORES],
    jobs: BTreeMap<(Moment, u64), SignatureOutcome>,
    jobs_started: u64,
    /// The rescues that have no verdict yet, and the times of the others: for each kind of wallet.
    waiting: BTreeMap<u64, (Moment, usize)>,
    repeats: VecDeque<(Moment, Verdict, (Moment, usize))>,
    times: [Vec<Duration>; 3],
    next_coin: u32,
}

impl Siege {
    /// Returns the p99 waits of two signatures on a new link, of 21 on a link that has delivered
    /// one payment, and of 21 on a link that is only older than the attack.
    fn run(attack: Attack, links: usize, span: Duration) -> [Duration; 3] {
        let mut rig = Rig::new();
        rig.plant(&[spend([COINS]).fee_sat(50_000_000).build()]);
        if matches!(attack, Attack::Reach | Attack::Quoted) {
            (CLUSTERS..CLUSTERS + 100).for_each(|coin| plant_cluster(&mut rig, coin));
        }
        // The attacker's first links are older than any wallet's.
        let ready: VecDeque<_> = (0..links).map(|_| rig.open(Purpose::Courier)).collect();
        for (&link, coin) in ready.iter().zip(COINS / 4..).filter(|_| attack == Attack::PaidLoser) {
            rig.submit(link, &[spend([coin]).fee_sat(200).build()], 0);
        }
        rig.now += Duration::from_secs(60);
        let rescues = span.as_millis() / RESCUE_EVERY.as_millis();
        let mut wallets = Vec::new();
        for coin in (COINS / 2..).take(rescues as usize) {
            let links = [(); 2].map(|()| rig.open(Purpose::Courier));
            rig.submit(links[0], &[spend([coin]).fee_sat(200).build()], 0);
            wallets.push(links);
        }
        rig.settle();
        let (paused, paused_until, jobs, waiting, times) = Default::default();
        let mut siege = Self {
            open: ready.iter().copied().collect(),
            cores: [rig.now; CORES],
            rig,
            attack,
            links,
            ready,
            paused,
            paused_until,
            jobs,
            waiting,
            times,
            repeats: VecDeque::new(),
            dials: 0,
            sent_bytes: 0,
            volley_left: 0,
            paced_at: Moment::START,
            jobs_started: 0,
            next_coin: 0,
        };
        let start = siege.rig.now;
        let mut rescue_at = start;
        while siege.rig.now < start + span
            || siege.waiting.len() + siege.repeats.len() > 0 && siege.rig.now < start + 2 * span
        {
            while rescue_at <= siege.rig.now
                && let Some(wallet) = wallets.pop()
            {
                siege.send_rescues(wallet, rescue_at);
                rescue_at += RESCUE_EVERY;
            }
            siege.read_attackers(siege.rig.now - start);
            siege.end_turn();
        }
        for (sent, kind) in
            siege.waiting.into_values().chain(siege.repeats.iter().map(|repeat| repeat.2))
        {
            siege.times[kind].push(siege.rig.now - sent);
        }
        siege.rig.intake.assert_invariants();
        siege.times.map(|mut times| {
            times.sort_unstable();
            times[times.len() * 99 / 100]
        })
    }

    fn read_attackers(&mut self, elapsed: Duration) {
        let (micros, until) = (elapsed.as_micros() as u64, self.rig.now + READING);
        self.dials = self.dials.max((micros * DIALS_PER_S / 1_000_000).saturating_sub(20));
        while self.dials < micros * DIALS_PER_S / 1_000_000 && self.open.len() < self.links {
            let origin = self.rig.open(Purpose::Courier);
            self.open.insert(origin);
            self.ready.push_front(origin);
            self.dials += 1;
        }
        while let Some(&(due, origin)) = self.paused.first().filter(|pause| pause.0 <= self.rig.now)
        {
            self.paused.remove(&(due, origin));
            self.ready.push_back(origin);
        }
        if !matches!(self.attack, Attack::Volley | Attack::Paced)
            || self.volley_left == 0 && self.ready.len() >= self.links
        {
            self.volley_left = self.links;
        }
        while self.rig.now < until
            && self.volley_left > 0
            && self.paced_at <= self.rig.now
            && self.sent_bytes <= micros * BYTES_PER_S / 1_000_000
            && let Some(origin) = self.ready.pop_front()
        {
            match self.paused_until.get(&origin).filter(|due| **due > self.rig.now) {
                _ if !self.open.contains(&origin) => {}
                Some(&due) => _ = self.paused.insert((due, origin)),
                None => self.attack_from(origin),
            }
        }
    }

    fn attack_from(&mut self, origin: Origin) {
        let txs = self.attack.package(self.rig.tokens, self.next_coin);
        self.sent_bytes += txs.iter().map(|tx| u64::from(tx.size())).sum::<u64>();
        self.spend(TURN_OPS + receiving_ops(&txs));
        self.rig.submit(origin, &txs, u32::MAX);
        self.volley_left -= 1;
        if self.attack == Attack::Paced {
            let gap = Duration::from_nanos(SIGNATURE_OPS * NANOS_PER_OP / CORES as u64);
            let earliest =
                Moment::from_micros(self.rig.now.as_micros() - 2 * READING.as_micros() as u64);
            self.paced_at = self.paced_at.max(earliest) + gap;
        }
        // A forger loses its link, so only one of its packages ever costs a signature.
        if matches!(self.attack, Attack::Loser | Attack::RichLoser | Attack::PaidLoser) {
            self.ready.push_back(origin);
        }
    }

    fn send_rescues(&mut self, old_links: [Origin; 2], now: Moment) {
        let (coin, new_link) = (self.next_coin, self.rig.open(Purpose::Courier));
        self.next_coin += 100;
        self.waiting.insert(self.rig.submit(new_link, &rescue(coin), 50_000), (now, 0));
        for (kind, (link, coin)) in (1..).zip(old_links.into_iter().zip([coin + 10, coin + 50])) {
            let parent = spend([coin]).fee_sat(0).anchor().build();
            let inputs =
                (coin + 1..=coin + 20).map(Utxo::genesis).chain([Utxo::anchor_of(&parent)]);
            let large = [parent.clone(), TxBuilder::new(inputs).fee_sat(80_000).build()];
            self.waiting.insert(self.rig.submit(link, &large, 50_000), (now, kind));
        }
    }

    fn end_turn(&mut self) {
        while let Some((_, verdict, rescue)) =
            self.repeats.pop_front_if(|repeat| repeat.0 <= self.rig.now)
        {
            self.waiting.insert(self.rig.submit(verdict.origin, &verdict.txs, 50_000), rescue);
        }
        while let Some(done) = self.jobs.first_entry().filter(|job| job.key().0 <= self.rig.now) {
            self.rig.intake.handle_verified(done.remove(), &mut self.rig.pool);
        }
        let before_ops = self.rig.pool.metered_ops();
        let verdicts = self.rig.slice();
        self.spend(
            self.rig.pool.metered_ops() - before_ops + TURN_OPS * verdicts.len() as u64 + 3_000,
        );
        for verdict in verdicts {
            self.take_verdict(&verdict);
        }
        while let Some(job) = self.rig.intake.poll_job() {
            let (is_light, outcome) = (job.is_light(), self.rig.run(job));
            let took =
                Duration::from_nanos(outcome.signatures() as u64 * SIGNATURE_OPS * NANOS_PER_OP);
            // The one heavy job has a third core.
            let core = self.cores.iter_mut().min().filter(|_| is_light);
            let done = core.map_or(self.rig.now + took, |free_at| {
                *free_at = self.rig.now.max(*free_at) + took;
                *free_at
            });
            self.jobs_started += 1;
            self.jobs.insert((done, self.jobs_started), outcome);
        }
        for action in self.rig.actions() {
            match action {
                LinkAction::Pause { link, until } => {
                    _ = self.paused_until.insert(Origin::Courier(link), until)
                }
                LinkAction::Close { link, .. } => _ = self.open.remove(&Origin::Courier(link)),
                _ => unreachable!("{action:?}"),
            }
        }
    }

    fn take_verdict(&mut self, verdict: &Verdict) {
        let Rig { intake, outbox, now, .. } = &mut self.rig;
        let rescue = verdict.token.and_then(|token| self.waiting.remove(&token));
        if let Outcome::Dropped = verdict.outcome {
            intake.charge(verdict.origin, verdict.cost_ops, *now, outbox);
            match rescue {
                Some(rescue) => {
                    self.repeats.push_back((*now + REPEAT_AFTER, verdict.clone(), rescue))
                }
                None => self.ready.extend(
                    matches!(self.attack, Attack::Medium | Attack::Heavy).then_some(verdict.origin),
                ),
            }
        } else if let Some((sent, kind)) = rescue {
            assert!(matches!(verdict.outcome, Outcome::Accepted(_)), "{verdict:?}");
            self.times[kind].push(*now - sent);
        }
    }

    fn spend(&mut self, ops: u64) {
        self.rig.now += Duration::from_nanos(ops * NANOS_PER_OP);
    }
}

fn narrow_coins() -> u32 {
    static COUNT: LazyLock<u32> = LazyLock::new(|| {
        let size_ops = |txs: Vec<Tx>| {
            let (origin, target) = (Origin::Courier(LinkId(0)), txs[0].txid());
            let arrival = Arrival { origin, token: 0, txs: txs.into(), target, priority: 0 };
            Candidate::new(arrival, &Rig::new().pool).size_ops
        };
        let is_before = |count: &u32| size_ops(unsigned(0..*count, 0)) < size_ops(rescue(0).into());
        (1..).take_while(is_before).last().unwrap()
    });
    *COUNT
}

fn unsigned(coins: Range<u32>, fee_sat: u64) -> Vec<Tx> {
    let mut tx = spend(coins).fee_sat(fee_sat).build().to_bitcoin();
    tx.input.iter_mut().for_each(|input| input.witness.clear());
    vec![Tx::try_from(&tx).unwrap()]
}

fn plant_cluster(rig: &mut Rig, coin: u32) {
    let root = spend([coin]).fee_sat(3_000).outputs(63).build();
    let leaf =
        |vout| TxBuilder::new([Utxo::of(&root, vout)]).fee_sat(150 + u64::from(vout)).build();
    let txs: Vec<Tx> = (0..63).map(leaf).chain([root.clone()]).collect();
    let options = ferro_pool::Options { skip_signatures: true, ..Default::default() };
    rig.pool.submit(&txs, &rig.view, options).unwrap();
}

/// The waits that are known to miss the goal, by attack and kind of wallet.
fn known_misses(is_full: bool) -> &'static [(Attack, &'static str)] {
    use Attack::{Loser, Medium, PaidLoser, Quoted, RichLoser};
    // Nothing tells an unknown link from the attacker's older ones, until each of those has failed once.
    match is_full {
        false => &[],
        true => &[
            (Medium, "unknown"),
            (Loser, "unknown"),
            (RichLoser, "unknown"),
            (PaidLoser, "paying"),
            (Quoted, "unknown"),
        ],
    }
}

#[test]
fn rescues_get_through_a_siege() {
    let is_full = std::env::var_os("FERRO_SIEGE").is_some();
    let (links, span_s) = if is_full { (15_000, 20) } else { (2_000, 1) };
    // Even a known miss waits no longer than it takes to verify one job for each hostile link.
    let round = Duration::from_nanos(32 * SIGNATURE_OPS * NANOS_PER_OP) * links / CORES as u32;
    let mut misses = Vec::new();
    for attack in Attack::ALL {
        let waits = Siege::run(attack, links as usize, Duration::from_secs(span_s));
        println!("{attack:?}: {waits:.2?}");
        for (wallet, wait) in ["new", "paying", "unknown"].into_iter().zip(waits) {
            assert!(wait < round, "{attack:?}, {wallet}");
            misses.extend((wait >= GOAL).then_some((attack, wallet)));
        }
    }
    assert_eq!(misses, known_misses(is_full));
}
