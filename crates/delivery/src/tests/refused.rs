//! Parcels that builders go on refusing cost the others nothing.

use super::*;

impl Network {
    /// Sends this many parcels that pay well, and are pinned at every builder.
    fn send_pinned(&mut self, count: u32) {
        for coin in 100..100 + count {
            (0..self.builders.len()).for_each(|at| self.plant(at, &payment(coin, 9_000)));
            let id = ParcelId { priority: Priority(50_000), serial: coin.into() };
            self.keep(id, payment(coin, 5_000).into(), true);
            if coin % 20 == 0 {
                self.run_ms(100);
            }
        }
    }
}

#[test]
fn a_quote_is_kept_however_many_other_parcels_are_refused() {
    let mut network = Network::start(16, &Settings::default(), true);
    network.send_pinned(4_200);
    network.run_ms(10_000);
    (0..16).for_each(|at| network.plant(at, &payment(0, 9_000)));
    let id = network.send(0, &payment(0, 1_000));
    network.run_ms(1_000);
    let refusing = network.sender.receipts(id, network.now).refusing;
    assert_eq!(refusing.iter().filter(|(_, refusal)| refusal.shortfall_sat.is_some()).count(), 16);
}

#[test]
fn a_freed_parcel_does_not_wait_behind_those_that_stay_pinned() {
    let mut network = Network::start(1, &Settings::default(), true);
    network.send_pinned(6_000);
    network.run_ms(20_000);
    network.plant(0, &[TxBuilder::new([0, 1].map(Utxo::genesis)).fee_sat(9_000).build()]);
    let id = network.send(0, &payment(0, 1_000));
    network.run_ms(8_000);
    assert_eq!(network.holding(id), 0);
    network.plant(0, &payment(1, 20_000));
    network.run_ms(1_000);
    assert_eq!(network.holding(id), 1);
}

/// No hint tells that a lock has ended.
#[test]
fn nor_does_one_whose_lock_has_ended() {
    let mut network = Network::start(1, &Settings::default(), true);
    network.send_pinned(6_000);
    network.run_ms(20_000);
    let id = network.send(0, &[locked()]);
    network.run_ms(8_000);
    assert_eq!(network.holding(id), 0);
    network.chain.connect(&[]);
    network.run_ms(5_000);
    assert_eq!(network.holding(id), 1);
}

#[test]
fn a_confirmed_parcel_is_kept_for_a_builder_at_which_it_is_still_locked() {
    let mut network = Network::new(1, &Settings::default());
    let id = network.send(0, &[locked()]);
    network.run_ms(200);
    network.sender.handle_confirmed(id, network.now);
    network.run_ms(20_000);
    assert_eq!(network.builders[0].pool.len(), 0);
    network.chain.connect(&[]);
    network.run_ms(5_000);
    assert_eq!(network.builders[0].pool.len(), 1);
}

#[test]
fn a_large_parcel_that_stays_pinned_is_seldom_sent_again() {
    let mut network = Network::start(1, &Settings::default(), true);
    network.plant(0, &payment(0, 8_000_000));
    network.send(0, &[TxBuilder::new([Utxo::genesis(0)]).fee_sat(900_000).pad(90_000).build()]);
    network.run_ms(60_000);
    assert!(network.sender.courier.stats().offers <= 4);
}

#[test]
fn one_of_many_builders_skips_every_other_round_while_the_rival_in_a_refusal_stands() {
    let mut network = Network::start(16, &Settings::default(), true);
    network.sender.builders.own = 1 << 16;
    let id = network.send(0, &payment(0, 1_000));
    network.run_ms(1_000);
    assert_eq!(network.holding(id), 16);
    let rival = [TxBuilder::new([0, 1].map(Utxo::genesis)).fee_sat(9_000).build()];
    network.home.pool.submit(&rival, &network.chain, Options::default()).unwrap();
    (0..16).for_each(|at| network.plant(at, &rival));
    network.run_ms(4_400);
    assert_eq!((network.holding(id), network.sender.courier.stats().offers), (0, 2 * 16));
    network.run_ms(15_600);
    assert!(network.sender.courier.stats().offers <= 5 * 16);

    let withdrawal = payment(1, 20_000);
    network.home.pool.submit(&withdrawal, &network.chain, Options::default()).unwrap();
    (0..16).for_each(|at| network.plant(at, &withdrawal));
    network.run_ms(5_000);
    assert_eq!(network.holding(id), 16);
}

#[test]
fn a_rival_in_a_builder_s_own_pool_keeps_its_package_from_no_fellow() {
    let spend = |coins: [u32; 2], fee_sat| {
        [TxBuilder::new(coins.map(Utxo::genesis)).fee_sat(fee_sat).build()]
    };
    // The fellows have had the same rival, or another.
    for theirs in [spend([0, 1], 9_000), spend([1, 0], 9_000)] {
        let mut network = Network::start(16, &Settings::default(), true);
        network.sender.builders.own = 1 << 16;
        network
            .home
            .pool
            .submit(&spend([0, 1], 9_000), &network.chain, Options::default())
            .unwrap();
        (0..16).for_each(|at| network.plant(at, &theirs));
        let id = network.send(0, &payment(0, 1_000));
        network.run_ms(15_000);
        assert_eq!(network.holding(id), 0);
        (0..16).for_each(|at| network.plant(at, &payment(1, 20_000)));
        network.run_ms(1_000);
        assert_eq!(network.holding(id), 16);
    }
}

#[test]
fn each_fellow_is_offered_a_loser_once_more_although_one_is_slow_to_answer() {
    let mut network = Network::start(16, &Settings::default(), true);
    network.run_ms(5_000);
    (network.sender.builders.own, network.builders[0].lag) = (1 << 16, Duration::from_millis(600));
    let id = network.send(0, &payment(0, 1_000));
    network.run_ms(150);
    let rival = payment(0, 9_000);
    network.home.pool.submit(&rival, &network.chain, Options::default()).unwrap();
    (0..16).for_each(|at| network.plant(at, &rival));
    network.run_ms(4_400);
    assert!(network.holding(id) == 0 && network.sender.courier.stats().offers <= 2 * 16);
}

#[test]
fn a_builder_sends_a_congested_fellow_only_what_that_lacks() {
    let mut network = Network::start(16, &Settings::default(), true);
    network.run_ms(5_000);
    (network.sender.builders.own, network.sender.builders.congested) = (1 << 16, 0b11);
    network.plant(0, &payment(0, 1_000));
    let id = network.send(0, &payment(0, 1_000));
    network.run_ms(250);
    assert_eq!((network.holding(id), network.sender.courier.stats().offers), (16, 15));
}

#[test]
fn a_congested_builder_gets_no_long_shots_until_that_is_over() {
    let mut network = Network::start(1, &Settings::default(), true);
    network.plant(0, &payment(0, 9_000));
    network.send(0, &payment(0, 1_000));
    let mut offers_after = |congested| {
        network.sender.courier.congested = congested;
        network.run_ms(8_000);
        network.sender.courier.stats().offers
    };
    assert_eq!(offers_after(1), 1);
    assert!(offers_after(0) > 1);
}

/// It is valid after one more block.
fn locked() -> Tx {
    let height = MemoryView::new().tip().height + 1;
    TxBuilder::new([Utxo::genesis(0)]).fee_sat(1_000).lock_time(height).build()
}
