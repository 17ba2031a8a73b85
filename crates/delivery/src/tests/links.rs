//! The two ends of a courier's link do not always agree that it is there.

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
