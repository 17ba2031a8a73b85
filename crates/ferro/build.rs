//! Puts the commit in `FERRO_VERSION`. A packager whose sources have no history can give it as `FERRO_COMMIT`.

use std::env;
use std::path::Path;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-env-changed=FERRO_COMMIT");
    let commit = env::var("FERRO_COMMIT").ok().or_else(commit).unwrap_or("unknown".into());
    println!("cargo::rustc-env=FERRO_VERSION={}+{commit}", env!("CARGO_PKG_VERSION"));
}

fn commit() -> Option<String> {
    // A copy of the sources may lie within some other repository.
    git(&["ls-files", "--error-unmatch", "build.rs"])?;
    // The log moves with every commit, even while the branch has no file of its own.
    let branch = git(&["symbolic-ref", "--quiet", "HEAD"]);
    for name in ["HEAD", "logs/HEAD"].into_iter().chain(branch.as_deref()) {
        // A file that is missing would count as changed at every build.
        let file = git(&["rev-parse", "--git-path", name]).filter(|file| Path::new(file).exists());
        file.inspect(|file| println!("cargo::rerun-if-changed={file}"));
    }
    git(&["rev-parse", "--short=8", "HEAD"])
}

fn git(args: &[&str]) -> Option<String> {
    let output = Command::new("git").args(args).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
