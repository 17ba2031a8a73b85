//! Drives one attacker, under one identity, over a node's own transport.

use std::time::SystemTime;

use ferro_node::{Input, Output};
use ferro_transport::{Event, Transport};
use ferro_wire::{Clock, Lane};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::{Attacker, Move, Tally};

/// Runs until `end`, or until the tally shows that there is no more to do.
pub(super) async fn drive(
    attacker: &mut dyn Attacker,
    transport: &mut Transport,
    end: Instant,
    is_done: impl Fn(&Tally) -> bool,
) {
    let mut jobs = JoinSet::new();
    while Instant::now() < end && !is_done(attacker.tally()) {
        while let Some(next) = attacker.poll_move() {
            match next {
                Move::Raw(link, bytes) => transport.send_frame(link, Lane::Usual, &bytes),
                Move::Output(Output::Link(action)) => transport.apply(action),
                Move::Output(Output::Job(job)) => _ = jobs.spawn_blocking(|| job.run()),
                // It has no wallet and no disk.
                Move::Output(_) => {}
            }
        }
        let alarm = transport.instant(attacker.poll_timeout()).min(end);
        transport.flush();
        let input = tokio::select! {
            () = sleep_until(alarm) => Input::Timer,
            Some(Ok(outcome)) = jobs.join_next() => Input::JobDone(outcome),
            event = transport.next_event() => match event {
                Event::Incoming(incoming) => {
                    transport.accept(attacker.new_link(), incoming);
                    continue;
                }
                Event::Up { link, remote, .. } => {
                    Input::LinkUp { link, peer: remote.id, address: remote.address }
                }
                Event::Message { link, message } => Input::Message(link, message),
                Event::Drained { link } => Input::LinkDrained(link),
                Event::Malformed { link, error } => Input::Malformed(link, error),
                Event::Down { link, .. } => Input::LinkDown(link),
            },
        };
        attacker.handle(read_clock(transport), input);
    }
}

pub(super) fn read_clock(transport: &Transport) -> Clock {
    let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Clock { now: transport.now(), unix_ms: unix.as_millis() as u64 }
}
