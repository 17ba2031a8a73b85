//! A block template, in the form of BIP 22.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};

use bitcoin::block::Version;
use bitcoin::hashes::Hash;
use ferro_chain::hashing::KeyedHasher;
use ferro_chain::{
    OutPoint, PositionTable, Tip, Tx, coinbase_value_sat, prefetch, witness_commitment_script,
};
use serde::Serialize;

use super::block::Work;
use super::{Hex, Id};
use crate::rpc::error::{Code, RpcError};
use crate::rpc::plan::{Insert, Piece};

/// The transactions of one piece of the list.
const PIECE_TXS: usize = 1_024;

/// All of a template but its transactions.
#[derive(Serialize)]
struct Head {
    capabilities: [&'static str; 0],
    version: i32,
    rules: [&'static str; 2],
    vbavailable: BTreeMap<&'static str, u8>,
    vbrequired: u32,
    previousblockhash: Id,
    coinbaseaux: BTreeMap<&'static str, &'static str>,
    coinbasevalue: u64,
    longpollid: Id,
    #[serde(flatten)]
    work: Work,
    mintime: u64,
    mutable: [&'static str; 3],
    noncerange: &'static str,
    sigoplimit: u32,
    sizelimit: u64,
    weightlimit: u64,
    curtime: u64,
    height: u32,
    default_witness_commitment: Hex<Vec<u8>>,
}

/// Where entries are written, or only measured. They are too many for `serde`, which would look at
/// every hex digit for something to escape.
trait Text {
    fn text(&mut self, text: &str);
    fn hex(&mut self, bytes: &[u8]);
    fn number(&mut self, number: u64);
}

/// Runs `first` on a new thread. If the system refuses one, it runs after `second`.
fn side_by_side<A: Send, B>(
    thread: std::thread::Builder,
    first: impl Fn() -> A + Sync,
    second: impl FnOnce() -> B,
) -> (A, B) {
    std::thread::scope(|scope| {
        let (started, second) = (thread.spawn_scoped(scope, &first), second());
        (started.map_or_else(|_| first(), |it| it.join().expect("hashing cannot fail")), second)
    })
}

/// Writes a template to `out`, but for its transactions, which are returned.
pub fn write(
    chosen: ferro_pool::Template,
    tip: Tip,
    block_vbytes: u64,
    unix_s: u64,
    out: &mut Vec<u8>,
) -> Result<Insert, RpcError> {
    let (head, (parents, piece_bytes)) = side_by_side(
        std::thread::Builder::new(),
        || head(&chosen, tip, block_vbytes, unix_s),
        || survey(&chosen),
    );
    serde_json::to_writer(&mut *out, &head?).expect("it is plain data");
    // The list takes the place of the closing brace.
    out.pop();
    out.text(r#","transactions":["#);
    let at = out.len();
    out.text("]}");

    let (mut txs, mut fees_sat) = (chosen.txs.into_iter(), chosen.fees_sat.into_iter());
    let mut parents = parents.into_iter();
    let piece = |(number, &bytes): (usize, &usize)| -> Piece {
        let txs: Vec<Tx> = txs.by_ref().take(PIECE_TXS).collect();
        let rest: Vec<_> = fees_sat.by_ref().zip(parents.by_ref()).take(PIECE_TXS).collect();
        Box::new(move || {
            let (mut text, positions) = (Vec::with_capacity(bytes), number * PIECE_TXS..);
            for ((tx, (fee_sat, parents)), at) in
                prefetch::with_bytes(&txs).zip(rest).zip(positions)
            {
                write_entry(at, tx, fee_sat, &parents, &mut text);
            }
            text
        })
    };
    let pieces = piece_bytes.iter().enumerate().map(piece).collect();
    Ok(Insert { at, bytes: piece_bytes.iter().sum(), pieces })
}

/// The positions of each transaction's parents, and the length of each piece.
fn survey(chosen: &ferro_pool::Template) -> (Vec<Vec<u32>>, Vec<usize>) {
    let (txs, hasher) = (&chosen.txs, KeyedHasher::new(RandomState::new().hash_one(())));
    let mut positions = PositionTable::with_capacity(txs.len());
    let mut piece_bytes = vec![0; txs.len().div_ceil(PIECE_TXS)];
    let parents_of = |(at, tx): (usize, &Tx)| {
        let position = |spent: OutPoint| {
            positions.find(hasher.hash(&spent.txid), |at| txs[at as usize].txid() == spent.txid)
        };
        let mut parents: Vec<u32> = tx.outpoints().filter_map(position).collect();
        parents.sort_unstable();
        parents.dedup();
        positions.insert(hasher.hash(&tx.txid()), at as u32, |_| false);
        write_entry(at, tx, chosen.fees_sat[at], &parents, &mut piece_bytes[at / PIECE_TXS]);
        parents
    };
    let parents = prefetch::without_witnesses(txs).enumerate().map(parents_of).collect();
    (parents, piece_bytes)
}

fn write_entry(position: usize, tx: &Tx, fee_sat: u64, parents: &[u32], out: &mut impl Text) {
    let reversed = |mut id: [u8; 32]| {
        id.reverse();
        id
    };
    out.text(if position == 0 { r#"{"data":""# } else { r#",{"data":""# });
    out.hex(tx.bytes());
    out.text(r#"","txid":""#);
    out.hex(&reversed(tx.txid().to_byte_array()));
    out.text(r#"","hash":""#);
    out.hex(&reversed(tx.wtxid().to_byte_array()));
    out.text(r#"","depends":["#);
    for (at, parent) in parents.iter().enumerate() {
        out.text(if at == 0 { "" } else { "," });
        out.number(u64::from(*parent) + 1);
    }
    out.text(r#"],"fee":"#);
    out.number(fee_sat);
    // This chain does not count signature operations.
    out.text(r#","sigops":0,"weight":"#);
    out.number(tx.weight().into());
    out.text("}");
}

impl Text for Vec<u8> {
    fn text(&mut self, text: &str) {
        self.extend_from_slice(text.as_bytes());
    }

    fn hex(&mut self, bytes: &[u8]) {
        let start = self.len();
        self.resize(start + 2 * bytes.len(), 0);
        faster_hex::hex_encode(bytes, &mut self[start..]).expect("two digits to a byte");
    }

    fn number(&mut self, number: u64) {
        serde_json::to_writer(self, &number).expect("it is plain data");
    }
}

/// A count of bytes.
impl Text for usize {
    fn text(&mut self, text: &str) {
        *self += text.len();
    }

    fn hex(&mut self, bytes: &[u8]) {
        *self += 2 * bytes.len();
    }

    fn number(&mut self, number: u64) {
        *self += number.checked_ilog10().unwrap_or(0) as usize + 1;
    }
}

fn head(
    chosen: &ferro_pool::Template,
    tip: Tip,
    block_vbytes: u64,
    unix_s: u64,
) -> Result<Head, RpcError> {
    let commitment = witness_commitment_script(&chosen.txs);
    let commitment = commitment.map_err(|error| Code::Internal.because(error.to_string()))?;
    let mintime = u64::from(tip.median_time) + 1;
    Ok(Head {
        capabilities: [],
        version: Version::NO_SOFT_FORK_SIGNALLING.to_consensus(),
        rules: ["csv", "!segwit"],
        vbavailable: BTreeMap::new(),
        vbrequired: 0,
        previousblockhash: tip.hash.into(),
        coinbaseaux: BTreeMap::new(),
        coinbasevalue: coinbase_value_sat(tip.height + 1, chosen.fee_sat),
        longpollid: tip.hash.into(),
        work: Work::regtest(),
        mintime,
        mutable: ["time", "transactions", "prevblock"],
        noncerange: "00000000ffffffff",
        sigoplimit: 80_000,
        sizelimit: 4 * block_vbytes,
        weightlimit: 4 * block_vbytes,
        curtime: unix_s.max(mintime),
        height: tip.height + 1,
        default_witness_commitment: Hex(commitment),
    })
}

#[cfg(test)]
mod tests {
    use bitcoin::hex::DisplayHex;
    use ferro_chain::wallet::{TxBuilder, Utxo};
    use ferro_chain::{ChainView, MemoryView};
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn the_pieces_make_up_the_list_and_are_as_long_as_was_promised() {
        for count in [0, 1, PIECE_TXS, 2 * PIECE_TXS + 1] {
            let parent_of = |at: usize| at.checked_sub(1_000);
            let mut chosen = ferro_pool::Template::default();
            for at in 0..count {
                let parent = parent_of(at).map(|parent| Utxo::of(&chosen.txs[parent], 0));
                let fee_sat = (at * at) as u64;
                let coin = parent.unwrap_or(Utxo::genesis(at as u32));
                chosen.txs.push(TxBuilder::new([coin]).fee_sat(fee_sat).build());
                chosen.fees_sat.push(fee_sat);
            }
            let entry = |(at, tx): (usize, &Tx)| {
                json!({
                    "data": tx.bytes().to_lower_hex_string(), "txid": tx.txid(), "hash": tx.wtxid(),
                    "depends": Vec::from_iter(parent_of(at).map(|parent| parent + 1)),
                    "fee": at * at, "sigops": 0, "weight": tx.weight(),
                })
            };
            let expected: Value = chosen.txs.iter().enumerate().map(entry).collect();

            let mut out = Vec::new();
            let insert = write(chosen, MemoryView::new().tip(), 1 << 20, 0, &mut out).unwrap();
            let text: Vec<u8> = insert.pieces.into_iter().flat_map(|piece| piece()).collect();
            assert_eq!(text.len(), insert.bytes);
            out.splice(insert.at..insert.at, text);
            assert_eq!(serde_json::from_slice::<Value>(&out).unwrap()["transactions"], expected);
        }
    }

    #[test]
    fn a_template_is_written_although_no_thread_can_be_had() {
        let impossible = std::thread::Builder::new().stack_size(1 << 60);
        assert_eq!(super::side_by_side(impossible, || 1, || 2), (1, 2));
    }
}
