//! A store that loses its coins keeps its blocks.

use ferro_chain::HeaderRecord;

use super::*;

const BLOCKS: u32 = 8;

/// One block to a commit, and none pruned.
fn whole_chain() -> Fixture {
    let mut fixture = Fixture::new(31, 0);
    for at in 0..BLOCKS {
        let pay = |coin| TxBuilder::new([Utxo::genesis(100 * at + coin)]).build();
        let commit = fixture.history.commit_of((0..40).map(pay).collect());
        fixture.commit(&commit).unwrap();
        lock(&fixture.store.writer).wait_for_merges();
    }
    // An empty commit lets the log name the last merge.
    let (tip, (headers, blocks, steps, pruned)) =
        (fixture.history.commits()[7].tip, Default::default());
    fixture.commit(&Commit { backfilled: vec![], headers, blocks, steps, pruned, tip }).unwrap();
    fixture.reopen()
}

fn spoil(dir: &Path, suffix: &str, how: impl Fn(&mut Vec<u8>)) {
    for path in fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()) {
        if path.to_str().unwrap().ends_with(suffix) {
            let mut bytes = fs::read(&path).unwrap();
            how(&mut bytes);
            fs::write(&path, bytes).unwrap();
        }
    }
}

impl Fixture {
    /// Connects the chain in `dir` again, and returns how many of its blocks had to come from a peer.
    fn rebuild(&self, dir: &Path) -> usize {
        let mut fetched = 0;
        for commit in self.history.commits() {
            let (store, block) = (DiskChainStore::open(dir).unwrap(), &commit.blocks[0]);
            let stored = store.load().unwrap();
            assert_eq!(stored.former_height, BLOCKS);
            let is_claimed = stored
                .headers
                .iter()
                .any(|record| record.header == *block.header() && record.tx_count > 0);
            let read = store.open_body(&block.hash()).and_then(|body| body.transactions(0..41));
            let blocks = if is_claimed && read.is_ok() { Vec::new() } else { vec![block.clone()] };
            fetched += blocks.len();
            store.commit(&Commit { blocks, ..commit.clone() }).unwrap();
        }
        let store = DiskChainStore::open(dir).unwrap();
        self.history.compare(&store, &self.model).unwrap();
        assert_eq!(store.load().unwrap().former_height, 0);
        fetched
    }
}

#[test]
fn damage_to_any_file_costs_only_the_blocks_that_it_touches() {
    type Spoiling = fn(&mut Vec<u8>);
    let flip: Spoiling =
        |bytes| bytes.iter_mut().take(2_500).skip(2_499).for_each(|byte| *byte ^= 1);
    let (zero, empty): (Spoiling, Spoiling) = (|bytes| bytes.fill(0), Vec::clear);
    let fixture = whole_chain();
    for (suffix, how, lost) in [
        (".run", zero, 0),
        (".run", empty, 0),
        (log::FILE, |bytes| bytes[600] ^= 1, 0),
        (log::FILE, zero, 0),
        (log::FILE, empty, 0),
        (ledger::FILE, flip, 1),
        (ledger::FILE, |bytes| bytes.truncate(bytes.len() - 1), 1),
        (ledger::FILE, zero, 8),
        (ledger::FILE, empty, 8),
    ] {
        let copy = fixture.copy();
        spoil(copy.path(), suffix, how);
        let store = DiskChainStore::open(copy.path()).unwrap();
        if store.load().unwrap().tip.is_some() {
            assert!(fixture.history.compare_coins(&store, &fixture.model).is_err());
        }
        drop(store);
        assert_eq!(fixture.rebuild(copy.path()), lost, "{suffix}");
    }
}

#[test]
fn a_salvage_that_is_cut_short_anywhere_loses_nothing() {
    let fixture = whole_chain();
    for (suffix, successes) in
        [".run", log::FILE].into_iter().flat_map(|file| (0..12).map(move |at| (file, at)))
    {
        let copy = fixture.copy();
        spoil(copy.path(), suffix, |bytes| bytes.truncate(20));
        FAULT_PLAN.set((successes, u32::MAX));
        drop(DiskChainStore::open(copy.path()).unwrap());
        FAULT_PLAN.set((0, 0));
        assert_eq!(fixture.rebuild(copy.path()), 0);
    }
}

#[test]
fn a_builders_last_block_outlasts_the_end_of_the_log() {
    let mut fixture = whole_chain();
    let (tip, log_bytes) = (
        fixture.history.commits()[7].tip,
        fs::read(fixture.dir.path().join(log::FILE)).unwrap().len(),
    );
    let own = fixture.history.commit_of(Vec::new());
    let headers =
        own.headers.iter().map(|record| HeaderRecord { prices: None, ..record.clone() }).collect();
    fixture.commit(&Commit { headers, steps: Vec::new(), tip, ..own.clone() }).unwrap();
    for successes in 0..6 {
        let copy = fixture.copy();
        spoil(copy.path(), log::FILE, |bytes| bytes[log_bytes..].fill(0));
        FAULT_PLAN.set((successes, u32::MAX));
        let store = DiskChainStore::open(copy.path()).unwrap();
        FAULT_PLAN.set((0, 0));
        fixture.history.compare(&store, &fixture.model).unwrap();
        drop(store);
        assert_eq!(DiskChainStore::open(copy.path()).unwrap().load().unwrap().headers.len(), 9);
        fixture
            .history
            .compare(&DiskChainStore::open(copy.path()).unwrap(), &fixture.model)
            .unwrap();
    }
}

#[test]
fn a_store_that_is_emptied_remembers_its_height() {
    let fixture = whole_chain();
    fixture.store.give_up("the others have gone on", &[]);
    let fixture = fixture.reopen();
    assert_eq!(fixture.store.load().unwrap().former_height, BLOCKS);
    fixture.store.commit(&fixture.history.commits()[0]).unwrap();
    assert_eq!(fixture.reopen().store.load().unwrap().former_height, BLOCKS);
}

#[test]
fn a_chain_that_is_given_up_for_a_lost_block_keeps_the_others() {
    let fixture = whole_chain();
    fixture.store.give_up("the others have gone on", &[fixture.history.commits()[2].tip]);
    assert_eq!(fixture.rebuild(fixture.copy().path()), 1);
}

#[test]
fn blocks_whose_place_is_lost_stay_and_say_that_there_was_more() {
    let fixture = whole_chain();
    let copy = fixture.copy();
    spoil(copy.path(), log::FILE, |bytes| bytes.fill(0));
    spoil(copy.path(), &Body::name(&fixture.history.commits()[0].tip), |bytes| bytes.fill(0));
    for _ in 0..2 {
        let store = DiskChainStore::open(copy.path()).unwrap();
        assert_eq!(store.load().unwrap().former_height, BLOCKS);
        store.open_body(&fixture.history.commits()[7].tip).unwrap().transactions(0..41).unwrap();
    }
}

#[test]
fn a_pruned_store_keeps_no_ledger_although_its_log_does_not_say_that_it_pruned() {
    let fixture = whole_chain();
    let commits = fixture.history.commits();
    let ledger_bytes = |dir: &Path| dir.join(ledger::FILE).metadata().unwrap().len();
    for (pruned, log_bytes) in [(0, 0), (6, 0), (6, 600)] {
        let copy = fixture.copy();
        let names = commits[..pruned].iter().map(|commit| Body::name(&commit.tip));
        writer::remove_files(copy.path(), names);
        spoil(copy.path(), log::FILE, |bytes| bytes[log_bytes..].fill(0));
        assert!(
            DiskChainStore::open_for(copy.path(), true).unwrap().load().unwrap().former_height > 0
        );
        let kept_bytes = if pruned == 0 { ledger_bytes(fixture.dir.path()) } else { 0 };
        assert_eq!(ledger_bytes(copy.path()), kept_bytes);
        let store = DiskChainStore::open_for(copy.path(), true).unwrap();
        assert_eq!(store.open_body(&commits[7].tip).is_ok(), pruned == 0);
        commits.iter().for_each(|commit| store.commit(commit).unwrap());
        fixture.history.compare(&store, &fixture.model).unwrap();
    }
}
