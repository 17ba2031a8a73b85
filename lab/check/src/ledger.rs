//! Every transaction that was sent, and the rules that it must obey wherever it turns up.

use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;

use bitcoin::hashes::{Hash, sha256};
use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxOut, Txid, WPubkeyHash, WScriptHash};

const FAUCET_SCRIPT: &str = "0014751e76e8199196d454941c45d1b3a323f1433bd6";
const ANCHOR_SCRIPT: [u8; 4] = [0x51, 0x02, 0x4e, 0x73];

static GENESIS_TXID: LazyLock<Txid> = LazyLock::new(|| {
    Txid::from_byte_array(sha256::Hash::hash(b"ferrocoin genesis").to_byte_array())
});
static GENESIS_COIN: LazyLock<TxOut> = LazyLock::new(|| TxOut {
    value: Amount::ONE_BTC,
    script_pubkey: ScriptBuf::from_hex(FAUCET_SCRIPT).expect("the script is hex"),
});

/// Transactions that no history holds, such as coinbases and other people's, are unknown here.
/// Nothing is concluded about them.
#[derive(Debug, Default)]
pub(crate) struct Ledger {
    txs: HashMap<Txid, Transaction>,
    spenders: HashMap<OutPoint, Vec<Txid>>,
    /// Sent with more than one witness, so that a txid does not say which is meant.
    twinned: HashSet<Txid>,
}

impl Ledger {
    pub fn add(&mut self, tx: Transaction) -> Txid {
        let txid = tx.compute_txid();
        match self.txs.get(&txid) {
            Some(known) if *known != tx => _ = self.twinned.insert(txid),
            Some(_) => {}
            None => {
                for input in &tx.input {
                    self.spenders.entry(input.previous_output).or_default().push(txid);
                }
                self.txs.insert(txid, tx);
            }
        }
        txid
    }

    pub fn tx(&self, txid: &Txid) -> Option<&Transaction> {
        self.txs.get(txid)
    }

    pub fn inputs(&self, txid: &Txid) -> impl Iterator<Item = OutPoint> + use<'_> {
        self.tx(txid).into_iter().flat_map(|tx| &tx.input).map(|input| input.previous_output)
    }

    pub fn spenders(&self, coin: &OutPoint) -> &[Txid] {
        self.spenders.get(coin).map_or(&[], Vec::as_slice)
    }

    /// The other transactions that spend one of this one's inputs.
    pub fn rivals(&self, txid: Txid) -> impl Iterator<Item = Txid> {
        let spenders = self.inputs(&txid).flat_map(|coin| self.spenders(&coin));
        spenders.copied().filter(move |spender| *spender != txid)
    }

    pub fn fee_sat(&self, txid: &Txid) -> Option<i64> {
        let tx = self.tx(txid)?;
        let sat = |output: &TxOut| i128::from(output.value.to_sat());
        let spent = tx.input.iter().map(|input| self.coin(&input.previous_output).map(sat));
        (spent.sum::<Option<i128>>()? - tx.output.iter().map(sat).sum::<i128>()).try_into().ok()
    }

    pub fn total_fee_sat(&self, txids: &[Txid]) -> Option<i64> {
        txids.iter().map(|txid| self.fee_sat(txid)).sum()
    }

    /// The size of those that are known.
    pub fn total_vbytes(&self, txids: &[Txid]) -> u64 {
        txids.iter().filter_map(|txid| self.tx(txid)).map(|tx| tx.vsize() as u64).sum()
    }

    /// Their serialized size, witnesses included, if that is certain.
    pub fn total_bytes(&self, txids: &[Txid]) -> Option<i64> {
        let certain = |txid| self.tx(txid).filter(|_| !self.twinned.contains(txid));
        txids.iter().map(|txid| certain(txid).map(|tx| tx.total_size() as i64)).sum()
    }

    /// What makes a transaction invalid on any chain. Real ECDSA signatures are taken on trust.
    pub fn defect(&self, txid: &Txid) -> Option<&'static str> {
        if self.fee_sat(txid).is_some_and(|fee| fee < 0) {
            return Some("creates money");
        }
        let tx = self.tx(txid).filter(|_| !self.twinned.contains(txid))?;
        let is_forged = (0_u32..).zip(&tx.input).any(|(index, input)| {
            let witness: Vec<_> = input.witness.iter().collect();
            let coin = self.coin(&input.previous_output);
            coin.is_some_and(|coin| !unlocks(&coin.script_pubkey, &witness, txid, index))
        });
        is_forged.then_some("has a bad witness")
    }

    fn coin(&self, coin: &OutPoint) -> Option<&TxOut> {
        if coin.txid == *GENESIS_TXID {
            return Some(&GENESIS_COIN);
        }
        self.tx(&coin.txid)?.output.get(coin.vout as usize)
    }
}

fn unlocks(script: &ScriptBuf, witness: &[&[u8]], txid: &Txid, index: u32) -> bool {
    match witness {
        [] => script.as_bytes() == ANCHOR_SCRIPT,
        [signature, key] if script.is_p2wpkh() => {
            let signed = [key, &txid[..], &index.to_le_bytes()[..]].concat();
            let is_real = signature.first().is_some_and(|first| *first != 0);
            *script == ScriptBuf::new_p2wpkh(&WPubkeyHash::hash(key))
                && (is_real || signature.get(1..33) == Some(&sha256::Hash::hash(&signed)[..]))
        }
        [.., last] => *script == ScriptBuf::new_p2wsh(&WScriptHash::hash(last)),
    }
}
