//! A call's arguments, positional or named, and their decoding.

use std::borrow::Cow;

use bitcoin::address::NetworkUnchecked;
use bitcoin::hashes::Hash;
use bitcoin::{Address, Network};
use ferro_chain::{BlockHash, OutPoint, Script, Tx, Txid};
use ferro_node::{Allowance, Call, Label, Routing, Submitter};
use ferro_rpc::accounts::Account;
use ferro_rpc::auth::Role;
pub(super) use ferro_rpc::params::parse;
use ferro_rpc::params::{Signature, excerpt, wrong_kind};
use ferro_rpc::route::Route;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::amount::Coins;
use super::envelope::string;
use super::error::{Code, RpcError};
use super::member::MemberRequest;

/// The arguments of one call, lined up with the method's parameters. Null counts as omitted.
pub(super) struct Args<'a> {
    method: Signature,
    values: Vec<Option<&'a RawValue>>,
    /// From the request's header, if it has one.
    pub route: Option<Route>,
    /// Present if the node is in a group, or the request has a route.
    pub member: Option<MemberRequest>,
    /// Who calls.
    pub role: Role,
    /// Present if that is a named account.
    pub account: Option<Account>,
}

impl<'a> Args<'a> {
    pub fn new(method: Signature, params: Option<&'a RawValue>) -> Result<Self, RpcError> {
        let values = method.line_up(params)?;
        Ok(Self { method, values, route: None, member: None, role: Role::Stranger, account: None })
    }

    pub fn required<T: FromArg>(&self, name: &str) -> Result<T, RpcError> {
        self.optional(name)?
            .ok_or_else(|| self.method.misuse(&format!("Missing argument `{name}`")))
    }

    pub fn optional<T: FromArg>(&self, name: &str) -> Result<Option<T>, RpcError> {
        let position = self.method.position_of(name).expect("handlers ask only for their own");
        let value = self.values.get(position).copied().flatten();
        value.map(T::from_arg).transpose().map_err(|error| error.within(name))
    }

    /// Gives a submission or an abandonment its caller's role, and its request's route if there is one.
    pub fn routed(&self, call: Call) -> Call {
        let call = self.in_role(call);
        match self.route {
            Some(Route { after, is_parked }) => {
                Call::Routed(Routing { after, is_parked }, Box::new(call))
            }
            None => call,
        }
    }

    /// The only account whose records the caller is shown, if it is not shown all.
    pub fn viewer(&self) -> Option<Submitter> {
        self.role.viewer(self.account).map(Submitter::of_account)
    }

    /// Says so if a call comes from a stranger or a named account.
    pub fn in_role(&self, call: Call) -> Call {
        if let Some(Account { id, quota_bytes, armed_quota_bytes, max_watched }) = self.account {
            let allowance = Allowance { quota_bytes, armed_quota_bytes, max_watched };
            return Call::FromAccount(Submitter::of_account(id), allowance, Box::new(call));
        }
        if self.role == Role::Stranger { Call::FromStranger(Box::new(call)) } else { call }
    }
}

/// A type that an argument can have. JSON of the wrong kind is error -3, and a bad value -8.
pub(super) trait FromArg: Sized {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError>;
}

impl FromArg for bool {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        parse(json, "true or false")
    }
}

impl FromArg for u32 {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        whole_number(json)
    }
}

impl FromArg for u64 {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        whole_number(json)
    }
}

fn whole_number<T: TryFrom<i128>>(json: &RawValue) -> Result<T, RpcError> {
    let number: i128 = parse(json, "a whole number")?;
    let out_of_range = |_| Code::InvalidParameter.because(format!("{number} is out of range"));
    number.try_into().map_err(out_of_range)
}

impl FromArg for String {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        text(json).map(Cow::into_owned)
    }
}

impl FromArg for Label {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        text(json)?.parse().map_err(|why| Code::InvalidParameter.because(format!("{why}")))
    }
}

impl<T: FromArg> FromArg for Vec<T> {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        let items: Vec<&RawValue> = parse(json, "an array")?;
        let decode =
            |(index, item)| T::from_arg(item).map_err(|e| e.within(&format!("item {index}")));
        items.into_iter().enumerate().map(decode).collect()
    }
}

impl FromArg for Coins {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        Self::parse(string(json).as_deref().unwrap_or(json.get()))
            .ok_or_else(|| wrong_kind(json, "an amount in coins, with at most eight decimals"))
    }
}

impl FromArg for Txid {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        hash(json)
    }
}

impl FromArg for BlockHash {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        hash(json)
    }
}

impl FromArg for OutPoint {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        #[derive(Deserialize)]
        struct Members<'a> {
            #[serde(borrow)]
            txid: &'a RawValue,
            #[serde(borrow)]
            vout: &'a RawValue,
        }
        let Members { txid, vout } = parse(json, "an object with `txid` and `vout`")?;
        Ok(Self { txid: Txid::from_arg(txid)?, vout: u32::from_arg(vout)? })
    }
}

impl FromArg for Tx {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        let failed = |why: &dyn ToString| {
            Code::Undecodable.because(format!("TX decode failed: {}", why.to_string()))
        };
        let text = text(json)?;
        let not_hex = |_| match text.chars().enumerate().find(|(_, c)| !c.is_ascii_hexdigit()) {
            Some((at, c)) => failed(&format!("not hexadecimal: character {} is {c:?}", at + 1)),
            None => failed(&"not hexadecimal: the number of digits is odd"),
        };
        let bytes = faster_hex::hex_decode_vec(text.as_bytes()).map_err(not_hex)?;
        Self::decode(&bytes).map_err(|why| failed(&why))
    }
}

/// A regtest address, or a descriptor `addr(ADDRESS)` or `raw(HEX)`, as the script that it pays.
impl FromArg for Script {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        let text = text(json)?;
        let inside = |opening| Some(text.strip_prefix(opening)?.split_once(')')?.0);
        if let Some(Ok(bytes)) =
            inside("raw(").map(|hex| faster_hex::hex_decode_vec(hex.as_bytes()))
        {
            return Ok(Self::new(&bytes));
        }
        let address = inside("addr(").unwrap_or(&text).parse::<Address<NetworkUnchecked>>();
        match address.and_then(|address| address.require_network(Network::Regtest)) {
            Ok(address) => Ok(Self::new(address.script_pubkey().as_bytes())),
            Err(why) => Err(Code::NotFound.because(format!("Invalid address: {why}"))),
        }
    }
}

/// How much detail is wanted. Older clients say `false` and `true` for 0 and 1.
#[derive(Clone, Copy)]
pub(super) struct Verbosity(pub u32);

impl FromArg for Verbosity {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        match json.get() {
            "false" => Ok(Self(0)),
            "true" => Ok(Self(1)),
            _ => u32::from_arg(json).map(Self),
        }
    }
}

pub(super) fn text(json: &RawValue) -> Result<Cow<'_, str>, RpcError> {
    string(json).ok_or_else(|| wrong_kind(json, "a string"))
}

/// Hashes are shown with their bytes reversed.
fn hash<H: Hash<Bytes = [u8; 32]>>(json: &RawValue) -> Result<H, RpcError> {
    let mut bytes = faster_hex::hex_decode_array::<32>(text(json)?.as_bytes()).map_err(|_| {
        Code::InvalidParameter.because(format!("expected 64 hex digits, got {}", excerpt(json)))
    })?;
    bytes.reverse();
    Ok(H::from_byte_array(bytes))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rpc::methods::table;

    fn gettxout(params: &str) -> Result<(u32, Option<bool>), RpcError> {
        let params: &RawValue = serde_json::from_str(params).unwrap();
        let args = Args::new(table::find("gettxout").unwrap().signature(), Some(params))?;
        Ok((args.required("n")?, args.optional("include_mempool")?))
    }

    #[test]
    fn positional_named_and_mixed_arguments_agree() {
        for params in [
            r#"["a", 7, false]"#,
            r#"["a", 7, false, null]"#,
            r#"{"include_mempool": false, "n": 7}"#,
            r#"{"args": ["a", 7], "include_mempool": false, "n": null}"#,
        ] {
            assert_eq!(gettxout(params).unwrap(), (7, Some(false)), "{params}");
        }
        assert_eq!(gettxout(r#"["a", 7, null]"#).unwrap(), (7, None));
    }

    #[test]
    fn errors_name_the_argument_and_the_fault() {
        for (params, code, message) in [
            (r#"["a"]"#, Code::InvalidParams, "Missing argument `n`. Usage: gettxout txid n"),
            (r#"["a", 1, true, 1]"#, Code::InvalidParams, "Too many arguments"),
            (r#"["a", "1"]"#, Code::Type, r#"n: expected a whole number, got "1""#),
            (r#"["a", -1]"#, Code::InvalidParameter, "n: -1 is out of range"),
            (r#"{"m": 1}"#, Code::InvalidParameter, "Unknown named parameter m"),
            (r#"{"args": ["a", 1], "n": 1}"#, Code::InvalidParameter, "Parameter n is given twice"),
        ] {
            let error = gettxout(params).unwrap_err();
            assert!(error.code == code && error.message.starts_with(message), "{error:?}");
        }
    }
}
