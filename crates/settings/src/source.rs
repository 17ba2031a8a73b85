//! A TOML file that can point at its own lines, and the flags that override it.

use std::collections::HashMap;
use std::fmt::Display;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use serde::de::DeserializeOwned;
use toml::de::DeTable;
use toml::{Table, Value};

use crate::read_text;

/// What is wrong with a setting, and where.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{place}: {problem}")]
pub struct ConfigError {
    /// A file and line, or a flag.
    pub place: String,
    /// What is wrong there, and what would be right.
    pub problem: String,
}

impl ConfigError {
    /// Blames a whole file.
    pub fn in_file(path: &Path, problem: impl ToString) -> Self {
        Self { place: path.display().to_string(), problem: problem.to_string() }
    }
}

/// One setting given outside the file, written `section.name=value`. The value is TOML, or else
/// taken as a string.
#[derive(Clone, Debug, PartialEq)]
pub struct Override {
    /// The dotted name.
    pub key: String,
    /// The value.
    pub value: Value,
}

impl Override {
    /// Sets `key` to `value`.
    pub fn new(key: &str, value: impl Into<Value>) -> Self {
        Self { key: key.to_owned(), value: value.into() }
    }

    /// Puts the setting into a parsed file.
    pub fn apply(&self, mut table: &mut Table) -> Result<(), ConfigError> {
        let mut names = self.key.split('.');
        let last = names.next_back().unwrap_or_default();
        for name in names {
            let section = table.entry(name).or_insert_with(|| Table::new().into()).as_table_mut();
            table = section.ok_or_else(|| self.error(format!("`{name}` is not a section")))?;
        }
        table.insert(last.to_owned(), self.value.clone());
        Ok(())
    }

    fn error(&self, problem: impl ToString) -> ConfigError {
        let place = format!("the flag that sets {} = {}", self.key, self.value);
        ConfigError { place, problem: problem.to_string() }
    }
}

impl FromStr for Override {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (key, value) = text.split_once('=').ok_or("write it as section.name=value")?;
        let value = value.trim();
        Ok(Self::new(key.trim(), value.parse().unwrap_or_else(|_| Value::from(value))))
    }
}

/// A file of settings, and the flags that override it.
pub struct Source<'a> {
    path: PathBuf,
    text: String,
    overrides: &'a [Override],
}

impl<'a> Source<'a> {
    /// Reads the file at `path`.
    pub fn read(path: &Path, overrides: &'a [Override]) -> Result<Self, ConfigError> {
        let text = read_text(path).map_err(|error| ConfigError::in_file(path, error))?;
        Ok(Self { path: path.to_owned(), text, overrides })
    }

    /// Takes the `text` that was read from `path`.
    pub fn of(path: &Path, text: &str) -> Self {
        Self { path: path.to_owned(), text: text.to_owned(), overrides: &[] }
    }

    /// The file is judged alone, and then again after each override, so that the blame is exact.
    /// A later override may complete an earlier one, as a key does a certificate.
    pub fn parse<T: DeserializeOwned>(&self) -> Result<T, ConfigError> {
        let at_span = |error: toml::de::Error| {
            self.error_at(error.span().map(|span| span.start), &in_plain_words(&error))
        };
        let mut parsed: Result<T, ConfigError> = Ok(toml::from_str(&self.text).map_err(at_span)?);
        let mut table: Table = toml::from_str(&self.text).map_err(at_span)?;
        for flag in self.overrides {
            flag.apply(&mut table)?;
            let next =
                T::deserialize(table.clone()).map_err(|error| flag.error(in_plain_words(&error)));
            if !matches!((&parsed, &next), (Err(old), Err(new)) if old.problem == new.problem) {
                parsed = next;
            }
        }
        parsed
    }

    /// Blames the flag or line that set the dotted `key`, unless `holds`.
    pub fn require(&self, holds: bool, key: &str, fix: &str) -> Result<(), ConfigError> {
        if holds {
            return Ok(());
        }
        let problem = format!("`{key}` {fix}");
        Err(match self.overrides.iter().rfind(|flag| flag.key == key) {
            Some(flag) => flag.error(problem),
            None => self.error_at(self.offset_of(key), &problem),
        })
    }

    /// Requires `credentials`, the value of `key`, to be a user and a password.
    pub fn require_password(&self, key: &str, credentials: &str) -> Result<(), ConfigError> {
        let has_password =
            credentials.split_once(':').is_some_and(|(_, password)| !password.is_empty());
        self.require(has_password, key, "must be \"user:password\"")
    }

    /// Requires each of these keys to have a user and a password, and no two the same: they give
    /// different roles.
    pub fn require_passwords<'k>(
        &self,
        passwords: impl IntoIterator<Item = (&'k str, &'k str)>,
    ) -> Result<(), ConfigError> {
        let mut keys = HashMap::new();
        for (key, credentials) in passwords {
            self.require_password(key, credentials)?;
            if let Some(other) = keys.insert(credentials, key) {
                return self.require(false, key, &format!("must differ from `{other}`"));
            }
        }
        Ok(())
    }

    /// Requires the unencrypted port `listen` to be on loopback, unless the operator `allows` another. The
    /// names of its settings start with `section`.
    pub fn require_private(
        &self,
        section: &str,
        listen: SocketAddr,
        allows: bool,
    ) -> Result<(), ConfigError> {
        let fix = format!(
            "would take clients from other machines in the clear. Give those `[{section}tls]`, with a `certificate` and \
             its `key`. On a network that you trust, set `{section}allow_cleartext = true` instead"
        );
        self.require(
            allows || listen.ip().to_canonical().is_loopback(),
            &format!("{section}listen"),
            &fix,
        )
    }

    /// Whether the file has the dotted `key`.
    pub fn has(&self, key: &str) -> bool {
        self.offset_of(key).is_some()
    }

    /// Requires `filter`, the value of `log`, to say which events are logged.
    pub fn require_log_filter(&self, filter: &str) -> Result<(), ConfigError> {
        let targets = filter.parse::<tracing_subscriber::filter::Targets>();
        let levels = "must be one of off, error, warn, info, debug or trace, followed by any \
                      exceptions, as in \"warn,ferro_relay=debug\"";
        self.require(targets.is_ok_and(|targets| targets.default_level().is_some()), "log", levels)
    }

    /// Requires `value`, the value of `key`, to lie in `range`.
    pub fn require_in<T: PartialOrd + Display>(
        &self,
        range: RangeInclusive<T>,
        key: &str,
        value: T,
    ) -> Result<(), ConfigError> {
        let fix = format!("must be from {} to {}", range.start(), range.end());
        self.require(range.contains(&value), key, &fix)
    }

    fn offset_of(&self, key: &str) -> Option<usize> {
        let root = DeTable::parse(&self.text).ok()?;
        let mut names = key.split('.');
        let top = root.get_ref().get(names.next()?)?;
        Some(names.try_fold(top, |section, name| section.get_ref().get(name))?.span().start)
    }

    fn error_at(&self, offset: Option<usize>, problem: &str) -> ConfigError {
        let Some(before) = offset.and_then(|offset| self.text.get(..offset)) else {
            return ConfigError::in_file(&self.path, problem);
        };
        let place = format!("{}, line {}", self.path.display(), before.matches('\n').count() + 1);
        ConfigError { place, problem: problem.to_owned() }
    }
}

/// The parser names Rust's types, and an operator needs to know what to write.
fn in_plain_words(error: &toml::de::Error) -> String {
    let message = error.message();
    if message == "invalid socket address syntax" {
        return r#"write an IP address and a port, such as "127.0.0.1:18644", and no name"#.into();
    }
    let Some((found, expected)) = message.rsplit_once(", expected ") else { return message.into() };
    let expected = match expected {
        "u8" => "a whole number from 0 to 255",
        "u32" => "a whole number from 0 to 4294967295",
        "u64" | "usize" => "a whole number, with no sign, unit or quotes",
        "a boolean" => "true or false",
        other => other,
    };
    format!("{found}, expected {expected}")
}
