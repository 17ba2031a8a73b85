"""The way from a node to the builders: couriers, carriers and receipts. Each case passes its control first."""
# ruff: noqa: B023 (each closure is called within its own turn of the loop)
import os
import random
import subprocess
import time

from courier import events, metric, told
from ferro import Tx, coin
from harness import NO_COURIER, Net, happens, need, promise, wait
from verdicts import PLAY, case

SMALL_POOL = "[pool]\nmax_vbytes = 500000\n"


def receipts(node, tx):
    return node.getpackagestatus(tx.txid)["builders"]


def all_reach(nodes, height):
    [node.reaches(height, 60) for node in nodes]


def in_template(builder, tx):
    return any(it["txid"] == tx.txid for it in builder.getblocktemplate({"rules": ["segwit"]})["transactions"])


def allows(builder, *txs):
    return all(it["allowed"] for it in builder.testmempoolaccept([tx.hex for tx in txs], 0))


def overfill(relay, builder):
    """Others' payments at over 100 sat/vB fill a `SMALL_POOL`. The builders have ample room, so the going price stays at 1."""
    [builder.accept(Tx([coin(9_000_000 + k)], 5_000_000 + 100_000 * k, pad=50_000)) for k in range(9)]
    wait(lambda: relay.getmempoolinfo()["bytes"] > 450_000, "the relay's pool to fill")
    [builder.accept(Tx([coin(9_000_000 + k)], 5_000_000 + 100_000 * k, pad=50_000)) for k in range(9, 12)]
    wait(lambda: relay.getmempoolinfo()["mempoolminfee"] > 0.0009, "the relay's floor to rise")


@case
def builder_takes_its_own_lighter_witness_after_a_reorganization():
    """A block has two saved transactions with heavier witnesses, and is undone. The control is the one that a relay saved."""
    with Net(builders=2, relays=1) as nodes:
        own, other, relay = nodes
        own.start(), other.start(), relay.start(addnode=[own])
        all_reach(nodes, 0)
        control, light = [Tx([coin(k)], 1_000) for k in (1, 2)]
        relay.accept(control), own.accept(light)
        block = other.block(*[Tx([coin(k)], 1_000, witness_pad=20_000) for k in (1, 2)])
        all_reach(nodes, 1)
        own.invalidateblock(block), other.invalidateblock(block)
        other.block(), other.block()
        all_reach(nodes, 2)
        wait(lambda: in_template(own, control) and in_template(other, control), "both templates to have the relay's transaction")
        wait(lambda: in_template(other, light), "the other builder's template to have the builder's transaction")
        is_well = happens(lambda: in_template(own, light) and not receipts(own, light)["refusing"], 12, 0.2)
        said = [(it["builder"] == own.id, it["refusal"]["reason"]) for it in receipts(own, light)["refusing"]]
        promise(is_well, f"after 12 s it is in its own builder's template: {in_template(own, light)}; refusing (itself?, why): {said}")


@case
def receipt_for_a_part_is_no_receipt_for_the_package():
    """An armed child has a bad signature for the cheat's coin, which no node can tell before the cheat. In the control it is good."""
    with Net(builders=2, relays=1) as nodes:
        *builders, relay = nodes
        [it.start() for it in builders], relay.start(addnode=builders[:1])
        all_reach(nodes, 0)
        heard, cheats, children = events(relay), [Tx([coin(k)], 1_000, outputs=2) for k in (1, 2)], []
        for cheat, is_bad in zip(cheats, (False, True), strict=False):
            parent = Tx([cheat.out(0)], 200, anchor=True)
            children.append(Tx([parent.anchor, cheat.out(1)], 50_000, bad_signature=is_bad))
            need(relay.armpackage([parent.hex, children[-1].hex])["package_msg"] == "success", "a package was not armed")
        builders[0].block(*cheats)
        good, bad = children
        wait(lambda: receipts(relay, good)["holding"] == 2 and all(it.holds(good) for it in builders), "the control to be delivered")
        time.sleep(3)
        need(not any(it.holds(bad) for it in nodes), "a pool took a bad signature")
        holding, delivered = receipts(relay, bad)["holding"], len(told(heard, "delivered", bad))
        promise(holding == 0 and not delivered, f"no builder has the child, but holding is {holding} of 2, and `delivered` came {delivered} times")


@case
def courier_offers_the_piece_that_builders_would_take():
    """The relay's pool is full, so all depends on its courier. A package's child is pinned at the builders, and its parent pays
    for itself. The control is a like parent that is submitted alone."""
    with Net(builders=2, relays=1) as nodes:
        *builders, relay = nodes
        [it.start() for it in builders], relay.start(addnode=builders[:1], settings=SMALL_POOL)
        all_reach(nodes, 0)
        overfill(relay, builders[0])
        builders[0].accept(pin := Tx([coin(3)], 200_000, pad=50_000))
        wait(lambda: builders[1].holds(pin), "the pin to spread")
        control, parent = Tx([coin(1)], 3_000), Tx([coin(2)], 3_000)
        relay.accept(control), relay.accept(parent, Tx([parent.out(0), coin(3)], 4_000))
        wait(lambda: all(it.holds(control) for it in builders), "the control to reach the builders", 10)
        need(all(it.holds(parent) or allows(it, parent) for it in builders), "the builders would refuse the parent")
        promise(happens(lambda: all(it.holds(parent) for it in builders), 20, 0.2),
                "after 20 s no builder has the acknowledged parent, which pays 27 sat/vB, has no conflict, and is allowed by both")


@case
def idle_builders_quote_for_a_wide_pin():
    """A ladder spends twenty coins, and each gets a rival. They pay far more than its top rung. In the control no rival has descendants."""
    with Net(builders=2, relays=1) as nodes:
        *builders, relay = nodes
        [it.start() for it in builders], relay.start(addnode=builders[:1])
        all_reach(nodes, 0)
        heard, dice = events(relay), random.Random(1)

        def pinned(first_coin, descendants):
            coins = [coin(first_coin + k) for k in range(20)]
            rungs = [Tx(coins, 20_000 * (k + 1)) for k in range(10)]
            need(relay.submitladder([], [it.hex for it in rungs], 100)["package_msg"] == "success", "the ladder was refused")
            wait(lambda: receipts(relay, rungs[0])["holding"] == 2, "the first rung to be delivered")
            for spent in coins:
                txs = [Tx([spent], 1_000_000 if spent == coins[0] else 2_000)]
                [txs.append(Tx([txs[-1].out(0)], dice.randrange(200, 3_000))) for _ in range(descendants)]
                builders[0].accept(*txs)
            time.sleep(9)
            refusing = receipts(relay, rungs[0])["refusing"]
            need(len(refusing) == 2, "the builders did not refuse")
            return max([0] + [it["rung"] for it in told(heard, "climbed", rungs[0])]), [it["refusal"].get("shortfall_sat") for it in refusing]

        rung, quotes = pinned(100, 0)
        need(rung == 0 and all(quotes), f"the control is on rung {rung}, with the quotes {quotes}")
        rung, quotes = pinned(200, 19)
        promise(rung == 0, f"the pin costs over five times the top rung, and the ladder climbed to rung {rung} of 9. The builders' quotes: {quotes}")


@case
def payment_stays_off_the_courier_when_that_is_forbidden():
    """`when_gossip_fails = false`. The builders undo the payment's block, and make no other yet. The control is the time before that."""
    with Net(builders=2, relays=2) as nodes:
        *builders, carrier, relay = nodes
        [it.start() for it in builders], carrier.start(addnode=builders[:1])
        relay.start(addnode=[carrier], settings="[courier]\nwhen_gossip_fails = false\n")
        all_reach(nodes, 0)
        relay.sendrawtransaction((payment := Tx([coin(1)], 1_000)).hex)
        wait(lambda: receipts(relay, payment)["holding"] == 2, "the payment's receipts")
        block = builders[0].block(payment)
        all_reach(nodes, 1)
        def by_courier():
            return metric(relay, "ferro_courier_requests_total")
        need(not happens(by_courier, 12, 0.5), "the courier was used in the control")
        [it.invalidateblock(block) for it in builders]
        promise(not happens(by_courier, 16, 0.5), f"the node named its only payment in {by_courier():.0f} requests on its own links to the builders")


@case
def delivered_counts_only_builders_that_publish_an_address():
    """Two of three builders publish an address. One of those two is killed. The control comes before that."""
    with Net(builders=3, relays=1) as nodes:
        *builders, relay = nodes
        [it.start(published=builders[:2]) for it in builders], relay.start(addnode=builders[:1], published=builders[:2])
        all_reach(nodes, 0)
        heard, control, tx = events(relay), Tx([coin(1)], 1_000), Tx([coin(2)], 1_000)
        relay.accept(control)
        wait(lambda: told(heard, "delivered", control) and receipts(relay, control)["holding"] == 3, "the control to be delivered")
        builders[1].kill()
        time.sleep(0.5)
        relay.accept(tx)
        wait(lambda: receipts(relay, tx)["holding"] == 2, "the receipts of the two that run")
        promise(not happens(lambda: told(heard, "delivered", tx), 3), "`delivered` came with 1 of the 2 builders that publish an address, and 2 of all 3")


@case
def receipts_come_from_a_builder_two_builders_away():
    """Builders 1 and 2 publish no address, so they have no link. A relay without a courier has builder 1 as its peer. The control's has builder 0."""
    with Net(builders=3, relays=2) as nodes:
        *builders, near, far = nodes
        [it.start(published=builders[:1]) for it in builders]
        [it.start(addnode=[peer], published=builders[:1], settings=NO_COURIER) for it, peer in zip((near, far), builders, strict=False)]
        all_reach(nodes, 0)
        control, package = [Tx([coin(k)], 1_000) for k in (1, 2)]
        near.accept(control), far.accept(package)
        wait(lambda: receipts(near, control)["holding"] == 3, "the control's receipts")
        wait(lambda: all(it.holds(package) for it in builders), "gossip")
        promise(happens(lambda: receipts(far, package)["holding"] == 3, 20, 0.2),
                f"all 3 builders have held the package for 20 s, and holding is {receipts(far, package)['holding']}")


def package_with_a_confirmed_parent(**large):
    """Two children of a confirmed parent are submitted with it. One has a pooled parent too. In the control that one is small.
    The relay's only peer is full, so gossip does not help."""
    with Net(builders=2, relays=2) as nodes:
        *builders, full, relay = nodes
        [it.start() for it in builders], full.start(addnode=builders[:1], settings=SMALL_POOL), relay.start(addnode=[full])
        all_reach(nodes, 0)
        parents = [Tx([coin(k)], 400_000, outputs=2, **large) for k in (1, 2)]
        builders[0].block(*parents)
        all_reach(nodes, 1)
        overfill(full, builders[0])
        heard = events(relay)
        for parent, ancestor, check in zip(parents, (Tx([coin(3)], 1_000), Tx([coin(4)], 400_000, **large)), (need, promise), strict=False):
            children = Tx([parent.out(0), ancestor.out(0)], 5_000), Tx([parent.out(1)], 5_000)
            relay.accept(ancestor)
            wait(lambda: all(it.holds(ancestor) for it in builders), "the ancestor to reach the builders")
            need(all(allows(it, parent, *children) for it in builders), "the builders would refuse the package")
            relay.accept(parent, *children)
            is_there = happens(lambda: all(it.holds(child) for it in builders for child in children), 15, 0.2)
            said = receipts(relay, children[0])
            check(is_there, f"after 15 s the builders lack a package that both allow. holding {said['holding']}, "
                            f"refusing {[it['refusal']['reason'] for it in said['refusing']]}")
            time.sleep(1)
            refusals = [it["refusal"]["reason"] for it in told(heard, "builder-refused", children[0])]
            check(not refusals, f"both builders took the package from the courier, and the wallet was told {refusals}")


@case
def package_with_a_heavy_confirmed_parent_goes_by_courier():
    package_with_a_confirmed_parent(witness_pad=280_000)


@case
def package_with_a_large_confirmed_parent_is_not_called_too_large():
    package_with_a_confirmed_parent(pad=60_000)


@case
def full_relay_counts_no_confirmed_member_in_a_cluster():
    """A child has a large confirmed parent, which is submitted with it, and a large saved one. The control's relay has room for that."""
    with Net(builders=1, relays=2) as nodes:
        builder, roomy, full = nodes
        builder.start(), roomy.start(addnode=[builder]), full.start(addnode=[builder], settings=SMALL_POOL)
        all_reach(nodes, 0)
        builder.block(confirmed := Tx([coin(1)], 400_000, outputs=2, pad=60_000))
        all_reach(nodes, 1)
        overfill(full, builder)
        for k, (relay, check) in enumerate([(roomy, need), (full, promise)]):
            relay.accept(saved := Tx([coin(2 + k)], 400_000, pad=60_000))
            wait(lambda: builder.holds(saved), "the saved parent to reach the builder")
            child = Tx([confirmed.out(k), saved.out(0)], 5_000)
            need(allows(builder, confirmed, child), "the builder would refuse the package")
            reply = relay.submitpackage([confirmed.hex, child.hex], 0)
            check(reply["package_msg"] == "success", f"a cluster of {saved.vsize + child.vsize} vbytes got {reply.get('refusal')}")


def pin_many(builders, count):
    """Returns transactions of 45 sat/vB, each of which the builders refuse for a rival."""
    pins = [Tx([coin(1_000 + k)], 5_100) for k in range(count)]
    [builders[0].batch([("sendrawtransaction", it.hex) for it in pins[at:at + 500]]) for at in range(0, count, 500)]
    size = builders[0].getmempoolinfo()["size"]
    wait(lambda: size >= count and all(it.getmempoolinfo()["size"] == size for it in builders), "the pins to spread", 40)
    return [Tx([coin(1_000 + k)], 5_000) for k in range(count)]


def save_all(relay, txs):
    for at in range(0, len(txs), 300):
        replies = relay.batch([("submitpackage", [tx.hex], 0) for tx in txs[at:at + 300]])
        need(all(it["result"]["package_msg"] == "success" for it in replies), "a package was not saved")


@case
def ladder_hears_refusals_among_many_refused_packages():
    """Sixteen builders refuse 4,200 of a relay's packages, for pins that its full pool does not take. Then a ladder is pinned too.
    The control is a like ladder before those packages."""
    with Net(builders=16, relays=1) as nodes:
        *builders, relay = nodes
        [it.start() for it in builders], relay.start(addnode=builders[:1], settings=SMALL_POOL)
        all_reach(nodes, 0)
        overfill(relay, builders[0])
        [builders[0].accept(Tx([coin(k)], 4_100)) for k in (1, 2)]
        refused = pin_many(builders, 4_200)

        def climbs(spent):
            rungs = [Tx([spent], 1_000 * (k + 1)) for k in range(8)]
            need(relay.submitladder([], [it.hex for it in rungs], 100)["package_msg"] == "success", "the ladder was refused")
            return happens(lambda: all(it.holds(rungs[4]) for it in builders), 20, 0.3), receipts(relay, rungs[0])

        need(climbs(coin(1))[0], "the control did not outbid its pin")
        save_all(relay, refused)
        time.sleep(8)
        has_climbed, said = climbs(coin(2))
        promise(has_climbed, f"all 16 builders refuse the ladder's first rung, and would take its fifth. After 20 s it has not climbed, "
                             f"and its status says holding {said['holding']}, refusing {len(said['refusing'])}")


@case
def freed_package_does_not_wait_behind_refused_ones():
    """A full relay's package is pinned at the builders, and the pin goes. In the control the relay has no other refused packages."""
    with Net(builders=3, relays=1) as nodes:
        *builders, relay = nodes
        [it.start() for it in builders], relay.start(addnode=builders[:1], settings=SMALL_POOL)
        all_reach(nodes, 0)
        overfill(relay, builders[0])
        [builders[0].accept(Tx([coin(k), coin(10 + k)], 4_100)) for k in (1, 2)]
        refused = pin_many(builders, 6_000)

        def return_time(k, patience_s):
            relay.accept(tx := Tx([coin(k)], 3_000))
            wait(lambda: len(receipts(relay, tx)["refusing"]) == 3, "the builders to refuse the package")
            builders[0].accept(Tx([coin(10 + k)], 9_000))
            wait(lambda: all(it.holds(tx) or allows(it, tx) for it in builders), "the pin to go")
            began = time.monotonic()
            happens(lambda: all(it.holds(tx) for it in builders), patience_s, 0.1)
            return time.monotonic() - began

        need(return_time(1, 10) < 10, "the control was late")
        save_all(relay, refused)
        time.sleep(10)
        took = return_time(2, 30)
        promise(took < 10, f"every builder allowed the package, and it had not reached them after {took:.0f} s")


def over_a_slow_uplink(job):
    """Makes a case that runs `job` for a relay without a courier, and then for one with it, in a network namespace of its own."""
    def run():
        if os.environ.get("FERRO_OWN_NETWORK") != job.__name__:
            done = subprocess.run(["unshare", "-rn", *PLAY, job.__name__], capture_output=True, text=True,
                                  env={**os.environ, "FERRO_OWN_NETWORK": job.__name__})
            need(done.stdout.startswith(("ok", "FAILED")), done.stdout + done.stderr)
            return promise(done.returncode == 0, done.stdout.partition(": ")[2].strip())
        for words in ("ip link set lo up mtu 1500", "tc qdisc add dev lo root handle 1: htb", "tc class add dev lo parent 1: classid 1:3 htb rate 10mbit",
                      "tc qdisc add dev lo parent 1:3 tbf rate 10mbit burst 20k latency 100ms",
                      "tc filter add dev lo parent 1: protocol ip u32 match ip src 127.0.0.2/32 flowid 1:3"):
            subprocess.run(words.split(), check=True)
        with Net(builders=40, relays=2) as nodes:
            builders = [it.start() for it in nodes[:40]]
            all_reach(builders, 0)
            for k, (relay, settings, check) in enumerate(zip(nodes[40:], (NO_COURIER, ""), (need, promise), strict=False)):
                relay.start(addnode=builders[:1], settings=settings).kill()
                file = relay.dir / "node.toml"
                file.write_text(file.read_text().replace('listen = "127.0.0.1', 'listen = "127.0.0.2', 1))
                relay.again().reaches(0, 60).accept(first := Tx([coin(k)], 1_000))
                wait(lambda: receipts(relay, first)["holding"] >= 38, "a small package's receipts", 30)
                time.sleep(2)
                job(relay, builders, 100 * (k + 1), check)
                relay.kill()
    run.__name__ = job.__name__
    return case(run)


def heavy(spent):
    """95,000 vbytes, with a witness that cannot be compressed."""
    tx = Tx([spent], 2_000_000, witness_pad=380_000)
    raw = bytearray.fromhex(tx.hex)
    raw[1_000:380_000] = os.urandom(379_000)
    tx.hex = raw.hex()
    return tx


def sent_mb():
    said = subprocess.run("tc -s qdisc show dev lo".split(), capture_output=True, text=True).stdout
    return int(said.split("qdisc tbf")[1].split("Sent ")[1].split()[0]) / 1e6


@over_a_slow_uplink
def one_large_package_does_not_fill_an_uplink_for_good(relay, builders, first_coin, check):
    """Forty builders, and a relay with 10 Mbit/s. The control's relay has no courier."""
    before = sent_mb()
    relay.accept(tx := heavy(coin(first_coin)))
    check(happens(lambda: all(it.holds(tx) for it in builders), 30, 0.5),
          f"after 30 s, {sum(it.holds(tx) for it in builders)} of 40 builders have the package of 0.4 MB. The node has sent {sent_mb() - before:.0f} MB")
    check(happens(lambda: receipts(relay, tx)["holding"] >= 38, 40, 0.5),
          f"all 40 builders have held the package of 0.4 MB for 40 s. The node has sent {sent_mb() - before:.0f} MB, counts "
          f"{receipts(relay, tx)['holding']} as holding, and hears {relay.getpackagestatus(tx.txid)['builders_heard']}")


@over_a_slow_uplink
def large_packages_cross_a_slow_uplink(relay, builders, first_coin, check):
    """The same, with eight packages. They are 3 MB, which the link carries in 2.5 s."""
    before, txs = sent_mb(), [heavy(coin(first_coin + k)) for k in range(8)]
    save_all(relay, txs)
    def delivered():
        return sum(sum(it.holds(tx) for it in builders) >= 38 for tx in txs)
    check(happens(lambda: delivered() == 8, 30, 1),
          f"after 30 s, {delivered()} of 8 packages are at the builders. The node has sent {sent_mb() - before:.0f} MB")
