//! The body of a reply, whose longest parts are written while it is being sent.
//!
//! A full template is 130 MB of JSON. In one buffer, most of its time went on fresh pages, and the
//! client could not begin to read until the end.

use std::convert::Infallible;
use std::mem;

use axum::body::{Body, Bytes};
use axum::http::StatusCode;
use axum::http::header::CONTENT_LENGTH;
use axum::response::{IntoResponse, Response};
use ferro_rpc::text::Text;
use futures_util::future::ready;
use futures_util::{FutureExt, StreamExt, stream};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

use super::envelope::Replies;
use super::error::RpcError;
use super::plan::{Insert, Outcome};

const LARGE_REPLY_BYTES: usize = 1 << 20;
/// The pieces of one reply that are being written at once. It leaves a worker for other calls.
const PIECES_AHEAD: usize = 3;

/// The answers so far.
pub(super) struct PartialReply {
    replies: Replies,
    inserts: Vec<Insert>,
}

/// All the answers.
pub(super) struct Reply {
    json: Text,
    inserts: Vec<Insert>,
}

impl PartialReply {
    pub fn new(replies: Replies) -> Self {
        Self { replies, inserts: Vec::new() }
    }

    /// An error if the next call must not be run.
    pub fn check_room(&mut self) -> Result<(), RpcError> {
        self.replies.check_room(bytes_of(&self.inserts))
    }

    /// Answers the next call.
    pub fn with(mut self, outcome: Outcome) -> Self {
        self.replies.push(|json| {
            if let Some(insert) = outcome?.write(json)? {
                // It keeps its transactions, whose bytes are half of its digits, although they leave the pool.
                json.hold(insert.bytes / 2)?;
                self.inserts.push(insert);
            }
            Ok(())
        });
        self
    }

    pub fn finish(self) -> (StatusCode, Reply) {
        let (status, json) = self.replies.finish();
        (status, Reply { json, inserts: self.inserts })
    }
}

impl IntoResponse for Reply {
    fn into_response(self) -> Response {
        let length = [(CONTENT_LENGTH, self.json.as_ref().len() + bytes_of(&self.inserts))];
        let json = Bytes::from_owner(Sent(Some(self.json)));
        if self.inserts.is_empty() {
            return Body::from(json).into_response();
        }
        let (mut parts, mut sent) = (Vec::new(), 0);
        for Insert { at, pieces, .. } in self.inserts {
            parts.push(ready(json.slice(mem::replace(&mut sent, at)..at)).boxed());
            parts.extend(pieces.into_iter().map(|piece| on_worker(piece).map(Bytes::from).boxed()));
        }
        parts.push(ready(json.slice(sent..)).boxed());
        let parts = stream::iter(parts).buffered(PIECES_AHEAD).map(Ok::<_, Infallible>);
        (length, Body::from_stream(parts)).into_response()
    }
}

fn bytes_of(inserts: &[Insert]) -> usize {
    inserts.iter().map(|insert| insert.bytes).sum()
}

/// A reply's bytes. Handing a large buffer back to the system takes long enough to hold up every
/// other connection, so a worker does that.
struct Sent(Option<Text>);

impl AsRef<[u8]> for Sent {
    fn as_ref(&self) -> &[u8] {
        self.0.as_ref().map_or(&[], Text::as_ref)
    }
}

impl Drop for Sent {
    fn drop(&mut self) {
        if self.as_ref().len() > LARGE_REPLY_BYTES
            && let Ok(runtime) = Handle::try_current()
        {
            let bytes = self.0.take();
            runtime.spawn_blocking(|| drop(bytes));
        }
    }
}

pub(super) async fn on_worker<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    spawn_blocking(work).await.expect("workers outlive the tasks that wait for them")
}
