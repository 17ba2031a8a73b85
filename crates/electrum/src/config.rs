//! The server's settings. `docs/electrum.toml` explains them.

use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use ferro_rpc::auth::Auth;
use ferro_rpc::client::{CallError, parse_url};
use ferro_rpc::tls::{CertificateFiles, is_loopback};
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
    /// The balancers that name each client by the PROXY protocol. From any other address that is an error.
    pub proxies: Vec<IpAddr>,
    /// Where the operator's own wallets connect, if anywhere.
    pub private: Option<Private>,
    /// Where the operator asks how it is doing.
    pub monitor: Monitor,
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

/// The port whose clients act with a wallet's password, quota and events.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Private {
    /// Where they connect. Without `tls` it is on loopback.
    pub listen: SocketAddr,
    /// A wallet's `user:password` at the node.
    pub auth: Option<String>,
    /// Or a file that has one.
    pub cookie: Option<PathBuf>,
    /// With this it takes only TLS, and only clients that have a certificate.
    pub tls: Option<PrivateTls>,
}

/// What each end of a private connection shows.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PrivateTls {
    /// A PEM file of the server's certificate, followed by its chain.
    pub certificate: PathBuf,
    /// A PEM file of its key.
    pub key: PathBuf,
    /// A PEM file of the authorities that sign the clients' certificates.
    pub client_ca: PathBuf,
}

/// The port of `/health`, `/metrics` and `ferro status`.
#[derive(Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Monitor {
    /// Its address. By default it has any free port on loopback, so that several servers can share a machine.
    pub listen: SocketAddr,
    /// The `user:password` for all but `/health`. Without it, each start writes a cookie.
    pub auth: Option<String>,
    /// Whether `listen` may be off loopback without `tls`. It is off because the password would cross the network.
    /// Turn it on only on a network that you trust. See `journal/tls.md`.
    pub allow_cleartext: bool,
    /// With this it takes only TLS.
    pub tls: Option<CertificateFiles>,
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

impl PrivateTls {
    pub(crate) fn files(&self) -> CertificateFiles {
        CertificateFiles { certificate: self.certificate.clone(), key: self.key.clone() }
    }
}

impl Private {
    pub(crate) fn node_auth(&self) -> Auth {
        self.cookie
            .clone()
            .map_or(Auth::Password(self.auth.clone().unwrap_or_default()), Auth::Cookie)
    }

    fn check(&self, source: &Source) -> Result<(), ConfigError> {
        let has_one = self.auth.is_some() != self.cookie.is_some();
        source.require(has_one, "private", "needs either a wallet's `auth` or a `cookie`")?;
        self.auth.iter().try_for_each(|auth| source.require_password("private.auth", auth))?;
        source.require(
            self.tls.is_some() || is_loopback(self.listen.ip()),
            "private.listen",
            "would let other machines act as your wallet. Give it `[private.tls]`, with a `client_ca`",
        )
    }
}

impl Default for Monitor {
    fn default() -> Self {
        let listen = SocketAddr::from(([127, 0, 0, 1], 0));
        Self { listen, auth: None, allow_cleartext: false, tls: None }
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
            proxies: Vec::new(),
            private: None,
            monitor: Monitor::default(),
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
        config.private.iter().try_for_each(|private| private.check(&source))?;
        let Monitor { listen, auth, allow_cleartext, tls } = &config.monitor;
        source.require_private("monitor.", *listen, *allow_cleartext || tls.is_some())?;
        auth.iter().try_for_each(|auth| source.require_password("monitor.auth", auth))?;
        let Limits { connections, subscriptions, history, client_bytes } = config.limits;
        source.require_in(1..=1_000_000, "limits.connections", connections)?;
        source.require_in(1..=10_000_000, "limits.subscriptions", subscriptions)?;
        source.require_in(1..=1_000_000, "limits.history", history.unwrap_or(1))?;
        source.require_in(16 << 20..=1 << 40, "limits.client_bytes", client_bytes)?;
        config.resolve_paths(path.and_then(Path::parent).unwrap_or(Path::new("")));
        Ok(config)
    }

    /// Where a running server has written the address of its `monitor`.
    pub fn monitor_address_file(&self) -> PathBuf {
        self.dir.join("monitor.address")
    }

    /// Where it has written the password for that, unless it was given one.
    pub fn cookie_file(&self) -> PathBuf {
        self.dir.join("monitor.cookie")
    }

    pub(crate) fn node_auth(&self) -> Auth {
        self.cookie.clone().map_or(Auth::Password(self.auth.clone()), Auth::Cookie)
    }

    fn resolve_paths(&mut self, home: &Path) {
        let mut files = vec![&mut self.dir];
        files.extend(self.ca.iter_mut().chain(&mut self.cookie));
        files.extend(self.tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key]));
        files.extend(self.monitor.tls.iter_mut().flat_map(|it| [&mut it.certificate, &mut it.key]));
        if let Some(Private { cookie, tls, .. }) = &mut self.private {
            files.extend(cookie);
            let tls = tls.iter_mut();
            files.extend(tls.flat_map(|it| [&mut it.certificate, &mut it.key, &mut it.client_ca]));
        }
        files.into_iter().for_each(|file| *file = home.join(&file));
    }
}
