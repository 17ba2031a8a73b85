//! What surrounds a call and its reply: two dialects of JSON-RPC, batches and notifications.
//!
//! A request marked `"jsonrpc": "2.0"` gets exactly one of `result` and `error`, always with
//! status 200. Any other request gets both, one of them null, and an error sets the status.
//! Clients in use depend on each of those details.

use std::borrow::Cow;

use axum::http::StatusCode;
use serde::de::IgnoredAny;
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use crate::error::{Code, RpcError};
use crate::limit::Permit;
use crate::text::{Budget, Share, Text, not_run};

/// Stops one request from queueing work, and holding replies, without end.
pub const MAX_BATCH_CALLS: usize = 100_000;
/// The room of a request's elements covers an id of this length.
const SHORT_ID_BYTES: usize = 64;

/// The calls in one HTTP request. They borrow from its body: nothing is copied until an argument
/// is decoded.
pub struct Body<'a> {
    /// Whether the replies go in an array.
    pub is_batch: bool,
    /// In the order in which they came.
    pub calls: Vec<(Envelope, Result<Request<'a>, RpcError>)>,
}

impl<'a> Body<'a> {
    /// What cannot be understood becomes a call that has already failed.
    pub fn parse(bytes: &'a [u8]) -> Self {
        Self::try_parse(bytes).unwrap_or_else(|error| Self {
            is_batch: false,
            calls: vec![(Envelope::anonymous(Dialect::Legacy), Err(error))],
        })
    }

    fn try_parse(bytes: &'a [u8]) -> Result<Self, RpcError> {
        let text = str::from_utf8(bytes).map_err(not_json)?;
        // RFC 8259 lets a parser skip the mark, which comes with a body that `curl` takes from a file.
        let text = text.trim_start_matches('\u{feff}');
        if !text.trim_start().starts_with('[') {
            return Ok(Self { is_batch: false, calls: vec![Members::parse(text)?.into_call()] });
        }
        // They are counted first, which takes no memory, if there can be too many.
        let may_be_too_long = memchr::memchr_iter(b',', bytes).count() >= MAX_BATCH_CALLS;
        let counted = may_be_too_long.then(|| serde_json::from_str::<Vec<IgnoredAny>>(text));
        let count = counted.transpose().map_err(not_json)?.map_or(0, |items| items.len());
        if count > MAX_BATCH_CALLS {
            return Err(invalid(format!(
                "A batch is limited to {MAX_BATCH_CALLS} calls, not {count}"
            )));
        }
        let items: Vec<&RawValue> = serde_json::from_str(text).map_err(not_json)?;
        let calls = items.into_iter().map(|item| match Members::parse(item.get()) {
            Ok(members) => members.into_call(),
            Err(error) => (Envelope::anonymous(Dialect::Legacy), Err(error)),
        });
        Ok(Self { is_batch: true, calls: calls.collect() })
    }
}

/// A method's name and its arguments, which are still JSON text.
pub struct Request<'a> {
    /// The name.
    pub method: Cow<'a, str>,
    /// An array or an object.
    pub params: Option<&'a RawValue>,
}

/// How to address the reply to one call.
pub struct Envelope {
    dialect: Dialect,
    /// Echoed byte for byte. `None` when the request had no such member.
    id: Option<Box<RawValue>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Dialect {
    Legacy,
    V2,
}

impl Envelope {
    fn anonymous(dialect: Dialect) -> Self {
        Self { dialect, id: Some(RawValue::NULL.to_owned()) }
    }

    fn id(&self) -> &str {
        self.id.as_deref().unwrap_or(RawValue::NULL).get()
    }

    /// A notification is run but not answered.
    fn is_notification(&self) -> bool {
        self.dialect == Dialect::V2 && self.id.is_none()
    }

    /// Appends the reply to `out`, and returns the status that it would have by itself.
    /// `write_result` may fail halfway; what it wrote is then taken back.
    fn write_reply(
        &self,
        out: &mut Text,
        write_result: impl FnOnce(&mut Text) -> Result<(), RpcError>,
    ) -> StatusCode {
        let (before_result, after_result, before_error) = match self.dialect {
            Dialect::V2 => (r#"{"jsonrpc":"2.0","result":"#, "", r#"{"jsonrpc":"2.0","error":"#),
            Dialect::Legacy => (r#"{"result":"#, r#","error":null"#, r#"{"result":null,"error":"#),
        };
        out.start_answer();
        out.append(before_result.as_bytes());
        let status = match write_result(out) {
            Ok(()) => {
                out.append(after_result.as_bytes());
                StatusCode::OK
            }
            Err(error) => {
                out.take_answer_back();
                out.append(before_error.as_bytes());
                out.append(&serde_json::to_vec(&error).expect("an error is plain data"));
                self.status_of(error.code)
            }
        };
        [r#","id":"#, self.id(), "}"].iter().for_each(|part| out.append(part.as_bytes()));
        status
    }

    fn status_of(&self, code: Code) -> StatusCode {
        match (self.dialect, code) {
            (Dialect::V2, _) => StatusCode::OK,
            (Dialect::Legacy, Code::InvalidRequest) => StatusCode::BAD_REQUEST,
            (Dialect::Legacy, Code::MethodNotFound) => StatusCode::NOT_FOUND,
            (Dialect::Legacy, _) => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }
}

/// The HTTP reply to a [`Body`], as it grows.
pub struct Replies {
    is_batch: bool,
    /// One for each call that has no reply yet.
    envelopes: std::vec::IntoIter<Envelope>,
    /// The room of their long ids, or why no call is run.
    ids: Result<Option<Share>, RpcError>,
    json: Text,
    status: StatusCode,
}

impl Replies {
    /// Starts the reply to the calls that have these `envelopes`. If there is no room to repeat their long ids,
    /// those become null, and there is no room for any call.
    pub fn new(is_batch: bool, mut envelopes: Vec<Envelope>, budget: &Budget) -> Self {
        let is_long = |envelope: &Envelope| envelope.id().len() > SHORT_ID_BYTES;
        let long = envelopes.iter().filter(|envelope| is_long(envelope));
        let ids = match long.map(|envelope| envelope.id().len()).sum() {
            0 => Ok(None),
            bytes => budget.take_for_echo(bytes).map(Some).ok_or_else(not_run),
        };
        for envelope in envelopes.iter_mut().filter(|envelope| ids.is_err() && is_long(envelope)) {
            *envelope = Envelope::anonymous(envelope.dialect);
        }
        let mut json = Text::new(budget);
        // As in Core, an empty batch gets an empty list. One of notifications gets nothing.
        if is_batch && envelopes.is_empty() {
            json.append(b"[");
        }
        Self { is_batch, envelopes: envelopes.into_iter(), ids, json, status: StatusCode::OK }
    }

    /// Keeps the room of the request's [elements](crate::requests::Upload::elements) until it is sent.
    pub fn keeping(mut self, elements: Option<Permit>) -> Self {
        self.json.elements = elements;
        self
    }

    /// What to answer in place of running the next call, if the reply has grown too large.
    /// `unwritten_bytes` are those that the server will add as it sends it.
    pub fn check_room(&mut self, unwritten_bytes: usize) -> Result<(), RpcError> {
        self.ids.as_ref().map_err(RpcError::clone)?;
        self.json.check_room(unwritten_bytes)
    }

    /// Answers the next call with what `write_result` writes, or with its error.
    pub fn push(&mut self, write_result: impl FnOnce(&mut Text) -> Result<(), RpcError>) {
        let envelope = self.envelopes.next().expect("each call has one outcome");
        if envelope.is_notification() {
            return;
        }
        if self.is_batch {
            self.json.append(if self.json.size_bytes() == 0 { b"[" } else { b"," });
        }
        self.status = envelope.write_reply(&mut self.json, write_result);
    }

    /// The HTTP status and body.
    pub fn finish(mut self) -> (StatusCode, Text) {
        if self.json.size_bytes() == 0 {
            return (StatusCode::NO_CONTENT, self.json);
        }
        if self.is_batch {
            self.json.append(b"]");
            self.status = StatusCode::OK;
        }
        self.json.append(b"\n");
        (self.status, self.json)
    }
}

/// The members of a request, of whatever types, so that a wrong one still gets its id back.
#[derive(Deserialize)]
struct Members<'a> {
    #[serde(borrow)]
    jsonrpc: Option<&'a RawValue>,
    #[serde(borrow, default, deserialize_with = "even_if_null")]
    id: Option<&'a RawValue>,
    #[serde(borrow)]
    method: Option<&'a RawValue>,
    #[serde(borrow)]
    params: Option<&'a RawValue>,
}

impl<'a> Members<'a> {
    fn parse(text: &'a str) -> Result<Self, RpcError> {
        if !text.trim_start().starts_with('{') {
            serde_json::from_str::<&RawValue>(text).map_err(not_json)?;
            return Err(invalid("A request must be an object"));
        }
        serde_json::from_str(text).map_err(|error| {
            if error.is_data() {
                invalid(format!("Invalid request: {error}"))
            } else {
                not_json(error)
            }
        })
    }

    fn into_call(self) -> (Envelope, Result<Request<'a>, RpcError>) {
        let dialect = match self.jsonrpc.and_then(string).as_deref() {
            Some("2.0") => Dialect::V2,
            _ => Dialect::Legacy,
        };
        let request = self.request();
        let envelope = match (self.id, &request) {
            // Only a well-formed request can be a notification.
            (None, Err(_)) => Envelope::anonymous(dialect),
            (id, _) => Envelope { dialect, id: id.map(ToOwned::to_owned) },
        };
        (envelope, request)
    }

    fn request(&self) -> Result<Request<'a>, RpcError> {
        let is_known = |version: &RawValue| match string(version) {
            Some(version) => ["1", "1.0", "1.1", "2.0"].contains(&&*version),
            None => ["1", "1.0", "1.1"].contains(&version.get()),
        };
        if !self.jsonrpc.is_none_or(is_known) {
            return Err(invalid(
                r#"JSON-RPC version not supported: `jsonrpc` must be "1.0" or "2.0""#,
            ));
        }
        let method = self.method.ok_or_else(|| invalid("Missing method"))?;
        let method = string(method).ok_or_else(|| invalid("Method must be a string"))?;
        if self.params.is_some_and(|params| !params.get().starts_with(['[', '{'])) {
            return Err(invalid("Params must be an array or object"));
        }
        Ok(Request { method, params: self.params })
    }
}

/// The text of a JSON string, borrowed unless it has escapes.
pub fn string(value: &RawValue) -> Option<Cow<'_, str>> {
    let quoted = value.get().strip_prefix('"')?.strip_suffix('"')?;
    if quoted.contains('\\') {
        return serde_json::from_str(value.get()).ok().map(Cow::Owned);
    }
    Some(Cow::Borrowed(quoted))
}

fn even_if_null<'de, D: Deserializer<'de>>(json: D) -> Result<Option<&'de RawValue>, D::Error> {
    Deserialize::deserialize(json).map(Some)
}

fn not_json(error: impl std::error::Error) -> RpcError {
    Code::Parse.because(format!("Parse error: {error}"))
}

fn invalid(message: impl Into<String>) -> RpcError {
    Code::InvalidRequest.because(message)
}

#[cfg(test)]
mod tests {
    use axum::response::IntoResponse;

    use super::*;

    /// Answers 7 to the method `ok`, and fails any other after writing half a result.
    fn exchange(body: &str) -> (u16, String) {
        let (envelope, request) = Body::parse(body.as_bytes()).calls.remove(0);
        let mut out = Text::new(&Budget::default());
        let status = envelope.write_reply(&mut out, |out| {
            out.append(b"7");
            (request?.method == "ok").then_some(()).ok_or(Code::NotFound.because("no"))
        });
        (status.as_u16(), String::from_utf8(out.to_vec()).unwrap())
    }

    #[test]
    fn version_two_gets_one_member_and_status_200() {
        assert_eq!(
            exchange(r#"{"jsonrpc":"2.0","id":1.50,"method":"ok"}"#),
            (200, r#"{"jsonrpc":"2.0","result":7,"id":1.50}"#.into())
        );
        assert_eq!(
            exchange(r#"{"jsonrpc":"2.0","id":null,"method":"bad"}"#),
            (200, r#"{"jsonrpc":"2.0","error":{"code":-5,"message":"no"},"id":null}"#.into())
        );
    }

    #[test]
    fn anything_else_gets_both_members_and_a_status() {
        for marker in ["", r#""jsonrpc":"1.0","#, r#""version":"1.1","#] {
            assert_eq!(
                exchange(&format!(r#"{{{marker}"id":"a","method":"\u006fk","params":null}}"#)),
                (200, r#"{"result":7,"error":null,"id":"a"}"#.into())
            );
        }
        assert_eq!(
            exchange(r#"{"method":"bad"}"#),
            (500, r#"{"result":null,"error":{"code":-5,"message":"no"},"id":null}"#.into())
        );
    }

    #[test]
    fn malformed_requests_are_told_apart_from_malformed_json() {
        let code = |body: &[u8]| Body::parse(body).calls.remove(0).1.err().map(|error| error.code);
        for body in [&b""[..], b"{", b"[{}", b"\xff", b"{} {}"] {
            assert_eq!(code(body), Some(Code::Parse));
        }
        for body in [
            "7",
            r#"{"jsonrpc":"3.0","method":"ok"}"#,
            "[[]]",
            "{}",
            r#"{"method":7}"#,
            r#"{"method":"ok","params":7}"#,
        ] {
            assert_eq!(code(body.as_bytes()), Some(Code::InvalidRequest), "{body}");
        }
    }

    #[test]
    fn an_empty_batch_gets_an_empty_list() {
        let Body { is_batch, calls } = Body::parse("\u{feff}[]".as_bytes());
        assert!(calls.is_empty());
        let (status, reply) = Replies::new(is_batch, Vec::new(), &Budget::default()).finish();
        assert_eq!((status, reply.to_vec()), (StatusCode::OK, b"[]\n".to_vec()));
    }

    #[test]
    fn only_a_sound_version_two_request_without_an_id_is_a_notification() {
        let body = br#"[{"jsonrpc":"2.0","method":"ok"}, {"jsonrpc":"2.0","method":"ok","id":null},
                        {"jsonrpc":"2.0"}, {"method":"ok"}]"#;
        let calls = Body::parse(body).calls;
        let silent: Vec<_> = calls.iter().map(|(envelope, _)| envelope.is_notification()).collect();
        assert_eq!(silent, [true, false, false, false]);
    }

    #[test]
    fn long_ids_take_room_before_their_calls_run_and_until_they_are_sent() {
        let budget = Budget::new(8 << 20, 8 << 20);
        let body = format!(r#"[{{"id":"{}"}},{{"id":7}}]"#, "x".repeat(3 << 20));
        let start = || {
            let calls = Body::parse(body.as_bytes()).calls.into_iter();
            Replies::new(true, calls.map(|(envelope, _)| envelope).collect(), &budget)
        };
        let answer = |mut replies: Replies| {
            for _ in 0..2 {
                let room = replies.check_room(0);
                replies.push(|json| room.map(|()| json.append(b"1")));
            }
            replies.finish().1
        };
        let (unread, _waiting) = (answer(start()).into_response(), start());
        let refused: serde_json::Value = serde_json::from_slice(&answer(start()).to_vec()).unwrap();
        assert!(refused[0]["id"].is_null() && refused[1]["id"] == 7);
        assert!((0..2).all(|at| refused[at]["error"]["message"] == not_run().message));
        drop(unread);
        assert!(start().check_room(0).is_ok());
    }

    #[test]
    fn no_error_repeats_much_of_its_request() {
        let long = "é".repeat(1 << 20);
        for error in [Code::Misc.because(&long), Code::Misc.because("wrong").within(&long)] {
            assert!(error.message.capacity() < 16 << 10);
        }
    }
}
