//! Keeping a rescue alive: receipts, replacement cycling and the ladder.

use crate::harness::*;

#[test]
fn a_rescue_comes_back_after_replacement_cycling() {
    let network = Network::start("--nodes 5 --builders 2");
    let (builder, attacker, wallet) = (&network[0], &network[3], &network[4]);
    let package @ [parent, child] = &rescue(0, 1, 10_000);
    wallet.accept(package);
    network.until_all("the rescue", |node| node.holds(package));

    let rival = bump(parent, 2, 11_000).build();
    attacker.accept([&rival]);
    until("the displacement", || {
        !builder.holds([child]) && wallet.status(child)["state"] == "waiting"
    });
    assert_eq!(wallet.status(child)["refusal"]["conflicts"], ids([&rival]));

    attacker.accept([&payment(2, 12_000)]);
    until("its return", || builder.holds(package) && wallet.status(child)["state"] == "pooled");
}
