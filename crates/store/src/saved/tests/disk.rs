//! A directory in memory that can fail, and that knows what has been synced.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::io::Errno;

use crate::saved::disk::{Directory, DiskFile, RESERVE_FILE};

/// What each file holds, by name.
pub type Files = BTreeMap<String, Vec<u8>>;

/// Clones are the same directory.
#[derive(Clone, Debug, Default)]
pub struct Disk(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    contents: Vec<Versions<Vec<u8>>>,
    /// Each name's place in `contents`.
    names: Versions<BTreeMap<String, usize>>,
    /// How many more changes succeed before `failures` of them fail.
    fail_after: u32,
    failures: u32,
    /// Whether the next write is made and synced, and yet fails.
    next_write_lies: bool,
    /// What its files and its reserve may take together.
    capacity: Option<usize>,
    reserved: usize,
    /// Something else takes all free room at one in so many of the moments when the reserve gives some up.
    filler_wins_one_in: Option<u32>,
    releases: u32,
    /// Whether names take room: a page for each 20, as in a directory that is about half full.
    counts_names: bool,
    has_no_inodes: bool,
    /// How many more files open before a few fail to.
    shortage: Option<(i32, Errno)>,
    is_read_only: bool,
    is_unreadable: bool,
    /// The place of one file that cannot be read.
    unreadable_file: Option<usize>,
    /// The offset of a byte of the reserve's file that cannot be read.
    bad_in_reserve: Option<u64>,
}

impl State {
    fn taken_bytes(&self) -> usize {
        let files = self.names.cached.values();
        let sizes =
            files.map(|at| self.contents[*at].cached.len().saturating_sub(self.set_aside_for(*at)));
        let pages = if self.counts_names { self.names.cached.len() / 20 } else { 0 };
        self.reserved + sizes.sum::<usize>() + 4_096 * pages
    }

    fn set_aside_for(&self, file: usize) -> usize {
        if self.names.cached.get(RESERVE_FILE) == Some(&file) { self.reserved } else { 0 }
    }

    fn free_bytes(&self) -> usize {
        self.capacity.map_or(usize::MAX, |capacity| capacity.saturating_sub(self.taken_bytes()))
    }

    fn release(&mut self, kept_bytes: usize) {
        self.reserved = self.reserved.min(kept_bytes);
        if let Some(at) = self.names.cached.get(RESERVE_FILE) {
            self.contents[*at].cached.truncate(kept_bytes);
            self.contents[*at].synced.truncate(kept_bytes);
        }
        self.releases += 1;
        if self.filler_wins_one_in.is_some_and(|period| self.releases.is_multiple_of(period)) {
            self.capacity = Some(self.taken_bytes());
        }
    }

    fn check_room_for_a_name(&self) -> io::Result<()> {
        let needs_page = self.counts_names && self.names.cached.len() % 20 == 19;
        self.check_room(if needs_page { 4_096 } else { 0 })
    }

    fn check_room(&self, more: usize) -> io::Result<()> {
        if more > self.free_bytes() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

#[derive(Clone, Debug, Default)]
struct Versions<T> {
    cached: T,
    synced: T,
}

#[derive(Debug)]
struct OpenFile(Disk, usize);

impl Disk {
    pub fn holding(files: Files) -> Self {
        let names: BTreeMap<_, _> = files.keys().cloned().zip(0..).collect();
        let contents =
            files.into_values().map(|bytes| Versions { cached: bytes.clone(), synced: bytes });
        let names = Versions { cached: names.clone(), synced: names };
        Self(Arc::new(Mutex::new(State {
            contents: contents.collect(),
            names,
            ..State::default()
        })))
    }

    pub fn fail(&self, after: u32, failures: u32) {
        let mut state = self.0.lock().unwrap();
        (state.fail_after, state.failures) = (after, failures);
    }

    /// Has the next write reach the disk but fail, and all else fail after it.
    pub fn fail_after_a_whole_write(&self) {
        self.0.lock().unwrap().next_write_lies = true;
    }

    /// Leaves the files' bytes only in the cache, as if they had just been copied here.
    pub fn forget_syncs(&self) {
        self.0.lock().unwrap().contents.iter_mut().for_each(|file| file.synced.clear());
    }

    pub fn set_capacity(&self, bytes: usize) {
        self.0.lock().unwrap().capacity = Some(bytes);
    }

    /// Has something else take all of the disk's room but this much.
    pub fn leave_free(&self, bytes: usize) {
        let mut state = self.0.lock().unwrap();
        state.capacity = Some(state.taken_bytes() + bytes.min(state.free_bytes()));
    }

    pub fn let_a_filler_win_one_in(&self, releases: u32) {
        self.0.lock().unwrap().filler_wins_one_in = Some(releases);
    }

    pub fn count_names(&self) {
        self.0.lock().unwrap().counts_names = true;
    }

    pub fn run_short(&self, after_opens: i32, errno: Errno) {
        self.0.lock().unwrap().shortage = Some((after_opens, errno));
    }

    pub fn use_up_inodes(&self) {
        self.0.lock().unwrap().has_no_inodes = true;
    }

    pub fn set_read_only(&self, is_read_only: bool) {
        self.0.lock().unwrap().is_read_only = is_read_only;
    }

    pub fn set_unreadable(&self, is_unreadable: bool) {
        self.0.lock().unwrap().is_unreadable = is_unreadable;
    }

    pub fn spoil_file(&self, name: Option<&str>) {
        let mut state = self.0.lock().unwrap();
        state.unreadable_file = name.map(|name| state.names.cached[name]);
    }

    pub fn spoil_reserve_at(&self, offset: u64) {
        self.0.lock().unwrap().bad_in_reserve = Some(offset);
    }

    pub fn failures_left(&self) -> u32 {
        self.0.lock().unwrap().failures
    }

    /// What the next process would find if this one were killed now.
    pub fn after_kill(&self) -> Files {
        let state = self.0.lock().unwrap();
        let file =
            |(name, at): (&String, &usize)| (name.clone(), state.contents[*at].cached.clone());
        state.names.cached.iter().map(file).collect()
    }

    /// What was synced, and about half of the names, lengths and sectors that have changed since.
    pub fn after_power_cut(&self, seed: u64) -> Files {
        let (state, mut rng) = (self.0.lock().unwrap(), SmallRng::seed_from_u64(seed));
        let Versions { cached, synced } = &state.names;
        let mut files = Files::new();
        for name in synced.keys().chain(cached.keys().filter(|name| !synced.contains_key(*name))) {
            let Some(at) = if rng.random() { cached } else { synced }.get(name) else { continue };
            let Versions { cached, synced } = &state.contents[*at];
            let mut bytes = synced.clone();
            bytes.resize(rng.random_range(synced.len()..=cached.len()), 0);
            for (old, new) in bytes.chunks_mut(512).zip(cached.chunks(512)) {
                if rng.random() {
                    old.copy_from_slice(&new[..old.len()]);
                }
            }
            files.insert(name.clone(), bytes);
        }
        files
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> io::Result<T> {
        let mut state = self.0.lock().unwrap();
        if state.is_read_only {
            return Err(ErrorKind::ReadOnlyFilesystem.into());
        }
        if state.fail_after == 0 && state.failures > 0 {
            state.failures -= 1;
            return Err(ErrorKind::StorageFull.into());
        }
        state.fail_after = state.fail_after.saturating_sub(1);
        Ok(change(&mut state))
    }
}

impl Directory for Disk {
    fn names(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().unwrap().names.cached.keys().cloned().collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        if let Some((opens, errno)) = &mut self.0.lock().unwrap().shortage {
            *opens -= 1;
            if (-4..0).contains(opens) {
                return Err((*errno).into());
            }
        }
        if let State { is_read_only: true, names, .. } = &*self.0.lock().unwrap() {
            return Ok(Arc::new(OpenFile(self.clone(), names.cached[name])));
        }
        if let state = self.0.lock().unwrap()
            && !state.names.cached.contains_key(name)
        {
            state.check_room_for_a_name()?;
            if state.has_no_inodes {
                return Err(ErrorKind::StorageFull.into());
            }
        }
        let at = self.change(|State { contents, names, .. }| {
            *names.cached.entry(name.into()).or_insert_with(|| {
                contents.push(Versions::default());
                contents.len() - 1
            })
        })?;
        Ok(Arc::new(OpenFile(self.clone(), at)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.change(|state| {
            let at = state.names.cached.remove(from).unwrap();
            state.names.cached.insert(to.into(), at);
        })
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.lock().unwrap().check_room_for_a_name()?;
        self.change(|State { names, .. }| _ = names.cached.insert(to.into(), names.cached[from]))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change(|state| _ = state.names.cached.remove(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.change(|state| state.names.synced = state.names.cached.clone())
    }

    fn reserve(&self, bytes: u64) -> io::Result<()> {
        let mut state = self.0.lock().unwrap();
        if state.is_read_only {
            return Err(ErrorKind::ReadOnlyFilesystem.into());
        }
        state.check_room((bytes as usize).saturating_sub(state.reserved))?;
        if !state.names.cached.contains_key(RESERVE_FILE) {
            let at = state.contents.len();
            state.contents.push(Versions::default());
            state.names.cached.insert(RESERVE_FILE.into(), at);
        }
        match bytes {
            0 => state.release(0),
            _ => state.reserved = state.reserved.max(bytes as usize),
        }
        Ok(())
    }

    fn cut_reserve(&self, bytes: u64) -> io::Result<()> {
        self.0.lock().unwrap().release(bytes as usize);
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.0.lock().unwrap().free_bytes() as u64)
    }
}

impl DiskFile for OpenFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.0.lock().unwrap().contents[self.1].cached.len() as u64)
    }

    fn read(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let state = self.0.0.lock().unwrap();
        let is_spoilt = state.names.cached.get(RESERVE_FILE) == Some(&self.1)
            && state.bad_in_reserve.is_some_and(|bad| (offset..offset + len as u64).contains(&bad));
        if state.is_unreadable || state.unreadable_file == Some(self.1) || is_spoilt {
            return Err(io::Error::other("a bad sector"));
        }
        let bytes = state.contents[self.1].cached.get(offset as usize..offset as usize + len);
        Ok(bytes.ok_or(ErrorKind::UnexpectedEof)?.to_vec())
    }

    /// A write that fails may have made its first pages, as on a full disk.
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (offset, end) = (offset as usize, offset as usize + bytes.len());
        let set_aside = self.0.0.lock().unwrap().set_aside_for(self.1);
        let more = end.saturating_sub(set_aside.max(self.size()? as usize));
        self.0.0.lock().unwrap().check_room(more)?;
        let middle = offset.midpoint(end).next_multiple_of(4_096).min(end);
        for range in [offset..middle, middle..end].into_iter().filter(|range| !range.is_empty()) {
            self.0.change(|state| {
                let cached = &mut state.contents[self.1].cached;
                cached.resize(cached.len().max(range.end), 0);
                cached[range.clone()]
                    .copy_from_slice(&bytes[range.start - offset..range.end - offset]);
            })?;
        }
        if std::mem::take(&mut self.0.0.lock().unwrap().next_write_lies) {
            self.sync()?;
            self.0.fail(0, u32::MAX);
            return Err(ErrorKind::TimedOut.into());
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.0.change(|state| {
            let Versions { cached, synced } = &mut state.contents[self.1];
            synced.clone_from(cached);
        })
    }
}
