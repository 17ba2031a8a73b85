//! The same wallet's armed justice must reach the builder once its time has come, and never if it was abandoned.

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_node::PackageState::{Armed, Pooled, Waiting};
use ferro_node::{AbandonError, Arming, Call, Reply, SavedReply, WatchChange};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{BUILDER, World};

pub(super) const KEEP_BLOCKS: u32 = 10;
const FIRST_FUNDING: u32 = 100_000;

#[derive(Clone)]
pub(super) struct Channel {
    cheat: Tx,
    honest_close: Tx,
    rungs: Vec<Tx>,
    /// The justice's relative lock, and its lock time.
    delay: u32,
    lock_height: u32,
    /// Whether either spend has ever been in a block.
    is_closed: bool,
    /// Whether that was the cheat, which pools have again once it is undone.
    is_cheated: bool,
    is_abandoned: bool,
    /// Whether the justice has ever been valid, on any branch.
    has_been_due: bool,
}

impl Channel {
    fn is_due(&self, cheat_height: u32, tip: u32) -> bool {
        cheat_height + self.delay <= tip + 1 && self.lock_height <= tip
    }
}

impl World {
    pub(super) fn arm(&mut self) {
        let funding = Utxo::genesis(FIRST_FUNDING + self.channels.len() as u32);
        let [cheat, honest_close] = [1_000, 2_000]
            .map(|fee_sat| TxBuilder::new([funding.clone()]).fee_sat(fee_sat).build());
        let [delay, ahead] = [(); 2].map(|()| self.rng.random_range(0..12u32).saturating_sub(7));
        let lock_height = if ahead > 0 { self.blocks.len() as u32 + 2 * ahead } else { 0 };
        let justice = |fee_sat| {
            TxBuilder::new([Utxo::of(&cheat, 0)])
                .fee_sat(fee_sat)
                .sequence(delay)
                .lock_time(lock_height)
                .build()
        };
        let rungs = Vec::from_iter(
            [3_000, 9_000].into_iter().take(self.rng.random_range(1..3)).map(justice),
        );
        let (txs, ladder) = if rungs.len() == 1 {
            (rungs.clone(), None)
        } else {
            (Vec::new(), Some((rungs.clone(), 6)))
        };
        let arming = Arming { txs, ladder, funding: Some(funding.outpoint), rung_is_goal: false };
        self.channels.push(Channel {
            cheat,
            honest_close,
            rungs,
            delay,
            lock_height,
            is_closed: false,
            is_cheated: false,
            is_abandoned: false,
            has_been_due: false,
        });
        // The cheat may come first.
        if self.rng.random_bool(0.2) {
            self.close(true);
        }
        self.until_done(|| Call::Arm(arming.clone()));
    }

    pub(super) fn close(&mut self, is_cheat: bool) {
        let Some(channel) = self.any_open() else { return };
        channel.is_closed = true;
        let spend = if is_cheat { channel.cheat.clone() } else { channel.honest_close.clone() };
        self.mine_only(vec![spend]);
    }

    pub(super) fn abandon(&mut self) {
        let by_txid = self.rng.random();
        let Some(channel) = self.any_open() else { return };
        channel.is_abandoned = true;
        let (txid, funding) =
            (channel.rungs.last().unwrap().txid(), channel.cheat.outpoint(0).unwrap());
        self.until_done(|| {
            if by_txid {
                Call::Abandon(txid)
            } else {
                Call::Watch(WatchChange::disarm_channel(funding))
            }
        });
        (1..self.rig.hosts.len()).for_each(|host| self.until_sure(host));
    }

    /// Confirms again the cheats that a reorganization has undone, in place of the honest closes too.
    /// A node that has not read the block of a close counts from when it learned of it, and `may_end_late`.
    pub(super) fn check_channels(&mut self, may_end_late: bool) {
        let spends = self.spends();
        let is_undone = |channel: &&Channel| {
            channel.is_closed && !spends.contains_key(&channel.cheat.outpoint(0).unwrap())
        };
        self.mine_only(
            self.channels.iter().filter(is_undone).map(|channel| channel.cheat.clone()).collect(),
        );

        let (spends, tip) = (self.spends(), self.blocks.len() as u32);
        for channel in self.channels.clone() {
            let Channel { cheat, rungs, .. } = &channel;
            let allowed = match spends.get(&cheat.outpoint(0).unwrap()) {
                _ if channel.is_abandoned => [None; 2],
                None => [Some(Armed); 2],
                Some(&(txid, height)) if txid != cheat.txid() => [false, may_end_late]
                    .map(|is_late| (is_late || tip < height + KEEP_BLOCKS).then_some(Armed)),
                Some(&(_, height)) if channel.is_due(height, tip) => [Some(Pooled); 2],
                // It may have fired on a branch where the cheat was older.
                Some(_) if channel.has_been_due => [Some(Armed), Some(Waiting)],
                Some(_) => [Some(Armed); 2],
            };
            for host in 1..self.rig.hosts.len() {
                println!("at {host}, the justice of {} should be {allowed:?}", cheat.txid());
                self.until_sure(host);
                self.insist(|world| {
                    let call = Call::PackageStatus(rungs[0].txid());
                    let Reply::PackageStatus(status) = world.call(host, call) else { return None };
                    let state = status.map(|status| status.state);
                    assert!(state.is_some() || allowed.contains(&None), "the record is denied");
                    let is_held = world.builder_holds_any(rungs);
                    (allowed.contains(&state) && is_held == (state == Some(Pooled))).then_some(())
                });
            }
        }
    }

    /// Notes which justices the newest block has made valid.
    pub(super) fn note_due_channels(&mut self) {
        let (spends, tip) = (self.spends(), self.blocks.len() as u32);
        for channel in &mut self.channels {
            let spend = spends.get(&channel.cheat.outpoint(0).unwrap());
            let cheat = spend.filter(|(txid, _)| *txid == channel.cheat.txid());
            channel.is_cheated |= cheat.is_some();
            let cheat_height = cheat.map_or(tip + 1, |(_, height)| *height);
            channel.has_been_due |= channel.is_cheated && channel.is_due(cheat_height, tip);
        }
    }

    pub(super) fn check_that_nothing_abandoned_has_fired(&self) {
        let mut abandoned = self.channels.iter().filter(|channel| channel.is_abandoned);
        assert!(abandoned.all(|channel| !self.builder_holds_any(&channel.rungs)));
    }

    fn builder_holds_any(&self, rungs: &[Tx]) -> bool {
        rungs.iter().any(|rung| self.rig.node(BUILDER).pool().contains(&rung.txid()))
    }

    fn any_open(&mut self) -> Option<&mut Channel> {
        self.channels.iter_mut().filter(|channel| !channel.is_closed).choose(&mut self.rng)
    }

    fn until_done(&mut self, call: impl Fn() -> Call) {
        self.insist(|world| {
            let host = world.any_relay();
            match world.call(host, call()) {
                Reply::Saved(SavedReply::NotLeader)
                | Reply::NotReady(_)
                | Reply::Saved(SavedReply::Undecided)
                | Reply::Saved(SavedReply::Behind(_)) => None,
                Reply::Saved(SavedReply::Watching(Ok(_)))
                | Reply::Saved(SavedReply::Abandoned(Ok(()) | Err(AbandonError::Unknown))) => {
                    Some(())
                }
                other => panic!("{other:?}"),
            }
        });
    }
}

#[test]
fn what_an_absent_member_fires_of_an_abandoned_channel_ends_when_it_returns() {
    let mut world = World::new(0, 3);
    let funding = Utxo::genesis(FIRST_FUNDING);
    let states = Vec::from_iter((0..600).map(|state| {
        let cheat = TxBuilder::new([funding.clone()]).fee_sat(1_000 + state).build();
        (TxBuilder::new([Utxo::of(&cheat, 0)]).fee_sat(3_000).build(), cheat)
    }));
    for (justice, _) in &states {
        let (txs, funding) = (vec![justice.clone()], Some(funding.outpoint));
        world.until_done(|| {
            Call::Arm(Arming { txs: txs.clone(), ladder: None, funding, rung_is_goal: false })
        });
    }
    world.until_sure(3);
    world.rig.stop(3);
    world.insist(|world| {
        let host = world.rng.random_range(1..3);
        match world.call(host, Call::Watch(WatchChange::disarm_channel(funding.outpoint))) {
            Reply::Saved(SavedReply::NotLeader) => None,
            Reply::Saved(SavedReply::Behind(_)) => Some(()),
            other => panic!("{other:?}"),
        }
    });

    (1..3).for_each(|host| world.rig.stop(host));
    world.rig.start(3);
    let (justice, cheat) = states[17].clone();
    world.mine_only(vec![cheat]);
    world.insist(|world| world.rig.node(3).pool().contains(&justice.txid()).then_some(()));
    (1..3).for_each(|host| world.rig.start(host));
    for host in [3, 1, 2] {
        world.until_sure(host);
        world.insist(|world| {
            let reply = world.call(host, Call::PackageStatus(justice.txid()));
            matches!(reply, Reply::PackageStatus(None)).then_some(())
        });
    }
}
