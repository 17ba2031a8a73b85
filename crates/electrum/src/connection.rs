//! One client's connection: a line of JSON-RPC in, a line out.
//!
//! Three loops share it. One reads lines, and sends broadcasts on at once. One answers all other requests
//! in order, and sends notifications between them. One writes. So a broadcast never waits for an earlier
//! read, which other clients can slow down, and a client that sends a long batch before it reads is not stuck.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use ferro_rpc::envelope::{Body, Replies};
use ferro_rpc::error::{Code, RpcError};
use ferro_rpc::text::Budget;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::timeout;

use crate::clients::{Charge, Client};
use crate::lanes::Lane;
use crate::methods::{self, Call, Outcome};
use crate::notifications::SCRIPTS_AT_ONCE;
use crate::output::Part;
use crate::session::{Caller, Session};

/// The largest package is 808,000 hex digits.
const MAX_LINE_BYTES: usize = 1 << 20;
/// For so long the rest of a longer line is taken and dropped.
const LINGER: Duration = Duration::from_secs(2);
const MAX_BATCH_CALLS: usize = 10_000;
const CALLS_PER_TURN: usize = 16;
/// A connection's requests are not read while this much of them waits, and not answered while this much of
/// its replies does. The rest of a batch is refused once its reply is this long.
const QUEUE_BYTES: usize = 16 << 20;
/// A longer line takes a turn to be decoded.
const SHORT_LINE_BYTES: usize = 8 << 10;
/// A longer result is not copied into its line.
const SHORT_RESULT_BYTES: usize = 16 << 10;
const READ_BYTES: usize = 4 << 10;
/// About what a queued call or reply takes besides its text.
const OVERHEAD_BYTES: usize = 256;

/// The calls of one line, and the reply that they have so far.
struct Request {
    calls: Vec<Step>,
    replies: Replies,
    /// The long results, each with its place in that reply.
    long: Vec<(usize, Part)>,
}

enum Step {
    Due(Call),
    Done(Outcome),
}

/// A queue that is bounded in bytes, which count against its client.
struct Queue<T> {
    sender: mpsc::UnboundedSender<Queued<T>>,
    room: Arc<Semaphore>,
    client: Arc<Client>,
}

struct Queued<T> {
    item: T,
    _room: (OwnedSemaphorePermit, Charge),
}

impl<T> Queue<T> {
    fn new(client: &Arc<Client>) -> (Self, mpsc::UnboundedReceiver<Queued<T>>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (
            Self { sender, room: Arc::new(Semaphore::new(QUEUE_BYTES)), client: client.clone() },
            receiver,
        )
    }

    async fn push(&self, item: T, bytes: usize) {
        self.push_weighing(item, [bytes; 2]).await;
    }

    async fn push_weighing(&self, item: T, [held_bytes, weight_bytes]: [usize; 2]) {
        let (charge, room) = (self.client.charge(held_bytes), self.room.clone());
        let room = room.acquire_many_owned(weight_bytes.min(QUEUE_BYTES) as u32).await;
        _ = self.sender.send(Queued { item, _room: (room.expect("it never closes"), charge) });
    }
}

impl Queue<Vec<Part>> {
    async fn send(&self, mut parts: Vec<Part>) {
        parts.retain(|part| part.weight_bytes() > 0);
        if !parts.is_empty() {
            let sum =
                |size: fn(&Part) -> usize| parts.iter().map(|it| size(it) + OVERHEAD_BYTES).sum();
            let bytes = [sum(Part::held_bytes), sum(Part::weight_bytes)];
            self.push_weighing(parts, bytes).await;
        }
    }
}

/// Returns once the client has stopped sending and has had all its replies, or the connection has failed.
pub async fn serve(caller: &Caller, stream: impl AsyncRead + AsyncWrite) -> io::Result<()> {
    let (input, output) = tokio::io::split(stream);
    let ((requests, waiting), (out, unsent)) =
        (Queue::new(&caller.client), Queue::new(&caller.client));
    let work = async move {
        let read = async {
            read_requests(caller, input, requests, &out).await?;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = answer_requests(caller, waiting, &out) => Ok(()),
            failure = read => failure,
        }
    };
    tokio::try_join!(work, write_replies(caller, output, unsent)).map(drop)
}

async fn read_requests(
    caller: &Caller,
    input: impl AsyncRead + Unpin,
    requests: Queue<Request>,
    out: &Queue<Vec<Part>>,
) -> io::Result<()> {
    let mut input = BufReader::with_capacity(READ_BYTES, input);
    let mut gathered = Vec::new();
    loop {
        // The broadcasts of lines that have come together go to the node together.
        let has_broadcast = gathered
            .last_mut()
            .is_some_and(|(last, ..): &mut Gathered| last.broadcasts().next().is_some());
        if !has_broadcast || !input.buffer().contains(&b'\n') {
            let is_last = input.buffer().is_empty();
            pass_on(caller, std::mem::take(&mut gathered), is_last, &requests, out).await;
        }
        let (mut line, mut charge) = (Vec::new(), caller.client.charge(0));
        while !line.ends_with(b"\n") {
            if (&mut input).take(READ_BYTES as u64).read_until(b'\n', &mut line).await? == 0 {
                return Ok(());
            }
            charge.set(line.capacity());
            if line.len() > MAX_LINE_BYTES {
                let refusal = refused(format!("A line holds at most {MAX_LINE_BYTES} bytes"));
                requests.push(refusal, OVERHEAD_BYTES).await;
                drop((line, charge));
                // A client that is cut off while it sends may never read why.
                _ = timeout(LINGER, tokio::io::copy(&mut input, &mut tokio::io::sink())).await;
                return Ok(());
            }
        }
        if line.trim_ascii().is_empty() {
            caller.client.give_way(Lane::Next).await;
            continue;
        }
        caller.client.note_request();
        let (bytes, request) = match line.len() {
            ..=SHORT_LINE_BYTES => (line.len(), decode(&line)),
            bytes => (bytes, caller.in_lane(Lane::Decode, move |_| decode(&line)).await),
        };
        let arguments = request.calls.iter().filter_map(Step::call).map(Call::overhead_bytes);
        let bytes = bytes + (4 + request.calls.len()) * OVERHEAD_BYTES + arguments.sum::<usize>();
        charge.set(bytes);
        gathered.push((request, bytes, charge));
    }
}

/// A request, and its bytes.
type Gathered = (Request, usize, Charge);

/// Carries out the broadcasts among `gathered`, and queues the requests that have other calls too.
async fn pass_on(
    caller: &Caller,
    mut gathered: Vec<Gathered>,
    is_last: bool,
    requests: &Queue<Request>,
    out: &Queue<Vec<Part>>,
) {
    let overtakes =
        |(request, ..): &mut Gathered| request.broadcasts().count() == request.calls.len();
    let overtaking = Vec::from_iter(gathered.iter_mut().map(overtakes));
    let steps = Vec::from_iter(gathered.iter_mut().flat_map(|(request, ..)| request.broadcasts()));
    let before = *caller.last_broadcast.lock();
    let outcomes =
        methods::broadcast(caller, steps.iter().filter_map(|step| step.call()).collect()).await;
    steps.into_iter().zip(outcomes).for_each(|(step, outcome)| *step = Step::Done(outcome));
    if is_last && *caller.last_broadcast.lock() != before {
        methods::await_index(caller).await;
    }
    for ((mut request, bytes, charge), overtakes) in gathered.into_iter().zip(overtaking) {
        drop(charge);
        if overtakes {
            for step in std::mem::take(&mut request.calls) {
                if let Step::Done(outcome) = step {
                    request.answer(outcome.map(Part::from));
                }
            }
            out.send(request.finish()).await;
        } else {
            requests.push(request, bytes).await;
        }
        caller.client.give_way(Lane::Next).await;
    }
}

fn decode(line: &[u8]) -> Request {
    let Body { is_batch, calls } = Body::parse(line);
    if calls.len() > MAX_BATCH_CALLS {
        return refused(format!("A batch holds at most {MAX_BATCH_CALLS} calls"));
    }
    let owned = calls.into_iter().map(|(envelope, call)| {
        (envelope, call.map_or_else(|error| Step::Done(Err(error)), |call| Step::Due(call.into())))
    });
    let (envelopes, calls) = owned.unzip();
    Request {
        calls,
        replies: Replies::new(is_batch, envelopes, &Budget::default()),
        long: Vec::new(),
    }
}

/// A request that has no id, and fails for this reason.
fn refused(why: String) -> Request {
    Request { calls: vec![Step::Done(Err(Code::InvalidRequest.because(why)))], ..decode(b"") }
}

impl Step {
    fn call(&self) -> Option<&Call> {
        if let Self::Due(call) = self { Some(call) } else { None }
    }
}

impl Request {
    fn broadcasts(&mut self) -> impl Iterator<Item = &mut Step> {
        self.calls.iter_mut().filter(|step| step.call().is_some_and(Call::is_broadcast))
    }

    fn answer(&mut self, outcome: Result<Part, RpcError>) {
        self.replies.push(|json| match outcome? {
            Part::Text(text) if text.len() <= SHORT_RESULT_BYTES => {
                json.write_all(&text).map_err(|why| Code::Misc.because(why.to_string()))
            }
            part => {
                self.long.push((json.size_bytes(), part));
                Ok(())
            }
        });
    }

    fn finish(self) -> Vec<Part> {
        let (mut text, mut parts, mut start) = (self.replies.finish().1.to_vec(), Vec::new(), 0);
        for (place, part) in self.long {
            parts.extend([Part::Text(text[start..place].to_vec()), part]);
            start = place;
        }
        parts.push(Part::Text(if start == 0 { text } else { text.split_off(start) }));
        parts
    }
}

async fn answer_requests(
    caller: &Caller,
    mut waiting: mpsc::UnboundedReceiver<Queued<Request>>,
    out: &Queue<Vec<Part>>,
) {
    let mut session = Session::new(caller);
    let (inbox, mut last_script) = (session.inbox.clone(), None);
    while !session.is_ending {
        let text = tokio::select! {
            request = waiting.recv() => match request {
                Some(Queued { item, _room }) => Box::pin(answer(&mut session, item)).await,
                None => return,
            },
            () = inbox.bell.notified() => {
                let changes = inbox.take(last_script, SCRIPTS_AT_ONCE);
                last_script = changes.last().map(|(script, _)| *script);
                let Ok(news) = Box::pin(session.news_of(changes)).await else { return };
                vec![Part::Text(news)]
            }
        };
        out.send(session.after_tip(text)).await;
    }
}

async fn answer(session: &mut Session<'_>, mut request: Request) -> Vec<Part> {
    let (mut bytes, mut held_bytes, mut charge) = (0, 0, session.caller.client.charge(0));
    for (count, call) in (1..).zip(std::mem::take(&mut request.calls)) {
        let outcome = match call {
            Step::Done(outcome) => outcome.map(Part::from),
            _ if bytes > QUEUE_BYTES => {
                Err(Code::Misc.because("Not run: the batch's reply is already too large"))
            }
            Step::Due(call) => methods::answer(session, &call).await,
        };
        bytes += outcome.as_ref().map_or(OVERHEAD_BYTES, Part::weight_bytes);
        held_bytes += outcome.as_ref().map_or(OVERHEAD_BYTES, Part::held_bytes);
        charge.set(held_bytes);
        request.answer(outcome);
        if count % CALLS_PER_TURN == 0 {
            session.caller.client.give_way(Lane::Next).await;
        }
    }
    request.finish()
}

async fn write_replies(
    caller: &Caller,
    mut output: impl AsyncWrite + Unpin,
    mut unsent: mpsc::UnboundedReceiver<Queued<Vec<Part>>>,
) -> io::Result<()> {
    while let Some(Queued { item: parts, _room }) = unsent.recv().await {
        for part in parts {
            part.write(caller, &mut output).await?;
        }
        output.flush().await?;
    }
    output.shutdown().await
}
