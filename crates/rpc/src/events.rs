//! `GET /events`: a log of events, as server-sent events.
//!
//! The writer appends to one bounded log and never waits for a client. Each stream is only a
//! position in that log, so a client that reconnects carries on where it was, and one that fell
//! behind the log's end is told so. A stream writes its text as the socket takes it, so a client costs
//! one chunk of memory, however large the events are. An account's stream is woken only by its own events.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::fmt::Debug;
use std::hash::Hash;
use std::iter;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::HeaderMap;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use ferro_chain::Txid;
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::auth::Pass;
use crate::turnstile::Turnstile;

const MAX_EVENTS: usize = 1 << 17;
/// Stops a stranger from filling the log's memory with large transactions that displace saved ones.
const MAX_BYTES: usize = 64 << 20;
/// Each microsecond has this many ids. So two logs that began at about the same time do not take each other's.
const IDS_PER_US: u64 = 1_024;
/// The longest piece of an event's text that a stream should be given at once.
pub const PIECE_BYTES: usize = 256 << 10;
/// A stream lets other connections run after this much text, or this many events.
const TURN_BYTES: usize = 32 << 10;
const TURN_EVENTS: usize = 256;
/// A stream that has had nothing to say for this long sends a comment, so that proxies keep it open.
pub(crate) const KEEP_ALIVE: Duration = Duration::from_secs(15);

/// Text that is written only as it is needed.
pub type Pieces = Box<dyn Iterator<Item = Bytes> + Send>;

/// An event as a log holds it. Cloning it must be cheap.
pub trait Logged: Clone + Send + Sync + 'static {
    /// Something large that many events can have, such as a rival of many packages. The log keeps one copy.
    type Shared: Clone + Debug + Eq + Hash + Send + Sync;

    /// Those that it has.
    fn shared(&mut self) -> &mut [Self::Shared];
    /// The memory of one.
    fn shared_bytes(shared: &Self::Shared) -> usize;
    /// The memory that it keeps alive besides.
    fn size_bytes(&self) -> usize;
    /// Whether a client that follows this transaction should hear of it.
    fn concerns(&self, txid: &Txid) -> bool;
    /// The id of the account that it concerns, unless it concerns all.
    fn account(&self) -> Option<u32> {
        None
    }
    /// Its name, and its JSON on one line.
    fn describe(self) -> (String, Pieces);
}

/// The query of a request for a stream.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Filter {
    /// Only packages that this transaction names.
    txid: Option<Txid>,
    #[serde(skip)]
    pass: Option<Pass>,
}

impl Filter {
    /// Also leaves out what this client is not shown, and ends the stream once its password is taken back.
    pub fn for_client(self, pass: Pass) -> Self {
        Self { pass: Some(pass), ..self }
    }

    fn viewer(&self) -> Option<u32> {
        self.pass.as_ref().and_then(Pass::viewer)
    }
}

/// The latest events. Clones share them.
#[derive(Clone, Debug)]
pub struct EventLog<E: Logged>(Arc<watch::Sender<Log<E>>>, Turnstile);

#[derive(Debug)]
struct Log<E: Logged> {
    /// Ids count up from the start's time, so those of an earlier run are lower.
    start_id: u64,
    /// The id of the newest event, or `start_id` if there has been none.
    last_id: u64,
    events: VecDeque<E>,
    /// By [account](Logged::account). The operator's file bounds these.
    lanes: HashMap<Option<u32>, Lane>,
    /// What they share, and how many have each.
    shared: HashMap<E::Shared, usize>,
    bytes: usize,
}

/// Where one account's events are, or those that concern all.
#[derive(Debug, Default)]
struct Lane {
    ids: VecDeque<u64>,
    /// That of the last which has left the log.
    lost_id: u64,
    /// Wakes the account's streams.
    news: watch::Sender<()>,
}

/// What comes after some position in the log.
#[derive(Debug, PartialEq)]
enum Next<E> {
    /// With its id.
    Event(u64, E),
    /// There is a gap, and the stream carries on from `resume_after`.
    Missed { reason: &'static str, resume_after: u64 },
}

impl<E: Logged> Default for EventLog<E> {
    fn default() -> Self {
        let start_id = crate::unix_us() * IDS_PER_US;
        let log = Log {
            start_id,
            last_id: start_id,
            events: VecDeque::new(),
            lanes: HashMap::new(),
            shared: HashMap::new(),
            bytes: 0,
        };
        Self(Arc::new(watch::Sender::new(log)), Turnstile::default())
    }
}

impl<E: Logged> EventLog<E> {
    /// Appends an event, and wakes the streams.
    pub fn push(&self, event: E) {
        self.0.send_modify(|log| log.push(event));
    }

    /// Tells every client that it has missed events, since something has happened that no event tells.
    pub fn lose_all(&self) {
        self.0.send_modify(|log| {
            log.events.clear();
            log.shared.clear();
            (log.bytes, log.last_id) = (0, log.last_id + 1);
            log.lanes.values_mut().for_each(|lane| lane.ids.clear());
            log.lanes.entry(None).or_default().lost_id = log.last_id;
            log.wake(None);
        });
    }

    /// Answers a request with these `headers` until `stopping` is cancelled.
    pub fn stream(
        &self,
        headers: &HeaderMap,
        filter: Filter,
        stopping: CancellationToken,
    ) -> Response {
        let log = self.0.subscribe();
        let position = match headers.get("last-event-id").filter(|id| !id.is_empty()) {
            Some(id) => id.to_str().ok().and_then(|id| id.parse().ok()).unwrap_or(u64::MAX),
            None => log.borrow().last_id,
        };
        // An id without data dispatches nothing, but lets a client resume before its first event.
        let opening = Bytes::from(format!(": ferro\nid: {position}\n\n"));
        let mut own_news = None;
        self.0.send_if_modified(|log| {
            let lane = filter.viewer().map(|viewer| log.lanes.entry(Some(viewer)).or_default());
            own_news = lane.map(|lane| lane.news.subscribe());
            false
        });
        let cursor =
            Cursor { log, own_news, turnstile: self.1.clone(), position, filter, unwritten: None };
        let rest = stream::unfold(cursor, |mut cursor| async move {
            Some((cursor.next_chunk().await?, cursor))
        });
        let chunks = stream::iter([opening]).chain(rest).map(Ok::<_, Infallible>);
        let body = Body::from_stream(chunks.take_until(stopping.cancelled_owned()));
        ([(CONTENT_TYPE, "text/event-stream"), (CACHE_CONTROL, "no-cache")], body).into_response()
    }
}

/// The data of the event that tells a client of a gap.
pub fn missed(reason: &str) -> Value {
    json!({"event": "missed", "reason": reason})
}

/// Short text, as one piece.
pub fn whole(text: String) -> Pieces {
    Box::new(iter::once(text.into()))
}

impl<E: Logged> Log<E> {
    fn push(&mut self, mut event: E) {
        self.bytes += event.size_bytes();
        for shared in event.shared() {
            let entry = self.shared.entry(shared.clone());
            shared.clone_from(entry.key());
            let count = entry.or_default();
            self.bytes += if *count == 0 { E::shared_bytes(shared) } else { 0 };
            *count += 1;
        }
        while (self.events.len() == MAX_EVENTS || self.bytes > MAX_BYTES)
            && let Some(oldest) = self.events.pop_front()
        {
            self.release(oldest);
        }
        let account = event.account();
        self.events.push_back(event);
        self.last_id += 1;
        self.lanes.entry(account).or_default().ids.push_back(self.last_id);
        self.wake(account);
    }

    fn wake(&self, account: Option<u32>) {
        match account {
            Some(_) => self.lanes[&account].news.send_replace(()),
            None => self.lanes.values().for_each(|lane| lane.news.send_replace(())),
        }
    }

    fn release(&mut self, mut event: E) {
        let lane = self.lanes.get_mut(&event.account()).expect("each event is in a lane");
        lane.lost_id = lane.ids.pop_front().expect("each event is in a lane");
        // Each account in turn could otherwise keep the memory for a whole log's ids.
        if lane.ids.len() < lane.ids.capacity() / 4 {
            lane.ids.shrink_to_fit();
        }
        self.bytes -= event.size_bytes();
        for shared in event.shared() {
            if let Entry::Occupied(mut count) = self.shared.entry(shared.clone()) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    self.bytes -= E::shared_bytes(&count.remove_entry().0);
                }
            }
        }
    }

    /// Among the events that `viewer` is shown.
    fn after(&self, id: u64, viewer: Option<u32>) -> Option<Next<E>> {
        let before_oldest = self.last_id - self.events.len() as u64;
        let missed = |reason| Some(Next::Missed { reason, resume_after: before_oldest });
        if !(self.start_id..=self.last_id).contains(&id) {
            return missed("restarted");
        }
        let lanes = || [viewer, None].into_iter().filter_map(|account| self.lanes.get(&account));
        let next_in = |lane: &Lane| lane.ids.get(lane.ids.partition_point(|it| *it <= id)).copied();
        let (is_lost, next_id) = match viewer {
            Some(_) => (lanes().any(|it| id < it.lost_id), lanes().filter_map(next_in).min()),
            None => (id < before_oldest, Some(id + 1)),
        };
        if is_lost {
            return missed("overflow");
        }
        let event = self.events.get((next_id? - before_oldest - 1) as usize)?;
        Some(Next::Event(next_id?, event.clone()))
    }
}

struct Cursor<E: Logged> {
    log: watch::Receiver<Log<E>>,
    /// Absent if it is shown all accounts.
    own_news: Option<watch::Receiver<()>>,
    turnstile: Turnstile,
    /// The id of the last event that this client has been given any of.
    position: u64,
    filter: Filter,
    /// The rest of that event.
    unwritten: Option<Pieces>,
}

impl<E: Logged> Cursor<E> {
    async fn next_chunk(&mut self) -> Option<Bytes> {
        let keep_alive_at = Instant::now() + KEEP_ALIVE;
        loop {
            self.turnstile.pass().await;
            self.filter.pass.as_ref().is_none_or(Pass::is_valid).then_some(())?;
            let chunk = self.take_turn();
            if !chunk.is_empty() {
                return Some(chunk.into());
            }
            if self.unwritten.is_some() {
                continue;
            }
            match timeout_at(keep_alive_at, self.news()).await {
                Ok(news) if Instant::now() < keep_alive_at => news?,
                _ => return Some(Bytes::from_static(b":\n\n")),
            }
        }
    }

    /// Waits until there may be something to tell. `None` if the log is gone.
    async fn news(&mut self) -> Option<()> {
        let Self { log, own_news, position, filter, .. } = self;
        let has_news = |log: &Log<E>| log.after(*position, filter.viewer()).is_some();
        match own_news {
            Some(_) if has_news(&log.borrow()) => Some(()),
            Some(own_news) => own_news.changed().await.ok(),
            None => log.wait_for(has_news).await.ok().map(drop),
        }
    }

    /// Only an event that is longer than a piece is ever split between two turns.
    fn take_turn(&mut self) -> Vec<u8> {
        let mut chunk = Vec::new();
        for _ in 0..TURN_EVENTS {
            if let Some(pieces) = &mut self.unwritten {
                let start = chunk.len();
                for piece in pieces {
                    chunk.extend_from_slice(&piece);
                    if chunk.len() - start >= PIECE_BYTES {
                        return chunk;
                    }
                }
                chunk.extend_from_slice(b"\n\n");
                self.unwritten = None;
            }
            let next = self.log.borrow().after(self.position, self.filter.viewer());
            let Some(next) = next.filter(|_| chunk.len() < TURN_BYTES) else { break };
            self.unwritten = self.advance(next);
        }
        chunk
    }

    /// Moves past `next`, and returns its text unless the filter leaves it out.
    fn advance(&mut self, next: Next<E>) -> Option<Pieces> {
        let (name, data) = match next {
            Next::Missed { reason, resume_after } => {
                self.position = resume_after;
                ("missed".to_owned(), whole(missed(reason).to_string()))
            }
            Next::Event(id, event) => {
                self.position = id;
                let is_picked = self.filter.txid.is_none_or(|txid| event.concerns(&txid));
                is_picked.then(|| event.describe())?
            }
        };
        Some(Box::new(whole(format!("id: {}\nevent: {name}\ndata: ", self.position)).chain(data)))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    /// How many pieces of text have been made of events.
    static PIECES_MADE: AtomicUsize = AtomicUsize::new(0);

    /// A number, and a length in pieces.
    impl Logged for (usize, usize) {
        type Shared = ();

        fn shared(&mut self) -> &mut [()] {
            &mut []
        }

        fn shared_bytes((): &()) -> usize {
            0
        }

        fn size_bytes(&self) -> usize {
            self.1 * PIECE_BYTES
        }

        fn concerns(&self, _: &Txid) -> bool {
            true
        }

        fn describe(self) -> (String, Pieces) {
            let piece = |_| {
                PIECES_MADE.fetch_add(1, Relaxed);
                vec![b'0'; PIECE_BYTES].into()
            };
            (self.0.to_string(), Box::new((0..self.1).map(piece)))
        }
    }

    #[test]
    fn a_reader_gets_every_event_or_is_told_of_the_gap() {
        let events = EventLog::default();
        (1..=MAX_EVENTS + 2).for_each(|number| events.push((number, 0)));
        let log = events.0.borrow();
        let missed = |reason| Some(Next::Missed { reason, resume_after: log.start_id + 2 });

        for viewer in [None, Some(1)] {
            let (after, last) = (|id| log.after(id, viewer), (MAX_EVENTS + 2, 0));
            assert_eq!(after(log.last_id - 1), Some(Next::Event(log.last_id, last)));
            assert_eq!(after(log.start_id + 2), Some(Next::Event(log.start_id + 3, (3, 0))));
            assert_eq!(after(log.start_id + 1), missed("overflow"));
            assert_eq!(after(log.start_id - 1), missed("restarted"));
            assert_eq!(after(log.last_id + 1), missed("restarted"));
        }
    }

    /// The id of its account.
    impl Logged for u32 {
        type Shared = ();

        fn shared(&mut self) -> &mut [()] {
            &mut []
        }

        fn shared_bytes((): &()) -> usize {
            0
        }

        fn size_bytes(&self) -> usize {
            0
        }

        fn concerns(&self, _: &Txid) -> bool {
            true
        }

        fn account(&self) -> Option<u32> {
            Some(*self)
        }

        fn describe(self) -> (String, Pieces) {
            (self.to_string(), whole(String::new()))
        }
    }

    #[test]
    fn an_account_is_woken_by_its_own_events_and_misses_only_those() {
        let events = EventLog::<u32>::default();
        events.push(1);
        let (news, own_id) = {
            let log = events.0.borrow();
            (log.lanes[&Some(1)].news.subscribe(), log.last_id)
        };
        (0..=MAX_EVENTS).for_each(|_| events.push(2));
        let after = |id| events.0.borrow().after(id, Some(1));
        assert!(!news.has_changed().unwrap() && after(own_id).is_none());
        assert!(matches!(after(own_id - 1), Some(Next::Missed { reason: "overflow", .. })));

        events.push(1);
        let last_id = events.0.borrow().last_id;
        assert!(news.has_changed().unwrap() && after(own_id) == Some(Next::Event(last_id, 1)));
        events.lose_all();
        assert!(matches!(after(last_id), Some(Next::Missed { .. })));
    }

    #[tokio::test]
    async fn the_log_is_bounded_in_bytes_and_a_listener_holds_one_piece() {
        let events = EventLog::default();
        let response =
            events.stream(&HeaderMap::new(), Filter::default(), CancellationToken::new());
        (0..60).for_each(|number| events.push((number, 4)));
        let mut chunks = response.into_body().into_data_stream().skip(1);
        assert!(chunks.next().await.unwrap().unwrap().len() < 2 * PIECE_BYTES);
        assert_eq!(PIECES_MADE.load(Relaxed), 1);
        (60..1_000).for_each(|number| events.push((number, 4)));
        assert_eq!(events.0.borrow().events.len(), MAX_BYTES / (4 * PIECE_BYTES));
    }
}
