//! Nodes that take their coins from a snapshot, and what they do for their wallets meanwhile.

mod missed_closes;

use std::sync::Arc;
use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{ChainStore, ChainView, OutPoint, PieceId, SHELF_ID, Tx};
use ferro_node::{
    BlockCall, Call, LadderSubmission, PackageState, Reply, SavedReply, Settings, SpendState,
    Stage, Submission, Unready, WatchChange,
};
use ferro_wire::snapshot::{Certificate, SnapshotMessage};
use ferro_wire::{Message, Purpose};

use super::{chain_of, generate, layout, payment, publish};
use crate::rig::{Rig, contact};

/// One builder, and relays that link to it and keep two blocks.
fn pruning(relays: usize) -> Vec<Settings> {
    let mut settings = layout(1, relays, &Vec::from_iter((1..=relays).map(|relay| (relay, 0))));
    settings[1..].iter_mut().for_each(|relay| relay.chain.keep_bytes = Some(1));
    settings
}

fn child_of(parent: &Tx, fee_sat: u64) -> Tx {
    TxBuilder::new([Utxo::of(parent, 0)]).fee_sat(fee_sat).build()
}

impl Rig {
    fn mine_with(&mut self, host: usize, txs: &[Tx]) {
        let order = self.call(host, generate(Some(txs.to_vec())));
        self.block_for(order, 30).unwrap();
    }

    fn reply_to(&mut self, host: usize, call: Call) -> Reply {
        let id = self.call(host, call);
        assert!(self.happens(5, |rig| rig.replies.back().is_some_and(|reply| reply.0 == id)));
        self.replies.pop_back().unwrap().1
    }

    fn send(&mut self, host: usize, tx: &Tx) -> Reply {
        let submission = Submission { txs: vec![tx.clone()], max_feerate: None, by_courier: true };
        self.reply_to(host, Call::Submit(submission))
    }

    fn state_of(&mut self, host: usize, tx: &Tx) -> PackageState {
        match self.reply_to(host, Call::PackageStatus(tx.txid())) {
            Reply::PackageStatus(Some(status)) => status.state,
            other => panic!("{other:?}"),
        }
    }

    /// The builder undoes all its blocks from this height, and makes more than there were.
    fn replace_blocks(&mut self, height: u32) {
        let (count, chain) = (self.height(0) + 2 - height, self.node(0).chain());
        self.reply_to(0, Call::Block(BlockCall::Invalidate(chain.hash_at(height).unwrap())));
        self.mine(0, count);
    }

    fn piece_ids(&self, host: usize) -> Vec<PieceId> {
        let ids = self.hosts[host].chain.pieces().unwrap().list().unwrap();
        ids.into_iter().filter(|id| *id != SHELF_ID).collect()
    }

    /// What a node offers a stranger.
    fn offer_of(&mut self, host: usize) -> Certificate {
        self.say_as_stranger(host, Purpose::Gossip, [SnapshotMessage::WantOffer(0).into()]);
        self.run_s(1);
        let mut heard = self.to_strangers.replace(Vec::new()).unwrap().into_iter();
        let offer = heard.find_map(|(_, message)| match message {
            Message::Snapshot(SnapshotMessage::Offer(offer)) => Some(offer),
            _ => None,
        });
        Arc::unwrap_or_clone(offer.unwrap())
    }

    /// Strangers make this offer, and answer each request with this piece, if any. Returns how many there were.
    fn offer(&mut self, offer: &Certificate, piece: Option<&[u8]>) -> usize {
        let mut requests = 0;
        for ((host, link), message) in self.to_strangers.replace(Vec::new()).unwrap() {
            let answer = match message {
                Message::Snapshot(SnapshotMessage::WantOffer(height))
                    if height < offer.snapshot.height() =>
                {
                    Some(SnapshotMessage::Offer(Arc::new(offer.clone())))
                }
                Message::Snapshot(SnapshotMessage::WantPiece(_)) => {
                    requests += 1;
                    piece.map(|bytes| SnapshotMessage::Piece(bytes.to_vec()))
                }
                _ => None,
            };
            answer.map(|answer| self.say_on(host, link, answer));
        }
        requests
    }
}

#[test]
fn a_new_node_starts_from_a_snapshot_and_then_fetches_the_old_blocks() {
    let mut settings = layout(2, 2, &[(2, 0), (3, 2)]);
    settings.iter_mut().for_each(|node| node.params.block_vbytes = 30_000_000);
    let mut rig = chain_of(settings, 0);
    rig.kill(3, 0);
    let bulky = |coin| TxBuilder::new([Utxo::genesis(coin)]).pad(90_000).build();
    let txs = Vec::from_iter((0..800).map(bulky));
    txs.chunks(10).for_each(|txs| rig.mine_with(0, txs));
    rig.run_s(20);

    rig.delay = Duration::from_millis(20);
    rig.hosts[3].may_restart = true;
    rig.start(3);
    let mut stages = Vec::new();
    assert!(rig.happens(10, |rig| {
        let why = rig.node(3).why_not_ready();
        assert!(why.is_none_or(|why| !why.to_string().contains("assumeready")));
        stages.extend(rig.node(3).progress().map(|progress| progress.stage));
        rig.node(3).why_no_reads().is_none()
    }));
    assert!(stages.contains(&Stage::Blocks) && stages.ends_with(&[Stage::History]));
    assert_eq!((rig.height(3), rig.node(3).chain().pruned_height()), (80, 80));
    assert!(matches!(
        rig.send(3, &child_of(&txs[400], 1_000)),
        Reply::Saved(SavedReply::Judged(Ok(_)))
    ));

    assert!(rig.happens(60, |rig| rig.node(3).chain().pruned_height() == 0));
    assert!(rig.node(3).chain().confirmed_tx(&txs[400].txid(), 0).is_some());
    assert_eq!([2, 3].map(|relay| rig.piece_ids(relay).len()), [0, 0]);
}

#[test]
fn an_old_block_that_a_client_asks_for_is_fetched_first_and_one_that_no_peer_has_is_reported() {
    let mut settings = layout(1, 2, &[(1, 0), (2, 1)]);
    settings[1].chain.keep_blocks = Some(24);
    let mut rig = chain_of(settings, 200);
    rig.hosts[2].may_restart = true;
    rig.restart_emptied(2);
    assert_eq!(rig.first_answer(2, 60), Some(200));
    assert_eq!(rig.node(2).chain().backfill_heights(), 1..201);
    assert_eq!([0, 1, 2].map(|host| rig.node(host).unavailable_height()), [None, Some(1), Some(1)]);
    assert_eq!([1, 2].map(|host| rig.node(host).is_backfill_stuck()), [false, true]);

    let comes = |rig: &mut Rig, height| {
        let id = rig.node(2).chain().active_at(height).unwrap();
        rig.node(2).chain().ask_for_body(id);
        rig.happens(1, |rig| rig.node(2).chain().reader(id).is_some())
    };
    assert!((100..110).all(|height| !comes(&mut rig, height)));
    assert!(comes(&mut rig, 190));
    rig.run_s(5);

    rig.hosts[2].settings.peers.addnode.push(contact(0));
    rig.delay = Duration::from_millis(100);
    rig.restart(2);
    rig.first_answer(2, 10);
    assert!(rig.happens(2, |rig| rig.node(2).unavailable_height().is_none()));
    assert!(comes(&mut rig, 150));
    assert!(rig.node(2).chain().backfill_heights().start < 100);
    assert!(rig.happens(120, |rig| {
        assert!(!rig.node(2).is_backfill_stuck());
        rig.node(2).chain().pruned_height() == 0
    }));
}

#[test]
fn a_snapshot_that_most_builders_have_not_signed_is_refused() {
    let mut settings = layout(3, 1, &[(3, 0)]);
    settings[3].chain.keep_bytes = Some(1);
    let mut other = chain_of(settings.clone(), 0);
    other.mine(1, 20);
    other.run_s(5);
    let (genuine, chain) = (other.offer_of(3), other.node(0).chain());
    let header = |height| chain.tree()[chain.active_at(height).unwrap()].header().clone();
    let forgeries: [fn(&mut Certificate); 5] = [
        |_| {},
        |offer| offer.heartbeats.truncate(1),
        |offer| offer.heartbeats = vec![offer.heartbeats[0].clone(); 2],
        |offer| Arc::make_mut(&mut offer.heartbeats[1]).signature[0] ^= 1,
        |offer| offer.snapshot.layers[0].lists[0][0] ^= 1,
    ];
    let is_fetched = forgeries.map(|forge| {
        let (mut rig, mut offer) = (chain_of(settings.clone(), 10), genuine.clone());
        forge(&mut offer);
        rig.show(3, (1..=20).map(header));
        rig.happens(5, |rig| rig.offer(&offer, None) > 0)
    });
    assert_eq!(is_fetched, [true, false, false, false, false]);
}

#[test]
fn strangers_that_send_false_pieces_or_none_cost_only_time() {
    for piece in [None, Some(&[][..]), Some(&[7; 100][..])] {
        let mut rig = chain_of(pruning(1), 10);
        rig.cut(1, 0);
        rig.replace_blocks(2);
        let (offer, chain) = (rig.offer_of(0), rig.node(0).chain());
        let header = |height| chain.tree()[chain.active_at(height).unwrap()].header().clone();
        let headers = Vec::from_iter((1..=11).map(header));
        (0..8).for_each(|_| _ = rig.show(1, headers.clone()));
        assert!(rig.happens(5, |rig| rig.offer(&offer, piece) > 0));
        rig.cuts.clear();
        assert!(rig.happens(20, |rig| {
            rig.offer(&offer, piece);
            rig.node(1).chain().tip() == rig.node(0).chain().tip()
        }));
    }
}

#[test]
fn a_damaged_piece_is_fetched_again_or_else_made_again() {
    for (relays, host) in [(1, 1), (1, 0), (0, 0)] {
        let mut rig = chain_of(pruning(relays), 15);
        let store = rig.hosts[host].chain.pieces().unwrap();
        rig.piece_ids(host).iter().step_by(2).for_each(|id| store.put(id, b"rot").unwrap());
        rig.mine(0, 1);
        rig.run_s(if relays > 0 { 20 } else { 120 });
        assert_eq!(rig.offer_of(host).snapshot.height(), 16, "{relays} {host}");
    }
}

#[test]
fn a_relay_that_had_pruned_without_a_snapshot_gets_one_and_can_then_save_the_builder() {
    let mut settings = pruning(1);
    settings[1].chain.keep_snapshot = Some(false);
    let (mut rig, funding) = (chain_of(settings, 0), payment(0, 1_000));
    rig.mine_with(0, std::slice::from_ref(&funding));
    rig.mine(0, 20);
    rig.run_s(5);
    rig.hosts[0].chain.pieces().unwrap().remove(&SHELF_ID);
    rig.hosts[1].settings.chain.keep_snapshot = None;
    [0, 1].into_iter().for_each(|host| rig.restart(host));
    assert!(!rig.happens(20, |rig| rig.hosts[1].wants_restart));
    rig.mine(0, 5);
    rig.run_s(5);

    rig.hosts[0].may_restart = true;
    rig.restart_emptied(0);
    assert_eq!(rig.first_answer(0, 8), Some(26));
    rig.mine_with(0, &[child_of(&funding, 1_000)]);
    assert!(rig.happens(5, |rig| rig.height(1) == 27));
}

/// The last of three builders meets the others only through relays 3 to 5. While it is away, the first makes a block
/// of `txs` and 99 more.
fn row_after_an_absence(txs: &[Tx]) -> Rig {
    let mut settings = layout(3, 3, &[(1, 0), (3, 0), (4, 3), (5, 4), (2, 5)]);
    settings.iter_mut().for_each(|node| publish(node, &[]));
    settings.iter_mut().for_each(|node| node.params.block_vbytes = 30_000_000);
    settings[3..].iter_mut().for_each(|relay| relay.chain.keep_bytes = Some(1));
    let mut rig = Rig::new(settings, 1);
    rig.assume_ready(0);
    rig.run_s(15);
    rig.ask(2, Call::SetNetworkActive(false));
    rig.mine(2, 5);
    rig.mine_with(0, txs);
    rig.run_s(5);
    rig.mine(0, 99);
    rig.run_s(20);
    assert_eq!(rig.node(5).chain().pruned_height(), 98);
    rig.hosts[2].may_restart = true;
    rig.ask(2, Call::SetNetworkActive(true));
    rig
}

#[test]
fn a_row_of_pruned_relays_brings_a_builder_to_the_tip_and_fetches_no_old_block() {
    let mut rig = row_after_an_absence(&[]);
    assert!(rig.happens(30, |rig| rig.height(2) == 100));
    rig.run_s(600);
    // Each has had the chain once, and at most the five blocks of the rival branch.
    assert!((3..6).all(|relay| rig.node(relay).blocks().stats().blocks_fetched <= 105));
}

#[test]
fn a_large_block_crosses_pruned_relays_on_slow_links() {
    let txs = Vec::from_iter((0..20_000).map(|coin| payment(coin, 1_000)));
    let mut rig = row_after_an_absence(&txs);
    rig.run_s(2);
    // Every piece comes too late to be waited for.
    rig.delay = Duration::from_secs(3);
    assert!(
        rig.happens(300, |rig| rig.node(2).chain().confirmed_height(&txs[9_999].txid()) == Some(1))
    );
}

#[test]
fn strangers_that_say_they_have_the_blocks_do_not_keep_a_builder_from_a_snapshot() {
    let mut rig = row_after_an_absence(&[]);
    let chain = rig.node(0).chain();
    let tip = chain.tree()[chain.tip_id()].header().clone();
    assert!((0..30).any(|_| {
        rig.show(2, [tip.clone()]);
        rig.happens(1, |rig| rig.height(2) == 100)
    }));
}

#[test]
fn a_record_that_a_snapshot_has_forgotten_is_not_called_conflicted() {
    let mut settings = layout(1, 2, &[(2, 0), (1, 2)]);
    settings[1..].iter_mut().for_each(|relay| relay.chain.keep_bytes = Some(1));
    let (mut rig, old) = (chain_of(settings, 1), payment(0, 1_000));
    let (young, loser) = (payment(1, 1_000), payment(2, 1_000));
    [&old, &young, &loser].into_iter().for_each(|tx| _ = rig.send(1, tx));
    rig.kill(1, 0);
    rig.mine_with(0, &[old.clone(), child_of(&old, 1_000)]);
    rig.mine(0, 1_024);
    rig.mine_with(0, &[young.clone(), child_of(&young, 1_000)]);
    rig.run_s(10);
    rig.start(1);
    assert_eq!(rig.first_answer(1, 60), Some(1_027));
    rig.mine_with(0, &[payment(2, 500)]);
    rig.run_s(5);
    let states = [&old, &young, &loser].map(|tx| rig.state_of(1, tx));
    assert_eq!(states, [PackageState::Unknown, PackageState::Confirmed, PackageState::Conflicted]);
}

#[test]
fn a_settled_record_stays_so_when_a_snapshot_forgets_its_parent() {
    let mut rig = chain_of(pruning(1), 1);
    let fundings = [0, 1].map(|coin| payment(coin, 1_000));
    let [loser, winner] = fundings.each_ref().map(|funding| child_of(funding, 1_000));
    rig.mine_with(0, &fundings);
    rig.mine(0, 1_010);
    assert!(rig.happens(120, |rig| rig.height(1) == 1_012));
    rig.run_s(5);
    rig.send(1, &loser);
    let txs = vec![fundings[1].clone(), winner.clone()];
    rig.reply_to(1, Call::Submit(Submission { txs, max_feerate: None, by_courier: true }));
    rig.mine_with(0, &[child_of(&fundings[0], 500), winner.clone()]);
    rig.mine(0, 20);
    rig.run_s(30);

    rig.stop(1);
    rig.replace_blocks(1_028);
    rig.run_s(10);
    rig.start(1);
    assert_eq!(rig.first_answer(1, 60), Some(1_034));
    assert!(fundings.iter().all(|tx| rig.node(1).chain().confirmed_height(&tx.txid()).is_none()));
    let states = [&loser, &winner].map(|tx| rig.state_of(1, tx));
    assert_eq!(states, [PackageState::Conflicted, PackageState::Confirmed]);
    rig.mine(0, 144);
    assert!(rig.happens(60, |rig| rig.node(1).saved_stats().bytes == 0));
}

#[test]
fn a_spend_that_a_snapshot_hides_is_not_passed_off_as_none() {
    let mut settings = layout(1, 2, &[(2, 0), (1, 2)]);
    settings[1..].iter_mut().for_each(|relay| relay.chain.keep_bytes = Some(1));
    let mut rig = chain_of(settings, 1);
    let fundings = [0, 1, 2].map(|coin| payment(coin, 1_000));
    let [closed, open, future] = fundings.each_ref().map(|tx| OutPoint::new(tx.txid(), 0));
    rig.mine_with(0, &fundings[..2]);
    rig.run_s(5);
    rig.reply_to(1, Call::Watch(WatchChange::watch(vec![closed, open, future])));
    rig.kill(1, 0);
    rig.mine_with(0, &[child_of(&fundings[0], 1_000)]);
    rig.mine(0, 1_024);
    rig.run_s(10);

    let listed = |rig: &mut Rig| {
        rig.run_s(5);
        let spends = rig.node(1).spends(None, 10).unwrap().read().unwrap();
        Vec::from_iter(spends.iter().map(|spend| (spend.outpoint, spend.state)))
    };
    for _restart in 0..2 {
        rig.start(1);
        assert_eq!(rig.first_answer(1, 60), Some(1_027));
        assert_eq!(listed(&mut rig), [closed, future].map(|coin| (coin, SpendState::Forgotten)));
        rig.stop(1);
    }
    rig.start(1);
    rig.mine_with(0, &fundings[2..]);
    assert_eq!(listed(&mut rig), [(closed, SpendState::Forgotten)]);
}

#[test]
fn a_node_with_damaged_coins_saves_offers_and_climbs_until_it_has_new_ones() {
    for prunes in [false, true] {
        let mut rig = chain_of(if prunes { pruning(1) } else { layout(1, 1, &[(1, 0)]) }, 1);
        let funding = payment(0, 1_000);
        rig.send(1, &funding);
        rig.mine_with(0, std::slice::from_ref(&funding));
        rig.mine(0, 8);
        rig.run_s(10);
        // While the disk is full, nothing can be mended.
        rig.hosts[1].chain.set_full(true);
        rig.hosts[1].chain.damage_tx(funding.txid());
        rig.hosts[1].events.clear();

        let is_renewing = |reply| matches!(reply, Reply::NotReady(Unready::Renewing(_)));
        assert!(is_renewing(rig.reply_to(1, Call::PackageStatus(funding.txid()))));
        assert!(is_renewing(rig.send(1, &child_of(&funding, 1_000))));
        assert!(rig.node(1).why_no_reads().is_some());
        let parent = TxBuilder::new([Utxo::genesis(1)]).version(3).fee_sat(0).build();
        let rung =
            |fee_sat| TxBuilder::new([Utxo::of(&parent, 0)]).version(3).fee_sat(fee_sat).build();
        let children = [1_000, 2_000, 4_000, 8_000, 16_000].map(rung).to_vec();
        let (first, top) = (children[0].txid(), children[4].txid());
        let ladder = LadderSubmission {
            parents: vec![parent],
            children,
            deadline_height: 13,
            rung_is_goal: false,
        };
        rig.reply_to(1, Call::Ladder(ladder));
        assert!(rig.happens(2, |rig| rig.node(0).pool().contains(&first)));
        rig.mine(0, 1);
        assert!(rig.happens(10, |rig| rig.node(0).pool().contains(&top)));
        assert!(rig.hosts[1].events.iter().all(|event| event.txids[0] != funding.txid()));

        rig.hosts[1].may_restart = true;
        rig.hosts[1].chain.set_full(false);
        assert_eq!(rig.first_answer(1, 60), Some(11));
        assert_eq!(rig.state_of(1, &funding), PackageState::Confirmed);
    }
}

#[test]
fn assumeready_must_name_the_height_of_the_tip() {
    let mut rig = chain_of(layout(2, 0, &[]), 5);
    rig.kill(1, 0);
    rig.restart(0);
    assert!(matches!(
        rig.ask(0, Call::AssumeReady(6)),
        Reply::OtherHeight { blocks: 5, headers: 5 }
    ));
    assert!(!rig.node(0).is_ready());
    rig.ask(0, Call::AssumeReady(5));
    assert!(rig.node(0).is_ready());
}

#[test]
fn a_flood_of_requests_keeps_to_the_rate_and_holds_up_neither_blocks_nor_another_snapshot() {
    let mut rig = chain_of(pruning(2), 10);
    rig.cut(1, 0);
    rig.replace_blocks(2);
    rig.run_s(5);
    let (piece, offer) =
        (SnapshotMessage::WantPiece(rig.piece_ids(0)[0]), SnapshotMessage::WantOffer(0));
    for _ in 0..20 {
        let requests = std::iter::repeat_n(piece.clone(), 16).chain([offer.clone()]);
        rig.say_as_stranger(0, Purpose::Courier, requests.map(Message::from));
    }
    let (began, mut answers) = (rig.now, 0);
    let mut flood = |rig: &mut Rig| {
        for ((host, link), message) in rig.to_strangers.replace(Vec::new()).unwrap() {
            let Message::Snapshot(answer) = message else { continue };
            answers += 1;
            let is_offer = matches!(answer, SnapshotMessage::Offer(_));
            rig.say_on(host, link, if is_offer { offer.clone() } else { piece.clone() });
        }
    };
    let mut follows_within = |rig: &mut Rig, relay, seconds| {
        rig.happens(seconds, |rig| {
            flood(rig);
            rig.node(relay).chain().tip() == rig.node(0).chain().tip()
        })
    };
    assert!(!follows_within(&mut rig, 1, 3));
    rig.mine(0, 1);
    assert!(follows_within(&mut rig, 2, 1));
    rig.cuts.clear();
    assert!(follows_within(&mut rig, 1, 20));
    // Each answer counts as a quarter of a MiB.
    let most = 4.0 * 96.0 * (rig.now - began).as_secs_f64() + 32.0;
    assert!((1_000..most as usize).contains(&answers), "{answers} of {most}");
}
