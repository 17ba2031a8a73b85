//! The spends since a cursor.
//!
//! A cursor is a [`Mark`]: the wallet has heard of every spend of the rows up to a serial, in the blocks up to
//! a block. Members agree on both, so it works at any of them, and no node keeps anything for it.

use std::collections::BTreeMap;
use std::sync::Arc;

use ferro_chain::{Chain, ChainView};
use ferro_pool::Pool;

use super::codec::{Codec, codec_of_fields};
use super::row::{BlockId, Finding, Key, Mark, Row, Spender};
use super::scan::Scan;
use super::slots::RowSlot;
use super::spend::{Spend, SpendState};
use super::table::{Table, decode};
use crate::disk::Store;
use crate::transfer::{sealed, unsealed};
use crate::{SavedReader, StorageError, Submitter};

/// How much a wallet has heard of the spends of its outpoints.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SpendCursor {
    table_id: u64,
    heard: Mark,
    /// While it is paging: what it will have heard at the end, and the serial that is next.
    paging: Option<(Mark, u64)>,
}

codec_of_fields!(SpendCursor: table_id, heard, paging);

/// One page of spends. Any thread can [read](Self::read) it.
#[derive(Debug)]
pub struct SpendPage {
    /// Where the next call goes on.
    pub cursor: SpendCursor,
    /// The height above which blocks that the old cursor covered have left the chain, or may have.
    pub undone_above: Option<u32>,
    /// Whether the node is still looking for some of the spenders.
    pub is_searching: bool,
    items: BTreeMap<u64, Item>,
    disk: Arc<dyn SavedReader>,
}

#[derive(Debug)]
enum Item {
    Read(Spend),
    /// With its row and its finding, if those have yet to be written.
    Unread(RowSlot, [Option<Arc<[u8]>>; 2]),
}

impl SpendCursor {
    /// Whether the node had more to tell than fitted in the page.
    pub fn has_more(&self) -> bool {
        self.paging.is_some()
    }

    /// Its bytes, under a checksum: one that was damaged could skip spends.
    pub fn to_bytes(&self) -> Vec<u8> {
        sealed(self.encode())
    }

    /// Reads those.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        unsealed(bytes).and_then(Self::decode).ok()
    }
}

impl SpendPage {
    /// `None` while the node is behind the cursor, or cannot yet tell of every row whether it is spent.
    pub(super) fn new(
        (cursor, limit, viewer): (Option<SpendCursor>, usize, Option<Submitter>),
        (table, scan, store): (&Table, &Scan, &Store),
        chain: &Chain,
        pool: &Pool,
    ) -> Option<Self> {
        let covered = scan.is_complete(table).then(|| scan.covered(table, chain))?;
        let nothing = Mark { block: BlockId::at(0, chain), serial: 0 };
        let start = SpendCursor { table_id: table.head.id, heard: nothing, paging: None };
        let (SpendCursor { heard, paging, .. }, undone_above) =
            cursor.unwrap_or(start).valid_for((table, viewer), chain)?;
        let (goal, first) = paging.unwrap_or((covered, 0));
        let goal = Mark { serial: goal.serial.min(covered.serial), ..goal };

        let is_shown = |slot| viewer.is_none() || table.census.owner(slot).is_shown_to(viewer);
        let confirmed = table.findings.range(first..).filter_map(|(serial, found)| {
            let is_news = found.block.height > heard.block.height || *serial > heard.serial;
            let unwritten = |key: Key| store.unwritten(key.number()).cloned();
            (is_news
                && found.is_active
                && found.block.height <= goal.block.height
                && is_shown(found.slot))
            .then(|| {
                let keys = [Key::Row(found.slot), Key::Finding(found.slot)];
                (*serial, Item::Unread(found.slot, keys.map(unwritten)))
            })
        });
        let pooled = scan.pooled.range(first..).filter_map(|(serial, &(outpoint, owner))| {
            owner.is_shown_to(viewer).then_some(())?;
            let spender = Some(Spender::of(pool.tx(pool.spender(&outpoint)?)?));
            Some((*serial, Item::Read(Spend { outpoint, spender, state: SpendState::Pooled })))
        });
        let sought = scan.searching.range(first..).filter(|(_, it)| is_shown(it.slot)).map(
            |(serial, sought)| {
                let (outpoint, state) = (sought.outpoint, SpendState::Searching);
                (*serial, Item::Read(Spend { outpoint, spender: None, state }))
            },
        );
        let forgotten = scan.forgotten.range(first..).filter_map(|(serial, &(outpoint, owner))| {
            let spend = Spend { outpoint, spender: None, state: SpendState::Forgotten };
            (owner.is_shown_to(viewer) && !pool.contains(&outpoint.txid))
                .then_some((*serial, Item::Read(spend)))
        });
        let mut items = BTreeMap::from_iter(sought.take(limit + 1));
        let is_searching = !items.is_empty();
        items.extend(forgotten.take(limit + 1));
        items.extend(pooled.take(limit + 1).chain(confirmed.take(limit + 1)));

        let cursor = match items.keys().nth(limit).copied() {
            // What has confirmed since the first page is no longer pooled, and lies beyond the goal.
            None if goal.block != covered.block => {
                SpendCursor { heard: goal, paging: Some((covered, 0)), ..start }
            }
            None => SpendCursor { heard: goal, ..start },
            Some(next) => {
                items.split_off(&next);
                SpendCursor { heard, paging: Some((goal, next)), ..start }
            }
        };
        Some(Self { cursor, undone_above, is_searching, items, disk: store.reader().clone() })
    }

    /// Reads the disk. An outpoint that is no longer watched is left out.
    pub fn read(self) -> Result<Vec<Spend>, StorageError> {
        let get = |key: Key, unwritten: Option<Arc<[u8]>>| match unwritten {
            Some(bytes) => Ok(Some(bytes.to_vec())),
            None => self.disk.get(key.number()),
        };
        let mut spends = Vec::with_capacity(self.items.len());
        for (serial, item) in self.items {
            spends.extend(match item {
                Item::Read(spend) => Some(spend),
                Item::Unread(slot, [row, finding]) => {
                    let row: Option<Row> = decode(get(Key::Row(slot), row)?.as_deref())?;
                    let finding: Option<Finding> =
                        decode(get(Key::Finding(slot), finding)?.as_deref())?;
                    let both = row
                        .zip(finding)
                        .filter(|(row, finding)| [row.serial, finding.serial] == [serial; 2]);
                    both.and_then(|(row, finding)| Some(Spend::found(row.item.watched()?, finding)))
                }
            });
        }
        Ok(spends)
    }
}

impl SpendCursor {
    /// What is left of it here, and the height above which its blocks are gone. If in doubt, it covers less.
    fn valid_for(
        mut self,
        (table, viewer): (&Table, Option<Submitter>),
        chain: &Chain,
    ) -> Option<(Self, Option<u32>)> {
        // It is from another table, and its wallet watches nothing in this one. So its watches are lost.
        let watched =
            viewer.map_or(table.watched_count() as u64, |it| table.census.usage(it).watched);
        if ![0, table.head.id].contains(&self.table_id) && watched == 0 {
            return None;
        }
        let (tree, mut undone_above) = (chain.tree(), None);
        let blocks = [Some(self.heard), self.paging.map(|(goal, _)| goal)];
        for block in
            blocks.into_iter().flatten().map(|mark| mark.block).filter(|block| !block.is_in(chain))
        {
            let id = tree.find(&block.hash);
            let may_come = id.map_or(self.table_id == table.head.id, |id| !tree[id].is_invalid());
            if may_come && block.height > chain.tip().height {
                return None;
            }
            let fork_height = id.map_or(0, |id| tree[tree.fork(id, chain.tip_id())].height());
            undone_above = Some(fork_height.min(undone_above.unwrap_or(u32::MAX)));
        }
        if let Some(height) = undone_above {
            (self.heard.block, self.paging) =
                (BlockId::at(height.min(self.heard.block.height), chain), None);
        }
        // One that is beyond the table may be from calls that an old disk has lost.
        if self.table_id != table.head.id || self.heard.serial > table.head.last_serial {
            (self.heard.serial, self.paging) = (0, None);
        }
        Some((self, undone_above))
    }
}
