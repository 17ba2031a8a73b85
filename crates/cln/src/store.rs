//! What the plugin must not forget, in one redb file. Each change is whole, and on disk when it returns.

use std::fs::{File, OpenOptions};
use std::marker::PhantomData;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use bitcoin::{OutPoint, Txid};
use redb::{
    Database, ReadableDatabase, ReadableTable, ReadableTableMetadata, TableDefinition,
    WriteTransaction,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

const CACHE_BYTES: usize = 16 << 20;

/// The penalties that are yet to be armed, by their txids.
pub const QUEUE: Table<Penalty> = Table::new("queue");
/// The channels that have had a penalty, by their ids.
pub const CHANNELS: Table<Channel> = Table::new("channels");
/// The penalties that are armed under no output, by their channels' ids and then their txids.
pub const LOOSE: Table<Txid> = Table::new("loose");
/// The commitments that `lightningd` has broadcast, by their txids.
pub const CLOSES: Table<Close> = Table::new("closes");
/// The funding outputs that are yet to be watched, by their text.
pub const UNWATCHED: Table<OutPoint> = Table::new("unwatched");

#[derive(Serialize, Deserialize)]
pub struct Penalty {
    pub channel_id: String,
    pub penalty_tx: String,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Channel {
    /// The outputs under which its penalties are armed. A splice adds one.
    pub fundings: Vec<OutPoint>,
    /// Where d8508d99 kept its part of [`LOOSE`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    loose: Vec<Txid>,
    pub armed: u64,
    /// How many the node will never take.
    pub refused: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Close {
    pub funding: OutPoint,
    pub commitment: String,
    /// The latest child of its anchor.
    pub child: Option<Txid>,
    /// Why the node did not take the two, or else the commitment alone.
    pub refusal: Option<String>,
}

/// Holds values of `T` as JSON.
pub struct Table<T>(TableDefinition<'static, &'static str, &'static str>, PhantomData<T>);

impl<T> Table<T> {
    const fn new(name: &'static str) -> Self {
        Self(TableDefinition::new(name), PhantomData)
    }
}

pub struct Store(Database);

/// One change.
pub struct Tables(WriteTransaction);

impl Store {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        if !path.try_exists()? {
            // redb cannot open a file whose making was cut short.
            let draft = path.with_added_extension("new");
            let mut file = OpenOptions::new();
            file.write(true).create(true).truncate(true).mode(0o600);
            file.open(&draft)?;
            drop(Database::create(&draft)?);
            std::fs::rename(draft, path)?;
        }
        path.parent().map(|dir| File::open(dir)?.sync_all()).transpose()?;
        let store = Self(Database::builder().set_cache_size(CACHE_BYTES).open(path)?);
        if store.count(LOOSE).is_err() {
            store.write(Tables::create)?;
        }
        Ok(store)
    }

    pub fn write(&self, change: impl FnOnce(&Tables) -> anyhow::Result<()>) -> anyhow::Result<()> {
        block_in_place(|| {
            let tables = Tables(self.0.begin_write()?);
            change(&tables)?;
            Ok(tables.0.commit()?)
        })
    }

    pub fn get<T: DeserializeOwned>(
        &self,
        table: Table<T>,
        key: impl ToString,
    ) -> anyhow::Result<Option<T>> {
        get(&self.0.begin_read()?.open_table(table.0)?, key)
    }

    /// The first `limit` keys and values.
    pub fn list<T: DeserializeOwned>(
        &self,
        table: Table<T>,
        limit: usize,
    ) -> anyhow::Result<Vec<(String, T)>> {
        list(&self.0.begin_read()?.open_table(table.0)?, "", limit)
    }

    /// The same for one channel's part of [`LOOSE`].
    pub fn loose(&self, channel_id: &str, limit: usize) -> anyhow::Result<Vec<(String, Txid)>> {
        list(&self.0.begin_read()?.open_table(LOOSE.0)?, &format!("{channel_id} "), limit)
    }

    pub fn count<T>(&self, table: Table<T>) -> anyhow::Result<u64> {
        Ok(self.0.begin_read()?.open_table(table.0)?.len()?)
    }
}

impl Tables {
    /// Adds the tables that a new file lacks, or one of d8508d99.
    fn create(&self) -> anyhow::Result<()> {
        for table in [QUEUE.0, CHANNELS.0, CLOSES.0, UNWATCHED.0, LOOSE.0] {
            self.0.open_table(table)?;
        }
        let channels = list::<Channel>(&self.0.open_table(CHANNELS.0)?, "", usize::MAX)?;
        for (id, mut channel) in channels.into_iter().filter(|(_, it)| !it.loose.is_empty()) {
            channel.loose.drain(..).try_for_each(|txid| self.add_loose(&id, txid))?;
            self.put(CHANNELS, id, &channel)?;
        }
        Ok(())
    }

    pub fn add_loose(&self, channel_id: &str, txid: Txid) -> anyhow::Result<()> {
        self.put(LOOSE, format!("{channel_id} {txid}"), &txid)
    }

    pub fn get<T: DeserializeOwned>(
        &self,
        table: Table<T>,
        key: impl ToString,
    ) -> anyhow::Result<Option<T>> {
        get(&self.0.open_table(table.0)?, key)
    }

    pub fn put<T: Serialize>(
        &self,
        table: Table<T>,
        key: impl ToString,
        value: &T,
    ) -> anyhow::Result<()> {
        let (key, value) = (key.to_string(), serde_json::to_string(value)?);
        self.0.open_table(table.0)?.insert(key.as_str(), value.as_str())?;
        Ok(())
    }

    pub fn remove<T>(&self, table: Table<T>, key: impl ToString) -> anyhow::Result<()> {
        self.0.open_table(table.0)?.remove(key.to_string().as_str())?;
        Ok(())
    }
}

fn get<T: DeserializeOwned>(
    table: &impl ReadableTable<&'static str, &'static str>,
    key: impl ToString,
) -> anyhow::Result<Option<T>> {
    let value = table.get(key.to_string().as_str())?;
    Ok(value.map(|value| serde_json::from_str(value.value())).transpose()?)
}

fn list<T: DeserializeOwned>(
    table: &impl ReadableTable<&'static str, &'static str>,
    prefix: &str,
    limit: usize,
) -> anyhow::Result<Vec<(String, T)>> {
    let end = format!("{prefix}{}", char::MAX);
    let rows = table.range(prefix..end.as_str())?.take(limit).map(|row| {
        let (key, value) = row?;
        Ok((key.value().to_owned(), serde_json::from_str(value.value())?))
    });
    rows.collect()
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;
    use serde_json::{Value, json};

    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_splices_penalties_are_kept_apart_from_their_channel_even_from_an_earlier_file() {
        let dir = tempfile::tempdir().unwrap();
        let (path, raw) = (dir.path().join("ferro.redb"), || Table::<Value>::new("channels"));
        let txids = [1, 2, 3].map(|byte| Txid::from_byte_array([byte; 32]));
        let old = json!({"fundings": [], "loose": txids[..2], "armed": 2, "refused": 0});
        Store(Database::create(&path).unwrap()).write(|it| it.put(raw(), "a", &old)).unwrap();

        let store = Store::open(&path).unwrap();
        store.write(|tables| tables.add_loose("ab", txids[2])).unwrap();
        let row = store.get(raw(), "a").unwrap();
        assert_eq!(row, Some(json!({"fundings": [], "armed": 2, "refused": 0})));
        let listed = store.loose("a", 9).unwrap().into_iter().map(|(_, txid)| txid);
        assert_eq!(Vec::from_iter(listed), txids[..2]);
    }
}
