//! `GET /events`: what happens to saved packages, as server-sent events.
//!
//! The main loop appends to one bounded log and never waits for a client. Each stream is only a
//! position in that log, so a client that reconnects carries on where it was, and one that fell
//! behind the log's end is told so.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use axum::response::sse::{self, KeepAlive, Sse};
use ferro_chain::Txid;
use ferro_node::{Event, EventKind};
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::watch;

use super::Backend;
use super::json::refusal::Refusal;

/// Stops a client that does not read from costing the node more memory than one that does.
const MAX_EVENTS: usize = 1 << 17;
/// The most that a stream copies out while it holds the lock that the main loop needs.
const EVENTS_PER_READ: usize = 256;

/// The latest events. Clones share them.
#[derive(Clone, Debug)]
pub struct EventLog(Arc<watch::Sender<Log>>);

#[derive(Debug)]
struct Log {
    /// Ids count up from the start's time in microseconds, so those of an earlier run are lower.
    start_id: u64,
    /// The id of the newest event, or `start_id` if there has been none.
    last_id: u64,
    events: VecDeque<Event>,
}

impl Default for EventLog {
    fn default() -> Self {
        let start_id = UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as u64);
        let log = Log { start_id, last_id: start_id, events: VecDeque::new() };
        Self(Arc::new(watch::Sender::new(log)))
    }
}

impl EventLog {
    /// Appends an event, and wakes the streams.
    pub fn push(&self, event: Event) {
        self.0.send_modify(|log| {
            if log.events.len() == MAX_EVENTS {
                log.events.pop_front();
            }
            log.events.push_back(event);
            log.last_id += 1;
        });
    }
}

/// What comes after some position in the log.
#[derive(Debug, PartialEq)]
enum Next {
    Events(Vec<Event>),
    /// There is a gap, and the stream carries on from `resume_after`.
    Missed {
        reason: &'static str,
        resume_after: u64,
    },
}

impl Log {
    fn after(&self, id: u64) -> Next {
        let before_oldest = self.last_id - self.events.len() as u64;
        let missed = |reason| Next::Missed { reason, resume_after: before_oldest };
        if !(self.start_id..=self.last_id).contains(&id) {
            return missed("restarted");
        }
        let Some(skipped) = id.checked_sub(before_oldest) else { return missed("overflow") };
        Next::Events(self.events.range(skipped as usize..).take(EVENTS_PER_READ).cloned().collect())
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Filter {
    /// Only packages that hold this transaction.
    txid: Option<Txid>,
}

pub(super) async fn stream(
    State(backend): State<Backend>,
    Query(filter): Query<Filter>,
    headers: HeaderMap,
) -> impl IntoResponse {
    let log = backend.events.0.subscribe();
    let position = match headers.get("last-event-id") {
        Some(id) => id.to_str().ok().and_then(|id| id.parse().ok()).unwrap_or(u64::MAX),
        None => log.borrow().last_id,
    };
    // An id without data dispatches nothing, but lets a client resume before its first event.
    let opening = sse::Event::default().comment("ferro").id(position.to_string());
    let rest = stream::unfold(Cursor { log, position, filter }, |mut cursor| async move {
        Some((stream::iter(cursor.advance().await?), cursor))
    });
    let events = stream::iter([opening]).chain(rest.flatten()).map(Ok::<_, Infallible>);
    Sse::new(events.take_until(backend.stopping.clone().cancelled_owned()))
        .keep_alive(KeepAlive::new())
}

struct Cursor {
    log: watch::Receiver<Log>,
    /// The id of the last event that this client has had.
    position: u64,
    filter: Filter,
}

impl Cursor {
    async fn advance(&mut self) -> Option<Vec<sse::Event>> {
        let position = self.position;
        let next = self.log.wait_for(|log| log.last_id != position).await.ok()?.after(position);
        let frame = |id: u64, name, data: Value| {
            sse::Event::default().id(id.to_string()).event(name).data(data.to_string())
        };
        Some(match next {
            Next::Missed { reason, resume_after } => {
                self.position = resume_after;
                vec![frame(resume_after, "missed", json!({"event": "missed", "reason": reason}))]
            }
            Next::Events(events) => {
                self.position += events.len() as u64;
                let is_wanted =
                    |event: &Event| self.filter.txid.is_none_or(|txid| event.txids.contains(&txid));
                let wanted = (position + 1..).zip(events).filter(|(_, event)| is_wanted(event));
                wanted.map(|(id, event)| frame(id, event.kind.as_str(), describe(&event))).collect()
            }
        })
    }
}

fn describe(event: &Event) -> Value {
    let mut data = match &event.kind {
        EventKind::Saved | EventKind::Restored | EventKind::Revived | EventKind::Delivered => {
            json!({})
        }
        EventKind::Displaced(txid) => json!({"txid": txid}),
        EventKind::Waiting(refusal) => json!({"refusal": Refusal::from(&**refusal)}),
        EventKind::Confirmed { height } | EventKind::Conflicted { height } => {
            json!({"height": height})
        }
        EventKind::Climbed { rung } => json!({"rung": rung}),
        EventKind::BuilderRefused(builder, refusal) => {
            json!({"builder": builder.to_string(), "refusal": Refusal::from(&**refusal)})
        }
        EventKind::Ended(ending) => json!({"reason": ending.as_str()}),
    };
    data["event"] = json!(event.kind.as_str());
    data["txids"] = json!(*event.txids);
    data
}

#[cfg(test)]
mod tests {
    use super::*;

    fn event(height: usize) -> Event {
        Event { txids: Arc::default(), kind: EventKind::Confirmed { height: height as u32 } }
    }

    #[test]
    fn a_reader_gets_every_event_or_is_told_of_the_gap() {
        let events = EventLog::default();
        (1..=MAX_EVENTS + 2).for_each(|number| events.push(event(number)));
        let log = events.0.borrow();
        let missed = |reason| Next::Missed { reason, resume_after: log.start_id + 2 };

        assert_eq!(log.after(log.last_id - 1), Next::Events(vec![event(MAX_EVENTS + 2)]));
        let oldest = (3..).take(EVENTS_PER_READ).map(event).collect();
        assert_eq!(log.after(log.start_id + 2), Next::Events(oldest));
        assert_eq!(log.after(log.start_id + 1), missed("overflow"));
        assert_eq!(log.after(log.start_id - 1), missed("restarted"));
        assert_eq!(log.after(log.last_id + 1), missed("restarted"));
    }
}
