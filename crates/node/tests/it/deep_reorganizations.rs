//! A reorganization that the chain makes in stages looks, from outside, like one that it makes at once.

use std::collections::BTreeSet;
use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{ChainView, Script, Tx, Txid};
use ferro_node::{BlockCall, Call, EventKind, LadderSubmission, Reply, SavedReply, Submission};

use crate::rig::{Rig, network};

const LOSER: usize = 0;
const WINNER: usize = 1;
/// Both branches together are over 512 blocks. Those of the control are not.
const DEEP: u32 = 300;
const SHALLOW: u32 = 200;

/// What a reorganization left, and what clients were told meanwhile.
#[derive(Debug, PartialEq)]
struct Outcome {
    pooled: BTreeSet<Name>,
    /// What the events said, by record.
    events: BTreeSet<(Name, Vec<String>)>,
}

type Name = &'static str;

struct Scene {
    rig: Rig,
    names: Vec<(Txid, Name)>,
}

impl Scene {
    fn run_ms(&mut self, ms: u64) {
        let end = self.rig.now + Duration::from_millis(ms);
        while self.rig.turn(end).is_some() {}
    }

    fn call(&mut self, host: usize, call: Call) -> Reply {
        let id = self.rig.call(host, call);
        while self.rig.replies.back().is_none_or(|(answered, _)| *answered != id) {
            self.run_ms(10);
        }
        self.rig.replies.pop_back().unwrap().1
    }

    fn make_block(&mut self, host: usize, txs: &[Tx]) {
        let txs = Some(txs.to_vec());
        let block = BlockCall::Generate { payout: Script::faucet(), txs, submit: true };
        assert!(matches!(self.call(host, Call::Block(block)), Reply::Block(Ok(_))));
    }

    fn submit(&mut self, tx: &Tx) {
        assert!(matches!(
            self.call(LOSER, submission(tx)),
            Reply::Saved(SavedReply::Judged(Ok(_)))
        ));
    }

    fn named(&mut self, name: Name, builder: TxBuilder) -> Tx {
        let tx = builder.build();
        self.names.push((tx.txid(), name));
        tx
    }

    fn name_of(&self, txid: Txid) -> Name {
        self.names.iter().find(|named| named.0 == txid).map_or("?", |named| named.1)
    }

    /// Lets the loser follow the winner. Whenever it is ready, its tip is high and its pool is valid there.
    fn heal(&mut self, depth: u32, mut at_a_stage: impl FnMut(&mut Rig)) {
        self.rig.call(LOSER, Call::SetNetworkActive(true));
        let end = self.rig.now + Duration::from_secs(90);
        while self.rig.turn(end).is_some() {
            let node = self.rig.node(LOSER);
            if node.chain().tip().height < depth {
                assert!(!node.is_ready(), "it shows height {}", node.chain().tip().height);
                at_a_stage(&mut self.rig);
            } else if node.is_ready() {
                node.pool().assert_invariants(node.chain());
            }
        }
        assert_eq!(self.rig.node(LOSER).chain().tip(), self.rig.node(WINNER).chain().tip());
    }

    fn outcome(&self) -> Outcome {
        let pool = self.rig.node(LOSER).pool();
        let mut events = std::collections::BTreeMap::<Name, Vec<String>>::new();
        for event in &self.rig.hosts[LOSER].events {
            let word = match &event.kind {
                EventKind::Confirmed { .. } => "confirmed".into(),
                EventKind::Conflicted { by, .. } => format!("conflicted by {}", by.len()),
                EventKind::Climbed { rung, .. } => format!("climbed to {rung}"),
                EventKind::Displaced { .. } => "displaced".into(),
                EventKind::Waiting(_) => "waiting".into(),
                _ => continue,
            };
            events.entry(self.name_of(event.txids[0])).or_default().push(word);
        }
        Outcome {
            pooled: pool.entries().map(|entry| self.name_of(entry.tx.txid())).collect(),
            events: events.into_iter().collect(),
        }
    }
}

fn submission(tx: &Tx) -> Call {
    Call::Submit(Submission { txs: vec![tx.clone()], max_feerate: None, by_courier: false })
}

fn payment(coin: u32) -> TxBuilder {
    TxBuilder::new([Utxo::genesis(coin)]).fee_sat(1_000)
}

fn child_of(parent: &Tx) -> TxBuilder {
    TxBuilder::new([Utxo::of(parent, 0)]).fee_sat(1_000)
}

fn play(depth: u32) -> Outcome {
    let mut settings = network(2, 0, 1_000_000, false);
    settings.iter_mut().for_each(|node| node.saved.keep_blocks = 1_000);
    let mut scene = Scene { rig: Rig::new(settings, 1), names: Vec::new() };
    scene.run_ms(15_000);
    scene.call(LOSER, Call::SetNetworkActive(false));
    scene.rig.carries_gossip = false;

    // The winner confirms all but the end of this line, which is longer than a cluster.
    let first = Some(payment(0).build());
    let mut line: Vec<_> =
        std::iter::successors(first, |tx| Some(child_of(tx).build())).take(100).collect();
    line.push(scene.named("end of the line", child_of(&line[99])));
    let locked = scene.named("undone and locked", payment(1).lock_time(depth - 1));
    (1..depth).for_each(|_| scene.make_block(LOSER, &[]));
    scene.make_block(LOSER, &[&line[..], std::slice::from_ref(&locked)].concat());

    let unsaved = [
        scene.named("pooled and locked", payment(2).lock_time(depth)),
        scene.named("pooled child", child_of(&locked)),
        scene.named("pooled and confirmed", payment(3)),
        scene.named("pooled and conflicted", payment(4)),
    ];
    for tx in &unsaved {
        scene.submit(tx);
        scene.call(LOSER, Call::Abandon(tx.txid()));
    }
    let saved = [
        scene.named("saved and locked", payment(5).lock_time(depth)),
        scene.named("saved and confirmed", payment(6)),
        scene.named("saved and conflicted", payment(7)),
    ];
    saved.iter().for_each(|tx| scene.submit(tx));
    let children = (0..8).map(|step| scene.named("ladder", payment(8).fee_sat(1_000 << step)));
    let (parents, children) = (Vec::new(), children.collect());
    let ladder =
        LadderSubmission { parents, children, deadline_height: 10_000, rung_is_goal: false };
    scene.call(LOSER, Call::Ladder(ladder));

    let rivals = [4, 7].map(|coin| payment(coin).fee_sat(500).build());
    let confirmed = [unsaved[2].clone(), saved[1].clone()];
    scene.make_block(WINNER, &[&line[..100], &rivals, &confirmed].concat());
    (0..depth).for_each(|_| scene.make_block(WINNER, &[]));

    scene.rig.hosts[LOSER].events.clear();
    let mut stages = 0;
    scene.heal(depth, |rig| {
        stages += 1;
        assert!(matches!(rig.ask(LOSER, submission(&saved[0])), Reply::NotReady(_)));
    });
    assert_eq!(stages > 0, depth == DEEP);
    scene.outcome()
}

#[test]
fn a_reorganization_in_stages_ends_as_one_in_a_single_move_does() {
    let control = play(SHALLOW);
    let stayed = ["pooled and locked", "pooled child", "saved and locked", "ladder"];
    let returned = ["end of the line", "undone and locked"];
    assert_eq!(control.pooled, stayed.into_iter().chain(returned).collect());
    assert!(control.events.iter().any(|(_, words)| words.contains(&"conflicted by 1".into())));
    assert_eq!(play(DEEP), control);
}

#[test]
fn a_call_whose_write_ends_at_a_stage_is_judged_on_the_new_tip() {
    let mut scene = Scene { rig: Rig::new(network(2, 0, 1_000_000, false), 1), names: Vec::new() };
    scene.run_ms(15_000);
    scene.call(LOSER, Call::SetNetworkActive(false));
    (0..DEEP).for_each(|_| scene.make_block(LOSER, &[]));
    (0..=DEEP).for_each(|_| scene.make_block(WINNER, &[]));

    scene.rig.call(LOSER, Call::SetNetworkActive(true));
    let end = scene.rig.now + Duration::from_secs(90);
    while scene.rig.node(LOSER).chain().is_settled() {
        scene.rig.turn(end).expect("it gets the other branch");
    }
    let locked = payment(0).lock_time(DEEP).build();
    let call = scene.rig.call(LOSER, submission(&locked));
    while scene.rig.node(LOSER).chain().tip().height >= DEEP {
        scene.rig.turn(end).expect("it goes in stages");
    }
    scene.rig.finish_write(LOSER);
    scene.run_ms(5_000);
    let reply = scene.rig.replies.iter().find(|(id, _)| *id == call);
    assert!(matches!(reply, Some((_, Reply::Saved(SavedReply::Judged(Ok(_)))))), "{reply:?}");
    assert!(scene.rig.node(LOSER).pool().contains(&locked.txid()));
}
