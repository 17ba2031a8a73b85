//! The server's settings. `docs/electrum.toml` explains them.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use ferro_daemon::config::{ConfigError, Override, Source};
use ferro_rpc::client::Client;
use serde::Deserialize;

/// Everything that a server is told.
#[derive(Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The `http://host:port` of a node or a gateway.
    pub url: String,
    /// A `user:password` of it.
    pub auth: String,
    /// Where the index is kept.
    pub dir: PathBuf,
    /// Where clients connect over plain TCP.
    pub listen: SocketAddr,
    /// Where they connect over TLS, if anywhere.
    pub tls: Option<Tls>,
    /// What clients may take.
    pub limits: Limits,
    /// Which events are logged.
    pub log: String,
    /// Whether to log one JSON object a line. Turn it on when a program reads the log.
    pub log_json: bool,
}

/// The encrypted port.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    /// Where clients connect.
    pub listen: SocketAddr,
    /// A PEM file of the server's certificate, followed by its chain.
    pub certificate: PathBuf,
    /// A PEM file of its key.
    pub key: PathBuf,
}

/// What clients may take.
#[derive(Clone, Copy, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Connections, from all addresses.
    pub connections: usize,
    /// Scripts that one connection follows.
    pub subscriptions: usize,
    /// Transactions in one script's history.
    pub history: usize,
    /// The memory of all connections: requests, replies and subscriptions.
    pub client_bytes: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            url: "http://127.0.0.1:18643".to_owned(),
            auth: String::new(),
            dir: PathBuf::new(),
            listen: SocketAddr::from(([127, 0, 0, 1], 60401)),
            tls: None,
            limits: Limits::default(),
            log: "info".to_owned(),
            log_json: false,
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self { connections: 20_000, subscriptions: 50_000, history: 100_000, client_bytes: 1 << 30 }
    }
}

impl Config {
    /// Reads the file at `path`, if there is one, and then `overrides`. A path in the file is relative to it.
    pub fn load(path: Option<&Path>, overrides: &[Override]) -> Result<Self, ConfigError> {
        let source = Source::read(path.unwrap_or(Path::new("/dev/null")), overrides)?;
        let mut config: Self = source.parse()?;
        for (key, value) in [("auth", config.auth.as_ref()), ("dir", config.dir.as_os_str())] {
            if value.is_empty() {
                let problem = format!("give --{key}, or `{key}` in the file that --config names");
                return Err(ConfigError { place: format!("`{key}` is missing"), problem });
            }
        }
        source.require_password("auth", &config.auth)?;
        source.require_log_filter(&config.log)?;
        if !config.url.contains("://") {
            config.url.insert_str(0, "http://");
        }
        let is_url = config.url.starts_with("http://") && Client::new(&config.url, "").is_ok();
        let fix = "must be like \"http://host:port\", with the password in `auth`";
        source.require(is_url && !config.url.contains('@'), "url", fix)?;
        let Limits { connections, subscriptions, history, client_bytes } = config.limits;
        source.require_in(1..=1_000_000, "limits.connections", connections)?;
        source.require_in(1..=10_000_000, "limits.subscriptions", subscriptions)?;
        source.require_in(1..=1_000_000, "limits.history", history)?;
        source.require_in(16 << 20..=1 << 40, "limits.client_bytes", client_bytes)?;
        let home = path.and_then(Path::parent).unwrap_or(Path::new(""));
        let files = config.tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key]);
        files.chain([&mut config.dir]).for_each(|file| *file = home.join(&file));
        Ok(config)
    }
}
