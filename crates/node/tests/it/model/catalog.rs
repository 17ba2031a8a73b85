//! Every transaction that a history has made, whoever sent it and whatever became of it.

use std::collections::BTreeMap;
use std::fmt::Write;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{GENESIS_TXID, OutPoint, Tx, Txid};

use super::ledger::Ledger;

#[derive(Default)]
pub struct Catalog {
    /// Parents come before their children.
    entries: Vec<Entry>,
    numbers: BTreeMap<Txid, usize>,
}

struct Entry {
    /// With the heaviest of its valid witnesses.
    tx: Tx,
    /// With the lightest.
    light: Tx,
    builder: TxBuilder,
    fee_sat: u64,
}

impl Catalog {
    pub fn add(&mut self, builder: TxBuilder, fee_sat: u64) -> Tx {
        let builder = builder.fee_sat(fee_sat);
        let tx = builder.build();
        let number = *self.numbers.entry(tx.txid()).or_insert(self.entries.len());
        if number == self.entries.len() {
            let light = builder.clone().witness_pad(0).build();
            self.entries.push(Entry { tx, light, builder, fee_sat });
        }
        self.entries[number].tx.clone()
    }

    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn nth(&self, number: usize) -> &Tx {
        &self.entries[number].tx
    }

    pub fn get(&self, txid: &Txid) -> Option<&Tx> {
        Some(self.nth(*self.numbers.get(txid)?))
    }

    pub fn fee_sat(&self, tx: &Tx) -> u64 {
        self.entry(tx).fee_sat
    }

    pub fn utxo(&self, coin: OutPoint) -> Utxo {
        self.get(&coin.txid).map_or(Utxo::genesis(coin.vout), |tx| Utxo::of(tx, coin.vout))
    }

    pub fn with_light_witness(&self, tx: &Tx) -> Tx {
        self.entry(tx).light.clone()
    }

    pub fn with_bad_witness(&self, tx: &Tx) -> Tx {
        self.entry(tx).builder.clone().bad_signature().build()
    }

    pub fn has_valid_witness(&self, tx: &Tx) -> bool {
        self.entry(tx).tx == *tx || self.with_light_witness(tx) == *tx
    }

    pub fn sort_parents_first(&self, txs: &mut [Tx]) {
        txs.sort_by_cached_key(|tx| self.numbers[&tx.txid()]);
    }

    /// Those of `txs` and of their ancestors that are unconfirmed, parents first.
    pub fn unconfirmed_family(&self, txs: &[Tx], ledger: &Ledger) -> Vec<Tx> {
        let mut wanted: Vec<Txid> = txs.iter().map(Tx::txid).collect();
        let mut found = BTreeMap::new();
        while let Some(txid) = wanted.pop() {
            if let Some(&number) = self.numbers.get(&txid)
                && ledger.confirmed_height(&txid).is_none()
                && found.insert(number, self.nth(number).clone()).is_none()
            {
                wanted.extend(self.nth(number).outpoints().map(|coin| coin.txid));
            }
        }
        found.into_values().collect()
    }

    /// Short names, such as `[t3 t7]`.
    pub fn names(&self, txs: &[Tx]) -> String {
        let name = |tx: &Tx| {
            let witness = match () {
                () if self.entry(tx).tx == *tx => "",
                () if self.has_valid_witness(tx) => "(light)",
                () => "(bad witness)",
            };
            format!("t{}{witness}", self.numbers[&tx.txid()])
        };
        format!("[{}]", txs.iter().map(name).collect::<Vec<_>>().join(" "))
    }

    /// One line about a transaction. `g5` is genesis coin 5, and `t3:1` an output of `t3`.
    pub fn describe(&self, number: usize) -> String {
        let Entry { tx, fee_sat, .. } = &self.entries[number];
        let (version, vsize) = (tx.version(), tx.vsize());
        let rate = *fee_sat as f64 / f64::from(vsize);
        let mut line = format!("t{number} = v{version}, {fee_sat} sat / {vsize} vB = {rate:.1},");
        for coin in tx.outpoints() {
            _ = match coin.txid == *GENESIS_TXID {
                true => write!(line, " g{}", coin.vout),
                false => write!(line, " t{}:{}", self.numbers[&coin.txid], coin.vout),
            };
        }
        if tx.lock_time() > 0 {
            _ = write!(line, ", locked until the tip is {}", tx.lock_time());
        }
        if tx.sequences().any(|sequence| sequence == 1) {
            line += ", locked until its coins confirm";
        }
        line
    }

    fn entry(&self, tx: &Tx) -> &Entry {
        &self.entries[self.numbers[&tx.txid()]]
    }
}

/// Whether two different transactions spend one coin.
pub fn conflict(one: &Tx, other: &Tx) -> bool {
    one.txid() != other.txid()
        && one.outpoints().any(|coin| other.outpoints().any(|spent| spent == coin))
}
