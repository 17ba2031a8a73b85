//! A builder that is short of room or of time. It is member 0, and member 1 is its fellow.

use std::ops::Range;

use ferro_chain::Tx;
use ferro_wire::gossip::feed::Reliance;
use ferro_wire::peers::Features;

use super::feeding::{SETTLING_MS, upstream};
use super::mesh::Mesh;
use super::payment;
use crate::Strain;

const RELAYS: u8 = 20;
const WINDOW_BYTES: u64 = 32 << 10;

fn builders_with_relays() -> Mesh {
    let mut mesh = Mesh::with_builders(2 + RELAYS, 2);
    (mesh.features, mesh.has_receipts) = (Features::FEED, true);
    (1..mesh.members.len()).for_each(|other| mesh.link(other, 0));
    mesh.run_ms(SETTLING_MS);
    mesh
}

fn followers(mesh: &Mesh) -> usize {
    (2..mesh.members.len()).filter(|relay| upstream(mesh, *relay) == Some(0)).count()
}

#[test]
fn a_narrow_one_has_no_followers_and_hears_no_relay_until_that_is_over() {
    let mut mesh = builders_with_relays();
    assert!(followers(&mesh) > 0);
    mesh.members[0].strain = narrow();
    mesh.run_ms(1_000);
    let [unheard, heard] = [0, 1].map(|coin| payment(coin, 1_000));
    mesh.submit(2, &[&unheard]);
    mesh.run_ms(1_000);
    assert!(followers(&mesh) == 0 && !mesh.holds(0, &[&unheard]));

    mesh.members[0].strain = Strain::default();
    mesh.run_ms(2_000);
    mesh.submit(2, &[&heard]);
    mesh.run_ms(1_000);
    assert!(mesh.holds(0, &[&heard]));
}

fn short_of_time() -> Strain {
    Strain { is_short: true, is_shedding: true, ..Strain::default() }
}

#[test]
fn one_that_lacks_time_has_no_followers_but_hears_its_relays_and_tells_its_fellow() {
    let mut mesh = builders_with_relays();
    mesh.members[0].strain = short_of_time();
    mesh.run_ms(1_000);
    for tx in (0..8).map(|coin| payment(coin, 1_000)) {
        mesh.submit(2, &[&tx]);
        mesh.run_ms(1_000);
        assert!(followers(&mesh) == 0 && mesh.holds(0, &[&tx]) && mesh.holds(1, &[&tx]));
    }
}

#[test]
fn one_that_lacks_time_offers_nothing_that_a_fellow_has_brought() {
    let mut mesh = Mesh::with_builders(3, 3);
    mesh.has_receipts = true;
    [1, 2].into_iter().for_each(|fellow| mesh.link(0, fellow));
    for (coin, strain) in [(0, Strain::default()), (1, short_of_time())] {
        mesh.members[0].strain = strain;
        mesh.run_ms(1_500);
        let tx = payment(coin, 1_000);
        mesh.submit(1, &[&tx]);
        mesh.run_ms(500);
        assert!(mesh.holds(0, &[&tx]));
        assert_eq!(mesh.holds(2, &[&tx]), coin == 0);
    }
}

#[test]
fn a_narrow_one_fills_its_window_from_its_fellows_however_many_relays_it_has() {
    let mut mesh = builders_with_relays();
    mesh.members[0].strain = Strain { narrow_bytes: Some(WINDOW_BYTES), ..narrow() };
    mesh.run_ms(1_000);
    let payments = Vec::from_iter((0..1_000).map(|coin| payment(coin, 1_000 + u64::from(coin))));
    payments.iter().for_each(|tx| mesh.submit(1, &[tx]));
    let mut most_asked = 0;
    for _ in 0..300 {
        mesh.run_ms(10);
        most_asked = most_asked.max(mesh.asked_of(1).count() as u64);
    }
    assert_eq!(most_asked, WINDOW_BYTES / 512);
    assert!(mesh.holds(0, &Vec::from_iter(&payments)));
}

#[test]
fn a_short_one_fetches_what_makes_the_next_block_in_the_order_of_its_offers() {
    let mut mesh = Mesh::with_builders(2, 2);
    mesh.link(0, 1);
    mesh.members[0].strain.is_short = true;
    mesh.run_ms(1_000);
    let lots = [1_000, 9_000].map(|fee_sat| {
        Vec::from_iter((0..5_000).map(|coin| payment(fee_sat as u32 * 10 + coin, fee_sat)))
    });
    for lot in &lots {
        lot.iter().for_each(|tx| mesh.submit(1, &[tx]));
        mesh.run_ms(100);
    }
    let held = |mesh: &Mesh| {
        lots.each_ref().map(|lot| lot.iter().filter(|tx| mesh.holds(0, &[tx])).count())
    };
    assert!(held(&mesh)[0] < 2_000, "nothing waits");
    for _ in 0..200 {
        mesh.run_ms(10);
        let [cheap, dear] = held(&mesh);
        assert!(dear == 0 || cheap > 4_000, "{cheap} {dear}");
    }
    assert_eq!(held(&mesh), [5_000; 2]);
}

const FELLOWS: usize = 27;

/// So many that each offers the others only a quarter. Member 0 has links to all.
fn narrow_among_many() -> Mesh {
    let mut mesh = Mesh::with_builders(1 + FELLOWS as u8, 1 + FELLOWS as u8);
    (mesh.features, mesh.has_receipts) = (Features::FEED, true);
    (1..=FELLOWS).for_each(|one| (0..one).for_each(|other| mesh.link(one, other)));
    mesh.run_ms(1_000);
    mesh.members[0].strain = narrow();
    mesh
}

fn narrow() -> Strain {
    Strain {
        is_congested: true,
        is_short: true,
        is_shedding: true,
        narrow_bytes: Some(4 * WINDOW_BYTES),
    }
}

/// Gives these members a payment at each tick, as delivery would. Returns those, and the offers that member 0 has had meanwhile.
fn deliver(mesh: &mut Mesh, members: Range<usize>, coins: Range<u32>) -> (Vec<Tx>, u64) {
    let before = mesh.members[0].gossip.stats().offers;
    let payments = Vec::from_iter(coins.map(|coin| payment(coin, 1_000)));
    for tx in &payments {
        members.clone().for_each(|member| mesh.submit(member, &[tx]));
        mesh.run_ms(100);
    }
    mesh.run_ms(200);
    (payments, mesh.members[0].gossip.stats().offers - before)
}

#[test]
fn a_narrow_one_hears_of_everything_soon_from_four_fellows_and_from_all_afterwards() {
    let mut mesh = narrow_among_many();
    mesh.run_ms(300);
    let (payments, offers) = deliver(&mut mesh, 1..FELLOWS + 1, 0..20);
    assert!(mesh.holds(0, &Vec::from_iter(&payments)));
    assert!(offers <= 4 * 20, "{offers} offers");

    mesh.members[0].strain = Strain::default();
    mesh.run_ms(2_000);
    let (payments, offers) = deliver(&mut mesh, 1..FELLOWS + 1, 20..40);
    mesh.run_ms(1_000);
    assert!(mesh.holds(0, &Vec::from_iter(&payments)) && offers > 4 * 20, "{offers} offers");
}

#[test]
fn it_relies_on_no_fellow_that_is_narrow_too() {
    let mut mesh = narrow_among_many();
    (1..6).for_each(|member| mesh.members[member].strain = narrow());
    deliver(&mut mesh, 0..FELLOWS + 1, 0..5);
    let fellows = &mesh.members[0].gossip.common.neighbours;
    let relied_on = fellows.iter().filter(|(_, it)| it.our_reliance == Some(Reliance::Wholly));
    let relied_on = Vec::from_iter(relied_on.map(|(link, _)| link.0));
    assert!(relied_on.len() == 4 && relied_on[0] >= 6, "{relied_on:?}");
}
