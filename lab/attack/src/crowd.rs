//! Drives one attacker over real links, each of which has a fresh identity.
//!
//! The links have no pretended delay: the attacker sits next to every victim.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_node::{Input, Output};
use ferro_relay::LinkAction;
use ferro_wire::{Clock, Contact, LinkId, Message, Moment};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, broadcast, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::meter::Meter;
use super::{Brief, Move, recruit};

/// What may wait for a node that does not read. A link with more is given up for a new one.
const MAX_QUEUED_BYTES: usize = 64 << 20;

/// An attacker that wants no timer still gets one this often.
const MAX_SLEEP: Duration = Duration::from_secs(60);

/// A message on its way out, and the room that it takes in its link's queue.
type Queued = (Message, OwnedSemaphorePermit);

/// Runs until it is dropped.
pub(super) async fn run(brief: Brief, mut tip_offs: broadcast::Receiver<Tx>, meter: &Arc<Meter>) {
    let start = Instant::now();
    let clock =
        || Clock { now: Moment::from_micros(start.elapsed().as_micros() as u64), unix_ms: 0 };
    let mut attacker = recruit(brief, clock());
    let (inputs, mut inbox) = mpsc::unbounded_channel();
    let (mut links, mut tasks) = (HashMap::new(), JoinSet::new());
    loop {
        while let Some(next) = attacker.poll_move() {
            match next {
                Move::Output(Output::Link(LinkAction::Dial { link, contact })) => {
                    let (queue, queued) = mpsc::unbounded_channel();
                    let task =
                        tasks.spawn(serve(link, contact, queued, inputs.clone(), meter.clone()));
                    links.insert(link, (queue, Arc::new(Semaphore::new(MAX_QUEUED_BYTES)), task));
                }
                Move::Output(Output::Link(LinkAction::Send { link, message })) => {
                    let Some((queue, room, task)) = links.get(&link) else { continue };
                    match room.clone().try_acquire_many_owned(message.encoded_len() as u32) {
                        Ok(room) => _ = queue.send((message, room)),
                        Err(_) => {
                            task.abort();
                            _ = inputs.send(Input::LinkDown(link));
                        }
                    }
                }
                // A crowd only dials and sends.
                _ => {}
            }
        }
        while tasks.try_join_next().is_some() {}
        meter.set_attacker_tally(attacker.tally());
        let wait = (attacker.poll_timeout() - Moment::START).min(start.elapsed() + MAX_SLEEP);
        tokio::select! {
            () = sleep_until(start + wait) => attacker.handle(clock(), Input::Timer),
            Ok(child) = tip_offs.recv() => attacker.tip_off(child),
            Some(input) = inbox.recv() => {
                if let Input::LinkDown(link) = input {
                    links.remove(&link);
                }
                attacker.handle(clock(), input);
            }
        }
    }
}

/// One link, from its dial to its end.
async fn serve(
    link: LinkId,
    node: Contact,
    mut queued: mpsc::UnboundedReceiver<Queued>,
    inputs: mpsc::UnboundedSender<Input>,
    meter: Arc<Meter>,
) {
    if let Ok((mut reader, mut writer, _live)) = meter.dial(node.address).await {
        _ = inputs.send(Input::LinkUp { link, peer: node.id, address: node.address });
        let read = async {
            while let Ok(message) = reader.next().await {
                _ = inputs.send(Input::Message(link, message));
            }
        };
        let write = async {
            while let Some((message, _room)) = queued.recv().await {
                meter.note("bytes_written", writer.send(&message).await? as u64);
            }
            io::Result::Ok(())
        };
        tokio::select! {
            () = read => {}
            _ = write => {}
        }
    }
    _ = inputs.send(Input::LinkDown(link));
}
