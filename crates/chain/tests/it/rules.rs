//! Each rule of a block, broken once.

use std::sync::Arc;

use ferro_chain::rules::{MAX_MONEY_SAT, output_total_sat};
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{
    Block, BlockDraft, BlockError, BlockHash, BuilderKey, ChainParams, ChainView, Checked,
    CheckedTxs, Script, Tx,
};

use crate::rig::{Rig, child_of, spend};

/// The reason for refusing a block of `txs`, which must leave the tip where it was.
fn refusal(rig: &mut Rig, txs: Vec<Tx>) -> &'static str {
    let tip = rig.tip();
    let reason = rig.mine(txs).unwrap_err().reason();
    assert_eq!(rig.tip(), tip);
    reason
}

fn offer_draft(rig: &mut Rig, change: impl FnOnce(&mut BlockDraft)) -> Result<(), BlockError> {
    let mut draft = rig.draft(rig.tip(), Vec::new());
    change(&mut draft);
    rig.offer(&Arc::new(draft.assemble(&rig.key)?))
}

#[test]
fn inputs_must_exist_once_and_come_first() {
    let mut rig = Rig::new();
    let parent = spend(0).build();
    let child = child_of(&parent).build();
    let missing = "bad-txns-inputs-missingorspent";
    assert_eq!(refusal(&mut rig, vec![child.clone()]), missing);
    assert_eq!(refusal(&mut rig, vec![child.clone(), parent.clone()]), missing);
    assert_eq!(refusal(&mut rig, vec![parent.clone(), spend(0).fee_sat(5).build()]), missing);
    assert_eq!(refusal(&mut rig, vec![parent.clone(), child.clone(), parent.clone()]), missing);
    let twice = TxBuilder::new([Utxo::genesis(1), Utxo::genesis(1)]).build();
    assert_eq!(refusal(&mut rig, vec![twice]), "bad-txns-inputs-duplicate");
    rig.mine(vec![parent.clone(), child]).unwrap();
    assert_eq!(refusal(&mut rig, vec![parent]), missing);
}

#[test]
fn transactions_must_be_valid_and_fit() {
    let mut rig = Rig::new();
    let forged = spend(0).bad_signature().build();
    assert_eq!(refusal(&mut rig, vec![forged]), "block-script-verify-flag-failed");
    assert_eq!(refusal(&mut rig, vec![spend(0).version(4).build()]), "version");
    let inflated = TxBuilder::new([Utxo { value_sat: 1 << 40, ..Utxo::genesis(0) }]).build();
    assert_eq!(refusal(&mut rig, vec![inflated]), "bad-txns-in-belowout");
    let large = (0..3).map(|coin| spend(coin).pad(70_000).build()).collect();
    assert_eq!(refusal(&mut rig, large), "bad-blk-weight");
    let long = spend(0).witness_pad(400_000).build();
    let outcome = offer_draft(&mut rig, |draft| draft.txs = vec![long.clone()]);
    assert_eq!(outcome, Err(BlockError::OversizedTransaction(long.txid())));
    let coinbase = rig.mine_empty(1)[0].txs()[0].clone();
    assert_eq!(refusal(&mut rig, vec![coinbase]), "bad-cb-multiple");
}

/// Whether a block connects, if a pool on `pool_tip` says the same of each transaction.
fn connects(rig: &mut Rig, txs: Vec<Tx>, known: Checked, pool_tip: BlockHash) -> bool {
    let (block, pool_tip) = (rig.build(rig.tip(), txs), Some(pool_tip));
    let txs = vec![known; block.txs().len()].into();
    rig.chain.add_block(block.clone(), CheckedTxs { pool_tip, txs }).unwrap();
    rig.settle();
    rig.chain.tip().hash == block.hash()
}

#[test]
fn the_word_of_a_pool_on_another_tip_is_taken_for_witnesses_alone() {
    for known in [Checked::Witnesses, Checked::Pooled { fee_sat: 0, is_alone: true, slot: 0 }] {
        let mut rig = Rig::new();
        let old_tip = rig.chain.tip().hash;
        rig.mine(vec![spend(0).build()]).unwrap();
        for tx in [spend(0).outputs(2).build(), spend(1).lock_time(9).build()] {
            assert!(!connects(&mut rig, vec![tx], known, old_tip));
        }
        assert!(connects(&mut rig, vec![spend(1).bad_signature().build()], known, old_tip));
    }
}

#[test]
fn a_block_of_pooled_transactions_needs_their_parents_first_and_no_double_spend() {
    let mut rig = Rig::new();
    let (tip, parent) = (rig.chain.tip().hash, spend(0).build());
    let pooled = |is_alone| Checked::Pooled { fee_sat: 0, is_alone, slot: 0 };
    let child = TxBuilder::new([Utxo::of(&parent, 0)]).build();
    for txs in [vec![child.clone()], vec![child.clone(), parent.clone()]] {
        assert!(!connects(&mut rig, txs, pooled(false), tip));
    }
    // A listing can hold both sides of a replacement.
    for other in [parent.clone(), spend(0).outputs(2).build()] {
        assert!(!connects(&mut rig, vec![parent.clone(), other], pooled(true), tip));
    }
    assert!(connects(&mut rig, vec![parent, child], pooled(false), tip));
}

#[test]
fn locks_and_maturity_are_exact() {
    let mut rig = Rig::new();
    let parent = spend(0).build();
    let coinbase = rig.mine(vec![parent.clone()]).unwrap().txs()[0].clone();
    assert_eq!(refusal(&mut rig, vec![spend(1).lock_time(2).build()]), "bad-txns-nonfinal");
    assert_eq!(refusal(&mut rig, vec![child_of(&parent).sequence(2).build()]), "bad-txns-nonfinal");
    rig.mine(vec![spend(1).lock_time(1).build(), child_of(&parent).sequence(1).build()]).unwrap();
    rig.mine_empty(97);
    let spender = child_of(&coinbase).build();
    assert_eq!(refusal(&mut rig, vec![spender.clone()]), "bad-txns-premature-spend-of-coinbase");
    rig.mine_empty(1);
    rig.mine(vec![spender]).unwrap();
}

#[test]
fn the_coinbase_names_its_height_and_claims_no_more_than_it_may() {
    let mut rig = Rig::new();
    let claim = |fee_sat| {
        move |draft: &mut BlockDraft| (draft.txs, draft.fee_sat) = (vec![spend(0).build()], fee_sat)
    };
    assert_eq!(offer_draft(&mut rig, claim(1_001)), Err(BlockError::CoinbaseAmount));
    assert_eq!(offer_draft(&mut rig, claim(1_000)), Ok(()));
    let outcome = offer_draft(&mut rig, |draft| draft.parent.height += 1);
    assert_eq!(outcome, Err(BlockError::CoinbaseHeight));
}

#[test]
fn only_builders_sign_and_time_only_has_to_pass_the_median() {
    let mut rig = Rig::new();
    let builders = [BuilderKey::public_key(&[9; 32])].into();
    let stranger = BuilderKey::new(&[9; 32], &ChainParams { builders, ..ChainParams::default() });
    let forged = rig.draft(rig.tip(), Vec::new()).assemble(&stranger.unwrap()).unwrap();
    assert_eq!(rig.offer(&Arc::new(forged)), Err(BlockError::Forged));

    // A rush of blocks within one second, then a clock that is a year behind, then ten ahead.
    rig.mine_empty(50);
    for unix_s in [rig.unix_s - 31_000_000, rig.unix_s + 310_000_000, rig.unix_s] {
        rig.unix_s = unix_s;
        rig.mine_empty(3);
    }
    let outcome =
        offer_draft(&mut rig, |draft| (draft.unix_ms, draft.parent.median_time) = (5_000, 5));
    assert_eq!(outcome, Err(BlockError::TimeTooOld));
    assert_eq!(
        rig.chain.reader(rig.chain.active_at(0).unwrap()).unwrap().block().unwrap().hash(),
        Block::genesis().hash()
    );
}

#[test]
fn a_block_is_valid_whatever_its_fees_add_up_to() {
    let rig = Rig::new();
    let (parent, payout) = (rig.chain.tip(), Script::faucet());
    let fee_sat = 2 * MAX_MONEY_SAT;
    let draft = BlockDraft { parent, unix_ms: 0, txs: Vec::new(), fee_sat, payout, extra_nonce: 0 };
    let block = draft.assemble(&rig.key).unwrap();
    assert_eq!(output_total_sat(block.outline().coinbase()), Ok(MAX_MONEY_SAT));
}
