//! The operator's named accounts, from a file that is read again whenever it changes.
//!
//! Only the server that checks their passwords needs it. A gateway tells its nodes whose call it passes on, and with
//! which quota.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use ferro_chain::hashing::sha256;
use ferro_settings::{ConfigError, Source, read_text};
use serde::{Deserialize, Serialize};

use crate::renewal::{self, Renewable, Renewed};

/// A request's header that names an [`Account`]. It needs the operator's password, and the role `account`.
pub const ACCOUNT_HEADER: &str = "ferro-account";
const MAX_ID: u32 = 4_000_000_000;
const MAX_NAME_BYTES: usize = 64;

/// One account, as a node needs to know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// What its records are stored under. 0 is the wallet of `wallet_auth`.
    pub id: u32,
    /// The most disk that its open records may take.
    pub quota_bytes: u64,
    /// The same for its armed ones.
    pub armed_quota_bytes: u64,
    /// The most outpoints that it may watch.
    pub max_watched: u32,
}

/// One entry of `listaccounts`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
#[allow(missing_docs, reason = "`help listaccounts` explains them")]
pub struct Totals {
    pub id: u32,
    pub name: Option<String>,
    pub open: u64,
    pub settled: u64,
    pub armed: u64,
    pub watched: u64,
    pub open_bytes: u64,
    pub armed_bytes: u64,
    pub unpaid_bytes: u64,
    pub unpaid_armed_bytes: u64,
    pub ancestor_bytes: u64,
    pub ended_bytes: u64,
    pub tombstones: u64,
    pub fees_sat: u64,
    pub quota_bytes: Option<u64>,
    pub armed_quota_bytes: Option<u64>,
    pub max_watched: Option<u32>,
}

/// The result of `listaccounts`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Listing {
    /// By their ids.
    pub accounts: Vec<Totals>,
}

/// The accounts that are in the file now. Clones share them.
#[derive(Clone)]
pub struct Accounts(Arc<Renewed<List>>);

/// The hash of a client's credentials, so that the time of a look-up says nothing of a password.
pub(crate) type Token = [u8; 32];

#[derive(Default)]
struct List {
    /// The server's other passwords, and the setting of each.
    taken: HashMap<Token, &'static str>,
    by_token: HashMap<Token, Account>,
    by_id: BTreeMap<u32, (String, Account)>,
}

/// One section of the file.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Section {
    id: u32,
    password: String,
    quota_bytes: Option<u64>,
    armed_quota_bytes: Option<u64>,
    max_watched: Option<u32>,
}

impl Accounts {
    /// Reads the file, and goes on following it. No account may have one of the `taken` passwords, which come
    /// with the names of their settings.
    pub fn load(path: &Path, taken: &[(&'static str, &str)]) -> Result<Self, ConfigError> {
        Renewed::load_after(Some(&List::beside(taken)), vec![path.to_owned()]).map(Self)
    }

    /// Fails as [`load`](Self::load) would.
    pub fn check(path: &Path, taken: &[(&'static str, &str)]) -> Result<(), ConfigError> {
        let files = renewal::read::<List>(&[path.to_owned()])?;
        List::from_files(&files, Some(&List::beside(taken))).map(drop)
    }

    /// What to tell the operator while the file is not the one in use.
    pub fn warning(&self) -> Option<String> {
        self.0.warning()
    }

    /// Gives `listing` the names and the quotas, and the accounts that have saved nothing: all, or only `viewer`.
    pub fn complete(&self, listing: Listing, viewer: Option<u32>) -> Listing {
        let mut all = BTreeMap::from_iter(listing.accounts.into_iter().map(|it| (it.id, it)));
        let ids = viewer.map_or(0..=MAX_ID, |id| id..=id);
        for (&id, (name, account)) in self.0.get().by_id.range(ids) {
            let totals = all.entry(id).or_insert_with(|| Totals { id, ..Totals::default() });
            (totals.name, totals.quota_bytes) = (Some(name.clone()), Some(account.quota_bytes));
            totals.armed_quota_bytes = Some(account.armed_quota_bytes);
            totals.max_watched = Some(account.max_watched);
        }
        Listing { accounts: all.into_values().collect() }
    }

    pub(crate) fn find(&self, token: &Token) -> Option<Account> {
        self.0.get().by_token.get(token).copied()
    }
}

/// That of credentials as a client encodes them.
pub(crate) fn token_of(encoded: &[u8]) -> Token {
    sha256(&[encoded])
}

fn token_for(credentials: &str) -> Token {
    token_of(BASE64_STANDARD.encode(credentials).as_bytes())
}

impl List {
    /// An empty one.
    fn beside(taken: &[(&'static str, &str)]) -> Self {
        let taken = taken.iter().map(|(key, credentials)| (token_for(credentials), *key)).collect();
        Self { taken, ..Self::default() }
    }
}

impl Renewable for List {
    type File = (PathBuf, String);
    const NAME: &str = "list of accounts";

    fn read_file(path: &Path) -> Result<Self::File, ConfigError> {
        let text = read_text(path).map_err(|error| ConfigError::in_file(path, error))?;
        Ok((path.to_owned(), text))
    }

    fn from_files(files: &[Self::File], old: Option<&Self>) -> Result<Self, ConfigError> {
        let source = Source::of(&files[0].0, &files[0].1);
        let taken = old.map(|old| old.taken.clone()).unwrap_or_default();
        let mut list = Self { taken, ..Self::default() };
        let in_use = old.iter().flat_map(|old| &old.by_id);
        let old_ids = HashMap::<_, _>::from_iter(in_use.map(|(id, (name, _))| (name, *id)));
        for (name, section) in source.parse::<BTreeMap<String, Section>>()? {
            let Section { id, password, quota_bytes, armed_quota_bytes, max_watched } = section;
            let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_@".contains(c);
            let is_name = (1..=MAX_NAME_BYTES).contains(&name.len()) && name.chars().all(is_plain);
            source.require(
                is_name,
                &name,
                "is no name: use up to 64 letters, digits, `-`, `_` and `@`",
            )?;
            source.require(
                !password.is_empty(),
                &format!("{name}.password"),
                "must not be empty",
            )?;
            source.require_in(1..=MAX_ID, &format!("{name}.id"), id)?;
            if let Some((other, _)) = list.by_id.get(&id) {
                let fix = format!(
                    "must differ from that of `{other}`, or they would share their records"
                );
                source.require(false, &format!("{name}.id"), &fix)?;
            }
            // Either would move a client away from its slots, and leave its revoked states armed there.
            let token = token_for(&format!("{name}:{password}"));
            if let Some(key) = list.taken.get(&token) {
                let fix = format!("must differ from `{key}`, whose client would lose its records");
                source.require(false, &format!("{name}.password"), &fix)?;
            }
            if let Some(old_id) = old_ids.get(&name).filter(|old_id| **old_id != id) {
                let fix = format!("must stay {old_id}, under which its records are stored");
                source.require(false, &format!("{name}.id"), &fix)?;
            }
            let account = Account {
                id,
                quota_bytes: quota_bytes.unwrap_or(16 << 20),
                armed_quota_bytes: armed_quota_bytes.unwrap_or(256 << 20),
                max_watched: max_watched.unwrap_or(10_000),
            };
            list.by_token.insert(token, account);
            list.by_id.insert(id, (name, account));
        }
        Ok(list)
    }
}

/// As [`ACCOUNT_HEADER`] has it.
impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, quota_bytes, armed_quota_bytes, max_watched } = self;
        write!(f, "{id} {quota_bytes} {armed_quota_bytes} {max_watched}")
    }
}

impl FromStr for Account {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let numbers: Result<Vec<u64>, _> = text.split(' ').map(str::parse).collect();
        let [id, quota_bytes, armed_quota_bytes, watched] =
            numbers.map_err(drop)?.try_into().map_err(drop)?;
        let id = u32::try_from(id).ok().filter(|id| (1..=MAX_ID).contains(id)).ok_or(())?;
        Ok(Self {
            id,
            quota_bytes,
            armed_quota_bytes,
            max_watched: watched.try_into().map_err(drop)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_file_moves_a_client_away_from_its_records() {
        let renew = |old: &List, name: &str, id: u32, password: &str| {
            let text = format!("[{name}]\nid = {id}\npassword = '{password}'\n");
            List::from_files(&[("accounts.toml".into(), text)], Some(old))
                .map_err(|it| it.to_string())
        };
        let list = renew(&List::beside(&[("wallet_auth", "wallet:w")]), "alice", 1, "a").unwrap();
        assert!(renew(&list, "wallet", 2, "w").err().unwrap().contains("`wallet_auth`"));
        assert!(renew(&list, "alice", 2, "a").err().unwrap().contains("must stay 1"));
        for (name, id, password) in [("wallet", 2, "other"), ("carol", 1, "a"), ("alice", 1, "w")] {
            assert!(renew(&list, name, id, password).is_ok());
        }
    }
}
