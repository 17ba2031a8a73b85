//! What a method takes, for decoding its arguments and for `help`.

pub(super) struct Param {
    /// Alternative names follow the first, after a `|`.
    names: &'static str,
    pub kind: Kind,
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

    pub fn name(&self) -> &'static str {
        self.names.split_once('|').map_or(self.names, |(first, _)| first)
    }

    pub fn description(&self) -> String {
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

/// A method's name and parameters.
#[derive(Clone, Copy)]
pub(super) struct Signature {
    pub name: &'static str,
    pub params: &'static [Param],
}

impl Signature {
    pub fn position_of(self, name: &str) -> Option<usize> {
        self.params.iter().position(|param| param.names.split('|').any(|known| known == name))
    }

    pub fn usage(self) -> String {
        self.params.iter().fold(self.name.to_owned(), |usage, param| match param.default {
            Some(_) => format!("{usage} [{}]", param.name()),
            None => format!("{usage} {}", param.name()),
        })
    }
}
