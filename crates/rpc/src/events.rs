//! `GET /events`: a log of events, as server-sent events.
//!
//! The writer appends to one bounded log and never waits for a client. Each stream is only a
//! position in that log, so a client that reconnects carries on where it was, and one that fell
//! behind the log's end is told so.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;

use axum::http::HeaderMap;
use axum::response::sse::{self, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

/// Stops a client that does not read from costing more memory than one that does.
const MAX_EVENTS: usize = 1 << 17;
/// Stops a stranger from filling the log's memory with large transactions that displace saved ones.
const MAX_ATTACHED_BYTES: usize = 64 << 20;
/// The most that a stream copies out while it holds the lock that the writer needs.
const EVENTS_PER_READ: usize = 256;

/// The latest events. Clones share them.
#[derive(Clone, Debug)]
pub struct EventLog<E>(Arc<watch::Sender<Log<E>>>);

#[derive(Debug)]
struct Log<E> {
    /// Ids count up from the start's time in microseconds, so those of an earlier run are lower.
    start_id: u64,
    /// The id of the newest event, or `start_id` if there has been none.
    last_id: u64,
    /// Each with the size of what it has attached.
    events: VecDeque<(E, usize)>,
    attached_bytes: usize,
}

/// What comes after some position in the log.
#[derive(Debug, PartialEq)]
enum Next<E> {
    Events(Vec<E>),
    /// There is a gap, and the stream carries on from `resume_after`.
    Missed {
        reason: &'static str,
        resume_after: u64,
    },
}

impl<E> Default for EventLog<E> {
    fn default() -> Self {
        let start_id = crate::unix_us();
        let log = Log { start_id, last_id: start_id, events: VecDeque::new(), attached_bytes: 0 };
        Self(Arc::new(watch::Sender::new(log)))
    }
}

impl<E: Clone + Send + Sync + 'static> EventLog<E> {
    /// Appends an event, and wakes the streams.
    pub fn push(&self, event: E) {
        self.push_with_attachment(event, 0);
    }

    /// The same, for an event that holds this many bytes beyond what any other does.
    pub fn push_with_attachment(&self, event: E, bytes: usize) {
        self.0.send_modify(|log| {
            while (log.events.len() == MAX_EVENTS
                || log.attached_bytes + bytes > MAX_ATTACHED_BYTES)
                && let Some((_, oldest_bytes)) = log.events.pop_front()
            {
                log.attached_bytes -= oldest_bytes;
            }
            log.events.push_back((event, bytes));
            log.attached_bytes += bytes;
            log.last_id += 1;
        });
    }

    /// Answers a request with these `headers` until `stopping` is cancelled. `describe` gives an
    /// event's data, whose member `event` is its name, or `None` to leave it out.
    pub fn stream(
        &self,
        headers: &HeaderMap,
        stopping: CancellationToken,
        describe: impl Fn(&E) -> Option<Value> + Send + 'static,
    ) -> Response {
        let log = self.0.subscribe();
        let position = match headers.get("last-event-id") {
            Some(id) => id.to_str().ok().and_then(|id| id.parse().ok()).unwrap_or(u64::MAX),
            None => log.borrow().last_id,
        };
        // An id without data dispatches nothing, but lets a client resume before its first event.
        let opening = sse::Event::default().comment("ferro").id(position.to_string());
        let rest = stream::unfold(Cursor { log, position, describe }, |mut cursor| async move {
            Some((stream::iter(cursor.advance().await?), cursor))
        });
        let events = stream::iter([opening]).chain(rest.flatten()).map(Ok::<_, Infallible>);
        let events = events.take_until(stopping.cancelled_owned());
        Sse::new(events).keep_alive(KeepAlive::new()).into_response()
    }
}

/// The data of the event that tells a client of a gap.
pub fn missed(reason: &str) -> Value {
    json!({"event": "missed", "reason": reason})
}

impl<E: Clone> Log<E> {
    fn after(&self, id: u64) -> Next<E> {
        let before_oldest = self.last_id - self.events.len() as u64;
        let missed = |reason| Next::Missed { reason, resume_after: before_oldest };
        if !(self.start_id..=self.last_id).contains(&id) {
            return missed("restarted");
        }
        let Some(skipped) = id.checked_sub(before_oldest) else { return missed("overflow") };
        let events = self.events.range(skipped as usize..).take(EVENTS_PER_READ);
        Next::Events(events.map(|(event, _)| event.clone()).collect())
    }
}

struct Cursor<E, D> {
    log: watch::Receiver<Log<E>>,
    /// The id of the last event that this client has had.
    position: u64,
    describe: D,
}

impl<E: Clone, D: Fn(&E) -> Option<Value>> Cursor<E, D> {
    async fn advance(&mut self) -> Option<Vec<sse::Event>> {
        let position = self.position;
        let next = self.log.wait_for(|log| log.last_id != position).await.ok()?.after(position);
        let frame = |id: u64, data: Value| {
            let name = data["event"].as_str().unwrap_or_default();
            sse::Event::default().id(id.to_string()).event(name).data(data.to_string())
        };
        Some(match next {
            Next::Missed { reason, resume_after } => {
                self.position = resume_after;
                vec![frame(resume_after, missed(reason))]
            }
            Next::Events(events) => {
                self.position += events.len() as u64;
                let events = (position + 1..).zip(events);
                events.filter_map(|(id, event)| Some(frame(id, (self.describe)(&event)?))).collect()
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_gets_every_event_or_is_told_of_the_gap() {
        let events = EventLog::default();
        (1..=MAX_EVENTS + 2).for_each(|number| events.push(number));
        let log = events.0.borrow();
        let missed = |reason| Next::Missed { reason, resume_after: log.start_id + 2 };

        assert_eq!(log.after(log.last_id - 1), Next::Events(vec![MAX_EVENTS + 2]));
        let oldest = (3..).take(EVENTS_PER_READ).collect();
        assert_eq!(log.after(log.start_id + 2), Next::Events(oldest));
        assert_eq!(log.after(log.start_id + 1), missed("overflow"));
        assert_eq!(log.after(log.start_id - 1), missed("restarted"));
        assert_eq!(log.after(log.last_id + 1), missed("restarted"));
    }
}
