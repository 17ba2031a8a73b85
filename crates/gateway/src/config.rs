//! The gateway's file. `docs/gateway.toml` explains it.

use std::collections::HashSet;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use ferro_rpc::auth::{Auth, Authenticator, Role};
use ferro_rpc::client::{CallError, Client, Security, parse_url};
use ferro_rpc::tls::{CertificateFiles, Trust};
use ferro_settings::{ConfigError, Source};
use serde::Deserialize;

/// Sets of nodes are kept as bits. Three to five is usual.
const MAX_NODES: usize = 32;

/// Everything that a gateway is told.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where clients connect.
    pub listen: SocketAddr,
    /// With these, clients must use TLS.
    pub tls: Option<CertificateFiles>,
    /// Whether other machines may connect without.
    ///
    /// It spares a test network its certificates. It is off because whoever reads that traffic has the passwords. Turn
    /// it on only on a network that you trust. See `journal/tls.md`.
    #[serde(default)]
    pub allow_cleartext: bool,
    /// The authorities that sign the nodes' certificates, if not the system's.
    pub ca: Option<PathBuf>,
    /// The `user:password` that allows every call.
    pub auth: String,
    /// A `user:password` for the wallet role.
    pub wallet_auth: Option<String>,
    /// One for the read-only role.
    pub read_only_auth: Option<String>,
    /// One for the stranger role.
    pub stranger_auth: Option<String>,
    /// A file of named accounts. The gateway then needs the operator's password of each node.
    pub accounts: Option<PathBuf>,
    /// How many nodes must have a submission on disk before it is acknowledged. In a group, a majority
    /// always has.
    pub copies: usize,
    /// How much longer than the quickest node another is waited for, when it may not be needed.
    #[serde(default = "default_patience_ms")]
    pub patience_ms: u64,
    /// Which events are logged.
    #[serde(default = "default_log")]
    pub log: String,
    /// Whether to log one JSON object a line.
    ///
    /// It is off for the same reasons as a node's `log_json`: turn it on when a program reads the log.
    /// Nothing was measured, and no journal entry covers it.
    #[serde(default)]
    pub log_json: bool,
    /// The nodes, which should share no disk.
    pub nodes: Vec<NodeAddress>,
}

/// How to call one node.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeAddress {
    /// Its `https://host:port`.
    pub rpc: String,
    /// Its `user:password`.
    pub auth: String,
    /// Whether `rpc` may be `http` although the node is on another machine. It is off as the gateway's own is.
    #[serde(default)]
    pub allow_cleartext: bool,
}

impl NodeAddress {
    /// A client for it.
    pub fn client(&self, trust: &Trust) -> Result<Client, CallError> {
        let security = Security { trust: trust.clone(), allow_cleartext: self.allow_cleartext };
        Client::secured(&self.rpc, &self.auth, &security)
    }
}

impl Config {
    /// Reads the file at `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let source = Source::read(path, &[])?;
        let mut config: Self = source.parse()?;
        source.require_passwords(config.passwords().map(|(key, _, password)| (key, password)))?;
        source.require_log_filter(&config.log)?;
        let urls: HashSet<&str> =
            config.nodes.iter().map(|node| node.rpc.trim_end_matches('/')).collect();
        let count = config.nodes.len();
        source.require((1..=MAX_NODES).contains(&count), "nodes", "must list 1 to 32 nodes")?;
        source.require(
            urls.len() == count,
            "nodes",
            "lists a node twice, and one disk is not two",
        )?;
        for node in &config.nodes {
            let problem = match parse_url(&node.rpc, node.allow_cleartext) {
                Ok(_) => continue,
                Err(error @ CallError::Cleartext(_)) => {
                    format!("{error}. Use https://, or give that node `allow_cleartext = true`")
                }
                Err(error) => error.to_string(),
            };
            source.require(false, "nodes", &format!("has a wrong `rpc`: {problem}"))?;
        }
        source.require_in(1..=count, "copies", config.copies)?;
        source.require_in(10..=10_000, "patience_ms", config.patience_ms)?;
        source.require_private(
            "",
            config.listen,
            config.tls.is_some() || config.allow_cleartext,
        )?;
        let home = path.parent().unwrap_or(path);
        config.tls = config.tls.map(|tls| tls.within(home));
        config.ca = config.ca.map(|ca| home.join(ca));
        config.accounts = config.accounts.map(|accounts| home.join(accounts));
        Ok(config)
    }

    pub(crate) fn authenticator(&self) -> io::Result<Authenticator> {
        let operators = Authenticator::new(&Auth::Password(self.auth.clone()))?;
        let others = self.passwords().skip(1);
        Ok(others.fold(operators, |all, (_, role, password)| all.with(role, password)))
    }

    /// The passwords that no account may have, with their settings.
    pub fn taken_passwords(&self) -> Vec<(&'static str, &str)> {
        self.passwords().map(|(key, _, password)| (key, password)).collect()
    }

    /// Each password that is set, with its setting and its role. The operator's is first.
    fn passwords(&self) -> impl Iterator<Item = (&'static str, Role, &str)> {
        let all = [
            ("auth", Role::Operator, Some(self.auth.as_str())),
            ("wallet_auth", Role::Wallet, self.wallet_auth.as_deref()),
            ("read_only_auth", Role::ReadOnly, self.read_only_auth.as_deref()),
            ("stranger_auth", Role::Stranger, self.stranger_auth.as_deref()),
        ];
        all.into_iter().filter_map(|(key, role, password)| Some((key, role, password?)))
    }
}

fn default_patience_ms() -> u64 {
    200
}

fn default_log() -> String {
    "info".to_owned()
}
