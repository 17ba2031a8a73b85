//! The README's rescue, typed as it stands.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{FERRO, until};

/// Its nodes end with it.
struct Launcher(Child);

impl Drop for Launcher {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[test]
fn the_rescue_in_the_readme_is_saved_delivered_and_confirmed() {
    let (root, dir) =
        (Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."), TempDir::new().unwrap());
    symlink(root.join("examples"), dir.path().join("examples")).unwrap();
    let readme = fs::read_to_string(root.join("README.md")).unwrap();
    let lines = readme.lines().skip_while(|line| *line != "```sh").skip(1);
    let lines = Vec::from_iter(lines.take_while(|line| *line != "```"));
    let [up, submit, status, mine] = lines[..] else { panic!("{lines:?}") };
    let command = |line: &str| {
        let mut command = Command::new(FERRO);
        command.args(line.strip_prefix("ferro ").unwrap().split(' ')).current_dir(dir.path());
        command
    };
    let reply = |line: &str| -> Value {
        let output = command(line).output().unwrap();
        assert!(output.status.success(), "{line}: {output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    };

    let _launcher =
        Launcher(command(up.strip_suffix(" &").unwrap()).stdout(Stdio::null()).spawn().unwrap());
    let submitted = reply(submit);
    assert_eq!(submitted["package_msg"], "success");
    let member = submitted["tx-results"].as_object().unwrap().values().next().unwrap();
    let status = status.replace("TXID", member["txid"].as_str().unwrap());
    until("the builder to hold it", || reply(&status)["builders"]["holding"] == 1);
    reply(mine);
    until("the confirmation", || reply(&status)["state"] == "confirmed");
}
