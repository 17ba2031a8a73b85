//! A layer as pieces: writing them, reading them back, and finding which a store lacks.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use ferro_chain::hashing::sha256;
use ferro_chain::{PieceId, PieceStore, REMEMBERED_BLOCKS, SHELF_ID, StoreError, Txid};
use ferro_wire::Reader;
use ferro_wire::snapshot::{Layer, Snapshot};

use super::record::Head;

/// A piece takes no more once it is this long. A record has 160 KiB at most, so every piece fits in a message.
pub(super) const PIECE_BYTES: usize = 256 << 10;

/// A piece, if the store has it. One that is not as its name says is deleted, so that it is fetched or made again.
pub(super) fn find(store: &dyn PieceStore, id: &PieceId) -> Result<Option<Vec<u8>>, StoreError> {
    let is_sound =
        |piece: &Option<Vec<u8>>| piece.as_ref().is_none_or(|bytes| sha256(&[bytes]) == *id);
    store.get(id).ok().filter(is_sound).ok_or_else(|| {
        store.remove(id);
        StoreError::LostPiece
    })
}

/// Deletes every damaged piece, so that one survey finds them all. If none is sound, the disk may only be away,
/// and those that cannot be read stay.
pub(super) fn scrub(store: &dyn PieceStore) {
    let ids = store.list().unwrap_or_default().into_iter().filter(|id| *id != SHELF_ID);
    let (mut unreadable, mut is_any_sound) = (Vec::new(), false);
    for id in ids {
        match store.get(&id) {
            Ok(Some(bytes)) if sha256(&[&bytes]) != id => store.remove(&id),
            Ok(piece) => is_any_sound |= piece.is_some(),
            Err(_) => unreadable.push(id),
        }
    }
    unreadable.iter().filter(|_| is_any_sound).for_each(|id| _ = find(store, id));
}

fn read(store: &dyn PieceStore, id: &PieceId) -> Result<Vec<u8>, StoreError> {
    find(store, id)?.ok_or(StoreError::LostPiece)
}

fn write(store: &dyn PieceStore, bytes: &[u8]) -> Result<PieceId, StoreError> {
    let id = sha256(&[bytes]);
    store.put(&id, bytes).map(|()| id)
}

fn read_list(store: &dyn PieceStore, id: &PieceId) -> Result<Vec<PieceId>, StoreError> {
    Ok(read(store, id)?.as_chunks().0.to_vec())
}

/// For each layer, the pieces that are known to be missing. Once those have come, there may be more.
pub(super) fn missing(
    store: &dyn PieceStore,
    snapshot: &Snapshot,
) -> Result<Vec<Vec<PieceId>>, StoreError> {
    let present = BTreeSet::from_iter(store.list()?);
    let missing_of = |list: &PieceId| match read_list(store, list) {
        Ok(ids) => ids.into_iter().filter(|id| !present.contains(id)).collect(),
        Err(_) => vec![*list],
    };
    Ok(snapshot
        .layers
        .iter()
        .map(|layer| layer.lists.iter().flat_map(missing_of).collect())
        .collect())
}

/// Deletes the pieces of all other layers.
pub(super) fn retain(store: &dyn PieceStore, layers: &[Layer]) -> Result<(), StoreError> {
    // What a lost list has named must not be lost with it.
    let lists = BTreeSet::from_iter(layers.iter().flat_map(|layer| &layer.lists));
    let mut kept = BTreeSet::from([SHELF_ID]);
    for list in lists {
        kept.extend(read_list(store, list)?.into_iter().chain([*list]));
    }
    store.list()?.iter().filter(|id| !kept.contains(*id)).for_each(|id| store.remove(id));
    Ok(())
}

/// Cuts records into pieces, and leaves out the old transactions that have no unspent output.
pub(super) struct LayerWriter<'a> {
    store: &'a dyn PieceStore,
    layer: Layer,
    ids: Vec<PieceId>,
    piece: Vec<u8>,
    last_txid: Option<Txid>,
    /// A first record that was left out. A transaction is found by it, so it is needed if a later one stays.
    left_out: Option<Head>,
}

impl<'a> LayerWriter<'a> {
    /// `layer` has no pieces yet.
    pub(super) fn new(store: &'a dyn PieceStore, layer: Layer) -> Self {
        Self { store, layer, ids: Vec::new(), piece: Vec::new(), last_txid: None, left_out: None }
    }

    pub(super) fn push(&mut self, head: Head, outputs: &[u8]) -> Result<(), StoreError> {
        let age = head.place.map_or(0, |place| self.layer.height.saturating_sub(place.height));
        if head.mask == 0 && age >= REMEMBERED_BLOCKS {
            self.left_out = Some(head).filter(|head| head.number == 0).or(self.left_out);
            return Ok(());
        }
        if let Some(first) = self.left_out.take().filter(|first| first.txid == head.txid) {
            first.write(&[], self.last_txid.replace(first.txid), &mut self.piece);
        }
        head.write(outputs, self.last_txid.replace(head.txid), &mut self.piece);
        if self.piece.len() >= PIECE_BYTES { self.end_piece() } else { Ok(()) }
    }

    pub(super) fn finish(mut self) -> Result<Layer, StoreError> {
        self.end_piece()?;
        for list in self.ids.as_flattened().chunks(PIECE_BYTES) {
            self.layer.lists.push(write(self.store, list)?);
        }
        Ok(self.layer)
    }

    fn end_piece(&mut self) -> Result<(), StoreError> {
        if self.last_txid.take().is_some() {
            self.ids.push(write(self.store, &self.piece)?);
            self.layer.bytes += self.piece.len() as u64;
            self.piece.clear();
        }
        Ok(())
    }
}

/// A place in a layer's records.
pub(super) struct Cursor<'a> {
    store: &'a dyn PieceStore,
    ids: std::vec::IntoIter<PieceId>,
    piece: Vec<u8>,
    /// The record at that place, unless the layer has ended.
    pub(super) head: Option<Head>,
    outputs: Range<usize>,
    last_byte: u8,
}

impl<'a> Cursor<'a> {
    /// Goes through the records whose txids begin with these bytes.
    pub(super) fn new(
        store: &'a dyn PieceStore,
        layer: &Layer,
        first_bytes: RangeInclusive<u8>,
    ) -> Result<Self, StoreError> {
        let (first_byte, last_byte) = first_bytes.into_inner();
        let lists = layer.lists.iter().map(|id| read_list(store, id));
        let mut ids = lists.collect::<Result<Vec<_>, _>>()?.concat();
        let begins_earlier = |id: &PieceId| {
            let piece =
                (first_byte > 0).then(|| read(store, id).ok()).flatten().unwrap_or_default();
            Head::read(&mut Reader::new(&piece), None)
                .is_ok_and(|(head, _)| head.txid[0] < first_byte)
        };
        let ids = ids.split_off(ids.partition_point(begins_earlier).saturating_sub(1)).into_iter();
        let mut cursor =
            Self { store, ids, piece: Vec::new(), head: None, outputs: 0..0, last_byte };
        cursor.advance()?;
        while cursor.head.is_some_and(|head| head.txid[0] < first_byte) {
            cursor.advance()?;
        }
        Ok(cursor)
    }

    pub(super) fn outputs(&self) -> &[u8] {
        &self.piece[self.outputs.clone()]
    }

    /// Goes to the next record. Returns the length of the piece that this ends, or else 0.
    pub(super) fn advance(&mut self) -> Result<usize, StoreError> {
        let (before, mut ended_bytes) = (self.head.take().map(|head| head.txid), 0);
        if self.outputs.end == self.piece.len() {
            ended_bytes = self.piece.len();
            let Some(id) = self.ids.next() else { return Ok(ended_bytes) };
            (self.piece, self.outputs) = (read(self.store, &id)?, 0..0);
        }
        let mut reader = Reader::new(&self.piece[self.outputs.end..]);
        let (head, outputs) = Head::read(&mut reader, before)
            .map_err(|error| StoreError::Io(format!("a signed snapshot is malformed: {error}")))?;
        let end = self.piece.len() - reader.rest().len();
        self.head = Some(head).filter(|head| head.txid[0] <= self.last_byte);
        self.outputs = end - outputs.len()..end;
        Ok(ended_bytes)
    }
}
