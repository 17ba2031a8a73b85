"""When an armed record fires, and what statuses and events say of it."""
import time
from contextlib import suppress

from common import hexes
from ferro import RpcError, Tx, coin
from groups import Group, fee_at, is_success, point, state
from harness import Net, happens, need, promise, spawn, wait
from members import listen
from verdicts import case


def justice_with_an_unconfirmed_fee_coin(has_price_risen):
    """Returns the justice's state, and its fee at the builder two blocks before its deadline."""
    with Net(1, 1, block_vbytes=10_000) as (builder, relay):
        small = "[pool]\nmax_vbytes = 20000\n"
        builder.start(settings=small), relay.start(addnode=[builder], settings=small).reaches(0)
        cheat, payment = Tx([coin(0)], 1_000), Tx([coin(1)], 200)
        rungs = [Tx([cheat.out(0), payment.out(0)], fee) for fee in (1_000, 10_000, 100_000)]
        relay.sendrawtransaction(payment.hex)
        need(is_success(relay.armladder([], hexes(rungs), 4)), "the justice was refused")
        if has_price_risen:
            [builder.submitpackage([Tx([coin(n)], 20_000 + n, pad=890).hex], 0) for n in range(10, 40)]
            wait(lambda: state(relay, payment) == "waiting", "the payment to be evicted")
        builder.block(cheat)
        for _ in range(2):
            builder.block(), relay.reaches(builder.height()), time.sleep(1)
        happens(lambda: builder.holds(rungs[-1]), 12)
        need(relay.testmempoolaccept([rungs[-1].hex], 0)[0]["allowed"], "the relay would refuse the top rung")
        return state(relay, rungs[0]), fee_at(builder, rungs)


@case
def an_evicted_fee_coin_does_not_keep_a_justice_armed():
    need((got := justice_with_an_unconfirmed_fee_coin(False)) == ("pooled", 100_000), f"control: {got}")
    shown, fee = justice_with_an_unconfirmed_fee_coin(True)
    promise(fee == 100_000, f"at its deadline the justice is {shown}, and the builder has {fee}, although the relay would accept the top rung")


@case
def status_describes_a_newer_armed_record():
    """spec.md §4: "`getpackagestatus` describes the newest record that holds a txid"."""
    def described(is_armed):
        with Net() as (node,):
            node.start().reaches(0)
            parent = Tx([coin(0)], 1_000)
            child = Tx([parent.out(0)], 2_000, locktime=100 * is_armed)
            node.accept(parent)
            need(is_success((node.armpackage if is_armed else node.submitpackage)(hexes([parent, child]))), "the package was refused")
            status = node.getpackagestatus(parent.txid)
            return child.txid in status["txids"], status["state"], state(node, child)
    need(described(False)[0], "the control described the older record")
    is_newer, of_parent, of_child = described(True)
    promise(is_newer, f"by its parent's txid the package is {of_parent} and lacks its child; by the child's it is {of_child}")


def events_of_a_follower(is_away):
    """A wallet disarms a channel as soon as its justice has fired. Returns a follower's events, and its status."""
    with Group() as group:
        gateway, follower, cheat = group.gateway, group.settled()[1], Tx([coin(0)], 1_000)
        justice = Tx([cheat.out(0)], 1_000)
        need(is_success(gateway.armpackage([justice.hex], point(coin(0)))), "the justice was refused")
        heard, told = listen(gateway), listen(follower)
        time.sleep(0.5), follower.setnetworkactive(not is_away), time.sleep(1.5)
        spawn(group.builder.block, cheat)
        need(happens(lambda: any(it["event"] == "saved" for it in heard), 10, 0.0005), "the justice did not fire")
        time.sleep(0.05)
        with suppress(RpcError):  # It is -20 with `committed` while a member is away.
            gateway.abandonarmed(point(coin(0)))
        time.sleep(1), follower.setnetworkactive(True)
        group.is_well(), wait(lambda: state(follower, justice) == "pooled", "the follower to have the justice")
        time.sleep(1)
        return [it["event"] for it in told if it["event"] != "delivered"], state(follower, justice)


@case
def a_returning_member_tells_no_end_of_a_fired_justice():
    need("ended" not in (got := events_of_a_follower(False))[0], f"control: {got}")
    events, shown = events_of_a_follower(True)
    promise(events[-1:] != ["ended"], f"the member's events are {events}, and the justice is {shown}")
