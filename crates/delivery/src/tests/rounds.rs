//! What the rounds mend when no notice tells of it, and what they cost.

use super::*;

impl Network {
    /// Hands the courier payments that pay less and less.
    fn resume_many(&mut self, count: u32) -> Vec<ParcelId> {
        let resume = |coin: u32| {
            let id = ParcelId { priority: Priority(count - coin), serial: coin.into() };
            self.keep(id, payment(coin, 1_000).into(), false);
            id
        };
        (0..count).map(resume).collect()
    }
}

#[test]
fn a_silent_loss_is_mended() {
    let mut network = Network::new(1, &Settings::default());
    let id = network.send(0, &rescue(10_000, 1));
    network.run_ms(60_000);
    assert_eq!(network.holding(id), 1);
    network.builders[0].pool = Builder::new().pool;
    network.run_ms(4_000);
    assert_eq!((network.builders[0].pool.len(), network.holding(id)), (2, 1));
}

#[test]
fn the_receipt_of_a_builder_that_has_vanished_expires() {
    let mut network = Network::new(1, &Settings::default());
    let id = network.send(0, &rescue(10_000, 1));
    network.run_ms(100);
    network.builders[0].is_frozen = true;
    network.run_ms(13_000);
    assert_eq!((network.sender.courier.links(), network.holding(id)), (1, 0));
    network.run_ms(6_000);
    assert_eq!(network.dials, 2, "its link is given up too");
}

#[test]
fn a_loss_is_mended_in_time_although_its_notice_is_lost_with_the_link() {
    let mut network = Network::new(1, &Settings::default());
    network.send(0, &rescue(10_000, 1));
    network.run_ms(100);
    // Nothing that is sent on the old link arrives.
    network.builders[0] = Builder::new();
    network.run_ms(10_000);
    assert_eq!((network.builders[0].pool.len(), network.dials), (2, 2));
}

#[test]
fn the_best_of_many_parcels_are_mended_at_once_and_the_rest_in_turn() {
    let mut network = Network::new(1, &Settings::default());
    let ids = network.resume_many(10_000);
    network.run_ms(30_000);
    assert!(ids.iter().all(|id| network.holding(*id) == 1));
    network.builders[0].pool = Builder::new().pool;
    network.run_ms(6_000);
    assert!(network.builders[0].pool.contains(&payment(1_000, 1_000)[0].txid()));
    network.run_ms(34_000);
    assert_eq!(network.builders[0].pool.len(), ids.len());
}

#[test]
fn after_a_lapse_only_the_receipts_that_are_renewed_stand() {
    let mut network = Network::new(1, &Settings::default());
    let ids = network.resume_many(20_000);
    network.run_ms(60_000);
    let held = |network: &Network| ids.iter().filter(|id| network.holding(**id) == 1).count();
    assert_eq!(held(&network), ids.len());
    network.builders[0].endpoint.handle_reorganization();
    // Otherwise all would be renewed before any had expired.
    network.builders[0].reads_every = Duration::from_millis(25);
    network.run_ms(16_000);
    assert!(held(&network) < ids.len() / 2 && network.holding(ids[0]) == 1);
    network.run_ms(70_000);
    assert_eq!(held(&network), ids.len());
}

#[test]
fn a_pin_that_keeps_changing_does_not_starve_another_parcel() {
    let mut network = Network::new(1, &Settings::default());
    let large = TxBuilder::new([Utxo::genesis(0)]).fee_sat(7_000_000).pad(66_000).build();
    let pin = TxBuilder::new([1, 2].map(Utxo::genesis)).fee_sat(50_000).build();
    network.plant(0, &payment(0, 8_000_000));
    network.plant(0, &[pin]);
    network.send(0, &[large]);
    let id = network.send(1, &payment(1, 10_000));
    for bump in 1..=300 {
        network.plant(0, &payment(0, 8_000_000 + 200 * bump));
        if bump == 250 {
            network.plant(0, &payment(2, 60_000));
        }
        network.run_ms(100);
    }
    assert_eq!(network.holding(id), 1);
}

#[test]
fn an_evicted_courier_with_a_parcel_is_back_within_seconds() {
    let mut network = Network::new(1, &Settings::default());
    let id = network.send(0, &rescue(10_000, 1));
    network.run_ms(100);
    network.sender.courier.handle_dismissal(network.builders[0].link.unwrap());
    network.restart(0);
    network.run_ms(6_000);
    assert_eq!(network.holding(id), 1);
}

#[test]
fn dials_are_spread_out_unless_a_parcel_waits_for_them() {
    let mut network = Network::new(40, &Settings::default());
    assert!(network.dials < 10, "{} in the first second", network.dials);
    network.run_ms(30_000);
    assert_eq!(network.sender.courier.links(), 40);
    (0..40).for_each(|builder| network.restart(builder));
    network.run_ms(1_000);
    assert!(network.sender.courier.links() < 10);
    let id = network.send(0, &rescue(10_000, 1));
    network.run_ms(200);
    assert_eq!(network.holding(id), 40);
}

/// What confirms has mostly paid more than what is still open.
#[test]
fn confirmed_parcels_that_are_kept_for_a_dead_builder_take_no_turns_at_the_others() {
    let mut network = Network::new(2, &Settings::default());
    network.builders[1].is_frozen = true;
    let ids = network.resume_many(10_000);
    network.run_ms(30_000);
    let (open, confirmed) = ids.split_last().unwrap();
    confirmed.iter().for_each(|id| network.sender.handle_confirmed(*id, network.now));
    for _ in 0..10 {
        network.builders[0].pool = Builder::new().pool;
        network.run_ms(4_000);
        assert_eq!((network.builders[0].pool.len(), network.holding(*open)), (1, 1));
    }
}

#[test]
fn a_refusal_stays_shown_among_thousands_of_better_parcels() {
    let mut network = Network::new(1, &Settings::default());
    network.resume_many(10_000);
    network.run_ms(30_000);
    network.plant(0, &payment(20_000, 8_000_000));
    let id = ParcelId { priority: Priority(0), serial: u64::MAX };
    network.keep(id, payment(20_000, 1_000).into(), true);
    for _ in 0..60 {
        network.run_ms(1_000);
        assert_eq!(network.sender.receipts(id, network.now).refusing.len(), 1);
    }
}

/// Of 100 pinned parcels, the fewest that show their refusal at any second of a minute.
fn fewest_refusals_shown(pad_bytes: usize) -> usize {
    let mut network = Network::new(1, &Settings::default());
    let pin_and_send = |coin: u32| {
        let tx = TxBuilder::new([Utxo::genesis(coin)]).fee_sat(100_000).pad(pad_bytes);
        network.plant(0, &payment(coin, 8_000_000));
        network.send(coin.into(), &[tx.build()])
    };
    let ids: Vec<_> = (0..100).map(pin_and_send).collect();
    let shown = |_| {
        network.run_ms(1_000);
        ids.iter().map(|id| network.sender.refusals(*id, network.now).len()).sum()
    };
    let shown: Vec<usize> = (0..60).map(shown).collect();
    assert_eq!(shown[0], ids.len(), "not all were refused");
    shown.into_iter().min().unwrap()
}

#[test]
fn the_refusals_of_a_hundred_small_parcels_stay_shown() {
    assert_eq!(fewest_refusals_shown(2_000), 100);
}

#[test]
fn the_refusals_of_a_hundred_large_parcels_stay_shown() {
    assert_eq!(fewest_refusals_shown(20_000), 100);
}

/// The builder is a block ahead of the courier's node, and then undoes that block.
#[test]
fn what_a_builder_has_confirmed_is_not_offered_again_until_it_is_undone() {
    let mut network = Network::new(1, &Settings::default());
    let mut block = Vec::new();
    let mut send = |coin| {
        let parent = TxBuilder::new([Utxo::genesis(coin)]).fee_sat(1_000).build();
        let txs = [TxBuilder::new([Utxo::of(&parent, 0)]).fee_sat(1_000).build(), parent];
        block.extend(txs.into_iter().rev());
        network.send(coin.into(), &block[block.len() - 2..])
    };
    let ids = Vec::from_iter((0..100).map(&mut send));
    network.run_ms(4_000);
    network.chain.connect(&block);
    network.builders[0].pool.apply_tip_change(&[], &[&block], &network.chain, 0);
    network.at_endpoint(0, None);
    network.run_ms(20_000);
    assert_eq!(network.sender.courier.stats().offers, 100);
    assert!(ids.iter().all(|id| network.holding(*id) == 1));

    network.chain.disconnect();
    network.builders[0].pool = Builder::new().pool;
    network.builders[0].endpoint.handle_reorganization();
    network.run_ms(5_000);
    assert_eq!(network.builders[0].pool.len(), 200);
}

/// They are offered again in every round, which takes all the budget for that.
#[test]
fn large_parcels_that_stay_pinned_do_not_hold_up_the_checks_of_the_others() {
    let mut network = Network::new(1, &Settings::default());
    let ids = network.resume_many(1_000);
    for coin in 2_000..2_010 {
        network.plant(0, &payment(coin, 8_000_000));
        let large = TxBuilder::new([Utxo::genesis(coin)]).fee_sat(7_000_000).pad(90_000).build();
        network.send(coin.into(), &[large]);
    }
    network.run_ms(60_000);
    assert!(ids.iter().all(|id| network.holding(*id) == 1));
    for _ in 0..30 {
        network.run_ms(1_000);
        assert!(ids.iter().all(|id| network.holding(*id) == 1));
    }
    // Only a reorganization makes each of them need a question.
    let asks = network.sender.courier.stats().asks;
    for _ in 0..2 {
        network.builders[0].endpoint.handle_reorganization();
        network.run_ms(5_000);
    }
    let asks = network.sender.courier.stats().asks - asks;
    assert!(asks >= 2_000, "{asks}");
}

#[test]
fn a_stranger_with_too_many_watches_does_not_void_the_receipts_of_others() {
    let mut network = Network::new(1, &Settings::default());
    let ids = network.resume_many(20_000);
    network.run_ms(60_000);
    let (stranger, txs) = (LinkId(u64::MAX), payment(0, 1_000));
    network.builders[0].open(stranger, network.now);
    let mut serials = 0..;
    for checks in [12_000, 1, 1, 1, 1, 1] {
        for _ in 0..checks {
            let id = |serial| ParcelId { priority: Priority(0), serial };
            let questions =
                serials.by_ref().take(16).filter_map(|serial| Question::new(id(serial), &txs));
            let check = (stranger, CourierMessage::Check(questions.collect()));
            network.builders[0].step(Some(check), &network.chain, network.now);
        }
        network.run_ms(3_000);
    }
    assert!(ids.iter().all(|id| network.holding(*id) == 1));
}

#[test]
fn receipts_stay_true_although_strangers_hold_every_spare_watch() {
    let mut network = Network::new(1, &Settings::default());
    network.take_every_watch();
    let ids = network.resume_many(40_000);
    network.run_ms(120_000);
    let held = |network: &Network| ids.iter().filter(|id| network.holding(**id) == 1).count();
    assert_eq!(held(&network), ids.len());

    network.plant(0, &payment(30_000, 9_000));
    network.run_ms(ONE_WAY.as_millis() as u64);
    assert_eq!((network.holding(ids[30_000]), held(&network)), (0, ids.len() - 1));
    network.run_ms(1_000);
    assert_eq!(network.sender.receipts(ids[30_000], network.now).refusing.len(), 1);
}

#[test]
fn receipts_that_a_lapse_has_voided_are_renewed_without_waiting_for_rounds() {
    let mut network = Network::new(1, &Settings::default());
    let ids = network.resume_many(40_000);
    network.run_ms(120_000);
    network.builders[0].endpoint.handle_reorganization();
    network.run_ms(25_000);
    assert!(ids.iter().all(|id| network.holding(*id) == 1));
}
