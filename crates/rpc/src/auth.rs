//! HTTP Basic authentication, against a configured password or a cookie file.

use std::fmt;
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use axum::http::{HeaderMap, StatusCode};
use base64::prelude::{BASE64_STANDARD, Engine};
use subtle::ConstantTimeEq;

use crate::accounts::{ACCOUNT_HEADER, Account, Accounts, Token, token_of};
use crate::roles::Denial;
pub use crate::roles::{Access, ByRole, ROLE_HEADER, Role};

const COOKIE_PREFIX: &str = "__cookie__:";

/// What a client must know.
#[derive(Clone, PartialEq, Eq)]
pub enum Auth {
    /// This `user:password`.
    Password(String),
    /// A password drawn at each start and written to this file, which only its owner can read.
    Cookie(PathBuf),
}

impl fmt::Debug for Auth {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Password(_) => f.write_str("Password(..)"),
            Self::Cookie(path) => f.debug_tuple("Cookie").field(path).finish(),
        }
    }
}

/// Checks `Authorization` headers.
pub struct Authenticator {
    /// The credentials as a client encodes them, so that nothing is decoded for each request.
    tokens: Vec<(String, Role)>,
    accounts: Option<Accounts>,
}

/// Who makes one request. A server finds it among the request's extensions.
#[derive(Clone)]
pub struct Pass {
    /// What it may do.
    pub role: Role,
    /// Present if that is [`Role::Account`].
    pub account: Option<Account>,
    /// Where its password was found, if that can be taken back.
    listed: Option<(Accounts, Token)>,
}

impl Pass {
    /// See [`Role::viewer`].
    pub fn viewer(&self) -> Option<u32> {
        self.role.viewer(self.account)
    }

    /// Whether its password would still let it in as the same.
    pub fn is_valid(&self) -> bool {
        let id = |account: Option<Account>| account.map(|it| it.id);
        self.listed.as_ref().is_none_or(|(list, token)| id(list.find(token)) == id(self.account))
    }

    /// Who a request with these `headers` acts as.
    pub(crate) fn lowered_by(self, headers: &HeaderMap) -> Result<Self, Denial> {
        let role = self.role.lowered_by(headers)?;
        let named = || headers.get(ACCOUNT_HEADER)?.to_str().ok()?.parse().ok();
        let account = match role {
            Role::Account => Some(self.account.or_else(named).ok_or((
                StatusCode::BAD_REQUEST,
                "Ferro-Account must have an account's id and its three quotas\n",
            ))?),
            _ => None,
        };
        Ok(Self { role, account, ..self })
    }
}

impl Authenticator {
    /// Writes the cookie, if there is to be one.
    pub fn new(auth: &Auth) -> io::Result<Self> {
        let token = match auth {
            Auth::Password(credentials) => BASE64_STANDARD.encode(credentials),
            Auth::Cookie(path) => BASE64_STANDARD.encode(make_cookie(path)?),
        };
        Ok(Self { tokens: vec![(token, Role::Operator)], accounts: None })
    }

    /// Also lets in this `user:password`, in `role`.
    pub fn with(mut self, role: Role, credentials: &str) -> Self {
        self.tokens.push((BASE64_STANDARD.encode(credentials), role));
        self
    }

    /// Also lets in these.
    pub fn with_accounts(self, accounts: Option<Accounts>) -> Self {
        Self { accounts, ..self }
    }

    /// Whom `authorization` lets in.
    pub(crate) fn pass(&self, authorization: &[u8]) -> Option<Pass> {
        let listed = self.accounts.as_ref().and_then(|accounts| {
            let (scheme, given) = authorization.split_at_checked("Basic ".len())?;
            let token =
                scheme.eq_ignore_ascii_case(b"Basic ").then(|| token_of(given.trim_ascii()))?;
            let (account, listed) = (Some(accounts.find(&token)?), Some((accounts.clone(), token)));
            Some(Pass { role: Role::Account, account, listed })
        });
        listed
            .or_else(|| Some(Pass { role: self.role(authorization)?, account: None, listed: None }))
    }

    /// The same among the passwords of the settings. Takes the same time wherever a guess first differs.
    pub fn role(&self, authorization: &[u8]) -> Option<Role> {
        let (scheme, given) = authorization.split_at_checked("Basic ".len())?;
        let is_given = |token: &str| bool::from(given.trim_ascii().ct_eq(token.as_bytes()));
        let (_, role) = self.tokens.iter().find(|(token, _)| is_given(token))?;
        scheme.eq_ignore_ascii_case(b"Basic ").then_some(*role)
    }
}

/// A new cookie, or the last one if the disk cannot be written: the node must run all the same.
fn make_cookie(path: &Path) -> io::Result<String> {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).map_err(io::Error::other)?;
    let credentials = format!("{COOKIE_PREFIX}{}", faster_hex::hex_string(&secret));
    let Err(error) = write_cookie(path, &credentials) else { return Ok(credentials) };
    tracing::warn!(?path, %error, "cannot write a new cookie: only the last one will do, if it is there");
    let is_whole =
        |cookie: &String| cookie.starts_with(COOKIE_PREFIX) && cookie.len() == credentials.len();
    Ok(fs::read_to_string(path).ok().filter(is_whole).unwrap_or(credentials))
}

/// Renames the cookie into place, so that a client never reads half of one.
fn write_cookie(path: &Path, credentials: &str) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    let mut file =
        OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    file.write_all(credentials.as_bytes())?;
    fs::rename(draft, path)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    fn header(credentials: &str) -> Vec<u8> {
        format!("Basic {}", BASE64_STANDARD.encode(credentials)).into_bytes()
    }

    #[test]
    fn admits_only_the_password() {
        let authenticator = Authenticator::new(&Auth::Password("alice:secret".into())).unwrap();
        let authenticator = authenticator.with(Role::Wallet, "bob:other");
        assert_eq!(authenticator.role(&header("alice:secret")), Some(Role::Operator));
        assert_eq!(authenticator.role(&header("bob:other")), Some(Role::Wallet));
        assert!(authenticator.role(b"basic YWxpY2U6c2VjcmV0").is_some());
        for wrong in [&header("alice:secre")[..], &header("alice:secrets"), b"", b"Basic "] {
            assert!(authenticator.role(wrong).is_none());
        }
    }

    #[test]
    fn the_last_cookie_serves_if_no_new_one_can_be_written() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join(".cookie");
        Authenticator::new(&Auth::Cookie(path.clone())).unwrap();
        fs::create_dir(path.with_added_extension("new")).unwrap();
        let second = Authenticator::new(&Auth::Cookie(path.clone())).unwrap();
        assert!(second.role(&header(&fs::read_to_string(&path).unwrap())).is_some());
    }

    #[test]
    fn a_cookie_is_private_and_new_at_each_start() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join(".cookie");
        let first = Authenticator::new(&Auth::Cookie(path.clone())).unwrap();
        let second = Authenticator::new(&Auth::Cookie(path.clone())).unwrap();

        let cookie = header(&fs::read_to_string(&path).unwrap());
        assert!(second.role(&cookie).is_some() && first.role(&cookie).is_none());
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    }
}
