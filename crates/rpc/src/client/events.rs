//! Reads a stream of server-sent events.

use std::collections::VecDeque;

use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::CallError;
use crate::events::KEEP_ALIVE;

/// A node's stream of server-sent events.
#[derive(Debug)]
pub struct Events {
    pub(super) body: Incoming,
    pub(super) unread: VecDeque<u8>,
    /// How much of that is known to hold no event's end.
    pub(super) searched: usize,
}

impl Events {
    /// The next event's id, if it has one, and its data.
    pub async fn next<T: DeserializeOwned>(&mut self) -> Result<(Option<u64>, T), CallError> {
        loop {
            let unread = self.unread.make_contiguous();
            let end = unread[self.searched..].windows(2).position(|pair| pair == b"\n\n");
            if let Some(end) = end.map(|end| end + std::mem::take(&mut self.searched)) {
                let text: Vec<u8> = self.unread.drain(..end + 2).collect();
                let text = String::from_utf8_lossy(&text);
                let field = |name| text.lines().find_map(|line| line.strip_prefix(name));
                let Some(data) = field("data:") else { continue };
                let id = field("id:").and_then(|id| id.trim().parse().ok());
                return Ok((id, serde_json::from_str(data)?));
            }
            self.searched = self.unread.len().saturating_sub(1);
            // A server that has no events sends comments, so silence means that the connection is dead.
            let frame = timeout(2 * KEEP_ALIVE, self.body.frame()).await;
            let Some(Ok(frame)) = frame.map_err(|_| CallError::TimedOut)? else {
                return Err(CallError::Unreachable("the stream ended".to_owned()));
            };
            self.unread.extend(&frame.into_data().unwrap_or_default()[..]);
        }
    }
}
