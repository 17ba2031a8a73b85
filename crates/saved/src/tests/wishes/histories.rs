//! Random histories of a few channels, in which any call comes again, with or without its parents and options.
//!
//! No model says what a history should leave. Each repeat is held to what was there just before it.

use std::collections::BTreeSet;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::Arming;

const CHANNELS: u32 = 2;
/// Room for the open records, and for a few ended ones.
const TINY_QUOTA_BYTES: u64 = 4_000;

/// A wallet's call, which was acknowledged.
#[derive(Clone, Debug)]
struct Made {
    channel: u32,
    /// A package has one.
    fees_sat: Vec<u64>,
    label: Option<String>,
    deadline_height: Option<u32>,
}

/// All that a wallet can see, but for its records' members.
#[derive(Debug, PartialEq)]
struct View {
    /// For each call.
    records: Vec<Option<Seen>>,
    pooled: BTreeSet<Txid>,
    goals: BTreeSet<&'static str>,
    counts: [usize; 2],
}

#[derive(Debug, PartialEq)]
struct Seen {
    state: PackageState,
    shown: Txid,
    memo: (Option<String>, Option<u32>),
}

struct World {
    rng: ChaCha8Rng,
    rig: Rig,
    made: Vec<Made>,
    /// Every new call pays more than this on its first rung.
    highest_sat: u64,
    is_armed: [bool; CHANNELS as usize],
}

/// A channel's confirmed funding, and its commitment. Only the second channel's pays a fee.
fn parents(channel: u32) -> [Tx; 2] {
    let funding = spend(&[coin(channel)], 1_000).build();
    let close = spend(&[Utxo::of(&funding, 0)], 500 * u64::from(channel)).anchor().build();
    [funding, close]
}

fn child(channel: u32, fee_sat: u64) -> TxBuilder {
    spend(&[Utxo::anchor_of(&parents(channel)[1]), coin(10 + channel)], fee_sat)
}

impl Made {
    fn children(&self) -> Vec<Tx> {
        self.fees_sat.iter().map(|fee_sat| child(self.channel, *fee_sat).build()).collect()
    }
}

impl World {
    fn new(seed: u64) -> Self {
        let mut rig = if seed.is_multiple_of(2) { rig() } else { Rig::leader() };
        if seed % 8 >= 6 {
            // The ledger forgets nothing.
            (rig.settings.quota_bytes, rig.audit) = (TINY_QUOTA_BYTES, None);
            rig.restart_and_lead();
        }
        let fundings = Vec::from_iter((0..CHANNELS).map(|channel| parents(channel)[0].clone()));
        rig.mine(&Vec::from_iter(&fundings));
        let (rng, (made, highest_sat, is_armed)) =
            (ChaCha8Rng::seed_from_u64(seed), Default::default());
        Self { rng, rig, made, highest_sat, is_armed }
    }

    fn step(&mut self) {
        match self.rng.random_range(0..14) {
            0..3 => self.make_call(),
            3 => self.arm_fallback(),
            4 => self.rig.restart_and_lead(),
            5 => self.rig.mine(&[]),
            6 => self.rig.now += Duration::from_secs(601),
            _ => self.repeat(),
        }
        self.rig.await_rest();
    }

    /// Sends a call with some of its parents, of which the node may remember one. Returns whether it has succeeded.
    fn send(&mut self, call: &Made) -> bool {
        let (parents, children) = (parents(call.channel), call.children());
        if call.channel == 0 && !self.rig.pool.contains(&parents[1].txid()) && self.rng.random() {
            assert!(self.rig.answer(lone(&parents[1])).refusal().is_some());
        }
        let listed = Vec::from_iter(&parents[self.rng.random_range(0..=2)..]);
        let (request, height) = match (&children[..], call.deadline_height) {
            ([child], height) if listed.is_empty() && self.rng.random() => (lone(child), height),
            ([child], height) => (package(&[&listed[..], &[child]].concat()), height),
            (_, height) => (ladder(&listed, &children, height.expect("a ladder has one")), None),
        };
        let reply = self.rig.ask(saying(call.label.as_deref(), height), request);
        assert!(matches!(reply, Reply::Judged(_) | Reply::Ladder(Ok(_))), "{reply:?}");
        reply.refusal().is_none()
    }

    /// The same call, with new options or none.
    fn with_options(&mut self, call: Made) -> Made {
        let label = self.rng.random_bool(0.4).then(|| self.rng.random::<u16>().to_string());
        let has_deadline = call.fees_sat.len() > 1 || self.rng.random_bool(0.4);
        Made {
            label,
            deadline_height: has_deadline.then(|| self.rng.random_range(100..999)),
            ..call
        }
    }

    fn make_call(&mut self) {
        let first_sat = self.highest_sat + 2_000;
        self.highest_sat = first_sat + 2_000;
        let fees_sat = [vec![first_sat], vec![first_sat, self.highest_sat, 9_000_000 + first_sat]];
        let fees_sat = fees_sat.choose(&mut self.rng).unwrap().clone();
        let channel = self.rng.random_range(0..CHANNELS);
        let call =
            self.with_options(Made { channel, fees_sat, label: None, deadline_height: None });
        if self.send(&call) {
            self.is_armed[channel as usize] = false;
            self.made.push(call);
        }
    }

    /// Any first call on its channel would end it.
    fn arm_fallback(&mut self) {
        let channel = self.rng.random_range(0..CHANNELS);
        if self.rig.pool.contains(&parents(channel)[1].txid())
            && !std::mem::replace(&mut self.is_armed[channel as usize], true)
        {
            let txs = vec![child(channel, 300).lock_time(5_000).build()];
            let arming = Arming { txs, ladder: None, funding: None, rung_is_goal: false };
            let armed = arming.vet(&self.rig.pool, &self.rig.chain).unwrap().unwrap();
            self.rig
                .with(|saved, cx| saved.handle_arming(CallId(0), armed, Sequence::default(), cx));
            assert!(matches!(self.rig.reply(CallId(0)), Reply::Watching(Ok(_))));
        }
    }

    fn repeat(&mut self) {
        let Some(last) = self.made.len().checked_sub(1) else { return };
        let at = if self.rng.random() { last } else { self.rng.random_range(0..=last) };
        let (mut expected, call) = (self.view(), self.with_options(self.made[at].clone()));
        // A ladder that the quota has had forgotten is a new call.
        let is_trimmed = self.rig.settings.quota_bytes == TINY_QUOTA_BYTES;
        if is_trimmed && call.fees_sat.len() > 1 && expected.records[at].is_none() {
            return;
        }
        let members = |rig: &mut Rig| {
            let status = rig.status(call.children()[0].txid());
            BTreeSet::from_iter(status.iter().flat_map(|status| status.txids.iter().copied()))
        };
        let earlier_members = members(&mut self.rig);
        let has_succeeded = self.send(&call);
        self.rig.await_rest();
        assert_eq!(has_succeeded, expected.records[at].is_some(), "{call:?}");
        if let Some(Seen { memo: (label, height), .. }) = &mut expected.records[at] {
            (*label, *height) =
                (call.label.clone().or(label.take()), call.deadline_height.or(*height));
        }
        assert_eq!(self.view(), expected, "{call:?}");
        assert!(members(&mut self.rig).is_superset(&earlier_members));
    }

    fn view(&mut self) -> View {
        let Self { rig, made, .. } = self;
        let seen = |call: &Made| {
            let first = &call.children()[0];
            let status = rig.status(first.txid())?;
            Some(Seen {
                state: status.state,
                shown: *status.txids.last()?,
                memo: rig.memo_of(first),
            })
        };
        View {
            records: made.iter().map(seen).collect(),
            pooled: rig.pool.all_txs().iter().map(Tx::txid).collect(),
            goals: rig.goals().into_iter().map(Goal::as_str).collect(),
            counts: [rig.wanted_count(), rig.saved.watch_stats().armed],
        }
    }
}

#[test]
fn a_repeat_changes_no_more_when_few_records_are_kept_and_hints_are_often_wrong() {
    crate::cramped::Room::cramp();
    a_repeat_changes_only_what_it_says_anew();
}

#[test]
fn a_repeat_changes_only_what_it_says_anew() {
    let mut trimmed = 0;
    for seed in 0..200 {
        println!("seed {seed}");
        let mut world = World::new(seed);
        (0..40).for_each(|_| world.step());
        trimmed += usize::from(world.rig.exports().len() < world.made.len());
    }
    assert!(trimmed > 0);
}
