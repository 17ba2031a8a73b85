//! Writes a snapshot of a node to a file. An earlier backup is replaced only by a whole one.

use std::collections::HashSet;
use std::fs::{self, File, OpenOptions, Permissions, TryLockError};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use ferro_daemon::config::text_reader;
use ferro_daemon::rpc::Origin;
use ferro_rpc::client::{CallError, Client};
use ferro_rpc::error::Code;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};

use super::origin::Head;
use super::transfer::{Failures, call_each};
use super::{list, progress};

/// Few enough for the node to answer within a gateway's patience.
const RECORDS_PER_PAGE: usize = 2_000;
const WRITE_BYTES: usize = 1 << 20;

#[derive(Deserialize)]
struct Page {
    packages: Vec<Box<RawValue>>,
    next: Option<String>,
    total: u64,
    store: Option<Origin>,
    #[serde(default)]
    unreadable: Vec<String>,
}

/// The file, until it is whole.
struct PartialFile {
    out: BufWriter<File>,
    entries: usize,
    /// Until it is written, in the first line.
    store: Option<Origin>,
    /// The txids of those that are written already.
    ancestors: HashSet<String>,
    failures: Failures,
}

pub async fn run(client: &Client, path: &Path) -> anyhow::Result<String> {
    // A link would be replaced, and what it leads to would stay old. To follow it would let its maker choose a victim.
    let is_plain = fs::symlink_metadata(path).map_or(true, |metadata| metadata.is_file());
    ensure!(is_plain, "a backup replaces only a regular file: give the real path of a link");
    let _lock = lock(&path.with_added_extension("lock"))?;
    let mut first = read_page(client.clone(), None).await?;
    let store = first.store.take().context("the node does not say whose records it has")?;
    if let Some(earlier) = head_of(path)? {
        earlier.may_be_replaced(&store)?;
    }
    let caveat = if store.complete { "" } else { ". The node may lack some, and the file says so" };

    let draft_path = path.with_added_extension("new");
    keep_if_needed(&draft_path, &store)?;
    let mut draft = PartialFile::create(&draft_path, store)?;
    draft.add_pages(first, client).await?;
    // A restore must not take a draft that lacks some for all that the node had.
    draft.write_line(&json!({"entries": draft.entries + draft.failures.count}).to_string())?;
    let PartialFile { out, entries, failures, .. } = draft;
    out.into_inner()?.sync_all()?;
    ensure!(failures.count == 0, "{failures}. The other {entries} are in {}", draft_path.display());
    fs::rename(draft_path, path)?;
    File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()?;
    Ok(format!("Wrote {entries} records to {}{caveat}", path.display()))
}

/// `None` if there is no file, or an empty one.
fn head_of(path: &Path) -> io::Result<Option<Head>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let line = BufReader::new(text_reader(file)).split(b'\n').next().transpose()?;
    Ok(line.as_deref().map(Head::read))
}

/// Moves aside what a failed backup has left, if it may have records that the node lacks.
fn keep_if_needed(draft: &Path, store: &Origin) -> io::Result<()> {
    let is_plain = fs::symlink_metadata(draft).is_ok_and(|metadata| metadata.is_file());
    let left = is_plain.then(|| head_of(draft).ok()??.store).flatten();
    match left.filter(|left| !store.includes(left)) {
        Some(_) => {
            let mut names = (1..).map(|number| draft.with_added_extension(format!("{number}")));
            let free = names.find(|name| fs::symlink_metadata(name).is_err());
            fs::rename(draft, free.expect("they have no end"))
        }
        None => Ok(()),
    }
}

/// Two backups at once would put each other's drafts in place.
fn lock(path: &Path) -> anyhow::Result<File> {
    // It stays, and another user may take the next backup.
    let lock = match File::create_new(path) {
        Ok(new) => {
            _ = new.set_permissions(Permissions::from_mode(0o644));
            new
        }
        Err(error) => (OpenOptions::new().append(true).open(path))
            .or_else(|_| File::open(path))
            .map_err(|_| error)?,
    };
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another backup to this file is running"),
        locked => Ok(locked.map(|()| lock)?),
    }
}

async fn read_page(client: Client, after: Option<String>) -> Result<Page, CallError> {
    list(&client, json!({"snapshot": true, "store": after.is_none(), "after": after, "limit": RECORDS_PER_PAGE})).await
}

impl PartialFile {
    fn create(path: &Path, store: Origin) -> anyhow::Result<Self> {
        // A draft that was left may be open to others.
        _ = fs::remove_file(path);
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        let (ancestors, failures) = Default::default();
        Ok(Self {
            out: BufWriter::with_capacity(WRITE_BYTES, file),
            entries: 0,
            store: Some(store),
            ancestors,
            failures,
        })
    }

    /// Adds `page` and those after it. The node reads each while the one before is being written.
    async fn add_pages(&mut self, mut page: Page, client: &Client) -> anyhow::Result<()> {
        let bar = progress(page.total);
        loop {
            let next = page.next.map(|after| tokio::spawn(read_page(client.clone(), Some(after))));
            page.unreadable.iter().for_each(|error| self.failures.note(error));
            for entry in &page.packages {
                self.add_ancestors_of(entry, client).await?;
                self.add(entry)?;
            }
            bar.inc(page.packages.len() as u64);
            let Some(next) = next else { break };
            page = next.await??;
        }
        bar.finish_and_clear();
        Ok(())
    }

    /// Those that do not fit in a record go ahead of the first that needs them.
    async fn add_ancestors_of(&mut self, entry: &RawValue, client: &Client) -> anyhow::Result<()> {
        #[derive(Deserialize)]
        struct Entry {
            #[serde(default)]
            ancestors: Vec<String>,
        }
        for txid in serde_json::from_str::<Entry>(entry.get())?.ancestors {
            if !self.ancestors.insert(txid.clone()) {
                continue;
            }
            let reply = call_each(client, "exportancestor", &[[txid]]).await?.remove(0);
            match reply.parse::<Box<RawValue>>() {
                Ok(ancestor) => self.add(&ancestor)?,
                // The node lets go of one only once no record needs it.
                Err(CallError::Rpc(error)) if error.code == Code::NotFound as i32 => {}
                Err(error) => self.failures.note(error),
            }
        }
        Ok(())
    }

    fn add(&mut self, entry: &RawValue) -> io::Result<()> {
        self.entries += 1;
        self.write_line(entry.get())
    }

    fn write_line(&mut self, object: &str) -> io::Result<()> {
        let Some(store) = self.store.take() else { return writeln!(self.out, "{object}") };
        let mut first: Map<String, Value> = serde_json::from_str(object)?;
        first.insert("store".to_owned(), json!(store));
        writeln!(self.out, "{}", Value::Object(first))
    }
}
