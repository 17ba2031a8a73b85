//! The body of a reply, whose longest parts are written while it is being sent.
//!
//! A full template is 130 MB of JSON. In one buffer, most of its time went on fresh pages, and the
//! client could not begin to read until the end.

use std::convert::Infallible;

use axum::body::{Body, Bytes};
use axum::http::StatusCode;
use axum::http::header::CONTENT_LENGTH;
use axum::response::{IntoResponse, Response};
use ferro_rpc::text::Text;
use futures_util::future::ready;
use futures_util::{FutureExt, StreamExt, stream};
use tokio::task::spawn_blocking;

use super::envelope::Replies;
use super::error::RpcError;
use super::plan::{Insert, Outcome};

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

    /// Answers the next call, which may have made a change.
    pub fn with(self, outcome: Outcome) -> Self {
        self.with_checked(outcome, |_| Ok(()))
    }

    /// Answers the next call, unless that takes room and there is none.
    pub fn with_if_room(self, outcome: Outcome) -> Self {
        self.with_checked(outcome, Text::check_answer)
    }

    fn with_checked(
        mut self,
        outcome: Outcome,
        check: fn(&mut Text) -> Result<(), RpcError>,
    ) -> Self {
        self.replies.push(|json| {
            let insert = outcome?.write(json)?;
            check(json)?;
            if let Some(insert) = insert {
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
        if self.inserts.is_empty() {
            return self.json.into_response();
        }
        let length = [(CONTENT_LENGTH, self.json.size_bytes() + bytes_of(&self.inserts))];
        let (mut inserts, mut parts, mut sent) =
            (self.inserts.into_iter().peekable(), Vec::new(), 0);
        for mut json in self.json.into_pieces() {
            let end = sent + json.len();
            while let Some(Insert { at, pieces, .. }) = inserts.next_if(|insert| insert.at < end) {
                parts.push(ready(json.split_to(json.len() - (end - at))).boxed());
                parts.extend(
                    pieces.into_iter().map(|piece| on_worker(piece).map(Bytes::from).boxed()),
                );
            }
            parts.push(ready(json).boxed());
            sent = end;
        }
        let parts = stream::iter(parts).buffered(PIECES_AHEAD).map(Ok::<_, Infallible>);
        (length, Body::from_stream(parts)).into_response()
    }
}

fn bytes_of(inserts: &[Insert]) -> usize {
    inserts.iter().map(|insert| insert.bytes).sum()
}

pub(super) async fn on_worker<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    spawn_blocking(work).await.expect("workers outlive the tasks that wait for them")
}
