//! A transport as a main loop uses it, on either thread.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use ferro_relay::scheduler::Work;
use ferro_relay::{CloseReason, LinkAction};
use ferro_transport::{Config, Event, Identity, Links, Transport};
use ferro_wire::carry::{Body, Request};
use ferro_wire::heartbeat::{HeartbeatMessage, Nonce};
use ferro_wire::peers::{Hello, PeerMessage};
use ferro_wire::{Contact, Errand, LinkId, Message, Moment, Purpose, VERSION};
use tokio::runtime::{Builder, Runtime};

const MESSAGES: u32 = 20_000;
const PATIENCE: Duration = Duration::from_secs(120);

const LINKS: [LinkId; 2] = [LinkId(1), LinkId(2)];

fn runtime() -> Arc<Runtime> {
    Arc::new(Builder::new_current_thread().enable_all().build().unwrap())
}

/// The first of [`LINKS`] is the outbound end.
fn dial_itself(runtime: &Arc<Runtime>) -> Links {
    dial_itself_as(false, runtime)
}

fn dial_itself_as(is_builder: bool, runtime: &Arc<Runtime>) -> Links {
    let identity = Identity::from_secret([1; 32]);
    let builders = Vec::from_iter(is_builder.then_some(identity.id()));
    let mut transport = Transport::new(
        &identity,
        Config { builders, handshake_timeout: PATIENCE, ..Config::default() },
    );
    let address = transport.listen(([127, 0, 0, 1], 0).into()).unwrap();
    transport.dial(LINKS[0], Contact { id: identity.id(), address });
    Links::new(transport, runtime.clone())
}

/// Gives the most urgent class of work that waits one turn.
fn next_event(links: &mut Links) -> Option<(Event, Work)> {
    links.flush();
    links.look();
    let waiting = links.waiting();
    let work = Work::ALL.into_iter().find(|work| waiting[*work as usize])?;
    Some((links.next_event(work)?, work))
}

fn hello(purpose: Purpose) -> Message {
    let hello = Hello {
        version: VERSION,
        features: Default::default(),
        network: 1,
        purpose,
        listen_port: 0,
        insists: false,
    };
    PeerMessage::Hello(hello).into()
}

#[test]
fn what_a_builder_passes_on_patiently_takes_no_turn_from_the_rescues() {
    let ([outbound, inbound], runtime) = (LINKS, runtime());
    let _entered = runtime.enter();
    let body = Body::Questions([].into());
    let (mut links, mut received) = (dial_itself_as(true, &runtime), Vec::new());
    while received.len() < 11 {
        assert!(links.now() < Moment::START + PATIENCE, "it is stuck after {received:?}");
        let Some((event, work)) = next_event(&mut links) else { continue };
        let mut messages = Vec::new();
        match event {
            Event::Incoming(incoming) => links.accept(inbound, incoming),
            Event::Up { link, .. } if link == outbound => messages.push(hello(Purpose::Courier)),
            Event::Message { message: Message::Peer(_), .. } => {
                messages = vec![Request::patient(1, body.clone()).into(); 10];
                messages.push(Request::urgent(1, body.clone()).into());
            }
            Event::Message { message, .. } => received.push((message.is_express(), work)),
            _ => {}
        }
        messages
            .into_iter()
            .for_each(|message| links.apply(LinkAction::Send { link: outbound, message }));
    }
    assert_eq!(received[0], (true, Work::Rescues));
    assert_eq!(received[1..], [(false, Work::Payments); 10]);
}

/// Returns once the inbound end has taken the greeting.
fn greeted(is_builder: bool, purpose: Purpose, runtime: &Arc<Runtime>) -> Links {
    let mut links = dial_itself_as(is_builder, runtime);
    loop {
        assert!(links.now() < Moment::START + PATIENCE, "it is not greeted");
        match next_event(&mut links) {
            Some((Event::Incoming(incoming), _)) => links.accept(LINKS[1], incoming),
            Some((Event::Up { link, .. }, _)) if link == LINKS[0] => {
                send(&mut links, hello(purpose))
            }
            Some((Event::Message { .. }, _)) => return links,
            _ => {}
        }
    }
}

fn send(links: &mut Links, message: Message) {
    links.apply(LinkAction::Send { link: LINKS[0], message });
}

/// Returns the messages that come, up to the one that is the `last`.
fn take_until(links: &mut Links, last: &Message) -> Vec<(Message, Work)> {
    let mut taken = Vec::new();
    while taken.last().is_none_or(|(message, _)| message != last) {
        assert!(links.now() < Moment::START + PATIENCE, "it is stuck at {}", taken.len());
        if let Some((Event::Message { message, .. }, work)) = next_event(links) {
            taken.push((message, work));
        }
    }
    taken
}

/// A rescue follows so many bytes of payments and a heartbeat's question, for which the loop has no time. Once it has been
/// read, returns how many bytes of those payments are left.
fn payments_left_behind_a_rescue(backlog_bytes: usize) -> usize {
    let runtime = runtime();
    let _entered = runtime.enter();
    let mut links = greeted(true, Purpose::Courier, &runtime);
    let question = |nonce| Message::from(HeartbeatMessage::Ask(Nonce([nonce; _]), 1));
    send(&mut links, question(0));
    let finds_rescue = |links: &mut Links| {
        links.flush();
        links.look();
        links.waiting()[Work::Rescues as usize]
            && matches!(links.next_event(Work::Rescues), Some(Event::Message { .. }))
    };
    let body = Body::Questions([].into());
    let payment = Message::from(Request::patient(1, body.clone()));
    for _ in 0..backlog_bytes / (100 * payment.encoded_len()) {
        (0..100).for_each(|_| send(&mut links, payment.clone()));
        assert!(!finds_rescue(&mut links));
    }
    send(&mut links, Request::urgent(1, body).into());
    while !finds_rescue(&mut links) {
        assert!(links.now() < Moment::START + PATIENCE, "the rescue is not read");
    }
    send(&mut links, question(1));
    let taken = take_until(&mut links, &question(1));
    assert_eq!(taken[0].0, question(0));
    (taken.len() - 2) * payment.encoded_len()
}

#[test]
fn a_rescue_is_read_behind_any_backlog_of_payments() {
    assert!(payments_left_behind_a_rescue(500_000) > 490_000, "a burst was dropped");
    assert!(payments_left_behind_a_rescue(3 << 20) < 2 << 20);
}

#[test]
fn a_courier_without_credit_has_its_first_rescues_read_with_the_others_but_not_a_flood() {
    let runtime = runtime();
    let _entered = runtime.enter();
    let mut links = greeted(false, Purpose::Courier, &runtime);
    let rescue =
        |asker| Message::from(Request { asker, ..Request::urgent(1, Body::Questions([].into())) });
    // A newcomer has a class of its own for a second, and what a slow machine has charged it takes some to fade.
    loop {
        send(&mut links, rescue(0));
        if take_until(&mut links, &rescue(0))[0].1 == Work::Rescues {
            break;
        }
        std::thread::sleep(Duration::from_secs(1));
    }

    (1..=100_000).for_each(|asker| send(&mut links, rescue(asker)));
    let flood = take_until(&mut links, &rescue(100_000));
    assert!(flood.iter().zip(1..).all(|((message, _), asker)| *message == rescue(asker)));
    assert!(flood.iter().filter(|(_, work)| *work == Work::Rescues).count() < flood.len() / 2);
}

#[test]
fn a_backlog_of_gossip_takes_no_message_about_the_chain_out_of_its_turn() {
    let runtime = runtime();
    let _entered = runtime.enter();
    let mut links = greeted(true, Purpose::Gossip, &runtime);
    links.set_thread(true);
    let question = |nonce| Message::from(HeartbeatMessage::Ask(Nonce::default(), nonce));
    (1..=1_000).for_each(|nonce| send(&mut links, question(nonce)));
    send(&mut links, PeerMessage::Ping(0).into());
    links.flush();
    // The mailbox cannot hold them all.
    while !(links.waiting()[Work::Tip as usize] && links.unserved()[Work::Tip as usize]) {
        assert!(links.now() < Moment::START + PATIENCE, "no backlog shows");
    }
    let mut taken = take_until(&mut links, &question(1_000));
    taken.retain(|(message, _)| matches!(message, Message::Heartbeat(_)));
    assert!(taken.into_iter().eq((1..=1_000).map(|nonce| (question(nonce), Work::Tip))));
}

#[test]
fn a_fellows_socket_that_waits_to_be_read_counts_as_payments_that_wait() {
    let runtime = runtime();
    let _entered = runtime.enter();
    let mut links = greeted(true, Purpose::Courier, &runtime);
    send(&mut links, Request::patient(1, Body::Questions([].into())).into());
    links.flush();
    while !links.waiting()[Work::Rescues as usize] || !links.unserved()[Work::Payments as usize] {
        assert!(links.now() < Moment::START + PATIENCE, "no backlog shows");
        links.look();
    }
    assert!(!links.waiting()[Work::Payments as usize]);
}

#[test]
fn a_builder_counts_what_it_sends_by_errand() {
    let runtime = runtime();
    let _entered = runtime.enter();
    let mut links = greeted(true, Purpose::Courier, &runtime);
    let question = Message::from(Request::patient(1, Body::Questions([].into())));
    (0..3).for_each(|_| send(&mut links, question.clone()));
    links.flush();
    assert_eq!(links.take_reading().sent.of(Errand::Questions), 3 * question.encoded_len() as u64);
}

#[test]
fn the_chains_lane_is_read_past_a_backlog_but_not_past_the_greeting_and_the_hang_up_comes_last() {
    let [outbound, inbound] = LINKS;
    let hello = hello(Purpose::Gossip);
    let question = Message::from(HeartbeatMessage::Ask(Default::default(), 1));
    let backlog = Vec::from_iter((0..2_000).map(|nonce| Message::from(PeerMessage::Ping(nonce))));
    let send = |links: &mut Links, link, messages: &[&Message]| {
        for message in messages {
            links.apply(LinkAction::Send { link, message: Message::clone(message) });
        }
        links.flush();
    };
    for has_thread in [false, true] {
        let runtime = runtime();
        let _entered = runtime.enter();
        let (mut links, mut received) = (dial_itself(&runtime), Vec::new());
        links.set_thread(has_thread);
        loop {
            assert!(links.now() < Moment::START + PATIENCE, "it is stuck at {}", received.len());
            // The backlog's class gets no turn until it has been overtaken.
            let mut waiting = links.waiting();
            waiting[Work::Fresh as usize] &= received.len() != 2;
            let Some(work) = Work::ALL.into_iter().find(|work| waiting[*work as usize]) else {
                links.flush();
                links.look();
                continue;
            };
            match links.next_event(work) {
                Some(Event::Incoming(incoming)) => links.accept(inbound, incoming),
                Some(Event::Up { link, .. }) if link == outbound => {
                    send(&mut links, link, &[&hello])
                }
                Some(Event::Message { link, .. }) if link == inbound => {
                    send(&mut links, link, &[&hello, &question])
                }
                Some(Event::Message { message, .. }) => {
                    received.push(message);
                    if received.len() == 2 {
                        backlog
                            .iter()
                            .chain([&question])
                            .for_each(|message| send(&mut links, inbound, &[message]));
                    } else if received.len() == 3 {
                        let reason = CloseReason::Unwanted("all is said");
                        links.apply(LinkAction::Close { link: inbound, reason });
                    }
                }
                Some(Event::Down { .. }) => break,
                _ => {}
            }
        }
        assert!(received.iter().eq([&hello, &question, &question].into_iter().chain(&backlog)));
    }
}

/// The inbound end keeps earning credit and spending it, and so changes class too.
#[test]
fn no_message_is_lost_or_overtaken_while_the_links_change_threads() {
    let runtime = runtime();
    let _entered = runtime.enter();
    let (mut links, [outbound, inbound]) = (dial_itself(&runtime), LINKS);
    let (ping, mut received) = (|nonce| PeerMessage::Ping(nonce).into(), 0);
    while received < MESSAGES {
        assert!(links.now() < Moment::START + PATIENCE, "it is stuck at {received}");
        links.set_thread(received / 500 % 2 == 0);
        let waiting = links.waiting();
        let Some(work) = Work::ALL.into_iter().find(|work| waiting[*work as usize]) else {
            links.flush();
            links.wait(Moment::START + PATIENCE, pending());
            continue;
        };
        match links.next_event(work) {
            Some(Event::Incoming(incoming)) => links.accept(inbound, incoming),
            Some(Event::Up { link, .. }) if link == outbound => {
                (0..MESSAGES)
                    .for_each(|nonce| links.apply(LinkAction::Send { link, message: ping(nonce) }));
            }
            Some(Event::Message { link, message }) => {
                assert_eq!(message, ping(received));
                received += 1;
                if received % 300 == 0 {
                    links.apply(LinkAction::Credit { link, fee_sat: 20 });
                }
            }
            None | Some(Event::Up { .. }) => {}
            Some(end) => panic!("{end:?}"),
        }
        links.charge_for_event();
    }
    links.set_thread(true);
    assert!(links.total_traffic().received_bytes > u64::from(MESSAGES));
}

/// The inbound end is a stranger's gossip link, and the outbound end is read ahead.
#[test]
fn a_link_is_reported_as_drained_only_once_all_its_messages_are_taken() {
    for (has_thread, [reader, writer]) in
        [false, true].into_iter().flat_map(|it| [(it, LINKS), (it, [LINKS[1], LINKS[0]])])
    {
        let runtime = runtime();
        let _entered = runtime.enter();
        let (mut links, mut greetings, mut pings) = (dial_itself(&runtime), 0, 0);
        links.set_thread(has_thread);
        loop {
            assert!(links.now() < Moment::START + PATIENCE, "it is stuck at {pings}");
            let mut messages = Vec::new();
            match next_event(&mut links) {
                Some((Event::Incoming(incoming), _)) => links.accept(LINKS[1], incoming),
                Some((Event::Up { link, .. }, _)) => messages.push((link, hello(Purpose::Gossip))),
                Some((Event::Message { .. }, _)) if greetings < 2 => {
                    greetings += 1;
                    // They share one record, so all have come once the first has.
                    messages = vec![(writer, PeerMessage::Ping(0).into()); 100 * (greetings - 1)];
                }
                Some((Event::Message { .. }, _)) => {
                    pings += 1;
                    links.apply(LinkAction::Drain { link: reader });
                }
                Some((Event::Drained { link }, _)) => {
                    break assert_eq!((link, pings), (reader, 100));
                }
                other => assert!(other.is_none(), "{other:?}"),
            }
            for (link, message) in messages {
                links.apply(LinkAction::Send { link, message });
            }
        }
    }
}
