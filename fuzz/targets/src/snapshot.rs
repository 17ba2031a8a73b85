//! A snapshot whose newest layer is damaged, although its hashes are right.

use std::sync::Arc;

use ferro_chain::hashing::sha256;
use ferro_chain::{ChainStore, CoinSource, MemoryStore};
use ferro_sync::snapshots::{SnapshotCoins, extend};
use ferro_wire::snapshot::Snapshot;

use crate::choices::Choices;
use crate::encodings::drawn_block;
use crate::wallet::Wallet;

/// Its coins are read or refused, and each group has as many outputs as it says.
pub(crate) fn run(input: &[u8]) {
    let (mut choices, mut wallet) = (Choices(input), Wallet::default());
    let (store, mut snapshot) =
        (MemoryStore::default().pieces().expect("it keeps them"), Snapshot::default());
    for _ in 0..=choices.below(6) {
        let Some(block) = drawn_block(&mut wallet, &mut choices) else { continue };
        snapshot = extend(&*store, snapshot, &block).expect("no piece is damaged yet");
    }
    let Some(layer) = snapshot.layers.last_mut() else { return };
    let get = |id| store.get(id).unwrap().expect("it was just written");
    let put = |bytes: &[u8]| {
        let id = sha256(&[bytes]);
        store.put(&id, bytes).map(|()| id).unwrap()
    };
    let list = get(&layer.lists[0]);
    let mut piece = get(list.first_chunk().expect("a block has a coinbase"));
    for _ in 0..choices.below(4) {
        let at = choices.below(piece.len());
        choices.damage(&mut piece, at);
    }
    layer.lists = vec![put(&put(&piece))];
    _ = SnapshotCoins { store, snapshot, read_bytes: Arc::default() }.visit(
        choices.byte() / 2..=u8::MAX,
        &mut |group| {
            assert_eq!(group.outputs.len(), group.place.map_or(0, |_| group.vouts().count()));
            Ok(())
        },
    );
}
