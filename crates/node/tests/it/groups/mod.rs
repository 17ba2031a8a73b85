//! A builder and a group of three, judged by the replies and by what the builder is shown.

mod bumps;
mod climbing;
mod failed_reads;
mod firings;
mod forming;
mod lagging;
mod late_calls;
mod leaderless;
mod leaps;
mod resuming;
mod returns;
mod slow_links;
mod survivors;
mod telling;
mod witnesses;

use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{Script, Tx};
use ferro_node::{
    Arming, BlockCall, Call, GroupRole, LadderSubmission, PackageState, Reply, SavedReply,
    Submission,
};

use crate::rig::{Rig, contact, network};

const BUILDER: usize = 0;
const MEMBERS: [usize; 3] = [1, 2, 3];

struct Group {
    rig: Rig,
}

impl Group {
    fn new(seed: u64) -> Self {
        let mut settings = network(1, MEMBERS.len(), 1_000_000, true);
        for member in MEMBERS {
            settings[member].group.members = MEMBERS.map(contact).into();
        }
        let mut group = Self { rig: Rig::new(settings, seed) };
        group.rig.delay = Duration::from_millis(1);
        group.rig.group_delay = Some(Duration::from_millis(21));
        group.run_ms(15_000);
        group.mine(Vec::new());
        group
    }

    /// One that keeps no entry for a member that is away.
    fn with_short_log(seed: u64) -> Self {
        let mut group = Self::new(seed);
        for host in MEMBERS {
            let limits = &mut group.rig.hosts[host].settings.group.limits;
            (limits.compaction_entries, limits.absent_bytes) = (1, 0);
            group.rig.stop(host);
            group.rig.start(host);
        }
        group.run_ms(5_000);
        group
    }

    /// The leader, and then the others.
    fn roles(&self) -> [usize; 3] {
        let role = |host| self.rig.is_running(host).then(|| self.rig.node(host).group())?;
        let mut members = MEMBERS;
        members.sort_by_key(|host| role(*host).is_none_or(|it| it.role != GroupRole::Leader));
        members
    }

    fn run_ms(&mut self, ms: u64) {
        let end = self.rig.now + Duration::from_millis(ms);
        while self.rig.turn(end).is_some() {}
    }

    fn call(&mut self, host: usize, call: Call) -> Reply {
        self.rig.replies.clear();
        self.rig.call(host, call);
        let end = self.rig.now + Duration::from_secs(10);
        while self.rig.replies.is_empty() {
            self.rig.turn(end).expect("every call is answered");
        }
        self.rig.replies.pop_front().expect("it has come").1
    }

    fn call_leader(&mut self, call: Call) -> SavedReply {
        match self.call(self.roles()[0], call) {
            Reply::Saved(reply) => reply,
            other => panic!("{other:?}"),
        }
    }

    fn submit(&mut self, tx: &Tx) -> bool {
        matches!(self.call_leader(package(tx)), SavedReply::Judged(Ok(_)))
    }

    fn arm(&mut self, arming: Arming) {
        let reply = self.call_leader(Call::Arm(arming));
        assert!(matches!(reply, SavedReply::Watching(Ok(_))), "{reply:?}");
    }

    fn mine(&mut self, txs: Vec<Tx>) {
        self.generate(txs);
        self.run_ms(100);
    }

    fn generate(&mut self, txs: Vec<Tx>) {
        let call = BlockCall::Generate { payout: Script::faucet(), txs: Some(txs), submit: true };
        self.call(BUILDER, Call::Block(call));
    }

    fn state(&mut self, host: usize, tx: &Tx) -> Option<PackageState> {
        match self.call(host, Call::PackageStatus(tx.txid())) {
            Reply::PackageStatus(status) => status.map(|status| status.state),
            other => panic!("{other:?}"),
        }
    }

    /// Which of these rivals the builder holds.
    fn shown(&self, txs: &[Tx]) -> Option<usize> {
        txs.iter().position(|tx| self.rig.node(BUILDER).pool().contains(&tx.txid()))
    }
}

fn spend(coin: Utxo, fee_sat: u64) -> Tx {
    TxBuilder::new([coin]).fee_sat(fee_sat).build()
}

fn rungs_on(coin: &Utxo) -> Vec<Tx> {
    (0..8).map(|rung| spend(coin.clone(), 1_000 << rung)).collect()
}

fn package(tx: &Tx) -> Call {
    Call::Submit(Submission { txs: vec![tx.clone()], max_feerate: None, by_courier: true })
}

fn ladder(rungs: &[Tx], deadline_height: u32) -> Call {
    Call::Ladder(LadderSubmission {
        parents: Vec::new(),
        children: rungs.into(),
        deadline_height,
        rung_is_goal: false,
    })
}
