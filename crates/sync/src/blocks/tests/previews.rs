//! Pieces of a block that are passed on before it is whole.

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_relay::CloseReason::Misbehaved;
use ferro_wire::blocks::BlockMessage::{Preview, Response};
use ferro_wire::blocks::{BlockResponse, ShortId};

use super::rig::{Net, ONE_WAY, payments, seconds};

/// Each dials the one before it, and has all of `txs` but the last hundred.
fn row(count: usize, txs: &[Tx]) -> Net {
    let mut net = Net::new(count);
    (1..count).for_each(|node| net.link(node, node - 1));
    net.nodes.iter_mut().for_each(|node| node.pool = txs[..txs.len() - 100].to_vec());
    net.run_for(seconds(1));
    net
}

#[test]
fn every_node_has_searched_its_pool_before_the_first_has_the_block() {
    let txs = payments(0..10_000);
    let mut net = row(6, &txs);
    net.nodes[0].tamper = Box::new(|message| {
        (!matches!(message, Response(BlockResponse::Transactions(_)))).then_some(message)
    });
    net.publish(0, txs, |_| {});
    net.run_for(16 * ONE_WAY);
    assert_eq!((net.height(1), net.nodes[5].blocks.stats().transactions_matched), (0, 9_900));
    assert!(net.is_behind(5));
    net.run_for(seconds(7));
    assert!(!net.is_behind(5), "a withheld body is waited for no longer than without a preview");
}

#[test]
fn a_hop_takes_three_crossings_although_transactions_are_missing() {
    let txs = payments(0..10_000);
    let mut net = row(6, &txs);
    net.publish(0, txs, |_| {});
    net.run_for((3 * 5 + 3) * ONE_WAY);
    assert_eq!((net.height(5), net.nodes[5].blocks.stats().transactions_fetched), (1, 100));
}

#[test]
fn a_relay_that_changes_the_ids_or_their_hashes_is_dropped_before_they_spread() {
    for reason in ["false short ids", "forged block"] {
        let txs = payments(0..10_000);
        let mut net = row(4, &txs);
        net.nodes[1].tamper = Box::new(move |mut message| {
            match &mut message {
                Response(BlockResponse::ShortIds(ids)) => ids[7] = ShortId::default(),
                Preview(preview) if reason == "forged block" => {
                    std::sync::Arc::make_mut(preview).batches.reverse()
                }
                _ => {}
            }
            Some(message)
        });
        net.publish(0, txs, |_| {});
        net.run_for(seconds(1));
        assert_eq!(net.closed, [(2, 1, Misbehaved(reason))]);
        assert!(net.nodes[3].received_bytes < 1_000);
        net.link(2, 0);
        net.run_for(seconds(1));
        assert_eq!(net.height(3), 1);
    }
}

#[test]
fn no_relay_is_blamed_for_false_ids_that_the_builder_signed() {
    let bends: [fn(&mut [ShortId]); 3] =
        [|ids| ids.fill(ShortId::default()), |ids| ids.swap(5, 9_000), |ids| ids[9] = ids[8]];
    for bend in bends {
        let txs = payments(0..10_000);
        let mut net = row(4, &txs);
        net.publish(0, txs, bend);
        net.run_for(seconds(5));
        assert_eq!((net.height(3), &net.closed[..]), (1, &[][..]));
    }
}

#[test]
fn relays_that_all_lack_a_block_take_most_of_it_from_each_other() {
    let large = |coin| TxBuilder::new([Utxo::genesis(coin)]).witness_pad(1_500).build();
    let (mut net, txs) = (Net::new(9), Vec::from_iter((0..6_000).map(large)));
    let block_bytes: usize = txs.iter().map(|tx| tx.bytes().len()).sum();
    net.nodes[0].is_builder = true;
    for relay in 1..9 {
        [0, relay % 8 + 1, (relay + 1) % 8 + 1, (relay + 4) % 8 + 1]
            .into_iter()
            .for_each(|other| net.link(relay, other));
    }
    net.nodes.iter_mut().for_each(|node| node.pool = payments(10_000..11_000));
    net.run_for(seconds(1));
    net.publish(0, txs, |_| {});
    net.run_for(seconds(2));
    assert!((1..9).all(|relay| net.height(relay) == 1) && net.closed.is_empty());
    assert!(
        net.nodes[0].sent_bytes < 4 * block_bytes,
        "{} of {block_bytes}",
        net.nodes[0].sent_bytes
    );
    assert_eq!(net.nodes[8].blocks.stats().transactions_fetched, 6_000);
}

/// A page of large transactions takes dozens of answers, so hardly any comes from one peer alone.
#[test]
fn a_second_source_that_spoils_shared_pages_is_found_out() {
    let large = |coin| TxBuilder::new([Utxo::genesis(coin)]).witness_pad(7_000).build();
    let (mut net, mut answers) = (Net::new(3), 0);
    net.mine(&[1, 2], (0..1_500).map(large).collect());
    net.nodes[0].pool = (0..1_500).step_by(10).map(large).collect();
    net.nodes[2].tamper = Box::new(move |mut message| {
        if let Response(BlockResponse::Transactions(txs)) = &mut message {
            answers += 1;
            txs[0] = large(10_000 + answers);
        }
        Some(message)
    });
    net.link(0, 1);
    net.link(0, 2);
    net.run_for(seconds(3));
    assert_eq!(
        (net.height(0), &net.closed[..]),
        (1, &[(0, 2, Misbehaved("forged block contents"))][..])
    );
}
