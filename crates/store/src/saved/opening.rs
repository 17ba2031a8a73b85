//! The ways to open a log: as it is, after an upgrade, after a salvage, or only to read what is intact.

use std::io;
use std::path::Path;

use super::disk::{Directory, OsDirectory};
use super::error::Failure;
use super::log::{Log, NOTE_FILE};
use super::reader::SavedReader;
use super::salvage::{Remains, Salvaged, Spared};
use super::segment::Segment;
use super::twins::{IsEnding, NO_ENDINGS};
use super::upgrade::OldRemains;
use super::{Record, upgrade};
use crate::dir::is_shortage;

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
pub fn open_log(dir: Box<dyn Directory>, path: &Path, is_ending: IsEnding) -> Result<Log, Failure> {
    let names = dir.names()?;
    let has = |file| names.iter().any(|name| name == file);
    if has(upgrade::TABLE_FILE) {
        upgrade::upgrade(&*dir, path)?;
    } else if has(upgrade::UNFINISHED_FILE) {
        upgrade::finish(&*dir)?;
    } else if !has(NOTE_FILE) && Segment::open_all(&*dir)?.is_empty() {
        Log::create(&*dir)?;
    }
    Log::open(dir, path, is_ending)
}

/// The same, and a bad sector counts as damage, although the system reports it like any failure.
pub fn open_intact_log(
    dir: impl Fn() -> io::Result<Box<dyn Directory>>,
    path: &Path,
) -> Result<Log, Failure> {
    let is_disks =
        |error: &io::Error| !is_shortage(error) && error.kind() != io::ErrorKind::PermissionDenied;
    match open_log(dir()?, path, NO_ENDINGS) {
        Err(Failure::Io(error)) if is_disks(&error) && Remains::find(&*dir()?)?.shows_damage() => {
            Err(Failure::Damaged(error.to_string()))
        }
        opened => opened,
    }
}

/// Salvages whatever keeps the log from opening, since the operator has asked for that.
pub fn salvage_log(
    dir: impl Fn() -> io::Result<Box<dyn Directory>>,
    path: &Path,
    marks: &[Record],
    on_damage: impl FnOnce(Option<Spared>),
) -> Result<Salvaged, Failure> {
    let failure = match open_log(dir()?, path, NO_ENDINGS) {
        Ok(log) => {
            return Ok(Salvaged { kept: log.reader().locate_from(0).count(), damage: Vec::new() });
        }
        Err(failure) if failure.is_shortage() => return Err(failure),
        Err(failure) => failure,
    };
    if let Some(remains) = OldRemains::find(&*dir()?)? {
        on_damage(None);
        return remains.rewrite(&*dir()?, path, failure.detail(), marks);
    }
    let remains = Remains::find(&*dir()?)?;
    on_damage(remains.spared);
    remains.rewrite(dir()?, path, failure.detail(), marks)
}

/// Salvages whatever shows a loss, unless no file gives anything back. Then there is nothing to offer, and the next
/// start may find the disk whole.
pub fn open_or_salvage_log(
    dir: impl Fn() -> io::Result<Box<dyn Directory>>,
    path: &Path,
    (marks, is_ending): (&[Record], IsEnding),
    mut on_damage: impl FnMut(Option<Spared>),
) -> Result<Opened, Failure> {
    let failure = match open_log(dir()?, path, is_ending) {
        Ok(log) => return Ok(Opened::Sound(log)),
        Err(failure) if failure.is_shortage() => return Err(failure),
        Err(failure) => failure,
    };
    // A bad sector is an error of the system.
    let is_damage = matches!(failure, Failure::Damaged(_));
    if let Some(remains) = OldRemains::find(&*dir()?)? {
        if remains.is_away || !is_damage && !remains.has_bad_sectors {
            return Err(failure);
        }
        on_damage(None);
        report(remains.rewrite(&*dir()?, path, failure.detail(), marks)?);
        return open_or_salvage_log(dir, path, (marks, is_ending), on_damage);
    }
    let remains = Remains::find(&*dir()?)?;
    if remains.is_away || !is_damage && !remains.shows_damage() {
        return Err(failure);
    }
    on_damage(remains.spared);
    let cause = failure.detail();
    if !remains.fits(&*dir()?) {
        return Ok(Opened::InPlace(remains.into_reader(path, cause), dir()?));
    }
    let reopened = remains.rewrite(dir()?, path, cause.clone(), marks).and_then(|salvaged| {
        report(salvaged);
        open_log(dir()?, path, is_ending)
    });
    reopened.map(Opened::Sound).or_else(|failure| {
        tracing::warn!(error = failure.detail(), "cannot salvage the saved packages");
        Ok(Opened::InPlace(Remains::find(&*dir()?)?.into_reader(path, cause), dir()?))
    })
}

fn report(Salvaged { kept, damage }: Salvaged) {
    tracing::warn!(kept, ?damage, "salvaged the saved packages. The old files end in .damaged");
}
