//! The flags that say which node or gateway a command calls.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use ferro_daemon::config::{NodeFile, RpcSection, Source, read_text};
use ferro_launcher::NodeEntry;
use ferro_rpc::client::{CallError, Client, Security};
use ferro_rpc::tls::Trust;

#[derive(Debug, clap::Args)]
pub struct Target {
    /// The directory of a network that `ferro net up` is running
    #[arg(long, env = "FERRO_DIR")]
    dir: Option<PathBuf>,
    /// Which of its nodes, by name or position [default: the first builder]
    #[arg(long, requires = "dir")]
    node: Option<String>,
    /// Instead of --dir, a server's own settings, which give its address and credentials
    #[arg(long, value_name = "FILE", conflicts_with_all = ["node", "cookie"])]
    config: Option<PathBuf>,
    /// Or its address, such as https://host:18643 [default: 127.0.0.1:18643]
    #[arg(long, conflicts_with = "node")]
    url: Option<String>,
    /// Its credentials. The variable keeps them out of the process list
    #[arg(long, value_name = "USER:PASSWORD", env = "FERRO_AUTH", hide_env_values = true)]
    auth: Option<String>,
    /// Or the cookie file in its data directory
    #[arg(long, value_name = "FILE")]
    cookie: Option<PathBuf>,
    /// The authority that has signed its certificate, or that certificate itself [default: the system's]
    #[arg(long, value_name = "FILE", env = "FERRO_CA")]
    ca: Option<PathBuf>,
    /// Send the password to another machine without TLS
    // It is off for the same reason as a node's `rpc.allow_cleartext`.
    #[arg(long, env = "FERRO_ALLOW_CLEARTEXT", value_parser = clap::builder::BoolishValueParser::new())]
    allow_cleartext: bool,
}

/// A node or a gateway, and how to call it.
pub struct Server {
    pub url: String,
    pub credentials: Credentials,
    security: Security,
}

/// What a client must know, or where to read it.
pub enum Credentials {
    Given(String),
    /// Read for each try, because a node that is starting has yet to replace its old cookie.
    Cookie(PathBuf),
}

impl Target {
    pub fn names_a_server(&self) -> bool {
        [&self.dir, &self.config, &self.cookie].iter().any(|path| path.is_some())
            || self.url.is_some()
            || self.auth.is_some()
    }

    pub fn resolve(&self) -> anyhow::Result<Server> {
        let (port, credentials) = match (&self.config, &self.cookie, &self.dir, &self.auth) {
            (Some(path), ..) => read_settings(path)?,
            (_, Some(cookie), ..) => (RpcSection::default(), Credentials::Cookie(cookie.clone())),
            (_, _, Some(dir), _) if self.url.is_none() => return self.resolve_in(dir),
            (.., Some(auth)) => (RpcSection::default(), Credentials::Given(auth.clone())),
            _ => bail!("give a network with --dir, or a node with --config, --cookie or --auth"),
        };
        let trust = port.tls.iter().fold(Trust::authorities(self.ca.as_deref())?, Trust::with_own);
        let mut url = self.url.clone().unwrap_or_else(|| own_address(port.listen).to_string());
        if !url.contains("://") {
            let has_tls = port.tls.is_some() || self.ca.is_some() && self.config.is_none();
            url.insert_str(0, if has_tls { "https://" } else { "http://" });
        }
        let allow_cleartext = self.allow_cleartext || port.allow_cleartext && self.url.is_none();
        Ok(Server { url, credentials, security: Security { trust, allow_cleartext } })
    }

    fn resolve_in(&self, dir: &Path) -> anyhow::Result<Server> {
        let nodes = NodeEntry::load_all(dir)?;
        let wanted = self.node.as_deref().unwrap_or("0");
        let by_name = nodes.iter().find(|node| node.name == wanted);
        let Some(node) = by_name.or_else(|| nodes.get(wanted.parse::<usize>().ok()?)) else {
            let names: Vec<&str> = nodes.iter().map(|node| node.name.as_str()).collect();
            bail!("there is no node `{wanted}`; the nodes are {}", names.join(", "));
        };
        // A network is off loopback only if its plan has asked for that.
        let security =
            Security { trust: Trust::authorities(self.ca.as_deref())?, allow_cleartext: true };
        Ok(Server {
            url: node.rpc.clone(),
            credentials: Credentials::Given(node.auth.clone()),
            security,
        })
    }
}

impl Server {
    pub fn client(&self) -> anyhow::Result<Client> {
        self.client_as(&self.credentials.load()?)
    }

    pub fn client_as(&self, auth: &str) -> anyhow::Result<Client> {
        match Client::secured(&self.url, auth, &self.security) {
            Err(error @ CallError::Cleartext(_)) => {
                bail!("{error}: use https://, or add --allow-cleartext")
            }
            client => Ok(client?),
        }
    }
}

/// How the server with these settings takes calls.
fn read_settings(path: &Path) -> anyhow::Result<(RpcSection, Credentials)> {
    let source = Source::read(path, &[])?;
    if source.has("nodes") || source.has("copies") {
        let ferro_gateway::Config { listen, tls, allow_cleartext, auth, .. } =
            ferro_gateway::Config::load(path)?;
        return Ok((
            RpcSection { listen, tls, allow_cleartext, ..RpcSection::default() },
            Credentials::Given(auth),
        ));
    }
    if source.has("dir") || source.has("url") {
        let config = ferro_electrum::Config::load(Some(path), &[])?;
        let ferro_electrum::Monitor { mut listen, auth, allow_cleartext, tls } =
            config.monitor.clone();
        if listen.port() == 0 {
            let address = read(&config.monitor_address_file());
            let address = address.and_then(|address| Ok(address.parse()?));
            listen = address.context(CallError::NotConnected("it has not started".into()))?;
        }
        let credentials =
            auth.map_or(Credentials::Cookie(config.cookie_file()), Credentials::Given);
        return Ok((
            RpcSection { listen, tls, allow_cleartext, ..RpcSection::default() },
            credentials,
        ));
    }
    let file = NodeFile::load(path, &[])?;
    let credentials = file
        .rpc
        .auth
        .clone()
        .map_or_else(|| Credentials::Cookie(file.cookie_file()), Credentials::Given);
    Ok((file.rpc, credentials))
}

/// Where this machine reaches a server of its own that listens on `listen`.
fn own_address(listen: SocketAddr) -> SocketAddr {
    match listen {
        _ if !listen.ip().is_unspecified() => listen,
        SocketAddr::V4(_) => (Ipv4Addr::LOCALHOST, listen.port()).into(),
        SocketAddr::V6(_) => (Ipv6Addr::LOCALHOST, listen.port()).into(),
    }
}

impl Credentials {
    pub fn load(&self) -> anyhow::Result<String> {
        match self {
            Self::Given(auth) => Ok(auth.clone()),
            Self::Cookie(path) => read(path),
        }
    }

    pub fn differ_from(&self, tried: &str) -> bool {
        matches!(self, Self::Cookie(path) if read(path).is_ok_and(|cookie| cookie != tried))
    }
}

/// A text file, without the space around it.
pub fn read(path: &Path) -> anyhow::Result<String> {
    let text = read_text(path).with_context(|| format!("cannot read {}", path.display()));
    Ok(text?.trim().to_owned())
}
