//! The flags that say which node or gateway a command calls.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use ferro_daemon::config::{NodeFile, RpcSection, read_text};
use ferro_launcher::NodeEntry;

#[derive(Debug, clap::Args)]
pub struct Target {
    /// The directory of a network that `ferro net up` is running
    #[arg(long, env = "FERRO_DIR")]
    dir: Option<PathBuf>,
    /// Which of its nodes, by name or position [default: the first builder]
    #[arg(long, requires = "dir")]
    node: Option<String>,
    /// Instead of --dir, a node's own settings, which give its address and credentials
    #[arg(long, value_name = "FILE", conflicts_with_all = ["node", "cookie"])]
    config: Option<PathBuf>,
    /// Or its address [default: 127.0.0.1:18643]
    #[arg(long, conflicts_with = "node")]
    url: Option<String>,
    /// Its credentials. The variable keeps them out of the process list
    #[arg(long, value_name = "USER:PASSWORD", env = "FERRO_AUTH", hide_env_values = true)]
    auth: Option<String>,
    /// Or the cookie file in its data directory
    #[arg(long, value_name = "FILE")]
    cookie: Option<PathBuf>,
}

/// What a client must know, or where to read it.
pub enum Credentials {
    Given(String),
    /// Read for each try, because a node that is starting has yet to replace its old cookie.
    Cookie(PathBuf),
}

impl Target {
    /// The node's URL and credentials.
    pub fn resolve(&self) -> anyhow::Result<(String, Credentials)> {
        let file = self.config.as_ref().map(|path| NodeFile::load(path, &[])).transpose()?;
        let credentials = match (&file, &self.cookie, &self.dir, &self.auth) {
            (Some(file), ..) => match &file.rpc.auth {
                Some(auth) => Credentials::Given(auth.clone()),
                None => Credentials::Cookie(file.cookie_file()),
            },
            (_, Some(cookie), ..) => Credentials::Cookie(cookie.clone()),
            (_, _, Some(dir), _) if self.url.is_none() => return self.resolve_in(dir),
            (.., Some(auth)) => Credentials::Given(auth.clone()),
            _ => bail!("give a network with --dir, or a node with --config, --cookie or --auth"),
        };
        let listen = file.map_or_else(RpcSection::default, |file| file.rpc).listen;
        let url = self.url.clone().unwrap_or_else(|| listen.to_string());
        Ok((if url.contains("://") { url } else { format!("http://{url}") }, credentials))
    }

    fn resolve_in(&self, dir: &Path) -> anyhow::Result<(String, Credentials)> {
        let nodes = NodeEntry::load_all(dir)?;
        let wanted = self.node.as_deref().unwrap_or("0");
        let by_name = nodes.iter().find(|node| node.name == wanted);
        let Some(node) = by_name.or_else(|| nodes.get(wanted.parse::<usize>().ok()?)) else {
            let names: Vec<&str> = nodes.iter().map(|node| node.name.as_str()).collect();
            bail!("there is no node `{wanted}`; the nodes are {}", names.join(", "));
        };
        Ok((node.rpc.clone(), Credentials::Given(node.auth.clone())))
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
