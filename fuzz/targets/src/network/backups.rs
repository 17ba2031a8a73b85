//! The records of a backup, taken from one node, damaged, and given to another.

use ferro_chain::hashing::sha256;
use ferro_node::{Ancestor, Call, Import, Listing, Query};

use super::{HOSTS, World, play};
use crate::choices::Choices;

const CHECKSUM_BYTES: usize = 8;

pub(crate) fn run(input: &[u8]) {
    play(input, |world, choices| match choices.below(3) {
        0 => world.restore_a_record(choices),
        _ => world.act(choices),
    });
}

/// With the right checksum, damage gets as far as the reader of records.
pub(super) fn sealed(bytes: &[u8]) -> Vec<u8> {
    [bytes, &sha256(&[bytes])[..CHECKSUM_BYTES]].concat()
}

impl World {
    pub(super) fn restore_a_record(&mut self, choices: &mut Choices) {
        let Some(export) = self.export(choices) else { return };
        assert!(import(&export).is_some(), "an export cannot be imported");
        let bytes = choices.damaged(&export[..export.len() - CHECKSUM_BYTES]);
        // The records of earlier releases have no checksum.
        if let Some(call) = import(&sealed(&bytes)).or_else(|| import(&bytes)) {
            self.send_call(choices.below(HOSTS), call, Vec::new());
        }
    }

    fn export(&self, choices: &mut Choices) -> Option<Vec<u8>> {
        let Some(host) = self.hosts.get(choices.below(HOSTS + 1)) else {
            return choices.pick(&self.wallet.txs).map(|tx| Ancestor(tx.clone()).encode());
        };
        let mut listing = Listing::new(Query { with_superseded: true, ..Query::default() }, 64);
        while !host.node.list_saved(&mut listing).ok()? {}
        Some(choices.pick(&listing.into_page())?.export().ok()??.bytes)
    }
}

fn import(bytes: &[u8]) -> Option<Call> {
    match Ancestor::decode(bytes) {
        Some(ancestor) => ancestor.ok().map(Call::ImportAncestor),
        None => Import::decode(bytes).ok().map(|record| Call::Import(Box::new(record))),
    }
}
