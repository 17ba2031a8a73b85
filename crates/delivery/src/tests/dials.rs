//! A builder whose network is full is dialled less, and one that returns is dialled at once.

use super::*;

#[test]
fn new_parcels_do_not_cut_short_the_rest_after_an_unanswered_dial() {
    let mut network = Network::new(1, &Settings::default());
    network.restart(0);
    network.builders[0].is_crowded = true;
    let (mut began_at, mut last_dial) = (Moment::NEVER, network.last_dial);
    for coin in 0..600 {
        network.send(coin.into(), &payment(coin, 1_000));
        network.run_ms(200);
        if std::mem::replace(&mut last_dial, network.last_dial) != last_dial {
            began_at = network.now;
        } else if network.now - began_at >= Duration::from_secs(5) {
            network.cut(last_dial);
        }
    }
    assert!(network.dials <= 16, "{} dials in two minutes", network.dials);

    network.builders[0].is_crowded = false;
    network.cut(last_dial);
    network.run_ms(7_000);
    assert_eq!(network.builders[0].pool.len(), 600);
}

#[test]
fn a_link_that_is_known_to_be_slow_is_not_replaced_for_every_rescue() {
    let mut network = Network::new(1, &Settings::default());
    network.builders[0].lag = Duration::from_secs(2);
    for coin in 0..10 {
        network.send(coin.into(), &payment(coin, 1_000));
        network.run_ms(10_000);
    }
    assert_eq!((network.builders[0].pool.len(), network.dials), (10, 2));
}
