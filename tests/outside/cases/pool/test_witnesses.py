import json
import os
import socket
import subprocess
import time
from contextlib import suppress

from common import hexes, state
from ferro import COIN, RpcError, Tx, coin
from harness import FERRO, free_port, happens, need, promise, spawn, wait
from validity import NO_POINT, POINT, Raw, follow, mine, network, p2wsh, twins_of
from verdicts import case


def electrum(node):
    """Starts a public server in front of `node`. Returns a function that sends it packages, all in one write."""
    port = free_port()
    words = "--url", f"127.0.0.1:{node.rpc_port}", "--listen", f"127.0.0.1:{port}", "--dir", node.dir / "index"
    server = subprocess.Popen([FERRO, "electrum", *words], env={**os.environ, "FERRO_AUTH": "user:password"},
                              stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    node.net.closers.append(lambda: (server.kill(), server.wait()))

    def ask(*calls):
        with socket.create_connection(("127.0.0.1", port), 20) as link:
            link.sendall(json.dumps([{"jsonrpc": "2.0", "id": n, "method": "blockchain." + method, "params": params}
                                     for n, (method, *params) in enumerate(calls)]).encode() + b"\n")
            return [reply.get("result") for reply in json.loads(link.makefile().readline())]

    def answers():
        with suppress(OSError):
            return ask(["headers.subscribe"])[0]
    wait(answers, "the Electrum server")
    return lambda *txs: ask(["transaction.broadcast_package", hexes(txs)])[0]


def rescue_arrives(relay, builder):
    with suppress(RpcError):
        relay.accept(rescue := Tx([coin(9)], 5_000))
        return happens(lambda: builder.holds(rescue), 12)
    return False


@case
def a_swapped_witness_does_not_get_a_relay_banned_by_a_builder_that_restarts():
    """Promise 3, and security.md: a peer "cannot make a node pool anything invalid"."""
    def arrives(script):
        with network() as (builder, relay):
            broadcast = electrum(relay)
            builder.block(funding := Raw([coin(0)], [(COIN, p2wsh(script))])), follow(builder, relay)
            heavy, light = twins_of(funding.out(0), script)
            broadcast(heavy), happens(lambda: builder.holds(heavy), 3), broadcast(light, Tx([light.out(0)], 3_000))
            builder.stop(), builder.again().reaches(1), time.sleep(3)
            return rescue_arrives(relay, builder)
    need(arrives(NO_POINT), "the rescue was late with an ordinary script")
    promise(arrives(POINT), "after a stranger's two broadcasts the builder shut out the honest relay, and a rescue did not arrive in 12 s")


@case
def a_swapped_witness_does_not_get_a_relay_banned_with_no_fault():
    """The same with no restart. The lighter witness overtakes the heavier on its way to the builder."""
    def arrives(script):
        with network() as (builder, relay):
            broadcast = electrum(relay)
            builder.block(funding := Raw([coin(0)], [(10**6, p2wsh(script))] * 100)), follow(builder, relay)
            for n in range(100):
                heavy, light = twins_of(funding.out(n), script)
                first = spawn(broadcast, heavy)
                time.sleep(n % 10 / 10_000), broadcast(light, Tx([light.out(0)], 3_000)), first.join()
            time.sleep(1)
            return rescue_arrives(relay, builder)
    need(arrives(NO_POINT), "the rescue was late with an ordinary script")
    promise(arrives(POINT), "after a stranger's broadcasts the builder shut out the honest relay, and a rescue did not arrive in 12 s")


@case
def a_repeat_with_a_heavier_witness_keeps_the_lighter():
    """rpc.md: "Submitting a package again does no harm." The lighter pays 182 sat/vB, and the heavier 1.3."""
    def is_light(is_repeated):
        with network() as (builder, relay):
            broadcast, light, heavy = electrum(relay), Tx([coin(0)], 20_000), Tx([coin(0)], 20_000, witness_pad=60_000)

            def has_light():
                with suppress(OSError, RpcError):
                    return builder.getmempoolentry(light.txid)["wtxid"] == light.wtxid
            broadcast(heavy), wait(lambda: builder.holds(heavy), "the pin")
            broadcast(light), wait(has_light, "the lighter witness")
            is_repeated and broadcast(heavy)
            builder.block(), follow(builder, relay), builder.stop(), builder.again().reaches(1)
            return happens(has_light, 12)
    need(is_light(False), "with no repeat, the builder did not get the lighter witness again")
    promise(is_light(True), "a repeat overwrote the acknowledged witness: the restarted builder has only the pin, at 1.3 sat/vB")


@case
def a_repeat_of_the_same_bytes_keeps_them_while_a_twin_is_confirmed():
    """The same promise, and spec.md 4: what was acknowledged "is offered until it confirms". The twin pays 0.2 sat/vB."""
    def outcome(is_repeated):
        with network() as (builder, relay):
            light, heavy = Tx([coin(0)], 2_000), Tx([coin(0)], 2_000, witness_pad=40_000)
            relay.accept(light), wait(lambda: builder.holds(light), "the package")
            undone = builder.block(heavy)
            follow(builder, relay), is_repeated and relay.accept(light)
            builder.invalidateblock(undone), builder.block(), builder.block(), follow(builder, relay)
            happens(lambda: mine(builder, relay) and state(relay, light) == "confirmed", 12, 1)
            return state(relay, light)
    need(outcome(False) == "confirmed", "it did not confirm again, with no repeat")
    promise((said := outcome(True)) == "confirmed", f"after the repeat it stays {said}, and empty blocks leave it out")
