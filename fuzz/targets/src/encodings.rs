//! The decoders: messages, transactions and blocks.

use std::sync::LazyLock;

use bitcoin::Transaction;
use bitcoin::consensus::{deserialize, serialize};
use ferro_chain::{
    Block, BlockDraft, BuilderKey, ChainParams, ChainView, MemoryView, Outline, Script, Tx, rules,
};
use ferro_pool::{Limits, Options, Pool};
use ferro_wire::Message;
use ferro_wire::peers::PeerMessage;

use crate::choices::Choices;
use crate::wallet::Wallet;

static KEY: LazyLock<BuilderKey> = LazyLock::new(|| {
    let builders = [BuilderKey::public_key(&[1; 32])].into();
    BuilderKey::new(&[1; 32], &ChainParams { builders, ..ChainParams::default() }).unwrap()
});

/// A message has one plain encoding, and its compact one says the same.
pub(crate) fn message(bytes: &[u8]) {
    let Ok(message) = Message::decode(bytes) else { return };
    let mut encoded = Vec::new();
    message.encode(&mut encoded);
    let was_plain = bytes[0] < 0x80;
    // A greeting's further bytes are for later releases.
    let is_greeting = matches!(message, Message::Peer(PeerMessage::Hello(_)));
    let read = if is_greeting { &bytes[..encoded.len().min(bytes.len())] } else { bytes };
    assert!(!was_plain || encoded == read, "{message:?}");
    assert_eq!(message.encoded_len(), encoded.len());
    let mut compact = Vec::new();
    message.encode_compact(&mut compact);
    for form in [encoded, compact] {
        assert_eq!(Message::decode(&form).as_ref(), Ok(&message));
    }
}

/// We read what the `bitcoin` crate reads, but for a transaction without inputs. Then a pool
/// judges it.
pub(crate) fn transaction(bytes: &[u8]) {
    let theirs = deserialize::<Transaction>(bytes).ok().filter(|tx| !tx.input.is_empty());
    let ours = Tx::decode(bytes).ok();
    assert_eq!(ours.as_ref().map(Tx::to_bitcoin), theirs);
    let Some((ours, theirs)) = ours.zip(theirs) else { return };
    assert_eq!(ours.bytes(), serialize(&theirs));
    assert_eq!((ours.txid(), ours.wtxid()), (theirs.compute_txid(), theirs.compute_wtxid()));
    assert_eq!(u64::from(ours.weight()), theirs.weight().to_wu());
    assert_eq!(ours.is_coinbase(), theirs.is_coinbase());
    assert!(ours.outputs().eq((0..).map_while(|vout| ours.output(vout))));
    assert!(ours.outpoints().eq((0..).map_while(|index| ours.outpoint(index))));

    let (chain, is_sound) = (MemoryView::new(), rules::check_tx(&ours).is_ok());
    let verifier = std::sync::Arc::new(ferro_chain::StandInVerifier::new(0));
    let mut pool = Pool::new(Limits::default(), verifier, 0);
    let (package, options) = ([ours], Options { quote: true, ..Options::default() });
    let unchecked = Options { skip_signatures: true, ..options };
    assert!(pool.test(&package, &chain, unchecked).is_err() || is_sound);
    assert!(pool.submit(&package, &chain, options).is_err() || is_sound);
    pool.assert_invariants(&chain);
}

/// A real block, damaged. What still decodes must be what its header commits to.
pub(crate) fn block(input: &[u8]) {
    let (mut choices, mut wallet) = (Choices(input), Wallet::default());
    let Some(block) = drawn_block(&mut wallet, &mut choices) else { return };
    let mut damaged = |mut bytes: Vec<u8>| {
        for _ in 0..choices.below(4) {
            let at = choices.below(bytes.len());
            choices.damage(&mut bytes, at);
        }
        bytes
    };

    if let Ok(outline) = Outline::decode(&damaged(block.outline().encode())) {
        let original = block.outline();
        assert_eq!(outline.tx_count(), original.tx_count());
        assert_eq!(outline.coinbase(), original.coinbase());
    }
    for bytes in [&damaged(block.encode()), input] {
        let Ok(ours) = Block::decode_and_sign(bytes, &KEY) else { continue };
        let theirs: bitcoin::Block = deserialize(&ours.encode()).expect("Bitcoin's encoding");
        assert!(theirs.check_merkle_root() && theirs.check_witness_commitment());
        assert_eq!((ours.hash(), ours.weight()), (theirs.block_hash(), theirs.weight().to_wu()));
        assert_eq!(Outline::decode(&ours.outline().encode()).as_ref(), Ok(&**ours.outline()));
    }
}

/// A signed block of the wallet's transactions, which need not be valid.
pub(crate) fn drawn_block(wallet: &mut Wallet, choices: &mut Choices) -> Option<Block> {
    let txs = choices.list(8, |choices| wallet.package(choices)).concat();
    let (parent, payout) = (MemoryView::new().tip(), Script::faucet());
    let draft = BlockDraft { parent, unix_ms: 0, txs, fee_sat: 0, payout, extra_nonce: 0 };
    draft.assemble(&KEY).ok()
}
