//! Random histories of channels in slots, among kills, failing disks, losses, restores and stand-ins.
//!
//! A wallet revokes each state once a higher one is acknowledged, so **no history may both acknowledge a sequence and show
//! a lower one of that slot**. A store must also take the next state unless it has a reason not to, and fire the latest
//! unless it has had a loss since. `SLOT_SEEDS=0..5000` draws more histories.

mod operator;
mod wallets;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use operator::Nightly;
use wallets::Channel;

const STEPS: usize = 80;
/// Two accounts, which give their slots the same names.
const CHANNELS: u32 = 4;

struct World {
    rng: SmallRng,
    /// The one that wallets call.
    store: Rig,
    /// The one that it stands in for, and whether that still runs.
    home: Option<(Rig, bool)>,
    channels: Vec<Channel>,
    night: Option<Nightly>,
    is_fenced: bool,
    story: Vec<String>,
}

impl World {
    fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut store = if rng.random() { Rig::leader() } else { rig() };
        store.audit = None;
        let story =
            vec![format!("SLOT_SEEDS={seed}..{}, group: {}", seed + 1, store.log.is_some())];
        let channels = (0..CHANNELS).map(Channel::new).collect();
        Self { rng, store, home: None, channels, night: None, is_fenced: false, story }
    }

    fn step(&mut self) {
        let at = self.rng.random_range(0..self.channels.len());
        match self.rng.random_range(0..100) {
            0..22 => self.arm(at),
            22..26 => self.send_latest(at),
            26..31 => self.remove(at),
            31..39 => self.mine(),
            39..57 => self.turn(),
            57..72 => self.write(),
            72..84 => self.rest(),
            84..88 => self.kill(),
            _ => self.operate(),
        }
        self.look();
    }

    fn tell(&mut self, line: impl Into<String>) {
        self.story.push(line.into());
    }

    #[track_caller]
    fn require(&self, holds: bool, fault: &str) {
        assert!(holds, "{fault}:\n{}", self.story.join("\n"));
    }

    fn mine(&mut self) {
        self.tell("a block");
        self.store.reorganize(0, &[Vec::new()]);
        if let Some((home, is_running)) = &mut self.home {
            home.reorganize(0, &[Vec::new()]);
            is_running.then(|| home.finish());
        }
    }

    /// One turn of the main loop, in which no write ends.
    fn turn(&mut self) {
        let pause_ms = [0, 100, 600][self.rng.random_range(0..3)];
        self.tell(format!("a turn after {pause_ms} ms"));
        self.store.now += Duration::from_millis(pause_ms);
        self.store.with(Saved::handle_timeout);
    }

    fn write(&mut self) {
        let fate = self.rng.random_range(0..8);
        let rig = &mut self.store;
        if let Some(token) = rig.log.as_ref().map(|log| log.tokens) {
            rig.deliver_notes();
            rig.apply_entries();
            rig.with(|saved, _| saved.handle_confirmed(token));
            return self.tell("a commit");
        }
        let Some(write) = rig.writes.pop_front() else { return };
        let result = match fate {
            0 | 1 => Err(StorageError::Failed("full".into())),
            2 => Err(StorageError::InDoubt("read-only".into())),
            _ => Ok(()),
        };
        rig.disk.raise_ceiling(write.ceiling);
        rig.disk.apply(write.changes.into_iter().filter(|_| fate >= 2));
        rig.with(|saved, cx| saved.handle_written(write.id, result.clone(), cx));
        self.tell(format!("a write: {result:?}"));
        if fate == 2 {
            // Such a disk takes no more until the next start.
            self.store.is_disk_full = true;
            self.mine();
            self.store.settle();
            self.store.is_disk_full = false;
            self.store.writes.clear();
            self.kill();
        }
    }

    fn rest(&mut self) {
        self.tell("rest");
        self.store.finish();
        self.look();
    }

    fn kill(&mut self) {
        self.look();
        let (rig, is_kept) = (&mut self.store, self.rng.random::<bool>());
        if let Some(write) = rig.writes.pop_front().filter(|_| is_kept) {
            rig.disk.raise_ceiling(write.ceiling);
            rig.disk.apply(write.changes);
        }
        rig.log.iter_mut().filter(|_| !is_kept).for_each(|log| log.drop_unapplied());
        self.tell(format!("a kill, with the last change kept: {is_kept}"));
        self.start();
    }

    fn start(&mut self) {
        self.channels.iter_mut().for_each(Channel::lose_call);
        self.store.start_again();
    }

    /// Takes the replies, and what the pools show.
    fn look(&mut self) {
        for at in 0..self.channels.len() {
            self.take_reply(at);
            let channel = &mut self.channels[at];
            channel.see(&self.store.pool);
            if let Some((home, _)) = &self.home {
                channel.is_given_up |= channel.see(&home.pool);
            }
            let is_safe = channel.shown.first().is_none_or(|it| *it >= channel.acknowledged);
            self.require(is_safe, &format!("a revoked state of channel {at} is public"));
        }
    }

    /// Ends every lock. Each latest state must then be public, or be held with an alarm, or be gone.
    fn finish(mut self) {
        self.rest();
        (0..wallets::MAX_LOCK_BLOCKS).for_each(|_| self.mine());
        self.rest();
        self.rest();
        let held = self.store.held();
        for (at, channel) in self.channels.iter().enumerate() {
            let has_fired = channel.shown.last() >= Some(&channel.acknowledged);
            self.require(!channel.is_owed || has_fired, &format!("channel {at} has not closed"));
        }
        // A row that a submission has superseded stays as long as the mark. No other may have waited for that.
        let shown = |world: &Self| Vec::from_iter(world.channels.iter().map(|it| it.shown.clone()));
        let shown_before = shown(&self);
        self.store.saved.mark_complete();
        self.rest();
        let still_held = self.store.held();
        let had_alarms =
            shown(&self) == shown_before && still_held.iter().all(|it| held.contains(it));
        self.require(
            had_alarms && self.store.rows().1 == still_held.len(),
            "a close is held without an alarm",
        );
    }
}

#[test]
fn no_history_acknowledges_a_sequence_and_shows_a_lower_one() {
    let range = std::env::var("SLOT_SEEDS").unwrap_or("0..600".into());
    let (first, end) = range.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let mut world = World::new(seed);
        (0..STEPS).for_each(|_| world.step());
        world.finish();
    }
}
