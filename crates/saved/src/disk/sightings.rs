//! The coins that were in the chain when a record was saved.
//!
//! A snapshot leaves out an old transaction once its outputs are spent. Its coin then looks like one that has yet to
//! confirm, and only this note tells that a block which the node has skipped must have spent it.

use std::collections::BTreeSet;

use ferro_chain::{ChainView, OutPoint};
use ferro_wire::{Reader, WireError, Writer};

/// A record can have 160,000 coins, and each takes twelve bytes here.
const MAX_COINS: usize = 64;

/// What it says of a coin holds on any branch, and at any node, that has the block which made the coin.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Sightings {
    /// The tip at which they were unspent.
    pub tip_height: u32,
    coins: Box<[Sighting]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Sighting {
    /// That of the block which made the coin.
    height: u32,
    /// Eight bytes of that block's hash, mixed with the coin's [`tag`].
    mix: u64,
}

impl Sightings {
    /// Those of `coins` that are unspent in the chain, if any are.
    pub fn of(coins: impl Iterator<Item = OutPoint>, chain: &dyn ChainView) -> Option<Box<Self>> {
        let sight = |coin: OutPoint| {
            let height = chain.coin(&coin)?.height;
            Some(Sighting { height, mix: block_tag(height, chain)? ^ tag(&coin) })
        };
        let mut asked = BTreeSet::new();
        let coins = coins.filter(|coin| asked.insert(*coin)).take(MAX_COINS);
        let coins = Box::from_iter(coins.filter_map(sight));
        (!coins.is_empty()).then(|| Box::new(Self { tip_height: chain.tip().height, coins }))
    }

    /// Tells whether it shows that this chain has had a coin.
    pub fn in_chain(&self, chain: &dyn ChainView) -> impl Fn(&OutPoint) -> bool + use<> {
        let unmix = |seen: &Sighting| Some(block_tag(seen.height, chain)? ^ seen.mix);
        let tags = BTreeSet::from_iter(self.coins.iter().filter_map(unmix));
        move |coin| tags.contains(&tag(coin))
    }

    pub fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        bytes
            .u32(self.tip_height)
            .list(&self.coins, |bytes, seen| bytes.u32(seen.height).u64(seen.mix))
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Box<Self>, WireError> {
        let seen =
            |reader: &mut Reader<'_>| Ok(Sighting { height: reader.u32()?, mix: reader.u64()? });
        Ok(Box::new(Self {
            tip_height: reader.u32()?,
            coins: reader.list(MAX_COINS, seen)?.into(),
        }))
    }
}

fn tag(coin: &OutPoint) -> u64 {
    first_word(coin.txid.as_ref()) ^ u64::from(coin.vout)
}

fn block_tag(height: u32, chain: &dyn ChainView) -> Option<u64> {
    chain.hash_at(height).map(|hash| first_word(hash.as_ref()))
}

fn first_word(hash: &[u8]) -> u64 {
    u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"))
}
