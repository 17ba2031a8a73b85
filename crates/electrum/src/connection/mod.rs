//! One client's connection: a line of JSON-RPC in, a line out.
//!
//! Four loops share it. One reads lines. One sends [`broadcasts`] on. One answers all other requests in order, and
//! sends notifications between them. One writes. So a broadcast never waits for an earlier read, which other clients
//! can slow down, a ping does not wait for a paused node, and a client that sends a long batch before it reads is
//! not stuck.

mod broadcasts;
mod queue;

use std::io::{self, Write};
use std::time::Duration;

use ferro_rpc::envelope::{Body, Replies};
use ferro_rpc::error::{Code, RpcError};
use ferro_rpc::text::Budget;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, timeout};

use self::broadcasts::{Broadcasts, Place, Progress};
use self::queue::{Queue, Queued};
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
pub struct Request {
    calls: Vec<Step>,
    replies: Replies,
    /// The long results, each with its place in that reply.
    long: Vec<(usize, Part)>,
}

enum Step {
    Due(Call),
    /// A broadcast that is under way.
    Sent(oneshot::Receiver<Outcome>),
    Done(Outcome),
}

/// Returns once the client has stopped sending and has had all its replies, or the connection has failed.
pub async fn serve(caller: &Caller, stream: impl AsyncRead + AsyncWrite) -> io::Result<()> {
    let (input, output) = tokio::io::split(stream);
    let ((requests, waiting), (out, unsent)) =
        (Queue::new(&caller.client), Queue::new(&caller.client));
    let ((to_send, to_node), (done, progress)) = (Queue::new(&caller.client), watch::channel(0));
    let work = async move {
        let read = async {
            let send_on = broadcasts::send_on(caller, to_node, done, &out);
            // What has been read whole is carried out even if the connection then fails.
            tokio::join!(read_requests(caller, input, requests, to_send), send_on).0?;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = answer_requests(caller, waiting, Progress(progress), &out) => Ok(()),
            failure = read => failure,
        }
    };
    tokio::try_join!(work, write_replies(caller, output, unsent)).map(drop)
}

async fn read_requests(
    caller: &Caller,
    input: impl AsyncRead + Unpin,
    requests: Queue<(Request, Place)>,
    to_send: Queue<Broadcasts>,
) -> io::Result<()> {
    let mut input = BufReader::with_capacity(READ_BYTES, input);
    let mut behind = 0;
    loop {
        let (mut line, mut charge) = (Vec::new(), caller.client.charge(0));
        while !line.ends_with(b"\n") {
            if (&mut input).take(READ_BYTES as u64).read_until(b'\n', &mut line).await? == 0 {
                return Ok(());
            }
            charge.set(line.capacity());
            if line.len() > MAX_LINE_BYTES {
                let refusal = refused(format!("A line holds at most {MAX_LINE_BYTES} bytes"));
                requests
                    .push((refusal, Place { behind, arrived: Instant::now() }), OVERHEAD_BYTES)
                    .await;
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
        let (bytes, mut request) = match line.len() {
            ..=SHORT_LINE_BYTES => (line.len(), decode(&line)),
            bytes => (bytes, caller.in_lane(Lane::Decode, move |_| decode(&line)).await),
        };
        let arguments = request.calls.iter().filter_map(Step::call).map(Call::overhead_bytes);
        let bytes = bytes + (4 + request.calls.len()) * OVERHEAD_BYTES + arguments.sum::<usize>();
        drop(charge);
        let overtakes = request.calls.iter().all(Step::is_broadcast);
        let broadcasts = Broadcasts::take(&mut request, bytes);
        let mut request = Some(request);
        if let Some(mut broadcasts) = broadcasts {
            broadcasts.request = request.take_if(|_| overtakes);
            behind += 1;
            to_send.push(broadcasts, bytes).await;
        }
        if let Some(request) = request {
            requests.push((request, Place { behind, arrived: Instant::now() }), bytes).await;
        }
        // Broadcasts that have come together are all queued before the first is sent.
        if !overtakes || !input.buffer().contains(&b'\n') {
            caller.client.give_way(Lane::Next).await;
        }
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

    fn is_broadcast(&self) -> bool {
        self.call().is_some_and(Call::is_broadcast)
    }
}

impl Request {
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
    mut waiting: mpsc::UnboundedReceiver<Queued<(Request, Place)>>,
    mut progress: Progress,
    out: &Queue<Vec<Part>>,
) {
    let mut session = Session::new(caller);
    let (inbox, mut last_script) = (session.inbox.clone(), None);
    while !session.is_ending {
        let text = tokio::select! {
            request = waiting.recv() => match request {
                Some(Queued { item, _room }) => Box::pin(answer(&mut session, item, &mut progress)).await,
                None => return progress.end().await,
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

async fn answer(
    session: &mut Session<'_>,
    (mut request, place): (Request, Place),
    progress: &mut Progress,
) -> Vec<Part> {
    let (mut bytes, mut held_bytes, mut charge) = (0, 0, session.caller.client.charge(0));
    for (count, call) in (1..).zip(std::mem::take(&mut request.calls)) {
        let outcome = match call {
            Step::Done(outcome) => outcome.map(Part::from),
            Step::Sent(outcome) => broadcasts::outcome_of(outcome).await,
            _ if bytes > QUEUE_BYTES => {
                Err(Code::Misc.because("Not run: the batch's reply is already too large"))
            }
            Step::Due(call) => {
                progress.admit(&call, place).await;
                methods::answer(session, &call).await
            }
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
