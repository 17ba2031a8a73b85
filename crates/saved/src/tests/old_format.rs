//! Records of versions 4 and 5 still load.

use ferro_wire::Reader;

use super::*;
use crate::{LadderPosition, Listing, Query, RecordKind};

/// Keys and values from a node at e160449. It had saved a payment with a confirmed parent, a package,
/// a ladder of three rungs that one block had passed over, and a package that was conflicted.
const RECORDS: &str = include_str!("version-4.txt");

/// The exports of a node at 33d1d67: an abandonment, a ladder, a payment and the abandoned package.
const EXPORTS: &str = include_str!("version-5.txt");

fn unhex(hex: &str) -> Vec<u8> {
    let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
    (0..hex.len()).step_by(2).map(byte).collect()
}

fn old_records() -> impl Iterator<Item = (u64, Option<Vec<u8>>)> {
    RECORDS
        .lines()
        .filter_map(|line| line.split_once(' '))
        .map(|(key, hex)| (key.parse().unwrap(), Some(unhex(hex))))
}

#[test]
fn they_are_converted_even_if_a_crash_leaves_some_behind() {
    let mut rig = Rig::new(Limits::default());
    rig.disk.apply(old_records());
    for start in 0..3 {
        // The higher rungs are deleted last.
        rig.disk.apply(old_records().filter(|(key, _)| start == 1 && (6..=8).contains(key)));
        rig.restart();
        rig.settle();
        let mut listing = Listing::new(Query { newest_first: true, ..Query::default() }, 10);
        while !rig.saved.list(&mut listing, &rig.chain).unwrap() {}
        let page = listing.into_page();
        let kinds =
            [RecordKind::Package, RecordKind::Ladder, RecordKind::Package, RecordKind::Payment];
        assert!(page.iter().map(|listed| listed.kind).eq(kinds));
        assert_eq!(
            page[1].ladder,
            Some(LadderPosition {
                rung: 1,
                rungs: 3,
                deadline_height: 50,
                goal: crate::Goal::Rung
            })
        );
        // On this empty chain all are open, and the payment brings its parent back.
        assert_eq!((rig.saved.stats().pooled, rig.pool.len()), (4, 7));
        assert!(rig.disk.records().values().all(|bytes| bytes[0] == 7));
    }
}

#[test]
fn version_5_is_read_from_a_backup_and_from_a_disk() {
    let [mut restored, mut upgraded] = [(); 2].map(|()| Rig::new(Limits::default()));
    for (export, serial) in EXPORTS.lines().map(unhex).zip(0..) {
        restored.import(&export);
        let mut reader = Reader::new(&export);
        let len = reader.varint().unwrap() as usize;
        let body = reader.bytes(len).unwrap().to_vec();
        let record_state = std::iter::from_fn(|| reader.u8().ok()).collect();
        upgraded.disk.apply([(2 * serial, Some(body)), (2 * serial + 1, Some(record_state))]);
    }
    upgraded.restart();
    upgraded.settle();
    assert_eq!(restored.summary(), upgraded.summary());
    let stats = upgraded.saved.stats();
    assert_eq!((stats.pooled, stats.abandoned), (2, 2));
}
