//! Random histories against [`MemoryStore`], on disks that fill up, lose power and rot.

mod adoption;
mod damage;
mod history;
mod salvage;

use std::cell::Cell;
use std::io::{self, ErrorKind};

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{MemoryStore, Script};
use tempfile::TempDir;

use super::*;
use history::History;

thread_local! {
    /// How many more of this thread's disk operations succeed, and how many then fail.
    static FAULT_PLAN: Cell<(u32, u32)> = const { Cell::new((0, 0)) };
    /// How many of its next reads fail.
    static FAILING_READS: Cell<u32> = const { Cell::new(0) };
    /// How many it has made.
    static READS: Cell<u64> = const { Cell::new(0) };
}

pub fn next_read() -> io::Result<()> {
    READS.set(READS.get() + 1);
    let failures = FAILING_READS.replace(FAILING_READS.get().saturating_sub(1));
    if failures > 0 { Err(io::Error::other("a bad sector")) } else { Ok(()) }
}

pub fn next_disk_operation() -> io::Result<()> {
    match FAULT_PLAN.get() {
        (_, 0) => {}
        (0, failures) => {
            FAULT_PLAN.set((0, failures - 1));
            return Err(ErrorKind::StorageFull.into());
        }
        (successes, failures) => FAULT_PLAN.set((successes - 1, failures)),
    }
    Ok(())
}

/// A store, and a model that has had the same commits.
struct Fixture {
    store: DiskChainStore,
    dir: TempDir,
    model: MemoryStore,
    history: History,
}

impl Fixture {
    fn new(seed: u64, commits: usize) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let store = DiskChainStore::open(dir.path()).unwrap();
        let mut fixture =
            Self { store, dir, model: MemoryStore::default(), history: History::new(seed) };
        (0..commits).for_each(|_| fixture.advance());
        fixture
    }

    fn advance(&mut self) {
        let commit = self.history.next_commit();
        self.commit(&commit).unwrap();
    }

    fn commit(&self, commit: &Commit) -> Result<(), StoreError> {
        self.store.commit(commit)?;
        self.model.commit(commit)
    }

    fn reopen(mut self) -> Self {
        drop(self.store);
        self.store = DiskChainStore::open(self.dir.path()).unwrap();
        self
    }

    /// The store's files, as the next process would find them if this one were killed now.
    fn copy(&self) -> TempDir {
        let copy = tempfile::tempdir().unwrap();
        for entry in fs::read_dir(self.dir.path()).unwrap().map(Result::unwrap) {
            fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
        }
        copy
    }

    fn check(&self) {
        self.history.compare(&self.store, &self.model).unwrap();
    }

    /// Whatever was done to `dir`, the store in it must be some past commit but for blocks that it
    /// says are lost, or say that it is damaged and then be at genesis. Returns how many commits it has, if
    /// all of it can be read.
    fn commits_in(&self, dir: &Path) -> Option<usize> {
        let store = DiskChainStore::open(dir).unwrap();
        let (commits, model) = self.history.model_of(&store.load().unwrap());
        match self.history.mend_and_compare(&store, &model) {
            Ok(mended) => return (mended == 0).then_some(commits),
            Err(error) => assert!(matches!(error, StoreError::Damaged(_)), "{error}"),
        }
        drop(store);
        let store = DiskChainStore::open(dir).unwrap();
        let stored = store.load().unwrap();
        assert!(stored.tip.is_none() && stored.former_height > 0);
        self.history.mend_and_compare(&store, &self.history.model_of(&stored).1).unwrap();
        None
    }
}

#[test]
fn the_store_agrees_with_the_model_through_forks_pruning_and_restarts() {
    for seed in 0..4 {
        let mut fixture = Fixture::new(seed, 0);
        for round in 0..60 {
            fixture.advance();
            if round % 13 == 12 {
                fixture = fixture.reopen();
            }
            if round % 4 == 0 {
                fixture.check();
            }
        }
    }
}

#[test]
fn soon_after_a_restart_an_unknown_txid_seldom_costs_a_read() {
    let fixture = Fixture::new(3, 8).reopen();
    let unknown = |coin| TxBuilder::new([Utxo::genesis(coin)]).fee_sat(77_777).build().txid();
    let costs_a_read = |txid: &Txid| {
        let before = READS.get();
        assert_eq!(fixture.store.locate(txid).unwrap(), None);
        READS.get() > before
    };
    let give_up_at = std::time::Instant::now() + Duration::from_secs(60);
    while (0..200).map(unknown).filter(costs_a_read).count() > 100 {
        assert!(std::time::Instant::now() < give_up_at, "the runs have no filters");
        std::thread::sleep(Duration::from_millis(5));
    }
    fixture.check();
}

#[test]
fn a_failed_commit_changes_nothing_and_can_be_repeated() {
    for failures in [1, u32::MAX] {
        let mut fixture = Fixture::new(7, 3);
        for successes in 0..24 {
            let (commit, commits) = (fixture.history.next_commit(), 3 + successes as usize);
            FAULT_PLAN.set((successes, failures));
            let result = fixture.commit(&commit);
            FAULT_PLAN.set((0, 0));
            if let Err(error) = result {
                assert!(matches!(error, StoreError::Io(_)), "{error}");
                let found = fixture.commits_in(fixture.copy().path()).unwrap();
                assert!(found == commits || (failures > 1 && found == commits + 1));
                fixture.history.compare_coins(&fixture.store, &fixture.model).unwrap();
                fixture.commit(&commit).unwrap();
            }
        }
        fixture.reopen().check();
    }
}

#[test]
fn a_torn_commit_is_dropped() {
    let mut fixture = Fixture::new(8, 6).reopen();
    let before = fixture.copy();
    fixture.advance();
    let fixture = fixture.reopen();
    let log = fs::read(fixture.dir.path().join(log::FILE)).unwrap();
    let intact = fs::read(before.path().join(log::FILE)).unwrap().len();
    for len in (intact..log.len()).step_by(37) {
        // Until the record is whole, nothing that it supersedes has been deleted.
        let torn = fixture.copy();
        for entry in fs::read_dir(before.path()).unwrap().map(Result::unwrap) {
            if entry.file_name() != ledger::FILE {
                fs::copy(entry.path(), torn.path().join(entry.file_name())).unwrap();
            }
        }
        fs::write(torn.path().join(log::FILE), &log[..len]).unwrap();
        assert_eq!(fixture.commits_in(torn.path()), Some(6), "with {len} bytes of log");
    }
}

#[test]
fn damage_never_gives_a_wrong_answer() {
    let fixture = Fixture::new(9, 5).reopen();
    let (mut damages, mut noticed) = (0, 0);
    for entry in fs::read_dir(fixture.dir.path()).unwrap().map(Result::unwrap) {
        let bytes = fs::read(entry.path()).unwrap();
        let len = bytes.len();
        let flipped = [0, 13, 20, len / 3, len / 2, len - 1].map(|at| {
            let mut bytes = bytes.clone();
            bytes[at] ^= 1 << (at % 8);
            Some(bytes)
        });
        let others = [Some(bytes[..len / 2].to_vec()), Some(vec![0; len]), Some(Vec::new()), None];
        for damaged in flipped.into_iter().chain(others) {
            let copy = fixture.copy();
            let path = copy.path().join(entry.file_name());
            damaged
                .map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes))
                .unwrap();
            damages += 1;
            noticed += usize::from(fixture.commits_in(copy.path()) != Some(5));
        }
    }
    // The rest fell on bytes that no read needed.
    assert!(noticed > damages * 9 / 10, "only {noticed} of {damages} were noticed");
}

#[test]
fn the_pages_of_a_forgotten_run_do_not_pass_for_those_of_a_later_one() {
    let [earlier, later] = [(); 2].map(|()| Fixture::new(14, 1));
    let run_of = |fixture: &Fixture| {
        let paths = fs::read_dir(fixture.dir.path()).unwrap().map(|entry| entry.unwrap().path());
        paths
            .filter(|path| path.extension().is_some_and(|extension| extension == "run"))
            .last()
            .unwrap()
    };
    fs::copy(run_of(&earlier), run_of(&later)).unwrap();
    assert_ne!(later.commits_in(later.dir.path()), Some(1));
}

#[test]
fn a_ruling_outlasts_a_start_over() {
    let fixture = Fixture::new(16, 2);
    let tip = fixture.store.load().unwrap().tip.unwrap();
    fixture.store.rule_out(&tip).unwrap();
    fixture.store.give_up("the others have gone on", &[]);
    let stored = fixture.reopen().store.load().unwrap();
    assert_eq!((stored.tip, stored.ruled_out), (None, vec![tip]));
}

#[test]
fn runs_stay_few_and_pruned_blocks_go() {
    let mut fixture = Fixture::new(10, 0);
    for _ in 0..100 {
        fixture.advance();
        lock(&fixture.store.writer).wait_for_merges();
    }
    let names = fs::read_dir(fixture.dir.path()).unwrap().map(|entry| entry.unwrap().file_name());
    let (runs, others): (Vec<_>, Vec<_>) =
        names.partition(|name| name.to_str().unwrap().ends_with(".run"));
    assert!(runs.len() <= 10, "{runs:?}");
    assert_eq!(others.len(), 2 + fixture.history.unpruned_blocks());
    fixture.check();
}

/// The files are two commits of this history, from when each record and each body stood alone.
#[test]
fn a_store_in_the_first_format_is_read_and_carried_on() {
    let mut fixture = Fixture::new(11, 0);
    fixture.history.is_linked = false;
    (0..2).for_each(|_| fixture.advance());
    drop(fixture.store);
    fixture.dir = tempfile::tempdir().unwrap();
    let files = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/chain/tests/first-format");
    for entry in fs::read_dir(files).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), fixture.dir.path().join(entry.file_name())).unwrap();
    }
    fixture.store = DiskChainStore::open(fixture.dir.path()).unwrap();
    for _ in 0..10 {
        fixture.check();
        fixture.advance();
    }
    let fixture = fixture.reopen();
    fixture.check();
    assert!(matches!(fixture.store.index().secret, secret::Secret::Xxh3(_)));
}

/// The names are stored, so they must never change. The key and the message are those of the test vectors that
/// come with SipHash's reference implementation.
#[test]
fn a_new_ledger_names_its_coins_by_siphash() {
    use bitcoin::hashes::Hash;
    use bitcoin::hex::DisplayHex;
    let fixture = Fixture::new(1, 1).reopen();
    assert!(matches!(fixture.store.index().secret, secret::Secret::Sip { .. }));

    let key = [0x0706_0504_0302_0100, 0x0f0e_0d0c_0b0a_0908];
    let secret = secret::Secret::Sip { key, seed: 0 };
    let txid = Txid::from_byte_array(std::array::from_fn(|at| at as u8));
    assert_eq!(secret.pointer_key(&txid, 0), 0x7127_512f_72f2_7cce);
    assert_eq!(secret.record_name(&txid).to_lower_hex_string(), "7c3956ca5eeafc3e363e9d55");
}

#[test]
fn a_block_that_is_stored_before_it_is_connected_reads_the_same() {
    let mut fixture = Fixture::new(12, 2);
    for _ in 0..10 {
        let (commit, tip) = (fixture.history.next_commit(), fixture.model.load().unwrap().tip);
        let (headers, steps, pruned) = Default::default();
        let blocks = commit.blocks.clone();
        fixture
            .commit(&Commit {
                backfilled: vec![],
                headers,
                blocks,
                steps,
                pruned,
                tip: tip.unwrap(),
            })
            .unwrap();
        fixture.commit(&commit).unwrap();
        fixture.check();
    }
}

#[test]
fn outputs_of_any_size_and_number_are_read_back() {
    let script = |first: u8, len: usize| Script::new(&[&[first][..], &vec![7; len - 1]].concat());
    let paying = |coin, scripts: &[Script]| {
        let builder = TxBuilder::new([Utxo::genesis(coin)]);
        scripts.iter().fold(builder, |builder, script| builder.pay(0, script.clone())).build()
    };
    let mut txs: Vec<Tx> = (0..)
        .zip([1, 34, 35, 252, 253, 10_000, 10_001, 70_000])
        .flat_map(|(at, len)| [(2 * at, script(0x51, len)), (2 * at + 1, script(0x6a, len))])
        .map(|(coin, script)| paying(coin, &[script]))
        .collect();
    txs.push(paying(100, &vec![script(0x51, 10_000); 33]));
    txs.push(paying(101, &vec![script(0x51, 22); 2_999]));

    let mut fixture = Fixture::new(13, 0);
    let commit = fixture.history.commit_of(txs);
    fixture.commit(&commit).unwrap();
    fixture.check();
    fixture.reopen().check();
}

/// Coins in the order of the ledger look to the kernel like the start of a scan.
#[cfg(target_os = "linux")]
#[test]
fn a_coin_that_is_not_in_the_page_cache_brings_in_no_other_pages() {
    let read_bytes = || -> u64 {
        let counters = fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
        let count = counters.lines().find_map(|line| line.strip_prefix("read_bytes: "));
        count.map_or(0, |count| count.parse().unwrap())
    };
    let txs = Vec::from_iter((0..20_000).map(|coin| TxBuilder::new([Utxo::genesis(coin)]).build()));
    let mut fixture = Fixture::new(17, 0);
    let commit = fixture.history.commit_of(txs.clone());
    fixture.commit(&commit).unwrap();
    let look_up = |tx: &Tx| assert!(fixture.store.locate(&tx.txid()).unwrap().is_some());
    // This leaves only the ledger to be read.
    txs.iter().for_each(look_up);
    let ledger = File::open(fixture.dir.path().join(ledger::FILE)).unwrap();
    rustix::fs::fadvise(&ledger, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    let before = read_bytes();
    txs[..txs.len() / 5].iter().for_each(look_up);
    let (read, needed) = (read_bytes() - before, ledger.metadata().unwrap().len() / 5);
    assert!(read <= needed + (64 << 10), "{read} bytes for {needed}");
}

/// A crash drops a commit, and a rival block of the same shape takes its place. Then the disk gives
/// back what the dropped one wrote, to the file whose name ends in `suffix`.
fn a_dropped_commit_comes_back(suffix: &str) {
    let pay = |coin| vec![TxBuilder::new(vec![Utxo::genesis(coin)]).build()];
    let mut fixture = Fixture::new(15, 0);
    let mut rival = History::new(15);
    let first = fixture.history.commit_of(pay(0));
    rival.commit_of(pay(0));
    fixture.commit(&first).unwrap();
    let mut fixture = fixture.reopen();
    let (before, dropped) = (fixture.copy(), fixture.copy());
    DiskChainStore::open(dropped.path()).unwrap().commit(&rival.commit_of(pay(1))).unwrap();
    let second = fixture.history.commit_of(pay(2));
    fixture.commit(&second).unwrap();
    let written = |dir: &Path| {
        let mut entries = fs::read_dir(dir).unwrap().map(Result::unwrap);
        let is_written = |entry: &fs::DirEntry| {
            entry.file_name().to_str().unwrap().ends_with(suffix)
                && fs::read(entry.path()).ok()
                    != fs::read(before.path().join(entry.file_name())).ok()
        };
        entries.find(is_written).unwrap().path()
    };
    let spoiled = fixture.copy();
    fs::copy(written(dropped.path()), written(spoiled.path())).unwrap();
    let store = DiskChainStore::open(spoiled.path()).unwrap();
    let txid = pay(2)[0].txid();
    let found = store.locate(&txid);
    assert!(matches!(found, Err(StoreError::Damaged(_))), "{found:?}");
}

#[test]
fn the_run_of_a_dropped_commit_does_not_pass_for_its_rivals() {
    a_dropped_commit_comes_back(".run");
}

#[test]
fn the_ledger_pages_of_a_dropped_commit_do_not_pass_for_its_rivals() {
    a_dropped_commit_comes_back(ledger::FILE);
}
