use ferro_wire::Moment;
use ferro_wire::gossip::{GossipMessage, Magnitude, Offer, Salt, ShortId};
use smallvec::smallvec;

use super::mesh::Mesh;
use super::*;
use crate::CloseReason;

pub(super) const SALT: Salt = Salt(0x1234_5678_9abc_def1);

/// Two honest members, and puppets from 2 up that have dialled member 1.
pub(super) fn with_puppets(count: usize) -> Mesh {
    let mut mesh = Mesh::line(2);
    for puppet in 2..2 + count {
        mesh.link(puppet, 1);
        mesh.say(puppet, 1, GossipMessage::Open(SALT));
    }
    mesh
}

pub(super) fn announce(id: ShortId) -> GossipMessage {
    let offer = Offer { id, feerate: Magnitude(200), size: Magnitude::of(300) };
    GossipMessage::Announce { again: false, is_fed: false, offers: vec![offer] }
}

#[test]
fn fifty_withholders_cost_one_timeout() {
    let mut mesh = with_puppets(50);
    let tx = payment(0, 5_000);
    (2..52).for_each(|puppet| mesh.say(puppet, 1, announce(SALT.short_id(&tx))));
    mesh.submit(0, &[&tx]);
    mesh.run_ms(1_000);
    assert!(mesh.holds(1, &[&tx]));
    assert_eq!(mesh.members[1].gossip.stats().timeouts, 1);

    // The one that stalled is asked nothing more.
    let next = payment(1, 5_000);
    mesh.say(2, 1, announce(SALT.short_id(&next)));
    mesh.submit(0, &[&next]);
    mesh.run_ms(200);
    assert!(mesh.holds(1, &[&next]));
}

#[test]
fn a_package_delivered_badly_first_still_gets_in() {
    let parent = || TxBuilder::new([Utxo::genesis(0)]);
    let good = parent().build();
    let paying = child(&good, 0, 400);
    let spoilers = [Some(parent().witness_pad(2_000)), Some(parent().bad_signature()), None];
    for spoiler in spoilers {
        let mut mesh = with_puppets(1);
        let mut package = smallvec![paying.clone()];
        if let Some(twin) = spoiler {
            package = smallvec![twin.build(), paying.clone()];
        }
        mesh.say(2, 1, GossipMessage::Push(vec![package]));
        mesh.say(2, 1, GossipMessage::Deliver(vec![smallvec![]]));
        assert!(!mesh.holds(1, &[&paying]));
        mesh.submit(0, &[&good, &paying]);
        mesh.run_ms(300);
        assert!(mesh.holds(1, &[&good, &paying]));
        assert!(mesh.closed.iter().all(|&(_, whom, _)| whom == 2));
    }
}

#[test]
fn another_witness_under_the_same_prefix_does_not_hide_the_real_one() {
    let mut mesh = with_puppets(1);
    let tx = || TxBuilder::new([Utxo::genesis(0)]).fee_sat(200);
    for padding in 1_000..1_500 {
        mesh.say(2, 1, GossipMessage::Push(vec![smallvec![tx().witness_pad(padding).build()]]));
    }
    mesh.submit(0, &[&tx().build()]);
    mesh.run_ms(300);
    assert!(mesh.holds(1, &[&tx().build()]));
}

#[test]
fn an_orphan_flood_stays_in_its_quota_and_is_paid_for() {
    let mut mesh = with_puppets(2);
    let parent = payment(0, 5_000);
    let orphan = child(&parent, 0, 5_000);
    mesh.say(3, 1, GossipMessage::Push(vec![smallvec![orphan.clone()]]));
    for coin in 1..3_000 {
        let junk = TxBuilder::new([Utxo::of(&payment(coin, 0), 0)]).fee_sat(9_000).pad(4_000);
        mesh.say(2, 1, GossipMessage::Push(vec![smallvec![junk.build()]]));
    }
    let gossip = &mesh.members[1].gossip;
    assert!(mesh.members[1].intake.orphan_bytes() < 513 << 10 && gossip.stats().pauses > 0);
    mesh.submit(0, &[&parent]);
    mesh.run_ms(300);
    assert!(mesh.holds(1, &[&parent, &orphan]));
}

#[test]
fn a_parent_whose_child_has_gone_is_not_served() {
    let mut mesh = with_puppets(1);
    let parent = payment(0, 0);
    let inputs = [Utxo::of(&parent, 0), Utxo::genesis(1)];
    mesh.submit(1, &[&parent, &TxBuilder::new(inputs).fee_sat(2_000).build()]);
    mesh.submit(1, &[&payment(1, 9_000)]);
    let Some((_, GossipMessage::Open(salt))) = mesh.to_puppets.first().cloned() else { panic!() };
    mesh.say(2, 1, GossipMessage::Fetch { whole_chunks: true, ids: vec![salt.short_id(&parent)] });
    assert_eq!(mesh.to_puppets.last(), Some(&(2, GossipMessage::Deliver(vec![smallvec![]]))));
    mesh.run_ms(300);
    assert_eq!(mesh.members[0].gossip.stats().bodies, 1);
}

#[test]
fn a_node_s_own_payment_is_offered_only_once_it_has_come_back_and_like_any_other() {
    let heard = |is_own: bool| {
        let (mut mesh, tx) = (with_puppets(1), payment(0, 5_000));
        if is_own {
            mesh.submit(1, &[&tx]);
            mesh.drive(1, |gossip, cx| {
                gossip.hide((&tx, PARCEL), cx.pool, Moment::NEVER, cx.clock.now)
            });
        }
        let offers = |mesh: &mut Mesh| {
            mesh.run_ms(1_000);
            Vec::from_iter(
                mesh.to_puppets
                    .extract_if(.., |(_, sent)| matches!(sent, GossipMessage::Announce { .. })),
            )
        };
        assert_eq!(offers(&mut mesh), []);
        mesh.submit(0, &[&tx]);
        offers(&mut mesh)
    };
    assert_eq!((heard(true), heard(true).len()), (heard(false), 1));
}

#[test]
fn what_no_honest_peer_sends_ends_the_link() {
    let forged = TxBuilder::new([Utxo::genesis(0)]).fee_sat(900).bad_signature().build();
    let offences = [
        GossipMessage::Open(SALT),
        GossipMessage::Deliver(vec![smallvec![]]),
        GossipMessage::Push(vec![smallvec![]]),
        GossipMessage::Push(vec![smallvec![forged]]),
    ];
    for offence in offences {
        let mut mesh = with_puppets(1);
        mesh.say(2, 1, offence.clone());
        assert!(matches!(mesh.closed[..], [(1, 2, CloseReason::Misbehaved(_))]), "{offence:?}");
    }
}

#[test]
fn cheap_double_spends_on_both_sides_of_an_honest_link_do_not_hold_up_a_better_payment() {
    let mut mesh = Mesh::line(2);
    for coins in (0..20).map(|round| round * 500..(round + 1) * 500) {
        for coin in coins {
            let spend = TxBuilder::new([Utxo::genesis(coin)]).fee_sat(200);
            mesh.submit(0, &[&spend.build()]);
            mesh.submit(1, &[&spend.sequence(0x8000_0000).build()]);
        }
        mesh.run_ms(100);
    }
    let better = TxBuilder::new([Utxo::genesis(20_000)]).pad(50_000).fee_sat(500_000).build();
    mesh.submit(0, &[&better]);
    mesh.run_ms(400);
    assert!(mesh.holds(1, &[&better]));
    assert!(mesh.members.iter().all(|member| member.gossip.stats().pauses == 0));
}

#[test]
fn nobody_waits_for_a_peer_whose_offers_are_always_gone() {
    let mut mesh = with_puppets(1);
    for prefix in 0..20 {
        mesh.say(2, 1, announce(ShortId { prefix, tag: 0 }));
        mesh.run_ms(500);
        mesh.say(2, 1, GossipMessage::Deliver(vec![smallvec![]]));
    }
    let tx = payment(0, 5_000);
    mesh.say(2, 1, announce(SALT.short_id(&tx)));
    mesh.submit(0, &[&tx]);
    mesh.run_ms(200);
    assert!(mesh.holds(1, &[&tx]));
}

#[test]
fn a_hundred_links_cannot_waste_a_hundred_allowances() {
    let mut mesh = with_puppets(100);
    let wasted_bytes = |mesh: &mut Mesh, coins: &mut std::ops::RangeFrom<u32>| {
        let before = mesh.members[1].gossip.stats().bodies;
        for puppet in 2..102 {
            let pauses = mesh.members[1].gossip.stats().pauses;
            while mesh.members[1].gossip.stats().pauses == pauses {
                let junk = TxBuilder::new([Utxo::genesis(coins.next().unwrap())]).pad(9_000);
                mesh.say(puppet, 1, GossipMessage::Push(vec![smallvec![junk.build()]]));
            }
        }
        (mesh.members[1].gossip.stats().bodies - before) * 10_000
    };
    let mut coins = 0..;
    assert!(wasted_bytes(&mut mesh, &mut coins) < 80 << 20, "at once");
    mesh.run_ms(1_000);
    assert!(wasted_bytes(&mut mesh, &mut coins) < 8 << 20, "a second later");
}
