"""Saved packages that must reach a builder past a full relay, or reach it again."""
import time
from contextlib import contextmanager

from ferro import Tx, coin
from harness import NO_COURIER, Net, happens, need, promise, wait
from verdicts import case

FULL = "[pool]\nmax_vbytes = 20000\n"


def fill(builder, relay):
    """Fills the pool of the relay with 30 sat/vB, so that gossip takes nothing cheaper through it."""
    for n in range(1, 40):
        builder.accept(last := Tx([coin(n)], 30_000 + 2_000 * n, pad=890))
    wait(lambda: relay.holds(last), "the relay to fill")
    time.sleep(1)


@case
def carrier_takes_two_children_of_a_confirmed_member():
    with Net(1, 2) as nodes:
        builder, relay, wallet = nodes
        builder.start(), relay.start(addnode=[builder], settings=FULL), wallet.start(addnode=[relay], settings=NO_COURIER)
        control, parent = (Tx([coin(n)], 1_000, outputs=2) for n in (100, 101))
        builder.reaches(0).block(control, parent)
        [it.reaches(1) for it in nodes]
        fill(builder, relay)
        children = [Tx([control.out(n)], 1_000) for n in range(2)]
        [wallet.accept(control, it) for it in children]
        need(happens(lambda: all(map(builder.holds, children)), 10), "the control, in two calls, did not arrive")
        children = [Tx([parent.out(n)], 1_000) for n in range(2)]
        wallet.accept(parent, *children)
        promise(happens(lambda: all(map(builder.holds, children)), 15), "after 15 s the builder lacks the children")


def chain(first, length):
    txs = [Tx([coin(first)], 400)]
    while len(txs) < length:
        txs.append(Tx([txs[-1].out(0)], 400))
    return txs


def comes_back(length):
    with Net(1, 2) as nodes:
        builder, relay, wallet = nodes
        builder.start(), relay.start(addnode=[builder], settings=FULL), wallet.start(addnode=[relay])
        builder.reaches(0).block(joint := Tx([coin(100)], 1_000, outputs=2))
        [it.reaches(1) for it in nodes]
        fill(builder, relay)
        children = []
        for n in range(2):
            wallet.accept(*(ancestors := chain(200 + n, length)))
            children.append(Tx([joint.out(n), ancestors[-1].out(0)], 1_000))
        wallet.accept(joint, *children)
        wait(lambda: wallet.getpackagestatus(children[0].txid)["builders"]["holding"] == 1, "the receipt")
        builder.kill()
        builder.again().reaches(1)
        return happens(lambda: all(map(builder.holds, children)), 15)


@case
def package_with_64_ancestors_returns_to_a_builder_that_restarts():
    need(comes_back(31), "the control, with 62 ancestors, did not come back")
    promise(comes_back(32), "15 s after its restart the builder lacks the package")


@contextmanager
def off_the_routes(settings=""):
    with Net(1, 3) as nodes:
        builder, relay, wallet, dead_end = nodes
        builder.start(), wallet.start(addnode=[dead_end], settings=NO_COURIER + settings)
        dead_end.start(addnode=[wallet], settings=NO_COURIER), relay.start(addnode=[builder, wallet], settings=NO_COURIER + FULL)
        [it.reaches(0) for it in nodes]
        fill(builder, relay)
        yield builder, relay, wallet


def rescue(wallet, n):
    parent = Tx([coin(n)], 0, version=3, anchor=True)
    wallet.accept(parent, child := Tx([parent.anchor, coin(n + 1)], 2_000, version=3))
    return child


def arrives(builder, tx):
    return happens(lambda: builder.holds(tx), 15)


@case
def rescue_off_the_routes_returns_to_a_builder_that_restarts():
    with off_the_routes() as (builder, _, wallet):
        need(arrives(builder, child := rescue(wallet, 100)), "the first search failed")
        builder.kill()
        promise(arrives(builder.again().reaches(0), child), "15 s after its restart the builder lacks the rescue")


@case
def rescue_off_the_routes_is_searched_for_after_its_own_node_restarts():
    with off_the_routes() as (builder, _, wallet):
        need(arrives(builder, rescue(wallet, 100)), "the control failed")
        child = rescue(wallet, 200)
        wallet.kill()
        wallet.again().reaches(0)
        promise(arrives(builder, child), "15 s after its node's restart the builder lacks the rescue")


@case
def privacy_of_payments_does_not_keep_a_rescue_from_being_searched_for():
    for settings, check in ("", need), ("when_gossip_fails = false\n", promise):
        with off_the_routes(settings) as (builder, _, wallet):
            check(arrives(builder, rescue(wallet, 100)), f"with {settings!r} the builder lacks a submitpackage after 15 s")
