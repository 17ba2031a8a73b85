//! What damage costs, and files that belong to another store.

use super::*;

fn body_path(fixture: &Fixture, hash: &BlockHash) -> PathBuf {
    fixture.dir.path().join(Body::name(hash))
}

fn tip(fixture: &Fixture) -> BlockHash {
    fixture.store.load().unwrap().tip.unwrap()
}

fn compare_coins(fixture: &Fixture) -> Result<(), StoreError> {
    fixture.history.compare_coins(&fixture.store, &fixture.model)
}

/// Two stores that have had the same commits.
fn twins() -> [Fixture; 2] {
    [(); 2].map(|()| Fixture::new(17, 3))
}

#[test]
fn a_damaged_or_missing_block_costs_only_that_block() {
    for spoil in [|path: &Path| fs::write(path, [0; 1 << 16]), |path: &Path| fs::remove_file(path)]
    {
        let fixture = Fixture::new(18, 3);
        spoil(&body_path(&fixture, &tip(&fixture))).unwrap();
        let mut fixture = fixture.reopen();
        assert_eq!(fixture.history.mend_and_compare(&fixture.store, &fixture.model), Ok(1));
        fixture.advance();
        fixture.reopen().check();
    }
}

#[test]
fn no_commit_succeeds_once_the_coins_are_known_to_be_damaged() {
    let mut fixture = Fixture::new(19, 3).reopen();
    let path = fixture.dir.path().join(ledger::FILE);
    fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
    let damage = compare_coins(&fixture).unwrap_err();
    let commit = fixture.history.commit_of(Vec::new());
    assert_eq!(fixture.store.commit(&commit), Err(damage));
}

#[test]
fn a_ledger_or_log_that_is_deleted_under_an_open_store_is_put_back() {
    for names in [&[ledger::FILE][..], &[log::FILE], &[ledger::FILE, log::FILE]] {
        let mut fixture = Fixture::new(19, 3);
        names.iter().for_each(|name| fs::remove_file(fixture.dir.path().join(name)).unwrap());
        let commit = fixture.history.commit_of(Vec::new());
        assert!(matches!(fixture.store.commit(&commit), Err(StoreError::Damaged(_))));
        assert!(matches!(fixture.store.diagnose(), Diagnosis::Sound));
        let fixture = fixture.reopen();
        fixture.check();
        fixture.commit(&commit).unwrap();
        fixture.reopen().check();
    }
}

#[test]
fn the_ledger_of_another_store_does_not_pass() {
    let [ours, theirs] = twins();
    let [to, from] = [&ours, &theirs].map(|twin| twin.dir.path().join(ledger::FILE));
    fs::copy(from, to).unwrap();
    assert!(matches!(compare_coins(&ours.reopen()), Err(StoreError::Damaged(_))));
}

#[test]
fn a_block_that_points_into_another_stores_ledger_does_not_pass() {
    let [ours, theirs] = twins();
    let hash = tip(&ours);
    fs::copy(body_path(&theirs, &hash), body_path(&ours, &hash)).unwrap();
    let read = ours.reopen().store.open_body(&hash).unwrap().transactions(0..1);
    assert!(matches!(read, Err(StoreError::BadBlock(..))), "{read:?}");
}

#[test]
fn a_read_that_fails_once_is_tried_again() {
    let fixture = Fixture::new(20, 3).reopen();
    FAILING_READS.set(1);
    compare_coins(&fixture).unwrap();
}

#[test]
fn no_read_is_tried_again_once_the_coins_are_given_up() {
    let fixture = Fixture::new(21, 3).reopen();
    let failed_reads = [(); 2].map(|()| {
        FAILING_READS.set(100);
        assert!(matches!(compare_coins(&fixture), Err(StoreError::Damaged(_))));
        100 - FAILING_READS.replace(0)
    });
    assert_eq!(failed_reads, [4, 1]);
}

#[test]
fn coins_that_cannot_be_read_are_given_up_only_if_that_outlasts_a_restart() {
    for (failures_at_the_start, commits_left) in [(0, 3), (4, 0)] {
        let fixture = Fixture::new(21, 3).reopen();
        FAILING_READS.set(u32::MAX);
        assert!(matches!(compare_coins(&fixture), Err(StoreError::Damaged(_))));
        FAILING_READS.set(failures_at_the_start);
        assert_eq!(fixture.commits_in(fixture.copy().path()), Some(commits_left));
    }
}

#[test]
fn a_chain_that_cannot_be_read_is_kept_until_a_peer_sends_blocks() {
    let mut fixture = Fixture::new(28, 0);
    let first = fixture.history.commit_of(Vec::new());
    fixture.commit(&first).unwrap();
    fixture.advance();
    let after_two_failed_starts = |dir: &TempDir| {
        FAILING_READS.set(u32::MAX);
        assert!(DiskChainStore::open(dir.path()).is_err());
        let store = DiskChainStore::open(dir.path()).unwrap();
        assert_eq!(store.diagnose(), Diagnosis::Unusable);
        FAILING_READS.set(0);
        store
    };
    let mut other = History::new(29);
    let own = other.commit_of(vec![TxBuilder::new([Utxo::genesis(0)]).build()]);
    let headers = Commit { blocks: Vec::new(), steps: Vec::new(), ..first.clone() };
    let store = after_two_failed_starts(&fixture.dir);
    assert!(store.commit(&headers).is_err() && store.commit(&own).is_err());
    assert!(store.was_unreadable() && store.diagnose() == Diagnosis::Sound);
    let fixture = fixture.reopen();
    fixture.check();

    let mut two_new = own;
    two_new.blocks.extend(other.commit_of(Vec::new()).blocks);
    for from_a_peer in [first, two_new] {
        let copy = fixture.copy();
        after_two_failed_starts(&copy).commit(&from_a_peer).unwrap();
        let tip = DiskChainStore::open(copy.path()).unwrap().load().unwrap().tip;
        assert_eq!(tip, Some(from_a_peer.tip));
    }
}

#[test]
fn a_damaged_index_costs_no_block() {
    let fixture = Fixture::new(30, 1);
    let hash = tip(&fixture);
    let paths = fs::read_dir(fixture.dir.path()).unwrap().map(|entry| entry.unwrap().path());
    let runs = paths.filter(|path| path.extension().is_some_and(|extension| extension == "run"));
    runs.for_each(|path| fs::write(path, []).unwrap());
    let read = fixture.reopen().store.open_body(&hash).and_then(|body| body.transactions(0..1));
    assert!(read.is_ok());
}

#[test]
fn pruned_blocks_can_go_before_a_commit_says_so() {
    let mut fixture = Fixture::new(23, 8);
    let mut commit = fixture.history.next_commit();
    while commit.pruned.is_empty() {
        fixture.commit(&commit).unwrap();
        commit = fixture.history.next_commit();
    }
    FAULT_PLAN.set((0, u32::MAX));
    fixture.store.make_room(&commit.pruned);
    FAULT_PLAN.set((0, 0));
    let fixture = fixture.reopen();
    assert!(fixture.store.load().unwrap().lost.contains(&commit.pruned[0]));
    fixture.commit(&commit).unwrap();
    fixture.reopen().check();
}

#[test]
fn a_store_that_cannot_be_written_opens_and_goes_on_once_it_can() {
    let fixture = Fixture::new(22, 3);
    FAULT_PLAN.set((0, u32::MAX));
    let mut fixture = fixture.reopen();
    fixture.check();
    FAULT_PLAN.set((0, 0));
    fixture.advance();
    fixture.reopen().check();
}

#[test]
fn a_damaged_store_that_cannot_be_written_opens_empty() {
    let fixture = Fixture::new(24, 3);
    fs::write(fixture.dir.path().join(ledger::FILE), []).unwrap();
    FAULT_PLAN.set((0, u32::MAX));
    let mut fixture = fixture.reopen();
    let stored = fixture.store.load().unwrap();
    assert_eq!(stored.tip, None);
    FAULT_PLAN.set((0, 0));
    fixture.model = fixture.history.model_of(&stored).1;
    fixture.history.commits().iter().for_each(|commit| fixture.commit(commit).unwrap());
    fixture.advance();
    fixture.reopen().check();
}

#[test]
fn damaged_coins_call_for_no_restart_while_the_disk_cannot_be_written() {
    let fixture = Fixture::new(26, 3);
    let path = fixture.dir.path().join(ledger::FILE);
    let sound = fs::read(&path).unwrap();
    fs::write(&path, vec![0; sound.len()]).unwrap();
    FAULT_PLAN.set((0, u32::MAX));
    let fixture = fixture.reopen();
    assert!(matches!(compare_coins(&fixture), Err(StoreError::Damaged(_))));
    assert_eq!(fixture.store.diagnose(), Diagnosis::Unusable);
    // The disk may only have been away, so nothing is given up when it is back sound.
    FAULT_PLAN.set((0, 0));
    fs::write(&path, sound).unwrap();
    fixture.reopen().check();
}

#[test]
fn a_ruling_that_failed_is_not_found_by_the_next_start() {
    let fixture = Fixture::new(27, 2);
    let (tip, ruled_out) = (tip(&fixture), || fixture.store.load().unwrap().ruled_out);
    for (failures, expected) in [(1, 0), (0, 1), (1, 1)] {
        FAULT_PLAN.set((1, failures));
        assert_eq!(fixture.store.rule_out(&tip).is_ok(), failures == 0);
        assert_eq!(ruled_out().len(), expected);
    }
}
