//! The table of methods. Dispatch, `help` and the reference in `docs/rpc.md` all come from it.

use std::collections::HashMap;
use std::sync::LazyLock;

use super::GROUPS;
use crate::rpc::method::{Group, Kind, Method};

pub(in crate::rpc) fn find(name: &str) -> Option<&'static Method> {
    static BY_NAME: LazyLock<HashMap<&str, &Method>> = LazyLock::new(|| {
        GROUPS.iter().flat_map(|group| group.methods).map(|method| (method.name, method)).collect()
    });
    BY_NAME.get(name).copied()
}

/// Every method's name.
pub fn method_names() -> impl Iterator<Item = &'static str> {
    GROUPS.iter().flat_map(|group| group.methods).map(|method| method.name)
}

/// The parameters of `method` in order, each with whether it takes a string, so that a command
/// line can tell the txid `1e10…` from a number. Empty if there is no such method.
pub fn parameters(method: &str) -> impl Iterator<Item = (&'static str, bool)> + use<> {
    let params = find(method).map_or(&[][..], |method| method.params);
    params.iter().map(|param| (param.name(), param.kind == Kind::Text))
}

/// What `help` says of the method `name`, or of all methods if that is empty.
pub fn help(name: &str) -> String {
    match find(name) {
        Some(method) => format!("{}\n\n{}", method.usage(), method.description()),
        None if name.is_empty() => overview(),
        None => format!("help: unknown command: {name:.80}"),
    }
}

/// Every method's usage line, by group.
fn overview() -> String {
    let group = |group: &Group| {
        let lines: Vec<String> = group.methods.iter().map(Method::usage).collect();
        format!("== {} ==\n{}", group.title, lines.join("\n"))
    };
    GROUPS.iter().map(group).collect::<Vec<_>>().join("\n\n")
}

#[cfg(test)]
mod tests {
    use std::{env, fs};

    use ferro_rpc::auth::Access;

    use super::*;

    const MARKER: &str = "<!-- The rest is written from the method table. -->\n";
    /// These methods get a section each, and the others a row of one table.
    const IN_FULL: &[&str] = &[
        "submitpackage",
        "submitladder",
        "sendrawtransaction",
        "testmempoolaccept",
        "getpackagestatus",
        "abandonpackage",
        "listatrisk",
        "watchoutpoints",
        "unwatchoutpoints",
        "listspends",
        "armpackage",
        "armladder",
        "listarmed",
        "abandonarmed",
        "listpackages",
        "getstatus",
    ];
    const TABLE_HEAD: &str = "
## Other methods

`ferro rpc help METHOD` gives the arguments and the result of each.

| Method | Least role | What it does |
|---|---|---|
";

    #[test]
    fn the_reference_is_the_method_table() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/rpc.md");
        let on_disk = fs::read_to_string(path).unwrap();
        let (preface, _) = on_disk.split_once(MARKER).unwrap();

        let methods = GROUPS.iter().flat_map(|group| group.methods);
        let (in_full, others): (Vec<_>, Vec<_>) =
            methods.partition(|method| IN_FULL.contains(&method.name));
        let mut wanted = format!("{preface}{MARKER}\n## Main methods\n");
        for method in in_full {
            let (name, usage, text) = (method.name, method.usage(), method.description());
            wanted += &format!("\n### {name}\n\n    {usage}\n\n{text}\n");
        }
        wanted += TABLE_HEAD;
        for method in others {
            let role = match method.access() {
                Access::Public => "any",
                access => access.roles().last().unwrap().into(),
            };
            wanted += &format!("| `{}` | {role} | {} |\n", method.usage(), method.about);
        }
        if env::var_os("UPDATE_DOCS").is_some() {
            return fs::write(path, wanted).unwrap();
        }
        assert!(on_disk == wanted, "run: UPDATE_DOCS=1 cargo test -p ferro-daemon reference");
    }
}
