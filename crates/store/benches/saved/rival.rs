//! Our store, or the same group commit on fjall.

use std::path::Path;
use std::sync::mpsc;
use std::thread;

use anyhow::Result;
use ferro_store::{Change, Record, SavedError};

type Write = (Vec<Change>, Box<dyn FnOnce(Result<(), SavedError>) + Send>);

pub enum SavedStore {
    Ours(ferro_store::SavedStore),
    Fjall(Option<(mpsc::Sender<Write>, thread::JoinHandle<()>)>),
}

impl SavedStore {
    pub fn open(path: &Path, is_fjall: bool) -> Result<(Self, Vec<Record>)> {
        if !is_fjall {
            let (store, records) = ferro_store::SavedStore::open(path)?;
            return Ok((Self::Ours(store), records));
        }
        let database =
            fjall::Database::builder(path).cache_size(4 << 20).worker_threads(1).open()?;
        let options = || fjall::KeyspaceCreateOptions::default().max_memtable_size(8 << 20);
        let keyspace = database.keyspace("records", options)?;
        let mut records = Vec::new();
        for entry in keyspace.iter() {
            let (key, value) = entry.into_inner()?;
            records.push((u64::from_be_bytes(key[..].try_into()?), value.to_vec()));
        }
        let (queue, writes) = mpsc::channel::<Write>();
        let writer = thread::spawn(move || {
            while let Ok(first) = writes.recv() {
                let limit = if first.0.len() > 100 { 3 } else { 4_000 };
                let group: Vec<_> =
                    [first].into_iter().chain(writes.try_iter().take(limit)).collect();
                let mut batch = database.batch().durability(Some(fjall::PersistMode::SyncData));
                for (key, bytes) in group.iter().flat_map(|write| &write.0) {
                    match bytes {
                        Some(bytes) => batch.insert(&keyspace, key.to_be_bytes(), &bytes[..]),
                        None => batch.remove(&keyspace, key.to_be_bytes()),
                    }
                }
                batch.commit().unwrap();
                group.into_iter().for_each(|write| write.1(Ok(())));
            }
        });
        Ok((Self::Fjall(Some((queue, writer))), records))
    }

    pub fn write(
        &self,
        changes: Vec<Change>,
        done: impl FnOnce(Result<(), SavedError>) + Send + 'static,
    ) {
        match self {
            Self::Ours(store) => store.write(changes, done),
            Self::Fjall(open) => open.as_ref().unwrap().0.send((changes, Box::new(done))).unwrap(),
        }
    }
}

impl Drop for SavedStore {
    fn drop(&mut self) {
        if let Self::Fjall(open) = self {
            let (queue, writer) = open.take().unwrap();
            drop(queue);
            writer.join().unwrap();
        }
    }
}
