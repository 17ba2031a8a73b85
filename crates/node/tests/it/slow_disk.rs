//! A builder whose chain is on a disk of forty reads a second, with nothing cached.

use std::time::Duration;

use ferro_chain::{ChainStore, Tx};

use crate::fallback::{payment, run_ms, send_raw};
use crate::rig::{Rig, network};

const BUILDER: usize = 0;
const READ_TIME: Duration = Duration::from_millis(25);

/// The builder has just restarted, and `host` has saved a thousand cheap payments.
fn restarted_with_payments_at(host: usize) -> Rig {
    let mut rig = Rig::new(network(1, host, 1_000_000, true), 1);
    run_ms(&mut rig, 5_000);
    (0..1_000).for_each(|coin| send_raw(&mut rig, host, &payment(coin, 500)));
    run_ms(&mut rig, 5_000);
    rig.kill(BUILDER, 0);
    rig.start(BUILDER);
    rig.hosts[BUILDER].chain.set_read_time(READ_TIME);
    rig
}

/// Lets the builder's reads take their time until it has pooled `tx`. Returns the longest that one input took.
fn run_until_pooled(rig: &mut Rig, tx: &Tx) -> Duration {
    let (end, mut longest) = (rig.now + Duration::from_secs(600), Duration::ZERO);
    while !rig.node(BUILDER).pool().contains(&tx.txid()) {
        let before = rig.hosts[BUILDER].chain.time_waited();
        rig.turn(end).expect("it is pooled in the end");
        let took = rig.hosts[BUILDER].chain.time_waited() - before;
        rig.now += took;
        longest = longest.max(took);
    }
    longest
}

#[test]
fn neither_old_records_nor_gossip_keep_the_main_loop_waiting_for_a_slow_disk() {
    for host in [BUILDER, 1] {
        let mut rig = restarted_with_payments_at(host);
        let all = (0..1_000).map(|coin| run_until_pooled(&mut rig, &payment(coin, 500)));
        let longest = all.max().unwrap();
        assert!((READ_TIME..=10 * READ_TIME).contains(&longest), "{host}: {longest:?}");
    }
}

#[test]
#[should_panic(expected = "known bug slow-disk-is-late")]
fn more_packages_than_the_disk_can_read_coins_for_are_pooled_in_time() {
    let mut rig = Rig::new(network(1, 0, 1_000_000, true), 1);
    run_ms(&mut rig, 5_000);
    rig.hosts[BUILDER].chain.set_read_time(READ_TIME);
    let (start, payments) = (rig.now, Vec::from_iter((0..500).map(|coin| payment(coin, 5_000))));
    payments.iter().for_each(|tx| send_raw(&mut rig, BUILDER, tx));
    rig.now += rig.hosts[BUILDER].chain.time_waited();
    payments.iter().for_each(|tx| _ = run_until_pooled(&mut rig, tx));
    assert!(rig.now - start <= Duration::from_secs(10), "known bug slow-disk-is-late");
}
