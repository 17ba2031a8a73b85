//! Reads rows as facts, for the [audit](crate::Audit). Only tests have this module.

use ferro_ledger::{Arming, Origin, Save, What};

use super::request::{Step, WatchChange};
use super::row::{Item, Removal, Stamped};
use crate::Timestamp;
use crate::record::{Record, Terms};

impl WatchChange {
    /// The armed rows and the tombstones of an import.
    pub(crate) fn facts(&self, save_of: impl Fn(&Record) -> Save) -> Vec<(Timestamp, What)> {
        let fact = |step: &Step| {
            let Step::Add(Stamped(item, Some(stamp)), _) = step else { return None };
            let what = match item {
                Item::Armed(armed) => {
                    let arming = armed.open().expect("its import has opened it");
                    let terms = Terms::of_children(&arming.ladder.unwrap_or_default().0, 0);
                    let awaited = armed.awaited.iter().copied().collect();
                    let origin = Origin::Arming(Arming { awaited, funding: armed.funding });
                    What::Save(Save {
                        origin,
                        ..save_of(&Record::new(*stamp, terms, arming.txs.into()))
                    })
                }
                Item::Tombstone(Removal::Armed(txid), _) => What::Abandon(*txid),
                Item::Tombstone(Removal::Channel(funding), _) => What::Disarm(*funding),
                Item::Watch(..)
                | Item::Tombstone(
                    Removal::Watch(_) | Removal::Claims(..) | Removal::Copies(..),
                    _,
                )
                | Item::Lent(_)
                | Item::HandOver(_)
                | Item::Hold(_) => {
                    return None;
                }
            };
            Some((*stamp, what))
        };
        self.steps.iter().filter_map(fact).collect()
    }
}
