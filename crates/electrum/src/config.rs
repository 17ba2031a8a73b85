//! The server's settings. `docs/electrum.toml` explains them.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use ferro_rpc::client::{CallError, parse_url};
use ferro_rpc::tls::CertificateFiles;
use ferro_settings::{ConfigError, Override, Source};
use serde::Deserialize;

/// Everything that a server is told.
#[derive(Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The `https://host:port` of a node or a gateway.
    pub url: String,
    /// A `user:password` of it.
    pub auth: String,
    /// Or the cookie file in a node's data directory.
    pub cookie: Option<PathBuf>,
    /// The authorities that sign its certificate, if not the system's.
    pub ca: Option<PathBuf>,
    /// Whether `url` may be `http` although it is on another machine.
    ///
    /// It spares a test network its certificates. It is off because whoever reads that traffic has the passwords. Turn
    /// it on only on a network that you trust. See `journal/tls.md`.
    pub allow_cleartext_url: bool,
    /// Where the index is kept.
    pub dir: PathBuf,
    /// Where clients connect over plain TCP.
    pub listen: SocketAddr,
    /// Whether that may be off loopback. It is off because wallets would show their scripts and transactions to the
    /// network. Turn it on for wallets that lack TLS.
    pub allow_cleartext: bool,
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
    ///
    /// A cap spares the server long reads. There is none by default, because anyone could pay a channel's script often
    /// enough to stop its Lightning node. Set one only where no such node connects. See `journal/long-histories.md`.
    pub history: Option<usize>,
    /// The memory of all connections: requests, replies and subscriptions.
    pub client_bytes: usize,
}

impl Tls {
    pub(crate) fn files(&self) -> CertificateFiles {
        CertificateFiles { certificate: self.certificate.clone(), key: self.key.clone() }
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            url: "http://127.0.0.1:18643".to_owned(),
            auth: String::new(),
            cookie: None,
            ca: None,
            allow_cleartext_url: false,
            dir: PathBuf::new(),
            listen: SocketAddr::from(([127, 0, 0, 1], 60401)),
            allow_cleartext: false,
            tls: None,
            limits: Limits::default(),
            log: "info".to_owned(),
            log_json: false,
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self { connections: 20_000, subscriptions: 50_000, history: None, client_bytes: 1 << 30 }
    }
}

impl Config {
    /// Reads the file at `path`, if there is one, and then `overrides`. A path in the file is relative to it.
    pub fn load(path: Option<&Path>, overrides: &[Override]) -> Result<Self, ConfigError> {
        let source = Source::read(path.unwrap_or(Path::new("/dev/null")), overrides)?;
        let mut config: Self = source.parse()?;
        let lacks_auth = config.auth.is_empty() && config.cookie.is_none();
        for (key, is_missing, other) in
            [("auth", lacks_auth, ", or --cookie"), ("dir", config.dir.as_os_str().is_empty(), "")]
        {
            if is_missing {
                let problem =
                    format!("give --{key}, or `{key}` in the file that --config names{other}");
                return Err(ConfigError { place: format!("`{key}` is missing"), problem });
            }
        }
        match config.cookie {
            Some(_) => {
                source.require(config.auth.is_empty(), "cookie", "cannot be used with `auth`")?
            }
            None => source.require_password("auth", &config.auth)?,
        }
        source.require_log_filter(&config.log)?;
        if !config.url.contains("://") {
            config.url.insert_str(0, if config.ca.is_some() { "https://" } else { "http://" });
        }
        if let Err(error) = parse_url(&config.url, config.allow_cleartext_url) {
            let fix = matches!(error, CallError::Cleartext(_))
                .then_some(". Use https://, or set `allow_cleartext_url = true`");
            source.require(
                false,
                "url",
                &format!("is wrong: {error}{}", fix.unwrap_or_default()),
            )?;
        }
        source.require_private("", config.listen, config.allow_cleartext)?;
        let Limits { connections, subscriptions, history, client_bytes } = config.limits;
        source.require_in(1..=1_000_000, "limits.connections", connections)?;
        source.require_in(1..=10_000_000, "limits.subscriptions", subscriptions)?;
        source.require_in(1..=1_000_000, "limits.history", history.unwrap_or(1))?;
        source.require_in(16 << 20..=1 << 40, "limits.client_bytes", client_bytes)?;
        let home = path.and_then(Path::parent).unwrap_or(Path::new(""));
        let files = config.tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key]);
        files
            .chain(&mut config.ca)
            .chain(&mut config.cookie)
            .chain([&mut config.dir])
            .for_each(|file| *file = home.join(&file));
        Ok(config)
    }
}
