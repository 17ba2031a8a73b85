from contextlib import suppress

from common import hexes, state
from ferro import RpcError, Tx, coin
from harness import need, promise, wait
from validity import follow, mine, network
from verdicts import case


def rung_of(node, rungs):
    shown = node.getpackagestatus(rungs[0].txid)["txids"]
    return next(n for n, rung in enumerate(rungs) if rung.txid in shown)


def is_confirmed(node, tx):
    with suppress(RpcError):
        return node.getrawtransaction(tx.txid, 1).get("confirmations", 0) > 0
    return False


FEES = [1_000 << n for n in range(8)]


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
