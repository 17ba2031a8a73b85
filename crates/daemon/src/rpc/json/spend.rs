//! The spend of a watched outpoint, in `listspends` and in events.

use ferro_node::SpendState;
use serde::Serialize;
use serde_with::skip_serializing_none;

use super::{Hex, Id};

#[skip_serializing_none]
#[derive(Serialize)]
pub(in crate::rpc) struct Spend {
    txid: Id,
    vout: u32,
    #[serialize_always]
    spendingtxid: Option<Id>,
    spendingtx: Option<Hex<Vec<u8>>>,
    blockhash: Option<Id>,
    height: Option<u32>,
    unknown: Option<&'static str>,
}

impl Spend {
    pub fn new(
        ferro_node::Spend { outpoint, spender, state }: &ferro_node::Spend,
        with_hex: bool,
    ) -> Self {
        let (blockhash, height, unknown) = match *state {
            SpendState::Pooled => (None, None, None),
            SpendState::Confirmed(block) => (Some(block.hash.into()), Some(block.height), None),
            SpendState::Undone(block) => (spender.as_ref().map(|_| block.hash.into()), None, None),
            SpendState::Searching => (None, None, Some("searching")),
            SpendState::Pruned => (None, None, Some("pruned")),
            SpendState::Forgotten => (None, None, Some("forgotten")),
        };
        let tx = spender.as_ref().and_then(|spender| spender.tx.as_ref()).filter(|_| with_hex);
        Self {
            txid: outpoint.txid.into(),
            vout: outpoint.vout,
            spendingtxid: spender.as_ref().map(|spender| spender.txid.into()),
            spendingtx: tx.map(|tx| Hex(tx.bytes().to_vec())),
            blockhash,
            height,
            unknown,
        }
    }
}
