//! What a method takes, for decoding its arguments and for `help`.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::value::RawValue;

use crate::error::{Code, RpcError};

/// One parameter.
pub struct Param {
    /// Alternative names follow the first, after a `|`.
    names: &'static str,
    /// The JSON that it takes.
    pub kind: Kind,
    /// `None` if the argument is required.
    default: Option<&'static str>,
    about: &'static str,
}

/// The kinds of JSON that a parameter can take.
#[derive(Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it all")]
pub enum Kind {
    Amount,
    Array,
    Boolean,
    Number,
    Object,
    Text,
}

impl Param {
    /// One that must be given.
    pub const fn required(names: &'static str, kind: Kind, about: &'static str) -> Self {
        Self { names, kind, default: None, about }
    }

    /// One that may be left out.
    pub const fn optional(
        names: &'static str,
        kind: Kind,
        default: &'static str,
        about: &'static str,
    ) -> Self {
        Self { names, kind, default: Some(default), about }
    }

    /// Its first name.
    pub fn name(&self) -> &'static str {
        self.names.split_once('|').map_or(self.names, |(first, _)| first)
    }

    /// Its line in `help`.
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
pub struct Signature {
    /// The method.
    pub name: &'static str,
    /// In order.
    pub params: &'static [Param],
}

impl Signature {
    /// The place of the parameter with this name.
    pub fn position_of(self, name: &str) -> Option<usize> {
        self.params.iter().position(|param| param.names.split('|').any(|known| known == name))
    }

    /// The method and its parameters, on one line.
    pub fn usage(self) -> String {
        self.params.iter().fold(self.name.to_owned(), |usage, param| match param.default {
            Some(_) => format!("{usage} [{}]", param.name()),
            None => format!("{usage} {}", param.name()),
        })
    }

    /// Puts a call's arguments in the order of the parameters. Null counts as omitted. As in Core, the name
    /// `args` carries positional arguments beside the named ones.
    pub fn line_up(self, params: Option<&RawValue>) -> Result<Vec<Option<&RawValue>>, RpcError> {
        let Some(object) = params.filter(|params| !params.get().starts_with('[')) else {
            return self.positional(params);
        };
        let mut named: BTreeMap<Cow<str>, Option<&RawValue>> = parse(object, "an object")?;
        let mut values = self.positional(named.remove("args").flatten())?;
        values.resize(self.params.len(), None);
        for (name, value) in named {
            let Some(position) = self.position_of(&name) else {
                return Err(
                    Code::InvalidParameter.because(format!("Unknown named parameter {name}"))
                );
            };
            if value.is_some_and(|value| values[position].replace(value).is_some()) {
                return Err(
                    Code::InvalidParameter.because(format!("Parameter {name} is given twice"))
                );
            }
        }
        Ok(values)
    }

    /// The error for a call that does not fit the parameters.
    pub fn misuse(self, problem: &str) -> RpcError {
        Code::InvalidParams.because(format!("{problem}. Usage: {}", self.usage()))
    }

    fn positional(self, list: Option<&RawValue>) -> Result<Vec<Option<&RawValue>>, RpcError> {
        let values: Vec<_> = list.map_or(Ok(Vec::new()), |list| parse(list, "an array"))?;
        if values.iter().skip(self.params.len()).any(Option::is_some) {
            return Err(self.misuse("Too many arguments"));
        }
        Ok(values)
    }
}

/// Reads an argument that serde can describe. `wanted` completes "expected …".
pub fn parse<'a, T: Deserialize<'a>>(json: &'a RawValue, wanted: &str) -> Result<T, RpcError> {
    serde_json::from_str(json.get()).map_err(|_| wrong_kind(json, wanted))
}

/// The error for an argument that is not what is `wanted`.
pub fn wrong_kind(json: &RawValue, wanted: &str) -> RpcError {
    Code::Type.because(format!("expected {wanted}, got {}", excerpt(json)))
}

/// Enough of an argument to recognize it, without echoing megabytes.
pub fn excerpt(json: &RawValue) -> String {
    let (shown, rest) = json.get().split_at(json.get().floor_char_boundary(80));
    format!("{shown}{}", if rest.is_empty() { "" } else { "…" })
}
