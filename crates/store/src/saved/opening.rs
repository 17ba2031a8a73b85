//! The ways to open a log: as it is, after an upgrade, after a salvage, or only to read what is intact.

use std::io;
use std::path::Path;

use super::disk::{Directory, OsDirectory};
use super::error::Failure;
use super::log::{Log, NOTE_FILE};
use super::reader::SavedReader;
use super::salvage::{Remains, Salvaged};
use super::segment::Segment;
use super::{Record, upgrade};

/// What a start has made of a store.
pub enum Opened {
    Sound(Log),
    /// It is damaged, and could not be rewritten.
    InPlace(SavedReader, Box<dyn Directory>),
}

pub fn os_directory(path: &Path) -> io::Result<Box<dyn Directory>> {
    Ok(Box::new(OsDirectory::create(path)?))
}

/// Refuses a log that is damaged.
pub fn open_log(dir: Box<dyn Directory>, path: &Path) -> Result<Log, Failure> {
    let names = dir.names()?;
    let has = |file| names.iter().any(|name| name == file);
    if has(upgrade::TABLE_FILE) {
        upgrade::upgrade(&*dir, path)?;
    } else if has(upgrade::UNFINISHED_FILE) {
        upgrade::finish(&*dir)?;
    } else if !has(NOTE_FILE) && Segment::open_all(&*dir)?.is_empty() {
        Log::create(&*dir)?;
    }
    Log::open(dir, path)
}

/// Salvages whatever keeps the log from opening, since the operator has asked for that.
pub fn salvage_log(
    dir: impl Fn() -> io::Result<Box<dyn Directory>>,
    path: &Path,
    marks: &[Record],
    on_damage: impl FnOnce(),
) -> Result<Salvaged, Failure> {
    let failure = match open_log(dir()?, path) {
        Ok(log) => {
            return Ok(Salvaged { kept: log.reader().locate_from(0).count(), damage: Vec::new() });
        }
        Err(failure) => failure,
    };
    let remains = find_remains(&*dir()?, &failure)?;
    on_damage();
    remains.rewrite(dir()?, path, failure.detail(), marks)
}

/// Salvages only what is sure to be damage. A disk that is away gives nothing back either, and the next
/// start may find it whole.
pub fn open_or_salvage_log(
    dir: impl Fn() -> io::Result<Box<dyn Directory>>,
    path: &Path,
    marks: &[Record],
    on_damage: impl FnOnce(),
) -> Result<Opened, Failure> {
    let failure = match open_log(dir()?, path) {
        Ok(log) => return Ok(Opened::Sound(log)),
        Err(failure) => failure,
    };
    let remains = find_remains(&*dir()?, &failure)?;
    // A bad sector is an error of the system.
    if remains.is_away || !matches!(failure, Failure::Damaged(_)) && !remains.shows_damage() {
        return Err(failure);
    }
    on_damage();
    let cause = failure.detail();
    if !remains.fits(&*dir()?) {
        return Ok(Opened::InPlace(remains.into_reader(path, cause), dir()?));
    }
    let reopened = remains.rewrite(dir()?, path, cause.clone(), marks).and_then(|salvaged| {
        let Salvaged { kept, damage } = salvaged;
        tracing::warn!(kept, ?damage, "salvaged the saved packages. The old files end in .damaged");
        open_log(dir()?, path)
    });
    reopened.map(Opened::Sound).or_else(|failure| {
        tracing::warn!(error = failure.detail(), "cannot salvage the saved packages");
        Ok(Opened::InPlace(Remains::find(&*dir()?)?.into_reader(path, cause), dir()?))
    })
}

fn find_remains(dir: &dyn Directory, cause: &Failure) -> Result<Remains, Failure> {
    if dir.names()?.iter().any(|name| name == upgrade::TABLE_FILE) {
        let detail = format!("a store of the older format cannot be salvaged: {}", cause.detail());
        return Err(io::Error::other(detail).into());
    }
    Remains::find(dir)
}
