//! A transport that moves between threads.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use ferro_relay::LinkAction;
use ferro_relay::scheduler::Work;
use ferro_transport::{Config, Event, Identity, Links, Transport};
use ferro_wire::peers::PeerMessage;
use ferro_wire::{Contact, LinkId, Moment};

const MESSAGES: u32 = 20_000;
const PATIENCE: Duration = Duration::from_secs(120);

/// It dials itself. The inbound end keeps earning credit and spending it, and so changes class too.
#[test]
fn no_message_is_lost_or_overtaken_while_the_links_change_threads() {
    let runtime =
        Arc::new(tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap());
    let (_entered, identity) = (runtime.enter(), Identity::from_secret([1; 32]));
    let mut transport =
        Transport::new(&identity, Config { handshake_timeout: PATIENCE, ..Config::default() });
    let address = transport.listen(([127, 0, 0, 1], 0).into()).unwrap();
    let (mut links, [outbound, inbound]) =
        (Links::new(transport, runtime.clone()), [1, 2].map(LinkId));
    links.apply(LinkAction::Dial {
        link: outbound,
        contact: Contact { id: identity.id(), address },
    });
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
