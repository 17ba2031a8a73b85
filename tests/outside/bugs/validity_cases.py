"""Witnesses, locks and scripts: what is valid, and what a node does with what is not yet."""
import os
import hashlib
import json
import socket
import struct
import subprocess
import time
from contextlib import contextmanager, suppress

from harness import FERRO, Net, case, free_port, happens, need, promise, run_cases, sha, spawn, wait
from releases import last_release
from ferro import COIN, FAUCET_KEY, P2WPKH, Coin, RpcError, Tx, _count, _hash, _sized, coin


def hash160(data):
    return hashlib.new("ripemd160", sha(data)).digest()


def p2wsh(script):
    return b"\x00\x20" + sha(script)


def p2sh(script):
    return b"\xa9\x14" + hash160(script) + b"\x87"


class Raw:
    """Any transaction. `witnesses` and `script_sigs` map an input's index to its own. Other inputs get the faucet's."""

    def __init__(self, inputs, outputs, version=2, locktime=0, sequences=None, witnesses=None, script_sigs=None):
        if script_sigs is None:
            script_sigs = {}
        if witnesses is None:
            witnesses = {}
        self.inputs, self.outputs, self.version, self.locktime = list(inputs), list(outputs), version, locktime
        self.sequences = sequences or [0xFFFFFFFD] * len(self.inputs)
        self.fee = sum(it.value for it in self.inputs) - sum(value for value, _ in self.outputs)
        body = _count(len(self.inputs)) + b"".join(
            bytes.fromhex(it.txid)[::-1] + struct.pack("<I", it.vout) + _sized(script_sigs.get(n, b"")) + struct.pack("<I", self.sequences[n])
            for n, it in enumerate(self.inputs))
        body += _count(len(self.outputs)) + b"".join(struct.pack("<q", value) + _sized(script) for value, script in self.outputs)
        head, tail = struct.pack("<I", version), struct.pack("<I", locktime)
        txid = _hash(head + body + tail)

        def usual(n, spent):
            return [b"\0" + sha(FAUCET_KEY + txid + struct.pack("<I", n)) + bytes(39), FAUCET_KEY] * (spent.script == P2WPKH)
        stacks = [witnesses[n] if n in witnesses else usual(n, it) for n, it in enumerate(self.inputs)]
        signed = b"".join(_count(len(stack)) + b"".join(map(_sized, stack)) for stack in stacks)
        raw = head + (b"\x00\x01" + body + signed if any(stacks) else body) + tail
        self.hex, self.size, self.txid, self.wtxid = raw.hex(), len(raw), txid[::-1].hex(), _hash(raw)[::-1].hex()
        self.vsize = (3 * len(head + body + tail) + len(raw) + 3) // 4

    def out(self, vout):
        return Coin(self.txid, vout, *self.outputs[vout])


@contextmanager
def network(relays=1, settings="", started=None, **options):
    """One builder, and relays that have it for a peer."""
    with Net(builders=1, relays=relays, **options) as nodes:
        nodes[0].start(settings=settings).reaches(0)
        for relay in nodes[1:][:started]:
            relay.start(addnode=[nodes[0]], settings=settings).reaches(0)
        yield nodes


def mine(builder, *others, blocks=1):
    """One block at a time, with time for each node to act on it."""
    for _ in range(blocks):
        made = builder.mine()[0]
        follow(builder, *others)
    return made


def follow(builder, *others):
    def has_tip(node):
        with suppress(OSError, RpcError):
            return node.getbestblockhash() == builder.getbestblockhash()
    wait(lambda: all(map(has_tip, others)), "the tip")
    time.sleep(0.4)


def state(node, tx):
    try:
        return node.getpackagestatus(tx.txid)["state"]
    except RpcError as error:
        return error.code


def hexes(txs):
    return [tx.hex for tx in txs]


def rung_of(node, rungs):
    shown = node.getpackagestatus(rungs[0].txid)["txids"]
    return next(n for n, rung in enumerate(rungs) if rung.txid in shown)


def is_confirmed(node, tx):
    with suppress(RpcError):
        return node.getrawtransaction(tx.txid, 1).get("confirmations", 0) > 0
    return False


POINT = bytes.fromhex("04" + FAUCET_KEY[1:].hex() + "483ada7726a3c4655da4fbfc0e1108a8fd17b448a68554199c47d08ffb10d4b8")
NO_POINT = POINT[:-1] + b"\0"
FEES = [1_000 << n for n in range(8)]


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


def twins_of(spent, script):
    """Two spends with one txid. The heavier has three witness items, and the lighter has two."""
    return [Raw([spent], [(spent.value - 2_000, P2WPKH)], witnesses={0: [*items, b"", script]}) for items in ([bytes(40)], [])]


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


def confirmed_rung(builder, relay, rungs):
    for _ in range(15):
        if state(relay, rungs[0]) == "confirmed":
            return rung_of(relay, rungs)
        mine(builder, relay)
    need(False, "the ladder did not confirm")


@case
def an_armed_ladder_does_not_climb_while_its_delay_runs():
    """spec.md 5: "The node shows the network only the cheapest acceptable rung that would make the next block"."""
    def rung(delay):
        with network() as (builder, relay):
            builder.mine(20), follow(builder, relay)
            commitment = Tx([coin(0)], 1_000)
            claim = Tx([commitment.out(0)], 1_000)
            rungs = [Tx([claim.out(0)], fee, sequence=delay) for fee in FEES]
            need(relay.armladder([claim.hex], hexes(rungs), 500)["package_msg"] == "success", "it was not armed")
            builder.block(commitment), follow(builder, relay)
            return confirmed_rung(builder, relay, rungs)
    need(rung(0) == 0, "it climbed with no delay")
    paid = FEES[rung(8)]
    promise(paid == FEES[0], f"it paid {paid} sat and not {FEES[0]}, with empty blocks and 490 of them left")


@case
def a_ladder_does_not_climb_while_a_reorganization_has_locked_it():
    """The same for `submitladder`. Its parent is undone, and confirms again one block later."""
    def rung(is_parent_late):
        with network() as (builder, relay):
            first = builder.block(parent := Tx([coin(0)], 1_000))
            builder.mine(5), follow(builder, relay)
            rungs = [Tx([parent.out(0)], fee, sequence=6) for fee in FEES]
            need(relay.submitladder([], hexes(rungs), 500)["package_msg"] == "success", "it was not saved")
            wait(lambda: builder.holds(rungs[0]), "the first rung")
            if is_parent_late:
                builder.invalidateblock(first), [builder.block() for _ in range(7)], follow(builder, relay)
            return confirmed_rung(builder, relay, rungs)
    need(rung(False) == 0, "it climbed with no reorganization")
    paid = FEES[rung(True)]
    promise(paid <= FEES[1], f"it paid {paid} sat and not {FEES[0]}, although no block that left it out could have held it")


@case
def a_ladder_that_is_armed_for_its_timelock_does_not_start_on_top():
    """The same promise. No parent is missing, and the deadline is counted from one that confirmed before the arming."""
    def rung(age):
        with network() as (builder, relay):
            builder.block(parent := Tx([coin(0)], 1_000)), builder.mine(age), follow(builder, relay)
            rungs = [Tx([parent.out(0)], fee, locktime=age + 3) for fee in FEES]
            with suppress(RpcError):
                if relay.armladder([], hexes(rungs), 30)["package_msg"] == "success":
                    return confirmed_rung(builder, relay, rungs)
            return 0  # to refuse it is a cure too
    need(rung(1) == 0, "it climbed under a young parent")
    paid = FEES[rung(50)]
    promise(paid == FEES[0], f"it was armed with 30 blocks, fired two blocks later, and at once paid {paid} sat and not {FEES[0]}")


@case
def a_delayed_sweep_of_a_version_3_claim_can_be_armed():
    """rpc.md, `armpackage`: "It is refused only for a fault that no later block can cure"."""
    with network(0) as (builder,):
        builder.mine(20)
        for version in 2, 3:
            commitment = Tx([coin(version)], 1_000, version=version)
            claim = Tx([commitment.out(0)], 1_000, version=version)
            sweep = Tx([claim.out(0)], 1_000, sequence=3)
            said = builder.armpackage([claim.hex, sweep.hex])["package_msg"]
            need(said == "success" or version == 3, said)
            if said != "success":
                [builder.armpackage([tx.hex]) for tx in (claim, sweep)]
            builder.block(commitment), follow(builder), mine(builder, blocks=6)
            need(is_confirmed(builder, sweep), "the sweep did not confirm")
        promise(said == "success", f"it was refused with {said}, though both confirm if they are armed apart")


def dry_run(builder, tx):
    return builder.testmempoolaccept([tx.hex], 0)[0].get("reject-details")


@case
def any_script_that_hashes_to_a_p2wsh_program_spends_it():
    """spec.md 2: P2WSH needs "A last witness item that hashes to the program". Rule 1 bars long keys only from P2WPKH."""
    with network(0) as (builder,):
        builder.block(funding := Raw([coin(0)], [(10**6, p2wsh(NO_POINT)), (10**6, p2wsh(POINT))]))
        need(not dry_run(builder, twins_of(funding.out(0), NO_POINT)[1]), "an ordinary script was refused")
        promise(not (said := dry_run(builder, twins_of(funding.out(1), POINT)[1])), said)


@case
def a_small_number_is_not_an_empty_push():
    """spec.md 2: P2SH needs "A last push that hashes to the output". OP_1 pushes the byte 1."""
    with network(0) as (builder,):
        builder.block(funding := Raw([coin(0)], [(10**6, p2sh(b""))]))
        zero, one = (Raw([funding.out(0)], [(990_000, P2WPKH)], script_sigs={0: push}) for push in (b"\x00", b"\x51"))
        need(not dry_run(builder, zero), "OP_0 did not spend the empty script")
        promise(dry_run(builder, one), "OP_1 spends P2SH of the empty script")


@case
def record_of_the_last_release_that_ends_in_a_small_number_is_offered():
    """spec.md §4: "Every acknowledged transaction that is still valid … is offered until it confirms"."""
    def fate(script_sig):
        with Net(relays=1) as (builder, relay):
            funding = Raw([coin(0)], [(10**6, p2sh(b""))])
            spend = Raw([funding.out(0)], [(998_000, P2WPKH)], script_sigs={0: script_sig})
            with last_release():
                builder.start().reaches(0).block(funding)
                relay.start(addnode=[builder]).reaches(1)
            builder.stop(), relay.accept(spend), relay.stop()
            builder.again().reaches(1), relay.again().reaches(1)
            is_offered = happens(lambda: builder.holds(spend), 12)
            status = relay.getpackagestatus(spend.txid)
            builder.block(spend)  # which fails unless it is still valid
            return is_offered, status["state"], status.get("refusal", {}).get("reason")
    need(fate(b"\x00")[0], "the control, which ends in OP_0, was not offered")
    is_offered, status, reason = fate(b"\x51")
    promise(is_offered, f"a block can hold it, but no builder does: it is {status}, with {reason}")


run_cases()
