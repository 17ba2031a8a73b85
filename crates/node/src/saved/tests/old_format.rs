//! Records of version 4 still load.

use super::*;
use crate::{LadderPosition, Listing, Query, RecordKind};

/// Keys and values from a node at e160449. It had saved a payment with a confirmed parent, a package,
/// a ladder of three rungs that one block had passed over, and a package that was conflicted.
const RECORDS: &str = include_str!("version-4.txt");

fn old_records() -> impl Iterator<Item = (u64, Option<Vec<u8>>)> {
    RECORDS.lines().filter_map(|line| line.split_once(' ')).map(|(key, hex)| {
        let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
        (key.parse().unwrap(), Some((0..hex.len()).step_by(2).map(byte).collect()))
    })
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
        assert_eq!(page[1].ladder, Some(LadderPosition { rung: 1, rungs: 3, deadline_height: 50 }));
        // On this empty chain all are open, and the payment brings its parent back.
        assert_eq!((rig.saved.stats().pooled, rig.pool.len()), (4, 7));
        assert!(rig.disk.records().values().all(|bytes| bytes[0] == 6));
    }
}
