//! The two ends of a courier's link do not always agree that it is there.

use ferro_relay::intake::{Cargo, Origin};
use ferro_wire::carry::{Body, Request};

use super::*;

#[test]
fn a_builder_answers_on_the_old_link_once_its_replacement_is_given_up() {
    let mut network = Network::start(1, &Settings::default(), true);
    let replacement = LinkId(1_000);
    network.builders[0].open(replacement, network.now);
    network.cut(replacement);
    let id = network.send(0, &rescue(10_000, 1));
    network.run_ms(100);
    assert_eq!(network.holding(id), 1);
}

/// Returns the dials that follow when all links die in silence, while there are no parcels.
fn dials_after_silence(is_heard_by_gossip: bool) -> usize {
    let mut network = Network::new(5, &Settings::default());
    let link = network.builders[0].link.unwrap();
    network.say_ready(link);
    network.builders.iter_mut().for_each(|builder| builder.is_frozen = true);
    let before = network.dials;
    for _ in 0..5 {
        network.run_ms(4_000);
        is_heard_by_gossip.then(|| network.say_ready(link));
    }
    network.dials - before
}

#[test]
fn a_node_that_hears_no_builder_replaces_a_few_of_its_silent_links() {
    assert_eq!([false, true].map(dials_after_silence), [3, 0]);
}

/// Whether a rescue that a carrier without credit brings at this time waits in the first class.
fn is_first_class(builder: &mut Builder, link: u64, at_ms: u64) -> bool {
    let (link, now) = (LinkId(link), Moment::START + Duration::from_millis(at_ms));
    let Builder { endpoint, intake, pool, .. } = builder;
    let (view, outbox) = (&MemoryView::new(), &mut Outbox::default());
    let cx = &mut Context { routes: &[], now, intake, pool, view, is_ready: true, outbox };
    let origin = Origin::Carried(link, Cargo::Package);
    // Its repeats have used up whatever it had earned.
    cx.intake.charge(origin, 1 << 20, now, cx.outbox);
    let request = Request::urgent(1, Body::Parcel(FIRST, rescue(10_000, 1).into()));
    endpoint.handle_request(link, Box::new(request), &Neighbours::default(), cx);
    !intake.is_stranger(origin)
}

#[test]
fn a_builder_trusts_a_carriers_rescue_once_a_second() {
    let mut builder = Builder::new();
    builder.open(LinkId(1), Moment::START);
    assert_eq!([0, 600, 1_200].map(|ms| is_first_class(&mut builder, 1, ms)), [true, false, true]);
}

#[test]
fn a_builder_trusts_a_thousand_carriers_at_once_and_no_more() {
    let mut builder = Builder::new();
    (0..1_100).for_each(|link| _ = builder.open(LinkId(link), Moment::START));
    assert_eq!((0..1_100).filter(|link| is_first_class(&mut builder, *link, 0)).count(), 1_000);
}
