//! The broadcasts of one connection that lacked only fee.
//!
//! The node remembers those for their children, but in a memory that all strangers share and any can flood.
//! So each connection keeps its own, and sends them in one package with a child if the node has forgotten them.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use ferro_chain::{Tx, Txid};
use tokio::time::Instant;

use crate::clients::Charge;

/// As long as the node would remember one.
const KEEP_FOR: Duration = Duration::from_secs(600);
const MAX_BYTES: usize = 1 << 20;
/// About what one takes in the tables.
const ENTRY_BYTES: usize = 128;
/// No package has more.
const MAX_ANCESTORS: usize = 63;

pub struct RefusedParents {
    /// By number, which is oldest first.
    kept: BTreeMap<u64, (Instant, Tx)>,
    numbers: HashMap<Txid, u64>,
    bytes: usize,
    charge: Charge,
}

impl RefusedParents {
    pub fn new(charge: Charge) -> Self {
        Self { kept: BTreeMap::new(), numbers: HashMap::new(), bytes: 0, charge }
    }

    pub fn keep(&mut self, tx: Tx) {
        self.take(tx.txid());
        let number = self.kept.last_key_value().map_or(0, |(last, _)| last + 1);
        self.bytes += tx.allocated_bytes() + ENTRY_BYTES;
        self.numbers.insert(tx.txid(), number);
        self.kept.insert(number, (Instant::now(), tx));
        self.trim();
        self.charge.set(self.bytes);
    }

    /// The ancestors of `child` that are kept.
    pub fn ancestors_of(&mut self, child: &Tx) -> Vec<Tx> {
        self.trim();
        let (mut family, mut next) = (vec![child], 0);
        while let Some(&tx) = family.get(next) {
            for number in tx.outpoints().filter_map(|coin| self.numbers.get(&coin.txid)) {
                let (_, parent) = &self.kept[number];
                if family.len() <= MAX_ANCESTORS
                    && family.iter().all(|it| it.txid() != parent.txid())
                {
                    family.push(parent);
                }
            }
            next += 1;
        }
        family.into_iter().skip(1).cloned().collect()
    }

    pub fn forget_ancestors_of(&mut self, child: &Tx) {
        self.ancestors_of(child).iter().for_each(|tx| _ = self.take(tx.txid()));
    }

    fn trim(&mut self) {
        while let Some((_, (at, oldest))) = self.kept.first_key_value()
            && (self.bytes > MAX_BYTES || at.elapsed() > KEEP_FOR)
        {
            self.take(oldest.txid());
        }
    }

    fn take(&mut self, txid: Txid) -> Option<Tx> {
        let (_, tx) = self.kept.remove(&self.numbers.remove(&txid)?)?;
        self.bytes -= tx.allocated_bytes() + ENTRY_BYTES;
        self.charge.set(self.bytes);
        Some(tx)
    }
}
