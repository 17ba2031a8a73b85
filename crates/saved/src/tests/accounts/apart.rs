//! Random histories, each played twice: with Mallory's calls, none of which reaches a pool, and without them.
//!
//! Alice must not be able to tell the two apart, and Mallory's bytes must stay within her bounds.

use ferro_chain::hashing::KeyedHasher;
use ferro_delivery::Majority;

use super::quotas::{due, lone_and_leader, sleeper};
use super::*;
use crate::tests::outside::full_relay;
use crate::{Arming, Claim, Effect, Memo, WatchChange};

const STEPS: u64 = 120;
/// Both use these coins, and the same slots and channels.
const COINS: u64 = 6;
const QUOTA_BYTES: u64 = ALLOWANCE.quota_bytes;

#[derive(Clone, Debug)]
enum Step {
    Call(Request),
    Arm(Arming, Option<u64>),
    Change(WatchChange),
    Relay(Tx),
    Mine(Tx),
}

struct Dice(KeyedHasher, u64);

impl Dice {
    fn roll(&mut self, sides: u64) -> u64 {
        self.1 += 1;
        self.0.hash(&self.1) % sides
    }

    fn index(&mut self) -> u32 {
        10 + self.roll(COINS) as u32
    }

    fn claim(&mut self) -> Tx {
        spend(&[coin(self.index())], 2_000 << self.roll(5)).build()
    }

    /// A call that shows nothing to any pool.
    fn quiet_call(&mut self, most_pad: u64) -> Step {
        let (index, pad) = (self.index(), self.roll(most_pad) as usize);
        let sleeper = sleeper(index, 1_000 + self.roll(3), pad);
        match self.roll(8) {
            0 => Step::Change(WatchChange::watch(vec![coin(index).outpoint])),
            1 => Step::Change(WatchChange::unwatch(
                (index..30).map(|at| coin(at).outpoint).collect(),
            )),
            2 => Step::Change(WatchChange::disarm_channel(coin(index).outpoint)),
            3 => Step::Call(Request::Abandon(sleeper.txs[0].txid())),
            4 => Step::Call(Request::Abandon(self.claim().txid())),
            5 => Step::Arm(sleeper, Some(self.roll(9))),
            _ => Step::Arm(sleeper, None),
        }
    }

    fn alices(&mut self) -> Step {
        let index = self.index();
        let rungs = [2_000, 9_000, 900_000].map(|fee_sat| spend(&[coin(index)], fee_sat).build());
        match self.roll(12) {
            0..=2 => Step::Call(package(&[&self.claim()])),
            3 => Step::Call(crate::tests::calls::lone(&self.claim())),
            4 | 5 => Step::Call(ladder(rungs.into())),
            6 => Step::Relay(self.claim()),
            7 if self.roll(4) == 0 => Step::Mine(self.claim()),
            _ => self.quiet_call(100),
        }
    }

    /// Only a full relay saves a pin that it does not pool.
    fn mallorys(&mut self, is_full: bool) -> Step {
        let (own, pad) = (coin(100 + self.roll(8) as u32), 1 << self.roll(18));
        let pin =
            spend(&[coin(self.index()), own], 400_000 << self.roll(5)).pad(2_000).witness_pad(pad);
        let paid = spend(&[coin(1)], 500).build();
        let settled = vec![paid, spend(&[coin(1)], 9_000 + self.roll(99)).witness_pad(pad).build()];
        match self.roll(8) {
            0 | 1 if is_full => Step::Call(package(&[&pin.build()])),
            2 if is_full => Step::Call(ladder(vec![pin.build()])),
            3 => Step::Call(ladder(settled)),
            4 => Step::Arm(due(settled), None),
            5 => Step::Call(crate::tests::calls::lone(&spend(&[coin(self.index())], 0).build())),
            _ => self.quiet_call(200_000),
        }
    }
}

impl Rig {
    /// Returns the answer, without what depends on the node's clock or its counts of all accounts.
    fn play(&mut self, account: u32, step: Step) -> String {
        let call = match step {
            Step::Call(request) => self.call_in(by(account), request),
            Step::Change(change) => self.begin_change(account, change),
            Step::Arm(arming, sequence) => {
                let Ok(Ok(armed)) = arming.vet(&self.pool, &self.chain) else {
                    return "bad".into();
                };
                let claim =
                    sequence.map(|sequence| Claim { slot: "close".parse().unwrap(), sequence });
                let memo = Memo { claim, ..Memo::default() }.shared();
                let call = Sequence { memo, ..by(account) };
                self.with(|saved, cx| saved.handle_arming(CallId(0), armed, call, cx));
                CallId(0)
            }
            Step::Relay(tx) => return self.relay(&[&tx]).to_string(),
            Step::Mine(tx) => {
                let is_unspent = tx.outpoints().all(|coin| self.chain.coin(&coin).is_some());
                self.reorganize(0, &[Vec::from_iter(is_unspent.then_some(tx))]);
                return String::new();
            }
        };
        self.rest();
        format!("{:?}", self.reply(call))
    }

    /// The builders answer late, and refuse all of Mallory's.
    fn refuse_pins(&mut self) {
        while let Some(effect) = self.saved.poll_effect() {
            if let Effect::Package { id, contents, .. } = effect
                && let Some(pin) = contents.txs.iter().find(|tx| tx.outpoints().count() > 1)
            {
                self.saved.handle_majority((id, pin.txid(), Majority::HoldsRival));
            }
        }
    }

    /// Her events since she last looked, her totals, and where each of her ladders stands.
    fn alices_view(&mut self) -> String {
        let alice = Submitter::of_account(ALICE);
        let events = self.events.drain(..).filter(|event| event.owner == alice);
        let mut events = Vec::from_iter(events.map(|it| format!("{:?} {:?}", it.txids, it.kind)));
        // Records that are due together are taken in the order of their places in memory.
        events.sort();
        let statuses = (10..10 + COINS as u32).map(|index| {
            let txid = spend(&[coin(index)], 2_000).build().txid();
            let status = self.with(|saved, cx| saved.status_for(Some(alice), txid, cx)).unwrap();
            status.map(|it| (it.status.state, it.status.txids))
        });
        let statuses = Vec::from_iter(statuses);
        let crate::Usage { open, settled, armed, watched, tombstones, .. } = self.usage_of(ALICE);
        format!("{events:?} {statuses:?} {:?}", [open, settled, armed, watched, tombstones])
    }

    fn disk_bytes(&self) -> u64 {
        self.disk.records().values().map(|bytes| bytes.len() as u64).sum()
    }
}

fn start(seed: u64) -> (Rig, bool) {
    let (is_full, is_member) = (seed.is_multiple_of(2), seed % 4 > 1);
    let [roomy, _] = lone_and_leader();
    let mut rig = if is_full { Rig { audit: None, ..full_relay() } } else { roomy };
    // As the manual advises, with the quarter that payments cannot use.
    rig.settings.quota_bytes = 4 * 2 * QUOTA_BYTES * 4 / 3;
    rig.settings.armed_quota_bytes = 4 * 2 * QUOTA_BYTES;
    if is_member {
        rig.join_new_group()
    } else {
        rig.restart()
    }
    assert!(!is_full || rig.relay(&[&spend(&[coin(9)], 90_000_000).pad(850).build()]));
    rig.mine(&[&spend(&[coin(1)], 500).build()]);
    (rig, is_full)
}

#[test]
fn calls_that_reach_no_pool_change_nothing_for_another_account() {
    let mut refusals = 0;
    for seed in 0..8 {
        let ((mut alone, _), (mut shared, is_full)) = (start(seed), start(seed));
        let mut dice = Dice(KeyedHasher::new(seed), 0);
        for number in 0..STEPS {
            for _ in 0..dice.roll(4) {
                let pooled = shared.pool.len();
                let answer = shared.play(MALLORY, dice.mallorys(is_full));
                refusals += usize::from(answer.contains("quota_bytes"));
                assert_eq!(shared.pool.len(), pooled, "seed {seed}: her call has reached the pool");
            }
            (dice.roll(3) == 0).then(|| shared.refuse_pins());
            alone.run_for(shared.now - alone.now);
            let step = dice.alices();
            let [expected, seen] = [&mut alone, &mut shared].map(|rig| {
                let answer = rig.play(ALICE, step.clone());
                rig.rest();
                (answer, rig.alices_view())
            });
            assert_eq!(seen, expected, "seed {seed}, step {number}: {step:?}");

            let used = shared.usage_of(MALLORY);
            let sides = [
                used.open_bytes + used.unpaid_bytes,
                used.armed_bytes + used.unpaid_armed_bytes,
                used.ended_bytes - used.abandonment_bytes,
            ];
            assert!(sides.iter().all(|bytes| *bytes <= 4 * QUOTA_BYTES), "seed {seed}: {used:?}");
            // Her totals leave out nothing that is on the disk, but for her small rows.
            let counted_bytes = sides.iter().sum::<u64>() + used.abandonment_bytes;
            assert!(
                shared.disk_bytes() <= alone.disk_bytes() + counted_bytes + 20_000,
                "seed {seed}"
            );
        }
    }
    assert!(refusals > 0, "no quota was ever full");
}
