//! The table of methods. Dispatch, `help` and the reference in `docs/rpc.md` all come from it.

use std::collections::HashMap;
use std::sync::LazyLock;

use super::args::Args;
use super::error::RpcError;
use super::methods::GROUPS;
use super::plan::Plan;

pub(super) struct Group {
    pub title: &'static str,
    pub methods: &'static [Method],
}

pub(super) struct Method {
    pub name: &'static str,
    pub about: &'static str,
    pub params: &'static [Param],
    /// The shape of the result. A `?` marks a member that may be absent.
    pub result: &'static str,
    /// Decodes the arguments, away from the main loop.
    pub plan: fn(&Args) -> Result<Plan, RpcError>,
}

pub(super) struct Param {
    /// Alternative names follow the first, after a `|`.
    names: &'static str,
    kind: Kind,
    /// `None` if the argument is required.
    default: Option<&'static str>,
    about: &'static str,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Amount,
    Array,
    Boolean,
    Number,
    Object,
    Text,
}

pub(super) fn find(name: &str) -> Option<&'static Method> {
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

/// Every method's usage line, by group.
pub(super) fn overview() -> String {
    let group = |group: &Group| {
        let lines: Vec<String> = group.methods.iter().map(Method::usage).collect();
        format!("== {} ==\n{}", group.title, lines.join("\n"))
    };
    GROUPS.iter().map(group).collect::<Vec<_>>().join("\n\n")
}

impl Method {
    pub fn position_of(&self, name: &str) -> Option<usize> {
        self.params.iter().position(|param| param.names.split('|').any(|known| known == name))
    }

    pub fn usage(&self) -> String {
        self.params.iter().fold(self.name.to_owned(), |usage, param| match param.default {
            Some(_) => format!("{usage} [{}]", param.name()),
            None => format!("{usage} {}", param.name()),
        })
    }

    /// All but the usage line, as Markdown that also reads well in a terminal.
    pub fn description(&self) -> String {
        let params: String = self.params.iter().map(Param::description).collect();
        let gap = if params.is_empty() { "" } else { "\n" };
        format!("{}\n\n{params}{gap}Result: {}", self.about, self.result)
    }
}

impl Param {
    pub const fn required(names: &'static str, kind: Kind, about: &'static str) -> Self {
        Self { names, kind, default: None, about }
    }

    pub const fn optional(
        names: &'static str,
        kind: Kind,
        default: &'static str,
        about: &'static str,
    ) -> Self {
        Self { names, kind, default: Some(default), about }
    }

    fn name(&self) -> &'static str {
        self.names.split_once('|').map_or(self.names, |(first, _)| first)
    }

    fn description(&self) -> String {
        let kind = match self.kind {
            Kind::Amount => "amount",
            Kind::Array => "array",
            Kind::Boolean => "boolean",
            Kind::Number => "number",
            Kind::Object => "object",
            Kind::Text => "string",
        };
        let names = self.names.replace('|', "` or `");
        let default = self.default.map(|value| format!(", default {value}")).unwrap_or_default();
        format!("- `{names}` ({kind}{default}): {}\n", self.about)
    }
}

#[cfg(test)]
mod tests {
    use std::{env, fs};

    use super::*;

    const MARKER: &str = "<!-- The rest is written from the method table. -->\n";

    #[test]
    fn the_reference_is_the_method_table() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/rpc.md");
        let on_disk = fs::read_to_string(path).unwrap();
        let (preface, _) = on_disk.split_once(MARKER).unwrap();

        let mut wanted = format!("{preface}{MARKER}");
        for group in GROUPS {
            wanted += &format!("\n## {}\n", group.title);
            for method in group.methods {
                let (name, usage, text) = (method.name, method.usage(), method.description());
                wanted += &format!("\n### {name}\n\n    {usage}\n\n{text}\n");
            }
        }
        if env::var_os("UPDATE_DOCS").is_some() {
            return fs::write(path, wanted).unwrap();
        }
        assert!(on_disk == wanted, "run: UPDATE_DOCS=1 cargo test -p ferro-daemon reference");
    }
}
