//! Programs that some tests need and a fresh machine may lack. `.ci/install-tools` installs them.

use std::env;
use std::io::{self, Write};
use std::path::Path;
use std::process::{Command, Stdio};

/// A command that runs at the root of the repository, and finds what was installed under it.
pub fn command(program: &str) -> Command {
    let mut command = Command::new(program);
    command.current_dir(root()).env("PYTHONPATH", "target/tools/python");
    command.env("NODE_PATH", "target/tools/node_modules");
    let path = env::var("PATH").unwrap_or_default();
    command.env("PATH", format!("{}/target/tools/bin:{path}", root().display()));
    command
}

pub fn root() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
}

/// Whether `probe` succeeds. If not, the test should return: it is skipped, or in CI it fails.
pub fn has(tool: &str, probe: &[&str]) -> bool {
    let mut command = command(probe[0]);
    let status = command.args(&probe[1..]).stdout(Stdio::null()).stderr(Stdio::null()).status();
    let is_there = status.is_ok_and(|status| status.success());
    assert!(is_there || env::var_os("FERRO_CI").is_none(), "{tool} is missing");
    if !is_there {
        // The test harness would swallow `eprintln!`.
        let notice = format!("SKIPPED a test that needs {tool}: run .ci/install-tools\n");
        io::stderr().write_all(notice.as_bytes()).unwrap();
    }
    is_there
}

/// What a command that must succeed printed.
#[track_caller]
pub fn output(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let [out, err] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{:?} failed:\n{out}{err}", command.get_program());
    out.into_owned()
}

/// Runs the program in `dir`. Returns its output if it succeeds, and otherwise that and its complaints.
pub fn ferro(dir: &Path, words: &str) -> Result<String, String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ferro"));
    let output = command.current_dir(dir).args(words.split_whitespace()).output().unwrap();
    let [out, err] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    if output.status.success() { Ok(out) } else { Err(out + &err) }
}
