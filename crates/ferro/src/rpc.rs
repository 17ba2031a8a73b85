//! `ferro rpc`: calls one method of one node, and prints the result.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail};
use clap::builder::{PossibleValue, StringValueParser, TypedValueParser};
use ferro_daemon::config::{NodeFile, RpcSection};
use ferro_daemon::rpc::{method_names, parameters};
use ferro_lab::client::{CallError, Client};
use ferro_lab::network::NodeEntry;
use serde_json::value::{RawValue, to_raw_value};

const RETRY: Duration = Duration::from_millis(200);

const EXAMPLES: &str = "\
Examples:
  ferro rpc --dir net help
  ferro rpc --dir net --node 3 getmempoolinfo
  ferro rpc --dir net getblock HASH verbosity=2
  ferro rpc --config /etc/ferro/node.toml getpeerinfo
  ferro rpc --cookie data/.cookie submitpackage @package.json";

#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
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
    /// Keep trying while the node is down or catching up
    #[arg(long)]
    wait: bool,
    /// How long to wait for the answer
    #[arg(long, value_name = "SECONDS", default_value_t = 900)]
    timeout: u64,
    /// The method; `help` lists them
    #[arg(value_parser = MethodName, hide_possible_values = true)]
    method: String,
    /// Its arguments, each as VALUE or NAME=VALUE. @FILE reads a value from a file, and @- from
    /// standard input
    #[arg(allow_negative_numbers = true)]
    arguments: Vec<String>,
}

/// Lists our methods for the shell to complete, yet takes any word: the node may be newer.
#[derive(Clone)]
struct MethodName;

/// What a client must know, or where to read it.
enum Credentials {
    Given(String),
    /// Read for each try, because a node that is starting has yet to replace its old cookie.
    Cookie(PathBuf),
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (url, credentials) = args.target()?;
    let params = params(&args.method, &args.arguments)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = loop {
        let auth = match &credentials {
            Credentials::Cookie(path) if args.wait && !path.exists() => {
                std::thread::sleep(RETRY);
                continue;
            }
            Credentials::Cookie(path) => read(path)?,
            Credentials::Given(auth) => auth.clone(),
        };
        let client = Client::new(&url, &auth)?.with_timeout(Duration::from_secs(args.timeout));
        match runtime.block_on(client.call::<Box<RawValue>>(&args.method, &params)) {
            Err(error) if args.wait && error.node_is_down() => std::thread::sleep(RETRY),
            Err(CallError::Http(_)) if credentials.differ_from(&auth) => {}
            Err(CallError::Rpc(error)) => {
                eprintln!("{error}");
                error.data.inspect(|data| eprintln!("{data:#}"));
                return Ok(ExitCode::FAILURE);
            }
            result => break result.with_context(|| url.clone())?,
        }
    };
    // As with bitcoin-cli, a string is printed bare and null not at all, which suits scripts.
    let text = match serde_json::from_str::<Option<String>>(result.get()) {
        Ok(None) => return Ok(ExitCode::SUCCESS),
        Ok(Some(text)) => text,
        Err(_) => indent(result.get()),
    };
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(ExitCode::SUCCESS),
    }
}

impl Args {
    /// The node's URL and credentials.
    fn target(&self) -> anyhow::Result<(String, Credentials)> {
        let file = self.config.as_ref().map(|path| NodeFile::load(path, &[])).transpose()?;
        let credentials = match (&file, &self.cookie, &self.dir, &self.auth) {
            (Some(file), ..) => match &file.rpc.auth {
                Some(auth) => Credentials::Given(auth.clone()),
                None => Credentials::Cookie(file.cookie_file()),
            },
            (_, Some(cookie), ..) => Credentials::Cookie(cookie.clone()),
            (_, _, Some(dir), _) if self.url.is_none() => return self.target_in(dir),
            (.., Some(auth)) => Credentials::Given(auth.clone()),
            _ => bail!("give a network with --dir, or a node with --config, --cookie or --auth"),
        };
        let listen = file.map_or_else(RpcSection::default, |file| file.rpc).listen;
        let url = self.url.clone().unwrap_or_else(|| listen.to_string());
        Ok((if url.contains("://") { url } else { format!("http://{url}") }, credentials))
    }

    fn target_in(&self, dir: &Path) -> anyhow::Result<(String, Credentials)> {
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
    fn differ_from(&self, tried: &str) -> bool {
        matches!(self, Self::Cookie(path) if read(path).is_ok_and(|cookie| cookie != tried))
    }
}

impl TypedValueParser for MethodName {
    type Value = String;

    fn parse_ref(
        &self,
        command: &clap::Command,
        arg: Option<&clap::Arg>,
        word: &OsStr,
    ) -> Result<String, clap::Error> {
        StringValueParser::new().parse_ref(command, arg, word)
    }

    fn possible_values(&self) -> Option<Box<dyn Iterator<Item = PossibleValue> + '_>> {
        Some(Box::new(method_names().map(PossibleValue::new)))
    }
}

/// Turns words into JSON. Those that are positional go under `args`, beside the named ones.
fn params(method: &str, words: &[String]) -> anyhow::Result<Box<RawValue>> {
    let (mut positional, mut named) = (Vec::new(), BTreeMap::new());
    for word in words {
        let is_name = |name: &&str| name.chars().all(|c| c.is_ascii_lowercase() || c == '_');
        match word.split_once('=').filter(|(name, _)| is_name(name)) {
            Some((name, word)) => {
                let parameter = parameters(method).find(|(known, _)| *known == name);
                named.insert(name, value(word, parameter)?);
            }
            None => positional.push(value(word, parameters(method).nth(positional.len()))?),
        }
    }
    named.insert("args", to_raw_value(&positional)?);
    Ok(to_raw_value(&named)?)
}

fn value(word: &str, parameter: Option<(&str, bool)>) -> anyhow::Result<Box<RawValue>> {
    let text = match word.strip_prefix('@') {
        Some("-") => io::read_to_string(io::stdin())?.trim().to_owned(),
        Some(path) => read(Path::new(path))?,
        None => word.to_owned(),
    };
    let is_text = parameter.is_some_and(|(_, is_text)| is_text) && text != "null";
    Ok(match serde_json::from_str(&text) {
        Ok(json) if !is_text => json,
        _ => to_raw_value(&text)?,
    })
}

fn read(path: &Path) -> anyhow::Result<String> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()));
    Ok(text?.trim().to_owned())
}

/// Lays out compact JSON. Parsing it instead would turn the amount 0.00001000 into 1e-5.
fn indent(json: &str) -> String {
    let (mut out, mut depth) = (String::new(), 0);
    let (mut in_string, mut is_escaped, mut previous) = (false, false, ' ');
    for c in json.chars() {
        if in_string {
            (in_string, is_escaped) = (is_escaped || c != '"', !is_escaped && c == '\\');
        } else {
            let (has_opened, closes) = (matches!(previous, '[' | '{'), matches!(c, ']' | '}'));
            depth = depth + usize::from(has_opened) - usize::from(closes);
            if has_opened != closes || previous == ',' {
                out.push('\n');
                out.extend(std::iter::repeat_n("  ", depth));
            } else if previous == ':' {
                out.push(' ');
            }
            (in_string, previous) = (c == '"', c);
        }
        out.push(c);
    }
    out
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_txid_that_looks_like_a_number_stays_text() {
        let words = ["12e3", "0", "include_mempool=false"].map(String::from);
        assert_eq!(
            params("gettxout", &words).unwrap().get(),
            r#"{"args":["12e3",0],"include_mempool":false}"#
        );
    }

    #[test]
    fn indenting_keeps_amounts_and_strings_as_they_are() {
        assert_eq!(
            indent(r#"{"a":[],"b":[0.00001000,"\\\",{"]}"#),
            "{\n  \"a\": [],\n  \"b\": [\n    0.00001000,\n    \"\\\\\\\",{\"\n  ]\n}"
        );
    }
}
