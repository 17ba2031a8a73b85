//! A header has one body, and nothing else passes for it.

use std::sync::Arc;

use bitcoin::consensus::{deserialize, serialize};
use ferro_chain::{Block, BlockError, Outline, PAGE_TXS, Tx};

use crate::rig::{Rig, spend};

fn block_of(rig: &mut Rig, tx_count: u32) -> Arc<Block> {
    rig.build(rig.tip(), (1..tx_count).map(|coin| spend(coin).build()).collect())
}

/// Changes a block as the `bitcoin` crate sees it, then gives it a merkle root and proof of work.
fn rework(block: &Block, change: impl FnOnce(&mut bitcoin::Block)) -> Vec<u8> {
    let mut theirs: bitcoin::Block = deserialize(&block.encode()).unwrap();
    change(&mut theirs);
    theirs.header.merkle_root = theirs.compute_merkle_root().unwrap();
    while theirs.header.validate_pow(theirs.header.target()).is_err() {
        theirs.header.nonce += 1;
    }
    serialize(&theirs)
}

#[test]
fn blocks_are_bitcoins_and_every_page_proves_itself() {
    let mut rig = Rig::new();
    for tx_count in [1, 2, 3, 255, 256, 257, 512, 513, 770] {
        let block = block_of(&mut rig, tx_count);
        let theirs: bitcoin::Block = deserialize(&block.encode()).unwrap();
        assert!(theirs.check_merkle_root() && theirs.check_witness_commitment());
        assert_eq!(theirs.header.validate_pow(theirs.header.target()), Ok(block.hash()));
        assert_eq!(block.size(), theirs.total_size() as u64);
        assert_eq!(block.weight(), theirs.weight().to_wu());

        let outline = Outline::decode(&block.outline().encode()).unwrap();
        assert_eq!(
            Block::decode_and_sign(&block.encode(), &rig.key).unwrap().outline(),
            block.outline()
        );
        for (page, txs) in (0..).zip(block.txs().chunks(PAGE_TXS as usize)) {
            assert!(outline.is_page(page, txs) && !outline.is_page(page + 1, txs));
            assert!(!outline.is_page(page, &txs[1..]));
        }
    }
}

#[test]
fn no_bit_of_an_outline_can_be_changed() {
    let mut rig = Rig::new();
    for tx_count in [1, 3, 6, 600] {
        let block = block_of(&mut rig, tx_count);
        let bytes = block.outline().encode();
        for bit in 0..8 * bytes.len() {
            let mut changed = bytes.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            let Ok(outline) = Outline::decode(&changed) else { continue };
            let is_signed = outline.header().verify(rig.chain.params()).is_ok();
            assert!(!is_signed, "bit {bit} of {tx_count} transactions");
        }
        assert!((0..bytes.len()).all(|len| Outline::decode(&bytes[..len]).is_err()));
    }
}

#[test]
fn a_mutated_body_is_refused_and_the_real_one_still_connects() {
    let mut rig = Rig::new();
    let block = block_of(&mut rig, 3);
    let refusal = |change: &dyn Fn(&mut Vec<Tx>)| {
        let mut txs = block.txs().to_vec();
        change(&mut txs);
        assert!(!block.outline().is_page(0, &txs));
        Block::new(block.header().clone(), txs).unwrap_err()
    };
    assert_eq!(refusal(&|txs| txs.swap(1, 2)), BlockError::MerkleRoot);
    assert_eq!(refusal(&|txs| txs.push(txs[2].clone())), BlockError::DuplicateTransaction);
    let twin = spend(2).bad_signature().build();
    assert_eq!(refusal(&|txs| txs[2] = twin.clone()), BlockError::WitnessCommitment);
    assert_eq!(rig.offer(&block), Ok(()));
}

#[test]
fn a_body_damaged_after_its_check_is_not_held_against_the_block() {
    let mut rig = Rig::new();
    let block = block_of(&mut rig, 3);
    let mut txs = block.txs().to_vec();
    txs[2] = spend(2).bad_signature().build();
    assert_eq!(rig.offer(&Arc::new(Block::from_pages(block.outline().clone(), txs))), Ok(()));
    let id = rig.chain.tree().find(&block.hash()).unwrap();
    assert!(rig.chain.is_stuck() && !rig.chain.tree()[id].is_invalid());
}

#[test]
fn witnesses_need_a_commitment_and_a_block_without_them_does_not() {
    let mut rig = Rig::new();
    let uncommitted = |theirs: &mut bitcoin::Block| {
        theirs.txdata[0].output.pop();
        theirs.txdata[0].input[0].witness.clear();
    };
    let with_witness = rework(&block_of(&mut rig, 2), uncommitted);
    let refusal = Block::decode_and_sign(&with_witness, &rig.key).unwrap_err();
    assert_eq!(refusal, BlockError::WitnessCommitment);

    let plain = rework(&block_of(&mut rig, 1), uncommitted);
    assert_eq!(rig.offer(&Arc::new(Block::decode_and_sign(&plain, &rig.key).unwrap())), Ok(()));

    let no_nonce = rework(&block_of(&mut rig, 2), |block| block.txdata[0].input[0].witness.clear());
    assert_eq!(rig.offer(&Arc::new(Block::decode_and_sign(&no_nonce, &rig.key).unwrap())), Ok(()));
}

#[test]
fn a_header_whose_two_trees_disagree_is_invalid() {
    let mut rig = Rig::new();
    let honest = block_of(&mut rig, 2);
    let other = spend(9).build();
    let bytes = rework(&honest, |theirs| theirs.txdata[1] = other.to_bitcoin());
    let header = rig.key.sign(deserialize(&bytes[..80]).unwrap());

    // After the header and the count comes the coinbase's branch: here, the other txid.
    let mut outline = honest.outline().encode();
    let header = header.encode();
    outline[..header.len()].copy_from_slice(&header);
    outline[header.len() + 4..][..32].copy_from_slice(other.txid().as_ref());
    let outline = Arc::new(Outline::decode(&outline).unwrap());
    assert!(outline.is_page(0, honest.txs()));
    let block = Arc::new(Block::from_pages(outline, honest.txs().to_vec()));
    assert_eq!(rig.offer(&block), Err(BlockError::MerkleRoot));
}

#[test]
fn an_empty_block_s_outline_proves_its_only_page() {
    let mut rig = Rig::new();
    let honest = block_of(&mut rig, 1);
    for (leaf, verdict) in [([0; 32], None), ([7; 32], Some(BlockError::WitnessCommitment))] {
        let bytes = rework(&honest, |theirs| {
            let coinbase = &mut theirs.txdata[0];
            let root = bitcoin::hashes::Hash::from_byte_array(leaf);
            let commitment =
                bitcoin::Block::compute_witness_commitment(&root, &coinbase.input[0].witness[0]);
            let script = &mut coinbase.output.last_mut().unwrap().script_pubkey;
            *script = [&script.as_bytes()[..6], commitment.as_ref()].concat().into();
        });
        let header = rig.key.sign(deserialize(&bytes[..80]).unwrap()).encode();
        // The header, the count, the last leaf, the page and the coinbase.
        let outline = [&header[..], &1_u32.to_le_bytes(), &leaf, &leaf, &bytes[81..]].concat();
        assert_eq!(Outline::decode(&outline).err(), verdict);
    }
}
