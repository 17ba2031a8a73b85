//! The endings in each release's backups follow from the ledger's rules. `tests/samples` has the files.

use std::process::Command;

use super::*;

/// The bytes of each entry. A backup has one on each line, in hex.
fn backup(release: &str, file: &str) -> Vec<Vec<u8>> {
    let archive = format!("{}/../../tests/samples/{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let lines = Command::new("tar").args(["-xzOf", &archive, file]).output().unwrap().stdout;
    let byte = |digits| u8::from_str_radix(str::from_utf8(digits).unwrap(), 16).unwrap();
    let entries = str::from_utf8(&lines).unwrap().split(r#""record":""#).skip(1);
    entries
        .map(|rest| rest.as_bytes()[..rest.find('"').unwrap()].chunks(2).map(byte).collect())
        .collect()
}

#[test]
fn the_ledger_leaves_what_each_release_had_left() {
    let releases = [
        "33d1d67",
        "070efa2",
        "5c6418f6",
        "5c6418f6-armed",
        "6cbef27b-armed",
        "f7429a71",
        "f7429a71-armed",
        "d8508d99",
        "d8508d99-armed",
    ];
    let files = releases.map(|release| (release, "backup.jsonl"));
    let of_groups = ["f7429a71-armed", "d8508d99-armed"].map(|release| (release, "group.jsonl"));
    for (release, file) in files.into_iter().chain(of_groups) {
        let (exports, mut audit) = (backup(release, file), Audit::default());
        assert!(exports.len() >= 5, "{release}");
        // A row that has ended may be seen once.
        for _ in 0..2 {
            if let Err(Disagreement { kind, story, .. }) = audit.check(&exports, &MemoryView::new())
            {
                panic!("{release}, {file}: {kind}:\n{story}");
            }
        }
    }
}

#[test]
fn the_audit_notices_a_missing_bump_or_remainder() {
    let exports = backup("f7429a71-armed", "backup.jsonl");
    let fault = |lost: usize| {
        let rest = [&exports[..lost], &exports[lost + 1..]].concat();
        Some(Audit::default().check(&rest, &MemoryView::new()).err()?.kind)
    };
    let faults = Vec::from_iter((0..exports.len()).filter_map(fault));
    for kind in [
        "a record has ended, and the rules leave it",
        "a bump has left a part that was never stored",
    ] {
        assert!(faults.contains(&kind), "{faults:?}");
    }
}
