//! `ferro rpc`: calls one method of one node, and prints the result.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::io::{self, Write};
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail};
use clap::builder::{PossibleValue, StringValueParser, TypedValueParser};
use ferro_daemon::config::text_reader;
use ferro_daemon::rpc::{help, method_names, parameters};
use ferro_launcher::NetworkError;
use ferro_rpc::client::CallError;
use serde_json::value::{RawValue, to_raw_value};

use crate::target::{Credentials, Server, Target, read};

pub const RETRY: Duration = Duration::from_millis(200);

const EXAMPLES: &str = "\
Examples:
  ferro rpc help submitpackage
  ferro rpc --dir net --node 3 getmempoolinfo
  ferro rpc --dir net getblock HASH verbosity=2
  ferro rpc --config /etc/ferro/node.toml getpeerinfo
  ferro rpc --cookie data/.cookie submitpackage @package.json";

#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Keep trying while the node or its network is down, or catching up
    // It spares a script a loop of its own, which was not measured. It is off because a node that stays
    // down would hang the caller. Turn it on straight after starting a node. `journal/bugs.md` has its one
    // bug.
    #[arg(long)]
    wait: bool,
    /// How long to wait for the answer
    #[arg(long, value_name = "SECONDS", default_value_t = 900)]
    timeout: u64,
    /// The method; `help` lists them, and needs no node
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

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    if args.method == "help" && !args.target.names_a_server() {
        print(&help(&args.arguments.join(" ")))?;
        return Ok(ExitCode::SUCCESS);
    }
    let params = params(&args.method, &args.arguments)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut last_reason = String::new();
    let mut wait = |reason: String| {
        if reason != last_reason {
            eprintln!("waiting for {reason}");
            last_reason = reason;
        }
        std::thread::sleep(RETRY);
    };
    let result = loop {
        let server = match args.target.resolve() {
            Err(error) if args.wait && is_not_running(&error) => {
                wait(format!("the network: {error}"));
                continue;
            }
            resolved => resolved?,
        };
        let Server { url, credentials, .. } = &server;
        if args.wait && matches!(credentials, Credentials::Cookie(path) if !path.exists()) {
            wait(format!("{url}: the node has not written its cookie yet"));
            continue;
        }
        let auth = credentials.load()?;
        let client = server.client_as(&auth)?.with_timeout(Duration::from_secs(args.timeout));
        match runtime.block_on(client.call::<Box<RawValue>>(&args.method, &params)) {
            Err(error) if args.wait && error.node_is_down() => wait(format!("{url}: {error}")),
            Err(CallError::Http(..)) if credentials.differ_from(&auth) => {}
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
    print(&text)?;
    Ok(ExitCode::SUCCESS)
}

/// Prints a line. A reader that has seen enough, as `head` has, is no failure.
pub fn print(text: &str) -> io::Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        outcome => outcome,
    }
}

pub fn is_not_running(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(NetworkError::NotRunning(_)))
        || matches!(
            error.downcast_ref(),
            Some(CallError::NotConnected(_) | CallError::PortClosed(_))
        )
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
                let earlier = named.insert(name, value(word, parameter)?);
                anyhow::ensure!(earlier.is_none(), "`{name}` is given twice");
            }
            None => positional.push(value(word, parameters(method).nth(positional.len()))?),
        }
    }
    named.insert("args", to_raw_value(&positional)?);
    Ok(to_raw_value(&named)?)
}

fn value(word: &str, parameter: Option<(&str, bool)>) -> anyhow::Result<Box<RawValue>> {
    let text = match word.strip_prefix('@') {
        Some("-") => io::read_to_string(text_reader(io::stdin()))?.trim().to_owned(),
        Some(path) => read(Path::new(path))?,
        None => word.to_owned(),
    };
    let is_text = parameter.is_some_and(|(_, is_text)| is_text) && text != "null";
    let text = if is_text && word.starts_with('@') { unwrapped(text) } else { text };
    Ok(match serde_json::from_str(&text) {
        Ok(json) if !is_text => json,
        Err(error) if parameter.is_some() && !is_text && word.starts_with('@') => {
            bail!("{word} is not JSON: {error}")
        }
        _ => to_raw_value(&text)?,
    })
}

/// Hex without the line breaks that `xxd -p` or a mail program puts into it. Other text stays as it is.
fn unwrapped(mut text: String) -> String {
    if text.bytes().all(|byte| byte.is_ascii_hexdigit() || byte.is_ascii_whitespace()) {
        text.retain(|c| !c.is_ascii_whitespace());
    }
    text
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
    fn a_file_may_wrap_its_hex_and_is_told_where_its_json_is_wrong() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let words = [format!("@{}", file.path().display())];
        std::fs::write(&file, "\u{feff}02ab\r\ncd\r\n").unwrap();
        assert_eq!(params("sendrawtransaction", &words).unwrap().get(), r#"{"args":["02abcd"]}"#);
        std::fs::write(&file, "[\"02ab\",\n]").unwrap();
        let error = params("submitpackage", &words).unwrap_err().to_string();
        assert!(error.contains("is not JSON") && error.ends_with("line 2 column 1"), "{error}");
    }

    #[test]
    fn indenting_keeps_amounts_and_strings_as_they_are() {
        assert_eq!(
            indent(r#"{"a":[],"b":[0.00001000,"\\\",{"]}"#),
            "{\n  \"a\": [],\n  \"b\": [\n    0.00001000,\n    \"\\\\\\\",{\"\n  ]\n}"
        );
    }
}
