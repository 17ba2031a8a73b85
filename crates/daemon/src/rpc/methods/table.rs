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
    use std::collections::BTreeMap;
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
    /// Core's manual says all that there is to say of these, so they are only named.
    const AS_IN_CORE: &[&str] = &[
        "getrawmempool",
        "getmempoolentry",
        "getmempoolancestors",
        "getmempooldescendants",
        "getmempoolcluster",
        "getmempoolfeeratediagram",
        "gettxout",
        "decoderawtransaction",
        "getindexinfo",
        "getbestblockhash",
        "getblockcount",
        "getblockhash",
        "getblockheader",
        "getchaintips",
        "waitfornewblock",
        "getaddednodeinfo",
        "disconnectnode",
        "listbanned",
        "clearbanned",
        "help",
        "uptime",
        "stop",
    ];
    const TABLE_HEAD: &str = "
## Other methods

`ferro rpc help METHOD` gives the arguments and the result of each.

| Method | Least role | What it does |
|---|---|---|
";

    /// A method's section. Of an argument that an earlier section has described, it gives only a
    /// link. `described` has each argument's line, and the method that had it first.
    fn section(method: &Method, described: &mut HashMap<String, &'static str>) -> String {
        let mut text = method.description();
        let mut repeats = BTreeMap::<&str, Vec<String>>::new();
        for param in method.params {
            let first = *described.entry(param.description()).or_insert(method.name);
            if first != method.name {
                text = text.replace(&param.description(), "");
                repeats.entry(first).or_default().push(format!("`{}`", param.name()));
            }
        }
        let link = |(first, names): (&&str, &Vec<String>)| {
            format!("- {}: as in [`{first}`](#{first})\n", names.join(", "))
        };
        let links: String = repeats.iter().map(link).collect();
        let text = text.replacen("\nResult:", &format!("{links}\nResult:"), 1);
        format!("\n### {}\n\n    {}\n\n{text}\n", method.name, method.usage())
    }

    #[test]
    fn the_reference_is_the_method_table() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/rpc.md");
        let on_disk = fs::read_to_string(path).unwrap();
        let (preface, _) = on_disk.split_once(MARKER).unwrap();

        let methods = GROUPS.iter().flat_map(|group| group.methods);
        let (in_full, others): (Vec<_>, Vec<_>) =
            methods.partition(|method| IN_FULL.contains(&method.name));
        let mut wanted = format!("{preface}{MARKER}\n## Main methods\n");
        let mut described = HashMap::new();
        wanted.extend(in_full.into_iter().map(|method| section(method, &mut described)));
        wanted += TABLE_HEAD;
        let mut as_in_core = BTreeMap::<&str, Vec<String>>::new();
        for method in others {
            let role = match method.access() {
                Access::Public => "any",
                access => access.roles().last().unwrap().into(),
            };
            if AS_IN_CORE.contains(&method.name) {
                as_in_core.entry(role).or_default().push(format!("`{}`", method.name));
            } else {
                wanted += &format!("| `{}` | {role} | {} |\n", method.usage(), method.about);
            }
        }
        for (role, names) in as_in_core {
            wanted += &format!("| {} | {role} | As in Core. |\n", names.join(", "));
        }
        if env::var_os("UPDATE_DOCS").is_some() {
            return fs::write(path, wanted).unwrap();
        }
        assert!(on_disk == wanted, "run: UPDATE_DOCS=1 cargo test -p ferro-daemon reference");
    }
}
