//! What a node shows of its records. Unlike a status, none of these reads mends one.

use ferro_node::{
    Armed, ArmedQuery, Call, Export, Import, Listed, Listing, Node, Query, WatchChange,
};

use super::record::Name;

/// The exports of a snapshot.
#[derive(Clone)]
pub struct Exports {
    pub records: Vec<Vec<u8>>,
    /// Tombstones, watches and armed records.
    pub rows: Vec<Vec<u8>>,
}

pub fn listing(node: &Node) -> Vec<Listed> {
    let mut listing = Listing::new(Query { with_superseded: true, ..Query::default() }, usize::MAX);
    while !node.list_saved(&mut listing).expect("the disk can be read") {}
    listing.into_page()
}

pub fn export(entry: &Listed) -> Export {
    entry.export().expect("the disk can be read").expect("it was just listed")
}

pub fn name(export: &Export) -> Name {
    Name::new(export.txids.iter().chain(&export.rungs).copied(), export.rungs.len())
}

pub fn armed(node: &Node) -> Vec<(Name, Armed)> {
    let query = ArmedQuery { viewer: None, funding: None, txid: None, start: 0, limit: usize::MAX };
    let rows = node.armed_page(query).expect("the disk can be read").records.into_iter();
    rows.map(|(it, _)| (Name::new(it.txids.iter().copied(), it.child_txids().len()), it)).collect()
}

pub fn backup(node: &Node) -> Exports {
    let (mut snapshot, mut records, mut rows) = (node.snapshot_saved(), Vec::new(), Vec::new());
    snapshot.sort();
    for place in 0..snapshot.count() {
        match snapshot.read_watches(place) {
            Some(export) => rows.push(export.expect("the disk can be read").bytes),
            None => {
                records.push(export(&snapshot.read(place).expect("the disk can be read")).bytes)
            }
        }
    }
    Exports { records, rows }
}

pub fn import_call(bytes: &[u8]) -> Call {
    match WatchChange::import(bytes) {
        Some(rows) => Call::Watch(rows.expect("a node exported it")),
        None => Call::Import(Box::new(Import::decode(bytes).expect("a node exported it"))),
    }
}
