//! A block template, in the form of BIP 22.

use std::collections::BTreeMap;

use bitcoin::block::Version;
use bitcoin::hashes::Hash;
use ferro_chain::{Tip, Tx, subsidy_sat, witness_commitment_script};
use serde::Serialize;

use super::block::Work;
use super::entry::parents_within;
use super::{Hex, Id};
use crate::rpc::error::{Code, RpcError};
use crate::rpc::reply::Insert;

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

/// One entry of `transactions`.
struct Chosen {
    tx: Tx,
    fee_sat: u64,
    /// Positions in the list, counted from 0.
    parents: Vec<usize>,
}

/// Where entries are written, or only measured. They are too many for `serde`, which would look at
/// every hex digit for something to escape.
trait Text {
    fn text(&mut self, text: &str);
    fn hex(&mut self, bytes: &[u8]);
    fn number(&mut self, number: u64);
}

/// Writes a template to `out`, but for its transactions, which are returned.
pub fn write(
    chosen: ferro_pool::Template,
    tip: Tip,
    block_vbytes: u64,
    unix_s: u64,
    out: &mut Vec<u8>,
) -> Result<Insert, RpcError> {
    let head = head(&chosen, tip, block_vbytes, unix_s)?;
    serde_json::to_writer(&mut *out, &head).expect("it is plain data");
    // The list takes the place of the closing brace.
    out.pop();
    out.text(r#","transactions":["#);
    let mut insert = Insert { at: out.len(), bytes: 0, pieces: Vec::new() };
    out.text("]}");

    let parents = parents_within(chosen.txs.iter());
    let entries = chosen.txs.into_iter().zip(chosen.fees_sat).zip(parents);
    let mut entries = entries.map(|((tx, fee_sat), parents)| Chosen { tx, fee_sat, parents });
    while entries.len() > 0 {
        let piece: Vec<Chosen> = entries.by_ref().take(PIECE_TXS).collect();
        let (is_first, mut bytes) = (insert.pieces.is_empty(), 0);
        write_entries(&piece, is_first, &mut bytes);
        insert.bytes += bytes;
        insert.pieces.push(Box::new(move || {
            let mut text = Vec::with_capacity(bytes);
            write_entries(&piece, is_first, &mut text);
            text
        }));
    }
    Ok(insert)
}

fn write_entries(entries: &[Chosen], is_first: bool, out: &mut impl Text) {
    let reversed = |mut id: [u8; 32]| {
        id.reverse();
        id
    };
    for (at, Chosen { tx, fee_sat, parents }) in entries.iter().enumerate() {
        out.text(if is_first && at == 0 { r#"{"data":""# } else { r#",{"data":""# });
        out.hex(tx.bytes());
        out.text(r#"","txid":""#);
        out.hex(&reversed(tx.txid().to_byte_array()));
        out.text(r#"","hash":""#);
        out.hex(&reversed(tx.wtxid().to_byte_array()));
        out.text(r#"","depends":["#);
        for (at, parent) in parents.iter().enumerate() {
            out.text(if at == 0 { "" } else { "," });
            out.number(*parent as u64 + 1);
        }
        out.text(r#"],"fee":"#);
        out.number(*fee_sat);
        // This chain does not count signature operations.
        out.text(r#","sigops":0,"weight":"#);
        out.number(tx.weight().into());
        out.text("}");
    }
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
        coinbasevalue: subsidy_sat(tip.height + 1) + chosen.fee_sat,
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
